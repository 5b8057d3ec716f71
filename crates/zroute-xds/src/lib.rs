//! An xDS management server for Envoy and gRPC: state-of-the-world ADS, answered from the route table.
//!
//! [`XdsServer::start`] serves a listening socket on one thread until the server is dropped.
//! `docs/xds.md` describes the resources and the protocol behavior.

#![forbid(unsafe_code)]

mod assignments;
mod cluster_names;
mod endpoint_updates;
mod endpoints;
mod quota;
mod resources;
mod server;
mod service;
mod session;
mod statistics;
mod subscription;
#[cfg(test)]
#[path = "../../../tests/support/table.rs"]
mod test_table;

pub use endpoints::MAX_ENDPOINTS_PER_APP;
pub use quota::MAX_STREAMS;
pub use server::XdsServer;
pub use statistics::XdsStatistics;
pub use subscription::MAX_RESOURCE_NAMES;
