//! Runs fleets of zroute agents under load and faults, checks the promises and reports the figures.
//!
//! A [`Plan`] expands to an [`Experiment`]. Each host passes that to [`run_share`], which returns its [`History`].
//! [`Report::build`] combines the histories of all hosts. The README is the manual.

#![forbid(unsafe_code)]

mod activity;
mod analysis;
mod arrivals;
mod history;
mod plan;
mod report;
mod run;
mod sections;
mod time;
mod workload;

pub use analysis::Report;
pub use history::History;
pub use plan::{Experiment, Host, Plan, Scenario};
pub use run::{RunOptions, run_share};
pub use workload::address::AddressFields;
pub use workload::malformed::{CANARY_APP, build_malformed_body};
