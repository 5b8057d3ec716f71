//! Random histories, applied to a table and to plain maps, must give the same answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    ops::Range,
    path::PathBuf,
};

use proptest::prelude::*;
use zroute_table::{
    InstanceBuffer, MAX_EXCLUDED_ROUTES, Order, OwnerIndex, OwnerVisibility, Query, Reader, RegionIndex, Row, Scope,
    Standing, State, Withdrawal, Writer,
};

const REGION_COUNT: usize = 4;
const OWNER_COUNT: usize = 70;
const APP_COUNT: usize = 12;

#[derive(Clone, Debug)]
enum Operation {
    Upsert {
        owners: Range<usize>,
        ids: Range<usize>,
        app: usize,
        app_count: usize,
        state: State,
        metadata_length: usize,
    },
    Delete {
        owners: Range<usize>,
        ids: Range<usize>,
    },
    SetRoutable {
        owners: Range<usize>,
        routable: bool,
    },
    SetStanding {
        owners: Range<usize>,
        ids: Range<usize>,
        is_current: bool,
    },
    SetRegionOrder(Vec<u8>),
    ReplaceOwner {
        owner: usize,
        region: u8,
    },
    Withdraw {
        owners: Range<usize>,
        ids: Range<usize>,
    },
    Commit,
    Reopen,
}

fn generate_range(start: usize, length: usize) -> impl Strategy<Value = Range<usize>> {
    (0..start, prop_oneof![1..3_usize, 1..length]).prop_map(|(start, length)| start..start + length)
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let owners = || prop_oneof![generate_range(3, 3), generate_range(10, OWNER_COUNT - 10)];
    let rows = || prop_oneof![(owners(), generate_range(10, 12)), (generate_range(3, 3), generate_range(50, 400))];
    let state = prop_oneof![4 => Just(State::Running), 1 => prop::sample::select(&State::ALL[..])];
    let metadata_length = prop_oneof![20 => 0..20_usize, 1 => 0..=4096_usize];
    let app_count = prop_oneof![Just(1), 1..APP_COUNT];
    let regions = Just((0..REGION_COUNT as u8).collect::<Vec<_>>()).prop_shuffle();
    prop_oneof![
        8 => (rows(), 0..APP_COUNT, app_count, state, metadata_length).prop_map(
            |((owners, ids), app, app_count, state, metadata_length)| {
                Operation::Upsert { owners, ids, app, app_count, state, metadata_length }
            }
        ),
        4 => rows().prop_map(|(owners, ids)| Operation::Delete { owners, ids }),
        3 => (owners(), any::<bool>()).prop_map(|(owners, routable)| Operation::SetRoutable { owners, routable }),
        2 => (rows(), any::<bool>()).prop_map(|((owners, ids), is_current)| Operation::SetStanding { owners, ids, is_current }),
        1 => (regions, 0..=REGION_COUNT).prop_map(|(order, count)| Operation::SetRegionOrder(order[..count].into())),
        1 => (0..4_usize, 0..REGION_COUNT as u8).prop_map(|(owner, region)| Operation::ReplaceOwner { owner, region }),
        2 => rows().prop_map(|(owners, ids)| Operation::Withdraw { owners, ids }),
        6 => Just(Operation::Commit),
        2 => Just(Operation::Reopen),
    ]
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct ModelRow {
    id: String,
    app: String,
    address: SocketAddr,
    state: State,
    weight: u16,
    metadata: Vec<u8>,
    version: u64,
    is_withdrawn: bool,
    is_current: bool,
}

impl ModelRow {
    fn as_row(&self) -> Row<'_> {
        let Self { id, app, address, state, weight, metadata, version, .. } = self;
        let checksum = !(*version as u32);
        Row {
            id,
            app,
            address: *address,
            state: *state,
            weight: *weight,
            metadata,
            version: *version,
            writer_id: *version % 3 * 0x1234_5678_9abc,
            standing: if self.is_current { Standing::Current } else { Standing::Conflict },
            checksum,
            health: &[],
        }
    }
}

struct ModelOwner {
    index: OwnerIndex,
    node: String,
    region: u8,
    routable: bool,
    rows: BTreeMap<String, ModelRow>,
    /// The rows that were routed at the last commit.
    committed: Vec<ModelRow>,
    /// `rows` at the last commit, with later withdrawals and standings. A reopen rolls back to them.
    persisted: BTreeMap<String, ModelRow>,
}

