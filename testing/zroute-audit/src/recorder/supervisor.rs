//! Starts one agent, applies the plan's process faults to it, and restarts it if it exits.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rand::RngExt;
use zroute_fleet::Signal;

use super::environment::get_stall_path;
use super::node::Node;
use crate::faults::{Disk, Fault, FaultKind, Table};
use crate::history::Event;
use crate::plan::{MILLISECOND, SECOND, Time};

const POLL_INTERVAL: Time = 50 * MILLISECOND;
const OLD_DISK_AGE: Time = 20 * SECOND;
/// The documented bound on a shutdown.
const TERMINATION_TIMEOUT: Time = 7 * SECOND;
const PREVIOUS_AGENT_TIMEOUT: Duration = Duration::from_secs(60);
/// A recorder that starts later than this is a restart after a crash of the host.
const LATEST_FIRST_START: Time = 5 * SECOND;

/// Runs until an error occurs.
pub(super) fn supervise_agent(node: &Node) -> Result<()> {
    let boot_time = node.get_time();
    let stall_path = get_stall_path(&node.host, node.index.into());
    let boot_id = format!("boot-{boot_time}");
    node.get_agent().set_extra_arguments([
        "--dns-addr".as_ref(),
        "127.0.0.1:0".as_ref(),
        "--boot-id".as_ref(),
        boot_id.as_ref(),
        "--disk-stall-file".as_ref(),
        stall_path.as_os_str(),
        "--table-path".as_ref(),
        node.table_path.as_os_str(),
    ]);
    let is_reboot = boot_time > LATEST_FIRST_START;
    let is_replaced = is_reboot && !node.get_data_directory().exists();
    wait_for_previous_agent(&node.get_data_directory())?;
    start_agent(node, if is_replaced { Disk::Empty } else { Disk::Current }, Table::Deleted, is_reboot)?;
    for fault in node.list_faults().filter(|fault| fault.is_process_fault() && fault.start > boot_time + SECOND) {
        if matches!(fault.kind, FaultKind::Kill(Disk::Old, _)) {
            keep_running_until(node, fault.start - OLD_DISK_AGE)?;
            replace_files(&node.get_data_directory(), &get_old_disk_path(node))?;
        }
        keep_running_until(node, fault.start)?;
        apply_fault(node, fault)?;
    }
    keep_running_until(node, Time::MAX)
}

/// Waits until no process holds the lock of `data_directory`. The agents of a killed recorder end some time after it.
fn wait_for_previous_agent(data_directory: &Path) -> Result<()> {
    let lock_file = match fs::File::open(data_directory.join("lock")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result?,
    };
    let deadline = Instant::now() + PREVIOUS_AGENT_TIMEOUT;
    while let Err(error) = lock_file.try_lock() {
        ensure!(
            Instant::now() < deadline,
            "cannot lock {} within {PREVIOUS_AGENT_TIMEOUT:?}: {error}",
            data_directory.display()
        );
        std::thread::sleep(Duration::from_millis(10));
    }
    Ok(lock_file.unlock()?)
}

fn get_old_disk_path(node: &Node) -> PathBuf {
    node.host.fleet.get_directory().join(format!("old-disk-{}", node.index))
}

/// Makes the files of `target` those of `source`, and syncs them so that a power loss cannot truncate them. A file that
/// is renamed meanwhile, or that does not fit on a full disk, is missing, which is also a valid old disk.
fn replace_files(source: &Path, target: &Path) -> Result<()> {
    remove_files(target)?;
    for entry in fs::read_dir(source)? {
        let entry = entry?;
        let path = target.join(entry.file_name());
        if fs::copy(entry.path(), &path).and_then(|_| fs::File::open(&path)?.sync_all()).is_err() {
            let _ = fs::remove_file(path);
        }
    }
    Ok(())
}

fn remove_files(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    fs::read_dir(directory)?.try_for_each(|entry| Ok(fs::remove_file(entry?.path())?))
}

