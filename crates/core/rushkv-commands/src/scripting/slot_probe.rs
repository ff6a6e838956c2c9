//! Finds the slot of a script that declares no key.
//!
//! A trial run without data ends at the script's first key. `RKV.INSLOT` then declares that key for the real run, so routing,
//! permissions and exactly-once records work as for any command. A real run that uses another slot is refused.

use std::cell::{Cell, OnceCell};

use rushkv_resp::{Protocol, ReplyWriter, encode_request};
use rushkv_types::{FeatureVersion, Slot, Version, WallTime, compute_slot};

use super::{ScriptAccess, ScriptEngine};
use crate::command::{Command, resolve_command};
use crate::containment::contain_panic;
use crate::context::{Context, Environment};
use crate::error::{Result, SYNTAX_ERROR, fail_with};
use crate::execute::RequestOptions;
use crate::mutation::MutationBuffer;
use crate::publications::Publication;
use crate::view::{ElementScan, ElementVisitor, Header, Key, Keyspace, Miss, View};

/// A trial runs on an event loop, so it has the work limit of a request there.
const MAX_TRIAL_WORK_UNITS: u64 = 16_384;

/// Which keys a script may use if it declares none.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ScriptSlot {
    None,
    Only(Slot),
    /// In a trial run.
    Any,
}

/// Ends a run at its first key.
struct TrialView {
    first_key: OnceCell<Vec<u8>>,
    remaining_work: Cell<u64>,
}

impl TrialView {
    fn record_key<T>(&self, key: Key<'_>) -> std::result::Result<T, Miss> {
        if key.keyspace == Keyspace::User {
            self.first_key.get_or_init(|| key.name.to_vec());
        }
        self.remaining_work.set(0);
        Err(Miss)
    }
}

impl View for TrialView {
    fn get_header(&self, key: Key<'_>) -> std::result::Result<Option<Header<'_>>, Miss> {
        self.record_key(key)
    }

    fn get_element(&self, key: Key<'_>, _: &[u8]) -> std::result::Result<Option<&[u8]>, Miss> {
        self.record_key(key)
    }

    fn scan_elements<'a>(
        &'a self,
        key: Key<'_>,
        _: ElementScan<'_>,
        _: ElementVisitor<'_, 'a>,
    ) -> std::result::Result<(), Miss> {
        self.record_key(key)
    }

    fn get_deletion_version(&self, _: Key<'_>) -> Version {
        Version::NONE
    }

    fn charge_work(&self, work_units: u64) -> std::result::Result<(), Miss> {
        self.remaining_work.update(|remaining| remaining.saturating_sub(work_units));
        if self.remaining_work.get() == 0 { Err(Miss) } else { Ok(()) }
    }

    fn get_remaining_work(&self) -> u64 {
        self.remaining_work.get()
    }
}

impl ScriptEngine {
    /// Returns the frame of the `RKV.INSLOT` for `command`, if that is a script which declares no key, but uses one or a channel.
    pub fn declare_first_key(&self, command: Command<'_>, now: WallTime) -> Option<Vec<u8>> {
        if !command.spec.is_script || command.arguments[2] != b"0" {
            return None;
        }
        let view = TrialView { first_key: OnceCell::new(), remaining_work: Cell::new(MAX_TRIAL_WORK_UNITS) };
        let options = RequestOptions {
            scripts: Some(ScriptAccess { engine: self, key_prefixes: &[] }),
            ..Default::default()
        };
        let (mut reply, mut mutations) = (Vec::new(), MutationBuffer::default());
        let mut context = Context {
            view: &view,
            environment: Environment {
                now,
                feature_version: FeatureVersion::LATEST,
                ..Environment::default()
            },
            options: &options,
            reply: ReplyWriter::new(&mut reply, Protocol::Resp2),
            reply_offset: 0,
            mutations: &mut mutations,
            is_write: command.is_write(),
            is_nested: false,
            key_scope: None,
            script_slot: ScriptSlot::Any,
        };
        contain_panic(|| context.run_handler(command).ok());
        let name: &[u8] = if command.is_write() { b"RKV.INSLOT" } else { b"RKV.INSLOT_RO" };
        let first_channel =
            mutations.take_publications().into_iter().find_map(|publication| match publication {
                Publication::Message(message) => Some(message.channel.into_vec()),
                Publication::Event(_) | Publication::Deadline(..) => None,
            });
        let (key, mut frame) = (view.first_key.into_inner().or(first_channel)?, Vec::new());
        encode_request(&mut frame, &[&[name, &key, b"RUN"], command.arguments].concat());
        Some(frame)
    }
}

/// `RKV.INSLOT key RUN command...` runs a script, which may then use the slot of `key` without declaring a key.
/// `RKV.INSLOT_RO` takes the read-only forms.
pub(crate) fn execute_inslot(context: &mut Context<'_>, arguments: &[&[u8]]) -> Result {
    if !arguments[2].eq_ignore_ascii_case(b"run") {
        return fail_with(SYNTAX_ERROR);
    }
    context.script_slot = ScriptSlot::Only(compute_slot(arguments[1]));
    context.run_handler(resolve_command(&arguments[3..])?)
}
