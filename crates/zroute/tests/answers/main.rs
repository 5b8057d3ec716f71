//! What lookups answer when a table is incomplete, and what a restart remembers, on real agents.

mod fixture;
mod incomplete;
mod lost_writes;
#[path = "../../../../tests/support/process.rs"]
#[allow(dead_code, reason = "other test programs use the rest")]
mod process;
mod restarts;
