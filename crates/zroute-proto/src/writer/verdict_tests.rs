//! Leases and checks beside writes that keep the owner busy, wait for the disk, or fail.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use zroute_table::{HealthVerdict, State};

use super::{Context, LocalWriter};
use crate::data::change::{Change, Content};
use crate::data::change_set::ChangeSet;
use crate::data::health::{Check, CheckFailure, Health};
use crate::event::{DiskError, Event, Write, WriteId};
use crate::fixture::{Fixture, create_changes};
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::state::LifecycleState;
use crate::timers::{Time, millis};

const STEP_DURATION: Duration = millis(50);

/// A writer that takes one step every [`STEP_DURATION`], its disk, and the check of its row `a`.
struct TestOwner {
    fixture: Fixture,
    writer: LocalWriter,
    disk_delay: Duration,
    is_disk_full: bool,
    log_done_at: Option<Time>,
    check_generation: u64,
    acknowledged_count: usize,
    stall_report_count: usize,
    /// One token for each client that waits for a reply, oldest first.
    client_tokens: VecDeque<Arc<()>>,
}

/// Returns the upsert of the row `a`, after `edit` has changed it.
fn create_upsert(health: Health<'_>, edit: impl FnOnce(&mut Content<'_>)) -> ChangeSet {
    let (template, health, mut changes) = (create_changes("a"), health.encode(), ChangeSet::default());
    let mut content = Content { health: &health, ..template.iter().next().unwrap().content.unwrap() };
    edit(&mut content);
    changes.push(&Change::new("a", Some(content)));
    changes
}

fn create_lease() -> Health<'static> {
    Health { ttl_seconds: Some(1), ..Health::default() }
}

fn create_check() -> Health<'static> {
    Health { check: Some(Check { http_path: None, interval_seconds: 1 }), ..Health::default() }
}

/// Returns a write that takes two steps to plan.
fn create_bulk_write() -> Write {
    let mut changes = ChangeSet::default();
    (0..=MAX_ATOMIC_CHANGES).for_each(|index| changes.push(&Change::new(&format!("bulk-{index}"), None)));
    Write::Changes(changes)
}

impl TestOwner {
    /// Starts with a routable row `a` that has `health`.
    fn new(health: Health<'_>) -> Self {
        let (disk_delay, is_disk_full, log_done_at, check_generation, acknowledged_count) = Default::default();
        let (fixture, writer) = (Fixture::new(), LocalWriter::default());
        let client_tokens = VecDeque::new();
        let mut owner = Self {
            fixture,
            writer,
            disk_delay,
            is_disk_full,
            log_done_at,
            check_generation,
            acknowledged_count,
            stall_report_count: 0,
            client_tokens,
        };
        owner.call_writer(LocalWriter::establish);
        owner.submit_write(Write::Changes(create_upsert(health, |_| {})));
        owner.run_for(millis(150), |_| {});
        owner.report_result(None);
        owner.run_for(millis(150), |_| {});
        assert_eq!(owner.get_verdict(), HealthVerdict::Healthy);
        Self { acknowledged_count: 0, ..owner }
    }

