//! [`Handover`]: a fenced process gives its own rows to the process that keeps the node name, and only then exits.
//!
//! It may be the only holder of acknowledged writes. So it leaves the fleet, connects to one member under an id of its
//! own, and serves the other process's recovery like any peer.
//!
//! A process that has never accepted writes exits at once. Its data directory may be from anywhere, even another cluster.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use crate::data::label::NodeId;
use crate::data::page::{PageReply, PageRequest};
use crate::durations::SILENCE_TIMEOUT;
use crate::encoding::hash_pair;
use crate::environment::Environment;
use crate::event::Event;
use crate::identity::dots::DotSet;
use crate::network::{Channel, ConnectionId, Network};
use crate::replicas::ReplicaStore;
use crate::timers::{NEVER, Time, millis};
use crate::wire::{Datagram, Hello, Message, OwnerHead, Padding, Payload, Phase, Routed};

const OFFER_INTERVAL: Duration = millis(100);
/// The process exits after this much run time without a request for its rows.
const PROGRESS_TIMEOUT: Duration = millis(10_000);

#[derive(Debug)]
struct Relay {
    connection: ConnectionId,
    is_connected: bool,
    dialed_at: Time,
    /// The time of the dial, or of the last message from the other process.
    heard_at: Time,
    /// `sent_at_us` and the arrival of a hello that has no reply yet.
    unanswered_hello: Option<(u64, Time)>,
}

#[derive(Debug)]
pub(crate) struct Handover {
    /// The address of the process that keeps the name.
    survivor_address: SocketAddr,
    /// Peers route messages for the node's own id to that process.
    id: NodeId,
    /// The addresses to dial in turn.
    addresses: VecDeque<SocketAddr>,
    relay: Option<Relay>,
    unused_connections: BTreeSet<ConnectionId>,
    next_offer_at: Time,
    request: Option<(DotSet, PageRequest)>,
    /// The run time of the fence, or of the last request.
    progressed_at: Duration,
    /// There is nothing to offer, or the other process has confirmed an offer. A fenced writer acknowledges nothing, so
    /// every offer covers all acknowledged writes.
    is_complete: bool,
    has_ended: bool,
}

impl Handover {
    /// `links` has each connection of the node, with its neighbor's address if that is known.
    pub(crate) fn new(
        env: &Environment,
        phase: Phase,
        run_time: Duration,
        survivor_address: SocketAddr,
        links: Vec<(ConnectionId, Option<SocketAddr>)>,
    ) -> Self {
        let addresses = [survivor_address].into_iter().chain(links.iter().filter_map(|(_, address)| *address));
        Self {
            survivor_address,
            id: NodeId(hash_pair(env.id.0, env.incarnation)),
            addresses: addresses.collect(),
            relay: None,
            unused_connections: links.iter().map(|(connection, _)| *connection).collect(),
            next_offer_at: env.now,
            request: None,
            progressed_at: run_time,
            is_complete: phase != Phase::Ready,
            has_ended: false,
        }
    }

    /// Returns the relay if it has `connection`. Any other connection is closed.
    fn select_relay(&mut self, connection: ConnectionId) -> Option<&mut Relay> {
        let relay = self.relay.as_mut().filter(|relay| relay.connection == connection);
        self.unused_connections.extend(relay.is_none().then_some(connection));
        relay
    }

    pub(crate) fn handle_connected(&mut self, connection: ConnectionId) {
        if let Some(relay) = self.select_relay(connection) {
            relay.is_connected = true;
        }
    }

    pub(crate) fn handle_closed(&mut self, connection: ConnectionId) {
        self.unused_connections.remove(&connection);
        self.relay.take_if(|relay| relay.connection == connection);
    }

    pub(crate) fn handle_datagram(&mut self, now: Time, connection: ConnectionId, datagram: &[u8]) {
        if let Some(relay) = self.select_relay(connection)
            && let Ok(Datagram::Hello(hello)) = Datagram::decode(datagram)
        {
            relay.unanswered_hello = Some((hello.sent_at_us, now));
        }
    }

    pub(crate) fn handle_message(
        &mut self,
        env: &Environment,
        connection: ConnectionId,
        channel: Channel,
        bytes: &Bytes,
    ) {
        if self.select_relay(connection).is_none() {
            return;
        }
        let Ok(Message::Routed(messages)) = Message::decode(bytes, channel) else { return };
        let id = self.id;
        for message in
            messages.into_iter().filter(|message| message.source == env.id && message.destinations[..] == [id])
        {
            match message.payload {
                Payload::SnapshotQuery(_, seen, request) => self.request = Some((seen, request)),
                Payload::HandoverAnswer { is_complete } => self.is_complete |= is_complete,
                _ => continue,
            }
            self.relay.iter_mut().for_each(|relay| relay.heard_at = env.now);
        }
    }

