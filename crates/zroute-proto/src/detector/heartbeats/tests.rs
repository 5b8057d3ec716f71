//! Nodes in a line, with clocks of different origins, that exchange only heartbeat packets.

use super::*;
use crate::network::MAX_DATAGRAM_BYTES;
use crate::wire::{Datagram, NamedAge, ProcessId};

const STEP: Duration = millis(10);
const ROUND_INTERVAL_MS: u128 = 500;
const REGULAR: LinkRole = LinkRole { scope: Scope::Fleet, cadence: Cadence::Round };
const ON_REQUEST: LinkRole = LinkRole { scope: Scope::None, cadence: Cadence::Round };

struct Line {
    nodes: Vec<Heartbeats>,
    role: LinkRole,
    delay: Duration,
    /// Nodes that neither send nor read. Their packets wait, as in a socket buffer.
    paused_nodes: Vec<usize>,
    /// Arrival time, source, destination and bytes.
    packets: Vec<(Time, usize, usize, Vec<u8>)>,
    sent_bytes: usize,
    /// The summary of every member.
    summary: Summary,
    /// The time that the clock of node 1 has not counted.
    relay_suspension: Duration,
    now: Time,
}

fn get_index(observer: usize, member: usize) -> OwnerIndex {
    // Each node has its own order of owner indexes.
    OwnerIndex((member ^ observer) as u16)
}

fn get_info(observer: usize, member: usize) -> MemberInfo<'static> {
    let id = NodeId::from_name(&format!("node-{member}"));
    MemberInfo { index: get_index(observer, member), id, incarnation: 0, region: RegionIndex(0), region_name: "ams" }
}

impl Line {
    /// Creates `node_count` nodes that all know `member_count` members.
    fn new(node_count: usize, member_count: usize, role: LinkRole) -> Self {
        let create_node = |node| {
            let mut heartbeats = Heartbeats::new(get_info(node, node), 0);
            for member in (0..member_count).filter(|member| *member != node) {
                heartbeats.update_member(get_info(node, member), false, true);
            }
            heartbeats
        };
        let nodes = (0..node_count).map(create_node).collect();
        Self {
            nodes,
            role,
            delay: STEP,
            paused_nodes: Vec::new(),
            packets: Vec::new(),
            sent_bytes: 0,
            summary: Summary { stop_end: 1 << 52, ..Summary::default() },
            relay_suspension: Duration::ZERO,
            now: Time::ZERO,
        }
    }

    fn read_clock(&self, node: usize) -> Time {
        self.now + millis(100_000 * (node as u64 % 3 + 1)) - self.relay_suspension * u32::from(node == 1)
    }

    fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            self.now += STEP;
            (0..self.nodes.len()).for_each(|node| self.run_node(node));
        }
    }

    fn run_node(&mut self, node: usize) {
        if self.paused_nodes.contains(&node) {
            return;
        }
        let (clock, node_count) = (self.read_clock(node), self.nodes.len());
        let heartbeats = &mut self.nodes[node];
        for (_, source, _, bytes) in self.packets.extract_if(.., |packet| packet.0 <= self.now && packet.2 == node) {
            let Ok(Datagram::Heartbeats(packet)) = Datagram::decode(&bytes) else { panic!("invalid packet {bytes:?}") };
            heartbeats.handle_packet(clock, ConnectionId(source as u64), false, &packet);
        }
        if self.now.as_millis().is_multiple_of(ROUND_INTERVAL_MS) {
            heartbeats.start_round();
        }
        let neighbors = (0..node_count).filter(|other| other.abs_diff(node) == 1);
        let links = neighbors.map(|neighbor| (ConnectionId(neighbor as u64), self.role));
        heartbeats.record_own_heartbeat(clock, self.summary);
        heartbeats.send_packets(clock, Duration::ZERO, links, |connection, bytes| {
            assert!(bytes.len() <= MAX_DATAGRAM_BYTES, "a packet has {} bytes", bytes.len());
            self.sent_bytes += bytes.len();
            self.packets.push((self.now + self.delay, node, connection.0 as usize, bytes.into()));
        });
    }

    fn get_lag(&self, observer: usize, member: usize) -> Duration {
        self.nodes[observer].get_lag(self.read_clock(observer), get_index(observer, member)).unwrap_or(Duration::MAX)
    }

    /// Returns the lag at which a member expires if no further packet arrives.
    fn find_expiry_lag(&mut self, observer: usize, member: usize, has_working_path: bool) -> Duration {
        let (mut now, index) = (self.read_clock(observer), get_index(observer, member));
        let heartbeats = &mut self.nodes[observer];
        heartbeats.observe_path(now, index, has_working_path);
        while let Some(time) = heartbeats.check_expiry(now, index, has_working_path) {
            now = time;
        }
        heartbeats.get_lag(now, index).unwrap()
    }

    /// Gives node 0 a current heartbeat of each member from `first_member` to `member_count`.
    fn add_remote_heartbeats(&mut self, first_member: usize, member_count: usize) {
        self.add_remote_tags(first_member, member_count, Some(self.summary));
    }

    /// Like [`Self::add_remote_heartbeats`], with the `summary` that the packet has.
    fn add_remote_tags(&mut self, first_member: usize, member_count: usize, summary: Option<Summary>) {
        let (now, tag) = (self.read_clock(0).as_millis() as u64, self.summary.stop_count as u8);
        let create_age = |member| NamedAge { id: get_info(0, member).id, age: 0, tag, summary };
        let (roster, ages) =
            (self.nodes[0].table.rosters[0].id, (first_member..member_count).map(create_age).collect());
        let packet = HeartbeatPacket {
            sent_at_ms: now,
            echo_ms: Some(now),
            needs_echo: false,
            is_continued: false,
            delay: Default::default(),
            sections: vec![HeartbeatSection::NamedAges { roster, ages }],
        };
        self.nodes[0].handle_packet(millis(now), ConnectionId(u64::MAX), false, &packet);
    }
}

