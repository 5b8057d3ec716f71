//! Tells whether the client of a request is still connected.
//!
//! A client that has given up on a write may send a later one on another connection, and the two can reach the agent in
//! either order. So a write takes its position in the order only while its own connection is open.
//!
//! TCP shows a closed socket and one that has only shut down its sending side alike. They differ in their answer to data:
//! a reset or an acknowledgement. The probe for that is the first byte of the response, which is always the same.

use std::io::{self, IoSlice};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use futures_util::FutureExt;
use futures_util::future::try_join;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedMutexGuard, Semaphore};
use tokio::task::unconstrained;
use tokio::time::sleep;

use super::access::SocketKind;
use super::error::{ApiError, ApiResult};
use super::permit_loan::PermitLoan;

const RESPONSE_PREFIX: &[u8] = b"H";
/// Bounds how long a request waits for its probe. It allows for a delayed acknowledgement and one retransmission.
/// Unlike a deadline, a count does not run out while the agent is paused.
const MAX_PROBE_POLLS: usize = 500;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const END_OF_INPUT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest tick of the kernel's clock, with `CONFIG_HZ=100`.
const MAX_KERNEL_TICK: Duration = Duration::from_millis(10);

pub(super) trait Socket: AsyncRead + AsyncWrite + AsFd + Unpin + Send + 'static {}

impl<S: AsyncRead + AsyncWrite + AsFd + Unpin + Send + 'static> Socket for S {}

struct ConnectionState {
    socket: Box<dyn Socket>,
    kind: SocketKind,
    /// Limits the connections of the listener.
    connection_permits: Arc<Semaphore>,
    /// A part of an earlier response may still be in hyper's buffer.
    has_unflushed_output: bool,
    /// How many bytes of the next response's [`RESPONSE_PREFIX`] have been sent.
    sent_prefix_length: usize,
    /// No probe fits in the stream, so a client that has closed its sending side counts as gone.
    has_tls: bool,
}

impl ConnectionState {
    /// Returns no event while the client has closed neither side.
    fn poll_events(&self) -> io::Result<PollFlags> {
        let mut descriptors = [PollFd::new(&self.socket, PollFlags::RDHUP)];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))?;
        Ok(descriptors[0].revents())
    }

    /// Returns whether the client's socket is open, or `None` until the client's host has answered the probe.
    fn probe_client(&mut self) -> io::Result<Option<bool>> {
        // A reset also ends the count, so this is read before the events.
        let is_acknowledged =
            self.sent_prefix_length > 0 && zroute_sys::count_unacknowledged_bytes(self.socket.as_fd())? == 0;
        let events = self.poll_events()?;
        if events.intersects(PollFlags::HUP | PollFlags::ERR) || (self.has_tls && !events.is_empty()) {
            return Ok(Some(false));
        }
        // A Unix socket reports a close as `HUP`.
        if events.is_empty() || is_acknowledged || matches!(self.kind, SocketKind::Unix) {
            return Ok(Some(true));
        }
        // `100 Continue` may have taken the previous probe as its first byte, and be only partly written.
        if self.sent_prefix_length == 0 && !self.has_unflushed_output {
            self.sent_prefix_length = rustix::io::write(&self.socket, RESPONSE_PREFIX).unwrap_or(0);
        }
        Ok(None)
    }
}

/// An accepted socket, shared between hyper and the handler of its current request.
#[derive(Clone)]
pub(super) struct ClientConnection(Arc<Mutex<ConnectionState>>);

impl ClientConnection {
    pub(super) fn new(socket: impl Socket, kind: SocketKind, connection_permits: Arc<Semaphore>) -> Self {
        let socket = Box::new(socket);
        let state = ConnectionState {
            socket,
            kind,
            connection_permits,
            has_unflushed_output: false,
            sent_prefix_length: 0,
            has_tls: false,
        };
        Self(Mutex::new(state).into())
    }

