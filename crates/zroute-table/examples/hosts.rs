//! Measures host resolution among a million hosts, and the wait for a first route. It checks every answer.
//!
//! `cargo run --release -p zroute-table --example hosts`

use std::{
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::{
    HostMatch, MetadataParts, OwnerIndex, OwnerVisibility, Reader, Row, Selection, Standing, State, Writer,
};

/// Each app has one exact host and one wildcard.
const APP_COUNT: u64 = 500_000;
const QUERY_COUNT: u64 = 1_000_000;
const WAIT_COUNT: u64 = 200;

fn write_row(writer: &mut Writer, owner: OwnerIndex, index: u64, state: State) {
    let (app, mut metadata) = (&format!("app-{index}"), Vec::new());
    let hosts = [format!("*.customer-{index}.example"), format!("www.shop-{index}.example.com")];
    MetadataParts::append_trailer(&mut metadata, hosts.iter().map(String::as_str), []);
    let (address, standing, metadata) = (([10, 0, 0, 1], 8080).into(), Standing::Current, &metadata);
    let row = Row {
        id: app,
        app,
        address,
        state,
        weight: 100,
        metadata,
        health: &[],
        version: 1,
        writer_id: 0,
        standing,
        checksum: 0,
    };
    writer.upsert_row(owner, &row);
}

/// Prints the mean time of uniformly random queries. Each depends on the previous answer, so their misses do not overlap.
fn measure_hosts(reader: &Reader, name: &str, is_known: bool, format_host: impl Fn(u64) -> String) -> Result<()> {
    let indexes = (0..QUERY_COUNT).map(|index| xxh3_64(&index.to_le_bytes()) % APP_COUNT);
    let queries = Vec::from_iter(
        indexes.map(|index| (format_host(index), if is_known { format!("app-{index}") } else { String::new() })),
    );
    let (start, mut position) = (Instant::now(), 0);
    while let Some((host, expected)) = queries.get(position) {
        let found = reader.resolve_host(host)?;
        let app = if let HostMatch::App(app) = &found { &**app } else { "" };
        ensure!(app == expected, "{host} is {found:?}, expected {expected:?}");
        position += 1 + (app.len() >> 6);
    }
    println!("{name}: {:?}", start.elapsed() / QUERY_COUNT as u32);
    Ok(())
}

fn measure_waits(writer: &mut Writer, owner: OwnerIndex, reader: Reader) -> Result<()> {
    let (sender, wake_times) = mpsc::channel();
    thread::spawn(move || {
        for index in 0..WAIT_COUNT {
            let has_route =
                reader.wait_for_route(&format!("app-{index}"), &Selection::default(), Duration::from_secs(5));
            let _ = sender.send(has_route.then(Instant::now));
        }
    });
    let mut delays = Vec::new();
    for index in 0..WAIT_COUNT {
        thread::sleep(Duration::from_millis(5));
        write_row(writer, owner, index, State::Running);
        let start = Instant::now();
        writer.commit();
        delays.push(wake_times.recv()?.ok_or_else(|| anyhow::anyhow!("wait {index} has timed out"))? - start);
    }
    delays.sort_unstable();
    println!(
        "from a commit to the end of a wait: median {:?}, maximum {:?}",
        delays[delays.len() / 2],
        delays[delays.len() - 1]
    );
    Ok(())
}

fn main() -> Result<()> {
    let directory = tempfile::tempdir_in("/dev/shm")?;
    let path = directory.path().join("table");
    let mut writer = Writer::create(&path)?;
    let region = writer.add_region("nrt")?;
    let owner = writer.add_owner("nrt-1", region)?;
    writer.set_owner_visibility(owner, OwnerVisibility::Routable);
    let start = Instant::now();
    for first_index in (0..APP_COUNT).step_by(1000) {
        writer.reserve(1000, 1000 * 128)?;
        (first_index..first_index + 1000).for_each(|index| write_row(&mut writer, owner, index, State::Suspended));
        writer.commit();
    }
    println!("{APP_COUNT} rows: {:?}, {} MiB", start.elapsed(), writer.get_live_bytes() >> 20);
    writer.publish()?;
    drop(writer);
    let (start, mut writer) = (Instant::now(), Writer::reopen(&path)?);
    println!("reopen: {:?}", start.elapsed());
    let reader = Reader::open(&path)?;
    let cases: [(_, _, &dyn Fn(u64) -> String); 3] = [
        ("exact", true, &|index| format!("www.shop-{index}.example.com:443")),
        ("wildcard", true, &|index| format!("api.customer-{index}.example")),
        ("unknown", false, &|index| format!("www.other-{index}.example.com")),
    ];
    for (name, is_known, format_host) in cases {
        writer.renew_freshness();
        measure_hosts(&reader, name, is_known, format_host)?;
    }
    measure_waits(&mut writer, owner, reader)
}
