//! Follows an agent's watches as a client would, across resets and restarts.

use std::sync::Arc;

use foldhash::HashMap;
use zroute_client::{Error, WatchEvent};

use super::node::Node;
use super::{faulty_peer, listings, lookups};
use crate::history::{Event, MAX_WATCH_SILENCE, Presence, Source};
use crate::plan::{MILLISECOND, Time};
use crate::probes::is_probe_name;
use crate::rows::{FIRST_BULK_INDEX, RowKey, SAMPLED_APP, Stamp};

/// Every node watches the sampled app. One node in this many also watches all other rows, which costs far more CPU.
const FULL_WATCH_PERIOD: u16 = 4;

/// A row as a client of the watch holds it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct HeldRow {
    pub stamp: Stamp,
    pub version: u64,
    pub is_routable: bool,
}

/// The rows that a client derives from one watch, by owner and index.
struct Replica {
    is_sampled: bool,
    rows: Vec<HashMap<u32, HeldRow>>,
    /// The rows from before the current snapshot, until it is complete.
    previous_keys: Vec<RowKey>,
    is_synced: bool,
}

impl Replica {
    fn new(node: &Node, is_sampled: bool) -> Self {
        let rows = vec![HashMap::default(); node.host.plan.nodes.len()];
        Self { is_sampled, rows, previous_keys: Vec::new(), is_synced: false }
    }

    fn list_rows(&self) -> impl Iterator<Item = (RowKey, HeldRow)> {
        (0..)
            .zip(&self.rows)
            .flat_map(|(owner, rows)| rows.iter().map(move |(&index, &row)| (RowKey { owner, index }, row)))
    }

    fn reset(&mut self) {
        if self.is_sampled {
            let keys: Vec<RowKey> = self.list_rows().map(|(key, _)| key).collect();
            self.previous_keys.extend(keys);
        }
        self.rows.iter_mut().for_each(HashMap::clear);
        self.is_synced = false;
    }

    fn apply_event(&mut self, node: &Node, event: WatchEvent, start: Time) {
        let host = &node.host;
        match event {
            WatchEvent::Upsert(instance) if (instance.app == SAMPLED_APP) == self.is_sampled => {
                let is_routable = instance.routable;
                let Some((key, stamp)) = node.observe_route(&instance, is_routable, Source::Watch, start) else {
                    return;
                };
                let row = HeldRow { stamp, version: instance.version, is_routable };
                self.rows[usize::from(key.owner)].insert(key.index, row);
                self.verify_lookup(node, key, stamp);
            }
            WatchEvent::Delete { node: owner, id } if !is_probe_name(&id) => {
                let Some(key) = host.node_indexes.get(&owner).and_then(|&owner| RowKey::parse_id(owner, &id)) else {
                    return node.record_wrong_answer(format!("a watch deleted the unknown row {owner}/{id}"));
                };
                if let Some(row) = self.rows[usize::from(key.owner)].remove(&key.index) {
                    node.observe((key, row.stamp, Some(row.version)), Presence::Deleted, Source::Watch, start);
                    self.verify_lookup(node, key, row.stamp);
                }
            }
            WatchEvent::Member { node: owner, routable: false, .. } if owner != faulty_peer::NAME => {
                match host.node_indexes.get(&owner) {
                    Some(&owner) => self.rows[usize::from(owner)].values_mut().for_each(|row| row.is_routable = false),
                    None => node.record_wrong_answer(format!("a watch reported the unknown member {owner}")),
                }
            }
            WatchEvent::Synced { .. } => {
                self.is_synced = true;
                for key in self.previous_keys.drain(..) {
                    if !self.rows[usize::from(key.owner)].contains_key(&key.index) {
                        node.observe((key, 0, None), Presence::Omitted, Source::Watch, start);
                    }
                }
            }
            WatchEvent::Reset => self.reset(),
            _ => {}
        }
    }

    /// Looks up the app of a row that has just changed, when a stale or torn answer is most likely.
    fn verify_lookup(&self, node: &Node, key: RowKey, stamp: Stamp) {
        let is_group_remainder = node.host.model.is_in_group(key) && key.index > 0;
        if self.is_synced && !self.is_sampled && key.index < FIRST_BULK_INDEX && !is_group_remainder {
            lookups::look_up_app(node, &node.host.model.format_app(key, stamp));
        }
    }

    async fn read_stream(&mut self, node: &Node) -> Result<(), Error> {
        let start = node.get_time();
        let mut stream = node.client.watch_changes(self.is_sampled.then_some(SAMPLED_APP), true).await?;
        self.reset();
        while let Some(event) = stream.next().await? {
            self.apply_event(node, event, start);
        }
        Ok(())
    }

    /// Follows the watch until the final listings, and returns the rows.
    async fn follow(mut self, node: Arc<Node>) -> HashMap<RowKey, HeldRow> {
        let read_streams = async {
            loop {
                if let Err(error @ Error::Decode { .. }) = self.read_stream(&node).await {
                    node.record_wrong_answer(format!("watch: {error}"));
                }
                node.host.clock.sleep_for(50 * MILLISECOND).await;
            }
        };
        tokio::select! {
            () = node.host.clock.sleep_until(node.host.plan.get_listing_start()) => {}
            _ = read_streams => {}
        }
        self.list_rows().collect()
    }
}

pub(super) async fn follow_until_final_listing(node: Arc<Node>) {
    let has_full_watch = node.index.is_multiple_of(FULL_WATCH_PERIOD);
    let full_watch = has_full_watch.then(|| tokio::spawn(Replica::new(&node, false).follow(node.clone())));
    let mut watched_rows = Replica::new(&node, true).follow(node.clone()).await;
    if let Some(task) = full_watch {
        watched_rows.extend(task.await.expect("the watch task does not panic"));
    }
    if let Err(error) = listings::list_final_rows(&node, watched_rows, has_full_watch).await {
        node.record_wrong_answer(format!("the final listing failed: {error}"));
    }
}

/// Follows a watch of an app without rows, whose only lines are heartbeats, freshness and membership.
async fn read_idle_stream(node: &Node) -> Result<(), Error> {
    let mut stream = node.client.watch_changes(Some("absent"), true).await?;
    loop {
        let mut next_event = std::pin::pin!(stream.next());
        let event = tokio::select! {
            biased;
            event = &mut next_event => event,
            () = node.host.clock.sleep_for(MAX_WATCH_SILENCE) => {
                node.record(Event::WatchSilent);
                next_event.await
            }
        };
        match event? {
            Some(WatchEvent::Heartbeat) => node.record(Event::WatchHeartbeat),
            Some(_) => {}
            None => return Ok(()),
        }
    }
}

pub(super) async fn record_heartbeats(node: Arc<Node>) {
    loop {
        node.wait_until_ready().await;
        // A stream breaks when its agent is killed.
        let _ = read_idle_stream(&node).await;
        node.host.clock.sleep_for(50 * MILLISECOND).await;
    }
}
