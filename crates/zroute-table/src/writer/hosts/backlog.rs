//! The changes to the host index that the rows have had, and the index has not.

use std::{collections::BTreeMap, sync::Arc};

use xxhash_rust::xxh3::xxh3_64;

use super::claims::{Deltas, sum_deltas};
use crate::{
    MetadataParts,
    label::decode_text,
    layout::hosts::get_host_key,
    writer::{heap::Heap, rows::decode_row},
};

/// A copy of a row's app and hosts, which outlives its record. Rows that differ only in other fields have equal ones.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::writer) struct AppHosts {
    /// It decides nearly every comparison without a load of `bytes`.
    hash: u64,
    app_length: u8,
    bytes: Arc<[u8]>,
}

impl AppHosts {
    pub(super) fn load(heap: &Heap, record_offset: u32) -> Self {
        let row = decode_row(heap, record_offset as usize);
        let bytes = [row.app.as_bytes(), MetadataParts::split(row.metadata).hosts].concat();
        Self { hash: xxh3_64(&bytes), app_length: row.app.len() as u8, bytes: bytes.into() }
    }

    pub(super) fn get_app(&self) -> &str {
        decode_text(&self.bytes[..self.app_length.into()])
    }

    pub(super) fn iter_keys(&self) -> impl Iterator<Item = &[u8]> {
        let parts = MetadataParts { map: &[], hosts: &self.bytes[self.app_length.into()..], ports: &[] };
        parts.iter_hosts().map(|host| get_host_key(host.as_bytes()))
    }

    /// Returns about the memory that it takes in a map.
    pub(super) fn count_bytes(&self) -> usize {
        self.bytes.len() + 3 * size_of::<Self>()
    }
}

pub(super) type Batch = Vec<(AppHosts, Deltas)>;

/// Returns whether `deltas` can give a host an entry or another app, which needs space.
pub(super) fn is_addition([confirmed, unconfirmed, retained]: Deltas) -> bool {
    confirmed + unconfirmed + retained.max(0) > 0
}

/// Changes of equal [`AppHosts`] are summed, so the stored rows and the index bound its size.
#[derive(Default)]
pub(super) struct Backlog {
    pub(super) additions: BTreeMap<AppHosts, Deltas>,
    /// It also has the changes of a claim's kind.
    pub(super) removals: BTreeMap<AppHosts, Deltas>,
}

impl Backlog {
    pub(super) fn is_empty(&self) -> bool {
        self.additions.is_empty() && self.removals.is_empty()
    }

    pub(super) fn add_change(&mut self, hosts: AppHosts, deltas: Deltas) {
        let deltas = sum_deltas(self.take_change(&hosts).unwrap_or_default(), deltas);
        if deltas != Deltas::default() {
            if is_addition(deltas) { &mut self.additions } else { &mut self.removals }.insert(hosts, deltas);
        }
    }

    fn take_change(&mut self, hosts: &AppHosts) -> Option<Deltas> {
        self.additions.remove(hosts).or_else(|| self.removals.remove(hosts))
    }

    /// Removes the changes of all of `selected`, or of none if they have more than `max_host_count` hosts.
    pub(super) fn take_selected(&mut self, selected: Vec<AppHosts>, max_host_count: usize) -> Batch {
        let (mut batch, mut host_count) = (Batch::new(), 0);
        for hosts in selected {
            let Some(deltas) = self.take_change(&hosts) else { continue };
            host_count += hosts.iter_keys().count();
            batch.push((hosts, deltas));
            if host_count > max_host_count {
                batch.drain(..).for_each(|(hosts, deltas)| self.add_change(hosts, deltas));
                break;
            }
        }
        batch
    }
}

/// Returns the first of `changes`, until they have `host_count` hosts.
pub(super) fn list_first_changes(changes: &BTreeMap<AppHosts, Deltas>, host_count: usize) -> Vec<AppHosts> {
    let mut total = 0;
    let is_needed = |hosts: &&AppHosts| {
        let previous_total = total;
        total += hosts.iter_keys().count();
        previous_total < host_count
    };
    changes.keys().take_while(is_needed).cloned().collect()
}
