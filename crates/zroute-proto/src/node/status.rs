//! What an operator can read from a node.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{OwnerIndex, Row, Writer};

use super::Node;
use crate::counters::Counter;
use crate::data::label::NodeId;
use crate::data::pinned_rows::{PinExpired, PinnedRows};
use crate::data::replica::Replica;
use crate::encoding::encode_into;
use crate::identity::dots::{Dot, DotSet};
use crate::replicas::{OwnerState, UnroutableReason};
use crate::wire::{Phase, RecordLink, RegionDistance};

/// A summary of a node's state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// Progress of the start.
    pub phase: Phase,
    /// The start has no table, and waits until enough members have said what they hold of this node's rows.
    pub awaits_quorum: bool,
    /// The number of members of which such a start must reach over half.
    pub expected_member_count: usize,
    /// A live member from which the start has yet to recover rows of this node.
    pub awaited_holder: Option<String>,
    /// A member that has yet to answer, while the rows of an earlier process of this boot are conflicts for that reason.
    pub silent_holder: Option<String>,
    /// The node is new and may not found a cluster, and has reached no member of one.
    pub awaits_fleet: bool,
    /// Members that were alive by the stored contacts of an earlier release, and have not appeared since the start.
    pub unnamed_member_count: usize,
    /// The start waits because peers report this node's name as alive at this address.
    pub conflicting_address: Option<SocketAddr>,
    /// Whether lookups may be served as current.
    pub is_fresh: bool,
    /// Owners that may run instances which this node does not route. An app without a route is stale meanwhile.
    pub incomplete_owner_count: usize,
    /// Whether the node has members and hears none of them.
    pub is_isolated: bool,
    /// Rows held that no removal hides, whether or not they are readable.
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
    /// Standby links in either direction, including those that are being dialed.
    pub standby_link_count: usize,
    /// Whether this node holds links to the other regions.
    pub is_hub: bool,
    /// Changes applied from transactions since the start.
    pub applied_change_count: u64,
    /// Reports by peers that they quarantined a transaction of this node.
    pub voided_transaction_count: u64,
    /// The writers that this node's name has had.
    pub writer_count: usize,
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
    /// Whether it is where the other members of its region are.
    pub region_distance: RegionDistance,
    /// Address for peers.
    pub address: SocketAddr,
    /// Whether a path of links leads to it.
    pub is_alive: bool,
    /// Time since its death.
    pub dead_for: Option<Duration>,
    /// The age of its last heartbeat. `None` for this node, and before the first one.
    pub lag: Option<Duration>,
    /// Whether interfaces may show its rows. Otherwise a version could appear to go backward.
    pub is_readable: bool,
    /// Whether its rows include all that this node has ever shown. Otherwise they may be deleted ones, so no answer counts them.
    pub is_monotonic: bool,
    /// The table holds pages of a snapshot whose last reply has not arrived.
    pub is_loading: bool,
    /// Whether lookups return its running rows.
    pub is_routable: bool,
    /// Whether lookups return them as stale, for an app that has no other route.
    pub is_last_known: bool,
    /// Whether it may run instances of which this node holds no row.
    pub may_lack_rows: bool,
    /// Why they are not routed.
    pub unroutable_reason: Option<UnroutableReason>,
    /// Whether it is drained, even if another reason applies too.
    pub is_drained: bool,
    /// Rows with these dots are not routed, because of a stop or a verdict that this node has not stored.
    pub withdrawn_dots: Option<&'a Arc<BTreeSet<Dot>>>,
    /// It is this node, and [`Node::table`] lacks changes of `versions`. Only that table then records the withdrawals.
    pub has_overflow: bool,
    /// Digest of the version and content of each of its rows.
    pub digest: u64,
    /// The versions that this node has seen.
    pub versions: &'a DotSet,
    /// Its changes that this node has applied from transactions.
    pub change_count: u64,
    /// The neighbors in its link record.
    pub links: &'a [RecordLink],
    replica: &'a Replica,
    standing_revision: u64,
}

