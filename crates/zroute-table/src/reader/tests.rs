//! Exact interleavings of a read and the writer, which the stress test reaches only by chance.

use std::{
    path::Path,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use super::{Reader, pick::pick_route};
use crate::{LookupError, OwnerIndex, OwnerVisibility, RegionIndex, Route, Row, State, Writer};

fn add_instance(writer: &mut Writer, node: &str) -> OwnerIndex {
    let owner = writer.add_owner(node, RegionIndex(0)).unwrap();
    write_row(writer, owner, 1);
    writer.set_owner_visibility(owner, OwnerVisibility::Routable);
    owner
}

fn create_table(path: &Path, node: &str) -> Writer {
    let mut writer = Writer::create(path).unwrap();
    writer.add_region("nrt").unwrap();
    add_instance(&mut writer, node);
    writer
}

fn write_row(writer: &mut Writer, owner: OwnerIndex, version: u64) {
    let address = ([127, 0, 0, 1], 80).into();
    let (state, metadata) = (State::Running, &[][..]);
    writer.upsert_row(
        owner,
        &Row {
            id: "a",
            app: "web",
            address,
            state,
            weight: 1,
            metadata,
            version,
            writer_id: 0,
            standing: crate::Standing::Current,
            checksum: 0,
            health: &[],
        },
    );
    writer.commit();
}

/// Picks, and runs `interfere` after the first attempt has read the header. Returns the number of attempts too.
fn pick_with_interference(
    is_routable: bool,
    mut interfere: impl FnMut(&mut Writer, OwnerIndex),
) -> (Option<Route>, usize) {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::create(directory.path().join("table")).unwrap();
    writer.add_region("nrt").unwrap();
    add_instance(&mut writer, "unroutable");
    writer.set_owner_visibility(OwnerIndex(0), OwnerVisibility::Hidden);
    let owner = add_instance(&mut writer, "first");
    writer.set_owner_visibility(owner, if is_routable { OwnerVisibility::Routable } else { OwnerVisibility::Hidden });
    let (reader, mut route, mut attempt_count): (Reader, _, _) = (writer.create_reader().unwrap(), None, 0);
    let status = reader.read(|snapshot| {
        attempt_count += 1;
        if attempt_count == 1 {
            interfere(&mut writer, owner);
        }
        pick_route(snapshot, b"web", 0, &[], &[], &mut route)
    });
    status.or_else(LookupError::into_last_known).unwrap();
    (route, attempt_count)
}

#[test]
fn read_is_repeated_only_if_memory_was_reused() {
    for (last_version, expected_attempt_count) in [(1000, 1), (100_000, 2)] {
        let initial_retry_count = Reader::get_thread_retry_count();
        let (route, attempt_count) = pick_with_interference(true, |writer, owner| {
            (2..=last_version).for_each(|version| write_row(writer, owner, version));
        });
        assert_eq!((route.unwrap().version, attempt_count), (last_version, expected_attempt_count));
        assert_eq!(Reader::get_thread_retry_count() - initial_retry_count, attempt_count as u64 - 1);
    }
}

#[test]
fn read_is_repeated_if_an_owner_index_was_reused() {
    let (route, attempt_count) = pick_with_interference(true, |writer, owner| {
        writer.remove_owner(owner);
        assert_eq!(add_instance(writer, "second"), owner);
    });
    assert_eq!((route.unwrap().node(), attempt_count), ("second", 2));
}

#[test]
fn read_does_not_use_an_owner_that_became_routable_after_its_start_and_is_repeated() {
    let (route, attempt_count) =
        pick_with_interference(false, |writer, owner| writer.set_owner_visibility(owner, OwnerVisibility::Routable));
    assert_eq!((route.unwrap().node(), attempt_count), ("first", 2));
}

#[test]
fn read_does_not_combine_a_replaced_owner_table_with_later_rows() {
    let (route, _) = pick_with_interference(true, |writer, owner| {
        (0..100).for_each(|index| _ = writer.add_owner(&format!("node-{index}"), RegionIndex(0)).unwrap());
        writer.set_owner_visibility(owner, OwnerVisibility::Hidden);
        write_row(writer, owner, 2);
    });
    assert_eq!(route, None, "version 2 was never routable");
}

#[test]
fn reader_reaches_the_newest_table_after_another_thread_installed_an_older_one() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    let publish_table = |node| create_table(&path, node).publish().unwrap();
    publish_table("first");
    let reader = Reader::open(&path).unwrap();
    let first = reader.current.load_full();
    publish_table("second");
    reader.follow_successor(&first);
    publish_table("third");
    let (memory, _) = reader.follow_successor(&first);
    let (is_superseded, _) = super::load_status(&memory);
    assert!(!is_superseded, "the reader stayed on a superseded table");
}

#[test]
fn lookup_switches_to_a_table_that_was_mapped_before_its_publication() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    create_table(&path, "first").publish().unwrap();
    let reader = Reader::open(&path).unwrap();
    let pick_node = || reader.pick("web", 0).or_else(LookupError::into_last_known).unwrap().unwrap().node().to_owned();
    let (mut second, start) = (create_table(&path, "second"), Instant::now());
    let staged = loop {
        if let Some(staged) = reader.source.as_ref().unwrap().staged.load_full() {
            break staged;
        }
        assert!(start.elapsed() < Duration::from_secs(120), "timeout waiting until the staged table is mapped");
        thread::sleep(Duration::from_millis(1));
    };
    assert_eq!(pick_node(), "first");
    second.publish().unwrap();
    assert_eq!(pick_node(), "second");
    assert!(Arc::ptr_eq(&staged, &reader.current.load()));
}

