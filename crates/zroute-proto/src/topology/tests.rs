use zroute_table::OwnerIndex;

use super::Context;
use super::records::{DuplicateName, EntryKind};
use crate::data::label::NodeId;
use crate::fixture::{Fixture, RecordingNetwork, create_address, create_entry};
use crate::network::ConnectionId;
use crate::state::LifecycleState;
use crate::timers::{NEVER, Timer, millis};
use crate::wire::RecordLink;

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
fn graph_follows_replaced_records_and_added_and_removed_members() {
    let mut fixture = Fixture::new();
    let (peer, other) = (fixture.add_peer(), OwnerIndex(7));
    fixture.connect_neighbor("peer", ConnectionId(1));
    fixture.publish_links();
    let Fixture { env, topology, .. } = &mut fixture;
    let create_peer_entry = |sequence, is_working| {
        let mut entry = create_entry("peer", "far", sequence);
        entry.record.links.push(RecordLink {
            id: NodeId::from_name("other"),
            rtt_ms: 0,
            is_working,
            is_selected: false,
        });
        entry
    };
    topology.replace_entry(env, peer, create_peer_entry(2, true));
    topology.update_graph(env);
    assert_eq!(topology.get_graph().count_reachable(), 2);

    topology.add_member(other, topology[peer].region, create_entry("other", "far", 1).record);
    for _ in 0..2 {
        topology.update_graph(env);
        assert!(topology.get_graph().has_working_path(other));
    }
    topology.replace_entry(env, peer, create_peer_entry(3, false));
    topology.update_graph(env);
    assert!(topology.get_graph().is_reachable(other) && !topology.get_graph().has_working_path(other));

    topology.remove_member(other);
    topology.update_graph(env);
    assert_eq!(topology.get_graph().count_reachable(), 2);
}

#[test]
fn remote_rtt_updates_the_edge_without_a_rebuild_unless_segments_depend_on_it() {
    let mut fixture = Fixture::new();
    let peer = fixture.add_peer();
    fixture.connect_neighbor("peer", ConnectionId(1));
    fixture.publish_links();
    let Fixture { env, topology, .. } = &mut fixture;
    for (sequence, rtt_ms, is_working, has_segments, expects_rebuild) in [
        (2, 50, true, false, true),
        (3, 60, true, false, false),
        (4, 70, true, true, true),
        (5, 70, false, false, true),
    ] {
        topology.update_graph(env);
        env.timers.cancel(Timer::Topology);
        if has_segments {
            topology.get_graph().get_segments();
        }
        let mut entry = create_entry("peer", "far", sequence);
        entry.record.links.push(RecordLink { id: env.id, rtt_ms, is_working, is_selected: false });
        topology.replace_entry(env, peer, entry);
        assert_eq!(env.timers.get_deadline(Timer::Topology) != NEVER, expects_rebuild, "record {sequence}");
        if expects_rebuild {
            topology.update_graph(env);
        }
        let graph = topology.get_graph();
        assert_eq!(graph.get_edges(graph.get_vertex(peer.0))[0].rtt_ms, rtt_ms);
    }
}

#[test]
fn second_record_of_an_earlier_process_with_the_same_name_fences_the_node() {
    let Fixture { env, links, topology, .. } = &mut Fixture::new();
    let cx = &mut Context { env, state: LifecycleState::Fresh, links };
    let results = [5, 6, 1 << 30].map(|sequence| {
        let mut entry = create_entry("local", "home", sequence);
        entry.record.superseded_incarnations = vec![cx.env.incarnation];
        topology.supersede_entry(cx, &entry)
    });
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

#[test]
fn live_contact_behind_a_silent_link_is_not_met() {
    let mut fixture = Fixture::new();
    let index = fixture.add_peer();
    fixture.env.config.seeds = vec![create_address(2)];
    fixture.connect_neighbor("peer", ConnectionId(1));
    for (elapsed_ms, expected) in [(0, true), (3000, false)] {
        fixture.run_link_timers(millis(elapsed_ms));
        fixture.publish_links();
        assert!(fixture.topology.get_graph().is_reachable(index));
        assert_eq!(fixture.topology.has_met_most_contacts(&fixture.env.config, |_| true), expected);
    }
}

#[test]
fn only_a_process_that_has_superseded_this_one_fences_it() {
    let Fixture { env, links, topology, .. } = &mut Fixture::new();
    let (own_index, own_incarnation) = (env.own_index, env.incarnation);
    let cx = &mut Context { env, state: LifecycleState::Fresh, links };
    // An ended process has raised its sequence twice, the second time above the record of a third process.
    for (superseded_incarnation, must_fence) in
        [(None, false), (None, false), (Some(own_incarnation - 1), false), (Some(own_incarnation), true)]
    {
        let mut entry = create_entry("local", "home", topology[own_index].record.sequence + 1);
        entry.record.superseded_incarnations = Vec::from_iter(superseded_incarnation);
        assert_eq!(topology.supersede_entry(cx, &entry), Some(DuplicateName { must_fence }));
        assert_eq!(topology[own_index].record.superseded_incarnations, [entry.record.incarnation]);
    }
}
