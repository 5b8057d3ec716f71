//! A route table that a test writes in place of an agent. The tests of several crates include this file.

#![allow(dead_code, reason = "each crate's tests use a part")]

#[path = "polling.rs"]
pub(crate) mod polling;

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use zroute_table::{OwnerIndex, OwnerVisibility, Reader, Row, State, Writer};

/// Only a failing test waits this long.
pub(crate) const TEST_TIMEOUT: Duration = Duration::from_secs(60);

const RENEWAL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns a running row with weight 100.
fn create_row<'a>(id: &'a str, app: &'a str, address: &str) -> Row<'a> {
    Row {
        id,
        app,
        address: address.parse().unwrap(),
        state: State::Running,
        weight: 100,
        metadata: &[],
        version: 0,
        writer_id: 0,
        standing: zroute_table::Standing::Current,
        checksum: 0,
        health: &[],
    }
}

struct TableState {
    writer: Writer,
    owners: HashMap<String, OwnerIndex>,
    version: u64,
    is_renewing: bool,
}

/// Nodes are named `REGION-NUMBER` and are created on first use. Regions rank in the order of their first use.
pub(crate) struct TestTable {
    state: Arc<Mutex<TableState>>,
    pub(crate) reader: Reader,
}

impl TestTable {
    /// Creates a fresh table with the regions `nrt`, `syd`, `lax` and `ams`, nearest first.
    pub(crate) fn create() -> Self {
        let table = Self::wrap_writer(Writer::create_anonymous().unwrap());
        table.set_fresh(true);
        table
    }

    /// Like `create`, but the table is stale, as that of an agent which is not ready.
    pub(crate) fn wrap_writer(mut writer: Writer) -> Self {
        let regions = ["nrt", "syd", "lax", "ams"].map(|name| writer.add_region(name).unwrap());
        writer.set_region_order(&regions);
        let reader = writer.create_reader().unwrap();
        let state = Arc::new(Mutex::new(TableState { writer, owners: HashMap::new(), version: 0, is_renewing: false }));
        let weak_state = Arc::downgrade(&state);
        thread::spawn(move || {
            while let Some(state) = weak_state.upgrade() {
                if let Ok(mut state) = state.lock()
                    && state.is_renewing
                {
                    state.writer.renew_freshness();
                }
                thread::sleep(RENEWAL_INTERVAL);
            }
        });
        Self { state, reader }
    }

    /// Starts or stops the renewals, and waits until readers see the result.
    pub(crate) fn set_fresh(&self, is_fresh: bool) {
        self.state.lock().unwrap().is_renewing = is_fresh;
        polling::wait_until("the freshness changes", || self.reader.is_fresh() == is_fresh);
    }

    /// Commits a running instance with weight 100.
    pub(crate) fn start_instance(&self, node: &str, id: &str, app: &str, address: &str) {
        self.write_row(node, id, app, address, State::Running, 100);
    }

    pub(crate) fn stop_instance(&self, node: &str, id: &str, app: &str) {
        self.write_row(node, id, app, "192.0.2.1:1", State::Stopped, 100);
    }

    /// Like `start_instance`, with the named `ports`.
    pub(crate) fn start_instance_with_ports(
        &self,
        node: &str,
        id: &str,
        app: &str,
        address: &str,
        ports: &[(&str, u16)],
    ) {
        let mut metadata = Vec::new();
        zroute_table::MetadataParts::append_trailer(&mut metadata, [], ports.iter().copied());
        self.commit_row(node, Row { metadata: &metadata, ..create_row(id, app, address) });
    }

    pub(crate) fn write_row(&self, node: &str, id: &str, app: &str, address: &str, state: State, weight: u16) {
        self.commit_row(node, Row { state, weight, ..create_row(id, app, address) });
    }

    /// Commits `row` with the next version.
    pub(crate) fn commit_row(&self, node: &str, row: Row<'_>) {
        let table = &mut *self.state.lock().unwrap();
        let owner = table.get_owner(node);
        table.version += 1;
        table.writer.reserve(1, row.id.len() + row.app.len() + row.metadata.len()).unwrap();
        table.writer.upsert_row(owner, &Row { version: table.version, ..row });
        table.writer.commit();
    }

    /// Makes the rows of `node` last known routes.
    pub(crate) fn set_node_unconfirmed(&self, node: &str) {
        let table = &mut *self.state.lock().unwrap();
        let owner = table.get_owner(node);
        table.writer.set_owner_visibility(owner, OwnerVisibility::LastKnown);
    }

    pub(crate) fn set_rows_missing(&self, are_rows_missing: bool) {
        self.state.lock().unwrap().writer.set_rows_missing(are_rows_missing);
    }

    pub(crate) fn set_node_alive(&self, node: &str, is_alive: bool) {
        let table = &mut *self.state.lock().unwrap();
        let owner = table.get_owner(node);
        table
            .writer
            .set_owner_visibility(owner, if is_alive { OwnerVisibility::Routable } else { OwnerVisibility::Hidden });
    }
}

impl TableState {
    fn get_owner(&mut self, node: &str) -> OwnerIndex {
        *self.owners.entry(node.to_owned()).or_insert_with(|| {
            let region = self.writer.add_region(node.rsplit_once('-').map_or(node, |(region, _)| region)).unwrap();
            let owner = self.writer.add_owner(node, region).unwrap();
            self.writer.set_owner_visibility(owner, OwnerVisibility::Routable);
            owner
        })
    }
}
