//! Accepts API connections and serves HTTP/1.1 on them.
//!
//! A connection starts on the lookup runtime, and moves to the request runtime with its first request that is not a
//! lookup. So no write, listing or watch runs on the threads that answer a proxy. `journal/measurements/lookup-stalls.md` has the gain.

use std::convert::Infallible;
use std::fs::{self, Permissions};
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::header::{CONNECTION, CONTENT_LENGTH};
use axum::http::{HeaderValue, Request, Version};
use axum::response::{IntoResponse, Response};
use axum::{BoxError, Router};
use futures_util::{FutureExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service as _, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use socket2::{Domain, SockRef, Socket, Type};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream, UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use zroute_client::ApiAddress;

use super::access::SocketKind;
use super::client_connection::{self, ClientConnection, create_disconnected_error};
use super::direct_writes::{DirectWrites, encode_response};
use super::loopback_user::TcpClient;
use super::resetting_socket::{ResettingSocket, has_http_1_1_request};
use super::stop_order::ORDER_HEADER;
use super::{ApiState, LookupState, direct_lookups, lookups};
use crate::config::ApiListenAddress;
use crate::socket_activation::{SocketName, SocketStore};

/// For each listener, so that the clients of one cannot exclude those of another. Further connections wait in the
/// kernel's backlog.
const MAX_CONNECTIONS: usize = 4096;
/// While a listener has more connections, a read other than a plain lookup closes its own. Otherwise a burst of waits
/// would leave enough idle ones in its client's pool to reach [`MAX_CONNECTIONS`].
const MAX_REUSED_CONNECTIONS: usize = MAX_CONNECTIONS / 4 * 3;
/// Bounds a request's headers, and the part of a body that is copied before other requests get a turn.
const MAX_CONNECTION_BUFFER_BYTES: usize = 64 << 10;
/// A connection that sends no complete request for this long is closed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// How long unread input is discarded before a close. An immediate close would reset the connection, and the client
/// would lose the error response to the body that it is still sending.
const LINGER_TIMEOUT: Duration = Duration::from_secs(5);
/// Without this bound, the kernel buffers megabytes for each stream whose client does not read.
const MAX_UNSENT_BYTES: u32 = 16 << 10;
const READY_POLL_INTERVAL: Duration = Duration::from_millis(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The first byte of a TLS connection. No HTTP request starts with it.
const TLS_HANDSHAKE_RECORD: u8 = 0x16;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// What a listener serves.
#[derive(Clone)]
pub(crate) struct Service {
    pub(super) lookups: Arc<LookupState>,
    pub(super) router: Router,
    /// `None` on a follower, whose router has no write.
    pub(super) api: Option<Arc<ApiState>>,
}

impl Service {
    fn is_ready(&self) -> bool {
        self.api.as_ref().map_or(self.lookups.check_ready().is_ok(), |api| api.agent.is_published())
    }
}

pub(crate) enum Listener {
    Tcp(TcpListener),
    Unix(UnixListener),
}

impl Listener {
    /// Binds `address` on the current tokio runtime, and returns the listener with the address that clients use.
    pub(crate) fn bind(address: &ApiListenAddress, store: &mut SocketStore) -> anyhow::Result<(Self, ApiAddress)> {
        grow_descriptor_table();
        Self::open_socket(address, store).with_context(|| match address {
            ApiListenAddress::Tcp(address) => format!("cannot listen on api-addr {address}"),
            ApiListenAddress::Unix(path) => format!("cannot listen on api-addr {path:?}"),
        })
    }

    fn open_socket(address: &ApiListenAddress, store: &mut SocketStore) -> io::Result<(Self, ApiAddress)> {
        match address {
            ApiListenAddress::Tcp(address) => {
                let socket = store.acquire_socket(&SocketName::from_tcp(*address), || bind_tcp_socket(*address))?;
                // Accepted connections inherit these. Keep-alive frees the watch of a client whose host has died.
                socket.set_tcp_nodelay(true)?;
                socket.set_keepalive(true)?;
                socket.set_nonblocking(true)?;
                let listener = TcpListener::from_std(socket.into())?;
                let bound_address = listener.local_addr()?.into();
                Ok((Self::Tcp(listener), bound_address))
            }
            ApiListenAddress::Unix(path) => {
                let listener = store.acquire_socket(&SocketName::from_path(path), || bind_unix_socket(path))?;
                listener.set_nonblocking(true)?;
                Ok((Self::Unix(UnixListener::from_std(listener)?), ApiAddress::Unix(path.clone())))
            }
        }
    }

    /// Serves connections until the task is aborted. They wait for the agent to be ready, for at most `startup_timeout`.
    pub(crate) async fn serve(self, service: Service, request_runtime: Handle, startup_timeout: Duration) {
        let deadline = Instant::now() + startup_timeout;
        while !service.is_ready() && Instant::now() < deadline {
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
        let (connection_permits, listener_token) = (Arc::new(Semaphore::new(MAX_CONNECTIONS)), Arc::new(()));
        while let Ok(permit) = connection_permits.clone().acquire_owned().await {
            let connection = Connection {
                service: service.clone(),
                request_runtime: request_runtime.clone(),
                permit,
                listener_token: listener_token.clone(),
            };
            let result = match &self {
                Self::Tcp(listener) => {
                    listener.accept().await.map(|(stream, _)| tokio::spawn(connection.serve(stream)))
                }
                Self::Unix(listener) => {
                    listener.accept().await.map(|(stream, _)| tokio::spawn(connection.serve_unix_socket(stream)))
                }
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot accept an API connection");
                tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            }
        }
    }
}

fn bind_tcp_socket(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into())?;
    socket.listen(MAX_CONNECTIONS as i32)?;
    Ok(socket)
}

fn bind_unix_socket(path: &Path) -> io::Result<std::os::unix::net::UnixListener> {
    remove_stale_socket(path)?;
    let listener = std::os::unix::net::UnixListener::bind(path)?;
    // A setgid directory, such as the route table's, would give write access to the group of its readers.
    std::os::unix::fs::lchown(path, None, Some(rustix::process::getegid().as_raw()))?;
    fs::set_permissions(path, Permissions::from_mode(0o660))?;
    Ok(listener)
}

/// The kernel doubles a process's descriptor table on demand, which blocks `accept`, and so every lookup on its thread,
/// for an RCU grace period of 20 to 30 ms. One descriptor with a high number moves that to the start.
fn grow_descriptor_table() {
    // It fails only under a lower limit on descriptors.
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), MAX_CONNECTIONS as i32);
}

