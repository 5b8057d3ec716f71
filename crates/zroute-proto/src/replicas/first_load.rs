//! The load of a new table, whose tries are built once, just before its publication.

use zroute_table::OwnerIndex;

use super::ReplicaStore;
use crate::environment::Environment;

/// The load ends early unless the table can grow by its own size and this much, which exceeds what one merge adds.
const MIN_SPARE_BYTES: usize = 16 << 20;

impl ReplicaStore {
    /// Begins the load, unless the table is a previous process's, which has readers, or has little free space.
    pub(crate) fn begin_first_load(&mut self, own_index: OwnerIndex) {
        if !self.is_frozen && self.has_spare_capacity() {
            self.store.table.defer_tries(own_index);
        }
    }

    fn has_spare_capacity(&self) -> bool {
        2 * self.store.table.get_live_bytes() + MIN_SPARE_BYTES < self.store.capacity_bytes
    }

    /// Takes one step toward the end of the load. Returns whether it has ended, so that lookups find every row.
    pub(crate) fn finish_first_load(&mut self, env: &mut Environment) -> bool {
        if !self.store.table.has_deferred_tries() {
            return true;
        }
        self.is_first_load_ending = true;
        self.store.table.build_deferred_tries().unwrap_or_else(|error| {
            tracing::warn!(%error, "dropping the rows of an owner, since the table's free space has shrunk");
            self.drop_largest_replica(env);
            false
        })
    }

    /// Continues the end of the load, or begins it if space is short. Returns whether more work remains.
    pub(super) fn maintain_first_load(&mut self, env: &mut Environment) -> bool {
        self.store.table.has_deferred_tries()
            && (self.is_first_load_ending || !self.has_spare_capacity())
            && !self.finish_first_load(env)
    }

    /// No lookup has seen the rows. Their next fetch reserves all space that they need.
    fn drop_largest_replica(&mut self, env: &mut Environment) {
        let table = &self.store.table;
        let others = table.iter_owners().map(|owner| owner.index).filter(|index| *index != env.own_index);
        let Some(index) = others.max_by_key(|index| table.get_row_count(*index)) else { return };
        if self.members.get(index).is_some() {
            self.discard_replica(env, index);
        } else {
            let largest_count = table.get_row_count(index);
            self.delete_detached_replicas(|_, row_count| row_count == largest_count);
        }
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::Standing;

    use crate::NodeId;
    use crate::data::change::Change;
    use crate::fixture::{Fixture, WRITER, create_changes};

    #[test]
    fn rows_whose_tries_no_longer_fit_are_dropped() {
        for (capacity_limit, expected_count) in [(None, 30_000), (Some(0), 0)] {
            let mut fixture = Fixture::new();
            let (index, upsert) = (fixture.add_peer(), create_changes("a"));
            let Fixture { env, replicas, .. } = &mut fixture;
            replicas.begin_first_load(env.own_index);
            for version in 0..30_000 {
                let id = version.to_string();
                let change = Change::new(&id, upsert.iter().next().unwrap().content);
                let row = change.to_row(NodeId(1), WRITER.get_dot(version), Standing::Current).unwrap();
                replicas.store.table.upsert_row(index, &row);
            }
            replicas.store.table.commit();
            assert!(!replicas.maintain_first_load(env) && replicas.store.table.has_deferred_tries());
            replicas.store.table.set_capacity_limit(capacity_limit);
            while !replicas.finish_first_load(env) {}
            let table = &replicas.store.table;
            assert_eq!([table.iter_app_rows("web", None).count(), table.get_row_count(index)], [expected_count; 2]);
        }
    }
}
