//! Restores the owner's rows from its log, into a table that lookups may be reading.
//!
//! A first pass finds the latest version of each key. A second one writes only those, so that no lookup sees an
//! earlier state and neither pass holds more than one frame.

use std::io::Cursor;

use xxhash_rust::xxh3::xxh3_128;
use zroute_table::{CapacityError, Row};

use super::reader::{LogSummary, read_log};
use super::{Checkpoint, Damage, LogError, LogSource};
use crate::config::StartError;
use crate::data::change::{Change, ChangeIter};
use crate::data::delete_bounds::DeleteBounds;
use crate::data::history::History;
use crate::data::recovery::{UnionContext, Winners};
use crate::data::replica::Replica;
use crate::data::snapshot::Epoch;
use crate::data::stamp::Stamp;
use crate::data::store::Store;
use crate::data::version_set::VersionSet;
use crate::encoding::HashMap;
use crate::limits::MAX_ATOMIC_CHANGES;
use crate::storage::Usage;

/// Distinguishes a row from a tombstone.
const ROW_FLAG: u64 = 1;

fn tag_version(version: u64, change: &Change<'_>) -> u64 {
    version << 1 | if change.content.is_some() { ROW_FLAG } else { 0 }
}

/// The readable prefix of a log.
#[derive(Debug, Default)]
pub struct Replay {
    /// What ended the replay.
    pub damage: Damage,
    /// Without entries, and with the versions of the later frames.
    pub(crate) checkpoint: Option<Checkpoint>,
    /// Bounds on the deletes of the checkpoint and of all later frames.
    delete_bounds: DeleteBounds,
    /// The version of each key's latest entry with [`ROW_FLAG`], by the hash of its id.
    latest_versions: HashMap<[u8; 16], u64>,
    /// The mean length of the id, app, metadata and health in the log's upserts.
    mean_row_bytes: usize,
    source: Option<Box<dyn LogSource>>,
}

fn hash_id(id: &str) -> [u8; 16] {
    xxh3_128(id.as_bytes()).to_le_bytes()
}

/// Reads a log up to its first damaged frame. [`crate::Node::new`] reads `source` again, so it must not change.
pub fn replay_source(mut source: impl LogSource + 'static) -> Result<Replay, LogError> {
    let (mut latest_versions, mut delete_bounds) = (HashMap::default(), DeleteBounds::default());
    let mut upserts = Usage::default();
    let LogSummary { checkpoint, damage } = read_log(&mut source, &mut |version, change| {
        upserts = upserts + Usage::sum_upserts([change].into_iter());
        let latest = latest_versions.entry(hash_id(change.id)).or_insert(0);
        if change.content.is_none() {
            delete_bounds.add_delete(Stamp::from_change(version, &change), change.id);
        }
        *latest = tag_version(version, &change).max(*latest);
    })?;
    let Some(checkpoint) = checkpoint else { return Ok(Replay { damage, ..Replay::default() }) };
    delete_bounds.add_bounds(checkpoint.delete_bounds);
    let mean_row_bytes = upserts.byte_count / upserts.row_count.max(1);
    Ok(Replay {
        damage,
        checkpoint: Some(checkpoint),
        mean_row_bytes,
        delete_bounds,
        latest_versions,
        source: Some(Box::new(source)),
    })
}

/// Like [`replay_source`], for a file in memory.
pub fn replay(file: &[u8]) -> Result<Replay, LogError> {
    replay_source(Cursor::new(file.to_vec()))
}

/// Entries that become visible in one commit.
#[derive(Default)]
struct Batch {
    versions: Vec<u64>,
    encoded: Vec<u8>,
}

/// The state of the second pass.
struct Restoration<'a> {
    replica: &'a mut Replica,
    store: &'a mut Store,
    /// It is `None` unless the table is ahead of the log.
    union_context: Option<UnionContext<'a>>,
    winners: Winners,
    batch: Batch,
}

