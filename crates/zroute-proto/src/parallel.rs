//! Work that a driver spreads over threads before it submits a write. The state machine never uses it.

use std::panic::resume_unwind;
use std::sync::{Mutex, PoisonError};
use std::thread::{Builder, scope};

/// Returns the result of `convert` for each of `items`, in their order. The caller is one of at most `thread_count` threads.
pub fn map_in_parallel<T: Send, R: Send>(
    items: Vec<T>,
    thread_count: usize,
    convert: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let (thread_count, queue) = (thread_count.min(items.len()), Mutex::new(items.into_iter().enumerate()));
    let take_item = || queue.lock().unwrap_or_else(PoisonError::into_inner).next();
    let run_worker = || Vec::from_iter(std::iter::from_fn(take_item).map(|(index, item)| (index, convert(item))));
    let mut results = scope(|scope| {
        // If a thread cannot be created, the others take its items.
        let workers = Vec::from_iter((1..thread_count).flat_map(|_| Builder::new().spawn_scoped(scope, run_worker)));
        let mut results = run_worker();
        results
            .extend(workers.into_iter().flat_map(|worker| worker.join().unwrap_or_else(|panic| resume_unwind(panic))));
        results
    });
    results.sort_unstable_by_key(|(index, _)| *index);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Runs both tasks, concurrently if `thread_count` allows.
pub(crate) fn run_both(thread_count: usize, mut first: impl FnMut() + Send, mut second: impl FnMut() + Send) {
    map_in_parallel(vec![&mut first as &mut (dyn FnMut() + Send), &mut second], thread_count, |task| task());
}
