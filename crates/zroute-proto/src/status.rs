//! What an operator can read from a node, and the local switches.

use std::net::SocketAddr;
use std::time::Duration;

use zroute_table::{OwnerIndex, OwnerVisibility, Writer};

use crate::counters::Counter;
use crate::data::label::NodeId;
use crate::data::version_set::VersionSet;
use crate::encoding::hash_pair;
use crate::membership::member::Member;
use crate::node::Node;
use crate::timers::{NEVER, Time};
use crate::wire::{Notice, Phase, RecordLink};

/// A summary of a node's state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Progress of the start. The node accepts writes in [`Phase::Ready`].
    pub phase: Phase,
    /// Whether lookups may be served as current.
    pub is_fresh: bool,
    /// Owners that may run instances which this node does not route. An app without a route is stale meanwhile.
    pub incomplete_owner_count: usize,
    /// Whether the node has members and hears none of them.
    pub is_isolated: bool,
    /// Rows held, whether or not they are readable.
    pub row_count: usize,
    /// Digest of every held row's owner, version and content.
    pub digest: u64,
    /// Members that are alive, this node included.
    pub alive_count: usize,
    /// Members that are dead and not yet purged.
    pub dead_count: usize,
    /// Live owners that this node has not caught up with since it started or they returned.
    pub unconfirmed_count: usize,
    /// Owners of which this node lacks versions that it knows to exist.
    pub fetch_count: usize,
    /// Working links.
    pub link_count: usize,
    /// Whether this node holds links to the other regions.
    pub is_hub: bool,
    /// Changes applied from transactions since the start.
    pub applied_change_count: u64,
    /// Reports by peers that they quarantined a transaction of this node.
    pub voided_transaction_count: u64,
}

/// Why none of an owner's rows is routed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnroutableReason {
    /// No chain of links leads to the owner.
    Dead,
    /// An operator has muted the owner on this node.
    Muted,
    /// The owner has lost versions that this node holds, and has not yet recovered them.
    OwnerRecovering,
    /// A change that the owner has committed exceeds this budget here.
    OverBudget(&'static str),
    /// This node has not caught up with the owner since its own start.
    Masked,
    /// An operator has drained the owner.
    Drained,
    /// The owner has returned, and this node is fetching what it missed.
    CatchingUp,
}

/// One member as this node sees it.
#[derive(Clone, Copy, Debug)]
pub struct MemberView<'a> {
    /// Hash of the name.
    pub id: NodeId,
    /// Index of its rows in [`Node::table`].
    pub index: OwnerIndex,
    /// Node name.
    pub node: &'a str,
    /// Region name.
    pub region: &'a str,
    /// Address for peers.
    pub address: SocketAddr,
    /// Whether a chain of links leads to it.
    pub is_alive: bool,
    /// Time since its death.
    pub dead_for: Option<Duration>,
    /// Whether interfaces may show its rows. Otherwise a version could appear to go backward.
    pub is_readable: bool,
    /// Whether lookups return its running rows.
    pub is_routable: bool,
    /// Whether lookups return them as stale, for an app that has no other route.
    pub is_last_known: bool,
    /// Why they are not routed.
    pub unroutable_reason: Option<UnroutableReason>,
    /// Whether it is drained, even if another reason applies too.
    pub is_drained: bool,
    /// Rows with a lower version predate the host's last reboot, and are not routed.
    pub min_routable_version: u64,
    /// First version of the epoch that this node holds, or 0.
    pub epoch: u64,
    /// Digest of the version and content of each of its rows.
    pub digest: u64,
    /// The versions that this node has seen.
    pub versions: &'a VersionSet,
    /// Its changes that this node has applied from transactions.
    pub change_count: u64,
    /// The neighbors in its link record.
    pub links: &'a [RecordLink],
}

/// Why a member was not removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RemoveError {
    /// No member has the name.
    #[error("no member has that name")]
    Unknown,
    /// No node can delete a live owner's rows.
    #[error("the member is alive; stop its agent first")]
    Alive,
}

impl Node {
    /// Returns whether the driver should renew the table's freshness.
    pub fn is_fresh(&self) -> bool {
        self.lifecycle.is_fresh
    }

    /// Returns the table, for reading rows by [`MemberView::index`].
    pub fn table(&self) -> &Writer {
        &self.store.table
    }

    /// Returns the table, for publishing it and renewing its freshness. The driver must not change its content.
    pub fn table_mut(&mut self) -> &mut Writer {
        &mut self.store.table
    }

    /// Ends the node as a kill would, and returns the table that it leaves behind.
    pub fn into_table(self) -> Writer {
        self.store.table
    }

    /// Starts or stops the events that report changes to rows, members and the region order.
    pub fn set_change_capture(&mut self, is_enabled: bool) {
        self.store.captured = is_enabled.then(Vec::new);
    }

