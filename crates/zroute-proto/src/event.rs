//! Local writes, and the outputs of a node other than packets.

use std::sync::Arc;
use std::time::Duration;

use crate::checkpoint::CheckpointWrite;
use crate::config::{Contacts, RouteRemovalLimit};
use crate::data::actor::Actor;
use crate::data::change_set::ChangeSet;
use crate::data::label::NodeId;
use crate::data::store::CapturedChanges;
use crate::limits::{MAX_TRANSACTION_BYTES, MAX_TRANSACTION_CHANGES};
use crate::log::LogContent;
use crate::rejection::RejectionReason;
use crate::wire::SurveyReport;

/// The driver's name for a submitted write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

/// A write to this node's own state.
#[derive(Clone, Debug)]
pub enum Write {
    /// Applies the changes as one transaction.
    Changes(ChangeSet),
    /// Applies the upserts and deletes every other row, as one transaction.
    Replace(ChangeSet),
    /// Sets the state of the rows that these deletes name to stopped, as one transaction. Each row must exist.
    Stop(ChangeSet),
    /// Makes this node's instances unroutable, or routable again.
    Drain(bool),
    /// Makes this node stop routing and listing the rows of another owner, or resume once it has caught up with that.
    /// The node still replicates those rows.
    Mute {
        /// The owner's name, which need not be a member yet. It must be a label in lower case. The node's own has no
        /// effect, except on [`crate::Node::set_imported_mutes`].
        node: String,
        /// The new value.
        is_muted: bool,
    },
    /// Imports the mute of this name from a backup of an earlier release. It ends with any [`Self::Mute`] of that name
    /// or of the node's own, also with one that the node recovers later.
    BackupMute(String),
}

/// What a client says about a write besides its changes.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriteOptions {
    /// Names the client in the history.
    pub actor: Option<Actor>,
    /// [`crate::Config::max_route_removal`] neither refuses nor counts the write.
    pub is_forced: bool,
    /// Changes of rows are refused unless [`crate::Node::get_own_version_and_digest`] has this value after all earlier
    /// writes.
    pub expected_state: Option<(u64, u64)>,
}

/// A write with its options.
#[derive(Clone, Debug)]
pub struct WriteRequest {
    /// What changes.
    pub write: Write,
    /// The options.
    pub options: WriteOptions,
}

impl From<Write> for WriteRequest {
    fn from(write: Write) -> Self {
        Self { write, options: WriteOptions::default() }
    }
}

/// A failed write or sync of the log.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct DiskError {
    /// The disk or its quota is full.
    pub is_full: bool,
    /// The content was not written to its end, so neither the log nor any copy of it holds its transactions.
    pub is_incomplete: bool,
    /// The operation and its cause.
    pub message: String,
}

/// Why a write failed. It changed nothing, except that after `Disk` it may take effect at the next restart.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// The node has not finished its start, or is about to exit.
    #[error("the node is not ready")]
    NotReady,
    /// The upserts and deletes of a replacement exceed the size of a transaction.
    #[error("the write needs more than {MAX_TRANSACTION_CHANGES} changes or {MAX_TRANSACTION_BYTES} bytes")]
    TooLarge,
    /// A change is invalid for the row that it replaces.
    #[error(transparent)]
    Invalid(crate::InvalidChange),
    /// The node is over its change rate, or too many writes wait for the disk.
    #[error("the node is over its write rate; retry after {} ms", retry_after.as_millis())]
    RateLimited {
        /// Time until the same write can pass.
        retry_after: Duration,
    },
    /// The write would exceed a limit on stored rows or bytes.
    #[error("{0}")]
    OverQuota(String),
    /// The write would exceed [`crate::Config::max_route_removal`].
    #[error(
        "the write would end {ended_count} routes, but max-route-removal {limit} allows only {remaining_count} more \
         of this server's {route_count}"
    )]
    RouteRemoval {
        /// The routes that the write ends.
        ended_count: usize,
        /// The routes that a write may end now.
        remaining_count: usize,
        /// The most routes that this node has had within the window.
        route_count: usize,
        /// The setting.
        limit: RouteRemovalLimit,
    },
    /// [`WriteOptions::expected_state`] is outdated.
    #[error("other writes have changed this server's rows since this write was planned")]
    StateChanged,
    /// The log could not be written.
    #[error("cannot write the log: {0}")]
    Disk(DiskError),
}

