//! The byte stream of one client: framing, buffering and backpressure.

use std::io;

use rushkv_resp::limits::{MAX_REQUEST_BYTES, MAX_UNAUTHENTICATED_BYTES};
use rushkv_resp::{ParsedRequest, RequestParser};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::session::Session;

/// Requests wait while this many reply bytes are unsent. It is large because clients send a whole pipeline
/// before they read.
const MAX_OUTPUT_BYTES: usize = 64 << 20;
const MIN_READ_BYTES: usize = 4 << 10;
const RETAINED_BUFFER_BYTES: usize = 64 << 10;

/// Serves requests until the client disconnects, quits or violates the protocol.
pub async fn serve_stream(stream: impl AsyncRead + AsyncWrite, mut session: Session) -> io::Result<()> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (mut parser, mut input) = (RequestParser::default(), Vec::new());
    let (mut written_bytes, mut needs_flush) = (0, false);
    loop {
        let needs_input = execute_requests(&mut session, &mut parser, &mut input).await;
        let unsent = &session.output[written_bytes..];
        if session.is_closing && unsent.is_empty() {
            return writer.shutdown().await;
        }
        input.reserve(MIN_READ_BYTES);
        let write_output = async {
            match unsent {
                [] => writer.flush().await.map(|()| 0),
                _ => writer
                    .write(unsent)
                    .await
                    .and_then(|size| (size > 0).then_some(size).ok_or(io::ErrorKind::WriteZero.into())),
            }
        };
        tokio::select! {
            biased;
            size = write_output, if needs_flush || !unsent.is_empty() => {
                let size = size?;
                (written_bytes, needs_flush) = (written_bytes + size, size > 0);
            }
            size = reader.read_buf(&mut input), if needs_input => session.is_closing = size? == 0,
        }
        // Moving the unsent bytes only once they are the smaller part keeps a large reply linear.
        if written_bytes * 2 >= session.output.len() {
            session.output.drain(..std::mem::take(&mut written_bytes));
        }
        for buffer in [&mut input, &mut session.output].into_iter().filter(|buffer| buffer.is_empty()) {
            buffer.shrink_to(RETAINED_BUFFER_BYTES);
        }
    }
}

/// Executes and removes complete requests, and returns whether more input is needed to continue.
async fn execute_requests(session: &mut Session, parser: &mut RequestParser, input: &mut Vec<u8>) -> bool {
    let mut offset = 0;
    let needs_input = loop {
        let (max_request_bytes, max_output_bytes) = match session.is_authenticated() {
            true => (MAX_REQUEST_BYTES, MAX_OUTPUT_BYTES),
            false => (MAX_UNAUTHENTICATED_BYTES, MAX_UNAUTHENTICATED_BYTES),
        };
        if session.is_closing || session.output.len() >= max_output_bytes {
            break false;
        }
        parser.set_max_request_bytes(max_request_bytes);
        match parser.parse_request(&input[offset..]) {
            Ok(ParsedRequest::Incomplete) => break true,
            Ok(ParsedRequest::Skipped { length }) => offset += length,
            Ok(ParsedRequest::Request { length, frame }) => {
                session.execute_request(&frame).await;
                offset += length;
            }
            Ok(ParsedRequest::Oversized { length, error }) => {
                session.refuse_request(error.into()).await;
                offset += length;
            }
            Err(error) => {
                session.refuse_request(format!("ERR {error}").into()).await;
                session.is_closing = true;
            }
        }
    };
    session.collect_replies().await;
    input.drain(..offset);
    needs_input
}
