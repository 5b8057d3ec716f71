//! `zroute apply`: one transaction, or a series of them for a file that exceeds the API's limit on a body.

use std::collections::{HashSet, VecDeque};
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use clap::{Args, ValueHint};
use zroute_client::{Change, DEFAULT_WEIGHT, InstanceFilter, Row};
use zroute_proto::limits::MAX_TRANSACTION_CHANGES;

use super::change_file::{Mode, parse_changes};
use super::error::Error;
use super::output::format_count;
use super::propagation::Commit;
use super::session::Session;
use crate::api::MAX_BODY_BYTES;

/// Over twice the listing of the largest owner, since a file may be indented or in UTF-16.
const MAX_FILE_BYTES: u64 = 1 << 30;
/// The size of each body in a series.
const MAX_BATCH_BYTES: usize = MAX_BODY_BYTES / 4;
/// A batch of rows and one of deletes fit in one transaction.
const MAX_BATCH_ENTRIES: usize = MAX_TRANSACTION_CHANGES / 2;
/// The bytes of a body besides its entries.
const ENVELOPE_BYTES: usize = r#"{"instances":[]}"#.len();

/// The arguments of `zroute apply`.
#[derive(Args, Debug)]
pub struct ApplyArguments {
    /// Rows or changes as JSON or JSON Lines; - is standard input
    #[arg(value_hint = ValueHint::FilePath)]
    file: PathBuf,
    /// Also delete every row of this server that the file does not list
    #[arg(long)]
    replace: bool,
}

fn read_input(path: &Path) -> io::Result<Vec<u8>> {
    let input: Box<dyn Read> = if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
    let mut bytes = Vec::new();
    if input.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)? as u64 > MAX_FILE_BYTES {
        return Err(io::Error::other(format!("the input exceeds {MAX_FILE_BYTES} bytes")));
    }
    Ok(bytes)
}

/// Changes as JSON objects, each followed by a comma.
#[derive(Default)]
struct EncodedEntries {
    bytes: Vec<u8>,
    end_offsets: Vec<usize>,
}

impl EncodedEntries {
    fn push_entry(&mut self, entry: &impl serde::Serialize) {
        serde_json::to_writer(&mut self.bytes, entry).expect("every change has a JSON encoding");
        self.bytes.push(b',');
        self.end_offsets.push(self.bytes.len());
    }

    /// Adds an upsert without `op` and without a default `weight`, which a file may omit too.
    fn push_row_without_defaults(&mut self, row: &Row) {
        let mut entry = serde_json::to_value(row).expect("every row has a JSON encoding");
        if let Some(fields) = entry.as_object_mut().filter(|_| row.weight == DEFAULT_WEIGHT) {
            fields.remove("weight");
        }
        self.push_entry(&entry);
    }

    fn is_one_body(&self) -> bool {
        self.bytes.len() + ENVELOPE_BYTES <= MAX_BODY_BYTES
    }

    /// Returns the entries in parts of at most [`MAX_BATCH_BYTES`] and [`MAX_BATCH_ENTRIES`].
    fn iter_batches(&self) -> impl Iterator<Item = &[u8]> {
        let (mut start, mut entry_count) = (0, 0);
        std::iter::from_fn(move || {
            let fitting_count = self.end_offsets.partition_point(|end| *end <= start + MAX_BATCH_BYTES);
            entry_count = fitting_count.min(entry_count + MAX_BATCH_ENTRIES);
            let end = self.end_offsets[..entry_count].last().copied().filter(|end| *end > start)?;
            Some(&self.bytes[std::mem::replace(&mut start, end)..end])
        })
    }
}

fn create_body(list_name: &str, entries: &[u8]) -> Bytes {
    [b"{\"", list_name.as_bytes(), b"\":[", entries.strip_suffix(b",").unwrap_or(entries), b"]}"].concat().into()
}

