//! The warnings about this node's address and about its paths to the seeds.

use zroute_proto::{NodeId, Status};

use super::driver::Driver;
use super::member_log::format_names;
use super::peer_errors::WARNING_DURATION;

impl Driver {
    pub(super) fn list_network_warnings(&self, status: &Status) -> Vec<String> {
        let is_ready = self.agent.is_published();
        let mut warnings = Vec::from_iter(self.peer_errors.list_warnings(self.get_time(), is_ready));
        warnings.extend(self.transport.find_lost_ip().map(|ip| {
            format!(
                "this host no longer has the IP address {ip}, so peers cannot dial this agent; restore it, or restart \
                 the agent with another `gossip-addr` and `advertise-addr`"
            )
        }));
        warnings.extend(self.describe_shared_address());
        // An agent with links also sends to dead members, whose routes may be gone.
        let send_error = self.transport.get_last_send_error().filter(|_| status.link_count == 0);
        let send_error = send_error.filter(|error| error.time.elapsed() < WARNING_DURATION);
        warnings.extend(send_error.filter(|_| !is_ready || status.is_isolated).map(ToString::to_string));
        if is_ready && !status.is_fresh && status.alive_count + status.dead_count == 1 {
            warnings.push(format!(
                "lookups are stale, since this node's disk may predate the other servers; {}; a server that is the \
                 whole fleet needs no other address in `join`, or `bootstrap`",
                self.describe_seeds(status)
            ));
        }
        if status.awaits_fleet {
            warnings.push(format!(
                "this node is new and has reached no member of a fleet; {}",
                self.describe_seeds(status)
            ));
        }
        warnings
    }

    fn describe_seeds(&self, status: &Status) -> String {
        let seeds = Vec::from_iter(self.node.iter_seeds().map(|seed| seed.to_string()));
        match (format_names(seeds.iter().map(String::as_str).collect()), status.link_count) {
            (seeds, 0) if !seeds.is_empty() => format!(
                "no seed has answered ({seeds}): check that an agent runs there, and that UDP payloads of 1,232 bytes \
                 pass in both directions"
            ),
            _ => "check `join`, or start the first server with `bootstrap`".to_owned(),
        }
    }

    /// Members with one address can link only to the seeds, so the fleet would split when those fail.
    fn describe_shared_address(&self) -> Option<String> {
        let own = self.node.get_member(NodeId::from_name(self.agent.get_node_name()))?;
        let others = self.node.iter_members().filter(|member| member.id != own.id && member.address == own.address);
        // A predecessor on this host counts as alive for seconds, but its last heartbeat precedes this process.
        let is_running = |lag| lag < self.get_time();
        let running = others.filter(|member| member.is_alive && member.lag.is_some_and(is_running));
        let names = format_names(running.map(|member| member.node).collect());
        (!names.is_empty()).then(|| {
            format!(
                "these live servers also advertise {}, so peers cannot dial them all: {names}; set `advertise-addr` to \
                 each server's own address",
                own.address
            )
        })
    }
}
