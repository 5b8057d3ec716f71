//! The wait until the fleet routes by a write: `zroute wait`, and `--wait` of the commands that write.

use std::io;
use std::time::Duration;

use clap::Args;
use serde::Serialize;
use zroute_client::{DEFAULT_WAIT_TIMEOUT, MAX_WAIT_TIMEOUT, Propagation};

use super::error::{Error, Outcome};
use super::output::{Output, format_count};
use super::session::{Session, parse_seconds};

/// The bounds of a wait.
#[derive(Args, Debug)]
struct WaitLimits {
    /// How long to wait for the fleet, at most 60 [default: 10]
    #[arg(long, value_name = "SECONDS", value_parser = parse_wait_timeout)]
    wait_timeout: Option<Duration>,
    /// Succeed although up to this many dead servers have not confirmed the write [default: 0]
    #[arg(long, value_name = "COUNT")]
    allow_unreachable: Option<usize>,
}

/// The arguments of a command that writes, followed by those of its wait.
#[derive(Args, Debug)]
#[command(mut_group("WaitLimits", |group| group.requires("wait")))]
pub struct WriteArguments<A: Args> {
    #[command(flatten)]
    pub(super) arguments: A,
    /// Name the writer in the history
    #[arg(long, value_name = "NAME")]
    actor: Option<zroute_proto::Actor>,
    /// Write even if that exceeds the agent's max-route-removal
    #[arg(long)]
    force: bool,
    /// Then wait until every server's lookups show the write (exit 1 if they do not)
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    limits: WaitLimits,
}

/// The arguments of `zroute wait`.
#[derive(Args, Debug)]
pub struct WaitArguments {
    /// The version that a write to this agent has printed [default: its highest]
    version: Option<u64>,
    #[command(flatten)]
    limits: WaitLimits,
}

/// A durable write.
pub(super) struct Commit {
    pub version: u64,
    /// What the write has done, as the start of a sentence.
    pub summary: String,
}

#[derive(Serialize)]
struct CommitResult<'a> {
    version: u64,
    #[serde(flatten)]
    propagation: Option<&'a Propagation>,
}

/// Checks the agent's limit here, so that an invalid value is refused before the write.
fn parse_wait_timeout(text: &str) -> Result<Duration, String> {
    let timeout = parse_seconds(text).ok().filter(|timeout| *timeout <= MAX_WAIT_TIMEOUT);
    timeout.ok_or_else(|| format!("expected a number of seconds above 0 and at most {}", MAX_WAIT_TIMEOUT.as_secs()))
}

impl WaitLimits {
    async fn wait_for_version(&self, session: &Session, version: Option<u64>) -> Result<(Propagation, Outcome), Error> {
        let (timeout, max_count) =
            (self.wait_timeout.unwrap_or(DEFAULT_WAIT_TIMEOUT), self.allow_unreachable.unwrap_or(0));
        let propagation = session.client.wait_for_propagation(version, timeout, max_count).await?;
        let outcome = Outcome::from_condition(propagation.has_arrived(max_count));
        Ok((propagation, outcome))
    }
}

fn print_propagation(output: &mut Output, propagation: &Propagation) -> io::Result<()> {
    let Propagation { complete, applied_count, pending, unreachable, muted } = propagation;
    let server_count =
        format_count(*applied_count as usize + pending.len() + unreachable.len() + muted.len(), "server");
    let verdict = if *complete { "Complete" } else { "Incomplete" };
    output.print_line(format_args!("{verdict}: lookups show the write on {applied_count} of {server_count}."))?;
    let lists = [("Pending", pending), ("Unreachable", unreachable), ("This server is muted on", muted)];
    let mut lists = lists.into_iter().filter(|(_, nodes)| !nodes.is_empty());
    lists.try_for_each(|(title, nodes)| output.print_line(format_args!("{title}: {}", nodes.join(" "))))
}

/// Runs the command `write`, waits for the fleet if `arguments` ask for that, and prints the result.
pub(super) async fn run_write<A: Args>(
    session: &mut Session,
    WriteArguments { arguments, actor, force, wait, limits }: WriteArguments<A>,
    write: impl AsyncFnOnce(&Session, A) -> Result<Commit, Error>,
) -> Result<Outcome, Error> {
    session.client = session.client.clone().with_actor(actor.as_ref().map(|actor| actor.as_str())).with_force(force);
    let (Commit { version, summary }, warning) = match write(session, arguments).await {
        Err(error @ Error::Client(zroute_client::Error::MetadataDropped { version, .. })) if wait => {
            (Commit { version, summary: "Stored the write".into() }, Some(error))
        }
        result => (result?, None),
    };
    let (propagation, outcome) = match wait {
        true => {
            let result = limits.wait_for_version(session, Some(version)).await;
            result
                .map(|(propagation, outcome)| (Some(propagation), outcome))
                .map_err(|error| Error::WaitFailed { version, cause: error.into() })?
        }
        false => (None, Outcome::Success),
    };
    session.output.print_result(&CommitResult { version, propagation: propagation.as_ref() }, |output| {
        output.print_line(format_args!("{summary} (version {version})."))?;
        propagation.iter().try_for_each(|propagation| print_propagation(output, propagation))
    })?;
    warning.map_or(Ok(outcome), Err)
}

pub(super) async fn wait_for_write(session: &mut Session, arguments: WaitArguments) -> Result<Outcome, Error> {
    let (propagation, outcome) = arguments.limits.wait_for_version(session, arguments.version).await?;
    session.output.print_result(&propagation, |output| print_propagation(output, &propagation))?;
    Ok(outcome)
}
