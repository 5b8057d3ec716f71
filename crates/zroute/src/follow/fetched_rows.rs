//! The rows of a fetch that has more than one page.
//!
//! The owner keeps writing meanwhile, and the stream delivers those changes. They are staged like pages, and each request
//! declares all later versions as known. So the rest of a fetch shrinks at any rate of changes.

use std::collections::{BTreeMap, HashMap};

use zroute_proto::{Dot, DotSet};
use zroute_table::{OwnerIndex, Writer};

use super::wire::{KnownRows, RowStatus, RowUpdate, append_value, group_known_rows};

/// Further changes between a request and its answer count as omitted.
const MAX_STREAMED_BYTES: usize = 64 << 20;

/// The changes since the last request.
enum StreamedChanges {
    /// The answer includes them.
    Unneeded,
    /// The answer leaves them out. These are their encoded rows.
    Complete(Vec<u8>),
    /// The answer leaves them out, but the stream has omitted some.
    Incomplete,
}

pub(super) struct FetchedRows {
    /// The dot and the encoding of the last update of each id.
    staged: HashMap<Box<str>, (Dot, Box<[u8]>)>,
    /// The staged rows, and the stored rows that they do not replace. It is `None` before the first page.
    known_statuses: Option<BTreeMap<Dot, RowStatus>>,
    streamed: StreamedChanges,
    /// Those of the owner's last head.
    versions: DotSet,
}

/// Yields the dot and the status of each stored row of `owner`.
pub(super) fn iter_stored_statuses(table: &Writer, owner: OwnerIndex) -> impl Iterator<Item = (Dot, RowStatus)> {
    let mut withdrawn_dots = Vec::from_iter(table.iter_withdrawn_rows(owner).map(|(row, _)| Dot::from(&row)));
    withdrawn_dots.sort_unstable();
    table.iter_rows(owner).map(move |row| {
        let dot = Dot::from(&row);
        (dot, RowStatus::new(row.standing, withdrawn_dots.binary_search(&dot).is_ok()))
    })
}

impl FetchedRows {
    pub(super) fn new(versions: DotSet) -> Self {
        Self { staged: HashMap::new(), known_statuses: None, streamed: StreamedChanges::Unneeded, versions }
    }

    /// Records changes that precede the answer. `rows` is `None` if the stream omits them.
    pub(super) fn add_changes(&mut self, versions: DotSet, rows: Option<&[u8]>) {
        self.versions = versions;
        if let StreamedChanges::Complete(encoded) = &mut self.streamed {
            match rows.filter(|rows| encoded.len() + rows.len() <= MAX_STREAMED_BYTES) {
                Some(rows) => encoded.extend_from_slice(rows),
                None => self.streamed = StreamedChanges::Incomplete,
            }
        }
    }

    /// Stages a page, and returns the known rows of the next request.
    pub(super) fn add_page(&mut self, table: &Writer, owner: OwnerIndex, rows: &[u8]) -> anyhow::Result<KnownRows> {
        let is_stream_complete = self.stage_answer(table, owner, rows)?;
        let mut known_rows = self.list_known_rows();
        if is_stream_complete {
            known_rows.entry(RowStatus::Current).or_default().insert_all(&self.versions.get_later_dots());
            self.streamed = StreamedChanges::Complete(Vec::new());
        }
        Ok(known_rows)
    }

    /// Stages the last page. Returns the known rows of a further request if a row of `row_dots` may still be missing.
    pub(super) fn add_last_page(
        &mut self,
        table: &Writer,
        owner: OwnerIndex,
        rows: &[u8],
        row_dots: &DotSet,
    ) -> anyhow::Result<Option<KnownRows>> {
        if matches!(self.streamed, StreamedChanges::Unneeded) {
            return Ok(None);
        }
        let is_complete = self.stage_answer(table, owner, rows)?
            && self.known_statuses.as_ref().is_some_and(|known| row_dots.iter().all(|dot| known.contains_key(&dot)));
        Ok((!is_complete).then(|| self.list_known_rows()))
    }

    /// Returns the last update of each id among the staged rows and `last_rows`.
    pub(super) fn decode_rows<'a>(&'a self, last_rows: &'a [u8]) -> anyhow::Result<HashMap<&'a str, RowUpdate<'a>>> {
        let staged = self.staged.values().map(|(_, encoded)| postcard::from_bytes::<RowUpdate<'_>>(encoded));
        let updates = staged.chain(RowUpdate::decode_all(last_rows)?.into_iter().map(Ok));
        updates.map(|update| Ok(update.map(|update| (update.change.id, update))?)).collect()
    }

    fn list_known_rows(&self) -> KnownRows {
        group_known_rows(self.known_statuses.iter().flatten().map(|(&dot, &status)| (dot, status)))
    }

    /// Stages the streamed changes and then `rows`. Returns false if the answer depends on changes that are missing.
    fn stage_answer(&mut self, table: &Writer, owner: OwnerIndex, rows: &[u8]) -> anyhow::Result<bool> {
        let streamed = std::mem::replace(&mut self.streamed, StreamedChanges::Unneeded);
        if let StreamedChanges::Complete(encoded) = &streamed {
            self.stage_rows(table, owner, encoded)?;
        }
        self.stage_rows(table, owner, rows)?;
        Ok(!matches!(streamed, StreamedChanges::Incomplete))
    }

    fn stage_rows(&mut self, table: &Writer, owner: OwnerIndex, rows: &[u8]) -> anyhow::Result<()> {
        let known_statuses = self.known_statuses.get_or_insert_with(|| iter_stored_statuses(table, owner).collect());
        for update in RowUpdate::decode_all(rows)? {
            let id = update.change.id;
            let staged_dot = self.staged.remove(id).map(|(dot, _)| dot);
            if let Some(dot) = staged_dot.or_else(|| table.get_row_summary(owner, id).map(Dot::from)) {
                known_statuses.remove(&dot);
            }
            if update.change.content.is_some() {
                let mut encoded = Vec::new();
                append_value(&mut encoded, &update);
                known_statuses.insert(update.dot, update.status);
                self.staged.insert(id.into(), (update.dot, encoded.into()));
            }
        }
        Ok(())
    }
}
