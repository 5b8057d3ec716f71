//! The conversion of tables that earlier releases have written.
//!
//! `tests/support/table-VERSION` is the table of `n0` after that release has stopped. `n1` has rebooted, and `n2` is dead.
//! In that of 0.3.0, `n2` is drained too, and `n3` has lost its disk and died, so that its first rows are in the archive.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::{
    Config, DotSet, LegacyDrain, LegacyEpoch, MemberView, Node, Startup, can_resume_table, migrate_saved_state,
};
use zroute_table::{LookupError, OwnerIndex, Row, Writer, interrupt_after_stores};

const TABLE_0_2_0: &[u8] = include_bytes!("../../../tests/support/table-0.2.0");
const TABLE_0_3_0: &[u8] = include_bytes!("../../../tests/support/table-0.3.0");

fn resume_table(mut table: Writer) -> Node {
    migrate_saved_state(&mut table).unwrap();
    let (config, boot_id) = (Config::new("n0", "nrt", ([10, 0, 0, 1], 7401).into()), xxh3_64(b"fixture"));
    assert!(can_resume_table(&table, &config, boot_id));
    let host_time = Duration::ZERO;
    let startup = Startup { table, replay: None, contacts: None, unix_time_us: 1 << 50, host_time, boot_id, seed: 1 };
    Node::new(config, startup, Duration::ZERO).unwrap()
}

/// Returns one line for each member, with the number of its changes and its rows.
fn describe_members(node: &Node) -> Vec<String> {
    let describe_member = |member: MemberView<'_>| {
        let describe_row = |row: Row<'_>| format!("{} {:?} {:?} {}", row.id, row.state, row.standing, row.writer_id);
        let mut rows = Vec::from_iter(node.table().iter_rows(member.index).map(describe_row));
        rows.sort();
        // Version 0 is no change.
        let (change_count, drain) = (member.versions.count_dots() - 1, if member.is_drained { " drained" } else { "" });
        format!("{}{drain}, {change_count} changes: {}", member.node, rows.join(", "))
    };
    let mut lines = Vec::from_iter(node.iter_members().map(describe_member));
    lines.sort();
    lines
}

fn list_route_ids(node: &Node) -> Vec<String> {
    let routes = node.table().create_reader().unwrap().lookup("web", 8).or_else(LookupError::into_last_known).unwrap();
    let mut ids = Vec::from_iter(routes.iter().map(|route| route.id().to_owned()));
    ids.sort();
    ids
}

/// Kills the migration of `content` before each of its stores in turn.
fn check_interrupted_migrations(content: &[u8], expected_members: &[&str]) {
    let mut digests = Vec::new();
    for mut store_count in 0.. {
        let mut table = Writer::reopen_anonymous_copy(content).unwrap();
        let is_interrupted = interrupt_after_stores(&mut store_count, || migrate_saved_state(&mut table).unwrap());
        let node = resume_table(Writer::reopen_anonymous(table).unwrap());
        assert_eq!(describe_members(&node), expected_members, "after {} stores", digests.len());
        assert_eq!(list_route_ids(&node), ["live-1", "own-1"]);
        digests.push(node.get_status().digest);
        if !is_interrupted {
            break;
        }
    }
    assert!(digests.len() > 20 && digests.iter().all(|digest| *digest == digests[0]), "{digests:?}");
}

#[test]
fn table_of_0_2_0_is_resumed_whole_also_after_an_interrupted_migration() {
    let expected = [
        "n0, 1 changes: own-1 Running Current 0",
        "n1, 2 changes: live-1 Running Current 0, rebooted-1 Running OtherBoot 0",
        "n2, 5 changes: dead-1 Stopped Current 0, dead-2 Running Current 0",
    ];
    check_interrupted_migrations(TABLE_0_2_0, &expected);
}

#[test]
fn table_of_0_3_0_is_resumed_whole_also_after_an_interrupted_migration() {
    let expected = [
        "n0, 3 changes: own-1 Running Current 0",
        "n1, 2 changes: live-1 Running Current 0, rebooted-1 Running OtherBoot 0",
        "n2 drained, 5 changes: dead-1 Stopped Current 0, dead-2 Running Current 0",
        "n3, 3 changes: later-1 Running Current 0, lost-1 Stopped Current 0",
    ];
    check_interrupted_migrations(TABLE_0_3_0, &expected);
}

/// The earlier release refuses the table once it has been reopened, so nothing may fail for lack of space after that.
#[test]
fn reopen_reserves_the_space_for_the_migration() {
    const FREE_OFFSET: usize = 4096;
    let (owner, mut words) = (OwnerIndex(2), TABLE_0_2_0.as_chunks::<8>().0.to_vec());
    let released_state = Writer::reopen_anonymous_copy(TABLE_0_2_0).unwrap().get_owner_state(owner).to_vec();
    let encode_span = |offset: usize, byte_count: usize| ((byte_count << 32 | offset) as u64).to_le_bytes();
    let offset = (0..FREE_OFFSET).find(|&offset| words[offset..].as_flattened().starts_with(&released_state)).unwrap();
    let span_index = words.iter().position(|&word| word == encode_span(offset, released_state.len())).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    for tombstone_count in (0..70_000).step_by(500) {
        // The shortest tombstones grow most. They are above a gap, so each becomes a deferred change.
        let tombstones = vec![("a", 2_u64); tombstone_count];
        let replica =
            (LegacyEpoch { start: 1, ..LegacyEpoch::default() }, DotSet::default(), tombstones, [None::<u64>; 3]);
        let address = std::net::SocketAddr::from(([10, 0, 0, 3], 7401));
        let mut state =
            postcard::to_extend(&(address, LegacyDrain::default(), None::<u64>, true, replica), Vec::new()).unwrap();
        state.extend(xxh3_64(&state).to_le_bytes());
        words[FREE_OFFSET..].as_flattened_mut()[..state.len()].copy_from_slice(&state);
        words[span_index] = encode_span(FREE_OFFSET, state.len());
        std::fs::write(&file, words.as_flattened()).unwrap();

        let mut table = Writer::reopen(&file).unwrap();
        table.set_owner_watermark(owner, 0);
        table.commit();
        table.set_capacity_limit(Some(0));
        migrate_saved_state(&mut table).unwrap_or_else(|error| panic!("with {tombstone_count} tombstones: {error}"));
        assert!(table.get_owner_journal_bytes(owner) > 4 * tombstone_count);
    }
}

#[test]
fn migration_without_space_fails_and_continues_later() {
    for content in [TABLE_0_2_0, TABLE_0_3_0] {
        let mut table = Writer::reopen_anonymous_copy(content).unwrap();
        table.set_capacity_limit(Some(0));
        let fill_table = |length: &u32| table.allocate_owner_archive(OwnerIndex(0), *length).is_ok();
        (0..1 << 18).rev().step_by(8).find(fill_table).unwrap();
        migrate_saved_state(&mut table).unwrap_err();

        table.set_capacity_limit(None);
        let node = resume_table(Writer::reopen_anonymous(table).unwrap());
        let expected = resume_table(Writer::reopen_anonymous_copy(content).unwrap());
        assert_eq!(describe_members(&node), describe_members(&expected));
    }
}
