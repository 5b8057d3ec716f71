//! Commands about the agent, the servers and the regions.

use std::time::Duration;

use clap::Args;
use humantime::format_duration;
use serde_json::json;
use tokio::time;
use zroute_client::{Client, Member, MemberStatus, Members, Region, Regions, Status};

use super::error::{Error, Outcome};
use super::output::{Table, format_count};
use super::session::{Session, parse_seconds};

const READY_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The arguments of `zroute status`.
#[derive(Args, Debug)]
pub struct StatusArguments {
    /// First wait up to this long for the agent to listen and become ready
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    wait: Option<Duration>,
}

/// The arguments of `zroute members`.
#[derive(Args, Debug)]
pub struct MembersArguments {
    /// Only the servers of this region
    #[arg(long)]
    region: Option<String>,
    /// Only the dead servers
    #[arg(long)]
    dead: bool,
}

/// The argument of a command that acts on one server.
#[derive(Args, Debug)]
pub struct NodeArguments {
    /// The server's name, as `zroute members` lists it
    node: String,
}

pub(super) async fn print_status(session: &mut Session, arguments: StatusArguments) -> Result<Outcome, Error> {
    if let Some(timeout) = arguments.wait {
        // After a timeout, the request below reports the agent's state or the connection error.
        let _ = time::timeout(timeout, wait_until_ready(&session.client)).await;
    }
    let status = session.client.get_status().await?;
    session.output.print_result(&status, |output| output.print_table(&build_status_table(&status)))?;
    Ok(Outcome::from_condition(status.ready && status.fresh))
}

async fn wait_until_ready(client: &Client) {
    while client.check_ready().await.is_err_and(|error| matches!(error.get_status(), None | Some(503))) {
        time::sleep(READY_POLL_INTERVAL).await;
    }
}

fn push_agent_rows(table: &mut Table, status: &Status) {
    let state = match (status.ready, status.fresh) {
        (false, _) => "not ready (joining the fleet or fetching its table)",
        (true, false) => "stale (writes are accepted, lookups may be outdated)",
        (true, true) => "ready",
    };
    let drain_note = if status.drained { ", drained" } else { "" };
    let servers = format!("{} alive, {} dead, {} masked", status.alive_count, status.dead_count, status.masked_count);
    table.push_row(&[&"Node", &format_args!("{} in {}", status.node, status.region)]);
    table.push_row(&[&"State", &format_args!("{state}{drain_note}")]);
    table.push_row(&[&"Servers", &servers]);
    table.push_row(&[&"Rows", &status.row_count]);
    table.push_row(&[&"Digest", &status.digest]);
    table.push_row(&[&"Own version", &status.version]);
    table.push_row(&[&"Quarantined", &status.quarantine_count]);
    table.push_row(&[&"Keys", &status.key_fingerprints.join(", ")]);
    table.push_row(&[&"Table", &status.table_path]);
    table.push_row(&[&"Gossip", &status.gossip_address]);
}

fn push_follower_rows(table: &mut Table, status: &Status, upstream: &str) {
    let state = match (status.ready, status.fresh) {
        (false, _) => "not ready (fetching its table)",
        (true, false) => "stale (lookups may be outdated)",
        (true, true) => "ready",
    };
    table.push_row(&[&"Upstream", &if upstream.is_empty() { "none" } else { upstream }]);
    table.push_row(&[&"State", &state]);
    table.push_row(&[&"Rows", &status.row_count]);
    table.push_row(&[&"Table", &status.table_path]);
}

fn build_status_table(status: &Status) -> Table {
    let uptime = format_duration(Duration::from_secs(status.uptime_seconds));
    let mut table = Table::default();
    match &status.upstream {
        Some(upstream) => push_follower_rows(&mut table, status, upstream),
        None => push_agent_rows(&mut table, status),
    }
    table.push_row(&[&"API", &status.api_address]);
    for (title, address) in [("DNS", &status.dns_address), ("xDS", &status.xds_address)] {
        if let Some(address) = address {
            table.push_row(&[&title, address]);
        }
    }
    let protocol = status.upstream.is_none().then(|| format!(", protocol {}", status.protocol_version));
    table.push_row(&[&"Release", &format_args!("{}{}", status.agent_version, protocol.unwrap_or_default())]);
    table.push_row(&[&"Process", &format_args!("{}, up {uptime}", status.process_id)]);
    for warning in &status.warnings {
        table.push_row(&[&"Warning", warning]);
    }
    table
}

