//! Rows that are alone in their app, so that a lookup of the app shows what a node believes about one instance.

use serde::{Deserialize, Serialize};

use crate::faults::Scenario;
use crate::plan::Plan;
use crate::rows::LIVENESS_APP;

/// The lease of a [`Probe::Leased`] row, which is renewed every second.
pub(crate) const LEASE_SECONDS: u32 = 5;
/// One owner in this many has the rows with a check and a lease.
const HEALTH_OWNER_PERIOD: u16 = 4;
const PREFIX: &str = "probe-";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Probe {
    /// Always running.
    Plain,
    /// Has an HTTP check, which fails during an instance failure.
    Checked,
    /// Has a lease, which is not renewed during an instance failure.
    Leased,
}

impl Probe {
    /// Returns the row's app, which is also its ID.
    pub(crate) fn format_app(self, owner: u16) -> String {
        format!("{PREFIX}{self:?}-{owner}").to_lowercase()
    }
}

/// The kinds of answer to a lookup of a probe's app.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Answer {
    FreshRoute,
    FreshEmpty,
    Stale,
}

/// Returns whether `name` is the app or ID of a probe or a liveness row. Their content encodes no write.
pub(crate) fn is_probe_name(name: &str) -> bool {
    name == LIVENESS_APP || name.starts_with(PREFIX)
}

pub(crate) fn has_health_probes(plan: &Plan, owner: u16) -> bool {
    plan.settings.scenarios.contains(&Scenario::Health) && owner % HEALTH_OWNER_PERIOD == 1
}

/// Returns every probe of the fleet with its owner.
pub(crate) fn list_probes(plan: &Plan) -> Vec<(Probe, u16)> {
    let list_owned = |probe| (0..plan.settings.nodes).map(move |owner| (probe, owner));
    let probes = [Probe::Plain, Probe::Checked, Probe::Leased].into_iter().flat_map(list_owned);
    probes.filter(|&(probe, owner)| probe == Probe::Plain || has_health_probes(plan, owner)).collect()
}
