//! The watch thread: it encodes each change once and queues it for the watchers of its app.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak, mpsc};
use std::time::Instant;

use tokio::sync::oneshot;
use zroute_client::WatchEvent;
use zroute_proto::{CapturedChanges, CapturedRow, NodeId, OmittedApps, RowChange};
use zroute_table::Row;

use super::queue::{Chunk, Content, WatchQueue};
use super::replay::{Cursor, RESUME_TIMEOUT, ReplayBuffer};
use super::top::ChangeCounts;
use crate::agent::{
    FeedItem, FeedReceiver, Freshness, MAX_QUEUED_CHANGE_BYTES, OwnerView, ProtocolHandle, ProtocolStopped, RowPage,
    Subscription, TableFreshness,
};
use crate::api::json::{encode_event_line, encode_member_line, write_delete_line, write_upsert_line};
use crate::api::stream::{CHUNK_BYTES, MAX_CONCURRENT_STREAMS};

/// The key of the watchers without a filter. No app has this name.
const ALL_APPS: &str = "";
/// Beyond this many filters, those without a watcher are dropped at once.
const MAX_FILTERS: usize = 2 * MAX_CONCURRENT_STREAMS;

/// A watcher that subscribes.
pub(super) struct NewWatcher {
    pub(super) app: Option<String>,
    pub(super) queue: Weak<WatchQueue>,
    /// Where it asks to resume.
    pub(super) after: Option<Cursor>,
    /// Gets the position of the subscription, and whether the queue has the lines since `after`.
    pub(super) reply: oneshot::Sender<(Cursor, bool)>,
}

/// The watchers of one app, or of all. Its lines are encoded until [`RESUME_TIMEOUT`] after the last has left.
struct Filter {
    /// See [`Cursor::filter_id`].
    id: u64,
    queues: Vec<Weak<WatchQueue>>,
    last_watched_time: Instant,
    _subscription: Subscription,
}

fn lock_replay_buffer(buffer: &Mutex<ReplayBuffer>) -> MutexGuard<'_, ReplayBuffer> {
    buffer.lock().unwrap_or_else(PoisonError::into_inner)
}

/// A consumer of the feed. Dropping the consumer ends the subscription.
pub(super) enum Subscriber {
    Watcher(NewWatcher),
    Counter(Weak<Mutex<ChangeCounts>>),
}

/// How requests reach the watch thread.
pub(in crate::api) struct DispatcherHandle {
    new_subscribers: mpsc::Sender<Subscriber>,
    total_queued_bytes: Arc<AtomicUsize>,
    replay_buffer: Arc<Mutex<ReplayBuffer>>,
}

impl DispatcherHandle {
    pub(super) fn create_queue(&self) -> WatchQueue {
        WatchQueue::new(self.total_queued_bytes.clone())
    }

    pub(super) fn retain_snapshot(&self, snapshot_id: u64, sequences: HashMap<NodeId, u64>) {
        lock_replay_buffer(&self.replay_buffer).retain_snapshot(snapshot_id, sequences);
    }

    /// Adds `subscriber` to the feed. Also returns the regions and the freshness from which it receives changes.
    pub(super) async fn add_subscriber(
        &self,
        protocol: &ProtocolHandle,
        subscriber: Subscriber,
    ) -> Result<(Subscription, Vec<String>, Freshness), ProtocolStopped> {
        let new_subscribers = self.new_subscribers.clone();
        // The protocol thread does both steps, so subscribers have the order of their items in the feed.
        let subscribe = protocol.run_query(move |driver| {
            let app = if let Subscriber::Watcher(watcher) = &subscriber { watcher.app.clone() } else { None };
            let _ = new_subscribers.send(subscriber);
            driver.subscribe_to_changes(app.as_deref())
        });
        subscribe.await
    }
}

