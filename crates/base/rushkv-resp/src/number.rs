//! Conversions between numbers and their text, in the forms that Valkey accepts and produces.

use std::io::Write;

use smallvec::SmallVec;

/// The text of a double. It is never on the heap.
pub type DoubleText = SmallVec<[u8; 32]>;

/// Parses a canonical decimal integer: no plus sign, leading zero, negative zero or white space.
#[inline]
pub fn parse_integer(text: &[u8]) -> Option<i64> {
    let (is_negative, digits) = match text {
        [b'0'] => return Some(0),
        [b'-', digits @ ..] => (true, digits),
        digits => (false, digits),
    };
    if digits.len() > 19 || !matches!(digits.first(), Some(b'1'..=b'9')) {
        return None;
    }
    let mut magnitude = 0u64;
    for byte in digits {
        let digit = byte.wrapping_sub(b'0');
        if digit > 9 {
            return None;
        }
        // 19 digits cannot overflow.
        magnitude = magnitude.wrapping_mul(10).wrapping_add(u64::from(digit));
    }
    if is_negative { 0i64.checked_sub_unsigned(magnitude) } else { i64::try_from(magnitude).ok() }
}

/// Returns `value` as an integer if its text is that of the integer.
#[inline]
pub(crate) fn convert_to_integer(value: f64) -> Option<i64> {
    let integer = value as i64;
    ((integer as f64).to_bits() == value.to_bits() && integer.unsigned_abs() <= 1 << 62).then_some(integer)
}

/// Returns the shortest text that parses back to `value`, in Valkey's notation.
pub fn format_double(value: f64) -> DoubleText {
    if let Some(integer) = convert_to_integer(value) {
        return DoubleText::from_slice(itoa::Buffer::new().format(integer).as_bytes());
    }
    let mut text = DoubleText::new();
    if value < 0.0 || value.to_bits() == (-0.0f64).to_bits() {
        text.push(b'-');
    }
    if value.is_finite() {
        append_magnitude(&mut text, value.abs());
    } else {
        text.extend_from_slice(if value.is_nan() { b"nan" } else { b"inf" });
    }
    text
}

fn append_magnitude(text: &mut DoubleText, magnitude: f64) {
    let mut storage = [0u8; 32];
    let mut unused = &mut storage[..];
    write!(unused, "{magnitude:e}").expect("a double has at most 24 characters");
    let length = 32 - unused.len();
    let exponent_index = memchr::memchr(b'e', &storage[..length]).expect("the notation has an exponent");
    let exponent = parse_integer(&storage[exponent_index + 1..length]).expect("the exponent is an integer");
    let digits: DoubleText = storage[..exponent_index].iter().copied().filter(u8::is_ascii_digit).collect();
    let digit_count = digits.len() as i64;
    let last_digit_exponent = exponent + 1 - digit_count;
    let generate_zeros = |count: i64| std::iter::repeat_n(b'0', count as usize);

    if (0..8).contains(&last_digit_exponent) {
        text.extend_from_slice(&digits);
        text.extend(generate_zeros(last_digit_exponent));
    } else if last_digit_exponent < 0 && (last_digit_exponent > -7 || exponent.abs() < 4) {
        if exponent < 0 {
            text.extend_from_slice(b"0.");
            text.extend(generate_zeros(-exponent - 1));
            text.extend_from_slice(&digits);
        } else {
            let (whole, fraction) = digits.split_at(exponent as usize + 1);
            text.extend_from_slice(whole);
            text.push(b'.');
            text.extend_from_slice(fraction);
        }
    } else {
        text.extend_from_slice(&storage[..=exponent_index]);
        if exponent >= 0 {
            text.push(b'+');
        }
        text.extend_from_slice(&storage[exponent_index + 1..length]);
    }
}
