//! What goes into the checkpoint, and when.
//!
//! A transaction or a snapshot is appended as it has arrived, once it is applied. After any other change, and while the
//! buffer is full, the owner is queued, and a page with its unsaved rows follows. Each file begins with a **rewrite** of
//! all owners beside those records, at whose end the earlier files are obsolete.

use std::collections::VecDeque;
use std::time::Duration;

use zroute_table::{OwnerIndex, RegionIndex};

use super::get_author;
use crate::checkpoint::{CheckpointWrite, Frame, FrameBuilder, Record, RowPage};
use crate::data::label::NodeId;
use crate::data::page::{PageReply, ReplyScope};
use crate::data::replica::Replica;
use crate::data::rope::Rope;
use crate::data::snapshot::Snapshot;
use crate::environment::Environment;
use crate::event::Event;
use crate::identity::dots::{DotRange, DotSet};
use crate::owner_map::OwnerMap;
use crate::rate_limiter::{Rate, RateLimiter};
use crate::replicas::apply::StagedTransaction;
use crate::replicas::{OwnerState, ReplicaStore};
use crate::timers::{NEVER, Time, Timer, millis};

/// Writes of less than [`FRAME_BYTES`]. A change waits for at most one interval, and on a quiet node not at all.
const WRITE_RATE: Rate = Rate { per_second: 1, burst: 32 };
/// The size from which a frame is written at once. A sync of the log can wait behind one write.
const FRAME_BYTES: usize = 256 << 10;
/// The buffer's size from which transactions only queue their owners, as while the disk stalls.
const MAX_BUFFERED_BYTES: usize = 4 << 20;
/// Each page blocks the protocol for its copy.
const MAX_PAGE_BYTES: usize = 512 << 10;
/// The work after which a slice ends, in copied rows.
const SLICE_ROWS: usize = 1000;
/// The pause after a slice for each row, which limits copying to 100,000 rows a second.
const ROW_INTERVAL: Duration = Duration::from_micros(10);
/// The work of a page besides its rows, and the scanned rows that count as a copied one.
const PAGE_BASE_ROWS: usize = 4;
const SCANNED_ROWS_PER_COPY: usize = 16;
/// The pause after a slice that has found only suspended copies.
const BLOCKED_RETRY_INTERVAL: Duration = millis(250);
const MIN_FAILURE_BACKOFF: Duration = millis(1000);
const MAX_FAILURE_BACKOFF: Duration = millis(60_000);
/// Only a rewrite drops the pages of a purged owner, so a file is rewritten this many times in a retention period.
const REWRITES_PER_RETENTION: u32 = 8;
/// A file is not rewritten within this time of its start, unless it has [`MAX_FILE_RATIO`] times the table's size.
const MIN_REWRITE_INTERVAL: Duration = millis(120_000);
const MAX_FILE_RATIO: usize = 3;
/// All nodes record the same changes, so their files outgrow the table together, as in a bulk write. Each then waits for its
/// own share of this time.
const MAX_REWRITE_JITTER_MS: u64 = 60_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DiskState {
    Idle,
    Writing,
    /// Nothing is recorded until a new file begins at this time.
    Failed(Time),
}

/// Why an owner is copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum CopyCause {
    Change,
    Rewrite,
}

/// An owner whose pages are being appended.
#[derive(Debug)]
struct OwnerCopy {
    index: OwnerIndex,
    id: NodeId,
    cause: CopyCause,
    /// The dots that the pages so far account for.
    covered: DotSet,
}

/// Returns whether the rows of `member` are not those of its dots, or have a part of a transaction.
fn is_between_states(member: &OwnerState) -> bool {
    member.is_sliced || member.replica.is_loading || member.unfinished_merge.is_some()
}

#[derive(Debug, Default)]
struct OwnerProgress {
    /// The dots that a replay of the records so far has seen.
    saved: DotSet,
    is_queued: bool,
}

