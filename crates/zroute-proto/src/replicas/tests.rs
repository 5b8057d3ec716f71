use zroute_table::{OwnerIndex, OwnerVisibility};

use super::{Confirmation, ReplicaEvent};
use crate::durations::FLOOD_GRACE;
use crate::fixture::{
    FIRST_VERSION, Fixture, START, WRITER, create_coverage, create_entry, create_head, create_transaction,
    create_writer_record,
};
use crate::identity::dots::WriterId;
use crate::identity::lineage::WriterRecord;
use crate::state::{Class, Liveness};

fn apply_transaction(Fixture { env, replicas, .. }: &mut Fixture, index: OwnerIndex, offset: u64) {
    replicas.queue_transaction(env, index, create_transaction(offset), Class::Live);
    while replicas.apply_next_live(env) {}
}

/// Returns a live owner that has answered with one version, which the replica lacks.
fn create_answered_owner() -> (Fixture, OwnerIndex) {
    let mut fixture = Fixture::new();
    let index = fixture.add_peer();
    fixture.replicas.mark_alive(&mut fixture.env, index, START);
    assert_eq!(fixture.replicas.poll_event(), Some(ReplicaEvent::ConfirmationNeeded { index, valid_from: START }));
    fixture.replicas.accept_head(&mut fixture.env, index, create_head(1), START);
    (fixture, index)
}

fn get_answer(fixture: &Fixture, index: OwnerIndex) -> (OwnerVisibility, usize) {
    (fixture.replicas.get_table().get_owner_visibility(index), fixture.replicas.count_incomplete_owners())
}

#[test]
fn owner_is_asked_again_if_a_writer_follows_its_uncovered_answer() {
    let (Fixture { mut env, mut replicas, .. }, index) = create_answered_owner();
    let (id, parent, added) = (WriterId(8), Some(WRITER), create_coverage(0));
    replicas.add_writers(&mut env, index, &[WriterRecord { id, start: 2000, parent, added, ..create_writer_record() }]);
    assert_eq!(replicas[index].confirmation, Confirmation::Asking);
}

#[test]
fn owner_is_routed_only_once_the_replica_covers_its_answer() {
    let (mut fixture, index) = create_answered_owner();
    assert_eq!(get_answer(&fixture, index), (OwnerVisibility::Hidden, 1));
    apply_transaction(&mut fixture, index, 0);
    assert_eq!(get_answer(&fixture, index), (OwnerVisibility::Routable, 0));
}

/// After a heal, most transactions are of such owners.
#[test]
fn transaction_that_does_not_complete_its_owners_answer_shares_its_commit() {
    let (Fixture { mut env, mut replicas, .. }, index) = create_answered_owner();
    for (offset, expected) in [(1, 1), (2, 2), (0, 0)] {
        replicas.queue_transaction(&mut env, index, create_transaction(offset), Class::Live);
        assert!(replicas.apply_next_live(&mut env));
        assert_eq!(replicas.get_table().count_uncommitted_records(), expected, "after offset {offset}");
    }
    assert_eq!(replicas[index].confirmation, Confirmation::Confirmed);
}

/// K1072.
#[test]
fn transaction_without_memory_to_wait_in_is_fetched_and_does_not_mask_its_owner() {
    let (mut fixture, index) = create_answered_owner();
    apply_transaction(&mut fixture, index, 0);
    let (Fixture { env, replicas, .. }, header) = (&mut fixture, create_transaction(1).header);
    replicas.drop_transaction(env, index, &header, "staged bytes");
    let expected = ReplicaEvent::FetchNeeded { index, target: header.get_dots().into(), grace: FLOOD_GRACE };
    assert_eq!(std::iter::from_fn(|| replicas.poll_event()).last(), Some(expected));
    assert_eq!(get_answer(&fixture, index), (OwnerVisibility::Routable, 0));
}

#[test]
fn unverified_death_keeps_last_known_rows_and_a_verified_one_hides_them() {
    let (mut fixture, index) = create_answered_owner();
    apply_transaction(&mut fixture, index, 0);
    for (liveness, expected) in
        [(Liveness::Unverified, (OwnerVisibility::LastKnown, 1)), (Liveness::Dead, (OwnerVisibility::Hidden, 0))]
    {
        fixture.replicas.mark_dead(&mut fixture.env, index, liveness);
        assert_eq!(get_answer(&fixture, index), expected);
    }
}

#[test]
fn frozen_table_keeps_its_routes() {
    let (mut fixture, index) = create_answered_owner();
    apply_transaction(&mut fixture, index, 0);
    fixture.replicas.freeze_visibility();
    fixture.replicas.mark_dead(&mut fixture.env, index, Liveness::Dead);
    assert_eq!(get_answer(&fixture, index), (OwnerVisibility::Routable, 0));
    fixture.replicas.unfreeze_visibility(&mut fixture.env);
    assert_eq!(get_answer(&fixture, index), (OwnerVisibility::Hidden, 0));
}

#[test]
fn gap_asks_for_a_fetch() {
    let (mut fixture, index) = create_answered_owner();
    apply_transaction(&mut fixture, index, 2);
    assert_eq!(
        fixture.replicas.poll_event(),
        Some(ReplicaEvent::FetchNeeded {
            index,
            target: WRITER.get_dots(FIRST_VERSION..FIRST_VERSION + 2).into(),
            grace: FLOOD_GRACE
        })
    );
}

#[test]
fn member_revision_rises_with_routability_and_not_with_rows_or_records() {
    let (mut fixture, index) = create_answered_owner();
    let masked_revision = fixture.replicas.get_member_revision();
    apply_transaction(&mut fixture, index, 0);
    let routable_revision = fixture.replicas.get_member_revision();
    assert!(routable_revision > masked_revision);

    apply_transaction(&mut fixture, index, 1);
    fixture.replicas.observe_record(
        &mut fixture.env,
        index,
        &create_entry("peer", "far", 2).record,
        Default::default(),
    );
    assert_eq!(fixture.replicas.get_member_revision(), routable_revision);

    fixture.replicas.freeze_visibility();
    fixture.replicas.mark_dead(&mut fixture.env, index, Liveness::Dead);
    assert!(fixture.replicas.get_member_revision() > routable_revision);
}

#[test]
fn owner_counts_as_last_known_until_its_death_is_verified() {
    let (mut fixture, index) = create_answered_owner();
    apply_transaction(&mut fixture, index, 0);
    assert!(!fixture.replicas.has_last_known_owner());
    for (liveness, expected) in [(Liveness::Unverified, true), (Liveness::Dead, false)] {
        fixture.replicas.mark_dead(&mut fixture.env, index, liveness);
        assert_eq!(fixture.replicas.has_last_known_owner(), expected);
    }
}

#[test]
fn reordering_within_a_batch_asks_for_no_fetch() {
    let (mut fixture, index) = create_answered_owner();
    let Fixture { env, replicas, .. } = &mut fixture;
    [2, 0, 1]
        .into_iter()
        .for_each(|offset| replicas.queue_transaction(env, index, create_transaction(offset), Class::Live));
    assert!(replicas.prepare_live());
    while replicas.apply_next_live(env) {}
    assert_eq!(replicas[index].replica.get_seen().clone(), create_coverage(3));
    assert_eq!(replicas.poll_event(), None);
}
