//! The zroute protocol as a state machine with no socket, disk or clock.
//!
//! A driver owns a [`Node`]. It passes inputs to the `handle_*` and `submit_*` methods, then calls [`Node::advance`],
//! then takes the outputs from [`Node::poll_event`]. The agent and the simulator are two such drivers.

#![forbid(unsafe_code)]

pub mod checkpoint;
mod config;
mod counters;
mod data;
mod detector;
mod durations;
mod encoding;
mod environment;
mod event;
#[cfg(test)]
mod fixture;
mod flood;
mod identity;
mod lifecycle;
pub mod limits;
mod link;
pub mod log;
mod migration;
mod node;
mod owner_map;
mod parallel;
mod pass_budget;
mod propagation;
mod range_set;
mod rate_limiter;
mod rejection;
mod replicas;
mod stall_clock;
mod state;
mod stops;
mod storage;
mod stored_member;
mod sync;
mod timers;
mod topology;
pub mod wire;
mod writer;

pub use config::{Config, Contacts, FloodingTopology, PageLimits, RouteRemovalLimit, StartError, Startup, Tuning};
pub use counters::Counter;
pub use data::actor::{Actor, InvalidActor, MAX_ACTOR_BYTES};
pub use data::change::{Change, Content, InvalidChange};
pub use data::change_history::{ChangeRecorder, HistoryChange, HistoryEntries, HistoryEntry};
pub use data::change_pieces::ChangePiece;
pub use data::change_set::{ChangeSet, ChangeSetBuilder, Upsert, check_address_is_specified};
pub use data::health::{Check, CheckFailure, Health, MAX_CHECK_INTERVAL_SECONDS, MAX_TTL_SECONDS};
pub use data::label::{InvalidLabel, NodeId, parse_label, parse_region};
pub use data::page::{Page, PageRequest};
pub use data::pinned_rows::{PinExpired, PinnedRows};
pub use data::snapshot::Snapshot;
pub use data::store::{CapturedChanges, CapturedRow, MAX_CAPTURED_BYTES, OmittedApps, RowChange};
pub use data::table_space::SpaceEffect;
pub use data::transaction::{SealedTransaction, Transaction, TransactionHeader};
pub use data::write_mark::UnknownVersion;
pub use detector::OVERDUE_LAG;
pub use event::{
    DiskError, Event, PropagationReport, Rejection, WaitId, Write, WriteError, WriteId, WriteOptions, WriteRequest,
};
pub use identity::deletes::{KEPT_TOMBSTONE_COUNT, KeyHash, WriterDeletes};
pub use identity::dots::{Dot, DotRange, DotSet, WriterId};
pub use identity::history::HistoryDelta;
pub use identity::legacy::{LegacyDrain, LegacyEpoch, LegacyState};
pub use identity::lineage::WriterRecord;
pub use identity::settings::{SettingEntry, SettingKey};
pub use identity::tombstones::Tombstones;
pub use log::change_history::DerivedRecords;
pub use node::{LeaveError, MemberView, Node, RemoveError, Status};
pub use parallel::map_in_parallel;
pub use propagation::WaitRequest;
pub use range_set::RangeSet;
pub use rejection::{InputError, RejectionReason};
pub use replicas::{UnroutableReason, can_resume_table, hide_table_of_earlier_boot, migrate_saved_state};
pub use topology::RecordInterner;
pub use writer::{CheckTask, CheckUpdate, HealthAges, PassedChecks};

pub use storage::Usage;
pub use stored_member::{PurgedName, StoredMember};
pub use timers::Time;
pub use wire::{MIN_PROTOCOL_VERSION, PROTOCOL_VERSION, Phase, SurveyReport};
use zroute_network as network;
pub use zroute_network::{Channel, ConnectionId, MAX_DATAGRAM_BYTES, Network};
