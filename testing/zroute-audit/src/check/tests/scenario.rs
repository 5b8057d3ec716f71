//! Builds the history of four healthy nodes, to which a test adds events that concern one row.

use clap::Parser;
use zroute_client::State;

use crate::check::check_records;
use crate::check::report::{Promise, Report, Severity};
use crate::faults::{Disk, Fault, FaultKind, Scope, Table};
use crate::history::{Event, Indexes, ListedRow, Observation, Outcome, Presence, Record, Source};
use crate::plan::{Host, Plan, SECOND, Settings, Time};
use crate::probes::{Answer, Probe};
use crate::recorder::filter::Filter;
use crate::rows::{RowKey, RowModel, Stamp};

pub(super) const OWNER: u16 = 0;
pub(super) const OBSERVER: u16 = 1;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    settings: Settings,
}

fn convert_seconds(seconds: f64) -> Time {
    (seconds * SECOND as f64) as Time
}

pub(super) struct Scenario {
    pub key: RowKey,
    pub last_stamp: Option<Stamp>,
    plan: Plan,
    model: RowModel,
    records: Vec<Record>,
    filters: [Filter; 4],
}

impl Scenario {
    pub(super) fn new(is_sampled: bool) -> Self {
        let settings = Arguments::parse_from(["audit", "--seed=1", "--nodes=4", "--regions=nrt"]).settings;
        let model = RowModel::new(&settings);
        let hosts = vec![Host { address: "127.0.0.1".to_owned(), zones: Vec::new() }];
        let mut plan = Plan::generate(settings, hosts, Scope::SharedHosts, |_| Ok(0)).unwrap();
        plan.faults.clear();
        let mut keys = (100..).map(|index| RowKey { owner: OWNER, index });
        let key = keys.find(|&key| model.is_sampled(key) == is_sampled).unwrap();
        let mut scenario =
            Self { key, last_stamp: None, plan, model, records: Vec::new(), filters: Default::default() };
        for node in 0..4 {
            let liveness = Event::Liveness { previous_poll: 0, routable: vec![0, 1, 2, 3], unroutable: Vec::new() };
            for event in [Event::Ready, Event::Freshness(true), Event::LivenessRowWritten, liveness] {
                scenario.add(node, 1.0, event);
            }
            scenario.add(node, 146.0, Event::Digest { digest: "common".to_owned(), row_count: 1 });
            scenario.add(node, 176.0, Event::FinalListing { owner_hashes: vec![0; 4], differences: Vec::new() });
        }
        scenario
    }

    pub(super) fn add(&mut self, node: u16, seconds: f64, event: Event) {
        self.records.push(Record { time: convert_seconds(seconds), node, event });
    }

    /// Adds a fault on the owner.
    pub(super) fn add_fault(&mut self, start_seconds: f64, end_seconds: f64, kind: FaultKind) {
        self.add_fault_on_nodes(start_seconds, end_seconds, kind, vec![OWNER.into()]);
    }

    pub(super) fn add_fault_on_nodes(
        &mut self,
        start_seconds: f64,
        end_seconds: f64,
        kind: FaultKind,
        nodes: Vec<usize>,
    ) {
        let (start, end) = (convert_seconds(start_seconds), convert_seconds(end_seconds));
        self.plan.faults.push(Fault { start, end, kind, nodes });
    }

    /// Adds an acknowledged write that gives the row `state`. Its version equals its stamp.
    pub(super) fn write(&mut self, seconds: f64, state: Option<State>) -> Stamp {
        let mut stamps = (self.last_stamp.unwrap_or(0) + 2..).step_by(2);
        let stamp = stamps.find(|&stamp| self.model.get_state(self.key, stamp) == state).unwrap();
        self.last_stamp = Some(stamp);
        let outcome = Outcome::Acknowledged { version: stamp.into() };
        self.add(OWNER, seconds, Event::WriteSent { stamp, indexes: Indexes::List(vec![self.key.index]) });
        self.add(OWNER, seconds + 0.001, Event::WriteFinished { stamp, outcome });
        stamp
    }

