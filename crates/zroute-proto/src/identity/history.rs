//! [`History`]: all that a replica knows of a name besides its rows, and what follows from that for a row.
//!
//! Invariants:
//! - Every seen dot has the record of its writer.
//! - A seen dot without a row, tombstone or setting was superseded, or is at most its writer's `forgotten`.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::Standing;

use super::control::ControlChange;
use super::deletes::{Deletes, KEPT_TOMBSTONE_COUNT, KeyHash, WriterDeletes};
use super::dots::{Dot, DotRange, DotSet, WriterId, deserialize_seen_dots};
use super::legacy::LegacyState;
use super::lineage::{Fork, Lineage, WriterRecord};
use super::removal::{Removal, RemovalBounds};
use super::settings::{SettingEntry, SettingKey, Settings};
use crate::data::label::is_label;
use crate::encoding::{encode_into, hash_pair};
use crate::limits::{MAX_REPLICA_TOMBSTONES, MAX_WRITERS, VERSION_LIMIT};

/// The part of a `History` that a receiver may lack.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryDelta {
    /// The dots whose records and tombstones are included.
    #[serde(deserialize_with = "deserialize_seen_dots")]
    pub described: DotSet,
    /// Each follows the records of its base.
    pub records: Vec<WriterRecord>,
    /// The registers of all writers.
    pub deletes: Vec<WriterDeletes>,
    /// All settings.
    pub settings: Vec<SettingEntry>,
    /// It is `None` for a name that no earlier release has used.
    pub legacy: Option<LegacyState>,
}

impl HistoryDelta {
    /// Returns the number of tombstones and settings.
    pub(crate) fn count_entries(&self) -> usize {
        self.settings.len() + self.deletes.iter().map(|deletes| deletes.tombstones.len()).sum::<usize>()
    }

    /// Returns about the memory that it takes.
    pub(crate) fn count_bytes(&self) -> usize {
        32 * (self.count_entries() + self.deletes.len() + 2 * self.records.len())
    }

    /// Returns whether it is within the limits, and names only dots of `seen`.
    pub(crate) fn is_valid(&self, seen: &DotSet) -> bool {
        let are_deletes_seen = |deletes: &WriterDeletes| {
            let is_seen = |version: u64| seen.contains(deletes.writer.get_dot(version));
            // An earlier release may know only a bound on its deletes.
            let registers = [deletes.forgotten, deletes.replacement];
            (deletes.writer == WriterId::LEGACY
                || registers.into_iter().all(|version| version == 0 || is_seen(version)))
                && deletes.tombstones.iter().all(|(version, _)| is_seen(version))
        };
        let is_setting_valid =
            |entry: &SettingEntry| seen.contains(entry.dot) && entry.key.get_node().is_none_or(is_label);
        self.records.len().max(self.deletes.len()) <= MAX_WRITERS + 1
            && self.count_entries() <= 2 * MAX_REPLICA_TOMBSTONES
            && self.records.iter().all(|record| seen.contains(record.get_dot()))
            && self.deletes.iter().all(are_deletes_seen)
            && self.settings.iter().all(is_setting_valid)
    }
}

/// The parts of a history that most names lack.
#[derive(Clone, Debug, Default)]
struct Exceptions {
    legacy: Option<LegacyState>,
    removal: Removal,
    removal_bounds: RemovalBounds,
    settings: Settings,
    /// Dots whose rows are being applied, and which are not yet seen.
    expected: DotSet,
    /// The dots whose rows a forgotten delete of a concurrent history may have ended.
    possibly_deleted: DotSet,
    /// The same for repeats of another writer's rows, which do not supersede a delete in a gap of their writer's base.
    possibly_deleted_repeats: DotSet,
    /// The same regardless of the removal, on which replicas with equal dots need not agree.
    hashed_repeats: DotSet,
}

/// What has changed in a [`History`], until its replica has followed.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HistoryChanges {
    /// Rows that no change has touched may have another standing.
    pub has_new_standings: bool,
    /// The owner is hidden until a pass in slices has updated those standings, so a merge need not.
    pub awaits_standing_pass: bool,
    /// The drain or a mute may have another value.
    pub has_new_settings: bool,
}

