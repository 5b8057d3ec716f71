use std::collections::BTreeSet;
use std::time::Duration;

use zroute_table::OwnerIndex;

use super::{Context, HolderCheck, Synchronizer};
use crate::data::label::NodeId;
use crate::data::page::PageRequest;
use crate::data::stream::ChangeStream;
use crate::data::transaction::TransactionHeader;
use crate::durations::{FLOOD_GRACE, MERGE_GRACE};
use crate::fixture::{
    Fixture, RecordingNetwork, START, create_changes, create_coverage, create_head, create_transaction,
};
use crate::identity::dots::DotSet;
use crate::link::LinkEvent;
use crate::network::ConnectionId;
use crate::replicas::{Confirmation, ReplicaEvent, StagedSlice};
use crate::state::{Class, LifecycleState};
use crate::wire::{FetchReply, FetchRequest, Message};

const CONNECTION: ConnectionId = ConnectionId(1);

/// Runs `test` with a synchronizer that has a working link to the member with the given index.
fn run_with_neighbor(test: impl FnOnce(&mut Synchronizer, &mut Context<'_>, OwnerIndex)) {
    let (mut fixture, mut sync) = (Fixture::new(), Synchronizer::new(0));
    let index = fixture.add_peer();
    fixture.connect_neighbor("peer", CONNECTION);
    fixture.publish_links();
    let Fixture { env, links, topology, detector, replicas } = &mut fixture;
    let cx = &mut Context { env, state: LifecycleState::Fresh, links, topology, detector, replicas };
    sync.handle_link_event(cx, LinkEvent::Opened(CONNECTION));
    test(&mut sync, cx, index);
}

fn count_fetch_requests(sync: &mut Synchronizer, cx: &mut Context<'_>) -> usize {
    let mut network = RecordingNetwork::default();
    sync.send_fetch_requests(cx, None);
    cx.links.flush_outbox(cx.env, &mut network);
    network.messages.iter().filter(|(_, message)| matches!(message, Message::FetchRequests(_))).count()
}

#[test]
fn fetch_waits_for_its_grace_and_is_repeated_only_after_its_link_fails() {
    run_with_neighbor(|sync, cx, index| {
        let target = create_coverage(1);
        sync.handle_replica_event(cx, ReplicaEvent::FetchNeeded { index, target, grace: FLOOD_GRACE });
        assert_eq!(count_fetch_requests(sync, cx), 0);
        cx.env.now += FLOOD_GRACE;
        assert_eq!([(); 2].map(|()| count_fetch_requests(sync, cx)), [1, 0]);
        sync.handle_link_event(cx, LinkEvent::StoppedWorking(CONNECTION));
        assert_eq!(count_fetch_requests(sync, cx), 1);
    });
}

#[test]
fn joiner_requests_no_link_map_while_one_is_on_its_way() {
    run_with_neighbor(|sync, cx, _| {
        cx.state = LifecycleState::CheckingName;
        let count_digests = |sync: &mut Synchronizer, cx: &mut Context<'_>| {
            let mut network = RecordingNetwork::default();
            for _ in 0..100 {
                cx.env.now += Duration::from_millis(400);
                sync.start_anti_entropy(cx);
            }
            cx.links.flush_outbox(cx.env, &mut network);
            network.messages.iter().filter(|(_, message)| matches!(message, Message::Digest { .. })).count()
        };
        assert_eq!(count_digests(sync, cx), 1);
        sync.request_entries(cx, CONNECTION, Vec::new());
        assert_eq!(count_digests(sync, cx), 1, "expected the next digest after the answer");
        assert_eq!(count_digests(sync, cx), 1, "expected the next digest after the timeout");
    });
}

#[test]
fn announced_transactions_of_many_owners_are_fetched_slowly_until_the_bulk_class_is_quiet() {
    let (mut fixture, mut sync) = (Fixture::new(), Synchronizer::new(0));
    fixture.add_peer();
    let owners = Vec::from_iter((0..1000).map(|index| fixture.add_named_peer(&format!("owner-{index}"))));
    fixture.connect_neighbor("peer", CONNECTION);
    fixture.publish_links();
    let Fixture { env, links, topology, detector, replicas } = &mut fixture;
    let cx = &mut Context { env, state: LifecycleState::Fresh, links, topology, detector, replicas };
    sync.handle_link_event(cx, LinkEvent::Opened(CONNECTION));
    for &index in &owners {
        sync.request_fetch(cx, index, &create_coverage(1), FLOOD_GRACE, Some(CONNECTION));
        sync.expect_bulk(cx, index, &create_coverage(1), Duration::from_millis(1200));
    }
    let (start, mut requested_owners) = (cx.env.now, BTreeSet::new());
    let mut count_requested_owners_until = |end_ms: u64| {
        while cx.env.now < start + Duration::from_millis(end_ms) {
            cx.env.now += Duration::from_millis(100);
            // An item arrives every 500 ms, for 8 s.
            let last_item_ms = ((cx.env.now - start).as_millis() as u64 / 500 * 500).min(8000);
            sync.send_fetch_requests(cx, Some(start + Duration::from_millis(last_item_ms)));
            requested_owners.extend(owners.iter().copied().filter(|index| sync.is_fetch_in_flight(*index, CONNECTION)));
        }
        requested_owners.len()
    };
    let early_count = count_requested_owners_until(8000);
    assert!((32..200).contains(&early_count), "{early_count} owners were requested");
    assert_eq!(count_requested_owners_until(10_000), owners.len());
}

