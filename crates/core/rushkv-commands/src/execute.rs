//! The execution of requests: single commands and transactions, with or without an exactly-once envelope.

mod batch;
mod clear;
mod full_disk;

use std::collections::BTreeSet;
use std::mem::replace;

use rushkv_resp::limits::{LimitError, check_limit};
use rushkv_resp::native::{Batch, Envelope};
use rushkv_resp::{Protocol, ReplyWriter};
use rushkv_types::{Epoch, Random, Version, WallTime};

pub use self::batch::{BatchVersions, WRITE_SEPARATOR_KEY, is_transaction_delimiter, split_steps};
pub use self::clear::{ClearAdmission, admit_clear};
use crate::collection::encode_member_element;
use crate::command::Command;
use crate::containment::contain_panic;
use crate::context::{Context, Environment, OUTPUT_BYTES_PER_WORK_UNIT};
use crate::error::{CORRUPT_DATA, CommandError, Failure, PANIC_ERROR, Result};
use crate::field_deadlines::purge_expired_fields;
use crate::handlers::blocking::BlockingMode;
use crate::hash_repair::repair_hash;
use crate::mutation::{MutationBuffer, MutationMark};
use crate::notifications::{Event, list_command_events, list_field_expiry_events};
use crate::once::{Admission, SessionSlot};
use crate::overlay::{EmptyView, Overlay};
use crate::owned_request::SharedBuffer;
use crate::pop_records::PARTITION_RECORD_KEY;
use crate::publications::{Audience, Publication};
use crate::scripting::{ScriptAccess, ScriptSlot};
use crate::view::{Key, Miss, ObjectType, View};

/// The least effective [`View::get_max_write_bytes`]. It admits the strings of the largest request.
pub(crate) const MIN_WRITE_LIMIT_BYTES: usize = 33 << 20;
/// A command with more arguments announces their cost, because filling a new collection reads nothing.
const MAX_UNCHARGED_ARGUMENTS: usize = 16;
const WORK_UNITS_PER_ARGUMENT: u64 = 2;

const TOO_MANY_EXPIRED_FIELDS: CommandError =
    CommandError::new_refusal("ERR more fields have expired than one request can delete; repeat the request");

impl CommandError {
    /// Returns whether a repetition of the request continues a purge. A script appends its position to the error.
    pub(crate) fn is_purge_incomplete(&self) -> bool {
        self.as_bytes().starts_with(TOO_MANY_EXPIRED_FIELDS.as_bytes())
    }
}

/// A condition of a transaction: `key` has not been written since it was watched.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watch<'a> {
    /// The watched key.
    pub key: &'a [u8],
    /// The reply of `RKV.VERSION` at the time of the watch. With the option `WATCH`, that of an absent key is not 0,
    /// but has the highest bit set. The other bits are then a version at which the key was absent.
    pub key_version: Version,
    /// A committed version of the partition, with its offset, that is not later than that reply. If the key was absent, the
    /// watch fails when it has been deleted after both versions. `Version::MAX` disables that check.
    pub partition_version: Version,
}

impl Watch<'_> {
    const ABSENCE_FLAG: u64 = 1 << 63;

    /// Returns the `key_version` of a key that was absent at `version`.
    pub(crate) fn encode_absence(version: Version) -> Version {
        Version(Self::ABSENCE_FLAG | version.0)
    }

    /// Returns the last version at which the key is known to have been absent, or `None` if it was present.
    fn get_absence_version(&self) -> Option<Version> {
        // No partition reaches the highest version, which callers use for a watch that must fail.
        let is_absent = self.key_version == Version::NONE
            || (Self::ABSENCE_FLAG..Version::MAX.0).contains(&self.key_version.0);
        is_absent.then(|| self.partition_version.max(Version(self.key_version.0 & !Self::ABSENCE_FLAG)))
    }
}

