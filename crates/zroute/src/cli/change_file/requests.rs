//! The API requests that apply a file: one, unless its body would exceed the API's limit.

use serde::Serialize;
use zroute_client::Change;

use super::{Mode, ParseError, parse_changes};
use crate::api::MAX_BODY_BYTES;

const BODY_SUFFIX: &[u8] = b"]}";

/// One transaction.
pub(in crate::cli) enum FileRequest {
    /// The body of `POST /v1/transactions`.
    Transaction(Vec<u8>),
    /// The body of `PUT /v1/instances`.
    Replace(Vec<u8>),
    /// The ids for `POST /v1/retain`.
    Retain(Vec<String>),
}

pub(in crate::cli) struct FileRequests {
    /// In the order in which to send them.
    pub(in crate::cli) requests: Vec<FileRequest>,
    pub(in crate::cli) entry_count: usize,
}

/// Request bodies of at most [`MAX_BODY_BYTES`], each an object with one list.
struct BodyList {
    prefix: Vec<u8>,
    full_bodies: Vec<Vec<u8>>,
    body: Vec<u8>,
    entry_count: usize,
}

impl BodyList {
    fn new(list_name: &str) -> Self {
        let prefix = format!(r#"{{"{list_name}":["#).into_bytes();
        Self { body: prefix.clone(), prefix, full_bodies: Vec::new(), entry_count: 0 }
    }

    fn push_entry(&mut self, entry: &impl Serialize) {
        let previous_length = self.body.len();
        self.body.extend((self.entry_count > 0).then_some(b','));
        self.entry_count += 1;
        serde_json::to_writer(&mut self.body, entry).expect("every change has a JSON encoding");
        if self.body.len() + BODY_SUFFIX.len() > MAX_BODY_BYTES {
            let next_body = [&self.prefix, &self.body[previous_length + 1..]].concat();
            self.body.truncate(previous_length);
            self.full_bodies.push(std::mem::replace(&mut self.body, next_body));
        }
    }

    fn finish_bodies(mut self) -> Vec<Vec<u8>> {
        self.full_bodies.push(self.body);
        self.full_bodies.iter_mut().for_each(|body| body.extend(BODY_SUFFIX));
        self.full_bodies
    }
}

/// Validates a whole file for the agent of `node`, and returns its requests.
///
/// A replacement in several requests deletes last, so that a refusal of any of them deletes no row.
pub(in crate::cli) fn encode_requests(bytes: &[u8], node: &str, mode: Mode) -> Result<FileRequests, ParseError> {
    if mode == Mode::Replace {
        let mut rows = BodyList::new("instances");
        parse_changes(bytes, node, mode, |change| match change {
            Change::Upsert(row) if rows.full_bodies.is_empty() => rows.push_entry(&row),
            _ => {}
        })?;
        if rows.full_bodies.is_empty() {
            let entry_count = rows.entry_count;
            let requests = rows.finish_bodies().into_iter().map(FileRequest::Replace).collect();
            return Ok(FileRequests { requests, entry_count });
        }
    }
    let (mut changes, mut ids) = (BodyList::new("changes"), Vec::new());
    parse_changes(bytes, node, mode, |change| match (mode, &change) {
        (Mode::Merge, _) => changes.push_entry(&change),
        (Mode::Replace, Change::Upsert(row)) => {
            ids.push(row.id.clone());
            changes.push_entry(&change);
        }
        (Mode::Replace, Change::Delete { .. }) => {}
    })?;
    let entry_count = changes.entry_count;
    let transactions = changes.finish_bodies().into_iter().map(FileRequest::Transaction);
    let requests = transactions.chain((mode == Mode::Replace).then_some(FileRequest::Retain(ids))).collect();
    Ok(FileRequests { requests, entry_count })
}
