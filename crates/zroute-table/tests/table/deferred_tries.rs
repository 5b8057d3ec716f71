//! A table whose tries are deferred ends with the answers of one that has built them with each commit.

use std::collections::BTreeSet;

use proptest::prelude::*;
use zroute_table::{LookupError, OwnerIndex, Row, Standing, State, Withdrawal, Writer};

use crate::fixture::{create_anonymous_table, create_row};

const APP_COUNT: usize = 12;

/// Returns the routes and the listing of each app.
fn list_answers(writer: &Writer, app_count: usize) -> Vec<BTreeSet<String>> {
    let reader = writer.create_reader().unwrap();
    let list_app = |index| {
        let app = format!("application-{index}");
        let routes = reader.lookup(&app, usize::MAX).or_else(LookupError::into_last_known).unwrap();
        let rows = writer.iter_app_rows(&app, None).map(|(_, owner, row)| format!("{owner:?} {row:?}"));
        routes.iter().map(|route| format!("{route:?}")).chain(rows).collect()
    };
    (0..app_count).map(list_app).collect()
}

fn write_rows(writer: &mut Writer, owner: OwnerIndex, row_count: usize, app_count: usize) {
    for index in 0..row_count {
        writer.upsert_row(owner, &create_row(&index.to_string(), &format!("application-{}", index % app_count)));
    }
    writer.commit();
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn any_changes_and_a_kill_give_the_same_answers(
        operations in prop::collection::vec((0..12u8, 0..3usize, 0..60usize, 0..APP_COUNT, 1..3u16), 0..1500),
        is_killed: bool,
    ) {
        let answers = [false, true].map(|is_deferred| {
            let (mut writer, _, owners) = create_anonymous_table(3, 2);
            if is_deferred {
                writer.defer_tries(owners[0]);
            }
            for &(kind, owner, id, app, weight) in &operations {
                let (owner, id, app) = (owners[owner], id.to_string(), format!("application-{}", app * app / APP_COUNT));
                match kind {
                    0..5 => writer.upsert_row(owner, &Row { weight, ..create_row(&id, &app) }),
                    5 => writer.upsert_row(owner, &Row { state: State::Starting, ..create_row(&id, &app) }),
                    6 => writer.delete_row(owner, &id),
                    7 => writer.withdraw_row(owner, &id, Withdrawal::Stop),
                    8 => writer.set_row_standing(owner, &id, [Standing::Current, Standing::Conflict][usize::from(weight) - 1]),
                    _ => writer.commit(),
                }
            }
            writer.commit();
            if !is_killed {
                while !writer.build_deferred_tries().unwrap() {}
                assert!(!writer.has_deferred_tries());
            }
            let route_count = writer.count_routable_rows();
            (route_count, list_answers(&Writer::reopen_anonymous(writer).unwrap(), APP_COUNT))
        });
        prop_assert_eq!(&answers[0], &answers[1]);
    }
}

#[test]
fn changes_between_two_steps_reach_built_and_deferred_tries() {
    const APP_COUNT: usize = 3000;
    let answers = [false, true].map(|is_deferred| {
        let (mut writer, reader, owners) = create_anonymous_table(3, 2);
        if is_deferred {
            writer.defer_tries(owners[0]);
        }
        write_rows(&mut writer, owners[0], 1000, APP_COUNT);
        write_rows(&mut writer, owners[1], 150_000, APP_COUNT);
        assert_eq!(reader.lookup("application-0", 1000).unwrap().len(), if is_deferred { 1 } else { 51 });
        assert_eq!(writer.build_deferred_tries().unwrap(), !is_deferred);
        write_rows(&mut writer, owners[1], 20_000, APP_COUNT - 1);
        write_rows(&mut writer, owners[2], 5000, APP_COUNT);
        while !writer.build_deferred_tries().unwrap() {}
        list_answers(&writer, APP_COUNT)
    });
    assert!(answers[0] == answers[1]);
}

#[test]
fn tries_that_do_not_fit_are_built_once_rows_are_deleted() {
    const APP_COUNT: usize = 20_000;
    let (mut writer, _, owners) = create_anonymous_table(3, 2);
    writer.defer_tries(owners[0]);
    write_rows(&mut writer, owners[1], 80_000, APP_COUNT);
    write_rows(&mut writer, owners[2], 20_000, APP_COUNT);
    writer.set_capacity_limit(Some(writer.get_live_bytes() + 400_000));
    let error = std::iter::repeat_with(|| writer.build_deferred_tries()).find(|result| !matches!(result, Ok(false)));
    assert!(matches!(error, Some(Err(_))), "{error:?}");
    writer.remove_owner(owners[1]);
    while !writer.build_deferred_tries().unwrap() {}
    // One route, and one listed row.
    assert!(list_answers(&writer, APP_COUNT).iter().all(|answers| answers.len() == 2));
    Writer::reopen_anonymous(writer).unwrap();
}

#[test]
fn table_that_is_validated_on_several_threads_keeps_its_answers() {
    const APP_COUNT: usize = 5000;
    let (mut writer, _, owners) = create_anonymous_table(3, 2);
    owners.iter().for_each(|&owner| write_rows(&mut writer, owner, 20_000, APP_COUNT));
    (0..1000).for_each(|id| writer.delete_row(owners[0], &id.to_string()));
    let writer = Writer::reopen_anonymous(writer).unwrap();
    assert_eq!((writer.get_total_row_count(), writer.count_routable_rows()), (60_000, 60_000));
    assert!(list_answers(&writer, APP_COUNT).iter().all(|answers| answers.len() == 2 * 12));
}

/// Among this many apps, about ten pairs have one 32-bit hash.
#[test]
fn apps_with_one_hash_get_separate_tries() {
    const APP_COUNT: usize = 300_000;
    let (mut writer, reader, owners) = create_anonymous_table(2, 1);
    writer.defer_tries(owners[0]);
    write_rows(&mut writer, owners[1], APP_COUNT, APP_COUNT);
    while !writer.build_deferred_tries().unwrap() {}
    for index in 0..APP_COUNT {
        let route = reader.pick(&format!("application-{index}"), 0).or_else(LookupError::into_last_known).unwrap();
        assert_eq!(route.unwrap().id(), index.to_string());
    }
}
