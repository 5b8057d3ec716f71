//! The readable log of a replay.

use std::fmt::Display;

use bytes::Bytes;
use zroute_proto::wire::{CompactItem, Datagram, Message, Notice, PACK_KIND, Part, split_items, unpack_items};
use zroute_proto::{Channel, NodeId, SealedTransaction};

use crate::fleet::START_TIME;
use crate::network::Input;
use crate::workload::format_node_name;
use crate::{HostIndex, Time};

const MAX_LINE_CHARACTERS: usize = 1500;

/// Prints events to standard error, with node names in place of their hashes.
pub(crate) struct Tracer {
    names: Vec<(String, String)>,
}

fn describe_item(item: &[u8]) -> String {
    if item.first() == Some(&PACK_KIND)
        && let Ok(items) = unpack_items(&Bytes::copy_from_slice(item))
    {
        return format!("Pack [{}]", Vec::from_iter(split_items(&items).flatten().map(describe_item)).join(" | "));
    }
    let mut compact = CompactItem::default();
    if compact.decode(item).is_ok() {
        return format!("Compact {:?}", Vec::from_iter(compact.iter().map(|transaction| transaction.header)));
    }
    match (SealedTransaction::decode(Bytes::copy_from_slice(item)), Notice::decode(item)) {
        (Ok(transaction), _) => format!("{:?}", transaction.header),
        (_, notice) => format!("{notice:?}"),
    }
}

fn describe_input(input: &Input) -> String {
    match input {
        Input::Connected(_) => "connected".to_owned(),
        Input::Closed(_) => "closed".to_owned(),
        Input::ChannelDrained => "drained".to_owned(),
        Input::Datagram(_, bytes) => match Datagram::decode(bytes) {
            Ok(Datagram::Data { sequence, items, .. }) => {
                let descriptions = split_items(items).flatten().map(describe_item);
                descriptions.fold(format!("Data {sequence}"), |text, description| format!("{text} | {description}"))
            }
            datagram => format!("{datagram:?}"),
        },
        Input::Message(_, Channel::Bulk, bytes) if let Ok(part) = Part::decode(bytes) => {
            format!("Part {} of {} {:?}", part.position, part.part_count, part.header)
        }
        Input::Message(_, Channel::Bulk, bytes) => format!("Bulk {}", describe_item(bytes)),
        Input::Message(_, channel, bytes) => format!("{:?}", Message::decode(bytes, *channel)),
    }
}

impl Tracer {
    pub(crate) fn new(host_count: usize) -> Self {
        let pair_names = |name: String| (format!("{:?}", NodeId::from_name(&name)), name);
        Self { names: (0..host_count).map(format_node_name).map(pair_names).collect() }
    }

    pub(crate) fn print_line(&self, now: Time, text: impl Display) {
        let text = self.names.iter().fold(text.to_string(), |text, (hash, name)| text.replace(hash, name));
        eprintln!("{:9.4} {text:.MAX_LINE_CHARACTERS$}", (now - START_TIME).as_secs_f64());
    }

    pub(crate) fn print_input(&self, now: Time, host: HostIndex, peer: Option<HostIndex>, input: &Input) {
        if let Some(connection) = input.get_connection() {
            let peer = peer.map_or("?".to_owned(), format_node_name);
            self.print_line(now, format_args!("n{host} <- {peer} #{}: {}", connection.0 / 2, describe_input(input)));
        }
    }
}