/// What a request runs.
#[derive(Clone, Copy, Debug)]
pub enum RequestBody<'a> {
    /// One command.
    Command(Command<'a>),
    /// Commands that run atomically, with the reply of `EXEC`.
    Transaction {
        /// The commands between `MULTI` and `EXEC`.
        commands: &'a [Command<'a>],
        /// The conditions. If one fails, nothing runs and the reply is null.
        watches: &'a [Watch<'a>],
    },
    /// Commands and transactions of a pipeline, of which a prefix runs.
    Batch(&'a [Command<'a>], Batch),
}

impl<'a> RequestBody<'a> {
    /// Returns the command, or those of the transaction or the batch.
    #[inline]
    pub fn get_commands(&self) -> &[Command<'a>] {
        match self {
            Self::Command(command) => std::slice::from_ref(command),
            Self::Transaction { commands, .. } | Self::Batch(commands, _) => commands,
        }
    }
}

/// The keys of a slot for which blocked requests wait.
pub trait AwaitedKeys: std::fmt::Debug {
    /// Returns whether a write of `key` may wake a request.
    fn contains_key(&self, key: &[u8]) -> bool;
}

/// What the server adds to a request for some commands.
#[derive(Clone, Copy, Debug, Default)]
pub struct RequestOptions<'a> {
    /// Must be [`BlockingMode::Disabled`] for a transaction.
    pub blocking_mode: BlockingMode,
    /// The epoch of the log entry, for a blocking pop whose items the server itself may have to put back.
    pub pop_epoch: Option<Epoch>,
    /// Whether such a pop writes a receipt, which the server confirms or releases.
    pub writes_receipt: bool,
    /// Without it, a script is refused.
    pub scripts: Option<ScriptAccess<'a>>,
    /// The buffer that holds all arguments, if a job can share it instead of copying them. Its commands, if any, are those of the request.
    pub buffer: Option<&'a SharedBuffer>,
    /// The error for a command or transaction that [may add data](Command::may_add_data), while a disk is full. A
    /// retry whose reply is stored still gets that reply.
    pub full_disk_error: Option<&'a str>,
    /// Refuses the transaction, or the first one of a batch that has a [`crate::SessionAnnotation`]. A retry whose reply is stored
    /// still gets that reply.
    pub has_lost_watch: bool,
    /// See [`BatchVersions`].
    pub batch_versions: BatchVersions,
    /// A batch ends after a step that may have changed one of these keys, because a blocked request must run next.
    pub awaited_keys: Option<&'a dyn AwaitedKeys>,
    /// A batch ends before an unknown script, because its sender omits sources that it has.
    pub requests_scripts: bool,
    /// The subscribers.
    pub audience: Audience<'a>,
}

/// A request whose keys are all in one slot.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    /// The commands.
    pub body: RequestBody<'a>,
    /// The identity of a write that may be retried.
    pub envelope: Option<Envelope>,
    /// The encoding of the reply.
    pub protocol: Protocol,
    /// See [`RequestOptions`].
    pub options: RequestOptions<'a>,
}

impl<'a> Request<'a> {
    /// Returns a request with the default options.
    #[inline]
    pub fn new(body: RequestBody<'a>, envelope: Option<Envelope>, protocol: Protocol) -> Self {
        Self { body, envelope, protocol, options: RequestOptions::default() }
    }

    /// Returns true if the request must run against the latest state, including uncommitted writes.
    #[inline]
    pub fn is_write(&self) -> bool {
        self.envelope.is_some() || self.body.get_commands().iter().any(Command::is_write)
    }
}

/// The result of an execution, besides the reply and the mutations.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The version of the last write if there are mutations, the original version if an enveloped write was repeated, else 0.
    pub version: Version,
    /// There is no reply and no mutation, because the result depends on which clock is correct.
    pub is_time_doubtful: bool,
}

