//! Commands that find out why the fleet routes as it does.

use std::io;
use std::time::Duration;

use clap::Args;
use zroute_client::{ChangeCount, Explanation, QuarantineEntry, Survey, SurveyNode};

use super::error::{Error, Outcome};
use super::history::build_history_table;
use super::output::{Output, Table, format_count};
use super::reads::format_boolean;
use super::session::{Session, parse_seconds};

/// The arguments of `zroute explain`.
#[derive(Args, Debug)]
pub struct ExplainArguments {
    /// An instance's id or, if no instance has this id, an app's name
    name: String,
    /// Treat NAME as an app's name
    #[arg(long)]
    app: bool,
    /// The maximum number of an app's instances to list, unroutable ones first
    #[arg(long, value_name = "COUNT", default_value_t = 50)]
    limit: usize,
}

/// The arguments of `zroute verify`.
#[derive(Args, Debug)]
pub struct VerifyArguments {
    /// How long to wait for the servers' answers
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    wait: Duration,
    /// List every server, with its release and keys
    #[arg(long)]
    all: bool,
    /// Succeed although up to this many servers are dead, and so cannot be checked
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    allow_unreachable: usize,
}

/// The arguments of `zroute top`.
#[derive(Args, Debug)]
pub struct TopArguments {
    /// How long to count changes
    #[arg(long, value_name = "SECONDS", default_value = "2", value_parser = parse_seconds)]
    seconds: Duration,
    /// The number of owners and of apps to list
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    limit: usize,
}

/// The arguments of `zroute quarantine`.
#[derive(Args, Debug)]
pub struct QuarantineArguments {
    /// Also print the first bytes of each rejected update
    #[arg(long)]
    samples: bool,
}

pub(super) async fn print_explanation(session: &mut Session, arguments: ExplainArguments) -> Result<Outcome, Error> {
    let (client, name) = (&session.client, &arguments.name);
    let by_id = if arguments.app { None } else { Some(client.explain_instance(name).await?) };
    let (kind, explanation) = match by_id {
        Some(by_id) if by_id.instance_count > 0 => ("Instance", by_id),
        by_id => {
            let mut by_app = client.explain_app(name, arguments.limit).await?;
            if let Some(by_id) = by_id.as_ref().filter(|by_id| by_app.instance_count == 0 && !by_id.history.is_empty())
            {
                by_app.history.clone_from(&by_id.history);
            }
            // An instance whose only write was rejected has no row, and its quarantine entry is the explanation.
            for entry in by_id.into_iter().flat_map(|by_id| by_id.quarantine) {
                if !by_app.quarantine.contains(&entry) {
                    by_app.quarantine.push(entry);
                }
            }
            ("App", by_app)
        }
    };
    session.output.print_result(&explanation, |output| print_explanation_text(output, kind, name, &explanation))?;
    Ok(Outcome::from_condition(explanation.routable_count > 0))
}

fn print_explanation_text(output: &mut Output, kind: &str, name: &str, explanation: &Explanation) -> io::Result<()> {
    let Explanation { instances, instance_count, routable_count, quarantine, missing_owners, stale, history } =
        explanation;
    if *instance_count == 0 && *stale {
        output.print_line(format_args!(
            "This agent holds no row for {name}, but its table is stale or incomplete; see `zroute status`."
        ))?;
    } else if *instance_count == 0 && missing_owners.is_empty() && history.is_empty() {
        output.print_line(format_args!("This agent holds no row for {name}. It was never written, or was deleted."))?;
    } else if *instance_count == 0 {
        output.print_line(format_args!("This agent holds no row for {name}."))?;
    } else {
        let verdict = if *routable_count > 0 { "is routed" } else { "is not routed" };
        let row_count = format_count(instance_count, "row");
        output.print_line(format_args!("{kind} {name} {verdict}: {routable_count} of {row_count} routable."))?;
        output.print_line("")?;
        let mut table = Table::with_header(&["ID", "APP", "OWNER", "LAG", "VERSION", "STATE", "ROUTABLE", "REASON"]);
        for instance in instances {
            let (owner, routable, reason) = (&instance.node, format_boolean(instance.routable), &instance.reason);
            let lag = instance.lag_ms.map_or("-".into(), |lag_ms| format!("{:.1}s", lag_ms as f64 / 1000.0));
            match &instance.row {
                Some(row) => {
                    table.push_row(&[&row.id, &row.app, owner, &lag, &row.version, &row.state, &routable, reason])
                }
                None => table.push_row(&[&"-", &"-", owner, &lag, &"-", &"-", &routable, reason]),
            }
        }
        output.print_table(&table)?;
        let omitted_count = instance_count.saturating_sub(instances.len() as u64);
        if omitted_count > 0 {
            output.print_line(format_args!("{omitted_count} more not shown; raise --limit to list them."))?;
        }
        for warning in instances.iter().filter_map(|instance| instance.warning.as_ref()) {
            output.print_line(format_args!("Warning: {warning}."))?;
        }
    }
    if !history.is_empty() {
        output.print_line("")?;
        output.print_line("Its last changes:")?;
        output.print_table(&build_history_table(history.iter().map(Some)))?;
    }
    if !missing_owners.is_empty() {
        output.print_line("")?;
        output.print_line("This agent may lack current rows of these owners:")?;
        let mut table = Table::with_header(&["OWNER", "CAUSE"]);
        for (node, verdict) in missing_owners {
            table.push_row(&[node, &verdict.as_str()]);
        }
        output.print_table(&table)?;
    }
    if !quarantine.is_empty() {
        output.print_line("")?;
        output.print_line("Rejected updates that may be related:")?;
        output.print_table(&build_quarantine_table(quarantine, false))?;
    }
    Ok(())
}

