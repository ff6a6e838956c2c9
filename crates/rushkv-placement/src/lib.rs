//! Pure placement planner.
