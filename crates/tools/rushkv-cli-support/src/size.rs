//! Byte sizes in options.

/// Parses a size such as `4096`, `512MiB`, `512mb`, `1Gi` or `1.5G`. All units are powers of 1,024.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let (number, unit) =
        text.split_at(text.find(|character: char| character.is_alphabetic()).unwrap_or(text.len()));
    let unit_bytes = match unit.to_ascii_lowercase().as_str() {
        "" | "b" => 1u64,
        "k" | "kb" | "ki" | "kib" => 1 << 10,
        "m" | "mb" | "mi" | "mib" => 1 << 20,
        "g" | "gb" | "gi" | "gib" => 1 << 30,
        "t" | "tb" | "ti" | "tib" => 1 << 40,
        _ => return Err(format!("unknown unit {unit:?}; expected a size such as 512MiB or 8GiB")),
    };
    match number.trim().parse::<f64>().map(|count| count * unit_bytes as f64) {
        Ok(byte_count) if (0.0..=(1u64 << 50) as f64).contains(&byte_count) => Ok(byte_count as u64),
        _ => Err("expected a size from 0 to 1024TiB, such as 512MiB or 8GiB".to_owned()),
    }
}

/// Parses a size with an optional `/s`. It refuses the units of bits, which would be read as eight times the rate.
pub fn parse_size_per_second(text: &str) -> Result<u64, String> {
    let size = text.strip_suffix("/s").unwrap_or(text);
    let unit = size.trim_start_matches(|character: char| !character.is_alphabetic());
    if unit.starts_with(char::is_uppercase) && unit.ends_with('b') {
        return Err(format!("the unit {unit:?} denotes bits; expected bytes per second, such as 128MiB"));
    }
    parse_size(size)
}

/// Parses the rate of a transfer. A rate below 64 KiB/s is a number whose unit was forgotten.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    match parse_size_per_second(text)? {
        rate @ ..0x1_0000 => {
            Err(format!("that is {rate} bytes per second; expected at least 64KiB, such as 128MiB"))
        }
        rate => Ok(rate),
    }
}

/// Formats a size with a binary unit.
pub fn format_bytes(bytes: u64) -> String {
    let exponent = (bytes.max(1).ilog2() / 10).min(4);
    let unit = ["B", "KiB", "MiB", "GiB", "TiB"][exponent as usize];
    let precision = usize::from(exponent > 0);
    format!("{:.precision$} {unit}", bytes as f64 / (1_u64 << (10 * exponent)) as f64)
}

#[cfg(test)]
mod tests {
    use super::{parse_rate, parse_size};

    #[test]
    fn rate_in_bits_is_refused() {
        for text in ["100MB/s", "100MiB", "100mb/s", "100Mi/s"] {
            assert_eq!(parse_rate(text), Ok(100 << 20), "{text}");
        }
        for text in ["100Mb/s", "1 Gb", "100Mib/s", "100Mbit/s", "100Mbps"] {
            assert!(parse_rate(text).is_err(), "{text}");
        }
    }

    #[test]
    fn parses_units_and_rejects_malformed_sizes() {
        for (text, expected) in [("4096", 4096), ("512MiB", 512 << 20), ("2 gb", 2 << 30), ("1.5G", 3 << 29)]
        {
            assert_eq!(parse_size(text), Ok(expected), "{text}");
        }
        for text in ["", "GiB", "-1", "12XB", "1e9", "99999TiB"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
