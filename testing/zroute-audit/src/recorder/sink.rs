//! Appends records to the history file on a thread of its own, so that a slow disk delays no observation.

use std::fs::File;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::history::{self, Record};

const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Above this backlog the run fails, since dropping records could hide a violation.
const MAX_PENDING_RECORDS: usize = 10_000_000;

#[derive(Default)]
struct Pending {
    records: Vec<Record>,
    waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Clone, Default)]
pub(crate) struct Sink(Arc<(Mutex<Pending>, Condvar)>);

impl Sink {
    pub(crate) fn push(&self, record: Record) {
        self.0.0.lock().records.push(record);
    }

    /// Returns a receiver that completes once all records pushed so far are in the file.
    pub(crate) fn request_flush(&self) -> oneshot::Receiver<()> {
        let (sender, receiver) = oneshot::channel();
        self.0.0.lock().waiters.push(sender);
        self.0.1.notify_one();
        receiver
    }

    /// Writes frames until an error occurs.
    pub(crate) fn write_frames(&self, mut file: File, is_synced: bool) -> Result<()> {
        loop {
            let mut guard = self.0.0.lock();
            self.0.1.wait_while_for(&mut guard, |pending| pending.waiters.is_empty(), FLUSH_INTERVAL);
            let Pending { records, waiters } = std::mem::take(&mut *guard);
            drop(guard);
            ensure!(records.len() <= MAX_PENDING_RECORDS, "{} records are waiting for the disk", records.len());
            if !records.is_empty() {
                history::append_frame(&mut file, &records, zstd::DEFAULT_COMPRESSION_LEVEL)?;
                if is_synced {
                    file.sync_data()?;
                }
            }
            for waiter in waiters {
                // The receiver is gone if its task was cancelled.
                let _ = waiter.send(());
            }
        }
    }
}
