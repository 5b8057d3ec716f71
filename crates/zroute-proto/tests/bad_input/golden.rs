//! Files that pin the released formats. A change that breaks one needs a new format version.
//!
//! `UPDATE_GOLDEN=1 cargo test -p zroute-proto --test bad_input golden` rewrites the files of the current versions.

use std::fmt::Write;
use std::{env, fs};

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::log::{Damage, FORMAT_VERSION, replay};
use zroute_proto::wire::{
    CompactWriter, Datagram, FetchReply, Message, Notice, Part, Payload, pack_items, unpack_items,
};
use zroute_proto::{Change, Channel, PROTOCOL_VERSION, SealedTransaction};

use crate::fixture::{FAULTY, Fixture, NODE, create_transaction, expand_pack, get_id};
use crate::generator::{DATAGRAM_KINDS, Generator, MESSAGE_KINDS, NOTICE_KINDS, PAYLOAD_KINDS, REPLY_KINDS};
use crate::inputs::{create_ids, create_upserts};
use crate::log::{WrittenLog, restore_log};

/// Checks each record of a file, which is a line with a type and hexadecimal bytes, then a line with their meaning.
fn check_file(name: &str, create_records: fn() -> Vec<(&'static str, Bytes)>) {
    let path = format!("{}/tests/golden/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    if env::var_os("UPDATE_GOLDEN").is_some() {
        let mut text = String::new();
        for (type_name, bytes) in create_records() {
            writeln!(text, "{type_name} {}\n{}", hex::encode(&bytes), describe_record(type_name, &bytes)).unwrap();
        }
        fs::write(&path, text).unwrap();
    }
    let text = fs::read_to_string(&path).unwrap();
    let lines: Vec<&str> = text.lines().collect();
    assert_eq!(lines.len(), 2 * create_records().len(), "{path} lacks a record");
    for record in lines.chunks(2) {
        let (type_name, digits) = record[0].split_once(' ').unwrap();
        assert_eq!(describe_record(type_name, &hex::decode(digits).unwrap().into()), record[1], "in {path}");
    }
}

/// Decodes `bytes`, and checks that the value has the same encoding unless that depends on the release of zstd.
fn describe_record(type_name: &str, bytes: &Bytes) -> String {
    let (description, encoded) = match type_name {
        "datagram" => Datagram::decode(bytes).map(|datagram| (format!("{datagram:?}"), datagram.encode().into())),
        "notice" => Notice::decode(bytes).map(|notice| (format!("{notice:?}"), notice.encode())),
        "part" => Part::decode(bytes).map(|part| (format!("{part:?}"), part.encode())),
        "pack" => unpack_items(bytes).map(|items| (format!("items with hash {:016x}", xxh3_64(&items)), bytes.clone())),
        "compact" => {
            let items = expand_pack(bytes.clone());
            let mut writer = CompactWriter::default();
            assert!(items.iter().all(|item| writer.push_whole_item(item)));
            Ok((format!("items with hash {:016x}", xxh3_64(&items.concat())), writer.get_item().to_vec().into()))
        }
        "message" => Message::decode(bytes, Channel::Sync).map(|message| {
            if let Message::FetchReplies(replies) = &message
                && let (_, FetchReply::Snapshot(snapshot)) = &replies[0]
            {
                snapshot.validate().unwrap();
            }
            (format!("{message:?}"), if bytes[0] == 0 { message.encode() } else { bytes.clone() })
        }),
        "transaction" | "compressed" => SealedTransaction::decode(bytes.clone()).unwrap().validate().map(|valid| {
            let description = format!("{:?}, changes with hash {:016x}", valid.header, xxh3_64(&valid.changes));
            (description, if type_name == "compressed" { bytes.clone() } else { valid.header.encode(&valid.changes) })
        }),
        _ => Ok((format!("damage and table digest {:x?}", restore_log(bytes)), bytes.clone())),
    }
    .unwrap();
    assert_eq!(&encoded, bytes, "the encoding of {description} has changed");
    description
}

/// Returns the longest of many generated encodings, which has every variant and no empty list.
fn select_longest(encode: impl Fn(&mut Generator<'_>) -> Bytes) -> Bytes {
    let create_seed = |index: u64| -> Vec<u8> {
        (index * 100..(index + 1) * 100).flat_map(|word| xxh3_64(&word.to_le_bytes()).to_le_bytes()).collect()
    };
    (0..30).map(|index| encode(&mut Generator::new(&create_seed(index), false))).max_by_key(Bytes::len).unwrap()
}

#[test]
fn generator_covers_every_variant() {
    let [datagram, notice, message, payload, reply] =
        [DATAGRAM_KINDS, NOTICE_KINDS, MESSAGE_KINDS, PAYLOAD_KINDS, REPLY_KINDS].map(|kind_count| [kind_count]);
    // The index after the last known variant is that of `Unknown`.
    assert_eq!(postcard::to_stdvec(&Datagram::Unknown).unwrap(), datagram);
    assert_eq!(postcard::to_stdvec(&Notice::Unknown).unwrap(), notice);
    assert_eq!(postcard::to_stdvec(&Message::Unknown).unwrap(), message);
    let errors = [postcard::from_bytes::<Payload>(&payload).err(), postcard::from_bytes::<FetchReply>(&reply).err()];
    assert_eq!(errors, [const { Some(postcard::Error::SerdeDeCustom) }; 2], "an enum has a variant beyond its count");
}

#[test]
fn wire_format_is_unchanged() {
    check_file(&format!("wire-{PROTOCOL_VERSION}"), || {
        let datagrams = (0..DATAGRAM_KINDS).map(|kind| {
            ("datagram", select_longest(|generator| generator.draw_datagram(kind, b"\x01x").encode().into()))
        });
        let notices =
            (0..NOTICE_KINDS).map(|kind| ("notice", select_longest(|generator| generator.draw_notice(kind).encode())));
        let messages = (0..MESSAGE_KINDS)
            .map(|kind| ("message", select_longest(|generator| generator.draw_message(kind).encode())));
        let transaction = select_longest(|generator| {
            let (header, changes) = generator.draw_transaction();
            header.encode(&changes)
        });
        let part = select_longest(|generator| generator.draw_part().encode());
        let compressed = create_transaction(FAULTY, 7, &create_upserts(&create_ids("i", 250)));
        let items = (0..30).map(|offset| create_transaction(FAULTY, 2 * offset, &create_upserts(&create_ids("i", 2))));
        let items = items.chain([part.clone()]).flat_map(|item| postcard::to_stdvec(&item).unwrap());
        let pack = pack_items(&Vec::from_iter(items));
        let items = [0, 2, 9].map(|offset| create_transaction(FAULTY, offset, &create_upserts(&create_ids("a", 2))));
        let mut compact = CompactWriter::default();
        assert!(items.iter().all(|item| compact.push_whole_item(item)));
        datagrams
            .chain(notices)
            .chain(messages)
            .chain([("transaction", transaction), ("compressed", compressed), ("part", part), ("pack", pack)])
            .chain([("compact", compact.get_item().to_vec().into())])
            .collect()
    });
}

#[test]
fn log_of_each_released_format_restores_the_rows_that_it_was_written_with() {
    for text in [include_str!("../golden/log-1.txt"), include_str!("../golden/log-2.txt")] {
        let lines: Vec<&str> = text.lines().collect();
        let file = hex::decode(lines[0].strip_prefix("log ").unwrap()).unwrap();
        assert_eq!(describe_record("log", &file.into()), lines[1]);
    }
}

/// The digest in its file covers write times, which no row has any longer.
#[test]
fn log_of_format_3_restores_the_rows_that_it_was_written_with() {
    let digits = include_str!("../golden/log-3.txt").lines().next().unwrap().strip_prefix("log ").unwrap();
    let list_rows = |file: &[u8]| {
        let replay = replay(file).unwrap();
        assert_eq!(replay.damage, Damage::None);
        let node = Fixture::create(Some(replay), |_| {}).unwrap().node;
        let rows = node.table().iter_rows(node.get_member(get_id(NODE)).unwrap().index);
        let mut rows =
            Vec::from_iter(rows.map(|row| (row.version, format!("{:?}", (Change::from(row), row.standing)))));
        rows.sort();
        rows
    };
    let (rows, expected) = (list_rows(&hex::decode(digits).unwrap()), list_rows(&WrittenLog::write(&[1, 80, 2]).file));
    assert!(rows.iter().map(|(_, row)| row).eq(expected.iter().map(|(_, row)| row)), "{rows:?}");
    assert_eq!((rows.len(), rows[0].0, rows[84].0 - rows[2].0), (85, 1_000_000, 82));
}

#[test]
fn log_format_is_unchanged() {
    check_file(&format!("log-{FORMAT_VERSION}"), || vec![("log", WrittenLog::write(&[1, 80, 2]).file.into())]);
}
