//! Commands that change this server's rows.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use clap::Args;
use zroute_client::{Change, Check, DEFAULT_CHECK_INTERVAL_SECONDS, DEFAULT_WEIGHT, InstanceFilter, Row, State};

use super::error::Error;
use super::output::format_count;
use super::propagation::Commit;
use super::reads::create_state_parser;
use super::session::Session;

/// The arguments of `zroute put`.
#[derive(Args, Debug)]
pub struct PutArguments {
    /// The instance's id
    id: String,
    /// The app that the instance serves
    #[arg(long)]
    app: String,
    /// The instance's address
    #[arg(long, value_name = "IP:PORT")]
    address: SocketAddr,
    /// Only running instances are routable
    #[arg(long, default_value = "running", ignore_case = true, value_parser = create_state_parser())]
    state: State,
    /// The instance's share of traffic within its region
    #[arg(long, default_value_t = DEFAULT_WEIGHT, value_parser = clap::value_parser!(u16).range(1..))]
    weight: u16,
    /// A metadata entry; may be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_metadata_entry)]
    metadata: Vec<(String, String)>,
    /// A domain of the app, such as shop.example.com or '*.example.org'; may be repeated
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// A named port on the instance's IP address; may be repeated
    #[arg(long = "port", value_name = "NAME=PORT", value_parser = parse_named_port)]
    ports: Vec<(String, u16)>,
    /// Make the instance unroutable this long after its last write; repeat the command to renew
    #[arg(long, value_name = "SECONDS")]
    ttl_seconds: Option<u32>,
    /// Route the instance only while its address accepts TCP connections
    #[arg(long, group = "check")]
    check_tcp: bool,
    /// Route the instance only while a GET of this path returns 2xx
    #[arg(long, value_name = "PATH", group = "check")]
    check_http: Option<String>,
    /// The time between two checks
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_CHECK_INTERVAL_SECONDS, requires = "check")]
    check_interval_seconds: u32,
}

/// The arguments of `zroute stop` and `zroute delete`.
#[derive(Args, Debug)]
pub struct IdArguments {
    /// The instances' ids; all are changed in one transaction
    #[arg(required = true, value_name = "ID")]
    ids: Vec<String>,
}

pub(super) fn parse_metadata_entry(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(key, value)| (key.to_owned(), value.to_owned())).ok_or("expected KEY=VALUE")
}

fn parse_named_port(text: &str) -> Result<(String, u16), &'static str> {
    let port = text.split_once('=').and_then(|(name, number)| Some((name.to_owned(), number.parse().ok()?)));
    port.ok_or("expected NAME=PORT, such as grpc=9000")
}

/// Fails if a name is repeated.
pub(super) fn collect_ports(ports: Vec<(impl ToString, u16)>) -> Result<BTreeMap<String, u16>, String> {
    let mut numbers = BTreeMap::new();
    for (name, number) in ports {
        if numbers.insert(name.to_string(), number).is_some() {
            return Err(format!("port {:?} is repeated", name.to_string()));
        }
    }
    Ok(numbers)
}

pub(super) async fn put_instance(session: &Session, arguments: PutArguments) -> Result<Commit, Error> {
    let PutArguments { id, app, address, state, weight, metadata, hosts, ports, ttl_seconds, .. } = arguments;
    let interval_seconds = arguments.check_interval_seconds;
    let http_check = arguments.check_http.map(|path| Check::Http { path, interval_seconds });
    let check = http_check.or(arguments.check_tcp.then_some(Check::Tcp { interval_seconds }));
    let summary = format!("Wrote {id}: {app} {address} {state}");
    let (metadata, ports) = (metadata.into_iter().collect(), collect_ports(ports).map_err(Error::Invalid)?);
    let row = Row { id, app, address, state, weight, metadata, hosts, ports, ttl_seconds, check };
    let version = session.client.commit_transaction(&[Change::Upsert(row)]).await?;
    Ok(Commit { version, summary })
}

/// Returns whether the agent's own `node` has a row with `id`, or `None` if the agent cannot list its rows, as on a full table.
/// Fails if only other servers have such a row.
async fn has_own_row(session: &Session, node: &str, id: &str) -> Result<Option<bool>, Error> {
    let filter = InstanceFilter { id: Some(id.to_owned()), node: Some(node.to_owned()), ..Default::default() };
    let own_rows = match session.client.list_instances(&filter).await {
        Err(error) if error.get_status() == Some(503) => return Ok(None),
        listing => listing?.collect().await?,
    };
    if !own_rows.is_empty() {
        return Ok(Some(true));
    }
    let instances = session.client.list_instances(&InstanceFilter { node: None, ..filter }).await?.collect().await?;
    match instances.iter().find(|instance| instance.node != node) {
        Some(other) => Err(Error::Invalid(format!(
            "instance {id} belongs to {}, not to {node}; only its owner's agent can change it",
            other.node
        ))),
        None => Ok(Some(false)),
    }
}

pub(super) async fn stop_instances(session: &Session, arguments: IdArguments) -> Result<Commit, Error> {
    let result = session.client.stop_instances(&arguments.ids).await;
    if result.as_ref().is_err_and(|error| error.get_status() == Some(400)) {
        let node = session.client.get_status().await?.node;
        for id in &arguments.ids {
            if has_own_row(session, &node, id).await? == Some(false) {
                return Err(Error::Invalid(format!("{node} has no instance with id {id}")));
            }
        }
    }
    Ok(Commit { version: result?, summary: format!("Stopped {}", format_count(arguments.ids.len(), "instance")) })
}

pub(super) async fn delete_instances(session: &Session, arguments: IdArguments) -> Result<Commit, Error> {
    let node = session.client.get_status().await?.node;
    let mut existing_count = Some(0);
    for id in &arguments.ids {
        let has_row = has_own_row(session, &node, id).await?;
        existing_count = existing_count.zip(has_row).map(|(count, has_row)| count + usize::from(has_row));
    }
    // Absent rows are deleted too: after a start from an old disk, a peer may still hold them.
    let changes: Vec<_> = arguments.ids.into_iter().map(|id| Change::Delete { id }).collect();
    let version = session.client.commit_transaction(&changes).await?;
    let Some(existing_count) = existing_count else {
        let id_count = format_count(changes.len(), "id");
        return Ok(Commit {
            version,
            summary: format!("Deleted {id_count} on {node}, which cannot list its rows now"),
        });
    };
    let mut summary = format!("Deleted {}", format_count(existing_count, "instance"));
    if existing_count < changes.len() {
        summary += &format!("; {} did not exist", changes.len() - existing_count);
    }
    Ok(Commit { version, summary })
}

pub(super) async fn set_drained(session: &Session, drained: bool) -> Result<Commit, Error> {
    let node = session.client.get_status().await?.node;
    let version = session.client.set_drained(drained).await?;
    Ok(Commit { version, summary: format!("{} {node}", if drained { "Drained" } else { "Undrained" }) })
}
