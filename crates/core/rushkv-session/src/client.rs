//! `CLIENT`.

use rushkv_resp::ReplyWriter;
use rushkv_resp::limits::MAX_CLIENT_NAME_BYTES;

use crate::{Action, CommandResult, Session, create_subcommand_error, format_argument, get_subcommand};

/// The setting of `CLIENT REPLY`. It changes only when all earlier requests have their replies, and never affects a push.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ReplyMode {
    /// All replies are sent.
    #[default]
    On,
    /// All replies are discarded, including errors.
    Off,
    /// The next reply is discarded.
    Skip,
}

impl ReplyMode {
    /// Applies `CLIENT REPLY mode`.
    pub fn set_mode(&mut self, mode: Self) {
        if (*self, mode) != (Self::Off, Self::Skip) {
            *self = mode;
        }
    }

    /// Returns whether the oldest unanswered request gets its reply. It must be called once for that request.
    #[inline]
    pub fn admit_reply(&mut self) -> bool {
        let is_admitted = *self == Self::On;
        if *self == Self::Skip {
            *self = Self::On;
        }
        is_admitted
    }
}

pub(crate) fn parse_name(subject: &str, name: &[u8]) -> CommandResult<String> {
    if !name.iter().all(u8::is_ascii_graphic) {
        return Err(format!("ERR {subject} cannot contain spaces, newlines or special characters.").into());
    }
    if name.len() > MAX_CLIENT_NAME_BYTES {
        let byte_count = name.len();
        return Err(format!(
            "ERR name of {byte_count} bytes exceeds the limit of {MAX_CLIENT_NAME_BYTES} bytes"
        )
        .into());
    }
    Ok(String::from_utf8_lossy(name).into_owned())
}

impl<WatchState: Default> Session<WatchState> {
    pub(crate) fn handle_client_command<'a>(
        &mut self,
        arguments: &[&[u8]],
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult<Action<'a, WatchState>> {
        match (&*get_subcommand(arguments), &arguments[2..]) {
            ("id", []) => writer.write_unsigned(self.id),
            ("getname", []) if self.name.is_empty() => writer.write_null(),
            ("getname", []) => writer.write_bulk(&self.name),
            ("setname", [name]) => {
                self.name = parse_name("Client names", name)?;
                writer.write_ok();
            }
            ("setinfo", [attribute, value]) => {
                let attribute = format_argument(attribute);
                let field = match &*attribute.to_ascii_lowercase() {
                    "lib-name" => &mut self.library_name,
                    "lib-ver" => &mut self.library_version,
                    _ => return Err(format!("ERR Unrecognized option '{attribute}'").into()),
                };
                *field = parse_name(&attribute, value)?;
                writer.write_ok();
            }
            ("reply", [mode]) => {
                return Ok(Action::SetReplyMode(match &*format_argument(mode).to_ascii_lowercase() {
                    "on" => {
                        writer.write_ok();
                        ReplyMode::On
                    }
                    "off" => ReplyMode::Off,
                    "skip" => ReplyMode::Skip,
                    _ => return Err("ERR syntax error".into()),
                }));
            }
            ("info", []) => return Ok(Action::DescribeClient),
            ("list", []) | ("kill", [_, ..]) => return Ok(Action::Delegate),
            _ => {
                let known_names = ["getname", "id", "info", "kill", "list", "reply", "setinfo", "setname"];
                return Err(create_subcommand_error(arguments, &known_names));
            }
        }
        Ok(Action::None)
    }

    /// Returns the start of this connection's line in `CLIENT INFO` and `CLIENT LIST`. The endpoint appends `idle`, `qbuf`, `omem`
    /// and `tot-mem`. The fields that are always 0 describe buffers that only Redis has, but libraries require them.
    pub fn format_client(&self, address: &str, user_name: &str, age_seconds: u64) -> String {
        let [channel_count, shard_count, pattern_count] =
            self.subscriber.map_or([0; 3], |each| each.status.topic_counts);
        let transaction = self.transaction.as_ref().filter(|each| each.is_queuing());
        let queued_count = transaction.map_or(-1, |each| each.command_count as i64);
        format!(
            "id={} addr={address} name={} age={age_seconds} flags={} db=0 sub={channel_count} psub={pattern_count} ssub={shard_count} multi={queued_count} qbuf-free=0 argv-mem=0 obl=0 oll=0 user={user_name} resp={} lib-name={} lib-ver={}",
            self.id,
            self.name,
            match self.is_read_only {
                _ if channel_count + shard_count + pattern_count > 0 => 'P',
                true => 'r',
                false => 'N',
            },
            self.get_protocol_version(),
            self.library_name,
            self.library_version,
        )
    }
}
