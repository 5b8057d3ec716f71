//! Consumes the agents' trace files while they grow.

use std::collections::HashMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::fs::{FallocateFlags, fallocate};
use zroute_proto::NodeId;

use super::Share;
use super::setup::get_trace_path;
use crate::arrivals::{Arrivals, get_sample_range};
use crate::time::Clock;

/// The owner's id, the first and last version, and the real time in nanoseconds, each a little-endian `u64`.
const RECORD_BYTES: usize = 32;
const BUFFER_BYTES: usize = 4096 * RECORD_BYTES;
const READ_INTERVAL: Duration = Duration::from_millis(500);
/// Longer than agents buffer their records.
const FLUSH_TIME: Duration = Duration::from_millis(700);

struct Owner {
    node: usize,
    stride: u64,
    /// The highest version seen before the phases. A restarted node traces such versions again.
    loaded_version: u64,
}

pub(super) struct TraceReader {
    /// Each file with the length that has been consumed.
    files: Vec<(File, u64)>,
    owners: HashMap<u64, Owner, foldhash::fast::RandomState>,
}

impl TraceReader {
    /// Creates the files, before the agents start.
    pub(super) fn create(share: &Share) -> Result<Self> {
        let mut files = Vec::new();
        for path in share.fleet.get_agents().iter().map(get_trace_path) {
            files.push((File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?, 0));
        }
        let describe_owner = |(node, name): (usize, &String)| {
            (
                NodeId::from_name(name).0,
                Owner { node, stride: share.experiment.schedule.get_stride(node), loaded_version: 0 },
            )
        };
        Ok(Self { files, owners: share.dataset.node_names.iter().enumerate().map(describe_owner).collect() })
    }

    /// Reads records until `is_finished` is set and the agents have flushed.
    pub(super) fn read_until(&mut self, share: &Share, clock: Clock, is_finished: &AtomicBool) -> Result<Arrivals> {
        let mut arrivals = Arrivals::new(share.experiment.placements.len(), self.files.len());
        loop {
            let is_last = is_finished.load(Ordering::Relaxed);
            std::thread::sleep(if is_last { FLUSH_TIME } else { READ_INTERVAL });
            self.read_new_records(clock, &mut arrivals).context("cannot read a trace file")?;
            if is_last {
                return Ok(arrivals);
            }
        }
    }

    fn read_new_records(&mut self, clock: Clock, arrivals: &mut Arrivals) -> Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        for (offset, (file, position)) in self.files.iter_mut().enumerate() {
            while let length @ RECORD_BYTES.. = file.read_at(&mut buffer, *position)? {
                for record in buffer[..length].as_chunks::<RECORD_BYTES>().0 {
                    *position += RECORD_BYTES as u64;
                    let [id, first, last, nanos] =
                        std::array::from_fn(|index| u64::from_le_bytes(record.as_chunks().0[index]));
                    let owner = self.owners.get_mut(&id).with_context(|| format!("unknown owner id {id:#x}"))?;
                    let time = (nanos / 1000) as i64 - clock.origin_unix_micros;
                    if time < -crate::plan::schedule::CLOCK_MARGIN {
                        owner.loaded_version = owner.loaded_version.max(last);
                    } else {
                        let samples = get_sample_range(first.max(owner.loaded_version + 1), last, owner.stride);
                        arrivals.record(owner.node, samples, offset, time);
                    }
                }
            }
            // The agent keeps appending; only the consumed part's memory is released.
            if *position > 0 {
                fallocate(&*file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, *position)?;
            }
        }
        Ok(())
    }
}
