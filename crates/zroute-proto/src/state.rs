//! Values that one component decides and others read.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use zroute_table::OwnerIndex;

use crate::data::change::ChangeIter;
use crate::data::label::NodeId;
use crate::data::transaction::Transaction;
use crate::timers::Time;
use crate::wire::{Phase, Summary};

/// How far a node is on the way to a fresh table. The lifecycle decides it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LifecycleState {
    /// The node fetches the link map, to see whether another live node has its name.
    CheckingName,
    /// It issues link records, and recovers the own rows that its disk lacks.
    Recovering,
    /// It has checked its disk, and fetches the other owners' rows.
    CatchingUp,
    /// It has no table and lacks a quorum. It accepts writes, and its table is published as stale.
    AwaitingQuorum,
    /// Like `CatchingUp`, but it accepts writes, and its table is published as stale.
    CatchingUpPublished,
    /// Its start has ended, but it has paused for long or has reached none of its members.
    Stale,
    Fresh,
    /// It has given up its name, and serves its own rows until a peer has them.
    Departing,
}

impl LifecycleState {
    pub(crate) fn get_phase(self) -> Phase {
        match self {
            Self::CheckingName | Self::Recovering | Self::Departing => Phase::Joining,
            Self::CatchingUp | Self::AwaitingQuorum | Self::CatchingUpPublished => Phase::CatchingUp,
            Self::Stale | Self::Fresh => Phase::Ready,
        }
    }

    /// Returns the phase as far as the link map is concerned. Without a quorum, that may lack most members.
    pub(crate) fn get_map_phase(self) -> Phase {
        if self == Self::AwaitingQuorum { Phase::Joining } else { self.get_phase() }
    }

    /// Returns whether only the other owners' rows keep the table from being fresh.
    pub(crate) fn is_catching_up(self) -> bool {
        matches!(self, Self::CatchingUp | Self::CatchingUpPublished | Self::Stale)
    }

    /// Returns whether the node has checked its name, and still has it.
    pub(crate) fn is_joined(self) -> bool {
        !matches!(self, Self::CheckingName | Self::Departing)
    }

    pub(crate) fn is_fresh(self) -> bool {
        self == Self::Fresh
    }

    pub(crate) fn accepts_writes(self) -> bool {
        matches!(self, Self::AwaitingQuorum | Self::CatchingUpPublished | Self::Stale | Self::Fresh)
    }
}

/// The failure detector's verdict on a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    Alive,
    /// The member counts as dead, but it still has a working path, or this node has not heard its peers for long enough to know.
    Unverified,
    Dead,
}

/// A member had been dead for `dead_for` at `as_of`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Death {
    pub as_of: Time,
    pub dead_for: Duration,
}

/// A heartbeat that names another summary than its member's previous one.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SummaryUpdate {
    pub index: OwnerIndex,
    /// `None` until it arrives, which is another update.
    pub summary: Option<Summary>,
    /// Earlier summaries or a confirmation cover what the member had committed at this time.
    pub unchanged_until: Time,
}

/// How an item travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    /// In datagrams, over redundant paths.
    Live,
    /// On the bulk channel, over one path, with offers on the others.
    Bulk,
    /// On the control channel, over the paths of the live class: a notice that does not fit in a datagram.
    Control,
}

/// The order in which a link sends live items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Never delayed or shed. Each member's notices have their own budget.
    Notice,
    /// A transaction of this owner that makes some row unroutable, or replaces its route.
    Stop(NodeId),
    /// Any other transaction of this owner.
    Ordinary(NodeId),
}

impl Priority {
    pub(crate) fn from_transaction(Transaction { header, changes }: &Transaction) -> Self {
        let has_stop = header.replaces_route || ChangeIter(changes).any(|change| !change.is_routable());
        if has_stop { Self::Stop(header.owner) } else { Self::Ordinary(header.owner) }
    }
}
