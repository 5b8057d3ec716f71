//! The throughput and latency of lookups, with an idle writer and during bulk writes.

use std::{
    hint::black_box,
    path::Path,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use zroute_statistics::select_quantile;
use zroute_sys::SharedWords;
use zroute_table::{InstanceBuffer, Query, Reader, State};

use crate::{
    Arguments,
    dataset::{BATCH_ROWS, Dataset, LARGE_APP_ROWS, METADATA_BYTES, PreparedRow, Table, format_app, hash_index},
};

const REQUEST_COUNT: usize = 1 << 21;
const THROUGHPUT_DURATION: Duration = Duration::from_millis(500);
const LATE_THRESHOLD: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
enum Call<'a> {
    /// Makes this many dependent random loads from a file of the table's size, to measure the host and the clock.
    Control(&'a SharedWords, usize),
    Pick,
    /// `lookup_into` with this limit.
    Lookup(usize),
}

/// The requested apps, in order.
struct Workload {
    dataset: Dataset,
    apps: Vec<u32>,
    names: String,
}

impl Workload {
    /// `choose_app` maps a uniform number in `0.0..1.0` to an app.
    fn new(dataset: Dataset, choose_app: impl Fn(f64) -> usize) -> Self {
        let apps: Vec<_> =
            (0..REQUEST_COUNT).map(|index| choose_app(hash_index(index) as f64 / 2_f64.powi(64))).collect();
        let names = apps.iter().map(|&app| format_app(app).to_string()).collect();
        Self { dataset, apps: apps.iter().map(|&app| app as u32).collect(), names }
    }

    /// Makes one call and returns whether its answer belongs to the requested app.
    #[inline]
    fn run_request(&self, reader: &Reader, call: Call<'_>, sequence: usize, buffer: &mut InstanceBuffer) -> bool {
        let index = sequence % REQUEST_COUNT;
        let name = &self.names[index * 10..][..10];
        let is_expected = |address| self.dataset.get_app_of_address(address) == Some(self.apps[index] as usize);
        match call {
            Call::Control(words, load_count) => {
                let load_next = |state: usize, _| {
                    let hash = hash_index(state) as usize;
                    hash ^ words[((hash >> 32) * words.len()) >> 32].load(Ordering::Relaxed) as usize
                };
                black_box((0..load_count).fold(sequence, load_next));
                true
            }
            Call::Pick => {
                matches!(black_box(&reader.pick(name, sequence as u64)), Ok(Some(route)) if is_expected(route.address))
            }
            Call::Lookup(limit) => {
                reader.lookup_into(name, Query { limit, ..Query::default() }, buffer).is_ok()
                    && !buffer.is_empty()
                    && buffer.iter().all(|instance| is_expected(instance.address))
            }
        }
    }

    /// Returns the calls per second of `thread_count` threads in closed loops.
    fn measure_throughput(&self, reader: &Reader, call: Call<'_>, thread_count: usize) -> Result<f64> {
        let run_thread = |first: usize| {
            let (start, mut count, mut buffer) = (Instant::now(), 0, InstanceBuffer::default());
            while start.elapsed() < THROUGHPUT_DURATION {
                for _ in 0..64 {
                    ensure!(self.run_request(reader, call, first + count, &mut buffer), "wrong answer");
                    count += 1;
                }
            }
            Ok(count as f64 / start.elapsed().as_secs_f64())
        };
        thread::scope(|scope| {
            let spawn = |index| scope.spawn(move || run_thread(hash_index(index) as usize % REQUEST_COUNT));
            let threads: Vec<_> = (0..thread_count).map(spawn).collect();
            threads.into_iter().map(|thread| thread.join().expect("reader thread panicked")).sum()
        })
    }

    /// Makes calls in an open loop. Returns their sorted latencies from the scheduled time, and their service times.
    fn measure_latencies(&self, reader: &Reader, call: Call<'_>, arguments: &Arguments) -> Result<[Vec<Duration>; 2]> {
        let count = (arguments.seconds * f64::from(arguments.rate)) as usize;
        let (mut latencies, mut service_times) = (vec![Duration::MAX; count], vec![Duration::MAX; count]);
        let (mut buffer, interval) = (InstanceBuffer::default(), Duration::from_secs(1) / arguments.rate);
        let mut scheduled = Instant::now();
        for (sequence, (latency, service_time)) in latencies.iter_mut().zip(&mut service_times).enumerate() {
            scheduled += interval;
            let mut start = Instant::now();
            while start < scheduled {
                start = Instant::now();
            }
            let is_correct = self.run_request(reader, call, sequence, &mut buffer);
            let end = Instant::now();
            (*latency, *service_time) = (end - scheduled, end - start);
            ensure!(is_correct, "wrong answer");
        }
        Ok([latencies, service_times])
    }
}

/// Runs `measure` while another thread renews the table and rewrites `rows` without pause.
fn run_with_writer<T>(table: &mut Table, rows: &[PreparedRow], measure: impl FnOnce() -> Result<T>) -> Result<T> {
    let is_done = AtomicBool::new(false);
    table.writer.renew_freshness();
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let (mut batches, mut renewal) = (rows.chunks(BATCH_ROWS).cycle(), Instant::now());
            while !is_done.load(Ordering::Relaxed) {
                match batches.next() {
                    Some(batch) => table.write_rows(batch, State::Running, METADATA_BYTES)?,
                    None => thread::sleep(Duration::from_millis(20)),
                }
                if renewal.elapsed() > Duration::from_millis(250) {
                    table.writer.renew_freshness();
                    renewal = Instant::now();
                }
            }
            anyhow::Ok(())
        });
        let result = measure();
        is_done.store(true, Ordering::Relaxed);
        writer.join().expect("writer thread panicked").and(result)
    })
}

