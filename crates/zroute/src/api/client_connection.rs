//! Tells whether the client of a request is still connected.
//!
//! A client that has given up on a write may send a later one on another connection, and the two can reach the agent in
//! either order. So a write takes its position in the order only while its client's socket is known to be open.
//!
//! TCP does not show that: a close may have been lost, and looks like a half-close if it has arrived. A socket's answer to data
//! is the proof: a reset or an acknowledgement. The probe for that is the start of the response, which is always the same.
//! A client in this network namespace needs none while the kernel reports its socket as open in both directions.

use std::io::{self, IoSlice};
use std::os::fd::{AsFd, BorrowedFd};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::sockopt::set_socket_linger;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpStream, UnixStream};
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{ServerConfig, ServerConnection};
use tokio_rustls::server::TlsStream;

use super::error::{ApiError, ApiResult};
use super::loopback_user::TcpClient;
use super::permit_loan::PermitLoan;
use super::resetting_socket::ResettingSocket;
use super::submission_queue::{QueueEntry, SubmissionQueue, WriteScope};

/// Probes send its prefix byte by byte. Only the fourth probe of one request completes it, as an interim response.
const PROBE_TEXT: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";
/// Every response starts with this many bytes of [`PROBE_TEXT`].
const RESPONSE_PREFIX_LENGTH: usize = "HTTP/1.".len();
/// Linux delays the acknowledgement of one small segment by 40 ms, but sends that of two when the client reads them.
const PROBE_SEGMENT_COUNT: usize = 2;
/// Bounds how long a request waits for its probe, to about 1 s. It allows for two retransmissions.
/// Unlike a deadline, a count does not run out while the agent is paused.
const MAX_PROBE_POLLS: usize = 500;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const END_OF_INPUT_POLL_INTERVAL: Duration = Duration::from_millis(250);
/// The longest tick of the kernel's clock, with `CONFIG_HZ=100`.
const MAX_KERNEL_TICK: Duration = Duration::from_millis(10);

pub(super) trait Socket: AsyncRead + AsyncWrite + Unpin + Send + 'static {
    fn get_descriptor(&self) -> BorrowedFd<'_>;
}

impl Socket for TcpStream {
    fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.as_fd()
    }
}

impl Socket for UnixStream {
    fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.as_fd()
    }
}

impl Socket for ResettingSocket {
    fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

impl Socket for TlsStream<Box<dyn Socket>> {
    fn get_descriptor(&self) -> BorrowedFd<'_> {
        self.get_ref().0.get_descriptor()
    }
}

/// One test of whether the client's socket is open.
#[derive(Default)]
struct Probe {
    sent_segment_count: usize,
}

struct ConnectionState {
    socket: Box<dyn Socket>,
    /// `None` for a Unix socket.
    tcp_client: Option<Arc<TcpClient>>,
    /// Limits the connections of the listener.
    connection_permits: Arc<Semaphore>,
    /// A part of an earlier response may still be in hyper's buffer.
    has_unflushed_output: bool,
    /// How many bytes of [`PROBE_TEXT`] have been sent since the end of the previous response.
    sent_probe_length: usize,
}

impl ConnectionState {
    /// Returns no event until the client's close or half-close has arrived.
    fn poll_events(&self) -> io::Result<PollFlags> {
        let mut descriptors = [PollFd::from_borrowed_fd(self.socket.get_descriptor(), PollFlags::RDHUP)];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))?;
        Ok(descriptors[0].revents())
    }

    /// Returns whether the client's socket was open at a time since the first call with `probe`, or `None` until its host has answered.
    fn probe_client(&mut self, probe: &mut Probe) -> io::Result<Option<bool>> {
        let is_acknowledged = match &self.tcp_client {
            // A Unix socket reports a close as `HUP`.
            None => true,
            Some(client)
                if probe.sent_segment_count == 0
                    && self.poll_events()?.is_empty()
                    && client.has_open_local_socket() =>
            {
                return Ok(Some(true));
            }
            Some(_) => {
                self.send_probe(probe)?.is_ready()
                    && zroute_sys::count_unacknowledged_bytes(self.socket.get_descriptor())? == 0
            }
        };
        // A reset also ends the count, so the events are read after it.
        let is_closed = self.poll_events()?.intersects(PollFlags::HUP | PollFlags::ERR);
        Ok((is_closed || is_acknowledged).then_some(!is_closed))
    }

    /// It is ready once the kernel has all of `probe`. It registers no waker.
    fn send_probe(&mut self, probe: &mut Probe) -> Poll<io::Result<()>> {
        // `100 Continue` may be only partly written.
        if self.has_unflushed_output {
            return Poll::Pending;
        }
        let cx = &mut Context::from_waker(Waker::noop());
        while probe.sent_segment_count < PROBE_SEGMENT_COUNT {
            ready!(self.poll_write_probe_text(cx))?;
            probe.sent_segment_count += 1;
        }
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    /// Writes the next byte of the responses' common prefix, or else the rest of [`PROBE_TEXT`].
    fn poll_write_probe_text(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let start = self.sent_probe_length;
        let end = if start < RESPONSE_PREFIX_LENGTH { start + 1 } else { PROBE_TEXT.len() };
        let length = ready!(Pin::new(&mut self.socket).poll_write(cx, &PROBE_TEXT[start..end]))?;
        self.sent_probe_length = (start + length) % PROBE_TEXT.len();
        Poll::Ready(if length > 0 { Ok(()) } else { Err(io::ErrorKind::WriteZero.into()) })
    }
}

