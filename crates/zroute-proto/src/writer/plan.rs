//! Turns a write into a transaction: drops repeated changes, applies the admission limits, and assigns versions.

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};
use zroute_table::{MetadataParts, Standing, State};

use super::pending::{PendingRow, PendingRows, PlannedTransaction};
use super::{Context, LocalWriter, QueuedWrite, Waiter};
use crate::data::actor::Actor;
use crate::data::change::{Change, Content, InvalidChange, MAX_CHANGE_BYTES};
use crate::data::change_set::{ChangeSet, check_address_is_specified, is_within_limits};
use crate::data::compression::BlockWriter;
use crate::data::health::Health;
use crate::data::order::locate_changes;
use crate::data::planned_changes::PlannedChanges;
use crate::data::transaction::TransactionHeader;
use crate::encoding::{HashSet, count_encoded_bytes};
use crate::event::{Event, Write, WriteError};
use crate::identity::control::ControlChange;
use crate::identity::dots::{DotRange, DotSet, WriterId};
use crate::identity::settings::SettingKey;
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::rate_limiter::Rate;
use crate::storage::{Charge, Excess, Role, StorageBudget, Usage};
use crate::timers::Timer;
/// The most names that one node has muted or unmuted. Every node keeps an entry for each.
const MAX_MUTE_ENTRIES: usize = 4096;

/// What a plan depends on. If it has changed, so may the rows, and the plan is void.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct PlanBase {
    writer: WriterId,
    first_version: u64,
    own_revision: u64,
}

/// What a transaction, or all of them, add to the owner's rows.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Growth {
    row_count: isize,
    pub byte_count: isize,
    host_bytes: isize,
}

impl Growth {
    fn to_charge(self) -> Charge {
        let rows = Usage { row_count: self.row_count.max(0) as usize, byte_count: self.byte_count.max(0) as usize };
        Charge { rows, host_bytes: self.host_bytes.max(0) as usize }
    }
}

/// The changes of a write that take a version. A large write is planned in slices.
#[derive(Debug, Default)]
pub(super) struct Plan {
    base: PlanBase,
    /// The length of the write's encoded changes that are planned, and their number.
    planned_bytes: usize,
    planned_count: usize,
    invalid_change: Option<InvalidChange>,
    /// Some change has a lease or a check.
    has_health: bool,
    /// The write is a [`Write::Stop`].
    is_stop: bool,
    /// For a replacement: the hashes of its ids, and then the encoded deletes of other rows that remain to be planned.
    listed_ids: Option<HashSet<u128>>,
    deletes: Option<Bytes>,
    /// The compressed transactions of a stop that exceeds one. They precede `changes` in the same log write.
    full_transactions: Vec<(PlannedChanges, BlockWriter)>,
    changes: PlannedChanges,
    has_marker: bool,
    /// The marker of a replacement that fills its transaction. It follows in the same log write.
    separate_marker: Option<ChangeSet>,
    /// The entries of all changes for `pending_rows`.
    rows: PendingRows,
    block: BlockWriter,
    growth: Growth,
    /// Some change does more than stop, drain or delete an existing row.
    is_limited: bool,
    /// Some such change adds a row, or makes one larger.
    has_limited_growth: bool,
    /// Some change unroutes a running row.
    unroutes_row: bool,
    /// See [`TransactionHeader::replaces_route`].
    replaces_route: bool,
    /// The routes that the changes stop, delete or move to another app. Only a node with a limit counts them.
    ended_route_count: usize,
    actor: Option<Actor>,
    /// The range of the versions that the write repeats.
    repeated_versions: Option<(u64, u64)>,
}

impl Plan {
    fn count_changes(&self) -> usize {
        self.full_transactions.iter().map(|(changes, _)| changes.change_count).sum::<usize>()
            + self.changes.change_count
    }

    /// Returns whether the next slice of a stop may not fit in `changes`. The client sends only ids, so it cannot know.
    fn needs_next_transaction(&self) -> bool {
        self.is_stop && !is_within_limits(0, self.changes.count_bytes() + MAX_ATOMIC_CHANGES * MAX_CHANGE_BYTES)
    }

