//! A summary of the keys that a script has used, which decides who may see its stored reply.

use std::cell::RefCell;
use std::collections::BTreeMap;

/// The longest common prefix of the used keys, separately for each key prefix of the caller. That bounds its size, and
/// the caller's key prefixes always permit it.
#[derive(Default)]
pub(crate) struct KeyScope(RefCell<BTreeMap<Option<usize>, Vec<u8>>>);

impl KeyScope {
    pub(super) fn add_key(&self, key_prefixes: &[String], key: &[u8]) {
        let index = key_prefixes.iter().position(|prefix| key.starts_with(prefix.as_bytes()));
        let mut common_prefixes = self.0.borrow_mut();
        let prefix = common_prefixes.entry(index).or_insert_with(|| key.to_vec());
        prefix.truncate(prefix.iter().zip(key).take_while(|(left, right)| left == right).count());
    }

    /// Returns prefixes such that each used key starts with one of them.
    pub(crate) fn into_prefixes(self) -> impl Iterator<Item = Vec<u8>> {
        self.0.into_inner().into_values()
    }
}
