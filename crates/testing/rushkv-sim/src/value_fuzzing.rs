//! Feeds arbitrary bytes to the RDB decoder and to Lua. A panic or a crash is the failure.
//!
//! Like those of [`crate::fuzzing`], these functions serve `tests/malformed_input.rs` and the targets in `fuzz/`.

use crc::{CRC_64_REDIS, Crc};
use rushkv_commands::{
    ElementScan, ElementVisitor, Environment, Header, Key, Miss, MutationBuffer, PANIC_ERROR, Request,
    RequestBody, ScriptAccess, ScriptEngine, View, decode_mutations, execute_request, resolve_command,
};
use rushkv_rdb::FileReader;
use rushkv_resp::{Protocol, ReplyFramer};
use rushkv_types::Version;

static PAYLOAD_CHECKSUM: Crc<u64> = Crc::<u64>::new(&CRC_64_REDIS);
/// The work of one request. A higher limit would only let endless loops take more of the fuzzer's time.
const WORK_LIMIT: u64 = 20_000;

/// A partition without keys, and the work that its request has left.
struct EmptyView(std::cell::Cell<u64>);

impl View for EmptyView {
    fn get_header(&self, _: Key<'_>) -> Result<Option<Header<'_>>, Miss> {
        Ok(None)
    }

    fn get_element(&self, _: Key<'_>, _: &[u8]) -> Result<Option<&[u8]>, Miss> {
        Ok(None)
    }

    fn scan_elements<'a>(
        &'a self,
        _: Key<'_>,
        _: ElementScan<'_>,
        _: ElementVisitor<'_, 'a>,
    ) -> Result<(), Miss> {
        Ok(())
    }

    fn get_deletion_version(&self, _: Key<'_>) -> Version {
        Version::NONE
    }

    fn charge_work(&self, work_units: u64) -> Result<(), Miss> {
        self.0.update(|remaining| remaining.saturating_sub(work_units));
        if self.0.get() == 0 { Err(Miss) } else { Ok(()) }
    }

    fn get_remaining_work(&self) -> u64 {
        self.0.get()
    }
}

/// Executes one command, checks the form of its reply and its mutations, and returns whether it has failed.
fn execute_command(engine: &ScriptEngine, arguments: &[&[u8]], protocol: Protocol) -> bool {
    let command = resolve_command(arguments).expect("the command and its arity are valid");
    let mut request = Request::new(RequestBody::Command(command), None, protocol);
    request.options.scripts = Some(ScriptAccess { engine, key_prefixes: &[] });
    let (mut reply, mut mutations) = (Vec::new(), MutationBuffer::default());
    let environment = Environment { next_version: Version::NONE + 1, ..Environment::default() };
    if execute_request(&EmptyView(WORK_LIMIT.into()), &request, &environment, &mut reply, &mut mutations)
        .is_err()
    {
        assert!(reply.is_empty() && mutations.is_empty(), "an abandoned command has left output");
        return true;
    }
    assert!(!reply.ends_with(format!("{PANIC_ERROR}\r\n").as_bytes()), "the command has panicked");
    assert!(decode_mutations(mutations.as_bytes()).all(|mutation| mutation.is_ok()), "a mutation is invalid");
    if protocol == Protocol::Resp2 {
        assert_eq!(ReplyFramer::default().find_reply_length(&reply).ok(), Some(Some(reply.len())));
    }
    reply.starts_with(b"-")
}

/// Reads `input` as an RDB file, and returns whether it is refused.
///
/// Random bytes almost never have a valid checksum, so the file's is skipped. An input without a signature is the
/// body of a `RESTORE` payload, and gets one.
pub fn decode_rdb_input(input: &[u8]) -> bool {
    let read_file = |is_selected: bool| {
        let mut reader = FileReader::open(input)?;
        reader.skip_checksum();
        while reader.read_selected_record(|_| is_selected)?.is_some() {
            assert!(reader.get_offset() <= input.len(), "the reader has passed the end");
        }
        Ok::<_, rushkv_rdb::Error>(())
    };
    if FileReader::open(input).is_ok() {
        return read_file(false).and(read_file(true)).is_err();
    }
    let payload = [input, &PAYLOAD_CHECKSUM.checksum(input).to_le_bytes()].concat();
    execute_command(&ScriptEngine::default(), &[b"RESTORE", b"key", b"0", &payload], Protocol::Resp2)
}

/// Runs `input` with `EVAL`, and returns whether it has failed. The part after its first zero byte is `ARGV[1]`.
pub fn run_lua_input(engine: &ScriptEngine, input: &[u8]) -> bool {
    let mut parts = input.splitn(2, |&byte| byte == 0);
    let [source, argument] = [(); 2].map(|()| parts.next().unwrap_or_default());
    let arguments = [b"EVAL", source, b"1", b"key", argument];
    execute_command(engine, &arguments, Protocol::Resp2)
        | execute_command(engine, &arguments, Protocol::Resp3)
}
