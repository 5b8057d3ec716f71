//! The protocol thread's side of the change feed: it numbers row and owner changes and queues them for the watch thread.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Instant;

use zroute_proto::{CapturedChanges, NodeId, OmittedApps, Time};
use zroute_table::GapApps;

use super::page::{OwnerView, RowPage};

/// Rows that wait for the watch thread. Beyond this bound every watcher is reset. It admits the largest owner.
const MAX_QUEUED_ROWS: usize = 300_000;
/// The memory of the changes that wait for the watch thread or for watchers.
pub(crate) const MAX_QUEUED_CHANGE_BYTES: usize = 64 << 20;

/// How far a watcher can rely on its rows.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Freshness {
    pub(crate) stale: bool,
    /// Whether a lookup that finds no route may be stale.
    pub(crate) incomplete: bool,
}

/// The [`Freshness`] of every app.
#[derive(Clone, PartialEq, Eq)]
pub(crate) struct TableFreshness {
    pub(super) all_apps: Freshness,
    pub(super) gap_apps: GapApps,
}

impl TableFreshness {
    /// Returns the freshness of `app`, or of all apps together if it is `None`.
    pub(crate) fn select_app(&self, app: Option<&str>) -> Freshness {
        let has_gap = app.map_or(!self.gap_apps.is_empty(), |app| self.gap_apps.contains(app));
        Freshness { incomplete: self.all_apps.incomplete || has_gap, ..self.all_apps }
    }
}

pub(crate) enum FeedItem {
    /// The position from which a new subscriber receives items.
    Subscribe(Subscription),
    Rows(OwnerView, CapturedChanges),
    /// The rows of an owner, because their `routable` field changed or they became readable, and the apps of the rest.
    Page(RowPage, OmittedApps),
    Member(OwnerView),
    Regions(Vec<String>),
    /// For the watchers whose freshness differs from `previous`, or for all if that is `None`.
    Freshness {
        previous: Option<TableFreshness>,
        current: TableFreshness,
    },
    /// The table is fresh.
    Heartbeat,
    /// The items so far describe the table as it was at this time, between two steps of the protocol.
    Commit(Instant),
    /// Items were dropped.
    Overflow,
}

impl FeedItem {
    fn get_row_count(&self) -> usize {
        match self {
            Self::Rows(_, captured) => captured.changes.len(),
            Self::Page(page, _) => page.get_row_count(),
            _ => 1,
        }
    }

    /// Returns the memory of the item's rows.
    fn count_change_bytes(&self) -> usize {
        match self {
            Self::Rows(_, captured) => captured.byte_count + captured.omitted_apps.count_bytes(),
            Self::Page(page, omitted_apps) => page.get_byte_count() + omitted_apps.count_bytes(),
            _ => 0,
        }
    }
}

pub(crate) struct FeedReceiver {
    receiver: mpsc::Receiver<(u64, FeedItem)>,
    queued_rows: Arc<AtomicUsize>,
    queued_bytes: Arc<AtomicUsize>,
}

impl FeedReceiver {
    /// Blocks for the next item and its sequence number. Returns `None` once the protocol thread has ended.
    pub(crate) fn receive_item(&self) -> Option<(u64, FeedItem)> {
        let (sequence, item) = self.receiver.recv().ok()?;
        self.queued_rows.fetch_sub(item.get_row_count(), Ordering::Relaxed);
        self.queued_bytes.fetch_sub(item.count_change_bytes(), Ordering::Relaxed);
        Some((sequence, item))
    }

    /// Returns the counter of the memory of the changes that have not been received.
    pub(crate) fn get_queued_bytes(&self) -> Arc<AtomicUsize> {
        self.queued_bytes.clone()
    }
}

/// Keeps the capture of changes on.
#[derive(Clone)]
pub(crate) struct Subscription {
    _token: Arc<()>,
}

/// What subscribers were last told, so that only differences are sent.
pub(super) struct PublishedState {
    pub(super) owners: HashMap<NodeId, OwnerView>,
    /// The owners whose rows have yet to be sent again.
    pub(super) pending_pages: BTreeSet<NodeId>,
    pub(super) regions: Vec<String>,
    pub(super) freshness: TableFreshness,
    /// When they were last told whether the table is fresh.
    pub(super) freshness_time: Time,
}

