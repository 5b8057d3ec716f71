//! Lets a stop or a drain take effect although its new metadata exceeds a quota.
//!
//! A refusal would leave the instance routed, and storing the metadata would make peers mask the owner. So the write is
//! repeated with the stored metadata of those rows, which adds no bytes and passes every quota.

use std::collections::HashMap;

use zroute_proto::{Change, ChangeSet};
use zroute_table::State;

use super::error::ApiResult;
use crate::agent::Agent;

/// The rows that one query reads on the protocol thread.
const ROWS_PER_QUERY: usize = 1000;

/// Returns the length of the metadata of a `change` that stops or drains its row, unless that is empty.
fn get_stop_metadata_length(change: &Change<'_>) -> Option<usize> {
    let content = change.content.filter(|content| content.state >= State::Draining as u8)?;
    Some(content.metadata.len()).filter(|length| *length > 0)
}

pub(super) fn has_stop_metadata(changes: &ChangeSet) -> bool {
    changes.iter().any(|change| get_stop_metadata_length(&change).is_some())
}

/// Returns `changes` with the stored metadata in each stop or drain whose own is longer, and the number of those.
pub(super) async fn restore_stored_metadata(agent: &Agent, changes: ChangeSet) -> ApiResult<(ChangeSet, u64)> {
    let mut stored_metadata = HashMap::new();
    {
        let mut stops =
            changes.iter().filter_map(|change| Some((get_stop_metadata_length(&change)?, change.id.to_owned())));
        while let Some(batch) = Some(Vec::from_iter(stops.by_ref().take(ROWS_PER_QUERY))).filter(|ids| !ids.is_empty())
        {
            let query = agent.protocol.run_query(move |driver| {
                let find_shorter_metadata = |(length, id): (usize, String)| {
                    let row = driver.find_own_row(&id)?;
                    (row.metadata.len() < length).then(|| row.metadata.to_vec()).map(|metadata| (id, metadata))
                };
                Vec::from_iter(batch.into_iter().filter_map(find_shorter_metadata))
            });
            stored_metadata.extend(query.await?);
        }
    }
    let row_count = stored_metadata.len() as u64;
    if row_count == 0 {
        return Ok((changes, 0));
    }
    let replace = move || changes.replace_metadata(|id| stored_metadata.get(id).map(Vec::as_slice));
    Ok((tokio::task::spawn_blocking(replace).await?, row_count))
}
