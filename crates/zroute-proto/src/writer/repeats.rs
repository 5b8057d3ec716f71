//! When a write that changes nothing takes a version all the same.
//!
//! Without one, it loses to any change of its row by another host with this node's name. So each row takes one again
//! after a merge. A write that can end routes also takes one after this node has lost so many members that another host
//! could have started among them.

use super::{Context, LocalWriter};
use crate::data::change::Content;
use crate::data::health::Health;

#[derive(Debug, Default)]
pub(super) struct QuorumLoss {
    /// The number of deaths and the table's freshness when the members were last counted.
    counted_at: Option<(u64, bool)>,
    /// The next version when the node last found that it had lost a quorum.
    first_version: u64,
}

/// Returns whether the members that this node does not follow are a quorum of the fleet or of its region.
fn has_lost_quorum(cx: &Context<'_>) -> bool {
    let region = cx.replicas[cx.env.own_index].region;
    let count_peers = |is_regional: bool| {
        let peers = cx.replicas.iter().filter(|member| member.index != cx.env.own_index && member.is_listed());
        peers.filter(|member| !is_regional || member.region == region).fold((0, 0), |(lost, all), member| {
            (lost + usize::from(!member.is_alive() || !cx.state.is_fresh()), all + 1)
        })
    };
    let [(lost_count, peer_count), (regional_lost_count, regional_count)] = [false, true].map(count_peers);
    (lost_count > 0 && 2 * lost_count >= peer_count) || 2 * regional_lost_count > regional_count
}

impl LocalWriter {
    pub(super) fn update_quorum_loss(&mut self, cx: &Context<'_>) {
        let state = Some((cx.env.counters.member_deaths, cx.state.is_fresh()));
        // A stalled disk accepts only the writes that take no version.
        if !self.stall.is_abandoned
            && std::mem::replace(&mut self.quorum_loss.counted_at, state) != state
            && has_lost_quorum(cx)
        {
            self.quorum_loss.first_version = self.next_version;
        }
    }

    /// Returns the version from which on a repeat of `content` needs no new one.
    ///
    /// The first renewal of a lease in each process takes one. That voids the age which an earlier process has saved under
    /// the previous version, so that further renewals need not write the disk.
    pub(super) fn get_min_row_repeat_version(&self, cx: &Context<'_>, content: Option<Content<'_>>) -> u64 {
        let has_lease = content.is_some_and(|content| Health::decode(content.health).ttl_seconds.is_some());
        Self::get_min_repeat_version(cx).max(if has_lease { self.identity.first_process_version } else { 0 })
    }

    /// Returns the version from which on a repeated stop, delete, replacement or setting needs no new one.
    pub(super) fn get_min_stop_repeat_version(&self, cx: &Context<'_>) -> u64 {
        Self::get_min_repeat_version(cx).max(self.quorum_loss.first_version)
    }
}
