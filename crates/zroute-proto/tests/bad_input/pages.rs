//! Later merges and repairs that take several pages.

use zroute_proto::wire::{Differences, FetchReply, Head, Message, OwnerHead, Payload};
use zroute_proto::{Change, Channel, Page, Phase, Snapshot, Usage};
use zroute_table::State;

use crate::fixture::{FAULTY, Fixture, HEALTHY, NEIGHBORS, NODE, create_transaction, get_id};
use crate::inputs::{WRITER, create_coverage, create_dots, create_snapshot, create_upsert, replace_seen_dots};

/// The owner has written `kept`, `deleted` and `stopped` at the offsets 0 to 2, and the node has applied that.
/// The node has missed `a`, `b` and `c` at 3 to 5, and the delete at 6.
const OWNER: usize = HEALTHY;
const END_OFFSET: u64 = 7;

fn create_running(id: &str) -> Change<'_> {
    create_upsert(id, State::Running, 1)
}

fn create_entries(offset: u64, id: &str) -> Snapshot {
    replace_seen_dots(create_snapshot(get_id(OWNER), offset, &[create_running(id)]), create_coverage(0..END_OFFSET))
}

fn create_page(offset: u64, id: &str) -> Box<Page> {
    let snapshot = create_entries(offset, id);
    Box::new(Page {
        covered: snapshot.sent.clone(),
        snapshot,
        owner_usage: Usage { row_count: 5, byte_count: 50 },
        retry_offset_ms: 0,
    })
}

fn create_last_reply() -> Box<Snapshot> {
    let held = create_dots([0, 2, 3, 4, 5]);
    Box::new(Snapshot { held, ..create_entries(5, "c") })
}

fn send_reply(fixture: &mut Fixture, reply: FetchReply) {
    fixture.send_message(OWNER, &Message::FetchReplies(vec![(get_id(OWNER), reply)]));
    fixture.run_for(20);
}

fn list_routed_ids(fixture: &Fixture) -> Vec<String> {
    let member = fixture.node.get_member(get_id(OWNER)).unwrap();
    let rows = fixture.node.table().iter_rows(member.index);
    let routed = rows.filter(|row| row.state == State::Running && member.unroutable_reason.is_none());
    let mut ids = Vec::from_iter(routed.map(|row| row.id.to_owned()));
    ids.sort();
    ids
}

/// Returns a node that routes the owner's first rows and has asked it for the missed versions.
fn start_fetch(max_staged_bytes: usize) -> Fixture {
    let mut fixture = Fixture::start_with(|config| config.page_limits.max_staged_bytes = max_staged_bytes);
    let head = OwnerHead { coverage: create_coverage([]), writer: WRITER, boot_id: 0 };
    fixture.send_routed(OWNER, NODE, Payload::HeadAnswer(fixture.last_nonce, head), 1);
    let transaction = create_transaction(OWNER, 0, &["kept", "deleted", "stopped"].map(create_running));
    fixture.send_item(OWNER, &transaction);
    let coverage = create_coverage(0..END_OFFSET);
    fixture.send_message(OWNER, &Message::Merged(vec![(get_id(OWNER), coverage)]));
    fixture.run_for(40);
    assert_eq!(list_routed_ids(&fixture), ["deleted", "kept", "stopped"]);
    fixture
}

fn send_both_pages(fixture: &mut Fixture) {
    send_reply(fixture, FetchReply::Page(create_page(3, "a")));
    send_reply(fixture, FetchReply::Page(create_page(4, "b")));
}

#[test]
fn staged_pages_appear_with_the_last_reply_and_a_stop_overtakes_them() {
    let mut fixture = start_fetch(1 << 20);
    send_both_pages(&mut fixture);
    fixture.send_item(OWNER, &create_transaction(OWNER, END_OFFSET, &[create_upsert("stopped", State::Stopped, 1)]));
    fixture.run_for(0);
    assert_eq!(list_routed_ids(&fixture), ["deleted", "kept"]);
    send_reply(&mut fixture, FetchReply::Snapshot(create_last_reply()));
    assert_eq!(list_routed_ids(&fixture), ["a", "b", "c", "kept"]);
    assert_eq!(fixture.rejections, []);
}

