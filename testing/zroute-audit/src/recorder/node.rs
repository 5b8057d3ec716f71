//! The recorder's state for one agent, and the verification of each answer's content.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use zroute_client::{Client, Route, Row, State};
use zroute_fleet::Agent;
use zroute_table::Reader;

use super::filter::Filter;
use super::{Host, tmpfs};
use crate::faults::{Fault, FaultKind};
use crate::history::{Event, Observation, Presence, Record, Source};
use crate::plan::{MILLISECOND, Time};
use crate::probes::is_probe_name;
use crate::rows::{RowKey, Stamp};

/// Longer than any fault. A write that timed out could otherwise be applied after its successor.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(300);
const MAX_WRONG_ANSWERS: u32 = 100;
const MICROSECONDS_PER_STAMP: Time = 50;

pub(super) struct Node {
    pub host: Arc<Host>,
    pub index: u16,
    pub client: Client,
    pub table_path: PathBuf,
    /// The running process, or 0.
    pub process_id: AtomicU32,
    /// The last process that has reported itself ready.
    pub ready_process_id: AtomicU32,
    pub dns_address: Mutex<Option<String>>,
    pub answer_counts: [AtomicU64; 5],
    position: usize,
    filter: Mutex<Filter>,
    reader: OnceLock<Reader>,
    last_stamp: Mutex<Stamp>,
    wrong_answer_count: AtomicU32,
}

impl Node {
    pub(super) fn new(host: Arc<Host>, position: usize) -> Result<Self> {
        let agent = &host.fleet.get_agents()[position];
        let is_filled = |fault: &Fault| fault.kind == FaultKind::FullTable && fault.nodes.contains(&agent.index);
        let table_path = if host.plan.faults.iter().any(is_filled) {
            tmpfs::mount_tmpfs(&host.options.data_directory.join(format!("tmpfs-{}", agent.name)))?
        } else {
            agent.table_path.clone()
        };
        Ok(Self {
            table_path,
            index: agent.index as u16,
            client: agent.client.clone().with_timeout(REQUEST_TIMEOUT),
            process_id: AtomicU32::new(0),
            ready_process_id: AtomicU32::new(0),
            dns_address: Mutex::default(),
            answer_counts: Default::default(),
            position,
            filter: Mutex::default(),
            reader: OnceLock::new(),
            last_stamp: Mutex::new(0),
            wrong_answer_count: AtomicU32::new(0),
            host,
        })
    }

    pub(super) fn get_agent(&self) -> &Agent {
        &self.host.fleet.get_agents()[self.position]
    }

    pub(super) fn get_data_directory(&self) -> PathBuf {
        self.host.options.data_directory.join(&self.get_agent().name)
    }

    pub(super) fn get_log_path(&self) -> PathBuf {
        self.host.options.log_directory.join(format!("{}.log", self.get_agent().name))
    }

    pub(super) fn get_time(&self) -> Time {
        self.host.clock.get_time()
    }

    /// Returns the table's reader, once the agent has published a table. It is never reopened.
    pub(super) fn get_reader(&self) -> Option<&Reader> {
        self.reader.get().or_else(|| {
            let reader = Reader::open(&self.table_path).ok()?;
            Some(self.reader.get_or_init(|| reader))
        })
    }

    pub(super) fn list_faults(&self) -> impl Iterator<Item = &Fault> {
        self.host.plan.faults.iter().filter(|fault| fault.nodes.contains(&self.index.into()))
    }

    pub(super) fn create_rng(&self, purpose: u64) -> StdRng {
        StdRng::seed_from_u64(self.host.plan.settings.seed << 24 ^ u64::from(self.index) << 8 ^ purpose)
    }

    /// Draws an app with the skew of the writes.
    pub(super) fn draw_app(&self, rng: &mut StdRng) -> String {
        let nodes = &self.host.plan.nodes;
        let candidates = std::iter::repeat_with(|| rng.random_range(0..nodes.len())).take(8);
        let owner =
            candidates.max_by(|&a, &b| nodes[a].write_share.total_cmp(&nodes[b].write_share)).unwrap_or(0) as u16;
        let index = if rng.random_ratio(1, 16) { 0 } else { self.host.model.draw_index(owner, rng) };
        self.host.model.format_app(RowKey { owner, index }, 0)
    }

    pub(super) fn take_stamp(&self, is_malformed: bool) -> Stamp {
        let mut last_stamp = self.last_stamp.lock();
        *last_stamp = (*last_stamp + 2).max((self.get_time() / MICROSECONDS_PER_STAMP) as Stamp & !1);
        *last_stamp + Stamp::from(is_malformed)
    }

    pub(super) fn get_ready_process(&self) -> Option<u32> {
        Some(self.process_id.load(SeqCst)).filter(|&id| id != 0 && id == self.ready_process_id.load(SeqCst))
    }

    pub(super) async fn wait_until_ready(&self) -> u32 {
        loop {
            if let Some(process_id) = self.get_ready_process() {
                return process_id;
            }
            self.host.clock.sleep_for(20 * MILLISECOND).await;
        }
    }

    pub(super) fn record(&self, event: Event) {
        self.host.sink.push(Record { time: self.get_time(), node: self.index, event });
    }

    pub(super) fn record_wrong_answer(&self, description: String) {
        if self.wrong_answer_count.fetch_add(1, SeqCst) < MAX_WRONG_ANSWERS {
            self.record(Event::WrongAnswer(description));
        }
    }

    /// Records an answer that ends now to a request made at `start`.
    pub(super) fn observe(&self, row: (RowKey, Stamp, Option<u64>), presence: Presence, source: Source, start: Time) {
        let (key, stamp, version) = row;
        self.answer_counts[source as usize].fetch_add(1, SeqCst);
        let observation = Observation { key, stamp, version, presence, source, start, end: self.get_time() };
        for selected in self.filter.lock().select(self.index, observation, self.host.model.is_sampled(key)) {
            self.record(Event::Observed(selected));
        }
    }

    /// Verifies every field of `route` and records it. Returns `None` for a probe and for a wrong answer.
    pub(super) fn observe_route(
        &self,
        route: &Route,
        is_routable: bool,
        source: Source,
        start: Time,
    ) -> Option<(RowKey, Stamp)> {
        if is_probe_name(&route.app) {
            return None;
        }
        let Route { id, app, address, state, weight, metadata, node, region, version, .. } = route;
        let written = self.host.model.decode_address(address.ip()).filter(|&(key, stamp)| {
            let owner = &self.host.plan.nodes[usize::from(key.owner)];
            let is_equal = |row: Row| {
                let count_bytes = |metadata: &BTreeMap<_, String>| metadata.values().map(String::len).sum::<usize>();
                let is_shorter = matches!(state, State::Draining | State::Stopped)
                    && count_bytes(metadata) < count_bytes(&row.metadata);
                if is_shorter {
                    self.record(Event::ShorterMetadata { key, stamp });
                }
                (&row.id, &row.app, &row.address, &row.state, &row.weight) == (id, app, address, state, weight)
                    && (row.metadata == *metadata || is_shorter)
            };
            (&owner.name, &owner.region) == (node, region)
                && self.host.model.build_row(key, stamp).is_some_and(is_equal)
        });
        match written {
            Some((key, stamp)) if !is_routable || *state == State::Running => {
                let presence = if is_routable { Presence::Routable } else { Presence::Unroutable };
                self.observe((key, stamp, Some(*version)), presence, source, start);
            }
            _ => self.record_wrong_answer(format!("{source:?} returned {route:?} with routable = {is_routable}")),
        }
        written
    }
}
