//! The address of a self-describing row, from which any answer can be checked without a record of the writes.

use std::net::{IpAddr, Ipv6Addr, SocketAddrV6};

const PREFIX: u128 = 0xfdaa;
const PORT: u16 = 8080;

/// The fields of the address `[fdaa:KIND:GROUP:GROUP:ROW:ROW:GENERATION:GENERATION]:8080`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AddressFields {
    /// A class of rows, such as those that no answer may contain.
    pub kind: u16,
    /// The row's app or network.
    pub group: u32,
    /// The row's index.
    pub row: u32,
    /// The number of the write that gave the row this address.
    pub generation: u32,
}

impl AddressFields {
    /// Returns the address that has these fields.
    pub fn encode_address(self) -> SocketAddrV6 {
        let [kind, group, row, generation] = [self.kind.into(), self.group, self.row, self.generation].map(u128::from);
        SocketAddrV6::new(Ipv6Addr::from(PREFIX << 112 | kind << 96 | group << 64 | row << 32 | generation), PORT, 0, 0)
    }

    /// Returns the fields of `ip`, or `None` if it is not an IPv6 address. It ignores the prefix.
    pub fn decode_ip(ip: IpAddr) -> Option<Self> {
        let IpAddr::V6(ip) = ip else { return None };
        let [kind, group, row, generation] = [96, 64, 32, 0].map(|shift| (ip.to_bits() >> shift) as u32);
        Some(Self { kind: kind as u16, group, row, generation })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_have_fixed_segments_and_survive_a_round_trip() {
        let fields = AddressFields { kind: 0xdead, group: 0x1_0002, row: 0x3_0004, generation: 0x5_0006 };
        assert_eq!(fields.encode_address().to_string(), "[fdaa:dead:1:2:3:4:5:6]:8080");
        assert_eq!(AddressFields::decode_ip(IpAddr::V6(*fields.encode_address().ip())), Some(fields));
    }
}
