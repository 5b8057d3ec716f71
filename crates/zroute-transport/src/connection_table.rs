//! The connections, their timers and their work queues. No operation on the hot path visits an idle connection.
//!
//! A slot is QUIC's connection handle. A [`ConnectionId`] is a sequence number above the slot, so it is never reused.

use std::collections::{BTreeSet, VecDeque};
use std::time::Instant;

use zroute_network::ConnectionId;

use crate::congestion::SenderCounts;
use crate::connection::{Connection, Phase};
use crate::sender::Sender;

const SLOT_BITS: u32 = 16;
/// The slot in the identifier of an attempt that never had a connection.
pub(crate) const NO_SLOT: usize = (1 << SLOT_BITS) - 1;

pub(crate) fn get_slot(id: ConnectionId) -> usize {
    id.0 as usize & NO_SLOT
}

/// Sums over all connections.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub(crate) established_count: usize,
    pub(crate) incoming_handshake_count: usize,
    pub(crate) outgoing_handshake_count: usize,
    pub(crate) sender_counts: SenderCounts,
    pub(crate) partial_bytes: usize,
}

impl Totals {
    fn from_connection(connection: &Connection) -> Self {
        let is_handshake = matches!(connection.phase, Phase::Handshake { .. });
        Self {
            established_count: connection.get_sender().is_some().into(),
            incoming_handshake_count: (is_handshake && connection.quic.side().is_server()).into(),
            outgoing_handshake_count: (is_handshake && connection.quic.side().is_client()).into(),
            sender_counts: connection.get_sender().map(Sender::count_senders).unwrap_or_default(),
            partial_bytes: connection.get_partial_bytes(),
        }
    }

    fn replace_term(&mut self, old: Self, new: Self) {
        let replace = |sum: &mut usize, old, new| *sum = *sum + new - old;
        replace(&mut self.established_count, old.established_count, new.established_count);
        replace(&mut self.incoming_handshake_count, old.incoming_handshake_count, new.incoming_handshake_count);
        replace(&mut self.outgoing_handshake_count, old.outgoing_handshake_count, new.outgoing_handshake_count);
        replace(&mut self.sender_counts.bulk, old.sender_counts.bulk, new.sender_counts.bulk);
        replace(&mut self.sender_counts.local_bulk, old.sender_counts.local_bulk, new.sender_counts.local_bulk);
        replace(&mut self.sender_counts.sync, old.sender_counts.sync, new.sender_counts.sync);
        replace(&mut self.partial_bytes, old.partial_bytes, new.partial_bytes);
    }
}

/// A first-in, first-out queue that holds each slot at most once.
#[derive(Default)]
pub(crate) struct SlotQueue {
    slots: VecDeque<usize>,
    is_queued: Vec<bool>,
}

impl SlotQueue {
    pub(crate) fn push(&mut self, slot: usize) {
        if slot >= self.is_queued.len() {
            self.is_queued.resize(slot + 1, false);
        }
        if !std::mem::replace(&mut self.is_queued[slot], true) {
            self.slots.push_back(slot);
        }
    }

    pub(crate) fn pop(&mut self) -> Option<usize> {
        self.slots.pop_front().inspect(|&slot| self.is_queued[slot] = false)
    }

    pub(crate) fn len(&self) -> usize {
        self.slots.len()
    }
}

struct Entry {
    connection: Connection,
    deadline: Option<Instant>,
    /// This connection's term in the table's totals.
    term: Totals,
}

#[derive(Default)]
pub(crate) struct ConnectionTable {
    entries: Vec<Option<Box<Entry>>>,
    timers: BTreeSet<(Instant, usize)>,
    last_sequence: u64,
    pub(crate) totals: Totals,
}

impl ConnectionTable {
    pub(crate) fn allocate_id(&mut self, slot: usize) -> ConnectionId {
        self.last_sequence += 1;
        ConnectionId(self.last_sequence << SLOT_BITS | slot as u64)
    }

    pub(crate) fn insert(&mut self, connection: Connection) {
        let slot = get_slot(connection.id);
        if slot >= self.entries.len() {
            self.entries.resize_with(slot + 1, || None);
        }
        self.entries[slot] = Some(Box::new(Entry { connection, deadline: None, term: Totals::default() }));
        self.update_totals(slot);
    }

    pub(crate) fn remove(&mut self, slot: usize) {
        self.set_deadline(slot, None);
        if let Some(entry) = self.entries[slot].take() {
            self.totals.replace_term(entry.term, Totals::default());
        }
    }

    pub(crate) fn get(&self, id: ConnectionId) -> Option<&Connection> {
        Some(&self.entries.get(get_slot(id))?.as_ref()?.connection).filter(|connection| connection.id == id)
    }

    pub(crate) fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection> {
        self.get_by_slot(get_slot(id)).filter(|connection| connection.id == id)
    }

    pub(crate) fn get_by_slot(&mut self, slot: usize) -> Option<&mut Connection> {
        Some(&mut self.entries.get_mut(slot)?.as_mut()?.connection)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Connection> {
        self.entries.iter().flatten().map(|entry| &entry.connection)
    }

    /// Brings the totals up to date after the connection in `slot` has changed.
    pub(crate) fn update_totals(&mut self, slot: usize) {
        let Some(entry) = &mut self.entries[slot] else { return };
        let term = Totals::from_connection(&entry.connection);
        self.totals.replace_term(std::mem::replace(&mut entry.term, term), term);
    }

    pub(crate) fn set_deadline(&mut self, slot: usize, deadline: Option<Instant>) {
        let Some(entry) = self.entries[slot].as_mut().filter(|entry| entry.deadline != deadline) else { return };
        if let Some(previous) = std::mem::replace(&mut entry.deadline, deadline) {
            self.timers.remove(&(previous, slot));
        }
        self.timers.extend(deadline.map(|deadline| (deadline, slot)));
    }

    pub(crate) fn get_next_deadline(&self) -> Option<Instant> {
        self.timers.first().map(|timer| timer.0)
    }

    pub(crate) fn count_timers(&self) -> usize {
        self.timers.len()
    }

    /// Cancels a timer that has expired and returns its slot.
    pub(crate) fn pop_expired(&mut self, now: Instant) -> Option<usize> {
        let &(_, slot) = self.timers.first().filter(|timer| timer.0 <= now)?;
        self.set_deadline(slot, None);
        Some(slot)
    }
}
