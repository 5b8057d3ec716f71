//! Moves the local entries above an earlier history that a wrong clock has given higher versions.
//!
//! With correct clocks nothing moves, and the times of the writes order them. In particular a process that has replaced
//! this one on another host has no earlier history.

use std::ops::Range;
use std::time::Duration;

use super::{Context, LocalWriter};
use crate::data::change::{Change, Content};
use crate::data::change_set::ChangeSet;
use crate::data::delete_bounds::{format_marker_id, parse_marker_id};
use crate::data::health::Health;
use crate::data::snapshot::Snapshot;
use crate::data::stamp::CLOCK_TOLERANCE_MS;
use crate::data::version_set::Coverage;
use crate::limits::MAX_ATOMIC_CHANGES;

/// Returns whether `version`, as a Unix time in microseconds, lies between the table's creation and now.
///
/// The table's age comes from the monotonic clock, so a correction of the wall clock also corrects the time of creation.
pub(super) fn is_within_table_lifetime(cx: &Context<'_>, version: u64) -> bool {
    let (now_us, age_us) = (cx.env.get_unix_time_us(), cx.replicas.get_table_age(cx.env.now).as_micros() as u64);
    // Another host may have opened an epoch a moment ago, by a clock that is slightly ahead.
    (now_us.saturating_sub(age_us)..=now_us.saturating_add(1000 * CLOCK_TOLERANCE_MS)).contains(&version)
}

/// A row counts as written anew if the client's write, and not only a verdict on it, has `min_version` or a later one.
/// It then loses its time, so that its new version orders it.
fn push_restated_change(changes: &mut ChangeSet, change: &Change<'_>, min_version: u64) {
    let Some(content) = change.content else { return changes.push(&Change::new(change.id, None)) };
    let mut health = Health::decode(content.health);
    health.write_version.take_if(|version| *version >= min_version);
    let write_time_ms = if health.write_version.is_some() { change.write_time_ms } else { 0 };
    changes.push(&Change {
        id: change.id,
        content: Some(Content { health: &health.encode(), ..content }),
        write_time_ms,
    });
}

impl LocalWriter {
    /// Returns the first local version, if `held` reaches it although its history is from before the table's creation.
    pub(super) fn find_outranked_version(&self, cx: &Context<'_>, held: &Coverage) -> Option<u64> {
        let (own, first_version) = (self.get_committed_coverage(cx), cx.replicas.get_first_local_version()?);
        let local_versions = own.versions.difference(&(0..first_version).into());
        let continues_local_versions =
            held.epoch == own.epoch || local_versions.contains(held.epoch) || local_versions.intersects(&held.versions);
        let is_reached =
            held.epoch > first_version || held.versions.difference(&own.versions).get_end() > first_version;
        (is_reached && !continues_local_versions && !is_within_table_lifetime(cx, held.epoch)).then_some(first_version)
    }

    /// Returns the range from the first local version to a bound on the versions and write times of `snapshot`, if those reach
    /// it although a peer has held all of them for `age`, and so since before the table's creation.
    ///
    /// Both ages come from monotonic clocks, so this finds a wall clock that was wrong by any amount.
    pub(super) fn find_misdated_range(
        &self,
        cx: &Context<'_>,
        snapshot: &Snapshot,
        age: Duration,
    ) -> Option<Range<u64>> {
        let first_version = cx.replicas.get_first_local_version()?;
        if age <= cx.replicas.get_table_age(cx.env.now) {
            return None;
        }
        let own = self.get_committed_coverage(cx);
        let entries = self.recovery.transfer.iter_held_entries(snapshot).chain(snapshot.iter_entries());
        let lost_entries = entries.filter(|(version, _)| !own.versions.contains(*version));
        let bounds = [snapshot.delete_bounds.delete_end, snapshot.delete_bounds.replacement_end];
        let lost_bounds = bounds.into_iter().filter(|bound| !own.versions.contains(bound.version.saturating_sub(1)));
        let times_ms =
            lost_entries.map(|(_, change)| change.write_time_ms).chain(lost_bounds.map(|bound| bound.write_time_ms));
        // A time in the future orders no write.
        let last_time_ms = times_ms.filter(|time_ms| *time_ms <= cx.env.get_unix_time_ms() + CLOCK_TOLERANCE_MS).max();
        let end = snapshot.versions.difference(&own.versions).get_end().max(1000 * last_time_ms.unwrap_or(0));
        // No plausible time of a later write then lies below those of `snapshot`.
        (end > first_version).then_some(first_version..end + 1000 * CLOCK_TOLERANCE_MS)
    }

    /// Gives the entries from `min_version` on the versions from `first_version` on, and returns the end of those.
    ///
    /// They are part of the state with which the next epoch opens. Their content is durable, so nothing waits for the disk.
    pub(super) fn restate_rows(&mut self, cx: &mut Context<'_>, min_version: u64, first_version: u64) -> u64 {
        // The versions that are about to be recovered lie in between, and are neither local nor of this process.
        cx.replicas.set_first_local_version(Some(first_version));
        cx.replicas.set_first_unlogged_version(cx.env, Some(first_version));
        if self.epochs.first_epoch != 0 {
            self.epochs.first_epoch = first_version;
        }
        let mut next_version = first_version;
        // Deletes that have no tombstone move too.
        if self.tombstone_floor.version >= min_version {
            cx.replicas.record_own_unnamed_delete(cx.env, first_version);
            next_version += 1;
            self.tombstone_floor.version = next_version;
        }
        let replica = &cx.replicas[cx.env.own_index].replica;
        let rows = cx.replicas.get_own_table(cx.env).iter_rows(cx.env.own_index);
        // A new version would route the rows of another host that has had the name.
        let rows = rows.filter(|row| row.version >= replica.epoch.min_routable_version);
        let marker_id = format_marker_id(first_version);
        let tombstones = replica.tombstones.iter().map(|(id, stamp)| {
            (stamp.version, stamp.to_delete(if parse_marker_id(id).is_some() { &marker_id } else { id }))
        });
        let entries = rows.map(|row| (row.version, Change::from(row))).chain(tombstones);
        let changes = Vec::from_iter(entries.filter(|(version, _)| *version >= min_version).map(|(_, change)| change));
        let change_sets: Vec<ChangeSet> = (changes.chunks(MAX_ATOMIC_CHANGES))
            .map(|chunk| {
                let mut change_set = ChangeSet::default();
                chunk.iter().for_each(|change| push_restated_change(&mut change_set, change, min_version));
                change_set
            })
            .collect();
        change_sets.iter().fold(next_version, |version, changes| cx.replicas.rewrite_own_rows(cx.env, changes, version))
    }
}