/// What each transaction reads of the last writer. It follows from the dots and the lineage.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Progress {
    /// Its first dot that has not been seen.
    watermark: Dot,
    /// A later dot has been seen, or its base has not.
    has_gap: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct History {
    seen: DotSet,
    lineage: Lineage,
    deletes: Deletes,
    /// The boot of the owner's running host, as far as this node knows. It is not replicated.
    live_boot_id: u64,
    /// The owner is dead and removed, which hides all its rows. It is not replicated.
    is_unlisted: bool,
    /// See [`Lineage::find_min_verified_version`]. It is that of the live boot.
    min_verified_version: u64,
    /// The table whose writer has set `min_verified_version`.
    verified_table_id: u64,
    /// A leaf lacks a part of its base, or a leaf other than the last writer has a gap.
    has_earlier_gap: bool,
    progress: Progress,
    exceptions: Option<Box<Exceptions>>,
    pub changes: HistoryChanges,
}

/// Returns the version from which on `writer` has no permanent gap.
#[inline]
fn find_first_version(lineage: &Lineage, exceptions: Option<&Exceptions>, writer: WriterId) -> u64 {
    let find_legacy_start = || exceptions.and_then(|rare| rare.legacy).map_or(0, |legacy| legacy.epoch.start);
    lineage.find_record(writer).map_or_else(find_legacy_start, |record| record.start)
}

/// See [`History::get_watermark`].
#[inline]
fn find_watermark(seen: &DotSet, lineage: &Lineage, exceptions: Option<&Exceptions>, writer: WriterId) -> u64 {
    seen.find_gap(writer.get_dot(find_first_version(lineage, exceptions, writer)))
}

impl History {
    #[inline]
    pub(crate) fn get_seen(&self) -> &DotSet {
        &self.seen
    }

    #[inline]
    pub(crate) fn get_lineage(&self) -> &Lineage {
        &self.lineage
    }

    #[inline]
    pub(crate) fn get_deletes(&self) -> &Deletes {
        &self.deletes
    }

    pub(crate) fn get_legacy(&self) -> Option<LegacyState> {
        self.exceptions.as_ref()?.legacy
    }

    fn get_exceptions_mut(&mut self) -> &mut Exceptions {
        self.exceptions.get_or_insert_default()
    }

    /// Returns the last writer, unless no dot has been seen.
    pub(crate) fn find_last_writer(&self) -> Option<WriterId> {
        (!self.seen.is_empty()).then(|| self.lineage.get_last_writer())
    }

    /// Returns whether any dot is more than a writer's record.
    pub(crate) fn has_changes(&self) -> bool {
        self.seen.count_dots() > self.lineage.count_records() as u64
    }

    /// Returns the number of tombstones and settings.
    #[inline]
    pub(crate) fn count_entries(&self) -> usize {
        self.deletes.count_tombstones() + self.exceptions.as_ref().map_or(0, |rare| rare.settings.count_keys())
    }

    /// Forgets all that is replicated.
    pub(crate) fn clear(&mut self) {
        let removal = self.get_removal().cloned();
        *self = Self { live_boot_id: self.live_boot_id, is_unlisted: self.is_unlisted, ..Self::default() };
        removal.inspect(|removal| self.join_removal(removal));
        self.changes = HistoryChanges { has_new_settings: true, ..HistoryChanges::default() };
    }

    /// Returns the first version of `writer` that has not been seen.
    #[inline]
    pub(crate) fn get_watermark(&self, writer: WriterId) -> u64 {
        find_watermark(&self.seen, &self.lineage, self.exceptions.as_deref(), writer)
    }

    /// Returns the version below which all that `writer` had seen has been seen here.
    fn get_complete_end(&self, writer: WriterId) -> u64 {
        if self.lineage.has_base(writer) { self.get_watermark(writer) } else { 0 }
    }

    fn is_writer_complete(&self, writer: WriterId) -> bool {
        self.get_complete_end(writer) >= self.seen.get_writer_end(writer)
    }

    /// Returns whether a change is seen, but not all that preceded it. What a later writer has lacked too does not count.
    #[inline]
    pub(crate) fn has_gap(&self) -> bool {
        self.has_earlier_gap || self.get_progress().has_gap
    }

