//! The life cycle of the table's file, and files that are not valid tables.

use std::{
    fs,
    os::unix::fs::{FileExt, PermissionsExt},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use proptest::prelude::*;
use tempfile::TempDir;
use zroute_table::{LookupError, OpenError, Reader, STALE_TIMEOUT, Writer};

use crate::fixture::{add_owners, create_row, wait_until};

const VERSION_BYTE: usize = 8;
const SUPERSEDED_BYTE: u64 = 16;

fn create_path() -> (TempDir, PathBuf) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    (directory, path)
}

/// Creates an unpublished table in which the app `web` has the one instance `id`.
fn create_table(path: &Path, id: &str) -> Writer {
    let mut writer = Writer::create(path).unwrap();
    let owner = add_owners(&mut writer, 1, 1)[0];
    writer.upsert_row(owner, &create_row(id, "web"));
    writer.commit();
    writer
}

fn pick_id(reader: &Reader) -> String {
    reader.pick("web", 0).or_else(LookupError::into_last_known).unwrap().unwrap().id().to_owned()
}

fn list_files(directory: &TempDir) -> Vec<String> {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect()
}

#[test]
fn table_has_only_the_staging_name_until_it_is_published_with_mode_0640() {
    let (directory, path) = create_path();
    let mut writer = create_table(&path, "first");
    assert_eq!(list_files(&directory), ["table.staging"]);
    assert!(matches!(Reader::open(&path), Err(OpenError::Io { .. })));
    assert_eq!(pick_id(&writer.create_reader().unwrap()), "first");
    writer.publish().unwrap();
    writer.publish().unwrap();
    assert_eq!(list_files(&directory), ["table"]);
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o640);
}

#[test]
fn reader_keeps_the_previous_table_until_publication_and_then_follows_at_once() {
    let (_directory, path) = create_path();
    create_table(&path, "first").publish().unwrap();
    let (reader, idle_reader) = (Reader::open(&path).unwrap(), Reader::open(&path).unwrap());
    let stamp = reader.get_table_stamp().or_else(LookupError::into_last_known);
    let mut second = create_table(&path, "second");
    assert_eq!(pick_id(&reader), "first");
    second.publish().unwrap();
    assert_eq!(pick_id(&reader), "second");
    assert_ne!(reader.get_table_stamp().or_else(LookupError::into_last_known), stamp);
    create_table(&path, "third").publish().unwrap();
    assert_eq!([pick_id(&idle_reader), pick_id(&reader)], ["third", "third"]);
    drop(second);
    let replaced_mapping = format!("{} (deleted)", path.display());
    wait_until("replaced tables are unmapped", || {
        !fs::read_to_string("/proc/self/maps").unwrap().contains(&replaced_mapping)
    });
}

#[test]
fn reader_follows_a_table_that_was_deleted_and_created_again() {
    let (_directory, path) = create_path();
    create_table(&path, "first").publish().unwrap();
    let reader = Reader::open(&path).unwrap();
    fs::remove_file(&path).unwrap();
    assert_eq!(pick_id(&reader), "first");
    create_table(&path, "second").publish().unwrap();
    wait_until("the reader follows", || pick_id(&reader) == "second");
}

#[test]
fn publication_that_was_killed_before_the_rename_harms_nothing() {
    let (directory, path) = create_path();
    create_table(&path, "first").publish().unwrap();
    let reader = Reader::open(&path).unwrap();
    fs::copy(&path, directory.path().join("table.staging")).unwrap();
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[1], SUPERSEDED_BYTE).unwrap();
    assert_eq!(pick_id(&reader), "first");
    create_table(&path, "second").publish().unwrap();
    assert_eq!(pick_id(&reader), "second");
    assert_eq!(list_files(&directory), ["table"]);
}

#[test]
fn publication_replaces_an_empty_staging_file() {
    let (directory, path) = create_path();
    fs::write(directory.path().join("table.staging"), "").unwrap();
    create_table(&path, "first").publish().unwrap();
    assert_eq!(list_files(&directory), ["table"]);
}

