//! The owner's rows at a start: those of the log, united with those that the previous process has shown.

use super::{Context, LocalWriter};
use crate::config::StartError;
use crate::data::recovery::CurrentBoot;
use crate::data::replica::Replica;
use crate::data::snapshot::Snapshot;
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
            let versions = replay.get_versions().1;
            let find_doubt_end = || shown.find_doubt_end(cx.replicas.get_store(), &versions);
            self.is_log_superseded(&versions, &shown.get_coverage(), find_doubt_end)
        };
        if shown.as_ref().is_some_and(supersedes_log) {
            replay = Replay::default();
        }
        let (epoch, versions) = replay.get_versions();
        if shown.as_ref().is_none_or(|shown| shown.epoch.start < epoch.start) {
            // The table does not tell who has assigned the log's versions.
            cx.replicas.set_first_local_version(None);
        }
        let shown_history = shown.as_ref().map(|shown| (shown.epoch, &shown.versions));
        let boot = CurrentBoot::new(self.epochs.boot_id, shown_history.into_iter().chain([(epoch, &versions)]));
        let epoch = boot.create_epoch(epoch.start.max(shown.as_ref().map_or(0, |shown| shown.epoch.start)));
        let shown = shown.filter(|shown| !versions.is_superset(&shown.versions));
        if shown.is_some() {
            self.epochs.is_disk_behind = true;
            cx.env.counters.recovered_snapshots += 1;
            tracing::warn!("recovered changes that the log lacked from the previous table");
        }
        (self.tombstone_floor, self.recovery.winners) = cx.replicas.replay_log(cx.env, replay, shown, epoch)?;
        self.finish_recovery(cx, &boot);
        Ok(())
    }

    /// Returns whether the history `later` must replace the log, which has `versions`, instead of being united with it.
    ///
    /// It must if it has opened an epoch with all of the log but the last write, and may have deleted rows since. A
    /// union would drop the rows that this write adds, and keep its other changes.
    fn is_log_superseded(&self, versions: &VersionSet, later: &Coverage, find_doubt_end: impl Fn() -> u64) -> bool {
        let skipped_versions = versions.difference(&later.versions);
        (1..=later.epoch).contains(&skipped_versions.get_end())
            && self.last_logged_versions.is_superset(&skipped_versions)
            && find_doubt_end() > skipped_versions.get_end()
    }

    /// Forgets the log's rows if no lookup has seen them and the history of `later`, which is a page or a last reply,
    /// supersedes them. All entries of that history must follow.
    pub(super) fn discard_superseded_log(&mut self, cx: &mut Context<'_>, later: &Snapshot) {
        let member = &cx.replicas[cx.env.own_index];
        let versions = &member.replica.versions;
        if !member.is_monotonic
            && self.is_log_superseded(versions, &later.get_coverage(), || later.find_doubt_end(versions))
        {
            cx.replicas.discard_own_rows(cx.env);
            self.recovery.discarded_floor = std::mem::take(&mut self.tombstone_floor);
        }
    }
}
