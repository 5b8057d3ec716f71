//! Periodic comparison of the link map and the version vector with a neighbor.
//!
//! A round transfers no rows. It only names what the neighbor has, and a fetch follows if flooding has not
//! delivered that shortly afterwards, so changes in flight cost nothing.

use std::time::Duration;

use rand::RngExt;
use rand::seq::IndexedRandom;
use zroute_table::MAX_OWNERS;

use super::{Context, Synchronizer};
use crate::data::label::NodeId;
use crate::durations::FLOOD_GRACE;
use crate::encoding::hash_pair;
use crate::link::Link;
use crate::network::{Channel, ConnectionId};
use crate::rejection::RejectionReason;
use crate::replicas::{Confirmation, OwnerState, RESTORED_SEQUENCE};
use crate::state::LifecycleState;
use crate::timers::{Timer, millis};
use crate::topology::Member;
use crate::wire::{Differences, Head, Message, Payload, Phase, Removal};

const ROUND_INTERVAL: Duration = millis(2000);
/// Interval while the node joins or its table is frozen, and the least interval when loss asks for an early round.
const FAST_ROUND_INTERVAL: Duration = millis(400);
/// A reply can list every member, so in a large fleet that interval is this long for each member.
const FAST_ROUND_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(125);
/// The same once the node has its link map. A node that is behind differs in every bucket, and has no time to spare.
const CATCH_UP_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(600);
/// A neighbor's digests are answered at most this often.
const MIN_ANSWER_INTERVAL: Duration = millis(20);
/// A joining node repeats a digest on the same link only after this time, since each answer can be the whole link map.
const MAP_TIMEOUT: Duration = millis(60_000);
const MEMBERS_PER_BUCKET: usize = 8;
const MAX_BUCKETS: usize = (MAX_OWNERS / MEMBERS_PER_BUCKET).next_power_of_two();
/// Entries per message, which keeps it far below the control channel's limit.
const MAX_MESSAGE_LINKS: usize = 100_000;

fn get_fast_round_interval(cx: &Context<'_>) -> Duration {
    let is_joining = cx.state.get_map_phase() == Phase::Joining;
    let interval_per_member = if is_joining { FAST_ROUND_INTERVAL_PER_MEMBER } else { CATCH_UP_INTERVAL_PER_MEMBER };
    (interval_per_member * cx.topology.count_members() as u32).clamp(FAST_ROUND_INTERVAL, ROUND_INTERVAL)
}

fn get_bucket(id: NodeId, bucket_count: usize) -> usize {
    id.0 as usize % bucket_count
}

fn hash_head(member: &OwnerState) -> u64 {
    let seed = member.id.0 ^ member.replica.digest ^ u64::from(member.replica.history.hash_registers());
    hash_pair(member.replica.get_seen().compute_hash(), seed)
}

/// How a neighbor's replica of this node's own rows differs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OwnHeadDiffers {
    Dots,
    /// The rows, or possibly the tombstones of a forked history.
    Rows,
    Registers,
}

/// What [`Synchronizer::request_entries`] has found missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct MissingEntries {
    pub includes_own_name: bool,
    pub includes_unknown_member: bool,
}

impl Synchronizer {
    /// Iterates over the members whose entries this node shares.
    fn iter_shared_members<'a>(&self, cx: &'a Context<'_>) -> impl Iterator<Item = &'a Member> {
        cx.topology.iter_members().filter(|member| match cx.detector.get_dead_time(cx.env.now, member.index) {
            // A joining node asks for the whole map, as if it had restored no member.
            Some(_) if member.sequence == RESTORED_SEQUENCE && !cx.state.is_joined() => false,
            Some(dead_for) => dead_for < cx.env.config.retention,
            None => member.id != cx.env.id || cx.state.is_joined(),
        })
    }