/// Executes `request`. Appends its reply to `reply`, and replaces the contents of `mutations`.
///
/// The request must be logged exactly if it yields mutations. A read yields mutations if it meets a key whose
/// deadline is after `partition_time` but not after `now`; the caller then runs it again as a write.
/// After a [`Miss`], if a command blocks and if the time is doubtful, `reply` is unchanged and `mutations` is empty.
pub fn execute_request(
    view: &dyn View,
    request: &Request<'_>,
    environment: &Environment,
    reply: &mut Vec<u8>,
    mutations: &mut MutationBuffer,
) -> std::result::Result<Outcome, Miss> {
    mutations.clear();
    let reply = ReplyWriter::new(reply, request.protocol);
    let mut execution = Execution::new(view, *environment, &request.options, reply, mutations);
    execution.client_id = request.envelope.map(|envelope| envelope.client_id);
    let result = match request.envelope {
        None => execution.run_plain_body(request.body).map(|()| None),
        Some(envelope) => execution.run_enveloped_body(request.body, envelope),
    };
    let Ok(repeated_version) = result else {
        execution.discard_output();
        return Err(Miss);
    };
    let Execution { is_time_doubtful, environment, .. } = execution;
    let version = if mutations.is_empty() {
        repeated_version.unwrap_or(Version::NONE)
    } else {
        environment.get_write_version()
    };
    Ok(Outcome { version, is_time_doubtful })
}

/// Executes a command that is executable and has no keys, such as `PING` or `COMMAND`.
pub fn execute_keyless_command(command: Command<'_>, now: WallTime, reply: &mut ReplyWriter<'_>) {
    assert!(command.get_keys().is_empty(), "command {} has keys", command.spec.name);
    let request = Request::new(RequestBody::Command(command), None, reply.protocol);
    let environment = Environment { now, ..Environment::default() };
    execute_request(&EmptyView, &request, &environment, reply.buffer, &mut MutationBuffer::default())
        .expect("the empty view never misses");
}

/// Like [`execute_keyless_command`], for a command of a transaction that does not read the time. An error must refuse
/// the whole transaction.
pub fn execute_queued_command(
    command: Command<'_>,
    protocol: Protocol,
) -> std::result::Result<Vec<u8>, CommandError> {
    let (options, mut reply, mut mutations) =
        (RequestOptions::default(), Vec::new(), MutationBuffer::default());
    let writer = ReplyWriter::new(&mut reply, protocol);
    let mut execution = Execution::new(&EmptyView, Environment::default(), &options, writer, &mut mutations);
    match contain_panic(|| execution.run_command(command, true)).ok_or(PANIC_ERROR)? {
        Ok(()) => Ok(reply),
        Err(Abort::Refused(error)) => Err(error),
        Err(Abort::Oversized(error)) => Err(error.into()),
        Err(_) => unreachable!("command {} has no keys to wait for", command.spec.name),
    }
}

/// A failure that ends the whole request.
pub(crate) enum Abort {
    /// A transaction or script has met a [refusal](CommandError::into_refusal). The earlier steps of a batch remain.
    Refused(CommandError),
    Miss,
    Oversized(LimitError),
    Blocked,
    DoubtfulTime,
}

impl From<Miss> for Abort {
    fn from(_: Miss) -> Self {
        Self::Miss
    }
}

/// Runs commands one after another, each of which sees the mutations of the earlier ones.
pub(crate) struct Execution<'a> {
    /// The view, plus the mutations that later commands of the request must see.
    overlay: Overlay<'a>,
    environment: Environment,
    /// The initial [`Environment::next_version`], which a batch advances.
    first_version: Version,
    options: &'a RequestOptions<'a>,
    client_id: Option<u64>,
    is_time_doubtful: bool,
    pub(crate) reply: ReplyWriter<'a>,
    reply_offset: usize,
    mutations: &'a mut MutationBuffer,
    /// The start of the mutations of the running transaction or script.
    transaction_offset: MutationMark,
}

