//! The construction of the components, and the steps of the lifecycle.

use std::collections::BTreeMap;

use rand::RngExt;

use super::{MemberView, Node};
use crate::config::{Config, Contacts, MAX_STORED_ADDRESSES, StartError, Startup};
use crate::data::label::{parse_label, parse_region};
use crate::detector::FailureDetector;
use crate::environment::Environment;
use crate::flood::Flooder;
use crate::lifecycle::{self, Lifecycle, OwnRows};
use crate::link::LinkSet;
use crate::replicas::{ReplicaStore, RestoredMember, SavedState};
use crate::state::{LifecycleState, Liveness};
use crate::stops::StopTracker;
use crate::stored_member::StoredMember;
use crate::sync::{HolderCheck, Synchronizer};
use crate::timers::{Time, Timer};
use crate::topology::Topology;
use crate::wire::Removal;
use crate::writer::LocalWriter;

/// Returns contacts for a node that has lost their file, from the `members` of its previous table.
fn derive_contacts(members: &[&RestoredMember]) -> Option<Contacts> {
    let others = members.iter().take(MAX_STORED_ADDRESSES).map(|member| member.record.address).collect();
    let member_count = 1 + members.len();
    (member_count > 1).then(|| Contacts { others, alive_count: member_count, member_count, ..Contacts::default() })
}

impl Node {
    /// Restores the node's own rows. Call [`Self::advance`] next.
    pub fn new(mut config: Config, startup: Startup, now: Time) -> Result<Self, StartError> {
        let report = |field, value: &str, source| StartError::InvalidName { field, value: value.into(), source };
        config.node = parse_label(&config.node).map_err(|error| report("node", &config.node, error))?;
        config.region = parse_region(&config.region).map_err(|error| report("region", &config.region, error))?;
        let Startup { table, replay, contacts, unix_time_us, host_time, boot_id, seed } = startup;
        let mut regions: Vec<_> = table.iter_regions().map(|(index, name)| (index, name.to_owned())).collect();
        let (mut replicas, own_index) = ReplicaStore::new(table, &config, SavedState::new(now, host_time, boot_id))?;
        regions.insert(0, (replicas[own_index].region, config.region.clone()));
        let mut env = Environment::new(config, own_index, now, unix_time_us, seed);
        let has_log = replay.is_some();
        let replay = replay.unwrap_or_default();
        if let Some(node) = replay.get_node().filter(|node| *node != env.config.node) {
            return Err(StartError::ForeignLog(node.into()));
        }
        let logged_dots = replay.get_snapshot().map(|snapshot| snapshot.seen.clone()).unwrap_or_default();
        let directory_start = replay.get_directory_start();
        let restored_members = replicas.restore_state(&mut env, replay)?;
        replicas.begin_first_load(own_index);
        if replicas.get_table_writers().table_id == 0 {
            replicas.get_table_writers_mut().table_id = env.rng.random_range(1..=u64::MAX);
        }
        let own_dots = replicas[own_index].replica.get_seen();
        let is_disk_behind = !logged_dots.is_superset(own_dots);
        if is_disk_behind {
            env.counters.recovered_snapshots += 1;
            tracing::warn!("recovered changes that the log lacked from the previous table");
        }
        let directory_start = (has_log || !own_dots.is_empty()).then_some(directory_start);
        let writer = LocalWriter::new(directory_start, !own_dots.is_empty(), is_disk_behind);
        let is_listed = |member: &&RestoredMember| !member.removal.as_ref().is_some_and(Removal::is_active);
        let listed_members = Vec::from_iter(restored_members.iter().filter(is_listed));
        // A table that has not reached the fleet lacks most members.
        let is_unverified = replicas.get_table_writers().is_unverified;
        let mut contacts = contacts.or_else(|| derive_contacts(&listed_members).filter(|_| !is_unverified));
        let has_verified_table = replicas[own_index].is_monotonic && !is_unverified;
        if has_verified_table && listed_members.is_empty() {
            // The table shows that the last peer is removed. The disk can lag behind it, or be a backup.
            let Contacts { others, purged, mut members, purged_names, .. } = contacts.unwrap_or_default();
            members.retain(StoredMember::is_removed);
            contacts = Some(Contacts {
                others,
                purged,
                members,
                purged_names,
                alive_count: 1,
                member_count: 1,
                ..Contacts::default()
            });
        }
        let mut lifecycle = Lifecycle::new(&env.config, has_log, contacts.as_ref());
        if has_verified_table {
            lifecycle.resume_own_rows(replicas.has_saved_all_own_rows());
        }
        let mut node = Self {
            links: LinkSet::new(&env),
            topology: Topology::new(&env, unix_time_us, boot_id, &regions, contacts.unwrap_or_default()),
            detector: FailureDetector::new(&env, replicas[own_index].region),
            stops: StopTracker::new(&env, &replicas),
            replicas,
            flooder: Flooder::default(),
            sync: Synchronizer::new(env.rng.random_range(0..1 << 40)),
            writer,
            lifecycle,
            propagation: Default::default(),
            leave_write: None,
            rejection_limiters: BTreeMap::new(),
            env,
        };
        if let Some(removal) = node.replicas[own_index].replica.history.get_removal() {
            node.topology.merge_removal(&mut node.env, own_index, removal);
        }
        for RestoredMember { index, record, removal, death } in restored_members {
            node.topology.add_member(index, node.replicas[index].region, record);
            node.merge_removal(index, removal.as_ref());
            node.detector.add_member(index, death, node.replicas[index].liveness == Liveness::Unverified);
        }
        node.dispatch_events();
        node.save_state();
        for timer in [Timer::Hello, Timer::Topology, Timer::Peering, Timer::Startup, Timer::AntiEntropy] {
            node.env.timers.schedule(timer, now);
        }
        Ok(node)
    }

