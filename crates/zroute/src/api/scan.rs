//! Reads rows from the protocol thread a few owners at a time.

use std::sync::Arc;

use zroute_table::Row;

use super::error::ApiResult;
use crate::agent::{Agent, OwnerView, PageBatch, RowFilter, ScanCursor};

/// A pass over the owners, which holds only a cursor between batches. Each owner's rows are from one instant.
pub(super) struct Scan {
    agent: Arc<Agent>,
    filter: Arc<RowFilter>,
    cursor: Option<ScanCursor>,
    /// Those of the batches so far, until the caller takes them.
    pub(super) omitted_owners: Vec<String>,
}

impl Scan {
    pub(super) fn start(agent: Arc<Agent>, filter: impl Into<Arc<RowFilter>>) -> ApiResult<Self> {
        agent.check_ready()?;
        Ok(Self { agent, filter: filter.into(), cursor: Some(ScanCursor::default()), omitted_owners: Vec::new() })
    }

    /// Returns the next batch that has a row.
    pub(super) async fn read_batch(&mut self) -> ApiResult<Option<PageBatch>> {
        while let Some(cursor) = self.cursor {
            let filter = self.filter.clone();
            let Some(mut batch) =
                self.agent.protocol.run_query(move |driver| driver.read_batch(&filter, cursor)).await?
            else {
                self.agent.page_budget.wait_for_capacity().await;
                continue;
            };
            self.cursor = batch.next_cursor;
            self.omitted_owners.append(&mut batch.omitted_owners);
            if !batch.copies.is_empty() {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// Folds every row into `state`. `add_row` runs on the protocol thread, so it must cost about as little as a copy.
    pub(super) async fn fold_rows<T: Send + 'static>(
        mut self,
        mut state: T,
        add_row: fn(&mut T, &OwnerView, &Row<'_>),
    ) -> ApiResult<T> {
        while let Some(cursor) = self.cursor {
            let filter = self.filter.clone();
            let query = self.agent.protocol.run_query(move |driver| {
                (driver.visit_batch(&filter, cursor, |owner, row| add_row(&mut state, owner, row)), state)
            });
            (self.cursor, state) = query.await?;
        }
        Ok(state)
    }
}
