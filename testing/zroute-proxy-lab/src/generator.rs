//! A single-threaded load generator for request-response protocols over TCP or UDP.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::buffer::spare_capacity;
use rustix::event::{Timespec, epoll};
use zroute_statistics::Distribution;

use crate::latencies::{LATENCY_TITLES, format_latencies};

/// The latency that P4 promises.
const LATENCY_LIMIT: Duration = Duration::from_millis(5);

/// A request without a response for this long ends the run with an error.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);

/// The generator sleeps this long if nothing is due sooner than twice this. Otherwise it polls.
const SLEEP_INTERVAL: Duration = Duration::from_millis(1);

/// The most recently used socket sends the next request, unless another has been idle this long. Servers close idle
/// connections, and any close is an error.
const MAX_IDLE_DURATION: Duration = Duration::from_secs(5);

const READ_BUFFER_BYTES: usize = 16 << 10;

/// Creates requests and judges their responses.
pub(crate) trait Workload {
    /// What the check of a response needs to know about its request.
    type Request;

    fn write_request(&mut self, output: &mut Vec<u8>) -> Self::Request;

    /// Returns `Ok(false)` if `response` is incomplete, and an error if it is wrong.
    fn check_response(&mut self, request: &Self::Request, response: &[u8]) -> Result<bool>;
}

#[derive(Clone, Copy)]
pub(crate) enum Pacing {
    /// Requests per second. Each is timed from its scheduled time, also while it waits for a free socket.
    OpenLoop(f64),
    /// Every socket sends its next request as soon as it has a response.
    ClosedLoop,
}

pub(crate) struct Measurement {
    pub(crate) latencies_us: Distribution,
    pub(crate) duration: Duration,
    late_count: u64,
    pub(crate) wrong_count: u64,
    pub(crate) first_error: Option<anyhow::Error>,
    /// The longest time for which the generator itself did not run. It is included in the latencies.
    longest_stall: Duration,
}

impl Measurement {
    fn new(duration: Duration) -> Self {
        let (latencies_us, longest_stall) = (Distribution::default(), Duration::ZERO);
        Self { latencies_us, duration, late_count: 0, wrong_count: 0, first_error: None, longest_stall }
    }

    /// Returns the column titles of [`Self::format_cells`].
    pub(crate) fn format_titles() -> String {
        format!("{LATENCY_TITLES} | over 5 ms | generator stall µs")
    }

    pub(crate) fn format_cells(&self) -> String {
        format!("{} | {} | {}", format_latencies(&self.latencies_us), self.late_count, self.longest_stall.as_micros())
    }

    /// Returns the responses per second.
    pub(crate) fn get_rate(&self) -> f64 {
        self.latencies_us.get_count() as f64 / self.duration.as_secs_f64()
    }

    fn record_response(&mut self, latency: Duration, verdict: Result<bool>) {
        self.latencies_us.record(latency.as_micros() as u64);
        self.late_count += u64::from(latency > LATENCY_LIMIT);
        if let Err(error) = verdict {
            self.wrong_count += 1;
            self.first_error.get_or_insert(error);
        }
    }
}

/// Runs `call` in an open loop on this thread, `rate` times a second. Each call is timed from its scheduled time.
pub(crate) fn measure_calls(
    rate: u32,
    duration: Duration,
    mut call: impl FnMut() -> Result<()>,
) -> Result<Measurement> {
    let (mut measurement, start_time) = (Measurement::new(duration), Instant::now());
    let mut now = start_time;
    for offset in (0..).map(|index| Duration::from_secs(index) / rate).take_while(|&offset| offset < duration) {
        let scheduled_time = start_time + offset;
        while now < scheduled_time {
            let previous_time = std::mem::replace(&mut now, Instant::now());
            measurement.longest_stall = measurement.longest_stall.max(now - previous_time);
        }
        call()?;
        now = Instant::now();
        measurement.record_response(now - scheduled_time, Ok(true));
    }
    Ok(measurement)
}

struct Connection<Request> {
    socket: File,
    response: Vec<u8>,
    /// The outstanding request and its scheduled time.
    pending: Option<(Request, Instant)>,
    last_use_time: Instant,
}

/// A set of sockets, each with at most one outstanding request.
pub(crate) struct Generator<W: Workload> {
    pub(crate) workload: W,
    epoll: OwnedFd,
    connections: Vec<Connection<W::Request>>,
    /// Least recently used first.
    idle_indexes: VecDeque<usize>,
    buffer: Vec<u8>,
    last_response: Vec<u8>,
}

pub(crate) fn connect_tcp(address: SocketAddr) -> Result<OwnedFd> {
    let stream = TcpStream::connect(address).with_context(|| format!("cannot connect to {address}"))?;
    stream.set_nodelay(true)?;
    stream.set_nonblocking(true)?;
    Ok(stream.into())
}

