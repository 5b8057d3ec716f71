//! `tests/support/table-0.2.0` is the table of `n0` after release 0.2.0 has stopped. `n1` has rebooted, and `n2` is dead.

use std::io::Write;

use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{LookupError, OwnerIndex, Writer};

use super::migration::{migrate_owner, migrate_saved_state};
use super::{ReplicaStore, SavedState, can_resume_table, encode_state};
use crate::config::Config;
use crate::data::snapshot::Epoch;
use crate::identity::dots::DotSet;
use crate::environment::Environment;
use crate::fixture::{START, UNIX_TIME_US, create_address};
use crate::state::{Death, Liveness};
use crate::wire::DrainState;

fn copy_released_table() -> tempfile::NamedTempFile {
    let mut file = tempfile::NamedTempFile::new().unwrap();
    file.write_all(include_bytes!("../../../../../tests/support/table-0.2.0")).unwrap();
    file
}

/// Migrates the table after a process that was killed when it had converted `converted_count` owners.
fn migrate_released_table(converted_count: u16) -> Writer {
    let file = copy_released_table();
    let mut table = Writer::reopen(&file).unwrap();
    (0..converted_count).for_each(|index| migrate_owner(&mut table, OwnerIndex(index)).unwrap());
    drop(table);
    let mut table = Writer::reopen(&file).unwrap();
    migrate_saved_state(&mut table).unwrap();
    table
}

#[test]
fn released_table_is_resumed_whole_also_after_an_interrupted_migration() {
    for converted_count in 0..=3 {
        let (config, boot_id) = (Config::new("n0", "nrt", create_address(1)), xxh3_64(b"fixture"));
        let table = migrate_released_table(converted_count);
        assert!(can_resume_table(&table, &config, boot_id));
        let (mut replicas, own_index) =
            ReplicaStore::new(table, &config, SavedState::new(START, START, boot_id)).unwrap();
        let mut env = Environment::new(config, own_index, START, UNIX_TIME_US, 0);
        let members = replicas.restore_state(&mut env, 1, |_, replicas, shown| {
            replicas.members[own_index].replica = shown.unwrap();
            Ok(())
        });
        assert_eq!(members.unwrap().len(), 2);
        assert!(replicas.get_first_local_version().is_some());

        let table = replicas.get_table();
        let expected = [
            ("n0", "own-1 Running", 1, false),
            ("n1", "live-1 Running, rebooted-1 Running", 2, false),
            ("n2", "dead-1 Stopped, dead-2 Running", 5, true),
        ];
        for (node, expected_rows, version_count, is_dead) in expected {
            let member = &replicas[table.iter_owners().find(|owner| owner.node == node).unwrap().index];
            let mut rows =
                Vec::from_iter(table.iter_rows(member.index).map(|row| format!("{} {:?}", row.id, row.state)));
            rows.sort();
            assert_eq!(rows.join(", "), expected_rows);
            assert_eq!(member.replica.get_seen().count_dots(), version_count, "{node}");
            assert_eq!(member.replica.delete_bounds.delete_end.version, member.replica.get_seen().get_end(), "{node}");
            assert_eq!((member.liveness == Liveness::Dead, member.is_monotonic), (is_dead, true), "{node}");
        }
        let routes = table.create_reader().unwrap().lookup("web", 8).or_else(LookupError::into_last_known).unwrap();
        assert_eq!(Vec::from_iter(routes.iter().map(|route| route.id())), ["own-1", "live-1"]);
    }
}

fn fail_migration_without_space(file: &tempfile::NamedTempFile) {
    let mut table = Writer::reopen(file).unwrap();
    table.set_capacity_limit(Some(0));
    (0..1 << 18).rev().step_by(8).find(|&length| table.allocate_owner_archive(OwnerIndex(0), length).is_ok()).unwrap();
    migrate_saved_state(&mut table).unwrap_err();
}

/// Release 0.2.0 refuses the table once it has been reopened, so nothing may fail for lack of space after that.
#[test]
fn reopen_reserves_the_space_for_the_migration() {
    const FREE_OFFSET: usize = 4096;
    let (file, owner) = (copy_released_table(), OwnerIndex(2));
    let mut words = std::fs::read(&file).unwrap().as_chunks::<8>().0.to_vec();
    let released_state = Writer::reopen(&file).unwrap().get_owner_state(owner).to_vec();
    let encode_span = |offset: usize, byte_count: usize| ((byte_count << 32 | offset) as u64).to_le_bytes();
    let offset = (0..FREE_OFFSET).find(|&offset| words[offset..].as_flattened().starts_with(&released_state)).unwrap();
    let span_index = words.iter().position(|&word| word == encode_span(offset, released_state.len())).unwrap();
    for tombstone_count in (0..70_000).step_by(500) {
        // The shortest tombstones grow most.
        let tombstones = vec![("a", 1_u64); tombstone_count];
        let replica = (Epoch::default(), DotSet::default(), tombstones, [None::<u64>; 3]);
        let state = encode_state(&(create_address(3), DrainState::default(), None::<Death>, true, replica));
        words[FREE_OFFSET..].as_flattened_mut()[..state.len()].copy_from_slice(&state);
        words[span_index] = encode_span(FREE_OFFSET, state.len());
        std::fs::write(&file, words.as_flattened()).unwrap();

        let mut table = Writer::reopen(&file).unwrap();
        table.set_capacity_limit(Some(0));
        migrate_saved_state(&mut table).unwrap_or_else(|error| panic!("with {tombstone_count} tombstones: {error}"));
        assert!(table.get_owner_journal_bytes(owner) > 4 * tombstone_count);
    }
}

#[test]
fn migration_without_space_fails_and_continues_later() {
    let file = copy_released_table();
    fail_migration_without_space(&file);

    let (mut table, expected) = (Writer::reopen(&file).unwrap(), migrate_released_table(0));
    migrate_saved_state(&mut table).unwrap();
    assert_eq!((table.get_table_state(), table.get_total_row_count()), (expected.get_table_state(), 5));
    for index in (0..3).map(OwnerIndex) {
        assert_eq!(table.get_owner_state(index), expected.get_owner_state(index));
        assert!(table.iter_owner_journal(index).eq(expected.iter_owner_journal(index)));
    }
}