impl<'a> Execution<'a> {
    /// Creates an execution whose output follows the contents of `reply`. `mutations` must be empty.
    #[inline]
    pub(crate) fn new(
        view: &'a dyn View,
        environment: Environment,
        options: &'a RequestOptions<'a>,
        reply: ReplyWriter<'a>,
        mutations: &'a mut MutationBuffer,
    ) -> Self {
        let reply_offset = reply.buffer.len();
        Self {
            overlay: Overlay::new(view),
            environment,
            first_version: environment.next_version,
            options,
            client_id: None,
            is_time_doubtful: false,
            reply,
            reply_offset,
            mutations,
            transaction_offset: MutationMark::default(),
        }
    }

    /// Runs `command`, with the random `seed`, after the earlier commands of a transaction or script.
    pub(crate) fn run_next_command(
        &mut self,
        command: Command<'_>,
        seed: u64,
    ) -> std::result::Result<(), Abort> {
        self.overlay.absorb_mutations(self.mutations)?;
        self.overlay.compact_mutations(self.mutations, self.transaction_offset)?;
        self.environment.seed = seed;
        self.run_command(command, true)
    }

    #[inline]
    fn run_plain_body(&mut self, body: RequestBody<'_>) -> std::result::Result<(), Miss> {
        if self.refuse_new_data(body)? { Ok(()) } else { self.run_body(body, false) }
    }

    /// Returns the version of the original write if the request is a repetition.
    fn run_enveloped_body(
        &mut self,
        body: RequestBody<'_>,
        envelope: Envelope,
    ) -> std::result::Result<Option<Version>, Miss> {
        let session_slot = SessionSlot::new(envelope);
        let Ok(admission) = session_slot.check_admission(self.overlay.get_base(), self.environment.now)
        else {
            // A dry run adds the misses of the commands to the same round of loads.
            return self.run_plain_body(body).and(Err(Miss));
        };
        match admission {
            Admission::Repeat { version, reply } => {
                self.overlay.charge_work((reply.len() / OUTPUT_BYTES_PER_WORK_UNIT) as u64)?;
                self.reply.write_raw(reply);
                return Ok(Some(version));
            }
            Admission::Refuse(error) => self.reply.write_error(error),
            Admission::Execute { retain_until } => {
                // A record of the refusal would itself add data.
                if self.refuse_new_data(body)? {
                    return Ok(None);
                }
                self.run_body(body, true)?;
                let version = self.environment.get_write_version();
                let reply = &self.reply.buffer[self.reply_offset..];
                if reply.is_empty() {
                    // The request waits, so a later attempt records the reply.
                    return Ok(None);
                }
                // The fence of an uncertain pop gets its items from this record, so it lasts as long as they may return.
                let retain_until = match body.get_commands() {
                    [command] if command.get_pop_source().is_some() => retain_until
                        .max(self.environment.now.saturating_add(crate::pop_records::RETENTION_MS)),
                    _ => retain_until,
                };
                session_slot.put_record(self.mutations, version, retain_until, reply);
            }
        }
        Ok(None)
    }

    #[inline]
    fn run_body(&mut self, body: RequestBody<'_>, records_reply: bool) -> std::result::Result<(), Miss> {
        let result = contain_panic(|| match body {
            RequestBody::Command(command) => self.run_command(command, false),
            RequestBody::Transaction { watches, .. } if self.options.has_lost_watch => {
                self.refuse_transaction(watches)
            }
            RequestBody::Transaction { commands, watches } => self.run_transaction(commands, watches),
            RequestBody::Batch(commands, batch) => self.run_batch(commands, batch),
        });
        match result {
            None => self.refuse_request(PANIC_ERROR),
            Some(Ok(())) => self.enforce_write_limit(records_reply),
            Some(Err(Abort::Oversized(error))) => self.refuse_request(error),
            Some(Err(Abort::Refused(error))) => {
                self.discard_output();
                self.continue_purges(&error, body.get_commands())?;
                self.reply.write_error(error);
            }
            Some(Err(Abort::Blocked)) => self.discard_output(),
            Some(Err(Abort::DoubtfulTime)) => {
                self.is_time_doubtful = true;
                self.discard_output();
            }
            Some(Err(Abort::Miss)) => {
                self.refuse_request(self.overlay.get_base().check_load_limit().err().ok_or(Miss)?)
            }
        }
        Ok(())
    }