/// The newest file.
#[derive(Debug, Default)]
struct FileProgress {
    is_created: bool,
    /// The owners that the rewrite has not reached. It is `None` once a write has completed the file.
    unwritten_owners: Option<VecDeque<(OwnerIndex, NodeId)>>,
    rewritten_bytes: usize,
    changed_bytes: usize,
    /// See [`CheckpointWrite::table_bytes`].
    table_bytes: usize,
    started_at: Time,
    /// When the file was first found larger than the table.
    exceeded_table_at: Option<Time>,
}

impl FileProgress {
    /// Returns whether the changes take longer to replay than the rewrite's pages.
    fn is_outgrown(&self, env: &Environment) -> bool {
        self.changed_bytes > self.rewritten_bytes.max(env.config.page_limits.max_page_bytes)
    }

    fn observe_table_size(&mut self, now: Time, table_bytes: usize) {
        let exceeds_table = self.rewritten_bytes + self.changed_bytes >= table_bytes;
        self.exceeded_table_at = exceeds_table.then(|| self.exceeded_table_at.unwrap_or(now));
    }

    /// Returns when the changes call for a rewrite. Unless the table is small, one is expensive: it gains nothing after
    /// a load of new rows, and at a high rate it waits for more changes.
    ///
    /// `table_bytes` exceeds the size of the file that it would write.
    fn get_outgrown_time(&self, env: &Environment, table_bytes: usize) -> Time {
        match (self.rewritten_bytes + self.changed_bytes) / table_bytes.max(1) {
            _ if !self.is_outgrown(env) => NEVER,
            _ if table_bytes <= MAX_PAGE_BYTES => env.now,
            0 => NEVER,
            1..MAX_FILE_RATIO => {
                let due_at = self.exceeded_table_at.unwrap_or(env.now).max(self.started_at + MIN_REWRITE_INTERVAL);
                due_at + millis(env.id.0 % MAX_REWRITE_JITTER_MS)
            }
            _ => env.now,
        }
    }
}

#[derive(Debug)]
pub(in crate::replicas) struct Recorder {
    frame: FrameBuilder,
    file: FileProgress,
    owners: OwnerMap<OwnerProgress>,
    changed_owners: VecDeque<(OwnerIndex, NodeId)>,
    copy: Option<OwnerCopy>,
    /// The copies whose owners are [between states](is_between_states). An owner has at most one copy.
    suspended_copies: Vec<OwnerCopy>,
    /// The two queues take turns.
    last_cause: CopyCause,
    next_slice_at: Time,
    disk: DiskState,
    write_limiter: RateLimiter,
    failure_backoff: Duration,
}

impl Recorder {
    fn new(owners: OwnerMap<OwnerProgress>) -> Self {
        Self {
            frame: FrameBuilder::default(),
            file: FileProgress::default(),
            owners,
            changed_owners: VecDeque::new(),
            copy: None,
            suspended_copies: Vec::new(),
            last_cause: CopyCause::Rewrite,
            next_slice_at: Time::ZERO,
            disk: DiskState::Idle,
            write_limiter: RateLimiter::default(),
            failure_backoff: MIN_FAILURE_BACKOFF,
        }
    }

    /// Schedules the write of a frame that has just begun or has become full. It had `previous_bytes`.
    #[inline]
    fn schedule_flush(&self, env: &mut Environment, previous_bytes: usize) {
        if previous_bytes == 0 || (previous_bytes < FRAME_BYTES && self.frame.count_bytes() >= FRAME_BYTES) {
            env.timers.schedule(Timer::Checkpoint, env.now);
        }
    }

    /// Appends `page`, and returns its size.
    fn push_page(&mut self, mut page: RowPage) -> usize {
        let entries = std::mem::take(&mut page.snapshot.entries);
        self.frame.push_record(&Record::Page(Box::new(page)), &entries)
    }

    fn record_transaction(&mut self, env: &mut Environment, member: &OwnerState, dots: DotRange, changes: &[u8]) {
        let buffered_bytes = self.frame.count_bytes();
        if buffered_bytes >= MAX_BUFFERED_BYTES || matches!(self.disk, DiskState::Failed(_)) {
            return self.queue_owner(member);
        }
        self.file.changed_bytes += self.frame.push_record(&Record::from_transaction(member.id, dots), changes);
        self.schedule_flush(env, buffered_bytes);
        // A replay skips a transaction whose writer it does not know.
        match self.owners.get_mut(member.index).filter(|owner| owner.saved.has_writer(dots.writer)) {
            Some(owner) => owner.saved.insert(dots),
            None => self.queue_owner(member),
        }
    }

