//! The owner's rows at a start: those of the log, united with those that the previous process has shown.

use super::{Context, LocalWriter};
use crate::config::StartError;
use crate::data::replica::Replica;
use crate::data::snapshot::Epoch;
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
        let (mut epoch, versions) = replay.get_versions();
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
}