    /// Refuses the request if its log entry would not fit in the memory of the server, which holds it several times.
    #[inline]
    fn enforce_write_limit(&mut self, records_reply: bool) {
        let reply_bytes = if records_reply { self.reply.buffer.len() - self.reply_offset } else { 0 };
        let byte_count = self.mutations.count_limited_bytes() + reply_bytes;
        if byte_count > MIN_WRITE_LIMIT_BYTES
            && let Err(error) = check_limit(
                "write",
                byte_count,
                self.overlay.get_base().get_max_write_bytes().max(MIN_WRITE_LIMIT_BYTES),
            )
        {
            self.refuse_request(error);
        }
    }

    /// Refuses a transaction that may have lost a watch. Only a program that has `watches` expects null.
    #[cold]
    fn refuse_transaction(&mut self, watches: &[Watch<'_>]) -> std::result::Result<(), Abort> {
        if watches.is_empty() {
            return Err(Abort::Refused(crate::LOST_WATCH_ERROR.into()));
        }
        self.reply.write_null_array();
        Ok(())
    }

    /// After a miss, the remaining commands still run, so that the view learns their misses too.
    fn run_transaction(
        &mut self,
        commands: &[Command<'_>],
        watches: &[Watch<'_>],
    ) -> std::result::Result<(), Abort> {
        let mut is_missing = false;
        let mut is_unchanged = true;
        for watch in watches {
            match self.check_watch(watch) {
                Ok(is_satisfied) => is_unchanged &= is_satisfied,
                Err(Abort::Miss) if self.overlay.get_remaining_work() == 0 => return Err(Abort::Miss),
                Err(Abort::Miss) => is_missing = true,
                Err(abort) => return Err(abort),
            }
        }
        if !is_unchanged {
            // The reply reveals the expiry of a watched key, so its deletion is logged, as for a read.
            if is_missing && !self.mutations.is_empty() {
                return Err(Abort::Miss);
            }
            self.reply.write_null_array();
            return Ok(());
        }
        self.reply.write_array_header(commands.len());
        self.transaction_offset = self.mutations.mark_offset();
        let mut random = Random::new(self.environment.seed);
        for &command in commands {
            match self.run_next_command(command, random.draw_u64()) {
                // The overlay may lack mutations of the earlier commands.
                Err(Abort::Miss) if self.overlay.get_remaining_work() == 0 => return Err(Abort::Miss),
                Err(Abort::Miss) => is_missing = true,
                Err(Abort::Oversized(_) | Abort::Refused(_) | Abort::DoubtfulTime) if is_missing => break,
                result => result?,
            }
        }
        if is_missing { Err(Abort::Miss) } else { Ok(()) }
    }

    fn check_watch(&mut self, watch: &Watch<'_>) -> std::result::Result<bool, Abort> {
        let key = Key::from_user(watch.key);
        let view = self.overlay.get_base();
        let last_version = match view.get_header(key)? {
            Some(header)
                if !self
                    .environment
                    .has_passed(header.get_next_deadline())
                    .map_err(|_| Abort::DoubtfulTime)? =>
            {
                return Ok(header.version == watch.key_version);
            }
            Some(header) => {
                self.delete_if_expired(key)?;
                if !header.is_expired(self.environment.now) {
                    // A field has expired, which is a change.
                    return Ok(false);
                }
                header.version
            }
            None => view.get_deletion_version(key),
        };
        Ok(watch.get_absence_version().is_some_and(|version| last_version <= version))
    }

    #[inline]
    fn run_command(&mut self, command: Command<'_>, is_nested: bool) -> std::result::Result<(), Abort> {
        if command.arguments.len() > MAX_UNCHARGED_ARGUMENTS {
            self.overlay.charge_work(WORK_UNITS_PER_ARGUMENT * command.arguments.len() as u64)?;
        }
        let (mut has_deleted_expired_data, mut has_repaired_hashes) = (false, false);
        loop {
            let (reply_length, mutation_offset) = (self.reply.buffer.len(), self.mutations.mark_offset());
            let Err(failure) = self.run_handler(command, is_nested) else {
                if self.options.audience.receives_events && command.is_write() {
                    self.record_command_events(command, reply_length, mutation_offset);
                }
                return Ok(());
            };
            self.reply.buffer.truncate(reply_length);
            self.mutations.truncate(mutation_offset);
            let failure = match failure {
                // Outside a transaction or script the deletions remain, so repetitions finish them.
                Failure::ExpiredKey if replace(&mut has_deleted_expired_data, true) => {
                    Failure::Error(TOO_MANY_EXPIRED_FIELDS)
                }
                Failure::DamagedHash if replace(&mut has_repaired_hashes, true) => CORRUPT_DATA.into(),
                failure => failure,
            };
            match failure {
                Failure::Error(error) if error.is_refusal && is_nested => return Err(Abort::Refused(error)),
                Failure::Error(error) => {
                    if !has_deleted_expired_data {
                        self.continue_purges(&error, &[command])?;
                    }
                    self.reply.write_error(error);
                    return Ok(());
                }
                Failure::Oversized(error) => return Err(Abort::Oversized(error)),
                Failure::Blocked => return Err(Abort::Blocked),
                Failure::DoubtfulTime => return Err(Abort::DoubtfulTime),
                Failure::Miss => {
                    self.probe_arguments(command);
                    return Err(Abort::Miss);
                }
                Failure::ExpiredKey => self.delete_expired_keys(command)?,
                Failure::DamagedHash => self.repair_hashes(command)?,
            }
        }
    }

    #[inline]
    fn run_handler(&mut self, command: Command<'_>, is_nested: bool) -> Result {
        let mut context = Context {
            view: self.overlay.get_view(),
            environment: self.environment,
            options: self.options,
            reply: ReplyWriter::new(self.reply.buffer, self.reply.protocol),
            reply_offset: self.reply_offset,
            mutations: self.mutations,
            is_write: command.is_write(),
            is_nested,
            key_scope: None,
            script_slot: ScriptSlot::None,
        };
        match self.options.writes_receipt && !command.requests_receipt() {
            true => context.run_pop_with_receipt(command)?,
            false => context.run_handler(command)?,
        }
        context.check_output_size()
    }

    #[cold]
    fn record_command_events(
        &mut self,
        command: Command<'_>,
        reply_offset: usize,
        mutation_offset: MutationMark,
    ) {
        self.record_events(list_command_events(
            command,
            &self.reply.buffer[reply_offset..],
            self.overlay.get_view(),
            self.mutations.iter_from(mutation_offset),
        ));
    }

    fn record_events(&mut self, events: impl IntoIterator<Item = Publication>) {
        events.into_iter().for_each(|event| self.mutations.push_publication(event));
    }

    /// Reads every key and member that `command` names, so that the view learns all its misses at once.
    #[cold]
    fn probe_arguments(&self, command: Command<'_>) {
        let view = self.overlay.get_view();
        let keys = command.get_keys();
        // Such a command may replace one of its keys.
        if keys.len() > 1 && command.is_write() {
            let _ = view.get_header(PARTITION_RECORD_KEY);
        }
        for key in keys.into_iter().map(Key::from_user) {
            if view.get_header(key).is_ok_and(|header| header.is_some_and(|header| header.member_count > 0)) {
                for member in command.get_members() {
                    let _ = view.get_element(key, &encode_member_element(member));
                }
            }
        }
        if let Some(inner_command) = command.get_inner_command() {
            self.probe_arguments(inner_command);
        }
    }

    #[cold]
    fn delete_expired_keys(&mut self, command: Command<'_>) -> std::result::Result<(), Miss> {
        let previous_bytes = self.mutations.as_bytes().len();
        for key in command.get_keys() {
            self.delete_if_expired(Key::from_user(key)).inspect_err(|_| self.probe_arguments(command))?;
        }
        assert!(
            self.mutations.as_bytes().len() > previous_bytes,
            "{:?} read a key that it does not declare",
            command.spec
        );
        Ok(())
    }

    /// Deletes expired fields of the keys of `commands` if they were too many for a transaction or script, which has been
    /// discarded with its own deletions. Otherwise no repetition would make progress.
    fn continue_purges(
        &mut self,
        error: &CommandError,
        commands: &[Command<'_>],
    ) -> std::result::Result<(), Miss> {
        if !error.is_purge_incomplete() {
            return Ok(());
        }
        self.overlay = Overlay::new(self.overlay.get_base());
        self.overlay.absorb_mutations(self.mutations)?;
        for key in commands.iter().flat_map(Command::get_keys).collect::<BTreeSet<_>>() {
            self.delete_if_expired(Key::from_user(key))?;
        }
        Ok(())
    }

    #[cold]
    fn repair_hashes(&mut self, command: Command<'_>) -> std::result::Result<(), Miss> {
        command.get_keys().into_iter().try_for_each(|key| self.repair_hash(Key::from_user(key)))
    }

    /// Repairs `key` if it is a hash, and deletes the expired fields that this reveals.
    fn repair_hash(&mut self, key: Key<'_>) -> std::result::Result<(), Miss> {
        if let Some(header) =
            self.overlay.get_header(key)?.filter(|header| header.object_type == ObjectType::Hash)
        {
            repair_hash((&self.overlay, key), header, self.environment.get_write_version(), self.mutations)?;
            self.overlay.absorb_mutations(self.mutations)?;
        }
        self.delete_expired_data(key).map(drop)
    }

    fn delete_if_expired(&mut self, key: Key<'_>) -> std::result::Result<(), Miss> {
        if self.delete_expired_data(key)? { Ok(()) } else { self.repair_hash(key) }
    }

    /// Deletes `key` or its fields if they have expired. Returns false if it is a damaged hash.
    fn delete_expired_data(&mut self, key: Key<'_>) -> std::result::Result<bool, Miss> {
        match self.overlay.get_header(key)? {
            Some(header) if header.is_expired(self.environment.now) => {
                self.mutations.push_key_deletion(key, &header);
                if self.options.audience.receives_events {
                    self.record_events(Event::iter_expiry_events(key.name, &header));
                }
            }
            Some(header) => {
                let mutation_offset =
                    self.options.audience.receives_events.then(|| self.mutations.mark_offset());
                if !purge_expired_fields((&self.overlay, key), header, &self.environment, self.mutations)? {
                    return Ok(false);
                }
                if let Some(offset) = mutation_offset {
                    self.record_events(list_field_expiry_events(
                        self.overlay.get_view(),
                        self.mutations.iter_from(offset),
                    ));
                }
            }
            None => {}
        }
        self.overlay.absorb_mutations(self.mutations)?;
        Ok(true)
    }

    #[cold]
    fn refuse_request(&mut self, error: impl Into<CommandError>) {
        self.discard_output();
        self.reply.write_error(error.into());
    }

    fn discard_output(&mut self) {
        self.reply.buffer.truncate(self.reply_offset);
        self.mutations.clear();
        self.environment.next_version = self.first_version;
    }
}
