//! The model of the blocking pops of sorted sets, and of the pops that name two keys, in terms of the simple pops.

use super::{Executor, Expected, Reply, Step, UNSUPPORTED, create_text, parse_integer};

impl<'a> Executor<'a, '_> {
    /// Executes `BZPOPMIN` or `BZPOPMAX`.
    pub(super) fn pop_scored_member(&mut self, key: &'a str, is_max: bool) -> Step {
        Ok(Expected::Exact(match self.pop_element(key, if is_max { "MAX" } else { "MIN" })? {
            Some(Reply::Array(pair)) => Reply::Array([vec![create_text(key)], pair].concat()),
            _ => Reply::Null,
        }))
    }

    /// Executes `LMPOP`, `BLMPOP` or `BZMPOP`. `arguments` start with the key count.
    pub(super) fn pop_from_first_key(&mut self, arguments: &[&'a str]) -> Step {
        let ["2", first_key, second_key, end, "COUNT", count] = *arguments else { return Err(UNSUPPORTED) };
        for key in [first_key, second_key] {
            let mut elements = Vec::new();
            for _ in 0..parse_integer(count)? {
                elements.extend(self.pop_element(key, end)?);
            }
            if !elements.is_empty() {
                return Ok(Expected::Exact(Reply::Array(vec![create_text(key), Reply::Array(elements)])));
            }
        }
        Ok(Expected::Exact(Reply::Null))
    }

    /// Removes the item, or the member with its score, at `end` of `key`. Returns `None` if `key` is absent.
    fn pop_element(&mut self, key: &'a str, end: &str) -> Step<Option<Reply>> {
        if !self.objects.contains_key(key) {
            return Ok(None);
        }
        let expected = match end {
            "LEFT" => self.execute_list_command("LPOP", key, &[]),
            "RIGHT" => self.execute_list_command("RPOP", key, &[]),
            "MIN" => self.execute_sorted_set_command("ZPOPMIN", key, &[]),
            "MAX" => self.execute_sorted_set_command("ZPOPMAX", key, &[]),
            _ => Err(UNSUPPORTED),
        };
        Ok(Some(expected?.build_example()))
    }
}