/// An accepted socket, shared between hyper and the handler of its current request.
#[derive(Clone)]
pub(super) struct ClientConnection(Arc<Mutex<ConnectionState>>);

impl ClientConnection {
    pub(super) fn new(
        socket: impl Socket,
        tcp_client: Option<Arc<TcpClient>>,
        connection_permits: Arc<Semaphore>,
    ) -> Self {
        let socket = Box::new(socket);
        let state = ConnectionState {
            socket,
            tcp_client,
            connection_permits,
            has_unflushed_output: false,
            sent_probe_length: 0,
        };
        Self(Mutex::new(state).into())
    }

    fn lock_state(&self) -> MutexGuard<'_, ConnectionState> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Completes the TLS handshake that begins with `input`. Probes then travel inside TLS. `self` must have no clone.
    pub(super) async fn accept_tls(self, config: Arc<ServerConfig>, mut input: &[u8]) -> io::Result<Self> {
        let state = Arc::into_inner(self.0).expect("the connection has no clone");
        let state = state.into_inner().unwrap_or_else(PoisonError::into_inner);
        // The session keeps an error of `process_new_packets`, and the handshake then fails.
        let pass_input = |session: &mut ServerConnection| {
            while !input.is_empty()
                && matches!(session.read_tls(&mut input), Ok(1..))
                && session.process_new_packets().is_ok()
            {}
        };
        let socket = TlsAcceptor::from(config).accept_with(state.socket, pass_input).await?;
        Ok(Self::new(socket, state.tcp_client, state.connection_permits))
    }

    /// Makes every end but a shutdown reset the connection, the end of the process included.
    pub(super) fn enable_reset_on_close(&self) {
        // It fails only for a descriptor that is not a socket.
        let _ = set_socket_linger(self.lock_state().socket.get_descriptor(), Some(Duration::ZERO));
    }

    /// Returns the earliest time at which the request is known to have reached this host, even if the agent was paused then.
    ///
    /// The kernel does not record that for a Unix socket.
    pub(super) fn get_arrival_time(&self) -> Instant {
        let idle_time =
            zroute_sys::measure_receive_idle_time(self.lock_state().socket.get_descriptor()).unwrap_or_default();
        let now = Instant::now();
        now.checked_sub(idle_time.saturating_sub(MAX_KERNEL_TICK)).unwrap_or(now)
    }

    fn has_input_ended(&self) -> bool {
        !self.lock_state().poll_events().is_ok_and(|events| events.is_empty())
    }

    /// Returns soon after the client has closed the connection, or its sending side.
    pub(super) async fn wait_for_end_of_input(&self) {
        loop {
            sleep(END_OF_INPUT_POLL_INTERVAL).await;
            if self.has_input_ended() {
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
        // A half-close usually follows its request at once, so the first intervals are short.
        let mut interval = POLL_INTERVAL;
        while !self.has_input_ended() {
            interval = END_OF_INPUT_POLL_INTERVAL.min(4 * interval);
            sleep(interval).await;
        }
        let mut probe = Probe::default();
        while matches!(self.lock_state().probe_client(&mut probe), Ok(Some(true) | None)) {
            sleep(END_OF_INPUT_POLL_INTERVAL).await;
        }
    }

    /// Locks the rows of `scope`, unless the client has disconnected. Whatever it sends after disconnecting thus locks them later.
    ///
    /// It joins `queue` and then probes, so the probes of all queued requests overlap.
    pub(super) async fn lock_if_connected<'a>(
        &self,
        queue: &'a SubmissionQueue,
        scope: WriteScope,
    ) -> ApiResult<QueueEntry<'a>> {
        // The handler is dropped if the flush fails.
        while self.lock_state().has_unflushed_output {
            sleep(POLL_INTERVAL).await;
        }
        let entry = queue.push_entry(scope);
        self.check_connected().await?;
        entry.wait_for_predecessors().await;
        Ok(entry)
    }

