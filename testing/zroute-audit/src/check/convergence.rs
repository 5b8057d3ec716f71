//! P8, from the digests after the last heal and from the final listings.

use super::Run;
use super::report::{Promise, Report};
use crate::history::Event;
use crate::plan::{SECOND, format_time};

const CONVERGENCE_BOUND: i64 = 120 * SECOND;

pub(super) fn check_convergence(run: &Run, report: &mut Report) {
    let end = run.plan.get_listing_start();
    let mut digests = vec![None; run.plan.nodes.len()];
    let mut listings = vec![None; run.plan.nodes.len()];
    let mut last_change = run.plan.get_faults_end();
    for record in &run.records {
        match &record.event {
            Event::Digest { digest, row_count } if record.time <= end => {
                digests[usize::from(record.node)] = Some((digest, row_count));
                last_change = record.time;
            }
            Event::FinalListing { owner_hashes, differences } => {
                listings[usize::from(record.node)] = Some(owner_hashes);
                for difference in differences {
                    let description = format!("on {}, {difference}", run.get_name(record.node));
                    report.add_violation(Promise::Answers, record.time, description);
                }
            }
            _ => {}
        }
    }

    let duration = last_change - run.plan.get_faults_end();
    report
        .add_figure(format!("From the last heal and write to the last change of a digest: {}", format_time(duration)));
    if duration > CONVERGENCE_BOUND {
        report.add_violation(Promise::Convergence, last_change, "a digest still changes".to_owned());
    }
    let common_digest = digests.iter().max_by_key(|digest| digests.iter().filter(|other| other == digest).count());
    for (node, (digest, listing)) in (0..).zip(digests.iter().zip(&listings)) {
        let name = run.get_name(node);
        report.add_cases(Promise::Convergence, 1);
        if digest.is_none() || Some(digest) != common_digest {
            let description = format!("{name} has the digest and row count {digest:?}; most have {common_digest:?}");
            report.add_violation(Promise::Convergence, end, description);
        }
        let Some(hashes) = listing else {
            report.add_violation(
                Promise::Convergence,
                end,
                format!("{name} completed no final listing within --listing-seconds"),
            );
            continue;
        };
        let differs = |&owner: &u16| {
            let owner = usize::from(owner);
            listings[owner].is_some_and(|own_hashes| own_hashes[owner] != hashes[owner])
        };
        let owners: Vec<&str> = run.list_nodes().filter(differs).map(|owner| run.get_name(owner)).collect();
        if !owners.is_empty() {
            let description = format!("{name} lists other rows than these owners: {}", owners.join(" "));
            report.add_violation(Promise::Convergence, end, description);
        }
    }
}
