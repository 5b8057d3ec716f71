//! Listings of rows: an owner's own after each start, and every node's whole table at the end.

use foldhash::{HashMap, HashSet};
use xxhash_rust::xxh3::xxh3_64;
use zroute_client::{Error, InstanceFilter};

use super::lookups;
use super::node::Node;
use super::watch::HeldRow;
use crate::history::{Event, ListedRow, Source};
use crate::plan::{MILLISECOND, SECOND, Time};
use crate::rows::{RowKey, SAMPLED_APP};

const MAX_DIFFERENCES: usize = 5;
/// A listing of one owner is repeated for this long while its header names that owner as missing.
const MASK_TIMEOUT: Time = 2 * SECOND;

async fn list_rows(node: &Node, filter: &InstanceFilter) -> Result<Vec<(RowKey, HeldRow)>, Error> {
    let start = node.get_time();
    let mut stream = node.client.list_instances(filter).await?;
    while filter.node.is_some() && !stream.list_missing_owners().is_empty() && node.get_time() < start + MASK_TIMEOUT {
        node.host.clock.sleep_for(100 * MILLISECOND).await;
        stream = node.client.list_instances(filter).await?;
    }
    let mut rows = Vec::new();
    while let Some(instance) = stream.next().await? {
        if let Some((key, stamp)) = node.observe_route(&instance, instance.routable, Source::Listing, start) {
            rows.push((key, HeldRow { stamp, version: instance.version, is_routable: instance.routable }));
        }
    }
    Ok(rows)
}

pub(super) async fn list_own_rows(node: &Node) -> Result<(), Error> {
    let start = node.get_time();
    let filter = InstanceFilter { node: Some(node.get_agent().name.clone()), ..InstanceFilter::default() };
    let mut rows: Vec<ListedRow> = (list_rows(node, &filter).await?.into_iter())
        .map(|(key, row)| ListedRow { index: key.index, stamp: row.stamp, is_routable: row.is_routable })
        .collect();
    rows.sort_unstable_by_key(|row| row.index);
    node.record(Event::OwnRows { start, rows });
    Ok(())
}

/// Lists the whole table, and compares it with the rows that the watches hold and with a lookup.
pub(super) async fn list_final_rows(
    node: &Node,
    mut watched_rows: HashMap<RowKey, HeldRow>,
    has_full_watch: bool,
) -> Result<(), Error> {
    let _permit = node.host.final_listing_permits.acquire().await;
    list_own_rows(node).await?;
    let mut routes: HashSet<_> = lookups::look_up_app(node, SAMPLED_APP).into_iter().collect();
    let mut owner_hashes = vec![0_u64; node.host.plan.nodes.len()];
    let mut differences = Vec::new();
    for (key, row) in list_rows(node, &InstanceFilter::default()).await? {
        let fields = [key.index.into(), row.stamp.into(), row.version, row.is_routable.into()];
        let hash = &mut owner_hashes[usize::from(key.owner)];
        *hash = hash.wrapping_add(xxh3_64(fields.map(u64::to_le_bytes).as_flattened()));
        let is_sampled = node.host.model.is_sampled(key);
        let watched = watched_rows.remove(&key);
        if (is_sampled || has_full_watch) && watched != Some(row) {
            differences.push(format!("{key:?} is listed as {row:?}, and the watch has {watched:?}"));
        }
        if is_sampled && row.is_routable && !routes.remove(&(key, row.stamp)) {
            differences.push(format!("{key:?} is listed as {row:?}, and a lookup lacks it"));
        }
    }
    differences
        .extend(watched_rows.iter().map(|(key, row)| format!("{key:?} is not listed, and the watch has {row:?}")));
    differences.extend(routes.iter().map(|route| format!("{route:?} is not listed as routable, and a lookup has it")));
    differences.truncate(MAX_DIFFERENCES);
    node.record(Event::FinalListing { owner_hashes, differences });
    Ok(())
}
