//! The command line of the lab.

#![forbid(unsafe_code)]

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use serde::{Deserialize, Serialize};
use zroute_lab::{History, Host, Plan, Report, RunOptions, Scenario, run_share};
use zroute_transport::ClusterKey;

/// Runs fleets of zroute agents under load and faults. Exits with 1 if a check fails and with 2 on an error.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole fleet on this host and report
    Run {
        #[command(flatten)]
        scenario: Scenario,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Write a plan file for several hosts
    Plan {
        #[command(flatten)]
        scenario: Scenario,
        /// The hosts, as NAME[@ZONE[+ZONE]...], separated by commas or spaces
        #[arg(long, required = true, value_delimiter = ',', num_args = 1..)]
        hosts: Vec<Host>,
        /// The first port; the fleet uses one for each node and each host
        #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u16).range(1..))]
        base_port: u16,
        /// The plan file, which holds the fleet's key
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Run one host's share of a plan and write its result file
    Share {
        /// The plan file
        #[arg(long, value_name = "FILE")]
        plan: PathBuf,
        /// This host's position in the plan's list of hosts, from 0
        #[arg(long)]
        host_index: usize,
        /// When all hosts start their agents, in seconds since the Unix epoch
        #[arg(long, value_name = "UNIX_SECONDS", value_parser = clap::value_parser!(i64).range(0..1 << 40))]
        start_at: i64,
        #[command(flatten)]
        options: RunOptions,
    },
    /// Combine the result files of all hosts and report
    Merge {
        /// One result file for each host
        #[arg(required = true)]
        result_files: Vec<PathBuf>,
        /// Report on the other hosts if some result files are missing; the run then counts as not completed
        #[arg(long)]
        allow_missing: bool,
        /// The directory for the report
        #[arg(long, value_name = "DIRECTORY", default_value = "target/lab")]
        output_directory: PathBuf,
    },
}

#[derive(Serialize, Deserialize)]
struct PlanFile {
    key: String,
    plan: Plan,
}

fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run { scenario, options } => {
            let key = ClusterKey::generate().encode_secret();
            let history = run_share(Plan::create_local(scenario).expand()?, 0, None, &key, &options)?;
            print_report(vec![history], &options.output_directory)
        }
        Command::Plan { scenario, hosts, base_port, output } => {
            write_plan(Plan::create_distributed(scenario, hosts, base_port), &output)?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Share { plan, host_index, start_at, options } => {
            let read = || -> Result<PlanFile> { Ok(serde_json::from_slice(&fs::read(&plan)?)?) };
            let PlanFile { key, plan } = read().with_context(|| format!("cannot read {}", plan.display()))?;
            run_share(plan.expand()?, host_index, Some(start_at), &key, &options)?;
            Ok(ExitCode::SUCCESS)
        }
        Command::Merge { result_files, allow_missing, output_directory } => {
            let mut histories = result_files.iter().map(|path| History::read_file(path)).collect::<Result<_>>()?;
            if allow_missing {
                History::add_missing_hosts(&mut histories)?;
            }
            print_report(histories, &output_directory)
        }
    }
}

fn write_plan(plan: Plan, path: &Path) -> Result<()> {
    let experiment = plan.clone().expand()?;
    let node_counts = (0..plan.hosts.len()).map(|host| experiment.list_host_nodes(host).len());
    println!(
        "{} hosts with up to {} nodes each; {} s of setup, {} s of phases and {} s to settle",
        plan.hosts.len(),
        node_counts.max().unwrap_or(0),
        plan.scenario.setup_seconds,
        experiment.get_phase_seconds(),
        experiment.get_settle_seconds(),
    );
    let content = serde_json::to_string_pretty(&PlanFile { key: ClusterKey::generate().encode_secret(), plan })?;
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path);
    file.and_then(|mut file| writeln!(file, "{content}")).with_context(|| format!("cannot write {}", path.display()))
}

fn print_report(histories: Vec<History>, output_directory: &Path) -> Result<ExitCode> {
    let report = Report::build(histories)?;
    report.write_files(output_directory)?;
    write!(std::io::stdout(), "{}", report.format_text())?;
    eprintln!("Wrote report.txt, report.json and report.svg to {}", output_directory.display());
    Ok(if report.list_failed_checks().is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
