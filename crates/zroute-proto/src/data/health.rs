//! A row's lease and check, and what its owner last concluded from them.

use serde::{Deserialize, Serialize};
use zroute_table::{HealthVerdict, MAX_HEALTH_BYTES, State};

use super::change::{Content, InvalidChange};
use crate::encoding::encode_into;
use crate::identity::dots::{Dot, WriterId};

/// Longest lease.
pub const MAX_TTL_SECONDS: u32 = 86_400;
/// Longest interval between two checks.
pub const MAX_CHECK_INTERVAL_SECONDS: u32 = 3600;
/// Longest path of an HTTP check.
const MAX_CHECK_PATH_BYTES: usize = 200;

/// The most that a verdict adds to a stored row: the result, the dot of the client's write, a writer id and padding.
pub(crate) const MAX_VERDICT_BYTES: usize = 32;

const _: () = assert!(MAX_CHECK_PATH_BYTES + 39 <= MAX_HEALTH_BYTES);

/// A check that the owner runs against the row's address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Check<'a> {
    /// The path of an HTTP check, or `None` for a TCP check.
    #[serde(borrow)]
    pub http_path: Option<&'a str>,
    /// The time between two checks.
    pub interval_seconds: u32,
}

/// Why a row's check does not pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CheckFailure {
    /// The row has just started to run at this address.
    #[error("no check has finished yet")]
    Pending,
    /// Nothing listens on the port.
    #[error("the connection was refused")]
    Refused,
    /// The connection failed for another reason.
    #[error("the address is unreachable")]
    Unreachable,
    /// The connection or the response took too long.
    #[error("the check timed out")]
    TimedOut,
    /// The instance closed the connection early, or does not speak HTTP/1.
    #[error("the instance sent no valid HTTP response")]
    InvalidResponse,
    /// The response had this status, which is not 2xx.
    #[error("the response had status {0}")]
    Status(u16),
    /// The owner has found that two of its histories disagree on the row. It needs no check, and only a write ends it.
    #[error("two histories of its server disagree on it")]
    Conflict,
}

/// The decoded form of [`zroute_table::Row::health`]. The default is a row with neither a lease nor a check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health<'a> {
    /// The duration of the lease.
    pub ttl_seconds: Option<u32>,
    /// The check.
    #[serde(borrow)]
    pub check: Option<Check<'a>>,
    /// The lease has ended. Only the owner sets this.
    pub is_expired: bool,
    /// The check does not pass. Only the owner sets this.
    pub failure: Option<CheckFailure>,
    /// In a row that the owner has rewritten by itself: the version of the client's write. Only the owner sets this.
    pub write_version: Option<u64>,
    /// The writer of that write, if it may be another than the row's. It is encoded after the other fields, if present.
    #[serde(skip)]
    pub write_writer: Option<WriterId>,
}

impl<'a> Health<'a> {
    /// Decodes the health of a stored row. Release 0.3.0 did not check `starting` rows, so such a row of its is pending.
    pub fn decode_stored(dot: Dot, content: &Content<'a>) -> Self {
        let health = Self::decode(content.health);
        let is_unchecked =
            dot.writer == WriterId::LEGACY && content.state == State::Starting as u8 && health.check.is_some();
        Self { failure: health.failure.or(is_unchecked.then_some(CheckFailure::Pending)), ..health }
    }

    /// Decodes the bytes of a validated row.
    pub fn decode(encoded: &'a [u8]) -> Self {
        let Some((health, rest)) = encoded.get(1..).and_then(|fields| postcard::take_from_bytes(fields).ok()) else {
            return Self::default();
        };
        Self { write_writer: postcard::from_bytes(rest).ok(), ..health }
    }

    /// Returns the dot of the client's write, if the owner has rewritten the row under `writer`.
    pub(crate) fn get_write_dot(&self, writer: WriterId) -> Option<Dot> {
        Some(self.write_writer.unwrap_or(writer).get_dot(self.write_version?))
    }

