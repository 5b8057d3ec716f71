//! The scheduling of threads that answer lookups.

use std::io;

/// The least that the kernel accepts, and longer than a lookup.
const SHORT_SLICE_NS: u64 = 100_000;
/// Gives a thread three quarters of a core that it shares with one other. More would let a flood of lookups starve the
/// protocol on a machine with one core.
const NICE_DECREMENT: i32 = 5;

/// Lets the calling thread preempt others when it wakes up, instead of waiting milliseconds for the end of their time
/// slice, and lowers its nice value. Linux before 6.12 ignores the first, and refuses the second without `RLIMIT_NICE` or
/// `CAP_SYS_NICE`. See `journal/measurements/lookup-stalls.md`.
pub fn prioritize_thread() {
    let Ok(attributes) = get_attributes() else { return };
    for sched_nice in [attributes.sched_nice, attributes.sched_nice - NICE_DECREMENT] {
        let attributes = libc::sched_attr { sched_runtime: SHORT_SLICE_NS, sched_nice, ..attributes };
        // SAFETY: the kernel only reads `attributes`, whose `size` field it has set to at most the structure's size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

fn get_attributes() -> io::Result<libc::sched_attr> {
    // SAFETY: the structure has only integers, and the kernel writes at most its size.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        match libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size_of::<libc::sched_attr>(), 0) {
            0 => Ok(attributes),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_gets_a_short_slice_and_the_nice_value_that_it_may_set() {
        let set_nice = |nice| rustix::process::setpriority_process(None, nice);
        set_nice(19).unwrap();
        let expected_nice = if set_nice(19 - NICE_DECREMENT).is_ok() { 19 - NICE_DECREMENT } else { 19 };
        set_nice(19).unwrap();
        // A kernel without custom slices reports none.
        let expected_slice = get_attributes().unwrap().sched_runtime.min(SHORT_SLICE_NS);
        prioritize_thread();
        let attributes = get_attributes().unwrap();
        assert_eq!((attributes.sched_nice, attributes.sched_runtime), (expected_nice, expected_slice));
    }
}
