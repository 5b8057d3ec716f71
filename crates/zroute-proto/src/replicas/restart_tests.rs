//! What a process finds in the table of one that was killed within a step, before it saved its state.

use std::io::{self, Cursor, Read, Seek, SeekFrom};
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use zroute_table::{LookupError, OwnerIndex, Writer};

use super::{ReplicaEvent, ReplicaStore, SavedState, StagedSlice, can_resume_table};
use crate::data::change::{Change, ChangeIter};
use crate::data::change_set::ChangeSet;
use crate::data::transaction::{Transaction, TransactionHeader};
use crate::durations::SILENCE_TIMEOUT;
use crate::event::Event;
use crate::fixture::{
    BOOT_ID, FIRST_VERSION, Fixture, START, WRITER, create_address, create_changes, create_coverage, create_entry,
    create_head, create_transaction, create_writer_record,
};
use crate::identity::deletes::KEPT_TOMBSTONE_COUNT;
use crate::identity::dots::WriterId;
use crate::identity::lineage::WriterRecord;
use crate::log::{CheckpointWriter, ProcessStamp, Replay, replay, replay_source};
use crate::state::{Class, Liveness};
use crate::wire::{LinkRecord, OwnerHead};

/// A node with a replica of the member `peer`.
pub(super) struct Receiver {
    pub fixture: Fixture,
    pub index: OwnerIndex,
}

/// Returns the transaction that upserts or deletes the rows `ids`, with the versions from `offset` on.
fn create_bulk_transaction(offset: u64, ids: Range<u64>, is_delete: bool) -> Transaction {
    let mut changes = ChangeSet::default();
    for id in ids {
        let upsert = create_changes(&format!("row-{id}"));
        let change = ChangeIter(&upsert.encoded).next().unwrap();
        changes.push(&Change { content: change.content.filter(|_| !is_delete), ..change });
    }
    let header = TransactionHeader { change_count: changes.change_count as u32, ..create_transaction(offset).header };
    Transaction { header, changes: changes.share_encoding() }
}

pub(super) fn create_upserts(offset: u64, ids: Range<u64>) -> Transaction {
    create_bulk_transaction(offset, ids, false)
}

pub(super) fn create_deletes(offset: u64, ids: Range<u64>) -> Transaction {
    create_bulk_transaction(offset, ids, true)
}

impl Receiver {
    /// Returns a node that routes the owner, and has applied `transactions` and saved its state.
    pub(super) fn new(transactions: impl IntoIterator<Item = Transaction>) -> Self {
        let mut fixture = Fixture::new();
        let mut receiver = Self { index: fixture.add_peer(), fixture };
        receiver.accept_answer(0);
        transactions.into_iter().for_each(|transaction| receiver.apply_transaction(transaction));
        let Fixture { env, replicas, .. } = &mut receiver.fixture;
        replicas.save_state(env, true, |_| (create_address(2), None));
        receiver
    }

    pub(super) fn accept_answer(&mut self, version_count: u64) {
        let Fixture { env, replicas, .. } = &mut self.fixture;
        replicas.mark_alive(env, self.index, START);
        replicas.accept_head(env, self.index, create_head(version_count), START);
    }

    pub(super) fn apply_transaction(&mut self, transaction: Transaction) {
        let slice_count = transaction.header.change_count.div_ceil(1000);
        self.queue_transaction(transaction);
        self.apply_slices(slice_count);
    }

    pub(super) fn queue_transaction(&mut self, transaction: Transaction) {
        self.fixture.replicas.queue_transaction(&mut self.fixture.env, self.index, transaction, Class::Live);
    }

    pub(super) fn apply_slices(&mut self, slice_count: u32) {
        let Fixture { env, replicas, .. } = &mut self.fixture;
        while replicas.apply_next_live(env) {}
        for _ in 0..slice_count {
            let slice = &mut StagedSlice::default();
            while replicas.apply_next_staged(env, slice) {}
        }
    }