    /// Appends a transaction whose slices have queued its owner, so that the owner's copy finds its dots saved.
    fn record_large_transaction(&mut self, env: &mut Environment, staged: &StagedTransaction, sealed: &Rope) {
        let dots = staged.header.get_dots();
        if self.frame.count_bytes().max(sealed.len()) < MAX_BUFFERED_BYTES
            && !matches!(self.disk, DiskState::Failed(_))
            && let Some(owner) = self.owners.get_mut(staged.index)
            && owner.saved.has_writer(dots.writer)
        {
            owner.saved.insert(dots);
            self.frame.push_large_transaction(sealed);
            self.file.changed_bytes += staged.staged_bytes;
            env.timers.schedule(Timer::Checkpoint, env.now);
        }
    }

    #[inline]
    pub(in crate::replicas) fn prefetch_owner(&self, index: OwnerIndex) {
        self.owners.prefetch(index);
    }

    /// Records that another owner's replica may have unsaved dots.
    pub(in crate::replicas) fn queue_owner(&mut self, member: &OwnerState) {
        let owner = self.owners.get_or_insert_default(member.index);
        if !owner.is_queued && !owner.saved.is_superset(member.replica.get_seen()) {
            owner.is_queued = true;
            self.changed_owners.push_back((member.index, member.id));
        }
    }

    /// Records that an owner's replica is empty, so that its next page depends on no earlier one.
    pub(in crate::replicas) fn forget_owner(&mut self, index: OwnerIndex) {
        *self.owners.get_or_insert_default(index) = OwnerProgress::default();
        self.copy.take_if(|copy| copy.index == index);
        self.take_suspended_copy(index);
    }

    fn take_suspended_copy(&mut self, index: OwnerIndex) -> Option<OwnerCopy> {
        let position = self.suspended_copies.iter().position(|copy| copy.index == index)?;
        Some(self.suspended_copies.remove(position))
    }

    fn iter_copies(&self) -> impl Iterator<Item = &OwnerCopy> {
        self.copy.iter().chain(&self.suspended_copies)
    }

    /// Returns when the next owner is to be copied.
    fn get_slice_time(&self) -> Time {
        let has_work = self.iter_copies().next().is_some() || self.count_queued_owners() > 0;
        let has_capacity = self.frame.count_bytes() < FRAME_BYTES && !matches!(self.disk, DiskState::Failed(_));
        if has_work && has_capacity { self.next_slice_at } else { NEVER }
    }

    fn count_queued_owners(&self) -> usize {
        self.changed_owners.len() + self.file.unwritten_owners.as_ref().map_or(0, VecDeque::len)
    }

    /// Starts the copy of the next queued owner. The suspended copy of that owner serves a change, and not a rewrite.
    fn start_next_copy(&mut self) -> Option<OwnerCopy> {
        let is_rewrite_next = self.last_cause == CopyCause::Change || self.changed_owners.is_empty();
        let unwritten = self.file.unwritten_owners.as_mut().filter(|_| is_rewrite_next).and_then(VecDeque::pop_front);
        self.last_cause = if unwritten.is_some() { CopyCause::Rewrite } else { CopyCause::Change };
        let (index, id) = unwritten.or_else(|| self.changed_owners.pop_front())?;
        let owner = self.owners.get_or_insert_default(index);
        match self.last_cause {
            CopyCause::Change => owner.is_queued = false,
            CopyCause::Rewrite => owner.saved = DotSet::default(),
        }
        let suspended =
            self.take_suspended_copy(index).filter(|copy| copy.id == id && self.last_cause == CopyCause::Change);
        suspended.or(Some(OwnerCopy { index, id, cause: self.last_cause, covered: DotSet::default() }))
    }

