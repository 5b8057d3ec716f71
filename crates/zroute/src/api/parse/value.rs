//! A JSON value of any type that borrows its strings where it can, so that a type error can name the field and the value.

use std::borrow::Cow;
use std::fmt;

use serde::de::{Deserialize, Deserializer, Error, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use zroute_proto::limits::MAX_METADATA_BYTES;

use crate::api::error::quote_value;

/// Keys and values, in ascending order of key.
pub(super) type Metadata<'a> = Vec<(Cow<'a, str>, Cow<'a, str>)>;

/// The key of an object's entry.
#[derive(serde::Deserialize)]
pub(super) struct Key<'a>(#[serde(borrow)] pub(super) Cow<'a, str>);

pub(super) enum Value<'a> {
    String(Cow<'a, str>),
    Unsigned(u64),
    /// An object that is valid metadata, or the problem with it.
    Object(Result<Metadata<'a>, String>),
    /// A value that is parsed later.
    Raw(Box<RawValue>),
    /// The description of any other value.
    Other(Cow<'static, str>),
}

impl fmt::Display for Value<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::String(text) => formatter.write_str(&quote_value(text)),
            Self::Unsigned(number) => write!(formatter, "{number}"),
            Self::Raw(json) => formatter.write_str(&quote_value(json.get())),
            Self::Object(_) => formatter.write_str("{...}"),
            Self::Other(description) => formatter.write_str(description),
        }
    }
}

impl<'de> Deserialize<'de> for Value<'de> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(ValueVisitor)
    }
}

struct ValueVisitor;

impl<'de> Visitor<'de> for ValueVisitor {
    type Value = Value<'de>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_borrowed_str<E: Error>(self, text: &'de str) -> Result<Value<'de>, E> {
        Ok(Value::String(text.into()))
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<Value<'de>, E> {
        Ok(Value::String(text.to_owned().into()))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Value<'de>, E> {
        Ok(Value::Unsigned(number))
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<Value<'de>, E> {
        Ok(Value::Other(number.to_string().into()))
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<Value<'de>, E> {
        Ok(Value::Other(format!("{number:?}").into()))
    }

    fn visit_bool<E: Error>(self, flag: bool) -> Result<Value<'de>, E> {
        Ok(Value::Other(flag.to_string().into()))
    }

    fn visit_unit<E: Error>(self) -> Result<Value<'de>, E> {
        Ok(Value::Other("null".into()))
    }

    fn visit_seq<A: SeqAccess<'de>>(self, items: A) -> Result<Value<'de>, A::Error> {
        IgnoredAny.visit_seq(items).map(|_| Value::Other("[...]".into()))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<Value<'de>, A::Error> {
        let (mut metadata, mut size) = (Metadata::new(), 0);
        while let Some((Key(key), value)) = entries.next_entry::<Key<'de>, Value<'de>>()? {
            let position = metadata.binary_search_by(|(other, _)| other.cmp(&key));
            let problem = match value {
                Value::String(text) if size + key.len() + text.len() > MAX_METADATA_BYTES => {
                    format!("keys and values exceed {MAX_METADATA_BYTES} bytes at key {}", quote_value(&key))
                }
                Value::String(_) if position.is_ok() => format!("key {} is repeated", quote_value(&key)),
                Value::String(text) => {
                    size += key.len() + text.len();
                    metadata.insert(position.unwrap_or_else(|index| index), (key, text));
                    continue;
                }
                other => format!("key {} has the value {other}, expected a string", quote_value(&key)),
            };
            return IgnoredAny.visit_map(entries).map(|_| Value::Object(Err(problem)));
        }
        Ok(Value::Object(Ok(metadata)))
    }
}
