//! Numbers of requests and channels above the defaults of xDS clients and HTTP/2.

use std::io::ErrorKind;
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use anyhow::{Result, ensure};
use tokio::sync::RwLock;
use tokio::task::block_in_place;
use zroute_client::{Change, Row};

use super::{REQUEST_TIMEOUT, count_responses, ensure_only_instance, start_instance, start_ready_proxy};
use crate::backend::start_delayed_backend;
use crate::clients::{Client, GRPC_APP, HTTP_APP, read_instance_name, spawn_grpc_program, start_grpc_backend};
use crate::process::Process;
use crate::testbed::{Testbed, wait_until};

const GRPC_LOAD: &str = include_str!("grpc_load.py");
const CONCURRENT_REQUEST_COUNT: usize = 1500;
/// The requests that start at once, few enough for the listen backlogs.
const BATCH_REQUEST_COUNT: usize = 50;
const CHANNEL_COUNT: usize = 1000;

/// The instance answers only after every request has reached it or has failed.
pub(super) async fn check_concurrent_requests(testbed: &Testbed, client: Client) -> Result<String> {
    let state = Arc::new((RwLock::new(()), AtomicUsize::new(0)));
    let backend_state = state.clone();
    let wait_for_release = move || {
        let state = backend_state.clone();
        async move {
            state.1.fetch_add(1, Ordering::Relaxed);
            drop(state.0.read().await);
        }
    };
    let address = start_delayed_backend("healthy".into(), "127.0.0.1:0".parse()?, wait_for_release).await?;
    start_instance(testbed, "nrt-1", Row::new("healthy", HTTP_APP, address)).await?;
    let proxy = start_ready_proxy(testbed, client).await?;

    let (lock, arrival_count) = &*state;
    let (guard, mut streams) = (lock.write().await, Vec::new());
    let initial_count = arrival_count.load(Ordering::Relaxed);
    while streams.len() < CONCURRENT_REQUEST_COUNT {
        for _ in 0..BATCH_REQUEST_COUNT {
            streams.push_mut(proxy.start_request()?).set_nonblocking(true)?;
        }
        let is_pending =
            |stream: &&TcpStream| stream.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        let have_arrived =
            async || arrival_count.load(Ordering::Relaxed) - initial_count >= streams.iter().filter(is_pending).count();
        wait_until(&format!("{} requests have reached the instance or failed", streams.len()), have_arrived).await?;
    }
    streams.iter().try_for_each(|stream| stream.set_nonblocking(false))?;
    drop(guard);
    let responses = streams.into_iter().map(|stream| read_instance_name(stream, REQUEST_TIMEOUT));
    ensure_only_instance(&block_in_place(|| count_responses(responses))?, "healthy")
}

pub(super) async fn check_concurrent_calls(testbed: &Testbed) -> Result<String> {
    let mut process =
        spawn_grpc_program(testbed, GRPC_LOAD, &["calls", GRPC_APP, &CONCURRENT_REQUEST_COUNT.to_string()])?;
    let address = block_in_place(|| process.read_line())?.parse()?;
    start_instance(testbed, "nrt-1", Row::new("healthy", GRPC_APP, address)).await?;
    process.write_empty_line()?;
    ensure_success_count(&mut process, CONCURRENT_REQUEST_COUNT)
}

pub(super) async fn check_channels(testbed: &Testbed) -> Result<String> {
    let (_backend, address) = block_in_place(|| start_grpc_backend("healthy"))?;
    let create_row = |index| Row::new(format!("i{index}"), format!("{GRPC_APP}-{index}"), address);
    let changes = Vec::from_iter((0..CHANNEL_COUNT).map(create_row).map(Change::Upsert));
    testbed.get_local_agent().client.commit_transaction(&changes).await?;
    let mut process = spawn_grpc_program(testbed, GRPC_LOAD, &["channels", GRPC_APP, &CHANNEL_COUNT.to_string()])?;
    ensure_success_count(&mut process, CHANNEL_COUNT)
}

fn ensure_success_count(process: &mut Process, expected_count: usize) -> Result<String> {
    let success_count: usize = block_in_place(|| process.read_line())?.parse()?;
    let description = format!("{success_count} of {expected_count} calls succeeded");
    ensure!(success_count == expected_count, description);
    Ok(description)
}
