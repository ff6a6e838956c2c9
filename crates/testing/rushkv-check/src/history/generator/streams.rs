//! The stream commands that the model knows.

use super::RequestGenerator;

impl RequestGenerator {
    pub(super) fn generate_stream_command(&mut self) -> String {
        let (key, consumer) = (self.draw_key("x"), self.draw_word(&["c1", "c2"]));
        let (count, timeout_ms) = (self.random.draw_between(1, 3), self.draw_word(&["1", "1", "20"]));
        let [id, other_id] =
            [(); 2].map(|()| format!("1-{}", self.random.draw_below(24) >> self.random.draw_below(3)));
        match self.random.draw_below(40) {
            0..9 => format!("XADD {key} 1-* f {}", self.create_value()),
            9..11 => format!("XADD {key} MAXLEN {} 1-* f {}", self.random.draw_below(8), self.create_value()),
            11 => format!("XTRIM {key} MAXLEN {}", self.random.draw_below(8)),
            12 => format!("XDEL {key} {id}"),
            13 => format!("XLEN {key}"),
            14..16 => format!("XRANGE {key} - +"),
            16 => format!("XREVRANGE {key} + - COUNT 1"),
            17..20 => format!("XREAD COUNT {count} BLOCK {timeout_ms} STREAMS {key} {id}"),
            20..24 => format!("XGROUP CREATE {key} g 0 MKSTREAM"),
            24..29 => {
                format!("XREADGROUP GROUP g {consumer} COUNT {count} BLOCK {timeout_ms} STREAMS {key} >")
            }
            29 => format!("XREADGROUP GROUP g {consumer} STREAMS {key} 0"),
            30..34 => format!("XACK {key} g {id} {other_id}"),
            34 => format!("XCLAIM {key} g {consumer} 0 {id}"),
            35..37 => format!("XPENDING {key} g"),
            37 => format!("DUMP {key}"),
            38 if !self.settings.max_ttl.is_zero() => format!("PEXPIRE {key} {}", self.draw_ttl_ms()),
            _ if self.random.draw_chance(1, 2) => format!("XGROUP DESTROY {key} g"),
            _ => format!("DEL {key}"),
        }
    }
}
