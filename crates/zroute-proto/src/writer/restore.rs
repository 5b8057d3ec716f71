//! The owner's rows at a start: those of the log, united with those that the previous process has shown.

use super::{Context, LocalWriter};
use crate::config::StartError;
use crate::data::replica::Replica;
use crate::data::snapshot::Epoch;
use crate::data::version_set::{Coverage, VersionSet};
use crate::log::Replay;

impl LocalWriter {
    /// Restores the rows of `replay`. `shown` describes the rows that the table has, if they are valid.
    pub(crate) fn restore_rows(
        &mut self,
        cx: &mut Context<'_>,
        mut replay: Replay,
        shown: Option<Replica>,
    ) -> Result<(), StartError> {
        if let Some(node) = replay.get_node().filter(|node| *node != cx.env.config.node) {
            return Err(StartError::ForeignLog(node.into()));
        }
        self.last_logged_versions = std::mem::take(&mut replay.last_write_versions);
        let supersedes_log = |shown: &Replica| {
            let get_held = || shown.collect_held_versions(cx.replicas.get_store());
            self.is_log_superseded(&replay.get_versions().1, &shown.get_coverage(), get_held)
        };
        if shown.as_ref().is_some_and(supersedes_log) {
            replay = Replay::default();
        }
        let (mut epoch, versions) = replay.get_versions();
        if shown.as_ref().is_none_or(|shown| shown.epoch.start < epoch.start) {
            // The table does not tell who has assigned the log's versions.
            cx.replicas.set_first_local_version(None);
        }
        let mut min_routable_version = self.epochs.exclude_earlier_boot(epoch, &versions);
        if let Some(shown) = &shown {
            min_routable_version = self.epochs.exclude_earlier_boot(shown.epoch, &shown.versions);
            epoch = std::cmp::max_by_key(shown.epoch, epoch, |epoch| epoch.start);
        }
        let shown = shown.filter(|shown| !versions.is_superset(&shown.versions));
        if shown.is_some() {
            self.epochs.is_disk_behind = true;
            cx.env.counters.recovered_snapshots += 1;
            tracing::warn!("recovered changes that the log lacked from the previous table");
        }
        (self.tombstone_floor, self.recovery.winners) =
            cx.replicas.replay_log(cx.env, replay, shown, Epoch { min_routable_version, ..epoch })?;
        self.finish_recovery(cx);
        Ok(())
    }

    /// Returns whether the history `later` must replace the log, which has `versions`, instead of being united with it.
    ///
    /// It must if it has opened an epoch with all of the log but the last write, and may have deleted rows since. A
    /// union would drop the rows that this write adds, and keep its other changes. `get_held` returns the versions of
    /// the entries of `later`, as far as they are known.
    fn is_log_superseded(&self, versions: &VersionSet, later: &Coverage, get_held: impl Fn() -> VersionSet) -> bool {
        let skipped_versions = versions.difference(&later.versions);
        (1..=later.epoch).contains(&skipped_versions.get_end())
            && self.last_logged_versions.is_superset(&skipped_versions)
            && !get_held().is_superset(&later.versions.difference(versions))
    }

    /// Forgets the log's rows if no lookup has seen them and `later` supersedes them. All entries of `later` must follow.
    pub(super) fn discard_superseded_log(&mut self, cx: &mut Context<'_>, later: &Coverage, held: &VersionSet) {
        let member = &cx.replicas[cx.env.own_index];
        if !member.is_monotonic && self.is_log_superseded(&member.replica.versions, later, || held.clone()) {
            cx.replicas.discard_own_rows(cx.env);
            self.recovery.discarded_floor = std::mem::take(&mut self.tombstone_floor);
        }
    }
}
