//! Writes rows as JSON straight from the table's representation. zroute-client's types define the result.

use std::io::Write;
use std::net::SocketAddr;

use zroute_client::{Check, Verdict, WatchEvent};
use zroute_proto::Health;
use zroute_table::{MetadataParts, Row};

use crate::agent::OwnerView;

const INFALLIBLE: &str = "writing to a Vec cannot fail";

#[inline(always)]
fn write_parts(output: &mut Vec<u8>, parts: &[&str]) {
    for part in parts {
        output.extend_from_slice(part.as_bytes());
    }
}

fn write_integer(output: &mut Vec<u8>, number: impl itoa::Integer) {
    output.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

/// Writes the same text as `Display`, in a fraction of its time.
fn write_address(output: &mut Vec<u8>, address: SocketAddr) {
    match address {
        SocketAddr::V4(address) => {
            for (octet, separator) in address.ip().octets().into_iter().zip(*b"...:") {
                write_integer(output, octet);
                output.push(separator);
            }
        }
        SocketAddr::V6(address) if address.scope_id() == 0 && address.ip().to_ipv4_mapped().is_none() => {
            output.push(b'[');
            write_ipv6_segments(output, address.ip().segments());
            output.extend_from_slice(b"]:");
        }
        SocketAddr::V6(address) => return write!(output, "{address}").expect(INFALLIBLE),
    }
    write_integer(output, address.port());
}

/// Follows RFC 5952: `::` replaces the first of the longest runs of two or more zeros.
fn write_ipv6_segments(output: &mut Vec<u8>, segments: [u16; 8]) {
    let (mut omitted, mut run_start) = (0..0, 0);
    for (index, segment) in segments.into_iter().enumerate() {
        if segment != 0 {
            run_start = index + 1;
        } else if index + 1 - run_start > omitted.len().max(1) {
            omitted = run_start..index + 1;
        }
    }
    for (index, segment) in segments.into_iter().enumerate() {
        if omitted.contains(&index) {
            output.extend_from_slice(if index == omitted.start { b"::" } else { b"" });
            continue;
        }
        if index != omitted.end && index != 0 {
            output.push(b':');
        }
        let digits = [12, 8, 4, 0].map(|shift| b"0123456789abcdef"[usize::from(segment >> shift & 0xf)]);
        digits[(segment | 1).leading_zeros() as usize / 4..].iter().for_each(|&digit| output.push(digit));
    }
}

/// Calls `visit` with each key and value of a row's encoded metadata.
pub(super) fn visit_metadata<'a>(encoded: &'a [u8], mut visit: impl FnMut(&'a str, &'a str)) {
    let Ok((_entry_count, mut rest)) = postcard::take_from_bytes::<usize>(MetadataParts::split(encoded).map) else {
        return;
    };
    while let Ok(((key, value), remainder)) = postcard::take_from_bytes(rest) {
        visit(key, value);
        rest = remainder;
    }
}

/// Writes the fields of a [`zroute_client::Route`], without braces. Names are DNS labels, which need no escaping.
pub(super) fn write_route_fields(output: &mut Vec<u8>, row: &Row<'_>, node: &str, region: &str) {
    write_parts(output, &["\"id\":\"", row.id, "\",\"app\":\"", row.app, "\",\"address\":\""]);
    write_address(output, row.address);
    write_parts(output, &["\",\"state\":\"", row.state.as_str(), "\",\"weight\":"]);
    write_integer(output, row.weight);
    output.extend_from_slice(b",\"metadata\":{");
    visit_metadata(row.metadata, |key, value| {
        serde_json::to_writer(&mut *output, key).expect(INFALLIBLE);
        output.push(b':');
        serde_json::to_writer(&mut *output, value).expect(INFALLIBLE);
        output.push(b',');
    });
    output.pop_if(|byte| *byte == b',');
    output.push(b'}');
    let parts = MetadataParts::split(row.metadata);
    if !parts.ports.is_empty() {
        for (index, (name, number)) in parts.iter_ports().enumerate() {
            write_parts(output, &[if index == 0 { ",\"ports\":{\"" } else { ",\"" }, name, "\":"]);
            write_integer(output, number);
        }
        output.push(b'}');
    }
    write_parts(output, &[",\"node\":\"", node, "\",\"region\":\"", region, "\",\"version\":"]);
    write_integer(output, row.version);
}

