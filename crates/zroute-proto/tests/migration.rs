//! The conversion of tables that earlier releases have written.
//!
//! `tests/support/table-VERSION` is the table of `n0` after that release has stopped. `n1` has rebooted, and `n2` is dead.
//! In that of 0.3.0, `n2` is drained too, and `n3` has lost its disk and died, so that its first rows are in the archive.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::{
    Change, Config, DotSet, LegacyDrain, LegacyEpoch, MemberView, Node, NodeId, Startup, TransactionHeader, WriterId,
    can_resume_table, migrate_saved_state,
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

fn seal_bytes(mut content: Vec<u8>) -> Vec<u8> {
    content.extend(xxh3_64(&content).to_le_bytes());
    content
}

fn find_owner(table: &Writer, node: &str) -> OwnerIndex {
    table.iter_owners().find(|owner| owner.node == node).unwrap().index
}

#[test]
fn unfinished_load_of_0_3_0_is_rolled_back_to_its_archive() {
    let mut table = Writer::reopen_anonymous_copy(TABLE_0_3_0).unwrap();
    let owner = find_owner(&table, "n3");
    let entry = table.iter_owner_journal(owner).next().unwrap();
    // `is_loading` precedes two empty options and the checksum.
    let entry = seal_bytes([&entry[..entry.len() - 11], &[1, 0, 0]].concat());
    table.replace_owner_journal(owner, &entry).unwrap();
    table.commit();
    let expected = "n3, 2 changes: later-1 Starting Current 0, lost-1 Stopped Current 0";
    assert_eq!(describe_members(&resume_table(table))[3], expected);
}

#[test]
fn delete_above_a_gap_of_0_3_0_keeps_its_row_unrouted_and_is_fetched_again() {
    let mut table = Writer::reopen_anonymous_copy(TABLE_0_3_0).unwrap();
    let owner = find_owner(&table, "n1");
    let version = table.get_owner_watermark(owner) + 1;
    let (versions, tombstones) = (vec![(version, 1_u64)], vec![("live-1", version, 0_u64)]);
    let entry = postcard::to_stdvec(&(LegacyEpoch::default(), versions, tombstones, [0_u8; 12])).unwrap();
    table.append_owner_journal(owner, &seal_bytes(entry)).unwrap();
    table.commit();
    let node = resume_table(table);
    assert_eq!(list_route_ids(&node), ["own-1"]);
    assert!(describe_members(&node)[1].starts_with("n1, 2 changes: "));
}

#[test]
fn partly_applied_transaction_of_0_3_0_is_completed_without_the_log() {
    let mut table = Writer::reopen_anonymous_copy(TABLE_0_3_0).unwrap();
    let (owner, first_version) = (NodeId::from_name("n0"), table.get_row(OwnerIndex(0), "own-1").unwrap().version + 2);
    let mut changes = Vec::new();
    ["own-2", "own-1"].into_iter().for_each(|id| Change::new(id, None).encode(&mut changes));
    let header = TransactionHeader {
        owner,
        writer: WriterId(1),
        first_version,
        change_count: 2,
        commit_time_ms: 0,
        replaces_route: false,
        actor: None,
    };
    let (encoded, header_length) = (header.encode(&changes), postcard::to_stdvec(&(0_u8, header)).unwrap().len());
    let legacy_header = postcard::to_stdvec(&(0_u8, owner, first_version, 0_u64, 2_u32, 1_u64)).unwrap();
    let transaction = seal_bytes([&legacy_header, &encoded[header_length..encoded.len() - 8]].concat());
    table.update_pending_writes(|_| false, &[&transaction]).unwrap();
    assert_eq!(describe_members(&resume_table(table))[0], "n0, 4 changes: ");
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
        let state = (address, LegacyDrain::default(), None::<u64>, true, replica);
        let state = seal_bytes(postcard::to_stdvec(&state).unwrap());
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
