//! Self-describing rows.
//!
//! A row's content is a pure function of its index and its generation (a count of its writes). Its address carries the
//! index and the generation that created the instance. So any host can check any answer without knowing what the owner's
//! host has written.
//!
//! As with an orchestrator, an instance keeps its address until it is deleted, and a change of its state keeps its metadata.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};
use zroute_client::{Change, Row, State};

use super::address::AddressFields;
use crate::plan::Experiment;
use crate::plan::phase::Kind;

/// The number of rows whose versions the lookup threads poll, to cross-check the traces.
pub(crate) const PROBE_COUNT: u32 = 4;
const MAX_LARGE_APP_ROW_COUNT: u32 = 100_000;
/// The large app's position in the order of popularity, from 0.
const LARGE_APP_RANK: usize = 2;
const ID_LENGTH: usize = 14;
/// The bits of an id that hold its row's index.
const ROW_BITS: u32 = 28;
const MAX_NAME_BYTES: usize = 31;
/// An app's name is two of these and 8 random hexadecimal digits.
const NAME_WORDS: [&str; 32] = [
    "api",
    "auth",
    "backend",
    "billing",
    "cache",
    "catalog",
    "checkout",
    "customer",
    "dashboard",
    "edge",
    "events",
    "frontend",
    "gateway",
    "images",
    "ingest",
    "inventory",
    "mailer",
    "metrics",
    "mobile",
    "orders",
    "payments",
    "postgres",
    "preview",
    "production",
    "queue",
    "reports",
    "scheduler",
    "search",
    "staging",
    "storage",
    "web",
    "worker",
];
/// The weight of a row that [`Dataset::marks_stops`], while it is not running.
pub(crate) const STOPPED_WEIGHT: u16 = 1;
/// An address holds its row's index times the first of these. Their product is 1 modulo 2^32.
const ROW_MULTIPLIERS: (u32, u32) = (0x9e37_79b1, 0x0e8b_2f51);

const _: () = assert!(ROW_MULTIPLIERS.0.wrapping_mul(ROW_MULTIPLIERS.1) == 1);

/// An app, whose instances are a range of rows.
#[derive(Clone, Debug)]
pub(crate) struct App {
    /// Inline, since a second cache miss would count toward each lookup's time.
    name: [u8; MAX_NAME_BYTES],
    name_length: u8,
    pub(crate) rows: Range<u32>,
    /// Bit `r` is set if region `r` has an instance that is running in every generation.
    pub(crate) stable_regions: u64,
}

impl App {
    pub(crate) fn get_name(&self) -> &str {
        str::from_utf8(&self.name[..self.name_length.into()]).expect("names are ASCII")
    }
}

/// Rows in order: a sentinel for each node, the probes, the large app, all other apps, and the bulk owner's extra rows.
/// Sentinels and probes each have an app of their own, whose index equals the row's.
#[derive(Debug)]
pub(crate) struct Dataset {
    salt: u64,
    has_short_rows: bool,
    has_new_ids: bool,
    pub(crate) apps: Vec<App>,
    pub(crate) node_names: Vec<String>,
    pub(crate) node_regions: Vec<usize>,
    pub(crate) region_names: Vec<String>,
    owners: Vec<u16>,
    /// The rows that the steady load changes.
    pub(crate) ordinary_rows: Range<u32>,
}