impl Restoration<'_> {
    fn push_entry(&mut self, version: u64, change: Change<'_>) -> Result<(), CapacityError> {
        let (stored, replica) = (self.store.table.get_row(self.replica.index, change.id), &mut *self.replica);
        if change.content.is_none() && stored.is_none() {
            replica.tombstones.insert_latest(change.id, Stamp::from_change(version, &change));
        } else if !replica.versions.contains(version) && stored != change.to_row(replica.owner, version) {
            if self.batch.versions.len() == MAX_ATOMIC_CHANGES {
                // The slices can split a transaction.
                self.store.table.expire_freshness();
                self.commit_batch()?;
            }
            self.batch.versions.push(version);
            change.encode(&mut self.batch.encoded);
        }
        Ok(())
    }

    fn commit_batch(&mut self) -> Result<(), CapacityError> {
        let (Batch { versions, encoded }, replica) = (std::mem::take(&mut self.batch), &mut *self.replica);
        let is_reserved = versions.is_empty() || self.store.table.reserve(versions.len(), encoded.len()).is_ok();
        for (version, change) in versions.into_iter().zip(ChangeIter(&encoded)) {
            if !is_reserved {
                // The commits can split a transaction.
                self.store.table.expire_freshness();
                self.store.reserve_change(&change)?;
            }
            if let Some(context) = self.union_context {
                replica.recover_entry(self.store, (version, change), context, &mut self.winners);
            } else {
                replica.write_row(self.store, change.id, change.to_row(replica.owner, version).as_ref());
                replica
                    .tombstones
                    .extend(change.content.is_none().then(|| (change.id.into(), Stamp::from_change(version, &change))));
            }
        }
        self.store.table.commit();
        Ok(())
    }
}

impl Replay {
    /// Returns the name of the node that wrote the log, unless its checkpoint is unreadable.
    pub fn get_node(&self) -> Option<&str> {
        self.checkpoint.as_ref().map(|checkpoint| checkpoint.node.as_str())
    }

    /// Returns about the most bytes that the log's rows take in a table.
    pub fn estimate_table_bytes(&self) -> usize {
        let row_count = self.latest_versions.values().filter(|version| *version & ROW_FLAG != 0).count();
        Usage { row_count, byte_count: row_count * self.mean_row_bytes }.estimate_table_bytes() * 5 / 4
    }

    /// Returns the log's epoch and versions.
    pub(crate) fn get_versions(&self) -> (Epoch, VersionSet) {
        let snapshot = self.checkpoint.as_ref().map(|checkpoint| &checkpoint.snapshot);
        snapshot.map(|snapshot| (snapshot.epoch, snapshot.versions.clone())).unwrap_or_default()
    }

    /// Writes the log's entries, and returns the owner's tombstone floor and the rows that need a new version.
    ///
    /// `replica` accounts for the table's rows. If it has versions, which are those that a previous process has shown,
    /// the two histories are united. Otherwise the log replaces the rows. The caller sets the epoch.
    pub(crate) fn restore_rows(
        mut self,
        replica: &mut Replica,
        store: &mut Store,
        now_ms: u64,
    ) -> Result<(Stamp, Winners), StartError> {
        let (_, versions) = self.get_versions();
        let log_floor =
            self.checkpoint.as_ref().map(|checkpoint| checkpoint.delete_bounds.delete_end).unwrap_or_default();
        let other = History {
            versions: &versions,
            delete_bounds: DeleteBounds { delete_end: log_floor, ..self.delete_bounds },
        };
        let union_context = (!replica.versions.is_empty()).then(|| UnionContext {
            other,
            tombstone_floor: replica.find_doubt_end(store, &versions),
            now_ms,
            is_other_boot: false,
        });
        replica.restore_recent_tombstones(store);
        let (row_count, mut winners) = (store.table.get_row_count(replica.index), Winners::default());
        let find_latest = |row: &Row<'_>| self.latest_versions.get(&hash_id(row.id)).copied();
        match union_context {
            Some(context) => {
                replica.apply_delete_bounds(store, context, |row| find_latest(row).is_none(), &mut winners)
            }
            // The log's deletes come first, since its rows may need their space.
            None => {
                replica.delete_rows_where(store, |row| find_latest(row).is_none_or(|latest| latest & ROW_FLAG == 0))
            }
        }
        if row_count - store.table.get_row_count(replica.index) > MAX_ATOMIC_CHANGES {
            store.table.expire_freshness();
        }

        let mut restoration = Restoration { replica, store, union_context, winners, batch: Batch::default() };
        let mut result = Ok(());
        if let Some(source) = &mut self.source {
            read_log(source, &mut |version, change| {
                let id_hash = hash_id(change.id);
                if result.is_ok() && self.latest_versions.get(&id_hash) == Some(&tag_version(version, &change)) {
                    self.latest_versions.remove(&id_hash);
                    result = restoration.push_entry(version, change);
                }
            })?;
        }
        result?;
        if !self.latest_versions.is_empty() {
            return Err(LogError::Read("its content has changed since it was opened".into()).into());
        }
        restoration.commit_batch()?;
        restoration.replica.versions.insert_all(&versions);
        restoration.replica.delete_bounds.add_bounds(self.delete_bounds);
        let mut tombstone_floor = union_context.map(|context| context.tombstone_floor).unwrap_or_default();
        tombstone_floor.raise_bound(log_floor);
        restoration.replica.derive_recent_deletes(tombstone_floor);
        Ok((tombstone_floor, restoration.winners))
    }
}
