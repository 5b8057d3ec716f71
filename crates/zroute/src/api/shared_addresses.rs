//! Finds running rows of one server that share an address, as when an app has taken the port of a crashed one.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use zroute_client::{ExplainedInstance, Route};
use zroute_table::{Row, State};

use super::error::ApiResult;
use super::scan::Scan;
use crate::agent::{Agent, OwnerView, RowFilter, to_canonical_address};

/// The id and app of up to two rows at each address, so that each row finds another one.
type RowsByAddress = HashMap<SocketAddr, Vec<(String, String)>>;

fn get_running_row(instance: &ExplainedInstance) -> Option<&Route> {
    instance.row.as_ref().filter(|row| row.state == zroute_client::State::Running)
}

fn add_row(rows_by_address: &mut RowsByAddress, _: &OwnerView, row: &Row<'_>) {
    if let Some(rows) = rows_by_address.get_mut(&to_canonical_address(row.address)).filter(|rows| rows.len() < 2) {
        rows.push((row.id.to_owned(), row.app.to_owned()));
    }
}

/// Sets the `warning` of `instances`. It scans an owner once for each run of its instances.
pub(super) async fn warn_of_shared_addresses(agent: &Arc<Agent>, instances: &mut [ExplainedInstance]) -> ApiResult<()> {
    for instances in instances.chunk_by_mut(|left, right| left.node == right.node) {
        let addresses = instances.iter().filter_map(get_running_row).map(|row| to_canonical_address(row.address));
        let rows_by_address: RowsByAddress = addresses.map(|address| (address, Vec::new())).collect();
        if rows_by_address.is_empty() {
            continue;
        }
        let filter = RowFilter {
            node: Some(instances[0].node.clone()),
            state: Some(State::Running),
            addresses: Some(rows_by_address.keys().copied().collect()),
            ..RowFilter::default()
        };
        let rows_by_address = Scan::start(agent.clone(), filter)?.fold_rows(rows_by_address, add_row).await?;
        for instance in instances {
            instance.warning = get_running_row(instance).and_then(|Route { id, address, node, .. }| {
                let (other_id, app) =
                    rows_by_address[&to_canonical_address(*address)].iter().find(|(other_id, _)| other_id != id)?;
                Some(format!(
                    "{id} shares the address {address} with the running instance {other_id} of app {app} on {node}"
                ))
            });
        }
    }
    Ok(())
}
