//! Validates the reply to one generated command.

use super::file::{DataType, Service, Workload};
use super::generator::{Operation, OperationKind};
use super::value::{Layout, Owner, verify_value};
use crate::wire::{Token, read_token};

const MAX_EXCERPT_BYTES: usize = 160;

/// Why a reply is not a valid result.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplyError {
    /// The server answered with this error. The request failed, but the data may be intact.
    #[error("{0}")]
    Failed(String),
    /// No correct server sends this reply.
    #[error("wrong reply: {0}")]
    Wrong(String),
}

type Verdict<T = ()> = Result<T, &'static str>;

impl Workload {
    /// Checks `reply`, one complete RESP2 or RESP3 reply, against the `operation` that it answers.
    #[inline]
    pub fn validate_reply(&self, operation: &Operation, reply: &[u8]) -> Result<(), ReplyError> {
        let service = &self.services[operation.service_index];
        let mut validator = Validator { service, operation, input: reply };
        validator.validate_reply().map_err(|reason| describe_error(service, operation, reply, reason))
    }
}

#[cold]
fn describe_error(service: &Service, operation: &Operation, reply: &[u8], reason: &str) -> ReplyError {
    if let Some(Token::Error(text)) = read_token(&mut &reply[..])
        && !text.starts_with(b"WRONGTYPE")
    {
        // Under overload most replies are errors, and escaping one costs more than a whole request.
        let is_printable =
            text.iter().fold(true, |is_printable, byte| is_printable & (b' '..=b'~').contains(byte));
        let printable_text = str::from_utf8(text).ok().filter(|_| is_printable);
        return ReplyError::Failed(
            printable_text.map_or_else(|| text.escape_ascii().to_string(), str::to_owned),
        );
    }
    let Operation { kind, key_index, .. } = operation;
    let excerpt = reply[..reply.len().min(MAX_EXCERPT_BYTES)].escape_ascii();
    ReplyError::Wrong(format!("{kind:?} of {} key {key_index}: {reason}: \"{excerpt}\"", service.name))
}

fn require(condition: bool, reason: &'static str) -> Verdict {
    if condition { Ok(()) } else { Err(reason) }
}

struct Validator<'a> {
    service: &'a Service,
    operation: &'a Operation,
    input: &'a [u8],
}

impl<'a> Validator<'a> {
    fn validate_reply(&mut self) -> Verdict {
        let Operation { key_index, element_index, element_count, must_exist, .. } = *self.operation;
        match (self.service.data_type, self.operation.kind) {
            (DataType::String, OperationKind::Read) => self.validate_optional_value(key_index, 0)?,
            (DataType::String, OperationKind::ReadPage) => {
                let mut key_indexes = self.service.get_batch_range(key_index);
                let key_count = key_indexes.end - key_indexes.start;
                require(
                    self.read_length()? as u64 == key_count,
                    "the value count differs from the key count",
                )?;
                key_indexes.try_for_each(|index| self.validate_optional_value(index, 0))?;
            }
            (DataType::String, OperationKind::Write | OperationKind::WriteBatch) => {
                require(self.read_token()? == Token::Status(b"OK"), "expected OK")?;
            }
            (DataType::Hash, OperationKind::Read) => {
                self.validate_optional_value(key_index, element_index)?
            }
            (DataType::Hash, OperationKind::ReadPage) => self.validate_fields()?,
            (DataType::Hash, OperationKind::Write | OperationKind::WriteBatch) => {
                self.validate_count(if must_exist { 0 } else { element_count })?;
            }
            (DataType::SortedSet, OperationKind::Read) => match self.read_token()? {
                Token::Null => require(!must_exist, "a preloaded member is missing")?,
                token => {
                    let mut buffer = itoa::Buffer::new();
                    let score = buffer.format(u64::from(element_index) + 1).as_bytes();
                    require(token == Token::Bulk(score), "the score differs from the preloaded one")?;
                }
            },
            (DataType::SortedSet, OperationKind::ReadPage) => self.validate_members()?,
            (DataType::SortedSet, OperationKind::Write | OperationKind::WriteBatch) => {
                self.validate_count(element_count)?;
            }
            (DataType::Stream, _) => require(
                matches!(self.read_token()?, Token::Bulk(id) if id.contains(&b'-')),
                "expected an id",
            )?,
            (_, OperationKind::Delete) => self.validate_count(1)?,
        }
        require(self.input.is_empty(), "bytes follow the reply")
    }

