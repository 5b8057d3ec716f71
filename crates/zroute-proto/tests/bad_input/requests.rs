//! The limits on the work and the queues that a neighbor's requests cause.

use bytes::Bytes;
use zroute_proto::wire::{FetchReply, FetchRequest, Head, Message, Payload, Routed};
use zroute_proto::{Channel, ConnectionId, DotSet, NodeId, PageRequest};

use crate::fixture::{FAULTY, Fixture, HEALTHY, NAMES, NODE, create_entry, create_transaction, get_id};
use crate::inputs::{create_coverage, create_ids, create_snapshot, create_upserts, replace_seen_dots};

/// Returns 16,000 ranges, which take 512 KB in memory and about 110 KB in a message, compressed or not.
fn create_fragmented_coverage(seed: u64) -> DotSet {
    let get_offset = |index: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), seed) >> 27;
    create_coverage((1..=16_000).map(|index| (index << 38) + get_offset(index)))
}

/// Returns the heap bytes that `action` leaves allocated.
fn measure_retained_bytes(action: impl FnOnce()) -> i64 {
    allocation_counter::measure(action).bytes_current
}

fn count_sent_messages(fixture: &mut Fixture, receiver: usize, predicate: fn(&Message) -> bool) -> usize {
    fixture.run_for(0);
    fixture.take_sent_messages().iter().filter(|(peer, message)| *peer == receiver && predicate(message)).count()
}

#[test]
fn repeated_snapshot_queries_get_few_answers_and_another_neighbor_gets_its_own() {
    let mut fixture = Fixture::start();
    fixture.write_rows(&create_ids("i", 20_000));
    let query = Payload::SnapshotQuery(
        get_id(NODE),
        fixture.node.get_member(get_id(NODE)).unwrap().versions.clone(),
        PageRequest::default(),
    );
    let is_answer = |message: &Message| matches!(message, Message::Routed(routed) if matches!(routed[0].payload, Payload::SnapshotAnswer(..)));
    fixture.send_routed(FAULTY, NODE, query.clone(), 2000);
    assert!((1..=100).contains(&count_sent_messages(&mut fixture, FAULTY, is_answer)));
    fixture.send_routed(HEALTHY, NODE, query, 1);
    assert_eq!(count_sent_messages(&mut fixture, HEALTHY, is_answer), 1);
}

#[test]
fn repeated_entry_requests_get_few_answers() {
    let mut fixture = Fixture::start();
    fixture.send_message(FAULTY, &Message::Entries(vec![create_entry(NAMES[FAULTY], 2, (0..2000).map(NodeId))]));
    (0..300).for_each(|_| fixture.send_message(FAULTY, &Message::EntryRequest(vec![get_id(FAULTY); 90])));
    assert!(
        (1..=50).contains(&count_sent_messages(&mut fixture, FAULTY, |message| matches!(message, Message::Entries(_))))
    );
}

#[test]
fn repeated_unrequested_snapshots_cause_few_merges() {
    let mut fixture = Fixture::start();
    fixture.send_bytes(FAULTY, Channel::Bulk, create_transaction(FAULTY, 0, &create_upserts(&create_ids("i", 20_000))));
    fixture.run_for(0);
    let create_reply = |index: u64| {
        let snapshot =
            replace_seen_dots(create_snapshot(get_id(FAULTY), 0, &[]), create_coverage(20_000..20_001 + index));
        (snapshot.owner, FetchReply::Snapshot(Box::new(snapshot)))
    };
    fixture.send_message(FAULTY, &Message::FetchReplies((0..2000).map(create_reply).collect()));
    let merge_count = fixture.count_seen_changes(FAULTY) - 20_000;
    assert!((1..=300).contains(&merge_count), "{merge_count} snapshots were merged");
}

