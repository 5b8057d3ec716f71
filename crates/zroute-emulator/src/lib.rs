//! Wide-area network emulation without privileges.
//!
//! A [`Controller`] creates a state file and changes it while agents run. Each transport that is given the file applies
//! it to every UDP packet that it sends. A packet from or to an address that the file does not list is not affected.

mod controller;
mod delay_queue;
mod emulator;
mod state;

pub use controller::{Controller, Counters, CutId, PairCounters};
pub use emulator::Emulator;
pub use state::{MAX_CUTS, MAX_NODES, MAX_REGIONS};
