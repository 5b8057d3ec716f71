//! Messages on the reliable channels, and the budgets for the work that one neighbor can cause.
//!
//! A correct peer stays far below them. The README lists all budgets.

use std::time::Duration;

use bytes::Bytes;

use super::LinkSet;
use crate::data::compression::get_raw_length;
use crate::data::label::NodeId;
use crate::encoding::MAX_STRUCTURE_BYTES;
use crate::environment::Environment;
use crate::network::{Channel, ConnectionId, Network};
use crate::rate_limiter::{Rate, RateLimiter};
use crate::rejection::{InputError, RejectionReason};
use crate::timers::Time;
use crate::wire::Message;

/// A neighbor with more unsent control bytes is disconnected. The next connection starts with anti-entropy.
const MAX_CONTROL_BACKLOG_BYTES: usize = 32 << 20;
/// Messages that are only relayed are dropped above this backlog, so that a third node cannot cause a disconnection.
const MAX_RELAY_BACKLOG_BYTES: usize = 16 << 20;
/// Control and sync messages of one link. Above it the link is closed, since a reliable channel drops nothing.
const MESSAGE_RATE: Rate = Rate { per_second: 5000, burst: 20_000 };
/// Decompressed bytes of one neighbor's messages, over all its connections. Above it the link is closed too.
const DECODE_RATE: Rate = Rate { per_second: 8 << 20, burst: 32 << 20 };
/// A snapshot's entries are only copied, so this many of their bytes count as one. Requested ones do not count.
const COPIED_BYTES_PER_DECODED_BYTE: usize = 16;
/// Work for one link's requests, in units of the time to scan one row. Above it requests are ignored, and repeated.
const WORK_RATE: Rate = Rate { per_second: 2_000_000, burst: 4_000_000 };
/// Bytes that are copied and compressed in one unit of work.
pub(crate) const BYTES_PER_WORK_UNIT: usize = 32;

#[derive(Debug, Default)]
pub(crate) struct LinkBudgets {
    messages: RateLimiter,
    work: RateLimiter,
}

/// A message that waits for [`LinkSet::flush_outbox`].
#[derive(Debug)]
pub(super) struct OutgoingMessage {
    connection: ConnectionId,
    channel: Channel,
    encoded: Bytes,
    is_relayed: bool,
}

impl LinkSet {
    /// Returns the budgets of an ordinary or a standby link.
    fn get_budgets(&mut self, connection: ConnectionId) -> Option<&mut LinkBudgets> {
        let budgets = self.links.get_mut(&connection).map(|link| &mut link.budgets);
        budgets.or_else(|| Some(&mut self.standby.get_link_mut(connection)?.budgets))
    }

    /// Returns the neighbor on `connection`, which is unknown before its first hello and on an inbound standby link.
    pub(crate) fn get_neighbor_id(&self, connection: ConnectionId) -> Option<NodeId> {
        let id = self.links.get(&connection).and_then(|link| Some(link.peer?.id));
        id.or_else(|| Some(self.standby.get_provider(connection)?.0))
    }

    /// Queues a message on `channel`, or on the sync channel if it is too large for `channel`.
    pub(crate) fn send_message(&mut self, connection: ConnectionId, channel: Channel, message: &Message) {
        let encoded = message.encode();
        let length = get_raw_length(&encoded).unwrap_or(0).max(encoded.len());
        let channel = if length <= channel.get_max_message_bytes() { channel } else { Channel::Sync };
        let is_relayed = matches!(message, Message::Routed(_) | Message::HeadReplies(_) | Message::Propagation(..));
        self.outbox.push(OutgoingMessage { connection, channel, encoded, is_relayed });
    }

    pub(crate) fn get_own_lateness(&self) -> Duration {
        self.lateness.get_peak()
    }

    /// Passes a message to the transport, which would otherwise take the lateness of both ends for a queue on the path.
    pub(crate) fn transmit_message(
        &self,
        network: &mut dyn Network,
        connection: ConnectionId,
        channel: Channel,
        encoded: Bytes,
    ) {
        if let Some(link) = self.links.get(&connection) {
            network.set_scheduling_delay(connection, self.get_own_lateness() + link.lateness.get_lateness());
        }
        network.send_message(connection, channel, encoded);
    }