    fn push_change(&mut self, change: &Change<'_>, row: PendingRow) {
        let (version, offset) =
            (self.base.first_version + self.count_changes() as u64, self.changes.count_bytes() as u32);
        self.rows.insert(xxh3_64(change.id.as_bytes()), PendingRow { version, offset, ..row });
        self.has_health |= change.has_health();
        self.changes.push(change);
    }

    /// Adds the change from which a concurrent history learns that all rows were replaced.
    fn push_replacement_marker(&mut self) {
        let id = ControlChange::Replacement.format_id();
        let change = Change::new(&id, None);
        if is_within_limits(self.changes.change_count + 1, self.changes.count_bytes() + count_encoded_bytes(&change)) {
            self.push_change(&change, PendingRow::new(0, &change));
        } else {
            self.separate_marker.get_or_insert_default().push(&change);
        }
    }
}

impl LocalWriter {
    /// Plans verdicts, and then queued writes in order, up to about one slice of each.
    pub(super) fn plan_queued_writes(&mut self, cx: &mut Context<'_>) {
        let base = self.get_plan_base(cx);
        self.plan.take_if(|plan| plan.base != base);
        // A replacement waits for all planned changes, so it takes turns with verdicts.
        let is_replacement_next = self.verdicts.has_delayed_queue
            && !self.stall.is_abandoned
            && self.queue.front().is_some_and(|queued| matches!(queued.write, Write::Replace(_)));
        // A verdict would void a partial plan.
        if self.plan.is_none() && !is_replacement_next {
            self.repeat_legacy_drain(cx);
            self.plan_verdicts(cx);
            if self.verdicts.is_awaiting_commit {
                return;
            }
        }
        match (self.log.may_hold_failed_writes, self.stall.is_abandoned) {
            (true, _) => {}
            (false, true) => self.plan_repeated_writes(cx),
            (false, false) => self.plan_client_writes(cx),
        }
    }

    /// Accepts the queued writes that change nothing whatever becomes of the earlier ones, up to about one slice.
    fn plan_repeated_writes(&mut self, cx: &mut Context<'_>) {
        let mut change_count = 0;
        while let Some(write) = self.queue.get(self.stall.blocked_writes.count).map(|queued| queued.write.clone()) {
            if change_count >= MAX_ATOMIC_CHANGES {
                return cx.env.timers.schedule(Timer::Owner, cx.env.now);
            }
            if let Write::Changes(changes) | Write::Replace(changes) | Write::Stop(changes) = &write {
                change_count += if self.plan.is_some() { MAX_ATOMIC_CHANGES } else { changes.change_count };
                let Some(plan) = self.advance_plan(cx, changes, &write) else {
                    return cx.env.timers.schedule(Timer::Owner, cx.env.now);
                };
                let has_expected_state = self.has_expected_state(cx, &self.queue[self.stall.blocked_writes.count]);
                let blocked = &mut self.stall.blocked_writes;
                blocked.changed_id_hashes.extend(plan.rows.keys());
                // A replacement also deletes the rows that the earlier writes add.
                let is_independent = blocked.changed_id_hashes.is_empty()
                    || (plan.listed_ids.is_none()
                        && !changes
                            .iter()
                            .any(|change| blocked.changed_id_hashes.contains(&xxh3_64(change.id.as_bytes()))));
                if is_independent
                    && has_expected_state
                    && plan.count_changes() == 0
                    && plan.invalid_change.is_none()
                    && let Some(queued) = self.queue.remove(blocked.count)
                {
                    self.waiters.push(Waiter { log_write_count: 0, ..self.create_waiter(cx, queued) });
                    continue;
                }
            }
            self.stall.blocked_writes.count += 1;
        }
    }