    fn hash_map_buckets(&self, cx: &Context<'_>, bucket_count: usize) -> Vec<u32> {
        let hash_entry = |member: &Member| {
            let hash = hash_pair(member.id.0, member.sequence);
            member.removal.as_ref().map_or(hash, |removal| hash_pair(hash, removal.compute_hash()))
        };
        sum_buckets(bucket_count, self.iter_shared_members(cx).map(|member| (member.id, hash_entry(member))))
    }

    fn hash_head_buckets(&self, cx: &Context<'_>, bucket_count: usize) -> Vec<u32> {
        let members = cx.replicas.iter().filter(|member| member.can_serve());
        sum_buckets(bucket_count, members.map(|member| (member.id, hash_head(member))))
    }

    pub(crate) fn send_digest(&mut self, cx: &mut Context<'_>, connection: ConnectionId, includes_heads: bool) {
        let is_peer_joined = cx.links.get(connection).and_then(|link| link.peer).is_some_and(|peer| peer.is_joined);
        if let Some(session) = self.sessions.get_mut(&connection) {
            // A member answers every digest that is not too soon after its last answer, and the channel is reliable.
            let is_answered = is_peer_joined
                && session.differences_received_at.is_none_or(|time| cx.env.now >= time + MIN_ANSWER_INTERVAL);
            session.digest_sent_at = is_answered.then_some(cx.env.now);
        }
        let bucket_count = (cx.topology.count_members() / MEMBERS_PER_BUCKET).next_power_of_two().min(MAX_BUCKETS);
        let head_buckets = match cx.state {
            _ if !includes_heads => Vec::new(),
            // An owner that an answer omits may be equal there or missing. An empty bucket asks for all heads.
            LifecycleState::Departing => vec![0],
            _ => self.hash_head_buckets(cx, bucket_count),
        };
        let message = Message::Digest { map_buckets: self.hash_map_buckets(cx, bucket_count), head_buckets };
        cx.links.send_message(connection, Channel::Control, &message);
    }

    /// Compares with a neighbor whose link has just started to work.
    ///
    /// After a heal every hub gains many links at once, so those compare only the link map. A starting node asks one
    /// neighbor at a time, because each would send it the whole map.
    pub(crate) fn sync_new_link(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        let is_in_region = cx.links.get(connection).is_some_and(Link::is_in_region);
        if cx.state.is_joined() {
            self.send_digest(cx, connection, is_in_region && cx.state.get_phase() == Phase::Ready);
            if !is_in_region {
                self.offer_regional_owners(cx, connection);
            }
        } else if cx.links.list_working_links(|_| true).len() == 1 {
            self.send_digest(cx, connection, true);
            cx.env.timers.cancel(Timer::AntiEntropy);
            cx.env.timers.schedule(Timer::AntiEntropy, cx.env.now + get_fast_round_interval(cx));
        }
    }

    /// Returns whether the region behind `link` relies on this one for `member`'s changes, and this node is current with them.
    pub(super) fn is_regional_source(cx: &Context<'_>, link: &Link, member: &OwnerState) -> bool {
        let segment = cx.topology.get_graph().get_known_segment(member.index);
        cx.state.is_fresh()
            && (member.region == cx.replicas[cx.env.own_index].region || link.role.relays_segment(segment))
            && member.is_monotonic
            && member.can_serve()
    }

    /// Tells a neighbor in another region what this region's owners have committed, since a link that this one replaces
    /// may have lost their last changes. A neighbor that was dead or is starting asks the live owners themselves.
    pub(crate) fn offer_regional_owners(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        let Some(link) = cx.links.get(connection) else { return };
        let peer = link.peer.and_then(|peer| cx.get_owner(peer.id));
        let is_peer_current = peer.is_some_and(|peer| peer.confirmation == Confirmation::Confirmed);
        // After a heal, old records of the other side can make a dead owner look alive. It is unconfirmed even then.
        let is_offered = |member: &&OwnerState| {
            Self::is_regional_source(cx, link, member)
                && (is_peer_current || member.confirmation != Confirmation::Confirmed)
        };
        let members = cx.replicas.iter().filter(is_offered);
        let owners: Vec<_> = members.map(|member| (member.id, member.replica.get_seen().clone())).collect();
        if !owners.is_empty() {
            cx.links.send_message(connection, Channel::Control, &Message::Merged(owners));
        }
    }

