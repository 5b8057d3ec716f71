//! P2: on each node, also across its restarts, a row's version never decreases, a superseded or deleted row does not
//! return, and a row disappears only after a causally later delete. Without a fork, no version names two values.

use super::{CheckResult, Checker, Evidence, PairFilter, Promise};
use crate::history::{Key, OwnerHistory, WriteOutcome, WriteRecord};
use crate::view::{ObservedRow, OwnerView};
use crate::{FixedMap, HostIndex};

#[derive(Clone, Copy)]
struct SeenRow {
    row: ObservedRow,
    generation: u32,
    /// A delete that the node has applied or superseded, if the row has disappeared since.
    delete: Option<usize>,
}

impl SeenRow {
    /// Whether `row` of `key` is older than what the node has shown.
    fn is_after(&self, history: &OwnerHistory, key: Key, row: ObservedRow) -> bool {
        let is_deleted = |delete: usize| {
            let revision = &history.keys[key].revisions[row.revision];
            // A verdict that is concurrent with the delete writes the row again, and so does the repeat of a withdrawn row.
            let is_same_write = row.revision == self.row.revision
                && revision.writes.len() == 1
                && !revision.is_monitored
                && !(history.keys[key].was_withdrawn && row.has_lost_stop && row.is_in_conflict);
            is_same_write || !row.is_in_conflict && history.must_precede(key, row.revision, delete)
        };
        row.version < self.row.version
            || history.must_precede(key, row.revision, self.row.revision)
            || self.delete.is_some_and(is_deleted)
    }
}

#[derive(Default)]
pub(super) struct MonotonicityChecker {
    seen_rows: FixedMap<(HostIndex, HostIndex), Vec<Option<SeenRow>>>,
    /// The key and revision that each owner's version names.
    values: FixedMap<(HostIndex, u64), (Key, usize)>,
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
        for (key, seen) in seen_rows.iter_mut().enumerate().filter(|(key, _)| !history.has_open_collision_on(*key)) {
            seen.take_if(|seen| {
                // The delete that the node saw may be any later one, so the loss of any of them counts.
                evidence.may_forget(observer, owner, key, seen.delete.unwrap_or(seen.row.revision), seen.generation)
            });
            if let Some(seen) = seen.as_mut().filter(|seen| seen.generation != view.generation && history.is_forked()) {
                // The disk has kept the revision, but may have lost the write that raised its version.
                let has_version =
                    |view: &OwnerView| view.get_row(key).is_some_and(|row| row.version >= seen.row.version);
                if !evidence.has_common_holder(observer, owner, has_version) {
                    seen.row.version = 0;
                }
            }
            let Some(row) = view.get_row(key) else {
                if let Some(SeenRow { row, generation, delete }) = seen {
                    *generation = view.generation;
                    if history.may_be_hidden(key, row.revision) {
                        continue;
                    }
                    *delete = delete.or_else(|| history.find_first_delete(key, row.revision));
                    if delete.is_none() && history.iter_deletes(key, row.revision).next().is_none() {
                        return Err(format!("n{observer} lost {row:?} of n{owner}/k{key}, which was not deleted"));
                    }
                }
                continue;
            };
            if let Some(SeenRow { row: earlier, delete, .. }) = seen.filter(|seen| seen.is_after(history, key, row)) {
                return Err(format!(
                    "n{observer} shows {row:?} of n{owner}/k{key} after {earlier:?} and delete {delete:?}"
                ));
            }
            let is_new = seen.is_none_or(|seen| seen.row.version != row.version || seen.row.revision != row.revision);
            // A write that was abandoned on a stalled disk and takes effect at a restart is concurrent with later verdicts.
            let is_abandoned =
                |write: &WriteRecord| matches!(write.outcome, WriteOutcome::Interrupted(_) | WriteOutcome::Failed(_));
            if is_new && !history.is_forked() && !history.iter_writes(key, row.revision).any(is_abandoned) {
                let value = *self.values.entry((owner, row.version)).or_insert((key, row.revision));
                if value != (key, row.revision) {
                    return Err(format!("n{owner} used the version of {row:?} for k{key} and for k{}", value.0));
                }
            }
            *seen = Some(SeenRow { row, generation: view.generation, delete: None });
        }
        Ok(())
    }

    fn forget_views(&mut self, is_forgotten: PairFilter<'_>) {
        self.seen_rows.retain(|&(observer, owner), _| !is_forgotten(observer, owner));
    }
}
