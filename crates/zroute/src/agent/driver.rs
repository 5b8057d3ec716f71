//! The protocol thread: it connects the state machine to the transport, the clock and the other threads.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, bail};
use tokio::sync::{mpsc as async_mpsc, watch};
use zroute_proto::checkpoint::CheckpointWrite;
use zroute_proto::{
    CheckFailure, CheckUpdate, Contacts, DiskError, Event, LeaveError, Network, Node, NodeId, PropagationReport,
    SurveyReport, Time, UnknownVersion, WaitId, WaitRequest, WriteError, WriteId, WriteRequest,
};
use zroute_sys::VmGeneration;
use zroute_table::{STALE_TIMEOUT, read_boot_clock};
use zroute_transport::{CloseReason, ClusterKeys, Transport, TransportEvent};

use super::feed::Feed;
use super::followers::Publisher;
use super::handle::{CommandQueues, MAX_QUEUED_COMMANDS};
use super::log_thread::LogRequest;
use super::member_log::MemberLog;
use super::page_cache::PageCache;
use super::peer_errors::PeerErrors;
use super::route_counts::RouteCountLog;
use super::table_shrinking::TableShrinking;
use super::trace::Trace;
use super::vm_generation::{draw_system_seed, open_vm_generation};
use super::watchdog::Heartbeat;
use super::{Agent, get_unix_time};

/// The interval of the freshness renewal.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
/// The renewal waits this long for a wake-up that has another cause.
const RENEWAL_SLACK: Duration = Duration::from_millis(50);
/// The time after a failure to restore a deleted table file until the next attempt, which copies the table.
const RESTORE_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// The interval in which other owners' changes may fill the history once.
const HISTORY_BUDGET_INTERVAL: Duration = Duration::from_secs(1);
/// No further query starts in an iteration after this time.
const QUERY_SLICE: Duration = Duration::from_micros(250);
/// A stopping agent keeps flooding for this long, so that the writes that it has just acknowledged reach a peer.
const STOP_DELAY: Duration = Duration::from_millis(50);

pub(crate) type WriteCallback = Box<dyn FnOnce(Result<u64, WriteError>) + Send>;
pub(crate) type WaitCallback = Box<dyn FnOnce(Arc<PropagationReport>) + Send>;

/// Where the protocol thread sends its outputs. No send blocks.
pub(super) struct DriverOutputs {
    pub(super) log_writes: mpsc::Sender<LogRequest>,
    pub(super) checkpoint_writes: mpsc::Sender<CheckpointWrite>,
    pub(super) contacts: watch::Sender<Option<Contacts>>,
    pub(super) trace: Option<Arc<Trace>>,
    pub(super) feed: Feed,
    pub(super) check_updates: async_mpsc::UnboundedSender<Vec<CheckUpdate>>,
}

/// The state of the protocol thread. Commands and queries get it between two steps of the state machine.
pub(crate) struct Driver {
    pub(super) agent: Arc<Agent>,
    pub(super) node: Node,
    pub(super) transport: Transport,
    pub(super) outputs: DriverOutputs,
    pub(super) followers: Option<Publisher>,
    pub(super) key_fingerprints: Vec<String>,
    pub(super) peer_errors: PeerErrors,
    pub(super) page_cache: PageCache,
    /// The start of the log write that is outstanding.
    pub(super) log_write_time: Option<Time>,
    /// The log held all committed rows durably when it was last written or checked.
    pub(super) has_durable_log: bool,
    /// The versions and callbacks of repeated writes that wait for such a log. The API's permits bound these.
    deferred_replies: Vec<(u64, WriteCallback)>,
    /// The highest id of a client's write that was submitted before the last log write began, and before the last
    /// successful one.
    logged_write_ids: (u64, u64),
    /// The id of the current survey and where its answers go.
    pub(super) survey: Option<(u64, async_mpsc::Sender<(NodeId, SurveyReport)>)>,
    member_log: MemberLog,
    route_count_log: RouteCountLog,
    table_shrinking: TableShrinking,
    vm_generation: Option<VmGeneration>,
    pending_writes: HashMap<WriteId, WriteCallback>,
    next_write_id: u64,
    pending_waits: HashMap<WaitId, WaitCallback>,
    next_wait_id: u64,
    /// The time of the last [`Node::advance`]. Freshness counts from it, since the process may have been paused since.
    pub(super) advance_time: Time,
    next_renewal_time: Time,
    /// The value of [`Node::get_table_expiry`] at the last renewal.
    renewed_expiry: Time,
    next_restore_time: Time,
    next_history_budget_time: Time,
    stop_time: Option<Time>,
}