/// Returns the `ttl_seconds` and `check` that a client wrote.
pub(super) fn decode_health_settings(row: &Row<'_>) -> (Option<u32>, Option<Check>) {
    let Health { ttl_seconds, check, .. } = Health::decode(row.health);
    let check = check.map(|zroute_proto::Check { http_path, interval_seconds }| match http_path {
        Some(path) => Check::Http { path: path.to_owned(), interval_seconds },
        None => Check::Tcp { interval_seconds },
    });
    (ttl_seconds, check)
}

fn write_health_fields(output: &mut Vec<u8>, row: &Row<'_>) {
    let (ttl_seconds, check) = decode_health_settings(row);
    if let Some(ttl_seconds) = ttl_seconds {
        output.extend_from_slice(b",\"ttl_seconds\":");
        write_integer(output, ttl_seconds);
    }
    if let Some(check) = check {
        output.extend_from_slice(b",\"check\":");
        serde_json::to_writer(output, &check).expect(INFALLIBLE);
    }
}

fn write_instance(output: &mut Vec<u8>, opening: &str, owner: &OwnerView, row: &Row<'_>) {
    output.extend_from_slice(opening.as_bytes());
    write_route_fields(output, row, &owner.node, &owner.region);
    let parts = MetadataParts::split(row.metadata);
    if !parts.hosts.is_empty() {
        for (index, host) in parts.iter_hosts().enumerate() {
            write_parts(output, &[if index == 0 { ",\"hosts\":[\"" } else { ",\"" }, host, "\""]);
        }
        output.push(b']');
    }
    if !row.health.is_empty() {
        write_health_fields(output, row);
    }
    let routable = if owner.get_row_verdict(row) == Verdict::Routable { "true" } else { "false" };
    write_parts(output, &[",\"routable\":", routable, "}\n"]);
}

/// Writes a line with a [`zroute_client::Instance`].
pub(super) fn write_instance_line(output: &mut Vec<u8>, owner: &OwnerView, row: &Row<'_>) {
    write_instance(output, "{", owner, row);
}

/// Writes a line with a [`WatchEvent::Upsert`].
pub(super) fn write_upsert_line(output: &mut Vec<u8>, owner: &OwnerView, row: &Row<'_>) {
    write_instance(output, "{\"type\":\"upsert\",", owner, row);
}

/// Writes a line with a [`WatchEvent::Delete`].
pub(super) fn write_delete_line(output: &mut Vec<u8>, node: &str, id: &str) {
    write_parts(output, &["{\"type\":\"delete\",\"node\":\"", node, "\",\"id\":\"", id, "\"}\n"]);
}

pub(super) fn encode_member_line(owner: &OwnerView) -> Vec<u8> {
    encode_event_line(&WatchEvent::Member {
        node: owner.node.clone(),
        status: owner.status,
        routable: owner.is_routable(),
    })
}

pub(super) fn encode_event_line(event: &WatchEvent) -> Vec<u8> {
    let mut line = serde_json::to_vec(event).expect(INFALLIBLE);
    line.push(b'\n');
    line
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn addresses_are_written_as_display_writes_them() {
        let mut addresses =
            Vec::from(["0.0.0.0:0", "10.200.3.255:65535", "[fe80::1%3]:80"].map(|text| text.parse().unwrap()));
        for (zero_mask, value) in (0..256).flat_map(|mask| [0x1, 0xab, 0xf00, 0xffff].map(|value| (mask, value))) {
            let segments: [u16; 8] = std::array::from_fn(|index| if zero_mask >> index & 1 == 1 { 0 } else { value });
            addresses.push(SocketAddr::from((segments, 8080)));
        }
        for address in addresses {
            let mut text = Vec::new();
            write_address(&mut text, address);
            assert_eq!(str::from_utf8(&text).unwrap(), address.to_string());
        }
    }
}
