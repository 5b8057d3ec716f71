//! The open-loop lookup load. Each thread serves several tables, and issues the lookups of each 1 ms tick together.
//!
//! All of a thread's tables get the same apps in a tick, so that checking the answers misses the cache only once.
//!
//! Checking an answer uses no code or memory of the route table, so each check is timed as the control for its lookup.

use std::collections::VecDeque;
use std::hint::black_box;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use zroute_table::{LookupError, Reader, Route};

use super::answers::{Answer, AnswerChecker, ListedRow, LookupFailure};
use super::thread_clock::ThreadClock;
use super::{RunOptions, Share, spawn_thread};
use crate::arrivals::Arrivals;
use crate::history::{LookupLog, LookupStatistics};
use crate::sections::LATENCY_LIMIT;
use crate::time::{Clock, MILLISECOND, Micros, SECOND};
use crate::workload::dataset::{App, PROBE_COUNT, mix_bits};

/// The apps to look up are drawn once; each thread walks through them from its own position.
const APP_SEQUENCE_LENGTH: usize = 1 << 22;
/// Leaves a thread idle for part of each tick even when every lookup misses the cache.
const LOOKUP_RATE_PER_THREAD: usize = 200_000;
const TICK: Micros = MILLISECOND;
/// A padded control section lasts at most this long, so that it does not copy a stall of its lookup.
const MAX_PADDED_DURATION: Duration = Duration::from_micros(20);
/// A thread skips the ticks that it is this far behind, so that an overload does not spill into later phases.
const MAX_LATENESS: Duration = Duration::from_secs(1);
/// Each table keeps looking up the apps of the last stops that its node was seen to have.
const WATCHED_STOP_COUNT: usize = 64;
const ROW_QUEUE_LENGTH: usize = 16;

type PickResult = Result<Option<Route>, LookupError<Option<Route>>>;

/// A poll that returned a new sampled version of a probe row.
struct ProbeObservation {
    offset: usize,
    owner: usize,
    version: u64,
    /// Before the previous poll, which returned an earlier version.
    missed: Micros,
    /// After this poll.
    seen: Micros,
}

struct Table {
    /// The node's position among the host's agents.
    offset: usize,
    reader: Reader,
    listed_rows: Receiver<ListedRow>,
    watched_stops: VecDeque<App>,
    /// For each probe row, the last version returned and the time before the last poll.
    probes: [(u64, Micros); PROBE_COUNT as usize],
}

/// One thread's tables and what it has recorded.
pub(super) struct LookupWorker {
    tables: Vec<Table>,
    checker: AnswerChecker,
    app_sequence: Arc<[u32]>,
    /// Threads start their ticks in turn, so that they do not all compete with the agents at once.
    stagger: Micros,
    pads_control: bool,
    log: LookupLog,
    probes: Vec<ProbeObservation>,
}

impl LookupWorker {
    /// Divides the tables among workers. Also returns, for each table, a queue for rows that its node has listed.
    ///
    /// It looks up every app once in every table, as a proxy that has run for a while has, so that the first phase
    /// does not pay for mapping the tables' pages.
    pub(super) fn prepare_all(
        share: &Share,
        readers: &[Reader],
        options: &RunOptions,
    ) -> (Vec<Self>, Vec<SyncSender<ListedRow>>) {
        let lookup_rate = share.experiment.plan.scenario.lookup_rate as usize * readers.len();
        let thread_count = options.lookup_threads.map_or(lookup_rate.div_ceil(LOOKUP_RATE_PER_THREAD), usize::from);
        let thread_count = thread_count.clamp(1, readers.len());
        let mut groups: Vec<_> = (0..thread_count).map(|_| Vec::new()).collect();
        let mut senders = Vec::new();
        for (offset, reader) in readers.iter().cloned().enumerate() {
            let (sender, listed_rows) = sync_channel(ROW_QUEUE_LENGTH);
            senders.push(sender);
            let table =
                Table { offset, reader, listed_rows, watched_stops: VecDeque::new(), probes: Default::default() };
            groups[offset % thread_count].push(table);
        }
        let app_sequence: Arc<[u32]> = share.dataset.sample_apps(APP_SEQUENCE_LENGTH).into();
        let prepare_worker = |number: usize, mut tables: Vec<Table>| {
            thread::scope(|scope| {
                for table in &mut tables {
                    let apps = share.dataset.apps.iter();
                    scope.spawn(move || apps.for_each(|app| _ = black_box(table.reader.pick(app.get_name(), 0))));
                }
            });
            let nodes = tables.iter().map(|table| share.fleet.get_agents()[table.offset].index).collect();
            Self {
                tables,
                checker: AnswerChecker::new(share.dataset.clone(), nodes),
                app_sequence: app_sequence.clone(),
                stagger: TICK * number as Micros / thread_count as Micros,
                pads_control: options.pad_control,
                log: LookupLog::create(&share.experiment),
                probes: Vec::new(),
            }
        };
        let workers = thread::scope(|scope| {
            let spawn = |(number, tables)| scope.spawn(move || prepare_worker(number, tables));
            let handles: Vec<_> = groups.into_iter().enumerate().map(spawn).collect();
            handles.into_iter().map(|handle| handle.join().expect("preparing a worker does not panic")).collect()
        });
        (workers, senders)
    }

