//! The sources of scripts, by their SHA-1.

use std::collections::BTreeMap;
use std::sync::Arc;

use rushkv_resp::limits::check_limit;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{CommandError, quote_argument};

/// Scripts are compiled on the event loop. The time is linear in their size, except for [`JUMP_KEYWORDS`].
const MAX_SOURCE_BYTES: usize = 256 << 10;
/// The compiler walks a list of pending jumps for each of these words, so its time is quadratic in their number.
const JUMP_KEYWORDS: [&[u8]; 4] = [b"and", b"or", b"elseif", b"break"];
const MAX_JUMP_KEYWORD_COUNT: usize = 4096;
/// The cache is halved when it exceeds this size. An entry counts as its source and [`ENTRY_OVERHEAD_BYTES`].
const MAX_CACHE_BYTES: usize = 16 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

/// A SHA-1 in lower-case hexadecimal.
pub(super) type Digest = [u8; 40];

pub(super) fn compute_digest(bytes: &[u8]) -> Digest {
    sha1_smol::Sha1::from(bytes).digest().to_string().as_bytes().try_into().expect("a SHA-1 has 40 digits")
}

#[derive(Clone)]
pub(super) struct Script {
    pub(super) digest: Digest,
    pub(super) source: Arc<[u8]>,
    /// The length of the line `#!lua ...`, without its line break, or 0.
    pub(super) shebang_length: usize,
    pub(super) has_no_writes_flag: bool,
    pub(super) may_publish: bool,
    /// See [`estimate_jump_work`].
    pub(super) jump_work: u64,
}

impl Script {
    pub(super) fn parse_source(source: &[u8]) -> Result<Self, CommandError> {
        check_limit("script", source.len(), MAX_SOURCE_BYTES)?;
        check_jump_keyword_count(source)?;
        let (mut shebang_length, mut has_no_writes_flag) = (0, false);
        if source.starts_with(b"#!") {
            shebang_length =
                source.iter().position(|&byte| byte == b'\n').ok_or("ERR Invalid script shebang")?;
            has_no_writes_flag = parse_shebang(&source[2..shebang_length])?;
        }
        let (digest, may_publish) = (compute_digest(source), super::publishers::may_publish(source));
        Ok(Self {
            digest,
            source: source.into(),
            shebang_length,
            has_no_writes_flag,
            may_publish,
            jump_work: estimate_jump_work(source),
        })
    }
}

/// Words in comments and strings count too.
fn count_jump_keywords(source: &[u8]) -> usize {
    let words = source.split(|&byte| !byte.is_ascii_alphanumeric() && byte != b'_');
    words.filter(|word| JUMP_KEYWORDS.contains(word)).count()
}

/// Returns the work units for the quadratic part of the compilation of `source`. The most is half of the event loop's limit.
pub(super) fn estimate_jump_work(source: &[u8]) -> u64 {
    let keyword_count = count_jump_keywords(&source[..source.len().min(MAX_SOURCE_BYTES)]);
    (keyword_count.min(MAX_JUMP_KEYWORD_COUNT).pow(2) / (MAX_JUMP_KEYWORD_COUNT / 2)) as u64
}

fn check_jump_keyword_count(source: &[u8]) -> Result<(), CommandError> {
    match count_jump_keywords(source) {
        ..=MAX_JUMP_KEYWORD_COUNT => Ok(()),
        keyword_count => Err(CommandError::from(format!(
            "ERR script has {keyword_count} of the words 'and', 'or', 'elseif' and 'break', which exceeds the limit of {MAX_JUMP_KEYWORD_COUNT}"
        )).into_refusal()),
    }
}

/// Returns whether `line` has the flag `no-writes`. The other flags have no effect here.
fn parse_shebang(line: &[u8]) -> Result<bool, CommandError> {
    let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
    match words.next().unwrap_or_default() {
        b"lua" => {}
        engine => {
            return Err(format!("ERR Could not find scripting engine '{}'", quote_argument(engine)).into());
        }
    }
    let mut has_no_writes_flag = false;
    for word in words {
        let describe_option = || format!("ERR Unknown lua shebang option: {}", quote_argument(word));
        for flag in word.strip_prefix(b"flags=").ok_or_else(describe_option)?.split(|&byte| byte == b',') {
            match flag {
                b"no-writes" => has_no_writes_flag = true,
                b"" | b"allow-oom" | b"allow-stale" | b"no-cluster" | b"allow-cross-slot-keys" => {}
                _ => {
                    return Err(
                        format!("ERR Unexpected flag in script shebang: {}", quote_argument(flag)).into()
                    );
                }
            }
        }
    }
    Ok(has_no_writes_flag)
}

struct Entry {
    script: Script,
    /// `SCRIPT LOAD` has named the script, so scripts that only `EVAL` has sent are evicted before it.
    is_explicit: bool,
    last_use: u64,
}

#[derive(Default)]
pub(super) struct ScriptCache {
    entries: BTreeMap<Digest, Entry>,
    /// The digests by a fast hash of the source, which spares a repeated `EVAL` the SHA-1.
    digests: BTreeMap<u64, Digest>,
    byte_count: usize,
    use_count: u64,
}

impl ScriptCache {
    pub(super) fn find_by_digest(&mut self, digest: &[u8]) -> Option<Script> {
        let mut digest = Digest::try_from(digest).ok()?;
        digest.make_ascii_lowercase();
        self.use_entry(&digest).map(|entry| entry.script.clone())
    }

    pub(super) fn find_by_source(&mut self, source: &[u8], is_explicit: bool) -> Option<Script> {
        let digest = *self.digests.get(&xxh3_64(source))?;
        let entry = self.use_entry(&digest).filter(|entry| *entry.script.source == *source)?;
        entry.is_explicit |= is_explicit;
        Some(entry.script.clone())
    }

    fn use_entry(&mut self, digest: &Digest) -> Option<&mut Entry> {
        let entry = self.entries.get_mut(digest)?;
        self.use_count += 1;
        entry.last_use = self.use_count;
        Some(entry)
    }

    pub(super) fn insert_script(&mut self, script: Script, is_explicit: bool) {
        if self.byte_count > MAX_CACHE_BYTES {
            let mut entries: Vec<_> = std::mem::take(&mut self.entries).into_values().collect();
            entries.sort_by_key(|entry| (entry.is_explicit, entry.last_use));
            *self = Self { use_count: self.use_count, ..Self::default() };
            while let Some(entry) = entries.pop().filter(|_| self.byte_count < MAX_CACHE_BYTES / 2) {
                self.insert_entry(entry);
            }
        }
        self.use_count += 1;
        self.insert_entry(Entry { script, is_explicit, last_use: self.use_count });
    }

    fn insert_entry(&mut self, entry: Entry) {
        let Script { digest, ref source, .. } = entry.script;
        self.digests.insert(xxh3_64(source), digest);
        let byte_count = source.len() + ENTRY_OVERHEAD_BYTES;
        if self.entries.insert(digest, entry).is_none() {
            self.byte_count += byte_count;
        }
    }
}
