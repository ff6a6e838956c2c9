//! The RushKV command line.

fn main() {}
