//! The state of one node, the dispatch of its inputs, and the order of its tasks.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zroute_table::OwnerIndex;

use crate::config::{Config, StartError, Startup};
use crate::counters::Counters;
use crate::data::compression::get_raw_length;
use crate::data::label::{NodeId, parse_label, parse_region};
use crate::data::store::Store;
use crate::encoding::HashSet;
use crate::event::{Event, Rejection};
use crate::flood::Flooding;
use crate::link::{Adjacency, Link, LinkMonitor};
use crate::membership::graph::Graph;
use crate::membership::link_map::{OwnRecordState, RecordInterner};
use crate::membership::member::{Member, Members};
use crate::membership::peering::Peering;
use crate::membership::regions::Regions;
use crate::network::{Channel, ConnectionId, Network};
use crate::owner::Owner;
use crate::rejection::InputError;
use crate::saved_state::SavedState;
use crate::startup::Lifecycle;
use crate::sync::Synchronization;
use crate::timers::{NEVER, Time, Timer, Timers, millis};
use crate::wire::{Datagram, LinkRecord, Message};

/// Bytes of a rejected input that are kept for the quarantine.
const SAMPLE_BYTES: usize = 256;
/// Undelivered events beyond which rejections are only counted.
const MAX_QUEUED_EVENTS: usize = 4096;
/// A neighbor with more unsent control bytes is disconnected. The next connection starts with anti-entropy.
const MAX_CONTROL_BACKLOG_BYTES: usize = 32 << 20;
/// Messages that are only relayed are dropped above this backlog, so that a third node cannot cause a disconnection.
const MAX_RELAY_BACKLOG_BYTES: usize = 16 << 20;

/// A message that waits for [`Node::flush_outbox`].
struct OutgoingMessage {
    connection: ConnectionId,
    channel: Channel,
    encoded: Bytes,
    is_relayed: bool,
}

/// One member of the fleet.
pub struct Node {
    pub(crate) config: Config,
    pub(crate) id: NodeId,
    pub(crate) own_index: OwnerIndex,
    /// The time of the current call.
    pub(crate) now: Time,
    pub(crate) rng: Xoshiro256PlusPlus,
    pub(crate) timers: Timers,
    pub(crate) lifecycle: Lifecycle,
    pub(crate) store: Store,
    pub(crate) members: Members,
    pub(crate) muted: HashSet<NodeId>,
    pub(crate) regions: Regions,
    pub(crate) graph: Graph,
    /// The factor on the interval between updates of `graph`, and the time of the last update.
    pub(crate) topology_backoff: (u32, Time),
    /// Arrival of the last record since that update that withdrew a silent link.
    pub(crate) withdrawal_received_at: Option<Time>,
    /// The start of the oldest suspicion of a routed member, as of the last update of liveness.
    pub(crate) oldest_suspicion_at: Time,
    /// From this time on the node has heard peers for long enough to know who is dead. `NEVER` while it hears none.
    pub(crate) deaths_verified_at: Time,
    /// The members whose [`Visibility::may_lack_rows`](crate::membership::visibility::Visibility) is set.
    pub(crate) incomplete_owner_count: usize,
    pub(crate) refused_members: HashSet<NodeId>,
    pub(crate) saved_state: SavedState,
    pub(crate) own_record: OwnRecordState,
    pub(crate) record_interner: RecordInterner,
    pub(crate) links: BTreeMap<ConnectionId, Link>,
    pub(crate) adjacencies: BTreeMap<NodeId, Adjacency>,
    pub(crate) monitor: LinkMonitor,
    pub(crate) peering: Peering,
    pub(crate) flooding: Flooding,
    pub(crate) sync: Synchronization,
    pub(crate) owner: Owner,
    pub(crate) counters: Counters,
    pub(crate) events: VecDeque<Event>,
    outbox: Vec<OutgoingMessage>,
    pub(crate) closing: Vec<ConnectionId>,
}

