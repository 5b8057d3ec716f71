//! The causal history of one node name, apart from its rows.
//!
//! A name can have several histories: those of an old disk, an empty disk, a clone or a replacement. Each is a chain of
//! writers, and every change has a [`Dot`](dots::Dot) that no other has. Logs, tables, transactions and snapshots are
//! all parts of one lattice, so they merge in any order. Nothing here reads a clock.

pub(crate) mod control;
pub(crate) mod deletes;
pub(crate) mod dots;
pub(crate) mod history;
#[cfg(test)]
mod history_tests;
pub(crate) mod legacy;
pub(crate) mod lineage;
pub(crate) mod removal;
pub(crate) mod retirement;
pub(crate) mod settings;
pub(crate) mod tombstones;
