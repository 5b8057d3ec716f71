//! Tables that outlive their writer or their path.

use std::{
    fs,
    os::unix::fs::{FileExt, PermissionsExt},
    path::Path,
    sync::atomic::Ordering::SeqCst,
};

use zroute_sys::SharedWords;
use zroute_table::{LookupError, MAX_REGIONS, OwnerIndex, OwnerVisibility, Reader, Row, Withdrawal, Writer};

use crate::{
    fixture::{TestProcess, add_owners, create_anonymous_table, create_row, run_on_tmpfs, wait_until},
    full::fill_table,
};

const APP_SIZE: usize = 200;

fn publish_table(path: &Path) -> (Writer, Vec<OwnerIndex>) {
    let mut writer = Writer::create(path).unwrap();
    let owners = add_owners(&mut writer, 20, 3);
    writer.publish().unwrap();
    (writer, owners)
}

fn list_versions(reader: &Reader, app: &str) -> Vec<u64> {
    let instances = reader.lookup(app, usize::MAX).or_else(LookupError::into_last_known).unwrap();
    instances.iter().map(|instance| instance.version).collect()
}

fn write_version(writer: &mut Writer, version: u64) {
    for index in 0..APP_SIZE {
        let (id, metadata) = (index.to_string(), &[0; 40][..version as usize % 40]);
        writer.upsert_row(OwnerIndex(index as u16 % 20), &Row { version, metadata, ..create_row(&id, "web") });
    }
    writer.set_owner_watermark(OwnerIndex(0), version);
    writer.commit();
}

#[test]
fn open_reader_never_goes_backward_while_writers_are_killed_and_reopen() {
    if let Some((_, directory)) = TestProcess::get_role() {
        let progress = SharedWords::open(directory.join("progress")).unwrap();
        let mut writer = Writer::reopen(directory.join("table")).unwrap();
        assert!(writer.get_owner_watermark(OwnerIndex(0)) >= progress[1].load(SeqCst));
        let versions = list_versions(&writer.create_reader().unwrap(), "web");
        assert_eq!(versions, [writer.get_owner_watermark(OwnerIndex(0)); APP_SIZE]);
        loop {
            let version = progress[0].fetch_add(1, SeqCst) + 1;
            write_version(&mut writer, version);
            progress[1].store(version, SeqCst);
        }
    }
    let directory = tempfile::tempdir().unwrap();
    let progress = SharedWords::create(directory.path().join("progress"), 2).unwrap();
    write_version(&mut publish_table(&directory.path().join("table")).0, 0);
    let (reader, mut seen_versions) = (Reader::open(directory.path().join("table")).unwrap(), [0; APP_SIZE]);
    for _ in 0..100 {
        let first_version = progress[1].load(SeqCst);
        let mut process = TestProcess::spawn("writer", directory.path(), "");
        wait_until("the writer has committed", || {
            assert!(process.0.try_wait().unwrap().is_none(), "the writer failed");
            let committed_version = progress[1].load(SeqCst);
            let instances = reader.lookup("web", usize::MAX).or_else(LookupError::into_last_known).unwrap();
            assert_eq!(instances.len(), APP_SIZE);
            for instance in instances {
                let seen_version = &mut seen_versions[instance.id().parse::<usize>().unwrap()];
                assert!(instance.version >= committed_version.max(*seen_version));
                *seen_version = instance.version;
            }
            committed_version > first_version + 5
        });
    }
}

#[test]
fn table_is_reopened_on_a_full_tmpfs_where_saved_states_can_still_shrink() {
    run_on_tmpfs("8m", |directory| {
        let (mut writer, owners) = publish_table(&directory.join("table"));
        writer.set_owner_state(owners[0], &vec![1; 3 << 20]).unwrap();
        writer.set_table_state(b"table").unwrap();
        let row_count = fill_table(&mut writer, &owners);
        writer.withdraw_row(owners[0], "0", Withdrawal::Stop);
        drop(writer);
        let mut writer = Writer::reopen(directory.join("table")).unwrap();
        let reader = Reader::open(directory.join("table")).unwrap();
        assert_eq!(
            (writer.get_total_row_count(), list_versions(&reader, "web").len()),
            (row_count, row_count.div_ceil(2) - 1)
        );
        assert!(writer.set_owner_state(owners[0], &vec![2; 4 << 20]).is_err());
        assert!(writer.get_owner_state(owners[0]) == vec![1; 3 << 20] && writer.get_table_state() == b"table");
        writer.set_owner_state(owners[0], &vec![3; 1 << 20]).unwrap();
        // This fits only in the space that the first state has given up.
        writer.set_owner_state(owners[1], &vec![4; 1 << 20]).unwrap();
        let writer = Writer::reopen(directory.join("table")).unwrap();
        assert!(
            writer.get_owner_state(owners[0]) == vec![3; 1 << 20]
                && writer.get_owner_state(owners[1]) == vec![4; 1 << 20]
        );
    });
}