    pub(super) fn expire_held_transactions(&mut self) {
        self.fixture.env.now += SILENCE_TIMEOUT;
        self.fixture.replicas.run_hold_timers(&mut self.fixture.env);
    }

    pub(super) fn merge_replica(&mut self, source: &Self) -> bool {
        let Fixture { env, replicas, .. } = &mut self.fixture;
        let (store, replica) = (source.fixture.replicas.get_store(), &source.fixture.replicas[source.index].replica);
        let snapshot = replica.build_snapshot(store, replicas[self.index].replica.get_seen());
        replicas.merge_valid_snapshot(env, self.index, &snapshot)
    }

    pub(super) fn restart(self) -> Self {
        self.restart_with_log(Replay::default())
    }

    fn restart_with_log(mut self, log: Replay) -> Self {
        let table = Writer::reopen_anonymous(self.fixture.replicas.into_table()).unwrap();
        let env = &mut self.fixture.env;
        let mut replicas = ReplicaStore::new(table, &env.config, SavedState::new(START, Duration::ZERO, 1)).unwrap().0;
        let members = replicas.restore_state(env, log).unwrap();
        assert_eq!(members.len(), 1, "the restart has discarded the owner");
        self.fixture.replicas = replicas;
        self
    }

    pub(super) fn set_capacity_limit(&mut self, byte_count: Option<usize>) {
        self.fixture.replicas.lend_table().set_capacity_limit(byte_count);
    }

    /// Returns the number of routes, fresh or last known.
    pub(super) fn count_routes(&self) -> usize {
        let reader = self.fixture.replicas.get_table().create_reader().unwrap();
        reader.lookup("web", usize::MAX).or_else(LookupError::into_last_known).unwrap().len()
    }

    pub(super) fn assert_equal_replica(&self, expected: &Self) {
        assert_eq!(self.fixture.replicas[self.index].to_head(), expected.fixture.replicas[expected.index].to_head());
    }
}

#[test]
fn death_verifies_a_reboot_until_the_owner_confirms_the_replica() {
    let record = LinkRecord { boot_id: 2, is_established: false, ..create_entry("peer", "far", 2).record };
    for (is_confirmed, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut receiver = Receiver::new([create_upserts(0, 0..1)]);
        let Fixture { env, replicas, .. } = &mut receiver.fixture;
        replicas.mark_dead(env, receiver.index, Liveness::Dead);
        replicas.mark_alive(env, receiver.index, START);
        if is_confirmed {
            receiver.accept_answer(1);
        }
        let Fixture { env, replicas, .. } = &mut receiver.fixture;
        replicas.save_state(env, true, |_| (create_address(2), None));
        let Receiver { mut fixture, index } = if is_restarted { receiver.restart() } else { receiver };
        fixture.replicas.mark_alive(&mut fixture.env, index, START);
        fixture.replicas.observe_record(&mut fixture.env, index, &record, Default::default());
        assert_eq!(fixture.replicas[index].visibility.may_lack_rows, is_confirmed, "is_restarted: {is_restarted}");
    }
}

#[test]
fn kill_after_slices_or_a_merge_keeps_every_row_and_version() {
    let mut source = Receiver::new([create_upserts(0, 0..10)]);
    source.apply_transaction(create_upserts(10, 10..3000));
    source.apply_transaction(create_deletes(3000, 0..5));
    let mut receiver = Receiver::new([create_upserts(0, 0..10)]);
    assert!(receiver.merge_replica(&source));
    let receiver = receiver.restart();
    receiver.assert_equal_replica(&source);
    source.restart().assert_equal_replica(&receiver);
    assert_eq!(receiver.count_routes(), 2995);
}

