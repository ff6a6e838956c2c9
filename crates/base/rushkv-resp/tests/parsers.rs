//! Seeded property tests of the RESP parsers and encoders.

use rushkv_resp::{
    ParsedRequest, Protocol, Reply, ReplyFramer, ReplyWriter, RequestParser, encode_request, format_double,
    parse_integer, parse_reply, split_arguments,
};
use rushkv_types::Random;

const LIMIT_BYTES: usize = 400;

/// The arguments of a request, or the text of an error.
type Event = Result<Vec<Vec<u8>>, String>;

fn generate_bytes(random: &mut Random, max_length: u64) -> Vec<u8> {
    const ALPHABET: &[u8] = b"*$\r\n\r\n0123-+:%_\"'\\x a\0\xff";
    (0..random.draw_below(max_length + 1))
        .map(|_| ALPHABET[random.draw_below(ALPHABET.len() as u64) as usize])
        .collect()
}

/// Feeds `stream` to a parser in pieces, until it ends or a protocol error occurs.
fn parse_stream(mut stream: &[u8], mut draw_piece_length: impl FnMut() -> usize) -> Vec<Event> {
    let (mut parser, mut buffer, mut events) = (RequestParser::new(LIMIT_BYTES), Vec::new(), Vec::new());
    loop {
        let length = match parser.parse_request(&buffer) {
            Ok(ParsedRequest::Incomplete) if stream.is_empty() => return events,
            Ok(ParsedRequest::Incomplete) => {
                assert!(buffer.len() <= LIMIT_BYTES + 23, "the parser retains {} bytes", buffer.len());
                buffer.extend_from_slice(stream.split_off(..draw_piece_length().min(stream.len())).unwrap());
                0
            }
            Ok(ParsedRequest::Request { length, frame }) => {
                events.push(Ok(split_arguments(&frame).iter().map(|argument| argument.to_vec()).collect()));
                length
            }
            Ok(ParsedRequest::Skipped { length }) => length,
            Ok(ParsedRequest::Oversized { length, error }) => {
                events.push(Err(error.to_string()));
                length
            }
            Err(error) => {
                events.push(Err(error.to_string()));
                return events;
            }
        };
        buffer.drain(..length);
    }
}

/// Returns a pipeline of requests, some of them oversized, and the events that it must yield.
fn generate_pipeline(random: &mut Random) -> (Vec<u8>, Vec<Event>) {
    let (mut stream, mut events) = (Vec::new(), Vec::new());
    for _ in 0..8 {
        let max_length = [3, 20, 300][random.draw_below(3) as usize];
        let arguments: Vec<_> =
            (0..random.draw_between(1, 20)).map(|_| generate_bytes(random, max_length)).collect();
        let start = stream.len();
        encode_request(&mut stream, &arguments);
        events.push(match stream.len() - start {
            ..=LIMIT_BYTES => Ok(arguments),
            size => Err(format!("request size of {size} bytes exceeds the limit of {LIMIT_BYTES} bytes")),
        });
    }
    (stream, events)
}

fn damage_bytes(random: &mut Random, bytes: &mut Vec<u8>) {
    let index = random.draw_below(bytes.len() as u64) as usize;
    bytes.splice(index..=index, generate_bytes(random, 3));
}

#[test]
fn requests_survive_any_fragmentation() {
    for seed in 0..2000 {
        let mut random = Random::new(seed);
        let (stream, expected) = generate_pipeline(&mut random);
        let max_piece_length = 1 << (seed % 12);
        assert_eq!(
            parse_stream(&stream, || random.draw_between(1, max_piece_length) as usize),
            expected,
            "seed {seed}"
        );
    }
}

#[test]
fn damaged_requests_parse_independently_of_fragmentation() {
    for seed in 0..5000 {
        let mut random = Random::new(seed);
        let mut stream =
            if seed % 2 == 0 { generate_pipeline(&mut random).0 } else { generate_bytes(&mut random, 900) };
        stream.push(b'\n');
        damage_bytes(&mut random, &mut stream);
        let events = parse_stream(&stream, || random.draw_between(1, 9) as usize);
        assert_eq!(events, parse_stream(&stream, || usize::MAX), "seed {seed}");
    }
}

