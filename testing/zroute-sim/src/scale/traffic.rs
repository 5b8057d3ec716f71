//! Counts delivered payload bytes by kind of message, and by their direction relative to region 0.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use zroute_proto::wire::{Datagram, Message, NOTICE_KIND, split_items};
use zroute_proto::{Channel, ConnectionId};

use crate::network::Input;

/// Bytes into region 0, out of it, between other regions, and within regions.
type ByteCounts = [u64; 4];

#[derive(Clone, Debug, Default)]
pub(crate) struct TrafficMeter {
    byte_counts: BTreeMap<&'static str, ByteCounts>,
    /// The connections on which a standby hello has arrived.
    standby_connections: BTreeSet<ConnectionId>,
    /// Rows and tombstones of the snapshots that entered region 0, and of those that left it.
    pub(super) entry_counts: [u64; 2],
}

fn get_message_kind(message: &Message) -> &'static str {
    match message {
        Message::Digest { .. } | Message::Differences(_) => "anti-entropy",
        Message::EntryRequest(_) | Message::Entries(_) | Message::Notice(_) => "link map sync",
        Message::FetchRequests(_) => "fetch requests",
        Message::FetchReplies(_) => "fetch replies",
        Message::Merged(_) => "merge reports",
        Message::HeadRequest { .. } | Message::HeadReplies(_) => "head requests",
        Message::Routed(_) => "routed",
        _ => "other messages",
    }
}

impl TrafficMeter {
    pub(super) fn count_heartbeat_bytes(&self) -> u64 {
        self.byte_counts.get("heartbeats").map_or(0, |counts| counts.iter().sum())
    }

    /// Counts an input that came from `source_region` to `region`.
    pub(crate) fn record_input(&mut self, source_region: usize, region: usize, input: &Input) {
        let direction = match (source_region, region) {
            _ if source_region == region => 3,
            (_, 0) => 0,
            (0, _) => 1,
            _ => 2,
        };
        let mut add_bytes = |kind, count: usize| self.byte_counts.entry(kind).or_default()[direction] += count as u64;
        match input {
            Input::Datagram(connection, bytes) => match Datagram::decode(bytes) {
                Ok(Datagram::StandbyHello(_)) => {
                    self.standby_connections.insert(*connection);
                    add_bytes("hellos and repair", bytes.len())
                }
                Ok(Datagram::Data { .. }) if self.standby_connections.contains(connection) => {
                    add_bytes("standby streams", bytes.len())
                }
                Ok(Datagram::Data { items, .. }) => {
                    for item in split_items(items).flatten() {
                        add_bytes(
                            if item.first() == Some(&NOTICE_KIND) { "notices" } else { "transactions" },
                            item.len(),
                        );
                    }
                }
                Ok(Datagram::Heartbeats(_)) => add_bytes("heartbeats", bytes.len()),
                _ => add_bytes("hellos and repair", bytes.len()),
            },
            Input::Message(_, Channel::Bulk, bytes) => add_bytes("bulk", bytes.len()),
            Input::Message(_, Channel::Sync, bytes) if direction == 3 => add_bytes("fetch replies", bytes.len()),
            Input::Message(_, channel, bytes) => {
                let Ok(message) = Message::decode(bytes, *channel) else { return };
                add_bytes(get_message_kind(&message), bytes.len());
                if let (Message::FetchReplies(replies), Some(count)) = (message, self.entry_counts.get_mut(direction)) {
                    for (_, reply) in replies {
                        *count += reply.get_snapshot().map_or(0, |snapshot| snapshot.sent.count_dots());
                    }
                }
            }
            _ => {}
        }
    }
}

impl fmt::Display for TrafficMeter {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:18}{:>10}{:>10}{:>10}{:>10}", "payload MB", "in", "out", "others", "local")?;
        let totals = std::array::from_fn(|direction| self.byte_counts.values().map(|counts| counts[direction]).sum());
        for (kind, counts) in self.byte_counts.iter().chain([(&"total", &totals)]) {
            write!(formatter, "\n{:10}{kind:18}", "")?;
            counts.iter().try_for_each(|count| write!(formatter, "{:10.2}", *count as f64 / 1e6))?;
        }
        Ok(())
    }
}