    fn call_writer(&mut self, call: impl FnOnce(&mut LocalWriter, &mut Context<'_>)) {
        let Fixture { env, replicas, .. } = &mut self.fixture;
        call(&mut self.writer, &mut Context { state: LifecycleState::Fresh, run_time: env.now, env, replicas });
    }

    fn submit_write(&mut self, write: Write) {
        let token = Arc::new(());
        if let Write::Changes(changes) | Write::Replace(changes) = &write {
            self.call_writer(|writer, cx| writer.renew_leases(cx, changes.clone(), Arc::downgrade(&token)));
        }
        self.client_tokens.push_back(token);
        self.call_writer(|writer, cx| writer.submit_write(cx, WriteId(1), write));
    }

    fn report_result(&mut self, failure: Option<CheckFailure>) {
        let generation = self.check_generation;
        self.call_writer(|writer, cx| writer.handle_check_result(cx, "a", generation, failure));
    }

    fn run_for(&mut self, duration: Duration, mut before_step: impl FnMut(&mut Self)) {
        for _ in 0..duration.as_millis() / STEP_DURATION.as_millis() {
            before_step(self);
            let now = self.fixture.env.now;
            if self.log_done_at.take_if(|time| *time <= now).is_some() {
                let error = self.is_disk_full.then(|| DiskError {
                    is_full: true,
                    is_incomplete: false,
                    message: "no space".into(),
                });
                self.call_writer(|writer, cx| writer.handle_log_result(cx, error.map_or(Ok(()), Err)));
            }
            self.call_writer(LocalWriter::advance);
            while self.fixture.replicas.apply_next_live(&mut self.fixture.env) {}
            let slice = &mut Default::default();
            while self.fixture.replicas.apply_next_staged(&mut self.fixture.env, slice) {}
            for event in self.fixture.env.events.drain(..) {
                match event {
                    Event::WriteLog { .. } => self.log_done_at = Some(now + self.disk_delay),
                    Event::WritesStalled => self.stall_report_count += 1,
                    Event::WriteDone { result, .. } => {
                        self.acknowledged_count += usize::from(result.is_ok());
                        self.client_tokens.pop_front();
                    }
                    _ => {}
                }
            }
            for task in self.writer.take_check_updates().into_iter().filter_map(|(_, task)| task) {
                self.check_generation = task.generation;
            }
            self.fixture.env.now += STEP_DURATION;
        }
    }

    fn get_verdict(&self) -> HealthVerdict {
        let row = self.fixture.replicas.get_table().get_row(self.fixture.env.own_index, "a").unwrap();
        Health::decode(row.health).get_verdict()
    }
}

#[test]
fn lease_ends_although_the_queue_is_never_empty() {
    let (mut owner, write) = (TestOwner::new(create_lease()), create_bulk_write());
    owner.run_for(millis(1500), |owner| {
        while owner.writer.queue.len() < 3 {
            owner.submit_write(write.clone());
        }
    });
    assert_eq!(owner.get_verdict(), HealthVerdict::Expired);
}

#[test]
fn lease_ends_while_a_write_of_another_row_or_its_stop_waits_for_the_disk() {
    for changes in [create_changes("b"), create_upsert(create_lease(), |row| row.state = State::Stopped as u8)] {
        let mut owner = TestOwner { disk_delay: millis(60_000), ..TestOwner::new(create_lease()) };
        owner.submit_write(Write::Changes(changes));
        owner.run_for(millis(2000), |_| {});
        assert_eq!(owner.get_verdict(), HealthVerdict::Expired);
        assert!(!owner.fixture.replicas[owner.fixture.env.own_index].replica.history.has_gap());
    }
}

#[test]
fn renewal_is_acknowledged_during_an_abandoned_write_unless_a_queued_write_changes_its_row() {
    let mut owner = TestOwner::new(Health { ttl_seconds: Some(60), ..create_check() });
    let renewal = create_upsert(Health { ttl_seconds: Some(60), ..create_check() }, |_| {});
    owner.disk_delay = millis(10_000);
    owner.submit_write(Write::Changes(create_changes("b")));
    owner.run_for(millis(100), |_| {});
    owner.report_result(Some(CheckFailure::Refused));
    owner.run_for(millis(2000), |_| {});
    assert!(owner.writer.stall.is_abandoned);
    for create_write in [Write::Changes, Write::Stop, Write::Changes] {
        owner.submit_write(create_write(renewal.clone()));
        owner.run_for(millis(200), |_| {});
        assert_eq!(owner.acknowledged_count, 1);
    }
    owner.disk_delay = Duration::ZERO;
    owner.run_for(millis(10_000), |_| {});
    assert_eq!(owner.acknowledged_count, 4);
}

#[test]
fn stalled_write_renews_its_rows_until_its_client_disconnects() {
    for create_write in [Write::Changes, Write::Replace] {
        let mut owner = TestOwner { disk_delay: millis(10_000), ..TestOwner::new(create_lease()) };
        owner.submit_write(Write::Changes(create_changes("b")));
        owner.submit_write(create_write(create_upsert(create_lease(), |row| row.weight = 9)));
        owner.run_for(millis(5000), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Healthy));
        owner.client_tokens.clear();
        owner.run_for(millis(2200), |_| {});
        owner.disk_delay = Duration::ZERO;
        owner.run_for(millis(5000), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Expired));
        assert_eq!(owner.acknowledged_count, 2);
    }
}