/// Removes the socket that a killed agent left. A socket with a listener, and any other file, stays.
fn remove_stale_socket(path: &Path) -> io::Result<()> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|metadata| metadata.file_type().is_socket());
    let is_refused = |error: io::Error| error.kind() == ErrorKind::ConnectionRefused;
    if is_socket && std::os::unix::net::UnixStream::connect(path).is_err_and(is_refused) {
        fs::remove_file(path)?;
    }
    Ok(())
}

/// A socket that can move between runtimes.
trait Stream: client_connection::Socket + Sized {
    /// Returns `None` for a Unix socket.
    fn get_tcp_client(&self) -> io::Result<Option<TcpClient>> {
        Ok(None)
    }

    fn deregister_socket(self) -> io::Result<OwnedFd>;

    /// Registers `socket` with the current runtime, for requests other than plain lookups.
    fn register_socket(socket: OwnedFd) -> io::Result<Self>;
}

impl Stream for TcpStream {
    fn get_tcp_client(&self) -> io::Result<Option<TcpClient>> {
        Ok(Some(TcpClient::new(self.peer_addr()?, self.local_addr()?)))
    }

    fn deregister_socket(self) -> io::Result<OwnedFd> {
        self.into_std().map(OwnedFd::from)
    }

    fn register_socket(socket: OwnedFd) -> io::Result<Self> {
        SockRef::from(&socket).set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
        Self::from_std(socket.into())
    }
}

impl Stream for UnixStream {
    fn deregister_socket(self) -> io::Result<OwnedFd> {
        self.into_std().map(OwnedFd::from)
    }

    fn register_socket(socket: OwnedFd) -> io::Result<Self> {
        Self::from_std(socket.into())
    }
}

impl Stream for ResettingSocket {
    fn deregister_socket(self) -> io::Result<OwnedFd> {
        self.stream.deregister_socket()
    }

    fn register_socket(socket: OwnedFd) -> io::Result<Self> {
        UnixStream::register_socket(socket).map(Self::new)
    }
}

