//! Launches and controls zroute agent processes over an emulated wide-area network.
//!
//! ```no_run
//! use std::time::Duration;
//! use zroute_fleet::{Disk, Fleet, FleetOptions};
//!
//! # async fn run() -> anyhow::Result<()> {
//! let fleet = Fleet::create_on_loopback(&FleetOptions::new("target/release/zroute"), &[("nrt", 2), ("syd", 1)])?;
//! fleet.start_all()?;
//! fleet.wait_until_ready(Duration::from_secs(30)).await?;
//! fleet.find_agent("syd-1")?.restart(Disk::Empty)?;
//! # Ok(())
//! # }
//! ```

#![forbid(unsafe_code)]

mod agent;
mod fleet;
mod layout;
mod polling;
mod ports;
mod reaper;

pub use agent::{Agent, Disk, TableState};
pub use fleet::{Cut, Fleet, FleetOptions};
pub use layout::{Layout, NodeSpec};
pub use polling::poll_until_ok;
pub use ports::{PortReservation, get_bind_address};
pub use rustix::process::Signal;
pub use zroute_topology::{Region, Topology};
