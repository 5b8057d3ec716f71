//! An orchestrator for each server, which repeats a write until it is acknowledged.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use zroute_client::{Change, InstanceFilter, Row, State};
use zroute_fleet::Agent;

const INITIAL_ROW_COUNT: usize = 5000;
/// With three changes in each transaction, twelve servers write 1,800 changes/s.
const WRITE_INTERVAL: Duration = Duration::from_millis(20);

/// An owner's acknowledged rows, by id.
pub(super) type Rows = BTreeMap<String, Row>;

fn create_row(index: usize, state: State) -> Row {
    Row { state, ..Row::new(format!("i{index}"), format!("filler-{}", index % 1000), ([127, 0, 0, 1], 1).into()) }
}

/// Writes the initial rows, `backend` among them.
pub(super) async fn load_rows(owner: &Agent, backend: Row) -> Result<Rows> {
    let rows = Vec::from_iter((0..INITIAL_ROW_COUNT).map(|index| create_row(index, State::Running)).chain([backend]));
    owner.client.replace_instances(&rows).await?;
    Ok(rows.into_iter().map(|row| (row.id.clone(), row)).collect())
}

/// Starts, stops and deletes one row in each transaction. Returns the number of transactions.
pub(super) async fn write_rows(owner: &Agent, rows: &mut Rows, is_done: &Cell<bool>) -> Result<usize> {
    let (mut timer, mut index) = (tokio::time::interval(WRITE_INTERVAL), 0);
    while !is_done.get() {
        let upserts = [
            create_row(INITIAL_ROW_COUNT + index, State::Running),
            create_row(INITIAL_ROW_COUNT / 2 + index, State::Stopped),
        ];
        let deleted_id = format!("i{index}");
        let mut changes = Vec::from(upserts.clone().map(Change::Upsert));
        changes.push(Change::Delete { id: deleted_id.clone() });
        timer.tick().await;
        while let Err(error) = owner.client.commit_transaction(&changes).await {
            ensure!(error.get_status().is_none_or(|status| status == 503), "{} refused a write: {error}", owner.name);
            tokio::time::sleep(WRITE_INTERVAL).await;
        }
        rows.extend(upserts.map(|row| (row.id.clone(), row)));
        rows.remove(&deleted_id);
        index += 1;
    }
    Ok(index)
}

/// Checks that `observer` holds exactly the `expected` rows of `owner`, and routes the running ones.
pub(super) async fn check_rows(observer: &Agent, owner: &Agent, expected: &Rows) -> Result<()> {
    let filter = InstanceFilter { node: Some(owner.name.clone()), ..InstanceFilter::default() };
    let instances = observer.client.list_instances(&filter).await?.collect().await?;
    let (name, count) = (&owner.name, instances.len());
    ensure!(count == expected.len(), "{name} has {count} rows; expected {}", expected.len());
    for instance in instances {
        ensure!(instance.routable == (instance.state == State::Running), "{name} has {instance:?}");
        let row = Row::from(instance.row);
        ensure!(expected.get(&row.id) == Some(&row), "{name} has {row:?}; expected {:?}", expected.get(&row.id));
    }
    Ok(())
}
