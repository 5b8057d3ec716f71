//! Turns a correct node into a faulty owner, by rewriting its datagrams on their way out.

use bytes::Bytes;
use zroute_proto::wire::{
    COMPACT_KIND, CompactItem, CompactWriter, Datagram, PACK_KIND, pack_items, split_items, unpack_items,
};
use zroute_proto::{Change, Content, NodeId, SealedTransaction, TransactionHeader};

use crate::workload::{APP_NAMES, get_address};

/// Replaces the content of one of a node's own transactions in every copy that it sends.
pub(crate) struct FaultyOwner {
    owner: NodeId,
    /// The transaction to replace, which is the first that the node sends.
    target: Option<TransactionHeader>,
}

/// Returns a transaction with a good checksum whose last change is invalid. Its other changes are valid rows that no
/// client wrote, so the checkers notice if a receiver applies any of them.
fn encode_invalid_transaction(header: &TransactionHeader) -> Bytes {
    let mut changes = Vec::new();
    for index in 1..=header.change_count {
        let weight = u16::from(index < header.change_count);
        let content =
            Content { app: APP_NAMES[0], address: get_address(0, 0), state: 1, weight, metadata: &[], health: &[] };
        Change::new(&format!("x{index}"), Some(content)).encode(&mut changes);
    }
    header.encode(&changes)
}

impl FaultyOwner {
    pub(crate) fn new(node: &str) -> Self {
        Self { owner: NodeId::from_name(node), target: None }
    }

    pub(crate) fn rewrite_datagram(&mut self, datagram: &mut Bytes) {
        let Ok(Datagram::Data { sequence, sent_at_ms, is_urgent, items }) = Datagram::decode(datagram) else { return };
        *datagram =
            Datagram::Data { sequence, sent_at_ms, is_urgent, items: &self.rewrite_items(items) }.encode().into();
    }

    fn is_target(&mut self, header: &TransactionHeader) -> bool {
        header.owner == self.owner && self.target.get_or_insert(*header) == header
    }

    /// Returns several items if the replacement makes `item` too long for one.
    fn rewrite_compact_item(&mut self, item: &[u8]) -> Vec<Bytes> {
        let mut compact = CompactItem::default();
        compact.decode(item).expect("a node's own compact item is valid");
        let replacements = Vec::from_iter(compact.iter().map(|transaction| {
            self.is_target(transaction.header).then(|| encode_invalid_transaction(transaction.header))
        }));
        let mut items = Vec::new();
        let mut writer = CompactWriter::default();
        for (transaction, replacement) in compact.iter().zip(&replacements) {
            let push_to = |writer: &mut CompactWriter| match replacement {
                Some(replacement) => writer.push_whole_item(replacement),
                None => writer.push_transaction(transaction.header, transaction.checksum, transaction.iter_changes()),
            };
            if !push_to(&mut writer) {
                items.push(Bytes::copy_from_slice(writer.get_item()));
                writer = CompactWriter::default();
                if !push_to(&mut writer) {
                    items.push(replacement.clone().expect("an unchanged transaction fits into an empty item"));
                    writer = CompactWriter::default();
                }
            }
        }
        items.push(Bytes::copy_from_slice(writer.get_item()));
        items.retain(|item| item.as_ref() != [COMPACT_KIND]);
        items
    }

    fn rewrite_item(&mut self, item: Bytes) -> Vec<Bytes> {
        if item.first() == Some(&PACK_KIND) {
            vec![pack_items(&self.rewrite_items(&unpack_items(&item).expect("a node's own pack is valid")))]
        } else if item.first() == Some(&COMPACT_KIND) {
            self.rewrite_compact_item(&item)
        } else if let Ok(SealedTransaction { header, .. }) = SealedTransaction::decode(item.clone())
            && self.is_target(&header)
        {
            vec![encode_invalid_transaction(&header)]
        } else {
            vec![item]
        }
    }

    fn rewrite_items(&mut self, items: &[u8]) -> Vec<u8> {
        split_items(items)
            .flatten()
            .flat_map(|item| self.rewrite_item(Bytes::copy_from_slice(item)))
            .flat_map(|item| postcard::to_stdvec(item.as_ref()).expect("a slice has an encoding"))
            .collect()
    }
}
