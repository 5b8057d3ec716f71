//! The thread that maps and unmaps tables for a reader.
//!
//! `mmap`, `munmap` and starting a thread all wait for the process's address space lock, for milliseconds at times, so
//! lookups must not call them. A starting agent gives its table a staging name, and this thread maps it in advance.

use std::{
    io,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use arc_swap::ArcSwap;

use super::source::{PathSource, remap_grown_table};
use crate::shared_memory::Memory;

const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// A table that is kept mapped, so that no lookup drops the last reference to it.
struct HeldTable {
    memory: Arc<Memory>,
    populated_word_count: usize,
}

/// Populates the current table and starts the thread, which ends after the last clone of the reader is dropped.
pub(super) fn start_watcher(source: &Arc<PathSource>, current: Arc<ArcSwap<Memory>>) -> io::Result<()> {
    let mut tables = Vec::new();
    hold_table(&mut tables, current.load_full());
    let source = Arc::downgrade(source);
    thread::Builder::new().name("table-watcher".into()).spawn(move || run_watcher(&source, &current, tables)).map(drop)
}

fn run_watcher(source: &Weak<PathSource>, current: &ArcSwap<Memory>, mut tables: Vec<HeldTable>) {
    loop {
        thread::sleep(POLL_INTERVAL);
        let Some(source) = source.upgrade() else { return };
        let staged = source.map_staged_table();
        if source.is_access_denied() {
            current.load().pin_file();
        }
        // This finds a successor that could not mark the table, because the file had been deleted.
        source.follow(current, &current.load_full());
        remap_grown_table(current, &current.load_full());
        source.renew_path_lease(&current.load());
        hold_table(&mut tables, current.load_full());
        match staged {
            Some(staged) => hold_table(&mut tables, staged),
            // A store visits every thread that has made a lookup.
            None if source.staged.load().is_some() => source.staged.store(None),
            None => {}
        }
        tables.retain(|table| Arc::strong_count(&table.memory) > 1);
    }
}

/// Adds `memory` to `tables` if it is new, and populates the pages that its file has gained.
fn hold_table(tables: &mut Vec<HeldTable>, memory: Arc<Memory>) {
    let table = match tables.iter().position(|table| Arc::ptr_eq(&table.memory, &memory)) {
        Some(index) => &mut tables[index],
        None => tables.push_mut(HeldTable { memory, populated_word_count: 0 }),
    };
    if table.memory.refresh_length().is_ok() {
        table.populated_word_count = table.memory.populate_from(table.populated_word_count);
    }
}
