//! P2: on each node, also across its restarts, a row's version and revision never decrease, a deleted row does not
//! return except in doubt, and a row disappears only after a delete. No version names two values.

use super::{CheckResult, Checker, Evidence, Promise};
use crate::history::Key;
use crate::view::{ObservedRow, OwnerView};
use crate::{FixedMap, HostIndex, Time};

#[derive(Clone, Copy)]
struct SeenRow {
    row: ObservedRow,
    generation: u32,
    /// The earliest delete that explains why the row has disappeared since.
    delete: Option<usize>,
}

#[derive(Default)]
pub(super) struct MonotonicityChecker {
    seen_rows: FixedMap<(HostIndex, HostIndex), Vec<Option<SeenRow>>>,
    /// The key and revision that each owner's version names, and when a node first showed it.
    values: FixedMap<(HostIndex, u64), (Key, usize, Time)>,
}

impl Checker for MonotonicityChecker {
    fn get_promise(&self) -> Promise {
        Promise::Monotonicity
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
        if !view.is_readable {
            return Ok(());
        }
        let seen_rows = self.seen_rows.entry((observer, owner)).or_default();
        seen_rows.resize(history.keys.len(), None);
        for (key, seen) in seen_rows.iter_mut().enumerate() {
            seen.take_if(|seen| {
                // The delete that the node saw may be any later one, so the loss of any of them counts.
                evidence.may_forget(observer, owner, key, seen.delete.unwrap_or(seen.row.revision), seen.generation)
            });
            if let Some(seen) = seen.as_mut().filter(|seen| seen.generation != view.generation)
                && let Some(&(.., first_shown_time)) = self.values.get(&(owner, seen.row.version))
                && history.lost_periods.iter().any(|period| period.contains(&first_shown_time))
            {
                // The disk has kept the revision, and lost the version under which the owner restated it.
                seen.row.version = 0;
            }
            let Some(row) = view.get_row(key) else {
                if let Some(SeenRow { row, generation, delete }) = seen {
                    *delete = history.keys[key].find_delete(row.revision);
                    *generation = view.generation;
                    if delete.is_none() && !history.keys[key].is_removed(row.revision) {
                        return Err(format!("n{observer} lost {row:?} of n{owner}/k{key}, which was not deleted"));
                    }
                }
                continue;
            };
            if let Some(SeenRow { row: earlier, delete, .. }) = *seen
                && (row.version < earlier.version
                    || row.revision < delete.filter(|_| !row.is_in_doubt).unwrap_or(earlier.revision))
            {
                return Err(format!(
                    "n{observer} shows {row:?} of n{owner}/k{key} after {earlier:?} and delete {delete:?}"
                ));
            }
            if seen.is_none_or(|seen| seen.row.version != row.version || seen.row.revision != row.revision) {
                let value = *self.values.entry((owner, row.version)).or_insert((key, row.revision, evidence.now));
                if (value.0, value.1) != (key, row.revision) {
                    return Err(format!("n{owner} used the version of {row:?} for k{key} and for k{}", value.0));
                }
            }
            *seen = Some(SeenRow { row, generation: view.generation, delete: None });
        }
        Ok(())
    }
}
