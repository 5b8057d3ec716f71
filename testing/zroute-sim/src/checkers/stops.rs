//! P6: a node that has shown or acknowledged a stop routes to that instance again only after a causally later write,
//! also across its restarts. A delete, any state but `running`, and a reboot of the owner's host all count as stops,
//! and last known routes count as routes. A `running` row likewise ends a concurrent one of its boot.

use super::{CheckResult, Checker, Evidence, PairFilter, Promise};
use crate::history::{Boot, Key, OwnerHistory, WriteRecord};
use crate::view::OwnerView;
use crate::{FixedMap, HostIndex};

#[derive(Clone, Default)]
struct SeenKey {
    /// The revision of the row, and the generation in which it was last seen.
    row: Option<(usize, u32)>,
    /// The revisions that must end all earlier and concurrent routes, each with the generation in which it was last seen.
    revisions: Vec<(usize, u32)>,
}

impl SeenKey {
    fn add_revision(&mut self, history: &OwnerHistory, key: Key, revision: usize, generation: u32) {
        let is_running = |index: usize| history.keys[key].revisions[index].is_running();
        let is_implied = |earlier: usize| {
            earlier == revision
                || (is_running(earlier) || !is_running(revision)) && history.must_precede(key, earlier, revision)
        };
        self.revisions.retain(|&(earlier, _)| !is_implied(earlier));
        self.revisions.push((revision, generation));
    }
}

#[derive(Default)]
struct SeenOwner {
    keys: Vec<SeenKey>,
    /// The latest boot of which a write was seen, and the generation in which it was last seen.
    boot: Option<(Boot, u32)>,
}

#[derive(Default)]
pub(super) struct StopChecker(FixedMap<(HostIndex, HostIndex), SeenOwner>);

/// Whether a node that has seen revision `seen` of `key` may route to revision `routed`.
fn may_route(history: &OwnerHistory, key: Key, seen: usize, routed: usize) -> bool {
    // A running row of another boot blocks no route, so it also ends the effect of each stop that it supersedes.
    let is_running_in_other_boot = |revision: usize| {
        let iter_boots = |revision| history.iter_writes(key, revision).map(|write| write.origin.boot);
        history.keys[key].revisions[revision].is_running()
            && iter_boots(revision).any(|boot| iter_boots(routed).any(|routed_boot| routed_boot != boot))
    };
    let unblocks_route = |revision: usize| {
        (revision == seen || history.may_precede(key, seen, revision))
            && is_running_in_other_boot(revision)
            && !history.must_precede(key, routed, revision)
    };
    seen == routed
        || history.may_precede(key, seen, routed)
        || (0..history.keys[key].revisions.len()).any(unblocks_route)
}

impl Checker for StopChecker {
    fn get_promise(&self) -> Promise {
        Promise::Stops
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
        let is_checked = |key: Key| !history.has_open_collision_on(key);
        let seen = self.0.entry((observer, owner)).or_default();
        seen.keys.resize(history.keys.len(), SeenKey::default());
        // A revert may have abandoned a boot that followed its snapshot.
        let periods = history.collision_periods.iter().chain(&history.restored_periods);
        let is_kept = |boot: &Boot| !periods.clone().any(|period| period.contains(&boot.time));
        seen.boot
            .take_if(|(boot, generation)| !is_kept(boot) || (*generation != view.generation && history.is_forked()));
        for (key, seen_key) in seen.keys.iter_mut().enumerate().filter(|(key, _)| view.is_readable && is_checked(*key))
        {
            // A row that is absent after a restart may be one that the owner's disk lost, and not a deleted one.
            let may_forget =
                |&(index, generation): &(usize, u32)| evidence.may_forget(observer, owner, key, index, generation);
            seen_key.revisions.retain(|revision| !may_forget(revision));
            seen_key.row.take_if(|row| may_forget(row));
            let previous_row = seen_key.row.filter(|&(revision, _)| !history.may_be_hidden(key, revision));
            let delete = || history.find_first_delete(key, previous_row?.0);
            if let Some(revision) = view.get_revision(key).or_else(delete) {
                seen_key.add_revision(history, key, revision, view.generation);
            }
            seen_key.row = view.get_revision(key).map(|revision| (revision, view.generation));
            // The boots of two hosts have no order, and either host can keep the name.
            if let Some((revision, _)) = seen_key.row.filter(|_| !history.has_clone) {
                let first_boot = history.iter_writes(key, revision).next().map(|write| write.origin.boot);
                let boots = first_boot.filter(is_kept).into_iter().chain(seen.boot.map(|(boot, _)| boot));
                seen.boot = boots.max_by_key(|boot| boot.time).map(|boot| (boot, view.generation));
            }
        }
        for (key, row) in view.iter_rows().filter(|(key, row)| (row.is_routed || row.is_last_known) && is_checked(*key))
        {
            if row.is_routed && !view.is_readable {
                return Err(format!("n{observer} routes to n{owner}/k{key} while that owner is masked"));
            }
            for &(revision, _) in &seen.keys[key].revisions {
                let is_running = history.keys[key].revisions[revision].is_running();
                // P2 covers a row that returns after its successor.
                if !(may_route(history, key, revision, row.revision)
                    || is_running && history.must_precede(key, row.revision, revision))
                {
                    let cause = if is_running { "although it conflicts with" } else { "after the stop in" };
                    return Err(format!(
                        "n{observer} routes to {row:?} of n{owner}/k{key} {cause} revision {revision}"
                    ));
                }
            }
            if let Some((boot, _)) = seen.boot.filter(|_| !history.has_clone)
                && history.iter_writes(key, row.revision).all(|write| write.origin.boot.time < boot.time)
            {
                return Err(format!("n{observer} routes to {row:?} of n{owner}/k{key} after seeing {boot:?}"));
            }
        }
        Ok(())
    }

    fn check_acknowledgment(&mut self, evidence: &Evidence, owner: HostIndex, write: usize) -> CheckResult {
        let history = &evidence.owners[owner];
        let host = history.writes[write].origin.host;
        let seen = self.0.entry((host, owner)).or_default();
        seen.keys.resize(history.keys.len(), SeenKey::default());
        // The delete of an absent row takes no version on a host that cannot know of its running copy.
        let is_unaware = host == owner || !history.collision_periods.is_empty();
        let has_copy = history.has_clone && history.has_restore() && is_unaware;
        for &(key, revision) in &history.writes[write].changes {
            let revisions = &history.keys[key].revisions;
            let last_known = history.keys[key].find_last_revision(&history.writes[write].origin.certain_predecessors);
            let has_row = revisions[revision].writes.len() == 1
                && last_known.is_some_and(|last| {
                    last + 1 == revision && history.iter_writes(key, last).all(WriteRecord::is_acknowledged)
                });
            if has_copy && revisions[revision].state.is_none() && !has_row {
                continue;
            }
            seen.keys[key].add_revision(history, key, revision, evidence.get_view(host, owner).generation);
        }
        Ok(())
    }

    fn forget_views(&mut self, is_forgotten: PairFilter<'_>) {
        self.0.retain(|&(observer, owner), _| !is_forgotten(observer, owner));
    }
}
