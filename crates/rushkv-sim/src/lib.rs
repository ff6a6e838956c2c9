//! Deterministic fault simulator.
