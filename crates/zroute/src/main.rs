//! The `zroute` binary.

#![forbid(unsafe_code)]

use std::io::Write;
use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};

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
    /// Keep a read-only copy of an agent's table, without the cluster key
    #[command(args_override_self = true)]
    Follow(Box<zroute::config::FollowerArguments>),
    /// Print a new cluster key
    Keygen,
    #[command(flatten)]
    Operator(Box<zroute::cli::Command>),
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    match command {
        Command::Agent(arguments) => zroute::daemon::run_agent(*arguments),
        Command::Follow(arguments) => zroute::daemon::run_follower(*arguments),
        Command::Keygen => zroute::daemon::print_new_key(),
        Command::Dev(arguments) => zroute::dev::run_dev(arguments),
        Command::Operator(command) => Ok(zroute::cli::run_command::<Arguments>(*command)),
    }
}

/// Makes an empty variable count as unset, since service managers and shells commonly produce them.
fn ignore_empty_variables(command: clap::Command) -> clap::Command {
    command.mut_subcommands(ignore_empty_variables).mut_args(|argument| {
        let is_empty = argument.get_env().and_then(std::env::var_os).is_some_and(|value| value.is_empty());
        if is_empty { argument.env(None::<&str>) } else { argument }
    })
}

fn main() -> ExitCode {
    let matches = ignore_empty_variables(Arguments::command()).get_matches();
    let arguments = Arguments::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    run_command(arguments.command).unwrap_or_else(|error| {
        let _ = writeln!(std::io::stderr(), "error: {error:#}");
        ExitCode::FAILURE
    })
}
