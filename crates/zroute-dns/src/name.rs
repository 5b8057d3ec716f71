//! The names of the zone: parsing of query names, and the labels of SRV targets.

use std::net::{IpAddr, SocketAddr};

use hickory_proto::rr::Name;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zroute_table::{InstanceRef, Scope};

/// `zroute.internal.` in wire format.
pub(crate) const ZONE_WIRE_NAME: &[u8] = b"\x06zroute\x08internal\x00";

/// Labels in the longest name of the zone, `_http._tcp.backup.all.APP._proxy`, without the zone's own.
const MAX_RELATIVE_LABELS: usize = 6;

const HASH_LABEL_LENGTH: usize = 16;

/// The port of the rows that do not name it is that of their address.
pub(crate) const DEFAULT_PORT_NAME: &str = "http";

const PROXY_LABEL: &str = "_proxy";

/// The subtree of the zone that a name is in. Both have the same names and routes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum View {
    Standard,
    /// `_proxy.zroute.internal`: a target identifies an instance, weights are in lowest terms, a name without a route
    /// has a placeholder, and `_` stands for a hyphen at either end of a label, which Go's resolver rejects.
    Proxy,
}

impl View {
    /// Returns the identity of the SRV target of `instance`.
    pub(crate) fn hash_target(self, instance: &InstanceRef<'_>) -> u64 {
        let hash = hash_address(instance.address);
        match self {
            Self::Standard => hash,
            // Caddy pools connections by target, so the next instance at an address must have another.
            Self::Proxy => xxh3_64_with_seed(instance.id.as_bytes(), xxh3_64_with_seed(instance.node.as_bytes(), hash)),
        }
    }
}

/// What precedes `[REGION.]APP` in a name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Prefix<'a> {
    /// Nothing: the name has address and SRV records.
    None,
    /// `_http._tcp`, or `_PORT._tcp` for the rows with another named port: the name has SRV records.
    Service { port: Option<&'a str> },
    /// `_tcp`: an empty non-terminal (RFC 8020), which exists but has no records.
    Protocol,
    /// `HASH`, an SRV target with one address record, or `ID`, the empty non-terminal above a [`Self::TargetWithId`].
    Label { label: &'a str, region: &'a str },
    /// `HASH.ID`, an SRV target of a large app. `hash` is from [`View::hash_target`].
    TargetWithId { id: &'a str, region: &'a str, hash: u64 },
}

/// The position of a query name relative to the zone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ParsedName<'a> {
    OutsideZone,
    Apex,
    /// The empty non-terminal above the names of [`View::Proxy`].
    ProxyRoot,
    /// Inside the zone, but no content of the table can make the name exist.
    Nonexistent,
    App {
        app: &'a str,
        scope: Scope<'a>,
        prefix: Prefix<'a>,
        view: View,
    },
}

/// Parses `name` without regard to case. `buffer` receives the lower-case labels.
pub(crate) fn parse_name<'a>(name: &Name, buffer: &'a mut String) -> ParsedName<'a> {
    let mut labels = name.iter().rev();
    let mut matches_next = |expected: &[u8]| labels.next().is_some_and(|label| label.eq_ignore_ascii_case(expected));
    if !(matches_next(b"internal") && matches_next(b"zroute")) {
        return ParsedName::OutsideZone;
    }

    let is_proxy_view = name.iter().nth_back(2).is_some_and(|label| label.eq_ignore_ascii_case(PROXY_LABEL.as_bytes()));
    // The labels between `_http._tcp` and `_proxy`, as indexes into `labels`.
    let escaped_range = if is_proxy_view { 1..labels.len().saturating_sub(count_service_labels(name)) } else { 0..0 };

    buffer.clear();
    for (index, label) in labels.enumerate() {
        if !label.iter().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_')) {
            return ParsedName::Nonexistent;
        }
        let hyphen = if escaped_range.contains(&index) { b'_' } else { b'-' };
        let bytes = replace_outer_bytes(label, hyphen, b'-');
        buffer.extend(bytes.map(|byte| char::from(byte.to_ascii_lowercase())));
        buffer.push('.');
    }

    let mut reversed_labels = [""; MAX_RELATIVE_LABELS];
    let mut label_count = 0;
    for label in buffer.split_terminator('.') {
        let Some(slot) = reversed_labels.get_mut(label_count) else { return ParsedName::Nonexistent };
        *slot = label;
        label_count += 1;
    }
    classify_labels(&reversed_labels[..label_count])
}

