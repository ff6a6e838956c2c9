//! Files that users edit.

use std::io::{self, ErrorKind};
use std::path::Path;

/// Reads a file in UTF-8, or in UTF-16 with a byte order mark, as Windows tools save it. The result has no such mark.
pub fn read_text_file(path: &Path) -> io::Result<String> {
    let bytes = std::fs::read(path)?;
    let decode_utf16 = |bytes: &[u8], decode_unit: fn([u8; 2]) -> u16| {
        let (units, []) = bytes.as_chunks() else { return None };
        char::decode_utf16(units.iter().copied().map(decode_unit)).collect::<Result<_, _>>().ok()
    };
    let text = match &bytes[..] {
        [0xff, 0xfe, rest @ ..] => decode_utf16(rest, u16::from_le_bytes),
        [0xfe, 0xff, rest @ ..] => decode_utf16(rest, u16::from_be_bytes),
        [0xef, 0xbb, 0xbf, rest @ ..] | rest => String::from_utf8(rest.to_vec()).ok(),
    };
    text.ok_or_else(|| io::Error::new(ErrorKind::InvalidData, "the file is neither UTF-8 nor UTF-16 text"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_encoding_gives_the_same_text() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_bytes = |bytes: &[u8]| {
            std::fs::write(file.path(), bytes).unwrap();
            read_text_file(file.path()).map_err(|error| error.kind())
        };
        for bytes in [&b"a\xc3\xa9"[..], b"\xef\xbb\xbfa\xc3\xa9", b"\xff\xfea\0\xe9\0", b"\xfe\xff\0a\0\xe9"]
        {
            assert_eq!(read_bytes(bytes).unwrap(), "aé");
        }
        for bytes in [&b"a\xe9"[..], b"\xff\xfea"] {
            assert_eq!(read_bytes(bytes), Err(ErrorKind::InvalidData));
        }
    }
}
