//! Storage server state machine: client connections and request execution.
