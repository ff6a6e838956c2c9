//! RESP2 and RESP3 parser and encoder, and the native protocol extension.

pub mod native;
