//! Sleeping until the socket is readable or another thread interrupts.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;
use smallvec::SmallVec;

use crate::egress::Egress;

/// Interrupts [`Transport::poll`](crate::Transport::poll) from any thread.
#[derive(Clone, Debug)]
pub struct Waker(Arc<WakerState>);

#[derive(Debug)]
struct WakerState {
    event: OwnedFd,
    /// A wake-up is pending, so that further ones need no system call.
    is_signaled: AtomicBool,
}

#[derive(Default)]
pub(crate) struct Readiness {
    pub(crate) is_readable: bool,
    pub(crate) is_woken: bool,
}

impl Waker {
    pub(crate) fn new() -> io::Result<Self> {
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        Ok(Self(Arc::new(WakerState { event, is_signaled: AtomicBool::new(false) })))
    }

    /// Makes the current or else the next call of `poll` return.
    pub fn wake(&self) {
        if !self.0.is_signaled.swap(true, Ordering::AcqRel) {
            // The write fails only if the counter is saturated, and then a wake-up is already pending.
            let _ = rustix::io::write(&self.0.event, &1u64.to_ne_bytes());
        }
    }

    /// If `ignores_sockets` is set, input does not end the wait and the sockets are reported as readable.
    pub(crate) fn wait(&self, egress: &Egress, ignores_sockets: bool, timeout: Duration) -> io::Result<Readiness> {
        let sockets = egress.iter_sockets().filter(|_| !ignores_sockets).map(|socket| socket.as_fd());
        let descriptors = std::iter::once(self.0.event.as_fd()).chain(sockets);
        let mut descriptors: SmallVec<[_; 2]> =
            descriptors.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN)).collect();
        let ready_count = match poll(&mut descriptors, Timespec::try_from(timeout).ok().as_ref()) {
            Err(Errno::INTR) => return Ok(Readiness::default()),
            result => result?,
        };
        let is_woken = !descriptors[0].revents().is_empty();
        if is_woken {
            rustix::io::read(&self.0.event, &mut [0; 8])?;
            // The exchange makes the work of every caller that has omitted its write visible to this thread.
            self.0.is_signaled.swap(false, Ordering::AcqRel);
        }
        Ok(Readiness { is_readable: ready_count > usize::from(is_woken) || ignores_sockets, is_woken })
    }
}
