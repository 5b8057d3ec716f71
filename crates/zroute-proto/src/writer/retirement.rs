//! The owner's part of the [retirement](crate::identity::retirement) of writers.

use std::collections::BTreeSet;

use zroute_table::{Standing, State};

use super::{Context, LocalWriter, WriterEvent};
use crate::data::change::{Change, Content};
use crate::data::health::{CheckFailure, Health};
use crate::data::replica::{Entry, Replica};
use crate::data::store::Store;
use crate::identity::control::ControlChange;
use crate::identity::history::History;
use crate::identity::settings::SettingKey;

/// A retirement keeps one in this many writers.
const KEPT_WRITER_DIVISOR: usize = 4;

/// Appends the change that has the effect of `change` with `standing`, and depends on no earlier writer.
fn append_rewrite(output: &mut Vec<u8>, Change { id, content, .. }: Change<'_>, standing: Standing) {
    let Some(content) = content.filter(|_| standing != Standing::Removed) else {
        return Change::new(id, None).encode(output);
    };
    let health = Health::decode(content.health).with_write_dot(None);
    // A new write is of the live boot, so a row that must not be routed or started needs a content that says so.
    let (state, health) = match standing {
        Standing::Current => (content.state, health),
        _ if content.state == State::Running as u8 => {
            (content.state, Health { failure: Some(CheckFailure::Conflict), ..health })
        }
        _ => (State::Stopped as u8, Health { failure: None, is_expired: false, ..health }),
    };
    Change::new(id, Some(Content { state, health: &health.encode(), ..content })).encode(output);
}

/// Returns encoded rewrites of the rows that depend on a writer below `retired_end`. Any conflict may.
fn encode_row_rewrites(replica: &Replica, store: &Store, retired_end: u64) -> Vec<u8> {
    let is_retired = |Entry { dot, change, .. }: &Entry<'_>| {
        replica.history.starts_below(change.get_write_dot(*dot).writer, retired_end)
    };
    let retired_ids = replica.iter_entries(store, |_| true).filter(is_retired).map(|entry| entry.change.id);
    let conflicts = store.iter_rows(replica.index, |_| true).filter(|row| row.standing == Standing::Conflict);
    let conflict_ids = conflicts.map(Change::from).filter(|row| !row.has_conflict_verdict()).map(|row| row.id);
    let mut rewrites = Vec::new();
    for id in BTreeSet::from_iter(retired_ids.chain(conflict_ids)) {
        if let Some((_, change, standing)) = replica.find_shown_entry(store, id) {
            append_rewrite(&mut rewrites, change, standing);
        }
    }
    rewrites
}

/// Appends the same for the drain and the mutes of the owner `own_name`.
fn append_setting_rewrites(output: &mut Vec<u8>, history: &History, own_name: &str, retired_end: u64) {
    let retired = history.iter_settings().filter(|entry| history.starts_below(entry.dot.writer, retired_end));
    let muted_nodes = BTreeSet::from_iter(history.iter_muted_nodes(own_name));
    for key in BTreeSet::from_iter(retired.map(|entry| entry.key)) {
        let is_enabled = match &key {
            SettingKey::Drain => history.is_drained(),
            SettingKey::Mute(node) | SettingKey::BackupMute(node) => muted_nodes.contains(node),
        };
        Change::new(&ControlChange::Setting { key, is_enabled }.format_id(), None).encode(output);
    }
}

impl LocalWriter {
    /// Takes the next step of a retirement, if one is due and the log has all published changes.
    pub(super) fn advance_retirement(&mut self, cx: &mut Context<'_>) {
        let replica = &cx.replicas[cx.env.own_index].replica;
        let (history, writer_count) = (&replica.history, replica.history.get_lineage().count_records());
        if writer_count < cx.env.config.writer_retirement_count
            || !cx.state.is_fresh()
            || !self.unapplied.is_empty()
            || !self.identity.repairs.is_empty()
            || self.log.count_pending_bytes() > 0
            || self.is_checkpoint_pending()
            || self.recovery.is_active()
            || history.has_gap()
            || Self::has_unverified_changes(cx.replicas, cx.env)
        {
            return;
        }
        let mut starts = Vec::from_iter(history.get_lineage().iter_records().map(|record| record.start));
        let retired_end = *starts.select_nth_unstable(writer_count - writer_count.div_ceil(KEPT_WRITER_DIVISOR)).1;
        let mut rewrites = encode_row_rewrites(replica, cx.replicas.get_store(), retired_end);
        append_setting_rewrites(&mut rewrites, history, &cx.env.config.node, retired_end);
        if !rewrites.is_empty() {
            self.identity.repairs = rewrites;
        } else if starts.iter().any(|start| *start < retired_end) {
            let mut removal = history.get_removal().cloned().unwrap_or_default();
            removal.set_retired_end(retired_end);
            cx.replicas.join_removal(cx.env, cx.env.own_index, &removal);
            self.drop_retired_writers(cx);
        }
    }

    /// Drops the retired writers that this node has, also from a backup. No planned change may be unapplied.
    pub(super) fn drop_retired_writers(&mut self, cx: &mut Context<'_>) {
        if !cx.replicas[cx.env.own_index].replica.history.has_retired_writers() {
            return;
        }
        self.cancel_recovery(cx);
        cx.replicas.drop_own_retired_writers(cx.env);
        let writer_count = cx.replicas[cx.env.own_index].replica.history.get_lineage().count_records();
        tracing::info!(writer_count, "retired the earliest writers of this node name");
        self.recovery.merge_count += 1;
        self.end_writer(cx, false);
        self.writer_events.extend([WriterEvent::Merged, WriterEvent::RemovalChanged]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::change::ChangeIter;
    use crate::fixture::create_changes;

    #[test]
    fn rewrite_routes_or_starts_only_a_current_row() {
        let template = create_changes("a");
        let content = template.iter().next().unwrap().content.unwrap();
        for (state, standing, expected) in [
            (State::Running, Standing::Current, Some((State::Running, true))),
            (State::Running, Standing::OtherBoot, Some((State::Running, false))),
            (State::Running, Standing::Conflict, Some((State::Running, false))),
            (State::Suspended, Standing::Current, Some((State::Suspended, false))),
            (State::Suspended, Standing::OtherBoot, Some((State::Stopped, false))),
            (State::Running, Standing::Removed, None),
        ] {
            let mut encoded = Vec::new();
            append_rewrite(&mut encoded, Change::new("a", Some(Content { state: state as u8, ..content })), standing);
            let rewrite = ChangeIter(&encoded).next().unwrap();
            rewrite.validate(0).unwrap();
            let outcome =
                rewrite.content.map(|content| (State::ALL[usize::from(content.state)], rewrite.is_routable()));
            assert_eq!(outcome, expected, "{state:?} with the standing {standing:?}");
        }
    }
}
