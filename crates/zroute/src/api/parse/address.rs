//! Socket addresses. The standard parser backtracks for each group of an IPv6 address, at a tenth of a write's cost.

use std::net::{Ipv6Addr, SocketAddr};

/// Equals `text.parse().ok()`.
pub(super) fn parse_address(text: &str) -> Option<SocketAddr> {
    parse_plain_ipv6(text).or_else(|| text.parse().ok())
}

/// Parses `[GROUPS]:PORT`, unless it has an embedded IPv4 address or a scope.
fn parse_plain_ipv6(text: &str) -> Option<SocketAddr> {
    let mut rest = text.as_bytes().strip_prefix(b"[")?;
    let (mut groups, mut group_count, mut gap) = ([0; 8], 0, None);
    loop {
        match rest {
            [b']', b':', b'0'..=b'9', ..] => break,
            [b':', b':', b']', ..] if gap.is_none() => (gap, rest) = (Some(group_count), &rest[2..]),
            _ => {
                if let (Some(after), None) = (rest.strip_prefix(b"::"), gap) {
                    (gap, rest) = (Some(group_count), after);
                } else if group_count > 0 {
                    rest = rest.strip_prefix(b":")?;
                }
                let digits = rest.iter().take(4).map_while(|&byte| HEX_VALUES[usize::from(byte)]);
                let (value, length) =
                    digits.fold((0, 0), |(value, length), digit| (value << 4 | u16::from(digit), length + 1));
                *groups.get_mut(group_count).filter(|_| length > 0)? = value;
                (group_count, rest) = (group_count + 1, &rest[length..]);
            }
        }
    }
    match (gap, group_count) {
        (Some(gap), ..8) => groups[gap..].rotate_right(8 - group_count),
        (None, 8) => {}
        _ => return None,
    }
    Some((Ipv6Addr::from(groups), text[text.len() - rest.len() + 2..].parse().ok()?).into())
}

/// A table, because a branch between letters and digits is mispredicted.
static HEX_VALUES: [Option<u8>; 256] = {
    let (mut table, mut byte) = ([None; 256], 0);
    while byte < table.len() {
        if let Some(value) = (byte as u8 as char).to_digit(16) {
            table[byte] = Some(value as u8);
        }
        byte += 1;
    }
    table
};

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn parser_agrees_with_the_standard_library(
            text in r"\[:{0,2}([0-9a-fA-F]{1,4}:|[0-9a-g]{0,5}:{1,2}){0,8}([0-9a-f]{1,4}|:|1\.2\.3\.4|1%2|)\]:\+?[0-9]{0,6}",
        ) {
            prop_assert_eq!(parse_address(&text), text.parse().ok());
        }

        #[test]
        fn formatted_addresses_are_parsed_without_the_standard_library(
            groups in prop::array::uniform8(prop_oneof![Just(0), 1..0xffff_u16]),
            port: u16,
        ) {
            let address = SocketAddr::from((groups, port));
            prop_assert_eq!(parse_plain_ipv6(&address.to_string()), Some(address));
        }
    }
}
