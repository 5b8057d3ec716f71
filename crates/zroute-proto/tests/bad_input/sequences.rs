//! Feeds a node arbitrary sequences of well-formed input. A fuzz target runs the same function.

use zroute_proto::log::{Damage, replay};
use zroute_proto::wire::{CompactWriter, FetchReply, Message, Notice, Payload, pack_items};
use zroute_proto::{Channel, ConnectionId, MAX_DATAGRAM_BYTES, SealedTransaction, Write, WriteId};

use crate::fixture::{Fixture, NAMES, NEIGHBORS};
use crate::generator::{DATAGRAM_KINDS, Generator, MESSAGE_KINDS};

fn run_step(fixture: &mut Fixture, generator: &mut Generator<'_>) {
    let peer = generator.choose(&NEIGHBORS);
    let (now, connection) = (fixture.now, ConnectionId(peer as u64));
    match generator.draw_below(30) {
        0..6 => fixture.send_item(peer, &generator.draw_item()),
        6 => fixture.send_bytes(peer, Channel::Bulk, generator.draw_item()),
        7..15 => {
            let kind = generator.draw_below(MESSAGE_KINDS);
            fixture.send_message(peer, &generator.draw_message(kind));
        }
        15 | 16 => {
            let (kind, items) = (generator.draw_below(DATAGRAM_KINDS), generator.draw::<[u8; 3]>());
            fixture.send_datagram(peer, &generator.draw_datagram(kind, &items).encode());
        }
        17 => {
            fixture.node.handle_closed(now, connection);
            fixture.node.handle_connected(now, connection);
        }
        18 => fixture.write_rows(&[generator.choose(&["a", "b", "c"]).into()]),
        24 | 25 => fixture.send_bytes(peer, Channel::Bulk, generator.draw_part().encode()),
        26 => {
            let item = postcard::to_stdvec(&generator.draw_item()).unwrap();
            fixture.send_bytes(peer, Channel::Bulk, pack_items(&item.repeat(1 + 2000 / item.len())));
        }
        27..30 => {
            let (mut writer, (header, changes)) = (CompactWriter::default(), generator.draw_transaction());
            writer.push_whole_item(&header.encode(&changes));
            let mut item = writer.get_item().to_vec();
            let index = usize::from(generator.draw::<u8>()) % (2 * item.len());
            item.get_mut(index).into_iter().for_each(|byte| *byte = generator.draw());
            fixture.send_item(peer, &item);
        }
        19 => {
            let write = Write::Mute { node: generator.choose(&NAMES).into(), is_muted: generator.draw() };
            fixture.node.submit_write(now, WriteId(0), write);
        }
        20 => drop(fixture.node.remove_member(now, generator.choose(&NAMES))),
        _ => fixture.run_for(generator.choose(&[0, 20, 600, 3500])),
    }
}

/// Checks that a correct neighbor would accept everything that the node has sent.
pub(crate) fn check_output(fixture: &mut Fixture) {
    assert!(fixture.network.datagrams.iter().all(|(_, datagram)| datagram.len() <= MAX_DATAGRAM_BYTES));
    for item in fixture.list_sent_items() {
        match item[0] {
            0 => drop(SealedTransaction::decode(item).unwrap().validate().unwrap()),
            // A fragment does not decode by itself.
            2 => {}
            // No transaction here is large enough for the node to split it.
            3 => assert!(fixture.relayed_parts.contains(&item), "forwarded without validation: {item:?}"),
            _ => drop(Notice::decode(&item).unwrap()),
        }
    }
    for (_, message) in fixture.take_sent_messages() {
        match message {
            Message::FetchReplies(replies) => replies.iter().for_each(|(_, reply)| {
                if let FetchReply::Snapshot(snapshot) = reply {
                    snapshot.validate().unwrap();
                }
            }),
            Message::Routed(messages) => messages.iter().for_each(|routed| {
                if let Payload::SnapshotAnswer(snapshot) = &routed.payload {
                    snapshot.validate().unwrap();
                }
            }),
            _ => {}
        }
    }
}

/// Panics if the node panics, spins, sends invalid bytes or writes a log that it cannot replay.
pub(crate) fn run_sequence(input: &[u8]) {
    let mut generator = Generator::new(input, true);
    let mut fixture = if generator.draw_below(4) == 3 {
        // This node stays in its first phase until a neighbor sends it the link map.
        let mut fixture = Fixture::create(None, |config| config.bootstrap = false).unwrap();
        fixture.connect_neighbors();
        fixture
    } else {
        Fixture::start_with(|config| config.retention = std::time::Duration::from_secs(4))
    };
    fixture.node.set_change_capture(generator.draw());
    while !generator.is_exhausted() {
        generator.last_nonce = fixture.last_nonce;
        run_step(&mut fixture, &mut generator);
        check_output(&mut fixture);
    }
    fixture.run_for(600);
    check_output(&mut fixture);
    if !fixture.log_file.is_empty() {
        assert_eq!(replay(&fixture.log_file).unwrap().damage, Damage::None);
    }
}

#[cfg(test)]
proptest::proptest! {
    #[test]
    fn node_survives_and_emits_only_valid_bytes(input in proptest::collection::vec(0..=u8::MAX, 0..3000)) {
        run_sequence(&input);
    }
}
