//! A fresh table that calls itself complete lacks no instance of a server that it considers alive. A node that hears
//! no peer does not conclude that a server is dead.

use std::time::Duration;

use super::{CheckResult, Checker, Evidence, Promise};
use crate::HostIndex;
use crate::view::{ObservedRow, OwnerView};

/// A node that has had no path to any running peer for this long knows that it hears none.
const ISOLATION_TIME: Duration = Duration::from_secs(5);
/// The limit of P3 for one write.
const MAX_TRANSIT_TIME: Duration = Duration::from_secs(2);
/// A restored host notices the loss of its links within this time.
const RECONNECTION_TIME: Duration = Duration::from_millis(1500);

pub(super) struct AnswerChecker;

/// Whether `owner` has returned to an earlier boot so recently that no packet may have shown that yet.
fn is_boot_in_transit(evidence: &Evidence, owner: HostIndex) -> bool {
    let time = evidence.owners[owner].boot_restore_time;
    time.is_some_and(|time| evidence.now < time + RECONNECTION_TIME + MAX_TRANSIT_TIME)
}

impl Checker for AnswerChecker {
    fn get_promise(&self) -> Promise {
        Promise::Answers
    }

    fn check_view(
        &mut self,
        evidence: &Evidence,
        observer: HostIndex,
        owner: HostIndex,
        previous: &OwnerView,
    ) -> CheckResult {
        let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
        if !evidence.is_fresh(observer) || evidence.views[observer].is_incomplete || view.is_routable {
            return Ok(());
        }
        let is_running = |(key, row): (usize, ObservedRow)| {
            let is_of_current_boot = |host| {
                // The write that repeats a row after a reboot may be in transit, unless the observer shows its version.
                let has_arrived =
                    evidence.get_view(host, owner).get_row(key).is_none_or(|own| own.version <= row.version);
                let time = if has_arrived { evidence.now } else { evidence.now - MAX_TRANSIT_TIME };
                evidence.is_of_current_boot(host, key, row.revision, time)
            };
            history.keys[key].revisions[row.revision].is_running()
                && !row.is_in_conflict
                && evidence.find_host(owner).is_some_and(is_of_current_boot)
        };
        if evidence.may_be_muted(observer, owner) {
            return Ok(());
        }
        if view.is_alive && !view.is_drained && !is_boot_in_transit(evidence, owner) && view.iter_rows().any(is_running)
        {
            return Err(format!("n{observer} has a complete table without the live n{owner}: {view}"));
        }
        let last_contact = (0..evidence.views.len())
            .filter(|&peer| peer != observer)
            .map(|peer| evidence.health.get_death_time(observer, peer))
            .max()
            .unwrap_or_default();
        let has_died = previous.is_alive && view.is_known && !view.is_alive;
        // A peer's echo of a packet from before the cut arrives one round trip later.
        let added_round_trip = 2 * evidence.health.find_longest_delay(last_contact.min(evidence.now));
        if has_died
            && evidence.health.hosts[observer].measure_own_time(last_contact, evidence.now)
                > ISOLATION_TIME + added_round_trip
        {
            return Err(format!("n{observer} hears no peer, and has a complete table without n{owner}"));
        }
        Ok(())
    }
}
