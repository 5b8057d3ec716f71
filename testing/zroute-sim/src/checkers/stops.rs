//! P6: a node never routes to an instance at a revision older than a stop that it has seen, also across its restarts.
//! A delete, any state but `running`, and a reboot of the owner's host all count as stops, and last known routes
//! count as routes.

use zroute_table::State;

use super::{CheckResult, Checker, Evidence, Promise};
use crate::view::OwnerView;
use crate::{FixedMap, HostIndex};

#[derive(Clone, Copy, Default)]
struct SeenKey {
    /// The revision of the row, and the generation in which it was last seen.
    row: Option<(usize, u32)>,
    /// The revision of the last stop, and the generation in which it was last seen.
    stop: Option<(usize, u32)>,
}

#[derive(Default)]
struct SeenOwner {
    keys: Vec<SeenKey>,
    /// The latest boot of which a write was seen, and the generation in which it was last seen.
    boot: (u32, u32),
}

#[derive(Default)]
pub(super) struct StopChecker(FixedMap<(HostIndex, HostIndex), SeenOwner>);

impl Checker for StopChecker {
    fn get_promise(&self) -> Promise {
        Promise::Stops
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
        let seen = self.0.entry((observer, owner)).or_default();
        seen.keys.resize(history.keys.len(), SeenKey::default());
        if seen.boot.1 != view.generation && history.has_lost_disk() {
            seen.boot.0 = 0;
        }
        for (key, seen_key) in seen.keys.iter_mut().enumerate().filter(|_| view.is_readable) {
            // A row that is absent after a restart may be one that the owner's disk lost, and not a deleted one.
            for seen_revision in [&mut seen_key.stop, &mut seen_key.row] {
                seen_revision
                    .take_if(|&mut (index, generation)| evidence.may_forget(observer, owner, key, index, generation));
            }
            let stop = match view.get_revision(key) {
                Some(index) => {
                    let revision = &history.keys[key].revisions[index];
                    seen.boot = (seen.boot.0.max(revision.first_boot), view.generation);
                    Some(index).filter(|_| revision.state != Some(State::Running))
                }
                None => seen_key.row.and_then(|(revision, _)| history.keys[key].find_delete(revision)),
            };
            seen_key.stop = seen_key.stop.max(stop.map(|stop| (stop, view.generation)));
            seen_key.row = view.get_revision(key).map(|revision| (revision, view.generation));
        }
        for (key, row) in view.iter_rows().filter(|(_, row)| row.is_routed || row.is_last_known) {
            if row.is_routed && !view.is_readable {
                return Err(format!("n{observer} routes to n{owner}/k{key} while that owner is masked"));
            }
            if let Some((stop, _)) = seen.keys[key].stop.filter(|&(stop, _)| row.revision <= stop) {
                return Err(format!(
                    "n{observer} routes to {row:?} of n{owner}/k{key} after the stop in revision {stop}"
                ));
            }
            if history.keys[key].revisions[row.revision].last_boot < seen.boot.0 {
                return Err(format!(
                    "n{observer} routes to {row:?} of n{owner}/k{key} after seeing boot {}",
                    seen.boot.0
                ));
            }
        }
        Ok(())
    }
}
