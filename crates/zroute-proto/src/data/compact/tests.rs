use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;

use super::{CompactItem, CompactWriter, Omission, Omissions};
use crate::data::change::{Change, Content};
use crate::data::label::NodeId;
use crate::data::transaction::TransactionHeader;
use crate::fixture::create_transaction;
use crate::identity::dots::WriterId;
use crate::limits::{MAX_WHOLE_ITEM_BYTES, VERSION_LIMIT};

const CONTENT: Content<'static> = Content {
    app: "production-checkout-5f3a9c01",
    address: SocketAddr::new(
        IpAddr::V6(std::net::Ipv6Addr::new(0xfdaa, 0, 0x1234, 0x5678, 0x9abc, 0xdef0, 0, 2)),
        8080,
    ),
    state: 1,
    weight: 100,
    metadata: b"\x02\x05image\x0c0123456789ab\x07release\x02v1",
    health: &[],
};

fn encode_change(offset: u64, content: Content<'_>) -> Bytes {
    let mut changes = Vec::new();
    Change::new(&format!("{:014x}", offset * 0x9e37_79b9), Some(content)).encode(&mut changes);
    create_transaction(offset).header.encode(&changes)
}

pub(crate) fn create_omissions(omission: Omission) -> Omissions {
    let mut omissions = Omissions::default();
    omissions.insert(0, omission);
    omissions
}

/// Returns each transaction of `item`, or `None` for one that cannot be restored from `base`.
pub(crate) fn restore_items(item: &[u8], base: Option<Content<'static>>) -> Vec<Option<Bytes>> {
    let mut compact = CompactItem::default();
    let Ok(()) = compact.decode(item) else { return Vec::new() };
    Vec::from_iter(compact.iter().map(|transaction| {
        let mut encoded = Vec::new();
        transaction.restore(&mut encoded, |_| base).map(|_| encoded.into())
    }))
}

fn generate_change() -> impl Strategy<Value = Vec<u8>> {
    let text = || prop_oneof!["[a-c]{1,2}", "[0-9a-f]{1,70}", "[a-z0-9-]{1,40}"];
    let map = prop::collection::btree_map(text(), text(), 0..3).prop_map(|map| postcard::to_stdvec(&map).unwrap());
    let bytes = || prop::collection::vec(0x20..0x80u8, 0..3);
    let fields = (text(), any::<(IpAddr, u16)>(), 0..5u8, any::<u16>(), prop::option::of(map), bytes(), bytes());
    (text(), prop::option::of(fields)).prop_map(|(id, fields)| {
        let mut encoded = Vec::new();
        match fields {
            None => Change::new(&id, None).encode(&mut encoded),
            Some((app, address, state, weight, map, trailer, health)) => {
                let (address, metadata) = (address.into(), &[map.unwrap_or_default(), trailer].concat());
                Change::new(&id, Some(Content { app: &app, address, state, weight, metadata, health: &health }))
                    .encode(&mut encoded)
            }
        }
        encoded
    })
}

fn generate_transaction() -> impl Strategy<Value = Bytes> {
    let number = || prop_oneof![0..4u64, 0..VERSION_LIMIT - 4];
    let header = (0..3u64, 1..3u64, number(), number(), any::<bool>(), prop::option::of("[ab]"));
    (header, prop::collection::vec(generate_change(), 1..3)).prop_map(
        |((owner, writer, first_version, commit_time_ms, replaces_route, actor), changes)| {
            let (owner, writer, change_count) = (NodeId(owner << 62), WriterId(writer << 46), changes.len() as u32);
            let actor = actor.map(|actor| actor.parse().unwrap());
            TransactionHeader { owner, writer, first_version, change_count, commit_time_ms, replaces_route, actor }
                .encode(&changes.concat())
        },
    )
}

proptest! {
    #[test]
    fn whole_transactions_are_restored_exactly_and_damaged_ones_never_differ(
        items in prop::collection::vec(generate_transaction(), 1..12),
        (index, damage) in any::<(Index, u8)>(),
    ) {
        let mut writer = CompactWriter::default();
        let written = Vec::from_iter(items.iter().take_while(|item| writer.push_whole_item(item)).cloned().map(Some));
        let mut item = writer.get_item().to_vec();
        prop_assert!(item.len() <= MAX_WHOLE_ITEM_BYTES);
        prop_assert_eq!(&restore_items(&item, None), &written);
        *index.get_mut(&mut item) ^= damage;
        prop_assert!(restore_items(&item, None).iter().all(|item| item.is_none() || written.contains(item)));
    }
}

#[test]
fn delta_is_restored_only_from_a_row_with_its_omitted_fields() {
    let item = encode_change(1, CONTENT);
    let bases = [
        Some(Content { state: 2, weight: 1, health: b"x", ..CONTENT }),
        Some(Content { metadata: &[], ..CONTENT }),
        Some(Content { app: "other", ..CONTENT }),
        None,
    ];
    for (omission, usable_count) in [(Omission::RouteAndMetadata, 1), (Omission::Route, 2), (Omission::Nothing, 4)] {
        let mut writer = CompactWriter::default();
        assert!(writer.push_item(&item, create_omissions(omission)));
        for (index, base) in bases.into_iter().enumerate() {
            let expected = (index < usable_count).then(|| item.clone());
            assert_eq!(restore_items(writer.get_item(), base), [expected], "{omission:?} with base {index}");
        }
    }
}

#[test]
fn change_of_a_state_takes_about_20_bytes() {
    let items = Vec::from_iter((0..100).map(|offset| encode_change(offset, CONTENT)));
    for (omission, max_bytes) in [(Omission::RouteAndMetadata, 16), (Omission::Route, 22)] {
        let mut writer = CompactWriter::default();
        let count = items.iter().take_while(|item| writer.push_item(item, create_omissions(omission))).count();
        assert!(writer.get_item().len() / count <= max_bytes, "{count} in {} bytes", writer.get_item().len());
    }
}

#[test]
fn references_cannot_expand_an_item_beyond_its_limit() {
    let value = "x".repeat(300);
    let decode_entries = |entry_count| {
        let metadata = postcard::to_stdvec(&vec![(&value, &value); entry_count]).unwrap();
        let changes = [Change::new("a", Some(Content { metadata: &metadata, ..CONTENT }))];
        let (changes, mut writer) =
            (changes.map(|change| super::CompactChange::new(change, Omission::Nothing)), CompactWriter::default());
        assert!(writer.push_transaction(&create_transaction(0).header, 0, changes.into_iter()));
        CompactItem::default().decode(writer.get_item())
    };
    assert!(decode_entries(50).is_ok() && decode_entries(60).is_err());
}
