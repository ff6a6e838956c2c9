//! What nodes, clients and tools need alike from the operating system. Functions may block.

mod acknowledgement_delay;
mod connector;
mod resolver;
mod text_file;

pub use acknowledgement_delay::AcknowledgementDelay;
pub use connector::connect_to_address;
pub use resolver::resolve_address;
pub use text_file::read_text_file;
