//! Watches of an owner whose rows are larger than the memory that an agent may use beside its table.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use zroute_client::{Change, JsonLines, Row, State, WatchEvent};
use zroute_fleet::Agent;

use crate::harness::{CONVERGENCE_LIMIT, create_row};
use crate::large_owners::{start_fleet, write_rows};
use crate::memory::check_memory_during;

const ROW_COUNT: usize = 250_000;

#[derive(Clone, Copy)]
struct WatchedRow {
    version: u64,
    is_routable: bool,
    metadata_bytes: usize,
}

/// Follows a stream about one owner, and fails if a row's version goes backward.
struct Mirror {
    stream: JsonLines<WatchEvent>,
    rows: BTreeMap<String, WatchedRow>,
    /// The number of routable rows that have all of their metadata.
    route_count: usize,
    is_synced: bool,
    reset_count: usize,
}

impl Mirror {
    async fn open(agent: &Agent, app: Option<&str>) -> Result<Self> {
        let stream = agent.client.watch_changes(app, true).await?;
        Ok(Self { stream, rows: BTreeMap::new(), route_count: 0, is_synced: false, reset_count: 0 })
    }

    fn replace_row(&mut self, id: String, row: Option<WatchedRow>) -> Option<WatchedRow> {
        let previous = if let Some(row) = row { self.rows.insert(id, row) } else { self.rows.remove(&id) };
        let count_routes =
            |row: Option<WatchedRow>| usize::from(row.is_some_and(|row| row.is_routable && row.metadata_bytes == 1024));
        self.route_count = self.route_count + count_routes(row) - count_routes(previous);
        previous
    }

    async fn read_event(&mut self) -> Result<()> {
        match self.stream.next().await?.context("the watch has ended")? {
            WatchEvent::Upsert(row) => {
                let metadata_bytes = row.metadata.iter().map(|(key, value)| key.len() + value.len()).sum();
                let watched = WatchedRow { version: row.version, is_routable: row.routable, metadata_bytes };
                let previous = self.replace_row(row.id.clone(), Some(watched)).map_or(0, |previous| previous.version);
                ensure!(previous <= row.version, "a version went from {previous} to {}", row.version);
            }
            WatchEvent::Delete { id, .. } => _ = self.replace_row(id, None),
            WatchEvent::Member { routable: false, .. } => {
                self.rows.values_mut().for_each(|row| row.is_routable = false);
                self.route_count = 0;
            }
            WatchEvent::Synced { .. } => self.is_synced = true,
            WatchEvent::Reset => {
                self.rows.clear();
                (self.route_count, self.is_synced, self.reset_count) = (0, false, self.reset_count + 1);
            }
            _ => {}
        }
        Ok(())
    }

    /// Reads until the stream is synced and meets `condition`, and checks the memory of `agent` meanwhile.
    async fn read_until(&mut self, agent: &Agent, step: &str, condition: impl Fn(&Self) -> bool) -> Result<()> {
        let read = async {
            while !(self.is_synced && condition(self)) {
                self.read_event().await?;
            }
            anyhow::Ok(())
        };
        tokio::time::timeout(CONVERGENCE_LIMIT, check_memory_during(step, [agent], read))
            .await
            .context(step.to_owned())?
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_owner_is_watched_within_the_memory_bound() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 3)]).await?;
    let [owner, agent, _] = fleet.get_agents() else { unreachable!() };
    let mut mirror = Mirror::open(agent, None).await?;
    let mut other_mirror = Mirror::open(agent, Some("other")).await?;
    let has_all_routes = |mirror: &Mirror| mirror.route_count == ROW_COUNT;
    tokio::try_join!(write_rows(owner, 0..ROW_COUNT, 1024), mirror.read_until(agent, "writes", has_all_routes))?;
    mirror = Mirror::open(agent, None).await?;
    mirror.read_until(agent, "snapshot", has_all_routes).await?;

    owner.kill()?;
    mirror.read_until(agent, "death", |mirror| mirror.route_count == 0).await?;
    owner.start()?;
    mirror.read_until(agent, "return", has_all_routes).await?;

    agent.client.set_muted(&owner.name, true).await?;
    mirror.read_until(agent, "mute", |mirror| mirror.route_count == 0).await?;
    // The agent misses these writes, so it gets them in one merge.
    agent.pause()?;
    crate::harness::wait_until(CONVERGENCE_LIMIT, async || {
        ensure!(owner.client.get_status().await?.dead_count == 1, "the paused agent is alive");
        Ok(())
    })
    .await?;
    write_rows(owner, 0..50_000, 1024).await?;
    let version = owner.client.delete_instance("i0").await?;
    agent.resume()?;
    agent.client.set_muted(&owner.name, false).await?;
    mirror.read_until(agent, "merge", |mirror| mirror.route_count == ROW_COUNT - 1).await?;
    ensure!(mirror.rows.values().filter(|row| row.version >= version - 50_000).count() == 49_999);

    owner.client.put_instance(&Row { app: "other".into(), ..create_row("last", State::Running) }).await?;
    other_mirror.read_until(agent, "other app", |mirror| mirror.rows.contains_key("last")).await?;
    ensure!(other_mirror.reset_count == 0, "the watcher of an unchanged app was reset");

    owner.kill()?;
    mirror.read_until(agent, "second death", |mirror| mirror.route_count == 0).await?;
    crate::harness::wait_until(CONVERGENCE_LIMIT, async || Ok(agent.client.remove_member(&owner.name).await?)).await?;
    mirror.read_until(agent, "purge", |mirror| mirror.rows.is_empty()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn large_snapshot_is_complete_at_synced_although_its_rows_change() -> Result<()> {
    let fleet = start_fleet(&[("nrt", 1)]).await?;
    let agent = &fleet.get_agents()[0];
    write_rows(agent, 0..100_000, 1024).await?;
    let mut mirror = Mirror::open(agent, Some("large")).await?;
    while mirror.rows.is_empty() {
        mirror.read_event().await?;
    }
    // The sockets buffer a small part of the snapshot, so most of these rows have not been sent.
    for state in [State::Draining, State::Stopped] {
        let create_change =
            |index| Change::Upsert(Row { app: "large".into(), ..create_row(&format!("i{index}"), state) });
        agent.client.commit_transaction(&Vec::from_iter((0..100).map(create_change))).await?;
    }
    mirror.read_until(agent, "snapshot", |_| true).await?;
    ensure!(mirror.rows.len() == 100_000, "the snapshot has {} rows; expected 100000", mirror.rows.len());
    mirror.read_until(agent, "changes", |mirror| mirror.route_count == 99_900).await
}
