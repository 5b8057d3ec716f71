//! The encoding of a row's metadata, hosts and ports in one byte string, which the rows of a release share.
//!
//! The string starts with the postcard encoding of the metadata map, and earlier releases ignore the rest. A row with hosts
//! or ports continues with the hosts, the ports, the lengths of those two in two bytes each, and [`TRAILER_END`].

use std::collections::BTreeMap;

use crate::label::decode_text;

/// No encoded map ends with this byte, since it does not occur in UTF-8.
const TRAILER_END: u8 = 0xff;
const EMPTY_MAP: u8 = 0;

/// The three parts of [`Row::metadata`](crate::Row::metadata).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MetadataParts<'a> {
    /// The postcard encoding of a `BTreeMap<String, String>`, or no bytes for an empty map.
    pub map: &'a [u8],
    /// For each host, its length in one byte and its name.
    pub hosts: &'a [u8],
    /// For each port, the length of its name in one byte, the name, and the number in two bytes.
    pub ports: &'a [u8],
}

/// Removes a name with its length from `bytes`.
#[inline]
fn take_name<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = *bytes.split_off_first()?;
    bytes.split_off(..length.into())
}

/// Returns the postcard length at `index` of `bytes`, and the index that follows it.
#[inline(always)]
fn read_length(bytes: &[u8], index: usize) -> Option<(usize, usize)> {
    match *bytes.get(index)? {
        length @ ..0x80 => Some((length.into(), index + 1)),
        _ => read_long_length(bytes, index),
    }
}

#[cold]
fn read_long_length(bytes: &[u8], index: usize) -> Option<(usize, usize)> {
    let (length, rest) = postcard::take_from_bytes::<usize>(&bytes[index..]).ok()?;
    (length <= rest.len()).then_some((length, bytes.len() - rest.len()))
}

/// Returns whether `bytes` has `text` at `index`. Most values differ in their last two bytes, which saves the call.
#[inline(always)]
fn has_text_at(bytes: &[u8], index: usize, text: &[u8]) -> bool {
    let Some(found) = bytes.get(index..index + text.len()) else { return false };
    if let ([.., found_first, found_second], [.., first, second]) = (found, text)
        && (found_first ^ first) | (found_second ^ second) != 0
    {
        return false;
    }
    found == text
}

impl<'a> MetadataParts<'a> {
    /// Splits `encoded` in constant time. Without a well-formed trailer, all of it is the map.
    #[inline]
    pub fn split(encoded: &'a [u8]) -> Self {
        Self::split_trailer(encoded).unwrap_or(Self { map: encoded, hosts: &[], ports: &[] })
    }

    #[inline]
    fn split_trailer(encoded: &'a [u8]) -> Option<Self> {
        let [rest @ .., hosts_low, hosts_high, ports_low, ports_high, TRAILER_END] = encoded else { return None };
        let split_end =
            |bytes: &'a [u8], length| Some(bytes.split_at(bytes.len().checked_sub(u16::from_le_bytes(length).into())?));
        let (rest, ports) = split_end(rest, [*ports_low, *ports_high])?;
        let (map, hosts) = split_end(rest, [*hosts_low, *hosts_high])?;
        Some(Self { map: if map == [EMPTY_MAP] { &[] } else { map }, hosts, ports })
    }

    /// Appends `hosts` and `ports` to the encoded map in `output`. It appends nothing if both are empty.
    ///
    /// # Panics
    /// If a name has more than 255 bytes, or either list more than 65,535.
    pub fn append_trailer<'b>(
        output: &mut Vec<u8>,
        hosts: impl IntoIterator<Item = &'b str>,
        ports: impl IntoIterator<Item = (&'b str, u16)>,
    ) {
        const VALIDATED: &str = "hosts and ports were validated";
        let (mut hosts, mut ports) = (hosts.into_iter().peekable(), ports.into_iter().peekable());
        if hosts.peek().is_none() && ports.peek().is_none() {
            return;
        }
        let append_name = |output: &mut Vec<u8>, name: &str| {
            output.push(name.len().try_into().expect(VALIDATED));
            output.extend_from_slice(name.as_bytes());
        };
        if output.is_empty() {
            output.push(EMPTY_MAP);
        }
        let hosts_start = output.len();
        hosts.for_each(|host| append_name(output, host));
        let ports_start = output.len();
        for (name, number) in ports {
            append_name(output, name);
            output.extend(number.to_le_bytes());
        }
        for length in [ports_start - hosts_start, output.len() - ports_start] {
            output.extend(u16::try_from(length).expect(VALIDATED).to_le_bytes());
        }
        output.push(TRAILER_END);
    }

    /// Decodes the map.
    pub fn decode_map(self) -> BTreeMap<&'a str, &'a str> {
        // No bytes are the only content of a validated row that does not decode.
        postcard::from_bytes(self.map).unwrap_or_default()
    }

    /// Returns whether the map has `value` for `key`, without decoding it into a collection.
    #[inline(always)]
    pub fn has_entry(self, key: &str, value: &str) -> bool {
        let Some((_entry_count, mut index)) = read_length(self.map, 0) else { return false };
        while let Some((key_length, key_index)) = read_length(self.map, index)
            && let Some((value_length, value_index)) = read_length(self.map, key_index + key_length)
        {
            if key_length == key.len()
                && value_length == value.len()
                && has_text_at(self.map, value_index, value.as_bytes())
                && has_text_at(self.map, key_index, key.as_bytes())
            {
                return true;
            }
            index = value_index + value_length;
        }
        false
    }

    /// Yields the hosts, which a validated row has in ascending order.
    pub fn iter_hosts(mut self) -> impl Iterator<Item = &'a str> + Clone {
        std::iter::from_fn(move || take_name(&mut self.hosts).map(decode_text))
    }

    /// Yields the name and number of each port, which a validated row has in ascending order of name.
    pub fn iter_ports(self) -> impl Iterator<Item = (&'a str, u16)> + Clone {
        self.iter_encoded_ports().map(|(name, number)| (decode_text(name), number))
    }

    /// Returns the number of the port `name`, without regard to case.
    #[inline]
    pub fn find_port(self, name: &str) -> Option<u16> {
        self.iter_encoded_ports().find(|port| port.0.eq_ignore_ascii_case(name.as_bytes())).map(|port| port.1)
    }

    #[inline]
    fn iter_encoded_ports(mut self) -> impl Iterator<Item = (&'a [u8], u16)> + Clone {
        std::iter::from_fn(move || {
            let name = take_name(&mut self.ports)?;
            Some((name, u16::from_le_bytes(*self.ports.split_off(..2)?.first_chunk()?)))
        })
    }
}