impl MemberView<'_> {
    /// Returns the version that interfaces report for `row`, which is one of the member's.
    ///
    /// It differs from [`Row::version`] only for a conflict. Rows whose standing is `Removed` are not reported at all.
    pub fn get_shown_version(&self, row: &Row<'_>) -> u64 {
        self.replica.get_shown_version(row.id, row.into(), row.standing)
    }

    /// Returns a hash that changes with any of the member's rows, their standings or their shown versions.
    pub fn compute_listing_hash(&self) -> u64 {
        let history = &self.replica.history;
        let counts = (self.versions.count_dots(), history.get_lineage().count_records(), self.standing_revision);
        xxh3_64(&encode_into(Vec::new(), &(self.digest, counts)))
    }

    /// Returns whether two histories of the member have ever been concurrent. Otherwise only it can declare a conflict.
    pub fn is_forked(&self) -> bool {
        self.replica.history.get_lineage().is_forked()
    }

    /// Returns whether only a release before 0.4.0 has drained the member. Its agent soon repeats that as a write.
    pub fn has_only_legacy_drain(&self) -> bool {
        self.replica.history.has_only_legacy_drain()
    }

    /// Returns whether the member has ever muted or unmuted `node`.
    pub fn has_mute_entry(&self, node: &str) -> bool {
        self.replica.history.has_mute_entry(node)
    }
}

/// Returns why lookups do not route to `member`.
fn get_shown_reason(member: &OwnerState) -> Option<UnroutableReason> {
    (!member.visibility.is_routable()).then(|| member.get_unroutable_reason().unwrap_or(UnroutableReason::CatchingUp))
}

impl Node {
    /// Returns whether the driver should renew the table's freshness.
    pub fn is_fresh(&self) -> bool {
        self.get_state().is_fresh()
    }

    /// Returns the table, for reading rows by [`MemberView::index`].
    pub fn table(&self) -> &Writer {
        self.replicas.get_table()
    }

    /// Returns the table with this node's current rows. That is a private one while they do not fit in [`Self::table`].
    pub fn get_own_table(&self) -> &Writer {
        self.replicas.get_own_table(&self.env)
    }

    /// Returns the table, for publishing it and renewing its freshness. The driver must not change its content.
    pub fn table_mut(&mut self) -> &mut Writer {
        self.replicas.lend_table()
    }

    /// Ends the node as a kill would, and returns the table that it leaves behind.
    pub fn into_table(self) -> Writer {
        self.replicas.into_table()
    }

    /// Starts or stops the events that report changes to rows, members and the region order.
    pub fn set_change_capture(&mut self, is_enabled: bool) {
        self.replicas.set_change_capture(is_enabled);
    }

    /// Keeps `rows` readable through [`Self::visit_pinned_rows`] while they change, until they are dropped.
    pub fn pin_rows(&mut self, rows: &Arc<PinnedRows>) {
        if let Some(index) = self.get_member(rows.owner).map(|member| member.index) {
            self.replicas.pin_rows(index, rows);
        }
    }

    /// Passes `rows` from `start_index` to `visit`, until it returns false.
    pub fn visit_pinned_rows(
        &self,
        rows: &PinnedRows,
        start_index: usize,
        visit: impl FnMut(Row<'_>) -> bool,
    ) -> Result<(), PinExpired> {
        rows.visit_rows((self.table(), self.get_member(rows.owner).ok_or(PinExpired)?.index), start_index, visit)
    }

    /// Returns a summary, in time proportional to the number of members.
    pub fn get_status(&self) -> Status {
        let (mut alive_count, mut dead_count, mut unconfirmed_count) = (0, 0, 0);
        for member in self.replicas.iter().filter(|member| member.is_listed()) {
            alive_count += usize::from(member.is_alive());
            dead_count += usize::from(!member.is_alive());
            unconfirmed_count += usize::from(get_shown_reason(member).is_some_and(UnroutableReason::is_masked));
        }
        Status {
            phase: self.get_state().get_phase(),
            awaits_quorum: self.lifecycle.needs_quorum(&self.replicas),
            expected_member_count: self.lifecycle.count_expected_members(&self.replicas),
            awaited_holder: self.find_ahead_holder().map(|member| member.node.to_owned()),
            silent_holder: self.find_silent_holder().map(|member| member.node.to_owned()),
            awaits_fleet: self.get_state().get_phase() == Phase::Joining
                && !self.env.config.bootstrap
                && !self.lifecycle.is_restart(&self.replicas),
            unnamed_member_count: self.topology.count_unnamed_members(),
            conflicting_address: self.lifecycle.get_conflicting_address(),
            is_fresh: self.get_state().is_fresh(),
            incomplete_owner_count: self.replicas.count_incomplete_owners(),
            is_isolated: self.detector.is_isolated(),
            row_count: self.replicas.count_listed_rows(),
            digest: self.replicas.compute_digest(),
            alive_count,
            dead_count,
            unconfirmed_count,
            fetch_count: self.sync.count_fetches(),
            link_count: self.links.iter_links().filter(|link| link.is_working).count(),
            standby_link_count: self.links.get_standby().count_links(),
            is_hub: self.topology.is_hub(),
            applied_change_count: self.env.counters.applied_changes,
            voided_transaction_count: self.env.counters.voided_transactions,
            writer_count: self.replicas[self.env.own_index].replica.history.get_lineage().count_records(),
        }
    }

    /// Returns the number of rows of `member` that no removal hides.
    pub fn count_listed_rows(&self, member: &MemberView<'_>) -> usize {
        self.table().get_row_count(member.index).saturating_sub(self.replicas.count_hidden_rows(member.index))
    }

    /// Returns every counter.
    pub fn get_counters(&self) -> Vec<Counter> {
        self.env.counters.list()
    }

    /// Iterates over the regions, nearest first, with the RTT in milliseconds where there is a direct link.
    pub fn get_region_order(&self) -> impl Iterator<Item = (&str, Option<u16>)> {
        self.topology.get_regions().iter_in_order()
    }

    /// Iterates over the members that are not purged, this node included.
    pub fn iter_members(&self) -> impl Iterator<Item = MemberView<'_>> {
        self.replicas.iter().filter_map(|member| self.create_view(member))
    }

