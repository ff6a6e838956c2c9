//! Object cache, pending writes and the engine key layout.

mod memory_engine;

pub use memory_engine::MemoryEngine;
