//! Counts of unsupported or differing keys by cause, with examples.

use std::collections::BTreeMap;
use std::fmt;

const MAX_EXAMPLE_COUNT: usize = 5;
const MAX_QUOTED_BYTES: usize = 80;

/// It displays as one indented line per cause, each after a line break.
#[derive(Default)]
pub struct Findings(BTreeMap<String, Finding>);

#[derive(Default)]
struct Finding {
    count: u64,
    examples: Vec<String>,
}

/// Returns the start of `key` in quotes, with control characters escaped.
pub fn quote_key(key: &[u8]) -> String {
    format!("\"{}\"", key[..key.len().min(MAX_QUOTED_BYTES)].escape_ascii())
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add_key(&mut self, cause: &str, key: &[u8]) {
        self.add_keys(cause, 1, std::iter::once_with(|| quote_key(key)));
    }

    pub fn add_keys(&mut self, cause: &str, count: u64, examples: impl IntoIterator<Item = String>) {
        let finding = self.0.entry(cause.to_owned()).or_default();
        finding.count += count;
        finding.examples.extend(examples.into_iter().take(MAX_EXAMPLE_COUNT - finding.examples.len()));
    }
}

impl std::iter::Sum for Findings {
    fn sum<I: Iterator<Item = Self>>(parts: I) -> Self {
        let mut total = Self::default();
        for (cause, finding) in parts.flat_map(|part| part.0) {
            total.add_keys(&cause, finding.count, finding.examples);
        }
        total
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(cause, Finding { count, examples })| match examples.is_empty() {
            true => write!(formatter, "\n  {cause}: {count}"),
            false => write!(formatter, "\n  {cause}: {count} ({})", examples.join(", ")),
        })
    }
}