    async fn check_connected(&self) -> ApiResult<()> {
        let mut probe = Probe::default();
        for _ in 0..MAX_PROBE_POLLS {
            let result = self.lock_state().probe_client(&mut probe);
            match result {
                Ok(Some(true)) => return Ok(()),
                Ok(None) => sleep(POLL_INTERVAL).await,
                Ok(Some(false)) | Err(_) => return Err(create_disconnected_error()),
            }
        }
        let message =
            "the client's host has acknowledged no data for 1 s, so the client may have given up; repeat the write";
        Err(ApiError::new(StatusCode::REQUEST_TIMEOUT, "timeout", message))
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
        while state.sent_probe_length > RESPONSE_PREFIX_LENGTH {
            ready!(state.poll_write_probe_text(cx))?;
        }
        let sent_length = state.sent_probe_length.min(slices.iter().map(|slice| slice.len()).sum());
        if sent_length > 0 {
            state.sent_probe_length -= sent_length;
            return Poll::Ready(Ok(sent_length));
        }
        Pin::new(&mut state.socket).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut state = self.lock_state();
        let result = ready!(Pin::new(&mut state.socket).poll_flush(cx));
        state.has_unflushed_output = false;
        Poll::Ready(result)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        let socket = &mut self.lock_state().socket;
        set_socket_linger(socket.get_descriptor(), None)?;
        Pin::new(socket).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpStream};

    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;
    use tokio::net::TcpListener;

    use super::*;

    /// Returns a client, and its connection. That has another address for it, so it needs probes like one on another host.
    async fn connect_remote_client() -> (TcpStream, ClientConnection) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let server_address = listener.local_addr().unwrap();
        let client = TcpStream::connect(server_address).unwrap();
        let (socket, _) = listener.accept().await.unwrap();
        let tcp_client = TcpClient::new(([127, 0, 0, 1], 1).into(), server_address);
        (client, ClientConnection::new(socket, Some(tcp_client.into()), Semaphore::new(0).into()))
    }

    #[tokio::test]
    async fn probe_is_not_sent_within_an_interim_response() {
        let (client, mut connection) = connect_remote_client().await;
        client.shutdown(Shutdown::Write).unwrap();
        connection.wait_for_end_of_input().await;
        let responses = ["HTTP/1.1 100 Continue\r\n\r\n", "HTTP/1.1 200 OK\r\n\r\n"];
        for response in responses {
            connection.lock_state().probe_client(&mut Probe::default()).unwrap();
            let written_length = connection.write(response.as_bytes()).await.unwrap();
            connection.lock_state().probe_client(&mut Probe::default()).unwrap();
            connection.write_all(&response.as_bytes()[written_length..]).await.unwrap();
            connection.flush().await.unwrap();
        }
        connection.shutdown().await.unwrap();
        assert_eq!(io::read_to_string(client).unwrap(), responses.concat());
    }

    /// K57: a revert, or a stop that exceeds a quota, takes several positions.
    #[tokio::test]
    async fn each_position_of_a_request_has_its_own_probe_and_the_response_stays_valid() {
        let response = "HTTP/1.1 200 OK\r\n\r\n";
        for (probe_count, interim_count) in [(1, 0), (3, 0), (4, 1), (9, 2)] {
            let (client, mut connection) = connect_remote_client().await;
            for _ in 0..probe_count {
                connection.lock_if_connected(&SubmissionQueue::default(), WriteScope::All).await.unwrap();
            }
            connection.write_all(response.as_bytes()).await.unwrap();
            connection.shutdown().await.unwrap();
            let expected = "HTTP/1.1 100 Continue\r\n\r\n".repeat(interim_count) + response;
            assert_eq!(io::read_to_string(client).unwrap(), expected);
        }
    }

    #[tokio::test]
    async fn request_keeps_its_position_while_its_half_closed_client_is_probed() {
        let queue = SubmissionQueue::default();
        let (half_closed_client, earlier) = connect_remote_client().await;
        let (_open_client, socket) = UnixStream::pair().unwrap();
        let later = ClientConnection::new(socket, None, Semaphore::new(0).into());
        half_closed_client.shutdown(Shutdown::Write).unwrap();
        earlier.wait_for_end_of_input().await;
        // The kernel holds the probe back, so that its acknowledgement cannot arrive within the first poll.
        let set_cork =
            |is_corked| rustix::net::sockopt::set_tcp_cork(earlier.lock_state().socket.get_descriptor(), is_corked);
        set_cork(true).unwrap();
        let mut earlier_lock = Box::pin(earlier.lock_if_connected(&queue, WriteScope::Rows(vec![1])));
        assert!(earlier_lock.as_mut().now_or_never().is_none());
        assert!(
            later.lock_if_connected(&queue, WriteScope::Rows(vec![1])).now_or_never().is_none(),
            "a later request has overtaken the probe"
        );
        assert!(
            later.lock_if_connected(&queue, WriteScope::Rows(vec![2])).now_or_never().is_some(),
            "a write of another row waits for the probe (K1200)"
        );
        set_cork(false).unwrap();
        assert!(earlier_lock.await.is_ok());
    }
}
