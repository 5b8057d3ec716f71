//! Tables that cannot grow.

use std::{collections::BTreeSet, thread};

use zroute_table::{
    CapacityError, LookupError, OwnerIndex, OwnerVisibility, Reader, Row, Standing, State, Withdrawal, Writer,
};

use crate::fixture::{add_owners, create_anonymous_table, create_row, run_on_tmpfs};

/// Half of the rows are in one app, and the others in apps of many sizes.
fn format_app(index: usize) -> String {
    if index.is_multiple_of(2) {
        "web".to_owned()
    } else {
        (index.isqrt() * 8 + index % 8 * (index % 5 / 3)).to_string()
    }
}

/// Writes rows until not even one more can be reserved, and returns their number.
pub(crate) fn fill_table(writer: &mut Writer, owners: &[OwnerIndex]) -> usize {
    let mut row_count = 0;
    for batch_size in [1000, 50, 1] {
        while writer.reserve(batch_size, batch_size * 20).is_ok() {
            for index in row_count..row_count + batch_size {
                writer.upsert_row(owners[index % owners.len()], &create_row(&index.to_string(), &format_app(index)));
            }
            writer.commit();
            row_count += batch_size;
        }
    }
    assert!(matches!(writer.reserve(1, 20), Err(CapacityError::Storage { .. })));
    row_count
}

fn list_routed_rows(reader: &Reader) -> BTreeSet<usize> {
    let apps = reader.list_apps().or_else(LookupError::into_last_known).unwrap();
    let lookup = |app: String| reader.lookup(&app, usize::MAX).or_else(LookupError::into_last_known).unwrap();
    apps.into_iter().flat_map(lookup).map(|instance| instance.id().parse().unwrap()).collect()
}

fn check_removals_from_full_table(mut writer: Writer) {
    let (owners, reader) = (add_owners(&mut writer, 101, 5), writer.create_reader().unwrap());
    writer.set_owner_visibility(owners[1], OwnerVisibility::LastKnown);
    let row_count = fill_table(&mut writer, &owners);
    assert!(row_count > 10_000, "{row_count} rows");
    writer.set_owner_visibility(owners[1], OwnerVisibility::Routable);
    let mut expected = BTreeSet::from_iter(0..row_count);
    // Withdrawals free no record. They come one to a commit, and then many.
    for (remainder, commit_size) in [(0, 1), (1, 7), (2, usize::MAX), (3, usize::MAX)] {
        for (count, index) in (remainder..row_count).step_by(7).enumerate() {
            writer.withdraw_row(owners[index % owners.len()], &index.to_string(), Withdrawal::Stop);
            expected.remove(&index);
            if count % commit_size == 0 {
                writer.commit();
            }
        }
        writer.commit();
        assert_eq!(list_routed_rows(&reader), expected);
    }
    assert_eq!(writer.get_total_row_count(), row_count);
    assert!(
        writer.get_withdrawal(owners[0], "0") == Some(Withdrawal::Stop)
            && writer.get_withdrawal(owners[4], "4").is_none()
    );
    assert_eq!(writer.get_row(owners[0], "0"), Some(create_row("0", "web")));

    for index in (5..row_count).step_by(owners.len()) {
        writer.set_row_standing(owners[5], &index.to_string(), Standing::OtherBoot);
    }
    (0..row_count).step_by(3).for_each(|index| writer.delete_row(owners[index % owners.len()], &index.to_string()));
    writer.remove_owner(owners[6]);
    expected.retain(|index| index % 3 != 0 && ![5, 6].contains(&(index % owners.len())));
    assert_eq!(list_routed_rows(&reader), expected);
    owners[7..].iter().for_each(|&owner| writer.remove_owner(owner));
    writer.reserve(1, 20).unwrap();
    writer.upsert_row(owners[1], &create_row("1", "web"));
    writer.commit();
    assert!(writer.get_withdrawal(owners[1], "1").is_none() && list_routed_rows(&reader).contains(&1));
}

#[test]
fn rows_are_withdrawn_and_deleted_on_a_full_tmpfs() {
    run_on_tmpfs("4m", |directory| check_removals_from_full_table(Writer::create(directory.join("table")).unwrap()));
}

#[test]
fn rows_are_withdrawn_and_deleted_at_the_capacity_limit() {
    let mut writer = Writer::create_anonymous().unwrap();
    writer.set_capacity_limit(Some(2 << 20));
    check_removals_from_full_table(writer);
}

#[test]
fn held_space_lets_unrouted_rows_grow_in_a_full_table() {
    let mut writer = Writer::create_anonymous().unwrap();
    writer.set_capacity_limit(Some(2 << 20));
    let owners = add_owners(&mut writer, 1, 1);
    writer.hold_space(20_000 * 32);
    assert!(fill_table(&mut writer, &owners) > 20_000);
    for index in 0..20_000 {
        if writer.reserve_unrouted_row(64).is_err() {
            writer.commit();
            while writer.run_maintenance() {}
            writer.reserve_unrouted_row(64).unwrap();
        }
        let (id, app) = (index.to_string(), format_app(index));
        writer.upsert_row(owners[0], &Row { state: State::Stopped, health: &[0; 32], ..create_row(&id, &app) });
    }
}

