//! The repair of reused dots.
//!
//! A virtual machine that is restored without notice assigns dots a second time, and no merge can tell their two
//! contents apart. So the owner compares its state with a peer's key by key. A key that only one side has changed since
//! the runs diverged takes that side's content. The owner writes any other that differs as a stop or a conflict.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use zroute_table::{Standing, State};

use super::change::{Change, Content};
use super::health::{CheckFailure, Health};
use super::replica::Replica;
use super::snapshot::Snapshot;
use super::store::Store;
use crate::identity::control::ControlChange;
use crate::identity::deletes::{Deletes, KeyHash};
use crate::identity::dots::{Dot, DotSet};

type KeyEntries<'a> = SmallVec<[(Dot, Change<'a>); 1]>;

/// Versions below which both runs have the same changes. 0 means that none is known.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ForkBounds {
    /// The owner has measured its restore, and each of its writes since then has taken a version from this one on.
    pub min_fork_version: u64,
    /// The owner's links have all broken after this version, as they do at a restore.
    pub break_version: u64,
}

/// Returns the lowest version of a dot for which the two sides of `keys` and `deletes` have different changes.
fn find_first_reused_version(keys: &BTreeMap<&str, [KeyEntries<'_>; 2]>, deletes: [&Deletes; 2]) -> Option<u64> {
    let iter_changes = |side: usize| {
        let entries = keys.values().flat_map(move |entries| &entries[side]);
        let rows = entries.map(|(dot, change)| (*dot, (KeyHash::from_id(change.id), change.content)));
        rows.chain(deletes[side].iter_unforgotten().map(|(dot, key)| (dot, (key, None))))
    };
    let own_changes = BTreeMap::from_iter(iter_changes(0));
    let reused = iter_changes(1).filter(|(dot, other)| own_changes.get(dot).is_some_and(|own| own != other));
    reused.map(|(dot, _)| dot.version).min()
}

/// Appends what the owner writes for a key with the differing `entries`: a stop if either side has one, or a conflict.
fn append_repair<'a>(output: &mut Vec<u8>, entries: impl Iterator<Item = (Dot, Change<'a>)>) {
    let is_running = |content: &Content<'_>| content.state == State::Running as u8;
    let rows = entries.filter_map(|(dot, change)| Some((dot, change.id, change.content?)));
    let Some((_, id, content)) = rows.max_by_key(|(dot, _, content)| (!is_running(content), dot.version)) else {
        return;
    };
    let Health { ttl_seconds, check, .. } = Health::decode(content.health);
    let failure = is_running(&content).then_some(CheckFailure::Conflict);
    let health = &Health { ttl_seconds, check, failure, ..Health::default() }.encode();
    Change::new(id, Some(Content { health, ..content })).encode(output);
}

/// Appends a write of `content`, or a delete. It keeps a verdict, but not the reused dot of the client's write.
fn append_repeat(output: &mut Vec<u8>, id: &str, content: Option<Content<'_>>) {
    let health = content.map(|content| Health::decode(content.health).with_write_dot(None).encode());
    Change::new(id, content.zip(health.as_deref()).map(|(content, health)| Content { health, ..content }))
        .encode(output);
}

fn iter_key_dots(id: &str, entries: &KeyEntries<'_>, deletes: &Deletes) -> impl Iterator<Item = Dot> {
    entries.iter().map(|(dot, _)| *dot).chain(deletes.find_tombstones(id, 0))
}

/// Returns whether a side with `deletes` and the key's `entries` may have changed `id` at `min_version` or later.
fn is_changed_since(min_version: u64, id: &str, entries: &KeyEntries<'_>, deletes: &Deletes) -> bool {
    iter_key_dots(id, entries, deletes).any(|dot| dot.version >= min_version)
        || (entries.is_empty() && deletes.get_last_forgotten() >= min_version)
}

