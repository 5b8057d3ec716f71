//! Resolving a host name to its app.

use std::{fmt, ops::Deref};

use super::{
    Reader, attach_answer,
    snapshot::{Certainty, Snapshot},
};
use crate::{
    LookupError,
    error::ReadResult,
    label::Label,
    layout::{
        directory::get_home_bucket,
        hash_label,
        hosts::{HostEntry, HostIndex},
    },
};

const MAX_HOST_BYTES: usize = 253;

/// The name of an app. It dereferences to a `str`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AppName(Label);

impl Deref for AppName {
    type Target = str;

    fn deref(&self) -> &str {
        self.0.as_str()
    }
}

impl fmt::Display for AppName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self)
    }
}

/// The result of [`Reader::resolve_host`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostMatch {
    /// All rows that list the host belong to this app.
    App(AppName),
    /// No row lists the host.
    Unknown,
    /// Rows of several apps list the host, so it belongs to none.
    Conflict,
}

/// Returns `host` in lower case, without a port and a final dot, or `None` if no row can list it.
#[inline]
fn normalize_host<'a>(host: &'a str, buffer: &'a mut Option<[u8; MAX_HOST_BYTES]>) -> Option<&'a [u8]> {
    let bytes = host.as_bytes();
    let digit_count = bytes.iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let name = bytes[..bytes.len() - digit_count].strip_suffix(b":").unwrap_or(bytes);
    let name = name.strip_suffix(b".").unwrap_or(name);
    if name.len() > MAX_HOST_BYTES || *name.first()? == b'.' {
        return None;
    }
    if !name.iter().fold(false, |has_upper_case, byte| has_upper_case | byte.is_ascii_uppercase()) {
        return Some(name);
    }
    let folded = &mut buffer.insert([0; MAX_HOST_BYTES])[..name.len()];
    folded.copy_from_slice(name);
    folded.make_ascii_lowercase();
    Some(folded)
}

/// Returns the key of the longest wildcard that matches the hosts of `key`, other than `key` itself.
#[inline]
fn find_parent_key(key: &[u8]) -> Option<&[u8]> {
    key[1..].iter().position(|&byte| byte == b'.').map(|index| &key[1 + index..])
}

#[inline]
fn find_host(snapshot: &Snapshot<'_>, host: &[u8], result: &mut HostMatch) -> ReadResult<Certainty> {
    let (words, index) = (snapshot.words, HostIndex::load(snapshot.words)?);
    // The bucket of the next key is loaded while the current one is searched.
    let prefetch_key = |key| {
        let hash = hash_label(key, snapshot.seed);
        words.prefetch(get_home_bucket(index.directory, hash));
        (key, hash)
    };
    let (mut next, mut is_exact) = (Some(prefetch_key(host)), false);
    *result = HostMatch::Unknown;
    while let Some((key, hash)) = next {
        next = find_parent_key(key).map(prefetch_key);
        let Some(entry) = HostEntry::find(words, index.directory, hash, key)? else { continue };
        *result = if entry.header.is_conflict() { HostMatch::Conflict } else { HostMatch::App(AppName(Label::EMPTY)) };
        if let HostMatch::App(AppName(app)) = result {
            entry.load_app(words, app)?;
        }
        if !entry.header.is_confirmed() {
            return Ok(Certainty::Unknown);
        }
        is_exact = key.len() == host.len();
        if is_exact && !entry.header.is_conflict() {
            return Ok(Certainty::Known);
        }
        break;
    }
    // The flag is set before an entry differs from the rows, and cleared after it has been corrected.
    if index.is_incomplete || HostIndex::load(words)?.is_incomplete {
        return Ok(Certainty::Unknown);
    }
    if is_exact { Ok(Certainty::Known) } else { snapshot.get_certainty_of_owners() }
}

impl Reader {
    /// Returns the app whose rows list `host`, in any state and on a live server or not. An exact name takes precedence,
    /// and then the longest wildcard. `host` may be a `Host` header: case, a port and a final dot are ignored.
    ///
    /// Any answer but an exact match is stale while the table may lack rows. So is one that depends on an
    /// [unconfirmed](crate::Writer::set_owner_confirmed) row, or on one that was removed during a
    /// [gap](crate::Writer::set_owner_gap). It does not allocate.
    pub fn resolve_host(&self, host: &str) -> Result<HostMatch, LookupError<HostMatch>> {
        let (mut folded, mut result) = (None, HostMatch::Unknown);
        let host = normalize_host(host, &mut folded);
        let status = self
            .read_routes(|snapshot| host.map_or(Ok(Certainty::Known), |host| find_host(snapshot, host, &mut result)));
        attach_answer(status, result)
    }
}
