//! Waiting for a change of an app without polling.
//!
//! While any caller waits, one thread of the reader sleeps on a futex in the table. The writer wakes it after each change
//! that can add an instance to an answer, and it wakes the callers whose apps have changed.

use std::{
    collections::HashMap,
    future::Future,
    pin::{Pin, pin},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    task::{Context, Poll, Wake, Waker},
    thread::{self, Thread},
    time::{Duration, Instant},
};

use super::{Reader, Selection};
use crate::{
    LookupError,
    label::Label,
    layout::{directory::TrieKind, header},
};

/// The thread also wakes this often, since no writer wakes it after a replacement of the table, or before release 0.4.0.
const MAX_SLEEP: Duration = Duration::from_millis(100);

/// The stamps of an app's routes and of its startable instances.
type Stamps = [Result<u64, LookupError<u64>>; 2];

#[derive(Default)]
struct WaiterState {
    /// The callers by app and ID, each with the stamps that it has seen.
    wakers: HashMap<Label, HashMap<u64, (Stamps, Waker)>>,
    next_id: u64,
    is_thread_running: bool,
}

#[derive(Default)]
pub(super) struct Waiters(Mutex<WaiterState>);

impl Waiters {
    fn lock_state(&self) -> MutexGuard<'_, WaiterState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// The future of [`Reader::watch_app`].
#[derive(Debug)]
#[must_use = "it waits only if it is awaited"]
pub struct AppChange<'a> {
    reader: &'a Reader,
    app: Label,
    stamps: Stamps,
    /// The key in [`WaiterState::wakers`], from the first poll on.
    id: Option<u64>,
}

impl Future for AppChange<'_> {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let (reader, is_first_poll) = (self.reader, self.id.is_none());
        let mut state = reader.waiters.lock_state();
        state.next_id += 1;
        let id = *self.id.get_or_insert(state.next_id);
        state.wakers.entry(self.app).or_default().insert(id, (self.stamps.clone(), context.waker().clone()));
        if !state.is_thread_running {
            let reader = reader.clone();
            let builder = thread::Builder::new().name("table-waiter".into());
            zroute_sys::run_with_signals_blocked(|| builder.spawn(move || reader.wake_waiters()))
                .expect("cannot start the thread that waits for routes");
            state.is_thread_running = true;
        }
        drop(state);
        // The thread may have passed a change before the registration.
        if reader.get_stamps(&self.app) != self.stamps {
            if !is_first_poll {
                return Poll::Ready(());
            }
            // However often the app changes, a loop over these futures yields to its timeout and to other tasks.
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }
}

impl Drop for AppChange<'_> {
    fn drop(&mut self) {
        let Some(id) = self.id else { return };
        let mut state = self.reader.waiters.lock_state();
        if let Some(wakers) = state.wakers.get_mut(&self.app) {
            wakers.remove(&id);
            if wakers.is_empty() {
                state.wakers.remove(&self.app);
            }
        }
    }
}

struct ThreadWaker(Thread);

impl Wake for ThreadWaker {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

impl Reader {
    /// Returns a future that completes once `app` may have gained a route or a startable instance since this call. Call
    /// it before the lookup whose answer is to change. It works with any async runtime.
    pub fn watch_app(&self, app: &str) -> AppChange<'_> {
        // No row has the empty app, and none has a name that is too long for a label.
        let app = Label::new(app).unwrap_or(Label::EMPTY);
        AppChange { reader: self, app, stamps: self.get_stamps(&app), id: None }
    }

    /// Completes once `selection` admits an instance of `app`, live or last known. Use the timeout of your runtime.
    pub async fn wait_for_route_async(&self, app: &str, selection: &Selection<'_>) {
        loop {
            let change = self.watch_app(app);
            if matches!(self.pick_selected(app, selection, 0, &[]), Ok(Some(_)) | Err(LookupError::Stale(Some(_)))) {
                return;
            }
            change.await;
        }
    }

    /// Like [`Self::wait_for_route_async`], but blocks the calling thread. Returns false after `timeout`.
    pub fn wait_for_route(&self, app: &str, selection: &Selection<'_>, timeout: Duration) -> bool {
        let (start, waker) = (Instant::now(), Waker::from(Arc::new(ThreadWaker(thread::current()))));
        let mut route = pin!(self.wait_for_route_async(app, selection));
        while route.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            let Some(remaining_time) = timeout.checked_sub(start.elapsed()) else { return false };
            thread::park_timeout(remaining_time);
        }
        true
    }

    /// A writer can stop for any time within a change of visibility, where the answer may change while no sequence does.
    /// These stamps then change once in [`MAX_SLEEP`]. A new value in each call would make every caller spin.
    fn get_stamps(&self, app: &Label) -> Stamps {
        let count_sleep_intervals = || !(header::read_clock_ms() / MAX_SLEEP.as_millis() as u64);
        [TrieKind::Routes, TrieKind::Startable]
            .map(|kind| self.get_trie_stamp(app.as_str(), kind, count_sleep_intervals))
    }

    /// Runs until no caller waits.
    fn wake_waiters(&self) {
        loop {
            let memory = self.current.load_full();
            let sequence = memory.get_words().acquire(header::COMMIT_SEQUENCE).unwrap_or_default();
            let mut state = self.waiters.lock_state();
            let mut woken = Vec::new();
            state.wakers.retain(|app, wakers| {
                let stamps = self.get_stamps(app);
                woken.extend(
                    wakers.extract_if(|_, (seen_stamps, _)| *seen_stamps != stamps).map(|(_, (_, waker))| waker),
                );
                !wakers.is_empty()
            });
            let has_waiters = !state.wakers.is_empty();
            state.is_thread_running = has_waiters;
            drop(state);
            woken.into_iter().for_each(Waker::wake);
            if !has_waiters {
                return;
            }
            memory.get_words().wait_for_wake(header::COMMIT_SEQUENCE, sequence, MAX_SLEEP);
        }
    }
}
