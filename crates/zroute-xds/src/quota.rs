//! A bound on the streams of all clients together, of which one client cannot take another's share.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};

use tokio::sync::Notify;

use crate::assignments::lock;

/// Most ADS streams open at once. gRPC opens one for each target. A stream with many resource names counts as several.
pub const MAX_STREAMS: usize = 8192;

/// A stream counts once more for each this many resource names, which take about as much memory as the stream itself.
const NAMES_PER_STREAM: usize = 256;

/// Beyond [`MAX_STREAMS`], the client with the largest usage loses its newest stream.
#[derive(Clone, Default)]
pub(crate) struct StreamQuota(Arc<Mutex<QuotaState>>);

#[derive(Default)]
struct QuotaState {
    clients: HashMap<String, ClientUsage>,
    total_usage: usize,
    next_stream_id: u64,
}

#[derive(Default)]
struct ClientUsage {
    total_usage: usize,
    /// The usage and the eviction signal of each stream, oldest first.
    streams: BTreeMap<u64, (usize, Arc<Notify>)>,
}

/// One stream's part of the quota, which is released when this is dropped.
pub(crate) struct StreamPermit {
    quota: StreamQuota,
    client: String,
    stream_id: u64,
    eviction: Arc<Notify>,
}

impl StreamQuota {
    /// Adds a stream of `client`. It is evicted at once if the quota is full and `client` uses the most.
    pub(crate) fn add_stream(&self, client: &str) -> StreamPermit {
        let (mut state, eviction) = (lock(&self.0), Arc::<Notify>::default());
        state.next_stream_id += 1;
        let stream_id = state.next_stream_id;
        state.clients.entry(client.to_owned()).or_default().streams.insert(stream_id, (0, eviction.clone()));
        state.set_usage(client, stream_id, 1);
        StreamPermit { quota: self.clone(), client: client.to_owned(), stream_id, eviction }
    }
}

impl QuotaState {
    fn set_usage(&mut self, client: &str, stream_id: u64, usage: usize) {
        let Some(client) = self.clients.get_mut(client) else { return };
        let Some((stream_usage, _)) = client.streams.get_mut(&stream_id) else { return };
        let previous_usage = std::mem::replace(stream_usage, usage);
        client.total_usage = client.total_usage + usage - previous_usage;
        self.total_usage = self.total_usage + usage - previous_usage;
        while self.total_usage > MAX_STREAMS
            && let Some((name, stream_id)) = self.find_stream_to_evict()
            && let Some(eviction) = self.remove_stream(&name, stream_id)
        {
            eviction.notify_one();
        }
    }

    fn find_stream_to_evict(&self) -> Option<(String, u64)> {
        let newest_streams = self.clients.iter().filter_map(|(name, client)| {
            client.streams.last_key_value().map(|(&stream_id, _)| (client.total_usage, stream_id, name))
        });
        newest_streams.max().map(|(_, stream_id, name)| (name.clone(), stream_id))
    }

    fn remove_stream(&mut self, name: &str, stream_id: u64) -> Option<Arc<Notify>> {
        let client = self.clients.get_mut(name)?;
        let (usage, eviction) = client.streams.remove(&stream_id)?;
        client.total_usage -= usage;
        self.total_usage -= usage;
        if client.streams.is_empty() {
            self.clients.remove(name);
        }
        Some(eviction)
    }
}

impl StreamPermit {
    pub(crate) fn get_client(&self) -> &str {
        &self.client
    }

    pub(crate) fn set_name_count(&self, name_count: usize) {
        lock(&self.quota.0).set_usage(&self.client, self.stream_id, 1 + name_count / NAMES_PER_STREAM);
    }

    pub(crate) async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }
}

impl Drop for StreamPermit {
    fn drop(&mut self) {
        lock(&self.quota.0).remove_stream(&self.client, self.stream_id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resource_names_count_and_the_largest_client_loses_its_newest_streams() {
        let quota = StreamQuota::default();
        let permits = Vec::from_iter((0..MAX_STREAMS).map(|_| quota.add_stream("large")));
        let small_permit = quota.add_stream("small");
        small_permit.set_name_count(9 * NAMES_PER_STREAM);
        let remaining_ids = Vec::from_iter(lock(&quota.0).clients["large"].streams.keys().copied());
        assert!(permits[..MAX_STREAMS - 10].iter().map(|permit| permit.stream_id).eq(remaining_ids));
        drop((permits, small_permit));
        let state = lock(&quota.0);
        assert_eq!((state.total_usage, state.clients.len()), (0, 0));
    }
}
