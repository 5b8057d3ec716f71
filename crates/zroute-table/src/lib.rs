//! The route table of zroute: one [`Writer`] in the agent, and any number of [`Reader`]s in proxies.
//!
//! The table is a memory-backed file that readers map read-only. A lookup takes no lock and never waits for the agent,
//! which may be paused or killed at any instruction. It makes system calls only after the file has grown or has been
//! replaced.
//!
//! # Routing a request
//!
//! ```no_run
//! use zroute_table::{LookupError, Reader};
//!
//! # fn connect(_: std::net::SocketAddr) -> bool { true }
//! # fn generate_random() -> u64 { 4 }
//! let table = Reader::open("/run/zroute/table")?;
//! let mut failed = Vec::new();
//! while failed.len() < 3 {
//!     // Serve from the last known routes while the agent is down.
//!     let picked = table.pick_next("checkout", generate_random(), &failed).or_else(LookupError::into_last_known)?;
//!     let Some(route) = picked else { break };
//!     if connect(route.address) {
//!         break;
//!     }
//!     failed.push(route);
//! }
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```
//!
//! | Need | Call |
//! | --- | --- |
//! | One instance, weighted, from the nearest region | [`Reader::pick`] |
//! | Another one after a failed connection | [`Reader::pick_next`] |
//! | Several instances with their metadata, nearest first | [`Reader::lookup`] |
//! | The same without allocation, for one region or in a stable order | [`Reader::lookup_into`] |
//! | Either, by region, ID, metadata or port, with a split or spillover, or in the order of a key | [`Reader::pick_selected`], [`Reader::lookup_selected_into`] |
//! | The app of a `Host` header | [`Reader::resolve_host`] |
//! | An instance to start, and the wait for its route | [`Reader::pick_startable`], [`Reader::wait_for_route`] |
//! | Polling for changes | [`Reader::get_table_stamp`], [`Reader::get_app_stamp`] |
//! | The apps | [`Reader::list_apps`] |
//!
//! # What a reader can rely on
//!
//! - A lookup sees every commit that finished before it started, and all or none of a commit's changes to its app.
//! - Five seconds after the agent last renewed the table, lookups return [`LookupError::Stale`]. It carries the last
//!   known routes, which may include instances that have stopped since.
//! - A lookup that selects no live route is also stale if the agent cannot tell that there is none: it then carries the
//!   last known routes of owners whose rows are unconfirmed, if there are any.
//! - A [`Reader`] follows the table across restarts of the agent. Open it once and share it between threads.
//!
//! The table needs 64-bit little-endian Linux, and 8 GiB of address space (not memory) for each mapping.

mod error;
mod label;
mod layout;
mod metadata;
mod reader;
mod row;
#[allow(unsafe_code)]
mod shared_memory;
mod visibility;
mod writer;

pub use error::{CapacityError, LookupError, OpenError};
pub use layout::hosts::{HOST_OVERHEAD_BYTES, estimate_host_index_bytes};
pub use layout::{ID_RANK_COUNT, boot_clock::read_boot_clock, compute_id_rank};
pub use metadata::MetadataParts;
pub use reader::{
    AppChange, AppName, Freshness, HostMatch, Instance, InstanceBuffer, InstanceRef, LastKnownReader,
    MAX_EXCLUDED_ROUTES, Order, Query, Reader, Route, STALE_TIMEOUT, Scope, Selection, Split,
};
pub use row::{
    HealthVerdict, MAX_HEALTH_BYTES, MAX_METADATA_BYTES, MAX_OWNERS, MAX_REGIONS, MAX_ROWS, OwnerIndex, RegionIndex,
    Row, RowSummary, Standing, State, WRITER_ID_LIMIT, Withdrawal,
};
#[doc(hidden)]
pub use shared_memory::interruption::interrupt_after_stores;
pub use visibility::OwnerVisibility;
pub use writer::{GapApps, OwnerInfo, RowCursor, RowSlot, UpcomingChange, Writer};
