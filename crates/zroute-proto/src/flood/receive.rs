//! Reception of flooded items: loss detection, validation, budgets and quarantine.

use bytes::Bytes;
use zroute_table::OwnerIndex;

use super::parts::Progress;
use super::validation::UnvalidatedTransaction;
use super::{Class, OWNER_LIVE_RATE};
use crate::config::Redundancy;
use crate::data::transaction::{SealedTransaction, TRANSACTION_KIND, TransactionHeader};
use crate::data::version_set::{Coverage, VersionSet};
use crate::encoding::get_checksum;
use crate::limits::{MAX_ATOMIC_CHANGES, MAX_LIVE_ITEM_BYTES, VERSION_LIMIT};
use crate::link::Direction;
use crate::link::fragments::FRAGMENT_KIND;
use crate::network::{Channel, ConnectionId};
use crate::node::Node;
use crate::rate_limiter::Rate;
use crate::rejection::{InputError, RejectionReason};
use crate::timers::{Timer, millis};
use crate::wire::{Notice, PART_KIND, split_items};

/// Live bytes that a receiver takes from one owner. It leaves room for stops, which owners exempt, and for replays.
const RECEIVER_LIVE_RATE: Rate = Rate { per_second: 4 * OWNER_LIVE_RATE.per_second, burst: 16 * OWNER_LIVE_RATE.burst };
/// Weight of one datagram in the average of cross-region loss.
const LOSS_SAMPLE_WEIGHT: f32 = 1.0 / 512.0;
/// Redundancy starts above the first share of lost datagrams and ends below the second. With two copies, a datagram
/// counts as lost only if both are, so the second is about the square of a loss rate.
const LOSSY_THRESHOLDS: (f32, f32) = (0.025, 0.000_05);
/// A live transaction up to this size is validated in one slice.
const MAX_UNSTAGED_BYTES: usize = 64 << 10;
const MAX_BULK_DELAY_MS: u32 = 10_000;

impl Node {
    pub(crate) fn handle_data(&mut self, connection: ConnectionId, sequence: u64, items: &[u8]) {
        self.observe_data_end(connection, sequence);
        let Some(link) = self.links.get_mut(&connection) else { return };
        self.timers.schedule(Timer::Links, link.expect_next_datagram(self.now));
        if !link.receiver.accept(sequence) {
            return;
        }
        if link.get_direction() == Some(Direction::Across) {
            self.record_loss_sample(0.0);
        }
        self.prefetch_items(items);
        let buffer = Bytes::copy_from_slice(items);
        for item in split_items(&buffer) {
            match item {
                Ok(item @ [FRAGMENT_KIND, ..]) => self.handle_fragment(connection, &buffer.slice_ref(item)),
                Ok(item) => self.handle_item(connection, buffer.slice_ref(item), None),
                Err(error) => self.reject_from_link(connection, error.into(), items),
            }
        }
    }

