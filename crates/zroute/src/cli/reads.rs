//! Commands that read rows.

use std::time::{Duration, SystemTime};

use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use zroute_client::{InstanceFilter, Route, RouteSelection, State, WatchEvent};

use super::error::{Error, Outcome};
use super::output::{Table, escape_text, print_diagnostic};
use super::session::Session;
use super::writes::parse_metadata_entry;

/// The arguments of `zroute routes`.
#[derive(Args, Debug)]
pub struct RoutesArguments {
    /// The app's name
    app: String,
    /// The maximum number of routes
    #[arg(long, value_name = "COUNT", default_value_t = 8)]
    limit: usize,
    /// Print the last known routes even if the agent is not up to date
    #[arg(long)]
    stale: bool,
    /// Only the instances in this region
    #[arg(long)]
    region: Option<String>,
    /// Only the instances in these regions
    #[arg(long, value_name = "REGION,...", value_delimiter = ',')]
    regions: Option<Vec<String>>,
    /// Only the instances with this named port, at that port
    #[arg(long, value_name = "NAME")]
    port: Option<String>,
    /// Treat the nearest regions as one until they have this many routes
    #[arg(long, value_name = "COUNT")]
    min_routes: Option<usize>,
    /// List the instances with this metadata entry in that share of calls or keys, and otherwise the rest
    #[arg(long, value_name = "KEY:VALUE:PERCENT")]
    split: Option<String>,
    /// List the instances of a server that has been silent for 3.5 s last in their region
    #[arg(long)]
    avoid_overdue: bool,
    /// List the starting and suspended instances instead
    #[arg(long)]
    startable: bool,
    /// Wait this long for a first route
    #[arg(long, value_name = "SECONDS", value_parser = parse_duration)]
    wait_seconds: Option<Duration>,
    /// Only the instances with this id
    #[arg(long)]
    id: Option<String>,
    /// Only the instances with this metadata entry; may be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_metadata_entry)]
    metadata: Vec<(String, String)>,
    /// Order each region's instances as a pick by this key does
    #[arg(long)]
    key: Option<String>,
}

/// The arguments of `zroute host`.
#[derive(Args, Debug)]
pub struct HostArguments {
    /// A domain, such as shop.example.com
    host: String,
    /// Print the last known app even if the agent is not up to date
    #[arg(long)]
    stale: bool,
}

/// The arguments of `zroute instances`.
#[derive(Args, Debug)]
pub struct InstancesArguments {
    /// Only the instances of this app
    #[arg(long)]
    app: Option<String>,
    /// Only the instances of this server
    #[arg(long)]
    node: Option<String>,
    /// Only the instances in this region
    #[arg(long)]
    region: Option<String>,
    /// Only the instances in this state
    #[arg(long, ignore_case = true, value_parser = create_state_parser())]
    state: Option<State>,
}

/// The arguments of `zroute watch`.
#[derive(Args, Debug)]
pub struct WatchArguments {
    /// Only the changes to this app
    #[arg(long)]
    app: Option<String>,
    /// Do not print the current rows first
    #[arg(long)]
    no_snapshot: bool,
    /// Resume after the line of --json that had this cursor
    #[arg(long, value_name = "CURSOR")]
    after: Option<String>,
}

/// Returns a parser that also lists the states in the help text and in completions.
pub(super) fn create_state_parser() -> impl TypedValueParser<Value = State> {
    PossibleValuesParser::new(State::ALL.map(State::as_str)).try_map(|text| text.parse::<State>())
}

fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    text.parse()
        .ok()
        .and_then(|seconds| Duration::try_from_secs_f64(seconds).ok())
        .ok_or("expected a number of seconds")
}

pub(super) fn format_boolean(value: bool) -> &'static str {
    if value { "yes" } else { "no" }
}

fn format_metadata(row: &Route) -> String {
    row.metadata.iter().map(|(key, value)| format!("{key}={value}")).collect::<Vec<_>>().join(" ")
}

pub(super) async fn print_routes(session: &mut Session, arguments: RoutesArguments) -> Result<Outcome, Error> {
    let RoutesArguments { app, limit, stale, region, regions, id, metadata, port, split, key, .. } = arguments;
    let RoutesArguments { min_routes, avoid_overdue, startable, wait_seconds: wait, .. } = arguments;
    let selection =
        RouteSelection { region, regions, id, metadata, port, min_routes, split, avoid_overdue, startable, key, wait };
    let answer = session.client.select_routes(&app, &selection, limit, stale).await?;
    session.output.print_result(&answer, |output| {
        if answer.stale {
            print_diagnostic(format_args!("warning: the agent is not up to date, so these routes may be outdated"));
        }
        if answer.sleeping {
            let app = escape_text(&app);
            print_diagnostic(format_args!(
                "{app} is sleeping. `zroute routes {app} --startable` lists what can be started."
            ));
            return Ok(());
        }
        if answer.routes.is_empty() {
            let kind = if startable { "startable" } else { "routable" };
            let (app, suffix) =
                (escape_text(&app), if selection == RouteSelection::default() { "" } else { " that matches" });
            print_diagnostic(format_args!(
                "{app} has no {kind} instance{suffix}. `zroute explain --app {app}` shows why."
            ));
            return Ok(());
        }
        let mut table = Table::with_header(&["ID", "REGION", "NODE", "ADDRESS", "WEIGHT", "METADATA"]);
        for row in &answer.routes {
            table.push_row(&[&row.id, &row.region, &row.node, &row.address, &row.weight, &format_metadata(row)]);
        }
        output.print_table(&table)
    })?;
    Ok(Outcome::from_condition(!answer.routes.is_empty()))
}

