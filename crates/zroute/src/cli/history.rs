//! `zroute history` and `zroute revert`.

use std::time::Duration;

use clap::Args;
use zroute_client::{HistoryChange, HistoryFilter, HistoryLine, Revert, RevertResult, Route};

use super::error::{Error, Outcome};
use super::output::{Table, format_count};
use super::propagation::{Commit, WriteArguments, run_write};
use super::session::{Session, parse_seconds};

/// The arguments of `zroute history`.
#[derive(Args, Debug)]
pub struct HistoryArguments {
    /// Only the changes of this app
    #[arg(long)]
    app: Option<String>,
    /// Only the changes of the instances with this id
    #[arg(long)]
    id: Option<String>,
    /// Only the changes of this server
    #[arg(long)]
    node: Option<String>,
    /// Only the changes of this writer
    #[arg(long, value_name = "NAME")]
    actor: Option<String>,
    /// Only the changes of the last SECONDS
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    since_seconds: Option<Duration>,
    /// Only the last COUNT changes
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
}

/// The arguments of `zroute revert`.
#[derive(Args, Debug)]
pub struct RevertArguments {
    /// Write this server's rows as they were at this version
    #[arg(long, value_name = "VERSION", required_unless_present = "before_actor")]
    to_version: Option<u64>,
    /// Write them as they were before this writer's first change
    #[arg(long, value_name = "NAME", conflicts_with = "to_version")]
    before_actor: Option<String>,
    /// That writer began within the last SECONDS, so ignore older gaps in the history
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds, conflicts_with = "to_version")]
    since_seconds: Option<Duration>,
    /// Only print the changes
    #[arg(long, conflicts_with = "wait")]
    dry_run: bool,
}

/// Describes what differs between two images of a row, of which one may be absent.
fn describe_change(before: Option<&Route>, after: Option<&Route>) -> String {
    let (before, after) = match (before, after) {
        (Some(before), Some(after)) => (before, after),
        (Some(row), None) => return format!("deleted, was {} at {}", row.state, row.address),
        (None, Some(row)) => return format!("created, {} at {}", row.state, row.address),
        (None, None) => return String::new(),
    };
    let [before, after] = [before, after].map(|row| serde_json::to_value(row).expect("a row has only string keys"));
    let format_value = |value: &serde_json::Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let differences = crate::api::WRITABLE_FIELDS.iter().filter(|field| before[field] != after[field]);
    let differences =
        differences.map(|field| format!("{field} {} -> {}", format_value(&before[field]), format_value(&after[field])));
    Some(Vec::from_iter(differences).join(", ")).filter(|text| !text.is_empty()).unwrap_or("no field changed".into())
}

fn get_app<'a>(before: Option<&'a Route>, after: Option<&'a Route>) -> &'a str {
    after.or(before).map_or("", |row| &row.app)
}

/// `None` stands for a gap.
pub(super) fn build_history_table<'a>(changes: impl Iterator<Item = Option<&'a HistoryChange>>) -> Table {
    let mut table = Table::with_header(&["TIME", "NODE", "VERSION", "ACTOR", "APP", "ID", "CHANGE"]);
    for change in changes {
        let Some(HistoryChange { time, node, id, actor, version, before, after, verdict }) = change else {
            table.push_row(&[&"(gap)", &"", &"", &"", &"", &"", &"this agent may lack changes here"]);
            continue;
        };
        let (before, after) = (before.as_ref(), after.as_ref());
        let suffix = verdict.map_or(String::new(), |verdict| format!(" ({})", verdict.as_str()));
        let (version, actor) =
            (version.map_or("-".into(), |version| version.to_string()), actor.as_deref().unwrap_or("-"));
        table.push_row(&[
            time,
            node,
            &version,
            &actor,
            &get_app(before, after),
            id,
            &(describe_change(before, after) + &suffix),
        ]);
    }
    table
}

pub(super) async fn print_history(session: &mut Session, arguments: HistoryArguments) -> Result<Outcome, Error> {
    let HistoryArguments { app, id, node, actor, since_seconds, limit } = arguments;
    let since_seconds = since_seconds.map(|duration| duration.as_secs_f64());
    let mut stream = session.client.list_history(&HistoryFilter { app, id, node, actor, since_seconds, limit }).await?;
    if session.output.json {
        while let Some(line) = stream.next().await? {
            session.output.print_json(&line)?;
        }
    } else {
        let lines = stream.collect().await?;
        let changes = lines.iter().map(|line| if let HistoryLine::Change(change) = line { Some(change) } else { None });
        session.output.print_table(&build_history_table(changes))?;
    }
    Ok(Outcome::Success)
}

async fn request_revert(session: &Session, arguments: RevertArguments) -> Result<(RevertResult, String), Error> {
    let RevertArguments { to_version, before_actor, since_seconds, dry_run } = arguments;
    let since_seconds = since_seconds.map(|duration| duration.as_secs_f64());
    let result = session.client.revert_rows(&Revert { to_version, before_actor, since_seconds, dry_run }).await?;
    let summary = format!("{} to version {}", format_count(result.change_count, "instance"), result.to_version);
    Ok((result, summary))
}

pub(super) async fn revert_rows(
    session: &mut Session,
    arguments: WriteArguments<RevertArguments>,
) -> Result<Outcome, Error> {
    if !arguments.arguments.dry_run {
        let write = async |session: &Session, arguments| {
            let (result, summary) = request_revert(session, arguments).await?;
            Ok(Commit { version: result.version, summary: format!("Reverted {summary}") })
        };
        return run_write(session, arguments, write).await;
    }
    let (result, summary) = request_revert(session, arguments.arguments).await?;
    session.output.print_result(&result, |output| {
        let mut table = Table::with_header(&["APP", "ID", "CHANGE"]);
        for change in &result.changes {
            let (before, after) = (change.before.as_ref(), change.after.as_ref());
            table.push_row(&[&get_app(before, after), &change.id, &describe_change(before, after)]);
        }
        output.print_table(&table)?;
        output.print_line(format_args!("Would revert {summary}."))
    })?;
    Ok(Outcome::Success)
}