/// Input from a peer that was refused.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rejection {
    /// The kind of error.
    pub reason: RejectionReason,
    /// The field and value at fault.
    pub detail: String,
    /// Name of the owner at fault, or else of the neighbor that sent the bytes.
    pub source: String,
    /// The first bytes of the input.
    pub sample: Vec<u8>,
}

/// The driver's name for a wait for a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WaitId(pub u64);

/// Which members show a write. Each one is counted or named once, and the names are sorted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PropagationReport {
    /// The number of members whose lookups show the write, the owner included.
    pub applied_count: usize,
    /// Live members that have not confirmed it.
    pub pending: Vec<String>,
    /// Dead members that have not confirmed it.
    pub unreachable: Vec<String>,
    /// Live members that have muted the owner.
    pub muted: Vec<String>,
}

impl PropagationReport {
    /// Returns whether every member's lookups show the write.
    pub fn is_complete(&self) -> bool {
        self.pending.is_empty() && self.unreachable.is_empty() && self.muted.is_empty()
    }
}

/// An output of [`crate::Node::poll_event`].
#[derive(Debug)]
pub enum Event {
    /// Make this content durable, then call [`crate::Node::handle_log_result`]. At most one is outstanding.
    WriteLog {
        /// Replace the file atomically instead of appending. The first write, and any after a failure, replaces.
        /// A large replacement takes several writes; see [`LogContent::is_complete`]. Appends between them go to the
        /// previous file.
        replace: bool,
        /// The data.
        content: LogContent,
    },
    /// Make this durable, then call [`crate::Node::handle_checkpoint_result`]. At most one is outstanding, and nothing
    /// else waits for it.
    WriteCheckpoint(CheckpointWrite),
    /// A write is durable and visible to lookups, or has failed.
    WriteDone {
        /// The value passed to [`crate::Node::submit_write`].
        id: WriteId,
        /// The owner's highest version as of the write.
        result: Result<u64, WriteError>,
    },
    /// Writes wait for a stalled disk while the renewal of a lease is overdue. One of their clients may be unable to send
    /// it, so answer them all with an error. The writes stay pending. Repeats while the condition holds.
    WritesStalled,
    /// The fleet shows a write, or the wait has timed out.
    WaitDone {
        /// The value passed to [`crate::Node::start_wait`].
        id: WaitId,
        /// The members' answers.
        report: Arc<PropagationReport>,
    },
    /// Store this for the next start. If it ends [`Contacts::is_sole_member`], first delete the stored value, which
    /// succeeds on a full disk.
    SaveContacts(Contacts),
    /// Publish the table, and accept writes. It is stale until [`crate::Node::is_fresh`]. Emitted once.
    Published,
    /// The start has ended: the table is fresh, or it is that of an earlier process and no member is in reach. Emitted
    /// once, after `Published`.
    Ready,
    /// Another live node has this node's name. This one is no longer needed as a replica; exit with this message.
    Fenced(String),
    /// The leave of [`crate::Node::start_leave`] has ended; exit.
    Left {
        /// Enough peers have the deletes and the removal. Otherwise they may still count the node as a member.
        is_confirmed: bool,
    },
    /// Record this in the quarantine.
    Rejected(Rejection),
    /// The table now reflects these versions. Emitted only with [`crate::Config::trace_transactions`].
    Applied {
        /// The owner.
        owner: NodeId,
        /// First version.
        first_version: u64,
        /// Last version, inclusive.
        last_version: u64,
    },
    /// Rows have changed, whether or not their owner is readable. Emitted only during change capture.
    RowsChanged {
        /// The owner.
        owner: NodeId,
        /// The changes.
        changes: CapturedChanges,
    },
    /// A member's liveness, readability or routability has changed, or it was added or
    /// purged. Emitted only during change capture.
    MemberChanged {
        /// The member.
        id: NodeId,
        /// Its name.
        node: String,
    },
    /// [`crate::Node::get_region_order`] has changed. Emitted only during change capture.
    RegionOrderChanged,
    /// A node's answer to [`crate::Node::start_survey`].
    SurveyAnswer {
        /// The survey's id.
        survey: u64,
        /// The node that answered.
        node: NodeId,
        /// Its answer.
        report: SurveyReport,
    },
}