    fn plan_client_writes(&mut self, cx: &mut Context<'_>) {
        let mut change_count = 0;
        while let Some(QueuedWrite { write, .. }) = self.queue.front() {
            // A replacement deletes what the table holds, so it waits for earlier writes.
            if matches!(write, Write::Replace(_)) && !self.unapplied.is_empty() {
                return;
            }
            if change_count >= MAX_ATOMIC_CHANGES {
                return cx.env.timers.schedule(Timer::Owner, cx.env.now);
            }
            let Some(mut queued) = self.queue.pop_front() else { return };
            self.verdicts.has_delayed_queue = false;
            let changes = match &queued.write {
                Write::Changes(changes) | Write::Replace(changes) | Write::Stop(changes) => changes,
                &Write::Drain(is_drained) => {
                    self.plan_setting(cx, queued, SettingKey::Drain, is_drained);
                    continue;
                }
                &Write::Mute { ref node, is_muted } => {
                    let key = SettingKey::Mute(node.as_str().into());
                    self.plan_setting(cx, queued, key, is_muted);
                    continue;
                }
                Write::BackupMute(node) => {
                    let key = SettingKey::BackupMute(node.as_str().into());
                    self.plan_setting(cx, queued, key, true);
                    continue;
                }
            };
            // The end of a partial plan also ends the step, so that verdicts get a turn before the next one.
            change_count += if self.plan.is_some() { MAX_ATOMIC_CHANGES } else { changes.change_count };
            let Some(plan) = self.advance_plan(cx, changes, &queued.write) else {
                self.queue.push_front(queued);
                return cx.env.timers.schedule(Timer::Owner, cx.env.now);
            };
            match self.admit_write(cx, &plan, &mut queued) {
                Ok(()) => self.accept_plan(cx, queued, plan),
                Err(WriteError::OverQuota(_)) if self.are_hidden_rows_due(cx.env.now) => {
                    return self.queue.push_front(queued);
                }
                Err(error) => self.refuse_write(cx, &queued, error),
            }
        }
    }

    fn refuse_write(&mut self, cx: &mut Context<'_>, queued: &QueuedWrite, error: WriteError) {
        self.unanswered_bytes -= queued.write.count_bytes();
        cx.env.events.push_back(Event::WriteDone { id: queued.id, result: Err(error) });
    }

    fn create_waiter(&self, cx: &Context<'_>, QueuedWrite { id, write, options, removal, .. }: QueuedWrite) -> Waiter {
        let (applied, committed) = (cx.replicas[cx.env.own_index].replica.get_seen(), self.get_committed_dots().into());
        let published_end = [applied, &committed, &self.log.unsynced_versions]
            .map(DotSet::get_version_end)
            .into_iter()
            .fold(0, u64::max);
        let log_write_count = self.log.get_checkpoint_write_count();
        Waiter {
            id,
            write,
            options,
            versions: DotRange::default(),
            log_write_count,
            highest_version: published_end.saturating_sub(1),
            removal,
        }
    }

    fn plan_setting(&mut self, cx: &mut Context<'_>, queued: QueuedWrite, key: SettingKey, is_enabled: bool) {
        self.update_member_loss(cx);
        let history = &cx.replicas[cx.env.own_index].replica.history;
        let (writes, min_version) = (history.get_setting_writes(&key), self.get_min_stop_repeat_version(cx));
        let is_repeated = self.unapplied.is_empty()
            && matches!(*writes, [(dot, value)] if value == is_enabled && dot.version >= min_version);
        if key != SettingKey::Drain && writes.is_empty() && history.iter_settings().count() >= MAX_MUTE_ENTRIES {
            let message = format!("this node has muted {MAX_MUTE_ENTRIES} different names, which is the limit");
            return self.refuse_write(cx, &queued, WriteError::OverQuota(message));
        }
        let id = ControlChange::Setting { key, is_enabled }.format_id();
        let change = Change::new(&id, None);
        if let Err(error) = change.validate(0) {
            return self.refuse_write(cx, &queued, WriteError::Invalid(error));
        }
        let mut waiter = self.create_waiter(cx, queued);
        if !is_repeated {
            (waiter.versions, waiter.highest_version) =
                (self.identity.writer.get_dot(self.next_version).into(), self.next_version);
            let mut changes = ChangeSet::default();
            changes.push(&change);
            self.queue_changes(cx, changes, Growth::default(), true, 0);
        }
        self.waiters.push(waiter);
    }

    fn plan_change(&self, cx: &Context<'_>, plan: &mut Plan, change: &Change<'_>) {
        let Change { id, content: Some(content), .. } = change else { return self.add_to_plan(cx, plan, change) };
        if let Err(error) = check_address_is_specified(plan.planned_count, content.address)
            && self.find_latest_content(cx, id).is_none_or(|(_, latest)| latest.address != content.address)
        {
            plan.invalid_change.get_or_insert(error);
        }
        if content.health.is_empty() {
            return self.add_to_plan(cx, plan, change);
        }
        let health = &self.inherit_health(cx, id, content);
        self.add_to_plan(cx, plan, &Change::new(id, Some(Content { health, ..*content })));
    }

