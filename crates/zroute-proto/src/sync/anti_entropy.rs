//! Periodic comparison of the link map and the version vector with a neighbor.
//!
//! A round transfers no rows. It only names what the neighbor has, and a fetch follows if flooding has not
//! delivered that shortly afterwards, so changes in flight cost nothing.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;

use super::confirmation::Confirmation;
use super::fetch::FLOOD_GRACE;
use crate::data::label::NodeId;
use crate::encoding::hash_pair;
use crate::link::Link;
use crate::membership::member::Member;
use crate::network::{Channel, ConnectionId};
use crate::node::Node;
use crate::rejection::RejectionReason;
use crate::saved_state::RESTORED_SEQUENCE;
use crate::timers::{Timer, millis};
use crate::wire::{Differences, Head, MapEntry, Message, Notice, Payload, Phase};

const ROUND_INTERVAL: Duration = millis(2000);
/// Interval while the node starts, and the least interval when loss asks for an early round.
const FAST_ROUND_INTERVAL: Duration = millis(400);
/// A neighbor's digests are answered at most this often.
const MIN_ANSWER_INTERVAL: Duration = millis(20);
const MEMBERS_PER_BUCKET: usize = 8;
const MAX_BUCKETS: usize = 256;
/// Entries per message, which keeps it far below the control channel's limit.
const MAX_MESSAGE_LINKS: usize = 100_000;

fn get_bucket(id: NodeId, bucket_count: usize) -> usize {
    id.0 as usize % bucket_count
}

impl Member {
    pub(crate) fn to_head(&self) -> Head {
        Head { owner: self.id, coverage: self.replica.get_coverage(), digest: self.replica.digest }
    }

    fn hash_head(&self) -> u64 {
        let seed = hash_pair(self.replica.epoch.start, self.id.0 ^ self.replica.digest);
        self.replica.versions.get_ranges().iter().fold(seed, |hash, range| hash_pair(range.end ^ hash, range.start))
    }
}

