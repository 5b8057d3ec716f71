use super::*;
use crate::identity::dots::{DotRange, WriterId};
use crate::identity::history::History;

const WRITER: WriterId = WriterId(1);
const OTHER_WRITER: WriterId = WriterId(2);

const DEADLINE: Duration = millis(4000);

fn create_deadline(masks_at: Time) -> StopDeadline {
    StopDeadline { expires_at: masks_at + MIN_MASK_LEAD, masks_at }
}

/// Adds a writer that follows all of `history`, and its `dots`. The first is its record.
fn add_writer(history: &mut History, dots: DotRange) {
    let mut record = history.get_lineage().create_record(dots.writer, 0, 0, history.get_seen());
    record.start = dots.start;
    assert!(history.insert_records([&record]));
    add_dots(history, dots);
}

fn add_dots(history: &mut History, dots: impl Into<DotSet>) {
    let dots = dots.into();
    history.expect_dots(&dots);
    history.record_dots(&dots);
}

fn merge_history(history: &mut History, other: &History) {
    assert!(history.join(other.get_seen(), &other.copy_unseen(&DotSet::default())));
}

/// An owner's stops, and a replica that has covered the owner's first summary and the versions below 10.
struct Pair {
    own: OwnStops,
    process: ProcessId,
    /// It names the owner's writers, gaps and merges. Other versions are left out.
    own_history: History,
    replica: ReplicaStops,
    history: History,
}

impl Pair {
    fn new() -> Self {
        let mut history = History::default();
        add_writer(&mut history, WRITER.get_dots(1..10));
        let (own, process, replica) = Default::default();
        let mut pair = Self { own, process, own_history: history.clone(), replica, history };
        pair.restart_owner(0);
        assert_eq!(pair.send_heartbeat(DEADLINE), None);
        pair
    }

    fn restart_owner(&mut self, inherited_end: u64) {
        (self.own, self.process.incarnation) = (OwnStops::default(), self.process.incarnation + 1);
        self.own.add_inherited_stops(inherited_end);
    }

    fn create_summary(&self) -> Summary {
        let (summary, history) = (self.own.get_summary(), &self.own_history);
        let history = identify_history(history, summary.stop_end, || history.get_seen().clone());
        Summary { process: self.process, history, ..summary }
    }

    fn commit_live_stop(&mut self, version: u64) {
        self.own.add_live_stop(version + 1);
        self.own.add_stop(version + 1, Class::Live);
    }

    fn deliver_live_stop(&mut self, version: u64) {
        self.replica.add_live_stop(WRITER.get_dot(version));
        add_dots(&mut self.history, WRITER.get_dot(version));
    }

    fn find_deadline(&mut self) -> Option<Duration> {
        self.replica.remove_covered_summaries(&self.history, Time::ZERO).map(|deadline| deadline.masks_at)
    }

