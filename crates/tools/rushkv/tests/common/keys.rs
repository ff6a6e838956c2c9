//! Writes and reads a fixed set of keys as a stock client does.

use anyhow::ensure;

use super::{PlainClient, TIMEOUT, parse_redirect, wait_until};

/// The number of keys that [`write_keys`] writes.
pub const KEY_COUNT: usize = 200;

/// Runs a command on its key's primary, and retries while the partition moves.
pub fn execute_on_primary(address: &str, command: &str) -> String {
    let attempt = || {
        let mut reply = PlainClient::connect(address).execute_command(command);
        if let Some(primary) = parse_redirect(&reply) {
            reply = PlainClient::connect(primary).execute_command(command);
        }
        ensure!(!reply.starts_with('-'), "`{command}` returned `{reply}`");
        Ok(reply)
    };
    wait_until(TIMEOUT, attempt).unwrap()
}

pub fn write_keys(address: &str) {
    (0..KEY_COUNT).for_each(|index| drop(execute_on_primary(address, &format!("SET key{index} value"))));
}

pub fn count_keys(address: &str) -> usize {
    (0..KEY_COUNT)
        .filter(|index| execute_on_primary(address, &format!("GET key{index}")).contains("value"))
        .count()
}