pub(crate) fn connect_udp(address: SocketAddr) -> Result<OwnedFd> {
    let socket = UdpSocket::bind((address.ip(), 0))?;
    socket.connect(address)?;
    socket.set_nonblocking(true)?;
    Ok(socket.into())
}

impl<W: Workload> Generator<W> {
    pub(crate) fn new(workload: W, socket_count: usize, connect: impl Fn() -> Result<OwnedFd>) -> Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let mut connections = Vec::new();
        for index in 0..socket_count as u64 {
            let socket = connect()?;
            epoll::add(&epoll, &socket, epoll::EventData::new_u64(index), epoll::EventFlags::IN)?;
            connections.push(Connection {
                socket: socket.into(),
                response: Vec::new(),
                pending: None,
                last_use_time: Instant::now(),
            });
        }
        Ok(Self {
            workload,
            epoll,
            connections,
            idle_indexes: (0..socket_count).collect(),
            buffer: Vec::new(),
            last_response: Vec::new(),
        })
    }

    /// Sends one request and returns its response.
    pub(crate) fn fetch_response(mut self) -> Result<Vec<u8>> {
        let measurement = self.run_load(Pacing::OpenLoop(1.0), Duration::from_millis(1))?;
        measurement.first_error.map_or(Ok(self.last_response), Err)
    }

    /// Sends requests for `duration`, then waits for their responses.
    pub(crate) fn run_load(&mut self, pacing: Pacing, duration: Duration) -> Result<Measurement> {
        let mut measurement = Measurement::new(duration);
        let mut events = Vec::with_capacity(self.connections.len());
        let mut read_buffer = vec![0; READ_BUFFER_BYTES];
        let start_time = Instant::now();
        let end_time = start_time + duration;
        let (mut sent_count, mut resume_time, mut progress_time) = (0_u32, start_time, start_time);
        loop {
            let now = Instant::now();
            measurement.longest_stall = measurement.longest_stall.max(now - resume_time);
            let due_time = match pacing {
                Pacing::OpenLoop(rate) => start_time + Duration::from_secs_f64(f64::from(sent_count) / rate),
                Pacing::ClosedLoop => now,
            };
            resume_time = now;
            let can_send = due_time < end_time && !self.idle_indexes.is_empty();
            if can_send && due_time <= now {
                self.send_request(due_time)?;
                (sent_count, progress_time) = (sent_count + 1, now);
                continue;
            }
            if due_time >= end_time && self.idle_indexes.len() == self.connections.len() {
                measurement.duration = duration.max(now - start_time);
                return Ok(measurement);
            }
            if now - progress_time > RESPONSE_TIMEOUT {
                bail!(
                    "{} requests have no response after {RESPONSE_TIMEOUT:?}",
                    self.connections.len() - self.idle_indexes.len()
                );
            }

            let timeout = if due_time < now + 2 * SLEEP_INTERVAL { Duration::ZERO } else { SLEEP_INTERVAL };
            resume_time += timeout;
            epoll::wait(&self.epoll, spare_capacity(&mut events), Some(&Timespec::try_from(timeout)?))?;
            for event in events.drain(..) {
                self.receive_response(event.data.u64() as usize, &mut read_buffer, &mut measurement)?;
            }
        }
    }

    fn send_request(&mut self, scheduled_time: Instant) -> Result<()> {
        let is_due = |index: &mut usize| self.connections[*index].last_use_time + MAX_IDLE_DURATION < scheduled_time;
        let index = self.idle_indexes.pop_front_if(is_due).or_else(|| self.idle_indexes.pop_back());
        let connection = &mut self.connections[index.context("no socket is idle")?];
        connection.last_use_time = scheduled_time;
        self.buffer.clear();
        connection.pending = Some((self.workload.write_request(&mut self.buffer), scheduled_time));
        connection.socket.write_all(&self.buffer).context("cannot send a request")
    }

    fn receive_response(&mut self, index: usize, read_buffer: &mut [u8], measurement: &mut Measurement) -> Result<()> {
        let connection = &mut self.connections[index];
        match connection.socket.read(read_buffer) {
            Ok(0) => bail!("the server closed a connection"),
            Ok(length) => connection.response.extend_from_slice(&read_buffer[..length]),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
            Err(error) => return Err(error).context("cannot receive a response"),
        }
        let (request, scheduled_time) = connection.pending.as_ref().context("a response has no request")?;
        let verdict = self.workload.check_response(request, &connection.response);
        if !matches!(verdict, Ok(false)) {
            measurement.record_response(scheduled_time.elapsed(), verdict);
            connection.pending = None;
            std::mem::swap(&mut connection.response, &mut self.last_response);
            connection.response.clear();
            self.idle_indexes.push_back(index);
        }
        Ok(())
    }
}