fn build_quarantine_table(entries: &[QuarantineEntry], with_samples: bool) -> Table {
    let mut table = Table::with_header(&["LAST SEEN", "COUNT", "SOURCE", "REASON", "DETAIL"]);
    for entry in entries {
        table.push_row(&[&entry.time, &entry.count, &entry.source, &entry.reason, &entry.detail]);
        if with_samples {
            table.push_row(&[&"", &"", &"", &"", &format_args!("sample: {}", entry.sample)]);
        }
    }
    table
}

pub(super) async fn print_quarantine(session: &mut Session, arguments: QuarantineArguments) -> Result<Outcome, Error> {
    let quarantine = session.client.get_quarantine().await?;
    session.output.print_result(&quarantine, |output| match quarantine.entries.as_slice() {
        [] => output.print_line("This agent has rejected no update."),
        entries => output.print_table(&build_quarantine_table(entries, arguments.samples)),
    })?;
    Ok(Outcome::Success)
}

pub(super) async fn verify_fleet(session: &mut Session, arguments: VerifyArguments) -> Result<Outcome, Error> {
    let survey = session.client.run_survey(arguments.wait).await?;
    session.output.print_result(&survey, |output| print_survey(output, &survey, arguments.all))?;
    let is_complete = survey.missing_count == 0 && survey.unreachable.len() <= arguments.allow_unreachable;
    Ok(Outcome::from_condition(is_complete && survey.nodes.iter().all(|node| describe_disagreement(node).is_none())))
}

/// Describes how `node` disagrees with the surveying agent, or returns `None` if it agrees.
fn describe_disagreement(node: &SurveyNode) -> Option<String> {
    if !node.answered {
        return Some("no answer".to_owned());
    }
    if !node.ready {
        return Some("not ready or stale".to_owned());
    }
    let counts = [("differs", node.differing_owner_count), ("lags", node.lagging_owner_count)];
    let findings = counts.iter().filter(|(_, count)| *count > 0);
    let findings: Vec<_> =
        findings.map(|(verb, count)| format!("{verb} for {}", format_count(count, "owner"))).collect();
    (!findings.is_empty()).then(|| findings.join(", "))
}

fn print_survey(output: &mut Output, survey: &Survey, list_all: bool) -> io::Result<()> {
    let mut table = Table::with_header(&["NODE", "REGION", "ROWS", "RESULT", "AGENT"]);
    let mut agreeing_count = 0;
    for node in &survey.nodes {
        let disagreement = describe_disagreement(node);
        agreeing_count += usize::from(disagreement.is_none());
        if list_all || disagreement.is_some() {
            let row_count = if node.answered { node.row_count.to_string() } else { "-".to_owned() };
            let result = disagreement.as_deref().unwrap_or("agrees");
            table.push_row(&[&node.node, &node.region, &row_count, &result, &node.description]);
        }
    }
    if list_all || agreeing_count < survey.nodes.len() {
        output.print_table(&table)?;
        output.print_line("")?;
    }
    let verdict = match survey.consistent {
        true => "Consistent",
        false if agreeing_count == survey.nodes.len() => "Incomplete",
        false => "Inconsistent",
    };
    let server_count = format_count(survey.nodes.len(), "live server");
    output.print_line(format_args!("{verdict}: tables agree on {agreeing_count} of {server_count}."))?;
    if !survey.unreachable.is_empty() {
        let dead_count = format_count(survey.unreachable.len(), "dead server");
        output.print_line(format_args!("Not checked: {dead_count}: {}", survey.unreachable.join(" ")))?;
    }
    if survey.missing_count > 0 {
        let missing_count = format_count(survey.missing_count, "server");
        output.print_line(format_args!(
            "Not checked: {missing_count} missing since the upgrade; see `zroute status` on each server."
        ))?;
    }
    Ok(())
}

pub(super) async fn print_top(session: &mut Session, arguments: TopArguments) -> Result<Outcome, Error> {
    let top = session.client.get_top(arguments.seconds, arguments.limit).await?;
    let format_rate = |change_count: u64| format!("{:.1}", change_count as f64 / top.seconds);
    let build_table = |title: &str, counts: &[ChangeCount]| {
        let mut table = Table::with_header(&[title, "CHANGES/S", "LATE/S", "SHARE"]);
        for count in counts {
            let ChangeCount { name, change_count, late_change_count } = count;
            let share = (change_count + late_change_count) as f64 / (top.change_count + top.late_change_count) as f64;
            let share = format!("{:.1}%", 100.0 * share);
            table.push_row(&[name, &format_rate(*change_count), &format_rate(*late_change_count), &share]);
        }
        table
    };
    session.output.print_result(&top, |output| {
        let (change_count, rate) = (format_count(top.change_count, "change"), format_rate(top.change_count));
        let (seconds, late_count) = (top.seconds, top.late_change_count);
        output.print_line(format_args!("{change_count} in {seconds:.1} s ({rate}/s), and {late_count} late"))?;
        for (title, counts) in [("OWNER", &top.owners), ("APP", &top.apps)] {
            if !counts.is_empty() {
                output.print_line("")?;
                output.print_table(&build_table(title, counts))?;
            }
        }
        Ok(())
    })?;
    Ok(Outcome::Success)
}
