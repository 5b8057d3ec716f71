//! The table of where the time goes.

use super::text::format_table;
use crate::Report;
use crate::analysis::completion::TimeShares;

impl Report {
    pub(super) fn format_completions(&self) -> String {
        let rows = self.completions.iter().map(|event| {
            let mut cells = vec![event.label.clone(), event.node_count.to_string()];
            cells.extend([event.half_seconds, event.p90_seconds, event.last_seconds].map(|time| format!("{time:.3}")));
            cells.extend(format_shares(&event.majority));
            cells.extend(format_shares(&event.tail));
            cells.extend([event.tail_host_count.to_string(), event.last_node.clone()]);
            cells
        });
        let header = "Completion (s)|nodes|half|90%|last|first 90%: thread|host|last 1%: thread|host|hosts|last node";
        format_table(header, rows)
            + "Thread: % computing / in the kernel / waiting for a core / waiting for input. \
               Host: % busy (agents, lab) / stolen / waiting for the disk.\n"
    }
}

fn format_shares(shares: &TimeShares) -> [String; 2] {
    let TimeShares { computing, kernel, waiting_for_core, waiting_for_input, .. } = shares;
    let TimeShares { host_busy, host_agents, host_lab, host_steal, host_disk_wait, .. } = shares;
    [
        format!("{computing:.1} / {kernel:.1} / {waiting_for_core:.0} / {waiting_for_input:.0}"),
        format!("{host_busy:.0} ({host_agents:.0}, {host_lab:.0}) / {host_steal:.0} / {host_disk_wait:.0}"),
    ]
}
