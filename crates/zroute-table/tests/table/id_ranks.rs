//! The part of an ID's hash that has no seed.

use zroute_table::{LookupError, compute_id_rank};

use crate::fixture::{create_anonymous_table, create_row};

/// A list holds at most 512 rows, so these fit only if the rest of their hashes differs.
#[test]
fn ids_that_are_chosen_to_share_a_rank_are_all_routed() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    let ids = (0..).map(|index: u32| index.to_string()).filter(|id| compute_id_rank(id) == 7);
    let mut ids = Vec::from_iter(ids.take(1000));
    for chunk in ids.chunks(100) {
        chunk.iter().for_each(|id| writer.upsert_row(owners[0], &create_row(id, "web")));
        writer.commit();
    }
    let routes = reader.lookup("web", ids.len()).or_else(LookupError::into_last_known).unwrap();
    let mut routed_ids = Vec::from_iter(routes.iter().map(|route| route.route.id()));
    routed_ids.sort_unstable();
    ids.sort_unstable();
    assert_eq!(routed_ids, ids);
}
