//! What a node holds of each owner, itself included. Other components only read it.

use zroute_table::{OwnerIndex, RegionIndex};

use super::deferral::Deferral;
use super::live_boot::PendingBoot;
use super::visibility::Visibility;
use crate::data::label::NodeId;
use crate::data::load_backup::LoadBackup;
use crate::data::replica::Replica;
use crate::identity::dots::{DotRange, DotSet, WriterId};
use crate::rate_limiter::RateLimiter;
use crate::state::Liveness;
use crate::timers::Time;
use crate::wire::Head;

/// Quarantined ranges of one owner beyond which they are replaced by one range that spans them.
const MAX_QUARANTINED_RANGES: usize = 32;

/// Whether the replica has caught up with its owner since this node's start and the owner's last return.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Confirmation {
    /// The owner is asked once it is alive.
    Needed,
    Asking,
    /// The replica must cover `target`.
    Answered {
        target: Box<DotSet>,
        /// The writer of the owner's next change.
        writer: WriterId,
    },
    Confirmed,
    /// This node itself, until it has checked its disk.
    OwnRecovery,
}

/// Whether an owner can end its own routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Readiness {
    Ready,
    /// It is overdue from this time on unless a link record shows it as ready, however often it or this node restarts.
    StartingUntil(Time),
    /// It has not been ready for [`START_BOUND`](crate::durations::START_BOUND).
    Overdue,
}

/// All that a live change reads and writes is here, beside the replica. Every node has one for each member. State that only a few members have at a time is boxed.
#[derive(Debug)]
pub(crate) struct OwnerState {
    pub id: NodeId,
    pub index: OwnerIndex,
    pub region: RegionIndex,
    /// The region under which the table has the rows. The owner is masked while that differs from `region`.
    pub table_region: RegionIndex,
    pub replica: Replica,
    pub confirmation: Confirmation,
    /// The owner has given its last accepted answer after this time.
    pub answer_time: Time,
    pub live_limiter: RateLimiter,
    pub change_count: u64,
    /// Size of the transactions that are being applied in slices.
    pub staged_bytes: usize,
    /// Lookups see a part of a large transaction.
    pub(super) is_sliced: bool,
    /// Versions that the owner sealed with invalid content. Only a merge delivers them.
    pub quarantined: Option<Box<DotSet>>,
    /// The new versions of a sliced merge that has not ended. The rows are a mix of the replica's and of later ones, without
    /// the tombstones. They are last known, but neither read nor served, and only a merge with these versions changes them.
    pub unfinished_merge: Option<Box<DotSet>>,
    /// Committed changes that do not fit here.
    pub(super) deferral: Option<Box<Deferral>>,
    /// The replica includes all that this node has ever shown of the owner, so reading it shows no version going back.
    pub is_monotonic: bool,

    /// The replica as it was before the current load, which an unfinished load is rolled back to.
    pub state_before_load: Option<Box<LoadBackup>>,
    /// This node neither routes nor lists the rows. It still stores and serves them, since peers fetch from neighbors.
    pub is_muted: bool,
    /// The rows were forgotten. The record remains for a while, so that the member can return and sync cannot.
    pub is_purged: bool,
    /// The owner has checked its disk, according to its link record.
    pub is_established: bool,
    /// See [`LinkRecord::last_writer`](crate::wire::LinkRecord::last_writer).
    pub(super) announced_writer: Option<WriterId>,
    pub(super) pending_boot: Option<Box<PendingBoot>>,
    /// Of the last link record of the live boot.
    pub(super) live_incarnation: u64,
    /// Until this time, a change of another boot counts as a copy's, and shows no reboot.
    pub(super) contested_until: Time,
    pub(super) readiness: Readiness,
    /// The owner has been dead since its last confirmation. Without that evidence, a record of another boot may be an
    /// outdated one.
    pub(super) has_died: bool,
    /// The node's start waits for this owner.
    pub is_awaited: bool,
    /// The owner's heartbeats prove a stop that is overdue here.
    pub lacks_stop: bool,
    /// The failure detector's last verdict.
    pub liveness: Liveness,
    pub visibility: Visibility,
    /// After an unmute, the rows stay hidden until the owner confirms the replica.
    pub(super) is_unmute_pending: bool,
}

