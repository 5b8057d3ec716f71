//! Counterexamples that random seeds found, as scripts. `journal/design/simulation.md` has their causes.
//!
//! A seed's history changes with every change to the protocol, so a seed is no lasting regression test.

mod answers;
mod concurrent_histories;
mod confirmations;
mod deaths;
mod delivery;
mod first_tables;
mod flooding;
mod full_tables;
mod handovers;
mod heartbeat_ages;
mod holders;
mod inferred_deletes;
mod interrupted_writes;
mod isolated_owners;
mod long_merges;
mod lost_stops;
mod paged_transfers;
mod peering;
mod recovery;
mod replaced_hosts;
mod searches;
mod slow_recoveries;
mod slow_starts;
mod sources;
mod stalled_disks;
mod starts;
mod stored_removals;
mod time_limits;
mod unfinished_loads;
mod unfinished_starts;
mod wrong_clocks;
