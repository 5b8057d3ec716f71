//! Reads rows from the protocol thread a few owners at a time.

use std::sync::Arc;

use tokio::task::spawn_blocking;
use zroute_table::Row;

use super::error::ApiResult;
use crate::agent::{Agent, OwnerView, PageBatch, RowFilter, ScanCursor};

/// A pass over the owners, which holds only a cursor between batches. Each owner's rows are from one instant.
pub(super) struct Scan {
    agent: Arc<Agent>,
    filter: Arc<RowFilter>,
    cursor: Option<ScanCursor>,
}

impl Scan {
    pub(super) fn start(agent: Arc<Agent>, filter: RowFilter) -> ApiResult<Self> {
        agent.check_ready()?;
        Ok(Self { agent, filter: Arc::new(filter), cursor: Some(ScanCursor::default()) })
    }

    /// Returns the next batch that has a row.
    pub(super) async fn read_batch(&mut self) -> ApiResult<Option<PageBatch>> {
        while let Some(cursor) = self.cursor {
            let filter = self.filter.clone();
            let Some(batch) = self.agent.protocol.run_query(move |driver| driver.read_batch(&filter, cursor)).await?
            else {
                self.agent.page_budget.wait_for_capacity().await;
                continue;
            };
            self.cursor = batch.next_cursor;
            if !batch.copies.is_empty() {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// Folds every row into `state`. Large owners are folded off the serving thread.
    pub(super) async fn fold_rows<T: Send + 'static>(
        mut self,
        mut state: T,
        add_row: fn(&mut T, &OwnerView, &Row<'_>),
    ) -> ApiResult<T> {
        while let Some(batch) = self.read_batch().await? {
            let is_large = batch.copies.iter().any(|copy| copy.is_large());
            let fold = move || {
                for page in batch.iter_pages() {
                    page.iter_rows(0).for_each(|row| add_row(&mut state, &page.owner, &row));
                }
                state
            };
            state = if is_large { spawn_blocking(fold).await? } else { fold() };
        }
        Ok(state)
    }
}