impl Dataset {
    pub(crate) fn generate(experiment: &Experiment) -> Self {
        let (scenario, schedule) = (&experiment.plan.scenario, &experiment.schedule);
        let mut random = Xoshiro256PlusPlus::seed_from_u64(mix_bits(scenario.seed));
        let mut nodes: Vec<u16> = (0..scenario.node_count as u16).collect();
        let mut owners = Vec::new();
        while owners.len() < scenario.row_count as usize {
            owners.extend(&nodes);
            nodes.shuffle(&mut random);
        }
        owners.truncate(scenario.row_count as usize);
        let bulk_phases = schedule.phases.iter().filter(|entry| entry.phase.kind == Kind::BulkOwner);
        let extra_count = bulk_phases.map(|entry| entry.row_count).max().unwrap_or(0);
        owners.extend(std::iter::repeat_n(schedule.get_bulk_owner() as u16, extra_count as usize));

        let mut dataset = Self {
            salt: random.random(),
            has_short_rows: scenario.short_rows,
            has_new_ids: scenario.new_ids,
            apps: Vec::new(),
            node_names: (0..nodes.len()).map(|node| experiment.get_node_name(node)).collect(),
            node_regions: experiment.placements.iter().map(|placement| placement.region).collect(),
            region_names: experiment.topology.get_regions().iter().map(|region| region.name.clone()).collect(),
            owners,
            ordinary_rows: scenario.node_count + PROBE_COUNT..scenario.row_count,
        };
        (0..dataset.ordinary_rows.start).for_each(|_| _ = dataset.add_app(1));
        let mut next_row = dataset.add_app(MAX_LARGE_APP_ROW_COUNT.min(scenario.row_count / 4));
        let sizes = Zipf::new(1000.0, 2.2).expect("the parameters are valid");
        while next_row < scenario.row_count {
            next_row = dataset.add_app((sizes.sample(&mut random) as u32).min(scenario.row_count - next_row));
        }
        if extra_count > 0 {
            dataset.add_app(extra_count);
        }
        dataset
    }

    /// Appends an app of `row_count` rows and returns the index of the row after them.
    fn add_app(&mut self, row_count: u32) -> u32 {
        let start = self.apps.last().map_or(0, |app| app.rows.end);
        let rows = start..start + row_count;
        let stable_rows = rows.clone().filter(|&row| self.is_stable(row));
        let stable_regions = stable_rows.fold(0, |mask, row| mask | 1 << self.node_regions[self.get_owner(row)]);
        // Multiplication by an odd number is a bijection, so names are distinct.
        let suffix = (start ^ self.salt as u32).wrapping_mul(0x9e37_79b1);
        let [first, second] =
            [0, 8].map(|shift| NAME_WORDS[(mix_bits(suffix.into()) >> shift) as usize % NAME_WORDS.len()]);
        let text =
            if self.has_short_rows { format!("app-{suffix:08x}") } else { format!("{first}-{second}-{suffix:08x}") };
        let mut name = [0; MAX_NAME_BYTES];
        name[..text.len()].copy_from_slice(text.as_bytes());
        self.apps.push(App { name, name_length: text.len() as u8, rows, stable_regions });
        start + row_count
    }

    pub(crate) fn get_row_count(&self) -> usize {
        self.owners.len()
    }

    pub(crate) fn get_owner(&self, row: u32) -> usize {
        usize::from(self.owners[row as usize])
    }

    pub(crate) fn find_app(&self, row: u32) -> &App {
        &self.apps[self.apps.partition_point(|app| app.rows.end <= row)]
    }

    pub(crate) fn list_owned_rows(&self, owner: usize) -> Vec<u32> {
        (0..).zip(&self.owners).filter(|&(_, &other)| usize::from(other) == owner).map(|(row, _)| row).collect()
    }

    pub(crate) fn get_probe_rows(&self) -> Range<u32> {
        self.ordinary_rows.start - PROBE_COUNT..self.ordinary_rows.start
    }

