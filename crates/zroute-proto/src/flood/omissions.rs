//! The owner's choice of the fields that its live transactions leave to the receivers' tables.
//!
//! A field is omitted only if all recent versions of its row have it. So any of those is a base, and neither a lost nor
//! an overtaken transaction delays the next. See `journal/design/compact-items.md`.

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zroute_table::Row;

use super::{Context, Flooder};
use crate::data::change::{Change, ChangeIter};
use crate::data::compact::{Omission, Omissions};
use crate::data::transaction::Transaction;
use crate::durations::STABLE_FIELD_AGE;
use crate::encoding::HashMap;
use crate::identity::dots::WriterId;
use crate::state::{Class, Priority};
use crate::timers::Time;

/// The times from which a row's fields may be omitted.
#[derive(Clone, Copy, Debug, Default)]
struct StableTimes {
    route: Time,
    metadata: Time,
}

#[derive(Debug, Default)]
pub(super) struct RecentRows {
    /// By the hash of the id. It has the rows that have changed within twice [`STABLE_FIELD_AGE`] of the last write.
    stable_times: HashMap<u64, StableTimes>,
    next_expiry_at: Time,
    /// Until this time, rows that are not in `stable_times` count as changed too.
    all_stable_at: Time,
    writer: Option<WriterId>,
}

impl RecentRows {
    /// Records a transaction, and returns its omissions. `find_row` reads the table, which may lack the latest changes.
    fn record_transaction<'a>(
        &mut self,
        now: Time,
        transaction: &Transaction,
        class: Class,
        find_row: impl Fn(&str) -> Option<Row<'a>>,
    ) -> Omissions {
        let (header, mut omissions) = (&transaction.header, Omissions::default());
        // A new writer follows a start or a merge.
        if self.writer.replace(header.writer) != Some(header.writer) || class != Class::Live {
            (self.stable_times, self.all_stable_at) = (HashMap::default(), now + STABLE_FIELD_AGE);
            return omissions;
        }
        if now >= self.next_expiry_at {
            self.stable_times.retain(|_, times| times.route.max(times.metadata) > now);
            self.stable_times.shrink_to(2 * self.stable_times.len());
            self.next_expiry_at = now + STABLE_FIELD_AGE;
        }
        // A stop must not wait for a base. A receiver without the app and address of a stopped row has no fresh route to
        // it, since a change of those is a stop itself. That holds neither for metadata nor for a second row.
        let max_omission = match Priority::from_transaction(transaction) {
            Priority::Stop(_) if header.change_count > 1 => Omission::Nothing,
            Priority::Stop(_) => Omission::Route,
            _ => Omission::RouteAndMetadata,
        };
        for (index, change) in ChangeIter(&transaction.changes).enumerate() {
            let previous = find_row(change.id).filter(|row| row.version < header.first_version);
            let omission = self.record_change(now, change, previous).min(max_omission);
            omissions.insert(index, if now < self.all_stable_at { Omission::Nothing } else { omission });
        }
        omissions
    }

    fn record_change(&mut self, now: Time, change: Change<'_>, previous: Option<Row<'_>>) -> Omission {
        let (id_hash, versions) = (xxh3_64(change.id.as_bytes()), previous.zip(change.content));
        let versions = versions.filter(|(old, new)| (old.app, old.address) == (new.app, new.address));
        if versions.is_none_or(|(old, new)| old.metadata != new.metadata) {
            let times = self.stable_times.entry(id_hash).or_default();
            times.metadata = now + STABLE_FIELD_AGE;
            times.route = if versions.is_some() { times.route } else { times.metadata };
        }
        match self.stable_times.get(&id_hash) {
            Some(times) if now < times.route => Omission::Nothing,
            Some(times) if now < times.metadata => Omission::Route,
            _ => Omission::RouteAndMetadata,
        }
    }
}

impl Flooder {
    /// Floods a transaction that this node has committed, and has not yet applied.
    pub(crate) fn flood_own_transaction(
        &mut self,
        cx: &mut Context<'_>,
        transaction: &Transaction,
        item: Bytes,
        class: Class,
    ) {
        let (index, table) = (cx.env.own_index, cx.replicas.get_own_table(cx.env));
        let omissions = self.own_rows.record_transaction(cx.env.now, transaction, class, |id| table.get_row(index, id));
        match class {
            Class::Bulk => self.forward_bulk_transaction(cx, &transaction.header, item, index, None),
            _ => self.forward_live_transaction(cx, transaction, &item, omissions, index, None),
        }
    }
}
