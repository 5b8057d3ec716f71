//! The system calls that have no safe wrapper.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::process::Command;

use rustix::process::{Signal, set_parent_process_death_signal, setpriority_process};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

/// Moves the calling thread into a new network namespace, which exists until its last descriptor and process are gone.
pub(crate) fn create_namespace() -> io::Result<File> {
    // SAFETY: `NEWNET` leaves the table of file descriptors shared.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }?;
    File::open("/proc/thread-self/ns/net")
}

/// Moves the calling thread into `namespace`.
pub(crate) fn enter_namespace(namespace: &File) -> io::Result<()> {
    Ok(move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network))?)
}

/// Makes `command` run in `namespace` at nice 0, and get SIGKILL when the spawning thread ends.
pub(crate) fn confine_command(command: &mut Command, namespace: File) {
    let prepare_child = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        setpriority_process(None, 0)?;
        enter_namespace(&namespace)
    };
    // SAFETY: the closure makes only async-signal-safe system calls.
    unsafe { command.pre_exec(prepare_child) };
}

/// Creates the non-blocking TUN device `name` in the calling thread's namespace.
pub(crate) fn open_tun(name: &str) -> io::Result<File> {
    let tun = OpenOptions::new().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun")?;
    // SAFETY: an all-zero `ifreq` is valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (target, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
        *target = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TUN | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: `TUNSETIFF` accesses exactly one `ifreq`.
    match unsafe { libc::ioctl(tun.as_raw_fd(), libc::TUNSETIFF, &mut request) } {
        0 => Ok(tun),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Gives the calling thread the policy `SCHED_FIFO`.
pub(crate) fn set_realtime_priority() -> io::Result<()> {
    // SAFETY: an all-zero `sched_param` is valid.
    let mut parameters: libc::sched_param = unsafe { std::mem::zeroed() };
    parameters.sched_priority = 1;
    // SAFETY: the call only reads `parameters`.
    match unsafe { libc::sched_setscheduler(0, libc::SCHED_FIFO, &parameters) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
