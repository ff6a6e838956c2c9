//! The model of the list commands. A blocking command takes effect at its last attempt, like the one that does not block.

use std::collections::VecDeque;

use super::{
    Executor, Expected, GENERIC_ERROR, Reply, Step, UNSUPPORTED, Value, WRONG_TYPE, create_text,
    expect_integer, expect_text, parse_integer, select_ranks,
};

fn pop_item(items: &mut VecDeque<String>, is_left: bool) -> Option<String> {
    if is_left { items.pop_front() } else { items.pop_back() }
}

fn push_item(items: &mut VecDeque<String>, is_left: bool, item: &str) {
    if is_left { items.push_front(item.into()) } else { items.push_back(item.into()) }
}

fn expect_items(items: impl IntoIterator<Item = impl ToString>) -> Expected {
    Expected::Exact(Reply::Array(items.into_iter().map(create_text).collect()))
}

fn resolve_index(items: &VecDeque<String>, index: &str) -> Step<usize> {
    let index = parse_integer(index)?;
    Ok(usize::try_from(if index < 0 { index + items.len() as i64 } else { index }).unwrap_or(usize::MAX))
}

fn find_indexes(items: &VecDeque<String>, value: &str, rank: &str, count: &str) -> Step {
    let (rank, count) = (parse_integer(rank)?, parse_integer(count)? as usize);
    let mut indexes: Vec<_> = (0..items.len()).filter(|&index| items[index] == value).collect();
    if rank < 0 {
        indexes.reverse();
    }
    let indexes = indexes.into_iter().skip(rank.unsigned_abs() as usize - 1);
    let indexes = indexes.take(if count == 0 { usize::MAX } else { count });
    Ok(Expected::Exact(Reply::Array(indexes.map(|index| Reply::Integer(index as i64)).collect())))
}

impl<'a> Executor<'a, '_> {
    pub(super) fn execute_list_command(&mut self, name: &str, key: &'a str, arguments: &[&'a str]) -> Step {
        let mut items = self.read_list(key)?;
        let is_left = name.trim_start_matches('B').starts_with('L');
        let reply = match (name, arguments) {
            ("LLEN", []) => expect_integer(items.len()),
            ("LINDEX", [index]) => expect_text(items.get(resolve_index(&items, index)?)),
            ("LRANGE", [start, stop]) => expect_items(select_ranks(items.make_contiguous(), start, stop)?),
            ("LPOS", [value]) => {
                let index = items.iter().position(|item| item == value);
                index.map_or(Expected::Exact(Reply::Null), expect_integer)
            }
            ("LPOS", [value, "RANK", rank, "COUNT", count]) => find_indexes(&items, value, rank, count)?,
            ("LPUSHX" | "RPUSHX", _) if items.is_empty() => expect_integer(0),
            ("LPUSH" | "RPUSH" | "LPUSHX" | "RPUSHX", values) => {
                values.iter().for_each(|value| push_item(&mut items, is_left, value));
                expect_integer(items.len())
            }
            ("LPOP" | "RPOP" | "BLPOP" | "BRPOP" | "LMOVE" | "BLMOVE", _) if items.is_empty() => {
                Expected::Exact(Reply::Null)
            }
            ("LPOP" | "RPOP", []) => expect_text(pop_item(&mut items, is_left)),
            ("LPOP" | "RPOP", [count]) => {
                expect_items((0..parse_integer(count)?).map_while(|_| pop_item(&mut items, is_left)))
            }
            ("BLPOP" | "BRPOP", [_]) => {
                expect_items([key.to_owned()].into_iter().chain(pop_item(&mut items, is_left)))
            }
            ("LMOVE" | "BLMOVE", [destination, source_end, destination_end, ..]) => {
                let item = pop_item(&mut items, *source_end == "LEFT").expect("the list is not empty");
                let mut destination_items =
                    if *destination == key { items.clone() } else { self.read_list(destination)? };
                push_item(&mut destination_items, *destination_end == "LEFT", &item);
                self.update_value(destination, Value::List(destination_items));
                if *destination == key {
                    return Ok(expect_text(Some(item)));
                }
                expect_text(Some(item))
            }
            ("LSET", [index, value]) => {
                let index = resolve_index(&items, index)?;
                *items.get_mut(index).ok_or(GENERIC_ERROR)? = (*value).into();
                expect_text(Some("OK"))
            }
            ("LTRIM", [start, stop]) => {
                items = select_ranks(items.make_contiguous(), start, stop)?.to_vec().into();
                expect_text(Some("OK"))
            }
            ("LINSERT", [side, pivot, value]) => match items.iter().position(|item| item == pivot) {
                Some(index) => {
                    items.insert(index + usize::from(*side == "AFTER"), (*value).into());
                    expect_integer(items.len())
                }
                None => expect_integer(if items.is_empty() { 0 } else { -1 }),
            },
            ("LREM", ["0", value]) => {
                let previous_length = items.len();
                items.retain(|item| item != value);
                expect_integer(previous_length - items.len())
            }
            _ => UNSUPPORTED,
        };
        self.update_value(key, Value::List(items));
        Ok(reply)
    }

    fn read_list(&self, key: &str) -> Step<VecDeque<String>> {
        match self.get_value(key) {
            None => Ok(VecDeque::new()),
            Some(Value::List(items)) => Ok(items.clone()),
            Some(_) => Err(WRONG_TYPE),
        }
    }
}
