//! Child processes other than agents.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::PathBuf;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};

/// A process with piped standard input and output, which is terminated when this is dropped.
pub(crate) struct Process {
    child: Child,
    output: BufReader<ChildStdout>,
}

impl Process {
    pub(crate) fn spawn(command: &mut Command) -> Result<Self> {
        let result = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn();
        let mut child = result.with_context(|| format!("cannot run {:?}", command.get_program()))?;
        Ok(Self { output: BufReader::new(child.stdout.take().expect("stdout is piped")), child })
    }

    pub(crate) fn get_id(&self) -> u32 {
        self.child.id()
    }

    /// Ends the process with SIGKILL.
    pub(crate) fn kill(&mut self) -> Result<()> {
        Ok(self.child.kill()?)
    }

    pub(crate) fn write_empty_line(&mut self) -> Result<()> {
        Ok(self.child.stdin.as_mut().expect("stdin is piped").write_all(b"\n")?)
    }

    pub(crate) fn read_line(&mut self) -> Result<String> {
        let mut line = String::new();
        ensure!(self.output.read_line(&mut line)? > 0, "process {} closed its standard output", self.get_id());
        Ok(line.trim_end().to_owned())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        // SIGKILL would leave nginx's workers running.
        let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        let _ = self.child.wait();
    }
}

/// Returns the path of the program `name` in this program's directory.
pub(crate) fn find_sibling_program(name: &str) -> Result<PathBuf> {
    let path = std::env::current_exe()?.with_file_name(name);
    ensure!(path.exists(), "{} does not exist; run `cargo build -p {name}` with the same profile", path.display());
    Ok(path)
}

/// Returns the CPU time of the live threads of process `id` whose names start with `name_prefix`.
pub(crate) fn read_cpu_time(id: u32, name_prefix: &str) -> Result<Duration> {
    let read_thread_time = |directory: PathBuf| {
        fs::read_to_string(directory.join("comm")).ok().filter(|name| name.starts_with(name_prefix))?;
        fs::read_to_string(directory.join("schedstat")).ok()?.split(' ').next()?.parse().ok().map(Duration::from_nanos)
    };
    Ok(fs::read_dir(format!("/proc/{id}/task"))?.filter_map(|entry| read_thread_time(entry.ok()?.path())).sum())
}

/// Raises the limit on open files, which child processes inherit, to its maximum.
pub(crate) fn raise_file_limit() -> Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}
