//! The link maps of a start's further seeds. The first to answer may have founded another fleet, which lacks them.

use super::{Context, Synchronizer};
use crate::link::Link;

impl Synchronizer {
    /// Asks each connected seed that the link map lacks for its link map. Returns whether any such seed exists.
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
        !connections.is_empty()
    }
}
