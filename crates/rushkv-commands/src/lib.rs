//! The data model: a command and a view produce a reply and mutations.

mod mutation;
mod view;

pub use mutation::{
    Change, DecodeError, MUTATION_FORMAT_VERSION, Mutation, MutationBuffer, decode_mutations,
};
pub use view::{ElementScan, ElementVisitor, Header, Key, Keyspace, Miss, ObjectType, View};