    fn plan_stop(&self, cx: &Context<'_>, plan: &mut Plan, id: &str) {
        let Some((_, content)) = self.find_latest_content(cx, id) else {
            let index = plan.planned_count;
            plan.invalid_change
                .get_or_insert_with(|| InvalidChange::new(index, "id", id, "expected a row of this node"));
            return;
        };
        let Health { ttl_seconds, check, .. } = Health::decode(content.health);
        let health = &Health { ttl_seconds, check, ..Health::default() }.encode();
        let content = Some(Content { state: State::Stopped as u8, health, ..content });
        self.add_to_plan(cx, plan, &Change::new(id, content));
    }

    fn add_to_plan(&self, cx: &Context<'_>, plan: &mut Plan, change: &Change<'_>) {
        let (latest, new) = (self.get_latest_row(cx, change.id), PendingRow::new(0, change));
        let can_stop = !change.is_routable() || plan.listed_ids.is_some();
        let min_stop_version = if can_stop { self.get_min_stop_repeat_version(cx) } else { 0 };
        let min_version = self.get_min_row_repeat_version(cx, change.content).max(min_stop_version);
        if let Some(latest) =
            latest.filter(|latest| latest.version >= min_version && latest.content_hash == new.content_hash)
        {
            let (low, high) = plan.repeated_versions.unwrap_or((latest.version, latest.version));
            plan.repeated_versions = Some((low.min(latest.version), high.max(latest.version)));
            return;
        }
        let old_row = latest.and_then(|latest| latest.row);
        let get_size = |row: Option<(u8, u16)>| row.map_or(0, |(_, size)| size as isize);
        plan.growth.row_count += isize::from(new.row.is_some()) - isize::from(old_row.is_some());
        plan.growth.byte_count += get_size(new.row) - get_size(old_row);
        let added_host_bytes = new.host_bytes as isize - latest.map_or(0, |latest| latest.host_bytes as isize);
        plan.growth.host_bytes += added_host_bytes;
        let is_limited = match (old_row, new.row) {
            (Some((old_state, _)), Some((state, _))) => {
                !State::ALL[usize::from(state)].continues_stop(State::ALL[usize::from(old_state)])
            }
            (old_row, _) => old_row.is_none(),
        };
        plan.is_limited |= is_limited;
        if old_row.is_some_and(|(state, _)| state == State::Running as u8) {
            plan.unroutes_row |= !change.is_routable();
            if cx.env.config.max_route_removal.is_some() {
                plan.ended_route_count += usize::from(self.ends_route(cx, change));
            }
            plan.replaces_route = plan.replaces_route || (change.is_routable() && self.has_other_route(cx, change));
        }
        plan.has_limited_growth |= is_limited && (get_size(new.row) > get_size(old_row) || added_host_bytes > 0);
        plan.push_change(change, new);
    }

    /// Returns whether the latest row of `change.id` is current, and has an address, app or named port that `change` lacks.
    fn has_other_route(&self, cx: &Context<'_>, change: &Change<'_>) -> bool {
        self.find_latest_content(cx, change.id).zip(change.content).is_some_and(|((standing, old), new)| {
            let is_port_kept = |(name, number)| MetadataParts::split(new.metadata).find_port(name) == Some(number);
            let are_ports_kept = MetadataParts::split(old.metadata).iter_ports().all(is_port_kept);
            standing == Standing::Current && ((old.address, old.app) != (new.address, new.app) || !are_ports_kept)
        })
    }

    /// Returns whether the latest row of `change.id` is a route, and `change` does not keep it running in its app.
    fn ends_route(&self, cx: &Context<'_>, change: &Change<'_>) -> bool {
        self.find_latest_content(cx, change.id).is_some_and(|(standing, old)| {
            standing == Standing::Current
                && Change::new(change.id, Some(old)).is_routable()
                && change.content.is_none_or(|new| new.state != State::Running as u8 || new.app != old.app)
        })
    }

    fn get_plan_base(&self, cx: &Context<'_>) -> PlanBase {
        PlanBase {
            writer: self.identity.writer,
            first_version: self.next_version,
            own_revision: cx.replicas.get_own_revision(),
        }
    }

