//! What Redis 8.8 or Valkey 9.1 executes, and this crate does not.
//!
//! A transaction or script that meets such a gap, or a limit that those servers lack, is refused as a whole: see
//! [`CommandError::into_refusal`]. A name that they do not know either is an ordinary error.

use crate::error::CommandError;

/// The commands that only their scripts can call.
const COMMAND_NAMES: &str = "\
    arcount ardel ardelrange arget argetrange argrep arinfo arinsert arlastitems arlen armget armset arnext arop \
    arring arscan arseek arset asking cluster clusterscan commandlog dbsize delex digest flushall flushdb geoadd \
    geodist geohash geopos georadius georadius_ro georadiusbymember georadiusbymember_ro geosearch geosearchstore \
    increx info keys lastsave lcs lolwut migrate move msetex object pfdebug pfselftest pubsub randomkey \
    readonly readwrite restore-asking scan slowlog sort sort_ro swapdb trimslots vadd vcard vdim vemb \
    vgetattr vinfo vismember vlinks vrandmember vrange vrem vsetattr vsim wait waitaof xackdel xcfgset xdelex \
    xidmprecord xnack";

/// The size of the longest string that they store.
pub(crate) const MAX_REDIS_VALUE_BYTES: usize = 512 << 20;

impl CommandError {
    /// Makes this error about `name` a refusal if that is one of the space-separated `unsupported_names`, in any case.
    #[cold]
    pub(crate) fn classify_name(self, name: &[u8], unsupported_names: &str) -> Self {
        let is_listed =
            unsupported_names.split(' ').any(|listed| listed.as_bytes().eq_ignore_ascii_case(name));
        if is_listed { self.into_refusal() } else { self }
    }

    /// Like [`Self::classify_name`], for the `name` of a command. One with a dot belongs to a module.
    #[cold]
    pub(crate) fn classify_command(self, name: &[u8]) -> Self {
        if name.contains(&b'.') { self.into_refusal() } else { self.classify_name(name, COMMAND_NAMES) }
    }
}