    /// Returns a counter that rises when [`Self::iter_members`] gains or loses a member, or one changes in
    /// [`MemberView::is_alive`] or [`MemberView::unroutable_reason`]. It may also rise without such a change.
    pub fn get_member_revision(&self) -> u64 {
        self.replicas.get_member_revision()
    }

    /// Returns whether any member has [`MemberView::is_last_known`] set, in constant time.
    pub fn has_last_known_member(&self) -> bool {
        self.replicas.has_last_known_owner()
    }

    /// Returns whether a live member is missing because the table has no space for its name.
    pub fn has_refused_member(&self) -> bool {
        self.replicas.has_refused_member()
    }

    /// Returns a member, unless it is unknown or purged.
    pub fn get_member(&self, id: NodeId) -> Option<MemberView<'_>> {
        self.get_member_by_index(self.topology.get_index(id)?)
    }

    /// Returns whether a member's rows wait for new standings, as after its removal. [`crate::Event::MemberChanged`] follows those.
    pub fn has_outdated_standings(&self, id: NodeId) -> bool {
        self.topology.get_index(id).is_some_and(|index| self.replicas[index].has_outdated_standings())
    }

    /// Returns the member whose rows have `index`, unless it is purged.
    pub fn get_member_by_index(&self, index: OwnerIndex) -> Option<MemberView<'_>> {
        self.create_view(self.replicas.get(index)?)
    }

    /// Like [`Self::iter_members`], in ascending order of index from `first_index`.
    pub fn iter_members_from(&self, first_index: u16) -> impl Iterator<Item = MemberView<'_>> {
        (first_index..self.topology.get_index_end() as u16)
            .filter_map(|index| self.get_member_by_index(OwnerIndex(index)))
    }

    fn create_view<'a>(&'a self, member: &'a OwnerState) -> Option<MemberView<'a>> {
        let record = &self.topology[member.index].record;
        member.is_listed().then(|| MemberView {
            id: member.id,
            index: member.index,
            node: &record.node,
            region: &record.region,
            region_distance: record.region_distance,
            address: record.address,
            is_alive: member.is_alive(),
            lag: self.detector.get_lag(self.env.now, member.index),
            dead_for: self.detector.get_dead_time(self.env.now, member.index),
            is_loading: member.replica.is_loading,
            is_readable: member.visibility.is_readable,
            is_monotonic: member.is_monotonic,
            is_routable: member.visibility.is_routable(),
            is_last_known: member.visibility.is_last_known(),
            may_lack_rows: member.visibility.may_lack_rows,
            unroutable_reason: get_shown_reason(member),
            is_drained: member.replica.is_drained(),
            withdrawn_dots: member.replica.withdrawals.as_ref().map(|withdrawals| &withdrawals.row_dots),
            has_overflow: self.replicas.has_overflow(member.index),
            replica: &member.replica,
            standing_revision: self.replicas.get_standing_revision(),
            digest: member.replica.digest,
            versions: member.replica.get_seen(),
            change_count: member.change_count,
            links: &record.links,
        })
    }
}