    /// Plans the first slice of `encoded`, and returns its length.
    fn plan_slice(&self, cx: &Context<'_>, plan: &mut Plan, encoded: &[u8]) -> usize {
        let slice: Vec<_> = locate_changes(encoded).take(MAX_ATOMIC_CHANGES).collect();
        cx.replicas.get_own_table(cx.env).prefetch_rows(slice.iter().map(|(change, _)| (cx.env.own_index, change.id)));
        for (change, range) in &slice {
            plan.changes.source_offset = plan.planned_bytes + range.start;
            if plan.is_stop {
                self.plan_stop(cx, plan, change.id);
            } else {
                self.plan_change(cx, plan, change);
            }
            plan.planned_count += 1;
        }
        if let (Some(listed_ids), None) = (&mut plan.listed_ids, &plan.deletes) {
            listed_ids.extend(slice.iter().map(|(change, _)| xxh3_128(change.id.as_bytes())));
        }
        slice.last().map_or(0, |(_, range)| range.end)
    }

    fn encode_unlisted_deletes(&self, cx: &Context<'_>, listed_ids: &HashSet<u128>) -> Bytes {
        let mut deletes = Vec::new();
        let ids = cx.replicas.get_own_table(cx.env).iter_rows(cx.env.own_index).map(|row| row.id);
        for id in ids.filter(|id| !listed_ids.contains(&xxh3_128(id.as_bytes()))) {
            Change::new(id, None).encode(&mut deletes);
        }
        deletes.into()
    }

    /// Does one slice of each step of planning `changes` that can run. Returns the plan once it is complete.
    fn advance_plan(&mut self, cx: &mut Context<'_>, changes: &ChangeSet, write: &Write) -> Option<Plan> {
        self.update_member_loss(cx);
        let base = self.get_plan_base(cx);
        let mut plan = self.plan.take().unwrap_or_else(|| Plan {
            base,
            changes: PlannedChanges::new(changes),
            is_stop: matches!(write, Write::Stop(_)),
            listed_ids: matches!(write, Write::Replace(_))
                .then(|| HashSet::with_capacity_and_hasher(changes.change_count, Default::default())),
            rows: PendingRows::with_capacity_and_hasher(changes.change_count, Default::default()),
            ..Plan::default()
        });
        let remaining = &changes.encoded[plan.planned_bytes..];
        if !remaining.is_empty() && plan.needs_next_transaction() {
            if plan.block.compress_frame(plan.changes.flush_pieces()) {
                let full_changes = std::mem::replace(&mut plan.changes, PlannedChanges::new(changes));
                plan.full_transactions.push((full_changes, std::mem::take(&mut plan.block)));
            }
            self.plan = Some(plan);
            return None;
        }
        plan.planned_bytes += self.plan_slice(cx, &mut plan, remaining);
        let mut is_complete = plan.planned_bytes == changes.encoded.len();
        if is_complete && let Some(listed_ids) = &plan.listed_ids {
            let deletes = plan.deletes.get_or_insert_with(|| self.encode_unlisted_deletes(cx, listed_ids)).clone();
            let length = self.plan_slice(cx, &mut plan, &deletes);
            (plan.deletes, is_complete) = (Some(deletes.slice(length..)), length == deletes.len());
            let last_replacement = cx.replicas[cx.env.own_index].replica.history.get_deletes().get_last_replacement();
            let is_repeated =
                plan.changes.change_count == 0 && last_replacement >= self.get_min_stop_repeat_version(cx);
            if is_complete && !is_repeated && !std::mem::replace(&mut plan.has_marker, true) {
                plan.push_replacement_marker();
            }
        }
        if is_complete
            && plan.block.count_read_bytes() == 0
            && let Some(block) = changes.reuse_frames(plan.changes.flush_pieces())
        {
            plan.block = block;
        }
        if is_complete && plan.block.compress_frame(plan.changes.flush_pieces()) {
            if plan.repeated_versions.is_some() {
                self.continuity.record_repeat(cx.env.now);
            }
            return Some(plan);
        }
        self.plan = Some(plan);
        None
    }