    /// Returns the copies that the rewrite waits for, once it has started all.
    fn iter_last_copies(&self) -> Option<impl Iterator<Item = &OwnerCopy>> {
        self.file.unwritten_owners.as_ref().filter(|owners| owners.is_empty())?;
        Some(self.iter_copies().filter(|copy| copy.cause == CopyCause::Rewrite))
    }

    fn is_rewrite_finished(&self) -> bool {
        self.iter_last_copies().is_some_and(|mut copies| copies.next().is_none())
    }

    fn take_write(&mut self, env: &Environment) -> CheckpointWrite {
        let (starts_file, completes_file) = (!self.file.is_created, self.is_rewrite_finished());
        self.file.unwritten_owners.take_if(|_| completes_file);
        (self.file.is_created, self.disk) = (true, DiskState::Writing);
        let (frame, table_bytes) = (self.frame.take_frame(), self.file.table_bytes);
        CheckpointWrite { starts_file, completes_file, author: get_author(env), frame, table_bytes }
    }

    /// Passes the frame to the driver if that is due. Returns when to try again.
    fn flush_frame(&mut self, env: &mut Environment) -> Time {
        let has_content = self.frame.count_bytes() > 0 || !self.file.is_created || self.is_rewrite_finished();
        if self.disk != DiskState::Idle || !has_content {
            return NEVER;
        }
        if self.frame.count_bytes() < FRAME_BYTES
            && let Err(delay) = self.write_limiter.admit(env.now, WRITE_RATE, 1)
        {
            return env.now + delay;
        }
        let write = self.take_write(env);
        env.counters.checkpoint_rewrites += u64::from(write.completes_file);
        env.events.push_back(Event::WriteCheckpoint(write));
        NEVER
    }
}

impl ReplicaStore {
    /// Returns whether the table lacks replicas that the checkpoint may have.
    pub(crate) fn needs_checkpoint(&self) -> bool {
        self.saved_state.needs_checkpoint
    }

    /// Restores `frames`, and records changes from now on.
    pub(crate) fn start_checkpoint(
        &mut self,
        env: &mut Environment,
        frames: impl Iterator<Item = Frame>,
        is_original_disk: bool,
    ) {
        let shutdown = self.restore_frames(env, frames);
        if is_original_disk && self.saved_state.previous_incarnation.is_none() {
            self.shown_dots = shutdown.map(Into::into).unwrap_or_default();
        }
        let mut owners = OwnerMap::default();
        for replica in self.detached.by_owner.values().map(|detached| &detached.replica) {
            owners.insert(replica.index, OwnerProgress { saved: replica.get_seen().clone(), is_queued: false });
        }
        let mut recorder = Box::new(Recorder::new(owners));
        self.begin_file(env, &mut recorder);
        self.checkpoint = Some(recorder);
        env.timers.schedule(Timer::Checkpoint, env.now);
    }

    /// Returns the member of `copy`, unless its owner is detached or gone.
    fn find_copied_member(&self, copy: &OwnerCopy) -> Option<&OwnerState> {
        self.members.get(copy.index).filter(|member| member.id == copy.id)
    }

    /// Returns when the next file begins.
    ///
    /// An unfinished rewrite is given up only for owners that wait for table space or for a peer. The earlier files then stay.
    fn get_rewrite_time(&self, env: &Environment, recorder: &Recorder) -> Time {
        let is_stalled = |member: &OwnerState| {
            member.replica.is_loading
                || member.unfinished_merge.is_some()
                || (member.is_sliced && self.is_awaiting_table_space(member.index))
        };
        let has_only_stalled_copies = || {
            !recorder.is_rewrite_finished()
                && (recorder.iter_last_copies())
                    .is_some_and(|mut copies| copies.all(|copy| self.find_copied_member(copy).is_some_and(is_stalled)))
        };
        let file = &recorder.file;
        match recorder.disk {
            DiskState::Failed(retry_at) => retry_at,
            _ if file.unwritten_owners.is_some() && !has_only_stalled_copies() => NEVER,
            _ => {
                let renewal_interval = env.config.retention / REWRITES_PER_RETENTION;
                let outgrown_time = file.get_outgrown_time(env, self.count_table_bytes());
                file.started_at.saturating_add(renewal_interval).min(outgrown_time)
            }
        }
    }