#[test]
fn first_lookup_after_the_publication_of_a_deleted_tables_successor_uses_the_successor() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    create_table(&path, "first").publish().unwrap();
    let reader = Reader::open(&path).unwrap();
    for node in ["second", "third", "fourth"] {
        std::fs::remove_file(&path).unwrap();
        let start = Instant::now();
        while !reader.current.load().is_unlinked() {
            assert!(start.elapsed() < Duration::from_secs(120), "timeout waiting until the deletion is noticed");
            thread::sleep(Duration::from_millis(1));
        }
        create_table(&path, node).publish().unwrap();
        assert_eq!(reader.pick("web", 0).or_else(LookupError::into_last_known).unwrap().unwrap().node(), node);
    }
}

#[test]
fn lookup_in_a_deleted_table_ignores_the_path_until_the_staged_table_is_renamed() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    create_table(&path, "first").publish().unwrap();
    let reader = Reader::open(&path).unwrap();
    let source = reader.source.as_ref().unwrap();
    std::fs::remove_file(&path).unwrap();
    let (mut second, start) = (create_table(&path, "second"), Instant::now());
    while !(reader.current.load().is_unlinked() && source.awaits_rename()) {
        assert!(start.elapsed() < Duration::from_secs(120), "timeout waiting until the staged table is mapped");
        thread::sleep(Duration::from_millis(1));
    }
    let pick_node = || reader.pick("web", 0).or_else(LookupError::into_last_known).unwrap().unwrap().node().to_owned();
    assert_eq!(pick_node(), "first");
    second.publish().unwrap();
    assert!(!source.awaits_rename());
    assert_eq!(pick_node(), "second");
}

#[test]
fn read_keeps_the_template_of_a_replaced_record_until_it_is_overtaken() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = create_table(&directory.path().join("table"), "first");
    let reader = writer.create_reader().unwrap();
    let mut move_rows = |app: &str, ids: std::ops::Range<usize>| {
        for id in ids.map(|index| index.to_string()) {
            let (address, state) = (([127, 0, 0, 1], 80).into(), State::Running);
            let row = Row {
                id: &id,
                app,
                address,
                state,
                weight: 1,
                metadata: &[],
                version: 1,
                writer_id: 0,
                standing: crate::Standing::Current,
                checksum: 0,
                health: &[],
            };
            writer.upsert_row(OwnerIndex(0), &row);
        }
        writer.commit();
    };
    // The first rows of an app get no template, so they leave it again.
    move_rows("first-app", 0..80);
    move_rows("unused-app", 0..40);
    let result = reader.read(|snapshot| {
        let root = snapshot
            .find_root(b"first-app", crate::layout::directory::TrieKind::Routes)?
            .expect("the read is not repeated");
        let record = snapshot.load_first_record(root.link)?;
        assert!(record.header.get_template().is_some());
        (0..10).for_each(|index| move_rows(&format!("other-app-{index}"), 40..80));
        record.has_app(b"first-app")
    });
    assert_eq!(result.or_else(LookupError::into_last_known), Ok(true));
}

/// Opens a reader whose thread never runs.
fn open_without_watcher(path: &Path) -> Reader {
    let (source, memory) = super::PathSource::open(path).unwrap();
    Reader { current: Arc::new(Arc::new(memory).into()), source: Some(Arc::new(source)), waiters: Arc::default() }
}

#[test]
fn lookup_finds_the_successor_of_a_deleted_table_without_the_watcher() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    create_table(&path, "first").publish().unwrap();
    let reader = open_without_watcher(&path);
    let pick_node = || reader.pick("web", 0).or_else(LookupError::into_last_known).unwrap().unwrap().node().to_owned();
    assert_eq!(pick_node(), "first");
    std::fs::remove_file(&path).unwrap();
    create_table(&path, "second").publish().unwrap();
    assert_eq!(pick_node(), "second");
}

#[test]
fn deleted_table_keeps_its_path_lease_only_while_it_has_a_writer() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    let mut writer = create_table(&path, "first");
    writer.publish().unwrap();
    let (source, memory) = super::PathSource::open(&path).unwrap();
    std::fs::remove_file(&path).unwrap();
    assert!(source.renew_path_lease(&memory));
    drop(writer);
    assert!(!source.renew_path_lease(&memory));
}

#[test]
fn read_maps_the_file_again_after_it_has_outgrown_the_mapping() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    create_table(&path, "first").publish().unwrap();
    let reader = open_without_watcher(&path);
    for byte_count in [3 << 29, 8 << 30] {
        std::fs::File::options().write(true).open(&path).unwrap().set_len(byte_count).unwrap();
        let last_word = reader.read(|snapshot| snapshot.words.load(byte_count as usize / 8 - 1));
        assert_eq!(last_word.or_else(LookupError::into_last_known), Ok(0));
    }
}

#[test]
fn table_without_a_writer_is_stale_if_its_path_leads_to_a_deleted_directory() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    create_table(&path, "first").publish().unwrap();
    // Like a bind mount, the descriptor keeps the deleted directory reachable.
    let handle = std::fs::File::open(directory.path()).unwrap();
    let mounted_path = format!("/proc/self/fd/{}/table", std::os::fd::AsRawFd::as_raw_fd(&handle));
    let readers = [path.as_path(), Path::new(&mounted_path)].map(open_without_watcher);
    directory.close().unwrap();
    let is_newest = |reader: Reader| reader.source.unwrap().find_newest_table(&reader.current, &reader.current.load());
    assert_eq!(readers.map(is_newest), [true, false]);
}