/// Returns how many leading labels of `name` belong to the prefix `_PORT._tcp` or `_tcp`. PORT may be `tcp`.
fn count_service_labels(name: &Name) -> usize {
    name.iter().take(2).rposition(|label| label.eq_ignore_ascii_case(b"_tcp")).map_or(0, |index| index + 1)
}

/// Returns the bytes of `label`, with `new` for `old` at the first and the last index.
fn replace_outer_bytes(label: &[u8], old: u8, new: u8) -> impl Iterator<Item = u8> {
    let is_outer = move |index| index == 0 || index + 1 == label.len();
    label.iter().enumerate().map(move |(index, &byte)| if byte == old && is_outer(index) { new } else { byte })
}

fn classify_labels<'a>(reversed_labels: &[&'a str]) -> ParsedName<'a> {
    let (view, reversed_labels) = match reversed_labels {
        [PROXY_LABEL] => return ParsedName::ProxyRoot,
        [PROXY_LABEL, rest @ ..] => (View::Proxy, rest),
        _ => (View::Standard, reversed_labels),
    };
    let (app, scope, rest) = match reversed_labels {
        [] => return ParsedName::Apex,
        [app, "all", "backup", rest @ ..] => (*app, Scope::Backup, rest),
        [app, "all", rest @ ..] => (*app, Scope::All, rest),
        [app, region, rest @ ..] if *region != "_tcp" => (*app, Scope::Region(region), rest),
        [app, rest @ ..] => (*app, Scope::Nearest, rest),
    };
    let prefix = match (rest, scope) {
        ([], _) => Some(Prefix::None),
        (["_tcp"], _) => Some(Prefix::Protocol),
        (["_tcp", service], _) => service
            .strip_prefix('_')
            .map(|port| Prefix::Service { port: Some(port).filter(|port| *port != DEFAULT_PORT_NAME) }),
        ([label], Scope::Region(region)) => Some(Prefix::Label { label, region }),
        ([id, label], Scope::Region(region)) => parse_hash(label).map(|hash| Prefix::TargetWithId { id, region, hash }),
        _ => None,
    };
    prefix.map_or(ParsedName::Nonexistent, |prefix| ParsedName::App { app, scope, prefix, view })
}

/// Returns the value of [`View::hash_target`] that `label` spells, if it is such a label.
pub(crate) fn parse_hash(label: &str) -> Option<u64> {
    u64::from_str_radix(label, 16).ok().filter(|_| label.len() == HASH_LABEL_LENGTH)
}

/// Returns the identity of a target in [`View::Standard`]. It depends on `address` alone. It must not
/// change between releases: HAProxy replaces a server whose target is renamed, and fails the requests in between.
fn hash_address(address: SocketAddr) -> u64 {
    let port = u64::from(address.port());
    match address.ip() {
        IpAddr::V4(ip) => xxh3_64_with_seed(&ip.octets(), port),
        IpAddr::V6(ip) => xxh3_64_with_seed(&ip.octets(), port),
    }
}

/// The name `HASH.[ID.]REGION.APP` in `view`.
pub(crate) struct TargetName<'a> {
    pub(crate) hash: u64,
    pub(crate) id: Option<&'a str>,
    pub(crate) region: &'a str,
    pub(crate) app: &'a str,
    pub(crate) view: View,
}

/// Appends `target` to `output` in wire format.
pub(crate) fn write_target_name(output: &mut Vec<u8>, target: &TargetName<'_>) {
    let digits: [u8; HASH_LABEL_LENGTH] =
        std::array::from_fn(|index| b"0123456789abcdef"[(target.hash >> (60 - 4 * index)) as usize & 0xf]);
    let labels =
        [target.id, Some(target.region), Some(target.app), (target.view == View::Proxy).then_some(PROXY_LABEL)];
    let hyphen = if target.view == View::Proxy { b'_' } else { b'-' };
    for label in std::iter::once(&digits[..]).chain(labels.into_iter().flatten().map(str::as_bytes)) {
        output.push(label.len() as u8);
        output.extend(replace_outer_bytes(label, b'-', hyphen));
    }
    output.extend_from_slice(ZONE_WIRE_NAME);
}