    fn count_table_bytes(&self) -> usize {
        self.store.table.get_live_bytes() + self.store.table.get_shared_bytes()
    }

    fn begin_file(&self, env: &Environment, recorder: &mut Recorder) {
        let members = self.iter().filter(|member| member.id != env.id).map(|member| &member.replica);
        let replicas = members.chain(self.detached.by_owner.values().map(|detached| &detached.replica));
        let unwritten_owners = Some(replicas.map(|replica| (replica.index, replica.owner)).collect());
        recorder.file = FileProgress {
            unwritten_owners,
            table_bytes: self.count_table_bytes(),
            started_at: env.now,
            ..FileProgress::default()
        };
        recorder.suspended_copies.iter_mut().for_each(|copy| copy.cause = CopyCause::Change);
        if matches!(recorder.disk, DiskState::Failed(_)) {
            recorder.disk = DiskState::Idle;
        }
    }

    /// Records applied `changes`. Unless they are a whole transaction, the owner's copy follows that. This node's own
    /// go to its history instead.
    pub(in crate::replicas) fn record_changes(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        dots: DotRange,
        changes: &[u8],
        is_whole: bool,
    ) {
        if index == env.own_index {
            return self
                .store
                .recorder
                .iter_mut()
                .for_each(|history| history.record_ineffective_changes(env.id, dots, changes));
        }
        match &mut self.checkpoint {
            Some(recorder) if is_whole => recorder.record_transaction(env, &self.members[index], dots, changes),
            Some(recorder) => recorder.queue_owner(&self.members[index]),
            None => {}
        }
    }

    /// Records a transaction whose last slice has been applied. A suspended copy of its owner gets a page, since the
    /// owner's next transaction may start before the next slice.
    pub(in crate::replicas) fn record_large_transaction(&mut self, env: &mut Environment, staged: &StagedTransaction) {
        let Some(mut recorder) = self.checkpoint.take_if(|_| staged.index != env.own_index) else { return };
        if let Some(sealed) = staged.changes.get_compressed_bytes() {
            recorder.record_large_transaction(env, staged, sealed);
        }
        let OwnerState { ref replica, region, ref unfinished_merge, .. } = self.members[staged.index];
        if recorder.frame.count_bytes() < MAX_BUFFERED_BYTES
            && !replica.is_loading
            && unfinished_merge.is_none()
            && let Some(copy) = recorder.take_suspended_copy(staged.index)
        {
            let (_, rest) = self.copy_page(env, &mut recorder, copy, replica, region);
            recorder.suspended_copies.extend(rest);
            env.timers.schedule(Timer::Checkpoint, env.now);
        }
        if recorder.suspended_copies.iter().any(|copy| copy.index == staged.index) {
            recorder.next_slice_at = env.now;
        }
        self.checkpoint = Some(recorder);
    }

    /// Records a merged `snapshot` as it has arrived, if a replay can apply it. A page would cost a scan of the owner.
    pub(in crate::replicas) fn record_snapshot(
        &mut self,
        env: &mut Environment,
        index: OwnerIndex,
        snapshot: &Snapshot,
    ) {
        let Some(mut recorder) = self.checkpoint.take_if(|_| index != env.own_index) else { return };
        let (member, buffered_bytes) = (&self.members[index], recorder.frame.count_bytes());
        let has_copy = recorder.iter_copies().any(|copy| copy.index == index);
        let saved = &mut recorder.owners.get_or_insert_default(index).saved;
        // A replay would drop the earlier pages of a copy.
        if !has_copy
            && buffered_bytes < MAX_BUFFERED_BYTES
            && !matches!(recorder.disk, DiskState::Failed(_))
            && snapshot.count_bytes() <= MAX_PAGE_BYTES
            && !saved.is_superset(&snapshot.seen)
            && snapshot.omits_only(saved, &DotSet::default())
        {
            saved.insert_all(&snapshot.seen);
            let page = self.create_page(&member.replica, member.region, snapshot.clone());
            recorder.file.changed_bytes += recorder.push_page(page);
            recorder.schedule_flush(env, buffered_bytes);
        }
        self.checkpoint = Some(recorder);
    }