    /// Starts the thread, which ends with the last phase.
    pub(super) fn start(
        mut self,
        share: &Arc<Share>,
        clock: Clock,
        nice: Option<i32>,
    ) -> Result<JoinHandle<Result<Self>>> {
        spawn_thread("lookups", share, move |share| {
            if let Some(nice) = nice {
                rustix::process::setpriority_process(Some(rustix::thread::gettid()), nice)
                    .with_context(|| format!("cannot set the lookup threads' nice value to {nice}"))?;
            }
            self.run_ticks(share, clock)?;
            Ok(self)
        })
    }

    /// Compares the probes with the traces and returns the complete log.
    pub(super) fn compare_probes(mut self, share: &Share, arrivals: &Arrivals) -> LookupLog {
        for ProbeObservation { offset, owner, version, missed, seen } in self.probes {
            let sample = version / share.experiment.schedule.get_stride(owner);
            match arrivals.get_times(owner, sample..=sample)[offset] {
                Some(traced) if traced >= missed => self.log.probe_delay.record((seen - traced).max(0) as u64),
                traced => self.log.early_traces.record(|| {
                    let name = &share.fleet.get_agents()[offset].name;
                    format!(
                        "{name} traced version {version} at {traced:?} µs but showed it between {missed} and {seen}"
                    )
                }),
            }
        }
        LookupLog { answers: self.checker.log, ..self.log }
    }

    fn run_ticks(&mut self, share: &Share, clock: Clock) -> Result<()> {
        let schedule = &share.experiment.schedule;
        let rate = i64::from(share.experiment.plan.scenario.lookup_rate);
        let thread_clock = ThreadClock::open()?;
        let origin = clock.convert_to_instant(self.stagger);
        let mut position = mix_bits(share.fleet.get_agents()[self.tables[0].offset].index as u64) as usize >> 1;
        let mut lead_in = LookupStatistics::default();
        let (mut apps, mut batch) = (Vec::new(), Batch::default());
        let (mut window, mut is_fleet_whole) = (None, true);
        for tick in 0..schedule.end / TICK {
            let time = tick * TICK;
            if time % SECOND == 0 {
                window = schedule.find_window(time);
                let latest = time + SECOND + MAX_LATENESS.as_micros() as Micros;
                is_fleet_whole =
                    !schedule.faults.iter().any(|fault| fault.may_unroute(time) || fault.may_unroute(latest));
            }
            let statistics = window.map_or(&mut lead_in, |window| &mut self.log.windows[window]);
            let lookup_count = (rate * (tick + 1) / 1000 - rate * tick / 1000) as usize;
            let get_app = |index| share.dataset.apps[self.app_sequence[index % APP_SEQUENCE_LENGTH] as usize].clone();
            apps.splice(.., (position..position + lookup_count).map(get_app));
            position += lookup_count;
            let scheduled = origin + Duration::from_micros(time as u64);
            thread::sleep(scheduled.saturating_duration_since(Instant::now()));
            let lateness = scheduled.elapsed();
            statistics.generator_lateness.record(lateness.as_nanos() as u64);
            if lateness > MAX_LATENESS {
                statistics.skipped_count += (lookup_count * self.tables.len()) as u64;
                continue;
            }

            let initial_counters = thread_clock.read_counters()?;
            batch.run_lookups(&self.tables, &apps, position as u64, scheduled);
            let middle_counters = thread_clock.read_counters()?;
            batch.check_answers(&mut self.checker, &apps, is_fleet_whole, self.pads_control);
            statistics.control.record_batch(&batch.check_times, thread_clock.read_counters()? - middle_counters);
            statistics.calls.record_batch(&batch.service_times, middle_counters - initial_counters);
            for (service_time, latency) in batch.service_times.iter().zip(&batch.latencies) {
                statistics.service_time.record(service_time.as_nanos() as u64);
                statistics.latency.record(latency.as_nanos() as u64);
                statistics.late_count += u64::from(*latency > LATENCY_LIMIT);
            }

            let is_healthy = window.is_some_and(|window| schedule.windows[window].is_healthy) && is_fleet_whole;
            for (index, table) in self.tables.iter_mut().enumerate() {
                table.check_stops(share, &mut self.checker, index, tick as usize);
                self.probes.extend(table.poll_probe(share, clock, tick as usize).filter(|_| is_healthy));
            }
        }
        Ok(())
    }
}

