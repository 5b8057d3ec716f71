//! A test that runs again in a child process, for example on a small tmpfs.

#[path = "polling.rs"]
mod polling;

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::{env, thread};

pub(crate) use self::polling::wait_until;

/// Runs `test` in a process with its own mount namespace, on the directory of a new tmpfs of `size`.
pub(crate) fn run_on_tmpfs(size: &str, test: impl FnOnce(&Path)) {
    if let Some((_, directory)) = TestProcess::get_role() {
        return test(&directory);
    }
    let (directory, mut shell) = (tempfile::tempdir().unwrap(), Command::new("unshare"));
    shell.args(["--map-root-user", "--mount", "sh"]);
    let mount = format!("mount -t tmpfs -o size={size} tmpfs \"$TABLE_TEST_DIRECTORY\" || exit");
    let mut child = TestProcess::spawn_shell(shell, "tmpfs", directory.path(), &mount);
    wait_until("the test's process exits", || child.0.try_wait().unwrap().is_some());
    assert!(child.0.wait().unwrap().success());
}

/// The current test, running again in another process with a role. It is killed when dropped.
pub(crate) struct TestProcess(pub(crate) Child);

impl TestProcess {
    /// `shell_setup` runs in a shell that then becomes the test.
    pub(crate) fn spawn(role: &str, directory: &Path, shell_setup: &str) -> Self {
        Self::spawn_shell(Command::new("sh"), role, directory, shell_setup)
    }

    fn spawn_shell(mut command: Command, role: &str, directory: &Path, shell_setup: &str) -> Self {
        command.arg("-c").arg(format!("{shell_setup}\nexec \"$0\" \"$@\"")).arg(env::current_exe().unwrap());
        command.args(["--exact", thread::current().name().unwrap(), "--nocapture"]);
        command.env("TABLE_TEST_ROLE", role).env("TABLE_TEST_DIRECTORY", directory);
        Self(command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap())
    }

    /// In a spawned process, returns its role and directory, and arranges for it to exit with its parent.
    pub(crate) fn get_role() -> Option<(String, PathBuf)> {
        let role = (env::var("TABLE_TEST_ROLE").ok()?, env::var_os("TABLE_TEST_DIRECTORY")?.into());
        thread::spawn(|| {
            std::io::stdin().lines().for_each(drop);
            std::process::exit(1);
        });
        Some(role)
    }
}

impl Drop for TestProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}