    fn handle_fragment(&mut self, connection: ConnectionId, fragment: &Bytes) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        match link.reassembly.add_fragment(fragment) {
            Ok(Some(item)) => self.handle_item(connection, item, None),
            Ok(None) => {}
            Err(error) => self.reject_from_link(connection, error, fragment),
        }
    }

    pub(crate) fn handle_tail(&mut self, connection: ConnectionId, next_sequence: u64) {
        self.observe_data_end(connection, next_sequence);
        if let Some(link) = self.links.get_mut(&connection) {
            (link.last_heard_at, link.overdue_at) = (self.now, None);
        }
    }

    pub(crate) fn handle_nack(&mut self, connection: ConnectionId, sequences: &VersionSet) {
        if let Some(link) = self.links.get_mut(&connection) {
            link.sender.handle_nack(sequences);
            self.timers.schedule(Timer::Links, self.now);
        }
    }

    /// Records that the neighbor has sent every datagram below `end`.
    pub(crate) fn observe_data_end(&mut self, connection: ConnectionId, end: u64) {
        let Some(link) = self.links.get_mut(&connection) else { return };
        let missing_count = link.receiver.observe_end(self.now, end.min(VERSION_LIMIT - 1));
        if missing_count > 0 {
            self.timers.schedule(Timer::Links, self.now);
            // A long gap is an outage, which a second copy would not have survived, so a gap is one sample.
            if link.get_direction() == Some(Direction::Across) {
                self.record_loss_sample(1.0);
            }
        }
    }

    fn record_loss_sample(&mut self, sample: f32) {
        let flooding = &mut self.flooding;
        flooding.cross_region_loss += (sample - flooding.cross_region_loss) * LOSS_SAMPLE_WEIGHT;
        let threshold = if flooding.is_lossy { LOSSY_THRESHOLDS.1 } else { LOSSY_THRESHOLDS.0 };
        flooding.is_lossy = flooding.cross_region_loss > threshold;
    }

    /// A sole link has no second link to hide its losses, so it carries the second copy itself.
    pub(crate) fn needs_redundancy(&self, is_sole_link: bool) -> bool {
        match self.config.tuning.redundancy {
            Redundancy::Adaptive => is_sole_link || self.flooding.is_lossy,
            Redundancy::Never => false,
            Redundancy::Always => true,
        }
    }

    /// Handles one item, which arrived on `channel` or in a datagram.
    pub(crate) fn handle_item(&mut self, connection: ConnectionId, item: Bytes, channel: Option<Channel>) {
        if channel == Some(Channel::Bulk) {
            self.flooding.bulk_received_at = Some(self.now);
            self.flooding.offers.observe_item(self.now, get_checksum(&item));
        }
        if self.flooding.seen.contains(get_checksum(&item)) {
            self.counters.duplicate_items += 1;
            return;
        }
        let is_live = channel.is_none() && item.len() <= MAX_LIVE_ITEM_BYTES;
        let result = match item.first() {
            Some(&TRANSACTION_KIND) => self.handle_transaction(
                connection,
                &item,
                if is_live { Class::Live } else { Class::Bulk },
                Progress::default(),
            ),
            Some(&PART_KIND) if channel == Some(Channel::Bulk) => self.handle_part(connection, &item),
            _ => self.handle_notice(connection, &item, if is_live { Class::Live } else { Class::Control }),
        };
        if let Err(error) = result {
            self.reject_from_link(connection, error, &item);
        }
    }

    /// Returns the owner of a transaction or part with a good checksum, unless the node has no use for `item`.
    pub(super) fn find_interested_replica(&mut self, header: &TransactionHeader, item: &[u8]) -> Option<OwnerIndex> {
        // A transaction of an unknown owner has overtaken the link record. The first confirmation fetches it.
        let index = self.members.get_index(header.owner)?;
        let member = &self.members[index];
        let is_quarantined = member.quarantined.as_ref().is_some_and(|quarantined| {
            quarantined.epoch == header.epoch && quarantined.versions.intersects(&header.get_versions().into())
        });
        if is_quarantined || index == self.own_index {
            return None;
        }
        // Queues can hold a transaction for longer than `seen` remembers it, and it would then circulate. One that sync
        // delivered first has been announced to the same neighbors. One of an earlier epoch ends after its validation.
        if header.epoch >= member.replica.epoch.start && member.replica.versions.contains_range(&header.get_versions())
        {
            self.counters.duplicate_items += 1;
            self.flooding.seen.insert(self.now, item);
            return None;
        }
        Some(index)
    }

    pub(super) fn handle_transaction(
        &mut self,
        connection: ConnectionId,
        item: &Bytes,
        class: Class,
        progress: Progress,
    ) -> Result<(), InputError> {
        let sealed = SealedTransaction::decode(item.clone())?;
        let (header, staged_bytes) = (sealed.header, sealed.get_staged_bytes());
        let Some(index) = self.find_interested_replica(&header, item) else { return Ok(()) };
        let member = &mut self.members[index];
        let is_staged = class != Class::Live
            || header.change_count as usize > MAX_ATOMIC_CHANGES
            || staged_bytes > MAX_UNSTAGED_BYTES;
        let excess =
            if class == Class::Live && member.live_limiter.admit(self.now, RECEIVER_LIVE_RATE, item.len()).is_err() {
                Some("rate")
            } else {
                (is_staged && !self.has_staging_room(index, staged_bytes)).then_some("staged bytes")
            };
        if let Some(budget) = excess {
            self.defer_transaction(index, &header, budget, &[]);
            return Ok(());
        }
        match sealed.start_validation() {
            Ok(mut validation) => {
                validation.skip_prefix(progress.validation);
                let (source, item) = (connection, item.clone());
                self.advance_validation(UnvalidatedTransaction {
                    index,
                    source,
                    item,
                    class,
                    is_forwarded: progress.is_forwarded,
                    staged_bytes,
                    validation,
                });
            }
            Err(error) => self.quarantine_transaction(&header, error, item),
        }
        Ok(())
    }

    /// Sets aside a transaction that its owner sealed with invalid content.
    pub(super) fn quarantine_transaction(&mut self, header: &TransactionHeader, error: InputError, item: &[u8]) {
        self.reject(Some(header.owner), error, item);
        let Some(member) = self.members.get_mut(header.owner) else { return };
        let rejected = Coverage { epoch: header.epoch, versions: header.get_versions().into() };
        if header.epoch >= member.replica.epoch.start {
            member.quarantine(&rejected);
            self.schedule_quarantine_reports();
        }
    }

    fn handle_notice(&mut self, connection: ConnectionId, item: &Bytes, class: Class) -> Result<(), InputError> {
        let notice = Notice::decode(item)?;
        let origin = match &notice {
            Notice::Record { origin, .. } => *origin,
            Notice::EpochOpened { head, .. } => head.owner,
            Notice::BulkSent { owner, .. } => *owner,
        };
        if !matches!(notice, Notice::Record { .. }) {
            self.admit_notice(origin, item.len())?;
        }
        match notice {
            Notice::Record { entry, .. } => {
                // A record that sync delivered first has been flooded from here already.
                if !self.accept_entry(entry)? {
                    return Ok(());
                }
                self.own_record.pacing.observe_flooded_record(self.now);
            }
            Notice::EpochOpened { head, epoch } if epoch.start == head.coverage.epoch => {
                self.handle_epoch_opened(connection, &head, epoch)
            }
            Notice::EpochOpened { .. } => {
                return Err(RejectionReason::Malformed.with_detail("a notice names two different epochs"));
            }
            Notice::BulkSent { owner, coverage, delay_ms } => {
                if let Some(index) = self.members.get_index(owner) {
                    self.expect_bulk(index, &coverage, millis(delay_ms.min(MAX_BULK_DELAY_MS).into()));
                }
            }
        }
        self.forward_item(item, class, self.members.get_index(origin), Some(connection));
        Ok(())
    }
}
