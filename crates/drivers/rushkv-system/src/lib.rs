//! What nodes, clients and tools need alike from the operating system. Every function blocks.

mod connector;
mod resolver;
mod text_file;

pub use connector::connect_to_address;
pub use resolver::resolve_address;
pub use text_file::read_text_file;
