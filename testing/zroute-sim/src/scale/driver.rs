//! Runs a large fleet without the checkers, whose state grows with the square of the number of nodes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{bail, ensure};
use rand::RngExt;
use rayon::prelude::*;
use zroute_proto::{ChangeSetBuilder, Event, Node, Status, Write, WriteError, WriteId};
use zroute_table::State;

use super::propagation::PropagationRecorder;
use super::record_pool::RecordPool;
use super::waits::WaitRecorder;
use crate::fleet::{Fleet, START_TIME};
use crate::random_scenario::draw_skewed_index;
use crate::workload::{APP_NAMES, get_address, push_row};
use crate::{HostIndex, Random, Time, Traffic};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
pub(super) const KEYS_PER_OWNER: usize = 2;

pub(super) struct Driver {
    pub(super) fleet: Fleet,
    pub(super) random: Random,
    pub(super) recorder: Option<PropagationRecorder>,
    pub(super) waits: WaitRecorder,
    /// When to print the next line of progress, if at all.
    progress_time: Option<Time>,
    /// The writes that owners have refused because of their rate. With `None`, a refusal is an error.
    pub(super) refused_write_count: Option<u64>,
    /// The share of the rows of [`Self::write_row`] that are stopped.
    pub(super) stop_share: f64,
    write_count: usize,
    /// The unfinished writes that the recorder counts as stops.
    stop_writes: BTreeSet<u64>,
    record_pool: Arc<RecordPool>,
}

impl Driver {
    pub(super) fn new(mut fleet: Fleet, random: Random, prints_progress: bool) -> Self {
        fleet.hosts.iter_mut().for_each(|host| host.keeps_checkpoint = false);
        let progress_time = prints_progress.then_some(fleet.now + PROGRESS_INTERVAL);
        Self {
            fleet,
            random,
            recorder: None,
            waits: WaitRecorder::default(),
            progress_time,
            refused_write_count: None,
            stop_share: 0.0,
            write_count: 0,
            stop_writes: BTreeSet::new(),
            record_pool: Arc::default(),
        }
    }

    /// Starts an agent that takes the least memory for each member.
    pub(super) fn start_process(&mut self, host: HostIndex) -> anyhow::Result<()> {
        self.fleet.start_process(host)?;
        let (host_count, pool) = (self.fleet.hosts.len(), self.record_pool.clone());
        let node = &mut self.fleet.hosts[host].process.as_mut().expect("the process has just started").node;
        node.set_record_interner(Box::new(move |record| pool.intern_record(record)));
        Ok(node.table_mut().reserve_owners(host_count)?)
    }

    pub(super) fn run_until(&mut self, end: Time) -> anyhow::Result<()> {
        while self.fleet.run_step(end) {
            if self.progress_time.is_some_and(|time| time <= self.fleet.now) {
                self.progress_time = Some(self.fleet.now + PROGRESS_INTERVAL);
                eprintln!("{}", self.describe_progress());
            }
            let mut commits = Vec::new();
            for &host in &self.fleet.stepped_hosts {
                for event in self.fleet.hosts[host].events.drain(..) {
                    match (event, &mut self.recorder) {
                        (Event::Applied { owner, first_version, last_version }, Some(recorder)) => {
                            recorder.record(
                                self.fleet.now,
                                &self.fleet.network.topology,
                                host,
                                owner,
                                first_version..=last_version,
                            );
                        }
                        (Event::WriteDone { id, result: Ok(version) }, Some(recorder))
                            if self.stop_writes.remove(&id.0) =>
                        {
                            recorder.mark_stop(host, version)
                        }
                        (Event::WriteDone { result: Err(WriteError::RateLimited { .. }), .. }, _)
                            if let Some(count) = &mut self.refused_write_count =>
                        {
                            *count += 1
                        }
                        (Event::WriteDone { result: Err(error), .. }, _) => bail!("a write to n{host} failed: {error}"),
                        (Event::WriteDone { id, result: Ok(version) }, _) => commits.push((host, id.0, version)),
                        (Event::WaitDone { id, report }, _) => {
                            ensure!(report.is_complete(), "a wait on n{host} is incomplete: {report:?}");
                            self.waits.handle_completion(self.fleet.now, id);
                        }
                        (Event::Fenced(message), _) => bail!("n{host} exited: {message}"),
                        (Event::Rejected(rejection), _) => bail!("n{host} rejected valid input: {rejection:?}"),
                        _ => {}
                    }
                }
            }
            for (host, id, version) in commits {
                self.waits.handle_commit(&mut self.fleet, host, id, version)?;
            }
        }
        Ok(())
    }

    pub(super) fn run_for(&mut self, duration: Duration) -> anyhow::Result<()> {
        self.run_until(self.fleet.now + duration)
    }

    /// Returns whether `predicate` holds on every running node.
    pub(super) fn check_all_nodes(&mut self, predicate: impl Fn(HostIndex, &Node) -> bool + Sync) -> bool {
        let hosts = self.fleet.hosts.par_iter_mut().enumerate();
        hosts.all(|(index, host)| host.process.as_ref().is_none_or(|process| predicate(index, &process.node)))
    }

