//! Drives real agents with single-row transactions, bulk writes and restarts, and reports the time of each thread.
//!
//! Unlike `zroute-lab`, it never merges two changes into one transaction, as in a fleet of thousands of owners.

mod agents;
mod followers;
mod report;
mod writes;

use std::process::Command;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, bail};
use clap::Parser;
use zroute_fleet::{Agent, Disk, Fleet, FleetOptions, TableState, Topology};

use crate::agents::{format_request, read_metrics, read_thread_times, select_quantile, send_request, wait_until};
use crate::followers::Followers;
use crate::writes::{Owner, format_transaction, generate_writes, hash_number};

#[derive(Parser)]
struct Arguments {
    /// The agent's program.
    #[arg(long)]
    agent: String,
    /// `REGION:COUNT,...`. The region `rest` stands for all unlisted ones.
    #[arg(long)]
    regions: String,
    #[arg(long, default_value_t = 400_000)]
    rows: u64,
    #[arg(long, default_value_t = 200_000)]
    apps: u64,
    /// Nodes that own no rows.
    #[arg(long, value_delimiter = ',')]
    readers: Vec<String>,
    /// Nodes whose threads are reported.
    #[arg(long, value_delimiter = ',')]
    report: Vec<String>,
    /// The exponent of the Zipf distribution of writes over owners.
    #[arg(long, default_value_t = 1.1)]
    skew: f64,
    #[arg(long, default_value = "/dev/shm")]
    data_directory: String,
    #[arg(long, allow_hyphen_values = true)]
    agent_argument: Vec<String>,
    /// The number of threads that send writes.
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// Each write creates a row with a new random id or deletes one, instead of changing a state.
    #[arg(long)]
    new_ids: bool,
    /// `rate:CHANGES_PER_S:SECONDS`, `closed:CONNECTIONS:SECONDS`, `bulk:OWNER_COUNT:ROWS`, `restart:NODE`, `reboot:NODE`,
    /// `join:NODE`, `follow:NODE:COUNT`, `sleep:SECONDS`, `run:COMMAND` or `spawn:COMMAND`. Commands get `PID_iad_1`, `API_iad_1` and `PIDS`.
    steps: Vec<String>,
}

struct Testbed {
    arguments: Arguments,
    followers: Option<Followers>,
    fleet: Fleet,
    owners: Vec<Owner>,
}