    /// Tells a neighbor to fetch the owners whose transactions its congested link has shed.
    pub(super) fn offer_shed_owners(cx: &mut Context<'_>, connection: ConnectionId) {
        let ids = cx.links.take_shed_owners(connection);
        cx.env.counters.shed_owners += ids.len() as u64;
        let members = ids.into_iter().filter_map(|id| cx.get_owner(id));
        let owners = members.map(|member| (member.id, member.replica.get_seen().clone())).collect();
        cx.links.send_message(connection, Channel::Control, &Message::Merged(owners));
    }

    /// Tells a neighbor of the changes that it may have lost with the link for which this node now relays.
    ///
    /// A node that is catching up reports each of its merges anyway.
    pub(crate) fn start_relay(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        if !self.is_catching_up(cx.topology.count_members()) {
            self.offer_regional_owners(cx, connection);
        }
        self.request_anti_entropy(cx, connection);
    }

    pub(super) fn request_anti_entropy(&mut self, cx: &mut Context<'_>, connection: ConnectionId) {
        self.preferred_link = Some(connection);
        cx.env.timers.schedule_throttled(Timer::AntiEntropy, get_fast_round_interval(cx));
    }

    pub(crate) fn start_anti_entropy(&mut self, cx: &mut Context<'_>) {
        let interval = cx.env.add_jitter(if cx.state.get_map_phase() == Phase::Joining || cx.replicas.is_frozen() {
            get_fast_round_interval(cx)
        } else {
            ROUND_INTERVAL
        });
        cx.env.timers.schedule(Timer::AntiEntropy, cx.env.now + interval);
        cx.replicas.update_capacity();
        self.expire_reverse_paths(cx);
        self.expire_head_requests(cx);
        self.page_cache.remove_expired_pages(cx.env.now);
        for (owner, rows) in cx.replicas.find_lost_withdrawals(cx.env) {
            self.send_routed(cx, &[owner], Payload::Withdrawn(Box::new(rows)));
        }
        self.offer_own_versions(cx);
        // News comes from above or from another region, whose only link can end at any node in a partial cut. Most rounds
        // go there, and the rest to any neighbor in the region.
        let is_upstream = |link: &Link| !link.is_in_region() || (!cx.topology.is_hub() && link.replay_from.is_some());
        let mut candidates = cx.links.list_working_links(is_upstream);
        if candidates.is_empty() || cx.env.rng.random_ratio(1, 3) {
            candidates = cx.links.list_working_links(Link::is_in_region);
        }
        if candidates.is_empty() || cx.state.get_map_phase() == Phase::Joining {
            candidates = cx.links.list_working_links(|_| true);
        }
        if cx.state.get_map_phase() == Phase::Joining {
            // Only an established neighbor can end the wait for a whole link map.
            let is_established = |id| cx.get_owner(id).is_some_and(|member| member.is_established);
            let established = cx.links.list_working_links(|link| link.peer.is_some_and(|peer| is_established(peer.id)));
            if !established.is_empty() {
                (candidates, self.preferred_link) = (established, None);
            }
        }
        let preferred = self.preferred_link.take().filter(|connection| cx.links.is_link_working(*connection));
        let connection = preferred.or_else(|| candidates.choose(&mut cx.env.rng).copied());
        if let Some(connection) = connection.filter(|connection| !self.is_awaiting_map(cx, *connection)) {
            self.send_digest(cx, connection, true);
        }
        if cx.state.get_phase() == Phase::Ready {
            self.check_dispute(cx);
        }
    }

