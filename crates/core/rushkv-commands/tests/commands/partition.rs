//! An in-memory partition that applies mutations, checks their contract, and can simulate an empty cache.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use rushkv_commands::{
    Change, Command, ElementScan, ElementVisitor, Environment, Header, Key, Keyspace, MemoryObserver, Miss,
    MutationBuffer, PANIC_ERROR, Request, RequestBody, ScriptAccess, ScriptEngine, View, Watch,
    decode_mutations, execute_request, resolve_command,
};
use rushkv_resp::native::Envelope;
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::{FeatureVersion, Version, WallTime};

type OwnedKey = (Keyspace, Vec<u8>);

#[derive(Default)]
struct Object {
    header: Vec<u8>,
    elements: BTreeMap<Vec<u8>, Vec<u8>>,
}

#[derive(Default)]
pub struct Partition {
    /// The objects of each keyspace, by name.
    objects: [BTreeMap<Vec<u8>, Object>; 2],
    deletion_versions: BTreeMap<OwnedKey, Version>,
    pub now: WallTime,
    pub latest_wall_time: WallTime,
    pub is_doubt_new: bool,
    pub is_doubt_indefinite: bool,
    pub is_time_unconfirmed: bool,
    pub receives_events: bool,
    pub partition_time: WallTime,
    pub version: Version,
    pub seed: u64,
    pub pop_epoch: Option<rushkv_types::Epoch>,
    pub protocol: Protocol,
    pub scripts: Rc<ScriptEngine>,
    pub key_prefixes: Vec<String>,
    /// The work of the first attempt of a request, as on an event loop. Later attempts have no limit, as in a job.
    pub work_limit: Option<u64>,
    remaining_work: Cell<Option<u64>>,
    /// If true, each distinct read of a request misses until the next round.
    pub is_cold: bool,
    pub full_disk_error: Option<&'static str>,
    pub awaited_keys: Option<&'static dyn rushkv_commands::AwaitedKeys>,
    pub requests_scripts: bool,
    /// See [`View::get_max_write_bytes`].
    pub max_write_bytes: Option<usize>,
    /// A read of this key panics.
    pub panicking_key: Option<&'static [u8]>,
    /// See [`View::get_cancellation`].
    pub cancellation: Option<Arc<AtomicBool>>,
    /// The largest size that a request has reported to [`View::get_memory_observer`].
    pub reserved_bytes: Arc<AtomicUsize>,
    loaded_reads: BTreeSet<String>,
    missed_reads: RefCell<BTreeSet<String>>,
    /// The number of rounds of loads that the last request needed.
    pub round_count: usize,
    /// The number of elements that the last request read.
    pub read_count: Cell<u64>,
    /// The mutations of the last request.
    pub mutations: MutationBuffer,
    /// The version in the outcome of the last request.
    pub outcome_version: Version,
}

pub fn split_words(line: &str) -> Vec<&[u8]> {
    line.split(' ').map(str::as_bytes).collect()
}

/// Returns a reply as text, with spaces for its line breaks.
pub fn format_reply(reply: &[u8]) -> String {
    String::from_utf8_lossy(reply).replace("\r\n", " ").trim_end().to_owned()
}

impl Partition {
    pub fn run_line(&mut self, line: &str) -> String {
        format_reply(&self.run_command(&split_words(line), None))
    }

