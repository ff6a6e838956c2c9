//! Object cache, pending writes and the engine key layout.