/// Returns the kind of a connection before any TLS handshake.
fn get_socket_kind(tcp_client: Option<&TcpClient>) -> SocketKind {
    match tcp_client {
        None => SocketKind::Unix,
        Some(client) if client.is_on_this_host() => SocketKind::Tcp,
        Some(_) => SocketKind::RemotePlainText,
    }
}

/// Answers a request that changes nothing, unless its client closes the connection first.
async fn call_until_closed<B>(
    router: &TowerToHyperService<Router>,
    request: Request<B>,
    client: &ClientConnection,
    listener_token: &Weak<()>,
) -> Response
where
    B: HttpBody<Data = Bytes, Error: Into<BoxError>> + Send + 'static,
{
    let mut response = tokio::select! {
        biased;
        response = router.call(request) => response.into_response(),
        // The delay spares a prompt response the probe.
        () = client.wait_for_end_of_input().then(|()| client.wait_until_closed()) => create_disconnected_error().into_response(),
    };
    if listener_token.strong_count() > MAX_REUSED_CONNECTIONS {
        response.headers_mut().entry(CONNECTION).or_insert(HeaderValue::from_static("close"));
    }
    response
}

/// Answers one lookup through the router. Returns whether the connection stays open.
async fn serve_routed_lookup<S: Stream>(
    Service { lookups, router, .. }: Service,
    socket: OwnedFd,
    connection_permits: Arc<Semaphore>,
    listener_token: Weak<()>,
    mut request: Request<Body>,
) -> io::Result<bool> {
    let stream = S::register_socket(socket)?;
    let tcp_client = stream.get_tcp_client()?.map(Arc::new);
    let mut client = ClientConnection::new(stream, tcp_client, connection_permits);
    request.extensions_mut().insert(client.clone());
    let mut response = call_until_closed(&TowerToHyperService::new(router), request, &client, &listener_token).await;
    lookups.metrics.count_response(response.status());
    // The router has set it, and so does `encode_response`.
    response.headers_mut().remove(CONTENT_LENGTH);
    let (stays_open, mut output) = (!response.headers().contains_key(CONNECTION), Vec::new());
    encode_response(response, &mut output).await?;
    client.write_all(&output).await.map(|()| stays_open)
}

/// Returns whether `request` changes nothing, so that it can end with its connection.
fn is_read<B>(request: &Request<B>) -> bool {
    request.method().is_safe() || request.uri().path() == "/v1/survey"
}

struct Connection {
    service: Service,
    request_runtime: Handle,
    permit: OwnedSemaphorePermit,
    /// Each connection of the listener holds a clone, also while it has a loan of a permit.
    listener_token: Arc<()>,
}

impl Connection {
    async fn serve_unix_socket(self, stream: UnixStream) {
        match tokio::time::timeout(IDLE_TIMEOUT, has_http_1_1_request(&stream)).await {
            Ok(Ok(true)) => self.serve(stream).await,
            Ok(Ok(false)) => self.move_to_request_runtime(ResettingSocket::new(stream), Vec::new()),
            Ok(Err(_)) | Err(_) => {}
        }
    }

    async fn serve<S: Stream>(self, mut stream: S) {
        let Ok(tcp_client) = stream.get_tcp_client() else { return };
        let socket_kind = get_socket_kind(tcp_client.as_ref());
        let (lookups, mut input) = (&self.service.lookups, Vec::new());
        loop {
            let result = direct_lookups::serve_lookups(lookups, &mut stream, socket_kind, input, IDLE_TIMEOUT).await;
            let Ok(Some(unanswered)) = result else { return };
            input = unanswered;
            let lookup = direct_lookups::parse_lookup(&input)
                .filter(|(request, _)| lookups.access.check_request(request, socket_kind).is_ok());
            // The request runtime needs a descriptor of its own, since this one stays registered here.
            let lookup = lookup.and_then(|lookup| Some((lookup, stream.get_descriptor().try_clone_to_owned().ok()?)));
            let Some(((request, length), socket)) = lookup else { return self.move_to_request_runtime(stream, input) };
            input.drain(..length);
            let (service, permits) = (self.service.clone(), self.permit.semaphore().clone());
            let task =
                serve_routed_lookup::<S>(service, socket, permits, Arc::downgrade(&self.listener_token), request);
            if !matches!(self.request_runtime.spawn(task).await, Ok(Ok(true))) {
                return;
            }
        }
    }