#[test]
fn inline_commands_and_protocol_errors_match_valkey() {
    let long_line = "a".repeat(LIMIT_BYTES + 1);
    for (input, expected) in [
        ("\r\n*0\r\n*-1\r\n  GET   k \n", "GET|k"),
        ("SET k\"a b\" \"\\x41\\n\\\"\" 'it\\'s\\n' \"\"\r\n", "SET|ka b|A\n\"|it's\\n|"),
        ("GET \"k\r\n", "Protocol error: unbalanced quotes in request"),
        ("GET 'k'j\r\n", "Protocol error: unbalanced quotes in request"),
        ("*x\r\n", "Protocol error: invalid multibulk length"),
        ("*99999999999\r\n", "Protocol error: invalid multibulk length"),
        ("*1\r\n+a\r\n", "Protocol error: expected '$', got '+'"),
        ("*1\r\n$-1\r\n", "Protocol error: invalid bulk length"),
        ("*1\r\n$1\r\nab\r\n", "Protocol error: invalid CRLF in request"),
        (&long_line, "Protocol error: too big inline request: the limit is 400 bytes"),
    ] {
        let events = parse_stream(input.as_bytes(), || 1);
        let [event] = &events[..] else { panic!("{input:?} yielded {events:?}") };
        let actual =
            event.clone().map_or_else(|error| error, |words| String::from_utf8(words.join(&b'|')).unwrap());
        assert_eq!(actual, expected);
    }
}

/// Writes a random RESP3 value, and returns it.
fn write_random_reply(random: &mut Random, writer: &mut ReplyWriter<'_>, depth: u64) -> Reply<'static> {
    let (bytes, number, length) =
        (generate_bytes(random, 120), random.draw_u64() as i64, random.draw_below(4) as usize);
    let (choice, offset) = (random.draw_below(if depth < 4 { 9 } else { 6 }), writer.buffer.len());
    match choice {
        0 => writer.write_null(),
        1 => writer.write_integer(number),
        2 => writer.write_double(number as f64 / 3e9),
        3 => writer.write_bulk(&bytes),
        4 => writer.write_verbatim(&bytes),
        5 => writer.write_error("ERR a\r\nb"),
        6 => writer.write_set_header(length),
        7 => writer.write_map_header(length),
        _ => {}
    }
    let mut write_child = || write_random_reply(random, writer, depth + 1);
    match choice {
        0 => Reply::Null,
        1 => Reply::Integer(number),
        2 => Reply::Double(number as f64 / 3e9),
        3 | 4 => Reply::Bulk(bytes.into()),
        5 => Reply::Error(b"ERR a  b".into()),
        6 => Reply::Set((0..length).map(|_| write_child()).collect()),
        7 => Reply::Map((0..length).map(|_| (write_child(), write_child())).collect()),
        _ => {
            let items = (0..length).map(|_| write_child()).collect();
            writer.insert_array_header(offset, length);
            Reply::Array(items)
        }
    }
}

#[test]
fn replies_round_trip_and_frame_incrementally() {
    for seed in 0..3000 {
        let (mut random, mut bytes) = (Random::new(seed), Vec::new());
        let expected = write_random_reply(&mut random, &mut ReplyWriter::new(&mut bytes, Protocol::Resp3), 0);
        let length = bytes.len();
        bytes.extend_from_slice(b"+next\r\n");
        let mut framer = ReplyFramer::default();
        for end in 0..length {
            assert_eq!(
                (framer.find_reply_length(&bytes[..end]), parse_reply(&bytes[..end])),
                (Ok(None), Ok(None))
            );
        }
        assert_eq!(framer.find_reply_length(&bytes), Ok(Some(length)));
        assert_eq!(
            parse_reply(&bytes).unwrap().map(|(reply, size)| (reply.into_owned(), size)),
            Some((expected, length))
        );

        damage_bytes(&mut random, &mut bytes);
        let framed_length = framer.find_reply_length(&bytes);
        if let Ok(decoded) = parse_reply(&bytes) {
            assert_eq!(framed_length, Ok(decoded.map(|(_, length)| length)), "seed {seed}");
        }
    }
    assert!(parse_reply(&b"*1\r\n".repeat(100_000)).is_err());
}

#[test]
fn numbers_round_trip() {
    let mut random = Random::new(1);
    for _ in 0..200_000 {
        let integer = random.draw_u64() as i64 >> random.draw_below(64);
        assert_eq!(parse_integer(integer.to_string().as_bytes()), Some(integer));
        for double in [f64::from_bits(random.draw_u64()), integer as f64 / 1e6]
            .into_iter()
            .filter(|value| !value.is_nan())
        {
            let text = format_double(double);
            assert!(!text.spilled());
            assert_eq!(str::from_utf8(&text).unwrap().parse::<f64>().unwrap().to_bits(), double.to_bits());
        }
    }
    assert_eq!(parse_integer(b"-9223372036854775808"), Some(i64::MIN));
    for text in ["", "-", "-0", "01", "+1", "1 ", "9223372036854775808", "18446744073709551617"] {
        assert_eq!(parse_integer(text.as_bytes()), None, "{text:?}");
    }
}

#[test]
fn doubles_use_the_notation_of_valkey() {
    for text in [
        "0",
        "-0",
        "-inf",
        "0.00001",
        "1e-9",
        "12345.678",
        "3000000000000000000",
        "1e+22",
        "1.5e+300",
        "5e-324",
    ] {
        assert_eq!(&format_double(text.parse().unwrap())[..], text.as_bytes());
    }
}