    pub(super) fn write_and_deliver(&mut self, seconds: f64, state: Option<State>) -> Stamp {
        let stamp = self.write(seconds, state);
        let presence = match state {
            Some(State::Running) => Presence::Routable,
            Some(_) => Presence::Unroutable,
            None => Presence::Deleted,
        };
        (0..4).for_each(|node| self.observe(node, seconds + 0.1, stamp, presence, Source::Watch));
        stamp
    }

    pub(super) fn observe(&mut self, node: u16, seconds: f64, stamp: Stamp, presence: Presence, source: Source) {
        let end = convert_seconds(seconds);
        let start = if source == Source::Watch { 0 } else { end - 1 };
        let version = (source != Source::Dns).then_some(stamp.into());
        let observation = Observation { key: self.key, stamp, version, presence, source, start, end };
        for selected in self.filters[usize::from(node)].select(node, observation, self.model.is_sampled(self.key)) {
            self.add(node, seconds, Event::Observed(selected));
        }
    }

    /// Forgets all earlier answers, as a recorder does when its host crashes.
    pub(super) fn clear_filters(&mut self) {
        self.filters = Default::default();
    }

    /// Restarts `node` without its table.
    pub(super) fn restart(&mut self, node: u16, kill_seconds: f64, start_seconds: f64, disk: Disk) {
        self.restart_with(node, (kill_seconds, start_seconds), disk, Table::Deleted);
    }

    pub(super) fn restart_with(
        &mut self,
        node: u16,
        (kill_seconds, start_seconds): (f64, f64),
        disk: Disk,
        table: Table,
    ) {
        self.add(node, kill_seconds, Event::Killed);
        self.add(node, start_seconds, Event::Started { disk, table, is_reboot: false });
        self.add(node, start_seconds + 0.5, Event::Ready);
        self.set_stale(node, kill_seconds + 5.0, start_seconds + 0.5);
    }

    /// Makes the table of `node` stale for the interval, unless that is empty.
    pub(super) fn set_stale(&mut self, node: u16, start_seconds: f64, end_seconds: f64) {
        if start_seconds < end_seconds {
            self.add(node, start_seconds, Event::Freshness(false));
            self.add(node, end_seconds, Event::Freshness(true));
        }
    }

    /// Adds the owner's listing, which has the row as routable with `stamp`, or lacks it.
    pub(super) fn list_own_rows(&mut self, seconds: f64, stamp: Option<Stamp>) {
        let rows = Vec::from_iter(stamp.map(|stamp| ListedRow { index: self.key.index, stamp, is_routable: true }));
        self.add(OWNER, seconds, Event::OwnRows { start: convert_seconds(seconds), rows });
    }

    /// Adds a poll in which `node` gains or loses its route to the owner.
    pub(super) fn set_routable(&mut self, node: u16, seconds: f64, is_routable: bool) {
        let (routable, unroutable) = [OWNER].into_iter().partition(|_| is_routable);
        self.add(
            node,
            seconds,
            Event::Liveness { previous_poll: convert_seconds(seconds - 0.1), routable, unroutable },
        );
    }

    /// Adds a poll in which the answer of `node` for the owner's `probe` changes.
    pub(super) fn set_answer(&mut self, node: u16, seconds: f64, probe: Probe, answer: Answer) {
        let previous_poll = convert_seconds(seconds - 0.1);
        self.add(node, seconds, Event::ProbeAnswers { previous_poll, changes: vec![(probe, OWNER, answer)] });
    }

    #[track_caller]
    pub(super) fn assert_findings(self, violations: &[Promise], limits: &[Promise]) -> Report {
        let report = check_records(&self.plan, &[], self.records);
        assert_eq!(report.list_promises(Severity::Violation), violations, "{report}");
        assert_eq!(report.list_promises(Severity::Limit), limits, "{report}");
        report
    }
}