    pub(crate) fn with_write_dot(self, dot: Option<Dot>) -> Self {
        Self { write_version: dot.map(|dot| dot.version), write_writer: dot.map(|dot| dot.writer), ..self }
    }

    /// Returns the verdict's byte, which is all that the table reads, and then the fields. The default has no bytes.
    pub fn encode(&self) -> Vec<u8> {
        if *self == Self::default() {
            return Vec::new();
        }
        self.write_writer.iter().fold(encode_into(vec![self.get_verdict() as u8], self), encode_into)
    }

    /// See [`CheckFailure::Conflict`].
    pub fn is_conflict(&self) -> bool {
        self.failure == Some(CheckFailure::Conflict)
    }

    /// An expired lease takes precedence over a failing check.
    pub fn get_verdict(&self) -> HealthVerdict {
        match (self.is_expired, self.failure) {
            (true, _) => HealthVerdict::Expired,
            (false, Some(_)) => HealthVerdict::Unhealthy,
            (false, None) => HealthVerdict::Healthy,
        }
    }
}

/// Accepts an RFC 3986 absolute path with an optional query, so that it cannot alter the request line.
fn is_check_path(path: &str) -> bool {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~%!$&'()*+,;=:@/?".contains(&byte);
    path.starts_with('/') && path.len() <= MAX_CHECK_PATH_BYTES && path.bytes().all(is_allowed)
}

/// Checks the non-empty health bytes of the change at `index`.
pub(super) fn validate_health(encoded: &[u8], index: usize) -> Result<(), InvalidChange> {
    let health = Health::decode(encoded);
    let has_stray_result = (health.is_expired && health.ttl_seconds.is_none())
        || (health.failure.is_some() && health.check.is_none() && !health.is_conflict())
        || (health.write_writer.is_some() && health.write_version.is_none());
    if has_stray_result || health.encode() != encoded {
        let problem = "expected a lease or a check, and a verdict that follows from them";
        return Err(InvalidChange::new(index, "health", encoded.escape_ascii(), problem));
    }
    let check_range = |field, seconds, limit| match seconds {
        Some(seconds) if !(1..=limit).contains(&seconds) => {
            Err(InvalidChange::new(index, field, seconds, format!("expected an integer from 1 to {limit}")))
        }
        _ => Ok(()),
    };
    check_range("ttl_seconds", health.ttl_seconds, MAX_TTL_SECONDS)?;
    let interval_seconds = health.check.map(|check| check.interval_seconds);
    check_range("check.interval_seconds", interval_seconds, MAX_CHECK_INTERVAL_SECONDS)?;
    match health.check.and_then(|check| check.http_path) {
        Some(path) if !is_check_path(path) => {
            let problem =
                format!("expected a percent-encoded path that starts with /, of at most {MAX_CHECK_PATH_BYTES} bytes");
            Err(InvalidChange::new(index, "check.path", path, problem))
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_canonical_encoding_with_a_consistent_verdict_is_valid() {
        let check = Some(Check { http_path: Some("/health?full=1"), interval_seconds: 1 });
        let health =
            Health { ttl_seconds: Some(10), check, failure: Some(CheckFailure::Status(503)), ..Health::default() };
        let encoded = health.encode();
        assert_eq!((validate_health(&encoded, 0), Health::decode(&encoded)), (Ok(()), health));
        let invalid_encodings = [
            [&[HealthVerdict::Healthy as u8], &encoded[1..]].concat(),
            [&encoded[..], &[0]].concat(),
            encoded[..encoded.len() - 1].to_vec(),
            vec![0; 5],
            Health { check: None, ..health }.encode(),
            Health { ttl_seconds: None, is_expired: true, ..health }.encode(),
        ];
        for encoded in invalid_encodings {
            assert_eq!(validate_health(&encoded, 0).unwrap_err().field, "health", "{encoded:?}");
        }
    }
}
