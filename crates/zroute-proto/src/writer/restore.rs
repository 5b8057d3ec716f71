//! The owner's rows at a start: those of the log, united with those that the previous process has shown.

use super::{Context, LocalWriter};
use crate::config::StartError;
use crate::data::recovery::CurrentBoot;
use crate::data::replica::Replica;
use crate::log::Replay;

impl LocalWriter {
    /// Restores the rows of `replay`. `shown` describes the rows that the table has, if they are valid.
    pub(crate) fn restore_rows(
        &mut self,
        cx: &mut Context<'_>,
        replay: Replay,
        shown: Option<Replica>,
    ) -> Result<(), StartError> {
        if let Some(node) = replay.get_node().filter(|node| *node != cx.env.config.node) {
            return Err(StartError::ForeignLog(node.into()));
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
}
