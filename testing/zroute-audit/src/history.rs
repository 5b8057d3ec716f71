//! What a recorder stores, and the file format.
//!
//! A file is a header and then frames: a 32-bit length, a byte that is 1 for zstd, and records in postcard encoding.
//! A frame that a crash has left incomplete is ignored.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::faults::{Disk, Table};
use crate::plan::{MILLISECOND, Time};
use crate::probes::{Answer, Probe};
use crate::rows::{RowKey, Stamp};

const HEADER: &[u8] = b"zroute-audit history 2\n";
const LEAST_COMPRESSED_BYTES: usize = 256;
const PACKED_LEVEL: i32 = 19;
pub(crate) const FILE_EXTENSION: &str = "history";
/// The bound of P4. Slower lookups are recorded.
pub(crate) const LOOKUP_BOUND: Time = 5 * MILLISECOND;
/// A watch has a line at least once a second. The rest allows for the scheduling of the recorder.
pub(crate) const MAX_WATCH_SILENCE: Time = 1_500 * MILLISECOND;

/// An event on `node`, recorded at `time`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub time: Time,
    pub node: u16,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Event {
    /// The recorder of this node's host was running.
    Heartbeat,
    /// The recorder and the agent ended. It is not stored, but derived from the end of a file.
    RecorderEnded,
    Started {
        disk: Disk,
        table: Table,
        is_reboot: bool,
    },
    Ready,
    Killed,
    /// The process ended without a signal from the recorder.
    Exited(String),
    Paused,
    Resumed,
    /// Stored before the request is sent.
    WriteSent {
        stamp: Stamp,
        indexes: Indexes,
    },
    WriteFinished {
        stamp: Stamp,
        outcome: Outcome,
    },
    /// The liveness row and the probes were acknowledged.
    LivenessRowWritten,
    /// The growth of the quarantine's counts over a series of rejected transactions.
    Quarantine {
        rejected_count: u64,
        listed_count: u64,
        is_logged: bool,
    },
    Observed(Observation),
    /// An answer that matches no write, or an error that the interface does not document.
    WrongAnswer(String),
    /// A lookup of a group's app that did not return all its rows with one stamp.
    GroupRead {
        owner: u16,
        stamps: Vec<Stamp>,
    },
    /// The owners that lookups on a fresh table have gained and lost since the poll at `previous_poll`.
    Liveness {
        previous_poll: Time,
        routable: Vec<u16>,
        unroutable: Vec<u16>,
    },
    Freshness(bool),
    /// The answers received since the previous such event.
    AnswerCounts([u64; 5]),
    /// A `pick` that took over 5 ms, with the thread's CPU time and whether it slept.
    SlowLookup {
        duration: Time,
        cpu_time: Time,
        has_slept: bool,
    },
    /// The node's own rows, requested at `start`.
    OwnRows {
        start: Time,
        #[serde(with = "index_differences")]
        rows: Vec<ListedRow>,
    },
    Digest {
        digest: String,
        row_count: u64,
    },
    /// A hash of each owner's rows in the final listing, and the rows in which watches and lookups differ from it.
    FinalListing {
        owner_hashes: Vec<u64>,
        differences: Vec<String>,
    },
    /// The percentage of the host's CPU time in the last second that was not idle.
    HostLoad(u8),
    /// An idle loop as long as the lookups was charged over 5 ms of CPU time, for interrupts or by the hypervisor.
    SlowControl,
    /// The probes, with their owners, whose answer differs from that of the poll at `previous_poll`.
    ProbeAnswers {
        previous_poll: Time,
        changes: Vec<(Probe, u16, Answer)>,
    },
    /// HTTP or DNS gave a fresh answer that the plain probe of `owner` has no route.
    EmptyAnswer {
        owner: u16,
        source: Source,
    },
    /// A `pick` while the table's tmpfs was full.
    RoutedWhileFull {
        key: RowKey,
        stamp: Stamp,
        is_fresh: bool,
    },
    WatchHeartbeat,
    /// A watch has had no line for [`MAX_WATCH_SILENCE`].
    WatchSilent,
    /// The faulty peer sent an invalid transaction to `target`.
    InvalidTransactionSent {
        target: u16,
    },
    /// The quarantine's counts for the faulty peer.
    PeerRejections {
        count: u64,
        is_logged: bool,
    },
    /// DNS answered NXDOMAIN for the plain probe of `owner` and marked it as stale, as shared memory was.
    StaleNxdomain {
        owner: u16,
    },
    /// An answer had a stopped or draining row with shorter metadata than its write.
    ShorterMetadata {
        key: RowKey,
        stamp: Stamp,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Indexes {
    List(Vec<u32>),
    Range(std::ops::Range<u32>),
}

impl Indexes {
    pub(crate) fn to_vec(&self) -> Vec<u32> {
        match self {
            Self::List(indexes) => indexes.clone(),
            Self::Range(range) => range.clone().collect(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    Acknowledged {
        version: u64,
    },
    /// An error status, with the error's code and message.
    Refused {
        status: u16,
        message: String,
    },
    /// No reply, so the write may take effect.
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ListedRow {
    pub index: u32,
    pub stamp: Stamp,
    pub is_routable: bool,
}

/// Stores each index as its difference from the previous one, so that a listing of 250,000 rows compresses well.
mod index_differences {
    use serde::{Deserialize, Deserializer, Serializer};

    use super::ListedRow;

    pub(super) fn serialize<S: Serializer>(rows: &[ListedRow], serializer: S) -> Result<S::Ok, S::Error> {
        let mut previous_index = 0;
        serializer.collect_seq(rows.iter().map(|row| ListedRow {
            index: row.index.wrapping_sub(std::mem::replace(&mut previous_index, row.index)),
            ..*row
        }))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<ListedRow>, D::Error> {
        let mut rows = Vec::<ListedRow>::deserialize(deserializer)?;
        for position in 1..rows.len() {
            rows[position].index = rows[position].index.wrapping_add(rows[position - 1].index);
        }
        Ok(rows)
    }
}

/// The interface that gave an answer. It indexes [`Event::AnswerCounts`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Source {
    Watch,
    SharedMemory,
    Routes,
    Listing,
    Dns,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Presence {
    Routable,
    Unroutable,
    /// A watch reported a delete. The stamp and version are those that the watch showed last.
    Deleted,
    /// A watch's snapshot lacked the row, because it is deleted or its owner is masked.
    Omitted,
}

/// One row in one answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Observation {
    pub key: RowKey,
    pub stamp: Stamp,
    /// DNS answers have none.
    pub version: Option<u64>,
    pub presence: Presence,
    pub source: Source,
    /// When the request was made, or the watch was opened.
    pub start: Time,
    pub end: Time,
}

impl Observation {
    /// Returns whether the node gave this answer before it produced `later`.
    pub(crate) fn precedes(&self, later: &Self) -> bool {
        let is_same_stream = self.source == Source::Watch && later.source == Source::Watch;
        self.end < if is_same_stream { later.end } else { later.start }
    }

    /// Returns whether this answer shows an older write or a lower version than `earlier`, or a row that it deleted.
    pub(crate) fn is_older_than(&self, earlier: &Self) -> bool {
        let is_lower_version = self.version.zip(earlier.version).is_some_and(|(version, floor)| version < floor);
        let is_resurrected = self.stamp == earlier.stamp && earlier.presence == Presence::Deleted;
        self.is_present() && (self.stamp < earlier.stamp || is_lower_version || is_resurrected)
    }

    pub(crate) fn is_present(&self) -> bool {
        matches!(self.presence, Presence::Routable | Presence::Unroutable)
    }
}

pub(crate) fn create_file(path: &Path) -> Result<File> {
    let mut file = File::create_new(path).with_context(|| format!("cannot create {}", path.display()))?;
    file.write_all(HEADER)?;
    Ok(file)
}

pub(crate) fn append_frame(file: &mut File, records: &[Record], zstd_level: i32) -> Result<()> {
    let mut payload = postcard::to_stdvec(records)?;
    let is_compressed = payload.len() >= LEAST_COMPRESSED_BYTES;
    if is_compressed {
        payload = zstd::encode_all(&payload[..], zstd_level)?;
    }
    let frame = [&u32::try_from(payload.len())?.to_le_bytes()[..], &[is_compressed.into()], &payload].concat();
    Ok(file.write_all(&frame)?)
}

/// Writes the records of `source` to `target` as one frame, which compresses far better than a recorder's small ones.
pub(crate) fn pack_file(source: &Path, target: &Path) -> Result<()> {
    let records = read_file(source).with_context(|| format!("cannot read {}", source.display()))?;
    append_frame(&mut create_file(target)?, &records, PACKED_LEVEL)
}

pub(crate) fn read_file(path: &Path) -> Result<Vec<Record>> {
    let bytes = std::fs::read(path)?;
    let mut rest = bytes.strip_prefix(HEADER).context("the header is not that of history format 2")?;
    let mut records = Vec::new();
    while let Some((&[a, b, c, d, is_compressed], tail)) = rest.split_first_chunk()
        && let Some((payload, tail)) = tail.split_at_checked(u32::from_le_bytes([a, b, c, d]) as usize)
        && !payload.is_empty()
    {
        let payload = if is_compressed == 1 { zstd::decode_all(payload)? } else { payload.to_vec() };
        records.extend(postcard::from_bytes::<Vec<Record>>(&payload)?);
        rest = tail;
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packed_file_has_the_same_listing() {
        let directory = tempfile::tempdir().unwrap();
        let [source, target] = ["source", "target"].map(|name| directory.path().join(name));
        let rows = [3, 4, 1 << 20].map(|index| ListedRow { index, stamp: 2, is_routable: true }).into();
        let records = [Record { time: 1, node: 1, event: Event::OwnRows { start: 0, rows } }];
        append_frame(&mut create_file(&source).unwrap(), &records, 3).unwrap();
        pack_file(&source, &target).unwrap();
        assert_eq!(read_file(&target).unwrap(), records);
    }

    #[test]
    fn incomplete_last_frame_is_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("host.history");
        let records: Vec<Record> = (0..500).map(|time| Record { time, node: 1, event: Event::Ready }).collect();
        let mut file = create_file(&path).unwrap();
        append_frame(&mut file, &records[..1], 3).unwrap();
        append_frame(&mut file, &records[1..], 3).unwrap();
        assert_eq!(read_file(&path).unwrap(), records);
        file.set_len(file.metadata().unwrap().len() - 1).unwrap();
        assert_eq!(read_file(&path).unwrap(), records[..1]);
    }
}
