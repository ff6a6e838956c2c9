//! Durations in options.

const UNITS: [(&str, u64); 5] = [("d", 86_400_000), ("h", 3_600_000), ("m", 60_000), ("s", 1_000), ("ms", 1)];

/// It is read, but not written.
const WEEK: (&str, u64) = ("w", 7 * UNITS[0].1);

/// Parses a duration such as `90s`, `1h30m`, `7d` or `1w` into milliseconds.
pub fn parse_duration_ms(text: &str) -> Result<u64, String> {
    // `M` may mean months.
    sum_terms(text.trim()).filter(|_| !text.contains('M')).ok_or_else(|| {
        "expected whole numbers with the units w, d, h, m, s and ms, largest first, such as 30m or 1h30m"
            .to_owned()
    })
}

fn sum_terms(mut text: &str) -> Option<u64> {
    let (mut units, mut duration_ms) = (std::iter::once(WEEK).chain(UNITS), 0);
    loop {
        let (number, rest) = text.split_at(text.find(|character: char| !character.is_ascii_digit())?);
        let unit;
        (unit, text) =
            rest.split_at(rest.find(|character: char| character.is_ascii_digit()).unwrap_or(rest.len()));
        let (_, unit_ms) = units.find(|(name, _)| name.eq_ignore_ascii_case(unit.trim()))?;
        duration_ms += u64::from(number.parse::<u32>().ok()?) * unit_ms;
        if text.is_empty() {
            return Some(duration_ms);
        }
    }
}

/// Formats `duration_ms` in the largest unit that divides it.
pub fn format_duration_ms(duration_ms: u64) -> String {
    let (name, unit_ms) =
        UNITS.iter().find(|(_, unit_ms)| duration_ms.is_multiple_of(*unit_ms)).expect("1 divides it");
    format!("{}{name}", duration_ms / unit_ms)
}

#[cfg(test)]
mod tests {
    use super::parse_duration_ms;

    #[test]
    fn parses_sums_of_units_and_rejects_ambiguous_durations() {
        for (text, expected_ms) in [
            ("250ms", 250),
            ("1h30m", 5_400_000),
            ("1m 5 s", 65_000),
            ("7D", 604_800_000),
            ("1w", 604_800_000),
        ] {
            assert_eq!(parse_duration_ms(text), Ok(expected_ms), "{text}");
        }
        for text in ["", "30", "h", "1h30", "1.5h", "-1s", "1M", "1m1h", "1s1s", "9999999999d"] {
            assert!(parse_duration_ms(text).is_err(), "{text}");
        }
    }
}