    fn lock_state(&self) -> MutexGuard<'_, ConnectionState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub(super) fn mark_tls(&self) {
        self.lock_state().has_tls = true;
    }

    /// Makes every end but a shutdown reset the connection, the end of the process included.
    pub(super) fn enable_reset_on_close(&self) {
        // It fails only for a descriptor that is not a socket.
        let _ = set_socket_linger(&self.lock_state().socket, Some(Duration::ZERO));
    }

    /// Returns the earliest time at which the request is known to have reached this host, even if the agent was paused then.
    ///
    /// The kernel does not record that for a Unix socket.
    pub(super) fn get_arrival_time(&self) -> Instant {
        let idle_time = zroute_sys::measure_receive_idle_time(self.lock_state().socket.as_fd()).unwrap_or_default();
        let now = Instant::now();
        now.checked_sub(idle_time.saturating_sub(MAX_KERNEL_TICK)).unwrap_or(now)
    }

    /// Returns soon after the client has closed the connection, or its sending side.
    pub(super) async fn wait_for_end_of_input(&self) {
        loop {
            sleep(END_OF_INPUT_POLL_INTERVAL).await;
            if !self.lock_state().poll_events().is_ok_and(|events| events.is_empty()) {
                return;
            }
        }
    }

    /// Until the loan is dropped, the connection does not count against the listener's limit, so that requests that wait
    /// exclude no write or lookup. The caller must bound the number of loans.
    pub(super) fn lend_permit(&self) -> PermitLoan {
        PermitLoan::new(self.lock_state().connection_permits.clone())
    }

    /// Returns soon after the client has closed the connection.
    pub(super) async fn wait_until_closed(&self) {
        self.wait_for_end_of_input().await;
        while matches!(self.lock_state().probe_client(), Ok(Some(true) | None)) {
            sleep(END_OF_INPUT_POLL_INTERVAL).await;
        }
    }

    /// Locks `mutex`, unless the client has disconnected. Whatever it sends after disconnecting thus gets `mutex` later.
    ///
    /// It joins the queue of `mutex` and then probes, so the probes of all queued requests overlap. A request may call it once.
    pub(super) async fn lock_if_connected<T>(
        &self,
        mutex: &Arc<tokio::sync::Mutex<T>>,
    ) -> ApiResult<OwnedMutexGuard<T>> {
        // The handler is dropped if the flush fails.
        while self.lock_state().has_unflushed_output {
            sleep(POLL_INTERVAL).await;
        }
        // Without `unconstrained`, the first poll may yield before it has joined the queue.
        let lock = unconstrained(mutex.clone().lock_owned()).map(Ok);
        try_join(lock, self.check_connected()).await.map(|(guard, ())| guard)
    }

    async fn check_connected(&self) -> ApiResult<()> {
        for _ in 0..MAX_PROBE_POLLS {
            let result = self.lock_state().probe_client();
            match result {
                Ok(Some(true)) => return Ok(()),
                Ok(None) => sleep(POLL_INTERVAL).await,
                Ok(Some(false)) | Err(_) => break,
            }
        }
        Err(create_disconnected_error())
    }
}

pub(super) fn create_disconnected_error() -> ApiError {
    let message = "the client closed its connection before the agent began or answered the request";
    ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", message)
}

impl AsyncRead for ClientConnection {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, buffer: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.lock_state().socket).poll_read(cx, buffer)
    }
}

impl AsyncWrite for ClientConnection {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let mut state = self.lock_state();
        state.has_unflushed_output = true;
        if slices.iter().any(|slice| !slice.is_empty()) && state.sent_prefix_length > 0 {
            return Poll::Ready(Ok(std::mem::take(&mut state.sent_prefix_length)));
        }
        Pin::new(&mut state.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.lock_state();
        state.has_unflushed_output = false;
        Pin::new(&mut state.socket).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let socket = &mut self.lock_state().socket;
        set_socket_linger(&socket, None)?;
        Pin::new(socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpStream};

    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn probe_is_not_sent_within_an_interim_response() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        let mut connection = ClientConnection::new(socket, SocketKind::Tcp, Semaphore::new(0).into());
        client.shutdown(Shutdown::Write).unwrap();
        connection.wait_for_end_of_input().await;
        let responses = ["HTTP/1.1 100 Continue\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n"];
        for response in responses {
            connection.lock_state().probe_client().unwrap();
            let written_length = connection.write(response.as_bytes()).await.unwrap();
            connection.lock_state().probe_client().unwrap();
            connection.write_all(&response.as_bytes()[written_length..]).await.unwrap();
            connection.flush().await.unwrap();
        }
        connection.shutdown().await.unwrap();
        assert_eq!(io::read_to_string(client).unwrap(), responses.concat());
    }

    #[tokio::test]
    async fn request_keeps_its_position_while_its_half_closed_client_is_probed() {
        let (listener, mutex) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), Arc::new(tokio::sync::Mutex::new(())));
        let connect_client = async || {
            let client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (socket, _) = listener.accept().await.unwrap();
            (client, ClientConnection::new(socket, SocketKind::Tcp, Semaphore::new(0).into()))
        };
        let ((half_closed_client, earlier), (_open_client, later)) = (connect_client().await, connect_client().await);
        half_closed_client.shutdown(Shutdown::Write).unwrap();
        earlier.wait_for_end_of_input().await;
        let mut earlier_lock = Box::pin(earlier.lock_if_connected(&mutex));
        assert!(earlier_lock.as_mut().now_or_never().is_none());
        assert!(later.lock_if_connected(&mutex).now_or_never().is_none(), "a later request has overtaken the probe");
        assert!(earlier_lock.await.is_ok());
    }
}
