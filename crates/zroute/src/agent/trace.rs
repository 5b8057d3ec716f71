//! Records when each transaction became visible, for measurements of the propagation time.
//!
//! A record is four little-endian 64-bit integers: the owner's id, the first version, the last version and the Unix
//! time in nanoseconds.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use zroute_proto::NodeId;

const FLUSH_INTERVAL: Duration = Duration::from_millis(400);
/// Records beyond this size are dropped while the file is stalled.
const MAX_BUFFERED_BYTES: usize = 32 << 20;

pub(super) struct Trace {
    file: File,
    buffer: Mutex<Vec<u8>>,
}

impl Trace {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        Ok(Self { file: File::options().create(true).append(true).open(path)?, buffer: Mutex::default() })
    }

    pub(super) fn record_versions(&self, owner: NodeId, first_version: u64, last_version: u64, unix_time: Duration) {
        let record = [owner.0, first_version, last_version, unix_time.as_nanos() as u64].map(u64::to_le_bytes);
        let mut buffer = self.buffer.lock().unwrap_or_else(PoisonError::into_inner);
        if buffer.len() < MAX_BUFFERED_BYTES {
            buffer.extend_from_slice(record.as_flattened());
        }
    }

    pub(super) fn flush(&self) {
        let mut buffer = self.buffer.lock().unwrap_or_else(PoisonError::into_inner);
        let next_buffer = Vec::with_capacity(2 * buffer.len());
        let records = std::mem::replace(&mut *buffer, next_buffer);
        drop(buffer);
        if let Err(error) = (&self.file).write_all(&records) {
            tracing::warn!(%error, "cannot write to trace-file");
        }
    }

    pub(super) fn flush_periodically(&self) -> ! {
        loop {
            std::thread::sleep(FLUSH_INTERVAL);
            self.flush();
        }
    }
}