    /// Returns the first dot of the last writer that has not been seen.
    #[inline]
    pub(crate) fn get_last_watermark(&self) -> Dot {
        self.get_progress().watermark
    }

    #[inline]
    fn get_progress(&self) -> Progress {
        debug_assert_eq!(self.progress, self.compute_progress(), "the dots or the lineage changed without an update");
        self.progress
    }

    fn compute_progress(&self) -> Progress {
        let writer = self.lineage.get_last_writer();
        Progress { watermark: writer.get_dot(self.get_watermark(writer)), has_gap: !self.is_writer_complete(writer) }
    }

    /// Returns whether `dots` directly follow all that has been seen.
    #[inline]
    pub(crate) fn is_continued_by(&self, dots: DotRange) -> bool {
        !self.has_gap() && self.get_last_watermark() == dots.writer.get_dot(dots.start)
    }

    /// Returns the dots of [`Self::has_gap`].
    pub(crate) fn list_missing_dots(&self) -> DotSet {
        let mut expected = DotSet::default();
        for leaf in self.lineage.iter_leaves() {
            expected.insert(leaf.get_dots(
                find_first_version(&self.lineage, self.exceptions.as_deref(), leaf)..self.seen.get_writer_end(leaf),
            ));
            if !self.lineage.has_base(leaf) {
                expected.insert_all(&self.lineage.compute_base(leaf));
            }
        }
        expected.difference(&self.seen)
    }

    /// Returns `dots` without the gaps in the base of the last writer, such as those of an abandoned log write.
    pub(crate) fn remove_skipped_dots(&self, dots: DotSet) -> DotSet {
        if dots.is_empty() {
            return dots;
        }
        let last_writer = self.lineage.get_last_writer();
        dots.difference(&self.lineage.compute_past(last_writer).difference(&self.lineage.compute_base(last_writer)))
    }