    /// Draws `count` app indexes with Zipf-distributed popularity.
    pub(crate) fn sample_apps(&self, count: usize) -> Vec<u32> {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.salt);
        let mut ranking: Vec<u32> = (self.ordinary_rows.start..self.apps.len() as u32).collect();
        ranking[1..].shuffle(&mut random);
        let large_app_rank = LARGE_APP_RANK.min(ranking.len() - 1);
        ranking.swap(0, large_app_rank);
        let ranks = Zipf::new(ranking.len() as f64, 1.0).expect("there is an app");
        (0..count).map(|_| ranking[ranks.sample(&mut random) as usize - 1]).collect()
    }

    /// Whether `row` is running in every generation from the first, which is written before the phases.
    pub(crate) fn is_stable(&self, row: u32) -> bool {
        row < self.ordinary_rows.start
            || (row < self.ordinary_rows.end && !self.has_new_ids && self.hash_row(row, 0).is_multiple_of(4))
    }

    /// Whether each odd generation of `row` starts an instance with a new id, which the next generation deletes.
    pub(crate) fn has_changing_id(&self, row: u32) -> bool {
        self.has_new_ids && self.ordinary_rows.contains(&row)
    }

    /// Returns the state of `row` in `generation`, or `None` if it is absent. Generation 0 is before the first write.
    pub(crate) fn get_state(&self, row: u32, generation: u32) -> Option<State> {
        match (generation, self.hash_row(row, generation) % 100) {
            (0, _) => None,
            (_, _) if self.is_stable(row) => Some(State::Running),
            (_, _) if self.has_changing_id(row) => (!generation.is_multiple_of(2)).then_some(State::Running),
            // Only even generations delete, so that no write repeats the previous one.
            (_, 0..16) if generation.is_multiple_of(2) => None,
            (1, 0..90) | (_, 0..68) => Some(State::Running),
            (_, 68..78) => Some(State::Starting),
            (_, 78..88) => Some(State::Draining),
            (_, _) => Some(State::Stopped),
        }
    }

    /// Returns the generation that created the instance which `row` has in `generation`.
    fn find_creation(&self, row: u32, generation: u32) -> u32 {
        if self.is_stable(row) {
            return 1;
        }
        (1..=generation).rfind(|&first| self.get_state(row, first - 1).is_none()).unwrap_or(0)
    }

    /// Returns the last generation up to `generation` that has written new metadata: one that changed no state.
    fn find_release(&self, row: u32, generation: u32) -> u32 {
        let is_release = |&release: &u32| {
            self.get_state(row, release - 1).is_none_or(|previous| Some(previous) == self.get_state(row, release))
        };
        (1..=generation).rfind(is_release).unwrap_or(0)
    }

    /// Returns the generations in which `row` has the metadata of `release`.
    pub(crate) fn iter_release(&self, row: u32, release: u32) -> impl Iterator<Item = u32> {
        (release..u32::MAX).take_while(move |&generation| self.find_release(row, generation) == release)
    }

    /// Returns whether `row` is equal in two generations.
    pub(crate) fn has_same_content(&self, row: u32, generations: [u32; 2]) -> bool {
        let [first, second] =
            generations.map(|generation| self.get_state(row, generation).zip(Some(self.find_release(row, generation))));
        first == second
    }

    /// Whether a route to `row` shows by itself that the row is not running. A route has no state.
    pub(crate) fn marks_stops(&self, row: u32) -> bool {
        self.hash_row(row, 0) % 4 == 1
    }

    /// Returns the weight of a running instance of `row` that was created in `creation`.
    pub(crate) fn get_running_weight(&self, row: u32, creation: u32) -> u16 {
        50 * (1 + (self.hash_row(row, creation) >> 62) as u16)
    }

    pub(crate) fn format_id(&self, row: u32, generation: u32) -> [u8; ID_LENGTH] {
        let instance_index = if self.has_changing_id(row) { generation.saturating_sub(1) / 2 } else { 0 };
        // Each step is a bijection on 56 bits, so ids are distinct and look random.
        let mask = (1 << (4 * ID_LENGTH)) - 1;
        let bits = ((u64::from(instance_index) << ROW_BITS | u64::from(row)) ^ self.salt)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            & mask;
        let bits = bits ^ bits >> 28;
        std::array::from_fn(|index| b"0123456789abcdef"[(bits >> (4 * index)) as usize & 15])
    }

    pub(crate) fn build_address(&self, row: u32, generation: u32) -> SocketAddr {
        let (group, generation) = ((self.hash_row(row, 0) >> 32) as u32, self.find_creation(row, generation));
        let row = if self.has_short_rows { row } else { row.wrapping_mul(ROW_MULTIPLIERS.0) };
        AddressFields { kind: 0, group, row, generation }.encode_address().into()
    }

    /// Returns the row that `address` belongs to, if any, and the generation that created its instance.
    pub(crate) fn decode_address(&self, address: SocketAddr) -> Option<(u32, u32)> {
        self.split_address(address).filter(|&(row, generation)| self.build_address(row, generation) == address)
    }

    /// Returns the row and generation that `address` names if the row exists, and ignores its other bits.
    pub(crate) fn split_address(&self, address: SocketAddr) -> Option<(u32, u32)> {
        let AddressFields { row, generation, .. } = AddressFields::decode_ip(address.ip())?;
        let row = if self.has_short_rows { row } else { row.wrapping_mul(ROW_MULTIPLIERS.1) };
        ((row as usize) < self.owners.len()).then_some((row, generation))
    }

    /// Returns the write that brings `row` to `generation`.
    pub(crate) fn build_change(&self, row: u32, generation: u32) -> Change {
        let id = String::from_utf8_lossy(&self.format_id(row, generation)).into_owned();
        let Some(state) = self.get_state(row, generation) else { return Change::Delete { id } };
        let (app, release) = (self.find_app(row), self.find_release(row, generation));
        let weight = match state != State::Running && self.marks_stops(row) {
            true => STOPPED_WEIGHT,
            false => self.get_running_weight(row, self.find_creation(row, generation)),
        };
        let mut metadata = BTreeMap::from([("release".to_owned(), format!("v{release}"))]);
        // Half of the apps name their image, which the instances of one release share.
        if !self.has_short_rows && self.hash_row(app.rows.start, 0) >> 8 & 1 == 1 {
            metadata.insert("image".to_owned(), format!("{:012x}", self.hash_row(app.rows.start, release) >> 16));
        }
        Change::Upsert(Row {
            id,
            app: app.get_name().to_owned(),
            address: self.build_address(row, generation),
            state,
            weight,
            hosts: Vec::new(),
            ports: Default::default(),
            ttl_seconds: None,
            check: None,
            metadata,
        })
    }

    fn hash_row(&self, row: u32, generation: u32) -> u64 {
        mix_bits(self.salt ^ (u64::from(row) << 32 | u64::from(generation)))
    }
}

