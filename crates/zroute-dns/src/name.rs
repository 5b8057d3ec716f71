//! The names of the zone: parsing of query names, and the labels of SRV targets.

use std::net::{IpAddr, SocketAddr};

use hickory_proto::rr::Name;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zroute_table::{InstanceRef, Scope};

/// `zroute.internal.` in wire format.
pub(crate) const ZONE_WIRE_NAME: &[u8] = b"\x06zroute\x08internal\x00";

/// Labels in the longest name of the zone, `_http._tcp.backup.all.APP`, without the zone's own.
const MAX_RELATIVE_LABELS: usize = 5;

const HASH_LABEL_LENGTH: usize = 8;

/// What precedes `[REGION.]APP` in a name.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Prefix<'a> {
    /// Nothing: the name has address and SRV records.
    None,
    /// `_http._tcp`: the name has SRV records.
    Service,
    /// `_tcp`: an empty non-terminal (RFC 8020), which exists but has no records.
    Protocol,
    /// `HASH.ID`, an SRV target with one address record, or `ID`, an empty non-terminal. `hash` is from [`hash_address`].
    Target { id: &'a str, region: &'a str, hash: Option<u32> },
}

/// The position of a query name relative to the zone.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum ParsedName<'a> {
    OutsideZone,
    Apex,
    /// Inside the zone, but no content of the table can make the name exist.
    Nonexistent,
    App {
        app: &'a str,
        scope: Scope<'a>,
        prefix: Prefix<'a>,
    },
}

/// Parses `name` without regard to case. `buffer` receives the lower-case labels.
pub(crate) fn parse_name<'a>(name: &Name, buffer: &'a mut String) -> ParsedName<'a> {
    let mut labels = name.iter().rev();
    let mut matches_next = |expected: &[u8]| labels.next().is_some_and(|label| label.eq_ignore_ascii_case(expected));
    if !(matches_next(b"internal") && matches_next(b"zroute")) {
        return ParsedName::OutsideZone;
    }

    buffer.clear();
    for label in labels {
        if !label.iter().all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-' | b'_')) {
            return ParsedName::Nonexistent;
        }
        buffer.extend(label.iter().map(|byte| char::from(byte.to_ascii_lowercase())));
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

fn classify_labels<'a>(reversed_labels: &[&'a str]) -> ParsedName<'a> {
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
        (["_tcp", "_http"], _) => Some(Prefix::Service),
        ([id], Scope::Region(region)) => Some(Prefix::Target { id, region, hash: None }),
        ([id, label], Scope::Region(region)) if label.len() == HASH_LABEL_LENGTH => {
            u32::from_str_radix(label, 16).ok().map(|hash| Prefix::Target { id, region, hash: Some(hash) })
        }
        _ => None,
    };
    prefix.map_or(ParsedName::Nonexistent, |prefix| ParsedName::App { app, scope, prefix })
}

/// Returns the first label of an SRV target. It tells apart equal IDs on several nodes, and ensures that a name never
/// changes its address.
pub(crate) fn hash_address(address: SocketAddr) -> u32 {
    let port = u64::from(address.port());
    match address.ip() {
        IpAddr::V4(ip) => xxh3_64_with_seed(&ip.octets(), port) as u32,
        IpAddr::V6(ip) => xxh3_64_with_seed(&ip.octets(), port) as u32,
    }
}

/// Appends `HASH.ID.REGION.APP.zroute.internal.` to `output` in wire format. The table can find a row by ID, so any
/// agent resolves the name without a search through the app.
pub(crate) fn write_target_name(output: &mut Vec<u8>, instance: &InstanceRef<'_>, app: &str) {
    let hash = hash_address(instance.address);
    let digits: [u8; HASH_LABEL_LENGTH] =
        std::array::from_fn(|index| b"0123456789abcdef"[(hash >> (28 - 4 * index)) as usize & 0xf]);
    for label in [&digits, instance.id.as_bytes(), instance.region.as_bytes(), app.as_bytes()] {
        output.push(label.len() as u8);
        output.extend_from_slice(label);
    }
    output.extend_from_slice(ZONE_WIRE_NAME);
}
