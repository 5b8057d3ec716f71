//! Tests of the route table through its public interface.

mod app_rows;
mod capacity;
mod deferred_tries;
mod files;
mod fixture;
mod full;
mod gaps;
mod health;
mod hosts;
mod id_ranks;
mod incomplete;
mod model;
mod policy;
#[path = "../../../../tests/support/process.rs"]
mod process;
mod restart;
mod routing;
mod selection;
mod stress;
mod templates;
mod version_order;
mod waiting;