#[test]
fn only_the_answer_to_its_query_confirms_an_owner() {
    run_with_neighbor(|sync, cx, index| {
        cx.replicas.mark_alive(cx.env, index, START);
        sync.drain_replica_events(cx);
        sync.send_head_queries(cx);
        let head = create_head(0);
        for (nonce, expected) in [(2, Confirmation::Asking), (1, Confirmation::Confirmed)] {
            sync.handle_head_answer(cx, NodeId::from_name("peer"), nonce, head.clone());
            assert_eq!(cx.replicas[index].confirmation, expected);
        }
    });
}

#[test]
fn member_that_is_fetching_lost_rows_delays_the_fresh_table_and_not_the_recovery() {
    let (mut fixture, mut sync, peer) = (Fixture::new(), Synchronizer::new(0), NodeId::from_name("peer"));
    let index = fixture.add_peer();
    fixture.connect_neighbor("peer", CONNECTION);
    fixture.publish_links();
    let Fixture { env, links, topology, detector, replicas } = &mut fixture;
    let cx = &mut Context { env, state: LifecycleState::Recovering, links, topology, detector, replicas };
    cx.replicas.mark_alive(cx.env, index, START);
    let check = HolderCheck {
        needs_majority: false,
        may_lack_own_rows: true,
        has_lost_table: false,
        has_restored_disk: false,
        is_disk_behind: false,
        is_recovering: false,
        recovered_at: Duration::ZERO,
        run_time: Duration::ZERO,
    };
    assert!(!sync.check_holders(cx, check));
    sync.settle_holder(cx, peer, true);
    assert!(sync.check_holders(cx, check));
    cx.state = LifecycleState::CatchingUp;
    assert!(!sync.check_holders(cx, check));
    sync.settle_holder(cx, peer, false);
    assert!(sync.check_holders(cx, check) && sync.finish_holder_check());
}

#[test]
fn fetch_is_unavailable_to_the_neighbor_from_which_it_awaits_a_page() {
    run_with_neighbor(|sync, cx, index| {
        let target = create_coverage(1);
        sync.handle_replica_event(cx, ReplicaEvent::FetchNeeded { index, target, grace: FLOOD_GRACE });
        cx.env.now += FLOOD_GRACE;
        cx.replicas.start_loading(cx.env, index).unwrap();
        assert_eq!(count_fetch_requests(sync, cx), 1);
        assert_eq!(sync.describe_fetch(cx, index, CONNECTION), FetchReply::Unavailable);
        sync.handle_fetch_replies(cx, CONNECTION, vec![(NodeId::from_name("peer"), FetchReply::InProgress)]);
        let replies = [CONNECTION, ConnectionId(2)].map(|requester| sync.describe_fetch(cx, index, requester));
        assert_eq!(replies, [FetchReply::Unavailable, FetchReply::InProgress]);
    });
}

#[test]
fn fetch_is_unavailable_to_the_neighbor_that_has_made_it_wait() {
    for refusal in [FetchReply::InProgress, FetchReply::Incoming] {
        run_with_neighbor(|sync, cx, index| {
            let target = create_coverage(1);
            sync.handle_replica_event(cx, ReplicaEvent::FetchNeeded { index, target, grace: Duration::ZERO });
            assert_eq!(count_fetch_requests(sync, cx), 1);
            sync.handle_fetch_replies(cx, CONNECTION, vec![(NodeId::from_name("peer"), refusal)]);
            let replies = [CONNECTION, ConnectionId(2)].map(|requester| sync.describe_fetch(cx, index, requester));
            assert_eq!(replies, [FetchReply::Unavailable, FetchReply::InProgress]);
        });
    }
}

