//! One owner's client.
//!
//! Except in a flood it has one request in flight, so the order of its writes and their versions are known. The load stays open loop:
//! changes that become due meanwhile go into the next transaction, and are timed from their schedule.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use tokio::sync::mpsc::Sender;
use tokio::task::JoinSet;
use zroute_client::{Change, InstanceFilter, Row, State, Transaction};
use zroute_fleet::Agent;

use super::request::{Acknowledgement, WriteRequest};
use super::{Share, tables};
use crate::arrivals::get_sample_range;
use crate::history::{WriteClass, WriteLog, WriteRecord};
use crate::time::{Clock, Micros};
use crate::workload::actions::{Action, generate_actions};
use crate::workload::dataset::mix_bits;
use crate::workload::malformed::{CANARY_APP, build_malformed_body};
use crate::workload::model::OwnerModel;

const MAX_COALESCED_CHANGES: usize = 100;
/// A larger transaction is encoded off the runtime's threads, so that other owners' writes stay on schedule.
const MAX_INLINE_CHANGES: usize = 1000;
/// The address, state, weight, version and checksum of a row.
const FIXED_ROW_BYTES: usize = 18 + 1 + 2 + 8 + 4;

pub(super) struct Writer {
    share: Arc<Share>,
    /// The owner's position among the host's agents.
    offset: usize,
    model: OwnerModel,
    random: Xoshiro256PlusPlus,
    clock: Clock,
    deadline: Micros,
    log: WriteLog,
    /// When the previous request was answered.
    idle_since: Micros,
    last_version: u64,
    /// Every row has been written since the agent's start, so writing it again takes no version.
    is_rewritten: bool,
    /// The pairs of window and row that `changed_bytes` has counted.
    counted_rows: HashSet<(usize, u32)>,
}

/// A change to the model's row at `index`.
#[derive(Clone, Copy)]
struct PendingChange {
    index: usize,
    scheduled: Micros,
}

impl Writer {
    /// Writes the first generation of the owner's rows.
    pub(super) async fn load_rows(share: Arc<Share>, offset: usize, clock: Clock, deadline: Micros) -> Result<Self> {
        let (dataset, owner) = (&share.dataset, share.fleet.get_agents()[offset].index);
        let rows =
            dataset.list_owned_rows(owner).into_iter().map(|row| (row, u32::from(row < dataset.ordinary_rows.end)));
        let mut writer = Self {
            offset,
            model: OwnerModel { rows: rows.collect() },
            random: Xoshiro256PlusPlus::seed_from_u64(mix_bits(!share.experiment.plan.scenario.seed) ^ owner as u64),
            clock,
            deadline,
            log: WriteLog::create(&share.experiment),
            idle_since: 0,
            last_version: 0,
            is_rewritten: true,
            counted_rows: HashSet::new(),
            share,
        };
        let body = encode_changes(writer.list_rows().into_iter().map(Change::Upsert));
        let result = writer.create_request(body).send_until_acknowledged().await;
        writer.note_acknowledgement(&result.with_context(|| format!("cannot load {}", writer.get_agent().name))?);
        Ok(writer)
    }

