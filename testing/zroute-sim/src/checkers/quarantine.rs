//! P5: every row is exactly what a client wrote, in a write that was not refused, and the changes of a small
//! transaction to one app appear together. P3 checks that rejected input does not hold up other updates.

use super::{CheckResult, Checker, Evidence, Promise};
use crate::HostIndex;
use crate::view::OwnerView;

/// Larger transactions are applied in slices.
const MAX_ATOMIC_CHANGES: usize = 1000;

pub(super) struct QuarantineChecker;

impl Checker for QuarantineChecker {
    fn get_promise(&self) -> Promise {
        Promise::Quarantine
    }

    fn check_view(
        &mut self,
        evidence: &Evidence,
        observer: HostIndex,
        owner: HostIndex,
        previous: &OwnerView,
    ) -> CheckResult {
        let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
        if let Some(row) = &view.unknown_row {
            return Err(format!("n{observer} has a row or route of n{owner} that no client wrote: {row}"));
        }
        let mut transactions = Vec::new();
        for (key, row) in view.iter_rows().filter(|&(key, row)| previous.get_revision(key) != Some(row.revision)) {
            let revision = &history.keys[key].revisions[row.revision];
            if revision.writes.is_empty() {
                return Err(format!("n{observer} holds {row:?} of n{owner}/k{key}, whose write was refused"));
            }
            transactions.extend(
                revision
                    .get_only_write()
                    .filter(|_| view.is_readable && !history.has_open_collision())
                    .map(|write| (write, revision.app)),
            );
        }
        transactions.sort_unstable();
        transactions.dedup();
        for (write, app) in transactions {
            let changes = &history.writes[write].changes;
            for &(key, revision) in changes.iter().filter(|_| changes.len() <= MAX_ATOMIC_CHANGES) {
                let expected = &history.keys[key].revisions[revision];
                // A repeated change takes no version, so it is not part of the transaction.
                if expected.app == app
                    && !history.is_repeated(key, revision)
                    && !history.may_be_hidden(key, revision)
                    && !evidence.is_revision_visible(observer, owner, key, revision)
                {
                    return Err(format!("n{observer} shows write {write} of n{owner} without its change to k{key}"));
                }
            }
        }
        Ok(())
    }
}