    /// Starts each call into the node.
    pub(super) fn observe_time(&mut self, now: Time) {
        let gap = now.saturating_sub(self.env.now);
        self.env.now += gap;
        self.env.pass_budget.observe_gap(gap);
        if let Some(recorder) = self.replicas.get_recorder_mut() {
            recorder.set_time_ms(self.env.get_unix_time_ms());
        }
        if self.detector.observe_gap(self.env.now, gap) && self.topology.count_members() > 1 {
            self.handle_long_pause(Lifecycle::handle_long_pause);
        }
    }

    /// Handles the end of a pause during which the neighbors have withdrawn this node. `catch_up` is the lifecycle's part.
    pub(super) fn handle_long_pause(&mut self, catch_up: fn(&mut Lifecycle, &mut lifecycle::Context<'_>)) {
        self.detector.handle_long_pause(self.env.now, &self.topology);
        // Neighbors of higher rank consider this node dead, and would find it only by a probe.
        self.topology.restart_search();
        self.sync.restart_holder_check();
        self.with_lifecycle(catch_up);
        self.dispatch_events();
    }

    pub(super) fn advance_startup(&mut self) {
        self.charge_member_pass(Timer::Startup);
        let awaits_seed = self.lifecycle.may_await_seeds(self.env.now)
            && !self.topology.has_stored_neighbors()
            && self.with_sync(Synchronizer::request_seed_maps);
        if self.get_state() == LifecycleState::CheckingName
            && !awaits_seed
            && let Some(event) = self.with_lifecycle(Lifecycle::check_name)
        {
            self.dispatch_lifecycle_event(event);
        }
        self.with_lifecycle(Lifecycle::update_query_times);
        self.lifecycle.observe_holders(self.writer.is_disk_behind());
        // Without evidence of an earlier process, this step does not wait for the holders. The fresh table still does.
        let has_history = self.lifecycle.is_restart(&self.replicas);
        if matches!(self.get_state(), LifecycleState::Recovering | LifecycleState::AwaitingQuorum)
            && (!has_history || self.check_disk())
            && let Some(event) = self.with_lifecycle(Lifecycle::finish_recovery)
        {
            self.dispatch_lifecycle_event(event);
        }
        if self.get_state() == LifecycleState::Recovering && !has_history {
            self.check_disk();
        }
        if self.get_state() == LifecycleState::Recovering && !self.is_receiving_own_rows() {
            let events = self.with_lifecycle(Lifecycle::postpone_quorum);
            events.into_iter().for_each(|event| self.dispatch_lifecycle_event(event));
        }
        self.verify_inherited_rows();
        if self.get_state().is_catching_up() {
            let mut own_rows = self.check_own_rows();
            own_rows.is_awaited |= awaits_seed;
            let events = self.with_lifecycle(|lifecycle, cx| lifecycle.advance_catch_up(cx, own_rows));
            if self.get_state().is_fresh() && self.sync.is_holder_check_open() {
                let has_all_answers = self.sync.finish_holder_check();
                self.with_lifecycle(|lifecycle, cx| lifecycle.record_holder_check(cx, has_all_answers));
            }
            events.into_iter().for_each(|event| self.dispatch_lifecycle_event(event));
        }
        self.record_table_verification();
        self.advance_departure();
        self.lifecycle.schedule_check(&mut self.env);
    }

    /// Saves whether the next process with this table must repeat the wait for the fleet.
    fn record_table_verification(&mut self) {
        let has_met_nobody = self.get_state() == LifecycleState::Stale && self.sync.is_holder_check_open();
        let is_unverified =
            self.lifecycle.needs_quorum(&self.replicas) || (has_met_nobody && self.lifecycle.has_lost_table());
        if !self.is_fenced() && self.replicas.get_table_writers().is_unverified != is_unverified {
            self.replicas.get_table_writers_mut().is_unverified = is_unverified;
        }
    }

    /// Tells the peers that this process can end its routes, once it accepts writes, and which writer it knows last.
    pub(super) fn publish_readiness(&mut self) {
        self.with_topology(Topology::update_readiness);
        let last_writer = self.replicas[self.env.own_index].replica.history.find_last_writer();
        self.with_topology(|topology, cx| topology.update_last_writer(cx, last_writer));
    }

    fn is_receiving_own_rows(&self) -> bool {
        self.writer.is_recovering(self.get_run_time()) || self.find_ahead_holder().is_some()
    }

    /// Returns a live member whose last answer had rows of this node that it lacks.
    pub(super) fn find_ahead_holder(&self) -> Option<MemberView<'_>> {
        self.sync.iter_ahead_holders().filter_map(|id| self.get_member(id)).find(|member| member.is_alive)
    }

    fn check_own_rows(&mut self) -> OwnRows {
        OwnRows {
            is_awaited: self.sync.is_holder_check_open() && !self.check_disk(),
            is_unsaved: self.writer.is_disk_behind() && self.writer.is_checkpoint_pending(),
        }
    }

    /// Asks the peers that may hold rows which the disk lacks. Returns whether the start need not wait for any.
    fn check_disk(&mut self) -> bool {
        let run_time = self.get_run_time();
        let check = HolderCheck {
            may_lack_own_rows: !self.lifecycle.has_all_own_rows(),
            has_lost_table: self.lifecycle.has_lost_table(),
            has_restored_disk: self.lifecycle.has_restored_disk(),
            needs_majority: self.with_lifecycle(|lifecycle, cx| lifecycle.needs_majority(cx)),
            is_disk_behind: self.writer.is_disk_behind(),
            is_recovering: self.writer.is_recovering(run_time),
            recovered_at: self.writer.get_recovery_time(),
            run_time,
        };
        self.with_sync(|sync, cx| sync.check_holders(cx, check)) && !check.is_recovering
    }
}
