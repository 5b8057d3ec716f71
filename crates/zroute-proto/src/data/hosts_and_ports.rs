//! A row's hosts and named ports, which follow its metadata in [`Content::metadata`](super::change::Content::metadata).

use std::borrow::Cow;

use zroute_table::MetadataParts;

use super::change::InvalidChange;
use super::label::is_label;
use crate::limits::{MAX_HOST_BYTES, MAX_PORT_NAME_BYTES, MAX_ROW_HOST_BYTES, MAX_ROW_HOSTS, MAX_ROW_PORTS};

fn check_hosts<'a>(index: usize, hosts: impl Iterator<Item = &'a str> + Clone) -> Result<(), InvalidChange> {
    for host in hosts.clone() {
        if host.len() > MAX_HOST_BYTES || !host.strip_prefix("*.").unwrap_or(host).split('.').all(is_label) {
            let problem = format!(
                "expected a name such as shop.example.com or *.example.com, in ASCII and of at most {MAX_HOST_BYTES} bytes"
            );
            return Err(InvalidChange::new(index, "hosts", host, problem));
        }
    }
    let (host_count, byte_count) = (hosts.clone().count(), hosts.clone().map(str::len).sum::<usize>());
    if host_count > MAX_ROW_HOSTS || byte_count > MAX_ROW_HOST_BYTES {
        let problem = format!("a row has at most {MAX_ROW_HOSTS} hosts, of {MAX_ROW_HOST_BYTES} bytes in all");
        return Err(InvalidChange::new(index, "hosts", format!("{host_count} hosts of {byte_count} bytes"), problem));
    }
    check_order(index, "hosts", hosts)
}

fn check_ports<'a>(index: usize, ports: impl Iterator<Item = (&'a str, u16)> + Clone) -> Result<(), InvalidChange> {
    for (name, number) in ports.clone() {
        if name.len() > MAX_PORT_NAME_BYTES || !is_label(name) {
            let problem = format!("expected a name of 1 to {MAX_PORT_NAME_BYTES} letters, digits or hyphens");
            return Err(InvalidChange::new(index, "ports", name, problem));
        }
        if number == 0 {
            return Err(InvalidChange::new(index, "ports", format!("{name}: 0"), "expected a port from 1 to 65535"));
        }
    }
    let port_count = ports.clone().count();
    if port_count > MAX_ROW_PORTS {
        let problem = format!("a row has at most {MAX_ROW_PORTS} ports");
        return Err(InvalidChange::new(index, "ports", format!("{port_count} ports"), problem));
    }
    check_order(index, "ports", ports.map(|port| port.0))
}

fn check_order<'a>(
    index: usize,
    field: &'static str,
    names: impl Iterator<Item = &'a str> + Clone,
) -> Result<(), InvalidChange> {
    match names.clone().zip(names.skip(1)).find(|(previous, name)| previous >= name) {
        Some((previous, name)) if previous == name => Err(InvalidChange::new(index, field, name, "it is repeated")),
        Some((_, name)) => Err(InvalidChange::new(index, field, name, "expected names in ascending order")),
        None => Ok(()),
    }
}

/// Checks the trailer of the change at `index`, whose `encoded` metadata has `parts`.
#[cold]
pub(super) fn validate_trailer(index: usize, encoded: &[u8], parts: MetadataParts<'_>) -> Result<(), InvalidChange> {
    check_hosts(index, parts.iter_hosts())?;
    check_ports(index, parts.iter_ports())?;
    let mut canonical = parts.map.to_vec();
    MetadataParts::append_trailer(&mut canonical, parts.iter_hosts(), parts.iter_ports());
    if canonical != encoded || encoded.len() > zroute_table::MAX_METADATA_BYTES {
        return Err(InvalidChange::new(index, "hosts", encoded.escape_ascii(), "expected a list of hosts and ports"));
    }
    Ok(())
}

/// Appends a client's `hosts` and `ports`, sorted and in lower case, to the encoded `metadata` of the change at `index`.
#[cold]
pub(super) fn append_trailer(
    index: usize,
    metadata: &mut Vec<u8>,
    hosts: &[Cow<'_, str>],
    ports: &[(Cow<'_, str>, u16)],
) -> Result<(), InvalidChange> {
    let mut hosts = Vec::from_iter(hosts.iter().map(|host| host.to_ascii_lowercase()));
    let mut ports = Vec::from_iter(ports.iter().map(|(name, number)| (name.to_ascii_lowercase(), *number)));
    hosts.sort_unstable();
    ports.sort_unstable();
    let (hosts, ports) = (hosts.iter().map(String::as_str), ports.iter().map(|(name, number)| (&**name, *number)));
    check_hosts(index, hosts.clone())?;
    check_ports(index, ports.clone())?;
    MetadataParts::append_trailer(metadata, hosts, ports);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::data::change::{Change, Content};

    fn validate_metadata(metadata: &[u8]) -> Result<(), InvalidChange> {
        let content =
            Content { app: "web", address: ([10, 0, 0, 1], 80).into(), state: 4, weight: 1, metadata, health: &[] };
        Change::new("a", Some(content)).validate(0)
    }

    fn encode_trailer(hosts: &[&str], ports: &[(&str, u16)]) -> Vec<u8> {
        let mut encoded = Vec::new();
        MetadataParts::append_trailer(&mut encoded, hosts.iter().copied(), ports.iter().copied());
        encoded
    }

    #[test]
    fn only_the_canonical_encoding_of_valid_names_is_accepted() {
        let valid = encode_trailer(&["*.example.org", "shop.example.com"], &[("admin", 1), ("grpc", 9000)]);
        assert_eq!(validate_metadata(&valid), Ok(()));
        let invalid_encodings = [
            encode_trailer(&["b", "a"], &[]),
            encode_trailer(&["A"], &[]),
            encode_trailer(&[], &[("grpc", 1), ("grpc", 2)]),
            encode_trailer(&[], &[("grpc", 0)]),
            valid[1..].to_vec(),
            [&[0], &valid[..]].concat(),
            vec![0, 0, 0, 0, 0, 0xff],
            vec![0, 1, b'a', 9, 3, 0, 0, 0, 0xff],
        ];
        for encoded in invalid_encodings {
            assert!(validate_metadata(&encoded).is_err(), "{encoded:?}");
        }
    }
}
