//! The metrics of routes, and the log line on a sudden fall of their number.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use zroute_proto::{Node, Time};

use super::history::find_main_remover;
use super::{Agent, Driver, ProtocolStopped, Sample};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(500);
/// A fall is measured from the highest of this many samples.
const WINDOW_SAMPLE_COUNT: usize = 120;
/// A fall is logged if it exceeds this share, and has at least [`MIN_FALL_ROWS`]. `packaging/alerts.yml` has the same values.
const FALL_PERCENT: usize = 25;
const MIN_FALL_ROWS: usize = 10;
/// A query reads no further owner once it has visited this many rows.
const MAX_SLICE_ROWS: usize = 5000;

/// Recent numbers of routable rows.
#[derive(Default)]
pub(super) struct RouteCountLog {
    counts: VecDeque<usize>,
    next_sample_time: Time,
}

impl RouteCountLog {
    pub(super) fn log_sudden_fall(&mut self, now: Time, node: &mut Node) {
        if now < self.next_sample_time {
            return;
        }
        self.next_sample_time = now + SAMPLE_INTERVAL;
        let routable_rows = node.table().count_routable_rows();
        if let Some(previous_routable_rows) = self.add_sample(routable_rows) {
            // A busy fleet overwrites the history before an operator reads it.
            let (actor, actor_ended_routes) =
                find_main_remover(node, SAMPLE_INTERVAL * WINDOW_SAMPLE_COUNT as u32).unzip();
            tracing::warn!(
                routable_rows,
                previous_routable_rows,
                actor,
                actor_ended_routes,
                "the number of routable rows has fallen suddenly"
            );
        }
    }

    /// Returns the number from which `count` has fallen, once for each fall.
    fn add_sample(&mut self, count: usize) -> Option<usize> {
        let is_fall = |peak: &usize| *peak >= count + MIN_FALL_ROWS && (peak - count) * 100 > peak * FALL_PERCENT;
        let peak = self.counts.iter().copied().max().filter(is_fall);
        self.counts.truncate(if peak.is_some() { 0 } else { WINDOW_SAMPLE_COUNT - 1 });
        self.counts.push_front(count);
        peak
    }
}

impl Driver {
    /// Adds the apps of the serving rows of hidden owners, from `first_index` on. Returns where to continue.
    ///
    /// It skips owners with last known routes. A node that is behind masks most owners, and has no time to read their rows.
    fn collect_hidden_apps(&self, first_index: u16, apps: &mut HashSet<Box<str>>) -> Option<u16> {
        let (table, mut row_count) = (self.node.table(), 0);
        for member in
            self.node.iter_members_from(first_index).filter(|member| !member.is_routable && !member.is_last_known)
        {
            if row_count >= MAX_SLICE_ROWS {
                return Some(member.index.0);
            }
            row_count += table.get_row_count(member.index);
            for row in table.iter_rows(member.index).filter(|row| row.is_serving()) {
                if !apps.contains(row.app) {
                    apps.insert(row.app.into());
                }
            }
        }
        None
    }
}

impl Agent {
    pub(crate) async fn collect_route_samples(self: &Arc<Self>) -> Result<[Sample; 2], ProtocolStopped> {
        let count = |driver: &mut Driver| {
            (driver.node.table().count_routable_rows(), driver.node.table().count_unserved_apps())
        };
        let (row_count, unserved_app_count) = self.protocol.run_query(count).await?;
        let (mut apps, mut next_index) = (HashSet::new(), Some(0));
        while let Some(index) = next_index {
            let collect = move |driver: &mut Driver| (driver.collect_hidden_apps(index, &mut apps), apps);
            (next_index, apps) = self.protocol.run_query(collect).await?;
        }
        let agent = self.clone();
        let count_hidden = move || apps.iter().filter(|app| !matches!(agent.table.pick(app, 0), Ok(Some(_)))).count();
        let hidden_app_count = tokio::task::spawn_blocking(count_hidden).await.map_err(|_| ProtocolStopped)?;
        let app_count = unserved_app_count + hidden_app_count;
        Ok([
            Sample::new("routable_rows", "Rows that lookups return.", row_count as u64),
            Sample::new(
                "apps_without_routes",
                "Apps that have rows, and not even a last known route.",
                app_count as u64,
            ),
        ])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_and_recent_fall_is_reported_and_only_once() {
        let list_falls = |counts: Vec<usize>| {
            let mut log = RouteCountLog::default();
            Vec::from_iter(counts.into_iter().filter_map(|count| log.add_sample(count)))
        };
        assert_eq!(list_falls(vec![100, 90, 75, 74, 74, 0]), [100, 74]);
        assert_eq!(list_falls(vec![9, 0]), [0; 0]);
        assert_eq!(list_falls((0..1000).rev().map(|step| 1000 + step).collect()), [0; 0]);
    }
}