#[test]
fn stale_error_carries_the_last_known_routes() {
    let (_directory, path) = create_path();
    let start = Instant::now();
    let mut writer = create_table(&path, "first");
    writer.publish().unwrap();
    let reader = Reader::open(&path).unwrap();
    wait_until("the table is stale", || !reader.is_fresh());
    assert!(start.elapsed() > STALE_TIMEOUT - Duration::from_millis(20));
    assert!(matches!(reader.pick("web", 0), Err(LookupError::Stale(Some(route))) if route.id() == "first"));
    assert!(matches!(reader.lookup("web", 8), Err(LookupError::Stale(instances)) if instances.len() == 1));
    assert_eq!(reader.pick("unknown", 0), Err(LookupError::Stale(None)));
    writer.renew_freshness_from(zroute_table::read_boot_clock() - start.elapsed() - Duration::from_millis(100));
    assert!(!reader.is_fresh());
    writer.renew_freshness();
    assert!(reader.pick("web", 0).is_ok());
}

#[test]
fn table_that_was_never_renewed_is_stale() {
    let reader = Writer::create_anonymous().unwrap().create_reader().unwrap();
    assert_eq!(reader.lookup("web", 8), Err(LookupError::Stale(vec![])));
}

#[test]
fn truncated_foreign_and_newer_files_give_their_errors() {
    let (directory, path) = create_path();
    create_table(&path, "first").publish().unwrap();
    let mut bytes = fs::read(&path).unwrap();
    for length in [0, 3, 8, 20, 100, 4096, bytes.len() - 1] {
        fs::write(&path, &bytes[..length]).unwrap();
        assert!(matches!(Reader::open(&path), Err(OpenError::Truncated { .. })), "length {length}");
    }
    bytes[VERSION_BYTE] = 99;
    fs::write(&path, &bytes).unwrap();
    assert!(matches!(Reader::open(&path), Err(OpenError::UnsupportedVersion { version: 99, .. })));
    fs::write(&path, "node = \"nrt-1\"\n".repeat(100)).unwrap();
    assert!(matches!(Reader::open(&path), Err(OpenError::Foreign { .. })));
    assert!(matches!(Reader::open(directory.path()), Err(OpenError::Foreign { .. })));
}

#[test]
fn table_is_stale_at_once_when_its_successor_has_a_newer_format() {
    let (_directory, path) = create_path();
    create_table(&path, "first").publish().unwrap();
    let reader = Reader::open(&path).unwrap();
    create_table(&path, "second").publish().unwrap();
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[99], VERSION_BYTE as u64).unwrap();
    assert!(matches!(reader.pick("web", 0), Err(LookupError::Stale(Some(route))) if route.id() == "first"));
}

#[test]
fn writer_does_not_replace_a_foreign_file() {
    let (_directory, path) = create_path();
    let mut writer = create_table(&path, "first");
    fs::write(&path, "important").unwrap();
    assert!(Writer::create(&path).unwrap_err().to_string().contains("is not a route table"));
    assert!(writer.publish().is_err());
    assert_eq!(fs::read_to_string(&path).unwrap(), "important");
}

proptest! {
    #[test]
    fn damaged_file_never_panics_or_hangs_a_reader(damage in prop::collection::vec(any::<(u32, u8)>(), 1..2000)) {
        let (_directory, path) = create_path();
        let mut writer = Writer::create(&path).unwrap();
        let owners = add_owners(&mut writer, 40, 3);
        for index in 0..400 {
            let owner = owners[if index % 2 == 0 { 0 } else { index / 2 % owners.len() }];
            writer.upsert_row(owner, &create_row(&index.to_string(), ["a", "b", "c"][index.min(20) / 10]));
        }
        writer.commit();
        writer.publish().unwrap();
        let reader = Reader::open(&path).unwrap();
        let excluded: Vec<_> = reader.lookup("c", 5).or_else(LookupError::into_last_known).unwrap().iter().map(|found| found.route).collect();
        let file = fs::File::options().write(true).open(&path).unwrap();
        for (position, byte) in damage {
            file.write_all_at(&[byte], u64::from(position) % 28_000).unwrap();
        }
        for app in ["a", "b", "c", "d"] {
            let instances = reader.lookup(app, 1000).or_else(LookupError::into_last_known);
            prop_assert!(instances.unwrap_or_default().len() <= 1000);
            let _ = (reader.pick(app, 1), reader.pick_next(app, 1, &excluded), reader.get_app_stamp(app), reader.list_apps());
        }
    }
}
