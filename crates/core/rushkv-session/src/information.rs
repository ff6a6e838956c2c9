//! `INFO` and `CONFIG`.

use std::fmt::Write;

use rushkv_commands::match_glob;
use rushkv_commands::notifications::EventFlags;
use rushkv_resp::ReplyWriter;
use rushkv_resp::limits::{MAX_VALUE_BYTES, check_limit};

use crate::{Action, CommandResult, create_subcommand_error, format_argument, get_subcommand};

/// The Redis version whose commands are implemented. Clients select features by it.
pub(crate) const REDIS_VERSION: &str = "7.2.4";
/// The patterns of `CONFIG GET` are matched on the event loop.
const MAX_CONFIG_PATTERN_BYTES: usize = 16 << 10;

/// The section whose fields are named after commands. As in Redis, the default sections omit it.
pub const COMMAND_STATISTICS_TITLE: &str = "Commandstats";

/// The names and values of `INFO` fields or of parameters.
pub type Fields = Vec<(&'static str, String)>;

/// Builds [`Fields`] from pairs of the form `"name": value`.
#[macro_export]
macro_rules! list_fields {
    ($($name:literal: $value:expr),* $(,)?) => { vec![$(($name, $value.to_string())),*] };
}

/// The settings of a server or a proxy that its clients see.
#[derive(Clone, Copy, Debug, Default)]
pub struct Endpoint<'a> {
    /// Whether the endpoint is a server. The proxy presents itself as a standalone one.
    pub is_cluster_node: bool,
    /// The availability zone of a server.
    pub zone: Option<&'a str>,
    /// The limit of client connections.
    pub max_connections: usize,
    /// The memory limit of all client buffers.
    pub client_buffer_bytes: usize,
    /// The value of `notify-keyspace-events`.
    pub event_flags: EventFlags,
}

/// The reply to `INFO`, as titles with their fields.
pub struct Information(Vec<(&'static str, Fields)>);

pub(crate) fn parse_config<'a, WatchState>(
    arguments: &'a [&'a [u8]],
) -> CommandResult<Action<'a, WatchState>> {
    match (&*get_subcommand(arguments), &arguments[2..]) {
        ("get", patterns @ [_, ..]) => {
            check_limit(
                "pattern",
                patterns.iter().map(|pattern| pattern.len()).sum(),
                MAX_CONFIG_PATTERN_BYTES,
            )?;
            Ok(Action::ListParameters(patterns))
        }
        ("set", [name, value]) if name.eq_ignore_ascii_case(b"notify-keyspace-events") => {
            let event_flags = format_argument(value).parse();
            Ok(Action::SetEventFlags(event_flags.map_err(|error| format!("ERR CONFIG SET failed: {error}"))?))
        }
        ("set", [_, _, ..]) => Err("ERR CONFIG SET supports only 'notify-keyspace-events'".into()),
        _ => Err(create_subcommand_error(arguments, &["get", "set"])),
    }
}

impl Endpoint<'_> {
    pub(crate) fn get_mode(&self) -> &'static str {
        if self.is_cluster_node { "cluster" } else { "standalone" }
    }

    /// Writes the reply to `CONFIG GET patterns`. The endpoint also has `own_parameters`.
    pub fn write_parameters(&self, patterns: &[&[u8]], own_parameters: Fields, writer: &mut ReplyWriter<'_>) {
        let mut parameters = list_fields! {
            "appendfsync": "always",
            "appendonly": "yes",
            "availability-zone": self.zone.unwrap_or_default(),
            "cluster-enabled": if self.is_cluster_node { "yes" } else { "no" },
            "databases": 1,
            "maxclients": self.max_connections,
            "maxmemory": 0,
            "maxmemory-clients": self.client_buffer_bytes,
            "maxmemory-policy": "noeviction",
            "notify-keyspace-events": self.event_flags,
            "proto-max-bulk-len": MAX_VALUE_BYTES,
            "save": "",
            "timeout": 0,
        };
        parameters.extend(own_parameters);
        parameters.retain(|(name, _)| {
            patterns.iter().any(|pattern| match_glob(&pattern.to_ascii_lowercase(), name.as_bytes()))
        });
        parameters.sort();
        writer.write_map_header(parameters.len());
        for (name, value) in parameters {
            writer.write_bulk(name);
            writer.write_bulk(value);
        }
    }
}

impl Information {
    /// Returns the fields that every endpoint has.
    pub fn new(endpoint: &Endpoint<'_>) -> Self {
        let server_fields = list_fields! {
            "redis_version": REDIS_VERSION,
            "server_name": "rushkv",
            "rushkv_version": env!("CARGO_PKG_VERSION"),
            "redis_mode": endpoint.get_mode(),
        };
        Self(vec![
            ("Server", server_fields),
            ("Clients", list_fields! { "maxclients": endpoint.max_connections }),
            ("Memory", list_fields! { "maxmemory": 0, "maxmemory_policy": "noeviction" }),
            ("Persistence", list_fields! { "loading": 0, "aof_enabled": 1 }),
            ("Stats", list_fields! { "evicted_keys": 0 }),
            (
                "Replication",
                list_fields! { "role": "master", "connected_slaves": 0, "master_repl_offset": 0 },
            ),
            ("Cluster", list_fields! { "cluster_enabled": u8::from(endpoint.is_cluster_node) }),
        ])
    }

    /// Appends `fields` to the section with `title`, which may be a new one.
    pub fn add_fields(&mut self, title: &'static str, fields: Fields) {
        match self.0.iter_mut().find(|section| section.0 == title) {
            Some(section) => section.1.extend(fields),
            None => self.0.push((title, fields)),
        }
    }

    /// Writes the reply to `INFO names`.
    pub fn write_sections(&self, names: &[&[u8]], writer: &mut ReplyWriter<'_>) {
        let is_named = |title: &str| names.iter().any(|name| name.eq_ignore_ascii_case(title.as_bytes()));
        let includes_all = is_named("all") || is_named("everything");
        let includes_default = names.is_empty() || is_named("default");
        let is_included = |title| {
            includes_all || is_named(title) || (includes_default && title != COMMAND_STATISTICS_TITLE)
        };
        let mut text = String::new();
        for (title, fields) in self.0.iter().filter(|(title, _)| is_included(title)) {
            let _ = write!(text, "{}# {title}\r\n", if text.is_empty() { "" } else { "\r\n" });
            let prefix = if *title == COMMAND_STATISTICS_TITLE { "cmdstat_" } else { "" };
            fields.iter().for_each(|(name, value)| text.extend([prefix, name, ":", value, "\r\n"]));
        }
        writer.write_verbatim(text);
    }
}