#[test]
fn limit_below_the_current_size_stops_only_growth() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    (0..1000).for_each(|index| writer.upsert_row(owners[0], &create_row(&index.to_string(), "web")));
    writer.commit();
    assert_eq!(writer.get_owner_bytes(owners[0]), 1000 * 48);
    writer.set_capacity_limit(Some(0));
    assert!(writer.reserve(1000, 0).is_err());
    (1..1000).for_each(|index| writer.delete_row(owners[0], &index.to_string()));
    writer.commit();
    assert_eq!((list_routed_rows(&reader), writer.get_owner_bytes(owners[0])), (BTreeSet::from([0]), 48));
    writer.set_capacity_limit(None);
    writer.reserve(100_000, 0).unwrap();
}

#[test]
fn table_of_14_mib_is_rewritten_in_slices_on_a_tmpfs_of_24_mib() {
    run_on_tmpfs("24m", |directory| {
        for (owner_count, app_count) in [(1, 1), (3000, 1), (30, 5000), (30, 150_000)] {
            let mut writer = Writer::create(directory.join("table")).unwrap();
            let owners = add_owners(&mut writer, owner_count, owner_count.min(35));
            for (version, start) in (1..=3).flat_map(|version| (0..150).map(move |slice| (version, slice * 1000))) {
                writer.reserve(1000, 1000 * 48).unwrap();
                for index in (start..start + 1000).map(|index| index * (6 * version as usize - 5) % 150_000) {
                    let (id, app) = (format!("{index:014}"), format!("{:010}", index % app_count));
                    // Rows with equal metadata would share it, and the table would be smaller.
                    let metadata = format!("{index:024}");
                    let row = Row { metadata: metadata.as_bytes(), version, ..create_row(&id, &app) };
                    writer.upsert_row(owners[index % owner_count], &row);
                }
                writer.commit();
            }
            assert!(writer.get_used_bytes() > 14 << 20 && writer.get_total_row_count() == 150_000);
        }
    });
}

#[test]
fn space_of_scattered_deletions_serves_large_reservations_after_maintenance() {
    run_on_tmpfs("4m", |directory| {
        let mut writer = Writer::create(directory.join("table")).unwrap();
        let (owners, reader) = (add_owners(&mut writer, 101, 5), writer.create_reader().unwrap());
        let row_count = fill_table(&mut writer, &owners);
        (0..row_count).step_by(3).for_each(|index| writer.delete_row(owners[index % owners.len()], &index.to_string()));
        writer.commit();
        assert!(writer.reserve(50, 50 * 4096).is_err());
        let mut expected = BTreeSet::from_iter((0..row_count).filter(|index| index % 3 != 0));
        let mut next_index = 1;
        while writer.run_maintenance() {
            writer.withdraw_row(owners[next_index % owners.len()], &next_index.to_string(), Withdrawal::Stop);
            writer.commit();
            expected.remove(&next_index);
            next_index += 37;
        }
        assert_eq!(list_routed_rows(&reader), expected);
        writer.reserve(50, 50 * 4096).unwrap();
        let mut writer = Writer::reopen_anonymous(writer).unwrap();
        owners.iter().for_each(|&owner| writer.remove_owner(owner));
        assert_eq!(list_routed_rows(&reader), BTreeSet::new());
        assert!(writer.reserve(1000, 8 << 20).is_err() && !writer.run_maintenance());
    });
}

#[test]
fn concurrent_reader_keeps_every_other_row_through_removals_in_place_and_compaction() {
    run_on_tmpfs("2m", |directory| {
        let mut writer = Writer::create(directory.join("table")).unwrap();
        let (owners, reader) = (add_owners(&mut writer, 101, 5), writer.create_reader().unwrap());
        let row_count = fill_table(&mut writer, &owners);
        thread::scope(|scope| {
            let changes = scope.spawn(|| {
                for remainder in 1..4 {
                    let indexes = (remainder..row_count).step_by(5);
                    indexes.for_each(|index| writer.delete_row(owners[index % owners.len()], &index.to_string()));
                    writer.commit();
                    _ = writer.reserve(0, remainder * (150 << 10));
                    while writer.run_maintenance() {}
                    writer.reserve(0, remainder * (150 << 10)).unwrap();
                }
            });
            for index in (5..row_count).step_by(10).cycle().take_while(|_| !changes.is_finished()) {
                let app = format_app(index);
                let instances = reader.lookup(&app, usize::MAX).or_else(LookupError::into_last_known).unwrap();
                let indexes = Vec::from_iter(instances.iter().map(|instance| instance.id().parse().unwrap()));
                assert!(indexes.contains(&index) && indexes.iter().all(|&other| format_app(other) == app));
                let route = reader.pick("web", index as u64).or_else(LookupError::into_last_known).unwrap().unwrap();
                let picked: usize = route.id().parse().unwrap();
                assert_eq!((picked % 2, route.node()), (0, &*format!("node-{}", picked % owners.len())));
            }
        });
    });
}