pub(super) struct Feed {
    sender: mpsc::Sender<(u64, FeedItem)>,
    queued_rows: Arc<AtomicUsize>,
    queued_bytes: Arc<AtomicUsize>,
    is_overflowing: bool,
    subscription_token: Arc<()>,
    pub(super) sequence: u64,
    /// The value of `sequence` after the last [`FeedItem::Commit`].
    pub(super) committed_sequence: u64,
    /// `None` while nobody subscribes.
    pub(super) published: Option<PublishedState>,
}

impl Feed {
    pub(super) fn new() -> (Self, FeedReceiver) {
        let (sender, receiver) = mpsc::channel();
        let (queued_rows, queued_bytes) = <(Arc<AtomicUsize>, Arc<AtomicUsize>)>::default();
        let receiver = FeedReceiver { receiver, queued_rows: queued_rows.clone(), queued_bytes: queued_bytes.clone() };
        let subscription_token = Arc::new(());
        (
            Self {
                sender,
                queued_rows,
                queued_bytes,
                is_overflowing: false,
                subscription_token,
                sequence: 0,
                committed_sequence: 0,
                published: None,
            },
            receiver,
        )
    }

    pub(super) fn add_subscriber(&mut self) -> Subscription {
        self.is_overflowing = false;
        let subscription = Subscription { _token: self.subscription_token.clone() };
        self.send_item(FeedItem::Subscribe(subscription.clone()));
        subscription
    }

    pub(super) fn has_subscribers(&self) -> bool {
        Arc::strong_count(&self.subscription_token) > 1
    }

    /// Publishes `current` if it has changed, or if `is_repeated`.
    pub(super) fn publish_freshness(&mut self, current: TableFreshness, is_repeated: bool) {
        if let Some(published) =
            self.published.as_mut().filter(|published| is_repeated || published.freshness != current)
        {
            let previous = std::mem::replace(&mut published.freshness, current.clone());
            self.publish_item(FeedItem::Freshness { previous: (!is_repeated).then_some(previous), current });
        }
    }

    pub(super) fn publish_item(&mut self, item: FeedItem) {
        let is_full = self.queued_rows.load(Ordering::Relaxed) >= MAX_QUEUED_ROWS
            || self.queued_bytes.load(Ordering::Relaxed) >= MAX_QUEUED_CHANGE_BYTES;
        match (std::mem::replace(&mut self.is_overflowing, is_full), is_full) {
            (_, false) => self.send_item(item),
            (false, true) => self.send_item(FeedItem::Overflow),
            (true, true) => {}
        }
    }

    fn send_item(&mut self, item: FeedItem) {
        self.sequence += 1;
        self.queued_rows.fetch_add(item.get_row_count(), Ordering::Relaxed);
        self.queued_bytes.fetch_add(item.count_change_bytes(), Ordering::Relaxed);
        // The agent exits when the watch thread has ended.
        let _ = self.sender.send((self.sequence, item));
    }
}

#[cfg(test)]
mod tests {
    use zroute_client::{MemberStatus, Verdict};

    use super::*;

    #[test]
    fn feed_that_is_not_read_overflows_at_its_memory_bound() {
        let (mut feed, receiver) = Feed::new();
        let owner = OwnerView {
            id: NodeId::from_name("nrt-1"),
            node: "nrt-1".into(),
            region: "nrt".into(),
            status: MemberStatus::Alive,
            is_readable: true,
            verdict: Verdict::Routable,
            withdrawn_dots: None,
        };
        let create_changes = || CapturedChanges { byte_count: 1 << 20, ..CapturedChanges::default() };
        (0..100).for_each(|_| feed.publish_item(FeedItem::Rows(owner.clone(), create_changes())));
        drop(feed);
        let items = Vec::from_iter(std::iter::from_fn(|| receiver.receive_item()));
        assert!(matches!(items[MAX_QUEUED_CHANGE_BYTES >> 20..], [(_, FeedItem::Overflow)]));
        assert_eq!(receiver.get_queued_bytes().load(Ordering::Relaxed), 0);
    }
}
