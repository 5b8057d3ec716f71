//! One agent process and its files.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use zroute_client::Client;

const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const LOG_TAIL_LINE_COUNT: usize = 12;

/// The data directory with which an agent restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// The directory as the agent left it.
    Current,
    /// The copy made by [`Agent::save_disk`].
    Old,
    /// That copy with the original `members.json`, so that it is not recognized, like a snapshot of a whole disk.
    Snapshot,
    /// No directory.
    Empty,
}

impl Disk {
    /// Returns the state of the table that goes with this disk. A host that loses writes also loses its table.
    pub fn get_default_table(self) -> TableState {
        if self == Self::Current { TableState::Kept } else { TableState::Deleted }
    }
}

/// The route table with which an agent restarts. An agent recovers its own rows from a kept table, so only a restart
/// without it tests the log and the recovery from peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableState {
    /// The file as the agent left it.
    Kept,
    /// No file.
    Deleted,
}

/// The command line of the next start.
#[derive(Debug)]
pub(crate) struct Launch {
    pub(crate) binary: PathBuf,
    pub(crate) arguments: Vec<OsString>,
    pub(crate) extra_arguments: Vec<OsString>,
    /// Cleared by the first start: a founder that restarts with an empty disk must rejoin, not found a second cluster.
    pub(crate) bootstrap: bool,
    pub(crate) process_group: i32,
    pub(crate) child: Option<Child>,
}

/// An agent of a fleet, running or not.
pub struct Agent {
    /// The node's index in the layout.
    pub index: usize,
    /// The node's name.
    pub name: String,
    /// The name of the node's region.
    pub region: String,
    /// The address that peers use.
    pub gossip_address: SocketAddr,
    /// The address of the HTTP API.
    pub api_address: SocketAddr,
    /// A client for the HTTP API.
    pub client: Client,
    /// The agent's `--data-dir`.
    pub data_directory: PathBuf,
    /// The agent's `--table-path`.
    pub table_path: PathBuf,
    /// Receives the standard error of every start.
    pub log_path: PathBuf,
    pub(crate) launch: Mutex<Launch>,
}

/// Spawns `command`, and returns once the child has its own address space.
///
/// [`Command::spawn`] can return earlier, while `/proc` still reports this process's memory as the child's. The kernel
/// closes the child's close-on-exec descriptors only after it has replaced the address space.
fn spawn_and_wait_for_exec(command: &mut Command) -> io::Result<Child> {
    let (mut reader, writer) = io::pipe()?;
    let child = command.spawn()?;
    drop(writer);
    io::copy(&mut reader, &mut io::sink())?;
    Ok(child)
}

