//! P1: an owner's own table reflects every write that it acknowledged and that its disk still holds.
//!
//! P3 and P8 carry that to the other nodes. A write that the disk lost must be recovered while any running node holds
//! it: P2 forbids that node to drop it, and P8 requires the owner to agree with that node. If their paths are healthy, the
//! owner's first fresh table must already have it. Once shown, it must survive a restart, unless the disk accepted no
//! write from then until the process ended.

use super::{CheckResult, Checker, Evidence, Promise};
use crate::history::{Key, WriteOutcome};
use crate::view::OwnerView;
use crate::{FixedMap, HostIndex, Time};

/// The revisions of one key that its owner has shown, in ascending order, each with the time at which it first did.
type ShownRevisions = Vec<(usize, Time)>;

#[derive(Default)]
pub(super) struct DurabilityChecker {
    /// The revisions that an owner has shown, which includes recovered ones, by owner and number of disk losses.
    shown_revisions: FixedMap<(HostIndex, usize), Vec<ShownRevisions>>,
}

fn check_key(evidence: &Evidence, owner: HostIndex, key: Key, expected: usize) -> CheckResult {
    if evidence.is_revision_visible(owner, owner, key, expected) {
        return Ok(());
    }
    let observed = evidence.get_view(owner, owner).get_revision(key);
    Err(format!("n{owner} saved revision {expected} of k{key}, but shows {observed:?}"))
}

/// Checks that the first table of `owner` has every row and delete of its own that a settled node holds.
fn check_recovery(evidence: &Evidence, owner: HostIndex) -> CheckResult {
    for holder in evidence.iter_settled_peers(owner).filter(|_| evidence.is_fresh(owner)) {
        for (key, row) in evidence.get_view(holder, owner).list_recoverable_rows() {
            if !evidence.is_revision_visible(owner, owner, key, row.revision) {
                return Err(format!("n{owner} is fresh without {row:?} of its k{key}, which n{holder} holds"));
            }
        }
        for (&key, &delete) in &evidence.get_view(holder, owner).deletes {
            if !evidence.is_revision_visible(owner, owner, key, delete) {
                return Err(format!("n{owner} is fresh without delete {delete} of its k{key}, which n{holder} holds"));
            }
        }
    }
    Ok(())
}

impl Checker for DurabilityChecker {
    fn get_promise(&self) -> Promise {
        Promise::Durability
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
        // Before it is ready, an owner shows what its previous process has left in the table.
        if observer != owner || !view.is_readable || !evidence.views[owner].is_ready {
            return Ok(());
        }
        if evidence.views[owner].first_scan_time == evidence.now {
            check_recovery(evidence, owner)?;
        }
        let shown_revisions = self.shown_revisions.entry((owner, history.lost_periods.len())).or_default();
        shown_revisions.resize(history.keys.len(), Vec::new());
        for (key, shown) in shown_revisions.iter_mut().enumerate() {
            let is_unsaved = |(revision, time): &mut (usize, Time)| {
                *revision < history.keys[key].lost_revision_count
                    && history.unwritable_periods.iter().any(|period| period.contains(time))
            };
            while shown.pop_if(is_unsaved).is_some() {}
            let last_shown = shown.last().map(|(revision, _)| *revision);
            if let Some(expected) = history.keys[key].find_durable_revision().max(last_shown) {
                check_key(evidence, owner, key, expected)?;
            }
            let revision = view.get_revision(key).filter(|&revision| Some(revision) > last_shown);
            shown.extend(revision.map(|revision| (revision, evidence.now)));
        }
        Ok(())
    }

    fn check_acknowledgment(&mut self, evidence: &Evidence, owner: HostIndex, write: usize) -> CheckResult {
        let history = &evidence.owners[owner];
        let WriteOutcome::Acknowledged(version) = history.writes[write].outcome else { return Ok(()) };
        let highest = history.writes[write].min_version;
        if version < highest {
            return Err(format!("n{owner} acknowledged version {version} after version {highest}"));
        }
        let view = evidence.get_view(owner, owner);
        // `check_view` also requires the write in the table, once that has had space for it.
        if let Some(revisions) = &view.overflow_revisions
            && !view.is_readable
            && !view.is_routable
        {
            for &(key, expected) in &history.writes[write].changes {
                let observed = revisions.iter().find(|(row_key, _)| *row_key == key).map(|(_, revision)| *revision);
                if !history.is_revision_reflected(key, observed, expected) {
                    return Err(format!(
                        "n{owner} saved revision {expected} of k{key}, but its overflow has {observed:?}"
                    ));
                }
            }
            return Ok(());
        }
        history.writes[write].changes.iter().try_for_each(|&(key, revision)| check_key(evidence, owner, key, revision))
    }
}