pub(crate) struct Dispatcher {
    new_subscribers: mpsc::Receiver<Subscriber>,
    filters: HashMap<String, Filter>,
    counters: Vec<Weak<Mutex<ChangeCounts>>>,
    total_queued_bytes: Arc<AtomicUsize>,
    replay_buffer: Arc<Mutex<ReplayBuffer>>,
    feed_bytes: Arc<AtomicUsize>,
    feed_sequence: u64,
    /// Lines of the current item that are not yet queued, by app.
    pending_text: HashMap<String, Vec<u8>>,
    /// The apps whose watchers have lines without a commit, or `None` for all.
    uncommitted_apps: Option<HashSet<String>>,
}

impl Dispatcher {
    pub(in crate::api) fn new() -> (Self, DispatcherHandle) {
        let ((sender, receiver), total_queued_bytes) = (mpsc::channel(), Arc::<AtomicUsize>::default());
        let dispatcher = Self {
            new_subscribers: receiver,
            filters: HashMap::new(),
            replay_buffer: Arc::default(),
            counters: Vec::new(),
            total_queued_bytes: total_queued_bytes.clone(),
            feed_bytes: Arc::default(),
            feed_sequence: 0,
            pending_text: HashMap::new(),
            uncommitted_apps: Some(HashSet::new()),
        };
        let replay_buffer = dispatcher.replay_buffer.clone();
        (dispatcher, DispatcherHandle { new_subscribers: sender, total_queued_bytes, replay_buffer })
    }

    /// Runs until the protocol thread ends.
    pub(crate) fn run(mut self, feed: FeedReceiver) -> anyhow::Result<()> {
        self.feed_bytes = feed.get_queued_bytes();
        while let Some((sequence, item)) = feed.receive_item() {
            self.feed_sequence = sequence;
            self.handle_item(item);
        }
        Ok(())
    }

    fn handle_item(&mut self, item: FeedItem) {
        match item {
            FeedItem::Subscribe(subscription) => {
                self.add_subscriber(self.new_subscribers.try_recv().expect("it was sent before its item"), subscription)
            }
            FeedItem::Rows(owner, changes) => self.dispatch_changes(&owner, &changes),
            FeedItem::Page(page, omitted_apps) => self.dispatch_page(&page, &omitted_apps),
            FeedItem::Member(owner) => self.broadcast_content(Some(owner.id), encode_member_line(&owner).into()),
            FeedItem::Regions(order) => {
                self.broadcast_content(None, encode_event_line(&WatchEvent::Regions { order }).into())
            }
            FeedItem::Freshness { previous, current } => {
                self.dispatch_freshness(previous.as_ref(), &current);
                self.drop_expired_state();
            }
            FeedItem::Heartbeat => {
                self.broadcast_content(None, Content::Heartbeat);
                self.drop_expired_state();
            }
            FeedItem::Commit(time) => self.dispatch_commit(time),
            FeedItem::Overflow => self.reset_filters(|_| true),
        }
    }

    fn drop_expired_state(&mut self) {
        let (now, is_over_limit) = (Instant::now(), self.filters.len() >= MAX_FILTERS);
        self.counters.retain(|counter| counter.strong_count() > 0);
        self.filters.retain(|_, filter| {
            if !filter.queues.is_empty() {
                filter.last_watched_time = now;
            }
            filter.queues.retain(|queue| queue.strong_count() > 0);
            !filter.queues.is_empty() || (!is_over_limit && now < filter.last_watched_time + RESUME_TIMEOUT)
        });
        let mut buffer = lock_replay_buffer(&self.replay_buffer);
        buffer.drop_entries(|_, _| self.filters.is_empty());
        buffer.drop_expired_entries();
    }

