//! Runs of mutations with one key, which stay encoded. A decoded [`Change`] is several times as large as a short element.

use crate::mutation::{Change, DecodeError, Mutation, read_mutation};
use crate::view::{Header, Key};

/// Consecutive changes of one key.
#[derive(Clone, Copy)]
pub struct KeyChanges<'a> {
    /// The object that changes.
    pub key: Key<'a>,
    bytes: &'a [u8],
    /// The length of the suffix of `bytes` that starts with the last change of the header, or 0.
    header_suffix_length: u32,
    /// Whether a change concerns elements.
    pub has_elements: bool,
}

impl<'a> KeyChanges<'a> {
    /// Calls `visit` with each run in the `bytes` of a [`crate::MutationBuffer`].
    #[inline]
    pub fn visit_runs(mut bytes: &'a [u8], mut visit: impl FnMut(Self)) -> Result<(), DecodeError> {
        let (mut last_name, mut current) = (None, None::<(Self, usize)>);
        // A run first has all remaining bytes, and `header_remaining` counts those from its last header on.
        let mut finish_run = |(run, header_remaining): (Self, usize), remaining_length: usize| {
            let header_suffix_length = header_remaining.saturating_sub(remaining_length) as u32;
            visit(Self {
                bytes: &run.bytes[..run.bytes.len() - remaining_length],
                header_suffix_length,
                ..run
            });
        };
        u32::try_from(bytes.len()).map_err(|_| DecodeError)?;
        while let remaining @ [tag, rest @ ..] = bytes {
            bytes = rest;
            let Mutation { key, change } =
                read_mutation(*tag, &mut bytes, &mut last_name).ok_or(DecodeError)?;
            if let Some(run) = current.take_if(|(run, _)| run.key != key) {
                finish_run(run, remaining.len());
            }
            let (run, header_remaining) = current.get_or_insert((
                Self { key, bytes: remaining, header_suffix_length: 0, has_elements: false },
                0,
            ));
            match change {
                Change::PutHeader(_) | Change::DeleteHeader => *header_remaining = remaining.len(),
                _ => run.has_elements = true,
            }
        }
        current.into_iter().for_each(|run| finish_run(run, 0));
        Ok(())
    }

    /// Returns the changes in order.
    #[inline]
    pub fn iter_changes(&self) -> impl Iterator<Item = Change<'a>> + Clone + use<'a> {
        self.decode_changes(self.bytes)
    }

    /// Returns the last header that the changes set: `Some(None)` if they delete it.
    #[inline]
    pub fn find_last_header(&self) -> Option<Option<Header<'a>>> {
        let suffix = &self.bytes[self.bytes.len() - self.header_suffix_length as usize..];
        let change = self.decode_changes(suffix).next()?;
        Some(if let Change::PutHeader(header) = change { Some(header) } else { None })
    }

    #[inline]
    fn decode_changes(&self, mut bytes: &'a [u8]) -> impl Iterator<Item = Change<'a>> + Clone + use<'a> {
        let mut last_name = Some(self.key.name);
        std::iter::from_fn(move || {
            let mutation = read_mutation(*bytes.split_off_first()?, &mut bytes, &mut last_name);
            Some(mutation.expect("the run has been decoded before").change)
        })
    }
}