impl Node {
    /// Restores the node's own rows. Call [`Self::advance`] next.
    pub fn new(mut config: Config, startup: Startup, now: Time) -> Result<Self, StartError> {
        let report = |field, value: &str, source| StartError::InvalidName { field, value: value.into(), source };
        config.node = parse_label(&config.node).map_err(|error| report("node", &config.node, error))?;
        config.region = parse_region(&config.region).map_err(|error| report("region", &config.region, error))?;
        let Startup { mut table, replay, contacts, unix_time_us, host_time, boot_id, seed } = startup;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let id = NodeId::from_name(&config.node);
        let mut regions = Regions::new(&mut table, &config.region)?;
        let region = regions.add(&mut table, &config.region)?;
        let resumed_index = table.iter_owners().next().map(|owner| owner.index);
        let own_index = resumed_index.map_or_else(|| table.add_owner(&config.node, region), Ok)?;
        let record = LinkRecord {
            node: config.node.clone(),
            region: config.region.clone(),
            address: config.advertise_address,
            incarnation: (unix_time_us / 1000) << 20 | rng.random_range(0..1 << 20),
            sequence: unix_time_us,
            is_established: false,
            drain: Default::default(),
            links: Vec::new(),
        };
        let mut members = Members::default();
        members.insert(Member::new(id, own_index, region, record.into(), None));
        let mut node = Self {
            id,
            own_index,
            now,
            timers: Timers::new(),
            lifecycle: Lifecycle::new(&config, now, replay.is_some(), contacts.as_ref()),
            store: Store::new(table),
            members,
            muted: HashSet::default(),
            regions,
            graph: Graph::default(),
            topology_backoff: (1, now),
            withdrawal_received_at: None,
            oldest_suspicion_at: NEVER,
            deaths_verified_at: NEVER,
            incomplete_owner_count: 0,
            refused_members: HashSet::default(),
            saved_state: SavedState::new(now, host_time, boot_id),
            own_record: OwnRecordState::default(),
            record_interner: Box::new(Arc::new),
            links: BTreeMap::new(),
            adjacencies: BTreeMap::new(),
            monitor: LinkMonitor::new(id),
            peering: Peering::new(contacts.unwrap_or_default()),
            flooding: Flooding::default(),
            sync: Synchronization::new(rng.random_range(0..1 << 40)),
            owner: Owner::new(boot_id, unix_time_us),
            counters: Counters::default(),
            events: VecDeque::new(),
            outbox: Vec::new(),
            closing: Vec::new(),
            config,
            rng,
        };
        node.restore_state(replay.unwrap_or_default())?;
        node.save_state();
        for timer in [Timer::Hello, Timer::Topology, Timer::Peering, Timer::Startup, Timer::AntiEntropy] {
            node.timers.schedule(timer, now);
        }
        Ok(node)
    }

    /// Handles a datagram from an authenticated peer.
    pub fn handle_datagram(&mut self, now: Time, connection: ConnectionId, datagram: &[u8]) {
        self.observe_time(now);
        self.counters.received_datagram_bytes += datagram.len() as u64;
        match Datagram::decode(datagram) {
            Ok(Datagram::Hello(hello)) => self.handle_hello(connection, &hello),
            Ok(Datagram::Data { sequence, items }) => self.handle_data(connection, sequence, items),
            Ok(Datagram::Tail { next_sequence }) => self.handle_tail(connection, next_sequence),
            Ok(Datagram::Nack(sequences)) => self.handle_nack(connection, &sequences),
            Err(error) => self.reject_from_link(connection, error, datagram),
        }
    }