impl Testbed {
    fn run_writes(&mut self, rate: f64, connection_count: usize, seconds: f64) -> Result<u64> {
        let (skew, owner_count, thread_count) = (self.arguments.skew, self.owners.len(), self.arguments.threads);
        let total_weight: f64 = (1..=owner_count).map(|rank| (rank as f64).powf(-skew)).sum();
        let mut ranked = Vec::from_iter(self.owners.iter_mut().enumerate());
        ranked.sort_by_key(|(index, _)| hash_number(*index as u64));
        let mut groups = Vec::from_iter((0..thread_count).map(|_| Vec::new()));
        for (rank, (_, owner)) in ranked.into_iter().enumerate() {
            owner.rate = rate * (rank as f64 + 1.0).powf(-skew) / total_weight;
            groups[rank % thread_count].push(owner);
        }
        let (app_count, duration) = (self.arguments.apps, Duration::from_secs_f64(seconds));
        let results: Vec<_> = thread::scope(|scope| {
            let threads = Vec::from_iter(
                groups
                    .iter_mut()
                    .map(|group| scope.spawn(move || generate_writes(group, app_count, connection_count, duration))),
            );
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let error_count: u64 = results.iter().map(|result| result.1).sum();
        let mut latencies = Vec::from_iter(results.into_iter().flat_map(|result| result.0));
        let change_count = latencies.len() as u64 - error_count;
        println!(
            "  writes: {:.0}/s, {error_count} errors, ms p50 {:.2} p99 {:.2} max {:.1}",
            change_count as f64 / seconds,
            select_quantile(&mut latencies, 0.5),
            select_quantile(&mut latencies, 0.99),
            select_quantile(&mut latencies, 1.0)
        );
        Ok(change_count)
    }

    fn send_transactions(&self, requests: &[Vec<u8>]) {
        let start = Instant::now();
        thread::scope(|scope| {
            for (owner, request) in self.owners.iter().zip(requests) {
                scope.spawn(move || send_request(owner.address, request).unwrap());
            }
        });
        println!(
            "  last reply after {:.0?} for {} request bytes",
            start.elapsed(),
            requests.iter().map(Vec::len).sum::<usize>()
        );
    }

    fn run_step(&mut self, step: &str, step_index: u64) -> Result<()> {
        let (kind, rest) = step.split_once(':').unwrap();
        let numbers = Vec::from_iter(rest.split(':').filter_map(|field| field.parse::<f64>().ok()));
        match kind {
            "rate" => {
                self.measure_load(Duration::from_millis(400), |testbed| testbed.run_writes(numbers[0], 0, numbers[1]))?
            }
            "closed" => self.measure_load(Duration::from_millis(400), |testbed| {
                testbed.run_writes(0.0, numbers[0] as usize, numbers[1])
            })?,
            "bulk" => {
                let (owner_count, row_count) = (numbers[0] as u64, numbers[1] as u64);
                let list_rows = |owner| {
                    (0..row_count / owner_count).map(move |row| {
                        (1 << 40 | owner_count << 30 | owner << 20 | row, u64::from(u32::MAX) - owner_count)
                    })
                };
                let requests =
                    Vec::from_iter((0..owner_count).map(|owner| format_transaction(list_rows(owner), step_index)));
                self.measure_load(Duration::from_secs(2), |testbed| {
                    testbed.send_transactions(&requests);
                    Ok(row_count)
                })?;
            }
            "restart" | "reboot" | "join" => {
                let agent = self.fleet.find_agent(rest)?;
                let expected_rows = read_metrics(agent)["rows"];
                agent.kill()?;
                if kind != "restart" {
                    fs::remove_file(&agent.table_path)?;
                }
                let start = Instant::now();
                agent.restart_with_table(if kind == "join" { Disk::Empty } else { Disk::Current }, TableState::Kept)?;
                let request = format_request("GET", "/v1/status", "");
                wait_until(|| {
                    send_request(agent.api_address, &request).is_ok_and(|status| status.contains(r#""ready":true"#))
                });
                let ready_time = start.elapsed();
                wait_until(|| read_metrics(agent).get("rows").is_some_and(|&rows| rows >= expected_rows));
                let times = Vec::from_iter(
                    read_thread_times(agent)
                        .into_iter()
                        .filter(|(_, time)| time.0 > 10_000_000)
                        .map(|(name, time)| (name, time.0 / 1_000_000)),
                );
                println!(
                    "  ready after {ready_time:.2?}, all {expected_rows} rows after {:.2?}; thread ms {times:?}",
                    start.elapsed()
                );
            }
            "follow" => {
                let upstream = self.fleet.find_agent(rest.split_once(':').unwrap().0)?;
                self.followers = None;
                self.followers = Some(Followers::start(&self.arguments.agent, upstream, numbers[0] as usize)?);
            }
            "sleep" => thread::sleep(Duration::from_secs_f64(numbers[0])),
            "run" | "spawn" => {
                let (mut command, mut process_ids) = (Command::new("bash"), Vec::new());
                for agent in self.fleet.get_agents() {
                    let (name, process_id) =
                        (agent.name.replace('-', "_"), agent.get_process_id().unwrap_or(0).to_string());
                    command
                        .env(format!("PID_{name}"), &process_id)
                        .env(format!("API_{name}"), agent.api_address.to_string());
                    command.env(format!("TABLE_{name}"), &agent.table_path).env(format!("LOG_{name}"), &agent.log_path);
                    process_ids.push(process_id);
                }
                let mut child = command.env("PIDS", process_ids.join(" ")).args(["-c", rest]).spawn()?;
                if kind == "run" {
                    child.wait()?;
                }
            }
            _ => bail!("unknown step kind {kind:?}"),
        }
        Ok(())
    }
}

fn main() -> Result<()> {
    let (arguments, topology) = (Arguments::parse(), Topology::load_reference());
    let mut regions = Vec::<(&str, usize)>::new();
    for (name, count) in arguments.regions.split(',').filter_map(|entry| entry.split_once(':')) {
        for region in topology.get_regions().iter().filter(|region| name == "rest" || name == region.name) {
            if regions.iter().all(|(listed, _)| *listed != region.name) {
                regions.push((&region.name, count.parse()?));
            }
        }
    }
    let options = FleetOptions {
        data_root: (&arguments.data_directory).into(),
        arguments: arguments.agent_argument.iter().map(Into::into).collect(),
        ..FleetOptions::new(&arguments.agent)
    };
    let fleet = Fleet::create_on_loopback(&options, &regions)?;
    let writers = Vec::from_iter(fleet.get_agents().iter().filter(|agent| !arguments.readers.contains(&agent.name)));
    let row_count = arguments.rows / writers.len() as u64;
    let create_owner = |(index, agent): (u64, &&Agent)| Owner {
        address: agent.api_address,
        first_row: index * row_count,
        row_count,
        rate: 0.0,
        write_count: 0,
        has_new_ids: arguments.new_ids,
    };
    let owners = Vec::from_iter((0..).zip(&writers).map(create_owner));
    let mut testbed = Testbed { arguments, followers: None, fleet, owners };
    for agent in testbed.fleet.get_agents() {
        agent.set_extra_arguments(["--trace-file".to_owned(), testbed.get_trace_path(agent)]);
    }
    testbed.fleet.start_all()?;
    for agent in testbed.fleet.get_agents() {
        let request = format_request("GET", "/v1/status", "");
        wait_until(|| send_request(agent.api_address, &request).is_ok_and(|status| status.contains(r#""ready":true"#)));
    }
    thread::sleep(Duration::from_secs(2));
    let app_count = testbed.arguments.apps;
    let list_rows = |owner: &Owner| {
        (owner.first_row..owner.first_row + row_count).map(move |row| (row, hash_number(row ^ 1 << 61) % app_count))
    };
    let requests = Vec::from_iter(testbed.owners.iter().map(|owner| format_transaction(list_rows(owner), 1)));
    let (start, expected_rows) = (Instant::now(), (row_count * requests.len() as u64) as f64);
    testbed.send_transactions(&requests);
    drop(requests);
    for agent in testbed.fleet.get_agents() {
        wait_until(|| read_metrics(agent).get("rows").is_some_and(|&rows| rows >= expected_rows));
    }
    let table_bytes = read_metrics(&testbed.fleet.get_agents()[0])["table_bytes"];
    println!(
        "{} agents have {expected_rows} rows after {:.2?}; {:.1} table bytes per row",
        testbed.fleet.get_agents().len(),
        start.elapsed(),
        table_bytes / expected_rows
    );
    for (index, step) in (2..).zip(testbed.arguments.steps.clone()) {
        if !["run", "spawn", "sleep"].iter().any(|kind| step.starts_with(kind)) {
            println!("{step}");
        }
        testbed.run_step(&step, index)?;
    }
    Ok(())
}
