//! Reads one change and adds it to a change set.

use std::fmt;

use serde::de::{Deserialize, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, Visitor};
use zroute_client::DEFAULT_WEIGHT;
use zroute_proto::{MAX_TTL_SECONDS, Upsert};

use super::address::parse_address;
use super::check::{borrow_check, parse_check};
use super::field::Field;
use super::hosts_and_ports::{parse_hosts, parse_ports};
use super::value::{Key, Value};
use super::{Form, Parser};
use crate::api::error::{ApiError, ApiResult, quote_value};
use crate::api::parameters::{EXPECTED_STATES, parse_state};

/// The fields of a change, in requests and in the files of `zroute apply`.
pub(crate) const WRITABLE_FIELDS: [&str; 11] =
    ["op", "id", "app", "address", "state", "weight", "metadata", "hosts", "ports", "ttl_seconds", "check"];
/// The additional fields of a listed row. They are ignored, except that `node` must be the writing node.
pub(crate) const READ_ONLY_FIELDS: [&str; 4] = ["node", "region", "version", "routable"];

/// Deserializes the next change into the parser's change set.
pub(super) struct ChangeSeed<'p, 'f>(pub(super) &'p mut Parser<'f>);

impl ChangeSeed<'_, '_> {
    #[cold]
    fn create_error(&self, problem: String) -> ApiError {
        ApiError::invalid(format!("change {}: {problem}", self.0.change_index.unwrap_or(0)))
    }

    fn check_owner(&self, owner: Value<'_>) -> Result<(), String> {
        let (field, node) = (Field { name: "node", value: Some(owner) }, self.0.node);
        let expected = format_args!("{node:?}: an agent writes only its own rows");
        field.parse_string(expected, |text| text.eq_ignore_ascii_case(node).then_some(()))
    }

    /// The outer error is about a field's JSON value, and the inner one about a rule of the protocol.
    fn add_change(&mut self, fields: &[Field<'_>; WRITABLE_FIELDS.len()]) -> Result<ApiResult<()>, String> {
        let [op, id, app, address, state, weight, metadata, hosts, ports, ttl_seconds, check] = fields;
        let id = match self.0.form {
            Form::Row { path_id } if id.value.is_none() => path_id,
            Form::Row { path_id } => id
                .parse_string(format_args!("the id in the path, {}", quote_value(path_id)), |text| {
                    text.eq_ignore_ascii_case(path_id).then_some(text)
                })?,
            Form::Transaction | Form::InstanceList | Form::IdList => id.get_label()?,
        };
        if op.value.is_some() && op.parse_keyword(["upsert", "delete"])? == "delete" {
            return match fields[2..].iter().find(|field| field.value.is_some()) {
                Some(field) => Err(field.reject("a delete has only the fields op and id")),
                None => Ok(self.0.builder.push_delete(id).map_err(Into::into)),
            };
        }
        let check = if let Some(Value::Raw(json)) = &check.value { Some(parse_check(json)?) } else { None };
        let hosts = if let Some(Value::Raw(json)) = &hosts.value { parse_hosts(json)? } else { Vec::new() };
        let ports = if let Some(Value::Raw(json)) = &ports.value { parse_ports(json)? } else { Vec::new() };
        let row = Upsert {
            id,
            app: app.get_label()?,
            address: address.parse_string("IP:PORT, such as 10.0.0.3:8080 or [fdaa::3]:8080", parse_address)?,
            state: state.parse_string(EXPECTED_STATES, parse_state)?,
            weight: weight.get_integer(u16::MAX)?.unwrap_or(DEFAULT_WEIGHT),
            metadata: metadata.get_metadata()?,
            hosts: &hosts,
            ports: &ports,
            ttl_seconds: ttl_seconds.get_integer(MAX_TTL_SECONDS)?,
            check: check.as_ref().map(borrow_check),
        };
        Ok(self.0.builder.push_row(row).map_err(Into::into))
    }
}

impl<'de> DeserializeSeed<'de> for ChangeSeed<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        if self.0.form != Form::IdList {
            return deserializer.deserialize_map(self);
        }
        let field = Field { name: "id", value: Some(Value::deserialize(deserializer)?) };
        let id = field.get_label().map_err(|problem| self.create_error(problem));
        id.and_then(|id| Ok(self.0.builder.push_delete(id)?)).map_err(|error| self.0.fail(error))
    }
}

impl<'de> Visitor<'de> for ChangeSeed<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut entries: A) -> Result<(), A::Error> {
        let mut fields = WRITABLE_FIELDS.map(|name| Field { name, value: None });
        let first_allowed = usize::from(self.0.form != Form::Transaction);
        while let Some(Key(key)) = entries.next_key()? {
            // The loop over constants is unrolled into comparisons of fixed lengths.
            let index =
                WRITABLE_FIELDS.into_iter().position(|name| name == key).filter(|index| *index >= first_allowed);
            let result = match index.map(|index| &mut fields[index]) {
                Some(field) if matches!(field.name, "hosts" | "ports" | "check") => {
                    field.set_value(Value::Raw(entries.next_value()?))
                }
                Some(field) => field.set_value(entries.next_value()?),
                None if key == "node" => self.check_owner(entries.next_value()?),
                None if READ_ONLY_FIELDS.contains(&&*key) => entries.next_value().map(|IgnoredAny| Ok(()))?,
                None => {
                    let (value, allowed) = (entries.next_value::<Value<'de>>()?, &WRITABLE_FIELDS[first_allowed..]);
                    let key = quote_value(&key);
                    Err(format!("unknown field {key} with value {value}: expected one of {}", allowed.join(", ")))
                }
            };
            result.map_err(|problem| self.0.fail(self.create_error(problem)))?;
        }
        let result = self.add_change(&fields).unwrap_or_else(|problem| Err(self.create_error(problem)));
        result.map_err(|error| self.0.fail(error))
    }
}
