//! Reading an owner's rows in pages, while they change.

use proptest::prelude::*;
use zroute_table::{Row, Writer};

use crate::fixture::{create_anonymous_table, create_row};

const PAGE_ROWS: usize = 100;

fn get_origin(row: Row<'_>) -> (u64, u64) {
    (row.writer_id, row.version)
}

/// Makes a reservation fail, and runs the compaction that follows.
fn compact_table(writer: &mut Writer) {
    writer.commit();
    writer.set_capacity_limit(Some(0));
    assert!((1..).any(|factor| writer.reserve(0, factor << 12).is_err()));
    while writer.run_maintenance() {}
    writer.set_capacity_limit(None);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    #[test]
    fn each_page_has_the_lowest_current_rows(
        rounds in prop::collection::vec(
            (prop::collection::vec((0..2usize, 0..3000u64, 0..4u64, 0..3000u64), 0..1500), (0..3u64, 0..2500u64), 0..3u8),
            1..12,
        ),
    ) {
        let (mut writer, _, owners) = create_anonymous_table(2, 1);
        let initial_rows = (0..3000).map(|id| (0, id, id % 3, id * 7 % 3000)).collect();
        for (changes, start, ending) in [(initial_rows, (0, 0), 0)].into_iter().chain(rounds) {
            for (owner, id, writer_id, version) in changes {
                match writer_id {
                    3 => writer.delete_row(owners[owner], &id.to_string()),
                    _ => writer.upsert_row(owners[owner], &Row { writer_id, version, ..create_row(&id.to_string(), "web") }),
                }
            }
            match ending {
                0 => writer.commit(),
                1 => compact_table(&mut writer),
                _ => {}
            }
            let is_selected = |_, version| version % 5 != 0;
            let mut expected = Vec::from_iter(writer.iter_selected_rows(owners[0], is_selected).map(get_origin));
            expected.retain(|origin| *origin >= start);
            expected.sort_unstable();
            expected.truncate(6 * PAGE_ROWS);
            let rows = writer.iter_ordered_rows(owners[0], start, is_selected, PAGE_ROWS);
            prop_assert_eq!(Vec::from_iter(rows.map(get_origin).take(6 * PAGE_ROWS)), expected);
        }
    }
}