#[test]
fn owner_whose_staged_transaction_has_no_table_space_is_unavailable() {
    run_with_neighbor(|sync, cx, index| {
        let header = TransactionHeader { change_count: 1000, ..create_transaction(0).header };
        let encoded: Vec<u8> =
            (0..1000).flat_map(|row| create_changes(&format!("row-{row}")).encoded.to_vec()).collect();
        cx.replicas.stage_transaction(cx.env, index, header, ChangeStream::Decompressed(encoded.into()));
        let (seen, missing) = (DotSet::default(), header.get_dots().into());
        let request = FetchRequest { owner: header.owner, seen, missing, page: PageRequest::default() };
        assert_eq!(sync.build_fetch_reply(cx, CONNECTION, &request), FetchReply::InProgress);
        cx.replicas.lend_table().set_capacity_limit(Some(0));
        let mut slice = StagedSlice::default();
        while cx.replicas.apply_next_staged(cx.env, &mut slice) {}
        assert!(cx.replicas[index].staged_bytes > 0);
        assert_eq!(sync.build_fetch_reply(cx, CONNECTION, &request), FetchReply::Unavailable);
    });
}

#[test]
fn requesters_that_lack_the_same_changes_share_one_difference() {
    run_with_neighbor(|sync, cx, index| {
        cx.replicas.mark_alive(cx.env, index, START);
        cx.replicas.accept_head(cx.env, index, create_head(0), START);
        let mut fetch_changes = |seen_count, change_count| {
            for offset in 0..change_count {
                cx.replicas.queue_transaction(cx.env, index, create_transaction(offset), Class::Live);
            }
            while cx.replicas.apply_next_live(cx.env) {}
            let (seen, missing) = (create_coverage(seen_count), create_coverage(change_count));
            let request = FetchRequest { owner: cx.replicas[index].id, seen, missing, page: PageRequest::default() };
            let snapshot = sync.build_fetch_reply(cx, CONNECTION, &request).get_snapshot().unwrap().clone();
            assert!(snapshot.is_difference());
            assert_eq!(snapshot.sent, request.missing.difference(&request.seen));
            snapshot.entries
        };
        let entries = [(1, 3), (1, 3), (2, 3), (2, 4)].map(|(seen_count, count)| fetch_changes(seen_count, count));
        assert_eq!(entries[0].as_ptr(), entries[1].as_ptr());
    });
}

#[test]
fn refusal_that_a_report_of_a_merge_has_overtaken_delays_no_request() {
    for (is_overtaken, refusal) in
        [(true, FetchReply::InProgress), (true, FetchReply::Incoming), (false, FetchReply::InProgress)]
    {
        run_with_neighbor(|sync, cx, index| {
            let (owner, grace) = (NodeId::from_name("peer"), Duration::ZERO);
            let target = create_coverage(1);
            sync.handle_replica_event(cx, ReplicaEvent::FetchNeeded { index, target: target.clone(), grace });
            assert_eq!(count_fetch_requests(sync, cx), 1);
            if is_overtaken {
                sync.handle_merged(cx, CONNECTION, &[(owner, target)]);
            }
            sync.handle_fetch_replies(cx, CONNECTION, vec![(owner, refusal)]);
            cx.env.now += MERGE_GRACE;
            assert_eq!(count_fetch_requests(sync, cx), usize::from(is_overtaken));
        });
    }
}

#[test]
fn reply_window_grows_with_the_round_trip_between_regions_up_to_a_limit() {
    for (region, rtt_ms, expected_mib) in [("home", 100, 4), ("far", 10, 4), ("far", 100, 8), ("far", 300, 12)] {
        let (mut fixture, mut sync) = (Fixture::new(), Synchronizer::new(0));
        fixture.links.open_link(&mut fixture.env, CONNECTION, None);
        fixture.env.now += Duration::from_millis(rtt_ms);
        fixture.receive_hello("peer", region, CONNECTION, false);
        let Fixture { env, links, topology, detector, replicas } = &mut fixture;
        let cx = &mut Context { env, state: LifecycleState::Fresh, links, topology, detector, replicas };
        sync.handle_link_event(cx, LinkEvent::Opened(CONNECTION));
        let (seen, missing, page) = (DotSet::default(), create_coverage(1), PageRequest::default());
        sync.handle_fetch_requests(cx, CONNECTION, vec![FetchRequest { owner: NodeId(9), seen, missing, page }]);
        sync.sessions.get_mut(&CONNECTION).unwrap().outstanding_reply_bytes = expected_mib << 20;
        let queue_lengths = [0, 1].map(|consumed_bytes| {
            sync.open_reply_window(cx, CONNECTION, consumed_bytes);
            sync.serve_fetch_requests(cx, &mut RecordingNetwork::default());
            sync.sessions[&CONNECTION].fetch_queue.len()
        });
        assert_eq!(queue_lengths, [1, 0], "with {rtt_ms} ms to {region}");
    }
}