    fn accept_plan(&mut self, cx: &mut Context<'_>, queued: QueuedWrite, mut plan: Plan) {
        let (start, writer) = (self.next_version, self.identity.writer);
        let marker = plan.separate_marker.take();
        plan.actor = queued.options.actor;
        let end = start + plan.count_changes() as u64 + u64::from(marker.is_some());
        let mut waiter = self.create_waiter(cx, queued);
        waiter.versions = writer.get_dots(start..end);
        if let Some((low, high)) = plan.repeated_versions {
            let is_pending = |PlannedTransaction { versions, .. }: &_| versions.start <= high && low < versions.end;
            if self.unapplied.iter().any(is_pending) {
                waiter.versions =
                    writer.get_dots(low.max(self.identity.start)..if start == end { high + 1 } else { end });
            }
        }
        if waiter.versions.start < waiter.versions.end {
            waiter.highest_version = waiter.highest_version.max(waiter.versions.end - 1);
        } else {
            // It repeats only committed rows, which a pending checkpoint does not change.
            waiter.log_write_count = 0;
        }
        let commit_time_ms = cx.env.get_unix_time_ms();
        self.queue_plan(cx, plan, commit_time_ms);
        if let Some(marker) = marker {
            self.queue_changes(cx, marker, Growth::default(), false, commit_time_ms);
        }
        self.waiters.push(waiter);
    }

    fn get_applied_size(&self, cx: &Context<'_>) -> Growth {
        let Charge { rows, host_bytes } = cx.replicas.get_owner_charge(cx.env.own_index);
        Growth {
            row_count: rows.row_count as isize,
            byte_count: rows.byte_count as isize,
            host_bytes: host_bytes as isize,
        }
    }

    /// A large transaction is applied in slices, so the applied size may already include a part of its growth.
    fn get_planned_size(&self, cx: &Context<'_>) -> Growth {
        if self.unapplied.is_empty() { self.get_applied_size(cx) } else { self.planned_size }
    }

    /// Returns whether `queued` meets its [`crate::WriteOptions::expected_state`], or can no longer be refused.
    fn has_expected_state(&self, cx: &Context<'_>, queued: &QueuedWrite) -> bool {
        queued.options.expected_state.filter(|_| !queued.is_admitted).is_none_or(|expected| {
            self.unapplied.is_empty() && cx.replicas[cx.env.own_index].replica.get_version_and_digest() == expected
        })
    }

    /// Applies [`crate::Config::max_route_removal`] and the other limits. A drained node has no route to protect.
    fn admit_write(&mut self, cx: &mut Context<'_>, plan: &Plan, queued: &mut QueuedWrite) -> Result<(), WriteError> {
        if !self.has_expected_state(cx, queued) {
            return Err(WriteError::StateChanged);
        }
        let is_exempt = plan.ended_route_count == 0
            || plan.invalid_change.is_some()
            || queued.is_admitted
            || queued.options.is_forced
            || cx.replicas[cx.env.own_index].replica.is_drained();
        let Some(limit) = cx.env.config.max_route_removal.filter(|_| !is_exempt) else {
            return self.admit_plan(cx, plan, queued.is_admitted);
        };
        let route_count = cx.replicas.get_own_table(cx.env).get_route_count(cx.env.own_index);
        self.route_removals.check_limit(cx.env.now, limit, plan.ended_route_count, route_count)?;
        self.admit_plan(cx, plan, false)?;
        queued.removal = self.route_removals.record_write(cx.env.now, limit, plan.ended_route_count, route_count);
        Ok(())
    }