#[test]
fn repeated_subscriptions_get_few_replays() {
    let (mut fixture, ids) = (Fixture::start(), create_ids("i", 1));
    (0..4000)
        .for_each(|offset| fixture.send_item(HEALTHY, &create_transaction(HEALTHY, offset, &create_upserts(&ids))));
    let allocations =
        allocation_counter::measure(|| (0..4000).for_each(|index| fixture.send_hello(FAULTY, index % 2 == 1)));
    assert!(allocations.bytes_total < 100 << 20, "allocated {}", allocations.bytes_total);
}

#[test]
fn endless_messages_close_only_their_link() {
    let mut fixture = Fixture::start();
    (0..200_000).for_each(|_| fixture.send_bytes(FAULTY, Channel::Control, Bytes::new()));
    fixture.run_for(0);
    assert_eq!(fixture.network.closed, [FAULTY]);
    assert!(fixture.network.messages.len() < 30_000);
}

#[test]
fn endless_highly_compressed_messages_are_not_decoded_even_after_a_reconnection() {
    let mut fixture = Fixture::start();
    let message = Message::EntryRequest(vec![NodeId(0); 500_000]).encode();
    let allocations = allocation_counter::measure(|| {
        for _ in 0..100 {
            fixture.node.handle_connected(fixture.now, ConnectionId(FAULTY as u64));
            fixture.send_hello(FAULTY, true);
            fixture.send_bytes(FAULTY, Channel::Control, message.clone());
        }
    });
    assert!(allocations.bytes_total < 200 << 20, "allocated {}", allocations.bytes_total);
    fixture.send_bytes(HEALTHY, Channel::Control, message);
    fixture.run_for(0);
    assert!(fixture.network.closed.contains(&FAULTY) && !fixture.network.closed.contains(&HEALTHY));
}

#[test]
fn requested_snapshots_are_not_limited() {
    let (mut fixture, ids) = (Fixture::start(), create_ids("i", 20_000));
    let metadata = postcard::to_stdvec(&[("key", "x".repeat(1000))][..]).unwrap();
    let mut changes = create_upserts(&ids);
    changes.iter_mut().flat_map(|change| &mut change.content).for_each(|content| content.metadata = &metadata);
    for round in 0..30 {
        let snapshot = Box::new(create_snapshot(get_id(HEALTHY), round * 20_000, &changes));
        let (owner, coverage) = (snapshot.owner, snapshot.seen.clone());
        fixture.send_message(HEALTHY, &Message::Merged(vec![(owner, coverage)]));
        fixture.run_for(40);
        fixture.send_message(HEALTHY, &Message::FetchReplies(vec![(owner, FetchReply::Snapshot(snapshot))]));
        fixture.run_for(10);
    }
    assert_eq!(fixture.rejections, []);
    assert_eq!(fixture.count_seen_changes(HEALTHY), 600_000);
}

#[test]
fn queued_fetch_requests_are_bounded() {
    let (mut fixture, seen) = (Fixture::start(), create_fragmented_coverage(0));
    let request = FetchRequest { owner: get_id(NODE), seen, missing: DotSet::default(), page: PageRequest::default() };
    let message = Message::FetchRequests(vec![request; 20]).encode();
    let retained_bytes =
        measure_retained_bytes(|| (0..30).for_each(|_| fixture.send_bytes(FAULTY, Channel::Control, message.clone())));
    assert!(retained_bytes < 32 << 20, "retained {retained_bytes}");
}

#[test]
fn fetch_targets_are_bounded() {
    let (mut fixture, nodes) = (Fixture::start(), create_ids("ams-", 20));
    fixture.send_message(
        FAULTY,
        &Message::Entries(nodes.iter().map(|node| create_entry(node, 1, [].into_iter())).collect()),
    );
    let retained_bytes = measure_retained_bytes(|| {
        for seed in 0..3 {
            let owners = nodes.iter().map(|node| (NodeId::from_name(node), create_fragmented_coverage(seed)));
            fixture.send_message(FAULTY, &Message::Merged(owners.collect()));
        }
    });
    assert_eq!(fixture.node.get_status().fetch_count, 20);
    assert!(retained_bytes < 20 * (20 << 10), "retained {retained_bytes}");
}

