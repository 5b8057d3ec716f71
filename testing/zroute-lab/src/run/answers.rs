//! The check of each lookup's answer against the dataset and against what the same node answered before.

use std::net::SocketAddr;
use std::sync::Arc;

use zroute_client::State;

use crate::history::AnswerLog;
use crate::workload::dataset::{App, Dataset, STOPPED_WEIGHT};

/// Set beside a version that made its row unroutable. Versions are below 2^53.
const STOPPED_FLAG: u64 = 1 << 63;

/// The fields of a route.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Answer<'a> {
    pub(crate) id: &'a str,
    pub(crate) node: &'a str,
    pub(crate) region: &'a str,
    pub(crate) address: SocketAddr,
    pub(crate) weight: u16,
    pub(crate) version: u64,
}

/// The fields of a row that a node has listed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ListedRow {
    pub(crate) address: SocketAddr,
    pub(crate) state: State,
    pub(crate) version: u64,
}

/// The reader reported a corrupt table.
pub(crate) struct LookupFailure;

/// Checks the answers of several nodes, across their restarts. A `table` is an index into its nodes.
pub(crate) struct AnswerChecker {
    dataset: Arc<Dataset>,
    nodes: Vec<usize>,
    /// By row and then table: the highest version that the node has shown.
    seen_versions: Vec<u64>,
    pub(crate) log: AnswerLog,
}

impl AnswerChecker {
    pub(crate) fn new(dataset: Arc<Dataset>, nodes: Vec<usize>) -> Self {
        // Filling with 1, which is below every version, faults the pages in now; zeroed ones would fault during lookups.
        let seen_versions = vec![1; dataset.get_row_count() * nodes.len()];
        Self { dataset, nodes, seen_versions, log: AnswerLog::default() }
    }

    /// Loads what the checks of `answers` read. The loads are independent, so their cache misses overlap.
    pub(crate) fn prefetch_rows<'a>(&self, answers: impl Iterator<Item = &'a Answer<'a>>) {
        let rows = answers.filter_map(|answer| self.dataset.split_address(answer.address)).map(|(row, _)| row);
        let load_row = |row| self.seen_versions[row as usize * self.nodes.len()] ^ self.dataset.get_owner(row) as u64;
        std::hint::black_box(rows.fold(0, |bits, row| bits ^ load_row(row)));
    }

    pub(crate) fn check_result(
        &mut self,
        table: usize,
        app: &App,
        result: Result<Option<Answer<'_>>, LookupFailure>,
        is_fleet_whole: bool,
    ) {
        match result {
            Ok(answer) => self.check_pick(table, app, answer, is_fleet_whole),
            Err(LookupFailure) => {
                self.log.corrupt.record(|| format!("a lookup of {} found a corrupt table", app.get_name()))
            }
        }
    }

    /// Checks a pick for `app`. If `is_fleet_whole`, no fault can have made a running instance unroutable.
    pub(crate) fn check_pick(&mut self, table: usize, app: &App, answer: Option<Answer<'_>>, is_fleet_whole: bool) {
        self.log.answer_count += 1;
        if let Some(answer) = answer {
            self.check_route(table, app, answer);
        }
        let dataset = &self.dataset;
        let own_region = dataset.node_regions[self.nodes[table]];
        let is_missing = match answer {
            Some(answer) => {
                app.stable_regions >> own_region & 1 == 1 && answer.region != dataset.region_names[own_region]
            }
            None => app.stable_regions != 0,
        };
        if is_missing && is_fleet_whole {
            let name = &dataset.node_names[self.nodes[table]];
            self.log
                .missing_routes
                .record(|| format!("{name} passed over a running instance of {}: {answer:?}", app.get_name()));
        }
    }

    /// Notes that the node has listed a row, and returns the row's index. Answers to later lookups must not be older.
    pub(crate) fn observe_row(
        &mut self,
        table: usize,
        ListedRow { address, state, version }: ListedRow,
    ) -> Option<u32> {
        let (row, _) = self.dataset.decode_address(address)?;
        let is_stopped = state != State::Running;
        let seen = &mut self.seen_versions[row as usize * self.nodes.len() + table];
        if version > *seen & !STOPPED_FLAG {
            *seen = if is_stopped { version | STOPPED_FLAG } else { version };
            self.log.observed_stop_count += u64::from(is_stopped);
        }
        Some(row)
    }

    fn check_route(&mut self, table: usize, app: &App, answer: Answer<'_>) {
        let (dataset, name) = (&self.dataset, &self.dataset.node_names[self.nodes[table]]);
        let has_stop_mark = |row| answer.weight == STOPPED_WEIGHT && dataset.marks_stops(row);
        let is_intact = |&(row, generation): &(u32, u32)| {
            let owner = dataset.get_owner(row);
            app.rows.contains(&row)
                && answer.id.as_bytes() == dataset.format_id(row, generation)
                && (answer.weight == dataset.get_running_weight(row, generation) || has_stop_mark(row))
                && answer.node == dataset.node_names[owner]
                && answer.region == dataset.region_names[dataset.node_regions[owner]]
        };
        let Some((row, _)) = dataset.decode_address(answer.address).filter(is_intact) else {
            return self
                .log
                .corrupt
                .record(|| format!("{name} routed {} to {answer:?}, which nobody wrote", app.get_name()));
        };
        let seen = &mut self.seen_versions[row as usize * self.nodes.len() + table];
        let (seen_version, has_seen_stop) = (*seen & !STOPPED_FLAG, *seen & STOPPED_FLAG != 0);
        if has_stop_mark(row) || (has_seen_stop && answer.version <= seen_version) {
            self.log.stopped_routes.record(|| format!("{name} routed to the stopped instance {answer:?}"));
        }
        // A start can overtake the delete of the previous id, and the versions of two ids have no order.
        if answer.version < seen_version && !dataset.has_changing_id(row) {
            self.log.regressions.record(|| format!("{name} returned {answer:?} after version {seen_version}"));
        } else if answer.version > seen_version {
            *seen = answer.version;
        }
    }

    #[cfg(test)]
    pub(crate) fn check_listed_route(&mut self, route: &zroute_client::Route) {
        let zroute_client::Route { id, node, region, .. } = route;
        let answer = Answer { id, node, region, address: route.address, weight: route.weight, version: route.version };
        let app = self.dataset.apps.iter().find(|app| app.get_name() == route.app).unwrap().clone();
        self.check_pick(0, &app, Some(answer), true);
    }
}

