//! Tests of the fields that an owner omits, and of their restoration.

use bytes::Bytes;
use zroute_table::State;

use super::{Context, Flooder};
use crate::data::change::{Change, Content};
use crate::data::compact::tests::create_omissions;
use crate::data::compact::{CompactItem, CompactWriter, Omission, Omissions};
use crate::data::transaction::{Transaction, TransactionHeader};
use crate::durations::STABLE_FIELD_AGE;
use crate::fixture::{Fixture, RecordingNetwork, START, create_address, create_transaction, create_writer_record};
use crate::network::ConnectionId;
use crate::replicas::ReplicaEvent;
use crate::state::{Class, LifecycleState};
use crate::timers::millis;
use crate::wire::{Datagram, split_items};

const SOURCE: ConnectionId = ConnectionId(1);
const CHILD: ConnectionId = ConnectionId(2);

struct TestNode {
    fixture: Fixture,
    flooder: Flooder,
}

fn create_row(state: State) -> Content<'static> {
    Content { app: "web", address: create_address(80), state: state as u8, weight: 1, metadata: &[], health: &[] }
}

fn create_upserts(offset: u64, rows: &[(&str, Content<'_>)]) -> Transaction {
    let mut changes = Vec::new();
    rows.iter().for_each(|(id, content)| Change::new(id, Some(*content)).encode(&mut changes));
    let header = TransactionHeader { change_count: rows.len() as u32, ..create_transaction(offset).header };
    Transaction { header, changes: changes.into() }
}

impl TestNode {
    fn new() -> Self {
        let (mut fixture, flooder) = (Fixture::new(), Flooder::default());
        fixture.add_peer();
        let own_index = fixture.env.own_index;
        fixture.replicas.add_writers(&mut fixture.env, own_index, &[create_writer_record()]);
        fixture.connect_neighbor_in_region("peer", "home", SOURCE);
        fixture.connect_neighbor_in_region("other", "home", CHILD);
        Self { fixture, flooder }
    }

    fn call_flooder(&mut self, call: impl FnOnce(&mut Flooder, &mut Context<'_>)) {
        let Fixture { env, links, topology, replicas, .. } = &mut self.fixture;
        call(&mut self.flooder, &mut Context::new(env, links, topology, replicas));
    }

    /// Applies the queued transactions, and returns the omissions of those that the child gets.
    fn flush_omissions(&mut self) -> Vec<Omissions> {
        let (Fixture { env, links, replicas, .. }, mut network) = (&mut self.fixture, RecordingNetwork::default());
        env.now += millis(100);
        links.flush_live_items(env, &mut network);
        if replicas.prepare_live() {
            while replicas.apply_next_live(env) {}
        }
        let (mut omissions, mut compact) = (Vec::new(), CompactItem::default());
        for (_, datagram) in network.datagrams.iter().filter(|(connection, _)| *connection == CHILD) {
            let Ok(Datagram::Data { items, .. }) = Datagram::decode(datagram) else { continue };
            compact.decode(split_items(items).next().unwrap().unwrap()).unwrap();
            omissions.extend(compact.iter().map(|transaction| transaction.get_omissions()));
        }
        omissions
    }

    fn commit_rows(&mut self, rows: &[(&str, Content<'_>)], class: Class) -> Omissions {
        let mut transaction = create_upserts(self.fixture.env.counters.applied_changes, rows);
        transaction.header.owner = self.fixture.env.id;
        self.call_flooder(|flooder, cx| {
            flooder.flood_own_transaction(cx, &transaction, transaction.header.encode(&transaction.changes), class);
            cx.replicas.queue_transaction(cx.env, cx.env.own_index, transaction, Class::Live);
        });
        self.flush_omissions().pop().unwrap_or_default()
    }

    fn receive_row(&mut self, offset: u64, content: Content<'_>, omission: Omission) -> Vec<Omissions> {
        let Transaction { header, changes } = create_upserts(offset, &[("a", content)]);
        let item: Bytes = header.encode(&changes);
        let mut writer = CompactWriter::default();
        assert!(writer.push_item(&item, create_omissions(omission)));
        self.call_flooder(|flooder, cx| {
            flooder.handle_compact_item(cx, SOURCE, 0, writer.get_item());
            flooder.update_row_requests(cx, LifecycleState::Fresh);
        });
        self.flush_omissions()
    }

    /// Returns whether the node sends a `VerbatimNack`, and whether its hellos ask for whole rows.
    fn poll_requests(&mut self) -> [bool; 2] {
        let network = self.fixture.run_link_timers(self.fixture.env.now - START);
        let datagrams = Vec::from_iter(network.datagrams.iter().map(|(_, bytes)| Datagram::decode(bytes).unwrap()));
        [
            datagrams.iter().any(|datagram| matches!(datagram, Datagram::VerbatimNack(_))),
            datagrams.iter().any(|datagram| matches!(datagram, Datagram::Hello(hello) if hello.needs_whole_rows)),
        ]
    }
}

#[test]
fn owner_omits_only_what_every_recent_version_of_the_row_has() {
    let (running, stopped) = (create_row(State::Running), create_row(State::Stopped));
    let (relabeled, moved) = (Content { metadata: b"\x01\x01k\x01v", ..running }, Content { app: "api", ..running });
    let mut node = TestNode::new();
    node.commit_rows(&[("a", running), ("b", running)], Class::Live);
    let steps = [
        (false, "a", running, Omission::Nothing),
        (true, "a", running, Omission::RouteAndMetadata),
        (false, "a", stopped, Omission::Route),
        (false, "a", relabeled, Omission::Route),
        (false, "a", relabeled, Omission::Route),
        (true, "a", relabeled, Omission::RouteAndMetadata),
        (false, "b", moved, Omission::Nothing),
        (false, "b", moved, Omission::Nothing),
        (false, "c", running, Omission::Nothing),
        (false, "c", stopped, Omission::Nothing),
        (true, "c", running, Omission::RouteAndMetadata),
    ];
    for (index, (is_later, id, content, expected)) in steps.into_iter().enumerate() {
        node.fixture.env.now += if is_later { STABLE_FIELD_AGE } else { millis(0) };
        assert_eq!(node.commit_rows(&[(id, content)], Class::Live), create_omissions(expected), "step {index}");
    }
    assert_eq!(node.commit_rows(&[("c", stopped), ("b", moved)], Class::Live), Omissions::default());
    node.commit_rows(&[("d", running)], Class::Bulk);
    assert_eq!(node.commit_rows(&[("d", stopped)], Class::Live), Omissions::default());
}

#[test]
fn delta_needs_no_predecessor_and_is_forwarded_as_a_delta() {
    let mut node = TestNode::new();
    node.receive_row(0, create_row(State::Running), Omission::Nothing);
    for offset in [5, 2] {
        let forwarded = node.receive_row(offset, create_row(State::Stopped), Omission::Route);
        assert_eq!(forwarded, [create_omissions(Omission::Route)]);
    }
    assert_eq!((node.fixture.env.counters.applied_changes, node.poll_requests()), (3, [false, false]));
}

#[test]
fn delta_without_its_base_is_requested_whole_unless_it_is_a_duplicate() {
    let moved = Content { app: "api", ..create_row(State::Running) };
    for (offset, expected_requests) in [(1, [false, false]), (0, [true, false]), (2, [true, true])] {
        let mut node = TestNode::new();
        node.receive_row(1, create_row(State::Running), Omission::Nothing);
        assert_eq!(node.receive_row(offset, moved, Omission::Route), []);
        assert_eq!((node.fixture.env.counters.applied_changes, node.poll_requests()), (1, expected_requests));
    }
}

#[test]
fn invalid_delta_is_quarantined_and_not_forwarded() {
    let mut node = TestNode::new();
    node.receive_row(0, create_row(State::Running), Omission::Nothing);
    assert_eq!(node.receive_row(1, Content { weight: 0, ..create_row(State::Stopped) }, Omission::Route), []);
    let mut events = std::iter::from_fn(|| node.fixture.replicas.poll_event());
    assert!(events.any(|event| event == ReplicaEvent::Quarantined));
    assert_eq!(node.fixture.env.counters.applied_changes, 1);
}
