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

    fn rewrite_compact_item(&mut self, item: &[u8]) -> Bytes {
        let mut compact = CompactItem::default();
        compact.decode(item).expect("a node's own compact item is valid");
        let replacements = Vec::from_iter(compact.iter().map(|transaction| {
            self.is_target(transaction.header).then(|| encode_invalid_transaction(transaction.header))
        }));
        let mut writer = CompactWriter::default();
        for (transaction, replacement) in compact.iter().zip(&replacements) {
            let is_written = match replacement {
                Some(replacement) => writer.push_whole_item(replacement),
                None => writer.push_transaction(transaction.header, transaction.checksum, transaction.iter_changes()),
            };
            assert!(is_written, "the rewritten item exceeds a datagram");
        }
        Bytes::copy_from_slice(writer.get_item())
    }

    fn rewrite_items(&mut self, items: &[u8]) -> Vec<u8> {
        let mut rewritten_items = Vec::new();
        for item in split_items(items).flatten() {
            let mut item = Bytes::copy_from_slice(item);
            if item.first() == Some(&PACK_KIND) {
                item = pack_items(&self.rewrite_items(&unpack_items(&item).expect("a node's own pack is valid")));
            } else if item.first() == Some(&COMPACT_KIND) {
                item = self.rewrite_compact_item(&item);
            } else if let Ok(SealedTransaction { header, .. }) = SealedTransaction::decode(item.clone())
                && self.is_target(&header)
            {
                item = encode_invalid_transaction(&header);
            }
            rewritten_items.extend(postcard::to_stdvec(item.as_ref()).expect("a slice has an encoding"));
        }
        rewritten_items
    }
}
