//! `GET /v1/history`.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::extract::State;
use axum::response::Response;
use tokio::sync::OwnedSemaphorePermit;
use zroute_client::{HistoryChange, HistoryFilter, HistoryLine, Verdict};
use zroute_proto::{Actor, HistoryEntries, HistoryEntry, NodeId};
use zroute_table::HealthVerdict;

use super::error::{ApiError, ApiResult};
use super::explain::convert_row;
use super::history_permits::HistoryPermits;
use super::parameters::{Query, parse_limit, parse_optional_name};
use super::stream::{CHUNK_BYTES, StreamError, StreamSender};
use super::write_client::parse_actor;
use super::{ApiState, JSON_LINES};
use crate::agent::{CONTENDED_HOLD_TIMEOUT, Frame, HistorySnapshot};

/// A validated [`HistoryFilter`].
struct Filter {
    app: Option<String>,
    id: Option<String>,
    owner: Option<NodeId>,
    actor: Option<Actor>,
    max_age_ms: u64,
    limit: Option<usize>,
}

pub(super) fn parse_max_age_ms(since_seconds: Option<f64>) -> ApiResult<u64> {
    match since_seconds.unwrap_or(f64::MAX) {
        seconds @ 0.0..=f64::MAX => Ok((seconds * 1000.0) as u64),
        seconds => Err(ApiError::invalid(format!("since_seconds {seconds} is invalid: expected 0 or more"))),
    }
}

impl Filter {
    fn parse(HistoryFilter { app, id, node, actor, since_seconds, limit }: HistoryFilter) -> ApiResult<Self> {
        let max_age_ms = parse_max_age_ms(since_seconds)?;
        let actor = actor.filter(|actor| !actor.is_empty());
        Ok(Self {
            app: parse_optional_name("app", app)?,
            id: parse_optional_name("id", id)?,
            owner: parse_optional_name("node", node)?.as_deref().map(NodeId::from_name),
            actor: actor.map(|actor| parse_actor("actor", actor.as_bytes())).transpose()?,
            max_age_ms,
            limit: limit.map(|limit| parse_limit(Some(limit), 0)).transpose()?,
        })
    }

    fn matches_owner(&self, owner: NodeId) -> bool {
        self.owner.is_none_or(|expected| expected == owner)
    }

    /// A gap matches if it may hide a matching change.
    fn matches_entry(&self, now_ms: u64, entry: &HistoryEntry<'_>) -> bool {
        now_ms.saturating_sub(entry.get_time_ms()) <= self.max_age_ms
            && match entry {
                HistoryEntry::Gap { owner, .. } => owner.is_none_or(|owner| self.matches_owner(owner)),
                HistoryEntry::Change(change) => {
                    let has_app = |app| [&change.before, &change.after].into_iter().flatten().any(|row| row.app == app);
                    self.matches_owner(change.owner)
                        && self.id.as_ref().is_none_or(|id| id == change.id)
                        && self.actor.as_ref().is_none_or(|actor| Some(actor.as_str()) == change.actor)
                        && self.app.as_deref().is_none_or(has_app)
                }
            }
    }
}

/// The parts of a snapshot that have a matching entry.
struct Selection {
    filter: Filter,
    snapshot: HistorySnapshot,
    /// Each with whether a gap precedes it.
    own_frames: VecDeque<(Frame, bool)>,
    /// The matching changes that exceed the limit.
    excess_count: usize,
    /// The agent's start has not ended, so it may not have recovered its latest changes yet.
    ends_with_gap: bool,
    _permit: OwnedSemaphorePermit,
}

fn iter_frame_entries((frame, follows_gap): &(Frame, bool)) -> impl Iterator<Item = HistoryEntry<'_>> {
    let gap = follows_gap.then_some(HistoryEntry::Gap { time_ms: frame.start_time_ms, owner: None });
    gap.into_iter().chain(HistoryEntries::new(&frame.records))
}

fn is_change(entry: &HistoryEntry<'_>) -> bool {
    matches!(entry, HistoryEntry::Change(_))
}

impl Selection {
    async fn read(api: &ApiState, filter: HistoryFilter) -> ApiResult<Self> {
        let (filter, own_id) = (Filter::parse(filter)?, NodeId::from_name(api.agent.get_node_name()));
        let permit = api.history_permits.acquire_permit().await?;
        let ends_with_gap = !api.agent.is_published();
        let snapshot = api.agent.protocol.run_query(|driver| driver.snapshot_history()).await?;
        let mut selection =
            Self { filter, snapshot, own_frames: VecDeque::new(), excess_count: 0, ends_with_gap, _permit: permit };
        let select = move || {
            if selection.filter.matches_owner(own_id) {
                selection.read_own_frames();
            }
            let Self { filter, snapshot: HistorySnapshot { other_records, time_ms, .. }, .. } = &mut selection;
            let has_match =
                |block: &[u8]| HistoryEntries::new(block).any(|entry| filter.matches_entry(*time_ms, &entry));
            other_records.retain(|block| filter.owner != Some(own_id) && has_match(block));
            if let Some(limit) = filter.limit {
                selection.excess_count = selection.iter_entries().filter(is_change).count().saturating_sub(limit);
            }
            selection
        };
        Ok(tokio::task::spawn_blocking(select).await?)
    }

