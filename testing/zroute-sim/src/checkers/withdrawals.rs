//! A node routes to no owner that is muted on it. After a drain that it has seen, it routes to no row that was
//! superseded before the undrain. Last known routes count as routes.

use super::{CheckResult, Checker, Evidence, Promise};
use crate::history::WriteOutcome;
use crate::view::OwnerView;
use crate::{FixedMap, HostIndex};

/// For each observer and owner, the earliest write that can be the last drain or undrain which the observer has seen,
/// and the generation in which it did.
#[derive(Default)]
pub(super) struct WithdrawalChecker(FixedMap<(HostIndex, HostIndex), (Option<usize>, u32)>);

impl Checker for WithdrawalChecker {
    fn get_promise(&self) -> Promise {
        Promise::Withdrawals
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
        let mut routes = view.iter_rows().filter(|(_, row)| row.is_routed || row.is_last_known);
        if (evidence.is_muted(observer, owner) || view.is_drained)
            && let Some((key, _)) = routes.next()
        {
            return Err(format!(
                "n{observer} routes to n{owner}/k{key}, although that owner is muted or drained there"
            ));
        }
        // A lost disk can end a drain without a write.
        if history.has_lost_disk() {
            return Ok(());
        }
        let (seen_write, generation) = self.0.entry((observer, owner)).or_default();
        if std::mem::replace(generation, view.generation) != view.generation {
            *seen_write = None;
        }
        let was_drained = seen_write.is_some_and(|write| history.writes[write].drain == Some(true));
        let routes = Vec::from_iter(routes);
        if if was_drained { !routes.is_empty() } else { view.is_drained } {
            let mut later_writes = seen_write.unwrap_or(0)..history.writes.len();
            *seen_write = later_writes.find(|&write| history.writes[write].drain == Some(!was_drained));
            if seen_write.is_none() {
                return Err(format!("n{observer} has changed the drain state of n{owner} without a write: {view}"));
            }
        }
        let Some(undrain) = *seen_write else { return Ok(()) };
        for write in &history.writes[..undrain] {
            let precedes_undrain = matches!(write.outcome, WriteOutcome::Acknowledged(_))
                && write.end_time < history.writes[undrain].drain_time;
            for &(key, revision) in write.changes.iter().filter(|_| precedes_undrain && !routes.is_empty()) {
                if let Some(row) = view.get_row(key).filter(|row| row.is_routed || row.is_last_known)
                    && row.revision < revision
                {
                    return Err(format!(
                        "n{observer} routes to {row:?} of n{owner}/k{key}, although revision {revision} preceded the undrain"
                    ));
                }
            }
        }
        Ok(())
    }
}
