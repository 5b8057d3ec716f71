//! A black-box check of zroute's promises. It records what clients send and receive through the public interfaces while
//! a fleet suffers random faults, and checks the record offline. See the README.

#![forbid(unsafe_code)]

mod check;
mod faults;
mod history;
mod local;
mod plan;
mod probes;
mod recorder;
mod rows;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::Parser;

use crate::check::report::{Report, Severity};
use crate::faults::Scope;
use crate::history::Event;
use crate::plan::{Host, Plan, Settings, format_time};

/// Checks zroute's promises from the outside, under load and random faults
#[derive(Debug, Parser)]
enum Command {
    /// Plan, record and check on this machine
    Run(local::Options),
    /// Write a plan for several hosts, and print its faults
    Plan {
        #[command(flatten)]
        settings: Settings,
        /// The hosts as ADDRESS or ADDRESS@ZONE+ZONE, with the zones of data/regions.csv
        #[arg(long, required = true, value_delimiter = ',')]
        hosts: Vec<String>,
        /// Node N uses this port plus N: UDP for peers, and TCP on loopback for the API
        #[arg(long, default_value_t = 10_000)]
        base_port: u16,
        /// Also fill the hosts' data file systems and step their clocks
        #[arg(long)]
        disposable_hosts: bool,
        /// The file to write; it contains the fleet's key
        #[arg(long)]
        output: PathBuf,
    },
    /// Run one host's share of a plan
    Record(recorder::Options),
    /// Copy history files, and compress them further
    Pack {
        /// Receives the copies
        #[arg(long)]
        output_directory: PathBuf,
        /// The files that `record` wrote
        #[arg(required = true)]
        files: Vec<PathBuf>,
    },
    /// Check the histories of all hosts
    Check {
        /// Holds plan.json, and the histories at any depth
        directory: PathBuf,
        /// A JSON file with the cuts, loss and disk faults that were applied from outside
        #[arg(long)]
        external_faults: Option<PathBuf>,
        /// Print every finding, not only examples
        #[arg(long)]
        verbose: bool,
    },
    /// Print the planned faults and every record as text
    Dump {
        /// Holds plan.json, and the histories at any depth
        directory: PathBuf,
    },
}

fn parse_host(text: &str) -> Host {
    let (address, zones) = text.split_once('@').unwrap_or((text, ""));
    Host { address: address.to_owned(), zones: zones.split('+').map(str::to_owned).collect() }
}

fn print_faults(plan: &Plan) -> Result<()> {
    Ok(plan.faults.iter().try_for_each(|fault| writeln!(std::io::stdout(), "{}", fault.describe(plan)))?)
}

fn print_report(report: &Report) -> Result<ExitCode> {
    write!(std::io::stdout(), "{report}")?;
    let has_findings = |severity| !report.list_promises(severity).is_empty();
    Ok(ExitCode::from(match (has_findings(Severity::Violation), has_findings(Severity::Inconclusive)) {
        (true, _) => 1,
        (false, true) => 3,
        (false, false) => 0,
    }))
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run(options) => {
            let (plan, directory) = local::run_plan(options)?;
            let report = check::check_directory(&plan, &directory, None)?;
            std::fs::write(directory.join("report.txt"), report.to_string())?;
            return print_report(&report);
        }
        Command::Plan { settings, hosts, base_port, disposable_hosts, output } => {
            let scope = if disposable_hosts { Scope::DisposableHosts } else { Scope::SharedHosts };
            let get_port = |node| u16::try_from(usize::from(base_port) + node).context("--base-port is too high");
            let plan = Plan::generate(settings, hosts.iter().map(|host| parse_host(host)).collect(), scope, get_port)?;
            plan.save(&output)?;
            print_faults(&plan)?;
            writeln!(std::io::stdout(), "Sampled changes per second: {:.1}", plan.estimate_sampled_rate())?;
        }
        Command::Record(options) => recorder::record_host(options)?,
        Command::Pack { output_directory, files } => {
            for file in files {
                let name = file.file_name().with_context(|| format!("{} is not a file", file.display()))?;
                history::pack_file(&file, &output_directory.join(name))?;
            }
        }
        Command::Check { directory, external_faults, verbose } => {
            let plan = Plan::load(&directory.join("plan.json"))?;
            let mut report = check::check_directory(&plan, &directory, external_faults.as_ref())?;
            report.is_verbose = verbose;
            return print_report(&report);
        }
        Command::Dump { directory } => {
            let plan = Plan::load(&directory.join("plan.json"))?;
            print_faults(&plan)?;
            let mut records = check::load_records(&directory)?;
            records.sort_by_key(|record| record.time);
            let mut output = std::io::BufWriter::new(std::io::stdout().lock());
            for record in records.iter().filter(|record| record.event != Event::Heartbeat) {
                let node = plan.nodes.get(usize::from(record.node)).context("unknown node")?;
                writeln!(output, "{} {} #{} {:?}", format_time(record.time), node.name, record.node, record.event)?;
            }
            output.flush()?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn main() -> ExitCode {
    run_command(Command::parse()).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
