//! Workload generator and history checkers.
