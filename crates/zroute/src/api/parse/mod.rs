//! Parses the body of a write straight into a change set, in one pass and without an intermediate tree.

mod address;
mod change;
mod check;
mod field;
mod hosts_and_ports;
mod pieces;
mod value;

use std::fmt;
use std::io::{self, BufReader, Read};

use serde::de::{DeserializeSeed, Deserializer, Error, MapAccess, SeqAccess, Visitor};
use zroute_proto::{ChangePiece, ChangeSet, ChangeSetBuilder};

use self::change::ChangeSeed;
pub(crate) use self::change::{READ_ONLY_FIELDS, WRITABLE_FIELDS};
pub(crate) use self::check::{borrow_check, parse_check};
pub(crate) use self::hosts_and_ports::{parse_hosts, parse_ports};
use self::pieces::parse_pieces;
use self::value::Value;
use super::error::{ApiError, ApiResult};

/// serde_json quotes a misplaced string in full.
const MAX_SYNTAX_MESSAGE_BYTES: usize = 200;
/// A larger body is freed while it is parsed, so that it and its change set are never both whole. That parser is slower.
const MAX_BORROWED_BODY_BYTES: usize = 48 << 20;
/// Such a body shrinks whenever this much of it has been read.
const SHRINK_INTERVAL_BYTES: usize = 8 << 20;

/// The encoding of one usual row needs no second allocation.
const INITIAL_ENCODING_BYTES: usize = 256;
/// A large body takes a thread for each of these sizes, but at most half of the cores, which leaves the rest to lookups.
const BYTES_PER_THREAD: usize = 512 << 10;
const MAX_THREAD_COUNT: usize = 8;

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
}

impl Form<'_> {
    fn get_list_name(self) -> &'static str {
        match self {
            Self::Transaction => "changes",
            Self::IdList => "ids",
            Self::InstanceList | Self::Row { .. } => "instances",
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

/// Returns the changes in the order in which they are committed.
pub(super) fn parse_body(body: Vec<u8>, form: Form<'_>, node: &str) -> ApiResult<ChangeSet> {
    if (BYTES_PER_THREAD..=MAX_BORROWED_BODY_BYTES).contains(&body.len()) {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = (body.len() / BYTES_PER_THREAD).min(core_count / 2).clamp(1, MAX_THREAD_COUNT);
        if let Some(pieces) = parse_pieces(&body, form, node, thread_count) {
            drop(body);
            return Ok(ChangePiece::join(pieces, thread_count)?);
        }
    }
    let mut changes = parse_whole_body(body, form, node)?.finish()?;
    changes.sort_long_runs();
    Ok(changes)
}

fn parse_whole_body(body: Vec<u8>, form: Form<'_>, node: &str) -> ApiResult<ChangeSetBuilder> {
    let text = str::from_utf8(&body).map_err(|error| ApiError::invalid(format!("the body is not UTF-8: {error}")))?;
    let text = text.trim_start_matches('\u{feff}');
    if body.len() <= MAX_BORROWED_BODY_BYTES {
        let builder = ChangeSetBuilder::with_capacity(body.len().min(INITIAL_ENCODING_BYTES));
        return parse_json(serde_json::Deserializer::from_str(text), form, node, builder);
    }
    let reader = ShrinkingReader { offset: body.len() - text.len(), bytes: body };
    parse_json(serde_json::Deserializer::from_reader(BufReader::new(reader)), form, node, ChangeSetBuilder::default())
}

fn parse_json<'de>(
    mut deserializer: serde_json::Deserializer<impl serde_json::de::Read<'de>>,
    form: Form<'_>,
    node: &str,
    builder: ChangeSetBuilder,
) -> ApiResult<ChangeSetBuilder> {
    let mut parser = Parser { form, node, builder, change_index: None, error: None };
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
    Ok(parser.builder)
}

struct DocumentVisitor<'p, 'f>(&'p mut Parser<'f>);

impl<'de> Visitor<'de> for DocumentVisitor<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "an object with the field {:?}", self.0.form.get_list_name())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut entries: A) -> Result<(), A::Error> {
        let (list_name, mut has_list) = (self.0.form.get_list_name(), false);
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
        write!(formatter, "an array as {:?}", self.0.form.get_list_name())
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
