use bytes::Bytes;

use super::{Context, Flooder};
use crate::data::transaction::Transaction;
use crate::fixture::{Fixture, RecordingNetwork, create_changes, create_transaction};
use crate::network::ConnectionId;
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
            flooder.handle_item(&mut Context { env, links, topology, replicas }, ConnectionId(1), item, None).is_none()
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
