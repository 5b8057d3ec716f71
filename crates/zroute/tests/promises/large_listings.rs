//! Listings and explanations of an owner whose rows are larger than the memory that an agent may use beside its table.

use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use zroute_client::{Change, Instance, InstanceFilter, JsonLines};
use zroute_fleet::Agent;

use crate::large_owners::{start_fleet, write_rows};
use crate::memory::check_memory_during;

/// A listing of the rows that `write_rows` wrote before it was opened.
struct Listing {
    stream: JsonLines<Instance>,
    ids: HashSet<String>,
    max_version: u64,
}

impl Listing {
    async fn open(agent: &Agent, app: Option<&str>) -> Result<Self> {
        let max_version = agent.client.delete_instance("absent").await?;
        let filter = InstanceFilter { app: app.map(Into::into), ..InstanceFilter::default() };
        let mut listing =
            Self { stream: agent.client.list_instances(&filter).await?, ids: HashSet::new(), max_version };
        listing.read_rows(1).await?;
        Ok(listing)
    }

    async fn read_rows(&mut self, row_count: usize) -> Result<()> {
        for _ in 0..row_count {
            let row = self.stream.next().await?.context("the listing has ended")?;
            ensure!(row.version <= self.max_version, "{} is from a later instant", row.id);
            ensure!(row.metadata.get("k").map(String::len) == Some(1023), "{} lacks its metadata", row.id);
            ensure!(self.ids.insert(row.id.clone()), "{} is listed twice", row.id);
        }
        Ok(())
    }

    async fn read_to_end(mut self, total_row_count: usize) -> Result<()> {
        self.read_rows(total_row_count - self.ids.len()).await?;
        ensure!(self.stream.next().await?.is_none(), "the listing has over {total_row_count} rows");
        Ok(())
    }

    /// Rewrites the first `row_count` rows, and reads enough in between that the stream does not count as stalled.
    async fn rewrite_rows(&mut self, agent: &Agent, row_count: usize) -> Result<()> {
        for start in (0..row_count).step_by(1000) {
            write_rows(agent, start..start + 1000, 1024).await?;
            self.read_rows(500).await?;
        }
        Ok(())
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn largest_owner_is_listed_and_explained_within_the_memory_bound() -> Result<()> {
    const ROW_COUNT: usize = 250_000;
    let fleet = start_fleet(&[("nrt", 1)]).await?;
    let agent = &fleet.get_agents()[0];
    write_rows(agent, 0..ROW_COUNT, 1024).await?;

    let list = async |app| Listing::open(agent, app).await?.read_to_end(ROW_COUNT).await;
    check_memory_during("listings", [agent], async { tokio::try_join!(list(None), list(Some("large"))) }).await?;
    let explanation = check_memory_during("explanation", [agent], agent.client.explain_app("large", 2000)).await?;
    ensure!((explanation.routable_count, explanation.instances.len()) == (ROW_COUNT as u64, 2000));
    ensure!(explanation.instances.iter().all(|instance| instance.warning.is_some()), "all rows share an address");
    let apps = check_memory_during("apps", [agent], agent.client.search_apps("", 10)).await?.apps;
    ensure!(apps.len() == 1 && apps[0].routable_count == ROW_COUNT as u64, "the apps are {apps:?}");
    let url = format!("http://{}/v1/prometheus/targets", agent.client.get_address());
    let targets = check_memory_during("targets", [agent], async {
        reqwest::Client::builder().no_proxy().build()?.get(url).send().await?.text().await
    })
    .await?;
    let target_count = serde_json::from_str::<Vec<serde::de::IgnoredAny>>(&targets)?.len();
    ensure!(target_count == ROW_COUNT, "there are {target_count} targets");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn large_listing_is_of_one_instant_or_breaks() -> Result<()> {
    const ROW_COUNT: usize = 150_000;
    let fleet = start_fleet(&[("nrt", 1)]).await?;
    let agent = &fleet.get_agents()[0];
    write_rows(agent, 0..ROW_COUNT, 1024).await?;
    let steps = async {
        let mut listing = Listing::open(agent, None).await?;
        let deletes =
            Vec::from_iter((ROW_COUNT - 1000..ROW_COUNT).map(|index| Change::Delete { id: format!("i{index}") }));
        agent.client.commit_transaction(&deletes).await?;
        write_rows(agent, ROW_COUNT - 500..ROW_COUNT + 500, 1024).await?;
        listing.rewrite_rows(agent, 20_000).await?;
        listing.read_to_end(ROW_COUNT).await?;

        let mut listing = Listing::open(agent, None).await?;
        let rewrite = async {
            listing.rewrite_rows(agent, 140_000).await?;
            listing.read_to_end(ROW_COUNT).await
        };
        let error = rewrite.await.err().context("the agent has kept 140,000 replaced rows")?;
        ensure!(error.is::<zroute_client::Error>(), "expected a broken connection, got: {error}");
        Listing::open(agent, None).await?.read_to_end(ROW_COUNT).await
    };
    check_memory_during("listings", [agent], steps).await
}
