//! The host's report that it was restored from a snapshot of its memory.

use std::io::ErrorKind;

use rand::TryRng;
use rand::rngs::SysRng;
use zroute_sys::VmGeneration;
use zroute_table::read_boot_clock;

const DEVICE_PATH: &str = "/dev/vmclock0";

/// Returns `None` if the host has no such device, or the agent cannot read it.
pub(super) fn open_vm_generation() -> Option<VmGeneration> {
    let device = VmGeneration::open(DEVICE_PATH);
    if let Some(error) = device.as_ref().err().filter(|error| error.kind() != ErrorKind::NotFound) {
        tracing::warn!(%error, "cannot read {DEVICE_PATH}, so only peers can reveal a restore of this virtual machine");
    }
    device.ok()
}

/// A snapshot has the state of the process's generators. The kernel reseeds its own if the host has a VM generation ID,
/// and otherwise the clock's nanoseconds differ.
pub(super) fn draw_system_seed() -> u64 {
    SysRng.try_next_u64().unwrap_or_default() ^ read_boot_clock().as_nanos() as u64
}