    /// Returns whether this node is joining, and the answer to its last digest is still on its way on `connection`.
    fn is_awaiting_map(&self, cx: &Context<'_>, connection: ConnectionId) -> bool {
        let sent_at = self.sessions.get(&connection).and_then(|session| session.digest_sent_at);
        cx.state.get_map_phase() == Phase::Joining && sent_at.is_some_and(|time| cx.env.now < time + MAP_TIMEOUT)
    }

    /// Tells the parent what this node had committed a round ago. A parent rarely compares with a given child, so a last
    /// transaction that was lost on its way up would otherwise stay here for a minute.
    fn offer_own_versions(&mut self, cx: &mut Context<'_>) {
        let member = &cx.replicas[cx.env.own_index];
        let current = member.can_serve().then(|| member.replica.get_seen().clone());
        let [offered, previous] = std::mem::take(&mut self.own_coverages);
        if previous != offered
            && let (Some(coverage), Some(&parent)) = (previous.clone(), cx.links.get_uplinks().first())
        {
            cx.links.send_message(parent, Channel::Control, &Message::Merged(vec![(cx.env.id, coverage)]));
        }
        self.own_coverages = [previous, current];
    }

    pub(crate) fn handle_digest(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        map_buckets: &[u32],
        head_buckets: &[u32],
    ) {
        if !(1..=MAX_BUCKETS).contains(&map_buckets.len()) || head_buckets.len() > MAX_BUCKETS {
            let error = RejectionReason::Malformed.with_detail(format!("a digest has {} buckets", map_buckets.len()));
            return cx.links.reject_from_link(cx.env, connection, error, &[]);
        }
        let Some(session) = self.sessions.get_mut(&connection) else { return };
        if session.digest_answered_at.is_some_and(|answered_at| cx.env.now < answered_at + MIN_ANSWER_INTERVAL) {
            return;
        }
        session.digest_answered_at = Some(cx.env.now);
        let requester = cx.links[connection].peer.filter(|peer| !peer.is_joined).map(|peer| peer.id);
        let own_buckets = self.hash_map_buckets(cx, map_buckets.len());
        let (mut entries, mut entry_stamps, mut link_count) = (Vec::new(), Vec::new(), 0);
        for member in self.iter_shared_members(cx) {
            let bucket = get_bucket(member.id, map_buckets.len());
            if requester == Some(member.id) || (map_buckets[bucket] == 0 && link_count < MAX_MESSAGE_LINKS) {
                link_count += member.record.links.len() + 10;
                let mut entry = cx.create_map_entry(member.index);
                if let Some(death) = entry.death.as_mut().filter(|_| requester == Some(member.id)) {
                    // A starting node counts each member as dead until it has a path to it.
                    death.is_unverified |= cx.state.get_phase() != Phase::Ready;
                }
                entries.push(entry);
            } else if map_buckets[bucket] != own_buckets[bucket] {
                entry_stamps.push((member.id, member.sequence, member.removal.clone()));
            }
        }
        // A process under a removed name needs the removal also after the retention period, when it is not shared.
        let has_expired = |index| cx.detector.get_dead_time(cx.env.now, index) >= Some(cx.env.config.retention);
        let predecessor = requester.and_then(|id| cx.topology.get_member(id));
        let marker = predecessor.filter(|member| member.is_removed() && has_expired(member.index));
        entries.extend(marker.map(|member| cx.create_map_entry(member.index)));
        entries.extend(requester.and_then(|id| cx.topology.find_unlisted_removal(id)));
        let heads = (!head_buckets.is_empty()).then(|| {
            let own_buckets = self.hash_head_buckets(cx, head_buckets.len());
            let differs = |bucket: usize| head_buckets[bucket] != own_buckets[bucket];
            let members = cx.replicas.iter().filter(|member| member.can_serve());
            members
                .filter(|member| requester == Some(member.id) || differs(get_bucket(member.id, head_buckets.len())))
                .map(OwnerState::to_head)
                .collect()
        });
        // This host may have been suspended before the link opened, so an earlier heartbeat can have any age.
        let is_name_running = predecessor
            .zip(cx.links.get(connection))
            .is_some_and(|(member, link)| cx.detector.has_current_heartbeat(cx.env.now, member.index, link.opened_at));
        let differences =
            Differences { phase: cx.state.get_map_phase(), entries, entry_stamps, heads, is_name_running };
        cx.links.send_message(connection, Channel::Control, &Message::Differences(differences));
    }

