//! Reads the `check` field of a change.

use std::borrow::Cow;

use serde::de::{Deserialize, Deserializer, IgnoredAny, MapAccess, Visitor};
use serde_json::value::RawValue;
use zroute_client::{Check, DEFAULT_CHECK_INTERVAL_SECONDS};
use zroute_proto::MAX_CHECK_INTERVAL_SECONDS;

use super::field::Field;
use super::value::Value;

const CHECK_FIELDS: [&str; 3] = ["check.type", "check.path", "check.interval_seconds"];

/// The first entries of an object. One more than `CHECK_FIELDS` is enough to find an unknown or repeated key.
struct Entries<'a>(Vec<(Value<'a>, Value<'a>)>);

impl<'de> Deserialize<'de> for Entries<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Entries(Vec::new()))
    }
}

impl<'de> Visitor<'de> for Entries<'de> {
    type Value = Self;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<Self, A::Error> {
        while let Some(entry) = entries.next_entry()? {
            self.0.push(entry);
            if self.0.len() > CHECK_FIELDS.len() {
                return IgnoredAny.visit_map(entries).map(|_| self);
            }
        }
        Ok(self)
    }
}

/// Parses a check in a request or in a file of `zroute apply`. The error names the field and the value.
pub(crate) fn parse_check(json: &RawValue) -> Result<Check, String> {
    let Ok(Entries(entries)) = serde_json::from_str(json.get()) else {
        let value = serde_json::from_str(json.get()).unwrap_or(Value::Other(Cow::Borrowed("(malformed)")));
        return Err(Field { name: "check", value: Some(value) }.reject(r#"expected an object such as {"type": "tcp"}"#));
    };
    let mut fields = CHECK_FIELDS.map(|name| Field { name, value: None });
    for (key, value) in entries {
        let is_named = |field: &&mut Field<'_>| matches!(&key, Value::String(key) if field.name.strip_prefix("check.") == Some(key));
        let Some(field) = fields.iter_mut().find(is_named) else {
            return Err(format!(
                "unknown field {key} with value {value} in check: expected type, path or interval_seconds"
            ));
        };
        field.set_value(value)?;
    }
    let [kind, path, interval] = &fields;
    let interval_seconds = interval.get_integer(MAX_CHECK_INTERVAL_SECONDS)?.unwrap_or(DEFAULT_CHECK_INTERVAL_SECONDS);
    match kind.parse_keyword(["tcp", "http"])? {
        "tcp" if path.value.is_some() => Err(path.reject("a check of type tcp has no path")),
        "tcp" => Ok(Check::Tcp { interval_seconds }),
        _ => Ok(Check::Http { path: path.parse_string("a path such as \"/health\"", Some)?.into(), interval_seconds }),
    }
}

/// Returns the protocol's form of `check`.
pub(crate) fn borrow_check(check: &Check) -> zroute_proto::Check<'_> {
    match *check {
        Check::Tcp { interval_seconds } => zroute_proto::Check { http_path: None, interval_seconds },
        Check::Http { ref path, interval_seconds } => zroute_proto::Check { http_path: Some(path), interval_seconds },
    }
}
