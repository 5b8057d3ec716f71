//! These tests count packets. The benchmark measures the times.

use std::time::Duration;

use zroute_network::{Channel, Network};

use crate::fixture::{Fixture, create_message};

/// Sends one message on each of `connection_count` connections through a 100 Mbit/s cap.
fn transfer_through_cap(channel: Channel, connection_count: usize, message_bytes: usize) -> Fixture {
    let mut fixture = Fixture::new(&[0, 1]);
    fixture.set_rtt(Duration::from_millis(80));
    let connections: Vec<_> = (0..connection_count).map(|_| fixture.dial(0, 1)).collect();
    fixture.wait_until(|nodes| nodes.iter().all(|node| node.connections.len() == connection_count));
    fixture.wait_until_idle(&[0, 1]);
    fixture.controller.set_egress_cap(0, Some(100_000_000));
    let message = create_message(message_bytes);
    for connection in connections {
        fixture.nodes[0].transport.send_message(connection, channel, message.clone());
    }
    fixture.wait_until(|nodes| nodes[1].messages.len() == connection_count);
    assert!(fixture.nodes[1].messages.iter().all(|received| received.1 == message));
    fixture
}

#[test]
fn simultaneous_sync_transfers_do_not_overflow_a_shared_queue() {
    let fixture = transfer_through_cap(Channel::Sync, 34, 600_000);
    assert_eq!(fixture.controller.get_counters().queue_drops, 0);
}

#[test]
fn bulk_backs_off_under_a_cap() {
    let (connection_count, message_bytes) = (8, 2_500_000);
    let fixture = transfer_through_cap(Channel::Bulk, connection_count, message_bytes);
    // Without a back-off, each byte would be sent about 8 times.
    let sent_bytes = fixture.nodes[0].transport.get_statistics().sent_bytes as usize;
    assert!(sent_bytes < 3 * connection_count * message_bytes, "sent_bytes is {sent_bytes}");
}

#[test]
fn transfer_resumes_after_a_cut() {
    let mut fixture = Fixture::new(&[0, 1]);
    fixture.set_rtt(Duration::from_millis(20));
    let (connection, _) = fixture.connect(0, 1);
    let message = create_message(3 << 20);
    fixture.controller.set_region_cut(0, 1, true);
    fixture.nodes[0].transport.send_message(connection, Channel::Sync, message.clone());
    fixture.nodes[0].poll(Duration::from_millis(500));
    assert!(fixture.nodes[0].transport.get_queued_bytes(connection, Channel::Sync) > 1 << 20);
    fixture.controller.set_region_cut(0, 1, false);
    fixture.wait_until(|nodes| nodes[1].messages == [(Channel::Sync, message.clone())]);
}
