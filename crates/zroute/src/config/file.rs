//! Reads text files, and turns the TOML config file into assignments.

use std::ffi::OsString;
use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{anyhow, bail, ensure};
use clap::{Arg, ArgAction, Command};
use toml::de::{DeTable, DeValue};
use zroute_client::ApiAddress;

use super::sources::{Assignment, get_key};

const MAX_TEXT_FILE_BYTES: u64 = 1 << 20;
const MIN_SUGGESTION_SIMILARITY: f64 = 0.8;

/// Reads a UTF-8 file, or a UTF-16 file with a byte order mark.
pub(super) fn read_text_file(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_TEXT_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_TEXT_FILE_BYTES, "the file is larger than {MAX_TEXT_FILE_BYTES} bytes");
    Ok(encoding_rs::UTF_8.decode(&bytes).0.into_owned())
}

/// Returns the file's assignments to the arguments of `command`.
///
/// A syntax error does not quote the line, because the file may be a key file that was passed by mistake.
pub(super) fn read_config_file(path: &Path, command: &Command) -> anyhow::Result<Vec<Assignment>> {
    let text = read_text_file(path)?;
    let get_line_number = |offset: usize| text.bytes().take(offset).filter(|&byte| byte == b'\n').count() + 1;
    let table = DeTable::parse(&text).map_err(|error| {
        anyhow!("line {}: {}", get_line_number(error.span().map_or(0, |span| span.start)), error.message())
    })?;
    let mut entries: Vec<_> = table.get_ref().iter().collect();
    entries.sort_by_key(|(name, _)| name.span().start);

    let mut assignments: Vec<Assignment> = Vec::new();
    for (name, value) in entries {
        let line_number = get_line_number(name.span().start);
        let name = name.get_ref();
        let key = name.to_ascii_lowercase().replace('_', "-");
        ensure!(!value.get_ref().is_table(), "line {line_number}: unexpected table {name:?}: all keys are top-level");
        let Some(argument) = command.get_arguments().find(|argument| get_key(argument) == key) else {
            bail!("line {line_number}: unknown key {name:?}{}", suggest_key(&key, command));
        };
        ensure!(assignments.iter().all(|earlier| earlier.key != key), "line {line_number}: {key} is set twice");
        let values = convert_value(value.get_ref(), argument, path.parent().unwrap_or(Path::new("")))
            .map_err(|error| anyhow!("line {line_number}: {key}: {error}"))?;
        assignments.push(Assignment {
            origin: format!("config file {path:?}: line {line_number}: {key}"),
            key,
            values,
        });
    }
    Ok(assignments)
}

fn suggest_key(unknown_key: &str, command: &Command) -> String {
    let candidates = command.get_arguments().filter(|argument| !argument.is_hide_set()).map(get_key);
    match candidates.map(|key| (strsim::jaro_winkler(key, unknown_key), key)).max_by(|a, b| a.0.total_cmp(&b.0)) {
        Some((similarity, key)) if similarity >= MIN_SUGGESTION_SIMILARITY => format!("; did you mean {key}?"),
        _ => format!("; `zroute {} --help` lists the keys", command.get_name()),
    }
}

/// Returns `value` as it would be written on the command line. A relative path is resolved against `directory`.
fn convert_value(value: &DeValue<'_>, argument: &Arg, directory: &Path) -> anyhow::Result<Vec<OsString>> {
    let is_path = argument.get_value_names().is_some_and(|names| names[0] == "FILE" || names[0] == "DIR");
    Ok(match value {
        DeValue::String(text) if text.contains(char::REPLACEMENT_CHARACTER) => bail!("the value is not valid UTF-8"),
        DeValue::String(text) if is_path && !text.is_empty() => vec![directory.join(text.as_ref()).into()],
        DeValue::String(text) => match text.parse() {
            Ok(ApiAddress::Unix(path)) if get_key(argument) == "api-addr" => {
                vec![[OsString::from("unix:"), directory.join(path).into()].into_iter().collect()]
            }
            _ => vec![text.as_ref().into()],
        },
        DeValue::Integer(number) if !is_path => vec![number.to_string().into()],
        DeValue::Boolean(flag) if !is_path => vec![flag.to_string().into()],
        DeValue::Array(items) if items.is_empty() && !argument.get_default_values().is_empty() => {
            bail!("expected at least one value")
        }
        DeValue::Array(items) if matches!(argument.get_action(), ArgAction::Append) => {
            let values = items.iter().map(|item| convert_value(item.get_ref(), argument, directory));
            values.collect::<anyhow::Result<Vec<_>>>()?.concat()
        }
        other => bail!("a value of type {} is not allowed", other.type_str()),
    })
}
