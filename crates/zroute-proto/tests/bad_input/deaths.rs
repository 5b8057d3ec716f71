//! What a node concludes from the deaths in its peers' map entries.

use std::time::Duration;

use zroute_proto::NodeId;
use zroute_proto::wire::{MapEntry, Message, ReportedDeath};

use crate::fixture::{Fixture, HEALTHY, create_entry};

const MEMBER: &str = "syd-2";
const DEAD_FOR_MS: u64 = 60_000;

fn send_entry(fixture: &mut Fixture, sequence: u64, death: Option<ReportedDeath>) {
    let entry = MapEntry { death, ..create_entry(MEMBER, sequence, [].into_iter()) };
    fixture.send_message(HEALTHY, &Message::Entries(vec![entry]));
}

#[test]
fn unverified_death_keeps_the_table_incomplete_until_the_node_has_verified_it() {
    for is_unverified in [false, true] {
        let mut fixture = Fixture::start();
        let initial_count = fixture.node.get_status().incomplete_owner_count;
        send_entry(&mut fixture, 1, Some(ReportedDeath { dead_for_ms: DEAD_FOR_MS, is_unverified }));
        assert_eq!(fixture.node.get_status().incomplete_owner_count, initial_count + usize::from(is_unverified));
        fixture.run_for(5500);
        assert_eq!(fixture.node.get_status().incomplete_owner_count, initial_count);
    }
}

#[test]
fn newer_record_without_a_death_restarts_the_dead_time_of_its_member() {
    let mut fixture = Fixture::start();
    let death = Some(ReportedDeath { dead_for_ms: DEAD_FOR_MS, is_unverified: false });
    for (sequence, death, expected_ms) in [(1, death, DEAD_FOR_MS), (1, None, DEAD_FOR_MS), (2, None, 0)] {
        send_entry(&mut fixture, sequence, death);
        let member = fixture.node.get_member(NodeId::from_name(MEMBER)).unwrap();
        assert_eq!(member.dead_for, Some(Duration::from_millis(expected_ms)), "sequence {sequence}");
    }
}
