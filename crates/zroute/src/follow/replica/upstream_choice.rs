//! Which upstreams a replica accepts, and when it prefers another one.

use std::time::Duration;

use anyhow::ensure;
use zroute_table::STALE_TIMEOUT;

use super::{Fetch, MASK_TIMEOUT, Replica};
use crate::follow::fleet::has_any_fingerprint;
use crate::follow::wire::{Head, Hello, validate_name};

/// The bounds of the time that a new connection gets for its first fetches, behind which its pongs wait.
pub(super) const MIN_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(120);

impl Replica {
    /// Fails if the upstream is of another fleet. All writers can leave, and all keys be rotated, so either is evidence.
    pub(in crate::follow) fn check_hello(&self, hello: &Hello) -> anyhow::Result<()> {
        hello.heads.iter().try_for_each(Head::validate)?;
        validate_name(&hello.cluster)?;
        let cluster = &self.cluster;
        ensure!(hello.cluster == *cluster, "it is in the cluster {:?}, expected {cluster:?}", hello.cluster);
        let shares_writer =
            |head: &Head| self.owners.get(&head.get_id()).is_some_and(|owner| owner.rows.shares_writer_with(head));
        ensure!(
            hello
                .extension
                .as_ref()
                .is_some_and(|extension| has_any_fingerprint(&self.table, &extension.key_fingerprints))
                || hello.heads.iter().any(shares_writer)
                || !self.owners.values().any(|owner| owner.rows.has_versions()),
            "it shares no history and no cluster key with this table; to follow another fleet, stop the follower and \
             delete its table"
        );
        Ok(())
    }

    /// Returns the owners that are masked because the upstream is behind this table.
    pub(in crate::follow) fn iter_lagging_owners(&self, now: Duration) -> impl Iterator<Item = &Head> {
        let masked = self.pending.iter().filter(move |(id, pending)| {
            pending.valid_time + MASK_TIMEOUT <= now && self.owners[id].space_error.is_none()
        });
        masked.filter_map(|(_, pending)| match &pending.fetch {
            Fetch::Waiting { head, .. } if pending.may_lack_routes() => Some(head),
            _ => None,
        })
    }

    /// Returns whether the connection delivers its pongs too late to keep the table fresh.
    pub(super) fn is_upstream_slow(&self, now: Duration) -> bool {
        // A change of upstream repeats the fetches, so each attempt gets as long as all earlier ones.
        let is_catching_up = self.hello_time.checked_sub(self.caught_up_time).is_some_and(|stale_duration| {
            now < self.hello_time + stale_duration.clamp(MIN_CATCH_UP_TIMEOUT, MAX_CATCH_UP_TIMEOUT)
        });
        !is_catching_up && self.fresh_time + STALE_TIMEOUT <= now
    }

    /// Returns how many healthy owners another upstream must exceed to replace this one, or `None` if this one is adequate.
    pub(in crate::follow) fn get_replacement_threshold(&self, now: Duration) -> Option<usize> {
        let lagging_count = self.iter_lagging_owners(now).filter(|head| head.flags.is_healthy()).count();
        let healthy_count = self.owners.values().filter(|owner| owner.flags.is_healthy()).count();
        let (healthy_count, half_count) = (healthy_count.saturating_sub(lagging_count), self.owners.len() / 2);
        if self.is_upstream_slow(now) {
            return Some(healthy_count.min(half_count));
        }
        (lagging_count > 0 || healthy_count <= half_count).then_some(healthy_count)
    }
}
