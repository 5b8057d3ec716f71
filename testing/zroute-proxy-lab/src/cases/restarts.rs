//! Restarts of the proxies' agent.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{iter, thread};

use anyhow::{Context, Result, ensure};
use tokio::task::block_in_place;
use zroute_client::{Change, Row};
use zroute_fleet::{Disk, PortReservation};

use super::{
    REQUEST_TIMEOUT, count_responses, ensure_only_instance, list_addresses, start_instance, start_ready_proxy,
};
use crate::backend::start_backend;
use crate::clients::{Client, HTTP_APP, run_dig};
use crate::service_manager::ServiceManager;
use crate::testbed::{SETUP_TIMEOUT, Testbed, wait_until};

/// `RestartSec` of the package's unit.
const RESTART_DELAY: Duration = Duration::from_millis(500);
const REQUEST_INTERVAL: Duration = Duration::from_millis(5);

/// After a restart, the agent answers SRV queries with another subset of a large app.
pub(super) async fn check_targets(testbed: &Testbed) -> Result<String> {
    const INSTANCE_COUNT: u16 = 5000;
    let create_row = |port| Row::new(format!("i{port}"), HTTP_APP, SocketAddr::from((Ipv4Addr::LOCALHOST, port)));
    let changes = Vec::from_iter((1..=INSTANCE_COUNT).map(create_row).map(Change::Upsert));
    let agent = testbed.get_local_agent();
    agent.client.commit_transaction(&changes).await?;
    let name = format!("_http._tcp.{HTTP_APP}.zroute.internal");
    let records = block_in_place(|| run_dig(testbed.dns_address, &["+short", "+tcp", &name, "SRV"]))?;
    let targets = Vec::from_iter(records.lines().filter_map(|record| record.split(' ').next_back()));
    ensure!(targets.len() == 256, "expected 256 SRV records, got {records:?}");

    agent.restart(Disk::Current)?;
    agent.wait_until_ready(SETUP_TIMEOUT).await?;
    wait_until("every instance is routable", async || list_addresses(testbed, HTTP_APP).len() == changes.len()).await?;
    let addresses = block_in_place(|| run_dig(testbed.dns_address, &[&["+short"], &targets[..]].concat()))?;
    let resolved_count = addresses.lines().filter(|address| *address == "127.0.0.1").count();
    let description = format!("{resolved_count} of {} targets resolve", targets.len());
    ensure!(resolved_count == targets.len(), description);
    Ok(description)
}

/// The client uses one more agent, which a [`ServiceManager`] runs. The last start has another DNS address.
pub(super) async fn check_restarts(mut testbed: Testbed, client: Client) -> Result<String> {
    const SOCKET_COUNT: usize = 5;
    start_instance(&testbed, "syd-1", Row::new("http", HTTP_APP, start_backend("healthy".into()).await?)).await?;
    let ports: Vec<_> = iter::repeat_with(PortReservation::reserve).take(4).collect::<Result<_>>()?;
    let [gossip_address, api_address, dns_address, xds_address] =
        std::array::from_fn(|index| ports[index].get_address());
    testbed.dns_address = dns_address;
    let directory = testbed.fleet.get_directory();
    let socket_path = directory.join("api.sock");
    let mut arguments = vec![
        "--node=nrt-2".to_owned(),
        "--region=nrt".to_owned(),
        format!("--data-dir={}", directory.join("managed").display()),
        format!("--table-path={}", directory.join("managed-table").display()),
        format!("--key-file={}", testbed.fleet.get_key_path().display()),
        format!("--join={}", testbed.get_local_agent().gossip_address),
        format!("--gossip-addr={gossip_address}"),
        format!("--api-addr={api_address}"),
        format!("--api-addr=unix:{}", socket_path.display()),
        format!("--xds-addr={xds_address}"),
        format!("--dns-addr={dns_address}"),
    ];
    let manager = ServiceManager::start(directory)?;
    let mut agent = manager.spawn_agent(&arguments)?;
    let proxy = start_ready_proxy(&testbed, client).await?;

    let restart_repeatedly = || {
        for is_killed in [true, false, true] {
            if is_killed {
                agent.kill()?;
            }
            drop(agent);
            let request = format!("GET /v1/routes/{HTTP_APP} HTTP/1.1\r\nhost: localhost\r\nconnection: close\r\n\r\n");
            let mut tcp_stream = TcpStream::connect(api_address).context("api-addr is closed")?;
            let mut unix_stream = UnixStream::connect(&socket_path).context("the Unix socket is closed")?;
            tcp_stream.write_all(request.as_bytes())?;
            unix_stream.write_all(request.as_bytes())?;
            TcpStream::connect(xds_address).context("xds-addr is closed")?;
            thread::sleep(RESTART_DELAY);
            agent = manager.spawn_agent(&arguments)?;
            tcp_stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
            unix_stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
            for response in [std::io::read_to_string(tcp_stream)?, std::io::read_to_string(unix_stream)?] {
                ensure!(
                    response.starts_with("HTTP/1.1 200") && response.contains("syd-1"),
                    "a queued lookup got {response:?}"
                );
            }
            thread::sleep(RESTART_DELAY);
        }
        Ok(agent)
    };
    let is_done = AtomicBool::new(false);
    let send_request = || {
        thread::sleep(REQUEST_INTERVAL);
        (!is_done.load(Ordering::Relaxed)).then(|| proxy.send_request(REQUEST_TIMEOUT))
    };
    let (agent, counts) = block_in_place(|| {
        thread::scope(|scope| {
            let requests = scope.spawn(|| count_responses(iter::from_fn(send_request)));
            let agent = restart_repeatedly();
            is_done.store(true, Ordering::Relaxed);
            (agent, requests.join().expect("a client does not panic"))
        })
    });
    drop(agent?);
    let description = ensure_only_instance(&counts?, "healthy")?;

    let new_dns_address = SocketAddr::from(([127, 0, 0, 2], dns_address.port()));
    arguments.push(format!("--dns-addr={new_dns_address}"));
    let _agent = manager.spawn_agent(&arguments)?;
    let name = format!("{HTTP_APP}.zroute.internal");
    let resolves = async || {
        block_in_place(|| run_dig(new_dns_address, &["+short", &name])).is_ok_and(|text| text == "127.0.0.1\n")
    };
    wait_until("the new DNS address answers", resolves).await?;
    ensure!(TcpStream::connect(dns_address).is_err(), "the previous DNS address is still open");
    wait_until("each socket is stored once", async || manager.count_descriptors() == SOCKET_COUNT).await?;
    Ok(description)
}
