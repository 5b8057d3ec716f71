//! Followers of one agent, and the time by which their tables are behind its table.

use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use zroute_fleet::Agent;
use zroute_table::{LookupError, Reader};

use crate::agents::{format_request, select_quantile, send_request, wait_until};

const MARKER_INTERVAL: Duration = Duration::from_millis(7);
const POLL_INTERVAL: Duration = Duration::from_micros(100);

pub(crate) struct Followers {
    upstream_table: Reader,
    /// Each process, and the path of its table.
    processes: Vec<(Child, PathBuf)>,
}

/// Writes a marker row again and again, and records when each table shows each of its versions.
pub(crate) struct LagProbe {
    is_done: Arc<AtomicBool>,
    poller: JoinHandle<Vec<Vec<(u64, Instant)>>>,
}

impl Followers {
    /// Returns without waiting for them, so that the next step can cover their first fetch.
    pub(crate) fn start(program: &str, upstream: &Agent, count: usize) -> Result<Self> {
        let mut followers = Self { upstream_table: Reader::open(&upstream.table_path)?, processes: Vec::new() };
        for index in 0..count {
            let path = upstream.table_path.with_extension(format!("follower-{index}"));
            let mut command = Command::new(program);
            command.args(["follow", "--api-addr=127.0.0.1:0", "--api-threads=1", "--log-level=warn"]);
            command.arg(format!("--upstream={}", upstream.api_address)).arg("--table-path").arg(&path);
            followers.processes.push((command.stdin(Stdio::null()).spawn()?, path));
        }
        Ok(followers)
    }

    /// Probes the followers that have published their tables.
    pub(crate) fn start_probe(&self, owner: &Agent) -> LagProbe {
        let follower_tables = self.processes.iter().filter_map(|(_, path)| Reader::open(path).ok());
        let tables = Vec::from_iter([self.upstream_table.clone()].into_iter().chain(follower_tables));
        let (is_done, address) = (Arc::new(AtomicBool::new(false)), owner.api_address);
        let (writer_flag, poller_flag) = (is_done.clone(), is_done.clone());
        thread::spawn(move || {
            for port in (1..=u16::MAX).cycle().take_while(|_| !writer_flag.load(Ordering::Relaxed)) {
                let body = format!(r#"{{"app":"marker","address":"127.0.0.2:{port}","state":"running"}}"#);
                send_request(address, &format_request("PUT", "/v1/instances/marker", &body)).unwrap();
                thread::sleep(MARKER_INTERVAL);
            }
        });
        let poller = thread::spawn(move || {
            let mut histories = vec![Vec::<(u64, Instant)>::new(); tables.len()];
            while !poller_flag.load(Ordering::Relaxed) {
                for (table, history) in tables.iter().zip(&mut histories) {
                    let version = table.pick("marker", 0).ok().flatten().map_or(0, |route| route.version);
                    if history.last().is_none_or(|last| last.0 < version) {
                        history.push((version, Instant::now()));
                    }
                }
                thread::sleep(POLL_INTERVAL);
            }
            histories
        });
        LagProbe { is_done, poller }
    }

    /// Waits until every follower has the upstream's routes.
    pub(crate) fn check_tables(&self) {
        let start = Instant::now();
        for (_, path) in &self.processes {
            wait_until(|| Reader::open(path).is_ok_and(|table| table.is_fresh()));
        }
        println!("  {} followers are fresh after a further {:.0?}", self.processes.len(), start.elapsed());
        let expected = hash_routes(&self.upstream_table);
        thread::scope(|scope| {
            for chunk in self.processes.chunks(16) {
                let is_equal = move |path| hash_routes(&Reader::open(path).unwrap()) == expected;
                scope.spawn(move || chunk.iter().for_each(|(_, path)| wait_until(|| is_equal(path))));
            }
        });
    }
}

impl Drop for Followers {
    fn drop(&mut self) {
        self.processes.iter_mut().for_each(|(child, _)| drop(child.kill().and_then(|()| child.wait())));
    }
}

/// Returns a hash of the id, version and address of every route but the marker's, in any order.
fn hash_routes(table: &Reader) -> u64 {
    let apps = table.list_apps().or_else(LookupError::into_last_known).unwrap();
    let look_up = |app: &String| table.lookup(app, usize::MAX).or_else(LookupError::into_last_known).unwrap();
    let routes = apps.iter().filter(|app| *app != "marker").flat_map(look_up);
    let texts = routes.map(|route| format!("{} {} {}", route.id(), route.version, route.address));
    texts.fold(0, |sum, text| sum.wrapping_add(xxhash_rust::xxh3::xxh3_64(text.as_bytes())))
}

impl LagProbe {
    /// Prints the lag of each version on each follower. One that has not arrived counts until now.
    pub(crate) fn finish(self) {
        self.is_done.store(true, Ordering::Relaxed);
        let (histories, mut lags) = (self.poller.join().unwrap(), Vec::new());
        for history in &histories[1..] {
            for &(version, time) in &histories[0] {
                let arrival = history.get(history.partition_point(|entry| entry.0 < version));
                lags.push((arrival.map_or_else(Instant::now, |entry| entry.1) - time).as_secs_f64() * 1e3);
            }
        }
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(|fraction| select_quantile(&mut lags, fraction));
        println!("  lag of {} followers, ms: p50 {p50:.2} p99 {p99:.2} max {max:.1}", histories.len() - 1);
    }
}