impl Driver {
    pub(super) fn new(
        agent: Arc<Agent>,
        node: Node,
        transport: Transport,
        keys: &ClusterKeys,
        outputs: DriverOutputs,
    ) -> Self {
        let mut driver = Self {
            agent,
            node,
            transport,
            outputs,
            followers: None,
            key_fingerprints: Vec::new(),
            peer_errors: PeerErrors::default(),
            page_cache: PageCache::default(),
            log_write_time: None,
            has_durable_log: false,
            deferred_replies: Vec::new(),
            logged_write_ids: (0, 0),
            survey: None,
            member_log: MemberLog::default(),
            route_count_log: RouteCountLog::default(),
            table_shrinking: TableShrinking::default(),
            vm_generation: open_vm_generation(),
            pending_writes: HashMap::new(),
            next_write_id: 0,
            pending_waits: HashMap::new(),
            next_wait_id: 0,
            advance_time: Time::ZERO,
            next_renewal_time: Time::ZERO,
            renewed_expiry: Time::MAX,
            next_restore_time: Time::ZERO,
            next_history_budget_time: Time::MAX,
            stop_time: None,
        };
        driver.describe_keys(keys);
        driver
    }

    /// Runs until [`Self::begin_stop`] or a fatal error.
    pub(super) fn run(mut self, mut queues: CommandQueues, heartbeat: &Heartbeat) -> anyhow::Result<()> {
        heartbeat.register_thread();
        while self.stop_time.is_none_or(|stop_time| self.get_time() < stop_time) {
            heartbeat.record_iteration();
            for _ in 0..MAX_QUEUED_COMMANDS {
                let Ok(command) = queues.commands.try_recv() else { break };
                command(&mut self);
            }
            self.advance_time = self.get_time();
            if let Some(device) = &self.vm_generation
                && self.node.observe_vm_generation(self.advance_time, device.read_generation(), draw_system_seed)
            {
                self.transport.renew_id();
            }
            let deadline = self.node.advance(self.advance_time, &mut self.transport);
            self.transport.flush();
            // Queries come after the events, so that a page of rows and its position in the feed agree.
            self.handle_events()?;
            self.send_check_updates()?;
            self.renew_freshness();
            self.answer_pings();
            let deadline = deadline.min(self.table_shrinking.advance(self.advance_time, self.node.table_mut()));
            let has_more_work =
                self.run_queries(&mut queues)? || !queues.commands.is_empty() || self.has_pending_pages();
            let deadline =
                deadline.min(self.next_renewal_time + RENEWAL_SLACK).min(self.stop_time.unwrap_or(Time::MAX));
            let timeout = self.agent.own_history.send_overdue_replies().min(deadline.saturating_sub(self.get_time()));
            self.poll_transport(if has_more_work { Duration::ZERO } else { timeout })?;
        }
        if let Some(write) = self.node.finish_checkpoint() {
            let _ = self.outputs.checkpoint_writes.send(write);
        }
        Ok(())
    }

    pub(super) fn get_time(&self) -> Time {
        read_boot_clock() - self.agent.start_time
    }

