//! The data model: a command and a view produce a reply and mutations.
