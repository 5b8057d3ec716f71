//! What a node holds of each owner, itself included. Other components only read it.

use zroute_table::{OwnerIndex, RegionIndex};

use super::deferral::Deferral;
use super::successors::Successors;
use super::visibility::Visibility;
use super::write_age::WriteTimeBound;
use crate::data::archive::Archive;
use crate::data::label::NodeId;
use crate::data::replica::Replica;
use crate::data::version_set::Coverage;
use crate::rate_limiter::RateLimiter;
use crate::state::Liveness;
use crate::timers::Time;
use crate::wire::{DrainState, Head};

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
        target: Box<Coverage>,
    },
    Confirmed,
    /// This node itself, until it has opened an epoch.
    OwnRecovery,
}

/// Whether an owner can end its own routes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Readiness {
    Ready,
    /// No link record has shown it as ready since this time, however often it has restarted.
    StartingSince(Time),
    /// That has lasted for [`START_BOUND`](crate::durations::START_BOUND).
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
    pub live_limiter: RateLimiter,
    pub change_count: u64,
    /// Bounds the writes of the replica, or of `lost_state` if there is one. If it is `None`, the start of this process does.
    pub(super) write_time_bound: Option<WriteTimeBound>,
    /// Size of the transactions that are being applied in slices.
    pub staged_bytes: usize,
    /// The end of the versions of the transaction that is partly applied, or 0.
    pub(super) sliced_end: u64,
    /// Versions that the owner sealed with invalid content. Only a merge delivers them.
    pub quarantined: Option<Box<Coverage>>,
    /// The new versions of a sliced merge that has not ended. The rows are a mix of the replica's and of later ones, without
    /// the tombstones. They are last known, but neither read nor served, and only a merge with these versions changes them.
    pub unfinished_merge: Option<Box<Coverage>>,
    /// Committed changes that do not fit here.
    pub(super) deferral: Option<Box<Deferral>>,
    /// The replica includes all that this node has ever shown of the owner, so reading it shows no version going back.
    pub is_monotonic: bool,

    /// Later epochs of the owner that had all versions of the replica when it learned of them.
    pub(super) successors: Option<Box<Successors>>,
    /// A later epoch of the owner that lacks versions which the replica holds.
    pub ahead_of_epoch: Option<u64>,
    /// That epoch and the replica's state, while they are kept outside the table because the owner is dead.
    pub lost_state: Option<Box<(u64, Archive)>>,
    /// The replica as it was before the current load, which an unfinished load is rolled back to.
    pub state_before_load: Option<Box<Archive>>,
    /// This node neither routes nor lists the rows. It still stores and serves them, since peers fetch from neighbors.
    pub is_muted: bool,
    /// The rows were forgotten. The record remains for a while, so that the member can return and sync cannot.
    pub is_purged: bool,
    /// The owner has opened an epoch, according to its link record.
    pub is_established: bool,
    pub(super) readiness: Readiness,
    /// The boot ID in the last link record that the owner has issued. `None` for this node.
    pub(super) record_boot_id: Option<u64>,
    /// The replica had that boot when the record arrived. An epoch of another boot is then later than the record.
    pub(super) has_held_record_boot: bool,
    /// The replica's epoch when the owner was dead and no record named another boot. A confirmation clears it. Without
    /// that evidence, a record of another boot may be of an earlier process whose clock was ahead.
    pub(super) death_epoch: Option<u64>,
    /// The owner has confirmed the replica, and this node has not restarted, paused for long or been isolated since.
    pub is_witnessed: bool,
    /// The node's start waits for this owner.
    pub is_awaited: bool,
    /// The owner's heartbeats prove a stop that is overdue here.
    pub lacks_stop: bool,
    /// The failure detector's last verdict.
    pub liveness: Liveness,
    pub visibility: Visibility,
    /// The latest of the drain states in the record and in the owner's answers.
    pub drain: DrainState,
    /// After an undrain, the rows stay hidden until the watermark reaches this version.
    pub(super) undrain_end: u64,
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
            live_limiter: RateLimiter::default(),
            change_count: 0,
            write_time_bound: None,
            staged_bytes: 0,
            sliced_end: 0,
            quarantined: None,
            unfinished_merge: None,
            deferral: None,
            is_monotonic: false,

            successors: None,
            ahead_of_epoch: None,
            lost_state: None,
            state_before_load: None,
            is_muted: false,
            is_purged: false,
            is_established: false,
            readiness: Readiness::Ready,
            record_boot_id: None,
            has_held_record_boot: false,
            death_epoch: None,
            is_witnessed: false,
            is_awaited: false,
            lacks_stop: false,
            liveness,
            visibility: Visibility::HIDDEN,
            drain: DrainState::default(),
            undrain_end: 0,
            is_unmute_pending: false,
        }
    }

    pub(crate) fn is_alive(&self) -> bool {
        self.liveness == Liveness::Alive
    }

    /// Adopts `drain` unless a later state is known. The owner had it when its committed versions ended at `committed_end`.
    pub(super) fn observe_drain(&mut self, drain: DrainState, committed_end: u64) {
        if drain > self.drain {
            let ends_drain = !drain.is_drained && (self.drain.is_drained || self.is_undrain_pending());
            (self.drain, self.undrain_end) = (drain, if ends_drain { committed_end } else { 0 });
        } else if drain == self.drain {
            self.undrain_end = self.undrain_end.min(committed_end);
        }
    }

    /// Returns whether an undrain or an unmute may have overtaken changes that the owner committed before it.
    pub(super) fn is_undrain_pending(&self) -> bool {
        self.replica.get_watermark() < self.undrain_end || self.is_unmute_pending
    }

    /// Returns whether the owner may have routes, and has been unable to end them for too long.
    pub(super) fn has_unmonitored_routes(&self) -> bool {
        self.readiness == Readiness::Overdue
            && !self.drain.is_drained
            && self.replica.versions.get_end() > self.replica.epoch.min_routable_version
    }

    /// Returns whether a transaction or a snapshot is being applied in slices.
    pub(crate) fn is_partly_applied(&self) -> bool {
        self.staged_bytes > 0 || self.replica.is_loading || self.unfinished_merge.is_some()
    }

    pub(crate) fn to_head(&self) -> Head {
        Head { owner: self.id, coverage: self.replica.get_coverage(), digest: self.replica.digest }
    }

    /// Returns what the owner can recover from this node.
    pub(crate) fn get_recoverable_coverage(&self) -> Coverage {
        self.state_before_load.as_ref().map_or_else(|| self.replica.get_coverage(), |archive| archive.get_coverage())
    }

    /// Ends a load whose entries are all recorded. Returns whether there was one.
    pub(super) fn complete_load(&mut self) -> bool {
        self.state_before_load = None;
        std::mem::take(&mut self.replica.is_loading)
    }

    /// Returns whether the replica, with the versions of `added`, has all that the owner had committed at this node's start.
    pub(super) fn covers_answer(&self, added: Option<&Coverage>) -> bool {
        match &self.confirmation {
            Confirmation::Needed | Confirmation::Asking => false,
            Confirmation::Answered { target } => {
                let missing =
                    Coverage { epoch: target.epoch, versions: target.versions.difference(&self.replica.versions) };
                self.replica.covers(target)
                    || added.is_some_and(|added| added.epoch > missing.epoch || added.includes(&missing))
            }
            Confirmation::Confirmed | Confirmation::OwnRecovery => true,
        }
    }

    /// Returns whether a committed change exceeds a budget here.
    pub(crate) fn is_deferred(&self) -> bool {
        self.deferral.is_some()
    }

    pub(crate) fn is_ahead(&self) -> bool {
        self.ahead_of_epoch.is_some()
    }

    /// Returns whether the owner has yet to recover versions that this node holds, in the table or outside it.
    pub(super) fn is_recovery_pending(&self) -> bool {
        self.is_ahead() || self.lost_state.is_some()
    }

    pub(crate) fn accepts_rows(&self) -> bool {
        !self.is_purged
    }

    /// Returns whether the replica is in a state that peers may merge.
    pub(crate) fn can_serve(&self) -> bool {
        self.accepts_rows()
            && !self.is_ahead()
            && self.replica.epoch.start != 0
            && !self.replica.is_loading
            && self.unfinished_merge.is_none()
            && self.is_shareable()
    }

    /// This node's own rows are shared only once it has opened an epoch, since recovery may still change them.
    fn is_shareable(&self) -> bool {
        self.confirmation != Confirmation::OwnRecovery
    }

    pub(super) fn quarantine(&mut self, rejected: &Coverage) {
        let quarantined = self.quarantined.get_or_insert_default();
        quarantined.extend(rejected);
        quarantined.versions.fill_gaps_above(MAX_QUARANTINED_RANGES);
    }
}
