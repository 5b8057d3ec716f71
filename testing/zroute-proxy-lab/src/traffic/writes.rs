//! The writes that the fleet takes in the background.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use zroute_client::{Change, Row};
use zroute_fleet::Agent;
use zroute_lab::{CANARY_APP, build_malformed_body};

use crate::dataset::{ROUTABLE_KIND, create_row};
use crate::testbed::Testbed;

const WRITE_INTERVAL: Duration = Duration::from_millis(10);

/// Each owner changes this many rows of its own in rotation.
const CHANGING_ROW_COUNT: usize = 10_000;
const FIRST_CHANGING_INSTANCE: usize = 1000;

/// Commits `rate` changes per second, spread over `owners`, and counts them. Returns only with an error.
pub(crate) async fn write_changes(owners: &[Agent], rate: u32, committed_count: &Cell<usize>) -> Result<()> {
    let write_share = async |owner: &Agent| -> Result<()> {
        let (start_time, mut written_count) = (std::time::Instant::now(), 0);
        let mut timer = tokio::time::interval(WRITE_INTERVAL);
        loop {
            timer.tick().await;
            // A slow commit makes the next transaction larger, so the rate holds.
            let due_count = (start_time.elapsed().as_secs_f64() * f64::from(rate)) as usize / owners.len();
            let changes: Vec<_> = (written_count..due_count).take(CHANGING_ROW_COUNT).map(create_change).collect();
            if !changes.is_empty() {
                owner.client.commit_transaction(&changes).await?;
                written_count += changes.len();
                committed_count.update(|count| count + changes.len());
            }
        }
    };
    try_join_all(owners.iter().map(write_share)).await.map(drop)
}

fn create_change(number: usize) -> Change {
    let row = create_row(number % CHANGING_ROW_COUNT, FIRST_CHANGING_INSTANCE, ROUTABLE_KIND);
    Change::Upsert(Row { weight: 1 + (number / CHANGING_ROW_COUNT % 1000) as u16, ..row })
}

/// Sends `count` malformed transactions to the local agent, which must reject each whole.
pub(super) async fn write_malformed_transactions(testbed: &Testbed, count: usize) -> Result<()> {
    for (name, body) in (0..count).map(build_malformed_body) {
        let result = testbed.get_local_agent().client.commit_json(body).await;
        ensure!(matches!(&result, Err(error) if error.get_status() == Some(400)), "{name} gave {result:?}");
        ensure!(matches!(testbed.table.pick(CANARY_APP, 0), Ok(None)), "{name} was partly applied");
        tokio::time::sleep(WRITE_INTERVAL).await;
    }
    Ok(())
}
