//! The dispatch of what arrives from peers.

use bytes::Bytes;

use super::Node;
use crate::data::compression::count_decompressed_bytes;
use crate::data::label::NodeId;
use crate::durations::MERGE_GRACE;
use crate::event::Event;
use crate::flood::ReceivedNotice;
use crate::identity::dots::DotSet;
use crate::lifecycle::Lifecycle;
use crate::network::{Channel, ConnectionId};
use crate::rejection::InputError;
use crate::state::Class;
use crate::sync::{OwnHeadDiffers, SnapshotQuery};
use crate::timers::{Time, millis};
use crate::wire::{
    ADOPTED_KIND, COMPACT_KIND, Datagram, Differences, Hello, MAX_NOTICE_BYTES, Message, Notice, OwnerHead, PACK_KIND,
    PART_KIND, Payload, Phase, Routed, SPACE_SHORTAGE_KIND, decode_item_origin, split_items, unpack_items,
};

use crate::writer::RecoveryScope;

/// Longest time that an owner's notice can postpone a fetch.
const MAX_BULK_DELAY_MS: u32 = 10_000;

impl Node {
    /// Handles a new inbound or outbound connection.
    pub fn handle_connected(&mut self, now: Time, connection: ConnectionId) {
        self.observe_time(now);
        self.links.open_link(&mut self.env, connection, self.topology.get_dialed_address(connection));
        self.dispatch_events();
    }