    pub(crate) fn flush_outbox(&mut self, env: &mut Environment, network: &mut dyn Network) {
        for OutgoingMessage { connection, channel, encoded, is_relayed } in std::mem::take(&mut self.outbox) {
            let backlog_bytes = network.get_queued_bytes(connection, channel);
            if is_relayed && backlog_bytes > MAX_RELAY_BACKLOG_BYTES {
                continue;
            }
            if channel == Channel::Control && backlog_bytes > MAX_CONTROL_BACKLOG_BYTES {
                self.close_link(env, connection);
            } else {
                self.transmit_message(network, connection, channel, encoded);
            }
        }
        self.closing.drain(..).for_each(|connection| network.close(connection));
    }

    /// Quarantines input that is the fault of the neighbor or of the path.
    pub(crate) fn reject_from_link(
        &self,
        env: &mut Environment,
        connection: ConnectionId,
        error: InputError,
        input: &[u8],
    ) {
        env.reject(self.get_neighbor_id(connection), error, input);
    }

    /// Returns whether to handle another control or sync message. If not, the link has been closed.
    pub(crate) fn admit_message(&mut self, env: &mut Environment, connection: ConnectionId) -> bool {
        let Some(budgets) = self.get_budgets(connection) else { return false };
        let is_admitted = budgets.messages.admit(env.now, MESSAGE_RATE, 1).is_ok()
            && self.decoding_limiters.admit(env.now, DECODE_RATE, self.get_neighbor_id(connection), 0);
        if !is_admitted {
            let error = RejectionReason::OverBudget.with_detail("disconnected: over the budget for messages");
            self.reject_from_link(env, connection, error, &[]);
            self.close_link(env, connection);
        }
        is_admitted
    }

    /// Charges the neighbor for decoding a message with `entry_bytes` of snapshots, of which `requested_bytes` were requested.
    pub(crate) fn charge_decoding(
        &mut self,
        now: Time,
        connection: ConnectionId,
        raw_bytes: usize,
        (entry_bytes, requested_bytes): (usize, usize),
    ) {
        let cost = raw_bytes.saturating_sub(entry_bytes).min(MAX_STRUCTURE_BYTES)
            + raw_bytes.saturating_sub(requested_bytes) / COPIED_BYTES_PER_DECODED_BYTE;
        self.decoding_limiters.charge(now, DECODE_RATE, self.get_neighbor_id(connection), cost);
    }

    /// Returns whether to do `work_units` of work for a neighbor's request. If not, the request is reported.
    pub(crate) fn admit_work(&mut self, env: &mut Environment, connection: ConnectionId, work_units: usize) -> bool {
        let Some(budgets) = self.get_budgets(connection) else { return false };
        let is_admitted = budgets.work.admit(env.now, WORK_RATE, work_units).is_ok();
        if !is_admitted {
            let error = RejectionReason::OverBudget.with_detail("ignored: over the budget for requests");
            self.reject_from_link(env, connection, error, &[]);
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::{Fixture, RecordingNetwork, START};
    use crate::timers::millis;
    use crate::wire::Lateness;

    /// K1071.
    #[test]
    fn transport_learns_the_lateness_of_both_ends_with_each_message() {
        let (mut fixture, mut network, connection) = (Fixture::new(), RecordingNetwork::default(), ConnectionId(1));
        fixture.connect_neighbor_in_region("peer", "home", connection);
        let report_lateness = |hello: &mut crate::wire::Hello<'_>| hello.lateness = Lateness::from_duration(millis(40));
        fixture.receive_modified_hello("peer", "home", connection, report_lateness);
        fixture.links.set_wake_time(START);
        fixture.run_link_timers(millis(25));
        fixture.links.send_message(connection, Channel::Control, &Message::MessageRejected);
        fixture.links.flush_outbox(&mut fixture.env, &mut network);
        assert_eq!(network.scheduling_delays, [(connection, millis(65))]);
    }
}