    fn add_subscriber(&mut self, subscriber: Subscriber, subscription: Subscription) {
        self.drop_expired_state();
        let NewWatcher { app, queue, after, reply } = match subscriber {
            Subscriber::Watcher(watcher) => watcher,
            Subscriber::Counter(counter) => return self.counters.push(counter),
        };
        let filter = self.filters.entry(app.unwrap_or(ALL_APPS.to_owned())).or_insert_with(|| Filter {
            id: rand::random(),
            queues: Vec::new(),
            last_watched_time: Instant::now(),
            _subscription: subscription,
        });
        let after = after.filter(|after| after.filter_id == filter.id && after.feed_sequence < self.feed_sequence);
        let chunks = after.and_then(|after| lock_replay_buffer(&self.replay_buffer).list_chunks(after));
        queue.upgrade().inspect(|queue| chunks.iter().flatten().for_each(|chunk| queue.push_chunk(chunk)));
        filter.queues.push(queue);
        let start = Cursor { filter_id: filter.id, feed_sequence: self.feed_sequence, snapshot_id: 0 };
        let _ = reply.send((start, chunks.is_some()));
    }

    fn dispatch_changes(&mut self, owner: &OwnerView, captured: &CapturedChanges) {
        self.reset_watchers(&captured.omitted_apps);
        for counter in self.counters.iter().filter_map(Weak::upgrade) {
            counter.lock().unwrap_or_else(PoisonError::into_inner).add_changes(&owner.node, captured);
        }
        for RowChange { id, previous_app, row } in &captured.changes {
            let write_delete = |text: &mut Vec<u8>| write_delete_line(text, &owner.node, id);
            if let Some(previous_app) = previous_app {
                if row.is_none() {
                    self.append_line(owner.id, ALL_APPS, write_delete);
                }
                if row.as_ref().is_none_or(|row| row.app != *previous_app) {
                    self.append_line(owner.id, previous_app, write_delete);
                }
            }
            // An unreadable owner's rows are sent as a page when it becomes readable.
            if let Some(&CapturedRow {
                ref app,
                address,
                state,
                weight,
                ref metadata,
                ref health,
                version,
                standing,
                dot,
            }) = row.as_ref()
                && owner.is_readable
            {
                self.append_upsert(
                    owner,
                    &Row {
                        id,
                        app,
                        address,
                        state,
                        weight,
                        metadata,
                        health,
                        version,
                        writer_id: dot.writer.0,
                        standing,
                        checksum: 0,
                    },
                );
            }
        }
        self.queue_pending_text(owner.id);
    }

    fn dispatch_freshness(&mut self, previous: Option<&TableFreshness>, current: &TableFreshness) {
        for (key, Filter { queues, .. }) in &self.filters {
            let app = Some(key.as_str()).filter(|app| *app != ALL_APPS);
            let freshness = current.select_app(app);
            if previous.is_none_or(|previous| previous.select_app(app) != freshness) {
                self.queue_content(None, None, Content::Freshness(freshness), queues);
                self.uncommitted_apps.iter_mut().for_each(|apps| _ = apps.insert(key.clone()));
            }
        }
    }

    fn dispatch_commit(&mut self, time: Instant) {
        match self.uncommitted_apps.replace(HashSet::new()) {
            Some(apps) => {
                let queues = apps.iter().filter_map(|app| self.filters.get(app)).flat_map(|filter| &filter.queues);
                self.queue_content(None, None, Content::Commit(time), queues);
            }
            None => self.queue_content(None, None, Content::Commit(time), self.iter_weak_queues()),
        }
    }

    fn dispatch_page(&mut self, page: &RowPage, omitted_apps: &OmittedApps) {
        self.reset_watchers(omitted_apps);
        page.iter_rows(0).for_each(|row| self.append_upsert(&page.owner, &row));
        self.queue_pending_text(page.owner.id);
    }

    /// Resets the watchers that would have received a row of `omitted_apps`. They subscribe again with new queues.
    fn reset_watchers(&mut self, omitted_apps: &OmittedApps) {
        if !omitted_apps.is_empty() {
            self.reset_filters(|app| app == ALL_APPS || omitted_apps.contains(app));
        }
    }

