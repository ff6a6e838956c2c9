//! Durations in options.

const UNITS: [(&str, u64); 5] = [("d", 86_400_000), ("h", 3_600_000), ("m", 60_000), ("s", 1_000), ("ms", 1)];

/// Parses a duration such as `90s`, `30m`, `1h` or `7d` into milliseconds.
pub fn parse_duration_ms(text: &str) -> Result<u64, String> {
    let (number, unit) =
        text.split_at(text.find(|character: char| !character.is_ascii_digit()).unwrap_or(text.len()));
    let unit_ms = UNITS.iter().find(|(name, _)| *name == unit).map(|(_, unit_ms)| *unit_ms);
    let duration_ms =
        number.parse::<u32>().ok().zip(unit_ms).map(|(count, unit_ms)| u64::from(count) * unit_ms);
    duration_ms.ok_or_else(|| {
        "expected a whole number and one of the units ms, s, m, h and d, such as 30m".to_owned()
    })
}

/// Formats `duration_ms` in the largest unit that divides it.
pub fn format_duration_ms(duration_ms: u64) -> String {
    let (name, unit_ms) =
        UNITS.iter().find(|(_, unit_ms)| duration_ms.is_multiple_of(*unit_ms)).expect("1 divides it");
    format!("{}{name}", duration_ms / unit_ms)
}
