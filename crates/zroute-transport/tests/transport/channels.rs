use std::time::Duration;

use bytes::Bytes;
use zroute_network::{Channel, Network};
use zroute_transport::{CloseReason, TransportEvent};

use crate::fixture::{Fixture, Node, create_message};

#[test]
fn messages_arrive_whole_and_in_order_in_both_directions_at_20_percent_loss() {
    let mut fixture = Fixture::new(&[0, 1]);
    fixture.set_rtt(Duration::from_millis(10));
    let (client, server) = fixture.connect(0, 1);
    fixture.controller.set_cross_region_loss(0.2);
    let lengths = [0, 1, 1190, 0, 700_000, 3, 65_536];
    let expected = Channel::ALL.map(|channel| lengths.map(|length| (channel, create_message(length)))).concat();
    for (channel, message) in &expected {
        fixture.nodes[0].transport.send_message(client, *channel, message.clone());
        fixture.nodes[1].transport.send_message(server, *channel, message.clone());
    }
    fixture.wait_until(|nodes| nodes.iter().all(|node| node.messages.len() == expected.len()));
    for node in &mut fixture.nodes {
        node.messages.sort_by_key(|message| message.0);
        assert!(node.messages == expected);
    }
}

#[test]
fn message_larger_than_the_window_arrives_and_leaves_no_buffer() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    let message = create_message(30 << 20);
    fixture.nodes[0].transport.send_message(connection, Channel::Bulk, message.clone());
    fixture.wait_until(|nodes| !nodes[1].messages.is_empty());
    fixture.wait_until_idle(&[0, 1]);
    assert!(fixture.nodes[1].messages[0].1 == message && message.is_unique());
    assert_eq!(fixture.nodes[0].transport.get_statistics().queued_bytes, 0);
    assert_eq!(fixture.nodes[1].transport.get_statistics().partial_bytes, 0);
}

#[test]
fn channels_are_sent_in_strict_priority() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    for channel in Channel::ALL.into_iter().rev() {
        fixture.nodes[0].transport.send_message(connection, channel, create_message(3 << 20));
    }
    let get_queues =
        |transport: &dyn Network| Channel::ALL.map(|channel| transport.get_queued_bytes(connection, channel));
    let full_bytes = get_queues(&fixture.nodes[0].transport)[0];
    fixture.wait_until(|nodes| {
        let queues = get_queues(&nodes[0].transport);
        assert!(queues.windows(2).all(|pair| pair[0] == 0 || pair[1] == full_bytes), "queued bytes: {queues:?}");
        nodes[1].messages.len() == 3
    });
}

#[test]
fn poll_returns_between_expensive_control_messages() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    let expected: Vec<_> = (0..100).map(create_message).collect();
    for message in &expected {
        fixture.nodes[0].transport.send_message(connection, Channel::Control, message.clone());
    }
    let mut messages = Vec::new();
    while messages.len() < expected.len() {
        fixture.nodes[0].poll(Duration::from_millis(1));
        let previous_count = messages.len();
        let mut handle_event = |event: TransportEvent<'_>| {
            let TransportEvent::Message(.., message) = event else { panic!("the event is not a message") };
            messages.push(message);
            std::thread::sleep(Duration::from_millis(5));
        };
        fixture.nodes[1].transport.poll(Duration::ZERO, &mut handle_event).unwrap();
        assert!(
            messages.len() <= previous_count + 1,
            "one poll delivered {} messages",
            messages.len() - previous_count
        );
    }
    assert_eq!(messages, expected);
}

/// QUIC closes a connection whose unread data has more than 1,024 chunks, and a slow handler leaves data unread.
#[test]
fn backlog_behind_expensive_control_messages_survives_20_percent_loss() {
    const EXPENSIVE_MESSAGE_COUNT: usize = 400;
    let mut fixture = Fixture::new(&[0, 1]);
    fixture.set_rtt(Duration::from_millis(10));
    let (connection, _) = fixture.connect(0, 1);
    fixture.controller.set_cross_region_loss(0.2);
    let expected: Vec<_> = (0..5000).map(|_| (Channel::Control, create_message(1000))).collect();
    for (channel, message) in &expected {
        fixture.nodes[0].transport.send_message(connection, *channel, message.clone());
    }
    while fixture.nodes[1].messages.len() < EXPENSIVE_MESSAGE_COUNT {
        fixture.nodes[0].poll(Duration::from_millis(2));
        let Node { transport, messages, .. } = &mut fixture.nodes[1];
        let mut handle_event = |event: TransportEvent<'_>| {
            let TransportEvent::Message(_, channel, message) = event else { panic!("the event is not a message") };
            messages.push((channel, message));
            std::thread::sleep(Duration::from_millis(5));
        };
        transport.poll(Duration::ZERO, &mut handle_event).unwrap();
    }
    fixture.wait_until(|nodes| nodes[1].messages.len() == expected.len());
    assert!(fixture.nodes[1].messages == expected);
}

#[test]
fn poll_returns_when_a_queue_drains() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    fixture.nodes[0].transport.send_message(connection, Channel::Sync, create_message(20_000));
    fixture.nodes[0].poll(Duration::MAX);
    assert_eq!(fixture.nodes[0].transport.get_queued_bytes(connection, Channel::Sync), 0);
}

#[test]
fn oversized_message_closes_the_connection() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    let message = Bytes::from(vec![0; Channel::Control.get_max_message_bytes() + 1]);
    fixture.nodes[0].transport.send_message(connection, Channel::Control, message);
    fixture.wait_until(|nodes| nodes.iter().all(|node| node.get_close_reasons() == [CloseReason::TooLarge]));
}

#[test]
fn overfull_queue_closes_the_connection() {
    let mut fixture = Fixture::new(&[0, 0]);
    let (connection, _) = fixture.connect(0, 1);
    let message = create_message(1 << 20);
    for _ in 0..70 {
        fixture.nodes[0].transport.send_message(connection, Channel::Control, message.clone());
    }
    fixture.wait_until(|nodes| nodes.iter().all(|node| node.get_close_reasons() == [CloseReason::Overloaded]));
    assert!(message.is_unique());
}

#[test]
fn partial_message_limit_closes_only_the_largest_holder() {
    let mut fixture = Fixture::new(&[0, 0]);
    fixture.add_node(0, |config| config.max_partial_bytes = 2 << 20);
    let (large_connection, _) = fixture.connect(0, 2);
    let (small_connection, _) = fixture.connect(1, 2);
    fixture.nodes[0].transport.send_message(large_connection, Channel::Bulk, create_message(10 << 20));
    fixture.nodes[1].transport.send_message(small_connection, Channel::Bulk, create_message(900_000));
    fixture.wait_until(|nodes| nodes[2].messages.len() == 1 && !nodes[0].closures.is_empty());
    assert_eq!(fixture.nodes[0].get_close_reasons(), [CloseReason::Overloaded]);
    let statistics = fixture.nodes[2].transport.get_statistics();
    assert_eq!((statistics.connection_count, statistics.partial_bytes), (1, 0));
}
