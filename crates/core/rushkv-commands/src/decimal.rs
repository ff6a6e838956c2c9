//! The arithmetic of `INCRBYFLOAT` and `HINCRBYFLOAT`.
//!
//! Valkey computes in the 80-bit `long double` of x86-64 and prints 17 decimals, which is why 0.1 + 0.2 is
//! `0.3` there. The same format in software gives the same text on every platform.

use rustc_apfloat::ieee::X87DoubleExtended;
use rustc_apfloat::{Float, Round, Status};

use crate::error::{Result, fail_with};

/// Valkey's bound on the text of a number.
const MAX_TEXT_BYTES: usize = 5 * 1024;
const DECIMAL_SCALE: u128 = 10u128.pow(17);

/// An extended-precision number that is not NaN.
#[derive(Clone, Copy)]
pub(crate) struct Decimal(X87DoubleExtended);

impl Decimal {
    pub(crate) fn parse_text(text: &[u8]) -> Option<Self> {
        let text = str::from_utf8(text).ok().filter(|text| text.len() < MAX_TEXT_BYTES)?;
        // The standard parser decides what is well-formed, because the other one is more lenient.
        match text.parse::<f64>() {
            Ok(value) if value.is_nan() => None,
            Ok(_) if text.ends_with(['f', 'F', 'y', 'Y']) => Some(Self(X87DoubleExtended::INFINITY)),
            Ok(_) => parse_in_range(text).map(Self),
            Err(_) => parse_in_range(&normalize_hexadecimal(text)?).map(Self),
        }
    }

    pub(crate) fn is_finite(self) -> bool {
        self.0.is_finite()
    }

    /// Returns the text of `self + base`, where an absent `base` is zero.
    pub(crate) fn format_sum(self, base: Option<Self>) -> Result<String> {
        let sum = (self.0 + base.map_or(X87DoubleExtended::ZERO, |base| base.0)).value;
        if !sum.is_finite() {
            return fail_with("ERR increment would produce NaN or Infinity");
        }
        let bits = sum.to_bits();
        let magnitude = format_magnitude(bits as u64, (bits >> 64) as i32 & 0x7fff);
        Ok(if sum.is_negative() && magnitude != "0" { format!("-{magnitude}") } else { magnitude })
    }
}

/// Returns `text` with an explicit exponent, if it has the hexadecimal prefix.
fn normalize_hexadecimal(text: &str) -> Option<String> {
    let unsigned = text.strip_prefix(['+', '-']).unwrap_or(text);
    let is_hexadecimal = unsigned.starts_with("0x") || unsigned.starts_with("0X");
    is_hexadecimal.then(|| format!("{text}{}", if text.contains(['p', 'P']) { "" } else { "p0" }))
}

fn parse_in_range(text: &str) -> Option<X87DoubleExtended> {
    let parsed = X87DoubleExtended::from_str_r(text, Round::NearestTiesToEven).ok()?;
    let is_underflow = parsed.value.is_zero() && parsed.status.contains(Status::INEXACT);
    (parsed.value.is_finite() && !is_underflow).then_some(parsed.value)
}

/// Formats a number with 17 decimals, rounded to even, without trailing zeros.
fn format_magnitude(significand: u64, biased_exponent: i32) -> String {
    let exponent = biased_exponent - 16_383 - 63;
    if exponent >= 0 {
        return format_shifted_integer(significand, exponent.unsigned_abs());
    }
    // The product has at most 121 bits, so every shift of 122 or more yields zero.
    let shift = exponent.unsigned_abs().min(127);
    let product = u128::from(significand) * DECIMAL_SCALE;
    let scaled = (product + (1 << (shift - 1)) - 1 + ((product >> shift) & 1)) >> shift;
    let text = format!("{}.{:017}", scaled / DECIMAL_SCALE, scaled % DECIMAL_SCALE);
    text.trim_end_matches('0').trim_end_matches('.').to_owned()
}

/// Returns the digits of `significand << shift`.
fn format_shifted_integer(significand: u64, mut shift: u32) -> String {
    const LIMB_BASE: u64 = 1_000_000_000;
    let mut limbs = vec![
        significand % LIMB_BASE,
        significand / LIMB_BASE % LIMB_BASE,
        significand / LIMB_BASE / LIMB_BASE,
    ];
    while shift > 0 {
        let step = shift.min(29);
        let mut carry = 0;
        for limb in &mut limbs {
            let value = (*limb << step) + carry;
            (*limb, carry) = (value % LIMB_BASE, value / LIMB_BASE);
        }
        limbs.extend((carry > 0).then_some(carry));
        shift -= step;
    }
    let text: String = limbs.iter().rev().map(|limb| format!("{limb:09}")).collect();
    text.trim_start_matches('0').to_owned()
}
