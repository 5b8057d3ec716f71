//! The rules of [`Replica`], with an upstream that each test scripts.

use std::time::Duration;

use zroute_proto::{Change, Content, DotSet, NodeId, WriterId};
use zroute_table::{LookupError, OwnerVisibility, State, Writer};

use super::{MASK_TIMEOUT, REFETCH_INTERVAL, Replica, STOP_TIMEOUT};
use crate::follow::wire::{Head, Hello, Message, OwnerFlags, Request, RowStatus, RowUpdate, append_value};

const WRITER: WriterId = WriterId(7);
const OWNER: &str = "nrt-1";

/// The id, the version and the status of a running row of the app `web`.
type TestRow = (&'static str, u64, RowStatus);

fn create_row(id: &'static str, version: u64) -> TestRow {
    (id, version, RowStatus::Current)
}

/// Returns the head of a routable owner with the versions up to `last_version`.
fn create_head(last_version: u64) -> Head {
    let flags =
        OwnerFlags { visibility: OwnerVisibility::Routable, is_confirmed: true, is_overdue: false, has_gap: false };
    Head { node: OWNER.into(), region: "nrt".into(), versions: WRITER.get_dots(1..last_version + 1).into(), flags }
}

fn create_hello(heads: impl IntoIterator<Item = Head>) -> Hello {
    let (cluster, regions) = ("default".into(), vec!["nrt".into()]);
    Hello { cluster, are_rows_missing: false, regions, heads: heads.into_iter().collect() }
}

fn encode_rows(rows: &[TestRow]) -> Vec<u8> {
    let mut encoded = Vec::new();
    for &(id, version, status) in rows {
        let (address, state) = (([10, 0, 0, 1], 80).into(), State::Running as u8);
        let content = Content { app: "web", address, state, weight: 1, metadata: &[], health: &[] };
        let update = RowUpdate { change: Change::new(id, Some(content)), dot: WRITER.get_dot(version), status };
        append_value(&mut encoded, &update);
    }
    encoded
}

fn collect_row_dots(rows: &[TestRow]) -> DotSet {
    rows.iter().map(|row| WRITER.get_dot(row.1)).collect()
}

struct Fixture {
    replica: Replica,
    now: Duration,
}

impl Fixture {
    fn new(last_version: u64, rows: &[TestRow]) -> Self {
        let now = Duration::from_secs(3600);
        let replica = Replica::new(Writer::create_anonymous().unwrap(), "default", now).unwrap();
        let mut fixture = Self { replica, now };
        fixture.connect(last_version, rows);
        fixture
    }

    fn send(&mut self, message: Message<'_>) {
        self.replica.handle_message(self.now, message).unwrap();
    }

    fn connect(&mut self, last_version: u64, rows: &[TestRow]) {
        self.replica.handle_hello(self.now, create_hello([create_head(last_version)])).unwrap();
        self.answer_fetch(create_head(last_version), rows);
    }

    /// Answers the fetch if there is one, and then a ping.
    fn answer_fetch(&mut self, head: Head, rows: &[TestRow]) {
        if !self.replica.take_requests().is_empty() {
            self.send(Message::LastPage { head, rows: &encode_rows(rows), row_dots: collect_row_dots(rows) });
        }
        self.send(Message::Pong(self.now));
    }

    fn advance(&mut self, duration: Duration) {
        self.now += duration;
        self.send(Message::Pong(self.now));
    }

    fn send_upserts(&mut self, last_version: u64, rows: &[TestRow]) {
        self.send(Message::Changes { head: create_head(last_version), rows: &encode_rows(rows) });
    }

    fn send_delete(&mut self, head: Head, id: &str) {
        let mut rows = Vec::new();
        append_value(&mut rows, &RowUpdate::new_delete(id));
        self.send(Message::Changes { head, rows: &rows });
    }

    /// Returns the routes as `ID@VERSION`, after `stale` if the answer is although the table is fresh.
    fn look_up_routes(&mut self) -> String {
        self.replica.table.renew_freshness();
        let result = self.replica.create_reader().unwrap().lookup("web", 100);
        let prefix = result.is_err().then(|| "stale".to_owned());
        let instances = result.or_else(LookupError::into_last_known).unwrap();
        let mut routes =
            Vec::from_iter(instances.iter().map(|row| format!("{}@{}", row.route.id(), row.route.version)));
        routes.sort();
        Vec::from_iter(prefix.into_iter().chain(routes)).join(" ")
    }
}

#[test]
fn lagging_upstream_undoes_no_delete_and_is_followed_once_it_has_caught_up() {
    let mut fixture = Fixture::new(2, &[create_row("a", 1), create_row("b", 2)]);
    fixture.send_delete(create_head(3), "a");
    fixture.connect(2, &[create_row("a", 1), create_row("b", 2)]);
    assert_eq!(fixture.look_up_routes(), "b@2");
    assert_eq!(fixture.replica.get_replacement_threshold(fixture.now), None);
    fixture.advance(MASK_TIMEOUT);
    assert_eq!(fixture.look_up_routes(), "stale b@2");
    assert_eq!(fixture.replica.get_replacement_threshold(fixture.now), Some(0));
    fixture.send_upserts(4, &[create_row("c", 4)]);
    fixture.answer_fetch(create_head(4), &[create_row("b", 2), create_row("c", 4)]);
    assert_eq!(fixture.look_up_routes(), "b@2 c@4");
}

#[test]
fn restart_remembers_the_versions() {
    let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
    fixture.send_delete(create_head(2), "a");
    let table = Writer::reopen_anonymous(fixture.replica.table).unwrap();
    fixture.replica = Replica::new(table, "default", fixture.now).unwrap();
    fixture.connect(1, &[create_row("a", 1)]);
    assert_eq!(fixture.look_up_routes(), "stale");
}

#[test]
fn upstream_with_equal_versions_revives_no_unrouted_row_within_the_stop_timeout() {
    for status in [RowStatus::OtherBoot, RowStatus::Conflict, RowStatus::Withdrawn] {
        let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
        fixture.send_upserts(1, &[("a", 1, status)]);
        assert_eq!(fixture.look_up_routes(), "");
        fixture.connect(1, &[create_row("a", 1)]);
        assert_eq!(fixture.look_up_routes(), "stale");
        fixture.advance(REFETCH_INTERVAL);
        fixture.answer_fetch(create_head(1), &[("a", 1, status)]);
        assert_eq!(fixture.look_up_routes(), "");
    }
}

#[test]
fn changes_that_the_fleet_has_lost_mask_their_owner_until_the_stop_timeout_and_no_version_goes_backward() {
    let mut fixture = Fixture::new(9, &[create_row("a", 8), create_row("b", 2), create_row("c", 9)]);
    let older_rows = [create_row("a", 1), create_row("b", 2)];
    fixture.connect(2, &older_rows);
    fixture.advance(STOP_TIMEOUT - REFETCH_INTERVAL);
    fixture.answer_fetch(create_head(2), &older_rows);
    assert_eq!(fixture.look_up_routes(), "stale a@8 b@2 c@9");
    fixture.advance(REFETCH_INTERVAL);
    fixture.answer_fetch(create_head(2), &older_rows);
    assert_eq!(fixture.look_up_routes(), "b@2");
    fixture.send_delete(create_head(3), "c");
    fixture.send_upserts(4, &[create_row("c", 4)]);
    assert_eq!(fixture.look_up_routes(), "b@2");
    fixture.send_upserts(9, &[create_row("a", 8), create_row("c", 9)]);
    assert_eq!(fixture.look_up_routes(), "a@8 b@2 c@9");
}

#[test]
fn empty_answer_is_stale_while_the_upstream_routes_only_an_older_version() {
    let mut fixture = Fixture::new(2, &[create_row("a", 2)]);
    fixture.advance(STOP_TIMEOUT);
    fixture.connect(1, &[create_row("a", 1)]);
    assert_eq!(fixture.look_up_routes(), "stale");
    fixture.send_delete(create_head(3), "a");
    assert_eq!(fixture.look_up_routes(), "");
}

#[test]
fn owner_that_an_upstream_learns_of_late_keeps_its_versions_and_a_removed_one_is_deleted() {
    let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
    fixture.send_upserts(2, &[create_row("a", 2)]);
    fixture.replica.handle_hello(fixture.now, create_hello([])).unwrap();
    fixture.advance(REFETCH_INTERVAL);
    assert_eq!(fixture.look_up_routes(), "");
    fixture.send(Message::OmittedChanges(create_head(1)));
    fixture.answer_fetch(create_head(1), &[create_row("a", 1)]);
    assert_eq!(fixture.look_up_routes(), "stale");
    fixture.send(Message::Absent(NodeId::from_name(OWNER)));
    fixture.advance(STOP_TIMEOUT);
    assert_eq!(fixture.replica.get_table().iter_owners().count(), 0);
}

#[test]
fn pages_become_visible_together_without_the_rows_that_have_ended_meanwhile() {
    let mut fixture = Fixture::new(2, &[create_row("a", 1), create_row("b", 2)]);
    fixture.send(Message::OmittedChanges(create_head(4)));
    let page = encode_rows(&[create_row("b", 3), create_row("c", 4)]);
    fixture.send(Message::Page { owner: NodeId::from_name(OWNER), rows: &page });
    let Some(Request::Fetch(_, known_rows)) = fixture.replica.take_requests().pop() else { panic!("expected a fetch") };
    assert_eq!(Vec::from_iter(known_rows[&RowStatus::Current].iter().map(|dot| dot.version)), [1, 3, 4]);
    assert_eq!(fixture.look_up_routes(), "a@1 b@2");
    let row_dots = collect_row_dots(&[create_row("a", 1), create_row("b", 3), create_row("d", 6)]);
    fixture.send(Message::LastPage { head: create_head(6), rows: &encode_rows(&[create_row("d", 6)]), row_dots });
    assert_eq!(fixture.look_up_routes(), "a@1 b@3 d@6");
}

#[test]
fn gap_makes_an_empty_answer_stale_also_if_it_precedes_the_fetch() {
    let create_head_with_gap =
        || Head { flags: OwnerFlags { has_gap: true, ..create_head(3).flags }, ..create_head(3) };
    let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
    fixture.send_delete(create_head_with_gap(), "a");
    let mut late_fixture = Fixture::new(0, &[]);
    late_fixture.send(Message::OmittedChanges(create_head_with_gap()));
    late_fixture.answer_fetch(create_head_with_gap(), &[]);
    for mut fixture in [fixture, late_fixture] {
        assert_eq!(fixture.look_up_routes(), "stale");
        fixture.send_upserts(3, &[]);
        assert_eq!(fixture.look_up_routes(), "");
    }
}

#[test]
fn pending_owner_with_fresh_routes_holds_back_the_renewal() {
    let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
    fixture.send(Message::OmittedChanges(create_head(2)));
    fixture.advance(MASK_TIMEOUT - REFETCH_INTERVAL);
    assert_eq!(fixture.replica.renewal_time, fixture.now + REFETCH_INTERVAL - MASK_TIMEOUT);
    fixture.advance(REFETCH_INTERVAL);
    assert_eq!(fixture.replica.renewal_time, fixture.now);
}

#[test]
fn invalid_row_fails_its_whole_message() {
    let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
    let rows = encode_rows(&[create_row("b", 2), create_row("no label", 3)]);
    let message = Message::Changes { head: create_head(3), rows: &rows };
    let error = fixture.replica.handle_message(fixture.now, message).unwrap_err();
    assert!(error.to_string().contains("no label"), "{error}");
    assert_eq!(fixture.look_up_routes(), "a@1");
}
