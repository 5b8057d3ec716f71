//! One row or change of an `apply` file.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::num::NonZeroU16;
use std::str::FromStr;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde::{Deserialize, Serializer};
use serde_json::value::RawValue;
use zroute_client::{Change, Check, DEFAULT_WEIGHT, Row};

use super::{ParseError, Source};
use crate::api::{READ_ONLY_FIELDS, WRITABLE_FIELDS, parse_check, parse_hosts, parse_ports};
use crate::cli::writes::collect_ports;

/// A string that is copied only if it has an escape sequence.
#[derive(Deserialize)]
#[serde(transparent)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

/// An object's fields in file order. Unlike a map, this keeps repeated names, so that they can be reported.
pub(super) struct Fields<'a>(pub(super) Vec<(Cow<'a, str>, &'a RawValue)>);

impl<'a> Deserialize<'a> for Fields<'a> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Fields(Vec::with_capacity(WRITABLE_FIELDS.len())))
    }
}

impl<'a> Visitor<'a> for Fields<'a> {
    type Value = Self;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<M: MapAccess<'a>>(mut self, mut map: M) -> Result<Self, M::Error> {
        while let Some((Text(name), value)) = map.next_entry()? {
            self.0.push((name, value));
        }
        Ok(self)
    }
}

/// An entry whose field names are known, unique and in lower case.
struct Entry<'a> {
    source: Source<'a>,
    value: &'a RawValue,
    fields: Fields<'a>,
}

impl<'a> Entry<'a> {
    fn parse(source: Source<'a>, value: &'a RawValue, Fields(mut fields): Fields<'a>) -> Result<Self, ParseError> {
        for index in 0..fields.len() {
            let (name, field) = &fields[index];
            let mut known_names = WRITABLE_FIELDS.into_iter().chain(READ_ONLY_FIELDS);
            let Some(known_name) = known_names.find(|known_name| known_name.eq_ignore_ascii_case(name)) else {
                let cause = format!("unknown field {name:?}, expected one of {}", WRITABLE_FIELDS.join(", "));
                return Err(source.create_error(field, cause));
            };
            if fields[..index].iter().any(|(earlier_name, _)| earlier_name == known_name) {
                return Err(source.create_error(field, format!("field {name:?} is repeated")));
            }
            fields[index].0 = known_name.into();
        }
        fields.retain(|(_, field)| field.get() != "null");
        Ok(Self { source, value, fields: Fields(fields) })
    }