#[test]
fn heartbeat_that_circulates_never_gets_younger() {
    let mut line = Line::new(3, 3, REGULAR);
    line.run_for(millis(3000));
    assert!(line.get_lag(0, 2) < millis(1200));
    line.paused_nodes = vec![2];
    for elapsed in (1..=100).map(|step| step * millis(69)) {
        line.run_for(millis(69));
        assert!(line.get_lag(0, 2) >= elapsed && line.get_lag(1, 2) >= elapsed);
    }
    assert_eq!(line.nodes[0].check_expiry(line.read_clock(0), get_index(0, 2), false), None);
}

#[test]
fn packet_that_waited_in_the_socket_buffer_is_dated_by_its_sender() {
    let mut line = Line::new(2, 2, REGULAR);
    line.run_for(millis(3000));
    line.paused_nodes = vec![0];
    line.run_for(millis(1000));
    line.paused_nodes = vec![0, 1];
    line.run_for(millis(3000));
    line.paused_nodes = vec![1];
    line.run_for(STEP);
    assert!((millis(3000)..millis(3100)).contains(&line.get_lag(0, 1)), "{:?}", line.get_lag(0, 1));
    assert_eq!(line.find_expiry_lag(0, 1, true), millis(9000));
}

#[test]
fn overdue_heartbeats_arrive_on_links_outside_the_regular_flow() {
    let mut line = Line::new(6, 6, ON_REQUEST);
    line.run_for(millis(2000));
    for _ in 0..500 {
        line.run_for(millis(20));
        assert!(line.get_lag(0, 5) < millis(2500), "{:?}", line.get_lag(0, 5));
    }
}

#[test]
fn shared_roster_costs_two_bytes_for_each_member() {
    const MEMBER_COUNT: usize = 3000;
    let mut line = Line::new(2, MEMBER_COUNT, REGULAR);
    for _ in 0..4 {
        line.add_remote_heartbeats(2, MEMBER_COUNT);
        line.sent_bytes = 0;
        line.run_for(millis(500));
    }
    assert!((2..MEMBER_COUNT).all(|member| line.get_lag(1, member) < millis(1100)));
    assert!(line.sent_bytes < 2 * 2 * MEMBER_COUNT * 11 / 10, "both directions took {} bytes", line.sent_bytes);
}

