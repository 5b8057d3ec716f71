//! Requests to agents, and samples of their metrics and threads.

use std::collections::{BTreeMap, HashMap};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fs, thread};

use anyhow::{Result, ensure};
use zroute_fleet::Agent;

pub(crate) fn get_unix_nanos() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_nanos() as u64
}

pub(crate) fn format_request(method: &str, path: &str, body: &str) -> Vec<u8> {
    format!("{method} {path} HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\ncontent-length: {}\r\nconnection: close\r\n\r\n{body}", body.len()).into()
}

pub(crate) fn send_request(address: SocketAddr, request: &[u8]) -> Result<String> {
    let (mut stream, mut response) = (TcpStream::connect(address)?, String::new());
    stream.write_all(request)?;
    stream.read_to_string(&mut response)?;
    ensure!(response.starts_with("HTTP/1.1 200"), "{address} answered {response}");
    Ok(response)
}

pub(crate) fn read_metrics(agent: &Agent) -> HashMap<String, f64> {
    let text = send_request(agent.api_address, &format_request("GET", "/metrics", "")).unwrap_or_default();
    let samples = text.lines().filter(|line| line.starts_with("zroute_")).filter_map(|line| line.rsplit_once(' '));
    samples.filter_map(|(name, value)| Some((name[7..].to_owned(), value.parse().ok()?))).collect()
}

/// Returns the running nanoseconds and the context switches of each group of equally named threads.
pub(crate) fn read_thread_times(agent: &Agent) -> BTreeMap<String, (u64, u64)> {
    let mut times = BTreeMap::<String, (u64, u64)>::new();
    for task in fs::read_dir(format!("/proc/{}/task", agent.get_process_id().unwrap())).unwrap().flatten() {
        let read = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let fields = Vec::from_iter(read("schedstat").split_whitespace().map(|field| field.parse::<u64>().unwrap()));
        let entry = times.entry(read("comm").trim().to_owned()).or_default();
        if let [nanos, _, switch_count] = fields[..] {
            *entry = (entry.0 + nanos, entry.1 + switch_count);
        }
    }
    times
}

pub(crate) fn select_quantile(values: &mut [f64], fraction: f64) -> f64 {
    values.sort_by(f64::total_cmp);
    values.get((values.len().saturating_sub(1) as f64 * fraction) as usize).copied().unwrap_or(f64::NAN)
}

pub(crate) fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition is false after 120 s");
        thread::sleep(Duration::from_millis(10));
    }
}

/// Returns the digest of all rows of `agent`.
pub(crate) fn read_digest(agent: &Agent) -> Option<String> {
    let response = send_request(agent.api_address, &format_request("GET", "/v1/status", "")).ok()?;
    let status: serde_json::Value = serde_json::from_str(response.split_once("\r\n\r\n")?.1).ok()?;
    Some(status["digest"].as_str()?.to_owned())
}
