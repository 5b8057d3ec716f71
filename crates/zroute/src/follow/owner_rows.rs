//! One owner's rows in a follower's table, and the versions that they reflect.

use std::collections::{HashMap, HashSet};

use zroute_proto::{Dot, DotSet, SpaceEffect};
use zroute_table::{CapacityError, OwnerIndex, OwnerVisibility, Row, Standing, Withdrawal, Writer};

use super::wire::{Head, OwnerFlags, RowStatus, RowUpdate, append_value};

/// An owner that does not fit leaves this much space for the changes of the others.
const HELD_BYTES: usize = 256 << 10;

/// The last update of each id.
pub(super) type UpdatesById<'a> = HashMap<&'a str, RowUpdate<'a>>;

pub(super) struct OwnerRows {
    pub(super) index: OwnerIndex,
    /// The owner's journal in the table has a copy, which is committed with the rows.
    versions: DotSet,
    /// The rows that the upstream routes in an older version than the stored one. They count as a gap.
    outdated_ids: HashSet<String>,
}

impl OwnerRows {
    pub(super) fn load(table: &Writer, index: OwnerIndex) -> anyhow::Result<Self> {
        let versions = table.iter_owner_journal(index).next().map(postcard::from_bytes).transpose()?;
        Ok(Self { index, versions: versions.unwrap_or_default(), outdated_ids: HashSet::new() })
    }

    /// Returns whether the upstream has every change that these rows reflect.
    pub(super) fn is_covered_by(&self, head: &Head) -> bool {
        head.versions.is_superset(&self.versions)
    }

    /// Returns whether `head` has a change of a writer of these rows. Writer ids are random, so another fleet has none.
    pub(super) fn shares_writer_with(&self, head: &Head) -> bool {
        self.versions.iter_ranges().any(|range| head.versions.get_writer_end(range.writer) > 0)
    }

    pub(super) fn has_versions(&self) -> bool {
        !self.versions.is_empty()
    }

    fn get_status(&self, table: &Writer, row: &Row<'_>) -> RowStatus {
        RowStatus::new(row.standing, table.get_withdrawal(self.index, row.id).is_some())
    }

    /// Returns whether `fetched` would route a row that an upstream has unrouted without a version of its own.
    pub(super) fn is_any_revived_by(&self, table: &Writer, fetched: &UpdatesById<'_>) -> bool {
        fetched.values().filter(|update| update.status == RowStatus::Current).any(|update| {
            table.get_row(self.index, update.change.id).is_some_and(|stored| match self.get_status(table, &stored) {
                RowStatus::Withdrawn => true,
                RowStatus::OtherBoot | RowStatus::Conflict => update.dot == Dot::from(&stored),
                RowStatus::Current | RowStatus::Removed => false,
            })
        })
    }

    /// Makes the rows equal to those with `row_dots`, which are stored or in `fetched`.
    pub(super) fn replace_rows(
        &mut self,
        table: &mut Writer,
        head: &Head,
        mut fetched: UpdatesById<'_>,
        row_dots: &DotSet,
    ) -> Result<(), CapacityError> {
        fetched.retain(|_, update| row_dots.contains(update.dot));
        let ended = table.iter_rows(self.index).filter(|row| !row_dots.contains(row.into()));
        let ended_ids = Vec::from_iter(ended.filter(|row| !fetched.contains_key(row.id)).map(|row| row.id.to_owned()));
        let deletes = ended_ids.iter().map(|id| RowUpdate::new_delete(id));
        self.apply_updates(table, head, &Vec::from_iter(deletes.chain(fetched.into_values())))
    }

