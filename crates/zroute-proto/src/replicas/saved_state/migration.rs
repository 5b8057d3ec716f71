//! Converts the saved state of format 1 in place. A process that is killed meanwhile leaves the rest to the next one.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::time::Duration;

use serde::Deserialize;
use zroute_table::{CapacityError, OwnerIndex, Writer};

use super::journal::SavedReplica;
use super::{FORMAT_VERSION, NodeState, PADDED_STATE_BYTES, SavedOwner};
use super::{decode_state, encode_padded_state, encode_state, load_owner};
use crate::data::archive::ArchiveV1;
use crate::data::delete_bounds::DeleteBounds;
use crate::data::snapshot::Epoch;
use crate::data::stamp::Stamp;
use crate::data::version_set::VersionSet;
use crate::limits::VERSION_LIMIT;
use crate::state::Death;
use crate::wire::DrainState;

#[derive(Deserialize)]
struct NodeStateV1 {
    format_version: u8,
    boot_id: u64,
    incarnation: u64,
    run_time: Duration,
    _failed_restore_count: u8,
    has_all_own_rows: bool,
    first_local_version: Option<u64>,
    local_drain: Option<DrainState>,
}

/// A [`SavedOwner`] together with its [`SavedReplica`].
#[derive(Deserialize)]
struct SavedOwnerV1 {
    address: SocketAddr,
    drain: DrainState,
    death: Option<Death>,
    is_monotonic: bool,
    epoch: Epoch,
    versions: VersionSet,
    tombstones: Vec<(Box<str>, u64)>,
    ahead_of_epoch: Option<u64>,
    lost_state: Option<(u64, ArchiveV1)>,
    state_before_load: Option<ArchiveV1>,
}

/// No state of format 1 ends in as many zeros as the padding of a converted one.
fn is_owner_migrated(table: &Writer, index: OwnerIndex) -> bool {
    load_owner(table, index)
        .is_some_and(|state| encode_padded_state(&state, PADDED_STATE_BYTES) == table.get_owner_state(index))
}

pub(super) fn migrate_owner(table: &mut Writer, index: OwnerIndex) -> Result<(), CapacityError> {
    let Some(mut state) = decode_state::<SavedOwnerV1>(table.get_owner_state(index)) else {
        return table.set_owner_state(index, &[]);
    };
    // Format 1 records versions after the commit of their rows, and its process may have been killed between the two.
    let watermark = table.get_owner_watermark(index).min(VERSION_LIMIT);
    let later_rows = table.iter_rows_by_version(index, |version| (watermark..VERSION_LIMIT - 1).contains(&version));
    state.versions.insert_all(&BTreeSet::from_iter(later_rows.map(|row| row.version)).into_iter().collect());
    let add_write_time = |(id, version)| (id, Stamp { version, write_time_ms: 0 });
    let replica = SavedReplica {
        epoch: state.epoch,
        // Format 1 does not record which versions were deletes.
        delete_bounds: DeleteBounds::from_delete_end(state.versions.get_end().max(watermark)),
        versions: state.versions,
        tombstones: state.tombstones.into_iter().map(add_write_time).collect(),
        lost_state: state.lost_state.map(|(epoch, archive)| Box::new((epoch, archive.into()))),
        is_loading: state.state_before_load.is_some(),
        state_before_load: state.state_before_load.map(|archive| Box::new(archive.into())),
        ..SavedReplica::default()
    };
    table.replace_owner_journal(index, &encode_state(&replica))?;
    table.commit();
    let SavedOwnerV1 { address, drain, death, is_monotonic, ahead_of_epoch, .. } = state;
    let owner = SavedOwner {
        address,
        drain,
        undrain_end: 0,
        death,
        is_monotonic,
        ahead_of_epoch,
        reserved: 0,
        is_unmute_pending: false,
        is_start_overdue: false,
        write_time_bound: None,
        has_seen_boot_end: false,
    };
    table.set_owner_state(index, &encode_padded_state(&owner, PADDED_STATE_BYTES))
}

/// Converts what release 0.2.0 has saved in a reopened `table`, and changes no other table. Call it before
/// [`can_resume_table`](crate::can_resume_table). After an error nothing is lost, and it can be called again.
pub fn migrate_saved_state(table: &mut Writer) -> Result<(), CapacityError> {
    let state = decode_state::<NodeStateV1>(table.get_table_state());
    let Some(state) = state.filter(|state| state.format_version == 1) else { return Ok(()) };
    let indexes = Vec::from_iter(table.iter_owners().map(|owner| owner.index));
    for &index in &indexes {
        if !is_owner_migrated(table, index) {
            migrate_owner(table, index)?;
        }
    }
    let own_replica = indexes.first().and_then(|&index| SavedReplica::load(table, index));
    let state = NodeState {
        format_version: FORMAT_VERSION,
        boot_id: state.boot_id,
        incarnation: state.incarnation,
        run_time: state.run_time,
        creation_time: state.run_time,
        own_epoch: own_replica.map_or(0, |replica| replica.epoch.start),
        has_all_own_rows: state.has_all_own_rows,
        first_local_version: state.first_local_version,
        local_drain: state.local_drain,
        epoch_chain: None,
    };
    table.set_table_state(&encode_padded_state(&state, PADDED_STATE_BYTES))
}