impl Replica {
    /// Returns encoded changes for the keys that a merge with a peer would get wrong. `peer_entries` are
    /// all entries of the peer, whose last reply is `snapshot`.
    pub(crate) fn list_fork_repairs<'a>(
        &'a self,
        store: &'a Store,
        snapshot: &Snapshot,
        peer_entries: impl Iterator<Item = (Dot, Change<'a>)>,
        ForkBounds { min_fork_version, break_version }: ForkBounds,
    ) -> Vec<u8> {
        let mut keys = BTreeMap::<&str, [KeyEntries<'a>; 2]>::new();
        self.iter_entries(store, |_| true)
            .for_each(|own| keys.entry(own.change.id).or_default()[0].push((own.dot, own.change)));
        peer_entries.for_each(|(dot, change)| keys.entry(change.id).or_default()[1].push((dot, change)));
        let (deletes, mut peer_deletes) = (self.history.get_deletes(), Deletes::default());
        snapshot.history.deletes.iter().for_each(|other| peer_deletes.join(other, &DotSet::default()));
        let lacks_unnamed_delete = self
            .get_seen()
            .difference(&snapshot.seen)
            .iter_ranges()
            .any(|range| range.start <= deletes.get_forgotten(range.writer));
        // A peer that lacks a row may have dropped the row's later stop, whose dot the owner has reused. That needs a later
        // common dot, and a row from before the runs diverged.
        let common_end = self.get_seen().difference(&self.get_seen().difference(&snapshot.seen)).get_version_end();
        let min_unshared_version =
            find_first_reused_version(&keys, [deletes, &peer_deletes]).unwrap_or(common_end.saturating_sub(1));
        let mut repairs = Vec::new();
        for (id, [own, other]) in keys {
            // A change that the peer lacks supersedes only lower versions, whichever run has assigned them.
            let peer_version = iter_key_dots(id, &other, &peer_deletes).map(|dot| dot.version).max();
            let is_peer_behind = iter_key_dots(id, &own, deletes)
                .any(|dot| !snapshot.seen.contains(dot) && Some(dot.version) > peer_version)
                || (own.is_empty()
                    && lacks_unnamed_delete
                    && other.iter().all(|(dot, _)| self.get_seen().contains(*dot)));
            if is_peer_behind || (own.len() == other.len() && own.iter().all(|entry| other.contains(entry))) {
                continue;
            }
            let is_own_ahead = |dot: Dot| {
                let is_superseded =
                    |earlier| self.get_seen().contains(earlier) && self.history.get_lineage().is_before(earlier, dot);
                dot.version >= break_version
                    && !is_changed_since(break_version, id, &other, &peer_deletes)
                    && iter_key_dots(id, &other, &peer_deletes).all(is_superseded)
                    && (!other.is_empty() || dot.version >= min_unshared_version)
            };
            if self.find_last_write(id, &own).is_some_and(is_own_ahead) {
                append_repeat(&mut repairs, id, own.first().and_then(|(_, change)| change.content));
                continue;
            }
            let is_peer_ahead = !is_changed_since(min_fork_version, id, &own, deletes)
                && is_changed_since(min_fork_version, id, &other, &peer_deletes);
            // The merge skips an entry whose dot this replica has seen. A new writer has only rows of the live boot.
            match other[..] {
                _ if is_peer_ahead && other.iter().all(|(dot, _)| !self.get_seen().contains(*dot)) => {}
                [(dot, change)] if is_peer_ahead && self.history.is_of_live_boot(dot) => change.encode(&mut repairs),
                _ => append_repair(&mut repairs, own.into_iter().chain(other)),
            }
        }
        repairs
    }

    /// Returns the dot of the client's write that has left `id` with `entries`, unless their standing is not current.
    fn find_last_write(&self, id: &str, entries: &KeyEntries<'_>) -> Option<Dot> {
        match entries[..] {
            [] => self.history.get_deletes().find_tombstones(id, 0).into_iter().max_by_key(|dot| dot.version),
            [(dot, change)] => Some(change.get_write_dot(dot))
                .filter(|write_dot| self.history.get_standing(id, dot, *write_dot) == Standing::Current),
            _ => None,
        }
    }

    /// Returns encoded repeats of the drain, the mutes and their ends that the peer lacks although it has seen their dots.
    /// Only an enabling write from `min_version` on outlasts the peer's later one.
    pub(crate) fn list_setting_repairs(&self, snapshot: &Snapshot, min_version: u64) -> Vec<u8> {
        let enabled_keys = Vec::from_iter(self.history.iter_settings().filter(|own| own.is_enabled).map(|own| own.key));
        let mut values = BTreeMap::new();
        for own in self.history.iter_settings().filter(|own| own.is_enabled || !enabled_keys.contains(&own.key)) {
            let peer_entries = snapshot.history.settings.iter();
            let mut peer_dots =
                peer_entries.filter(|other| other.key == own.key && other.is_enabled).map(|other| other.dot).peekable();
            let is_lost = match peer_dots.peek() {
                None => own.is_enabled && own.dot.version >= min_version,
                Some(_) => !own.is_enabled && peer_dots.all(|dot| self.history.get_lineage().is_before(dot, own.dot)),
            };
            if is_lost && snapshot.seen.contains(own.dot) {
                values.insert(own.key, own.is_enabled);
            }
        }
        let mut repairs = Vec::new();
        for (key, is_enabled) in values {
            Change::new(&ControlChange::Setting { key, is_enabled }.format_id(), None).encode(&mut repairs);
        }
        repairs
    }
}
