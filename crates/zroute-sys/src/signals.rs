//! Keeps a library's threads from taking the signals of the program that links it.

use std::mem::MaybeUninit;
use std::ptr;

/// A fault raises these in its own thread, and is fatal if they are blocked.
const SYNCHRONOUS_SIGNALS: [libc::c_int; 6] =
    [libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSEGV, libc::SIGSYS, libc::SIGTRAP];

/// Restores a thread's signal mask when it is dropped.
struct SavedMask(libc::sigset_t);

impl Drop for SavedMask {
    fn drop(&mut self) {
        // SAFETY: the set is initialized.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.0, ptr::null_mut()) };
    }
}

/// Calls `start_threads` with all asynchronous signals blocked. The threads that it starts keep them blocked.
pub fn run_with_signals_blocked<T>(start_threads: impl FnOnce() -> T) -> T {
    let (mut blocked, mut previous) = (MaybeUninit::zeroed(), MaybeUninit::zeroed());
    // SAFETY: both pointers are valid for a `sigset_t`, for which zero bytes are a valid value.
    let _saved_mask = unsafe {
        libc::sigfillset(blocked.as_mut_ptr());
        for signal in SYNCHRONOUS_SIGNALS {
            libc::sigdelset(blocked.as_mut_ptr(), signal);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, blocked.as_ptr(), previous.as_mut_ptr());
        SavedMask(previous.assume_init())
    };
    start_threads()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_blocked(signal: libc::c_int) -> bool {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let mask = status.lines().find_map(|line| line.strip_prefix("SigBlk:")).unwrap();
        u64::from_str_radix(mask.trim(), 16).unwrap() >> (signal - 1) & 1 == 1
    }

    /// K1124.
    #[test]
    fn new_thread_blocks_asynchronous_signals_and_the_caller_keeps_its_mask() {
        let get_states = || [libc::SIGHUP, libc::SIGBUS].map(is_blocked);
        let initial_states = get_states();
        assert_eq!(run_with_signals_blocked(|| std::thread::spawn(get_states)).join().unwrap(), [true, false]);
        assert_eq!(get_states(), initial_states);
    }
}
