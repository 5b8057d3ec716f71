//! The search for any path to members whose heartbeats are about to expire.
//!
//! Peering dials a few low ranks of each region, and probes begin after a death. If a cut leaves a node only a few working
//! paths, neither finds one in time. So the smaller side dials all members that it has lost, in a random order.

use std::time::Duration;

use rand::RngExt;
use zroute_table::OwnerIndex;

use super::dialing::DialPurpose;
use super::{Context, Member, Topology};
use crate::durations::SILENCE_TIMEOUT;
use crate::encoding::hash_pair;
use crate::network::Network;
use crate::timers::{Time, Timer, millis};

/// The age of a heartbeat by which links have fallen silent and peering has tried its own candidates.
const SEARCH_LAG: Duration = SILENCE_TIMEOUT.saturating_mul(2);
/// A node dials this many members in each interval, which is about 120 before their heartbeats expire.
const DIALS_PER_INTERVAL: usize = 4;
const DIAL_INTERVAL: Duration = millis(100);
/// About this many of the nodes that reach each other dial in each interval.
const SEARCHER_COUNT: u32 = 8;
/// Time for which a search pauses after a handshake, so that the link map can cross the new link.
const LINK_WAIT: Duration = millis(500);

#[derive(Debug, Default)]
pub(super) struct PathSearch {
    next_dial_at: Time,
    /// A speculative dial has succeeded since the last call of [`Topology::search_paths`].
    pub(super) has_new_connection: bool,
    /// The position of the last dialed member in this node's order.
    position: u64,
}

impl Topology {
    /// Dials the next members without a working path. `get_lag` returns the age of a live member's heartbeat.
    pub(crate) fn search_paths(
        &mut self,
        cx: &mut Context<'_>,
        network: &mut dyn Network,
        get_lag: impl Fn(OwnerIndex) -> Option<Duration>,
    ) {
        // When a cut ends, every pending handshake, also of a probe, would become a link.
        if std::mem::take(&mut self.search.has_new_connection) && cx.state.is_fresh() {
            self.cancel_dials(cx, DialPurpose::is_speculative);
            self.search.next_dial_at = cx.env.now + LINK_WAIT;
        }
        let connected_count = self.graph.working_path_count;
        if !cx.state.is_fresh() || 2 * connected_count > self.members.len() {
            return;
        }
        let is_lost = |member: &&Member| {
            !self.graph.has_working_path(member.index) && get_lag(member.index).is_some_and(|lag| lag >= SEARCH_LAG)
        };
        let first_position = self.search.position.wrapping_add(1);
        let get_target = |member: &Member| (hash_pair(cx.env.id.0, member.id.0), member.record.address);
        let mut targets: Vec<_> = self.members.iter().filter(is_lost).map(get_target).collect();
        if targets.is_empty() {
            return;
        }
        if cx.env.now >= self.search.next_dial_at {
            self.search.next_dial_at = cx.env.now + DIAL_INTERVAL;
            if cx.env.rng.random_range(0..connected_count.max(1) as u32) < SEARCHER_COUNT {
                targets.sort_unstable_by_key(|(position, _)| position.wrapping_sub(first_position));
                for (position, address) in targets.into_iter().take(DIALS_PER_INTERVAL) {
                    self.search.position = position;
                    self.dial_once(cx, network, address, DialPurpose::Search);
                }
            }
        }
        cx.env.timers.schedule(Timer::Peering, self.search.next_dial_at);
    }
}