#[test]
fn summaries_cross_a_link_once_and_lost_ones_on_request() {
    const MEMBER_COUNT: usize = 3000;
    for (has_shared_roster, is_lost) in [(true, false), (true, true), (false, false), (false, true)] {
        println!("has_shared_roster {has_shared_roster}, is_lost {is_lost}");
        let mut line = Line::new(2, MEMBER_COUNT, REGULAR);
        if !has_shared_roster {
            line.nodes[1].remove_member(get_index(1, 2));
        }
        for round in 0..10 {
            if round == 5 {
                line.summary =
                    Summary { stop_end: u64::MAX, stop_count: 1, origin: Some(Default::default()), ..line.summary };
            }
            line.add_remote_heartbeats(3, MEMBER_COUNT);
            line.run_for(millis(500));
            line.packets.retain(|_| !is_lost || round != 5);
        }
        let summaries =
            BTreeMap::from_iter(line.nodes[1].take_summary_changes().map(|(index, _, summary)| (index, summary)));
        assert!((3..MEMBER_COUNT).all(|member| summaries[&get_index(1, member)] == Some(line.summary)));
        line.add_remote_heartbeats(3, MEMBER_COUNT);
        line.run_for(millis(600));
        assert_eq!(line.nodes[1].take_summary_changes().count(), 0);
    }
}

#[test]
fn heartbeat_gets_no_younger_when_its_relay_is_suspended() {
    for suspension in [millis(100), millis(3000), millis(60_000)] {
        let mut line = Line::new(3, 3, REGULAR);
        line.run_for(millis(3000));
        line.paused_nodes = vec![1, 2];
        line.run_for(suspension);
        (line.paused_nodes, line.relay_suspension) = (vec![2], suspension);
        for elapsed in (1..=30).map(|step| step * millis(100)) {
            line.run_for(millis(100));
            assert!(line.get_lag(0, 2) >= suspension + elapsed, "{:?} after {suspension:?}", line.get_lag(0, 2));
        }
        assert!(line.get_lag(0, 1) < millis(600) && line.get_lag(1, 0) < millis(600));
    }
}

#[test]
fn neighbor_with_another_roster_gets_heartbeats_by_id() {
    const MEMBER_COUNT: usize = 400;
    let mut line = Line::new(2, MEMBER_COUNT, REGULAR);
    line.nodes[1].remove_member(get_index(1, 7));
    for _ in 0..6 {
        line.add_remote_heartbeats(200, MEMBER_COUNT);
        line.run_for(millis(500));
    }
    assert!((200..MEMBER_COUNT).all(|member| line.get_lag(1, member) < millis(1100)));
    assert!((2..200).all(|member| line.get_lag(1, member) == Duration::MAX));
}

#[test]
fn stalls_and_a_working_path_extend_the_timeout_only_up_to_the_maximum_age() {
    let mut line = Line::new(2, 2, REGULAR);
    line.run_for(millis(3000));
    let now = line.read_clock(0);
    assert_eq!(line.find_expiry_lag(0, 1, false), millis(6900));
    assert_eq!(line.find_expiry_lag(0, 1, true), millis(9000));
    line.nodes[0].record_stall(now..now + millis(1000));
    assert_eq!(line.find_expiry_lag(0, 1, false), millis(7900));
    line.nodes[0].record_stall(now + millis(1500)..now + millis(5500));
    assert_eq!(line.find_expiry_lag(0, 1, false), millis(9000));
}

#[test]
fn slow_links_extend_the_timeout_only_up_to_the_maximum_age_and_while_they_last() {
    let mut line = Line::new(3, 3, REGULAR);
    line.run_for(millis(3000));
    line.delay = millis(3500);
    line.run_for(millis(30_000));
    assert!(line.get_lag(0, 2) > millis(7000));
    assert_eq!(line.find_expiry_lag(0, 2, true), millis(9000));
    let last_return_at = line.read_clock(0) - line.get_lag(0, 2) + millis(7599);
    assert!(line.nodes[0].has_returned(last_return_at, get_index(0, 2)));
    assert!(!line.nodes[0].has_returned(last_return_at + millis(1), get_index(0, 2)));
    assert_eq!(line.find_expiry_lag(0, 2, false), millis(9000));
    line.delay = STEP;
    line.run_for(millis(12_000));
    assert_eq!(line.find_expiry_lag(0, 2, true), millis(9000));
    assert_eq!(line.find_expiry_lag(0, 2, false), millis(6900));
}

