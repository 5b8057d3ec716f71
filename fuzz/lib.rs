//! The checks that the fuzz targets run. A panic is a finding, also one that a decoder would contain.

#![forbid(unsafe_code)]

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../crates/zroute-proto/tests/bad_input/fixture.rs"]
mod fixture;
#[path = "../crates/zroute-proto/tests/bad_input/generator.rs"]
mod generator;
#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../crates/zroute-proto/tests/bad_input/inputs.rs"]
mod inputs;
#[path = "../crates/zroute-proto/tests/bad_input/sequences.rs"]
mod sequences;

use bytes::Bytes;
use zroute_proto::log::{FORMAT_VERSION, replay};
use zroute_proto::wire::{Datagram, Message, Notice, Part, unpack_items};
use zroute_proto::{Channel, SealedTransaction};

use self::fixture::{FAULTY, Fixture};
use self::inputs::seal_bytes;

/// Gives `content` a good checksum, since a fuzzer cannot find one, and passes it to every decoder.
///
/// Whatever decodes must survive a round trip, and then goes to a node.
pub fn check_wire(content: &[u8]) {
    let bytes = seal_bytes(content);
    if let Ok(datagram) = Datagram::decode(&bytes) {
        assert_eq!(Datagram::decode(&datagram.encode()).as_ref(), Ok(&datagram));
        deliver_input(|fixture| fixture.send_datagram(FAULTY, &bytes));
    }
    if let Ok(notice) = Notice::decode(&bytes) {
        assert_eq!(Notice::decode(&notice.encode()), Ok(notice));
        deliver_input(|fixture| fixture.send_bytes(FAULTY, Channel::Bulk, bytes.clone()));
    }
    if let Ok(message) = Message::decode(&bytes, Channel::Sync) {
        assert_eq!(Message::decode(&message.encode(), Channel::Sync), Ok(message));
        deliver_input(|fixture| fixture.send_bytes(FAULTY, Channel::Sync, bytes.clone()));
    }
    if let Ok(part) = Part::decode(&bytes) {
        assert_eq!(Part::decode(&part.encode()), Ok(part));
        deliver_input(|fixture| fixture.send_bytes(FAULTY, Channel::Bulk, bytes.clone()));
    }
    if unpack_items(&bytes).is_ok() {
        deliver_input(|fixture| fixture.send_bytes(FAULTY, Channel::Bulk, bytes.clone()));
    }
    let decode_transaction = |bytes| SealedTransaction::decode(bytes)?.validate();
    if let Ok(transaction) = decode_transaction(bytes.clone()) {
        assert_eq!(decode_transaction(transaction.header.encode(&transaction.changes)), Ok(transaction));
        deliver_input(|fixture| fixture.send_bytes(FAULTY, Channel::Bulk, bytes.clone()));
    }
}

fn deliver_input(send_input: impl FnOnce(&mut Fixture)) {
    let mut fixture = Fixture::start();
    send_input(&mut fixture);
    fixture.run_for(50);
    sequences::check_output(&mut fixture);
}

/// Replays `input` as it is, then with good checksums on the frames that it outlines, and starts a node from each.
pub fn check_log(input: &[u8]) {
    for file in [input, &repair_checksums(input)] {
        if let Ok(replay) = replay(file)
            && let Ok(mut fixture) = Fixture::create(Some(replay), |_| {})
        {
            fixture.run_for(0);
        }
    }
}

/// Keeps the frame lengths and payloads of `input`, so that a real log is a useful seed, and an unchanged one.
fn repair_checksums(input: &[u8]) -> Vec<u8> {
    let mut file = seal_bytes(&[b"ZROUTLOG".as_slice(), &FORMAT_VERSION.to_le_bytes()].concat()).to_vec();
    let mut rest = input.get(file.len()..).unwrap_or_default();
    while let Some((header, frame)) = rest.split_first_chunk::<16>() {
        let length = frame.len().min(u16::from_le_bytes([header[0], header[1]]).into());
        file.extend(seal_bytes(&(length as u64).to_le_bytes()));
        // Each transaction has a checksum of its own.
        let reseal = |item: &Bytes| seal_bytes(&item[..item.len().saturating_sub(8)]);
        let payload = match postcard::take_from_bytes::<Vec<Bytes>>(&frame[..length]) {
            Ok((items, [])) => postcard::to_stdvec(&items.iter().map(reseal).collect::<Vec<_>>()).unwrap(),
            _ => frame[..length].to_vec(),
        };
        file.extend(seal_bytes(&payload));
        rest = frame.get(length + 8..).unwrap_or_default();
    }
    file
}

/// Feeds a node the sequence of well-formed datagrams, messages, writes and delays that `input` selects.
pub fn check_node(input: &[u8]) {
    sequences::run_sequence(input);
}