    /// Sends what is due, or emits [`Event::Fenced`]. Returns the time of the next call.
    pub(crate) fn advance(
        &mut self,
        env: &mut Environment,
        run_time: Duration,
        replicas: &ReplicaStore,
        network: &mut dyn Network,
    ) -> Time {
        let (now, member) = (env.now, &replicas[env.own_index]);
        let head = OwnerHead {
            coverage: member.replica.get_seen().clone(),
            writer: member.replica.history.get_lineage().get_last_writer(),
            boot_id: replicas.get_process_stamp().boot_id,
        };
        if self.has_ended || self.is_complete || run_time >= self.progressed_at + PROGRESS_TIMEOUT {
            self.emit_exit(env);
            return NEVER;
        }
        let silent_relay = self.relay.take_if(|relay| now >= relay.heard_at + SILENCE_TIMEOUT);
        self.unused_connections.extend(silent_relay.map(|relay| relay.connection));
        std::mem::take(&mut self.unused_connections).into_iter().for_each(|connection| network.close(connection));
        let is_offer_due = now >= self.next_offer_at;
        if is_offer_due {
            self.next_offer_at = now + OFFER_INTERVAL;
            if self.relay.is_none() {
                let connection = network.connect(self.addresses[0]);
                self.addresses.rotate_left(1);
                self.relay = Some(Relay {
                    connection,
                    is_connected: false,
                    dialed_at: now,
                    heard_at: now,
                    unanswered_hello: None,
                });
            }
        }
        let Some(relay) = self.relay.as_mut().filter(|relay| relay.is_connected) else { return self.next_offer_at };
        if let Some(hello) = relay.unanswered_hello.take_if(|_| is_offer_due) {
            network.send_datagram(relay.connection, &encode_hello(env, self.id, relay, hello));
        }
        let mut send_payload = |channel, payload| {
            let routed = Routed { source: self.id, destinations: [env.id][..].into(), hop_count: 0, payload };
            network.send_message(relay.connection, channel, Message::Routed(vec![routed]).encode());
        };
        // A large transaction that is durable is still being applied.
        if !member.is_partly_applied() {
            if is_offer_due {
                send_payload(Channel::Control, Payload::Handover(head));
            }
            if let Some((seen, request)) = self.request.take() {
                send_payload(Channel::Sync, build_reply(env, replicas, &seen, &request));
                self.progressed_at = run_time;
            }
        }
        self.next_offer_at
    }

    fn emit_exit(&mut self, env: &mut Environment) {
        if !std::mem::replace(&mut self.has_ended, true) {
            let (node, address) = (&env.config.node, self.survivor_address);
            let mut message = format!("another live agent has the node name {node:?}, at {address}");
            if !self.is_complete {
                message += "; it has not confirmed that it has this agent's writes";
            }
            env.events.push_back(Event::Fenced(message));
        }
    }
}

/// Returns the reply to a hello, which keeps the link open. It is that of a node that has not joined.
fn encode_hello(env: &Environment, id: NodeId, relay: &Relay, (sent_at_us, received_at): (u64, Time)) -> Vec<u8> {
    let get_age_us = |time: Time| (env.now - time).as_micros() as u64;
    Datagram::Hello(Hello {
        id,
        region: &env.config.region,
        incarnation: env.incarnation,
        nonce: 0,
        sent_at_us: get_age_us(relay.dialed_at),
        echo_us: Some(sent_at_us.saturating_add(get_age_us(received_at))),
        root: (id, env.incarnation),
        next_sequence: 0,
        subscription_ms: None,
        needs_bulk: false,
        is_forwarding: false,
        is_joined: false,
        needs_link: true,
        needs_reply: false,
        needs_redundancy: false,
        lacks_members: false,
        load: Default::default(),
        padding: Padding { is_requested: false, is_present: true },
    })
    .encode()
}

fn build_reply(env: &Environment, replicas: &ReplicaStore, seen: &DotSet, request: &PageRequest) -> Payload {
    let (replica, store) = (&replicas[env.own_index].replica, replicas.get_store());
    let max_bytes = env.config.page_limits.max_page_bytes.min(request.max_bytes as usize);
    match replica.build_page(store, seen, &seen.union(&request.skipped), max_bytes) {
        PageReply::Page(mut page) => {
            page.retry_offset_ms = request.retry_offset_ms;
            Payload::SnapshotPage(page)
        }
        PageReply::Last(snapshot) => Payload::SnapshotAnswer(snapshot),
    }
}