/// The rank, region, node, ID, address, weight, version and metadata of an instance.
type Summary = (u8, String, String, String, SocketAddr, u16, u64, Vec<u8>);

struct Harness {
    writer: Writer,
    reader: Reader,
    path: Option<PathBuf>,
    owners: Vec<ModelOwner>,
    region_order: Vec<u8>,
    version: u64,
    /// The stamps and instances of each app at the last check.
    previous: BTreeMap<String, (u64, u64, Vec<Summary>)>,
}

/// Names have every alignment, and one has the maximum length.
fn format_app(index: usize) -> String {
    format!("{index:a>length$}", length = if index == 0 { 63 } else { index + 2 })
}

impl Harness {
    fn new(mut writer: Writer, reader: Reader, path: Option<PathBuf>) -> Self {
        for region in 0..REGION_COUNT {
            assert_eq!(writer.add_region(&format!("region-{region}")).unwrap(), RegionIndex(region as u8));
        }
        let region_order = (0..REGION_COUNT as u8).collect();
        let mut harness =
            Self { writer, reader, path, owners: vec![], region_order, version: 0, previous: BTreeMap::new() };
        for index in 0..OWNER_COUNT {
            let owner = harness.add_owner((index * index % 7 % REGION_COUNT) as u8);
            harness.owners.push(owner);
        }
        harness.apply(&Operation::SetRoutable { owners: 0..OWNER_COUNT, routable: true });
        harness
    }

    fn add_owner(&mut self, region: u8) -> ModelOwner {
        self.version += 1;
        let node = format!("{:n>length$}", self.version, length = self.version as usize % 64);
        let index = self.writer.add_owner(&node, RegionIndex(region)).unwrap();
        ModelOwner {
            index,
            node,
            region,
            routable: false,
            rows: BTreeMap::new(),
            committed: vec![],
            persisted: Default::default(),
        }
    }

    fn apply(&mut self, operation: &Operation) {
        match operation.clone() {
            Operation::Upsert { owners, ids, app, app_count, state, metadata_length } => {
                self.writer
                    .reserve(owners.len() * ids.len(), owners.len() * ids.len() * (126 + metadata_length))
                    .unwrap();
                for owner in &mut self.owners[owners] {
                    for id in ids.clone() {
                        self.version += 1;
                        let version = self.version;
                        let ip = if version.is_multiple_of(3) {
                            Ipv4Addr::from_bits(!version as u32).into()
                        } else {
                            Ipv6Addr::from_bits(u128::from(version) << 80 | 9).into()
                        };
                        // Half of the rows have the same metadata, so they share a template.
                        let metadata_seed = version * (version % 2);
                        let row = ModelRow {
                            id: format!("{id:0>length$}", length = id % 64),
                            app: format_app((app + id % app_count) % APP_COUNT),
                            address: SocketAddr::new(ip, version as u16),
                            state,
                            weight: [1, 100, u16::MAX][version as usize % 3],
                            metadata: (0..metadata_length).map(|index| (index as u64 + metadata_seed) as u8).collect(),
                            version,
                            is_withdrawn: false,
                            is_current: !version.is_multiple_of(11),
                        };
                        self.writer.upsert_row(owner.index, &row.as_row());
                        assert_eq!(self.writer.get_row(owner.index, &row.id), Some(row.as_row()));
                        assert_eq!(self.writer.get_row_summary(owner.index, &row.id), Some(row.as_row().summarize()));
                        owner.rows.insert(row.id.clone(), row);
                    }
                }
            }
            Operation::Delete { owners, ids } => {
                for owner in &mut self.owners[owners] {
                    for id in ids.clone().map(|id| format!("{id:0>length$}", length = id % 64)) {
                        self.writer.delete_row(owner.index, &id);
                        assert_eq!(self.writer.get_row(owner.index, &id), None);
                        owner.rows.remove(&id);
                    }
                }
            }
            Operation::SetRoutable { owners, routable } => {
                for owner in &mut self.owners[owners] {
                    self.writer.set_owner_visibility(
                        owner.index,
                        if routable { OwnerVisibility::Routable } else { OwnerVisibility::Hidden },
                    );
                    owner.routable = routable;
                }
            }
            Operation::SetStanding { owners, ids, is_current } => {
                self.writer.reserve(owners.len() * ids.len(), 0).unwrap();
                for owner in &mut self.owners[owners] {
                    for id in ids.clone().map(|id| format!("{id:0>length$}", length = id % 64)) {
                        let standing = if is_current { Standing::Current } else { Standing::Conflict };
                        self.writer.set_row_standing(owner.index, &id, standing);
                        let Some(row) = owner.rows.get_mut(&id) else { continue };
                        let persisted =
                            owner.persisted.get_mut(&id).filter(|persisted| persisted.version == row.version);
                        persisted.into_iter().chain([row]).for_each(|row| row.is_current = is_current);
                    }
                }
            }
            Operation::SetRegionOrder(order) => {
                self.writer.set_region_order(&order.iter().copied().map(RegionIndex).collect::<Vec<_>>());
                self.region_order.retain(|region| !order.contains(region));
                self.region_order.splice(0..0, order);
            }
            Operation::ReplaceOwner { owner, region } => {
                self.writer.remove_owner(self.owners[owner].index);
                self.owners[owner] = self.add_owner(region);
                self.commit_model();
            }
            Operation::Withdraw { owners, ids } => {
                for owner in &mut self.owners[owners] {
                    for id in ids.clone().map(|id| format!("{id:0>length$}", length = id % 64)) {
                        self.writer.withdraw_row(owner.index, &id, Withdrawal::Stop);
                        let Some(row) = owner.rows.get_mut(&id) else { continue };
                        row.is_withdrawn = true;
                        owner
                            .persisted
                            .entry(id)
                            .and_modify(|persisted| persisted.is_withdrawn |= persisted.version == row.version);
                    }
                }
            }
            Operation::Reopen => {
                let previous = std::mem::replace(&mut self.writer, Writer::create_anonymous().unwrap());
                self.writer =
                    self.path.as_ref().map_or_else(|| Writer::reopen_anonymous(previous), Writer::reopen).unwrap();
                self.owners.iter_mut().for_each(|owner| owner.rows = owner.persisted.clone());
                self.commit_model();
            }
            Operation::Commit => {
                self.writer.commit();
                self.commit_model();
                self.writer.run_maintenance();
            }
        }
    }

