//! When a write that changes nothing takes a version all the same.
//!
//! Without one, it loses to any change of its row by another host with this node's name. So each row takes one again
//! after a merge. A write that can end routes also takes one after this node has lost a member, beside which another host
//! could have started.

use super::{Context, LocalWriter};
use crate::data::change::Content;
use crate::data::health::Health;

#[derive(Debug, Default)]
pub(super) struct MemberLoss {
    /// The number of deaths and the table's freshness when the members were last counted.
    counted_at: Option<(u64, bool)>,
    /// The next version when the node last found that it had lost a member.
    first_version: u64,
}

/// Returns whether this node does not follow some member, through which another host could take its name.
fn has_lost_member(cx: &Context<'_>) -> bool {
    let mut peers = cx.replicas.iter().filter(|member| member.index != cx.env.own_index && member.is_listed());
    peers.any(|member| !member.is_alive() || !cx.state.is_fresh())
}

impl LocalWriter {
    pub(super) fn update_member_loss(&mut self, cx: &Context<'_>) {
        let state = Some((cx.env.counters.member_deaths, cx.state.is_fresh()));
        // A stalled disk accepts only the writes that take no version.
        if !self.stall.is_abandoned
            && std::mem::replace(&mut self.member_loss.counted_at, state) != state
            && has_lost_member(cx)
        {
            self.member_loss.first_version = self.next_version;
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
        Self::get_min_repeat_version(cx).max(self.member_loss.first_version)
    }
}