fn start_agent(node: &Node, disk: Disk, table: Table, is_reboot: bool) -> Result<()> {
    // The record precedes the damage, so that no crash leaves a damaged disk that the history lacks.
    node.record(Event::Started { disk, table, is_reboot });
    node.host.sink.request_flush().blocking_recv()?;
    let directory = node.get_data_directory();
    match disk {
        Disk::Current => fs::create_dir_all(&directory)?,
        Disk::Empty => remove_files(&directory)?,
        Disk::Old => replace_files(&get_old_disk_path(node), &directory)?,
        Disk::Corrupt => invert_byte(node, &directory.join("rows.log"))?,
    }
    if table == Table::Deleted && node.table_path.exists() {
        fs::remove_file(&node.table_path)?;
    }
    node.get_agent().start()?;
    node.process_id.store(node.get_agent().get_process_id().unwrap_or(0), SeqCst);
    Ok(())
}

fn invert_byte(node: &Node, path: &Path) -> Result<()> {
    use std::os::unix::fs::FileExt;
    // An agent that has not completed its first start has no log.
    let Some(bytes) = fs::read(path).ok().filter(|bytes| !bytes.is_empty()) else { return Ok(()) };
    let offset = node.create_rng(0).random_range(0..bytes.len());
    Ok(fs::File::options().write(true).open(path)?.write_all_at(&[!bytes[offset]], offset as u64)?)
}

fn keep_running_until(node: &Node, end: Time) -> Result<()> {
    loop {
        if let Some(status) = node.get_agent().get_exit_status() {
            node.process_id.store(0, SeqCst);
            let log = node.get_agent().read_log_tail();
            node.record(Event::Exited(format!("{status}: {}", log.lines().last().unwrap_or_default())));
            node.host.clock.block_until(node.get_time() + SECOND);
            start_agent(node, Disk::Current, Table::Kept, false)?;
        }
        if node.get_time() >= end {
            return Ok(());
        }
        node.host.clock.block_until(end.min(node.get_time() + POLL_INTERVAL));
    }
}

/// Sends `signal`, unless the process has exited, which [`keep_running_until`] records.
fn send_signal(node: &Node, signal: Signal) {
    let _ = node.get_agent().send_signal(signal);
}

fn apply_fault(node: &Node, fault: &Fault) -> Result<()> {
    let (agent, clock) = (node.get_agent(), &node.host.clock);
    match fault.kind {
        FaultKind::Pause => {
            node.record(Event::Paused);
            send_signal(node, Signal::STOP);
            clock.block_until(fault.end);
            send_signal(node, Signal::CONT);
            node.record(Event::Resumed);
        }
        FaultKind::Starve => {
            while node.get_time() < fault.end {
                send_signal(node, Signal::STOP);
                clock.block_until(node.get_time() + 180 * MILLISECOND);
                send_signal(node, Signal::CONT);
                clock.block_until(node.get_time() + 20 * MILLISECOND);
            }
        }
        kind => {
            node.record(Event::Killed);
            if kind == FaultKind::Terminate {
                send_signal(node, Signal::TERM);
                let deadline = node.get_time() + TERMINATION_TIMEOUT;
                while agent.get_exit_status().is_none() && node.get_time() < deadline {
                    clock.block_until(node.get_time() + POLL_INTERVAL);
                }
            }
            agent.kill()?;
            node.process_id.store(0, SeqCst);
            clock.block_until(fault.end);
            match kind {
                FaultKind::Kill(disk, table) => start_agent(node, disk, table, false)?,
                _ => start_agent(node, Disk::Current, Table::Kept, false)?,
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn start_waits_until_the_previous_agent_has_released_its_data_directory() {
        let directory = tempfile::tempdir().unwrap();
        wait_for_previous_agent(directory.path()).unwrap();
        let lock_file = fs::File::create(directory.path().join("lock")).unwrap();
        lock_file.lock().unwrap();
        std::thread::scope(|scope| {
            let waiter = scope.spawn(|| wait_for_previous_agent(directory.path()));
            std::thread::sleep(Duration::from_millis(100));
            assert!(!waiter.is_finished());
            lock_file.unlock().unwrap();
            waiter.join().unwrap().unwrap();
        });
    }
}
