//! Serialization and hashing shared by the wire and log formats.

use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::rejection::{InputError, RejectionReason};

/// A hash map whose iteration order depends only on its history, so that simulations replay exactly.
pub(crate) type HashMap<K, V> = std::collections::HashMap<K, V, foldhash::fast::FixedState>;
pub(crate) type HashSet<K> = std::collections::HashSet<K, foldhash::fast::FixedState>;

pub(crate) const CHECKSUM_BYTES: usize = 8;

/// Bytes of one value outside its strings and byte strings. Decoding expands these about tenfold, and the others not at all.
pub(crate) const MAX_STRUCTURE_BYTES: usize = 16 << 20;

/// Input that ends after [`MAX_STRUCTURE_BYTES`], which bounds the memory of every list in a decoded value.
struct BoundedInput<'a> {
    rest: &'a [u8],
    structure_bytes: usize,
}

impl<'a> postcard::de_flavors::Flavor<'a> for BoundedInput<'a> {
    type Remainder = Self;
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        self.structure_bytes += 1;
        let byte = self.rest.split_off_first().filter(|_| self.structure_bytes <= MAX_STRUCTURE_BYTES);
        byte.copied().ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn size_hint(&self) -> Option<usize> {
        Some(self.rest.len().min(MAX_STRUCTURE_BYTES))
    }

    fn try_take_n(&mut self, length: usize) -> postcard::Result<&'a [u8]> {
        self.rest.split_off(..length).ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> postcard::Result<Self> {
        Ok(self)
    }
}

struct VecOutput(Vec<u8>);

impl postcard::ser_flavors::Flavor for VecOutput {
    type Output = Vec<u8>;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

/// Appends the encoding of `value` to `output`.
pub(crate) fn encode_into(output: Vec<u8>, value: &impl Serialize) -> Vec<u8> {
    postcard::serialize_with_flavor(value, VecOutput(output)).expect("all protocol types have a postcard encoding")
}

/// Decodes a value that spans all of `bytes`.
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, InputError> {
    match take_value(bytes)? {
        (value, []) => Ok(value),
        (_, rest) => Err(RejectionReason::Malformed.with_detail(format!("{} trailing bytes", rest.len()))),
    }
}

/// Decodes the value at the start of `bytes`, and skips the fields that a later release may have appended.
pub(crate) fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, InputError> {
    take_value(bytes).map(|(value, _)| value)
}

/// Returns the value at the start of `bytes`, and the bytes after it.
fn take_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), InputError> {
    let mut deserializer = postcard::Deserializer::from_flavor(BoundedInput { rest: bytes, structure_bytes: 0 });
    let result = T::deserialize(&mut deserializer);
    let BoundedInput { rest, structure_bytes } = deserializer.finalize()?;
    if structure_bytes > MAX_STRUCTURE_BYTES {
        let detail = format!("the lists and numbers of a message exceed {MAX_STRUCTURE_BYTES} bytes");
        return Err(RejectionReason::TooLarge.with_detail(detail));
    }
    Ok((result?, rest))
}

/// Serializes a slice with one copy. Serde's default encodes it one element at a time, to the same bytes.
pub(crate) fn serialize_bytes<S: Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

/// Wraps a slice for [`serialize_bytes`].
pub(crate) fn to_bytes(bytes: &[u8]) -> impl Serialize + '_ {
    #[derive(Serialize)]
    struct Wrapper<'a>(#[serde(serialize_with = "serialize_bytes")] &'a [u8]);
    Wrapper(bytes)
}

/// Appends the checksum of `bytes` to them.
pub(crate) fn append_checksum(mut bytes: Vec<u8>) -> Vec<u8> {
    bytes.extend_from_slice(&xxh3_64(&bytes).to_le_bytes());
    bytes
}

/// Returns the checksum that `bytes` end with, unverified.
pub(crate) fn get_checksum(bytes: &[u8]) -> u64 {
    bytes.last_chunk().copied().map_or(0, u64::from_le_bytes)
}

/// Returns `bytes` without their trailing checksum, if it matches.
pub(crate) fn verify_checksum(bytes: &[u8]) -> Result<&[u8], InputError> {
    let (content, checksum) = bytes.split_at(bytes.len().saturating_sub(CHECKSUM_BYTES));
    compare_checksum(xxh3_64(content), checksum).map(|()| content)
}

/// Fails unless `checksum` is the encoding of `computed`.
pub(crate) fn compare_checksum(computed: u64, checksum: &[u8]) -> Result<(), InputError> {
    match checksum == computed.to_le_bytes() {
        true => Ok(()),
        false => Err(RejectionReason::BadChecksum.with_detail("the bytes do not match their checksum")),
    }
}

/// Hashes two integers, identically on every platform.
pub(crate) fn hash_pair(left: u64, right: u64) -> u64 {
    xxh3_64_with_seed(&left.to_le_bytes(), right)
}

/// Returns the length of the encoding of `value`, without an allocation.
pub(crate) fn count_encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default()).unwrap_or(usize::MAX)
}