impl Node {
    /// Iterates over the members whose entries this node shares.
    fn iter_shared_members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|member| match member.get_dead_time(self.now) {
            // A joining node asks for the whole map, as if it had restored no member.
            Some(_) if member.record.sequence == RESTORED_SEQUENCE && !self.lifecycle.is_joined => false,
            Some(dead_for) => dead_for < self.config.retention,
            None => member.id != self.id || self.lifecycle.is_joined,
        })
    }

    fn hash_map_buckets(&self, bucket_count: usize) -> Vec<u32> {
        let hash_entry =
            |member: &Member| hash_pair(member.id.0, member.record.sequence * 2 + u64::from(member.is_removed));
        sum_buckets(bucket_count, self.iter_shared_members().map(|member| (member.id, hash_entry(member))))
    }

    fn hash_head_buckets(&self, bucket_count: usize) -> Vec<u32> {
        let members = self.members.iter().filter(|member| member.can_serve());
        sum_buckets(bucket_count, members.map(|member| (member.id, member.hash_head())))
    }

    fn send_digest(&mut self, connection: ConnectionId, includes_heads: bool) {
        let bucket_count = (self.members.len() / MEMBERS_PER_BUCKET).next_power_of_two().min(MAX_BUCKETS);
        let head_buckets = if includes_heads { self.hash_head_buckets(bucket_count) } else { Vec::new() };
        let message = Message::Digest { map_buckets: self.hash_map_buckets(bucket_count), head_buckets };
        self.send_message(connection, Channel::Control, &message);
    }

    /// Compares with a neighbor whose link has just started to work.
    ///
    /// After a heal every hub gains many links at once, so those compare only the link map. A starting node asks one
    /// neighbor at a time, because each would send it the whole map.
    pub(crate) fn sync_new_link(&mut self, connection: ConnectionId) {
        let is_in_region = self.links.get(&connection).is_some_and(Link::is_in_region);
        if self.lifecycle.is_joined {
            self.send_digest(connection, is_in_region && self.lifecycle.phase == Phase::Ready);
            if !is_in_region {
                self.offer_regional_owners(connection);
            }
        } else if self.list_working_links(|_| true).len() == 1 {
            self.send_digest(connection, true);
            self.timers.cancel(Timer::AntiEntropy);
            self.timers.schedule(Timer::AntiEntropy, self.now + FAST_ROUND_INTERVAL);
        }
    }

    /// Returns whether other regions rely on this one for `member`'s changes, and this node is current with them.
    pub(super) fn is_regional_source(&self, member: &Member) -> bool {
        self.lifecycle.is_fresh
            && member.region == self.get_own_member().region
            && member.is_monotonic
            && member.can_serve()
    }

    /// Tells a neighbor in another region what this region's owners have committed, since a link that this one replaces
    /// may have lost their last changes. A neighbor that was dead or is starting asks the live owners themselves.
    fn offer_regional_owners(&mut self, connection: ConnectionId) {
        let peer = self.links.get(&connection).and_then(|link| self.members.get(link.peer?.id));
        let is_peer_current = peer.is_some_and(|peer| peer.confirmation == Confirmation::Confirmed);
        // After a heal, old records of the other side can make a dead owner look alive. It is unconfirmed even then.
        let is_offered = |member: &&Member| {
            self.is_regional_source(member) && (is_peer_current || member.confirmation != Confirmation::Confirmed)
        };
        let members = self.members.iter().filter(is_offered);
        let owners: Vec<_> = members.map(|member| (member.id, member.replica.get_coverage())).collect();
        if !owners.is_empty() {
            self.send_message(connection, Channel::Control, &Message::Merged(owners));
        }
    }

    pub(crate) fn request_anti_entropy(&mut self, connection: ConnectionId) {
        self.sync.preferred_link = Some(connection);
        self.timers.schedule_throttled(Timer::AntiEntropy, FAST_ROUND_INTERVAL);
    }

    pub(crate) fn start_anti_entropy(&mut self) {
        let interval =
            self.add_jitter(if self.lifecycle.phase == Phase::Joining { FAST_ROUND_INTERVAL } else { ROUND_INTERVAL });
        self.timers.schedule(Timer::AntiEntropy, self.now + interval);
        self.store.capacity_bytes = self.store.table.measure_capacity();
        self.expire_reverse_paths();
        self.expire_head_requests();
        self.report_lost_drains();
        self.offer_own_versions();
        // News comes from above, so most rounds go up, or across on a hub. The rest go to any neighbor.
        let is_upstream =
            |link: &Link| if self.peering.is_hub { !link.is_in_region() } else { link.subscription.is_some() };
        let mut candidates = self.list_working_links(is_upstream);
        if candidates.is_empty() || self.rng.random_ratio(1, 3) {
            candidates = self.list_working_links(Link::is_in_region);
        }
        if candidates.is_empty() || self.lifecycle.phase == Phase::Joining {
            candidates = self.list_working_links(|_| true);
        }
        if self.lifecycle.phase == Phase::Joining {
            // Only an established neighbor can end the wait for a whole link map.
            let is_established = |id| self.members.get(id).is_some_and(|member| member.record.is_established);
            let established = self.list_working_links(|link| link.peer.is_some_and(|peer| is_established(peer.id)));
            if !established.is_empty() {
                (candidates, self.sync.preferred_link) = (established, None);
            }
        }
        let preferred = self.sync.preferred_link.take().filter(|connection| self.is_link_working(*connection));
        if let Some(connection) = preferred.or_else(|| candidates.choose(&mut self.rng).copied()) {
            self.send_digest(connection, true);
        }
    }

    /// Tells the parent what this node had committed a round ago. A parent rarely compares with a given child, so a last
    /// transaction that was lost on its way up would otherwise stay here for a minute.
    fn offer_own_versions(&mut self) {
        let member = self.get_own_member();
        let current = member.can_serve().then(|| member.replica.get_coverage());
        let [offered, previous] = std::mem::take(&mut self.sync.own_coverages);
        if previous != offered
            && let (Some(coverage), Some(&parent)) = (previous.clone(), self.monitor.uplinks.first())
        {
            self.send_message(parent, Channel::Control, &Message::Merged(vec![(self.id, coverage)]));
        }
        self.sync.own_coverages = [previous, current];
    }

    /// Tells each owner whose link record has an earlier drain state than this node holds.
    fn report_lost_drains(&mut self) {
        let is_behind =
            |member: &&Member| member.drain > member.record.drain && member.is_alive() && member.id != self.id;
        let drains: Vec<_> = self.members.iter().filter(is_behind).map(|member| (member.id, member.drain)).collect();
        drains.into_iter().for_each(|(owner, drain)| self.send_routed(&[owner], Payload::Drain(drain)));
    }

    pub(crate) fn handle_digest(&mut self, connection: ConnectionId, map_buckets: &[u32], head_buckets: &[u32]) {
        if !(1..=MAX_BUCKETS).contains(&map_buckets.len()) || head_buckets.len() > MAX_BUCKETS {
            let error = RejectionReason::Malformed.with_detail(format!("a digest has {} buckets", map_buckets.len()));
            return self.reject_from_link(connection, error, &[]);
        }
        let Some(link) = self.links.get_mut(&connection) else { return };
        if link.digest_answered_at.is_some_and(|answered_at| self.now < answered_at + MIN_ANSWER_INTERVAL) {
            return;
        }
        link.digest_answered_at = Some(self.now);
        let requester = link.peer.filter(|peer| !peer.is_joined).map(|peer| peer.id);
        let own_buckets = self.hash_map_buckets(map_buckets.len());
        let (mut entries, mut entry_stamps, mut link_count) = (Vec::new(), Vec::new(), 0);
        for member in self.iter_shared_members() {
            let bucket = get_bucket(member.id, map_buckets.len());
            if requester == Some(member.id) || (map_buckets[bucket] == 0 && link_count < MAX_MESSAGE_LINKS) {
                link_count += member.record.links.len() + 10;
                entries.push(member.to_map_entry(self.now));
            } else if map_buckets[bucket] != own_buckets[bucket] {
                entry_stamps.push((member.id, member.record.sequence, member.is_removed));
            }
        }
        let heads = (!head_buckets.is_empty()).then(|| {
            let own_buckets = self.hash_head_buckets(head_buckets.len());
            let differs = |bucket: usize| head_buckets[bucket] != own_buckets[bucket];
            let members = self.members.iter().filter(|member| member.can_serve());
            members.filter(|member| differs(get_bucket(member.id, head_buckets.len()))).map(Member::to_head).collect()
        });
        let differences = Differences { phase: self.lifecycle.phase, entries, entry_stamps, heads };
        self.send_message(connection, Channel::Control, &Message::Differences(differences));
    }

    pub(crate) fn handle_differences(&mut self, connection: ConnectionId, differences: Differences) {
        let Differences { phase, entries, entry_stamps, heads } = differences;
        self.handle_entries(connection, entries);
        let is_newer = |&(id, sequence, is_removed): &(NodeId, u64, bool)| {
            let is_unchecked_name = id == self.id && !self.lifecycle.is_joined;
            let held = self.members.get(id).map(|member| (member.record.sequence, member.is_removed));
            is_unchecked_name || held.is_none_or(|held| held < (sequence, is_removed))
        };
        let missing: Vec<NodeId> = entry_stamps.into_iter().filter(is_newer).map(|(id, ..)| id).collect();
        let has_checked_name = !missing.contains(&self.id);
        if missing.iter().any(|id| self.members.get(*id).is_none()) {
            self.lifecycle.awaits_entries = true;
        }
        if !missing.is_empty() {
            self.send_message(connection, Channel::Control, &Message::EntryRequest(missing));
        }
        heads.iter().flatten().for_each(|head| self.compare_head(connection, head));
        if heads.is_some() && has_checked_name {
            self.record_map_sync(phase);
        }
    }

    fn compare_head(&mut self, connection: ConnectionId, head: &Head) {
        let Some(member) = self.members.get(head.owner) else { return };
        let (index, replica) = (member.index, &member.replica);
        if replica.epoch.start == head.coverage.epoch && replica.versions == head.coverage.versions {
            if replica.digest != head.digest && index != self.own_index && member.can_serve() {
                self.repair_corruption(index);
            }
        } else if index == self.own_index {
            if let Some(peer) = self.links.get(&connection).and_then(|link| link.peer) {
                self.handle_ahead_peer(peer.id, &head.coverage);
            }
        } else {
            let grace = if member.is_current() { FLOOD_GRACE } else { Duration::ZERO };
            self.request_fetch(index, &head.coverage, grace, Some(connection));
        }
    }

    pub(crate) fn handle_entry_request(&mut self, connection: ConnectionId, ids: &[NodeId]) {
        let mut link_count = 0;
        let members = ids.iter().filter_map(|id| self.members.get(*id)).take_while(|member| {
            link_count += member.record.links.len() + 10;
            link_count < 2 * MAX_MESSAGE_LINKS
        });
        let shared = members.filter(|member| member.id != self.id || self.lifecycle.is_joined);
        let indexes: Vec<_> = shared.map(|member| member.index).collect();
        if !self.admit_work(connection, link_count) {
            return;
        }
        let entries = indexes.into_iter().map(|index| self.members[index].to_map_entry(self.now)).collect();
        self.send_message(connection, Channel::Control, &Message::Entries(entries));
    }

    pub(crate) fn handle_requested_entries(&mut self, connection: ConnectionId, entries: Vec<MapEntry>) {
        self.handle_entries(connection, entries);
        self.lifecycle.awaits_entries = false;
    }

    /// Stores entries from sync, and floods the new ones unless this node is only catching up with its neighbors.
    fn handle_entries(&mut self, connection: ConnectionId, entries: Vec<MapEntry>) {
        for entry in entries {
            let origin = NodeId::from_name(&entry.record.node);
            let notice = self.lifecycle.is_joined.then(|| Notice::Record { origin, entry: entry.clone() });
            match (self.accept_entry(entry), notice) {
                (Ok(true), Some(notice)) => self.flood_notice(&notice, origin, Some(connection)),
                (Ok(_), _) => {}
                (Err(error), _) => self.reject_from_link(connection, error, &[]),
            }
        }
    }
}

/// Sums hashes by bucket. An empty bucket is 0.
fn sum_buckets(bucket_count: usize, hashes: impl Iterator<Item = (NodeId, u64)>) -> Vec<u32> {
    let mut buckets = vec![0u32; bucket_count];
    for (id, hash) in hashes {
        let bucket = &mut buckets[get_bucket(id, bucket_count)];
        *bucket = bucket.wrapping_add(hash as u32);
    }
    buckets
}