impl Agent {
    /// Starts the process without waiting for it to become ready.
    pub fn start(&self) -> Result<()> {
        ensure!(self.get_process_id().is_none(), "{} is already running", self.name);
        let log = File::options().create(true).append(true).open(&self.log_path)?;
        let mut launch = self.lock_launch();
        let mut command = Command::new(&launch.binary);
        command.args(&launch.arguments).args(&launch.extra_arguments).args(launch.bootstrap.then_some("--bootstrap"));
        // Settings meant for the user's own agent must not reach this one.
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"ZROUTE_")) {
            command.env_remove(name);
        }
        command.process_group(launch.process_group).stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        let child = spawn_and_wait_for_exec(&mut command);
        launch.child = Some(child.with_context(|| format!("cannot start {}", launch.binary.display()))?);
        launch.bootstrap = false;
        Ok(())
    }

    /// Sets the arguments that later starts append to the fleet's, replacing any earlier ones.
    pub fn set_extra_arguments(&self, arguments: impl IntoIterator<Item = impl Into<OsString>>) {
        self.lock_launch().extra_arguments = arguments.into_iter().map(Into::into).collect();
    }

    /// Sets the program that later starts run.
    pub fn set_binary(&self, binary: impl Into<PathBuf>) {
        self.lock_launch().binary = binary.into();
    }

    /// Returns the process id while the process exists.
    pub fn get_process_id(&self) -> Option<u32> {
        let mut launch = self.lock_launch();
        let child = launch.child.as_mut()?;
        matches!(child.try_wait(), Ok(None)).then(|| child.id())
    }

    /// Returns the exit status of a process that ended other than by [`Self::kill`].
    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        self.lock_launch().child.as_mut()?.try_wait().ok()?
    }

    /// Sends `signal` to the running process.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let mut launch = self.lock_launch();
        let child = launch.child.as_mut().with_context(|| format!("{} is not running", self.name))?;
        // The id of a child that has been waited for may belong to another process.
        ensure!(child.try_wait()?.is_none(), "{} has exited", self.name);
        Ok(kill_process(Pid::from_child(child), signal)?)
    }

    /// Stops the process with SIGSTOP.
    pub fn pause(&self) -> Result<()> {
        self.send_signal(Signal::STOP)
    }

    /// Continues the process with SIGCONT.
    pub fn resume(&self) -> Result<()> {
        self.send_signal(Signal::CONT)
    }

    /// Ends the process with SIGKILL, if it runs, and waits for its exit.
    pub fn kill(&self) -> Result<()> {
        let child = self.lock_launch().child.take();
        if let Some(mut child) = child {
            child.kill()?;
            child.wait()?;
        }
        Ok(())
    }

    /// Sends SIGTERM and waits for the process to exit.
    pub async fn terminate(&self, timeout: Duration) -> Result<ExitStatus> {
        self.send_signal(Signal::TERM)?;
        self.wait_for_exit(timeout).await
    }

    /// Waits for the process to exit by itself.
    pub async fn wait_for_exit(&self, timeout: Duration) -> Result<ExitStatus> {
        let get_status = async || self.get_exit_status().with_context(|| format!("{} has not exited", self.name));
        crate::poll_until_ok(timeout, READY_POLL_INTERVAL, get_status).await
    }

    /// Copies the data directory for a later restart with [`Disk::Old`]. A running process is paused meanwhile.
    pub fn save_disk(&self) -> Result<()> {
        let paused = self.pause().is_ok();
        let result = replace_directory(&self.get_saved_directory(), Some(&self.data_directory));
        if paused {
            self.resume()?;
        }
        result
    }

    /// Kills the process if it runs, and starts it with `disk` and [`Disk::get_default_table`].
    pub fn restart(&self, disk: Disk) -> Result<()> {
        self.restart_with_table(disk, disk.get_default_table())
    }

    /// Kills the process if it runs, and starts it with `disk` and `table`.
    pub fn restart_with_table(&self, disk: Disk, table: TableState) -> Result<()> {
        self.kill()?;
        if table == TableState::Deleted && self.table_path.exists() {
            fs::remove_file(&self.table_path)?;
        }
        match disk {
            Disk::Current => {}
            Disk::Old => replace_directory(&self.data_directory, Some(&self.get_saved_directory()))?,
            Disk::Snapshot => {
                let members_path = self.data_directory.join("members.json");
                let moved_path = self.data_directory.with_extension("members");
                fs::rename(&members_path, &moved_path)?;
                replace_directory(&self.data_directory, Some(&self.get_saved_directory()))?;
                fs::rename(moved_path, members_path)?;
                // A write gives the log equal change and modification times, as a snapshot keeps them.
                let log_path = self.data_directory.join("rows.log");
                fs::write(&log_path, fs::read(&log_path)?)?;
            }
            Disk::Empty => replace_directory(&self.data_directory, None)?,
        }
        self.start()
    }

    /// Waits until the agent reports that it is ready. The error carries the end of its log.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<()> {
        let start = Instant::now();
        let client = self.client.clone().with_timeout(STATUS_TIMEOUT);
        while !client.get_status().await.is_ok_and(|status| status.ready && status.node == self.name) {
            if let Some(status) = self.get_exit_status() {
                bail!("{} ended with {status}:\n{}", self.name, self.read_log_tail());
            }
            ensure!(
                start.elapsed() < timeout,
                "{} is not ready after {timeout:.1?}:\n{}",
                self.name,
                self.read_log_tail()
            );
            // Frequent polls would slow a host on which many agents start. This adds at most 6% to a measured time.
            tokio::time::sleep(READY_POLL_INTERVAL.max(start.elapsed() / 16)).await;
        }
        Ok(())
    }

    /// Returns the last lines of the agent's log.
    pub fn read_log_tail(&self) -> String {
        let bytes = fs::read(&self.log_path).unwrap_or_default();
        let text = String::from_utf8_lossy(&bytes);
        let lines: Vec<_> = text.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }

    fn get_saved_directory(&self) -> PathBuf {
        self.data_directory.with_extension("saved")
    }

    fn lock_launch(&self) -> MutexGuard<'_, Launch> {
        self.launch.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Agent {
    fn drop(&mut self) {
        let _ = self.kill();
    }
}

/// Removes `destination` and, if there is a `source`, makes it a copy of that.
fn replace_directory(destination: &Path, source: Option<&Path>) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    if let Some(source) = source {
        let output = Command::new("cp").arg("-a").arg(source).arg(destination).output().context("cannot run cp")?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    }
    Ok(())
}