    fn move_to_request_runtime<S: Stream>(self, stream: S, unanswered: Vec<u8>) {
        let socket = stream.deregister_socket();
        self.request_runtime.clone().spawn(async move {
            match socket.and_then(S::register_socket) {
                Ok(stream) => self.serve_requests(stream, unanswered).await,
                Err(error) => tracing::warn!(%error, "cannot move an API connection to the request threads"),
            }
        });
    }

    async fn serve_requests<S: Stream>(self, stream: S, mut unanswered: Vec<u8>) {
        // A connection that its client has reset has no peer address.
        let Ok(tcp_client) = &stream.get_tcp_client().map(|client| client.map(Arc::new)) else { return };
        let mut client = ClientConnection::new(stream, tcp_client.clone(), self.permit.semaphore().clone());
        let tcp_client = tcp_client.as_deref();
        let mut socket_kind = get_socket_kind(tcp_client);
        let Service { lookups, router, api } = &self.service;
        if let Some(api) = api {
            let writes = DirectWrites { api, connection: client.clone(), socket_kind, tcp_client };
            let Ok(rest) = Box::pin(writes.serve_writes(unanswered, IDLE_TIMEOUT)).await else { return };
            unanswered = rest;
        }
        let (router, access, needs_linger) =
            (&TowerToHyperService::new(router.clone()), &lookups.access, &AtomicBool::new(true));
        if let Some(config) = unanswered.starts_with(&[TLS_HANDSHAKE_RECORD]).then(|| access.get_tls_config()).flatten()
        {
            let handshake = tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, client.accept_tls(config, &unanswered));
            let Ok(Ok(tls_client)) = Box::pin(handshake).await else { return };
            (client, unanswered) = (tls_client, Vec::new());
            if socket_kind == SocketKind::RemotePlainText {
                socket_kind = SocketKind::Tcp;
            }
        }
        let (client, listener_token) = (&client, &Arc::downgrade(&self.listener_token));
        let stream = tokio::io::join(io::Cursor::new(unanswered).chain(client.clone()), client.clone());
        let service = service_fn(|mut request: Request<Incoming>| {
            let is_ordered = request.headers().contains_key(ORDER_HEADER);
            let response = match access.check_request(&request, socket_kind) {
                Ok(()) => lookups::try_fast_lookup(lookups, &request),
                Err(error) => Some(error.into_response()),
            };
            let future = match response {
                Some(response) => std::future::ready(Ok::<_, Infallible>(response)).left_future(),
                None => {
                    // Without chunks, a regular close is the only sign that a stream is complete.
                    if request.version() == Version::HTTP_10 {
                        client.enable_reset_on_close();
                    }
                    request.extensions_mut().insert(client.clone());
                    request.extensions_mut().insert(socket_kind);
                    let respond = async move {
                        if let Some(api) = api
                            && let Err(error) = access.check_user(&api.agent, request.method(), tcp_client).await
                        {
                            return Ok(error.into_response());
                        }
                        if !is_read(&request) {
                            return router.call(request).await;
                        }
                        let response = call_until_closed(router, request, client, listener_token).await;
                        // It is either an upgrade or a close that must free the connection at once.
                        if response.headers().contains_key(CONNECTION) {
                            needs_linger.store(false, Ordering::Relaxed);
                        }
                        Ok(response)
                    };
                    respond.right_future()
                }
            };
            future.map_ok(move |mut response| {
                lookups.metrics.count_response(response.status());
                if let Some(api) = api.as_ref().filter(|_| is_ordered) {
                    api.stop_order.add_position(&mut response);
                }
                response
            })
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            // A client may shut down its sending side and still read the response.
            .half_close(true)
            // Otherwise hyper may copy a stream's chunks into a buffer of its own.
            .writev(true)
            .max_buf_size(MAX_CONNECTION_BUFFER_BYTES)
            .serve_connection(TokioIo::new(stream), service)
            .with_upgrades();
        let mut socket = client.clone();
        if let Err(error) = connection.await {
            tracing::debug!(%error, "an API connection failed");
        } else if needs_linger.load(Ordering::Relaxed) && socket.shutdown().await.is_ok() {
            let _ = tokio::time::timeout(LINGER_TIMEOUT, tokio::io::copy(&mut socket, &mut tokio::io::sink())).await;
        }
    }
}
