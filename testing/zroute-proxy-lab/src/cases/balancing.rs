//! Retries and weights.

use std::collections::BTreeMap;
use std::thread;

use anyhow::{Result, ensure};
use tokio::task::block_in_place;
use zroute_client::Row;
use zroute_fleet::PortReservation;

use super::{
    REQUEST_TIMEOUT, count_responses, ensure_only_instance, start_backend_for_client, start_instance, start_ready_proxy,
};
use crate::backend::{start_backend, start_delayed_backend};
use crate::clients::{Client, HTTP_APP, Proxy};
use crate::testbed::{Testbed, wait_until};

const CLIENT_COUNT: usize = 32;
const REQUESTS_PER_CLIENT: usize = 30;

pub(super) async fn check_refusing_instance(testbed: &Testbed, client: Client) -> Result<String> {
    let closed_port = PortReservation::reserve()?;
    start_instance(testbed, "nrt-1", Row::new("refusing", HTTP_APP, closed_port.get_address())).await?;
    start_instance(testbed, "nrt-1", Row::new("healthy", HTTP_APP, start_backend("healthy".into()).await?)).await?;
    ensure_only_instance(&send_parallel_requests(&start_ready_proxy(testbed, client).await?)?, "healthy")
}

/// The instance starts to refuse after the proxy has used it, and the third region must get no request. Then the
/// instance recovers.
pub(super) async fn check_refusing_region(testbed: &Testbed, client: Client) -> Result<String> {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    let port = PortReservation::reserve()?;
    let address = port.get_address();
    let start_nearest = || start_delayed_backend("nrt-1".into(), address, || std::future::ready(()));
    runtime.spawn(start_nearest()).await??;
    let setup = async {
        start_instance(testbed, "nrt-1", Row::new("http", HTTP_APP, address)).await?;
        for node in ["syd-1", "gru-1"] {
            start_instance(testbed, node, Row::new("http", HTTP_APP, start_backend(node.into()).await?)).await?;
        }
        let proxy = start_ready_proxy(testbed, client).await?;
        wait_until_only_instance(&proxy, "nrt-1").await?;
        anyhow::Ok(proxy)
    };
    let proxy = setup.await;
    // This closes the instance's listener and connections, as a crash does.
    block_in_place(|| drop(runtime));
    let proxy = proxy?;
    let description = ensure_only_instance(&send_parallel_requests(&proxy)?, "syd-1")?;
    start_nearest().await?;
    wait_until_only_instance(&proxy, "nrt-1").await?;
    Ok(description)
}

async fn wait_until_only_instance(proxy: &Proxy, name: &str) -> Result<()> {
    let is_only_instance = async || send_parallel_requests(proxy).is_ok_and(|counts| counts.keys().eq([name]));
    wait_until(&format!("the proxy uses only {name:?}"), is_only_instance).await
}

pub(super) async fn check_weights(testbed: &Testbed, client: Client) -> Result<String> {
    const REQUEST_COUNT: usize = 3000;
    // The expected count is 30. A random pick falls outside this range in fewer than one of 10 million runs.
    const LIGHT_COUNTS: std::ops::RangeInclusive<usize> = 5..=70;
    let mut processes = Vec::new();
    for (name, weight) in [("heavy", 99), ("light", 1)] {
        let row = start_backend_for_client(client, name, &mut processes).await?;
        start_instance(testbed, "nrt-1", Row { weight, ..row }).await?;
    }
    let mut probe = client.start(testbed, &BTreeMap::new())?;
    for name in ["heavy", "light"] {
        let is_used = async || block_in_place(&mut probe).is_ok_and(|names| names == [name]);
        wait_until("the client has used both instances", is_used).await?;
    }
    let counts = block_in_place(|| count_responses((0..REQUEST_COUNT).map(|_| Ok(probe()?.pop()))))?;
    let is_proportional = counts.keys().eq(["heavy", "light"]) && LIGHT_COUNTS.contains(&counts["light"]);
    ensure!(is_proportional, "expected 1% of the requests on \"light\", got {counts:?}");
    Ok(format!("{counts:?}"))
}

fn send_parallel_requests(proxy: &Proxy) -> Result<BTreeMap<String, usize>> {
    let run_client = || Vec::from_iter((0..REQUESTS_PER_CLIENT).map(|_| proxy.send_request(REQUEST_TIMEOUT)));
    block_in_place(|| {
        thread::scope(|scope| {
            let threads = Vec::from_iter((0..CLIENT_COUNT).map(|_| scope.spawn(run_client)));
            count_responses(threads.into_iter().flat_map(|thread| thread.join().expect("a client does not panic")))
        })
    })
}
