//! Keeps an owner hidden while the table cannot tell which of its stops this host has shown.
//!
//! That is so after the loss of the table, and after the owner's removal from it. The owner is *verified* once the
//! upstream is known to have all of its stops from before this process. A removal takes [`STOP_TIMEOUT`], so an upstream
//! that routes the owner afterwards has the later ones too.

use std::collections::HashSet;
use std::time::Duration;

use zroute_proto::NodeId;
use zroute_table::OwnerVisibility;

use super::{Owner, Replica, STOP_TIMEOUT};
use crate::follow::wire::{OwnerFlags, Request};

pub(super) struct Verification {
    start_time: Duration,
    /// An upstream of 0.4.0 does not know [`Request::VerifyOwners`].
    is_supported: bool,
    /// The owners that the upstream shows, and that are not verified.
    withheld_ids: HashSet<NodeId>,
}

impl Verification {
    pub(super) fn new(start_time: Duration) -> Self {
        Self { start_time, is_supported: false, withheld_ids: HashSet::new() }
    }
}

impl Owner {
    fn is_withheld(&self) -> bool {
        !self.is_verified && self.flags.visibility != OwnerVisibility::Hidden
    }

    /// Returns the flags that the table gets while the owner is current.
    pub(super) fn get_shown_flags(&self) -> OwnerFlags {
        let withheld_flags = OwnerFlags { visibility: OwnerVisibility::Hidden, is_confirmed: false, ..self.flags };
        if self.is_withheld() { withheld_flags } else { self.flags }
    }
}

impl Replica {
    /// Begins a connection. What the previous upstream has verified holds only for the rows that it has delivered.
    pub(super) fn restart_verification(&mut self, is_supported: bool) {
        self.verification.is_supported = is_supported;
        for id in self.pending.keys() {
            let owner = self.owners.get_mut(id).expect("a pending owner is registered");
            owner.is_verified &= self.table.get_owner_visibility(owner.rows.index) != OwnerVisibility::Hidden;
        }
    }

    /// Returns whether each owner that the upstream routes counts as verified.
    fn is_routing_sufficient(&self) -> bool {
        !self.verification.is_supported || self.verification.start_time + STOP_TIMEOUT <= self.renewal_time
    }

    /// Records the flags of a head that is not stored yet.
    pub(super) fn set_upstream_flags(&mut self, id: NodeId, flags: OwnerFlags) {
        let is_verified = flags.visibility == OwnerVisibility::Routable && self.is_routing_sufficient();
        let owner = self.owners.get_mut(&id).expect("the owner is registered");
        owner.flags = flags;
        owner.is_verified |= is_verified;
        if owner.is_withheld() {
            self.verification.withheld_ids.insert(id);
        } else {
            self.verification.withheld_ids.remove(&id);
        }
    }

    pub(super) fn verify_owner(&mut self, id: NodeId) {
        if self.verification.withheld_ids.remove(&id) {
            let owner = self.owners.get_mut(&id).expect("a withheld owner is registered");
            owner.is_verified = true;
            if !self.pending.contains_key(&id) {
                owner.rows.set_flags(&mut self.table, owner.flags);
            }
        }
    }

    pub(super) fn request_verification(&mut self, now: Duration) {
        let is_verifiable = |id: &NodeId| self.owners[id].flags.visibility == OwnerVisibility::Routable;
        if self.is_routing_sufficient() {
            let ids = Vec::from_iter(self.verification.withheld_ids.iter().copied().filter(is_verifiable));
            ids.into_iter().for_each(|id| self.verify_owner(id));
        }
        let Verification { start_time, is_supported, withheld_ids } = &self.verification;
        if *is_supported && !withheld_ids.is_empty() {
            let owners = withheld_ids.iter().copied().collect();
            self.requests.push(Request::VerifyOwners { age: now.saturating_sub(*start_time), owners });
        }
    }

    pub(super) fn has_unverified_rows(&self) -> bool {
        self.verification.withheld_ids.iter().any(|id| self.owners[id].rows.has_versions())
    }
}
