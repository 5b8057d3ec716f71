//! A deterministic simulator for the zroute protocol.
//!
//! Each simulated host runs the real [`zroute_proto::Node`] and route table on a virtual network, clock and disk, all
//! driven by one seed. [`Simulation`] applies faults and writes and checks every promise as it runs; [`RandomScenario`]
//! derives faults from a seed; [`scale`] measures large fleets. The README describes the model and its limits.

#![forbid(unsafe_code)]

mod action;
mod checkers;
mod disk;
mod faulty_owner;
mod fleet;
mod health;
mod history;
mod host;
mod knowledge;
mod network;
mod processor;
mod queue;
mod random_scenario;
pub mod scale;
mod simulation;
mod topology;
mod trace;
mod view;
mod work;
mod workload;

pub use action::Action;
pub use checkers::{Promise, Violation};
pub use disk::{DiskMode, DiskState};
pub use fleet::FleetOptions;
pub use history::{Key, WriteOutcome};
pub use network::{LinkEffect, LinkFault, NetworkProfile, Traffic};
pub use random_scenario::{ExtraFaultKind, RandomScenario, SeedReport, run_random_scenario, run_seed};
pub use simulation::Simulation;
pub use topology::{REFERENCE_REGION_COUNT, Topology};
pub use workload::ClientWrite;

/// The index of a host in its [`Topology`]. The host's node is named `n` followed by the index.
pub type HostIndex = usize;

/// Virtual time.
type Time = std::time::Duration;
/// A generator whose output is the same on every platform.
type Random = rand::rngs::Xoshiro256PlusPlus;
type FixedMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