pub(super) async fn print_host(session: &mut Session, arguments: HostArguments) -> Result<Outcome, Error> {
    let answer = session.client.resolve_host(&arguments.host, arguments.stale).await?;
    session.output.print_result(&answer, |output| {
        if answer.stale {
            print_diagnostic(format_args!("warning: the agent is not up to date, so this app may be outdated"));
        }
        output.print_line(&answer.app)
    })?;
    Ok(Outcome::Success)
}

pub(super) async fn print_instances(session: &mut Session, arguments: InstancesArguments) -> Result<Outcome, Error> {
    let InstancesArguments { app, node, region, state } = arguments;
    let filter =
        InstanceFilter { app, node, region, state: state.map(|state| state.to_string()), ..Default::default() };
    let mut stream = session.client.list_instances(&filter).await?;
    let missing_owners = stream.list_missing_owners();
    if !missing_owners.is_empty() {
        let names = missing_owners.join(", ");
        print_diagnostic(format_args!(
            "warning: the listing lacks the rows of {}; list them on another server",
            escape_text(&names)
        ));
    }
    let outcome = Outcome::from_condition(missing_owners.is_empty());
    if session.output.json {
        while let Some(instance) = stream.next().await? {
            session.output.print_json(&instance)?;
        }
        return Ok(outcome);
    }
    let mut instances = stream.collect().await?;
    instances
        .sort_unstable_by(|left, right| (&left.app, &left.node, &left.id).cmp(&(&right.app, &right.node, &right.id)));
    let mut table =
        Table::with_header(&["APP", "ID", "NODE", "REGION", "ADDRESS", "STATE", "ROUTABLE", "WEIGHT", "METADATA"]);
    for instance in instances {
        let (routable, metadata) = (format_boolean(instance.routable), format_metadata(&instance));
        let Route { app, id, node, region, address, state, weight, .. } = &instance.row;
        table.push_row(&[app, id, node, region, address, state, &routable, weight, &metadata]);
    }
    session.output.print_table(&table)?;
    Ok(outcome)
}

pub(super) async fn print_changes(session: &mut Session, arguments: WatchArguments) -> Result<Outcome, Error> {
    let mut stream = match &arguments.after {
        Some(cursor) => session.client.resume_watch(arguments.app.as_deref(), cursor).await?,
        None => session.client.watch_changes(arguments.app.as_deref(), !arguments.no_snapshot).await?,
    };
    let (mut freshness, mut has_uncommitted_lines) = ((false, false), false);
    while let Some(event) = stream.next().await? {
        match event {
            WatchEvent::Unknown | WatchEvent::Heartbeat => continue,
            WatchEvent::Commit { .. } if !has_uncommitted_lines => continue,
            WatchEvent::Freshness { stale, incomplete } if (stale, incomplete) == freshness => continue,
            WatchEvent::Freshness { stale, incomplete } | WatchEvent::Synced { stale, incomplete, .. } => {
                freshness = (stale, incomplete);
            }
            _ => {}
        }
        has_uncommitted_lines = !matches!(event, WatchEvent::Commit { .. } | WatchEvent::Synced { .. });
        session.output.print_result(&event, |output| {
            output.print_line(format_args!(
                "{}  {}",
                humantime::format_rfc3339_millis(SystemTime::now()),
                format_event(&event)
            ))
        })?;
        session.output.flush()?;
    }
    // A watch has no regular end, and a script must not mistake an agent's shutdown for one.
    let address = session.client.get_address().clone();
    Err(zroute_client::Error::Transport { address, cause: "the agent closed the stream".to_owned() }.into())
}

fn format_event(event: &WatchEvent) -> String {
    let format_routable = |routable: bool| if routable { "routable" } else { "unroutable" };
    let format_freshness = |stale: bool, incomplete: bool| match (stale, incomplete) {
        (true, _) => "stale",
        (false, true) => "incomplete",
        (false, false) => "fresh",
    };
    match event {
        WatchEvent::Upsert(instance) => {
            let Route { node, id, app, address, state, .. } = &instance.row;
            format!("upsert   {id} on {node}: {app} {address} {state}, {}", format_routable(instance.routable))
        }
        WatchEvent::Delete { node, id } => format!("delete   {id} on {node}"),
        WatchEvent::Member { node, status, routable } => {
            format!("member   {node}: {}, {}", status.as_str(), format_routable(*routable))
        }
        WatchEvent::Regions { order } => format!("regions  {}", order.join(" ")),
        WatchEvent::Freshness { stale, incomplete } => format!("table    {}", format_freshness(*stale, *incomplete)),
        WatchEvent::Synced { stale, incomplete, .. } => {
            format!("synced   the table is {}", format_freshness(*stale, *incomplete))
        }
        WatchEvent::Reset => "reset    this reader fell behind; a new snapshot follows".to_owned(),
        WatchEvent::Heartbeat => "heartbeat".to_owned(),
        WatchEvent::Commit { .. } => "commit".to_owned(),
        WatchEvent::Unknown => "unknown".to_owned(),
    }
}
