//! What lookups answer when a table is incomplete, and what a restart remembers, on real agents.

mod fixture;
mod incomplete;
#[path = "../../../../tests/support/process.rs"]
#[allow(dead_code, reason = "other test programs use the rest")]
mod process;
mod restarts;