    /// Handles a message from an authenticated peer.
    pub fn handle_message(&mut self, now: Time, connection: ConnectionId, channel: Channel, message: Bytes) {
        self.observe_time(now);
        if !self.links.contains_key(&connection) {
            return;
        }
        self.counters.received_message_bytes += message.len() as u64;
        if channel == Channel::Bulk {
            return self.handle_item(connection, message, Some(channel));
        }
        if !self.admit_message(connection) {
            return;
        }
        match self.decode_message(connection, channel, &message) {
            Ok(Message::Digest { map_buckets, head_buckets }) => {
                self.handle_digest(connection, &map_buckets, &head_buckets)
            }
            Ok(Message::Differences(differences)) => self.handle_differences(connection, differences),
            Ok(Message::EntryRequest(ids)) => self.handle_entry_request(connection, &ids),
            Ok(Message::Entries(entries)) => self.handle_requested_entries(connection, entries),
            Ok(Message::Notice(item)) => self.handle_item(connection, item, Some(channel)),
            Ok(Message::FetchRequests(requests)) => self.handle_fetch_requests(connection, requests),
            Ok(Message::FetchReplies(replies)) => self.handle_fetch_replies(connection, replies),
            Ok(Message::RepliesConsumed(byte_count)) => self.open_reply_window(connection, byte_count),
            Ok(Message::Merged(owners)) => self.handle_merged(connection, &owners),
            Ok(Message::HeadRequest { nonce, max_age_ms, owners }) => {
                self.handle_head_request(connection, nonce, max_age_ms, &owners)
            }
            Ok(Message::HeadReplies(replies)) => {
                replies.into_iter().for_each(|(owner, nonce, head)| self.handle_head_answer(owner, nonce, head))
            }
            Ok(Message::Routed(messages)) => self.handle_routed(connection, messages),
            Ok(Message::BulkOffer(items)) => self.handle_offer(connection, &items),
            Ok(Message::BulkRequest(items)) => self.handle_bulk_request(connection, &items),
            Ok(Message::MessageRejected) => self.repeat_requests(connection),
            Err(error) => {
                // The channel is reliable, so neither end would repeat a request or reply before a long timeout.
                self.reject_from_link(connection, error, &message);
                self.repeat_requests(connection);
                self.send_message(connection, Channel::Control, &Message::MessageRejected);
            }
        }
    }

    /// Runs the timers that are due, sends, and does one bounded slice of bulk work.
    ///
    /// Returns the time of the next call, unless input comes first. If that is not after `now`, the driver delivers
    /// any waiting input without sleeping and calls again.
    pub fn advance(&mut self, now: Time, network: &mut dyn Network) -> Time {
        self.observe_time(now);
        if self.lifecycle.is_fenced {
            return now + millis(1000);
        }
        // Forwarding comes first, since every node below this one waits for it.
        self.flush_live_items(network);
        self.apply_live_transactions();
        self.run_link_timers(network);
        self.run_if_due(Timer::OwnRecord, Self::issue_own_record);
        self.run_if_due(Timer::Topology, Self::update_topology);
        self.run_if_due(Timer::Liveness, Self::update_liveness);
        self.run_if_due(Timer::Peering, |node| node.update_peering(network));
        self.run_if_due(Timer::Startup, Self::advance_startup);
        self.run_if_due(Timer::Contacts, Self::save_contacts);
        self.run_if_due(Timer::HeadQueries, Self::send_head_queries);
        self.run_if_due(Timer::AntiEntropy, Self::start_anti_entropy);
        self.run_if_due(Timer::Fetch, Self::send_fetch_requests);
        self.run_if_due(Timer::Quarantines, Self::report_quarantines);
        self.run_if_due(Timer::Surveys, Self::answer_surveys);
        self.run_if_due(Timer::Validation, Self::validate_next_slice);
        self.run_if_due(Timer::Bulk, |node| node.send_bulk_transactions(network));
        self.run_if_due(Timer::BulkOffers, Self::send_offers);
        self.run_if_due(Timer::BulkRequests, Self::request_offered_items);
        self.run_if_due(Timer::BulkExpiry, Self::remove_expired_bulk_items);
        self.run_if_due(Timer::Staged, Self::apply_staged_slice);
        self.run_if_due(Timer::Merge, Self::merge_next_slice);
        self.run_if_due(Timer::Serve, |node| node.serve_fetch_requests(network));
        self.run_if_due(Timer::Owner, Self::advance_owner);
        self.run_if_due(Timer::Messages, Self::send_batched_messages);
        self.flush_live_items(network);
        self.flush_outbox(network);
        self.save_state();
        let has_maintenance = self.store.table.run_maintenance();
        self.timers.get_next_deadline().min(if has_maintenance { now } else { NEVER })
    }

