//! One copy of each link record for all simulated nodes, which would otherwise be half of their memory.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex};

use zroute_proto::NodeId;
use zroute_proto::wire::LinkRecord;

const SHARD_COUNT: usize = 1024;
/// The versions of one node's record that are remembered. An older one that is still in flight is copied again.
const MAX_VERSIONS: usize = 8;

/// For each node, its latest records, newest first.
type Shard = Mutex<HashMap<NodeId, VecDeque<Arc<LinkRecord>>>>;

pub(super) struct RecordPool(Vec<Shard>);

impl Default for RecordPool {
    fn default() -> Self {
        Self(std::iter::repeat_with(Shard::default).take(SHARD_COUNT).collect())
    }
}

impl RecordPool {
    /// Returns a record that equals `record` in every field.
    pub(super) fn intern_record(&self, record: LinkRecord) -> Arc<LinkRecord> {
        let id = NodeId::from_name(&record.node);
        let mut shard = self.0[id.0 as usize % SHARD_COUNT].lock().expect("no thread panics with the lock");
        let versions = shard.entry(id).or_default();
        if let Some(shared) = versions.iter().find(|shared| shared.sequence == record.sequence && ***shared == record) {
            return shared.clone();
        }
        versions.truncate(MAX_VERSIONS - 1);
        versions.push_front(Arc::new(record));
        versions[0].clone()
    }
}
