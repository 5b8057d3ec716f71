//! Publishes changes of rows, owners and freshness to the feed, on the protocol thread.

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant};

use zroute_proto::{CapturedChanges, MAX_CAPTURED_BYTES, Node, NodeId, OmittedApps};
use zroute_table::{Reader, Standing};

use super::Driver;
use super::feed::{FeedItem, Freshness, PublishedState, Subscription, TableFreshness};
use super::page::{OwnerView, RowPage, with_shown_version};
use super::views::create_owner_view;

/// The freshness is repeated at the first renewal after this time, which is within a second.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(500);

/// A call of [`Driver::publish_pages`] copies no further owner once it has visited this many rows.
const MAX_SLICE_ROWS: usize = 50_000;

fn get_freshness(node: &Node, table: &Reader) -> TableFreshness {
    let incomplete = table.are_rows_missing() || node.has_last_known_member();
    TableFreshness {
        all_apps: Freshness { stale: !table.is_fresh(), incomplete },
        gap_apps: node.table().get_gap_apps(),
    }
}

impl Driver {
    /// Publishes [`FeedItem::Subscribe`]. Also returns the regions and the freshness of `app` from which the feed continues.
    pub(crate) fn subscribe_to_changes(&mut self, app: Option<&str>) -> (Subscription, Vec<String>, Freshness) {
        let (regions, now) = (self.list_region_order(), self.get_time());
        let published = self.outputs.feed.published.get_or_insert_with(|| {
            let freshness = get_freshness(&self.node, &self.agent.table);
            self.node.set_change_capture(true);
            let owners = self.node.iter_members().map(|member| (member.id, create_owner_view(&member)));
            PublishedState {
                owners: HashMap::from_iter(owners),
                pending_pages: BTreeSet::new(),
                regions,
                freshness,
                freshness_time: now,
            }
        });
        let (regions, freshness) = (published.regions.clone(), published.freshness.select_app(app));
        (self.outputs.feed.add_subscriber(), regions, freshness)
    }

    /// Publishes [`FeedItem::Commit`] if any item has followed the last one.
    pub(super) fn publish_commit(&mut self) {
        if self.outputs.feed.sequence != self.outputs.feed.committed_sequence {
            // After a pause, the commit's time would otherwise make outdated rows fresh.
            self.publish_incompleteness();
            let (now, age) = (Instant::now(), self.get_time() - self.advance_time);
            let feed = &mut self.outputs.feed;
            feed.publish_item(FeedItem::Commit(now - age));
            feed.committed_sequence = feed.sequence;
        }
    }

    /// Ends the capture of changes after the last subscriber has left, and publishes the freshness.
    pub(super) fn maintain_feed(&mut self) {
        let now = self.get_time();
        let feed = &mut self.outputs.feed;
        if !feed.has_subscribers() && feed.published.take().is_some() {
            self.node.set_change_capture(self.followers.is_some());
        }
        let Some(published) = &mut feed.published else { return };
        let mut freshness = get_freshness(&self.node, &self.agent.table);
        freshness.all_apps.incomplete |= !published.pending_pages.is_empty();
        if now < published.freshness_time + HEARTBEAT_INTERVAL {
            return feed.publish_freshness(freshness, false);
        }
        published.freshness_time = now;
        // A stale stream has lines too, because only a write detects a client that has closed its socket.
        let is_stale = freshness.all_apps.stale;
        feed.publish_freshness(freshness, is_stale);
        if !is_stale {
            feed.publish_item(FeedItem::Heartbeat);
        }
    }

    /// Tells subscribers which apps have become stale or incomplete, which they must learn before they lose a route to that.
    pub(super) fn publish_incompleteness(&mut self) {
        let feed = &mut self.outputs.feed;
        let Some(PublishedState { freshness: previous, .. }) = &feed.published else { return };
        let mut freshness = get_freshness(&self.node, &self.agent.table);
        freshness.all_apps.stale |= previous.all_apps.stale;
        freshness.all_apps.incomplete |= previous.all_apps.incomplete;
        freshness.gap_apps.insert_all(&previous.gap_apps);
        feed.publish_freshness(freshness, false);
    }