pub(super) async fn print_members(session: &mut Session, arguments: MembersArguments) -> Result<Outcome, Error> {
    let mut members = session.client.get_members().await?;
    members.retain(|member| {
        arguments.region.as_ref().is_none_or(|region| region.eq_ignore_ascii_case(&member.region))
            && (!arguments.dead || member.status == MemberStatus::Dead)
    });
    let mut table = Table::with_header(&["NODE", "REGION", "ADDRESS", "STATUS", "ROUTING", "ROWS", "LINKS"]);
    for member in &members {
        table.push_row(&[
            &member.node,
            &member.region,
            &member.address,
            &format_member_status(member),
            &member.verdict.as_str(),
            &member.row_count,
            &member.link_count,
        ]);
    }
    session.output.print_result(&Members { members }, |output| output.print_table(&table))?;
    Ok(Outcome::Success)
}

fn format_member_status(member: &Member) -> String {
    match member.dead_seconds {
        Some(seconds) => format!("dead for {}", format_duration(Duration::from_secs(seconds))),
        None => member.status.as_str().to_owned(),
    }
}

pub(super) async fn print_regions(session: &mut Session) -> Result<Outcome, Error> {
    let regions = session.client.get_regions().await?;
    let mut table = Table::with_header(&["REGION", "RTT", "ALIVE", "DEAD", "ROWS", "LINKED TO", "NO LINK TO"]);
    for (index, region) in regions.iter().enumerate() {
        let link = regions[0].links.iter().find(|link| link.region == region.region);
        let rtt = match link.and_then(|link| link.rtt_ms) {
            _ if index == 0 => "local".to_owned(),
            Some(rtt_ms) => format!("{rtt_ms:.0} ms"),
            None => "-".to_owned(),
        };
        table.push_row(&[
            &region.region,
            &rtt,
            &region.alive_count,
            &region.dead_count,
            &region.row_count,
            &format_count(region.links.len(), "region"),
            &list_unlinked_regions(region, &regions).join(" "),
        ]);
    }
    session.output.print_result(&Regions { regions }, |output| output.print_table(&table))?;
    Ok(Outcome::Success)
}

/// Returns the live regions that `region`, if it is live itself, reaches only through a third one.
fn list_unlinked_regions<'a>(region: &Region, regions: &'a [Region]) -> Vec<&'a str> {
    let live_pairs = regions.iter().filter(|other| region.alive_count > 0 && other.alive_count > 0);
    live_pairs
        .map(|other| other.region.as_str())
        .filter(|&name| name != region.region && region.links.iter().all(|link| link.region != name))
        .collect()
}

pub(super) async fn set_muted(session: &mut Session, arguments: NodeArguments, muted: bool) -> Result<Outcome, Error> {
    let node = arguments.node;
    session.client.set_muted(&node, muted).await?;
    let action = if muted { "Muted" } else { "Unmuted" };
    session.output.print_result(&json!({"node": node, "muted": muted}), |output| {
        output.print_line(format_args!("{action} {node} on this agent only."))
    })?;
    Ok(Outcome::Success)
}

pub(super) async fn leave_fleet(session: &mut Session) -> Result<Outcome, Error> {
    let node = session.client.get_status().await?.node;
    session.client.leave_fleet().await?;
    session.output.print_result(&json!({"node": node, "left": true}), |output| {
        output.print_line(format_args!("{node} has left the fleet, and its agent exits."))
    })?;
    Ok(Outcome::Success)
}

pub(super) async fn remove_member(session: &mut Session, arguments: NodeArguments) -> Result<Outcome, Error> {
    let node = arguments.node;
    session.client.remove_member(&node).await?;
    session.output.print_result(&json!({"node": node, "removed": true}), |output| {
        output.print_line(format_args!("Removed {node} and its rows."))
    })?;
    Ok(Outcome::Success)
}
