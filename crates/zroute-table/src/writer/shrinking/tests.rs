use std::{
    collections::BTreeMap,
    fs,
    os::unix::fs::PermissionsExt,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use super::Shrinking;
use crate::{
    MetadataParts, OwnerIndex, OwnerVisibility, Reader, Row, Standing, State, Withdrawal, Writer, shared_memory::Memory,
};

const TEMPORARY_ROW_COUNT: usize = 60_000;
/// One of this many rows outlives the temporary ones.
const KEPT_INTERVAL: usize = 20;

/// Rows are in large apps, in apps with templates, or alone with a host. Some are stopped or withdrawn.
fn write_row(writer: &mut Writer, owner: OwnerIndex, number: usize, version: u64) {
    let kind = number / KEPT_INTERVAL % 3;
    let (id, app) = (format!("row-{number}"), format!("application-{}", [0, 1 + number / 300, 1000 + number][kind]));
    let mut metadata = Vec::new();
    MetadataParts::append_trailer(&mut metadata, (kind == 2).then_some(format!("{id}.example.com").as_str()), []);
    let state = if number % 7 == 1 { State::Stopped } else { State::Running };
    let (address, standing, metadata) = (([10, 0, 0, 1], 80).into(), Standing::Current, &metadata[..]);
    let (id, app, health) = (&*id, &*app, &[][..]);
    let row =
        Row { id, app, address, state, weight: 1, metadata, health, version, writer_id: 5, standing, checksum: 6 };
    writer.upsert_row(owner, &row);
    if number % 11 == 1 {
        writer.withdraw_row(owner, id, Withdrawal::Stop);
    }
}

/// Returns a published table with blocks of every kind among the space of deleted rows.
fn create_oversized_table(path: &Path) -> Writer {
    let mut writer = Writer::create(path).unwrap();
    let mut keys = Vec::new();
    for start in (0..TEMPORARY_ROW_COUNT).step_by(1000) {
        let region = writer.add_region(&format!("region-{start}")).unwrap();
        let owner = writer.add_owner(&format!("a-name-that-needs-a-block-of-its-own-{start}"), region).unwrap();
        writer.set_owner_visibility(owner, OwnerVisibility::Routable);
        writer.set_owner_state(owner, &start.to_le_bytes()).unwrap();
        writer.append_owner_journal(owner, &start.to_be_bytes()).unwrap();
        (start..start + 1000).for_each(|number| write_row(&mut writer, owner, number, 1));
        keys.extend((start..start + 1000).filter(|number| number % KEPT_INTERVAL != 0).map(|number| (owner, number)));
        writer.commit();
    }
    writer.publish().unwrap();
    assert!(!writer.is_oversized());
    keys.into_iter().for_each(|(owner, number)| writer.delete_row(owner, &format!("row-{number}")));
    writer.commit();
    writer.renew_freshness();
    assert!(writer.is_oversized());
    writer
}

/// Describes all that a writer stores, and what `reader` answers for each row.
fn describe_table(writer: &Writer, reader: &Reader) -> BTreeMap<String, String> {
    let mut lines = BTreeMap::new();
    for info in writer.iter_owners() {
        let journal = Vec::from_iter(writer.iter_owner_journal(info.index));
        lines.insert(
            info.node.into(),
            format!("{} {:?} {journal:?}", info.region_name, writer.get_owner_state(info.index)),
        );
        for row in writer.iter_rows(info.index) {
            let route_count =
                reader.lookup(row.app, usize::MAX).or_else(|error| error.into_last_known()).unwrap().len();
            let host = reader.resolve_host(&format!("{}.example.com", row.id)).or_else(|error| error.into_last_known());
            let (withdrawal, row_count) =
                (writer.get_withdrawal(info.index, row.id), writer.get_app_row_count(row.app));
            lines.insert(row.id.into(), format!("{row:?} {withdrawal:?} {route_count} {row_count} {host:?}"));
        }
    }
    lines
}

#[test]
fn file_shrinks_beside_changes_and_lookups_and_keeps_everything() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    let mut writer = create_oversized_table(&path);
    let (readers, previous_bytes) =
        ([Reader::open(&path), Ok(writer.create_reader().unwrap())], path.metadata().unwrap().len());
    let (readers, is_finished) = (readers.map(Result::unwrap), AtomicBool::new(false));
    let expected = describe_table(&writer, &readers[0]);
    let count_routes = |reader: &Reader| {
        reader.lookup("application-0", usize::MAX).or_else(|error| error.into_last_known()).unwrap().len()
    };
    let route_count = count_routes(&readers[0]);
    thread::scope(|scope| {
        let lookups = scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                readers.iter().for_each(|reader| assert_eq!(count_routes(reader), route_count));
            }
        });
        let result = (2..).find_map(|version| {
            write_row(&mut writer, OwnerIndex(0), 0, version);
            writer.commit();
            writer.shrink_file().map_or_else(|error| Some(Err(error)), |delay| delay.is_none().then_some(Ok(())))
        });
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap().unwrap();
        lookups.join().unwrap();
    });
    let byte_count = path.metadata().unwrap().len();
    assert!(byte_count <= 2 << 20 && previous_bytes > 6 << 20, "{previous_bytes} bytes have become {byte_count}");
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);

    write_row(&mut writer, OwnerIndex(0), 0, 1);
    writer.commit();
    writer.renew_freshness();
    for reader in &readers {
        assert!(reader.is_fresh());
        assert_eq!(describe_table(&writer, reader), expected);
    }
    let [reader, own_reader] = readers;
    drop((writer, own_reader));
    let mut writer = Writer::reopen(&path).unwrap();
    assert_eq!(describe_table(&writer, &reader), expected);
    (1..20_000).for_each(|number| write_row(&mut writer, OwnerIndex(0), TEMPORARY_ROW_COUNT + number, 1));
    writer.commit();
    assert!(count_routes(&reader) > route_count);
}