#[test]
fn kill_before_the_commit_rolls_back_rows_and_versions() {
    let mut receiver = Receiver::new([create_upserts(0, 0..10)]);
    let Fixture { env, replicas, .. } = &mut receiver.fixture;
    for transaction in [create_deletes(10, 0..5), create_upserts(20, 8..30)] {
        replicas.queue_transaction(env, receiver.index, transaction, Class::Live);
        assert!(replicas.apply_next_live(env));
    }
    receiver.restart().assert_equal_replica(&Receiver::new([create_upserts(0, 0..10)]));
}

#[test]
fn restart_behind_a_gap_remembers_every_delete() {
    let mut receiver = Receiver::new([create_upserts(0, 0..3001)]);
    (0..3000).step_by(3).for_each(|id| receiver.apply_transaction(create_deletes(6001 + id, id..id + 3)));
    let mut receiver = receiver.restart().restart();
    receiver.apply_transaction(create_upserts(3001, 0..3000));
    assert_eq!(receiver.count_routes(), 1);
    let journal_bytes = receiver.fixture.replicas.get_table().get_owner_journal_bytes(receiver.index);
    assert!(
        journal_bytes < 100 + 10 * KEPT_TOMBSTONE_COUNT,
        "a replica without a gap has a journal of {journal_bytes} bytes"
    );
}

#[test]
fn table_that_is_older_than_the_log_hides_its_rows_until_they_are_confirmed() {
    let receiver = Receiver::new([create_upserts(0, 0..10)]);
    let Fixture { env, replicas, .. } = &receiver.fixture;
    let (own, store) = (&replicas[env.own_index].replica, replicas.get_store());
    let later_process = ProcessStamp { boot_id: BOOT_ID, table_id: 2, started_at: Duration::from_secs(1) };
    let log =
        CheckpointWriter::new(own, store, "local", None, 0, later_process).take_page(own, store, 1, [].into_iter());
    let mut receiver = receiver.restart_with_log(replay(&log.encode()).unwrap()).restart();
    assert_eq!(receiver.count_routes(), 0);
    assert!(!receiver.fixture.replicas[receiver.index].is_readable());
    receiver.accept_answer(10);
    receiver.fixture.replicas.unfreeze_visibility(&mut receiver.fixture.env);
    assert_eq!(receiver.count_routes(), 10);
}

/// A log whose reads panic once `is_broken` is set.
#[derive(Debug)]
struct PanickingLog {
    file: Cursor<Vec<u8>>,
    is_broken: Arc<AtomicBool>,
}

impl Read for PanickingLog {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        assert!(!self.is_broken.load(Ordering::Relaxed), "injected panic");
        self.file.read(buffer)
    }
}

