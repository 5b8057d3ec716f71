//! An example HTTP/1.1 reverse proxy that sends each request to the nearest live instance of an app.
//!
//! It links only `zroute-table` and never calls the agent. `proxy.rs` has the routing.

#![forbid(unsafe_code)]

mod headers;
mod policy;
mod proxy;

use std::convert::Infallible;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use zroute_table::Reader;

use crate::policy::Policy;
use crate::proxy::Proxy;

/// Most client connections. Further ones wait in the listen backlog.
const MAX_CONNECTIONS: usize = 4096;

/// Delay after a failed `accept`, for example with file descriptors exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Sends each HTTP request to the nearest live instance of the app that its Host header names.
#[derive(Parser)]
#[command(version, after_help = "Example: curl -H 'Host: checkout' http://127.0.0.1:8080/")]
struct Arguments {
    /// The agent's route table; `zroute status` shows its path
    #[arg(long, env = "ZROUTE_TABLE_PATH", value_name = "FILE")]
    table_path: PathBuf,

    /// The address to serve on
    #[arg(long, value_name = "IP:PORT", default_value = "127.0.0.1:8080")]
    listen_addr: SocketAddr,

    #[command(flatten)]
    policy: Policy,

    /// The number of worker threads [default: one per core]
    #[arg(long, value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let table = Reader::open(&arguments.table_path)?;
    let mut runtime = tokio::runtime::Builder::new_multi_thread();
    if let Some(thread_count) = arguments.threads {
        runtime.worker_threads(thread_count.get());
    }
    runtime
        .enable_all()
        .build()?
        .block_on(accept_connections(arguments.listen_addr, Proxy::new(table, arguments.policy)))
}

async fn accept_connections(address: SocketAddr, proxy: Proxy) -> Result<()> {
    let listener = TcpListener::bind(address).await.with_context(|| format!("cannot listen on {address}"))?;
    println!("listening on {}", listener.local_addr()?);
    let (proxy, permits) = (Arc::new(proxy), Arc::new(Semaphore::new(MAX_CONNECTIONS)));
    loop {
        let permit = permits.clone().acquire_owned().await?;
        match listener.accept().await {
            Ok((stream, _)) => {
                let connection = serve_connection(stream, proxy.clone());
                // An error concerns only this client, which is gone.
                tokio::spawn(async move { drop((connection.await, permit)) });
            }
            Err(error) => {
                eprintln!("cannot accept a connection: {error}");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

async fn serve_connection(stream: TcpStream, proxy: Arc<Proxy>) -> Result<()> {
    stream.set_nodelay(true)?;
    let service = service_fn(|request| async { Ok::<_, Infallible>(proxy.handle_request(request).await) });
    Ok(http1::Builder::new().timer(TokioTimer::new()).serve_connection(TokioIo::new(stream), service).await?)
}
