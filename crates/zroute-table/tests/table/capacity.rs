//! Memory use, and the behavior at each limit.

use zroute_table::{
    CapacityError, LookupError, MAX_OWNERS, MAX_REGIONS, MAX_ROWS, OwnerIndex, Reader, RegionIndex, Row, Writer,
};

use crate::fixture::{TestProcess, add_owners, create_anonymous_table, create_row, wait_until};

/// Writes rows of the reference shape in commits of 1,000: one app of 100,000 instances, and 200,000 small ones.
fn write_reference_rows(writer: &mut Writer, indexes: impl Iterator<Item = usize>, generation: usize) {
    for (count, index) in indexes.enumerate() {
        let app = if index < 100_000 { 0 } else { generation * 200_000 + 1 + index % 200_000 };
        let (id, app) = (format!("{index:014}"), format!("{app:010}"));
        writer.upsert_row(OwnerIndex((index * 7 % 2999) as u16), &Row { metadata: &[0; 13], ..create_row(&id, &app) });
        if count % 1000 == 999 {
            writer.commit();
        }
    }
}

#[test]
fn reference_table_stays_within_44_mib_through_rewrites() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::create(directory.path().join("table")).unwrap();
    add_owners(&mut writer, 3000, 35);
    write_reference_rows(&mut writer, 0..400_000, 0);
    for generation in 1..=8 {
        write_reference_rows(&mut writer, 0..100_000, 0);
        // 50,000 apps of two instances are renamed, so that directory slots are freed and reused.
        write_reference_rows(&mut writer, (100_000..150_000).flat_map(|index| [index, index + 200_000]), generation);
    }
    assert_eq!(writer.get_total_row_count(), 400_000);
    assert!(writer.get_used_bytes() <= 44 << 20, "{} bytes", writer.get_used_bytes());
}

#[test]
fn owner_table_grows_from_a_reserved_size_to_its_limit() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    writer.upsert_row(owners[0], &create_row("first", "web"));
    writer.commit();
    let find_node = || reader.pick("web", 0).or_else(LookupError::into_last_known).unwrap().unwrap().node().to_owned();
    let expected = find_node();
    writer.reserve_owners(10_001).unwrap();
    let added_count = (0..).take_while(|index| writer.add_owner(&format!("n{index}"), RegionIndex(0)).is_ok()).count();
    assert_eq!((added_count, find_node()), (MAX_OWNERS - 1, expected));
}

#[test]
fn space_of_deleted_rows_serves_rows_of_other_sizes() {
    let (mut writer, _, owners) = create_anonymous_table(1, 1);
    let mut used_bytes = Vec::new();
    for metadata_length in [8, 2000, 100, 4096, 900, 50, 3000] {
        let ids: Vec<_> = (0..(8 << 20) / (metadata_length + 70)).map(|index| index.to_string()).collect();
        let metadata = vec![1; metadata_length];
        for batch in ids.chunks(20) {
            batch
                .iter()
                .for_each(|id| writer.upsert_row(owners[0], &Row { metadata: &metadata, ..create_row(id, "web") }));
            writer.commit();
        }
        used_bytes.push(writer.get_used_bytes());
        ids.iter().for_each(|id| writer.delete_row(owners[0], id));
        writer.commit();
    }
    assert!(used_bytes.iter().all(|&bytes| bytes < 14 << 20), "{used_bytes:?}");
}

#[test]
fn empty_anonymous_table_is_small() {
    let allocations = allocation_counter::measure(|| drop(create_anonymous_table(3, 2)));
    assert!(allocations.bytes_max < 8192, "{allocations:?}");
}