    /// Also ends the cursors of those filters.
    fn reset_filters(&mut self, is_selected: impl Fn(&str) -> bool) {
        let mut ended_ids = HashSet::new();
        for (_, filter) in self.filters.extract_if(|app, _| is_selected(app)) {
            ended_ids.insert(filter.id);
            filter.queues.iter().filter_map(Weak::upgrade).for_each(|queue| queue.mark_lagged());
        }
        let mut replay_buffer = lock_replay_buffer(&self.replay_buffer);
        replay_buffer.drop_filter_lines(&ended_ids);
        replay_buffer.drop_entries(|_, _| self.filters.is_empty());
    }

    fn append_upsert(&mut self, owner: &OwnerView, row: &Row<'_>) {
        for app in [ALL_APPS, row.app] {
            self.append_line(owner.id, app, |text| write_upsert_line(text, owner, row));
        }
    }

    fn append_line(&mut self, owner: NodeId, app: &str, write_line: impl Fn(&mut Vec<u8>)) {
        if !self.filters.contains_key(app) {
            return;
        }
        let (app, mut text) = self.pending_text.remove_entry(app).unwrap_or_else(|| (app.to_owned(), Vec::new()));
        write_line(&mut text);
        if text.len() >= CHUNK_BYTES {
            self.queue_text(owner, app, text);
        } else {
            self.pending_text.insert(app, text);
        }
    }

    fn queue_pending_text(&mut self, owner: NodeId) {
        for (app, text) in std::mem::take(&mut self.pending_text) {
            self.queue_text(owner, app, text);
        }
    }

    fn queue_text(&mut self, owner: NodeId, app: String, text: Vec<u8>) {
        let filter = &self.filters[&app];
        self.queue_content(Some(filter.id), Some(owner), text.into(), &filter.queues);
        if let Some(apps) = &mut self.uncommitted_apps {
            apps.insert(app);
        }
    }

    fn broadcast_content(&mut self, owner: Option<NodeId>, content: Content) {
        self.queue_content(None, owner, content, self.iter_weak_queues());
        self.uncommitted_apps = None;
    }

    /// `filter_id` is that of `queues`, unless they have several. Only lines are kept for a resumption.
    fn queue_content<'a>(
        &self,
        filter_id: Option<u64>,
        owner: Option<NodeId>,
        content: Content,
        queues: impl IntoIterator<Item = &'a Weak<WatchQueue>>,
    ) {
        let is_retained = matches!(content, Content::Lines(_)) && !self.filters.is_empty();
        let chunk = Arc::new(Chunk::new(self.feed_sequence, owner, content, &self.total_queued_bytes));
        queues.into_iter().filter_map(Weak::upgrade).for_each(|queue| queue.push_chunk(&chunk));
        if is_retained {
            lock_replay_buffer(&self.replay_buffer).retain_lines(filter_id, chunk);
        }
        self.enforce_total_limit();
    }

    /// Drops retained lines, and then resets the watchers that have been behind for longest, until all and the feed fit in the bound.
    fn enforce_total_limit(&self) {
        let is_over_limit = || {
            self.total_queued_bytes.load(Ordering::Relaxed) + self.feed_bytes.load(Ordering::Relaxed)
                > MAX_QUEUED_CHANGE_BYTES
        };
        if is_over_limit() {
            lock_replay_buffer(&self.replay_buffer).drop_entries(|_, _| is_over_limit());
            let queues = self.iter_queues().filter_map(|queue| Some((queue.get_backlog_start_time()?, queue)));
            let mut queues: Vec<_> = queues.collect();
            queues.sort_unstable_by_key(|(start_time, _)| *start_time);
            queues.into_iter().take_while(|_| is_over_limit()).for_each(|(_, queue)| queue.mark_lagged());
        }
    }

    fn iter_queues(&self) -> impl Iterator<Item = Arc<WatchQueue>> {
        self.iter_weak_queues().filter_map(Weak::upgrade)
    }

    fn iter_weak_queues(&self) -> impl Iterator<Item = &Weak<WatchQueue>> {
        self.filters.values().flat_map(|filter| &filter.queues)
    }
}