    /// Returns the first and last page of a copy.
    fn create_page(&self, replica: &Replica, region: RegionIndex, snapshot: Snapshot) -> RowPage {
        let table = &self.store.table;
        RowPage {
            node: table.get_owner_name(replica.index).into(),
            region: table.iter_regions().find(|(index, _)| *index == region).map_or("", |(_, name)| name).into(),
            live_boot_id: replica.history.get_live_boot_id(),
            expires_at_ms: u64::MAX,
            is_first: true,
            is_last: true,
            snapshot,
        }
    }

    /// Returns when the next owner is to be copied, which any commit can change.
    pub(crate) fn get_checkpoint_slice_time(&self) -> Time {
        self.checkpoint.as_ref().map_or(NEVER, |recorder| recorder.get_slice_time())
    }

    /// Does the work that is due. Returns the next deadline.
    pub(crate) fn advance_checkpoint(&mut self, env: &mut Environment) -> Time {
        let Some(mut recorder) = self.checkpoint.take() else { return NEVER };
        recorder.file.observe_table_size(env.now, self.count_table_bytes());
        if self.get_rewrite_time(env, &recorder) <= env.now {
            self.begin_file(env, &mut recorder);
        }
        if recorder.get_slice_time() <= env.now {
            self.copy_slice(env, &mut recorder);
        }
        let deadline =
            recorder.flush_frame(env).min(recorder.get_slice_time()).min(self.get_rewrite_time(env, &recorder));
        self.checkpoint = Some(recorder);
        deadline
    }

    fn copy_slice(&self, env: &Environment, recorder: &mut Recorder) {
        // Copying a large table would delay the start that is loading it.
        if self.store.table.has_deferred_tries() && self.store.table.get_total_row_count() > SLICE_ROWS {
            recorder.next_slice_at = env.now + BLOCKED_RETRY_INTERVAL;
            return;
        }
        let (mut row_count, mut suspended_count) = (0, 0);
        while row_count + suspended_count < SLICE_ROWS
            && let Some(copy) = self.take_next_copy(recorder)
        {
            let (replica, region) = match self.find_copied_member(&copy) {
                Some(member) if is_between_states(member) => {
                    // A load can be undone, with the rows that have superseded those of the covered dots.
                    let covered = if member.replica.is_loading { DotSet::default() } else { copy.covered };
                    recorder.suspended_copies.push(OwnerCopy { covered, ..copy });
                    suspended_count += 1;
                    continue;
                }
                Some(member) => (&member.replica, member.region),
                None => {
                    let Some(detached) = self.detached.by_owner.get(&copy.id) else { continue };
                    (&detached.replica, detached.region)
                }
            };
            let (page_row_count, rest) = self.copy_page(env, recorder, copy, replica, region);
            (row_count, recorder.copy) = (row_count + page_row_count, rest);
        }
        let is_blocked = row_count == 0 && !recorder.suspended_copies.is_empty();
        recorder.next_slice_at =
            env.now + if is_blocked { BLOCKED_RETRY_INTERVAL } else { ROW_INTERVAL * row_count as u32 };
    }

    /// Returns the copy in progress, or else a suspended one that can continue, or else a new one.
    fn take_next_copy(&self, recorder: &mut Recorder) -> Option<OwnerCopy> {
        let can_continue = |copy: &mut OwnerCopy| !self.find_copied_member(copy).is_some_and(is_between_states);
        let copy = recorder.copy.take().or_else(|| recorder.suspended_copies.extract_if(.., can_continue).next());
        copy.or_else(|| recorder.start_next_copy())
    }