struct Benchmark<'a> {
    table: &'a mut Table,
    reader: &'a Reader,
    arguments: &'a Arguments,
}

impl Benchmark<'_> {
    fn run_case(&mut self, name: &str, workload: &Workload, call: Call<'_>, bulk_rows: &[PreparedRow]) -> Result<()> {
        if !name.contains(&self.arguments.filter) {
            return Ok(());
        }
        for (writer, rows) in [("idle", &[][..]), ("bulk", bulk_rows)] {
            let (throughput, [mut latencies, mut service_times]) = run_with_writer(self.table, rows, || {
                let throughput = workload.measure_throughput(self.reader, call, 1)?;
                Ok((throughput, workload.measure_latencies(self.reader, call, self.arguments)?))
            })?;
            let get_quantile =
                |samples: &mut [Duration], quantile| select_quantile(samples, quantile).unwrap_or_default();
            println!(
                "| {name} | {writer} | {:.2} | {} | {:.1} | {:.1} | {:.0} | {} |",
                throughput / 1e6,
                get_quantile(&mut service_times, 0.5).as_nanos(),
                get_quantile(&mut service_times, 0.9999).as_secs_f64() * 1e6,
                get_quantile(&mut latencies, 0.9999).as_secs_f64() * 1e6,
                get_quantile(&mut latencies, 1.0).as_secs_f64() * 1e6,
                latencies.iter().filter(|&&latency| latency > LATE_THRESHOLD).count(),
            );
        }
        Ok(())
    }

    fn print_throughput(
        &mut self,
        name: &str,
        workload: &Workload,
        call: Call<'_>,
        threads: usize,
        rows: &[PreparedRow],
    ) -> Result<()> {
        if name.contains(&self.arguments.filter) {
            let throughput =
                run_with_writer(self.table, rows, || workload.measure_throughput(self.reader, call, threads))?;
            println!("{name}, {threads} threads: {throughput:.0} calls/s");
        }
        Ok(())
    }
}

pub(crate) fn measure_lookups(table: &mut Table, path: &Path, arguments: &Arguments) -> Result<()> {
    let reader = &Reader::open(path)?;
    let control = SharedWords::create(path.with_extension("control"), table.writer.get_used_bytes() / 8)?;
    control.iter().for_each(|word| word.store(1, Ordering::Relaxed));
    let dataset = table.dataset;
    let app_count = dataset.small_app_count as f64;
    // A log-uniform rank approximates Zipf's law with exponent 1. Hashing it scatters the popular apps over the table.
    let skewed = Workload::new(dataset, |uniform| {
        1 + hash_index(app_count.powf(uniform) as usize) as usize % dataset.small_app_count
    });
    let flat = Workload::new(dataset, |uniform| 1 + (uniform * app_count) as usize);
    let (small, large) = (Workload::new(dataset, |_| dataset.small_app_count), Workload::new(dataset, |_| 0));
    let mut large_rows = table.prepare_rows(0..LARGE_APP_ROWS);
    large_rows.sort_by_key(|row| row.owner);
    let small_rows = table
        .prepare_rows(LARGE_APP_ROWS + dataset.small_app_count - 100_000..LARGE_APP_ROWS + dataset.small_app_count);
    let mut benchmark = Benchmark { table, reader, arguments };

    println!(
        "| Case | Writer | Million calls/s | Service p50, ns | Service p99.99, µs | p99.99, µs | Maximum, µs | Over 5 ms |"
    );
    println!("| --- | --- | --- | --- | --- | --- | --- | --- |");
    for load_count in [0, 3] {
        let name = format!("control, {load_count} dependent loads");
        benchmark.run_case(&name, &skewed, Call::Control(&control, load_count), &small_rows)?;
    }
    benchmark.run_case("pick, skewed", &skewed, Call::Pick, &small_rows)?;
    benchmark.run_case("pick, flat", &flat, Call::Pick, &small_rows)?;
    benchmark.run_case("pick, app of one instance", &small, Call::Pick, &small_rows)?;
    benchmark.run_case("pick, large app", &large, Call::Pick, &large_rows)?;
    benchmark.run_case("lookup of 8, skewed", &skewed, Call::Lookup(8), &small_rows)?;
    benchmark.run_case("lookup of 8, large app", &large, Call::Lookup(8), &large_rows)?;
    for dead_percent in [90, 99] {
        benchmark.table.set_dead_owners(dead_percent);
        benchmark.run_case(
            &format!("pick, large app, {dead_percent}% of owners dead"),
            &large,
            Call::Pick,
            &large_rows,
        )?;
    }
    benchmark.table.set_dead_owners(0);
    benchmark.table.write_rows(
        &benchmark.table.prepare_rows(BATCH_ROWS..LARGE_APP_ROWS),
        State::Stopped,
        METADATA_BYTES,
    )?;
    benchmark.run_case(
        "pick, large app, 99% stopped",
        &large,
        Call::Pick,
        &benchmark.table.prepare_rows(0..BATCH_ROWS),
    )?;
    benchmark.table.write_rows(&large_rows, State::Running, METADATA_BYTES)?;

    println!();
    benchmark.print_throughput("whole large app, idle", &large, Call::Lookup(usize::MAX), 1, &[])?;
    benchmark.print_throughput("whole large app, bulk", &large, Call::Lookup(usize::MAX), 1, &large_rows)?;
    for thread_count in (0..=arguments.max_threads.ilog2()).map(|exponent| 1 << exponent) {
        benchmark.print_throughput("scaling of pick, skewed, idle", &skewed, Call::Pick, thread_count, &[])?;
    }
    Ok(())
}
