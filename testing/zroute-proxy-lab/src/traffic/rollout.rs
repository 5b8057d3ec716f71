//! An endless rolling deployment of the proxied app, and the check that no request reaches a stopped instance.
//!
//! Instance `i + WINDOW_SIZE` starts in the transaction that stops instance `i`. A table that shows the former has
//! therefore seen that stop, and the check needs no clock.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use zroute_client::{Change, Row, State};
use zroute_fleet::Agent;
use zroute_table::{InstanceBuffer, LookupError, Query, Reader};

use crate::backend::start_backend;
use crate::generator::Workload;
use crate::http::{parse_response, write_get_request};

const APP: &str = "checkout";

/// The number of running instances. A multiple of the number of owners, so that successors have the same owner.
pub(super) const WINDOW_SIZE: usize = 8;

const REPLACEMENT_INTERVAL: Duration = Duration::from_millis(100);

/// The writer's side.
pub(super) struct Rollout<'a> {
    owners: &'a [Agent; 2],
    addresses: Vec<SocketAddr>,
}

impl<'a> Rollout<'a> {
    pub(super) async fn start(owners: &'a [Agent; 2]) -> Result<Self> {
        let mut rollout = Self { owners, addresses: Vec::new() };
        for _ in 0..WINDOW_SIZE {
            rollout.start_next_instance().await?;
        }
        Ok(rollout)
    }

    /// Returns only with an error.
    pub(super) async fn replace_instances(&mut self) -> Result<()> {
        let mut timer = tokio::time::interval(REPLACEMENT_INTERVAL);
        loop {
            timer.tick().await;
            self.start_next_instance().await?;
        }
    }

    async fn start_next_instance(&mut self) -> Result<()> {
        let index = self.addresses.len();
        self.addresses.push(start_backend(index.to_string()).await?);
        let create_change = |index: usize, state| {
            Change::Upsert(Row { state, ..Row::new(index.to_string(), APP, self.addresses[index]) })
        };
        let mut changes = vec![create_change(index, State::Running)];
        changes.extend(index.checked_sub(WINDOW_SIZE).map(|index| create_change(index, State::Stopped)));
        self.owners[index % self.owners.len()].client.commit_transaction(&changes).await?;
        Ok(())
    }
}

/// The client's side: reads the proxy's table before each request.
pub(super) struct RequestWorkload {
    table: Reader,
    instances: InstanceBuffer,
    request_count: u64,
    /// For each instance, the number of the first request that started after the table showed its stop.
    stop_requests: Vec<Option<u64>>,
}

impl RequestWorkload {
    pub(super) fn new(table: Reader) -> Self {
        Self { table, instances: InstanceBuffer::default(), request_count: 0, stop_requests: Vec::new() }
    }

    /// Reads the table, and returns the number of routable instances.
    pub(super) fn observe_table(&mut self) -> usize {
        // A corrupt table leaves the buffer empty, and the proxy's responses report it.
        let _ =
            self.table.lookup_into(APP, Query::default(), &mut self.instances).or_else(LookupError::into_last_known);
        for instance in self.instances.iter() {
            if let Some(index) = instance.id.parse::<usize>().ok().and_then(|index| index.checked_sub(WINDOW_SIZE)) {
                self.stop_requests.resize(self.stop_requests.len().max(index + 1), None);
                self.stop_requests[index].get_or_insert(self.request_count);
            }
        }
        self.instances.len()
    }

    pub(super) fn count_seen_stops(&self) -> usize {
        self.stop_requests.iter().flatten().count()
    }
}

impl Workload for RequestWorkload {
    /// The number of the request.
    type Request = u64;

    fn write_request(&mut self, output: &mut Vec<u8>) -> u64 {
        self.request_count += 1;
        self.observe_table();
        write_get_request(output, APP, format_args!("/"));
        self.request_count
    }

    fn check_response(&mut self, &request_number: &u64, response: &[u8]) -> Result<bool> {
        let Some((status, body)) = parse_response(response)? else { return Ok(false) };
        ensure!(status == 200, "status {status}: {}", body.escape_ascii());
        let index: usize = str::from_utf8(body)?.parse().context("the body is not an instance's index")?;
        let stop_request = self.stop_requests.get(index).copied().flatten().unwrap_or(u64::MAX);
        ensure!(
            request_number < stop_request,
            "request {request_number} reached instance {index}, whose stop was seen before request {stop_request}"
        );
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_table::TestTable;

    #[test]
    fn only_a_request_that_starts_after_the_stop_must_avoid_the_instance() {
        let table = TestTable::create();
        let mut workload = RequestWorkload::new(table.reader.clone());
        let early_request = workload.write_request(&mut Vec::new());
        table.start_instance("nrt-2", &WINDOW_SIZE.to_string(), APP, "127.0.0.1:1");
        let late_request = workload.write_request(&mut Vec::new());
        let format_response =
            |status, index| format!("HTTP/1.1 {status} X\r\ncontent-length: 1\r\n\r\n{index}").into_bytes();
        assert!(workload.check_response(&early_request, &format_response(200, 0)).unwrap());
        assert!(workload.check_response(&late_request, &format_response(200, 1)).unwrap());
        assert!(workload.check_response(&late_request, &format_response(200, 0)).is_err());
        assert!(workload.check_response(&late_request, &format_response(503, 1)).is_err());
    }
}
