//! The benchmark of xDS and watch streams: the time from the agent's table to a subscriber.
//!
//! A neighbor keeps rewriting one row, the probe, whose address holds a number that rises with each write. A thread polls
//! the table for the time at which each number appears. Each pair of a write and a stream is one sample, and a write
//! that was coalesced arrives with the first later one.

mod subscriber;

use std::hint::spin_loop;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::try_join_all;
use tokio::task::spawn_blocking;
use tokio::time::{MissedTickBehavior, interval, timeout};
use zroute_client::Row;
use zroute_statistics::Distribution;
use zroute_table::Reader;

use self::subscriber::{FellBehind, Interface, Subscriber};
use crate::dataset::{PROBE_KIND, create_row, decode_probe, format_app_name};
use crate::fixture::{Fixture, FixtureArguments, SINGLE_APPS};
use crate::latencies::{LATENCY_TITLES, format_latencies};
use crate::process::read_cpu_time;
use crate::testbed::{SETUP_TIMEOUT, wait_until};

const PROBE_ID: &str = "probe";
const PROBE_INTERVAL: Duration = Duration::from_millis(10);

#[derive(clap::Args)]
pub(crate) struct Arguments {
    #[command(flatten)]
    fixture: FixtureArguments,

    /// Streams that subscribe to the app. The watch of all apps always has one
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=250))]
    streams: u16,

    /// Writes of the probe in each run, 100 per second
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    writes: u32,
}

pub(crate) async fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let fixture = Fixture::start(&arguments.fixture).await?;
    let mut cases = Vec::new();
    for interface in [Interface::Xds, Interface::Watch] {
        cases.extend(SINGLE_APPS.map(|(name, app_index)| (interface, name, app_index, arguments.streams)));
    }
    cases.push((Interface::UnfilteredWatch, "all", 0, 1));

    println!("| interface | app | writes | snapshot ms | messages/s | server cores | {LATENCY_TITLES} |");
    let measure_cases = async |state: &str| {
        for &(interface, name, app_index, stream_count) in &cases {
            let run = measure_case(&fixture, interface, app_index, stream_count, arguments.writes as usize);
            let cells = timeout(SETUP_TIMEOUT, run).await.with_context(|| format!("{interface:?}, {name}"))??;
            println!("| {interface:?} | {name} | {state} | {cells} |");
        }
        Ok(())
    };
    fixture.measure_idle_and_bulk(measure_cases).await
}

async fn measure_case(
    fixture: &Fixture,
    interface: Interface,
    app_index: usize,
    stream_count: u16,
    write_count: usize,
) -> Result<String> {
    let (testbed, app, owner) = (&fixture.testbed, format_app_name(app_index), &fixture.get_probe_owner().client);
    let connect = async |needs_snapshot| Subscriber::connect(testbed, interface, &app, needs_snapshot).await;
    let snapshot_start = Instant::now();
    let snapshot_cell = match connect(true).await {
        Ok(_) => format!("{:.1}", snapshot_start.elapsed().as_secs_f64() * 1000.0),
        Err(error) if error.is::<FellBehind>() => "reset".to_owned(),
        Err(error) => return Err(error),
    };

    let subscribers = try_join_all((0..stream_count).map(|_| connect(false))).await?;
    let readers: Vec<_> =
        subscribers.into_iter().map(|subscriber| tokio::spawn(subscriber.record_arrivals(write_count))).collect();
    let (table, polled_app) = (testbed.table.clone(), app.clone());
    let poller = spawn_blocking(move || poll_table(&table, &polled_app, write_count));
    let process_id = testbed.get_local_agent().get_process_id().context("the agent has exited")?;
    let read_server_time = || -> Result<Duration> {
        interface.get_thread_names().iter().map(|name| read_cpu_time(process_id, name)).sum()
    };
    let (start_time, initial_cpu_time) = (Instant::now(), read_server_time()?);

    let mut timer = interval(PROBE_INTERVAL);
    timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    for number in 0..write_count {
        timer.tick().await;
        owner.put_instance(&Row { id: PROBE_ID.to_owned(), ..create_row(app_index, number, PROBE_KIND) }).await?;
    }
    let (table_times, mut latencies_us, mut message_count) = (poller.await??, Distribution::default(), 0);
    for reader in readers {
        let arrivals = reader.await??;
        message_count += arrivals.message_count;
        for (arrival_time, table_time) in arrivals.times.iter().zip(&table_times) {
            latencies_us.record(arrival_time.saturating_duration_since(*table_time).as_micros() as u64);
        }
    }
    let (duration, cpu_time) = (start_time.elapsed(), read_server_time()?.saturating_sub(initial_cpu_time));

    owner.delete_instance(PROBE_ID).await?;
    wait_until("the probe is deleted", async || read_probe(&testbed.table, &app).is_none()).await?;
    Ok(format!(
        "{snapshot_cell} | {:.0} | {:.2} | {}",
        message_count as f64 / duration.as_secs_f64(),
        cpu_time.div_duration_f64(duration),
        format_latencies(&latencies_us)
    ))
}

fn read_probe(table: &Reader, app: &str) -> Option<usize> {
    decode_probe(table.pick(app, 0).ok()??.address.ip())
}

/// Returns the time at which the table first showed each write or a later one.
fn poll_table(table: &Reader, app: &str, write_count: usize) -> Result<Vec<Instant>> {
    let (mut times, start_time) = (Vec::with_capacity(write_count), Instant::now());
    while times.len() < write_count {
        if let Some(number) = read_probe(table, app) {
            add_arrival(&mut times, number)?;
        }
        ensure!(start_time.elapsed() < SETUP_TIMEOUT, "the table shows {} of {write_count} writes", times.len());
        spin_loop();
    }
    Ok(times)
}

/// Extends `times`, which is indexed by write, up to the write `number`.
fn add_arrival(times: &mut Vec<Instant>, number: usize) -> Result<()> {
    ensure!(number + 1 >= times.len(), "write {number} arrived after write {}", times.len() - 1);
    times.resize(number + 1, Instant::now());
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_coalesced_write_arrives_with_the_next_and_an_older_one_is_an_error() {
        let mut times = Vec::new();
        add_arrival(&mut times, 0).unwrap();
        add_arrival(&mut times, 2).unwrap();
        add_arrival(&mut times, 2).unwrap();
        assert!(times.len() == 3 && times[0] <= times[1] && times[1] == times[2]);
        assert!(add_arrival(&mut times, 1).is_err());
    }
}