    fn commit_model(&mut self) {
        for owner in &mut self.owners {
            let is_routed = |row: &&ModelRow| row.state == State::Running && row.is_current && !row.is_withdrawn;
            owner.committed = owner.rows.values().filter(is_routed).cloned().collect();
            owner.persisted = owner.rows.clone();
        }
    }

    fn list_expected(&self, app: &str) -> Vec<Summary> {
        let mut expected = Vec::new();
        for owner in self.owners.iter().filter(|owner| owner.routable) {
            let rank = self.region_order.iter().position(|&region| region == owner.region).unwrap() as u8;
            for row in owner.committed.iter().filter(|row| row.app == app).cloned() {
                let (region, node) = (format!("region-{}", owner.region), owner.node.clone());
                expected.push((rank, region, node, row.id, row.address, row.weight, row.version, row.metadata));
            }
        }
        expected.sort();
        expected
    }

    fn check(&mut self) {
        self.writer.renew_freshness();
        for owner in &self.owners {
            let mut rows: Vec<_> = self.writer.iter_rows(owner.index).collect();
            rows.sort_by_key(|row| row.id);
            assert_eq!(rows, owner.rows.values().map(ModelRow::as_row).collect::<Vec<_>>());
            assert_eq!(self.writer.get_row_count(owner.index), rows.len());
        }
        assert_eq!(self.writer.get_total_row_count(), self.owners.iter().map(|owner| owner.rows.len()).sum::<usize>());
        let apps: BTreeSet<_> =
            self.owners.iter().flat_map(|owner| &owner.committed).map(|row| row.app.clone()).collect();
        assert_eq!(self.reader.list_apps().unwrap(), Vec::from_iter(apps));
        for app in (0..=APP_COUNT).map(format_app) {
            let expected = self.list_expected(&app);
            self.check_lookups(&app, &expected);
            self.check_picks(&app, &expected);
            let stamps = (self.reader.get_table_stamp().unwrap(), self.reader.get_app_stamp(&app).unwrap());
            if let Some(previous) = self.previous.insert(app, (stamps.0, stamps.1, expected.clone())) {
                assert!(previous.2 == expected || (previous.0 != stamps.0 && previous.1 != stamps.1));
            }
        }
    }

