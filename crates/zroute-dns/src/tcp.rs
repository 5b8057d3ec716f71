//! DNS over TCP (RFC 7766): length-prefixed requests, answered in order on each connection.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use nix::sys::resource::{Resource, getrlimit};
use nix::sys::socket::{Backlog, listen};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::{sleep, timeout};

use crate::responder::{MAX_UDP_REQUEST_LENGTH, Responder, Transport};
use crate::statistics::Counters;

/// The nginx example's `worker_connections`. nginx keeps up to eight connections for each app, and repeats a query that
/// an eviction has lost only after 2 s.
const MAX_TCP_CONNECTIONS: u64 = 16_384;

/// Most requests above [`MAX_UDP_REQUEST_LENGTH`] that are read at a time. Each has a buffer of up to 64 KiB.
const MAX_LARGE_REQUESTS: usize = 128;

/// Time in which a client must send its next request and read the response.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(10);

/// Delay after a failed `accept`, which otherwise repeats at once while file descriptors are exhausted.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Returns the most open TCP connections, which use at most a quarter of the process's file descriptors. One more closes
/// the oldest, so idle clients cannot lock others out.
pub fn get_tcp_connection_limit() -> usize {
    let descriptor_limit = getrlimit(Resource::RLIMIT_NOFILE).map_or(u64::MAX, |(soft_limit, _)| soft_limit);
    MAX_TCP_CONNECTIONS.min(descriptor_limit / 4) as usize
}

pub(crate) fn configure_listener(listener: &std::net::TcpListener) -> io::Result<()> {
    // nginx opens all its connections at once, and a SYN that overflows the backlog is repeated only after 1 s.
    listen(listener, Backlog::MAXALLOWABLE)?;
    listener.set_nonblocking(true)
}

/// Serves `listener` until the future is dropped. Must run in a `LocalSet`.
pub(crate) async fn serve_tcp(listener: TcpListener, responder: Responder, counters: Arc<Counters>) {
    let responder = Rc::new(RefCell::new(responder));
    let large_requests = Rc::new(Semaphore::new(MAX_LARGE_REQUESTS));
    let connection_limit = get_tcp_connection_limit();
    let (mut tasks, mut connections) = (JoinSet::new(), BTreeMap::<u64, AbortHandle>::new());
    for connection_id in 0.. {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a DNS connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        for closed_id in std::iter::from_fn(|| tasks.try_join_next()).flatten() {
            connections.remove(&closed_id);
        }
        if connections.len() == connection_limit
            && let Some((_, oldest)) = connections.pop_first()
        {
            oldest.abort();
            counters.count_evicted_connection();
        }
        let connection = serve_connection(stream, responder.clone(), large_requests.clone());
        let task = tasks.spawn_local(async move {
            connection.await;
            connection_id
        });
        connections.insert(connection_id, task);
        // Lets each connection of a burst be served before later ones can evict it.
        yield_now().await;
    }
}

async fn serve_connection(stream: TcpStream, responder: Rc<RefCell<Responder>>, large_requests: Rc<Semaphore>) {
    if stream.set_nodelay(true).is_err() {
        return;
    }
    let mut stream = BufReader::with_capacity(MAX_UDP_REQUEST_LENGTH, stream);
    while let Ok(Ok(())) = timeout(EXCHANGE_TIMEOUT, answer_request(&mut stream, &responder, &large_requests)).await {}
}

async fn answer_request(
    stream: &mut BufReader<TcpStream>,
    responder: &RefCell<Responder>,
    large_requests: &Semaphore,
) -> io::Result<()> {
    let length = usize::from(stream.read_u16().await?);
    let _permit = if length > MAX_UDP_REQUEST_LENGTH { Some(large_requests.acquire().await) } else { None };
    let mut request = vec![0; length];
    stream.read_exact(&mut request).await?;
    let frame = responder
        .borrow_mut()
        .handle_request(&request, Transport::Tcp)
        .map(|response| [&(response.len() as u16).to_be_bytes(), response].concat())
        .ok_or(io::ErrorKind::InvalidData)?;
    stream.write_all(&frame).await
}
