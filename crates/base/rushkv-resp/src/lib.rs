//! RESP2 and RESP3 parser and encoder, and the native protocol extension.
//!
//! A server frames its input with a [`RequestParser`], borrows the arguments of each frame with
//! [`split_arguments`], and answers through a [`ReplyWriter`]. A client sends [`encode_request`], frames its
//! input with a [`ReplyFramer`], and decodes a frame with [`parse_reply`] if it needs the contents.
//! Both framers resume where they stopped, so input that arrives in pieces is scanned once.

mod inline;
pub mod limits;
pub mod native;
mod number;
mod reply;
mod request;
mod writer;

pub use inline::{HTTP_ERROR, is_http_line};
pub use number::{DoubleText, format_double, parse_integer};
pub use reply::{Reply, ReplyFramer, parse_reply};
pub use request::{
    Arguments, ParsedRequest, ProtocolError, RequestParser, append_arguments, encode_request,
    exceeds_argument_count, peek_request, split_arguments,
};
pub use writer::{Protocol, ReplyWriter};
