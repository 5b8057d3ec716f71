//! The scheduling of threads that answer lookups.

use std::io;

/// The least that the kernel accepts, and longer than a lookup.
const SHORT_SLICE_NS: u64 = 100_000;

/// Lets the calling thread preempt others when it wakes up, instead of waiting for the end of their time slice of
/// milliseconds. Its share of a core stays the same, and it needs no privilege. Linux before 6.12 ignores it, and so does
/// a thread that may not make the call. See `journal/lookup-stalls.md`.
pub fn shorten_time_slice() {
    if let Ok(attributes) = get_attributes() {
        let attributes = libc::sched_attr { sched_runtime: SHORT_SLICE_NS, ..attributes };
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
    fn short_time_slice_keeps_the_nice_value() {
        rustix::process::setpriority_process(None, 19).unwrap();
        // A kernel without custom slices reports none.
        let expected_slice = get_attributes().unwrap().sched_runtime.min(SHORT_SLICE_NS);
        shorten_time_slice();
        let attributes = get_attributes().unwrap();
        assert_eq!((attributes.sched_nice, attributes.sched_runtime), (19, expected_slice));
    }
}