    fn find_field(&self, name: &str) -> Option<&'a RawValue> {
        self.fields.0.iter().find(|(field_name, _)| field_name == name).map(|(_, field)| *field)
    }

    fn create_type_error(&self, name: &str, expected: &str) -> ParseError {
        self.source.create_type_error(self.find_field(name).unwrap_or(self.value), name, expected)
    }

    fn decode_optional<T: Deserialize<'a>>(&self, name: &str, expected: &str) -> Result<Option<T>, ParseError> {
        self.find_field(name).map(|field| self.source.decode(field, name, expected)).transpose()
    }

    /// Parses the required string field `name`.
    fn parse_string<T: FromStr>(&self, name: &str, expected: &str) -> Result<T, ParseError> {
        let create_error = || self.source.create_error(self.value, format!("field {name:?} is missing"));
        let Text(text) = self.decode_optional(name, expected)?.ok_or_else(create_error)?;
        text.parse().map_err(|_| self.create_type_error(name, expected))
    }

    fn parse_metadata(&self) -> Result<BTreeMap<String, String>, ParseError> {
        let mut metadata = BTreeMap::new();
        for (key, value) in self.decode_optional("metadata", "an object")?.map_or(Vec::new(), |Fields(fields)| fields) {
            if value.get() == "null" {
                continue;
            }
            let name = format_args!("metadata key {key:?}");
            if metadata.insert(key.to_string(), self.source.decode(value, name, "a string in quotes")?).is_some() {
                return Err(self.source.create_error(value, format!("{name} is repeated")));
            }
        }
        Ok(metadata)
    }

    fn parse_hosts(&self, field: &RawValue) -> Result<Vec<String>, ParseError> {
        let hosts = parse_hosts(field).map_err(|cause| self.source.create_error(field, cause))?;
        Ok(hosts.into_iter().map(Cow::into_owned).collect())
    }

    fn parse_ports(&self, field: &RawValue) -> Result<BTreeMap<String, u16>, ParseError> {
        let ports =
            parse_ports(normalize_object(field, str::to_owned).as_deref().unwrap_or(field)).and_then(collect_ports);
        ports.map_err(|cause| self.source.create_error(field, cause))
    }

    /// Parses `field` as the API does, but with names in any letter case and with `null` for an absent value.
    fn parse_check(&self, field: &'a RawValue) -> Result<Check, ParseError> {
        let normalized = normalize_object(field, str::to_ascii_lowercase);
        parse_check(normalized.as_deref().unwrap_or(field)).map_err(|cause| self.source.create_error(field, cause))
    }

    fn parse_row(&self, id: String) -> Result<Row, ParseError> {
        let weight = self.decode_optional("weight", "an integer from 1 to 65535, without quotes")?;
        Ok(Row {
            id,
            app: self.parse_string("app", "a string")?,
            address: self.parse_string("address", "\"IP:PORT\", with an IPv6 address in brackets")?,
            state: self
                .parse_string("state", "\"starting\", \"running\", \"draining\", \"stopped\" or \"suspended\"")?,
            weight: weight.map_or(DEFAULT_WEIGHT, NonZeroU16::get),
            metadata: self.parse_metadata()?,
            hosts: self.find_field("hosts").map_or(Ok(Vec::new()), |field| self.parse_hosts(field))?,
            ports: self.find_field("ports").map_or(Ok(BTreeMap::new()), |field| self.parse_ports(field))?,
            ttl_seconds: self.decode_optional("ttl_seconds", "a positive integer, without quotes")?,
            check: self.find_field("check").map(|field| self.parse_check(field)).transpose()?,
        })
    }
}

/// Returns `object` without its `null` fields, and with `map_name` applied to the others. Fails for any other value.
fn normalize_object(object: &RawValue, map_name: fn(&str) -> String) -> serde_json::Result<Box<RawValue>> {
    let Fields(fields) = serde_json::from_str(object.get())?;
    let fields = fields.into_iter().filter(|(_, value)| value.get() != "null");
    let mut serializer = serde_json::Serializer::new(Vec::new());
    serializer.collect_map(fields.map(|(name, value)| (map_name(&name), value)))?;
    serde_json::from_slice(&serializer.into_inner())
}

/// Parses one entry for the agent of `node`. An entry without `op` is an upsert.
pub(super) fn parse_entry<'a>(
    source: Source<'a>,
    value: &'a RawValue,
    fields: Fields<'a>,
    node: &str,
) -> Result<Change, ParseError> {
    const EXPECTED_OPERATION: &str = "\"upsert\" or \"delete\"";
    let entry = Entry::parse(source, value, fields)?;
    if entry.decode_optional("node", "a string")?.is_some_and(|Text(owner)| !owner.eq_ignore_ascii_case(node)) {
        let expected = format!("{node:?}: an agent writes only its own rows");
        return Err(entry.create_type_error("node", &expected));
    }
    let id = entry.parse_string("id", "a string in quotes")?;
    let operation = entry.decode_optional("op", EXPECTED_OPERATION)?.map(|Text(text)| text.to_ascii_lowercase());
    match operation.as_deref() {
        None | Some("upsert") => entry.parse_row(id).map(Change::Upsert),
        Some("delete") => Ok(Change::Delete { id }),
        Some(_) => Err(entry.create_type_error("op", EXPECTED_OPERATION)),
    }
}
