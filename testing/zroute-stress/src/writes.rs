//! The rows, and the generator of single-row writes.

use std::collections::VecDeque;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::thread;
use std::time::{Duration, Instant};

use crate::agents::{format_request, get_unix_nanos};

const WORDS: [&str; 8] = ["api", "backend", "checkout", "dashboard", "gateway", "production", "staging", "worker"];

pub(crate) fn hash_number(value: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&value.to_le_bytes())
}

/// Returns the fields of `row` as JSON, in the shape of the lab's default rows.
fn format_row(row: u64, app: u64, state: &str, release: u64) -> String {
    let (bits, name) = (hash_number(!row), hash_number(app ^ 1 << 60));
    let image = if name >> 8 & 1 == 1 { format!(r#","image":"{:012x}""#, name >> 16) } else { String::new() };
    format!(
        r#""id":"{:014x}","app":"{}-{}-{:08x}","address":"[fdaa:0:{:x}:{:x}:{:x}:{:x}:0:2]:8080","state":"{state}","metadata":{{"release":"v{release}"{image}}}"#,
        hash_number(row) >> 8,
        WORDS[name as usize % 8],
        WORDS[(name >> 3) as usize % 8],
        (app as u32).wrapping_mul(0x9e37_79b1),
        bits as u16,
        (bits >> 16) as u16,
        (bits >> 32) as u16,
        bits >> 48,
    )
}

pub(crate) fn format_transaction(rows: impl Iterator<Item = (u64, u64)>, release: u64) -> Vec<u8> {
    let changes = Vec::from_iter(
        rows.map(|(row, app)| format!(r#"{{"op":"upsert",{}}}"#, format_row(row, app, "running", release))),
    );
    format_request("POST", "/v1/transactions", &format!(r#"{{"changes":[{}]}}"#, changes.join(",")))
}

/// The number of rows of each owner that are draining, or that have a new id, at any time.
const PENDING_ROW_COUNT: u64 = 256;

pub(crate) struct Owner {
    pub address: SocketAddr,
    pub first_row: u64,
    pub row_count: u64,
    /// Writes per second, or 0 for a closed loop.
    pub rate: f64,
    pub write_count: u64,
    pub has_new_ids: bool,
}

impl Owner {
    /// Returns the next write. Each one drains or creates a row, or reverts the write of [`PENDING_ROW_COUNT`] rows earlier.
    fn format_next_request(&mut self, app_count: u64) -> String {
        let (step, is_revert) = match self.write_count.checked_sub(PENDING_ROW_COUNT) {
            None => (self.write_count, false),
            Some(count) if count % 2 == 0 => (count / 2, true),
            Some(count) => (count / 2 + PENDING_ROW_COUNT, false),
        };
        self.write_count += 1;
        let row = match self.has_new_ids {
            true => 1 << 62 | self.first_row << 32 | step,
            false => self.first_row + step * 1_000_003 % self.row_count,
        };
        let path = format!("/v1/instances/{:014x}", hash_number(row) >> 8);
        if self.has_new_ids && is_revert {
            return format!("DELETE {path} HTTP/1.1\r\nhost: localhost\r\n\r\n");
        }
        let state = if self.has_new_ids || is_revert { "running" } else { "draining" };
        let body = format!("{{{}}}", format_row(row, hash_number(row ^ 1 << 61) % app_count, state, 1));
        let headers = format!("host: localhost\r\ncontent-type: application/json\r\ncontent-length: {}", body.len());
        format!("PUT {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}")
    }
}

/// Sends the writes of `owners`. Returns the latencies in ms and the error count.
pub(crate) fn generate_writes(
    owners: &mut [&mut Owner],
    app_count: u64,
    connection_count: usize,
    duration: Duration,
) -> (Vec<f64>, u64) {
    let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1024));
    let (mut connections, mut idle) = (Vec::new(), vec![Vec::new(); owners.len()]);
    for (index, owner) in owners.iter().enumerate() {
        for _ in 0..if owner.rate > 0.0 { (owner.rate as usize / 100).clamp(4, 128) } else { connection_count } {
            let stream = TcpStream::connect(owner.address).unwrap();
            stream.set_nodelay(true).and(stream.set_nonblocking(true)).unwrap();
            let mut stream = mio::net::TcpStream::from_std(stream);
            poll.registry().register(&mut stream, mio::Token(connections.len()), mio::Interest::READABLE).unwrap();
            idle[index].push(connections.len());
            connections.push((stream, index, 0.0));
        }
    }
    let (start, end, mut random) = (Instant::now(), duration.as_secs_f64(), get_unix_nanos());
    let (mut next_times, mut queues) = (vec![0.0; owners.len()], vec![VecDeque::new(); owners.len()]);
    let (mut latencies, mut error_count, mut pending_count, mut buffer) = (Vec::new(), 0, 0, [0; 4096]);
    loop {
        let now = start.elapsed().as_secs_f64();
        if now > end && (pending_count == 0 || now > end + 20.0) {
            return (latencies, error_count);
        }
        for (index, owner) in owners.iter_mut().enumerate().filter(|_| now <= end) {
            while owner.rate > 0.0 && next_times[index] <= now {
                queues[index].push_back(next_times[index]);
                random = hash_number(random);
                next_times[index] -= ((random >> 11) as f64 / (1_u64 << 53) as f64).ln() / owner.rate;
            }
            while !idle[index].is_empty() && (owner.rate == 0.0 || !queues[index].is_empty()) {
                let connection = &mut connections[idle[index].pop().unwrap()];
                connection.2 = queues[index].pop_front().unwrap_or(now);
                let request = owner.format_next_request(app_count);
                connection.0.write_all(request.as_bytes()).unwrap();
                pending_count += 1;
            }
        }
        let _ = poll.poll(&mut events, Some(Duration::ZERO));
        if events.is_empty() {
            thread::sleep(Duration::from_micros(20));
        }
        for event in &events {
            let (stream, index, scheduled) = &mut connections[event.token().0];
            if let Ok(1..) = stream.read(&mut buffer) {
                error_count += u64::from(!buffer.starts_with(b"HTTP/1.1 200"));
                latencies.push((start.elapsed().as_secs_f64() - *scheduled) * 1e3);
                idle[*index].push(event.token().0);
                pending_count -= 1;
            }
        }
    }
}