    /// Keeps the frames with a match, and drops those that the limit certainly excludes.
    fn read_own_frames(&mut self) {
        let (mut change_counts, mut total_count) = (VecDeque::new(), 0);
        for frame in self.snapshot.own_frames.iter_frames() {
            let matches =
                iter_frame_entries(&frame).filter(|entry| self.filter.matches_entry(self.snapshot.time_ms, entry));
            let Some(count) = matches.map(|entry| usize::from(is_change(&entry))).reduce(|sum, count| sum + count)
            else {
                continue;
            };
            self.own_frames.push_back(frame);
            change_counts.push_back(count);
            total_count += count;
            let limit = self.filter.limit.unwrap_or(usize::MAX);
            while let Some(count) = change_counts.pop_front_if(|count| total_count - *count > limit) {
                self.own_frames.pop_front();
                total_count -= count;
            }
        }
    }

    /// Merges the matching entries of both histories by their times.
    fn iter_entries(&self) -> impl Iterator<Item = HistoryEntry<'_>> + Send {
        let is_match = |entry: &HistoryEntry<'_>| self.filter.matches_entry(self.snapshot.time_ms, entry);
        let own: Box<dyn Iterator<Item = HistoryEntry<'_>> + Send> =
            Box::new(self.own_frames.iter().flat_map(iter_frame_entries).filter(is_match));
        let others: Box<dyn Iterator<Item = HistoryEntry<'_>> + Send> =
            Box::new(self.snapshot.other_records.iter().flat_map(|block| HistoryEntries::new(block)).filter(is_match));
        let (mut own, mut others) = (own.peekable(), others.peekable());
        std::iter::from_fn(move || {
            let other_time_ms = others.peek().map_or(u64::MAX, HistoryEntry::get_time_ms);
            own.next_if(|entry| entry.get_time_ms() <= other_time_ms).or_else(|| others.next())
        })
    }

    /// Consecutive gaps form one line.
    fn iter_lines(&self) -> Box<dyn Iterator<Item = HistoryLine> + Send + '_> {
        let (mut excess_count, mut follows_gap) = (self.excess_count, false);
        let entries = self.iter_entries().skip_while(move |entry| {
            let is_skipped = excess_count > 0;
            excess_count -= usize::from(is_skipped && is_change(entry));
            is_skipped
        });
        let lines =
            entries.map(|entry| self.convert_entry(entry).map_or(HistoryLine::Gap { gap: true }, HistoryLine::Change));
        let lines = lines.chain(self.ends_with_gap.then_some(HistoryLine::Gap { gap: true }));
        Box::new(lines.filter(move |line| {
            let is_gap = matches!(line, HistoryLine::Gap { .. });
            !(std::mem::replace(&mut follows_gap, is_gap) && is_gap)
        }))
    }

    /// Returns `None` for a gap, and for a change whose owner has left the link map.
    fn convert_entry(&self, entry: HistoryEntry<'_>) -> Option<HistoryChange> {
        let HistoryEntry::Change(change) = entry else { return None };
        let (node, region) = self.snapshot.members.get(&change.owner)?;
        let time = SystemTime::UNIX_EPOCH + Duration::from_millis(change.time_ms);
        Some(HistoryChange {
            time: humantime::format_rfc3339_millis(time).to_string(),
            node: node.clone(),
            id: change.id.to_owned(),
            actor: change.actor.map(str::to_owned),
            version: change.version,
            before: change.before.map(|row| convert_row(node, region, &row)),
            after: change.after.map(|row| convert_row(node, region, &row)),
            verdict: change.after.and_then(|row| match HealthVerdict::decode(row.health) {
                HealthVerdict::Healthy => None,
                HealthVerdict::Expired => Some(Verdict::Expired),
                HealthVerdict::Unhealthy => Some(Verdict::Unhealthy),
            }),
        })
    }

    /// A slow client loses its stream to a reader that waits for one of `permits`.
    async fn send_lines(&self, sender: &StreamSender, permits: &HistoryPermits) -> Result<(), StreamError> {
        let (mut text, mut remaining_hold_time) = (Vec::new(), CONTENDED_HOLD_TIMEOUT);
        for line in self.iter_lines() {
            serde_json::to_writer(&mut text, &line).expect("writing to a Vec cannot fail");
            text.push(b'\n');
            if text.len() >= CHUNK_BYTES {
                let chunk = std::mem::take(&mut text);
                sender.send_unless_evicted(chunk, &mut remaining_hold_time, permits.wait_until_contended()).await?;
            }
        }
        if text.is_empty() {
            return Ok(());
        }
        sender.send_unless_evicted(text, &mut remaining_hold_time, permits.wait_until_contended()).await
    }
}

/// Returns the changes that match `filter`, which should have a limit.
pub(super) async fn list_changes(api: &ApiState, filter: HistoryFilter) -> ApiResult<Vec<HistoryChange>> {
    let selection = Selection::read(api, filter).await?;
    let get_change = |line| if let HistoryLine::Change(change) = line { Some(change) } else { None };
    Ok(tokio::task::spawn_blocking(move || selection.iter_lines().filter_map(get_change).collect()).await?)
}

/// Streams the changes that this agent has recorded, oldest first.
#[utoipa::path(get, path = "/v1/history", tag = "diagnostics", params(HistoryFilter),
    responses((status = 200, description = "One change or gap per line", body = HistoryLine, content_type = JSON_LINES)))]
pub(super) async fn list_history(
    State(api): State<Arc<ApiState>>,
    Query(filter): Query<HistoryFilter>,
) -> ApiResult<Response> {
    let selection = Selection::read(&api, filter).await?;
    let (sender, response) = StreamSender::create(&api, JSON_LINES)?;
    tokio::spawn(async move {
        if selection.send_lines(&sender, &api.history_permits).await.is_ok() {
            sender.finish().await;
        }
    });
    Ok(response)
}
