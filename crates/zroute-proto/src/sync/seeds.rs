//! The link maps of a start's further seeds. The first to answer may have founded another fleet, which lacks them.

use std::time::Duration;

use super::{Context, Synchronizer};
use crate::link::Link;
use crate::timers::millis;

/// Time from the start in which a seed's name resolves and its handshake ends, also at 300 ms RTT with one lost packet.
const SILENT_SEED_TIMEOUT: Duration = millis(1000);

/// Returns whether a seed that the link map lacks may still connect.
fn awaits_silent_seed(cx: &Context<'_>) -> bool {
    let is_silent = |address| {
        cx.links.iter_links().all(|link| link.dialed_address != Some(address))
            && cx.topology.iter_members().all(|member| member.record.address != address)
    };
    cx.env.now < cx.env.started_at + SILENT_SEED_TIMEOUT
        && (cx.env.config.has_unresolved_seeds || cx.env.config.iter_other_seeds().any(is_silent))
}

impl Synchronizer {
    /// Asks each connected seed that the link map lacks for its link map. Returns whether any such seed exists, or may
    /// still connect.
    pub(crate) fn request_seed_maps(&mut self, cx: &mut Context<'_>) -> bool {
        let is_unlisted_seed = |link: &Link| {
            link.dialed_address.is_some_and(|address| cx.env.config.seeds.contains(&address))
                && link.peer.is_none_or(|peer| peer.is_joined && cx.topology.get_member(peer.id).is_none())
        };
        let connections: Vec<_> =
            cx.links.iter().filter(|(_, link)| is_unlisted_seed(link)).map(|(connection, _)| connection).collect();
        for &connection in &connections {
            if cx.links.is_link_working(connection)
                && let Some(session) = self.sessions.get_mut(&connection)
                && !std::mem::replace(&mut session.is_map_requested, true)
            {
                self.send_digest(cx, connection, true);
            }
        }
        !connections.is_empty() || awaits_silent_seed(cx)
    }
}