    /// Asks a neighbor for the entries whose stamps in its [`Differences`] are later than this node's.
    pub(crate) fn request_entries(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        entry_stamps: Vec<(NodeId, u64, Option<Removal>)>,
    ) -> MissingEntries {
        if let Some(session) = self.sessions.get_mut(&connection) {
            (session.digest_sent_at, session.differences_received_at) = (None, Some(cx.env.now));
        }
        let is_newer = |&(id, sequence, ref removal): &(NodeId, u64, Option<Removal>)| {
            let is_unchecked_name = id == cx.env.id && !cx.state.is_joined();
            let Some(member) = cx.topology.get_member(id) else { return true };
            // The neighbor lists only members within their retention period, so it knows a later time of death.
            let has_expired = cx.detector.get_dead_time(cx.env.now, member.index) >= Some(cx.env.config.retention);
            is_unchecked_name
                || member.sequence < sequence
                || member.lacks_removal(removal.as_ref())
                || (has_expired && !member.is_removed())
        };
        let missing: Vec<NodeId> = entry_stamps.into_iter().filter(is_newer).map(|(id, ..)| id).collect();
        let includes_own_name = missing.contains(&cx.env.id);
        let includes_unknown_member = missing.iter().any(|id| cx.topology.get_index(*id).is_none());
        if !missing.is_empty() {
            cx.links.send_message(connection, Channel::Control, &Message::EntryRequest(missing));
        }
        MissingEntries { includes_own_name, includes_unknown_member }
    }

    pub(crate) fn compare_head(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        head: &Head,
    ) -> Option<OwnHeadDiffers> {
        let member = cx.get_owner(head.owner)?;
        let (index, replica) = (member.index, &member.replica);
        if *replica.get_seen() == head.coverage {
            let has_other_rows = replica.digest != head.digest;
            if (has_other_rows || replica.history.hash_registers() != head.register_hash)
                && member.can_serve()
                && !member.is_partly_applied()
            {
                if index == cx.env.own_index {
                    let compares_rows = has_other_rows || replica.history.get_lineage().is_forked();
                    return Some(if compares_rows { OwnHeadDiffers::Rows } else { OwnHeadDiffers::Registers });
                }
                self.start_repair(cx, index, cx.links.get(connection)?.peer?.id, has_other_rows);
            }
        } else if index == cx.env.own_index {
            return Some(OwnHeadDiffers::Dots);
        } else {
            let grace = if member.is_current() { FLOOD_GRACE } else { Duration::ZERO };
            self.request_fetch(cx, index, &head.coverage, grace, Some(connection));
        }
        None
    }

    pub(crate) fn handle_entry_request(&mut self, cx: &mut Context<'_>, connection: ConnectionId, ids: &[NodeId]) {
        let mut link_count = 0;
        let members = ids.iter().filter_map(|id| cx.topology.get_member(*id)).take_while(|member| {
            link_count += member.record.links.len() + 10;
            link_count < 2 * MAX_MESSAGE_LINKS
        });
        let shared = members.filter(|member| member.id != cx.env.id || cx.state.is_joined());
        let indexes: Vec<_> = shared.map(|member| member.index).collect();
        if !cx.links.admit_work(cx.env, connection, link_count) {
            return;
        }
        let entries = indexes.into_iter().map(|index| cx.create_map_entry(index)).collect();
        cx.links.send_message(connection, Channel::Control, &Message::Entries(entries));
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