    /// Appends the next page of `copy`, unless `replica` is saved. Returns the work in rows, and the copy if it continues.
    fn copy_page(
        &self,
        env: &Environment,
        recorder: &mut Recorder,
        copy: OwnerCopy,
        replica: &Replica,
        region: RegionIndex,
    ) -> (usize, Option<OwnerCopy>) {
        let (table, saved) = (&self.store.table, &mut recorder.owners.get_or_insert_default(copy.index).saved);
        if saved.is_superset(replica.get_seen()) {
            return (0, None);
        }
        let (is_first, cause) = (copy.covered.is_empty(), copy.cause);
        let max_bytes = env.config.page_limits.max_page_bytes.min(MAX_PAGE_BYTES);
        let (snapshot, rest) =
            match replica.build_page(&self.store, saved, &saved.union(&copy.covered), max_bytes, ReplyScope::Changes) {
                PageReply::Page(page) => {
                    page.snapshot.history.records.iter().for_each(|record| saved.insert(record.get_dot()));
                    (page.snapshot, Some(OwnerCopy { covered: copy.covered.union(&page.covered), ..copy }))
                }
                PageReply::Last(snapshot) => {
                    saved.insert_all(&snapshot.seen);
                    (*snapshot, None)
                }
            };
        let row_count = snapshot.sent.count_dots() as usize;
        let page = self.create_page(replica, region, snapshot);
        let byte_count = recorder.push_page(RowPage { is_first, is_last: rest.is_none(), ..page });
        match cause {
            CopyCause::Change => recorder.file.changed_bytes += byte_count,
            CopyCause::Rewrite => recorder.file.rewritten_bytes += byte_count,
        }
        let scanned_count = if is_first || rest.is_none() { table.get_row_count(replica.index) } else { 0 };
        (PAGE_BASE_ROWS + row_count + scanned_count / SCANNED_ROWS_PER_COPY, rest)
    }

    /// Handles the end of a write. After a failure the file may be torn, so a later one repeats all owners.
    pub(crate) fn handle_checkpoint_result(&mut self, env: &mut Environment, is_written: bool) {
        let Some(recorder) = &mut self.checkpoint else { return };
        if is_written {
            recorder.disk = DiskState::Idle;
            if recorder.file.unwritten_owners.is_none() {
                recorder.failure_backoff = MIN_FAILURE_BACKOFF;
            }
        } else {
            recorder.disk = DiskState::Failed(env.now + recorder.failure_backoff);
            recorder.failure_backoff = MAX_FAILURE_BACKOFF.min(2 * recorder.failure_backoff);
            (recorder.frame, recorder.file, recorder.copy, recorder.suspended_copies) = Default::default();
            recorder.owners.iter_mut().for_each(|owner| owner.saved = DotSet::default());
        }
        env.timers.schedule(Timer::Checkpoint, env.now);
    }

    /// Handles the deletion of the newest file like a failed write. An outstanding write fails by itself.
    pub(crate) fn handle_checkpoint_loss(&mut self, env: &mut Environment) {
        if self.checkpoint.as_ref().is_some_and(|recorder| recorder.disk == DiskState::Idle) {
            self.handle_checkpoint_result(env, false);
        }
    }

