//! The promises and the runbook, on fleets of real processes under load.
//!
//! Every test runs [`load`] throughout, and [`history`] checks each lookup and the final tables.

#[path = "../cli/command.rs"]
mod command;
mod faults;
mod harness;
mod history;
mod large_listings;
mod large_owners;
mod large_watches;
mod load;
mod memory;
mod restarts;
mod runbook;
mod starts;
mod unfinished_loads;
mod uniform_topology;
mod waits;
