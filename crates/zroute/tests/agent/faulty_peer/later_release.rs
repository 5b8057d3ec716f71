//! A mixed fleet: three agents, and a member that sends what a later release may.

use std::net::SocketAddr;

use bytes::Bytes;
use zroute_proto::wire::{FIRST_UNKNOWN_KIND, Message, NOTICE_KIND, Payload, Routed};
use zroute_proto::{Channel, ConnectionId, MAX_DATAGRAM_BYTES, Network, NodeId, PROTOCOL_VERSION};
use zroute_table::State;
use zroute_transport::Transport;

use super::fleet::Fleet;
use super::inputs::seal_bytes;
use super::peer::NAME;
use super::{LARGE_TABLE_ROWS, wait_for_peer_routes, write_peer_rows};
use crate::harness::{create_row, wait_until};

const NEW_FIELD: &[u8] = b"\x01\x03new";
const NEW_VARIANT: u32 = 1000;
const CHECKSUM_BYTES: usize = 8;

/// Appends a field to each datagram that has space for it, and to each control and sync message.
pub(super) struct ExtendingNetwork<'a>(pub(super) &'a mut Transport);

impl Network for ExtendingNetwork<'_> {
    fn connect(&mut self, address: SocketAddr) -> ConnectionId {
        self.0.connect(address)
    }

    fn close(&mut self, connection: ConnectionId) {
        self.0.close(connection);
    }

    fn send_datagram(&mut self, connection: ConnectionId, datagram: &[u8]) {
        let extended = seal_bytes(&[&datagram[..datagram.len() - CHECKSUM_BYTES], NEW_FIELD].concat());
        self.0.send_datagram(connection, if extended.len() <= MAX_DATAGRAM_BYTES { &extended } else { datagram });
    }

    fn send_message(&mut self, connection: ConnectionId, channel: Channel, mut message: Bytes) {
        if channel != Channel::Bulk {
            let uncompressed = postcard::to_stdvec(&(0u8, Message::decode(&message, channel).unwrap())).unwrap();
            message = seal_bytes(&[&uncompressed, NEW_FIELD].concat());
        }
        self.0.send_message(connection, channel, message);
    }

    fn get_queued_bytes(&self, connection: ConnectionId, channel: Channel) -> usize {
        self.0.get_queued_bytes(connection, channel)
    }

    fn flush(&mut self) {
        self.0.flush();
    }
}

fn seal_value(value: &impl serde::Serialize) -> Bytes {
    seal_bytes(&postcard::to_stdvec(value).unwrap())
}

#[tokio::test]
async fn member_of_a_later_release_replicates_with_agents_that_skip_and_relay_what_they_do_not_know() {
    let mut fleet = Fleet::start(LARGE_TABLE_ROWS).await;
    fleet.peer.run(|peer| peer.adds_fields = true).await;
    assert_eq!(fleet.peer.run(|peer| peer.get_protocol_version()).await, Some(PROTOCOL_VERSION));

    let (origin, payload) = (NodeId::from_name(NAME), Payload::Extension(NEW_VARIANT, NEW_FIELD.into()));
    let destinations = ["nrt-1", "nrt-2", "nrt-3"].map(NodeId::from_name)[..].into();
    let create_notice = |kind: u8| Message::Notice(seal_value(&(kind, NEW_VARIANT, origin, NEW_FIELD))).encode();
    for input in [
        (Some(Channel::Control), seal_value(&(0u8, NEW_VARIANT, NEW_FIELD))),
        (Some(Channel::Control), create_notice(NOTICE_KIND)),
        (Some(Channel::Control), create_notice(FIRST_UNKNOWN_KIND)),
        (
            Some(Channel::Control),
            Message::Routed(vec![Routed { source: origin, destinations, hop_count: 0, payload }]).encode(),
        ),
    ] {
        fleet.peer.send_input(input).await;
    }
    // Only the first agent gets the input from the peer, so the others count what it has relayed.
    for (agent, expected) in fleet.agents.iter().zip([4.0, 3.0, 3.0]) {
        wait_until("the agent has skipped the unknown input", async || {
            agent.get_metric("zroute_skipped_inputs_total").await == expected
        })
        .await;
    }

    write_peer_rows(&fleet, vec!["later".into()], State::Running).await;
    wait_for_peer_routes(&fleet, &["later"]).await;
    let client = &fleet.agents[2].client;
    let version = client.put_instance(&create_row("earlier", "web")).await.unwrap();
    let propagation = client.wait_for_propagation(Some(version), zroute_client::MAX_WAIT_TIMEOUT, 0).await.unwrap();
    assert!(propagation.complete && propagation.applied_count == 4, "{propagation:?}");
    fleet.check_propagation().await;
    for agent in fleet.finish().await {
        assert_eq!(agent.client.get_quarantine().await.unwrap().entries, []);
    }
}