    /// Runs until `predicate` holds on every running node, and returns the time since `start`.
    pub(super) fn wait_for_all_nodes(
        &mut self,
        start: Time,
        timeout: Duration,
        description: &str,
        predicate: impl Fn(HostIndex, &Node) -> bool + Sync,
    ) -> anyhow::Result<Duration> {
        while !self.check_all_nodes(&predicate) {
            ensure!(self.fleet.now < start + timeout, "not within {timeout:?} of virtual time: {description}");
            self.run_for(POLL_INTERVAL)?;
        }
        Ok(self.fleet.now - start)
    }

    pub(super) fn write_row(&mut self, owner: HostIndex, key: usize) -> anyhow::Result<()> {
        let mut builder = ChangeSetBuilder::default();
        let is_stop = self.stop_share > 0.0 && self.random.random::<f64>() < self.stop_share;
        let state = if is_stop { State::Stopped } else { State::Running };
        push_row(
            &mut builder,
            key,
            self.write_count + 1,
            state,
            ((owner + key) % APP_NAMES.len(), get_address(key, 0)),
            0,
            None,
        )?;
        self.submit_write(owner, Write::Changes(builder.finish()?));
        Ok(())
    }

    pub(super) fn submit_write(&mut self, owner: HostIndex, write: Write) {
        self.write_count += 1;
        self.fleet.hosts[owner].push_write(WriteId(self.write_count as u64), write);
        self.fleet.schedule_host(owner);
    }

    pub(super) fn get_last_write_id(&self) -> u64 {
        self.write_count as u64
    }

    /// Submits a write of one stop, which the recorder also times separately.
    pub(super) fn submit_stop(&mut self, owner: HostIndex, write: Write) {
        self.submit_write(owner, write);
        self.stop_writes.insert(self.write_count as u64);
    }

    /// Writes single rows at exponentially distributed intervals. The first of `owners` make most changes.
    pub(super) fn run_load(
        &mut self,
        owners: &[HostIndex],
        changes_per_second: u32,
        duration: Duration,
    ) -> anyhow::Result<()> {
        let (mut time, end) = (self.fleet.now, self.fleet.now + duration);
        while time < end {
            self.run_until(time)?;
            let (index, key) =
                (draw_skewed_index(&mut self.random, owners.len()), self.random.random_range(0..KEYS_PER_OWNER));
            self.write_row(owners[index], key)?;
            time += Duration::from_secs_f64(-(1.0 - self.random.random::<f64>()).ln() / f64::from(changes_per_second));
        }
        self.run_until(end)
    }

    pub(super) fn collect_traffic(&self) -> Vec<Traffic> {
        (0..self.fleet.hosts.len()).map(|host| self.fleet.network.get_traffic(host)).collect()
    }

    /// Describes the fleet's state, and its totals since the start.
    fn describe_progress(&mut self) -> String {
        let hosts = self.fleet.hosts.par_iter_mut();
        let statuses: Vec<Status> = hosts.filter_map(|host| Some(host.process.as_ref()?.node.get_status())).collect();
        let sum_status = |select: fn(&Status) -> usize| statuses.iter().map(select).sum::<usize>();
        let traffic = self.collect_traffic();
        let sum_traffic = |select: fn(&Traffic) -> u64| traffic.iter().map(select).sum::<u64>();
        format!(
            "{:6.1} s: {} fresh, {} hubs, {} links, {} members alive and {} unconfirmed on the mean node; \
             totals: {} records, {} deaths, {} dials, {} packets, {} MB, {} MB across regions",
            (self.fleet.now - START_TIME).as_secs_f64(),
            sum_status(|status| status.is_fresh.into()),
            sum_status(|status| status.is_hub.into()),
            sum_status(|status| status.link_count) / 2,
            sum_status(|status| status.alive_count) / statuses.len().max(1),
            sum_status(|status| status.unconfirmed_count) / statuses.len().max(1),
            self.sum_counter("issued_records"),
            self.sum_counter("member_deaths"),
            sum_traffic(|traffic| traffic.dial_count),
            sum_traffic(|traffic| traffic.packet_count) / 2,
            sum_traffic(|traffic| traffic.byte_count) / 2_000_000,
            sum_traffic(|traffic| traffic.cross_region_byte_count) / 1_000_000,
        )
    }

    /// Returns the number of times that `host` has declared a member dead.
    pub(super) fn count_deaths(&self, host: HostIndex) -> u64 {
        self.get_counter(host, "member_deaths")
    }

    pub(super) fn sum_counter(&self, name: &str) -> u64 {
        (0..self.fleet.hosts.len()).map(|host| self.get_counter(host, name)).sum()
    }

    fn get_counter(&self, host: HostIndex, name: &str) -> u64 {
        let counters = self.fleet.hosts[host].process.iter().flat_map(|process| process.node.get_counters());
        counters.filter(|counter| counter.name == name).map(|counter| counter.value).sum()
    }
}
