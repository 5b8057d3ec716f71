//! Restores the owner's rows from its log, into a table that lookups may be reading.
//!
//! A first pass finds the latest version of each key. A second one writes only those, so that no lookup sees an
//! earlier state and neither pass holds more than one frame.

use std::io::Cursor;

use xxhash_rust::xxh3::xxh3_128;
use zroute_table::CapacityError;

use super::reader::{LogSummary, read_log};
use super::{Checkpoint, Damage, LogError, LogSource};
use crate::config::StartError;
use crate::data::change::{Change, ChangeIter};
use crate::data::recovery::{UnionContext, Winners};
use crate::data::replica::Replica;
use crate::data::snapshot::Epoch;
use crate::data::stamp::Stamp;
use crate::data::store::Store;
use crate::data::version_set::VersionSet;
use crate::encoding::HashMap;
use crate::limits::{MAX_ATOMIC_CHANGES, VERSION_LIMIT};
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
    /// The versions of the last group commit, if it adds a row. Only that commit can have failed, since a failure makes
    /// the owner replace the file.
    pub(crate) last_write_versions: VersionSet,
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
    let (mut latest_versions, mut last_added_version) = (HashMap::default(), 0);
    let mut upserts = Usage::default();
    let LogSummary { checkpoint, last_write_versions, damage } = read_log(&mut source, &mut |version, change| {
        upserts = upserts + Usage::sum_upserts([change].into_iter());
        let latest = latest_versions.entry(hash_id(change.id)).or_insert(0);
        if change.content.is_some() && *latest & ROW_FLAG == 0 {
            last_added_version = version;
        }
        *latest = tag_version(version, &change).max(*latest);
    })?;
    let last_write_versions =
        Some(last_write_versions).filter(|set| set.contains(last_added_version)).unwrap_or_default();
    if checkpoint.is_none() {
        return Ok(Replay { damage, ..Replay::default() });
    }
    let mean_row_bytes = upserts.byte_count / upserts.row_count.max(1);
    Ok(Replay {
        damage,
        checkpoint,
        mean_row_bytes,
        last_write_versions,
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
    ) -> Result<(u64, Winners), StartError> {
        let (_, versions) = self.get_versions();
        let log_floor = self.checkpoint.as_ref().map_or(0, |checkpoint| checkpoint.tombstone_floor);
        let shown_floor = (!replica.versions.is_empty()).then(|| replica.find_doubt_end(store, &versions));
        replica.restore_recent_tombstones(store);
        let tombstones = self.latest_versions.values().filter(|tagged| *tagged & ROW_FLAG == 0);
        let log_delete_end = tombstones.map(|tagged| (tagged >> 1) + 1).fold(log_floor, u64::max);
        replica.delete_end = replica.delete_end.max(log_delete_end.min(VERSION_LIMIT));
        let row_count = store.table.get_row_count(replica.index);
        replica.delete_rows_where(store, |row| {
            let write_version = Stamp::from_row(row).version;
            match self.latest_versions.get(&hash_id(row.id)) {
                None => shown_floor.is_none() || write_version < log_floor || versions.contains(write_version),
                // The log's deletes come first, since its rows may need their space.
                Some(latest) => shown_floor.is_none() && latest & ROW_FLAG == 0,
            }
        });
        if row_count - store.table.get_row_count(replica.index) > MAX_ATOMIC_CHANGES {
            store.table.expire_freshness();
        }

        let (winners, batch) = Default::default();
        let union_context =
            shown_floor.map(|tombstone_floor| UnionContext { other_versions: &versions, tombstone_floor, now_ms });
        let mut restoration = Restoration { replica, store, union_context, winners, batch };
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
        let tombstone_floor = log_floor.max(shown_floor.unwrap_or(0));
        restoration.replica.derive_recent_deletes(tombstone_floor);
        Ok((tombstone_floor, restoration.winners))
    }
}
