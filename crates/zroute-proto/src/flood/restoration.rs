//! Reception of compact items: their transactions get the omitted fields from the table, and then pass like any other.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use zroute_table::OwnerIndex;

use super::receive::find_interested_replica;
use super::{Context, Flooder};
use crate::data::change::Change;
use crate::data::compact::{CompactItem, CompactTransaction, MAX_RESTORED_BYTES, Omissions};
use crate::data::transaction::SealedTransaction;
use crate::encoding::get_checksum;
use crate::network::ConnectionId;
use crate::rejection::{InputError, contain_panic};
use crate::state::{Class, LifecycleState};
use crate::timers::millis;

/// For this long after its table has lacked a row, a node asks its neighbors for whole rows.
const WHOLE_ROW_TIME: Duration = millis(10_000);
/// A full datagram has about this many transactions.
const TYPICAL_TRANSACTION_COUNT: usize = 64;
/// A restored transaction has about this size.
const TYPICAL_TRANSACTION_BYTES: usize = 160;

type List<T> = SmallVec<[T; TYPICAL_TRANSACTION_COUNT]>;

/// A transaction whose encoding is at `range` of a buffer.
struct Restored<'a> {
    compact: CompactTransaction<'a>,
    range: Range<usize>,
    change_bytes: usize,
}

impl Flooder {
    /// Tells the neighbors whether this node can restore their deltas.
    pub(crate) fn update_row_requests(&self, cx: &mut Context<'_>, state: LifecycleState) {
        let may_lack_rows =
            !state.is_fresh() || cx.env.now < self.needs_whole_rows_until || cx.replicas.is_short_of_space(cx.env.now);
        cx.links.set_whole_rows(cx.env, may_lack_rows);
    }

    /// Handles the compact item of the datagram `sequence`.
    pub(crate) fn handle_compact_item(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        sequence: u64,
        item: &[u8],
    ) {
        let mut compact = std::mem::take(&mut self.compact);
        match self.handle_compact_transactions(cx, connection, &mut compact, item) {
            Ok(true) => {}
            Ok(false) => cx.links.request_verbatim_data(cx.env, connection, sequence),
            Err(error) => cx.links.reject_from_link(cx.env, connection, error, item),
        }
        self.compact = compact;
    }

    /// Returns whether it has restored all transactions that this node needs.
    fn handle_compact_transactions(
        &mut self,
        cx: &mut Context<'_>,
        connection: ConnectionId,
        compact: &mut CompactItem,
        item: &[u8],
    ) -> Result<bool, InputError> {
        contain_panic(|| compact.decode(item))?;
        let find_owner = |compact: CompactTransaction<'_>| find_interested_replica(cx, compact.header);
        let transactions = List::from_iter(compact.iter().filter_map(|compact| Some((find_owner(compact)?, compact))));
        if transactions.len() > 1 {
            for &(index, _) in &transactions {
                cx.replicas.prefetch_member(index);
                cx.replicas.get_table().prefetch_owner(index);
            }
            let keys = transactions.iter().flat_map(|(index, compact)| compact.iter_base_ids().map(|id| (*index, id)));
            cx.replicas.get_table().prefetch_rows(keys);
        }
        let mut buffer = Vec::with_capacity(transactions.len() * TYPICAL_TRANSACTION_BYTES);
        let (mut restored, mut is_complete) = (List::new(), true);
        for &(index, compact) in &transactions {
            let (start, table) = (buffer.len(), cx.replicas.get_table());
            let find_row = |id: &str| Change::from(table.get_row(index, id)?).content;
            match (start < MAX_RESTORED_BYTES).then(|| compact.restore(&mut buffer, find_row)).flatten() {
                Some(change_bytes) => {
                    self.seen.prefetch(get_checksum(&buffer));
                    restored.push(Restored { compact, range: start..buffer.len(), change_bytes });
                }
                None => is_complete &= self.observe_missing_base(cx, index, compact),
            }
        }
        let buffer = Bytes::from(buffer);
        for Restored { compact, range, change_bytes } in restored {
            if self.seen.contains(get_checksum(&buffer[range.clone()])) {
                cx.env.counters.duplicate_items += 1;
                continue;
            }
            let (item, omissions) = (buffer.slice(range), compact.get_omissions());
            cx.env.counters.received_deltas += u64::from(omissions != Omissions::default());
            let sealed = SealedTransaction::from_restored(*compact.header, item.clone(), change_bytes);
            self.handle_transaction(cx, connection, sealed, &item, Class::Live, omissions)?;
        }
        Ok(is_complete)
    }

    /// Handles a transaction that could not be restored. Returns whether it is a duplicate.
    fn observe_missing_base(
        &mut self,
        cx: &mut Context<'_>,
        index: OwnerIndex,
        compact: CompactTransaction<'_>,
    ) -> bool {
        let seen = cx.replicas[index].replica.get_seen();
        if seen.contains_range(compact.header.get_dots()) {
            cx.env.counters.duplicate_items += 1;
            return true;
        }
        // Otherwise a later change has probably replaced the base.
        if seen.get_version_end() <= compact.header.first_version {
            self.needs_whole_rows_until = cx.env.now + WHOLE_ROW_TIME;
        }
        false
    }
}
