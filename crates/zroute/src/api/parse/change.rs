//! Reads one change and adds it to a change set.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use serde::de::{DeserializeSeed, Deserializer, MapAccess, Visitor};
use zroute_client::DEFAULT_WEIGHT;

use super::value::Value;
use super::{Form, Parser};
use crate::api::error::{ApiError, ApiResult, quote_value};
use crate::api::parameters::{EXPECTED_STATES, parse_state};

/// The fields of a change, in requests and in the files of `zroute apply`.
pub(crate) const WRITABLE_FIELDS: [&str; 7] = ["op", "id", "app", "address", "state", "weight", "metadata"];

/// One field of a change, which may be absent.
struct Field<'a> {
    index: usize,
    name: &'static str,
    value: Option<Value<'a>>,
}

impl<'a> Field<'a> {
    #[cold]
    fn reject(&self, problem: impl fmt::Display) -> ApiError {
        let Self { index, name, value } = self;
        ApiError::invalid(match value {
            Some(value) => format!("change {index}: {name} {value} is invalid: {problem}"),
            None => format!("change {index}: {name} is missing: {problem}"),
        })
    }

    fn parse_string<'b, T>(&'b self, expected: &str, parse: impl FnOnce(&'b str) -> Option<T>) -> ApiResult<T> {
        let parsed = if let Some(Value::String(text)) = &self.value { parse(text) } else { None };
        parsed.ok_or_else(|| self.reject(format_args!("expected {expected}")))
    }

    fn get_label(&self) -> ApiResult<&str> {
        self.parse_string("a string of 1 to 63 letters, digits or hyphens", Some)
    }

    fn get_weight(&self) -> ApiResult<u16> {
        match self.value {
            None => Ok(DEFAULT_WEIGHT),
            Some(Value::Unsigned(weight @ 1..=65_535)) => Ok(weight as u16),
            _ => Err(self.reject("expected an integer from 1 to 65535")),
        }
    }

    fn get_metadata(&self) -> ApiResult<Cow<'_, BTreeMap<String, String>>> {
        match &self.value {
            None => Ok(Cow::Owned(BTreeMap::new())),
            Some(Value::Object(Ok(metadata))) => Ok(Cow::Borrowed(metadata)),
            Some(Value::Object(Err(problem))) => Err(self.reject(problem)),
            _ => Err(self.reject("expected an object with string values")),
        }
    }
}

/// Deserializes the next change into the parser's change set.
pub(super) struct ChangeSeed<'p, 'f>(pub(super) &'p mut Parser<'f>);

impl ChangeSeed<'_, '_> {
    fn add_change(&mut self, fields: &[Field<'_>; 7]) -> ApiResult<()> {
        let [op, id, app, address, state, weight, metadata] = fields;
        let id = match self.0.form {
            Form::Row { path_id } if id.value.is_none() => path_id,
            Form::Row { path_id } => id
                .parse_string(&format!("the id in the path, {}", quote_value(path_id)), |text| {
                    text.eq_ignore_ascii_case(path_id).then_some(text)
                })?,
            Form::Transaction | Form::InstanceList => id.get_label()?,
        };
        if self.0.form == Form::Transaction {
            let parse_op = |text| ["upsert", "delete"].into_iter().find(|op| op.eq_ignore_ascii_case(text));
            if op.parse_string("\"upsert\" or \"delete\"", parse_op)? == "delete" {
                return match fields[2..].iter().find(|field| field.value.is_some()) {
                    Some(field) => Err(field.reject("a delete has only the fields op and id")),
                    None => Ok(self.0.builder.push_delete(id)?),
                };
            }
        }
        let app = app.get_label()?;
        let address =
            address.parse_string("IP:PORT, such as 10.0.0.3:8080 or [fdaa::3]:8080", |text| text.parse().ok())?;
        let state = state.parse_string(EXPECTED_STATES, parse_state)?;
        Ok(self.0.builder.push_upsert(id, app, address, state, weight.get_weight()?, &*metadata.get_metadata()?)?)
    }
}

impl<'de> DeserializeSeed<'de> for ChangeSeed<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_map(self)
    }
}

impl<'de> Visitor<'de> for ChangeSeed<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<(), A::Error> {
        let index = self.0.change_index.unwrap_or(0);
        let mut fields = WRITABLE_FIELDS.map(|name| Field { index, name, value: None });
        let first_allowed = usize::from(self.0.form != Form::Transaction);
        while let Some((key, value)) = entries.next_entry::<Value<'de>, Value<'de>>()? {
            let is_named = |field: &&mut Field<'_>| matches!(&key, Value::String(name) if name == field.name);
            let Some(field) = fields[first_allowed..].iter_mut().find(is_named) else {
                let allowed = WRITABLE_FIELDS[first_allowed..].join(", ");
                let message =
                    format!("change {index}: unknown field {key} with value {value}: expected one of {allowed}");
                return Err(self.0.fail(ApiError::invalid(message)));
            };
            if field.value.replace(value).is_some() {
                return Err(self.0.fail(field.reject("the field is repeated")));
            }
        }
        self.add_change(&fields).map_err(|error| self.0.fail(error))
    }
}
