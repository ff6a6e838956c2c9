//! The data model: a command and a view produce a reply and mutations.
//!
//! [`resolve_command`] finds a request's entry in the command table, which says how to route it.
//! [`execute_request`] then runs one command or one transaction against a [`View`] of the partition. Execution
//! changes nothing: it yields the reply and a list of physical mutations, which the caller logs, replicates
//! and applies. So a request that meets a [`Miss`] is simply run again once the data is in memory, and
//! backups never execute commands.
//!
//! Execution is deterministic. The time, the version and the random seed come from an [`Environment`].

// Clippy accepts this only at the root of the crate.
#![allow(clippy::disallowed_macros, reason = "each thread-local value is set anew before its use")]

mod arguments;
pub mod changes;
mod collection;
mod command;
mod containment;
mod context;
mod deadlines;
mod decimal;
mod error;
mod execute;
mod export;
mod field_deadlines;
mod glob;
mod growth;
mod handlers;
mod hash_repair;
mod item_return;
mod key_changes;
mod list;
mod mutation;
pub mod notifications;
mod once;
mod overlay;
mod owned_request;
mod pop_receipts;
mod pop_records;
pub mod publications;
mod random_key;
pub mod recovery;
mod scan;
mod scripting;
mod spec;
mod stream;
mod table;
mod unsupported;
mod view;
mod watch_records;

pub use command::{Command, resolve_command};
pub use containment::install_panic_hook;
pub use context::{Environment, MAX_MUTATION_BYTES, MAX_REPLY_BYTES};
pub use error::{CommandError, PANIC_ERROR, SYNTAX_ERROR};
pub use execute::{
    AwaitedKeys, BatchVersions, ClearAdmission, Outcome, Request, RequestBody, RequestOptions,
    WRITE_SEPARATOR_KEY, Watch, admit_clear, execute_keyless_command, execute_queued_command,
    execute_request, is_transaction_delimiter, split_steps,
};
pub use export::{
    EXPORT_COMMAND_NAMES, MEMBER_ELEMENTS, export_header, export_member_deletions, export_members,
    get_exported_elements,
};
pub use field_deadlines::FieldPurge;
pub use glob::{match_glob, match_glob_until};
pub use handlers::blocking::{BlockingCondition, BlockingMode};
pub use handlers::dump::check_value_sizes;
pub use handlers::streams::reads::read_last_stream_id;
pub use hash_repair::{FIELD_DEADLINES_START, HashAudit, HashRepair};
pub use item_return::{ItemReturn, Pop, PopSource};
pub use key_changes::KeyChanges;
pub use mutation::{
    Change, DecodeError, MUTATION_FORMAT_VERSION, Mutation, MutationBuffer, decode_mutations,
};
pub use once::{ONCE_RETENTION_MS, build_session_name};
pub use owned_request::{OwnedRequest, SharedBuffer};
pub use pop_receipts::{RECEIPT_INDEX_KEY, ReceiptId, encode_pop_with_receipt, list_open_receipts};
pub use random_key::{RANDOM_KEY_PAGE_SIZE, RandomKeySearch};
pub use recovery::VERSION_OFFSET_KEY;
pub use scan::ScanOptions;
pub use scripting::{
    MAX_SCRIPT_INSTRUCTIONS, MAX_SCRIPT_MEMORY_BYTES, NO_SCRIPT_ERROR, ScriptAccess, ScriptEngine,
    is_key_permitted,
};
pub use spec::CommandSpec;
pub use stream::changes::{GroupChange, GroupEffect, StreamChanges};
pub use stream::export::visit_stream_commands;
pub use table::{COMMAND_COUNT, find_command, get_commands};
pub use view::{
    ElementScan, ElementVisitor, Header, Key, Keyspace, MAX_ELEMENT_NAME_BYTES, MemoryObserver, Miss,
    ObjectType, View,
};
pub use watch_records::{
    LOST_WATCH_ERROR, SessionAction, SessionAnnotation, WATCH_CHUNK_KEY_COUNT, WatchRecord, WatchRecordId,
    WatchRecordWrite, encode_version_reads, has_changed_key, read_watch_records, write_watch_records,
};
