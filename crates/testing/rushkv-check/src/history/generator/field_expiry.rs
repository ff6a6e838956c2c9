//! The commands on a hash whose fields expire.

use super::RequestGenerator;

impl RequestGenerator {
    /// The hash has few fields, because the cost of the check is exponential in those that may have expired.
    pub(super) fn generate_field_expiry_command(&mut self) -> String {
        let (key, field) = (format!("{}:e", self.hash_tag), self.draw_word(&["f1", "f2", "count"]));
        let (ttl_ms, value) = (self.draw_ttl_ms(), self.draw_increment());
        match self.random.draw_below(32) {
            0..5 => format!("HSETEX {key} PX {ttl_ms} FIELDS 1 {field} {value}"),
            5..9 => format!("HPEXPIRE {key} {ttl_ms} FIELDS 1 {field}"),
            9 => format!("HGETEX {key} PX {ttl_ms} FIELDS 1 {field}"),
            10..12 => format!("HPERSIST {key} FIELDS 1 {field}"),
            12..15 => format!("HPTTL {key} FIELDS 1 {field}"),
            15 => format!("HGETDEL {key} FIELDS 1 {field}"),
            16..19 => format!("HSET {key} {field} {value}"),
            19..21 => format!("HINCRBY {key} {field} {value}"),
            21 => format!("HDEL {key} {field}"),
            22..27 => format!("HGETALL {key}"),
            27 => format!("HGET {key} {field}"),
            28..30 => format!("{} {key}", self.draw_word(&["HLEN", "EXISTS"])),
            30 => format!("PEXPIRE {key} {ttl_ms}"),
            _ => format!("{} {key}", self.draw_word(&["PERSIST", "PTTL", "DEL"])),
        }
    }
}
