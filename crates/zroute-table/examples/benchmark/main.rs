//! Measures lookups, updates and memory on a table of the reference shape, and checks every answer.
//!
//! `cargo run --release -p zroute-table --example benchmark -- --rows 400000`

mod dataset;
mod lookups;
mod updates;

use std::{path::PathBuf, time::Instant};

use anyhow::Result;
use clap::{Parser, ValueEnum, value_parser};
use zroute_table::Writer;

use crate::dataset::{Dataset, Table};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Part {
    Lookups,
    Updates,
}

/// Measures lookups, updates and memory of the shared-memory route table.
#[derive(Parser)]
struct Arguments {
    /// The rows in the table.
    #[arg(long, default_value_t = 400_000, value_parser = value_parser!(u32).range(300_000..=10_000_000))]
    rows: u32,
    /// Runs one part instead of both.
    #[arg(long)]
    only: Option<Part>,
    /// Runs only the cases whose name contains this text.
    #[arg(long, default_value = "")]
    filter: String,
    /// The duration of each latency measurement.
    #[arg(long, default_value_t = 2.0)]
    seconds: f64,
    /// The lookups per second of a latency measurement.
    #[arg(long, default_value_t = 50_000, value_parser = value_parser!(u32).range(1..))]
    rate: u32,
    /// The most reader threads of the scaling measurement.
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u16).range(1..))]
    max_threads: u16,
    /// Where to create the table; use a memory-backed file system.
    #[arg(long, default_value = "/dev/shm")]
    directory: PathBuf,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    anyhow::ensure!(arguments.seconds * f64::from(arguments.rate) >= 1.0, "--seconds is too short for one lookup");
    let directory = tempfile::tempdir_in(&arguments.directory)?;
    let path = directory.path().join("table");
    let start = Instant::now();
    let mut table = Table::create(&path, Dataset::new(arguments.rows as usize))?;
    println!("loaded {} rows in {:.2?}", arguments.rows, start.elapsed());
    updates::print_memory(&table, "after loading");
    let start = Instant::now();
    let previous = std::mem::replace(&mut table.writer, Writer::reopen(&path)?);
    println!("reopened in {:.1?}", start.elapsed());
    anyhow::ensure!(table.writer.get_total_row_count() == previous.get_total_row_count(), "the reopen lost rows");
    drop(previous);
    if arguments.only != Some(Part::Updates) {
        lookups::measure_lookups(&mut table, &path, &arguments)?;
    }
    if arguments.only != Some(Part::Lookups) {
        updates::measure_updates(&mut table, &arguments.filter)?;
    }
    println!("file size, with reserved space: {:.1} MiB", path.metadata()?.len() as f64 / f64::from(1 << 20));
    Ok(())
}
