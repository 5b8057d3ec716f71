//! The socket, thread and HTTP/2 connections of the xDS server.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use envoy_types::pb::envoy::service::discovery::v3::aggregated_discovery_service_server::AggregatedDiscoveryServiceServer;
use hyper::server::conn::http2;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::oneshot;
use tokio::time::{MissedTickBehavior, interval, sleep};
use zroute_table::LastKnownReader;

use crate::assignments::AssignmentCache;
use crate::quota::{MAX_STREAMS, StreamQuota};
use crate::service::{ConnectionInfo, DiscoveryService, POLL_INTERVAL};
use crate::statistics::{SharedStatistics, XdsStatistics};

/// Most open connections. One more closes the oldest that has no stream with a request, of which there always is one.
const MAX_CONNECTIONS: usize = MAX_STREAMS + 1024;

/// Interval of HTTP/2 pings, and the time allowed for their replies.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(30);

/// Delay after a failed `accept`, for example with file descriptors exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

type GrpcService = AggregatedDiscoveryServiceServer<DiscoveryService>;

/// A running xDS server on its own thread. Dropping it closes every stream.
pub struct XdsServer {
    address: SocketAddr,
    statistics: SharedStatistics,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl XdsServer {
    /// Serves `table` over plain-text gRPC on `listener`. Endpoints are withheld until `table` is published.
    /// After that, a stale table gives its last known routes.
    pub fn start(listener: std::net::TcpListener, table: LastKnownReader) -> io::Result<Self> {
        let address = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _context = runtime.enter();
            TcpListener::from_std(listener)?
        };

        let statistics = SharedStatistics::default();
        let cache = AssignmentCache::new(table);
        let service = GrpcService::new(DiscoveryService {
            cache: cache.clone(),
            statistics: statistics.clone(),
            pending_streams: StreamQuota::default(),
            active_streams: StreamQuota::default(),
        });
        let (shutdown_sender, shutdown_receiver) = oneshot::channel();
        let thread = thread::Builder::new().name("xds".to_owned()).spawn(move || {
            runtime.spawn(accept_connections(listener, service));
            runtime.spawn(poll_table(cache));
            let _ = runtime.block_on(shutdown_receiver);
        })?;
        Ok(Self { address, statistics, running: Some((shutdown_sender, thread)) })
    }

    /// Returns the bound address.
    pub fn get_address(&self) -> SocketAddr {
        self.address
    }

    /// Returns the totals since the start.
    pub fn get_statistics(&self) -> XdsStatistics {
        self.statistics.access(|statistics| statistics.clone())
    }
}

impl Drop for XdsServer {
    fn drop(&mut self) {
        if let Some((shutdown_sender, thread)) = self.running.take() {
            drop(shutdown_sender);
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}

async fn poll_table(cache: AssignmentCache) {
    let mut timer = interval(POLL_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        timer.tick().await;
        cache.refresh_assignments();
    }
}

async fn accept_connections(listener: TcpListener, service: GrpcService) {
    let mut connections = VecDeque::<(tokio::task::JoinHandle<()>, Arc<()>)>::new();
    loop {
        let (stream, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an xDS connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        connections.retain(|(task, _)| !task.is_finished());
        if connections.len() >= MAX_CONNECTIONS
            && let Some(index) = connections.iter().position(|(_, references)| Arc::strong_count(references) == 1)
            && let Some((task, _)) = connections.remove(index)
        {
            task.abort();
        }
        let references = Arc::default();
        let info = ConnectionInfo { peer, stream_references: Arc::downgrade(&references) };
        let connection = serve_connection(stream, info, service.clone());
        let task = tokio::spawn(async move {
            if let Err(error) = connection.await {
                tracing::debug!(%peer, %error, "xDS connection failed");
            }
        });
        connections.push_back((task, references));
    }
}

async fn serve_connection(stream: TcpStream, info: ConnectionInfo, service: GrpcService) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let service = TowerToHyperService::new(service);
    let service = service_fn(|mut request: hyper::Request<_>| {
        request.extensions_mut().insert(info.clone());
        service.call(request)
    });
    let mut builder = http2::Builder::new(TokioExecutor::new());
    builder.timer(TokioTimer::new()).keep_alive_interval(KEEP_ALIVE_INTERVAL).keep_alive_timeout(KEEP_ALIVE_INTERVAL);
    // A client queues a stream beyond the HTTP/2 limit without an error, so the only limit is that of `StreamQuota`.
    builder.max_concurrent_streams(None);
    builder.serve_connection(TokioIo::new(stream), service).await.map_err(io::Error::other)
}