    /// Returns the last write, which ends with the shutdown record.
    pub(crate) fn finish_checkpoint(&mut self, env: &Environment) -> Option<CheckpointWrite> {
        let mut recorder = self.checkpoint.take()?;
        recorder.frame.push_record(&Record::Shutdown(self.create_shutdown_record(env)), &[]);
        Some(recorder.take_write(env))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checkpoint::read_frames;
    use crate::fixture::{Fixture, START, create_transaction};
    use crate::state::Class;

    #[test]
    fn merged_snapshots_are_saved_without_a_copy_of_their_owner() {
        let [mut source, mut receiver, mut restored] = [(); 3].map(|()| Fixture::new());
        receiver.replicas.start_checkpoint(&mut receiver.env, std::iter::empty(), true);
        let [index, _] = [&mut source, &mut receiver].map(Fixture::add_peer);
        let Fixture { env, replicas, .. } = &mut receiver;
        replicas.mark_alive(env, index, START);
        replicas.advance_checkpoint(env);
        for offset in 0..3 {
            source.replicas.queue_transaction(&mut source.env, index, create_transaction(offset), Class::Live);
            while source.replicas.apply_next_live(&mut source.env) {}
            let (replica, seen) = (&source.replicas[index].replica, replicas[index].replica.get_seen());
            let snapshot = replica.build_snapshot(source.replicas.get_store(), seen);
            assert!(replicas.merge_valid_snapshot(env, index, &snapshot));
            assert_eq!(replicas.get_checkpoint_slice_time(), NEVER);
        }
        let last_write = replicas.finish_checkpoint(env);
        let get_write = |event| if let Event::WriteCheckpoint(write) = event { Some(write) } else { None };
        let file = Vec::from_iter(
            env.events.drain(..).filter_map(get_write).chain(last_write).flat_map(|write| write.encode()),
        );
        restored.replicas.start_checkpoint(&mut restored.env, read_frames([&file[..]].into_iter()), true);
        let (replica, expected) =
            (&restored.replicas.detached.by_owner[&replicas[index].id].replica, &replicas[index].replica);
        assert_eq!((replica.get_seen(), replica.digest), (expected.get_seen(), expected.digest));
        assert_ne!(replica.digest, 0);
    }

    /// K1003.
    #[test]
    fn rewrite_finishes_although_its_owner_is_sliced_at_every_other_slice() {
        let [mut receiver, mut restored] = [(); 2].map(|()| Fixture::new());
        let indexes = ["peer", "other"].map(|node| receiver.add_named_peer(node));
        let Fixture { env, replicas, .. } = &mut receiver;
        env.config.page_limits.max_page_bytes = 1000;
        for index in indexes {
            replicas.mark_alive(env, index, START);
            (0..3000)
                .for_each(|offset| replicas.queue_transaction(env, index, create_transaction(offset), Class::Live));
        }
        while replicas.apply_next_live(env) {}
        replicas.start_checkpoint(env, std::iter::empty(), true);
        let (mut file, mut is_complete) = (Vec::new(), false);
        for step in 0..100 {
            replicas.members[indexes[0]].is_sliced = step % 2 == 1;
            env.now += millis(1000);
            replicas.advance_checkpoint(env);
            while !is_complete && let Some(event) = env.events.pop_front() {
                let Event::WriteCheckpoint(write) = event else { continue };
                file.extend(write.encode());
                is_complete = write.completes_file;
                replicas.handle_checkpoint_result(env, true);
            }
        }
        assert!(is_complete);
        restored.replicas.start_checkpoint(&mut restored.env, read_frames([&file[..]].into_iter()), true);
        assert_eq!(restored.replicas.count_detached_rows(), 6000);
    }

    #[test]
    fn large_file_is_rewritten_only_once_it_exceeds_the_table() {
        let env = &Fixture::new().env;
        let get_time = |rewritten_mib: usize, changed_mib: usize| {
            let (rewritten_bytes, changed_bytes) = (rewritten_mib << 20, changed_mib << 20);
            FileProgress { rewritten_bytes, changed_bytes, started_at: env.now, ..FileProgress::default() }
                .get_outgrown_time(env, 50 << 20)
        };
        let times = [get_time(0, 40), get_time(40, 30), get_time(40, 50), get_time(40, 110)];
        let jitter = millis(env.id.0 % MAX_REWRITE_JITTER_MS);
        assert_eq!(times, [NEVER, NEVER, env.now + MIN_REWRITE_INTERVAL + jitter, env.now]);
    }

    /// K1071.
    #[test]
    fn nodes_whose_files_outgrow_the_table_together_rewrite_them_at_different_times() {
        let (env, table_bytes) = (&mut Fixture::new().env, 50 << 20);
        let mut file = FileProgress { changed_bytes: table_bytes, ..FileProgress::default() };
        let exceeded_at = 2 * MIN_REWRITE_INTERVAL;
        for now in [exceeded_at, exceeded_at + millis(30_000)] {
            file.observe_table_size(now, table_bytes);
            env.now = now;
        }
        // A rewrite of 400,000 rows takes 4 s.
        let mut counts_by_interval = [0; MAX_REWRITE_JITTER_MS as usize / 4000];
        for index in 0..3000 {
            env.id = NodeId::from_name(&format!("iad-{index}"));
            counts_by_interval[(file.get_outgrown_time(env, table_bytes) - exceeded_at).as_secs() as usize / 4] += 1;
        }
        assert!(counts_by_interval.iter().all(|count| *count < 300), "{counts_by_interval:?}");
    }
}