#[test]
fn reopen_keeps_freshness_and_missing_rows() {
    let (mut writer, reader, _) = create_anonymous_table(1, 1);
    writer.set_rows_missing(true);
    let mut writer = Writer::reopen_anonymous(writer).unwrap();
    assert!(reader.is_fresh() && reader.are_rows_missing());
    writer.expire_freshness();
    Writer::reopen_anonymous(writer).unwrap();
    assert!(!reader.is_fresh());
}

#[test]
fn reopen_refuses_a_missing_foreign_truncated_older_or_shared_file() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    assert_eq!(Writer::reopen(&path).unwrap_err().kind(), std::io::ErrorKind::NotFound);
    drop(publish_table(&path));
    let bytes = fs::read(&path).unwrap();
    let older = [&bytes[..8], &[1], &bytes[9..]].concat();
    for content in [b"text", &bytes[..8], &bytes[..100], &bytes[..bytes.len() - 1], &older] {
        fs::write(&path, content).unwrap();
        assert!(Writer::reopen(&path).is_err() && fs::read(&path).unwrap() == content);
    }
    fs::write(&path, bytes).unwrap();
    Writer::reopen(&path).unwrap();
    fs::set_permissions(&path, fs::Permissions::from_mode(0o660)).unwrap();
    Writer::reopen(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn new_table_overwrites_an_unusable_one_only_if_that_leaves_no_space() {
    run_on_tmpfs("4m", |directory| {
        let path = directory.join("table");
        let (mut writer, owners) = publish_table(&path);
        write_version(&mut writer, 1);
        let reader = Reader::open(&path).unwrap();
        drop(Writer::create_with_capacity(&path, 1 << 20).unwrap());
        assert_eq!(list_versions(&reader, "web").len(), APP_SIZE);
        let mut writer = Writer::reopen(&path).unwrap();
        fill_table(&mut writer, &owners);
        writer.renew_freshness();
        // The record map is out of bounds.
        fs::File::options().write(true).open(&path).unwrap().write_all_at(&[0xff; 8], 21 * 8).unwrap();
        assert!(Writer::reopen(&path).is_err());

        let mut writer = Writer::create_with_capacity(&path, 3 << 20).unwrap();
        assert_eq!(reader.pick("web", 0), Err(LookupError::Stale(None)));
        add_owners(&mut writer, 20, 3);
        write_version(&mut writer, 2);
        writer.publish().unwrap();
        assert_eq!(list_versions(&reader, "web"), [2; APP_SIZE]);
        assert_eq!(Writer::reopen(&path).unwrap().get_total_row_count(), APP_SIZE);
    });
}

#[test]
fn deleted_file_is_restored_and_every_reader_follows() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    let (mut writer, _) = publish_table(&path);
    write_version(&mut writer, 1);
    let readers = [Reader::open(&path).unwrap(), writer.create_reader().unwrap()];
    assert!(!writer.restore_path().unwrap());
    for version in 2..5 {
        fs::remove_file(&path).unwrap();
        assert!(writer.restore_path().unwrap());
        write_version(&mut writer, version);
        for reader in readers.iter().chain([&Reader::open(&path).unwrap()]) {
            assert_eq!(list_versions(reader, "web"), [version; APP_SIZE]);
        }
    }
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
    assert_eq!(Writer::reopen(&path).unwrap().get_total_row_count(), APP_SIZE);
}

#[test]
fn index_of_a_removed_region_serves_a_new_name() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    let first_region = writer.iter_regions().next().unwrap().0;
    assert!(!writer.remove_region(first_region), "the region has an owner");
    writer.upsert_row(owners[0], &create_row("first", "web"));
    for name in (0..2 * MAX_REGIONS).map(|index| format!("temporary-{index}")) {
        let region = writer.add_region(&name).unwrap();
        let owner = writer.add_owner("temporary", region).unwrap();
        writer.upsert_row(owner, &create_row("second", "web"));
        writer.commit();
        writer.set_owner_visibility(owner, OwnerVisibility::Routable);
        let instances = reader.lookup("web", 2).or_else(LookupError::into_last_known).unwrap();
        assert_eq!([instances[0].region(), instances[1].region()], ["region-0", &name]);
        writer.set_region_order(&[region]);
        writer.remove_owner(owner);
        assert!(writer.remove_region(region));
    }
    assert_eq!(Vec::from_iter(writer.iter_regions()), [(first_region, "region-0")]);
}
