//! A follower as a process, and a fleet whose agents have a read-only token.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tempfile::TempDir;
use zroute_client::Client;
use zroute_fleet::{Agent, Fleet, FleetOptions, PortReservation, poll_until_ok};
use zroute_table::Reader;

pub(super) const BINARY: &str = env!("CARGO_BIN_EXE_zroute");
pub(super) const READ_TOKEN: &str = "read-token-0123456789";
const WRITE_TOKEN: &str = "write-token-0123456789";
const TIMEOUT: Duration = Duration::from_secs(60);

pub(super) async fn wait_until(check: impl AsyncFnMut() -> Result<()>) -> Result<()> {
    poll_until_ok(TIMEOUT, Duration::from_millis(20), check).await
}

/// A fleet of one agent.
pub(super) struct Upstream {
    fleet: Fleet,
    /// It has the token for writes.
    pub(super) client: Client,
}

impl Upstream {
    pub(super) async fn start(arguments: &[&str]) -> Result<Self> {
        let fleet = Fleet::create_on_loopback(&FleetOptions::new(BINARY), &[("nrt", 1)])?;
        let (agent, mut all_arguments) =
            (&fleet.get_agents()[0], Vec::from_iter(arguments.iter().map(ToString::to_string)));
        for (flag, token) in [("api-token-file", WRITE_TOKEN), ("api-read-token-file", READ_TOKEN)] {
            fs::write(fleet.get_directory().join(flag), token)?;
            all_arguments.push(format!("--{flag}={}", fleet.get_directory().join(flag).display()));
        }
        agent.set_extra_arguments(all_arguments);
        agent.start()?;
        let client = Client::new(&agent.api_address.into(), Some(WRITE_TOKEN))?;
        wait_until(async || Ok(client.check_ready().await?)).await?;
        Ok(Self { fleet, client })
    }

    pub(super) fn get_agent(&self) -> &Agent {
        &self.fleet.get_agents()[0]
    }

    pub(super) fn get_read_token_path(&self) -> PathBuf {
        self.fleet.get_directory().join("api-read-token-file")
    }
}

pub(super) struct Follower {
    child: Option<Child>,
    directory: TempDir,
    port: PortReservation,
    pub(super) client: Client,
}

impl Follower {
    pub(super) fn start(upstreams: &[&Upstream], arguments: &[&str]) -> Result<Self> {
        let (directory, port) = (TempDir::new_in("/dev/shm")?, PortReservation::reserve()?);
        let client = Client::new(&port.get_address().into(), None)?;
        let mut follower = Self { child: None, directory, port, client };
        fs::write(follower.get_path("token"), READ_TOKEN)?;
        follower.restart(upstreams, arguments).map(|()| follower)
    }

    pub(super) fn restart(&mut self, upstreams: &[&Upstream], arguments: &[&str]) -> Result<()> {
        self.kill();
        let mut command = Command::new(BINARY);
        command.env_clear().arg("follow").args(arguments).arg(format!("--api-addr={}", self.get_address()));
        command.args(upstreams.iter().map(|upstream| format!("--upstream={}", upstream.get_agent().api_address)));
        command
            .arg("--upstream-token-file")
            .arg(self.get_path("token"))
            .arg("--table-path")
            .arg(self.get_path("table"));
        self.child = Some(command.stderr(File::create(self.get_path("log"))?).spawn()?);
        Ok(())
    }

    fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    pub(super) fn get_address(&self) -> SocketAddr {
        self.port.get_address()
    }

    pub(super) fn get_path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Waits until the table has a fresh answer for `app` with exactly `expected_ids`, which are sorted.
    pub(super) async fn wait_for_routes(&self, app: &str, expected_ids: &[impl AsRef<str>]) -> Result<()> {
        let result = wait_until(async || {
            let instances =
                Reader::open(self.get_path("table"))?.lookup(app, usize::MAX).ok().context("it is stale")?;
            let mut ids = Vec::from_iter(instances.iter().map(|instance| instance.route.id()));
            ids.sort_unstable();
            let is_expected = ids.iter().copied().eq(expected_ids.iter().map(AsRef::as_ref));
            ensure!(is_expected, "{app} has {} routes, such as {:?}", ids.len(), ids.first());
            Ok(())
        });
        result.await.with_context(|| fs::read_to_string(self.get_path("log")).unwrap_or_default())
    }

    pub(super) async fn wait_for_warning(&self, expected_text: &str) -> Result<()> {
        wait_until(async || {
            let warnings = self.client.get_status().await?.warnings;
            ensure!(warnings.iter().any(|warning| warning.contains(expected_text)), "the warnings are {warnings:?}");
            Ok(())
        })
        .await
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.kill();
    }
}
