//! Which commands may add data. A partition with a full disk refuses them, and runs the others.

use crate::arguments::Keyword;
use crate::command::Command;

/// The writes that only delete data, change an expiry or publish. Any other write, and any script, may add data.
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
    "hexpire",
    "hexpireat",
    "hgetdel",
    "hgetex",
    "hpersist",
    "hpexpire",
    "hpexpireat",
    "lmpop",
    "lpop",
    "lrem",
    "ltrim",
    "persist",
    "pexpire",
    "pexpireat",
    "publish",
    "rkv.abandon",
    "rkv.confirm",
    "rkv.publish",
    "rpop",
    "spop",
    "spublish",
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
            None => match self.spec.name {
                "xgroup" => !matches!(
                    Keyword::new(self.arguments[1]).as_bytes(),
                    b"destroy" | b"delconsumer" | b"help"
                ),
                "bitfield" => self.arguments[2..]
                    .iter()
                    .any(|word| matches!(Keyword::new(word).as_bytes(), b"set" | b"incrby")),
                name => self.is_write() && !SHRINKING_COMMANDS.contains(&name),
            },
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
    fn the_subcommand_decides_for_groups_and_bit_fields() {
        for line in [
            "XGROUP DESTROY k g",
            "XGROUP DELCONSUMER k g c",
            "BITFIELD set GET u8 0",
            "HEXPIRE k 0 FIELDS 1 f",
            "PUBLISH c m",
        ] {
            assert!(!may_add_data(line), "{line}");
        }
        assert!(may_add_data("XGROUP CREATE k g 0") && may_add_data("BITFIELD k GET u8 0 INCRBY u8 0 1"));
    }

    #[test]
    fn a_wrapper_counts_as_its_inner_command() {
        assert!(may_add_data("SET k v") && may_add_data("RKV.ONCE k 1 SET k v"));
        assert!(!may_add_data("GET k") && !may_add_data("DEL k") && !may_add_data("RKV.IFVERSION k 1 DEL k"));
    }
}
