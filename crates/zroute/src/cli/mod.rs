//! The commands that inspect and change a running fleet through one agent's API.

mod apply;
mod change_file;
mod config;
mod diagnostics;
mod error;
mod fleet;
mod history;
mod output;
mod propagation;
mod reads;
mod session;
mod writes;

use std::io::{self, Write};
use std::process::ExitCode;

use clap::{Args, CommandFactory, Subcommand};

use error::{Error, Outcome};
pub(crate) use output::format_count;
use propagation::{Commit, WriteArguments};
use session::{Session, SessionArguments};

/// The arguments of a command, followed by those that select the agent and the output format.
#[derive(Args, Debug)]
pub struct Request<A: Args> {
    #[command(flatten)]
    arguments: A,
    #[command(flatten)]
    session: SessionArguments,
}

impl<A: Args> Request<A> {
    fn run(self, command: impl AsyncFnOnce(&mut Session, A) -> Result<Outcome, Error>) -> ExitCode {
        let json = self.session.json;
        let result = Session::create(&self.session).and_then(|mut session| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let outcome = runtime.block_on(command(&mut session, self.arguments));
            output::ignore_closed_pipe(session.output.flush())?;
            outcome
        });
        error::report_result(result, json)
    }
}

impl<A: Args> Request<WriteArguments<A>> {
    fn run_write(self, write: impl AsyncFnOnce(&Session, A) -> Result<Commit, Error>) -> ExitCode {
        self.run(async |session, arguments| propagation::run_write(session, arguments, write).await)
    }
}

/// The arguments of a command that has none of its own.
#[derive(Args, Debug)]
pub struct NoArguments {}

/// An operator's command.
#[derive(Subcommand, Debug)]
pub enum Command {
    /// Show whether the agent is ready and up to date (exit 1 if not)
    Status(Request<fleet::StatusArguments>),
    /// List the fleet's servers
    Members(Request<fleet::MembersArguments>),
    /// List the regions, nearest first, with their links
    Regions(Request<NoArguments>),
    /// List an app's routable instances, nearest first (exit 1 if none)
    Routes(Request<reads::RoutesArguments>),
    /// Show the app of a domain (exit 1 if none or several have it)
    Host(Request<reads::HostArguments>),
    /// List instances, routable or not
    Instances(Request<reads::InstancesArguments>),
    /// Print changes as they arrive
    Watch(Request<reads::WatchArguments>),
    /// Show why an instance or app is or is not routed (exit 1 if not)
    Explain(Request<diagnostics::ExplainArguments>),
    /// Compare the tables of all servers (exit 1 if any lags, differs, is dead or does not answer)
    Verify(Request<diagnostics::VerifyArguments>),
    /// Show the owners and apps with the most changes
    Top(Request<diagnostics::TopArguments>),
    /// List recent changes, with their times and writers
    History(Request<history::HistoryArguments>),
    /// List rejected updates
    Quarantine(Request<diagnostics::QuarantineArguments>),
    /// Create or replace one of this server's instances
    Put(Request<WriteArguments<writes::PutArguments>>),
    /// Mark instances of this server as stopped
    Stop(Request<WriteArguments<writes::IdArguments>>),
    /// Delete instances of this server
    Delete(Request<WriteArguments<writes::IdArguments>>),
    /// Commit a JSON or JSON Lines file as one transaction
    Apply(Request<WriteArguments<apply::ApplyArguments>>),
    /// Write this server's instances as they were earlier
    Revert(Request<WriteArguments<history::RevertArguments>>),
    /// Make all of this server's instances unroutable, without changing their rows
    Drain(Request<WriteArguments<NoArguments>>),
    /// Reverse `drain`
    Undrain(Request<WriteArguments<NoArguments>>),
    /// Wait until every server's lookups show this server's writes (exit 1 if they do not)
    Wait(Request<propagation::WaitArguments>),
    /// Make this agent stop routing to another server
    Mute(Request<fleet::NodeArguments>),
    /// Reverse `mute`
    Unmute(Request<fleet::NodeArguments>),
    /// Retire this server: delete its instances, remove it from the fleet and end its agent
    Leave(Request<NoArguments>),
    /// Change the member list
    #[command(subcommand)]
    Member(MemberCommand),
    /// Work with an agent's configuration
    #[command(subcommand)]
    Config(ConfigCommand),
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
}

/// A subcommand of `zroute member`.
#[derive(Subcommand, Debug)]
pub enum MemberCommand {
    /// Purge a dead server and its rows from the whole fleet
    Remove(Request<fleet::NodeArguments>),
}

/// A subcommand of `zroute config`.
#[derive(Subcommand, Debug)]
pub enum ConfigCommand {
    /// Validate the settings and their key and token files, and print the effective values
    Check(config::CheckArguments),
}

/// Runs `command`, prints its result or error, and returns its exit code. `Root` is the whole command line's parser.
pub fn run_command<Root: CommandFactory>(command: Command) -> ExitCode {
    match command {
        Command::Status(request) => request.run(fleet::print_status),
        Command::Members(request) => request.run(fleet::print_members),
        Command::Regions(request) => request.run(async |session, _| fleet::print_regions(session).await),
        Command::Routes(request) => request.run(reads::print_routes),
        Command::Host(request) => request.run(reads::print_host),
        Command::Instances(request) => request.run(reads::print_instances),
        Command::Watch(request) => request.run(reads::print_changes),
        Command::Explain(request) => request.run(diagnostics::print_explanation),
        Command::Verify(request) => request.run(diagnostics::verify_fleet),
        Command::Top(request) => request.run(diagnostics::print_top),
        Command::History(request) => request.run(history::print_history),
        Command::Revert(request) => request.run(history::revert_rows),
        Command::Quarantine(request) => request.run(diagnostics::print_quarantine),
        Command::Put(request) => request.run_write(writes::put_instance),
        Command::Stop(request) => request.run_write(writes::stop_instances),
        Command::Delete(request) => request.run_write(writes::delete_instances),
        Command::Apply(request) => request.run_write(apply::apply_file),
        Command::Drain(request) => request.run_write(async |session, _| writes::set_drained(session, true).await),
        Command::Undrain(request) => request.run_write(async |session, _| writes::set_drained(session, false).await),
        Command::Wait(request) => request.run(propagation::wait_for_write),
        Command::Mute(request) => request.run(async |session, node| fleet::set_muted(session, node, true).await),
        Command::Unmute(request) => request.run(async |session, node| fleet::set_muted(session, node, false).await),
        Command::Leave(request) => request.run(async |session, _| fleet::leave_fleet(session).await),
        Command::Member(MemberCommand::Remove(request)) => request.run(fleet::remove_member),
        Command::Config(ConfigCommand::Check(arguments)) => {
            let json = arguments.json;
            error::report_result(config::print_settings(arguments), json)
        }
        Command::Completions { shell } => error::report_result(print_completions(shell, Root::command()), false),
    }
}

fn print_completions(shell: clap_complete::Shell, mut command: clap::Command) -> Result<Outcome, Error> {
    // clap_complete panics on a write error, such as a closed pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut command, "zroute", &mut script);
    io::stdout().write_all(&script)?;
    Ok(Outcome::Success)
}