    fn validate_count(&mut self, max_count: u32) -> Verdict {
        let is_valid =
            matches!(self.read_token()?, Token::Integer(count) if (0..=max_count.into()).contains(&count));
        require(is_valid, "the count of added or removed elements is impossible")
    }

    fn validate_optional_value(&mut self, key_index: u64, field_index: u32) -> Verdict {
        match self.read_token()? {
            Token::Null => require(!self.operation.must_exist, "a preloaded value is missing"),
            token => {
                let owner = Owner::new(&self.service.name, key_index, field_index);
                self.verify_token(token, Layout::Value, owner).map(drop)
            }
        }
    }

    fn validate_fields(&mut self) -> Verdict {
        let length = self.read_length()?;
        let field_count = self.service.elements_per_key as usize;
        require(length % 2 == 0 && length / 2 <= field_count, "the field count is impossible")?;
        require(!self.operation.must_exist || length / 2 == field_count, "a preloaded field is missing")?;
        let mut low_fields = 0u128;
        let mut high_fields = Vec::new();
        for _ in 0..length / 2 {
            let Token::Bulk([b'f', digits @ ..]) = self.read_token()? else { return Err("unknown field") };
            let field_index = std::str::from_utf8(digits).ok().and_then(|text| text.parse::<u32>().ok());
            let field_index =
                field_index.filter(|&index| (index as usize) < field_count).ok_or("unknown field")?;
            match 1u128.checked_shl(field_index) {
                Some(bit) => low_fields |= bit,
                None => high_fields.push(field_index),
            }
            let owner = Owner::new(&self.service.name, self.operation.key_index, field_index);
            let token = self.read_token()?;
            self.verify_token(token, Layout::Value, owner)?;
        }
        high_fields.sort_unstable();
        high_fields.dedup();
        require(low_fields.count_ones() as usize + high_fields.len() == length / 2, "a field is repeated")
    }

    fn validate_members(&mut self) -> Verdict {
        let length = self.read_length()?;
        let Service { page_size, elements_per_key, .. } = *self.service;
        require(length <= page_size as usize, "the page is too long")?;
        let owner = Owner::new(&self.service.name, self.operation.key_index, 0);
        let mut previous_score = u64::MAX;
        for _ in 0..length {
            let token = self.read_token()?;
            let score = self.verify_token(token, Layout::Member, owner)?;
            require(score < previous_score, "the members are not in descending order")?;
            // Preloaded members have the scores 1 to `elements_per_key`, so a page cannot skip any of them.
            let next_preloaded_score = (previous_score - 1).min(elements_per_key.into());
            require(!self.operation.must_exist || score >= next_preloaded_score, "the page skips a member")?;
            previous_score = score;
        }
        let is_complete = length == page_size as usize || previous_score == 1;
        require(is_complete || !self.operation.must_exist, "the page is too short")
    }

    #[inline]
    fn verify_token(&self, token: Token<'_>, layout: Layout, owner: Owner) -> Verdict<u64> {
        let Token::Bulk(value) = token else { return Err("expected a bulk string") };
        let [min_bytes, max_bytes] = self.service.value_bytes;
        require(
            (min_bytes as usize..=max_bytes as usize).contains(&value.len()),
            "a length is out of range",
        )?;
        verify_value(value, layout, owner).ok_or("a value is damaged or belongs to another key")
    }

    fn read_length(&mut self) -> Verdict<usize> {
        match self.read_token()? {
            Token::Array(length) => Ok(length),
            _ => Err("expected an array"),
        }
    }

    #[inline]
    fn read_token(&mut self) -> Verdict<Token<'a>> {
        read_token(&mut self.input).ok_or("malformed RESP")
    }
}