    /// Handles the end of a connection or a failed attempt.
    pub fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        self.observe_time(now);
        self.links.remove_link(&mut self.env, connection);
        self.dispatch_events();
    }

    /// Handles a datagram from an authenticated peer.
    pub fn handle_datagram(&mut self, now: Time, connection: ConnectionId, datagram: &[u8]) {
        self.observe_time(now);
        self.env.counters.received_datagram_bytes += datagram.len() as u64;
        match Datagram::decode(datagram) {
            Ok(Datagram::Hello(hello)) => self.handle_hello(connection, &hello),
            Ok(Datagram::Data { sequence, sent_at_ms, is_urgent, items }) => {
                self.handle_data(connection, sequence, sent_at_ms, is_urgent, items)
            }
            Ok(Datagram::Tail { next_sequence }) => self.links.handle_tail(&mut self.env, connection, next_sequence),
            // A link that may deliver no rows must keep no owner alive.
            Ok(Datagram::Heartbeats(_)) if !self.links.has_received_padding(connection) => {}
            Ok(Datagram::Heartbeats(packet)) => self.handle_heartbeats(connection, &packet),
            Ok(Datagram::Nack(sequences)) => self.links.handle_nack(&mut self.env, connection, &sequences),
            Ok(Datagram::VerbatimNack(sequences)) => {
                self.links.handle_verbatim_nack(&mut self.env, connection, &sequences)
            }
            Ok(Datagram::StandbyHello(hello)) => self.links.handle_standby_hello(&mut self.env, connection, &hello),
            Ok(Datagram::Congestion(report)) => self.links.handle_congestion(&mut self.env, connection, report),
            Ok(Datagram::Unknown) => self.env.counters.skipped_inputs += 1,
            Err(error) => self.links.reject_from_link(&mut self.env, connection, error, datagram),
        }
        self.dispatch_events();
    }

    /// Records that the driver is about to call [`Self::advance`] although more input waits.
    pub fn record_unread_input(&mut self) {
        self.links.record_unread_input();
    }

    /// Handles a message from an authenticated peer.
    pub fn handle_message(&mut self, now: Time, connection: ConnectionId, channel: Channel, message: Bytes) {
        self.observe_time(now);
        let is_standby = self.links.get_standby().contains(connection);
        if !self.links.contains(connection) && !is_standby {
            return;
        }
        self.env.counters.received_message_bytes += message.len() as u64;
        if channel == Channel::Bulk && message.first() == Some(&PACK_KIND) {
            if let Some(items) = self.handle_pack(connection, &message, Self::handle_packed_bulk_item) {
                self.flooder.keep_bulk_pack(&message, &items);
            }
        } else if channel == Channel::Bulk {
            self.handle_flooded_item(connection, &message, Class::Bulk);
        } else if self.links.admit_message(&mut self.env, connection) {
            match self.decode_message(connection, channel, &message) {
                Ok(decoded) if is_standby && !matches!(decoded, Message::BulkOffer(_) | Message::BulkRequest(_)) => {}
                Ok(decoded) => self.dispatch_message(connection, channel, decoded),
                Err(error) => {
                    // The channel is reliable, so neither end would repeat a request or reply before a long timeout.
                    self.links.reject_from_link(&mut self.env, connection, error, &message);
                    self.repeat_requests(connection);
                    self.links.send_message(connection, Channel::Control, &Message::MessageRejected);
                }
            }
        }
        self.dispatch_events();
    }

    fn handle_hello(&mut self, connection: ConnectionId, hello: &Hello<'_>) {
        if self.links.contains(connection) && self.links.is_from_copy(&self.env, hello) {
            self.with_topology(crate::topology::Topology::renew_incarnation);
        }
        let confirmation = self.links.handle_hello(&mut self.env, self.detector.get_clock(), connection, hello);
        self.detector.observe_hello(&mut self.env);
        self.dispatch_events();
        if let Some((peer, confirmed_at)) = confirmation {
            self.links.confirm_adjacency(&mut self.env, connection, peer, confirmed_at);
        }
    }

    fn handle_data(&mut self, connection: ConnectionId, sequence: u64, sent_at_ms: u32, is_urgent: bool, items: &[u8]) {
        if !self.links.accept_data(&mut self.env, connection, sequence, sent_at_ms, items.len())
            || !self.links.admit_data(&self.env, connection, sent_at_ms, is_urgent)
        {
            return;
        }
        self.with_flooder(|flooder, cx| flooder.prefetch_items(cx, items));
        for item in split_items(items) {
            match item {
                Ok(item @ [COMPACT_KIND, ..]) => {
                    self.with_flooder(|flooder, cx| flooder.handle_compact_item(cx, connection, sequence, item))
                }
                Ok(item) => match self.links.reassemble_item(&mut self.env, connection, Bytes::copy_from_slice(item)) {
                    Some(item) if item.first() == Some(&PACK_KIND) => {
                        self.handle_pack(connection, &item, Self::handle_live_item);
                    }
                    Some(item) => self.handle_live_item(connection, &item),
                    None => {}
                },
                Err(error) => self.links.reject_from_link(&mut self.env, connection, error.into(), items),
            }
            self.dispatch_events();
        }
    }

    /// Returns the items of a well-formed pack.
    fn handle_pack(
        &mut self,
        connection: ConnectionId,
        pack: &Bytes,
        handle_item: fn(&mut Self, ConnectionId, &Bytes),
    ) -> Option<Bytes> {
        let result = unpack_items(pack).and_then(|items| {
            self.with_flooder(|flooder, cx| flooder.prefetch_items(cx, &items));
            for item in split_items(&items) {
                handle_item(self, connection, &items.slice_ref(item?));
                self.dispatch_events();
            }
            Ok(items)
        });
        result.map_err(|error| self.links.reject_from_link(&mut self.env, connection, error, pack)).ok()
    }

    fn handle_packed_bulk_item(&mut self, connection: ConnectionId, item: &Bytes) {
        // The bulk queues count only the item's size, so it must not keep the whole pack in memory.
        self.handle_flooded_item(connection, &Bytes::copy_from_slice(item), Class::Bulk);
    }

    fn handle_live_item(&mut self, connection: ConnectionId, item: &Bytes) {
        self.handle_flooded_item(connection, item, Class::Live);
    }

    /// Handles a live or bulk item, which may have the prefix for adoption.
    fn handle_flooded_item(&mut self, connection: ConnectionId, item: &Bytes, class: Class) {
        let channel = (class == Class::Bulk).then_some(Channel::Bulk);
        if item.first() != Some(&ADOPTED_KIND) {
            return self.handle_item(connection, item, channel);
        }
        let item = item.slice(1..);
        // As with offers, the catch-up of a start fetches the same rows.
        if item.first() == Some(&PART_KIND) && self.get_state().get_phase() != Phase::Ready {
            return;
        }
        self.handle_item(connection, &item, channel);
        self.with_flooder(|flooder, cx| flooder.adopt_item(cx, &item, class, connection));
    }

    fn handle_item(&mut self, connection: ConnectionId, item: &Bytes, channel: Option<Channel>) {
        if let Some(notice) = self.with_flooder(|flooder, cx| flooder.handle_item(cx, connection, item, channel))
            && let Err(error) = self.handle_notice(connection, item, notice)
        {
            self.links.reject_from_link(&mut self.env, connection, error, item);
        }
    }

    fn handle_notice(
        &mut self,
        connection: ConnectionId,
        item: &Bytes,
        ReceivedNotice { notice, class }: ReceivedNotice,
    ) -> Result<(), InputError> {
        let origin = match notice {
            Notice::Record { origin, entry } => {
                // A record that sync delivered first has been flooded from here already.
                if !self.accept_entry(entry)? {
                    return Ok(());
                }
                self.topology.observe_flooded_record(self.env.now);
                origin
            }
            Notice::WriterCreated { owner, record } => {
                self.topology.admit_notice(self.env.now, owner, item.len())?;
                if let Some(index) = self.topology.get_index(owner).filter(|index| *index != self.env.own_index) {
                    self.replicas.add_writers(&mut self.env, index, std::slice::from_ref(&record));
                    // The replica may lack a writer of its base.
                    let target = record.get_dot().into();
                    self.with_sync(|sync, cx| sync.request_fetch(cx, index, &target, MERGE_GRACE, Some(connection)));
                }
                owner
            }
            Notice::BulkSent { owner, coverage, delay_ms } => {
                self.topology.admit_notice(self.env.now, owner, item.len())?;
                if let Some(index) = self.topology.get_index(owner) {
                    let delay = millis(delay_ms.min(MAX_BULK_DELAY_MS).into());
                    self.with_sync(|sync, cx| sync.expect_bulk(cx, index, &coverage, delay));
                }
                owner
            }
            Notice::Unknown => {
                self.env.counters.skipped_inputs += 1;
                if item.len() > MAX_NOTICE_BYTES {
                    return Ok(());
                }
                let origin = decode_item_origin(item)?;
                self.topology.admit_notice(self.env.now, origin, item.len())?;
                origin
            }
        };
        let origin = self.topology.get_index(origin);
        self.with_flooder(|flooder, cx| flooder.forward_notice(cx, item, class, origin, Some(connection)));
        Ok(())
    }

    /// Decodes an admitted message, and charges the neighbor for it.
    fn decode_message(
        &mut self,
        connection: ConnectionId,
        channel: Channel,
        encoded: &Bytes,
    ) -> Result<Message, InputError> {
        let result = Message::decode(encoded, channel);
        let entry_bytes = result
            .as_ref()
            .map_or((0, 0), |message| self.with_sync(|sync, cx| sync.count_entry_bytes(cx, connection, message)));
        let raw_bytes = count_decompressed_bytes(encoded, channel.get_max_message_bytes());
        self.links.charge_decoding(self.env.now, connection, raw_bytes, entry_bytes);
        result
    }

    fn dispatch_message(&mut self, connection: ConnectionId, channel: Channel, message: Message) {
        match message {
            // A node that waits for its name has no path to any member, so it would report all of them as dead.
            Message::Digest { .. } if self.lifecycle.get_conflicting_address().is_some() => {}
            Message::Digest { .. } if self.is_fenced() => {}
            Message::Differences(differences) if self.is_fenced() => self.offer_rows(connection, differences),
            Message::Digest { map_buckets, head_buckets } => {
                self.with_sync(|sync, cx| sync.handle_digest(cx, connection, &map_buckets, &head_buckets))
            }
            Message::Differences(differences) => self.handle_differences(connection, differences),
            Message::EntryRequest(ids) => self.with_sync(|sync, cx| sync.handle_entry_request(cx, connection, &ids)),
            Message::Entries(entries) => {
                self.handle_entries(connection, entries);
                self.lifecycle.set_awaits_entries(false);
            }
            Message::Notice(item) => self.handle_item(connection, &item, Some(channel)),
            Message::FetchRequests(requests) => {
                if let Some(request) = requests.iter().find(|request| request.owner == self.env.id) {
                    self.observe_own_coverage(&request.missing);
                    if self.get_state().accepts_writes() {
                        self.with_writer(|writer, cx| writer.observe_requested_dots(cx, &request.missing));
                    }
                    self.record_own_row_request();
                }
                self.record_page_requests(connection, &requests);
                self.with_sync(|sync, cx| sync.handle_fetch_requests(cx, connection, requests))
            }
            Message::FetchReplies(replies) => {
                self.with_sync(|sync, cx| sync.handle_fetch_replies(cx, connection, replies))
            }
            Message::RepliesConsumed(byte_count) => {
                self.with_sync(|sync, cx| sync.open_reply_window(cx, connection, byte_count))
            }
            Message::Merged(owners) => {
                if let Some((_, held)) = owners.iter().find(|(owner, _)| *owner == self.env.id)
                    && let Some(peer) = self.links.get(connection).and_then(|link| link.peer)
                {
                    self.handle_ahead_peer(peer.id, held);
                }
                self.with_sync(|sync, cx| sync.handle_merged(cx, connection, &owners))
            }
            Message::HeadRequest { nonce, max_age_ms, owners } => {
                let own_head = self.get_own_head();
                self.with_sync(|sync, cx| {
                    sync.handle_head_request(cx, connection, nonce, max_age_ms, &owners, own_head)
                });
            }
            Message::HeadReplies(replies) => {
                replies.into_iter().for_each(|(owner, nonce, head)| self.handle_head_answer(owner, nonce, head))
            }
            Message::Routed(messages) => {
                messages.into_iter().for_each(|message| self.handle_routed(connection, message))
            }
            // The catch-up of a start fetches the same rows, so the items would be a second copy in memory and on the link.
            Message::BulkOffer(_) if self.get_state().get_phase() != Phase::Ready => {}
            Message::BulkOffer(items) => self.with_flooder(|flooder, cx| flooder.handle_offer(cx, connection, &items)),
            Message::BulkRequest(items) => {
                self.with_flooder(|flooder, cx| flooder.handle_bulk_request(cx, connection, &items))
            }
            Message::Propagation(queries, answers) => {
                self.with_propagation(|propagation, cx| propagation.handle_message(cx, connection, queries, &answers))
            }
            Message::Unknown => self.env.counters.skipped_inputs += 1,
            Message::MessageRejected => self.repeat_requests(connection),
        }
    }

    /// Repeats what a rejected message on `connection` may have asked or answered.
    fn repeat_requests(&mut self, connection: ConnectionId) {
        self.writer.release_recovery_request(self.env.now, connection);
        self.with_sync(|sync, cx| sync.repeat_requests(cx, connection));
    }

    fn handle_differences(&mut self, connection: ConnectionId, differences: Differences) {
        let Differences { phase, entries, entry_stamps, heads, is_name_running } = differences;
        self.handle_entries(connection, entries);
        if is_name_running {
            self.with_lifecycle(Lifecycle::observe_running_namesake);
        }
        let missing = self.with_sync(|sync, cx| sync.request_entries(cx, connection, entry_stamps));
        if missing.includes_unknown_member {
            self.lifecycle.set_awaits_entries(true);
        }
        for head in heads.iter().flatten() {
            let Some(difference) = self.with_sync(|sync, cx| sync.compare_head(cx, connection, head)) else { continue };
            let Some(peer) = self.links.get(connection).and_then(|link| link.peer) else { continue };
            match difference {
                OwnHeadDiffers::Dots => self.handle_ahead_peer(peer.id, &head.coverage),
                OwnHeadDiffers::Rows => self.request_recovery(peer.id, RecoveryScope::AllRows),
                OwnHeadDiffers::Registers => self.request_recovery(peer.id, RecoveryScope::Unseen),
            }
            self.dispatch_events();
        }
        if heads.is_some() && !missing.includes_own_name {
            self.with_lifecycle(|lifecycle, cx| lifecycle.record_map_sync(cx, phase));
        }
    }

    fn handle_routed(&mut self, connection: ConnectionId, message: Routed) {
        if !self.with_sync(|sync, cx| sync.admit_routed(cx, connection, &message)) {
            return;
        }
        if message.destinations.contains(&self.env.id) {
            self.dispatch_payload(message.source, message.payload.clone());
            self.dispatch_events();
        }
        self.with_sync(|sync, cx| sync.relay_routed(cx, message));
    }

    fn dispatch_payload(&mut self, source: NodeId, payload: Payload) {
        if let Some(departure) = self.lifecycle.get_departure_mut() {
            if let Payload::HeadAnswer(_, head) = &payload {
                departure.record_owner_head(source, &head.coverage);
            }
            // All else is for the process that keeps the name.
            if !matches!(payload, Payload::SnapshotQuery(..) | Payload::WriterQuery(..)) {
                return;
            }
            self.record_own_row_request();
        }
        match payload {
            Payload::Extension(SPACE_SHORTAGE_KIND, _) => self.with_writer(|writer, cx| writer.expire_hidden_rows(cx)),
            Payload::Extension(..) => self.env.counters.skipped_inputs += 1,
            Payload::HeadQuery(nonce) => {
                if let Some(head) = self.get_own_head() {
                    self.with_sync(|sync, cx| sync.send_routed(cx, &[source], Payload::HeadAnswer(nonce, head)));
                }
            }
            Payload::HeadAnswer(nonce, head) => self.handle_head_answer(source, nonce, head),
            Payload::Ahead(coverage) => self.handle_ahead_peer(source, &coverage),
            Payload::Quarantined(coverage) => {
                self.with_writer(|writer, cx| writer.handle_quarantine_report(cx, coverage))
            }
            Payload::HolderQuery(incarnation) => {
                let stored_fleet = self.lifecycle.get_stored_fleet(&self.topology, self.env.id, source);
                self.with_sync(|sync, cx| sync.handle_holder_query(cx, source, incarnation, stored_fleet))
            }
            Payload::HolderAnswer { incarnation, held, missing, is_provisional, stored_fleet, removal } => {
                removal.into_iter().for_each(|removal| self.handle_own_removal(&removal));
                if let Some(stored_fleet) = stored_fleet {
                    self.with_lifecycle(|lifecycle, cx| lifecycle.observe_stored_fleet(cx, source, stored_fleet));
                }
                self.handle_holder_answer(source, incarnation, &held, &missing, is_provisional)
            }
            Payload::Withdrawn(rows) => self.with_writer(|writer, cx| writer.handle_withdrawn_rows(cx, *rows)),
            Payload::WriterQuery(owner, writer) => {
                self.with_sync(|sync, cx| sync.handle_writer_query(cx, source, owner, writer))
            }
            Payload::WriterAnswer(owner, records) => {
                if let Some(index) = self.topology.get_index(owner).filter(|index| *index != self.env.own_index) {
                    self.replicas.add_writers(&mut self.env, index, &records);
                }
            }
            Payload::Diverged => self.request_recovery(source, RecoveryScope::AllRows),
            Payload::SnapshotQuery(owner, seen, request) => {
                self.with_sync(|sync, cx| sync.queue_snapshot_query(cx, SnapshotQuery { source, owner, seen, request }))
            }
            Payload::SnapshotAnswer(snapshot) if snapshot.owner == self.env.id => {
                self.with_writer(|writer, cx| writer.handle_recovery_snapshot(cx, source, snapshot))
            }
            Payload::SnapshotAnswer(snapshot) => {
                self.with_sync(|sync, cx| sync.handle_repair_reply(cx, source, &snapshot))
            }
            Payload::SnapshotPage(page) if page.snapshot.owner == self.env.id => {
                self.with_writer(|writer, cx| writer.handle_recovery_page(cx, source, *page))
            }
            // A repair concerns only what both nodes have seen. A fetch delivers the rest.
            Payload::SnapshotPage(_) => {}
            Payload::SurveyQuery(survey, heads) => {
                self.with_sync(|sync, cx| sync.handle_survey_query(cx, source, survey, heads))
            }
            Payload::SurveyAnswer(survey, report) => {
                self.env.events.push_back(Event::SurveyAnswer { survey, node: source, report: *report })
            }
        }
    }

    fn get_own_head(&mut self) -> Option<OwnerHead> {
        self.with_writer(|writer, cx| writer.get_own_head(cx))
    }

    fn handle_head_answer(&mut self, owner: NodeId, nonce: u64, head: OwnerHead) {
        self.with_sync(|sync, cx| sync.handle_head_answer(cx, owner, nonce, head));
    }

    /// Lets a start learn of an earlier process whose link record it has replaced without seeing it.
    fn observe_own_coverage(&mut self, coverage: &DotSet) {
        if self.get_state().get_phase() == Phase::Joining {
            self.with_writer(|writer, cx| writer.observe_coverage(cx, coverage));
        }
    }

    /// Compares this node's own rows with those of `peer`, which has the same dots.
    fn request_recovery(&mut self, peer: NodeId, scope: RecoveryScope) {
        if self.get_state().get_phase() != Phase::Joining {
            self.with_writer(|writer, cx| writer.request_recovery(cx, peer, scope));
        }
    }

    /// Recovers the own rows that `peer` has `held`, unless the start is likely to be refused.
    fn handle_ahead_peer(&mut self, peer: NodeId, held: &DotSet) {
        if self.lifecycle.get_conflicting_address().is_some() {
            // The holder check then asks every member, once the name is free.
            self.with_writer(|writer, cx| writer.observe_coverage(cx, held));
        } else {
            self.with_writer(|writer, cx| writer.handle_ahead_peer(cx, peer, held));
        }
    }

    fn handle_holder_answer(
        &mut self,
        source: NodeId,
        incarnation: u64,
        held: &DotSet,
        missing: &DotSet,
        is_provisional: bool,
    ) {
        if incarnation != self.env.incarnation {
            return;
        }
        let is_fetching = self.with_writer(|writer, cx| writer.observe_coverage(cx, missing));
        self.handle_ahead_peer(source, held);
        if self.with_writer(|writer, cx| writer.observe_coverage(cx, held)) {
            self.sync.record_ahead_holder(source);
        } else {
            self.with_sync(|sync, cx| sync.settle_holder(cx, source, is_fetching || is_provisional));
        }
    }
}