#[test]
fn relayed_messages_neither_exceed_the_channel_limit_nor_close_the_next_link() {
    let (mut fixture, payload) = (Fixture::start(), Payload::Ahead(create_fragmented_coverage(0)));
    for round in 0..12 {
        let retained_bytes =
            measure_retained_bytes(|| (0..8).for_each(|_| fixture.send_routed(FAULTY, HEALTHY, payload.clone(), 30)));
        assert!(retained_bytes < 32 << 20, "retained {retained_bytes} in round {round}");
        fixture.run_for(1000);
    }
    assert_eq!(fixture.network.closed.iter().find(|peer| **peer == HEALTHY), None);
    assert!(fixture.network.messages.iter().map(|(.., bytes)| bytes.len()).sum::<usize>() < 48 << 20);
    assert!(count_sent_messages(&mut fixture, HEALTHY, |message| matches!(message, Message::Routed(_))) > 0);
}

#[test]
fn oversized_surveys_are_not_kept() {
    let mut fixture = Fixture::start();
    for (coverage, head_count) in [(create_fragmented_coverage(0), 100), (DotSet::default(), 500_000)] {
        let query = Payload::SurveyQuery(
            1,
            vec![Head { owner: get_id(NODE), coverage, digest: 0, register_hash: 0 }; head_count],
        );
        let retained_bytes = measure_retained_bytes(|| fixture.send_routed(FAULTY, NODE, query.clone(), 1));
        assert!(retained_bytes < 1 << 20, "retained {retained_bytes}");
    }
}

#[test]
fn answer_to_many_destinations_is_rejected() {
    let mut fixture = Fixture::start();
    let payload = Payload::SnapshotAnswer(Box::new(create_snapshot(get_id(FAULTY), 0, &[])));
    let destinations = (0..NAMES.len()).map(get_id).collect();
    fixture.send_message(
        FAULTY,
        &Message::Routed(vec![Routed { source: get_id(FAULTY), destinations, hop_count: 0, payload }]),
    );
    fixture.run_for(0);
    assert_eq!(fixture.rejections.len(), 1);
    // The rejection makes the node repeat its own head queries.
    let is_own_query = |routed: &Routed| routed.hop_count == 0 && matches!(routed.payload, Payload::HeadQuery(_));
    for (peer, message) in fixture.take_sent_messages() {
        assert!(peer == FAULTY || matches!(message, Message::Routed(messages) if messages.iter().all(is_own_query)));
    }
}

/// Owners with many gaps, or a large fleet after many restarts, make this reply exceed the control channel's limit.
#[test]
fn large_reply_to_a_digest_is_deliverable() {
    let mut fixture = Fixture::start();
    fixture.write_rows(&create_ids("i", 1));
    for (seed, node) in create_ids("ams-", 50).iter().enumerate() {
        let owner = NodeId::from_name(node);
        fixture.send_message(FAULTY, &Message::Entries(vec![create_entry(node, 1, [].into_iter())]));
        let snapshot =
            Box::new(replace_seen_dots(create_snapshot(owner, 0, &[]), create_fragmented_coverage(seed as u64)));
        fixture.send_message(FAULTY, &Message::FetchReplies(vec![(owner, FetchReply::Snapshot(snapshot))]));
    }
    fixture.send_message(HEALTHY, &Message::Digest { map_buckets: vec![0], head_buckets: vec![0] });
    let has_all_heads = |message: &Message| matches!(message, Message::Differences(reply) if reply.heads.as_ref().is_some_and(|heads| heads.len() == 54));
    assert_eq!(count_sent_messages(&mut fixture, HEALTHY, has_all_heads), 1);
}
