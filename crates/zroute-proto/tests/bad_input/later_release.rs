//! A node whose neighbor runs a later release, which follows the README's rules for changing the wire format.

use bytes::Bytes;
use zroute_proto::wire::{Datagram, FIRST_UNKNOWN_KIND, Message, NOTICE_KIND, Notice, Payload, UnknownFields};
use zroute_proto::{Channel, RejectionReason};

use crate::fixture::{FAULTY as LATER, Fixture, HEALTHY, NAMES, NODE, create_entry, get_id};
use crate::generator::{DATAGRAM_KINDS, Generator, MESSAGE_KINDS, NOTICE_KINDS};
use crate::inputs::seal_bytes;

const NEW_FIELD: &[u8] = b"\x01\x03new";
const NEW_VARIANT: u32 = 1000;

fn append_field(encoded: &[u8]) -> Bytes {
    seal_bytes(&[&encoded[..encoded.len() - 8], NEW_FIELD].concat())
}

/// Returns an uncompressed message that consists of `value` and a further field.
fn encode_extended_message(value: &impl serde::Serialize) -> Bytes {
    seal_bytes(&[&postcard::to_stdvec(&(0u8, value)).unwrap(), NEW_FIELD].concat())
}

fn create_unknown_item(kind: u8, body: &[u8]) -> Bytes {
    seal_bytes(&postcard::to_stdvec(&(kind, NEW_VARIANT, get_id(LATER), body)).unwrap())
}

fn count_skipped_inputs(fixture: &Fixture) -> u64 {
    fixture.node.get_counters().iter().find(|counter| counter.name == "skipped_inputs").unwrap().value
}

#[test]
fn trailing_field_changes_no_datagram_notice_or_message() {
    let seed = Vec::from_iter((0..4000u32).map(|index| (index.wrapping_mul(2_654_435_761) >> 24) as u8));
    let mut generator = Generator::new(&seed, false);
    for kind in 0..DATAGRAM_KINDS {
        let datagram = generator.draw_datagram(kind, b"\x01x");
        assert_eq!(Datagram::decode(&append_field(&datagram.encode())), Ok(datagram));
    }
    for kind in 0..NOTICE_KINDS {
        let notice = generator.draw_notice(kind);
        assert_eq!(Notice::decode(&append_field(&notice.encode())), Ok(notice));
    }
    for kind in 0..MESSAGE_KINDS {
        let message = generator.draw_message(kind);
        assert_eq!(Message::decode(&encode_extended_message(&message), Channel::Control), Ok(message));
    }
}

#[test]
fn unknown_datagram_and_message_are_counted_and_not_rejected() {
    let mut fixture = Fixture::start();
    fixture.send_datagram(LATER, &seal_bytes(&postcard::to_stdvec(&(NEW_VARIANT, "body")).unwrap()));
    fixture.send_bytes(LATER, Channel::Control, encode_extended_message(&NEW_VARIANT));
    fixture.run_for(50);
    assert_eq!((count_skipped_inputs(&fixture), &fixture.rejections[..]), (2, &[][..]));
    assert!(!fixture.take_sent_messages().contains(&(LATER, Message::MessageRejected)));
}

#[test]
fn unknown_and_extended_items_are_flooded_on_unchanged_and_once() {
    let entry = create_entry(NAMES[LATER], 2, [get_id(NODE)].into_iter());
    let record = append_field(&Notice::Record { origin: get_id(LATER), entry }.encode());
    for item in [create_unknown_item(NOTICE_KIND, b"x"), create_unknown_item(FIRST_UNKNOWN_KIND, b"x"), record] {
        let mut fixture = Fixture::start();
        for is_duplicate in [false, true] {
            fixture.send_item(LATER, &item);
            fixture.run_for(30);
            assert_eq!(fixture.list_sent_items().contains(&item), !is_duplicate, "{item:?}");
            fixture.take_sent_messages();
        }
        assert_eq!(fixture.rejections, []);
    }
}

#[test]
fn unknown_items_are_flooded_only_within_the_size_and_budget_of_notices() {
    let mut fixture = Fixture::start();
    let count_relayed_items = |fixture: &mut Fixture| {
        fixture.run_for(0);
        let messages = fixture.take_sent_messages();
        messages.iter().filter(|(peer, message)| *peer == HEALTHY && matches!(message, Message::Notice(_))).count()
    };
    fixture.send_bytes(LATER, Channel::Bulk, create_unknown_item(u8::MAX, &[0; 100_000]));
    assert_eq!((count_relayed_items(&mut fixture), &fixture.rejections[..]), (0, &[][..]));
    for byte in 0..20 {
        fixture.send_bytes(LATER, Channel::Bulk, create_unknown_item(u8::MAX, &[byte; 60_000]));
    }
    assert_eq!(count_relayed_items(&mut fixture), 4);
    assert_eq!(
        fixture.rejections.iter().filter(|rejection| rejection.reason == RejectionReason::OverBudget).count(),
        16
    );
}

#[test]
fn unknown_fields_of_a_link_record_reach_nodes_that_fetch_it_later() {
    let mut fixture = Fixture::start();
    let mut entry = create_entry(NAMES[LATER], 2, [get_id(NODE)].into_iter());
    entry.record.unknown_fields = UnknownFields(NEW_FIELD.into());
    fixture.send_item(LATER, &Notice::Record { origin: get_id(LATER), entry: entry.clone() }.encode());
    fixture.send_message(HEALTHY, &Message::EntryRequest(vec![get_id(LATER)]));
    fixture.run_for(50);
    assert!(fixture.take_sent_messages().contains(&(HEALTHY, Message::Entries(vec![entry.clone()]))));

    entry.record.unknown_fields = UnknownFields(vec![0; 1025].into());
    assert!(Message::decode(&Message::Entries(vec![entry]).encode(), Channel::Control).is_err());
}

#[test]
fn routed_extension_is_relayed_and_its_destination_skips_it() {
    let mut fixture = Fixture::start();
    let payload = Payload::Extension(NEW_VARIANT, NEW_FIELD.into());
    fixture.send_routed(LATER, HEALTHY, payload.clone(), 1);
    fixture.send_routed(LATER, NODE, payload.clone(), 1);
    fixture.run_for(50);
    let is_relayed = |(peer, message): &(usize, Message)| {
        *peer == HEALTHY
            && matches!(message, Message::Routed(batch) if batch.iter().any(|routed| routed.payload == payload))
    };
    assert!(fixture.take_sent_messages().iter().any(is_relayed));
    assert_eq!((count_skipped_inputs(&fixture), &fixture.rejections[..]), (1, &[][..]));
}
