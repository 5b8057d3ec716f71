//! Tests of the wire and log formats, and of a node whose neighbor is faulty.

mod budgets;
mod deaths;
mod fixture;
mod generator;
mod golden;
mod inputs;
mod large_writes;
mod later_release;
mod log;
mod pages;
mod parts;
mod quarantine;
mod requests;
mod sequences;
mod snapshots;
mod wire;
