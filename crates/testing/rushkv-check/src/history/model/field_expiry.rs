//! The deadlines of hash fields. Each command names one field.

use std::rc::Rc;

use super::{
    Executor, Expected, Interval, Object, Step, UNSUPPORTED, Value, VersionBound, WRONG_TYPE, expect_integer,
    expect_text,
};

impl Object {
    /// Returns the object after the expiry of `field`, or `None` if that was its last.
    pub fn expire_field(&self, field: &str) -> Option<Self> {
        let mut object = self.clone();
        object.field_deadlines.remove(field);
        object.version = VersionBound { is_exact: false, ..self.version };
        let Value::Hash(fields) = &mut object.value else {
            unreachable!("only a hash has deadlines of fields")
        };
        fields.remove(field);
        (!fields.is_empty()).then_some(object)
    }
}

impl<'a> Executor<'a, '_> {
    pub(super) fn execute_field_expiry_command(
        &mut self,
        name: &str,
        key: &'a str,
        arguments: &[&str],
    ) -> Step {
        let index = arguments.iter().position(|&word| word == "FIELDS").ok_or(UNSUPPORTED)?;
        let (options, ["FIELDS", "1", field, values @ ..]) = arguments.split_at(index) else {
            return Err(UNSUPPORTED);
        };
        let value = match self.get_value(key) {
            None => None,
            Some(Value::Hash(fields)) => fields.get(*field).cloned(),
            Some(_) => return Err(WRONG_TYPE),
        };
        let deadline = self.objects.get(key).and_then(|object| object.field_deadlines.get(*field).copied());
        let reply = match (name, options, values) {
            ("HSETEX", ["PX", ttl], [new_value]) => {
                self.execute_hash_command("HSET", key, &[field, new_value])?;
                self.set_field_deadline(key, field, Some(self.compute_deadline(ttl)?));
                return Ok(expect_integer(1));
            }
            ("HGETEX" | "HGETDEL", ..) if value.is_none() => expect_text(value),
            _ if value.is_none() => expect_integer(-2),
            ("HGETDEL", [], []) => {
                self.execute_hash_command("HDEL", key, &[field]).map(|_| expect_text(value))?
            }
            ("HGETEX", ["PX", ttl], []) | ("HPEXPIRE", [ttl], []) => {
                self.set_field_deadline(key, field, Some(self.compute_deadline(ttl)?));
                if name == "HGETEX" { expect_text(value) } else { expect_integer(1) }
            }
            ("HPERSIST", [], []) => {
                self.set_field_deadline(key, field, None);
                expect_integer(if deadline.is_some() { 1 } else { -1 })
            }
            ("HPTTL", [], []) => deadline.map_or(expect_integer(-1), |deadline| self.expect_ttl(deadline)),
            _ => return Err(UNSUPPORTED),
        };
        Ok(Expected::Transaction(vec![reply]))
    }

    /// Sets or removes the deadline of `field`, which exists unless `deadline` is `None`.
    pub(super) fn set_field_deadline(&mut self, key: &str, field: &str, deadline: Option<Interval>) {
        let object =
            self.objects.get_mut(key).filter(|object| object.field_deadlines.get(field) != deadline.as_ref());
        if let Some(deadlines) = object.map(|object| &mut Rc::make_mut(object).field_deadlines) {
            deadlines.remove(field);
            deadlines.extend(deadline.map(|deadline| (field.to_owned(), deadline)));
        }
    }
}
