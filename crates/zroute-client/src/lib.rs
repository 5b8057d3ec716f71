//! Types and an asynchronous HTTP client for the zroute agent's API.
//!
//! ```no_run
//! use zroute_client::{Client, Row};
//!
//! # async fn run() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::new(&"127.0.0.1:7400".parse()?, None)?;
//! client.put_instance(&Row::new("web-1", "checkout", "10.0.0.3:8080".parse()?)).await?;
//! for route in client.get_routes("checkout", 8, false).await?.routes {
//!     println!("{} in {}", route.address, route.region);
//! }
//! # Ok(())
//! # }
//! ```

#![forbid(unsafe_code)]

mod address;
mod client;
mod diagnostics;
mod error;
mod fleet;
mod history;
mod json_lines;
mod propagation;
mod rows;
mod selection;
mod tls;
mod watch;

pub use address::{ApiAddress, DEFAULT_API_ADDRESS};
pub use client::{ACTOR_HEADER, Client};
pub use diagnostics::{
    AppSummary, Apps, ChangeCount, ExplainedInstance, Explanation, Quarantine, QuarantineEntry, Top, Verdict,
};
pub use error::{Error, ErrorBody, ErrorDetail};
pub use fleet::{Member, MemberStatus, Members, Region, RegionLink, Regions, Status, Survey, SurveyNode};
pub use history::{HistoryChange, HistoryFilter, HistoryLine, Revert, RevertResult, RevertedRow};
pub use json_lines::{JsonLines, MISSING_OWNERS_HEADER};
pub use propagation::{DEFAULT_WAIT_TIMEOUT, MAX_WAIT_TIMEOUT, Propagation};
pub use rows::{
    Change, Check, DEFAULT_CHECK_INTERVAL_SECONDS, DEFAULT_WEIGHT, HostApp, IdList, Instance, InstanceFilter,
    InstanceList, Route, Routes, Row, State, Transaction, WriteResult,
};
pub use selection::RouteSelection;
pub use watch::WatchEvent;