#[test]
fn limits_on_regions_owners_and_rows_give_errors() {
    let (mut writer, reader, owners) = create_anonymous_table(MAX_OWNERS, MAX_REGIONS);
    assert!(matches!(writer.add_region("extra"), Err(CapacityError::Regions)));
    assert!(matches!(writer.add_owner("extra", RegionIndex(0)), Err(CapacityError::Owners)));
    assert!(matches!(writer.reserve(MAX_ROWS + 1, 0), Err(CapacityError::Rows)));
    owners.iter().for_each(|&owner| writer.upsert_row(owner, &create_row("a", "web")));
    writer.remove_owner(owners[7]);
    assert_eq!(writer.add_owner("extra", RegionIndex(0)).unwrap(), owners[7]);
    let instances = reader.lookup("web", usize::MAX).or_else(LookupError::into_last_known).unwrap();
    assert_eq!((instances.len(), instances[MAX_OWNERS - 2].region_rank), (MAX_OWNERS - 1, 254));
}

#[test]
fn owners_with_equal_low_bits_keep_their_rows_across_a_restart() {
    let (mut writer, _, owners) = create_anonymous_table(MAX_OWNERS, 1);
    owners.iter().for_each(|&owner| writer.upsert_row(owner, &create_row("a", "web")));
    let selected = [16_382, 32_766, 49_150, 65_534].map(|index| (owners[index], format!("app-{index}")));
    for (owner, app) in &selected {
        writer.upsert_row(*owner, &Row { version: (1 << 53) - 1, ..create_row("b", app) });
    }
    writer.commit();
    let mut writer = Writer::reopen_anonymous(writer).unwrap();
    let reader = writer.create_reader().unwrap();
    let pick_node = |app: &str| {
        let instance = reader.pick(app, 0).or_else(LookupError::into_last_known).unwrap();
        instance
            .inspect(|instance| assert_eq!(instance.version, (1 << 53) - 1))
            .map(|instance| instance.node().to_owned())
    };
    let mut nodes = std::collections::BTreeSet::new();
    for (owner, app) in &selected {
        assert_eq!((writer.get_row_count(*owner), writer.get_row(*owner, "b").unwrap().version), (2, (1 << 53) - 1));
        assert!(nodes.insert(pick_node(app).unwrap()), "{app} has the node of another app");
        writer.remove_owner(*owner);
        assert_eq!(pick_node(app), None);
    }
    assert_eq!(reader.lookup("web", usize::MAX).or_else(LookupError::into_last_known).unwrap().len(), MAX_OWNERS - 4);
}

/// A file size limit makes `fallocate` fail as a full file system does, and needs no privilege.
#[test]
fn full_file_system_fails_the_reservation_and_never_a_reserved_change() {
    let Some((_, directory)) = TestProcess::get_role() else {
        let directory = tempfile::tempdir().unwrap();
        let mut child = TestProcess::spawn("writer", directory.path(), "trap '' XFSZ; ulimit -f 16384");
        wait_until("the writer exits", || child.0.try_wait().unwrap().is_some());
        assert!(child.0.wait().unwrap().success());
        assert!(Reader::open(directory.path().join("table")).is_ok());
        return;
    };
    let mut writer = Writer::create(directory.join("table")).unwrap();
    let owners = add_owners(&mut writer, 300, 5);
    writer.publish().unwrap();
    let mut ids = Vec::new();
    for batch_size in [5000, 1000, 50, 1] {
        while writer.reserve(batch_size, batch_size * 40).is_ok() {
            for _ in 0..batch_size {
                let (owner, id) = (owners[ids.len() % 299], ids.len().to_string());
                let app = if ids.len() % 2 == 0 { "web".to_owned() } else { (ids.len() % 4001).to_string() };
                writer.upsert_row(owner, &Row { metadata: &[1; 30][..ids.len() % 31], ..create_row(&id, &app) });
                ids.push((owner, id));
            }
            writer.commit();
        }
    }
    assert!(matches!(writer.reserve(1, 40), Err(CapacityError::Storage { .. })));
    let instances = writer.create_reader().unwrap().lookup("web", usize::MAX).or_else(LookupError::into_last_known);
    assert_eq!(instances.unwrap().len(), ids.len().div_ceil(2));
    // Small deletes and the removal of owners need no reservation, and make room again.
    for (owner, id) in &ids[..1000] {
        writer.delete_row(*owner, id);
        writer.commit();
    }
    owners[..200].iter().for_each(|&owner| writer.remove_owner(owner));
    writer.reserve(1, 40).unwrap();
}