#[test]
fn unchanged_row_in_a_blocked_transaction_keeps_its_lease() {
    let mut owner = TestOwner { disk_delay: millis(60_000), ..TestOwner::new(create_lease()) };
    let mut changes = create_upsert(create_lease(), |_| {});
    create_changes("b").iter().for_each(|change| changes.push(&change));
    owner.submit_write(Write::Changes(changes));
    owner.run_for(millis(10_000), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Healthy));
    assert_eq!(owner.acknowledged_count, 0);
}

#[test]
fn stalled_writes_are_reported_only_while_a_renewal_is_overdue() {
    let lease = Health { ttl_seconds: Some(6), ..Health::default() };
    let mut owner = TestOwner { disk_delay: millis(60_000), ..TestOwner::new(lease) };
    owner.submit_write(Write::Changes(create_changes("b")));
    owner.run_for(millis(2500), |owner| assert_eq!(owner.stall_report_count, 0));
    owner.run_for(millis(500), |_| {});
    assert!(owner.stall_report_count > 0);
    owner.submit_write(Write::Changes(create_upsert(lease, |_| {})));
    owner.run_for(millis(200), |_| {});
    owner.stall_report_count = 0;
    owner.run_for(millis(2500), |owner| assert_eq!(owner.stall_report_count, 0));
    assert_eq!((owner.get_verdict(), owner.acknowledged_count), (HealthVerdict::Healthy, 1));
}

#[test]
fn lease_continues_while_its_renewal_is_queued() {
    let (mut owner, write) = (TestOwner::new(create_lease()), create_bulk_write());
    (0..30).for_each(|_| owner.submit_write(write.clone()));
    owner.submit_write(Write::Changes(create_upsert(create_lease(), |_| {})));
    owner.run_for(millis(3500), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Healthy));
    assert_eq!(owner.acknowledged_count, 31);
}

#[test]
fn lease_continues_while_a_write_that_arrived_in_time_is_expected() {
    let (mut owner, token) = (TestOwner::new(create_lease()), Arc::new(()));
    owner.call_writer(|writer, cx| writer.expect_write(cx, Arc::downgrade(&token)));
    owner.run_for(millis(3000), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Healthy));
    drop(token);
    owner.run_for(millis(200), |_| {});
    assert_eq!(owner.get_verdict(), HealthVerdict::Expired);
}

#[test]
fn only_a_write_of_the_running_instance_renews_its_lease_on_a_full_disk() {
    let cases = [
        (create_changes("b"), HealthVerdict::Expired),
        (create_upsert(create_lease(), |row| row.state = State::Stopped as u8), HealthVerdict::Expired),
        (create_upsert(create_lease(), |row| row.address.set_port(9)), HealthVerdict::Expired),
        (create_upsert(create_lease(), |row| row.weight = 9), HealthVerdict::Healthy),
    ];
    for (changes, expected) in cases {
        let mut owner = TestOwner { is_disk_full: true, ..TestOwner::new(create_lease()) };
        owner.run_for(millis(2000), |owner| owner.submit_write(Write::Changes(changes.clone())));
        assert_eq!((owner.get_verdict(), owner.acknowledged_count), (expected, 0), "{:?}", changes.iter().next());
    }
}

#[test]
fn failed_check_takes_effect_while_its_row_is_written_without_a_pause() {
    for (is_disk_full, create_write) in
        [false, true].into_iter().flat_map(|is_full| [Write::Changes, Write::Replace].map(|create| (is_full, create)))
    {
        let (mut owner, mut weights) = (TestOwner { is_disk_full, ..TestOwner::new(create_check()) }, 2..);
        let mut change_weight = |owner: &mut TestOwner| {
            owner.submit_write(create_write(create_upsert(create_check(), |row| row.weight = weights.next().unwrap())));
        };
        owner.run_for(millis(500), &mut change_weight);
        owner.report_result(Some(CheckFailure::Refused));
        owner.run_for(millis(1000), &mut change_weight);
        assert_eq!(owner.get_verdict(), HealthVerdict::Unhealthy, "is_disk_full: {is_disk_full}");
    }
}