    fn send_heartbeat(&mut self, deadline: Duration) -> Option<Duration> {
        self.replica.add_summary(Some(self.create_summary()), Time::ZERO, create_deadline(deadline));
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
    add_dots(&mut pair.history, WRITER.get_dots(10..1000));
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
        pair.restart_owner(501);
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
    pair.replica.add_summary(None, Time::ZERO, create_deadline(DEADLINE));
    assert_eq!(pair.find_deadline(), Some(DEADLINE));
    assert_eq!(pair.send_heartbeat(2 * DEADLINE), None);
}

#[test]
fn reordered_heartbeat_does_not_restart_the_count() {
    let mut pair = Pair::new();
    let first_summary = pair.create_summary();
    for version in [1000, 1010] {
        pair.commit_live_stop(version);
        pair.deliver_live_stop(version);
        assert_eq!(pair.send_heartbeat(DEADLINE), None);
        pair.replica.add_summary(Some(first_summary), Time::ZERO, create_deadline(DEADLINE));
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

#[test]
fn higher_versions_and_live_stops_of_another_history_replace_no_stop() {
    let mut pair = Pair::new();
    add_writer(&mut pair.history, OTHER_WRITER.get_dots(11..100));
    pair.replica.add_live_stop(OTHER_WRITER.get_dot(12));
    pair.commit_live_stop(20);
    assert_eq!(pair.send_heartbeat(DEADLINE), Some(DEADLINE));
    pair.deliver_live_stop(20);
    assert_eq!(pair.find_deadline(), None);
}

#[test]
fn merged_dots_below_the_last_stop_are_needed_before_and_after_the_next_writer() {
    for has_next_writer in [false, true] {
        let mut pair = Pair::new();
        let mut lost_history = pair.history.clone();
        add_dots(&mut lost_history, WRITER.get_dot(10));
        add_writer(&mut pair.own_history, OTHER_WRITER.get_dots(100..110));
        pair.own.add_stop(110, Class::Bulk);
        merge_history(&mut pair.history, &pair.own_history);
        assert_eq!(pair.send_heartbeat(DEADLINE), None);
        merge_history(&mut pair.own_history, &lost_history);
        pair.own.add_inherited_stops(110);
        if has_next_writer {
            add_writer(&mut pair.own_history, WriterId(3).get_dots(200..201));
            pair.history.insert_writers(&pair.own_history.copy_writers(pair.history.get_seen()));
        }
        assert_eq!(pair.send_heartbeat(DEADLINE), Some(DEADLINE));
        merge_history(&mut pair.history, &lost_history);
        assert_eq!(pair.find_deadline(), None);
    }
}

#[test]
fn replica_with_the_gap_of_a_stalled_log_covers_a_verdict_and_needs_a_later_stop_in_that_gap() {
    let mut pair = Pair::new();
    pair.commit_live_stop(20);
    add_dots(&mut pair.own_history, WRITER.get_dot(20));
    assert_eq!(pair.send_heartbeat(DEADLINE), Some(DEADLINE));
    // It arrives in a snapshot, so the replica does not count it.
    add_dots(&mut pair.history, WRITER.get_dot(20));
    assert_eq!(pair.find_deadline(), None);
    pair.commit_live_stop(19);
    add_dots(&mut pair.own_history, WRITER.get_dots(10..20));
    assert_eq!(pair.send_heartbeat(DEADLINE), Some(DEADLINE));
    add_dots(&mut pair.history, WRITER.get_dots(10..20));
    assert_eq!(pair.find_deadline(), None);
}

#[test]
fn heartbeats_of_another_boot_vouch_for_no_row() {
    let mut pair = Pair::new();
    let original_summary = pair.create_summary();
    pair.restart_owner(0);
    pair.process.boot = 7;
    assert_eq!(pair.send_heartbeat(DEADLINE), Some(DEADLINE));
    pair.replica.add_summary(Some(original_summary), Time::ZERO, create_deadline(2 * DEADLINE));
    assert_eq!(pair.find_deadline(), None);
    assert_eq!(pair.send_heartbeat(3 * DEADLINE), Some(3 * DEADLINE));
    pair.history.set_live_boot_id(7);
    assert_eq!(pair.find_deadline(), None);
}

#[test]
fn successor_without_a_stop_does_not_cancel_it() {
    for is_lost in [false, true] {
        let mut pair = Pair::new();
        pair.commit_live_stop(10);
        assert_eq!(pair.send_heartbeat(DEADLINE), Some(DEADLINE));
        pair.restart_owner(0);
        assert_eq!(pair.send_heartbeat(2 * DEADLINE), Some(DEADLINE));
        assert!(!pair.replica.take_overdue_orphans(DEADLINE - millis(1)));
        if is_lost {
            assert!(pair.replica.take_overdue_orphans(DEADLINE));
        } else {
            pair.deliver_live_stop(10);
        }
        assert_eq!(pair.find_deadline(), None);
    }
}
