//! P1: an owner's own table reflects every write that it acknowledged and that its disk still holds.
//!
//! P3 and P8 carry that to the other nodes. A write that the disk lost must be recovered while any running node holds
//! it: P2 forbids that node to drop it, and P8 requires the owner to agree with that node. If their paths are healthy, the
//! owner's first fresh table must already have it. Once shown, it must survive a restart, unless the disk accepted no
//! write from then until the process ended.

use super::{CheckResult, Checker, Evidence, PairFilter, Promise};
use crate::health::ProcessState;
use crate::history::{Key, WriteOutcome, WriteRecord};
use crate::view::OwnerView;
use crate::{FixedMap, HostIndex, Time};

/// The revisions of one key that a host of its owner has shown, in ascending order, each with the time at which it first did.
type ShownRevisions = Vec<(usize, Time)>;

#[derive(Default)]
pub(super) struct DurabilityChecker {
    /// The own revisions that a host has shown, which includes recovered ones, by host, owner and start of its history.
    shown_revisions: FixedMap<(HostIndex, HostIndex, Time), Vec<ShownRevisions>>,
}

fn check_key(evidence: &Evidence, host: HostIndex, key: Key, expected: usize) -> CheckResult {
    let owner = evidence.get_owner(host);
    // The repair of a collision can choose the content of either history. The checker of conflicts covers that.
    if evidence.is_revision_visible(host, owner, key, expected)
        || evidence.owners[owner].may_have_collided(key, expected)
    {
        return Ok(());
    }
    let observed = evidence.get_view(host, owner).get_revision(key);
    Err(format!("n{host} saved revision {expected} of k{key}, but shows {observed:?}"))
}

/// Checks that the first table of `host` has every row and delete of its name that a settled node holds.
fn check_recovery(evidence: &Evidence, host: HostIndex) -> CheckResult {
    let owner = evidence.get_owner(host);
    let is_recovered = |key: Key, revision: usize| {
        // A namesake that still runs can write after any recovery.
        let is_of_namesake = |write: &WriteRecord| {
            write.origin.host != host && evidence.health.hosts[write.origin.host].state != ProcessState::Stopped
        };
        evidence.is_revision_visible(host, owner, key, revision)
            || evidence.owners[owner].has_open_collision_on(key)
            || evidence.owners[owner].may_be_hidden(key, revision)
            || evidence.owners[owner].iter_writes(key, revision).all(is_of_namesake)
    };
    for holder in evidence.iter_settled_peers(host).filter(|_| evidence.is_fresh(host)) {
        for (key, row) in evidence.get_view(holder, owner).list_recoverable_rows() {
            if !is_recovered(key, row.revision) {
                return Err(format!("n{host} is fresh without {row:?} of its k{key}, which n{holder} holds"));
            }
        }
        for (&key, &delete) in &evidence.get_view(holder, owner).deletes {
            if !is_recovered(key, delete) {
                return Err(format!("n{host} is fresh without delete {delete} of its k{key}, which n{holder} holds"));
            }
        }
    }
    Ok(())
}

/// Checks that the fleet has the writes of `host`, if that has exited for a duplicate name, and one of the hosts that it
/// could reach then has kept its table.
fn check_departure(evidence: &Evidence, host: HostIndex) -> CheckResult {
    let (owner, health) = (evidence.get_owner(host), &evidence.health);
    let (history, knowledge) = (&evidence.owners[owner], &evidence.knowledge.hosts[host]);
    let Some(time) = health.hosts[host].departure_time.filter(|&time| health.hosts[host].stop_time == time) else {
        return Ok(());
    };
    let peers = (0..evidence.views.len()).filter(|&peer| peer != host);
    let has_lost_table = |&peer: &HostIndex| evidence.owners[evidence.get_owner(peer)].table_loss_time > time;
    if health.hosts[host].state != ProcessState::Stopped
        || peers.clone().any(|peer| !evidence.is_fresh(peer))
        || health.hosts[host].departure_peers.iter().all(has_lost_table)
        || !history.collision_periods.is_empty()
        || history.removal_time.is_some()
        || history.last_purge_time > Time::ZERO
    {
        return Ok(());
    }
    for (key, key_history) in history.keys.iter().enumerate() {
        let is_held = |revision| peers.clone().any(|peer| evidence.is_revision_visible(peer, owner, key, revision));
        if let Some(revision) =
            key_history.find_last_revision(&knowledge.disk.saved_writes).filter(|&revision| !is_held(revision))
        {
            return Err(format!("host {host} has exited, and no node has its revision {revision} of n{owner}/k{key}"));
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
        if evidence.get_owner(observer) != owner || !view.is_readable || !evidence.views[observer].is_ready {
            return Ok(());
        }
        if evidence.views[observer].first_scan_time == evidence.now {
            check_recovery(evidence, observer)?;
        }
        let knowledge = &evidence.knowledge.hosts[observer];
        let shown_revisions = self.shown_revisions.entry((observer, owner, knowledge.history_start)).or_default();
        shown_revisions.resize(history.keys.len(), Vec::new());
        for (key, shown) in
            shown_revisions.iter_mut().enumerate().filter(|(key, _)| !history.has_open_collision_on(*key))
        {
            let is_unsaved = |(revision, time): &mut (usize, Time)| {
                history.may_be_lost(key, *revision)
                    && history.unwritable_periods.iter().any(|period| period.contains(time))
            };
            while shown.pop_if(is_unsaved).is_some() {}
            let last_shown = shown.last().map(|(revision, _)| *revision);
            let last_saved = history.keys[key].find_last_revision(&knowledge.disk.saved_writes);
            // A removal that arrives late hides the rows which a new data directory has recovered.
            let last_kept = last_shown.filter(|&revision| !history.may_be_hidden(key, revision));
            for expected in last_saved.into_iter().chain(last_kept) {
                check_key(evidence, observer, key, expected)?;
            }
            let revision = view.get_revision(key).filter(|&revision| Some(revision) > last_shown);
            shown.extend(revision.map(|revision| (revision, evidence.now)));
        }
        Ok(())
    }

    fn check_acknowledgment(&mut self, evidence: &Evidence, owner: HostIndex, write: usize) -> CheckResult {
        let history = &evidence.owners[owner];
        let WriteOutcome::Acknowledged(version) = history.writes[write].outcome else { return Ok(()) };
        let (host, highest) = (history.writes[write].origin.host, history.writes[write].origin.min_version);
        if version < highest {
            return Err(format!("n{owner} acknowledged version {version} after version {highest}"));
        }
        let view = evidence.get_view(host, owner);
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
        history.writes[write].changes.iter().try_for_each(|&(key, revision)| check_key(evidence, host, key, revision))
    }

    fn check_convergence(&mut self, evidence: &Evidence) -> CheckResult {
        (0..evidence.views.len()).try_for_each(|host| check_departure(evidence, host))
    }

    fn forget_views(&mut self, is_forgotten: PairFilter<'_>) {
        self.shown_revisions.retain(|&(host, owner, _), _| !is_forgotten(host, owner));
    }
}