#[test]
fn staged_entry_that_the_sender_has_since_deleted_is_not_applied() {
    let mut fixture = start_fetch(1 << 20);
    send_both_pages(&mut fixture);
    let mut last = Box::new(replace_seen_dots(*create_last_reply(), create_coverage(0..=END_OFFSET)));
    last.held = last.held.difference(&create_dots([3]));
    send_reply(&mut fixture, FetchReply::Snapshot(last));
    assert_eq!(list_routed_ids(&fixture), ["b", "c", "kept", "stopped"]);
}

#[test]
fn last_reply_that_is_behind_the_pages_is_refused() {
    let mut fixture = start_fetch(1 << 20);
    send_both_pages(&mut fixture);
    let last = replace_seen_dots(*create_last_reply(), create_coverage(0..END_OFFSET - 1));
    send_reply(&mut fixture, FetchReply::Snapshot(Box::new(last)));
    assert_eq!(list_routed_ids(&fixture), ["deleted", "kept", "stopped"]);
}

#[test]
fn merge_above_the_staging_limit_masks_the_owner_until_the_last_reply() {
    let mut fixture = start_fetch(1);
    send_both_pages(&mut fixture);
    assert_eq!((fixture.count_rows(OWNER), list_routed_ids(&fixture).len()), (5, 0));
    assert_eq!(fixture.count_seen_changes(OWNER), 3);
    send_reply(&mut fixture, FetchReply::Snapshot(create_last_reply()));
    assert_eq!(list_routed_ids(&fixture), ["a", "b", "c", "kept", "stopped"]);
}

#[test]
fn load_that_no_peer_continues_is_rolled_back() {
    let mut fixture = start_fetch(1);
    send_both_pages(&mut fixture);
    assert_eq!(fixture.count_rows(OWNER), 5);
    for _ in 0..100 {
        let refusal = Message::FetchReplies(vec![(get_id(OWNER), FetchReply::Unavailable)]);
        NEIGHBORS.into_iter().for_each(|peer| fixture.send_message(peer, &refusal));
        fixture.run_for(100);
    }
    let member = fixture.node.get_member(get_id(OWNER)).unwrap();
    assert_eq!((fixture.count_seen_changes(OWNER), fixture.count_rows(OWNER)), (3, 3));
    assert!(["kept", "deleted", "stopped"].iter().all(|id| fixture.node.table().get_row(member.index, id).is_some()));
    assert!(list_routed_ids(&fixture).is_empty());
}

#[test]
fn rows_that_differ_under_equal_dots_are_reported_to_their_owner_and_merged_with_the_neighbor() {
    let mut fixture = Fixture::start();
    let wrong_rows = [
        create_upsert("a", State::Stopped, 9),
        create_running("misnamed"),
        create_running("c"),
        create_running("extra"),
    ];
    fixture.send_bytes(OWNER, Channel::Bulk, create_transaction(OWNER, 0, &wrong_rows));
    fixture.run_for(0);
    let coverage = create_coverage(0..4);
    let heads = Some(vec![Head { owner: get_id(OWNER), coverage, digest: 0, register_hash: 0 }]);
    let differences = Differences {
        phase: Phase::Ready,
        entries: Vec::new(),
        entry_stamps: Vec::new(),
        heads,
        is_name_running: false,
    };
    fixture.send_message(FAULTY, &Message::Differences(differences));
    fixture.run_for(0);
    let is_report = |message: &Message| matches!(message, Message::Routed(all) if all.iter().any(|one| one.payload == Payload::Diverged));
    assert!(fixture.take_sent_messages().iter().any(|(peer, message)| *peer == OWNER && is_report(message)));
    let snapshot = replace_seen_dots(create_snapshot(get_id(OWNER), 0, &[]), create_coverage(0..4));
    fixture.send_routed(
        FAULTY,
        NODE,
        Payload::SnapshotAnswer(Box::new(Snapshot { held: create_dots(0..3), ..snapshot })),
        1,
    );
    let rows = fixture.node.table().iter_rows(fixture.node.get_member(get_id(OWNER)).unwrap().index);
    let mut ids = Vec::from_iter(rows.map(|row| row.id));
    ids.sort_unstable();
    assert_eq!(ids, ["a", "c", "misnamed"]);
}