    /// Returns a summary, in time proportional to the number of members.
    pub fn get_status(&self) -> Status {
        let owner_digests = self.members.iter().filter(|member| member.replica.digest != 0);
        let count_members = |predicate: fn(&MemberView<'_>) -> bool| self.iter_members().filter(predicate).count();
        Status {
            phase: self.lifecycle.phase,
            is_fresh: self.lifecycle.is_fresh,
            incomplete_owner_count: self.count_incomplete_owners(),
            is_isolated: self.deaths_verified_at == NEVER
                && self.members.iter().any(|member| member.is_death_unverified),
            row_count: self.store.table.get_total_row_count(),
            digest: owner_digests
                .map(|member| hash_pair(member.replica.digest, member.id.0))
                .fold(0, u64::wrapping_add),
            alive_count: count_members(|member| member.is_alive),
            dead_count: count_members(|member| !member.is_alive),
            unconfirmed_count: count_members(|member| {
                matches!(
                    member.unroutable_reason,
                    Some(UnroutableReason::OverBudget(_) | UnroutableReason::Masked | UnroutableReason::CatchingUp)
                )
            }),
            fetch_count: self.sync.fetches.len(),
            link_count: self.links.values().filter(|link| link.is_working).count(),
            is_hub: self.peering.is_hub,
            applied_change_count: self.counters.applied_changes,
            voided_transaction_count: self.counters.voided_transactions,
        }
    }

    /// Returns every counter.
    pub fn get_counters(&self) -> Vec<Counter> {
        self.counters.list()
    }

    /// Iterates over the regions, nearest first, with the RTT in milliseconds where there is a direct link.
    pub fn get_region_order(&self) -> impl Iterator<Item = (&str, Option<u16>)> {
        self.regions.iter_in_order()
    }

    /// Iterates over the members that are not purged, this node included.
    pub fn iter_members(&self) -> impl Iterator<Item = MemberView<'_>> {
        self.members.iter().filter_map(|member| self.create_view(member))
    }

    /// Returns a member, unless it is unknown or purged.
    pub fn get_member(&self, id: NodeId) -> Option<MemberView<'_>> {
        self.create_view(self.members.get(id)?)
    }

    /// Returns the member whose rows have `index`, unless it is purged.
    pub fn get_member_by_index(&self, index: OwnerIndex) -> Option<MemberView<'_>> {
        self.create_view(self.members.get_by_index(index)?)
    }

    /// Like [`Self::iter_members`], in ascending order of index from `first_index`.
    pub fn iter_members_from(&self, first_index: u16) -> impl Iterator<Item = MemberView<'_>> {
        (first_index..self.members.get_index_end() as u16)
            .filter_map(|index| self.get_member_by_index(OwnerIndex(index)))
    }

    fn create_view<'a>(&self, member: &'a Member) -> Option<MemberView<'a>> {
        (!member.is_purged).then(|| MemberView {
            id: member.id,
            index: member.index,
            node: &member.record.node,
            region: &member.record.region,
            address: member.record.address,
            is_alive: member.is_alive(),
            dead_for: member.get_dead_time(self.now),
            is_readable: member.visibility.is_readable,
            is_routable: member.visibility.is_routable(),
            is_last_known: member.visibility.routes == OwnerVisibility::LastKnown,
            unroutable_reason: (!member.visibility.is_routable())
                .then(|| member.get_unroutable_reason().unwrap_or(UnroutableReason::CatchingUp)),
            is_drained: member.drain.is_drained,
            min_routable_version: member.replica.epoch.min_routable_version,
            epoch: member.replica.epoch.start,
            digest: member.replica.digest,
            versions: &member.replica.versions,
            change_count: member.change_count,
            links: &member.record.links,
        })
    }

    /// Makes this node ignore another owner's changes and stop routing to it, or undoes that.
    ///
    /// The node still forwards the owner's valid changes. The name need not be a member yet. A node cannot mute itself.
    pub fn set_muted(&mut self, node: &str, is_muted: bool) {
        let id = NodeId::from_name(node);
        let has_changed = id != self.id && if is_muted { self.muted.insert(id) } else { self.muted.remove(&id) };
        if let Some(member) = self.members.get_mut(id).filter(|_| has_changed) {
            // The rows of a muted owner fall behind the stops that this node forwards, so they are never last known.
            (member.is_muted, member.is_monotonic) = (is_muted, false);
            let index = member.index;
            if member.is_alive() {
                self.require_confirmation(index, self.now);
            }
            self.update_visibility(index);
        }
    }

    /// Ends a dead member's retention period on every node. The member rejoins as usual if its agent runs again.
    pub fn remove_member(&mut self, now: Time, node: &str) -> Result<(), RemoveError> {
        self.observe_time(now);
        let member = self.members.get_mut(NodeId::from_name(node)).ok_or(RemoveError::Unknown)?;
        if member.is_alive() {
            return Err(RemoveError::Alive);
        }
        member.is_removed = true;
        let notice = Notice::Record { origin: self.id, entry: member.to_map_entry(self.now) };
        self.flood_notice(&notice, self.id, None);
        self.update_topology();
        Ok(())
    }
}
