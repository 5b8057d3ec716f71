use std::net::SocketAddr;

use bytes::Bytes;

use super::{Context, Flooder};
use crate::data::transaction::Transaction;
use crate::fixture::{Fixture, RecordingNetwork, create_changes, create_transaction};
use crate::limits::PART_BYTES;
use crate::network::{Channel, ConnectionId, Network};
use crate::replicas::ReplicaEvent;
use crate::timers::millis;

/// Passes `items` to a flooder on link 1. Returns the components, and the links of the datagrams that follow.
fn receive_items(items: &[&Bytes]) -> (Fixture, Vec<ConnectionId>) {
    let (mut fixture, mut flooder, mut network) = (Fixture::new(), Flooder::default(), RecordingNetwork::default());
    fixture.add_peer();
    let region = fixture.env.config.region.clone();
    fixture.connect_neighbor_in_region("peer", &region, ConnectionId(1));
    fixture.connect_neighbor_in_region("other", &region, ConnectionId(2));
    let Fixture { env, links, topology, replicas, .. } = &mut fixture;
    for item in items {
        assert!(
            flooder
                .handle_item(&mut Context::new(env, links, topology, replicas), ConnectionId(1), item, None)
                .is_none()
        );
        env.now += millis(100);
        links.flush_live_items(env, &mut network);
    }
    (fixture, network.datagrams.into_iter().map(|(connection, _)| connection).collect())
}

#[test]
fn transaction_is_forwarded_once_and_not_to_its_source() {
    let Transaction { header, changes } = create_transaction(0);
    let (mut fixture, connections) = receive_items(&[&header.encode(&changes); 2]);
    assert_eq!((connections, fixture.env.counters.duplicate_items), (vec![ConnectionId(2)], 1));
    assert!(fixture.replicas.prepare_live());
}

#[test]
fn invalid_transaction_is_quarantined_and_not_forwarded() {
    let (mut fixture, connections) =
        receive_items(&[&create_transaction(0).header.encode(&create_changes("not a label").encoded)]);
    assert_eq!((connections, fixture.replicas.poll_event()), (Vec::new(), Some(ReplicaEvent::Quarantined)));
    assert!(!fixture.replicas.prepare_live());
}

/// A transport whose queue has room for `capacity` further messages.
struct CongestedNetwork {
    capacity: usize,
}

impl Network for CongestedNetwork {
    fn connect(&mut self, _: SocketAddr) -> ConnectionId {
        unreachable!("the flooder does not dial")
    }
    fn close(&mut self, _: ConnectionId) {}
    fn send_datagram(&mut self, _: ConnectionId, _: &[u8]) {}
    fn send_message(&mut self, _: ConnectionId, _: Channel, _: Bytes) {
        self.capacity -= 1;
    }
    fn get_queued_bytes(&self, _: ConnectionId, _: Channel) -> usize {
        if self.capacity == 0 { usize::MAX } else { 0 }
    }
    fn flush(&mut self) {}
}

/// Queues 20 parts on one link, of which the transport takes `capacities`, 50 ms apart. Returns whether the slices are
/// spaced after each step.
fn list_spaced_steps(is_in_region: bool, capacities: &[usize]) -> Vec<bool> {
    let (mut fixture, mut flooder) = (Fixture::new(), Flooder::default());
    fixture.add_peer();
    let region = if is_in_region { fixture.env.config.region.clone() } else { "far".into() };
    fixture.connect_neighbor_in_region("peer", &region, ConnectionId(1));
    let part = Bytes::from(vec![0; PART_BYTES]);
    assert!((0..20).all(|_| flooder.bulk_queues.entry(ConnectionId(1)).or_default().push(None, &part, 0)));
    let Fixture { env, links, topology, replicas, .. } = &mut fixture;
    let run_step = |&capacity: &usize| {
        env.now += millis(50);
        let network = &mut CongestedNetwork { capacity };
        flooder.send_bulk_transactions(&mut Context::new(env, links, topology, replicas), network);
        !flooder.get_slice_interval(env.now).is_zero()
    };
    capacities.iter().map(run_step).collect()
}

#[test]
fn slices_are_spaced_only_while_a_recent_backlog_in_the_region_moves() {
    assert_eq!(list_spaced_steps(true, &[1, 1, 0, 0, 1, 20]), [false, true, true, false, true, false]);
    assert_eq!(list_spaced_steps(true, &[1; 17])[13..], [true, true, false, false]);
    assert_eq!(list_spaced_steps(false, &[1, 1]), [false, false]);
}
