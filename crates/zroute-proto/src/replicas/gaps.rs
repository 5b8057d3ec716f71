//! Changes that lookups see before earlier ones of their owner, or before the rest of their transaction.
//!
//! A stop can overtake the start that replaces its instance, and the app then looks empty although it never was. So the
//! table learns which replicas have such a gap, and gives no fresh empty answer for an app that loses a route during one.

use zroute_table::OwnerIndex;

use super::{OwnerState, ReplicaStore};

impl OwnerState {
    #[inline]
    fn lacks_earlier_changes(&self) -> bool {
        self.is_sliced
            || self.replica.history.has_gap()
            || (self.replica.withdrawals.is_some() && self.replica.iter_deferred_changes().next().is_some())
    }
}

impl ReplicaStore {
    /// Records whether an owner has a gap. Call it before the commit that may open one.
    #[inline]
    pub(super) fn update_gap(&mut self, index: OwnerIndex) {
        let member = &self.members[index];
        // A drained owner has no routes, but its rows still claim their hosts.
        let has_gap = member.lacks_earlier_changes() && member.may_be_alive() && member.shows_rows();
        self.store.table.set_owner_gap(index, has_gap);
    }

    /// Lets empty answers be fresh again where no gap remains. The table must have no uncommitted rows.
    pub(super) fn publish_closed_gaps(&mut self) {
        // A restarted node does not know which transactions it had applied in part, until it has caught up.
        if !self.is_frozen {
            self.store.table.release_closed_gaps();
        }
    }
}

#[cfg(test)]
mod tests {
    use zroute_table::{LookupError, OwnerIndex};

    use crate::data::change::{Change, ChangeIter};
    use crate::data::change_set::ChangeSet;
    use crate::data::transaction::{Transaction, TransactionHeader};
    use crate::fixture::{Fixture, START, create_changes, create_head, create_transaction};
    use crate::limits::MAX_ATOMIC_CHANGES;
    use crate::replicas::StagedSlice;
    use crate::state::{Class, Liveness};

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Answer {
        Route,
        FreshEmpty,
        StaleEmpty,
    }

    fn create_confirmed_owner() -> (Fixture, OwnerIndex) {
        let mut fixture = Fixture::new();
        let index = fixture.add_peer();
        let Fixture { env, replicas, .. } = &mut fixture;
        replicas.mark_alive(env, index, START);
        replicas.accept_head(env, index, create_head(0), START);
        (fixture, index)
    }

    /// Applies a transaction at `offset` that starts each row whose flag is true, and deletes the others.
    fn apply_transaction(fixture: &mut Fixture, index: OwnerIndex, offset: usize, rows: &[(usize, bool)]) {
        let mut changes = ChangeSet::default();
        for (number, is_running) in rows {
            let upsert = create_changes(&format!("row-{number}")).share_encoding();
            let change = ChangeIter(&upsert).next().unwrap();
            changes.push(&Change { content: change.content.filter(|_| *is_running), ..change });
        }
        let header = TransactionHeader { change_count: rows.len() as u32, ..create_transaction(offset as u64).header };
        let Fixture { env, replicas, .. } = fixture;
        replicas.queue_transaction(env, index, Transaction { header, changes: changes.share_encoding() }, Class::Live);
        while replicas.apply_next_live(env) {}
    }

    /// Returns the answer for the app `web`, and checks that an unchanged app has a fresh one.
    fn look_up_answer(fixture: &mut Fixture) -> Answer {
        fixture.replicas.run_maintenance(&mut fixture.env);
        fixture.replicas.lend_table().renew_freshness();
        let reader = fixture.replicas.get_table().create_reader().unwrap();
        assert_eq!(reader.pick("absent", 0), Ok(None));
        match reader.pick("web", 0) {
            Ok(Some(_)) => Answer::Route,
            Ok(None) => Answer::FreshEmpty,
            Err(LookupError::Stale(None)) => Answer::StaleEmpty,
            Err(error) => panic!("{error:?}"),
        }
    }

    #[test]
    fn only_an_app_that_loses_a_route_during_a_gap_gets_stale_answers() {
        let (mut fixture, index) = create_confirmed_owner();
        for (offset, row, expected) in [
            (1, (9, false), Answer::FreshEmpty),
            (0, (0, true), Answer::Route),
            (4, (0, false), Answer::StaleEmpty),
            (2, (8, false), Answer::StaleEmpty),
            (3, (7, false), Answer::FreshEmpty),
            (5, (0, true), Answer::Route),
            (7, (0, false), Answer::StaleEmpty),
        ] {
            apply_transaction(&mut fixture, index, offset, &[row]);
            assert_eq!(look_up_answer(&mut fixture), expected, "after offset {offset}");
        }
        fixture.replicas.mark_dead(&mut fixture.env, index, Liveness::Dead);
        assert_eq!(look_up_answer(&mut fixture), Answer::FreshEmpty);
    }

    #[test]
    fn no_order_of_three_replacements_gives_a_fresh_empty_answer() {
        let rows = [(0, true), (1, true), (0, false), (2, true), (1, false), (3, true), (2, false)];
        for permutation in 0..720 {
            let (mut fixture, index) = create_confirmed_owner();
            apply_transaction(&mut fixture, index, 0, &rows[..1]);
            let (mut offsets, mut digits) = (Vec::from_iter(1..rows.len()), permutation);
            for count in (1..rows.len()).rev() {
                let offset = offsets.remove(digits % count);
                digits /= count;
                apply_transaction(&mut fixture, index, offset, &[rows[offset]]);
                assert_ne!(look_up_answer(&mut fixture), Answer::FreshEmpty, "permutation {permutation}");
            }
            assert!(fixture.replicas.get_table().get_gap_apps().is_empty());
        }
    }

    #[test]
    fn app_is_stale_from_the_slice_that_removes_its_route_until_the_last_slice() {
        let (mut fixture, index) = create_confirmed_owner();
        apply_transaction(&mut fixture, index, 0, &[(MAX_ATOMIC_CHANGES, true)]);
        let deletes = Vec::from_iter((0..=3 * MAX_ATOMIC_CHANGES).map(|number| (number, false)));
        apply_transaction(&mut fixture, index, 1, &deletes);
        for expected in [Answer::Route, Answer::StaleEmpty, Answer::StaleEmpty, Answer::FreshEmpty] {
            let mut slice = StagedSlice::default();
            while fixture.replicas.apply_next_staged(&mut fixture.env, &mut slice) {}
            assert_eq!(look_up_answer(&mut fixture), expected);
        }
    }
}
