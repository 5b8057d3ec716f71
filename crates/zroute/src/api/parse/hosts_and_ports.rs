//! Reads the `hosts` and `ports` fields of a change, in a request or in a file of `zroute apply`.

use std::borrow::Cow;
use std::fmt;

use serde::Deserializer;
use serde::de::{Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use zroute_proto::limits::{MAX_ROW_HOSTS, MAX_ROW_PORTS};

use super::value::Key;
use crate::api::error::quote_value;

#[derive(Clone, Copy)]
struct HostsVisitor;

impl<'de> Visitor<'de> for HostsVisitor {
    type Value = Vec<Cow<'de, str>>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, r#"an array of at most {MAX_ROW_HOSTS} strings, such as ["shop.example.com"]"#)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
        let mut hosts = Vec::new();
        while let Some(Key(host)) = items.next_element()? {
            if hosts.len() == MAX_ROW_HOSTS {
                return Err(A::Error::invalid_length(hosts.len() + 1, &self));
            }
            hosts.push(host);
        }
        Ok(hosts)
    }
}

#[derive(Clone, Copy)]
struct PortsVisitor;

impl<'de> Visitor<'de> for PortsVisitor {
    type Value = Vec<(Cow<'de, str>, u16)>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, r#"an object of at most {MAX_ROW_PORTS} ports from 1 to 65535, such as {{"grpc": 9000}}"#)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut ports = Vec::new();
        while let Some((Key(name), number)) = entries.next_entry()? {
            if ports.len() == MAX_ROW_PORTS {
                return Err(A::Error::invalid_length(ports.len() + 1, &self));
            }
            ports.push((name, number));
        }
        Ok(ports)
    }
}

fn parse_field<'a, V: Visitor<'a> + Copy>(name: &str, json: &'a RawValue, visitor: V) -> Result<V::Value, String> {
    serde_json::Deserializer::from_str(json.get()).deserialize_any(visitor).map_err(|_| {
        let expected: &dyn serde::de::Expected = &visitor;
        format!("{name} {} is invalid: expected {expected}", quote_value(json.get()))
    })
}

/// Checks only the types and the number of the hosts. The error names the field and the value.
pub(crate) fn parse_hosts(json: &RawValue) -> Result<Vec<Cow<'_, str>>, String> {
    parse_field("hosts", json, HostsVisitor)
}

/// Like [`parse_hosts`]. The result keeps a repeated name.
pub(crate) fn parse_ports(json: &RawValue) -> Result<Vec<(Cow<'_, str>, u16)>, String> {
    parse_field("ports", json, PortsVisitor)
}