    fn admit_plan(&mut self, cx: &mut Context<'_>, plan: &Plan, is_admitted: bool) -> Result<(), WriteError> {
        if let Some(error) = &plan.invalid_change {
            return Err(WriteError::Invalid(error.clone()));
        }
        if !is_within_limits(plan.changes.change_count, plan.changes.count_bytes()) {
            return Err(WriteError::TooLarge);
        }
        let added = plan.growth.to_charge();
        // A stop repeats a stopped row at most once for each writer, so that needs no limit either.
        if is_admitted || ((plan.is_stop || !plan.is_limited) && added == Charge::default()) {
            return Ok(());
        }
        let planned = self.get_planned_size(cx);
        let budget = cx.replicas.get_storage_budget(cx.env, cx.env.own_index).with_owner_usage(planned.to_charge());
        let (role, quota_budget) = if plan.has_limited_growth || added == Charge::default() {
            (Role::Owner, budget)
        } else {
            (Role::StoppingOwner, cx.replicas.reserve_unused_shares(cx.env, budget))
        };
        if let Some(excess) = cx.replicas.find_current_excess(quota_budget, role, added) {
            let Excess { budget, total, limit } = excess;
            if cx.replicas.can_hidden_rows_end(&excess, [cx.env.own_index]) {
                self.expire_hidden_rows(cx);
            } else if budget.starts_with("table") {
                cx.replicas.request_space(cx.env, Some(&excess));
            }
            if budget.starts_with("table") {
                cx.replicas.record_shortage(cx.env);
            }
            let subject = match budget {
                "owner rows" => "rows of this node",
                "owner bytes" => "row bytes of this node",
                "table rows" => "rows of the fleet",
                "table bytes" => "table bytes of the fleet",
                _ => "bytes in the route table's file system",
            };
            return Err(WriteError::OverQuota(format!(
                "the write would raise the {subject} to {total}; the limit is {limit}"
            )));
        }
        let reservation = if added.rows.row_count > MAX_ATOMIC_CHANGES {
            StorageBudget { capacity_bytes: cx.replicas.get_table().measure_capacity(), ..budget }
                .get_reservation(added.rows)
        } else {
            added.rows
        };
        let config = &cx.env.config;
        cx.replicas
            .check_capacity(reservation)
            .map_err(|error| WriteError::OverQuota(format!("the route table cannot grow: {error}")))?;
        if !plan.is_limited {
            return Ok(());
        }
        let rate = Rate { per_second: config.max_changes_per_second.into(), burst: config.max_burst_changes.into() };
        let admission = self.change_limiter.admit(cx.env.now, rate, plan.changes.change_count);
        admission.map_err(|retry_after| WriteError::RateLimited { retry_after })
    }

    /// Gives `changes` the next versions, and queues them for the log.
    pub(super) fn queue_changes(
        &mut self,
        cx: &mut Context<'_>,
        changes: ChangeSet,
        growth: Growth,
        is_urgent: bool,
        commit_time_ms: u64,
    ) {
        let mut plan = Plan {
            base: self.get_plan_base(cx),
            growth,
            is_limited: !is_urgent,
            unroutes_row: is_urgent,
            ..Plan::default()
        };
        changes.iter().for_each(|change| plan.push_change(&change, PendingRow::new(0, &change)));
        self.queue_plan(cx, plan, commit_time_ms);
    }

    fn queue_plan(&mut self, cx: &mut Context<'_>, plan: Plan, commit_time_ms: u64) {
        let Plan { full_transactions, changes, rows, block, growth, is_limited, replaces_route, has_health, .. } = plan;
        let unroutes_row = plan.unroutes_row || replaces_route;
        if rows.is_empty() {
            return;
        }
        let Growth { row_count, byte_count, host_bytes } = self.get_planned_size(cx);
        self.planned_size = Growth {
            row_count: row_count + growth.row_count,
            byte_count: byte_count + growth.byte_count,
            host_bytes: host_bytes + growth.host_bytes,
        };
        if rows.len() > self.pending_rows.len() {
            for (id_hash, earlier_row) in std::mem::replace(&mut self.pending_rows, rows) {
                self.pending_rows.entry(id_hash).or_insert(earlier_row);
            }
        } else {
            self.pending_rows.extend(rows);
        }
        let transactions = full_transactions.into_iter().chain([(changes, block)]);
        for (mut changes, block) in transactions.filter(|(changes, _)| changes.change_count > 0) {
            let (writer, first_version, change_count) =
                (self.identity.writer, self.next_version, changes.change_count as u32);
            let header = TransactionHeader {
                owner: cx.env.id,
                writer,
                first_version,
                change_count,
                commit_time_ms,
                replaces_route,
                actor: plan.actor,
            };
            self.next_version = header.get_versions().end;
            let pieces = changes.flush_pieces();
            let encoded = header.finish_encoding(pieces, block);
            self.verdicts.push_changes(pieces, self.next_version, has_health);
            self.unapplied.push(PlannedTransaction { versions: header.get_dots(), changes: pieces.clone() });
            self.log.push(encoded, header, changes.into_stream(), !is_limited, unroutes_row);
        }
        if unroutes_row {
            cx.replicas.get_table_writers_mut().stop_end = self.next_version;
        }
        self.record_assigned_versions(cx);
    }
}
