//! What a later release may add within one protocol version, and how this one passes it on. The README has the rules.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, de};

use super::Payload;
use crate::data::label::NodeId;
use crate::encoding::decode_prefix;
use crate::rejection::InputError;

/// Flooded items whose first byte is at least this are of kinds that this release does not know.
pub const FIRST_UNKNOWN_KIND: u8 = 7;
/// The kind of [`Payload::SPACE_SHORTAGE`].
pub(crate) const SPACE_SHORTAGE_KIND: u32 = 64;
/// Every node stores this much for each member at most.
const MAX_FIELD_BYTES: usize = 1024;

/// The fields that later releases add to a value which nodes store and encode again. A release keeps those that it does not read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct UnknownFields(pub Box<[u8]>);

impl<'de> Deserialize<'de> for UnknownFields {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes = <&[u8]>::deserialize(deserializer)?;
        if bytes.len() > MAX_FIELD_BYTES {
            return Err(de::Error::invalid_length(bytes.len(), &"at most 1024 bytes of unknown fields"));
        }
        Ok(Self(bytes.into()))
    }
}

impl Payload {
    /// Tells an owner with hidden rows that the source's table lacks space.
    pub(crate) const SPACE_SHORTAGE: Self = Self::Extension(SPACE_SHORTAGE_KIND, Bytes::new());
}

/// Returns the member that a notice or an item of an unknown kind comes from. Its kind and a variant precede that id.
pub(crate) fn decode_item_origin(item: &[u8]) -> Result<NodeId, InputError> {
    decode_prefix::<(u8, u32, NodeId)>(item).map(|(.., origin)| origin)
}
