//! Repeats a drain of 0.3.0 or earlier as a write. Without a dot, no wait covers it, and any undrain supersedes it.

use std::time::Duration;

use super::plan::Growth;
use super::{Context, LocalWriter};
use crate::data::change::Change;
use crate::data::change_set::ChangeSet;
use crate::identity::control::ControlChange;
use crate::identity::history::History;
use crate::identity::settings::SettingKey;
use crate::timers::Timer;

/// Between two attempts, while the disk fails.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

impl History {
    pub(crate) fn has_only_legacy_drain(&self) -> bool {
        self.is_drained() && self.get_setting_writes(&SettingKey::Drain).is_empty()
    }
}

impl LocalWriter {
    /// No write may be partly planned.
    pub(super) fn repeat_legacy_drain(&mut self, cx: &mut Context<'_>) {
        if !cx.replicas[cx.env.own_index].replica.history.has_only_legacy_drain() {
            return;
        }
        cx.env.timers.schedule(Timer::Owner, cx.env.now + RETRY_INTERVAL);
        // A recovery or a planned write may bring an undrain, which the repetition must not supersede.
        if self.allows_verdicts(cx)
            && self.unapplied.is_empty()
            && !self.log.may_hold_failed_writes
            && self.next_legacy_drain_time <= cx.env.now
        {
            self.next_legacy_drain_time = cx.env.now + RETRY_INTERVAL;
            let id = ControlChange::Setting { key: SettingKey::Drain, is_enabled: true }.format_id();
            let mut changes = ChangeSet::default();
            changes.push(&Change::new(&id, None));
            self.queue_changes(cx, changes, Growth::default(), true, 0);
            cx.env.timers.schedule(Timer::Owner, cx.env.now);
        }
    }
}
