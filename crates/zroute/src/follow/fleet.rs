//! What a follower's table records of its fleet.
//!
//! The table's state names the cluster. A follower of 0.4.0 discards a table whose state differs in any byte, so the
//! fingerprints of the upstream's cluster keys are in the state of each owner, which that release does not read.

use zroute_table::Writer;

const FINGERPRINT_SEPARATOR: &str = " ";

/// Returns the state of a table that a follower of `cluster` has written.
pub(super) fn encode_table_state(cluster: &str) -> Vec<u8> {
    format!("follower 1 {cluster}").into_bytes()
}

/// Returns whether `table` has one of `key_fingerprints`. An upstream of 0.4.0 sends none.
pub(super) fn has_any_fingerprint(table: &Writer, key_fingerprints: &[String]) -> bool {
    let states = table.iter_owners().filter_map(|owner| str::from_utf8(table.get_owner_state(owner.index)).ok());
    let mut stored = states.flat_map(|state| state.split_terminator(FINGERPRINT_SEPARATOR));
    stored.any(|stored| key_fingerprints.iter().any(|fingerprint| fingerprint == stored))
}

/// Replaces the stored fingerprints. An owner without space keeps the previous ones until a later call.
pub(super) fn store_fingerprints(table: &mut Writer, key_fingerprints: &[String]) {
    let state = key_fingerprints.join(FINGERPRINT_SEPARATOR).into_bytes();
    let indexes = table.iter_owners().map(|owner| owner.index);
    for index in Vec::from_iter(indexes.filter(|&index| table.get_owner_state(index) != state)) {
        let _ = table.set_owner_state(index, &state);
    }
}
