//! The changes to the host index that the rows have had, and the index has not.

use std::{collections::BTreeMap, ops::Bound, sync::Arc};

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
        Self::new(row.app, MetadataParts::split(row.metadata).hosts)
    }

    fn new(app: &str, encoded_hosts: &[u8]) -> Self {
        let bytes = [app.as_bytes(), encoded_hosts].concat();
        Self { hash: xxh3_64(&bytes), app_length: app.len() as u8, bytes: bytes.into() }
    }

    /// Yields what a row of this app would have with only one of these hosts.
    pub(super) fn split_hosts(&self) -> impl Iterator<Item = Self> {
        self.iter_hosts().map(|host| Self::new(self.get_app(), &[&[host.len() as u8], host.as_bytes()].concat()))
    }

    fn iter_hosts(&self) -> impl Iterator<Item = &str> {
        MetadataParts { map: &[], hosts: &self.bytes[self.app_length.into()..], ports: &[] }.iter_hosts()
    }

    pub(super) fn get_app(&self) -> &str {
        decode_text(&self.bytes[..self.app_length.into()])
    }

    pub(super) fn iter_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.iter_hosts().map(|host| get_host_key(host.as_bytes()))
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
    /// It may hold single hosts of a list whose other hosts the index has.
    has_split_list: bool,
    /// The start of the additions that no batch has had yet, if there may be any.
    untried_start: Option<Bound<AppHosts>>,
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

    /// Adds the change of one host, whose list is otherwise applied.
    pub(super) fn add_split_host(&mut self, host: AppHosts, deltas: Deltas) {
        self.has_split_list = true;
        self.add_change(host, deltas);
    }

    /// Sums the removals in `batch` with the split hosts that they concern, since the index has not counted those.
    pub(super) fn cancel_split_hosts(&mut self, batch: &mut Batch) {
        self.has_split_list &= !self.is_empty();
        if !self.has_split_list {
            return;
        }
        for (hosts, deltas) in Vec::from_iter(batch.extract_if(.., |(_, deltas)| deltas.iter().any(|delta| *delta < 0)))
        {
            for host in hosts.split_hosts() {
                // What the sum has besides an addition needs no space, and must not wait for maintenance.
                let Some(queued) = self.take_change(&host) else {
                    batch.push((host, deltas));
                    continue;
                };
                match sum_deltas(queued, deltas) {
                    sum if is_addition(sum) => self.add_change(host, sum),
                    sum => batch.push((host, sum)),
                }
            }
        }
    }

    /// Returns the next additions that no batch has had, until they have `host_count` hosts.
    pub(super) fn list_untried_additions(&mut self, host_count: usize) -> Vec<AppHosts> {
        let Some(start) = self.untried_start.take() else { return Vec::new() };
        let additions = list_first_changes(self.additions.range((start, Bound::Unbounded)), host_count);
        self.untried_start = additions.last().cloned().map(Bound::Excluded);
        additions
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
                self.untried_start = Some(Bound::Unbounded);
                break;
            }
        }
        batch
    }
}

/// Returns the first of `changes`, until they have `host_count` hosts.
pub(super) fn list_first_changes<'a>(
    changes: impl IntoIterator<Item = (&'a AppHosts, &'a Deltas)>,
    host_count: usize,
) -> Vec<AppHosts> {
    let mut total = 0;
    let is_needed = |hosts: &&AppHosts| {
        let previous_total = total;
        total += hosts.iter_keys().count();
        previous_total < host_count
    };
    changes.into_iter().map(|(hosts, _)| hosts).take_while(is_needed).cloned().collect()
}