#[test]
fn timestamps_from_the_future_date_no_heartbeat() {
    let mut line = Line::new(2, 2, REGULAR);
    let (now, roster) = (line.read_clock(0), line.nodes[0].table.rosters[0].id);
    for (sent_at_ms, echo_ms) in [(0, u64::MAX), (u64::MAX, now.as_millis() as u64 + 60_000)] {
        let sections = vec![HeartbeatSection::Ages { roster, first_position: 0, ages: &[0; 6], summaries: Vec::new() }];
        let packet = HeartbeatPacket {
            sent_at_ms,
            echo_ms: Some(echo_ms),
            needs_echo: false,
            is_continued: false,
            delay: Default::default(),
            sections,
        };
        line.nodes[0].handle_packet(now, ConnectionId(1), false, &packet);
        assert_eq!(line.get_lag(0, 1), Duration::MAX);
    }
}

#[test]
fn batches_from_parents_are_relayed_at_a_bounded_rate() {
    let mut line = Line::new(2, 2, LinkRole { scope: Scope::Fleet, cadence: Cadence::AfterParent });
    line.run_for(millis(1200));
    line.packets.clear();
    for _ in 0..100 {
        line.nodes[0].has_parent_batch = true;
        line.run_node(0);
    }
    assert_eq!(line.packets.len(), 1);
    line.now += 2 * STEP;
    line.run_node(0);
    assert_eq!(line.packets.len(), 2, "the deferred batch was not sent");
}

#[test]
fn equal_tag_names_no_summary_after_it_may_have_wrapped_or_the_process_has_changed() {
    for (elapsed, incarnation, is_known) in [(24_000, 0, true), (25_600, 0, false), (1000, 1, false)] {
        let mut line = Line::new(1, 2, REGULAR);
        line.add_remote_heartbeats(1, 2);
        assert_eq!(line.nodes[0].take_summary_changes().count(), 1);
        line.now += millis(elapsed);
        line.nodes[0].update_member(MemberInfo { incarnation, ..get_info(0, 1) }, false, true);
        line.add_remote_tags(1, 2, None);
        let summaries = Vec::from_iter(line.nodes[0].take_summary_changes().map(|(_, _, summary)| summary));
        assert_eq!(summaries, if is_known { vec![] } else { vec![None] });
    }
}

#[test]
fn tag_does_not_wrap_between_two_heartbeats() {
    let mut node = Heartbeats::new(get_info(0, 0), 0);
    node.record_own_heartbeat(Time::ZERO, Summary::default());
    let first_tag = node.table.summaries.get_tag(0);
    for stop_count in 1..25_000 {
        node.record_own_heartbeat(millis(stop_count), Summary { stop_count, ..Summary::default() });
        let named_count = node.table.summaries.get_summary(0).unwrap().stop_count;
        assert_eq!(node.table.summaries.get_tag(0) == first_tag, named_count == 0, "at {stop_count} ms");
        assert_eq!(node.get_heartbeat_age(millis(stop_count), OwnerIndex(0)), Some(millis(stop_count - named_count)));
    }
}

#[test]
fn heartbeats_in_flight_count_whichever_end_has_purged_a_member() {
    for (node, purged_members) in [(0, [5].as_slice()), (1, &[5]), (1, &[5, 3, 9])] {
        let mut line = Line::new(2, 40, REGULAR);
        line.run_for(millis(2100));
        purged_members.iter().for_each(|member| line.nodes[node].remove_member(get_index(node, *member)));
        line.add_remote_heartbeats(20, 40);
        // The first packet arrives before the sender can learn of the other roster.
        line.run_for(millis(400) + STEP);
        assert!((20..40).all(|member| line.get_lag(1, member) < millis(600)));
        assert!((2..20).all(|member| line.get_lag(1, member) == Duration::MAX));
    }
}

#[test]
fn new_process_with_the_tag_of_its_predecessor_is_noticed_although_its_first_summary_is_lost() {
    let mut line = Line::new(2, 3, REGULAR);
    line.run_for(millis(1100));
    // A reply would have the summary too, so the first rounds let the request for the overdue member expire.
    for (incarnation, is_lost) in [(0, false); 4].into_iter().chain([(7, true), (7, false)]) {
        let process = ProcessId { incarnation, ..line.summary.process };
        line.add_remote_tags(2, 3, Some(Summary { process, ..line.summary }));
        line.run_for(millis(400));
        line.packets.retain(|_| !is_lost);
        line.run_for(millis(100));
    }
    let summary = line.nodes[1].table.summaries.get_summary(get_index(1, 2).0.into());
    assert_eq!(summary.map(|summary| summary.process.incarnation), Some(7));
}

