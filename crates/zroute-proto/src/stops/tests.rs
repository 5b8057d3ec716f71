use super::*;
use crate::identity::dots::{DotSet, WriterId};

const WRITER: WriterId = WriterId(1);

const DEADLINE: Duration = millis(4000);

/// An owner's stops, and a replica that has covered the owner's first summary and the versions below 10.
struct Pair {
    own: OwnStops,
    replica: ReplicaStops,
    versions: DotSet,
}

impl Pair {
    fn new() -> Self {
        // The count wraps in each test.
        let mut pair = Self {
            own: OwnStops::new(u16::MAX),
            replica: ReplicaStops::default(),
            versions: WRITER.get_dots(0..10).into(),
        };
        assert_eq!(pair.send_heartbeat(DEADLINE), None);
        pair
    }

    fn commit_live_stop(&mut self, version: u64) {
        self.own.add_live_stop(version + 1);
        self.own.add_stop(version + 1, Class::Live);
    }

    fn deliver_live_stop(&mut self, version: u64) {
        self.replica.add_live_stop(WRITER.get_dot(version));
        self.versions.insert(WRITER.get_dot(version));
    }

    fn find_deadline(&mut self) -> Option<Duration> {
        self.replica.remove_covered_summaries(self.versions.find_gap(WRITER.get_dot(0)), &self.versions)
    }

    fn send_heartbeat(&mut self, deadline: Duration) -> Option<Duration> {
        self.replica.add_summary(Some(self.own.get_summary()), deadline);
        self.find_deadline()
    }
}

#[test]
fn replica_behind_a_gap_covers_a_summary_only_with_every_live_stop() {
    let stop_versions = [1000, 1005, 1010];
    for missing_version in stop_versions {
        let mut pair = Pair::new();
        // Later summaries then have no origin.
        pair.own.add_stop(10, Class::Bulk);
        assert_eq!(pair.send_heartbeat(DEADLINE), None);
        stop_versions.into_iter().for_each(|version| pair.commit_live_stop(version));
        // Neither a duplicate nor a later stop replaces the missing one.
        for version in stop_versions.repeat(2).into_iter().chain([1020]).filter(|version| *version != missing_version) {
            pair.deliver_live_stop(version);
        }
        assert_eq!(pair.send_heartbeat(DEADLINE), Some(DEADLINE));
        pair.replica.add_live_stop(WRITER.get_dot(missing_version));
        assert_eq!(pair.find_deadline(), Some(DEADLINE), "the stop has not been applied");
        pair.deliver_live_stop(missing_version);
        assert_eq!(pair.find_deadline(), None);
        pair.commit_live_stop(1020);
        assert_eq!(pair.send_heartbeat(DEADLINE), None);
    }
}

#[test]
fn stop_in_a_bulk_transaction_needs_all_versions_and_keeps_its_deadline() {
    let mut pair = Pair::new();
    pair.own.add_stop(1000, Class::Bulk);
    assert_eq!(pair.send_heartbeat(DEADLINE), Some(DEADLINE));
    for version in (2000..2200).step_by(2) {
        pair.commit_live_stop(version);
        pair.deliver_live_stop(version);
        assert_eq!(pair.send_heartbeat(DEADLINE + millis(version)), Some(DEADLINE));
    }
    pair.versions.insert(WRITER.get_dots(10..1000));
    assert_eq!(pair.find_deadline(), None);
}

#[test]
fn first_summary_of_a_process_needs_its_live_stops_and_the_inherited_ones() {
    for (has_inherited_stop, has_first_stop) in [(true, true), (true, false), (false, true)] {
        let mut pair = Pair::new();
        pair.commit_live_stop(500);
        if has_inherited_stop {
            pair.deliver_live_stop(500);
            assert_eq!(pair.send_heartbeat(DEADLINE), None);
        }
        // A later change has replaced this one, so the next process does not inherit it.
        pair.deliver_live_stop(600);
        pair.own = OwnStops::new(7000);
        pair.own.add_inherited_stops(501);
        for (version, is_delivered) in [(1000, has_first_stop), (1010, true)] {
            pair.commit_live_stop(version);
            if is_delivered {
                pair.deliver_live_stop(version);
            }
        }
        assert_eq!(pair.send_heartbeat(DEADLINE).is_none(), has_inherited_stop && has_first_stop);
    }
}

#[test]
fn unknown_summary_stays_pending_until_a_later_one_is_covered() {
    let mut pair = Pair::new();
    pair.replica.add_summary(None, DEADLINE);
    assert_eq!(pair.find_deadline(), Some(DEADLINE));
    assert_eq!(pair.send_heartbeat(2 * DEADLINE), None);
}

#[test]
fn reordered_heartbeat_does_not_restart_the_count() {
    let mut pair = Pair::new();
    let first_summary = pair.own.get_summary();
    for version in [1000, 1010] {
        pair.commit_live_stop(version);
        pair.deliver_live_stop(version);
        assert_eq!(pair.send_heartbeat(DEADLINE), None);
        pair.replica.add_summary(Some(first_summary), DEADLINE);
        assert_eq!(pair.find_deadline(), None);
    }
}

#[test]
fn changes_that_unroute_nothing_change_the_summary_only_in_groups() {
    let mut pair = Pair::new();
    let summaries = (1000..1128).map(|version| {
        pair.own.add_live_stop(version + 1);
        pair.deliver_live_stop(version);
        assert_eq!(pair.send_heartbeat(DEADLINE), None);
        pair.own.get_summary().stop_end
    });
    assert_eq!(BTreeSet::from_iter(summaries), [0, 1064, 1128].into());
}