    fn run_query(&self, app: &str, query: Query<'_>) -> Vec<Summary> {
        let mut buffer = InstanceBuffer::default();
        self.reader.lookup_into(app, query, &mut buffer).unwrap();
        let summarize = |found: zroute_table::InstanceRef<'_>| {
            let (region, node, id) = (found.region.into(), found.node.into(), found.id.into());
            (found.region_rank, region, node, id, found.address, found.weight, found.version, found.metadata.into())
        };
        buffer.iter().map(summarize).collect()
    }

    fn check_lookups(&self, app: &str, all: &[Summary]) {
        for scope in [Scope::All, Scope::Nearest, Scope::Backup, Scope::Region("Region-1"), Scope::Region("unknown")] {
            let is_in_scope = |summary: &&Summary| match scope {
                Scope::All => true,
                Scope::Nearest => summary.0 == all[0].0,
                Scope::Backup => summary.0 == all.iter().find(|other| other.0 != all[0].0).unwrap_or(&all[0]).0,
                Scope::Region(name) => summary.1.eq_ignore_ascii_case(name),
            };
            let expected: Vec<_> = all.iter().filter(is_in_scope).collect();
            for (limit, order) in
                [(0, Order::Random), (3, Order::Stable), (40, Order::Random), (usize::MAX, Order::Stable)]
            {
                let query = Query { limit, scope, order };
                let found = self.run_query(app, query);
                assert!(found.iter().map(|found| found.0).eq(expected.iter().take(limit).map(|expected| expected.0)));
                assert!(found.iter().all(|found| expected.binary_search(&found).is_ok()), "{query:?}");
                assert_eq!(found.iter().collect::<BTreeSet<_>>().len(), found.len(), "{query:?} repeats an instance");
                assert!(order == Order::Random || found == self.run_query(app, query));
                for region in found.chunk_by(|left, right| left.0 == right.0) {
                    let nodes = expected.iter().filter(|summary| summary.0 == region[0].0).map(|summary| &summary.2);
                    let node_count = nodes.collect::<BTreeSet<_>>().len().min(region.len());
                    let first_nodes: BTreeSet<_> = region[..node_count].iter().map(|summary| &summary.2).collect();
                    assert_eq!(first_nodes.len(), node_count, "{query:?} repeats a node before it has used all");
                }
            }
        }
    }

    /// Each pick must be in the nearest region that has an instance which was not picked before.
    fn check_picks(&self, app: &str, expected: &[Summary]) {
        let (mut remaining, mut excluded) = (Vec::from_iter(expected), Vec::new());
        assert_eq!(self.reader.pick(&app.to_uppercase(), self.version), self.reader.pick_next(app, self.version, &[]));
        while excluded.len() <= MAX_EXCLUDED_ROUTES {
            let Some(route) = self.reader.pick_next(app, self.version, &excluded).unwrap() else {
                return assert_eq!(remaining, Vec::<&Summary>::new());
            };
            let nearest_rank = remaining[0].0;
            let index = remaining.iter().position(|summary| (&*summary.2, &*summary.3) == (route.node(), route.id()));
            let (rank, region, _, _, address, weight, version, _) = remaining.remove(index.unwrap());
            assert_eq!((*rank, &**region), (nearest_rank, route.region()));
            assert_eq!((*address, *weight, *version), (route.address, route.weight, route.version));
            excluded.push(route);
        }
    }
}

fn check_history(writer: Writer, reader: Reader, path: Option<PathBuf>, operations: &[Operation]) {
    let mut harness = Harness::new(writer, reader, path);
    for operation in operations.iter().chain([&Operation::Commit]) {
        harness.apply(operation);
        harness.check();
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 40, ..ProptestConfig::default() })]

    #[test]
    fn anonymous_table_matches_plain_maps(operations in prop::collection::vec(generate_operation(), 1..60)) {
        let writer = Writer::create_anonymous().unwrap();
        let reader = writer.create_reader().unwrap();
        check_history(writer, reader, None, &operations);
    }

    #[test]
    fn file_table_matches_plain_maps(operations in prop::collection::vec(generate_operation(), 1..60)) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("table");
        let mut writer = Writer::create(&path).unwrap();
        writer.publish().unwrap();
        check_history(writer, Reader::open(&path).unwrap(), Some(path), &operations);
    }
}