/// K752: a node keeps one heartbeat for each name.
#[test]
#[should_panic(expected = "the second process is overlooked")]
fn stop_of_a_second_process_is_noticed_although_its_heartbeat_is_no_newer() {
    let mut line = Line::new(1, 2, REGULAR);
    line.add_remote_heartbeats(1, 2);
    assert_eq!(line.nodes[0].take_summary_changes().count(), 1);
    line.summary = Summary { process: ProcessId { boot: 0, incarnation: 7 }, stop_count: 1, ..line.summary };
    line.add_remote_heartbeats(1, 2);
    assert_eq!(line.nodes[0].take_summary_changes().count(), 1, "the second process is overlooked");
}

#[test]
fn replies_repeat_no_summary_that_has_never_changed() {
    let mut line = Line::new(2, 26, ON_REQUEST);
    line.delay = millis(2500);
    let mut count_bytes = |step_count| {
        line.sent_bytes = 0;
        for _ in 0..step_count {
            line.add_remote_heartbeats(2, 26);
            line.run_for(millis(100));
        }
        line.sent_bytes
    };
    count_bytes(60);
    let early_bytes = count_bytes(10);
    count_bytes(200);
    let late_bytes = count_bytes(10);
    assert!(2 * early_bytes < 3 * late_bytes, "replies take {early_bytes} B/s at first, and {late_bytes} B/s later");
}

/// Runs `round_count` rounds on `link_count` links, each after link 0 has supplied `late_count` overdue heartbeats and
/// every other link one. Returns the links that each round has sent a request.
fn list_asked_links(link_count: u64, late_count: usize, round_count: u64) -> Vec<Vec<u64>> {
    // The last member has no heartbeat, so every round has a request.
    let first_member = 1 + link_count as usize;
    let mut node = Line::new(1, first_member + late_count + 1, ON_REQUEST).nodes.remove(0);
    let run_round = |round: u64| {
        let now = millis(100_000 + 500 * round);
        // Each heartbeat is then overdue when the next one arrives.
        node.table.age_heartbeats(OVERDUE_AGE);
        for link in 0..link_count {
            let members =
                if link == 0 { first_member..first_member + late_count } else { link as usize..link as usize + 1 };
            let create_age = |member| NamedAge { id: get_info(0, member).id, age: 0, tag: 0, summary: None };
            let (roster, ages) = (node.table.rosters[0].id, members.map(create_age).collect());
            let packet = HeartbeatPacket {
                sent_at_ms: now.as_millis() as u64,
                echo_ms: Some(now.as_millis() as u64),
                needs_echo: false,
                is_continued: false,
                delay: Default::default(),
                sections: vec![HeartbeatSection::NamedAges { roster, ages }],
            };
            node.handle_packet(now, ConnectionId(link), false, &packet);
        }
        let (links, mut asked_links) = ((0..link_count).map(|link| (ConnectionId(link), ON_REQUEST)), Vec::new());
        node.start_round();
        node.send_packets(now, Duration::ZERO, links, |connection, bytes| {
            let Ok(Datagram::Heartbeats(packet)) = Datagram::decode(bytes) else { panic!("invalid packet {bytes:?}") };
            let is_request = |section: &HeartbeatSection<'_>| {
                matches!(section, HeartbeatSection::Request { positions, .. } if !positions.is_empty())
            };
            asked_links.extend(packet.sections.iter().any(is_request).then_some(connection.0));
        });
        asked_links
    };
    (0..round_count).map(run_round).collect()
}

#[test]
fn every_link_is_asked_while_few_heartbeats_are_late() {
    assert_eq!(list_asked_links(9, 50, 10), vec![Vec::from_iter(0..9); 10]);
}

#[test]
fn best_supplier_and_the_other_links_in_turn_are_asked_while_thousands_of_heartbeats_are_late() {
    let rounds = list_asked_links(9, 2000, 12);
    assert!(rounds.iter().all(|links| links.len() == MIN_ASKED_LINK_COUNT && links[0] == 0), "{rounds:?}");
    // Two of the other eight links are asked in each round. In the first, all count as asked when they were opened.
    for window in rounds[1..].windows(4) {
        assert!((1..9).all(|link| window.iter().any(|links| links.contains(&link))), "{rounds:?}");
    }
}