impl OwnerState {
    pub(super) fn new(id: NodeId, index: OwnerIndex, region: RegionIndex, liveness: Liveness) -> Self {
        Self {
            id,
            index,
            region,
            table_region: region,
            replica: Replica::new(id, index),
            confirmation: Confirmation::Needed,
            answer_time: Time::ZERO,
            live_limiter: RateLimiter::default(),
            change_count: 0,
            staged_bytes: 0,
            is_sliced: false,
            quarantined: None,
            unfinished_merge: None,
            deferral: None,
            is_monotonic: false,

            state_before_load: None,
            is_muted: false,
            is_purged: false,
            is_established: false,
            announced_writer: None,
            pending_boot: None,
            live_incarnation: 0,
            contested_until: Time::ZERO,
            readiness: Readiness::Ready,
            has_died: false,
            is_awaited: false,
            lacks_stop: false,
            liveness,
            visibility: Visibility::HIDDEN,
            is_unmute_pending: false,
        }
    }

    pub(crate) fn is_alive(&self) -> bool {
        self.liveness == Liveness::Alive
    }

    /// Returns whether the owner counts as a member of the fleet: it is neither purged nor removed.
    pub(crate) fn is_listed(&self) -> bool {
        !self.is_purged && !self.is_removed()
    }

    /// Returns whether the member is dead, and an operator has removed it. Its rows stay, hidden.
    pub(crate) fn is_removed(&self) -> bool {
        self.replica.history.is_unlisted()
    }

    /// Returns whether an undrain or an unmute may have overtaken changes that the owner committed before it.
    #[inline]
    pub(super) fn is_awaiting_catch_up(&self) -> bool {
        self.is_unmute_pending || (self.visibility.is_hidden() && self.replica.history.lacks_changes_before_undrain())
    }

    /// Returns whether the owner may have routes, and has been unable to end them for too long.
    pub(super) fn has_unmonitored_routes(&self) -> bool {
        self.readiness == Readiness::Overdue
            && !self.replica.is_drained()
            && self.replica.history.has_changes_of_live_boot()
    }

    /// Returns whether a transaction or a snapshot is being applied in slices.
    pub(crate) fn is_partly_applied(&self) -> bool {
        self.staged_bytes > 0 || self.replica.is_loading || self.unfinished_merge.is_some()
    }

    pub(crate) fn to_head(&self) -> Head {
        let (replica, register_hash) = (&self.replica, self.replica.history.hash_registers());
        Head { owner: self.id, coverage: replica.get_seen().clone(), digest: replica.digest, register_hash }
    }

    /// Returns what the owner can recover from this node.
    pub(crate) fn get_recoverable_dots(&self) -> &DotSet {
        self.state_before_load.as_ref().map_or(self.replica.get_seen(), |backup| backup.get_seen())
    }

    /// Ends a load whose entries are all recorded. Returns whether there was one.
    pub(super) fn complete_load(&mut self) -> bool {
        self.state_before_load = None;
        std::mem::take(&mut self.replica.is_loading)
    }

    /// Returns whether the replica, with the versions of `added`, has all that the owner had committed at this node's start.
    pub(super) fn covers_answer(&self, added: Option<&DotSet>) -> bool {
        match &self.confirmation {
            Confirmation::Needed | Confirmation::Asking => false,
            Confirmation::Answered { target, .. } => {
                self.replica.covers(target) || added.is_some_and(|added| self.replica.covers(&target.difference(added)))
            }
            Confirmation::Confirmed | Confirmation::OwnRecovery => true,
        }
    }

    /// Returns whether a committed change exceeds a budget here.
    pub(crate) fn is_deferred(&self) -> bool {
        self.deferral.is_some()
    }

    pub(crate) fn accepts_rows(&self) -> bool {
        !self.is_purged
    }

    /// Returns whether the replica is in a state that peers may merge.
    pub(crate) fn can_serve(&self) -> bool {
        self.accepts_rows()
            && !self.replica.get_seen().is_empty()
            && !self.replica.is_loading
            && self.unfinished_merge.is_none()
            && self.is_shareable()
    }

    /// This node's own rows are shared only once it has checked its disk.
    fn is_shareable(&self) -> bool {
        self.confirmation != Confirmation::OwnRecovery
    }

    pub(super) fn quarantine(&mut self, rejected: DotRange) {
        let quarantined = self.quarantined.get_or_insert_default();
        quarantined.insert(rejected);
        quarantined.fill_gaps_above(MAX_QUARANTINED_RANGES);
        quarantined.keep_highest_ranges(MAX_QUARANTINED_RANGES);
    }
}