    /// Publishes the changes of `owners`.
    pub(super) fn publish_owners(&mut self, owners: Vec<NodeId>) {
        // A new member may have added a region.
        self.publish_region_order();
        owners.into_iter().for_each(|id| self.publish_owner(id));
    }

    /// Publishes `changes`. The rows of an owner that subscribers do not know as readable follow later, as a page.
    pub(super) fn publish_changes(&mut self, id: NodeId, changes: CapturedChanges) {
        let Some(published) = &self.outputs.feed.published else { return };
        let known = published.owners.get(&id);
        let current = self.node.get_member(id).map(|member| create_owner_view(&member));
        let is_readable = [known, current.as_ref()].iter().all(|owner| owner.is_some_and(|owner| owner.is_readable));
        if let Some(owner) = current.or_else(|| known.cloned()) {
            self.outputs.feed.publish_item(FeedItem::Rows(OwnerView { is_readable, ..owner }, changes));
        }
    }

    /// Publishes how the owner's state differs from what subscribers know. Its rows follow in [`Self::publish_pages`].
    fn publish_owner(&mut self, id: NodeId) {
        let feed = &mut self.outputs.feed;
        let Some(PublishedState { owners, pending_pages, .. }) = &mut feed.published else { return };
        let Some(member) = self.node.get_member(id) else {
            match owners.get_mut(&id) {
                // The pass that hides its rows has to wait, and its changes need this view.
                Some(owner) if self.node.has_outdated_standings(id) => owner.is_readable = false,
                _ => _ = owners.remove(&id),
            }
            return;
        };
        let owner = create_owner_view(&member);
        let previous = owners.insert(id, owner.clone());
        let previous = previous.as_ref();
        let needs_rows = previous.is_none_or(|previous| {
            !previous.is_readable || (owner.is_routable() && !previous.is_routable()) || previous.region != owner.region
        });
        if needs_rows && owner.is_readable {
            pending_pages.insert(id);
        }
        if previous
            .is_none_or(|previous| (previous.status, previous.is_routable()) != (owner.status, owner.is_routable()))
        {
            feed.publish_item(FeedItem::Member(owner));
        }
    }

    pub(super) fn has_pending_pages(&self) -> bool {
        self.outputs.feed.published.as_ref().is_some_and(|published| !published.pending_pages.is_empty())
    }

    /// Publishes the next slice of the owners whose rows subscribers lack.
    ///
    /// It copies the current rows, so every change up to now must have been published, or it would follow its successor.
    pub(super) fn publish_pages(&mut self) {
        let (feed, mut row_count) = (&mut self.outputs.feed, 0);
        while row_count < MAX_SLICE_ROWS
            && let Some(id) = feed.published.as_mut().and_then(|published| published.pending_pages.pop_first())
        {
            let Some(member) = self.node.get_member(id).filter(|member| member.is_readable) else { continue };
            row_count += self.node.table().get_row_count(member.index);
            let iter_rows = || {
                let rows = self.node.table().iter_rows(member.index).filter(|row| row.standing != Standing::Removed);
                rows.map(|row| with_shown_version(&member, row))
            };
            let (mut byte_count, mut fitting_count, mut omitted_apps) = (0, 0, OmittedApps::default());
            for row in iter_rows() {
                byte_count += RowPage::count_row_bytes(&row);
                if byte_count > MAX_CAPTURED_BYTES {
                    omitted_apps.insert(row.app);
                } else {
                    fitting_count += 1;
                }
            }
            // The watchers of an omitted app are reset, so a copy of its other rows would have no reader.
            let rows = iter_rows().take(fitting_count).filter(|row| !omitted_apps.contains(row.app));
            let page = RowPage::new(create_owner_view(&member), rows);
            feed.publish_item(FeedItem::Page(page, omitted_apps));
        }
    }

    pub(super) fn publish_region_order(&mut self) {
        let Some(published) = &self.outputs.feed.published else { return };
        if !self.node.get_region_order().map(|(region, _)| region).eq(&published.regions) {
            let regions = self.list_region_order();
            self.outputs.feed.published.iter_mut().for_each(|published| published.regions.clone_from(&regions));
            self.outputs.feed.publish_item(FeedItem::Regions(regions));
        }
    }
}
