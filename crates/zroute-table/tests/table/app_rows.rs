//! Listing the rows of an app, and the apps, in pages.

use std::collections::BTreeMap;

use zroute_table::{Row, Standing, State, Withdrawal};

use crate::fixture::{create_anonymous_table, create_row};

/// Among this many IDs or apps, several pairs have equal 32-bit hashes.
const ROW_COUNT: usize = 250_000;

#[test]
fn scan_of_an_app_yields_each_row_once_while_states_change_between_pages() {
    let (mut writer, _, owners) = create_anonymous_table(70, 3);
    let get_owner = |index: usize| owners[if index < 1000 { index % owners.len() } else { 0 }];
    for index in 0..ROW_COUNT {
        writer.upsert_row(
            get_owner(index),
            &Row { state: State::ALL[index % 2], ..create_row(&index.to_string(), "web") },
        );
    }
    writer.upsert_row(owners[0], &Row { state: State::Stopped, ..create_row("other", "other") });
    writer.commit();
    let (mut cursor, mut indexes) = (None, Vec::new());
    for page_number in 0.. {
        let page = Vec::from_iter(writer.iter_app_rows("web", cursor).take(1 + page_number % 20));
        let Some(last) = page.last() else { break };
        cursor = Some(last.0);
        for (_, owner, row) in page {
            assert_eq!(owner, get_owner(*indexes.push_mut(row.id.parse().unwrap())));
        }
        let index = page_number * 7919 % ROW_COUNT;
        match page_number {
            100 | 200 => {
                let standing = if page_number == 100 { Standing::OtherBoot } else { Standing::Current };
                let ids = Vec::from_iter(writer.iter_rows(owners[1]).map(|row| row.id.to_owned()));
                ids.iter().for_each(|id| writer.set_row_standing(owners[1], id, standing));
            }
            _ if page_number % 5 == 0 => writer.withdraw_row(get_owner(index), &index.to_string(), Withdrawal::Stop),
            _ => writer.upsert_row(
                get_owner(index),
                &Row { state: State::ALL[page_number % 4], ..create_row(&index.to_string(), "web") },
            ),
        }
        writer.commit();
    }
    indexes.sort_unstable();
    assert!(indexes.into_iter().eq(0..ROW_COUNT));
    assert_eq!(["web", "other", "unknown"].map(|app| writer.get_app_row_count(app)), [ROW_COUNT, 1, 0]);
}

#[test]
fn apps_are_listed_in_pages_with_their_rows_in_any_state() {
    let (mut writer, _, owners) = create_anonymous_table(1, 1);
    let mut expected = BTreeMap::new();
    assert_eq!(writer.iter_apps(None).count(), 0);
    for index in 0..ROW_COUNT {
        let app = if index < 2000 { index.isqrt() } else { index }.to_string();
        writer.upsert_row(owners[0], &Row { state: State::ALL[index % 3], ..create_row(&index.to_string(), &app) });
        *expected.entry(app).or_insert(0) += 1;
    }
    writer.commit();
    let mut after = None;
    while let Some((app, row_count)) = writer.iter_apps(after).next() {
        assert_eq!((expected.remove(app), writer.iter_app_rows(app, None).count()), (Some(row_count), row_count));
        after = Some(app);
    }
    assert!(expected.is_empty());
}
