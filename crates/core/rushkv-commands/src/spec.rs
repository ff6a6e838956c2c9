//! The static description of a command.

use std::fmt;
use std::iter::StepBy;
use std::ops::Range;

use rushkv_resp::ReplyWriter;

use crate::context::Context;
use crate::error::Result;

/// Executes a command. The arguments include the command name, and their count satisfies the arity.
pub(crate) type Handler = fn(&mut Context<'_>, &[&[u8]]) -> Result;

/// What a command may do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    /// It touches no data.
    Connection,
    Read,
    Write,
    /// It needs the admin role.
    Admin,
}

/// Where the keys of a command are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum KeyPositions {
    None,
    /// Each `step`-th argument from `first` to `last`. A negative `last` counts from the end.
    Range {
        first: u8,
        last: i8,
        step: u8,
    },
    /// The argument at `count_index` counts the keys after it. Any arguments before it are keys too.
    Counted {
        count_index: u8,
    },
    /// Argument 2 counts the keys after it. Argument 1 is no key.
    CountedAfterOperand,
    /// The first half of the arguments after `STREAMS`.
    Streams,
    /// Argument 1, and the keys of the command that starts at argument 3.
    Wrapper,
}

/// Which argument is the timeout of a blocking command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TimeoutPosition {
    First,
    Last,
    /// It follows `BLOCK`. Without that option, the command does not block.
    BlockOption,
}

/// Where the fields or members that a command looks up are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum MemberPositions {
    None,
    At(u8),
    AfterKey,
    FieldValuePairs,
    /// Every second argument, counted from the last.
    ScoreMemberPairs,
}

impl MemberPositions {
    pub(crate) fn get_indexes(self, argument_count: usize) -> StepBy<Range<usize>> {
        match self {
            Self::None => (0..0).step_by(1),
            Self::At(index) => (usize::from(index)..usize::from(index) + 1).step_by(1),
            Self::AfterKey => (2..argument_count).step_by(1),
            Self::FieldValuePairs => (2..argument_count).step_by(2),
            Self::ScoreMemberPairs => (3 + argument_count % 2..argument_count).step_by(2),
        }
    }
}

/// The name of a subcommand, its arity as in [`CommandSpec::arity`], and its operands for `HELP`.
pub(crate) type Subcommand = (&'static str, i8, &'static str);

/// One entry of the command table.
#[derive(Clone, Copy)]
pub struct CommandSpec {
    /// The name, in lower case.
    pub name: &'static str,
    /// The number of arguments, including the name. A negative arity `-n` means at least `n`.
    pub arity: i8,
    /// The position in [`get_commands`](crate::get_commands), for arrays of per-command statistics.
    pub index: usize,
    pub(crate) access: Access,
    pub(crate) keys: KeyPositions,
    pub(crate) members: MemberPositions,
    pub(crate) timeout: Option<TimeoutPosition>,
    /// If there are any, argument 1 must be one of them or `HELP`.
    pub(crate) subcommands: &'static [Subcommand],
    pub(crate) is_script: bool,
    /// Whether it subscribes, or may publish to a classic channel.
    pub involves_pubsub: bool,
    pub(crate) handler: Option<Handler>,
}

impl fmt::Debug for CommandSpec {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.name)
    }
}

impl CommandSpec {
    /// Returns true if the command may change the keys that it names.
    #[inline]
    pub fn is_write(&self) -> bool {
        self.access == Access::Write
    }

    /// Returns true for a read that never blocks, and whose reply depends only on the data and the time.
    pub fn is_repeatable_read(&self) -> bool {
        self.access == Access::Read
            && self.timeout.is_none()
            && !self.is_script
            && !matches!(self.name, "hrandfield" | "srandmember" | "zrandmember" | "randomkey")
    }

    /// Returns true if the command needs the admin role.
    #[inline]
    pub fn is_admin(&self) -> bool {
        self.access == Access::Admin
    }

    /// Returns true if this crate executes the command, so that it can be part of a transaction. The server
    /// implements the others.
    #[inline]
    pub fn is_executable(&self) -> bool {
        self.handler.is_some()
    }

    /// Returns whether the first argument of every such command is a key.
    #[inline]
    pub fn starts_with_key(&self) -> bool {
        matches!(self.keys, KeyPositions::Range { first: 1, .. })
    }

    /// Writes the command's entry in the reply of `COMMAND`.
    pub(crate) fn write_info(&self, reply: &mut ReplyWriter<'_>) {
        let (mut flags, category) = match self.access {
            Access::Connection => (vec!["loading", "stale"], "@connection"),
            Access::Read => (vec!["readonly"], "@read"),
            Access::Write => (vec!["write"], "@write"),
            Access::Admin => (vec!["admin"], "@admin"),
        };
        flags.extend(self.timeout.map(|_| "blocking"));
        if matches!(
            self.keys,
            KeyPositions::Counted { .. } | KeyPositions::CountedAfterOperand | KeyPositions::Streams
        ) {
            flags.push("movablekeys");
        }
        let positions = match self.keys {
            KeyPositions::None
            | KeyPositions::Counted { count_index: 1 }
            | KeyPositions::Streams
            | KeyPositions::CountedAfterOperand => [0, 0, 0],
            KeyPositions::Range { first, last, step } => [first.into(), last.into(), step.into()],
            KeyPositions::Counted { .. } | KeyPositions::Wrapper => [1, 1, 1],
        };
        reply.write_array_header(10);
        reply.write_bulk(self.name);
        reply.write_integer(self.arity.into());
        reply.write_set_header(flags.len());
        flags.iter().for_each(|flag| reply.write_simple(flag));
        positions.into_iter().for_each(|position| reply.write_integer(position));
        reply.write_set_header(1);
        reply.write_simple(category);
        // There are no tips, key specifications or subcommands.
        (0..3).for_each(|_| reply.write_set_header(0));
    }
}
