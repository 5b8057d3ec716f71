//! The `zroute` binary.

#![forbid(unsafe_code)]

use std::process::ExitCode;

use clap::{Parser, Subcommand};

/// A routing state store: every server writes its own rows and reads the whole fleet's locally.
#[derive(Parser)]
#[command(name = "zroute", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start an example fleet on this machine and demonstrate failover (--once exits afterwards)
    Dev(zroute::dev::DevArguments),
    /// Run this server's agent
    #[command(args_override_self = true)]
    Agent(Box<zroute::config::AgentArguments>),
    /// Print a new cluster key
    Keygen,
    #[command(flatten)]
    Operator(Box<zroute::cli::Command>),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Agent(arguments) => zroute::daemon::run_agent(*arguments),
        Command::Keygen => zroute::daemon::print_new_key(),
        Command::Dev(arguments) => zroute::dev::run_dev(arguments),
        Command::Operator(command) => Ok(zroute::cli::run_command::<Arguments>(*command)),
    }
}

fn main() -> ExitCode {
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}
