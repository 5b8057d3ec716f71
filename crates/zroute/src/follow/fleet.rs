//! What a follower's table records of its fleet, in the table's state.

use zroute_table::{CapacityError, Writer};

/// Marks a table as a follower's, in this format.
const STATE_PREFIX: &str = "follower 1 ";

pub(super) struct FleetIdentity {
    pub(super) cluster: String,
    /// The fingerprints of the last upstream's cluster keys. An upstream of 0.4.0 sends none.
    key_fingerprints: Vec<String>,
}

impl FleetIdentity {
    pub(super) fn new(cluster: &str) -> Self {
        Self { cluster: cluster.to_owned(), key_fingerprints: Vec::new() }
    }

    /// Returns `None` unless a follower of `cluster` has written `table`.
    pub(super) fn load(table: &Writer, cluster: &str) -> Option<Self> {
        let mut words = str::from_utf8(table.get_table_state()).ok()?.strip_prefix(STATE_PREFIX)?.split(' ');
        (words.next()? == cluster)
            .then(|| Self { key_fingerprints: words.map(str::to_owned).collect(), ..Self::new(cluster) })
    }

    pub(super) fn save(&self, table: &mut Writer) -> Result<(), CapacityError> {
        let words = [std::slice::from_ref(&self.cluster), &self.key_fingerprints].concat();
        table.set_table_state(format!("{STATE_PREFIX}{}", words.join(" ")).as_bytes())
    }

    pub(super) fn shares_key_with(&self, key_fingerprints: &[String]) -> bool {
        key_fingerprints.iter().any(|fingerprint| self.key_fingerprints.contains(fingerprint))
    }

    /// A table without space keeps the previous fingerprints until a later call.
    pub(super) fn update_keys(&mut self, table: &mut Writer, key_fingerprints: Vec<String>) {
        if key_fingerprints != self.key_fingerprints {
            let updated = Self { key_fingerprints, ..Self::new(&self.cluster) };
            if updated.save(table).is_ok() {
                *self = updated;
            }
        }
    }
}
