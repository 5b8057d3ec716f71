//! A node routes to no owner that is muted on it. After a drain that it has seen, it routes again only after a causally
//! later undrain, and to no row that was superseded before that. Last known routes count as routes.

use super::{CheckResult, Checker, Evidence, PairFilter, Promise};
use crate::history::{OwnerHistory, Setting, WriteKind};
use crate::view::OwnerView;
use crate::{FixedMap, HostIndex};

/// The last drain or undrain that a node has seen of one owner.
struct SeenDrain {
    is_drained: bool,
    /// The writes that it may be.
    writes: Vec<usize>,
    generation: u32,
}

#[derive(Default)]
pub(super) struct WithdrawalChecker(FixedMap<(HostIndex, HostIndex), SeenDrain>);

/// Returns the drains or undrains that can change the state `seen` to `is_drained`. A drain beats a concurrent undrain.
fn list_causes(history: &OwnerHistory, seen: Option<&SeenDrain>, is_drained: bool) -> Vec<usize> {
    let may_override = |write: usize, earlier: usize| {
        if is_drained { !history.must_write_precede(write, earlier) } else { history.may_write_precede(earlier, write) }
    };
    let is_cause =
        |&write: &usize| seen.is_none_or(|seen| seen.writes.iter().any(|&earlier| may_override(write, earlier)));
    history.iter_setting_writes(Setting::Drain, is_drained).filter(is_cause).collect()
}

fn check_mute(evidence: &Evidence, observer: HostIndex, owner: HostIndex) -> CheckResult {
    let view = evidence.get_view(observer, owner);
    if evidence.find_setting(observer, Setting::Mute(owner), evidence.now) == Some(true)
        && view.iter_rows().any(|(_, row)| row.is_routed || row.is_last_known)
    {
        return Err(format!("n{observer} routes to n{owner}, although that is muted there: {view}"));
    }
    Ok(())
}

impl Checker for WithdrawalChecker {
    fn get_promise(&self) -> Promise {
        Promise::Withdrawals
    }

    fn check_view(&mut self, evidence: &Evidence, observer: HostIndex, owner: HostIndex, _: &OwnerView) -> CheckResult {
        let (history, view) = (&evidence.owners[owner], evidence.get_view(observer, owner));
        let routes = Vec::from_iter(view.iter_rows().filter(|(_, row)| row.is_routed || row.is_last_known));
        check_mute(evidence, observer, owner)?;
        if view.is_drained && !routes.is_empty() {
            return Err(format!("n{observer} routes to n{owner}, although that is drained there: {view}"));
        }
        // A removal hides the drain from a new data directory.
        let may_end_without_write =
            history.has_open_collision() || history.has_new_directory && history.removal_time.is_some();
        let pair = (observer, owner);
        if may_end_without_write || self.0.get(&pair).is_some_and(|seen| seen.generation != view.generation) {
            self.0.remove(&pair);
        }
        let was_drained = self.0.get(&pair).is_some_and(|seen| seen.is_drained);
        if if was_drained { !routes.is_empty() } else { view.is_drained } {
            let writes = list_causes(history, self.0.get(&pair), !was_drained);
            if writes.is_empty() {
                return Err(format!(
                    "n{observer} has changed the drain state of n{owner} without a later write: {view}"
                ));
            }
            self.0.insert(pair, SeenDrain { is_drained: !was_drained, writes, generation: view.generation });
        }
        let Some(SeenDrain { writes: undrains, .. }) = self.0.get(&pair).filter(|_| !routes.is_empty()) else {
            return Ok(());
        };
        for (write, record) in history.writes.iter().enumerate().filter(|(_, record)| record.is_acknowledged()) {
            let precedes = |&undrain: &usize| {
                let origin = &history.writes[undrain].origin;
                record.end_time < origin.time
                    && (record.origin.host, record.origin.history_start) == (origin.host, origin.history_start)
                    && history.must_write_precede(write, undrain)
            };
            for &(key, revision) in record.changes.iter().filter(|_| undrains.iter().all(precedes)) {
                if let Some(row) = view.get_row(key).filter(|row| row.is_routed || row.is_last_known)
                    && history.must_precede(key, row.revision, revision)
                {
                    return Err(format!(
                        "n{observer} routes to {row:?} of n{owner}/k{key}, although revision {revision} preceded the undrain"
                    ));
                }
            }
        }
        Ok(())
    }

    fn check_acknowledgment(&mut self, evidence: &Evidence, owner: HostIndex, write: usize) -> CheckResult {
        let record = &evidence.owners[owner].writes[write];
        let view = evidence.get_view(record.origin.host, owner);
        if record.kind == WriteKind::Setting(Setting::Drain, true) && view.is_drained {
            let seen = SeenDrain { is_drained: true, writes: vec![write], generation: view.generation };
            self.0.insert((record.origin.host, owner), seen);
        }
        Ok(())
    }

    fn check_periodically(&mut self, evidence: &Evidence) -> CheckResult {
        let hosts = 0..evidence.views.len();
        hosts.clone().try_for_each(|observer| hosts.clone().try_for_each(|owner| check_mute(evidence, observer, owner)))
    }

    fn forget_views(&mut self, is_forgotten: PairFilter<'_>) {
        self.0.retain(|&(observer, owner), _| !is_forgotten(observer, owner));
    }
}