    /// Adds the `records` whose bases have only known writers, and their dots. Returns whether any was new.
    pub(crate) fn insert_records<'a>(&mut self, records: impl IntoIterator<Item = &'a WriterRecord>) -> bool {
        let (previous_count, mut extends_other_boot) = (self.lineage.count_records(), false);
        for record in records {
            if record.start >= self.get_retired_end()
                && !self.lineage.contains(record.id)
                && self.lineage.insert_record(record)
            {
                extends_other_boot = extends_other_boot
                    || (record.boot_id != self.live_boot_id && self.has_writer_below(record.boot_id, record.start));
                self.seen.insert(record.get_dot());
            }
        }
        let is_any_new = self.lineage.count_records() > previous_count;
        if is_any_new {
            self.update_order();
            self.update_completeness();
            // A further writer of an ended boot can order siblings: see `Self::is_known_to_boot`.
            self.changes.has_new_standings |= self.lineage.is_forked() && extends_other_boot;
            self.changes.has_new_settings |= self.lineage.is_forked() && self.get_removal().is_some();
        }
        is_any_new
    }

    /// Adds the records and the legacy registers of `delta`, on which the standing of any row depends.
    pub(crate) fn insert_writers(&mut self, delta: &HistoryDelta) -> bool {
        let previous = self.get_legacy();
        let legacy = delta.legacy.map(|legacy| legacy.join(previous.unwrap_or_default())).or(previous);
        if legacy != previous {
            self.get_exceptions_mut().legacy = legacy;
            self.progress = self.compute_progress();
            self.changes.has_new_standings |= self.seen.get_writer_end(WriterId::LEGACY) > 0;
            self.changes.has_new_settings = true;
        }
        self.insert_records(&delta.records) || legacy != previous
    }

    /// Returns whether every writer of `dots` is known, and starts at or below them.
    pub(crate) fn knows_writers(&self, dots: &DotSet) -> bool {
        dots.iter_ranges().all(|range| self.knows_writer(range))
    }

    #[inline]
    pub(crate) fn knows_writer(&self, dots: DotRange) -> bool {
        self.lineage
            .find_record(dots.writer)
            .map_or(dots.writer == WriterId::LEGACY, |record| record.start <= dots.start)
    }

    /// Prepares for changes with `dots`, whose writers must be known. [`Self::record_dots`] follows those.
    pub(crate) fn expect_dots(&mut self, dots: &DotSet) {
        let last_writer = self.lineage.get_last_writer();
        let is_ordered = |range: DotRange| range.writer == last_writer || self.seen.contains_range(range);
        if dots.iter_ranges().all(is_ordered) {
            return;
        }
        let expected = dots.difference(&self.seen);
        if !self.get_exceptions_mut().expected.is_superset(&expected) {
            self.get_exceptions_mut().expected.insert_all(&expected);
            self.update_order();
        }
    }

    /// Adds a delete of `id`, or a [`ControlChange`].
    pub(crate) fn insert_delete(&mut self, dot: Dot, id: &str) {
        match ControlChange::parse(id) {
            // The replicas of earlier releases know only a bound on their deletes, and all nodes must convert alike.
            _ if dot.writer == WriterId::LEGACY => self.deletes.insert_forgotten(dot),
            None => self.deletes.insert_tombstone(dot, KeyHash::from_id(id)),
            Some(ControlChange::Replacement) => self.deletes.insert_replacement(dot),
            Some(ControlChange::Setting { key, is_enabled }) => {
                self.insert_setting(SettingEntry { key, dot, is_enabled })
            }
        }
    }

    fn insert_setting(&mut self, entry: SettingEntry) {
        let settings = &mut self.exceptions.get_or_insert_default().settings;
        self.changes.has_new_settings |= settings.insert(&self.lineage, entry);
    }

    /// Adds the deletes and the settings of `delta`.
    pub(crate) fn insert_entries(&mut self, delta: &HistoryDelta) {
        delta.deletes.iter().for_each(|deletes| self.deletes.join(deletes, &self.seen));
        if self.lineage.is_forked() {
            let common_dots = delta.described.difference(&delta.described.difference(&self.seen));
            self.deletes.forget_mismatches(&delta.deletes, &common_dots);
        }
        delta.settings.iter().for_each(|entry| self.insert_setting(entry.clone()));
        self.update_possibly_deleted();
    }

    /// Records that the changes with `dots` have been applied.
    pub(crate) fn record_dots(&mut self, dots: &DotSet) {
        self.seen.insert_all(dots);
        let last_writer = self.lineage.get_last_writer();
        if dots.iter_ranges().any(|range| range.writer != last_writer) {
            if let Some(rare) = &mut self.exceptions {
                rare.expected = rare.expected.difference(&self.seen);
            }
            self.update_completeness();
        } else {
            self.progress = self.compute_progress();
            self.drop_surplus_tombstones(KEPT_TOMBSTONE_COUNT);
        }
    }

    /// Like [`Self::record_dots`], in constant time if `dots` continue the history.
    #[inline]
    pub(crate) fn record_range(&mut self, dots: DotRange, has_deletes: bool) {
        if !self.is_continued_by(dots) || dots.writer == WriterId::LEGACY {
            return self.record_dots(&dots.into());
        }
        self.seen.insert(dots);
        self.progress.watermark.version = dots.end;
        if has_deletes {
            self.drop_surplus_tombstones(KEPT_TOMBSTONE_COUNT);
        }
    }

    /// Joins a whole state that has no rows, such as a saved one. Returns false if it lacks a record.
    pub(crate) fn join(&mut self, seen: &DotSet, delta: &HistoryDelta) -> bool {
        self.insert_writers(delta);
        let knows_writers = self.knows_writers(seen);
        if knows_writers {
            self.expect_dots(seen);
            self.insert_entries(delta);
            self.record_dots(seen);
        }
        knows_writers
    }

    fn update_order(&mut self) {
        let was_forked = self.lineage.is_forked();
        match &self.exceptions {
            Some(rare) => self.lineage.update_order(&self.seen.union(&rare.expected)),
            None => self.lineage.update_order(&self.seen),
        }
        // Tombstones decide standings only from the first fork on, and a reused dot can have left a row beside one.
        self.changes.has_new_standings |=
            !was_forked && self.lineage.is_forked() && self.deletes.count_tombstones() > 0;
        self.update_possibly_deleted();
    }

    fn update_completeness(&mut self) {
        self.lineage.update_bases(&self.seen);
        self.progress = self.compute_progress();
        self.update_min_verified_version();
        let last_writer = self.lineage.get_last_writer();
        self.has_earlier_gap =
            self.lineage.iter_leaves().any(|leaf| leaf != last_writer && !self.is_writer_complete(leaf));
        self.drop_surplus_tombstones(KEPT_TOMBSTONE_COUNT);
    }

    fn update_min_verified_version(&mut self) {
        let (version, table_id) = self.lineage.find_min_verified_version(self.live_boot_id);
        self.changes.has_new_standings |=
            self.would_change_standings(version) || (version > 0 && table_id != self.verified_table_id);
        (self.min_verified_version, self.verified_table_id) = (version, table_id);
    }

    /// Returns whether a member that has not answered the owner may hold a change after the client's write `write_dot`.
    #[inline]
    pub(crate) fn is_unverified(&self, write_dot: Dot) -> bool {
        let is_inherited = |record: &WriterRecord| {
            record.start < self.min_verified_version && record.table_id != self.verified_table_id
        };
        self.min_verified_version > 0 && self.lineage.find_record(write_dot.writer).is_none_or(is_inherited)
    }

    pub(crate) fn get_min_verified_version(&self) -> u64 {
        self.min_verified_version
    }

    /// Returns whether a last writer with `min_verified_version` could change the standing of a row.
    pub(crate) fn would_change_standings(&self, min_verified_version: u64) -> bool {
        min_verified_version != self.min_verified_version
            && self.has_live_writer_below(min_verified_version.max(self.min_verified_version))
    }

    /// Returns whether a writer of the live boot starts below `version`.
    pub(crate) fn has_live_writer_below(&self, version: u64) -> bool {
        self.has_writer_below(self.live_boot_id, version)
    }

    fn has_writer_below(&self, boot_id: u64, version: u64) -> bool {
        let legacy = self.get_legacy().map(|legacy| (legacy.epoch.boot_id, 0));
        let mut writers = self.lineage.iter_records().map(|record| (record.boot_id, record.start)).chain(legacy);
        writers.any(|(writer_boot_id, start)| writer_boot_id == boot_id && start < version)
    }

    /// Forgets the keys of the deletes that `kept_count` others follow, as far as no earlier change is missing.
    pub(crate) fn drop_surplus_tombstones(&mut self, kept_count: usize) {
        let Self { deletes, lineage, seen, exceptions, .. } = self;
        let get_complete_end = |writer| {
            if lineage.has_base(writer) { find_watermark(seen, lineage, exceptions.as_deref(), writer) } else { 0 }
        };
        let has_forgotten_more = deletes.drop_surplus(lineage, kept_count, get_complete_end);
        if has_forgotten_more {
            self.update_possibly_deleted();
        }
    }

    /// Iterates over pairs of a writer's `forgotten` and dots that it makes possibly deleted: the writer did not know
    /// them, and their own writer does not supersede all of its forgotten deletes, which are among `get_unsuperseded`.
    fn iter_possible_deletes(&self, get_unsuperseded: fn(&Fork) -> &DotSet) -> impl Iterator<Item = (Dot, DotSet)> {
        self.lineage.iter_forks().flat_map(move |(record, fork)| {
            let own = record.id.get_dot(self.deletes.get_forgotten(record.id));
            let unknown = get_unsuperseded(fork).iter_ranges().filter_map(|range| {
                let forgotten = self.deletes.get_forgotten(range.writer);
                (range.start.max(1) <= forgotten).then(|| range.writer.get_dot(forgotten))
            });
            let all_dots = record.id.get_dots(record.start..VERSION_LIMIT);
            let own = (own.version > 0).then(|| (own, fork.lacking.clone()));
            own.into_iter().chain(unknown.map(move |forgotten| (forgotten, all_dots.into())))
        })
    }

    fn update_possibly_deleted(&mut self) {
        if !self.lineage.is_forked() {
            return;
        }
        let [mut writes, mut repeats, mut hashed_repeats] = <[DotSet; 3]>::default();
        let select_affected = |delete, dots: DotSet| match self.find_superseding_version(delete) {
            Some(version) => dots.select_versions_below(version),
            None => dots,
        };
        for (delete, dots) in self.iter_possible_deletes(|fork| &fork.concurrent) {
            writes.insert_all(&select_affected(delete, dots));
        }
        for (delete, dots) in self.iter_possible_deletes(|fork| &fork.lacking) {
            hashed_repeats.insert_all(&dots);
            repeats.insert_all(&select_affected(delete, dots));
        }
        let rare = self.exceptions.get_or_insert_default();
        rare.hashed_repeats = hashed_repeats;
        for (held, dots) in [(&mut rare.possibly_deleted, writes), (&mut rare.possibly_deleted_repeats, repeats)] {
            self.changes.has_new_standings |= dots.difference(held).intersects(&self.seen);
            *held = dots;
        }
    }

    /// Returns whether a delete of `id` is after `dot`.
    #[inline]
    pub(crate) fn is_deleted(&self, id: &str, dot: Dot) -> bool {
        self.deletes.find_tombstones(id, dot.version).iter().any(|delete| self.lineage.is_before(dot, *delete))
    }

    /// Returns the standing of the only entry of `id`. It has `dot`, and is or repeats the client's write `write_dot`.
    #[inline]
    pub(crate) fn get_standing(&self, id: &str, dot: Dot, write_dot: Dot) -> Standing {
        self.derive_standing(dot, write_dot, self.may_be_deleted(id, dot, write_dot))
    }

    /// Like [`Self::get_standing`], for one of several entries.
    #[inline]
    pub(crate) fn derive_standing(&self, dot: Dot, write_dot: Dot, may_be_deleted: bool) -> Standing {
        if self.is_unlisted || self.is_hidden(write_dot) {
            Standing::Removed
        } else if may_be_deleted {
            Standing::Conflict
        } else if !self.is_of_live_boot(dot) {
            Standing::OtherBoot
        } else if self.is_unverified(write_dot) {
            Standing::Conflict
        } else {
            Standing::Current
        }
    }

    /// Returns whether a delete that has not superseded the entry with `dot` may have ended the write `write_dot`.
    #[inline]
    pub(crate) fn may_be_deleted(&self, id: &str, dot: Dot, write_dot: Dot) -> bool {
        if !self.lineage.is_forked() {
            return false;
        }
        let may_be_forgotten = |rare: &Exceptions| {
            let dots =
                if dot.writer == write_dot.writer { &rare.possibly_deleted } else { &rare.possibly_deleted_repeats };
            dots.contains(dot) || rare.possibly_deleted.contains(write_dot)
        };
        let is_concurrent = |&delete: &Dot| {
            !self.lineage.is_before(delete, write_dot) && !self.is_superseded_by_successor(delete, write_dot)
        };
        self.exceptions.as_deref().is_some_and(may_be_forgotten)
            || self.deletes.find_tombstones(id, 0).iter().any(is_concurrent)
    }

    /// Returns the highest version of a delete that may have ended a row of `id` which some node has shown. `dots` are
    /// the key's entries.
    pub(crate) fn find_last_possible_delete(&self, id: &str, dots: &[Dot]) -> u64 {
        let deletes = Vec::from_iter(self.iter_possible_deletes(|fork| &fork.lacking));
        let affects =
            |forgotten: Dot, dot: Dot| deletes.iter().any(|(other, set)| *other == forgotten && set.contains(dot));
        let forgotten = deletes.iter().map(|(forgotten, _)| *forgotten);
        let forgotten = forgotten.filter(|forgotten| dots.iter().all(|dot| affects(*forgotten, *dot)));
        forgotten.chain(self.deletes.find_tombstones(id, 0)).map(|dot| dot.version).max().unwrap_or(0)
    }

    /// Returns the boot that has written `dot`. An earlier release records only its last one.
    #[inline]
    pub(crate) fn find_boot_id(&self, dot: Dot) -> Option<u64> {
        match self.lineage.find_record(dot.writer) {
            Some(record) => Some(record.boot_id),
            None => {
                let LegacyState { epoch, .. } = self.get_legacy()?;
                (dot.version >= epoch.min_routable_version).then_some(epoch.boot_id)
            }
        }
    }

    #[inline]
    pub(crate) fn is_of_live_boot(&self, dot: Dot) -> bool {
        self.find_boot_id(dot) == Some(self.live_boot_id)
    }

    /// Returns whether the seen `dot` is before a writer of `boot_id`, which proves that this boot has run after it.
    pub(crate) fn is_known_to_boot(&self, dot: Dot, boot_id: u64) -> bool {
        let mut records = self.lineage.iter_records().filter(|record| record.boot_id == boot_id);
        records.any(|record| self.lineage.is_before_writer(dot, record.id))
    }

    /// Returns whether any change is of the live boot.
    pub(crate) fn has_changes_of_live_boot(&self) -> bool {
        self.seen.iter_ranges().any(|range| range.end > 1 && self.is_of_live_boot(range.writer.get_dot(range.end - 1)))
    }

    /// Returns whether a writer of the live boot has used another table than `table_id`.
    pub(crate) fn has_live_changes_of_other_table(&self, table_id: u64) -> bool {
        self.get_legacy().is_some_and(|legacy| legacy.epoch.boot_id == self.live_boot_id)
            || self
                .lineage
                .iter_records()
                .any(|record| record.boot_id == self.live_boot_id && record.table_id != table_id)
    }

    pub(crate) fn get_live_boot_id(&self) -> u64 {
        self.live_boot_id
    }

    pub(crate) fn set_live_boot_id(&mut self, boot_id: u64) {
        self.changes.has_new_standings |= std::mem::replace(&mut self.live_boot_id, boot_id) != boot_id;
        self.update_min_verified_version();
    }

    pub(crate) fn is_unlisted(&self) -> bool {
        self.is_unlisted
    }

    pub(crate) fn set_unlisted(&mut self, is_unlisted: bool) {
        self.changes.has_new_standings |= std::mem::replace(&mut self.is_unlisted, is_unlisted) != is_unlisted;
    }

    #[inline]
    pub(crate) fn is_hidden(&self, dot: Dot) -> bool {
        self.exceptions.as_ref().is_some_and(|rare| rare.removal.hides_dot(dot, rare.removal_bounds))
    }

    /// Returns the version from which on all writes supersede `dot`, if that is hidden. Their bases lack it if the fleet
    /// had purged it.
    fn find_superseding_version(&self, dot: Dot) -> Option<u64> {
        self.exceptions.as_ref()?.removal_bounds.successor_start.filter(|_| self.is_hidden(dot))
    }

    /// Returns whether `earlier` is hidden, and a server that knew this has written `later`.
    pub(crate) fn is_superseded_by_successor(&self, earlier: Dot, later: Dot) -> bool {
        self.find_superseding_version(earlier).is_some_and(|version| later.version >= version) && !self.is_hidden(later)
    }

    /// A drain or a mute of a replaced server does not reach a replacement that has written without knowing it.
    fn is_setting_hidden(&self, dot: Dot) -> bool {
        let first_dot = self.lineage.find_record(dot.writer).map_or(dot.writer.get_dot(0), WriterRecord::get_dot);
        self.is_hidden(dot)
            || (self.is_hidden(first_dot) && self.lineage.iter_forks().any(|(_, fork)| fork.lacking.contains(dot)))
    }

    /// See [`RemovalBounds::retired_end`].
    pub(crate) fn get_retired_end(&self) -> u64 {
        self.exceptions.as_ref().map_or(0, |rare| rare.removal_bounds.retired_end)
    }

    /// Returns the removals of the name, if there has been one. They travel in the link map.
    pub(crate) fn get_removal(&self) -> Option<&Removal> {
        self.exceptions.as_ref().map(|rare| &rare.removal).filter(|removal| **removal != Removal::default())
    }

    pub(crate) fn join_removal(&mut self, removal: &Removal) {
        let rare = self.get_exceptions_mut();
        let (hidden_dots, bounds) = (Vec::from_iter(rare.removal.iter_hidden_dots()), rare.removal_bounds);
        rare.removal.join(removal);
        rare.removal_bounds = rare.removal.compute_bounds();
        if !rare.removal.iter_hidden_dots().eq(hidden_dots) || rare.removal_bounds != bounds {
            self.update_possibly_deleted();
            self.changes = HistoryChanges { has_new_standings: true, has_new_settings: true, ..self.changes };
        }
    }

    /// Returns the dot and the value of each current write of a setting.
    pub(crate) fn get_setting_writes(&self, key: &SettingKey) -> &[(Dot, bool)] {
        self.exceptions.as_ref().map_or(&[], |rare| rare.settings.get_writes(key))
    }

    pub(crate) fn is_drained(&self) -> bool {
        match self.get_setting_writes(&SettingKey::Drain) {
            [] => {
                self.get_legacy().is_some_and(|legacy| legacy.drain.is_drained)
                    && !self.is_hidden(WriterId::LEGACY.get_dot(0))
            }
            writes => writes.iter().any(|&(dot, is_enabled)| is_enabled && !self.is_setting_hidden(dot)),
        }
    }

    /// Returns whether an undrain has overtaken changes that its writer had committed before it.
    pub(crate) fn lacks_changes_before_undrain(&self) -> bool {
        let is_early = |&(dot, _): &(Dot, bool)| dot.version >= self.get_complete_end(dot.writer);
        self.get_setting_writes(&SettingKey::Drain).iter().any(is_early) && self.has_gap()
    }

    pub(crate) fn iter_settings(&self) -> impl Iterator<Item = SettingEntry> {
        self.exceptions.iter().flat_map(|rare| rare.settings.iter_entries())
    }

    /// Iterates over the names that the owner, whose name is `owner_name`, has muted. Concurrent mutes repeat one.
    pub(crate) fn iter_muted_nodes(&self, owner_name: &str) -> impl Iterator<Item = Box<str>> {
        let is_overridden_by = |node: &str| !self.get_setting_writes(&SettingKey::Mute(node.into())).is_empty();
        let enabled = self.iter_settings().filter(|entry| entry.is_enabled && !self.is_setting_hidden(entry.dot));
        let muted = enabled.filter_map(move |entry| match entry.key {
            SettingKey::Drain => None,
            SettingKey::Mute(node) => Some(node),
            SettingKey::BackupMute(node) => (!is_overridden_by(&node) && !is_overridden_by(owner_name)).then_some(node),
        });
        muted.filter(move |node| **node != *owner_name)
    }

    /// Returns whether a client or an import has written the mute of `node`.
    pub(crate) fn has_mute_entry(&self, node: &str) -> bool {
        [SettingKey::Mute, SettingKey::BackupMute]
            .iter()
            .any(|key| !self.get_setting_writes(&key(node.into())).is_empty())
    }

    /// Returns a hash of what decides routes besides the rows. Replicas with equal dots nearly always agree on it.
    pub(crate) fn hash_registers(&self) -> u32 {
        let Some(rare) = &self.exceptions else { return 0 };
        let registers = (rare.legacy, Vec::from_iter(rare.settings.iter_entries()), &rare.hashed_repeats);
        let is_default = registers.0.is_none() && registers.1.is_empty() && registers.2.is_empty();
        let hash = if is_default { 0 } else { xxh3_64(&encode_into(Vec::new(), &registers)) };
        // Only in a forked history does a tombstone decide the standing of a row that remains.
        let tombstones = self.lineage.is_forked().then(|| self.deletes.iter_unforgotten()).into_iter().flatten();
        tombstones.fold(hash, |hash, (dot, key)| hash_pair(hash ^ dot.version, key.0)) as u32
    }

    /// Returns the records that are not `seen` and the legacy registers, which suffice for [`Self::insert_writers`].
    pub(crate) fn copy_writers(&self, seen: &DotSet) -> HistoryDelta {
        let unseen = self.lineage.iter_records().filter(|record| !seen.contains(record.get_dot()));
        let mut records = Vec::from_iter(unseen.cloned());
        records.sort_by_key(|record| record.start);
        HistoryDelta { records, legacy: self.get_legacy(), ..HistoryDelta::default() }
    }

    /// Returns all that a replica with the dots `seen` may lack.
    pub(crate) fn copy_unseen(&self, seen: &DotSet) -> HistoryDelta {
        HistoryDelta {
            described: self.seen.difference(seen),
            deletes: self.deletes.copy_unseen(seen),
            settings: self.iter_settings().collect(),
            ..self.copy_writers(seen)
        }
    }
}
