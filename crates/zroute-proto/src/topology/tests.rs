use super::Context;
use super::records::EntryKind;
use crate::fixture::{Fixture, RecordingNetwork, create_address, create_entry};
use crate::network::ConnectionId;
use crate::state::LifecycleState;
use crate::timers::millis;

#[test]
fn entry_is_classified_by_name_sequence_and_region() {
    let mut fixture = Fixture::new();
    let index = fixture.add_peer();
    for (node, region, sequence, expected) in [
        ("peer", "far", 1, EntryKind::Outdated),
        ("peer", "far", 2, EntryKind::Update(index)),
        ("peer", "home", 2, EntryKind::Moved(index)),
        ("other", "far", 1, EntryKind::New),
        ("local", "home", 9, EntryKind::Own),
    ] {
        assert_eq!(fixture.topology.admit_entry(&fixture.env, &create_entry(node, region, sequence)), Ok(expected));
    }
    assert!(fixture.topology.admit_entry(&fixture.env, &create_entry("peer", "all", 2)).is_err());
}

#[test]
fn published_link_makes_its_neighbor_reachable() {
    let mut fixture = Fixture::new();
    let index = fixture.add_peer();
    assert!(fixture.publish_links().is_none() && !fixture.topology.get_graph().is_reachable(index));
    fixture.connect_neighbor("peer", ConnectionId(1));
    assert!(fixture.publish_links().is_some() && fixture.topology.get_graph().has_working_path(index));
}

#[test]
fn second_record_of_an_earlier_process_with_the_same_name_fences_the_node() {
    let Fixture { env, links, topology, .. } = &mut Fixture::new();
    let cx = &mut Context { env, state: LifecycleState::Fresh, links };
    let results =
        [5, 6, 1 << 30].map(|sequence| topology.supersede_entry(cx, &create_entry("local", "home", sequence)));
    assert_eq!(
        results.map(|duplicate| duplicate.map(|duplicate| duplicate.must_fence)),
        [Some(false), None, Some(true)]
    );
}

#[test]
fn joining_node_dials_a_seed_once() {
    let (Fixture { env, links, topology, .. }, mut network) = (&mut Fixture::new(), RecordingNetwork::default());
    env.config.seeds = vec![create_address(7)];
    let cx = &mut Context { env, state: LifecycleState::CheckingName, links };
    for _ in 0..2 {
        topology.update_peering(cx, &mut network);
        cx.env.now += millis(1000);
    }
    assert_eq!(network.dialed_addresses, [create_address(7)]);
}
