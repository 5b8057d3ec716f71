//! The watch thread: it encodes each change once and queues it for the watchers of its app.

use std::collections::HashMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, PoisonError, Weak};

use zroute_client::WatchEvent;
use zroute_proto::{CapturedRow, NodeId, RowChange};
use zroute_table::Row;

use super::ChangeCounts;
use super::queue::{Chunk, WatchQueue};
use crate::agent::{Agent, FeedItem, FeedReceiver, Freshness, OwnerView, RowPage, Subscriber};
use crate::api::json::{encode_event_line, encode_member_line, write_delete_line, write_upsert_line};
use crate::api::stream::CHUNK_BYTES;

/// Above this total for all watchers, those that have been behind for longest are reset.
const MAX_TOTAL_QUEUED_BYTES: usize = 64 << 20;
/// The key of the watchers without a filter. No app has this name.
const ALL_APPS: &str = "";

#[derive(Default)]
struct Dispatcher {
    watchers_by_app: HashMap<String, Vec<Weak<WatchQueue>>>,
    counters: Vec<Weak<Mutex<ChangeCounts>>>,
    total_queued_bytes: Arc<AtomicUsize>,
    feed_sequence: u64,
    /// Lines of the current item that are not yet queued, by app.
    pending_text: HashMap<String, Vec<u8>>,
}

/// Runs until the protocol thread ends.
pub(crate) fn run_dispatcher(agent: &Agent, feed: FeedReceiver) -> anyhow::Result<()> {
    let mut dispatcher =
        Dispatcher { total_queued_bytes: agent.api.queued_watch_bytes.clone(), ..Dispatcher::default() };
    while let Some((sequence, item)) = feed.receive_item() {
        dispatcher.feed_sequence = sequence;
        dispatcher.handle_item(item);
    }
    Ok(())
}

impl Dispatcher {
    fn handle_item(&mut self, item: FeedItem) {
        match item {
            FeedItem::Subscribe(subscriber) => self.add_subscriber(subscriber),
            FeedItem::Rows(owner, changes) => self.dispatch_changes(&owner, &changes),
            FeedItem::Page(page) => self.dispatch_page(&page),
            FeedItem::Member(owner) => self.broadcast_line(Some(owner.id), &encode_member_line(&owner)),
            FeedItem::Regions(order) => self.broadcast_line(None, &encode_event_line(&WatchEvent::Regions { order })),
            FeedItem::Freshness(Freshness { stale, incomplete }) => {
                self.broadcast_line(None, &encode_event_line(&WatchEvent::Freshness { stale, incomplete }));
            }
            FeedItem::Heartbeat => self.broadcast_line(None, &encode_event_line(&WatchEvent::Heartbeat)),
            FeedItem::Overflow => self.iter_queues().for_each(|queue| queue.mark_lagged()),
        }
    }

    fn add_subscriber(&mut self, subscriber: Subscriber) {
        self.counters.retain(|counter| counter.strong_count() > 0);
        self.watchers_by_app.retain(|_, queues| {
            queues.retain(|queue| queue.strong_count() > 0);
            !queues.is_empty()
        });
        match subscriber {
            Subscriber::Watcher { app, queue } => {
                self.watchers_by_app.entry(app.unwrap_or(ALL_APPS.to_owned())).or_default().push(queue);
            }
            Subscriber::Counter(counter) => self.counters.push(counter),
        }
    }

    fn dispatch_changes(&mut self, owner: &OwnerView, changes: &[RowChange]) {
        for counter in self.counters.iter().filter_map(Weak::upgrade) {
            counter.lock().unwrap_or_else(PoisonError::into_inner).add_changes(&owner.node, changes);
        }
        for RowChange { id, previous_app, row } in changes {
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
            if let Some(&CapturedRow { ref app, address, state, weight, ref metadata, ref health, version }) =
                row.as_ref()
                && owner.is_readable
            {
                self.append_upsert(
                    owner,
                    &Row { id, app, address, state, weight, metadata, health, version, checksum: 0 },
                );
            }
        }
        self.queue_pending_text(owner.id);
    }

    fn dispatch_page(&mut self, page: &RowPage) {
        page.iter_rows(0).for_each(|row| self.append_upsert(&page.owner, &row));
        self.queue_pending_text(page.owner.id);
    }

    fn append_upsert(&mut self, owner: &OwnerView, row: &Row<'_>) {
        for app in [ALL_APPS, row.app] {
            self.append_line(owner.id, app, |text| write_upsert_line(text, owner, row));
        }
    }

    fn append_line(&mut self, owner: NodeId, app: &str, write_line: impl Fn(&mut Vec<u8>)) {
        if !self.watchers_by_app.get(app).is_some_and(|queues| queues.iter().any(|queue| queue.strong_count() > 0)) {
            return;
        }
        let (app, mut text) = self.pending_text.remove_entry(app).unwrap_or_else(|| (app.to_owned(), Vec::new()));
        write_line(&mut text);
        if text.len() >= CHUNK_BYTES {
            self.queue_text(Some(owner), &text, &self.watchers_by_app[&app]);
        } else {
            self.pending_text.insert(app, text);
        }
    }

    fn queue_pending_text(&mut self, owner: NodeId) {
        for (app, text) in std::mem::take(&mut self.pending_text) {
            self.queue_text(Some(owner), &text, &self.watchers_by_app[&app]);
        }
    }

    fn broadcast_line(&self, owner: Option<NodeId>, line: &[u8]) {
        self.queue_text(owner, line, self.watchers_by_app.values().flatten());
    }

    fn queue_text<'a>(
        &self,
        owner: Option<NodeId>,
        text: &[u8],
        queues: impl IntoIterator<Item = &'a Weak<WatchQueue>>,
    ) {
        let chunk = Arc::new(Chunk::new(self.feed_sequence, owner, text, &self.total_queued_bytes));
        queues.into_iter().filter_map(Weak::upgrade).for_each(|queue| queue.push_chunk(&chunk));
        self.enforce_total_limit();
    }

    fn enforce_total_limit(&self) {
        let is_over_limit = || self.total_queued_bytes.load(Ordering::Relaxed) > MAX_TOTAL_QUEUED_BYTES;
        if is_over_limit() {
            let queues = self.iter_queues().filter_map(|queue| Some((queue.get_backlog_start_time()?, queue)));
            let mut queues: Vec<_> = queues.collect();
            queues.sort_unstable_by_key(|(start_time, _)| *start_time);
            queues.into_iter().take_while(|_| is_over_limit()).for_each(|(_, queue)| queue.mark_lagged());
        }
    }

    fn iter_queues(&self) -> impl Iterator<Item = Arc<WatchQueue>> {
        self.watchers_by_app.values().flatten().filter_map(Weak::upgrade)
    }
}