#[cfg(test)]
mod tests {
    use zroute_client::Route;

    use super::*;
    use crate::plan::Experiment;
    use crate::workload::model::build_route;

    fn create_dataset() -> Arc<Dataset> {
        Arc::new(Dataset::generate(&Experiment::create_for_test(&["steady"])))
    }

    #[test]
    fn a_route_with_any_altered_field_is_corrupt() {
        let dataset = create_dataset();
        let (route, other) = (build_route(&dataset, 0, 1, 10), build_route(&dataset, 11, 1, 10));
        let mut checker = AnswerChecker::new(dataset.clone(), vec![0]);
        checker.check_listed_route(&route);
        assert_eq!(checker.log.corrupt.count, 0);
        checker.check_listed_route(&Route { id: other.id, ..route.clone() });
        checker.check_listed_route(&Route { app: other.app, ..route.clone() });
        checker.check_listed_route(&Route { node: other.node, ..route.clone() });
        checker.check_listed_route(&Route { region: other.region, ..route.clone() });
        checker.check_listed_route(&Route { address: other.address, ..route.clone() });
        checker.check_listed_route(&Route { weight: 7, ..route });
        assert_eq!(checker.log.corrupt.count, 6);
    }

    #[test]
    fn a_route_to_a_row_that_is_not_running_violates_p6() {
        let dataset = create_dataset();
        let row = dataset
            .ordinary_rows
            .clone()
            .find(|&row| dataset.marks_stops(row) && dataset.get_state(row, 1) == Some(State::Stopped))
            .unwrap();
        let mut checker = AnswerChecker::new(dataset.clone(), vec![0]);
        checker.check_listed_route(&build_route(&dataset, row, 1, 10));
        assert_eq!(checker.log.stopped_routes.count, 1);
    }

    #[test]
    fn no_route_or_a_remote_one_is_wrong_while_a_local_instance_runs() {
        let dataset = create_dataset();
        let mut checker = AnswerChecker::new(dataset.clone(), vec![0]);
        checker.check_pick(0, &dataset.apps[0], None, false);
        assert_eq!(checker.log.missing_routes.count, 0);
        checker.check_pick(0, &dataset.apps[0], None, true);
        let row =
            dataset.ordinary_rows.clone().find(|&row| dataset.is_stable(row) && dataset.get_owner(row) == 11).unwrap();
        checker.check_listed_route(&build_route(&dataset, row, 1, 10));
        assert_eq!(checker.log.missing_routes.count, 2);
    }
}
