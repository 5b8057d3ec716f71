//! The input of `zroute apply`.
//!
//! A file is a sequence of JSON values. Each is one entry, an array of entries, or an object whose only field,
//! `changes` or `instances`, is such an array. That covers JSON Lines and the API's request bodies.

mod entry;
#[cfg(test)]
mod tests;

use std::collections::HashMap;
use std::fmt::Display;

use serde::Deserialize;
use serde_json::value::RawValue;
use zroute_client::{Change, Row};
use zroute_proto::limits::MAX_TRANSACTION_CHANGES;
use zroute_proto::{ChangeSetBuilder, InvalidChange, Upsert, check_address_is_specified};
use zroute_table::State;

use crate::api::borrow_check;
use entry::{Fields, parse_entry};

/// What happens to the rows that the file does not list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Mode {
    /// They stay.
    Merge,
    /// They are deleted.
    Replace,
}

/// Why a file was rejected.
#[derive(Debug, thiserror::Error)]
#[error("line {line}: {cause}")]
pub(super) struct ParseError {
    line: usize,
    cause: String,
}

/// The decoded file. Every `RawValue` borrows from it, so a value's address gives its line.
#[derive(Clone, Copy)]
struct Source<'a>(&'a str);

impl<'a> Source<'a> {
    /// Takes time proportional to the offset, so it is called only for errors.
    fn find_line(self, offset: usize) -> usize {
        1 + self.0[..offset].matches('\n').count()
    }

    fn get_offset(self, value: &RawValue) -> usize {
        value.get().as_ptr().addr() - self.0.as_ptr().addr()
    }

    fn create_error(self, value: &RawValue, cause: impl Into<String>) -> ParseError {
        ParseError { line: self.find_line(self.get_offset(value)), cause: cause.into() }
    }

    /// Decodes `value`, whose syntax is valid, or reports that it is not of the `expected` type.
    fn decode<T: Deserialize<'a>>(
        self,
        value: &'a RawValue,
        name: impl Display,
        expected: &str,
    ) -> Result<T, ParseError> {
        serde_json::from_str(value.get()).map_err(|_| self.create_type_error(value, name, expected))
    }

    fn create_type_error(self, value: &RawValue, name: impl Display, expected: &str) -> ParseError {
        const MAX_QUOTED_CHARACTERS: usize = 80;
        self.create_error(value, format!("{name} is {:.MAX_QUOTED_CHARACTERS$}, expected {expected}", value.get()))
    }

    /// Returns the entries of a list, or `None` if the object with `fields` is an entry itself.
    fn find_list(self, Fields(fields): &Fields<'a>, mode: Mode) -> Result<Option<Vec<&'a RawValue>>, ParseError> {
        match fields.as_slice() {
            [(name, list)] if name.eq_ignore_ascii_case("changes") => self.decode(list, name, "an array").map(Some),
            [(name, list)] if name.eq_ignore_ascii_case("instances") => match mode {
                Mode::Replace => self.decode(list, name, "an array").map(Some),
                Mode::Merge => Err(self.create_error(
                    list,
                    "\"instances\" lists all of a server's rows; pass --replace to delete the others, \
                     or rename it to \"changes\" to keep them",
                )),
            },
            _ => Ok(None),
        }
    }
}

/// Parses and validates a whole file for the agent of `node`.
///
/// It passes each change to `handle_change` at once, which costs far less memory than a list. An error voids them all.
pub(super) fn parse_changes(
    bytes: &[u8],
    node: &str,
    mode: Mode,
    mut handle_change: impl FnMut(Change),
) -> Result<(), ParseError> {
    let (text, encoding, is_malformed) = encoding_rs::UTF_8.decode(bytes);
    let source = Source(&text);
    if is_malformed {
        let line = source.find_line(text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0));
        return Err(ParseError { line, cause: format!("invalid {}; save the file as UTF-8", encoding.name()) });
    }
    // With --replace, the empty output of a failed program would otherwise delete every row.
    if text.trim().is_empty() {
        return Err(ParseError { line: 1, cause: "the input is empty; write [] for an empty list".to_owned() });
    }
    // The agent's own validation runs here too, where an index can be turned into a line.
    // It takes one change at a time, since the file may exceed a transaction's size.
    let mut entries_by_id = HashMap::new();
    let mut add_entry = |entry, fields| {
        let change = parse_entry(source, entry, fields, node)?;
        let mut builder = ChangeSetBuilder::default();
        let (id, result) = match &change {
            Change::Upsert(row) => (&row.id, push_row(&mut builder, row)),
            Change::Delete { id } => (id, builder.push_delete(id)),
        };
        result
            .and_then(|()| builder.finish())
            .map_err(|error| source.create_error(entry, describe_invalid_change(&error)))?;
        if let Some(first_entry) = entries_by_id.insert(id.to_ascii_lowercase(), entry) {
            let first_line = source.find_line(source.get_offset(first_entry));
            return Err(source.create_error(entry, format!("id {id:?} already occurs on line {first_line}")));
        }
        if entries_by_id.len() > MAX_TRANSACTION_CHANGES {
            return Err(source.create_error(entry, format!("a file has at most {MAX_TRANSACTION_CHANGES} entries")));
        }
        handle_change(change);
        Ok(())
    };
    for value in serde_json::Deserializer::from_str(&text).into_iter::<&RawValue>() {
        let value = value.map_err(convert_syntax_error)?;
        let list = if value.get().starts_with('[') {
            source.decode(value, "the value", "an array")?
        } else {
            let fields = source.decode(value, "the value", "an object or an array")?;
            match source.find_list(&fields, mode)? {
                Some(list) => list,
                None => add_entry(value, fields).map(|()| Vec::new())?,
            }
        };
        list.into_iter().try_for_each(|entry| add_entry(entry, source.decode(entry, "the entry", "an object")?))?;
    }
    Ok(())
}

fn push_row(builder: &mut ChangeSetBuilder, row: &Row) -> Result<(), InvalidChange> {
    let &Row { ref id, ref app, address, state, weight, ref metadata, ref hosts, ref ports, ttl_seconds, ref check } =
        row;
    check_address_is_specified(0, address)?;
    let (state, check) = (State::ALL[state as usize], check.as_ref().map(borrow_check));
    let hosts = &Vec::from_iter(hosts.iter().map(Into::into));
    let ports = &Vec::from_iter(ports.iter().map(|(name, number)| (name.into(), *number)));
    builder.push_row(Upsert { id, app, address, state, weight, metadata, hosts, ports, ttl_seconds, check })
}

fn describe_invalid_change(error: &InvalidChange) -> String {
    format!("{} {:?} is invalid: {}", error.field, error.value, error.problem)
}

fn convert_syntax_error(error: serde_json::Error) -> ParseError {
    let (line, column, message) = (error.line(), error.column(), error.to_string());
    let cause = message.trim_end_matches(&format!(" at line {line} column {column}"));
    ParseError { line, cause: format!("invalid JSON at column {column}: {cause}") }
}
