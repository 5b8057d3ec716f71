//! The name that a client gives itself in a write.

use std::fmt;
use std::str::FromStr;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The longest [`Actor`].
pub const MAX_ACTOR_BYTES: usize = 63;

/// Printable ASCII that names the author of a transaction in the history. Nothing verifies it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Actor {
    length: std::num::NonZeroU8,
    bytes: [u8; MAX_ACTOR_BYTES],
}

/// A text that is no [`Actor`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected 1 to {MAX_ACTOR_BYTES} printable ASCII characters")]
pub struct InvalidActor;

impl Actor {
    /// Validates `text`.
    pub fn from_bytes(text: &[u8]) -> Result<Self, InvalidActor> {
        let mut bytes = [0; MAX_ACTOR_BYTES];
        bytes.get_mut(..text.len()).ok_or(InvalidActor)?.copy_from_slice(text);
        let length = std::num::NonZeroU8::new(text.len() as u8).ok_or(InvalidActor)?;
        text.iter().all(|byte| (b' '..=b'~').contains(byte)).then_some(Self { length, bytes }).ok_or(InvalidActor)
    }

    /// Returns the name.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length.get().into()]
    }

    /// Returns the name.
    pub fn as_str(&self) -> &str {
        str::from_utf8(self.as_bytes()).expect("an actor is ASCII")
    }
}

impl FromStr for Actor {
    type Err = InvalidActor;

    fn from_str(text: &str) -> Result<Self, InvalidActor> {
        Self::from_bytes(text.as_bytes())
    }
}

impl fmt::Debug for Actor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.as_str().fmt(formatter)
    }
}

impl Serialize for Actor {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.as_bytes())
    }
}

impl<'de> Deserialize<'de> for Actor {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::from_bytes(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