/// One tick's lookups, by table and then by app.
#[derive(Default)]
struct Batch {
    results: Vec<PickResult>,
    service_times: Vec<Duration>,
    latencies: Vec<Duration>,
    check_times: Vec<Duration>,
}

impl Batch {
    fn run_lookups(&mut self, tables: &[Table], apps: &[App], first_random: u64, scheduled: Instant) {
        self.results.clear();
        self.service_times.clear();
        self.latencies.clear();
        let names: Vec<_> = apps.iter().map(App::get_name).collect();
        // One clock read ends a call and starts the next, so a service time includes storing the result.
        let mut called = scheduled.elapsed();
        for table in tables {
            for (name, random) in names.iter().zip(first_random..) {
                self.results.push(table.reader.pick(name, random));
                let answered = scheduled.elapsed();
                self.service_times.push(answered - std::mem::replace(&mut called, answered));
                self.latencies.push(answered);
            }
        }
    }

    fn check_answers(&mut self, checker: &mut AnswerChecker, apps: &[App], is_fleet_whole: bool, is_padded: bool) {
        self.check_times.clear();
        let answers: Vec<_> = self.results.iter().map(convert_result).collect();
        for result in &self.results {
            checker.log.empty_count += u64::from(matches!(result, Ok(None) | Err(LookupError::Stale(None))));
            checker.log.stale_empty_count += u64::from(matches!(result, Err(LookupError::Stale(None))));
        }
        checker.prefetch_rows(answers.iter().flatten().flatten());
        let lookups = (0..).flat_map(|table| apps.iter().map(move |app| (table, app)));
        let (origin, mut started) = (Instant::now(), Duration::ZERO);
        for ((answer, service_time), (table, app)) in answers.into_iter().zip(&self.service_times).zip(lookups) {
            checker.check_result(table, app, answer, is_fleet_whole);
            let mut ended = origin.elapsed();
            while is_padded && ended - started < MAX_PADDED_DURATION.min(*service_time) {
                ended = origin.elapsed();
            }
            self.check_times.push(ended - std::mem::replace(&mut started, ended));
        }
    }
}

/// Stale answers are checked too: their routes are the last known ones.
fn convert_result(result: &PickResult) -> Result<Option<Answer<'_>>, LookupFailure> {
    let (Ok(route) | Err(LookupError::Stale(route))) = result else { return Err(LookupFailure) };
    Ok(route.as_ref().map(|route| {
        let Route { address, weight, version, .. } = *route;
        Answer { id: route.id(), node: route.node(), region: route.region(), address, weight, version }
    }))
}

impl Table {
    /// Looks up the app of a stop that the node has just been seen to have, or else of an earlier one.
    fn check_stops(&mut self, share: &Share, checker: &mut AnswerChecker, index: usize, tick: usize) {
        let listed_row = self.listed_rows.try_recv().ok();
        let row = listed_row.and_then(|row| checker.observe_row(index, row));
        if let Some(row) = row {
            self.watched_stops.truncate(WATCHED_STOP_COUNT - 1);
            self.watched_stops.push_front(share.dataset.find_app(row).clone());
        }
        if let Some(app) = self.watched_stops.get(if row.is_some() { 0 } else { tick % WATCHED_STOP_COUNT }) {
            checker.check_result(index, app, convert_result(&self.reader.pick(app.get_name(), tick as u64)), false);
        }
    }

    fn poll_probe(&mut self, share: &Share, clock: Clock, tick: usize) -> Option<ProbeObservation> {
        let index = tick % PROBE_COUNT as usize;
        let row = share.dataset.get_probe_rows().start + index as u32;
        let polled = clock.get_time();
        let version = self.reader.pick(share.dataset.apps[row as usize].get_name(), 0).ok()??.version;
        let (previous_version, missed) = std::mem::replace(&mut self.probes[index], (version, polled));
        let owner = share.dataset.get_owner(row);
        let is_new = previous_version != 0 && version > previous_version;
        (is_new && version.is_multiple_of(share.experiment.schedule.get_stride(owner))).then(|| ProbeObservation {
            offset: self.offset,
            owner,
            version,
            missed,
            seen: clock.get_time(),
        })
    }
}
