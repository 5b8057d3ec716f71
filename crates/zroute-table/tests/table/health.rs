//! Rows with a lease or a check.

use zroute_table::{HealthVerdict, LookupError, MAX_HEALTH_BYTES, Row};

use crate::fixture::{create_anonymous_table, create_row};

#[test]
fn health_bytes_of_every_length_are_stored_and_only_a_healthy_row_is_routed() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    for (metadata_length, health_length) in
        (0..8).flat_map(|left| (1..=MAX_HEALTH_BYTES).map(move |right| (left, right)))
    {
        for verdict in [HealthVerdict::Expired, HealthVerdict::Healthy, HealthVerdict::Unhealthy] {
            let (metadata, mut health) = (vec![7; metadata_length], vec![0xff; health_length]);
            health[0] = verdict as u8;
            let row = Row { metadata: &metadata, health: &health, ..create_row("a", "web") };
            writer.reserve(1, 4 + metadata_length + health_length).unwrap();
            writer.upsert_row(owners[0], &row);
            writer.commit();
            assert_eq!(writer.get_row(owners[0], "a"), Some(row));
            let routes = reader.lookup("web", 8).or_else(LookupError::into_last_known).unwrap();
            let routed_metadata: Vec<_> = routes.iter().map(|route| &route.metadata).collect();
            assert_eq!(routed_metadata, Vec::from_iter((verdict == HealthVerdict::Healthy).then_some(&metadata)));
        }
    }
}