    pub fn run_lines(&mut self, lines: &[&str], watches: &[Watch<'_>]) -> String {
        let commands: Vec<_> = lines.iter().map(|line| split_words(line)).collect();
        format_reply(&self.run_transaction(&commands, watches))
    }

    /// Runs each line, and compares its reply.
    #[track_caller]
    pub fn check_script(&mut self, script: &[(&str, &str)]) {
        for (line, expected) in script {
            assert_eq!(self.run_line(line), *expected, "reply to {line}");
        }
    }

    pub fn run_command(&mut self, arguments: &[&[u8]], envelope: Option<Envelope>) -> Vec<u8> {
        match resolve_command(arguments) {
            Ok(command) => self.run_request(RequestBody::Command(command), envelope),
            Err(error) => {
                let mut reply = Vec::new();
                ReplyWriter::new(&mut reply, self.protocol).write_error(error);
                reply
            }
        }
    }

    pub fn run_transaction(&mut self, commands: &[Vec<&[u8]>], watches: &[Watch<'_>]) -> Vec<u8> {
        let commands: Vec<Command<'_>> =
            commands.iter().map(|arguments| resolve_command(arguments).unwrap()).collect();
        self.run_request(RequestBody::Transaction { commands: &commands, watches }, None)
    }

    pub fn run_request(&mut self, body: RequestBody<'_>, envelope: Option<Envelope>) -> Vec<u8> {
        let (engine, key_prefixes) = (self.scripts.clone(), self.key_prefixes.clone());
        let mut request = Request::new(body, envelope, self.protocol);
        request.options.scripts = Some(ScriptAccess { engine: &engine, key_prefixes: &key_prefixes });
        request.options.pop_epoch = self.pop_epoch;
        request.options.audience.receives_events = self.receives_events;
        request.options.full_disk_error = self.full_disk_error;
        request.options.awaited_keys = self.awaited_keys;
        request.options.requests_scripts = self.requests_scripts;
        let environment = Environment {
            latest_wall_time: self.latest_wall_time,
            is_doubt_new: self.is_doubt_new,
            is_doubt_indefinite: self.is_doubt_indefinite,
            is_time_unconfirmed: self.is_time_unconfirmed,
            now: self.now,
            partition_time: self.partition_time,
            next_version: self.version + 1,
            seed: self.seed,
            feature_version: FeatureVersion::LATEST,
            ..Environment::default()
        };
        let (mut reply, mut mutations) = (b"earlier reply".to_vec(), MutationBuffer::default());
        self.loaded_reads.clear();
        self.read_count.set(0);
        self.round_count = 0;
        self.remaining_work.set(self.work_limit.or(Some(u64::MAX)));
        self.outcome_version = loop {
            if let Ok(outcome) = execute_request(self, &request, &environment, &mut reply, &mut mutations) {
                break outcome.version;
            }
            assert!(reply == b"earlier reply" && mutations.is_empty(), "a miss left output");
            let is_exhausted = self.remaining_work.replace(Some(u64::MAX)) == Some(0);
            assert!(is_exhausted || !self.missed_reads.get_mut().is_empty(), "the view reported no miss");
            self.loaded_reads.append(self.missed_reads.get_mut());
            self.round_count += 1;
        };
        // This keeps a failed assertion of the view, or a bug, from passing as an ordinary error reply.
        let has_panicked = reply.ends_with(format!("{PANIC_ERROR}\r\n").as_bytes());
        assert!(!has_panicked || self.panicking_key.is_some(), "a command has panicked");
        if !mutations.is_empty() {
            self.version += 1;
            self.partition_time = self.now;
            self.apply_mutations(&mutations);
        }
        self.mutations = mutations;
        reply.split_off(b"earlier reply".len())
    }

    pub fn apply_mutations(&mut self, mutations: &MutationBuffer) {
        let mut changed_keys = BTreeSet::new();
        for mutation in decode_mutations(mutations.as_bytes()).map(Result::unwrap) {
            let key = (mutation.key.keyspace, mutation.key.name.to_vec());
            let object = self.objects[key.0 as usize].entry(key.1.clone()).or_default();
            match mutation.change {
                Change::PutHeader(header) => {
                    object.header.clear();
                    header.encode_into(&mut object.header);
                }
                Change::DeleteHeader => {
                    assert!(!object.header.is_empty() && object.elements.is_empty(), "invalid {mutation:?}");
                    self.objects[key.0 as usize].remove(&key.1);
                    self.deletion_versions.insert(key.clone(), self.version);
                }
                Change::PutElement { element, value } => {
                    drop(object.elements.insert(element.to_vec(), value.to_vec()))
                }
                Change::DeleteElement { element } => assert!(object.elements.remove(element).is_some()),
                Change::ClearElements { element_count } => {
                    assert_eq!(std::mem::take(&mut object.elements).len() as u64, element_count);
                }
            }
            changed_keys.insert(key);
        }
        for object in changed_keys.iter().filter_map(|key| self.objects[key.0 as usize].get(&key.1)) {
            let header = Header::decode_from(&object.header).unwrap();
            assert_eq!(
                (header.get_element_count(), header.version),
                (object.elements.len() as u64, self.version)
            );
        }
    }

    fn check_loaded(&self, describe_read: impl FnOnce() -> String) -> Result<(), Miss> {
        match self.is_cold.then(describe_read).filter(|read| !self.loaded_reads.contains(read)) {
            Some(read) => {
                self.missed_reads.borrow_mut().insert(read);
                Err(Miss)
            }
            None => Ok(()),
        }
    }

    fn get_elements(&self, key: Key<'_>) -> &BTreeMap<Vec<u8>, Vec<u8>> {
        let elements = &self.objects[key.keyspace as usize][key.name].elements;
        assert!(!elements.is_empty(), "{key:?} is not a collection");
        elements
    }
}

impl View for Partition {
    fn get_header(&self, key: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        assert!(self.panicking_key != Some(key.name), "the test has injected a panic");
        self.check_loaded(|| format!("{key:?}"))?;
        let object = self.objects[key.keyspace as usize].get(key.name);
        Ok(object.map(|object| Header::decode_from(&object.header).unwrap()))
    }

    fn get_element(&self, key: Key<'_>, element: &[u8]) -> Result<Option<&[u8]>, Miss> {
        self.check_loaded(|| format!("{key:?} {element:?}"))?;
        self.read_count.update(|count| count + 1);
        Ok(self.get_elements(key).get(element).map(Vec::as_slice))
    }

    fn scan_elements<'a>(
        &'a self,
        key: Key<'_>,
        scan: ElementScan<'_>,
        visit: ElementVisitor<'_, 'a>,
    ) -> Result<(), Miss> {
        assert!(scan.start < scan.end && scan.limit > 0, "invalid {scan:?}");
        let load_result = self.check_loaded(|| format!("{key:?} {scan:?}"));
        let mut range =
            self.get_elements(key).range::<[u8], _>((Bound::Included(scan.start), Bound::Excluded(scan.end)));
        let elements = std::iter::from_fn(|| if scan.is_reverse { range.next_back() } else { range.next() });
        // A scan that misses still visits a prefix, as a partly cached collection does.
        for (element, value) in elements.take(if load_result.is_ok() { scan.limit as usize } else { 1 }) {
            self.read_count.update(|count| count + 1);
            if !visit(element, value) {
                return Ok(());
            }
        }
        load_result
    }

    fn charge_work(&self, work_units: u64) -> Result<(), Miss> {
        self.remaining_work.update(|remaining| remaining.map(|units| units.saturating_sub(work_units)));
        if self.remaining_work.get() == Some(0) { Err(Miss) } else { Ok(()) }
    }

    fn get_remaining_work(&self) -> u64 {
        self.remaining_work.get().unwrap_or(u64::MAX)
    }

    fn get_max_write_bytes(&self) -> usize {
        self.max_write_bytes.unwrap_or(usize::MAX)
    }

    fn get_cancellation(&self) -> Option<Arc<AtomicBool>> {
        self.cancellation.clone()
    }

    fn get_memory_observer(&self) -> Option<MemoryObserver> {
        let reserved_bytes = self.reserved_bytes.clone();
        Some(Box::new(move |byte_count| _ = reserved_bytes.fetch_max(byte_count, Ordering::Relaxed)))
    }

    fn get_deletion_version(&self, key: Key<'_>) -> Version {
        self.deletion_versions.get(&(key.keyspace, key.name.to_vec())).copied().unwrap_or(Version::NONE)
    }
}