pub(crate) fn mix_bits(value: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&value.to_le_bytes())
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn rows_have_distinct_ids_and_decodable_addresses() {
        let dataset = Dataset::generate(&Experiment::create_for_test(&["bulk-owner"]));
        assert_eq!(dataset.get_row_count(), 5000);
        assert_eq!((0..5000).map(|row| dataset.format_id(row, 1)).collect::<HashSet<_>>().len(), 5000);
        assert_eq!(dataset.decode_address(dataset.build_address(77, 1)), Some((77, 1)));
        assert_eq!(dataset.decode_address("[fdaa::1]:8080".parse().unwrap()), None);
    }

    #[test]
    fn each_write_changes_the_state_or_the_metadata_and_keeps_the_address() {
        let dataset = Dataset::generate(&Experiment::create_for_test(&["steady"]));
        let mut state_change_count = 0;
        for (row, generation) in (0..200).flat_map(|row| (1..20).map(move |generation| (row, generation))) {
            assert!(!dataset.has_same_content(row, [generation, generation + 1]));
            if let [Change::Upsert(old), Change::Upsert(new)] =
                [generation, generation + 1].map(|generation| dataset.build_change(row, generation))
            {
                assert_eq!(old.address, new.address);
                assert_eq!(old.state == new.state, old.metadata != new.metadata);
                state_change_count += usize::from(old.state != new.state);
            }
        }
        assert!(state_change_count > 1000, "{state_change_count}");
    }

    #[test]
    fn with_new_ids_each_change_starts_an_unused_id_or_deletes_the_last_one() {
        let mut experiment = Experiment::create_for_test(&["steady"]);
        experiment.plan.scenario.new_ids = true;
        let (dataset, mut ids) = (Dataset::generate(&experiment), HashSet::new());
        for (row, generation) in dataset.ordinary_rows.clone().flat_map(|row| [1, 3, 5].map(|odd| (row, odd))) {
            let Change::Upsert(Row { id, state: State::Running, .. }) = dataset.build_change(row, generation) else {
                panic!("generation {generation} of row {row} is not running");
            };
            assert_eq!(dataset.build_change(row, generation + 1), Change::Delete { id: id.clone() });
            assert!(ids.insert(id));
        }
    }

    #[test]
    fn most_apps_are_small_and_a_few_get_most_lookups() {
        let dataset = Dataset::generate(&Experiment::create_for_test(&["steady"]));
        assert!(dataset.apps.iter().filter(|app| app.rows.len() <= 2).count() * 4 > dataset.apps.len() * 3);
        assert_eq!(dataset.apps.iter().map(|app| app.rows.len()).max(), Some(1000));
        let mut counts = vec![0; dataset.apps.len()];
        dataset.sample_apps(100_000).into_iter().for_each(|app| counts[app as usize] += 1);
        counts.sort_unstable();
        assert!(counts.iter().rev().take(counts.len() / 20).sum::<u32>() > 50_000);
    }
}
