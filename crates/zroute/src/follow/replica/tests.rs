//! The rules of [`Replica`], with an upstream that each test scripts.

use std::time::Duration;

use zroute_proto::{Change, Content, DotSet, NodeId, WriterId};
use zroute_table::{LookupError, OwnerVisibility, STALE_TIMEOUT, State, Writer};

use super::upstream_choice::MIN_CATCH_UP_TIMEOUT;
use super::{MASK_TIMEOUT, REFETCH_INTERVAL, Replica, STOP_TIMEOUT};
use crate::follow::wire::{Extension, Head, Hello, Message, OwnerFlags, Request, RowStatus, RowUpdate, append_value};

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
    Hello { cluster, are_rows_missing: false, regions, heads: heads.into_iter().collect(), extension: None }
}

fn create_extension(key_fingerprint: &str) -> Option<Extension> {
    Some(Extension { key_fingerprints: vec![key_fingerprint.into()] })
}

fn encode_rows(rows: &[TestRow]) -> Vec<u8> {
    encode_writer_rows(WRITER, rows)
}

fn encode_writer_rows(writer: WriterId, rows: &[TestRow]) -> Vec<u8> {
    let mut encoded = Vec::new();
    for &(id, version, status) in rows {
        let (address, state) = (([10, 0, 0, 1], 80).into(), State::Running as u8);
        let content = Content { app: "web", address, state, weight: 1, metadata: &[], health: &[] };
        let update = RowUpdate { change: Change::new(id, Some(content)), dot: writer.get_dot(version), status };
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
    fn create_unconnected() -> Self {
        let now = Duration::from_secs(3600);
        Self { replica: Replica::new(Writer::create_anonymous().unwrap(), "default", now).unwrap(), now }
    }

    fn new(last_version: u64, rows: &[TestRow]) -> Self {
        let mut fixture = Self::create_unconnected();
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
        self.send(Message::Pong(self.now, None));
    }

    fn advance(&mut self, duration: Duration) {
        self.now += duration;
        self.send(Message::Pong(self.now, None));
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
    let known_dots = known_rows[&RowStatus::Current].difference(&create_head(4).versions.get_later_dots());
    assert_eq!(Vec::from_iter(known_dots.iter().map(|dot| dot.version)), [1, 3, 4]);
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

/// K1040.
#[test]
fn deleted_owner_stays_hidden_on_an_upstream_that_only_remembers_it() {
    let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
    fixture.send_delete(create_head(2), "a");
    fixture.send(Message::Absent(NodeId::from_name(OWNER)));
    fixture.advance(STOP_TIMEOUT);
    let flags = OwnerFlags { visibility: OwnerVisibility::LastKnown, ..create_head(1).flags };
    fixture.replica.handle_hello(fixture.now, create_hello([Head { flags, ..create_head(1) }])).unwrap();
    fixture.answer_fetch(Head { flags, ..create_head(1) }, &[create_row("a", 1)]);
    assert_eq!(fixture.look_up_routes(), "stale");
    fixture.send_upserts(3, &[create_row("a", 3)]);
    assert_eq!(fixture.look_up_routes(), "a@3");
}

/// U4.
#[test]
fn new_table_shows_an_owner_only_once_the_upstream_has_its_earlier_stops() {
    let connect = |fixture: &mut Fixture| {
        let hello = Hello { extension: create_extension("k1"), ..create_hello([create_head(1)]) };
        fixture.replica.handle_hello(fixture.now, hello).unwrap();
        fixture.answer_fetch(create_head(1), &[create_row("a", 1)]);
        assert_eq!(fixture.look_up_routes(), "stale");
    };
    let mut fixture = Fixture::create_unconnected();
    connect(&mut fixture);
    assert!(!fixture.replica.is_published());
    fixture.advance(MASK_TIMEOUT);
    assert!(fixture.replica.is_published());
    let request = fixture.replica.take_requests().pop();
    assert!(matches!(request, Some(Request::VerifyOwners { age: MASK_TIMEOUT, .. })));

    let table = Writer::reopen_anonymous(fixture.replica.table).unwrap();
    fixture.replica = Replica::new(table, "default", fixture.now).unwrap();
    connect(&mut fixture);
    fixture.send(Message::VerifiedOwners(vec![NodeId::from_name(OWNER)]));
    assert_eq!(fixture.look_up_routes(), "a@1");

    let mut fixture = Fixture::create_unconnected();
    connect(&mut fixture);
    fixture.advance(STOP_TIMEOUT);
    assert_eq!(fixture.look_up_routes(), "a@1");
}

/// K1041.
#[test]
fn upstream_whose_table_is_behind_its_versions_makes_no_version_go_backward() {
    let mut fixture = Fixture::new(2, &[create_row("a", 2)]);
    fixture.connect(2, &[create_row("a", 1)]);
    assert_eq!(fixture.look_up_routes(), "stale");
    fixture.send_upserts(2, &[create_row("a", 2)]);
    assert_eq!(fixture.look_up_routes(), "a@2");
}

/// K1042.
#[test]
fn row_of_a_new_writer_replaces_a_lost_one_with_a_higher_version() {
    let mut fixture = Fixture::new(9, &[create_row("a", 9)]);
    fixture.advance(STOP_TIMEOUT);
    fixture.connect(1, &[create_row("a", 1)]);
    let (new_writer, mut head) = (WriterId(8), create_head(1));
    head.versions.insert(new_writer.get_dot(2));
    fixture.send(Message::Changes { head, rows: &encode_writer_rows(new_writer, &[create_row("a", 2)]) });
    assert_eq!(fixture.look_up_routes(), "a@2");
}

/// K1043.
#[test]
fn upstream_without_a_common_writer_needs_the_last_key_also_after_a_restart() {
    let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
    for key_fingerprint in ["k1", "k2"] {
        fixture.send(Message::Pong(fixture.now, create_extension(key_fingerprint)));
    }
    let table = Writer::reopen_anonymous(fixture.replica.table).unwrap();
    let replica = Replica::new(table, "default", fixture.now).unwrap();
    let is_accepted =
        |key| replica.check_hello(&Hello { extension: create_extension(key), ..create_hello([]) }).is_ok();
    assert_eq!(["k1", "k2"].map(is_accepted), [false, true]);
}

/// K1044.
#[test]
fn changes_that_do_not_fit_mask_their_owner_and_apply_their_stops() {
    let mut fixture = Fixture::new(2, &[create_row("a", 1), create_row("b", 2)]);
    let last_version = 60_000;
    let mut rows = Vec::from_iter((3..last_version).map(|version| create_row(format!("r{version}").leak(), version)));
    rows.push(("a", last_version, RowStatus::Withdrawn));
    fixture.replica.table.set_capacity_limit(Some(2 << 20));
    fixture.send_upserts(last_version, &rows);
    let table = &fixture.replica.table;
    let owner = table.iter_owners().next().unwrap().index;
    assert!(!table.get_row(owner, "a").unwrap().is_serving() || table.get_withdrawal(owner, "a").is_some());
    assert!(fixture.look_up_routes().starts_with("stale "));
    assert_eq!(fixture.replica.find_space_error().unwrap().0, OWNER);
    fixture.advance(REFETCH_INTERVAL);
    assert_eq!(fixture.replica.get_replacement_threshold(fixture.now), None);
    fixture.answer_fetch(create_head(2 * last_version), &[create_row("b", 2)]);
    assert_eq!(fixture.look_up_routes(), "b@2");
    assert!(fixture.replica.find_space_error().is_none());
}

/// K1045.
#[test]
fn changes_during_a_fetch_need_no_page_unless_the_stream_omits_some() {
    for is_omitted in [false, true] {
        let mut fixture = Fixture::new(0, &[]);
        fixture.send(Message::OmittedChanges(create_head(2)));
        fixture.send(Message::Page { owner: NodeId::from_name(OWNER), rows: &encode_rows(&[create_row("a", 1)]) });
        let Some(Request::Fetch(_, known_rows)) = fixture.replica.take_requests().pop() else { panic!("no fetch") };
        assert_eq!(
            [2, 3].map(|version| known_rows[&RowStatus::Current].contains(WRITER.get_dot(version))),
            [false, true]
        );
        if is_omitted {
            fixture.send(Message::OmittedChanges(create_head(3)));
        } else {
            fixture.send_upserts(3, &[create_row("a", 3)]);
        }
        let rows = [create_row("a", 3), create_row("b", 2)];
        let (head, row_dots) = (create_head(3), collect_row_dots(&rows));
        fixture.send(Message::LastPage { head, rows: &encode_rows(&rows[1..]), row_dots });
        assert_eq!(fixture.look_up_routes(), if is_omitted { "stale" } else { "a@3 b@2" });
        fixture.answer_fetch(create_head(3), &rows);
        assert_eq!(fixture.look_up_routes(), "a@3 b@2");
    }
}

/// K1047.
#[test]
fn upstream_whose_pongs_expire_in_transit_is_replaced_and_the_next_one_gets_time_to_catch_up() {
    let mut fixture = Fixture::new(1, &[create_row("a", 1)]);
    fixture.advance(REFETCH_INTERVAL);
    let ping_time = fixture.now;
    fixture.now += STALE_TIMEOUT;
    fixture.send(Message::Pong(ping_time, None));
    assert_eq!(fixture.replica.get_replacement_threshold(fixture.now), Some(0));
    fixture.replica.handle_hello(fixture.now, create_hello([create_head(1)])).unwrap();
    let get_threshold = |delay| fixture.replica.get_replacement_threshold(fixture.now + delay);
    assert_eq!([STALE_TIMEOUT, MIN_CATCH_UP_TIMEOUT].map(get_threshold), [None, Some(0)]);
}

/// K1310.
#[test]
fn timely_pong_during_the_first_fetch_neither_ends_nor_resets_the_catch_up_timeout() {
    let mut fixture = Fixture::create_unconnected();
    for timeout in [1, 1, 2, 4].map(|factor| factor * MIN_CATCH_UP_TIMEOUT) {
        fixture.replica.handle_hello(fixture.now, create_hello([create_head(1)])).unwrap();
        let deadline = fixture.now + timeout;
        fixture.advance(REFETCH_INTERVAL);
        let is_slow = |now| fixture.replica.is_upstream_slow(now);
        assert_eq!([deadline - REFETCH_INTERVAL, deadline].map(is_slow), [false, true]);
        fixture.now = deadline;
    }
}