#[test]
fn table_reopens_whole_after_each_kind_of_step() {
    let directory = tempfile::tempdir().unwrap();
    let (path, copy_path) = (directory.path().join("table"), directory.path().join("copy"));
    let mut writer = create_oversized_table(&path);
    let (expected, mut previous_kind) = (describe_table(&writer, &writer.create_reader().unwrap()), None);
    while writer.shrink_file().unwrap().is_some() {
        let step = writer.shrinking.as_deref().unwrap();
        let evacuation = if let Shrinking::Evacuate(step) = step { Some(std::mem::discriminant(step)) } else { None };
        let kind = Some((std::mem::discriminant(step), evacuation));
        if std::mem::replace(&mut previous_kind, kind) != kind {
            let _ = fs::remove_file(&copy_path);
            fs::copy(&path, &copy_path).unwrap();
            let copy = Writer::reopen(&copy_path).unwrap();
            assert_eq!(describe_table(&copy, &copy.create_reader().unwrap()), expected);
        }
    }
    assert!(!writer.is_oversized());
}

#[test]
fn table_stays_in_its_file_if_the_new_one_cannot_replace_it() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    let mut writer = create_oversized_table(&path);
    fs::write(path.with_added_extension("staging"), "another program's file").unwrap();
    let reader = Reader::open(&path).unwrap();
    let expected = describe_table(&writer, &reader);
    assert!(std::iter::from_fn(|| writer.shrink_file().transpose()).any(|result| result.is_err()));
    writer.renew_freshness();
    assert!(reader.is_fresh());
    assert_eq!(describe_table(&writer, &reader), expected);
}

/// K1025.
#[test]
fn table_shrinks_only_without_a_pinning_reader_and_keeps_its_mode() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    let mut writer = create_oversized_table(&path);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o604)).unwrap();
    let memory = Memory::map_read_only(fs::File::open(&path).unwrap()).unwrap();
    memory.pin_file();
    while writer.shrink_file().unwrap().is_some() {}
    assert!(writer.is_oversized());
    drop(memory);
    while writer.shrink_file().unwrap().is_some() {}
    assert!(!writer.is_oversized());
    assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o604);
}
