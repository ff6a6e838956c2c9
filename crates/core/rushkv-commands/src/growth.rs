//! Which commands may add data. A partition with a full disk refuses them, and runs the others.

use crate::command::Command;

/// The writes that only delete data or change an expiry. Any other write, and any script, may add data.
const SHRINKING_COMMANDS: &[&str] = &[
    "blmpop",
    "blpop",
    "brpop",
    "bzmpop",
    "bzpopmax",
    "bzpopmin",
    "del",
    "delifeq",
    "expire",
    "expireat",
    "getdel",
    "getex",
    "hdel",
    "hgetdel",
    "hpersist",
    "lmpop",
    "lpop",
    "lrem",
    "ltrim",
    "persist",
    "pexpire",
    "pexpireat",
    "rkv.abandon",
    "rkv.confirm",
    "rpop",
    "spop",
    "srem",
    "unlink",
    "xack",
    "xdel",
    "xtrim",
    "zmpop",
    "zpopmax",
    "zpopmin",
    "zrem",
    "zremrangebylex",
    "zremrangebyrank",
    "zremrangebyscore",
];

impl Command<'_> {
    /// Returns whether the command may increase the stored data.
    pub fn may_add_data(&self) -> bool {
        match self.get_inner_command() {
            // The refusal of a return would lose its items.
            Some(_) if matches!(self.spec.name, "rkv.return" | "rkv.release") => false,
            Some(inner_command) => inner_command.may_add_data(),
            None => self.is_write() && !SHRINKING_COMMANDS.contains(&self.spec.name),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resolve_command;
    use crate::table::find_command;

    fn may_add_data(line: &str) -> bool {
        let arguments: Vec<_> = line.split(' ').map(str::as_bytes).collect();
        resolve_command(&arguments).unwrap().may_add_data()
    }

    #[test]
    fn each_shrinking_command_is_a_write() {
        for name in SHRINKING_COMMANDS {
            assert!(find_command(name.as_bytes()).is_some_and(|spec| spec.is_write()), "{name}");
        }
    }

    #[test]
    fn a_wrapper_counts_as_its_inner_command() {
        assert!(may_add_data("SET k v") && may_add_data("RKV.ONCE k 1 SET k v"));
        assert!(!may_add_data("GET k") && !may_add_data("DEL k") && !may_add_data("RKV.IFVERSION k 1 DEL k"));
    }
}
