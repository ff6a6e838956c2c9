//! Compares an encoding with the bytes of release 0.3.0. Each crate that owns a format includes this file.

/// Asserts that `encode_again`, which decodes a sample and encodes the result, reproduces every sample of `type_name`.
pub fn assert_samples_match(type_name: &str, encode_again: impl Fn(&[u8]) -> Result<Vec<u8>, String>) {
    let mut sample_count = 0;
    for line in include_str!("0.3.0.txt").lines() {
        let Some((variants, digits)) =
            line.strip_prefix(type_name).and_then(|rest| rest.strip_prefix(' ')?.split_once(' '))
        else {
            continue;
        };
        let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
        let bytes: Vec<u8> = (0..digits.len()).step_by(2).map(parse_byte).collect();
        assert_eq!(encode_again(&bytes), Ok(bytes), "{type_name} {variants} has changed; use an extension");
        sample_count += 1;
    }
    assert!(sample_count > 0, "{type_name} has no sample");
}

/// Asserts that the postcard encoding of a type reproduces every sample with the given name.
#[allow(unused_macros, reason = "the native protocol does not use postcard")]
macro_rules! assert_postcard_samples_match {
    ($name:literal, $type:ty) => {
        samples::assert_samples_match($name, |mut bytes| {
            let value: $type =
                rushkv_types::frame::take_value(&mut bytes).map_err(|error| error.to_string())?;
            let mut output = Vec::new();
            rushkv_types::frame::append_value(&mut output, &value);
            Ok(output)
        })
    };
}