#[test]
fn verdict_interrupts_each_repetition_of_a_stalled_write() {
    let mut owner = TestOwner { disk_delay: millis(12_000), ..TestOwner::new(create_check()) };
    owner.submit_write(Write::Changes(create_upsert(create_check(), |row| row.weight = 9)));
    for failure in [Some(CheckFailure::Refused), None, Some(CheckFailure::Refused)] {
        owner.run_for(millis(500), |_| {});
        owner.report_result(failure);
        owner.run_for(millis(1200), |_| {});
        assert_eq!(owner.get_verdict(), Health { failure, ..create_check() }.get_verdict());
        owner.run_for(millis(10_500), |_| {});
    }
    owner.run_for(millis(13_000), |_| {});
    assert_eq!((owner.get_verdict(), owner.acknowledged_count), (HealthVerdict::Unhealthy, 1));
}

#[test]
fn write_completes_although_a_verdict_is_due_during_each_repetition() {
    let mut owner = TestOwner { disk_delay: millis(3000), ..TestOwner::new(create_check()) };
    owner.submit_write(Write::Changes(create_upsert(create_check(), |row| row.weight = 9)));
    owner.run_for(millis(20_000), |owner| {
        let is_healthy = owner.get_verdict() == HealthVerdict::Healthy;
        if !owner.writer.waiters.is_empty() {
            owner.report_result(is_healthy.then_some(CheckFailure::Refused));
        }
    });
    assert_eq!(owner.acknowledged_count, 1);
}

#[test]
fn failed_write_leaves_the_verdict_and_the_check_of_its_row() {
    let mut owner = TestOwner { is_disk_full: true, disk_delay: millis(300), ..TestOwner::new(create_check()) };
    let generation = owner.check_generation;
    owner.submit_write(Write::Changes(create_upsert(create_check(), |row| row.app = "renamed")));
    owner.run_for(millis(3000), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Healthy));
    assert_eq!(owner.check_generation, generation);
}

#[test]
fn first_check_does_not_pass_a_row_whose_app_has_changed_since() {
    let mut owner = TestOwner::new(create_check());
    let generations = ["second", "third"].map(|app| {
        owner.submit_write(Write::Changes(create_upsert(create_check(), |row| row.app = app)));
        owner.run_for(millis(200), |_| {});
        owner.check_generation
    });
    owner.check_generation = generations[0];
    owner.report_result(None);
    owner.run_for(millis(500), |_| {});
    assert_eq!(owner.get_verdict(), HealthVerdict::Unhealthy);
}

/// Returns an owner whose row `a` is `starting` with `health`, and whose check has reported `failure`.
fn create_starting_owner(health: Health<'_>, failure: Option<CheckFailure>) -> TestOwner {
    let mut owner = TestOwner::new(Health::default());
    owner.submit_write(Write::Changes(create_upsert(health, |row| row.state = State::Starting as u8)));
    owner.run_for(millis(200), |_| {});
    assert_eq!(owner.get_verdict(), HealthVerdict::Unhealthy);
    owner.report_result(failure);
    owner.run_for(millis(200), |_| {});
    owner
}

#[test]
fn promotion_of_a_starting_row_keeps_its_passed_check() {
    let mut owner = create_starting_owner(create_check(), None);
    owner.submit_write(Write::Changes(create_upsert(create_check(), |_| {})));
    owner.run_for(millis(500), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Healthy));
    assert_eq!(owner.acknowledged_count, 2);
}

