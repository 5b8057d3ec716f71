//! The decoder of changes, which a receiver runs twice for each row.
//!
//! It accepts exactly what postcard accepts for [`Change`], in a quarter of the time.

use std::net::{IpAddr, SocketAddr};

use serde::Deserialize;
use zroute_sys::decode_utf8;

use super::change::{Change, Content};
use super::tagged_change::{WRITE_TIME_TAG, decode_time};

/// The bytes that remain. They are unspecified after a method has returned `None`.
pub(super) struct Decoder<'a>(pub &'a [u8]);

impl<'a> Decoder<'a> {
    #[inline(always)]
    pub(super) fn take_change(&mut self) -> Option<Change<'a>> {
        let id = self.take_text()?;
        let tag = self.take_varint::<u32>()?;
        let timed_tag = tag.checked_sub(WRITE_TIME_TAG.into());
        let content = match timed_tag.unwrap_or(tag) {
            0 => None,
            tag @ (1 | 2) => Some(Content {
                app: self.take_text()?,
                address: self.take_address()?,
                state: self.take_byte()?,
                weight: self.take_varint()?,
                metadata: self.take_bytes()?,
                health: if tag == 2 { self.take_bytes()? } else { &[] },
            }),
            _ => return None,
        };
        if timed_tag.is_some() {
            self.take_time()?;
        }
        Some(Change { id, content })
    }

    #[inline(always)]
    pub(super) fn take_time(&mut self) -> Option<u64> {
        let encoded;
        (encoded, self.0) = self.0.split_first_chunk()?;
        Some(decode_time(*encoded))
    }

    #[inline(always)]
    pub(super) fn take_text(&mut self) -> Option<&'a str> {
        decode_utf8(self.take_bytes()?)
    }

    #[inline(always)]
    pub(super) fn take_length(&mut self) -> Option<usize> {
        self.take_varint()
    }

    #[inline(always)]
    fn take_address(&mut self) -> Option<SocketAddr> {
        let octets = self.take_bytes()?;
        let ip =
            <[u8; 4]>::try_from(octets).map(IpAddr::from).or_else(|_| <[u8; 16]>::try_from(octets).map(IpAddr::from));
        Some(SocketAddr::new(ip.ok()?, self.take_varint()?))
    }

    #[inline(always)]
    pub(super) fn take_bytes(&mut self) -> Option<&'a [u8]> {
        let length = self.take_length()?;
        self.0.split_off(..length)
    }

    #[inline(always)]
    pub(super) fn take_byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    #[inline(always)]
    fn take_varint<T: From<u16> + Deserialize<'a>>(&mut self) -> Option<T> {
        let value;
        (value, self.0) = match *self.0 {
            [low @ ..0x80, ref rest @ ..] => (u16::from(low).into(), rest),
            [low, high @ ..0x80, ref rest @ ..] => ((u16::from(low & 0x7f) | u16::from(high) << 7).into(), rest),
            _ => decode_long_varint(self.0)?,
        };
        Some(value)
    }
}

#[inline(never)]
fn decode_long_varint<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<(T, &'a [u8])> {
    postcard::take_from_bytes(bytes).ok()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn encoder_and_decoder_agree_with_postcard(
            (id, app) in ("[a-z0-9é]{0,20}", "[a-zé]{0,140}"),
            (ip, port, state, weight, is_upsert) in any::<(IpAddr, u16, u8, u16, bool)>(),
            metadata in prop::collection::vec(any::<u8>(), 0..200),
            health in prop::collection::vec(any::<u8>(), 0..3),
            edits in prop::collection::vec(
                (any::<Index>(), prop_oneof![any::<u8>(), select(&[0, 1, 2, 4, 16, 0x7f, 0x80, 0xff][..])], 0..3),
                0..3,
            ),
        ) {
            let address = SocketAddr::new(ip, port);
            let content = Content { app: &app, address, state, weight, metadata: &metadata, health: &health };
            let mut encoded = Vec::new();
            let change = Change::new(&id, is_upsert.then_some(content));
            change.encode(&mut encoded);
            prop_assert_eq!(&encoded, &postcard::to_stdvec(&change).unwrap());
            for (index, byte, kind) in edits {
                let index = index.index(encoded.len());
                match kind {
                    0 => encoded[index] = byte,
                    1 => encoded.insert(index, byte),
                    _ => encoded.truncate(index + 1),
                }
            }
            let mut decoder = Decoder(&encoded);
            let decoded = decoder.take_change().map(|change| (change, decoder.0));
            prop_assert_eq!(decoded, postcard::take_from_bytes(&encoded).ok());
        }
    }
}
