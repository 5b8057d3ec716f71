//! One owner's rows in a follower's table, and the versions that they reflect.

use std::collections::{BTreeMap, HashMap, HashSet};

use zroute_proto::{Dot, DotSet};
use zroute_table::{CapacityError, OwnerIndex, OwnerVisibility, Row, Standing, Withdrawal, Writer};

use super::wire::{Head, KnownRows, RowStatus, RowUpdate, append_value, collect_dots};

/// The rows of the pages of one fetch, by id.
pub(super) type FetchedRows<'a> = HashMap<&'a str, RowUpdate<'a>>;

pub(super) fn decode_pages(pages: &[Vec<u8>]) -> anyhow::Result<FetchedRows<'_>> {
    let mut rows = FetchedRows::new();
    for page in pages {
        rows.extend(RowUpdate::decode_all(page)?.into_iter().map(|update| (update.change.id, update)));
    }
    Ok(rows)
}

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

    /// Lists `fetched`, and the stored rows that they do not replace.
    pub(super) fn list_known_rows(&self, table: &Writer, fetched: &FetchedRows<'_>) -> KnownRows {
        let withdrawn_dots = Vec::from_iter(table.iter_withdrawn_rows(self.index).map(|(row, _)| Dot::from(&row)));
        let withdrawn_dots = collect_dots(withdrawn_dots);
        let stored = table.iter_rows(self.index).filter(|row| !fetched.contains_key(row.id)).map(|row| {
            let dot = Dot::from(&row);
            (RowStatus::new(row.standing, withdrawn_dots.contains(dot)), dot)
        });
        let mut dots_by_status = BTreeMap::<_, Vec<_>>::new();
        for (status, dot) in stored.chain(fetched.values().map(|update| (update.status, update.dot))) {
            dots_by_status.entry(status).or_default().push(dot);
        }
        dots_by_status.into_iter().map(|(status, dots)| (status, collect_dots(dots))).collect()
    }

    /// Returns whether `fetched` would route a row that an upstream has unrouted without a version of its own.
    pub(super) fn is_any_revived_by(&self, table: &Writer, fetched: &FetchedRows<'_>) -> bool {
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
        mut fetched: FetchedRows<'_>,
        row_dots: &DotSet,
    ) -> Result<(), CapacityError> {
        fetched.retain(|_, update| row_dots.contains(update.dot));
        let ended = table.iter_rows(self.index).filter(|row| !row_dots.contains(row.into()));
        let ended_ids = Vec::from_iter(ended.filter(|row| !fetched.contains_key(row.id)).map(|row| row.id.to_owned()));
        let deletes = ended_ids.iter().map(|id| RowUpdate::new_delete(id));
        self.apply_updates(table, head, &Vec::from_iter(deletes.chain(fetched.into_values())))
    }

    /// Commits `updates` with the versions of `head`, and sets its flags. After an error no row has changed.
    pub(super) fn apply_updates(
        &mut self,
        table: &mut Writer,
        head: &Head,
        updates: &[RowUpdate<'_>],
    ) -> Result<(), CapacityError> {
        let (index, id) = (self.index, head.get_id());
        self.restrict_flags(table, head.flags.visibility, head.flags.is_confirmed);
        let mut journal_entry = Vec::new();
        append_value(&mut journal_entry, &head.versions);
        table.reserve_owner_journal(index, journal_entry.len())?;
        let upserts = updates.iter().filter(|update| update.change.content.is_some());
        table.reserve(upserts.clone().count(), upserts.map(|update| update.change.count_bytes()).sum())?;
        table.replace_owner_journal(index, &journal_entry)?;
        self.versions.clone_from(&head.versions);
        for &RowUpdate { change, dot, status } in updates {
            let row = change.to_row(id, dot, status.get_standing());
            let stored = table.get_row_summary(index, change.id).map(Dot::from);
            // The upstream has not seen the stored row. That stays as a tombstone, so that no older version is shown.
            let is_older = |stored: Dot| row.is_none_or(|row| row.version < stored.version);
            self.outdated_ids.remove(change.id);
            match row {
                _ if stored.is_some_and(|stored| !head.versions.contains(stored) && is_older(stored)) => {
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
        table.set_owner_gap(index, head.flags.has_gap || !self.outdated_ids.is_empty());
        table.commit();
        table.release_closed_gaps();
        table.set_owner_overdue(index, head.flags.is_overdue);
        table.set_owner_confirmed(index, head.flags.is_confirmed);
        table.set_owner_visibility(index, head.flags.visibility);
        Ok(())
    }

    /// Lowers what lookups show of the owner to these values, and raises neither.
    pub(super) fn restrict_flags(&self, table: &mut Writer, visibility: OwnerVisibility, is_confirmed: bool) {
        table.set_owner_visibility(self.index, visibility.min(table.get_owner_visibility(self.index)));
        if !is_confirmed && table.is_owner_confirmed(self.index) {
            table.set_owner_confirmed(self.index, false);
        }
    }
}