#[test]
fn promotion_starts_a_first_check_unless_the_same_check_has_passed() {
    let http_check = Health { check: Some(Check { http_path: Some("/"), interval_seconds: 1 }), ..create_check() };
    for (failure, promoted_health) in [(Some(CheckFailure::Refused), create_check()), (None, http_check)] {
        let mut owner = create_starting_owner(create_check(), failure);
        let starting_generation = owner.check_generation;
        owner.submit_write(Write::Changes(create_upsert(promoted_health, |_| {})));
        owner.run_for(millis(200), |_| {});
        assert_eq!(owner.get_verdict(), HealthVerdict::Unhealthy);
        assert!(owner.check_generation > starting_generation);
    }
}

#[test]
fn lease_of_a_starting_row_begins_at_its_promotion() {
    let health = Health { ttl_seconds: Some(1), ..create_check() };
    let mut owner = create_starting_owner(health, None);
    owner.run_for(millis(3000), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Healthy));
    owner.submit_write(Write::Changes(create_upsert(health, |_| {})));
    owner.run_for(millis(900), |owner| assert_eq!(owner.get_verdict(), HealthVerdict::Healthy));
    owner.run_for(millis(600), |_| {});
    assert_eq!(owner.get_verdict(), HealthVerdict::Expired);
}

#[test]
fn stop_that_includes_a_stopped_row_from_before_a_merge_is_exempt_from_the_write_rate() {
    let mut owner = TestOwner::new(create_lease());
    owner.submit_write(Write::Stop(create_changes("a")));
    owner.run_for(millis(200), |_| {});
    owner.call_writer(|writer, cx| writer.end_writer(cx, false));
    owner.submit_write(Write::Changes(create_changes("b")));
    owner.run_for(millis(200), |_| {});
    (owner.fixture.env.config.max_changes_per_second, owner.fixture.env.config.max_burst_changes) = (1, 1);
    owner.submit_write(Write::Changes(create_changes("c")));
    let mut ids = create_changes("a");
    ids.push(&Change::new("b", None));
    owner.submit_write(Write::Stop(ids));
    owner.run_for(millis(200), |_| {});
    assert_eq!(owner.acknowledged_count, 4);
}

/// Returns the upsert of the row `other`, which has a lease.
fn create_other_renewal() -> Write {
    let (upsert, mut changes) =
        (create_upsert(Health { ttl_seconds: Some(60), ..create_lease() }, |_| {}), ChangeSet::default());
    changes.push(&Change::new("other", upsert.iter().next().unwrap().content));
    Write::Changes(changes)
}

#[test]
#[should_panic(expected = "the lease of a blocked client has ended")]
fn lease_of_a_blocked_client_continues_while_another_client_renews() {
    let mut owner = TestOwner::new(create_lease());
    owner.submit_write(create_other_renewal());
    owner.run_for(millis(150), |_| {});
    owner.disk_delay = millis(60_000);
    owner.submit_write(Write::Changes(create_changes("b")));
    let _blocked_token = owner.client_tokens.pop_front();
    owner.submit_write(create_other_renewal());
    owner.run_for(millis(2000), |_| {});
    assert_eq!(owner.get_verdict(), HealthVerdict::Healthy, "the lease of a blocked client has ended");
}

#[test]
fn failed_write_adds_a_writer_only_if_it_may_be_stored() {
    for (is_incomplete, expected_count) in [(true, 1), (false, 6)] {
        let mut owner = TestOwner::new(Health::default());
        for index in 0..5 {
            owner.submit_write(Write::Changes(create_changes("failed")));
            owner.call_writer(LocalWriter::advance);
            owner.fixture.env.events.clear();
            let error = DiskError { is_full: true, is_incomplete, message: "no space".into() };
            owner.call_writer(|writer, cx| writer.handle_log_result(cx, Err(error)));
            owner.submit_write(Write::Changes(create_changes(&format!("stored-{index}"))));
            owner.run_for(millis(500), |_| {});
        }
        let (index, replicas) = (owner.fixture.env.own_index, &owner.fixture.replicas);
        assert_eq!((owner.acknowledged_count, replicas.get_table().get_row_count(index)), (5, 6));
        assert_eq!(replicas[index].replica.history.get_lineage().count_records(), expected_count);
    }
}