    /// Returns the next output. The driver takes all of them after each [`Self::advance`].
    pub fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Repeats what a rejected message on `connection` may have asked or answered.
    fn repeat_requests(&mut self, connection: ConnectionId) {
        self.release_fetches(connection);
        self.repeat_head_queries();
        self.open_reply_window(connection, u64::MAX);
    }

    fn run_if_due(&mut self, timer: Timer, task: impl FnOnce(&mut Self)) {
        if self.timers.take_due(timer, self.now) {
            task(self);
        }
    }

    pub(crate) fn observe_time(&mut self, now: Time) {
        let gap = now.saturating_sub(self.now);
        self.now += gap;
        self.monitor.observe_gap(self.now, gap);
        self.observe_startup_gap(gap);
    }

    /// Queues a message on `channel`, or on the sync channel if it is too large for `channel`.
    pub(crate) fn send_message(&mut self, connection: ConnectionId, channel: Channel, message: &Message) {
        let encoded = message.encode();
        let length = get_raw_length(&encoded).unwrap_or(0).max(encoded.len());
        let channel = if length <= channel.get_max_message_bytes() { channel } else { Channel::Sync };
        let is_relayed = matches!(message, Message::Routed(_) | Message::HeadReplies(_));
        self.outbox.push(OutgoingMessage { connection, channel, encoded, is_relayed });
    }

    fn flush_outbox(&mut self, network: &mut dyn Network) {
        for OutgoingMessage { connection, channel, encoded, is_relayed } in std::mem::take(&mut self.outbox) {
            let backlog_bytes = network.get_queued_bytes(connection, channel);
            if is_relayed && backlog_bytes > MAX_RELAY_BACKLOG_BYTES {
                continue;
            }
            if channel == Channel::Control && backlog_bytes > MAX_CONTROL_BACKLOG_BYTES {
                self.close_link(connection);
            } else {
                network.send_message(connection, channel, encoded);
            }
        }
        self.closing.drain(..).for_each(|connection| network.close(connection));
    }

    /// Quarantines input that is the fault of the neighbor or of the path.
    pub(crate) fn reject_from_link(&mut self, connection: ConnectionId, error: InputError, input: &[u8]) {
        let source = self.links.get(&connection).and_then(|link| link.peer.as_ref()).map(|peer| peer.id);
        self.reject(source, error, input);
    }

    pub(crate) fn reject(&mut self, source: Option<NodeId>, error: InputError, input: &[u8]) {
        self.counters.rejected_inputs += 1;
        if self.events.len() >= MAX_QUEUED_EVENTS || !self.admit_rejection(source, error.reason) {
            return;
        }
        let source = match source.map(|id| self.members.get(id).ok_or(id)) {
            Some(Ok(member)) => member.record.node.clone(),
            Some(Err(id)) => format!("peer {id:?}"),
            None => "unidentified peer".into(),
        };
        let sample = input[..input.len().min(SAMPLE_BYTES)].to_vec();
        self.events.push_back(Event::Rejected(Rejection {
            reason: error.reason,
            detail: error.detail,
            source,
            sample,
        }));
    }

    pub(crate) fn get_own_member(&self) -> &Member {
        &self.members[self.own_index]
    }

    /// Returns `interval` scaled by a random factor from 0.75 to 1.25.
    pub(crate) fn add_jitter(&mut self, interval: Time) -> Time {
        interval.mul_f32(self.rng.random_range(0.75..1.25))
    }
}