pub(super) async fn apply_file(session: &Session, arguments: ApplyArguments) -> Result<Commit, Error> {
    let name = if arguments.file == *"-" { "standard input".into() } else { arguments.file.display().to_string() };
    let bytes = read_input(&arguments.file).map_err(|error| Error::Invalid(format!("cannot read {name}: {error}")))?;
    let node = session.client.get_status().await?.node;
    let mode = if arguments.replace { Mode::Replace } else { Mode::Merge };
    let visit_changes = |visit: &mut dyn FnMut(Change)| {
        parse_changes(&bytes, &node, mode, visit).map_err(|error| Error::Invalid(format!("{name}: {error}")))
    };
    let mut entries = EncodedEntries::default();
    visit_changes(&mut |change| match (mode, change) {
        (Mode::Merge, change) => entries.push_entry(&change),
        (Mode::Replace, Change::Upsert(row)) => entries.push_entry(&row),
        (Mode::Replace, Change::Delete { .. }) => {}
    })?;
    let summary = match mode {
        Mode::Merge => format!("Applied {}", format_count(entries.end_offsets.len(), "change")),
        Mode::Replace => format!("{node} now has exactly {}", format_count(entries.end_offsets.len(), "row")),
    };
    if !entries.is_one_body() && bytes.len() <= MAX_BODY_BYTES {
        entries = EncodedEntries::default();
        visit_changes(&mut |change| match (mode, change) {
            (_, Change::Upsert(row)) => entries.push_row_without_defaults(&row),
            (Mode::Merge, change) => entries.push_entry(&change),
            (Mode::Replace, Change::Delete { .. }) => {}
        })?;
        if !entries.is_one_body() {
            return Err(Error::Invalid(format!(
                "{name} must be one transaction, but exceeds {MAX_BODY_BYTES} bytes as a request body: split the file"
            )));
        }
    }
    if entries.is_one_body() {
        let version = match mode {
            Mode::Merge => session.client.commit_json(create_body("changes", &entries.bytes)).await?,
            Mode::Replace => session.client.replace_json(create_body("instances", &entries.bytes)).await?,
        };
        return Ok(Commit { version, summary });
    }
    let mut deletes = EncodedEntries::default();
    if mode == Mode::Replace {
        entries = EncodedEntries::default();
        let mut unlisted_ids = list_own_ids(session, &node).await?;
        visit_changes(&mut |change| {
            if let Change::Upsert(row) = &change {
                unlisted_ids.remove(&row.id.to_ascii_lowercase());
                entries.push_entry(&change);
            }
        })?;
        unlisted_ids.into_iter().for_each(|id| deletes.push_entry(&Change::Delete { id }));
    }
    let (version, batch_count) = commit_batches(session, &entries, &deletes).await?;
    Ok(Commit { version, summary: format!("{summary}, in {batch_count} transactions") })
}

async fn list_own_ids(session: &Session, node: &str) -> Result<HashSet<String>, Error> {
    let filter = InstanceFilter { node: Some(node.to_owned()), ..InstanceFilter::default() };
    let (mut listing, mut ids) = (session.client.list_instances(&filter).await?, HashSet::new());
    if !listing.list_missing_owners().is_empty() {
        return Err(Error::Invalid(format!(
            "{node} cannot list its rows now, which --replace needs for such a large file"
        )));
    }
    while let Some(instance) = listing.next().await? {
        ids.insert(instance.row.id);
    }
    Ok(ids)
}

/// Returns the version of the last transaction, and the number of transactions.
///
/// The `deletes` come last, so that an app whose instances are replaced always has a route. Where a quota needs some
/// earlier, they join the transaction that needs them, so none is stored without new rows.
async fn commit_batches(
    session: &Session,
    entries: &EncodedEntries,
    deletes: &EncodedEntries,
) -> Result<(u64, usize), Error> {
    let mut entry_batches = VecDeque::from_iter(entries.iter_batches());
    let mut delete_batches = VecDeque::from_iter(deletes.iter_batches());
    let (mut version, mut dropped_count, mut stored_count) = (0, 0, 0);
    let commit_batch = async |batch: &[u8]| session.client.commit_json(create_body("changes", batch)).await;
    loop {
        let has_entries = !entry_batches.is_empty();
        let Some(batch) = entry_batches.pop_front().or_else(|| delete_batches.pop_front()) else { break };
        let mut result = commit_batch(batch).await;
        if has_entries
            && matches!(&result, Err(zroute_client::Error::Api { code, .. }) if code == "over_quota")
            && let Some(delete_batch) = delete_batches.pop_front()
        {
            result = commit_batch(&[batch, delete_batch].concat()).await;
        }
        version = match result {
            Ok(version) => version,
            // The stops of later batches must take effect too.
            Err(zroute_client::Error::MetadataDropped { version, row_count }) => {
                dropped_count += row_count;
                version
            }
            Err(cause) => {
                let batch_count = stored_count + 1 + entry_batches.len() + delete_batches.len();
                return Err(Error::PartlyApplied { stored_count, batch_count, cause });
            }
        };
        stored_count += 1;
    }
    match dropped_count {
        0 => Ok((version, stored_count)),
        row_count => Err(zroute_client::Error::MetadataDropped { version, row_count }.into()),
    }
}
