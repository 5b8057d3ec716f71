//! The repair of reused dots.
//!
//! A virtual machine that is reverted together with its memory assigns dots a second time, and no merge can tell their
//! two contents apart. So the owner compares its rows with a peer's key by key, and writes those that differ again.

use std::collections::BTreeMap;

use smallvec::SmallVec;
use zroute_table::State;

use super::change::{Change, Content};
use super::health::{CheckFailure, Health};
use super::replica::Replica;
use super::snapshot::Snapshot;
use super::store::Store;
use crate::identity::dots::Dot;

type KeyEntries<'a> = SmallVec<[(Dot, Change<'a>); 1]>;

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

impl Replica {
    /// Returns encoded changes for the keys on which this replica and a peer differ, other than by the peer's delay.
    /// `peer_entries` are all entries of the peer, whose last reply is `snapshot`.
    pub(crate) fn list_fork_repairs<'a>(
        &'a self,
        store: &'a Store,
        snapshot: &Snapshot,
        peer_entries: impl Iterator<Item = (Dot, Change<'a>)>,
    ) -> Vec<u8> {
        let mut keys = BTreeMap::<&str, [KeyEntries<'a>; 2]>::new();
        self.iter_entries(store, |_| true)
            .for_each(|own| keys.entry(own.change.id).or_default()[0].push((own.dot, own.change)));
        peer_entries.for_each(|(dot, change)| keys.entry(change.id).or_default()[1].push((dot, change)));
        let deletes = self.history.get_deletes();
        let lacks_unnamed_delete = self
            .get_seen()
            .difference(&snapshot.seen)
            .iter_ranges()
            .any(|range| range.start <= deletes.get_forgotten(range.writer));
        let mut repairs = Vec::new();
        for (id, [own, other]) in keys {
            let mut own_dots = own.iter().map(|(dot, _)| *dot).chain(deletes.find_tombstones(id, 0));
            let is_peer_behind =
                own_dots.any(|dot| !snapshot.seen.contains(dot)) || (own.is_empty() && lacks_unnamed_delete);
            let is_equal = own.len() == other.len() && own.iter().all(|entry| other.contains(entry));
            if !is_equal && !is_peer_behind {
                append_repair(&mut repairs, own.into_iter().chain(other));
            }
        }
        repairs
    }
}
