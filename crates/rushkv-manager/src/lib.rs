//! Configuration manager state machine on Raft.