impl Seek for PanickingLog {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

#[test]
fn table_whose_restore_panics_is_not_resumed_again() {
    let Fixture { mut env, replicas, .. } = Receiver::new([]).fixture;
    let (own, store) = (&replicas[env.own_index].replica, replicas.get_store());
    let mut checkpoint = CheckpointWriter::new(own, store, "local", None, 0, replicas.get_process_stamp());
    let file = Cursor::new(checkpoint.take_page(own, store, 1, [].into_iter()).encode());
    let is_broken = Arc::new(AtomicBool::new(false));
    let log = replay_source(PanickingLog { file, is_broken: is_broken.clone() }).unwrap();
    let saved_state = SavedState::new(START, Duration::ZERO, 1);
    let mut replicas = ReplicaStore::new(replicas.into_table(), &env.config, saved_state).unwrap().0;
    assert!(can_resume_table(replicas.get_table(), &env.config, 1));
    is_broken.store(true, Ordering::Relaxed);
    assert!(catch_unwind(AssertUnwindSafe(|| replicas.restore_state(&mut env, log))).is_err());
    assert!(!can_resume_table(replicas.get_table(), &env.config, 1));
}

#[test]
fn withdrawal_for_a_held_transaction_reaches_watchers_and_outlasts_a_restart() {
    for is_frozen in [false, true] {
        let (mut receiver, mut delete) = (Receiver::new([create_upserts(0, 0..2)]), create_deletes(0, 0..1));
        receiver.fixture.replicas.set_change_capture(true);
        if is_frozen {
            receiver.fixture.replicas.freeze_visibility();
        }
        (delete.header.writer, delete.header.first_version) = (WriterId(8), FIRST_VERSION + 100);
        receiver.apply_transaction(delete);
        receiver.fixture.env.events.clear();
        receiver.expire_held_transactions();
        let Fixture { env, replicas, .. } = &receiver.fixture;
        let owner = &replicas[receiver.index];
        assert!(owner.visibility.is_last_known(), "is_frozen: {is_frozen}");
        // For this event, a watcher drops all routes of an owner that is masked.
        assert!(env.events.iter().any(|event| matches!(event, Event::MemberChanged { id, .. } if *id == owner.id)));
        assert_eq!(receiver.count_routes(), 1);
        let receiver = receiver.restart();
        let withdrawals = receiver.fixture.replicas[receiver.index].replica.withdrawals.as_ref().unwrap();
        assert_eq!(*withdrawals.row_dots, [WRITER.get_dot(FIRST_VERSION)].into());
    }
}

#[test]
fn restart_remembers_the_dot_of_a_stop_of_an_unknown_writer() {
    let (mut receiver, mut delete) = (Receiver::new([create_upserts(0, 0..2)]), create_deletes(0, 0..1));
    (delete.header.writer, delete.header.first_version) = (WriterId(8), FIRST_VERSION + 100);
    receiver.apply_transaction(delete);
    receiver.expire_held_transactions();
    let mut receiver = receiver.restart();
    receiver.apply_transaction(create_upserts(2, 0..1));
    assert_eq!(receiver.count_routes(), 1);
}

/// Returns a node whose 1,000 of 1,001 rows are withdrawn for deletes from version 2,001 on, which did not fit.
fn create_receiver_with_withdrawals() -> Receiver {
    let mut receiver = Receiver::new([create_upserts(0, 0..1001)]);
    receiver.set_capacity_limit(Some(0));
    receiver.apply_transaction(create_deletes(2001, 0..1000));
    receiver.set_capacity_limit(None);
    assert_eq!(receiver.fixture.replicas.get_table().iter_withdrawn_rows(receiver.index).count(), 1000);
    receiver
}

#[test]
fn older_write_keeps_a_deferred_stop_and_a_later_one_ends_it() {
    let mut receiver = create_receiver_with_withdrawals();
    receiver.apply_transaction(create_upserts(1001, 0..1000));
    assert_eq!(receiver.count_routes(), 1);
    receiver.apply_transaction(create_upserts(3001, 0..10));
    assert_eq!(receiver.count_routes(), 11);
}

#[test]
fn merge_that_may_undo_a_deferred_stop_after_a_restart_waits_for_the_answer_and_keeps_the_routes() {
    let mut receiver = create_receiver_with_withdrawals().restart();
    let mut source = Receiver::new([create_upserts(0, 0..1001), create_upserts(1001, 0..1000)]);
    assert!(!receiver.merge_replica(&source));
    receiver.accept_answer(3001);
    assert!(!receiver.merge_replica(&source));
    assert_eq!(receiver.count_routes(), 1);
    source.apply_transaction(create_deletes(2001, 0..1000));
    source.apply_transaction(create_upserts(3001, 0..10));
    assert!(receiver.merge_replica(&source));
    assert_eq!(receiver.count_routes(), 11);
}

#[test]
fn older_merge_after_a_restart_hides_the_owner_of_a_deferred_stop_until_it_is_confirmed() {
    let mut receiver = create_receiver_with_withdrawals().restart();
    assert_eq!(receiver.count_routes(), 1);
    receiver.apply_transaction(create_upserts(1001, 0..1000));
    assert_eq!(receiver.count_routes(), 1);
    receiver.fixture.replicas.mark_dead(&mut receiver.fixture.env, receiver.index, Liveness::Dead);
    assert!(receiver.merge_replica(&Receiver::new([create_upserts(0, 0..1001), create_upserts(1001, 0..1000)])));
    let mut receiver = receiver.restart();
    receiver.accept_answer(3001);
    receiver.fixture.replicas.unfreeze_visibility(&mut receiver.fixture.env);
    assert_eq!(receiver.count_routes(), 0);
    receiver.apply_transaction(create_deletes(2001, 0..1000));
    assert_eq!(receiver.count_routes(), 1);
}

#[test]
fn transaction_of_an_unknown_writer_waits_for_its_record_and_keeps_the_owner_routable() {
    let (mut receiver, mut upsert) = (Receiver::new([create_upserts(0, 0..1)]), create_upserts(0, 1..2));
    let (id, added) = (WriterId(8), create_coverage(1));
    let record = WriterRecord { id, start: FIRST_VERSION + 1, parent: Some(WRITER), added, ..create_writer_record() };
    (upsert.header.writer, upsert.header.first_version) = (id, record.start + 1);
    receiver.apply_transaction(upsert);
    let Fixture { env, replicas, .. } = &mut receiver.fixture;
    let query = ReplicaEvent::WriterNeeded(replicas[receiver.index].id, id);
    for _ in 0..3 {
        env.now += Duration::from_millis(300);
        replicas.run_hold_timers(env);
        assert_eq!(std::iter::from_fn(|| replicas.poll_event()).filter(|event| *event == query).count(), 1);
        assert!(replicas[receiver.index].visibility.is_routable());
    }
    assert_eq!(replicas.get_table().get_row_count(receiver.index), 1);
    replicas.add_writers(env, receiver.index, &[record]);
    receiver.apply_slices(1);
    receiver.expire_held_transactions();
    assert!(receiver.fixture.replicas[receiver.index].visibility.is_routable());
    assert_eq!(receiver.count_routes(), 2);
}

/// A start without a table knows no writer, so it holds the transactions of every owner whose rows have not arrived.
#[test]
fn overdue_transaction_keeps_the_answer_that_names_its_writer() {
    let (mut receiver, mut upsert) = (Receiver::new([create_upserts(0, 0..1)]), create_upserts(0, 1..2));
    let (id, added) = (WriterId(8), create_coverage(1));
    let record = WriterRecord { id, start: FIRST_VERSION + 1, parent: Some(WRITER), added, ..create_writer_record() };
    let head = OwnerHead { writer: id, coverage: create_coverage(1).union(&record.get_dot().into()), ..create_head(1) };
    receiver.fixture.replicas.accept_head(&mut receiver.fixture.env, receiver.index, head, START);
    (upsert.header.writer, upsert.header.first_version) = (id, record.start + 1);
    receiver.apply_transaction(upsert);
    receiver.expire_held_transactions();
    receiver.fixture.replicas.add_writers(&mut receiver.fixture.env, receiver.index, &[record]);
    assert!(!receiver.fixture.replicas[receiver.index].visibility.is_routable());
    receiver.apply_slices(1);
    assert!(receiver.fixture.replicas[receiver.index].visibility.is_routable());
    assert_eq!(receiver.count_routes(), 2);
}

/// K354: without the writer's record, the transaction's rows may be conflicts, so a fresh answer could be wrong.
#[test]
#[should_panic(expected = "the owner is masked")]
fn owner_stays_routable_while_the_query_for_its_writer_has_no_answer() {
    let (mut receiver, mut upsert) = (Receiver::new([create_upserts(0, 0..1)]), create_upserts(0, 1..2));
    (upsert.header.writer, upsert.header.first_version) = (WriterId(8), FIRST_VERSION + 2);
    receiver.apply_transaction(upsert);
    assert!(receiver.fixture.replicas[receiver.index].visibility.is_routable());
    receiver.expire_held_transactions();
    assert!(receiver.fixture.replicas[receiver.index].visibility.is_routable(), "the owner is masked");
}
