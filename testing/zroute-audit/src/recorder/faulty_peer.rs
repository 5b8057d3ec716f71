//! A member that holds the cluster key, follows the protocol, and also sends invalid transactions to one neighbor.
//!
//! It uses the protocol's library only to produce input. The verdict comes from the agents' public interfaces.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result};
use zroute_proto::{
    Change, Channel, Config, ConnectionId, Content, Event as PeerEvent, Network, NodeId, Startup, TransactionHeader,
    Write, WriteId,
};
use zroute_table::{State, Writer};
use zroute_transport::{ClusterKeys, Transport, TransportConfig, TransportEvent};

use super::node::Node;
use crate::faults::FaultKind;
use crate::history::Event;
use crate::plan::{SECOND, Time};

/// The peer's name and region.
pub(super) const NAME: &str = "faulty";

/// Returns the next transaction of `peer`. Only its last change is invalid, by a weight of 0.
fn encode_invalid_transaction(peer: &zroute_proto::Node, change_count: u32) -> Result<bytes::Bytes> {
    let mut changes = Vec::new();
    for index in 1..=change_count {
        let (address, weight) = (([10, 0, 0, 1], 80).into(), u16::from(index < change_count));
        let content = Content { app: NAME, address, state: State::Running as u8, weight, metadata: &[], health: &[] };
        Change::new(&format!("i{index}"), Some(content)).encode(&mut changes);
    }
    let own = peer.get_member(NodeId::from_name(NAME)).context("the faulty peer is not its own member")?;
    let last = own.versions.iter_ranges().max_by_key(|range| range.end).context("the faulty peer has no writer")?;
    let (writer, first_version) = (last.writer, last.end);
    Ok(TransactionHeader {
        owner: own.id,
        writer,
        first_version,
        change_count,
        commit_time_ms: 0,
        replaces_route: false,
        actor: None,
    }
    .encode(&changes))
}

fn create_first_write() -> Write {
    Write::Mute { node: "absent".to_owned(), is_muted: true }
}

fn create_peer(seed: &Node) -> Result<(zroute_proto::Node, Transport)> {
    let seed_address = seed.get_agent().gossip_address;
    let bind_address = zroute_fleet::get_bind_address(SocketAddr::new(seed_address.ip(), 0));
    let keys = ClusterKeys::parse(&seed.host.plan.cluster_key)?;
    let transport = Transport::bind(TransportConfig::new(bind_address, keys, zroute_proto::PROTOCOL_VERSION))?;
    let address = SocketAddr::new(seed_address.ip(), transport.get_local_address().port());
    let startup = Startup {
        table: Writer::create_anonymous()?,
        replay: None,
        contacts: None,
        unix_time_us: SystemTime::UNIX_EPOCH.elapsed()?.as_micros().try_into()?,
        host_time: Default::default(),
        boot_id: 0,
        seed: seed.host.plan.settings.seed,
    };
    let config = Config { seeds: vec![seed_address], ..Config::new(NAME, NAME, address) };
    Ok((zroute_proto::Node::new(config, startup, Duration::ZERO)?, transport))
}

/// Joins through `seed`, and sends a small or a large invalid transaction every 2 s until `end`.
fn run_peer(seed: &Node, end: Time) -> Result<()> {
    let (mut peer, mut transport) = create_peer(seed)?;
    let (start_time, nodes) = (Instant::now(), &seed.host.fleet.get_layout().nodes);
    let mut connections: Vec<ConnectionId> = Vec::new();
    let (mut due_time, mut change_counts) = (seed.get_time() + 3 * SECOND, [3, 50_000]);
    while seed.get_time() < end {
        peer.advance(start_time.elapsed(), &mut transport);
        while let Some(event) = peer.poll_event() {
            match event {
                PeerEvent::WriteLog { .. } => peer.handle_log_result(start_time.elapsed(), Ok(())),
                // A node has a writer only after its first write. This one changes no row.
                PeerEvent::Ready => peer.submit_write(start_time.elapsed(), WriteId(0), create_first_write()),
                _ => {}
            }
        }
        let mut handle_event = |event: TransportEvent<'_>| match (event, start_time.elapsed()) {
            (TransportEvent::Connected(connection), now) => {
                connections.push(connection);
                peer.handle_connected(now, connection);
            }
            (TransportEvent::Closed { connection, .. }, now) => {
                connections.retain(|other| *other != connection);
                peer.handle_closed(now, connection);
            }
            (TransportEvent::Datagram(connection, bytes), now) => peer.handle_datagram(now, connection, bytes),
            (TransportEvent::Message(connection, channel, bytes), now) => {
                peer.handle_message(now, connection, channel, bytes);
            }
        };
        transport.poll(Duration::from_millis(1), &mut handle_event)?;
        if (due_time..end - SECOND).contains(&seed.get_time())
            && peer.is_fresh()
            && peer.get_status().writer_count > 0
            && let Some(&connection) = connections.first()
            && let Some(target) =
                nodes.iter().position(|it| Some(it.address) == transport.get_remote_address(connection))
        {
            transport.send_message(connection, Channel::Bulk, encode_invalid_transaction(&peer, change_counts[0])?);
            seed.record(Event::InvalidTransactionSent { target: target.try_into()? });
            change_counts.reverse();
            due_time = seed.get_time() + 2 * SECOND;
        }
    }
    Ok(())
}

/// Runs the plan's faulty peers that join through `node`. It returns only with an error.
pub(super) fn follow_faults(node: &Node) -> Result<()> {
    for fault in node.list_faults().filter(|fault| fault.kind == FaultKind::FaultyPeer) {
        node.host.clock.block_until(fault.start);
        run_peer(node, fault.end).context("the faulty peer failed")?;
    }
    node.host.clock.block_until(Time::MAX / 2);
    Ok(())
}

/// Records how many of the peer's transactions `node` has rejected, after each of the plan's faulty peers.
pub(super) async fn record_rejections(node: Arc<Node>) {
    for fault in node.host.plan.faults.iter().filter(|fault| fault.kind == FaultKind::FaultyPeer) {
        node.host.clock.sleep_until(fault.end + SECOND).await;
        if let Ok(quarantine) = node.client.get_quarantine().await {
            let count = quarantine.entries.iter().filter(|entry| entry.source == NAME).map(|entry| entry.count).sum();
            let is_report = |line: &str| line.contains("uarantine") && line.contains(NAME);
            let is_logged = std::fs::read_to_string(node.get_log_path()).is_ok_and(|log| log.lines().any(is_report));
            node.record(Event::PeerRejections { count, is_logged });
        }
    }
}