    fn poll_transport(&mut self, timeout: Duration) -> anyhow::Result<()> {
        let Self { agent, node, transport, peer_errors, .. } = self;
        let mut handle_event = |event: TransportEvent<'_>| {
            let now = read_boot_clock() - agent.start_time;
            match event {
                TransportEvent::Connected(connection) => node.handle_connected(now, connection),
                TransportEvent::Datagram(connection, datagram) => node.handle_datagram(now, connection, datagram),
                TransportEvent::Message(connection, channel, message) => {
                    node.handle_message(now, connection, channel, message);
                }
                TransportEvent::Closed { connection, address, reason } => {
                    peer_errors.record_close(now, address, reason);
                    if reason == CloseReason::VersionMismatch {
                        node.record_incompatible_peer(now, address);
                    }
                    if reason == CloseReason::TooLarge {
                        agent.quarantine.record_rejection(
                            reason.as_str(),
                            &address.to_string(),
                            &reason.to_string(),
                            b"",
                        );
                    }
                    node.handle_closed(now, connection);
                }
            }
        };
        transport.poll(timeout, &mut handle_event).context("the gossip socket failed")?;
        if self.transport.has_unread_input() {
            self.node.record_unread_input();
        }
        Ok(())
    }

    /// Returns whether any query ran. One may have moved the state machine's deadline, and more may be queued.
    fn run_queries(&mut self, queues: &mut CommandQueues) -> anyhow::Result<bool> {
        let mut slice_end = None;
        while slice_end.is_none_or(|end| self.get_time() < end)
            && let Ok(query) = queues.queries.try_recv()
        {
            slice_end.get_or_insert_with(|| self.get_time() + QUERY_SLICE);
            query(self);
            self.handle_events()?;
        }
        Ok(slice_end.is_some())
    }

    fn renew_freshness(&mut self) {
        let now = self.get_time();
        let (is_due, is_fresh) = (now >= self.next_renewal_time, self.agent.is_published() && self.node.is_fresh());
        if is_fresh && (is_due || self.node.get_table_expiry() != self.renewed_expiry) {
            self.write_renewal();
        }
        if !is_due {
            return;
        }
        self.next_renewal_time = now + RENEWAL_INTERVAL;
        if !is_fresh && !self.agent.table.is_fresh() {
            // The clock of earlier readers omits a suspension.
            self.node.table_mut().expire_freshness();
        }
        self.node.mark_overdue_members(self.next_renewal_time);
        self.publish_owner_flags();
        self.maintain_feed();
        self.publish_commit();
        if self.agent.is_published() {
            self.member_log.log_changes(now, &self.node, self.agent.get_node_name());
            self.route_count_log.log_sudden_fall(now, &mut self.node);
        }
        if now >= self.next_history_budget_time {
            self.next_history_budget_time = now + HISTORY_BUDGET_INTERVAL;
            self.renew_history_budget();
        }
        if now >= self.next_restore_time {
            self.restore_table_path(now);
        }
    }

    fn restore_table_path(&mut self, now: Time) {
        let path = &self.agent.constant_status.table_path;
        let result = self.node.table_mut().restore_path();
        match result {
            Ok(false) => {}
            Ok(true) => tracing::warn!(?path, "recreated the deleted table file"),
            Err(_) => self.next_restore_time = now + RESTORE_RETRY_INTERVAL,
        }
        let describe =
            |error| format!("cannot recreate the deleted table file {path:?}, so no new reader can open it: {error}");
        self.agent.set_warning("table-path", result.err().map(describe));
    }

    /// Returns how long before `advance_time` a renewal must be dated, so that it does not outlast a missing stop's deadline.
    fn get_renewal_age(&self) -> Duration {
        (self.advance_time + STALE_TIMEOUT).saturating_sub(self.node.get_table_expiry())
    }

    fn write_renewal(&mut self) {
        let time = (self.agent.start_time + self.advance_time).saturating_sub(self.get_renewal_age());
        self.node.table_mut().renew_freshness_from(time);
        self.renewed_expiry = self.node.get_table_expiry();
    }

    fn handle_events(&mut self) -> anyhow::Result<()> {
        self.save_own_history();
        let mut changed_members = Vec::new();
        // All transactions of these events are visible already.
        let visibility_time = LazyCell::new(get_unix_time);
        let mut is_first_event = true;
        while let Some(event) = self.node.poll_event() {
            if std::mem::take(&mut is_first_event) {
                self.publish_incompleteness();
            }
            if let Some(followers) = &mut self.followers {
                followers.record_event(&self.node, &event);
            }
            match event {
                Event::WriteLog { replace, content } => {
                    (self.log_write_time, self.logged_write_ids.0) = (Some(self.get_time()), self.next_write_id);
                    self.outputs
                        .log_writes
                        .send(LogRequest::Write { replace, content })
                        .ok()
                        .context("the log thread has ended")?;
                }
                Event::WriteCheckpoint(write) => {
                    self.outputs.checkpoint_writes.send(write).ok().context("the checkpoint thread has ended")?;
                }
                Event::WriteDone { id, result } => self.answer_write(id, result)?,
                Event::WritesStalled => self.agent.stalled_writes.notify_waiters(),
                Event::WaitDone { id, report } => {
                    if let Some(report_result) = self.pending_waits.remove(&id) {
                        report_result(report);
                    }
                }
                Event::SaveContacts(contacts) => drop(self.outputs.contacts.send(Some(contacts))),
                Event::Published => self.publish_table()?,
                Event::Ready => self.report_readiness(),
                Event::Fenced(message) => bail!(message),
                Event::Left { is_confirmed } => _ = self.agent.leave_outcome.send_replace(Some(is_confirmed)),
                Event::Rejected(rejection) => {
                    let (reason, quarantine) = (rejection.reason.as_str(), &self.agent.quarantine);
                    quarantine.record_rejection(reason, &rejection.source, &rejection.detail, &rejection.sample);
                }
                Event::Applied { owner, first_version, last_version } => {
                    if let Some(trace) = &self.outputs.trace {
                        trace.record_versions(owner, first_version, last_version, *visibility_time);
                    }
                }
                Event::RowsChanged { owner, changes } => self.publish_changes(owner, changes),
                Event::MemberChanged { id, .. } => changed_members.push(id),
                Event::RegionOrderChanged => self.publish_region_order(),
                Event::SurveyAnswer { survey, node, report } => {
                    if let Some((_, answers)) = self.survey.as_ref().filter(|(id, _)| *id == survey) {
                        let _ = answers.try_send((node, report));
                    }
                }
            }
        }
        if !changed_members.is_empty() {
            self.publish_owners(changed_members);
        }
        self.publish_to_followers();
        self.publish_pages();
        self.publish_commit();
        Ok(())
    }

    fn publish_table(&mut self) -> anyhow::Result<()> {
        if self.node.is_fresh() {
            self.write_renewal();
        }
        self.node
            .table_mut()
            .publish()
            .with_context(|| format!("cannot publish table-path {:?}", self.agent.constant_status.table_path))?;
        self.next_history_budget_time = Time::ZERO;
        self.renew_history_budget();
        self.agent.frontends.mark_published();
        self.agent.is_published.store(true, Ordering::Release);
        if !self.node.is_fresh() {
            tracing::info!("accepting writes, and serving lookups as stale");
        }
        Ok(())
    }

    fn report_readiness(&mut self) {
        let (is_fresh, row_count) = (self.node.is_fresh(), self.node.table().get_total_row_count());
        if is_fresh {
            self.write_renewal();
        }
        tracing::info!(row_count, is_fresh, startup_ms = self.get_time().as_millis() as u64, "ready");
    }

    pub(crate) fn submit_write(&mut self, request: impl Into<WriteRequest>, report_result: WriteCallback) {
        self.next_write_id += 1;
        self.pending_writes.insert(WriteId(self.next_write_id), report_result);
        self.node.submit_write(self.get_time(), WriteId(self.next_write_id), request);
    }

    pub(super) fn has_pending_writes(&self) -> bool {
        !self.pending_writes.is_empty()
    }

    pub(crate) fn start_wait(
        &mut self,
        request: WaitRequest,
        report_result: WaitCallback,
    ) -> Result<WaitId, UnknownVersion> {
        self.next_wait_id += 1;
        self.node.start_wait(self.get_time(), WaitId(self.next_wait_id), request)?;
        self.pending_waits.insert(WaitId(self.next_wait_id), report_result);
        Ok(WaitId(self.next_wait_id))
    }

    pub(crate) fn cancel_wait(&mut self, id: WaitId) {
        self.pending_waits.remove(&id);
        self.node.cancel_wait(id);
    }

    /// Begins a leave. `report_result` gets the outcome of its deletes, unless this fails.
    pub(crate) fn start_leave(&mut self, report_result: WriteCallback) -> Result<(), LeaveError> {
        self.next_write_id += 1;
        self.node.start_leave(self.get_time(), WriteId(self.next_write_id))?;
        self.pending_writes.insert(WriteId(self.next_write_id), report_result);
        tracing::info!("leaving the fleet");
        Ok(())
    }

    pub(super) fn handle_log_result(&mut self, result: Result<(), DiskError>, is_durable: bool) {
        (self.log_write_time, self.has_durable_log) = (None, is_durable);
        if result.is_ok() {
            self.logged_write_ids.1 = self.logged_write_ids.0;
        }
        if is_durable || result.is_err() {
            for (version, report_result) in self.deferred_replies.drain(..) {
                let result = result.clone().map(|()| version).map_err(WriteError::Disk);
                self.agent.own_history.send_after_write(|| report_result(result));
            }
        }
        self.node.handle_log_result(self.get_time(), result);
    }

    /// Handles a log that another program has deleted or changed.
    pub(super) fn handle_log_loss(&mut self) {
        self.has_durable_log = false;
        self.node.require_log_rewrite();
    }

    /// Answers a write. One that only repeats rows has caused no log write, so the log thread first checks the file,
    /// unless it is writing: that may stall, and checks the file too. A log that lacks the rows is first rewritten.
    fn answer_write(&mut self, id: WriteId, result: Result<u64, WriteError>) -> anyhow::Result<()> {
        let Some(report_result) = self.pending_writes.remove(&id) else { return Ok(()) };
        let is_checked = id.0 <= self.logged_write_ids.1 || self.log_write_time.is_some();
        match result {
            Ok(version) if !self.has_durable_log => {
                self.deferred_replies.push((version, report_result));
                if self.log_write_time.is_none() {
                    self.node.require_log_rewrite();
                }
            }
            Ok(version) if !is_checked => {
                let request = LogRequest::Acknowledge { version, report_result };
                self.outputs.log_writes.send(request).ok().context("the log thread has ended")?;
            }
            result => self.agent.own_history.send_after_write(|| report_result(result)),
        }
        Ok(())
    }

    fn send_check_updates(&mut self) -> anyhow::Result<()> {
        let updates = self.node.take_check_updates();
        if !updates.is_empty() {
            self.outputs.check_updates.send(updates).ok().context("the health thread has ended")?;
        }
        Ok(())
    }

    pub(crate) fn handle_check_start(&mut self, id: &str, generation: u64) {
        self.node.handle_check_start(self.get_time(), id, generation);
    }

    pub(crate) fn handle_check_preemption(&mut self, id: &str, generation: u64) {
        self.node.handle_check_preemption(self.get_time(), id, generation);
    }

    pub(crate) fn handle_check_result(&mut self, id: &str, generation: u64, failure: Option<CheckFailure>) {
        self.node.handle_check_result(self.get_time(), id, generation, failure);
    }

    pub(crate) fn set_keys(&mut self, keys: ClusterKeys) {
        self.describe_keys(&keys);
        self.transport.set_keys(keys);
        tracing::info!(fingerprints = self.key_fingerprints.join(","), "loaded new cluster keys");
    }

    /// Updates what the status and surveys report about the loaded keys.
    fn describe_keys(&mut self, keys: &ClusterKeys) {
        self.key_fingerprints = compute_fingerprints(keys);
        let version = &self.agent.constant_status.agent_version;
        self.node.set_description(format!("{version}, keys {}", self.key_fingerprints.join(" ")));
    }

    pub(super) fn begin_stop(&mut self) {
        self.stop_time = Some(self.get_time() + STOP_DELAY);
    }
}

/// A fingerprint is the first 8 hexadecimal digits of the SHA-256 digest of a key's 64 digits.
fn compute_fingerprints(keys: &ClusterKeys) -> Vec<String> {
    let digests =
        keys.as_slice().iter().map(|key| ring::digest::digest(&ring::digest::SHA256, key.encode_secret().as_bytes()));
    digests.map(|digest| hex::encode(&digest.as_ref()[..4])).collect()
}
