//! Scripted and random scenarios. Every checker runs in each of them, in addition to the test's own assertions.

mod checkpoints;
mod cold_starts;
mod disks;
mod extra_faults;
mod failover;
mod identity;
mod large_owners;
mod load;
mod overdue_stops;
mod overlapping_restarts;
mod overload;
mod partitions;
mod planted_faults;
mod planted_forks;
mod quorum;
mod regions;
mod regressions;
mod resource_limits;
mod retention;
mod reverts;
mod seeds;
mod support;
mod suspensions;
mod uniform_topology;
mod verdicts;
mod waits;
