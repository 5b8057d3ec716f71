//! Parses the body of a write straight into a change set, in one pass and without an intermediate tree.

mod address;
mod change;
mod check;
mod field;
mod hosts_and_ports;
mod value;

use std::fmt;
use std::io::{self, BufReader, Read};

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use zroute_proto::{ChangeSet, ChangeSetBuilder};

use self::change::ChangeSeed;
pub(crate) use self::change::{READ_ONLY_FIELDS, WRITABLE_FIELDS};
pub(crate) use self::check::{borrow_check, parse_check};
pub(crate) use self::hosts_and_ports::{parse_hosts, parse_ports};
use self::value::Value;
use super::error::{ApiError, ApiResult};

/// serde_json quotes a misplaced string in full.
const MAX_SYNTAX_MESSAGE_BYTES: usize = 200;
/// A larger body is freed while it is parsed, so that it and its change set are never both whole. That parser is slower.
const MAX_BORROWED_BODY_BYTES: usize = 48 << 20;
/// Such a body shrinks whenever this much of it has been read.
const SHRINK_INTERVAL_BYTES: usize = 8 << 20;

/// The shape of a request body.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Form<'a> {
    /// `{"changes": [{"op": ...}]}`
    Transaction,
    /// `{"instances": [row]}`
    InstanceList,
    /// `{"ids": [id]}`. Each id becomes a delete.
    IdList,
    /// One row, whose `id` is optional.
    Row { path_id: &'a str },
}

struct Parser<'a> {
    form: Form<'a>,
    /// The name of the agent's node.
    node: &'a str,
    builder: ChangeSetBuilder,
    /// The index of the list item that is being read.
    change_index: Option<usize>,
    /// The error that stopped the parse, which serde's error type cannot carry.
    error: Option<ApiError>,
}

impl Parser<'_> {
    fn fail<E: Error>(&mut self, error: ApiError) -> E {
        self.error = Some(error);
        E::custom("")
    }

    fn get_list_name(&self) -> &'static str {
        match self.form {
            Form::Transaction => "changes",
            Form::IdList => "ids",
            Form::InstanceList | Form::Row { .. } => "instances",
        }
    }
}

/// Reads `bytes` from `offset`, and frees what it has read.
struct ShrinkingReader {
    bytes: Vec<u8>,
    offset: usize,
}

impl Read for ShrinkingReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.offset >= SHRINK_INTERVAL_BYTES {
            self.bytes.drain(..std::mem::take(&mut self.offset));
            self.bytes.shrink_to_fit();
        }
        (&self.bytes[self.offset..]).read(buffer).inspect(|length| self.offset += length)
    }
}

pub(super) fn parse_body(body: Vec<u8>, form: Form<'_>, node: &str) -> ApiResult<ChangeSet> {
    let text = str::from_utf8(&body).map_err(|error| ApiError::invalid(format!("the body is not UTF-8: {error}")))?;
    let text = text.trim_start_matches('\u{feff}');
    if body.len() <= MAX_BORROWED_BODY_BYTES {
        return parse_json(serde_json::Deserializer::from_str(text), form, node);
    }
    let reader = ShrinkingReader { offset: body.len() - text.len(), bytes: body };
    parse_json(serde_json::Deserializer::from_reader(BufReader::new(reader)), form, node)
}

fn parse_json<'de>(
    mut deserializer: serde_json::Deserializer<impl serde_json::de::Read<'de>>,
    form: Form<'_>,
    node: &str,
) -> ApiResult<ChangeSet> {
    let mut parser = Parser { form, node, builder: ChangeSetBuilder::default(), change_index: None, error: None };
    let result = match form {
        Form::Row { .. } => ChangeSeed(&mut parser).deserialize(&mut deserializer),
        Form::Transaction | Form::InstanceList | Form::IdList => {
            deserializer.deserialize_map(DocumentVisitor(&mut parser))
        }
    };
    if let Err(error) = result.and_then(|()| deserializer.end()) {
        return Err(parser.error.unwrap_or_else(|| {
            let subject = parser.change_index.map_or("the body".to_owned(), |index| format!("change {index}"));
            let mut message = format!("{subject} is malformed: {error}");
            message.truncate(message.floor_char_boundary(MAX_SYNTAX_MESSAGE_BYTES));
            ApiError::invalid(message)
        }));
    }
    Ok(parser.builder.finish()?)
}

struct DocumentVisitor<'p, 'f>(&'p mut Parser<'f>);

impl<'de> Visitor<'de> for DocumentVisitor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "an object with the field {:?}", self.0.get_list_name())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        let (list_name, mut has_list) = (self.0.get_list_name(), false);
        while let Some(key) = entries.next_key::<Value<'de>>()? {
            if has_list || !matches!(&key, Value::String(name) if name == list_name) {
                let message = format!("unknown or repeated field {key}: the body has only the field {list_name:?}");
                return Err(self.0.fail(ApiError::invalid(message)));
            }
            entries.next_value_seed(ListSeed(self.0))?;
            has_list = true;
        }
        if has_list {
            Ok(())
        } else {
            Err(self.0.fail(ApiError::invalid(format!("the field {list_name:?} is missing"))))
        }
    }
}

struct ListSeed<'p, 'f>(&'p mut Parser<'f>);

impl<'de> DeserializeSeed<'de> for ListSeed<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_seq(self)
    }
}

impl<'de> Visitor<'de> for ListSeed<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "an array as {:?}", self.0.get_list_name())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        for index in 0.. {
            self.0.change_index = Some(index);
            if items.next_element_seed(ChangeSeed(self.0))?.is_none() {
                break;
            }
        }
        self.0.change_index = None;
        Ok(())
    }
}