    /// Makes the writes of all phases. Rows that become unroutable are offered to `stop_sender`.
    pub(super) async fn run_phases(mut self, clock: Clock, stop_sender: Sender<u32>) -> (OwnerModel, WriteLog) {
        (self.clock, self.deadline, self.idle_since) = (clock, self.share.get_deadline(), 0);
        'phases: for phase in 0..self.share.experiment.schedule.phases.len() {
            let actions = generate_actions(&self.share.experiment, &self.share.dataset, phase, self.get_agent().index);
            let mut actions = VecDeque::from(actions);
            while let Some((time, action)) = actions.pop_front() {
                clock.sleep_until(time).await;
                if let Err(error) = self.perform_action(time, action, &mut actions, &stop_sender).await {
                    let name = self.get_agent().name.clone();
                    self.log
                        .unacknowledged
                        .record(|| format!("{name} stopped at {action:?} due at {time} µs: {error:#}"));
                    break 'phases;
                }
            }
        }
        (self.model, self.log)
    }

    async fn perform_action(
        &mut self,
        time: Micros,
        action: Action,
        later_actions: &mut VecDeque<(Micros, Action)>,
        stop_sender: &Sender<u32>,
    ) -> Result<()> {
        let share = self.share.clone();
        let dataset = &share.dataset;
        let find_index = |row: u32| self.model.rows.partition_point(|&(other, _)| other < row);
        let ordinary = find_index(dataset.ordinary_rows.start)..find_index(dataset.ordinary_rows.end);
        let (is_any, is_running) = (|_| true, |state| state == Some(State::Running));
        let schedule_now = |index| PendingChange { index, scheduled: time };
        match action {
            Action::Change => {
                let now = self.clock.get_time();
                let limit = MAX_COALESCED_CHANGES.min(ordinary.len()) - 1;
                let due_count =
                    later_actions.iter().take(limit).take_while(|next| next.0 <= now && next.1 == action).count();
                let times = [time].into_iter().chain(later_actions.drain(..due_count).map(|(time, _)| time));
                let indexes = choose_indexes(&mut self.random, ordinary, due_count + 1);
                let changes: Vec<_> =
                    indexes.zip(times).map(|(index, scheduled)| PendingChange { index, scheduled }).collect();
                self.commit_changes(WriteClass::Ordinary, &changes, is_any).await?;
                let (row, generation) = self.model.rows[changes[0].index];
                if dataset.get_state(row, generation).is_some_and(|state| state != State::Running) {
                    // The observer takes a sample: it refuses rows while it is busy.
                    let _ = stop_sender.try_send(row);
                }
                Ok(())
            }
            Action::Probe(row) => {
                self.commit_changes(WriteClass::Ordinary, &[schedule_now(find_index(row))], is_any).await
            }
            Action::BulkOwner(row_count) => {
                let changes: Vec<_> = (ordinary.end..).take(row_count as usize).map(schedule_now).collect();
                self.commit_changes(WriteClass::Bulk, &changes, is_running).await?;
                let index = ordinary.clone().find(|&index| !dataset.is_stable(self.model.rows[index].0));
                let stop = PendingChange { index: index.context("no row can stop")?, scheduled: self.clock.get_time() };
                self.commit_changes(WriteClass::StopAfterBulk, &[stop], |state| state == Some(State::Stopped)).await
            }
            Action::BulkSpread(row_count) => {
                let end = find_index(dataset.ordinary_rows.start + row_count).min(ordinary.end);
                let changes: Vec<_> = (ordinary.start..end).map(schedule_now).collect();
                self.commit_changes(WriteClass::Bulk, &changes, is_running).await
            }
            Action::Burst(row_count) => {
                let changes: Vec<_> =
                    choose_indexes(&mut self.random, ordinary, row_count as usize).map(schedule_now).collect();
                self.commit_changes(WriteClass::Burst, &changes, is_any).await
            }
            Action::Flood { row_count, connection_count, end } => {
                self.run_flood(ordinary, row_count as usize, connection_count as usize, end).await
            }
            Action::Repeat => self.repeat_rows().await,
            Action::Malformed => self.send_malformed().await,
            Action::Audit => {
                self.is_rewritten = false;
                let agent = self.get_agent();
                agent.wait_until_ready(self.clock.get_remaining(self.deadline)).await?;
                let filter = InstanceFilter { node: Some(agent.name.clone()), ..Default::default() };
                let audit = tables::audit_table(dataset, agent, &filter, [&self.model]).await?;
                self.log.audits.push(audit);
                self.idle_since = self.clock.get_time();
                Ok(())
            }
        }
    }

    /// Gives each connection its own part of the rows at `indexes`, so that each row's writes have a known order.
    async fn run_flood(
        &mut self,
        indexes: Range<usize>,
        row_count: usize,
        connection_count: usize,
        end: Micros,
    ) -> Result<()> {
        let connection_count = connection_count.min(indexes.len());
        let (mut idle_connections, mut requests) = (Vec::from_iter(0..connection_count), JoinSet::new());
        loop {
            let scheduled = self.clock.get_time();
            for connection in idle_connections.drain(..).filter(|_| scheduled < end) {
                let own_indexes = (indexes.start + connection..indexes.end).step_by(connection_count);
                let changes: Vec<_> = choose_indexes(&mut self.random, own_indexes, row_count)
                    .map(|index| PendingChange { index, scheduled })
                    .collect();
                let body = self.advance_rows(&changes, |_| true);
                let request = WriteRequest { tight_loop_end: end, ..self.create_request(body) };
                requests.spawn(async move { (connection, changes, request.send_until_acknowledged().await) });
            }
            let Some(result) = requests.join_next().await else { return Ok(()) };
            let (connection, changes, acknowledgement) = result?;
            let previous_version = self.last_version;
            self.record_write(WriteClass::Flood, &changes, &acknowledgement?);
            // Acknowledgements on different connections arrive in any order.
            self.last_version = self.last_version.max(previous_version);
            idle_connections.push(connection);
        }
    }

    /// Advances each row to its next generation whose state `is_accepted`, and commits them as one transaction.
    async fn commit_changes(
        &mut self,
        class: WriteClass,
        changes: &[PendingChange],
        is_accepted: impl Fn(Option<State>) -> bool,
    ) -> Result<()> {
        if !changes.is_empty() {
            let body = self.advance_rows(changes, is_accepted);
            let acknowledgement = self.create_request(body).send_until_acknowledged().await?;
            self.record_write(class, changes, &acknowledgement);
        }
        Ok(())
    }

    /// Advances the rows of `changes`, which is not empty, and returns the encoded transaction.
    fn advance_rows(&mut self, changes: &[PendingChange], is_accepted: impl Fn(Option<State>) -> bool) -> Bytes {
        let (scheduled, owner, dataset) = (changes[0].scheduled, self.get_agent().index, &self.share.dataset);
        let window = self.share.experiment.schedule.find_window(scheduled);
        if let Some(window) = window {
            let lateness = self.clock.get_time() - scheduled.max(self.idle_since);
            self.log.windows[window].generator_lateness.record(lateness.max(0) as u64);
        }
        let mut build_body = || {
            encode_changes(changes.iter().map(|pending| {
                let (row, generation) = &mut self.model.rows[pending.index];
                let is_next = |&next: &u32| {
                    is_accepted(dataset.get_state(*row, next)) && !dataset.has_same_content(*row, [*generation, next])
                };
                *generation = (*generation + 1..).find(is_next).expect("states recur");
                let change = dataset.build_change(*row, *generation);
                if let Some(window) = window.filter(|&window| self.counted_rows.insert((window, *row))) {
                    self.log.windows[window].changed_bytes[dataset.node_regions[owner]] += measure_change(&change);
                }
                change
            }))
        };
        if changes.len() > MAX_INLINE_CHANGES { tokio::task::block_in_place(build_body) } else { build_body() }
    }

    fn record_write(&mut self, class: WriteClass, changes: &[PendingChange], acknowledgement: &Acknowledgement) {
        let &Acknowledgement { version, sent, acknowledged, retry_count, refusal_count } = acknowledgement;
        self.note_acknowledgement(acknowledgement);
        let (owner, schedule) = (self.get_agent().index, &self.share.experiment.schedule);
        if let Some(statistics) = schedule.find_window(changes[0].scheduled).map(|window| &mut self.log.windows[window])
        {
            statistics.change_count += changes.len() as u64;
            statistics.retry_count += retry_count;
            statistics.refused_change_count += refusal_count * changes.len() as u64;
            statistics.service_time.record((acknowledged - sent).max(0) as u64);
        }
        // Coalesced changes are separate samples; any other transaction is one.
        let part_length = if class == WriteClass::Ordinary { 1 } else { changes.len() };
        let first_version = (version + 1).saturating_sub(changes.len() as u64);
        for (part, first_version) in changes.chunks(part_length).zip(first_version..) {
            let last_version = first_version + part.len() as u64 - 1;
            if !get_sample_range(first_version, last_version, schedule.get_stride(owner)).is_empty() {
                let (scheduled, (row, generation)) = (part[0].scheduled, self.model.rows[part[0].index]);
                let state = self.share.dataset.get_state(row, generation);
                let is_stop = class == WriteClass::Ordinary && !matches!(state, Some(State::Running | State::Starting));
                self.log.records.push(WriteRecord {
                    owner,
                    class,
                    is_stop,
                    first_version,
                    last_version,
                    scheduled,
                    acknowledged,
                });
            }
        }
    }

    async fn repeat_rows(&mut self) -> Result<()> {
        let previous_version = self.last_version;
        let body = tokio::task::block_in_place(|| encode_changes(self.list_rows().into_iter().map(Change::Upsert)));
        let acknowledgement = self.create_request(body).send_until_acknowledged().await?;
        self.note_acknowledgement(&acknowledgement);
        self.log.repeat_count += 1;
        if std::mem::replace(&mut self.is_rewritten, true) && self.last_version != previous_version {
            let (name, version) = (self.get_agent().name.clone(), self.last_version);
            self.log.versioned_repeats.record(|| format!("{name} went from version {previous_version} to {version}"));
        }
        Ok(())
    }

    async fn send_malformed(&mut self) -> Result<()> {
        let (kind, body) = build_malformed_body(self.random.random::<u16>().into());
        let Agent { client, name, .. } = &self.share.fleet.get_agents()[self.offset];
        let count_rejections =
            async || anyhow::Ok(client.get_quarantine().await?.entries.iter().map(|entry| entry.count).sum::<u64>());
        let previous_count = count_rejections().await?;
        let answer = client.commit_json(body).await;
        let filter =
            InstanceFilter { app: Some(CANARY_APP.to_owned()), node: Some(name.clone()), ..Default::default() };
        self.log.malformed_count += 1;
        if answer.as_ref().err().and_then(|error| error.get_status()) != Some(400) {
            self.log.mishandled.record(|| format!("{name} answered {answer:?} to a write with {kind}"));
        } else if client.list_instances(&filter).await?.next().await?.is_some() {
            self.log.mishandled.record(|| format!("{name} applied part of a write with {kind}"));
        } else if count_rejections().await? <= previous_count {
            self.log.mishandled.record(|| format!("{name} did not quarantine a write with {kind}"));
        }
        self.idle_since = self.clock.get_time();
        Ok(())
    }

    fn create_request(&self, body: Bytes) -> WriteRequest {
        let client = self.get_agent().client.clone();
        WriteRequest { client, body, clock: self.clock, deadline: self.deadline, tight_loop_end: Micros::MIN }
    }

    fn note_acknowledgement(&mut self, acknowledgement: &Acknowledgement) {
        (self.last_version, self.idle_since) = (acknowledgement.version, acknowledgement.acknowledged);
    }

    fn list_rows(&self) -> Vec<Row> {
        let changes = self.model.rows.iter().map(|&(row, generation)| self.share.dataset.build_change(row, generation));
        changes.filter_map(|change| if let Change::Upsert(row) = change { Some(row) } else { None }).collect()
    }

    fn get_agent(&self) -> &Agent {
        &self.share.fleet.get_agents()[self.offset]
    }
}

/// Returns up to `count` consecutive `indexes` from a random one, without repetition.
fn choose_indexes<I>(random: &mut Xoshiro256PlusPlus, indexes: I, count: usize) -> impl Iterator<Item = usize> + use<I>
where
    I: ExactSizeIterator<Item = usize> + Clone,
{
    let length = indexes.len();
    indexes.cycle().skip(random.random_range(0..length)).take(count.min(length))
}

fn encode_changes(changes: impl Iterator<Item = Change>) -> Bytes {
    serde_json::to_vec(&Transaction { changes: changes.collect() }).expect("rows are serializable").into()
}

/// Returns the size of the fields of `change`, uncompressed and without framing.
fn measure_change(change: &Change) -> u64 {
    let byte_count = match change {
        Change::Upsert(row) => {
            let metadata_bytes: usize = row.metadata.iter().map(|(key, value)| key.len() + value.len()).sum();
            row.id.len() + row.app.len() + metadata_bytes + FIXED_ROW_BYTES
        }
        Change::Delete { id } => id.len() + size_of::<u64>(),
    };
    byte_count as u64
}
