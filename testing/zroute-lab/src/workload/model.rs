//! The expected rows of an owner, and their comparison with a table.

use std::collections::HashMap;

use zroute_client::{Change, Route};

use super::dataset::{Dataset, mix_bits};
use super::malformed::CANARY_APP;
use crate::history::TableAudit;

/// The generation that an owner last wrote to each of its rows.
#[derive(Debug)]
pub(crate) struct OwnerModel {
    /// Pairs of row and generation, sorted by row.
    pub(crate) rows: Vec<(u32, u32)>,
}

/// Consumes a listing of a node's rows.
pub(crate) struct TableAuditor<'a> {
    dataset: &'a Dataset,
    generations: HashMap<u32, u32>,
    audit: TableAudit,
}

impl<'a> TableAuditor<'a> {
    pub(crate) fn new(dataset: &'a Dataset, node: usize) -> Self {
        Self { dataset, generations: HashMap::new(), audit: TableAudit { node, ..TableAudit::default() } }
    }

    /// Checks that every field of `listed` is as some write made it.
    pub(crate) fn add_row(&mut self, listed: Route) {
        let dataset = self.dataset;
        self.audit.row_count += 1;
        self.audit.canary_count += u64::from(listed.app == CANARY_APP);
        let find_generation = |(row, _): (u32, u32)| {
            let owner = dataset.get_owner(row);
            let release = listed.metadata.get("release")?.strip_prefix('v')?.parse().ok()?;
            let change = Change::Upsert(listed.clone().into());
            let generation = dataset
                .iter_release(row, release)
                .find(|&generation| dataset.build_change(row, generation) == change)?;
            (listed.node == dataset.node_names[owner]
                && listed.region == dataset.region_names[dataset.node_regions[owner]])
                .then_some((row, generation))
        };
        match dataset.decode_address(listed.address).and_then(find_generation) {
            Some((row, generation)) if self.generations.insert(row, generation).is_none() => {
                let hash = mix_bits(mix_bits(u64::from(row) << 32 | u64::from(generation)) ^ listed.version);
                self.audit.content_hash = self.audit.content_hash.wrapping_add(hash);
            }
            _ => self.audit.mismatches.record(|| format!("a row was never written or is listed twice: {listed:?}")),
        }
    }

    /// Checks that the listed rows of the owners in `models` are exactly their last writes.
    pub(crate) fn finish<'m>(mut self, models: impl IntoIterator<Item = &'m OwnerModel>) -> TableAudit {
        for &(row, generation) in models.into_iter().flat_map(|model| &model.rows) {
            let actual = self.generations.get(&row).copied();
            if !self.dataset.has_same_content(row, [actual.unwrap_or(0), generation]) {
                self.audit.mismatches.record(|| {
                    let (owner, change) = (self.dataset.get_owner(row), self.dataset.build_change(row, generation));
                    let owner = &self.dataset.node_names[owner];
                    format!("{owner} acknowledged generation {generation}, {change:?}, but the table has {actual:?}")
                });
            }
        }
        self.audit
    }
}

#[cfg(test)]
pub(crate) fn build_route(dataset: &Dataset, row: u32, generation: u32, version: u64) -> Route {
    let Change::Upsert(written) = dataset.build_change(row, generation) else { panic!("row {row} is deleted") };
    let zroute_client::Row { id, app, address, state, weight, metadata, .. } = written;
    let owner = dataset.get_owner(row);
    let (node, region) = (dataset.node_names[owner].clone(), dataset.region_names[dataset.node_regions[owner]].clone());
    Route {
        id,
        app,
        address,
        state,
        weight,
        metadata,
        node,
        region,
        version,
        hosts: Vec::new(),
        ports: Default::default(),
        ttl_seconds: None,
        check: None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plan::Experiment;

    #[test]
    fn audit_finds_lost_outdated_altered_and_duplicate_rows() {
        let dataset = Dataset::generate(&Experiment::create_for_test(&["steady"]));
        let count_mismatches = |listed: &[Route]| {
            let mut auditor = TableAuditor::new(&dataset, 0);
            listed.iter().for_each(|route| auditor.add_row(route.clone()));
            auditor.finish([&OwnerModel { rows: vec![(0, 3)] }]).mismatches.count
        };
        let current = build_route(&dataset, 0, 3, 30);
        assert_eq!(count_mismatches(std::slice::from_ref(&current)), 0);
        assert_eq!(count_mismatches(&[]), 1);
        assert_eq!(count_mismatches(&[build_route(&dataset, 0, 2, 20)]), 1);
        assert_eq!(count_mismatches(&[Route { weight: 1, ..current.clone() }]), 2);
        assert_eq!(count_mismatches(&[current.clone(), current]), 1);
    }
}