    /// Commits `updates` with the versions of `head`, and sets its flags. After an error the owner is masked, and has
    /// their stops and a part of the rest.
    pub(super) fn apply_updates(
        &mut self,
        table: &mut Writer,
        head: &Head,
        updates: &[RowUpdate<'_>],
    ) -> Result<(), CapacityError> {
        self.restrict_flags(table, head.flags.visibility, head.flags.is_confirmed);
        let previous_versions = std::mem::replace(&mut self.versions, head.versions.clone());
        let mut journal_entry = Vec::new();
        append_value(&mut journal_entry, &head.versions);
        let upserts = updates.iter().filter(|update| update.change.content.is_some());
        let reservation = table.reserve_owner_journal(self.index, journal_entry.len()).and_then(|()| {
            table.reserve(upserts.clone().count(), upserts.map(|update| update.change.count_bytes()).sum())?;
            table.replace_owner_journal(self.index, &journal_entry)
        });
        if reservation.is_ok() {
            updates.iter().for_each(|update| self.apply_update(table, head, update, &previous_versions));
        } else {
            // Without space, the second attempt follows the deletes.
            let _ = table.replace_owner_journal(self.index, &journal_entry);
            let result = self.apply_updates_separately(table, head, updates, &previous_versions);
            table.hold_space(0);
            table.commit();
            let result = result.and(table.replace_owner_journal(self.index, &journal_entry));
            table.commit();
            result?;
        }
        table.set_owner_gap(self.index, head.flags.has_gap || !self.outdated_ids.is_empty());
        table.commit();
        table.release_closed_gaps();
        self.set_flags(table, head.flags);
        Ok(())
    }

    /// Masks the owner, and stores `updates` in as many commits as the space requires. The last one is left to the caller.
    fn apply_updates_separately(
        &mut self,
        table: &mut Writer,
        head: &Head,
        updates: &[RowUpdate<'_>],
        previous_versions: &DotSet,
    ) -> Result<(), CapacityError> {
        self.restrict_flags(table, OwnerVisibility::LastKnown, false);
        table.set_owner_gap(self.index, true);
        let last_updates: HashMap<_, _> = updates.iter().map(|update| (update.change.id, update)).collect();
        let classify = |update: &RowUpdate<'_>| update.change.get_space_effect(table, self.index);
        let mut updates = Vec::from_iter(last_updates.into_values().map(|update| (classify(update), update)));
        updates.sort_unstable_by_key(|(effect, _)| *effect);
        for &(_, RowUpdate { change, dot, status }) in &updates {
            let row = change.to_row(head.get_id(), *dot, Standing::Current);
            if *status != RowStatus::Current || !row.is_some_and(|row| row.is_serving()) {
                // This needs no space, and the next fetch replaces the row.
                table.set_row_standing(self.index, change.id, Standing::Removed);
            }
        }
        table.commit();
        for (effect, update) in updates {
            if effect == SpaceEffect::Growth {
                table.hold_space(HELD_BYTES);
            }
            update.change.reserve_space(table)?;
            self.apply_update(table, head, update, previous_versions);
        }
        Ok(())
    }

    fn apply_update(&mut self, table: &mut Writer, head: &Head, update: &RowUpdate<'_>, previous_versions: &DotSet) {
        let (&RowUpdate { change, dot, status }, index) = (update, self.index);
        let row = change.to_row(head.get_id(), dot, status.get_standing());
        // Versions order only the changes of one writer. Another writer's row is older if it had arrived before.
        let is_older = |stored: Dot| match row {
            None => !head.versions.contains(stored),
            Some(_) if dot.version >= stored.version => false,
            Some(_) => {
                dot.writer == stored.writer || !head.versions.contains(stored) && previous_versions.contains(dot)
            }
        };
        self.outdated_ids.remove(change.id);
        match row {
            // The stored row stays as a tombstone, so that no older version is shown.
            _ if table.get_row_summary(index, change.id).map(Dot::from).is_some_and(is_older) => {
                table.set_row_standing(index, change.id, Standing::Removed);
                self.outdated_ids.extend((status == RowStatus::Current).then(|| change.id.to_owned()));
            }
            Some(row) => table.upsert_row(index, &row),
            None => table.delete_row(index, change.id),
        }
        if status == RowStatus::Withdrawn {
            table.withdraw_row(index, change.id, Withdrawal::Stop);
        }
    }

    /// Sets all of `flags` but the gap.
    pub(super) fn set_flags(&self, table: &mut Writer, flags: OwnerFlags) {
        table.set_owner_overdue(self.index, flags.is_overdue);
        table.set_owner_confirmed(self.index, flags.is_confirmed);
        table.set_owner_visibility(self.index, flags.visibility);
    }

    /// Lowers what lookups show of the owner to these values, and raises neither.
    pub(super) fn restrict_flags(&self, table: &mut Writer, visibility: OwnerVisibility, is_confirmed: bool) {
        table.set_owner_visibility(self.index, visibility.min(table.get_owner_visibility(self.index)));
        if !is_confirmed && table.is_owner_confirmed(self.index) {
            table.set_owner_confirmed(self.index, false);
        }
    }
}
