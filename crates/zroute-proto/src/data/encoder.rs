//! The encoder of changes, which an owner runs twice for each row. It writes exactly what postcard writes for [`Change`].

use std::net::IpAddr;

use super::change::{Change, Content};

#[inline]
pub(super) fn append_change(output: &mut Vec<u8>, change: &Change<'_>) {
    append_bytes(output, change.id.as_bytes());
    let tag = change.content.as_ref().map_or(0, |content| if content.health.is_empty() { 1 } else { 2 });
    output.push(tag);
    if let Some(content) = &change.content {
        append_content(output, content);
    }
}

#[inline(always)]
fn append_content(output: &mut Vec<u8>, content: &Content<'_>) {
    append_bytes(output, content.app.as_bytes());
    match content.address.ip() {
        IpAddr::V4(ip) => append_bytes(output, &ip.octets()),
        IpAddr::V6(ip) => append_bytes(output, &ip.octets()),
    }
    append_varint(output, content.address.port().into());
    output.push(content.state);
    append_varint(output, content.weight.into());
    append_bytes(output, content.metadata);
    if !content.health.is_empty() {
        append_bytes(output, content.health);
    }
}

#[inline(always)]
pub(super) fn append_bytes(output: &mut Vec<u8>, bytes: &[u8]) {
    append_varint(output, bytes.len());
    output.extend_from_slice(bytes);
}

#[inline(always)]
pub(super) fn append_varint(output: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}
