//! Work of a start on short-lived threads. A pool would stay in every agent, and in every proxy that links the table.

use std::collections::VecDeque;
use std::panic::resume_unwind;
use std::sync::{Arc, Mutex};
use std::thread::{self, Scope, ScopedJoinHandle};

/// More threads gain little, since the work waits for memory.
const MAX_THREAD_COUNT: usize = 8;
/// A thread's start takes as long as the work for about 200 rows.
const MIN_THREAD_ROWS: usize = 20_000;
/// Smaller parts even out the threads' times.
const PARTS_PER_THREAD: usize = 4;

/// Runs `work` on a new thread. If none can be created, runs it on this one, and returns its result as the error.
fn spawn_or_run<'scope, R: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    work: impl FnOnce() -> R + Send + 'scope,
) -> Result<ScopedJoinHandle<'scope, R>, R> {
    // A failed spawn drops its closure, so both attempts share `work`.
    let shared_work = Arc::new(Mutex::new(Some(work)));
    let run = move || shared_work.lock().ok().and_then(|mut work| work.take()).expect("only one attempt runs")();
    thread::Builder::new().spawn_scoped(scope, run.clone()).map_err(|_| run())
}

/// Maps `items` in order, each on a thread of its own, with up to `thread_count` running ahead of the consumer.
pub fn map_ahead<'scope, T: Send + 'scope, R: Send + 'scope>(
    scope: &'scope Scope<'scope, '_>,
    items: impl Iterator<Item = T>,
    thread_count: usize,
    map_item: &'scope (impl Fn(T) -> R + Sync),
) -> impl Iterator<Item = R> {
    let (mut items, mut threads) = (items.fuse(), VecDeque::new());
    std::iter::from_fn(move || {
        let started = items.by_ref().take(thread_count - threads.len());
        threads.extend(started.map(|item| spawn_or_run(scope, move || map_item(item))));
        Some(match threads.pop_front()? {
            Ok(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
            Err(result) => result,
        })
    })
}

fn count_threads(row_count: usize) -> usize {
    match (row_count / MIN_THREAD_ROWS).min(MAX_THREAD_COUNT) {
        ..2 => 1,
        count => thread::available_parallelism().map_or(1, |core_count| count.min(core_count.get())),
    }
}

/// Visits `items`, which stand for `row_count` rows in all, in parallel if that is worth it.
pub fn visit_items<T: Send>(items: &mut [T], row_count: usize, visit_item: impl Fn(&mut T) + Sync) {
    let part_length = items.len().div_ceil(count_threads(row_count)).max(1);
    let visit_part = |part: &mut [T]| part.iter_mut().for_each(&visit_item);
    thread::scope(|scope| {
        let mut parts = items.chunks_mut(part_length);
        let own_part = parts.next();
        parts.for_each(|part| drop(spawn_or_run(scope, || visit_part(part))));
        own_part.into_iter().for_each(visit_part);
    });
}

/// Maps consecutive parts of `0..length`, which stand for `row_count` rows in all, in parallel if that is worth it.
pub fn map_ranges<R: Send>(
    length: usize,
    row_count: usize,
    map_range: impl Fn(std::ops::Range<usize>) -> R + Sync,
) -> Vec<R> {
    let thread_count = count_threads(row_count);
    if thread_count == 1 {
        return vec![map_range(0..length)];
    }
    let step = length.div_ceil(PARTS_PER_THREAD * thread_count).max(1);
    let ranges = (0..length).step_by(step).map(|start| start..length.min(start + step));
    thread::scope(|scope| map_ahead(scope, ranges, thread_count, &map_range).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_index_is_covered_once() {
        for (length, row_count) in [(0, 1 << 20), (5, 0), (5, 1 << 20), (1001, 1 << 20)] {
            assert_eq!(map_ranges(length, row_count, Vec::from_iter).concat(), Vec::from_iter(0..length));
            let mut visit_counts = vec![0; length];
            visit_items(&mut visit_counts, row_count, |count| *count += 1);
            assert_eq!(visit_counts, vec![1; length]);
        }
    }
}
