//! Connection attempts, their backoff, and the addresses through which a node finds the fleet.

use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::graph::HUB_COUNT;
use super::member::Member;
use crate::config::Contacts;
use crate::encoding::HashSet;
use crate::event::Event;
use crate::network::{ConnectionId, Network};
use crate::node::Node;
use crate::timers::{Time, millis};
use crate::wire::Phase;

/// An attempt is abandoned after this long, so that a healed path is found without the transport's long backoff.
const DIAL_TIMEOUT: Duration = millis(2500);
const BACKOFF_STEP: Duration = millis(150);
const MAX_BACKOFF: Duration = millis(900);
const MAX_PENDING_DIALS: usize = 160;
/// Interval at which a node without a fleet dials a seed and some stored addresses.
const SEARCH_INTERVAL: Duration = millis(300);
/// Interval at which a hub dials a seed or a purged member that is unreachable, so that even a long cut heals.
const FALLBACK_INTERVAL: Duration = millis(5000);
/// About this many nodes of the fleet dial unmet addresses in each such interval. Together they dial as many as one stores,
/// since at a heal each of those dials becomes a link.
const UNMET_DIALER_COUNT: u32 = 32;
const MAX_STORED_ADDRESSES: usize = 64;

#[derive(Debug)]
pub(super) struct Dial {
    /// The attempt in progress. It ends when the link works.
    connection: Option<ConnectionId>,
    /// Start of that attempt, or else the earliest start of the next one.
    time: Time,
    failure_count: u32,
    purpose: DialPurpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum DialPurpose {
    /// A search for the fleet or a probe of a dead member, which runs until it fails.
    Discovery,
    /// A candidate neighbor, as of this time. The attempt ends once the node no longer selects it.
    Selection(Time),
}

impl super::peering::Peering {
    pub(crate) fn get_dialed_address(&self, connection: ConnectionId) -> Option<SocketAddr> {
        self.dials.iter().find(|(_, dial)| dial.connection == Some(connection)).map(|(address, _)| *address)
    }

    /// Makes the node dial its stored neighbors, as at a start.
    pub(crate) fn restart_search(&mut self) {
        self.searched_at = None;
    }

    pub(super) fn remember_address(&mut self, address: SocketAddr) {
        if !self.purged_addresses.contains(&address) {
            self.purged_addresses.insert(0, address);
            self.purged_addresses.truncate(MAX_STORED_ADDRESSES);
        }
    }
}

impl Node {
    /// Replaces the seed addresses, for example after their names were resolved again.
    pub fn set_seeds(&mut self, seeds: Vec<SocketAddr>) {
        self.config.seeds = seeds;
    }

    /// Dials `address` unless an attempt is in progress or backing off.
    ///
    /// Returns the age of the attempt if it is the first since the address last worked.
    pub(super) fn dial(
        &mut self,
        network: &mut dyn Network,
        address: SocketAddr,
        purpose: DialPurpose,
    ) -> Option<Duration> {
        if address == self.config.advertise_address {
            return None;
        }
        let pending_count = self.peering.dials.values().filter(|dial| dial.connection.is_some()).count();
        let new_dial = Dial { connection: None, time: self.now, failure_count: 0, purpose };
        let dial = self.peering.dials.entry(address).or_insert(new_dial);
        if dial.connection.is_none() || dial.purpose != DialPurpose::Discovery {
            dial.purpose = purpose;
        }
        let is_connected = || self.links.values().any(|link| link.dialed_address == Some(address) && link.is_working);
        if dial.connection.is_none() && dial.time <= self.now && pending_count < MAX_PENDING_DIALS && !is_connected() {
            (dial.connection, dial.time) = (Some(network.connect(address)), self.now);
        }
        (dial.connection.is_some() && dial.failure_count == 0).then(|| self.now - dial.time)
    }

    pub(crate) fn complete_dial(&mut self, connection: ConnectionId) {
        self.peering.dials.retain(|_, dial| dial.connection != Some(connection));
    }

    pub(crate) fn fail_dial(&mut self, connection: ConnectionId) {
        let Some(address) = self.peering.get_dialed_address(connection) else { return };
        let Dial { failure_count, purpose, .. } = self.peering.dials[&address];
        let failure_count = failure_count.saturating_add(1);
        let time = self.now + self.add_jitter(BACKOFF_STEP.saturating_mul(failure_count).min(MAX_BACKOFF));
        self.peering.dials.insert(address, Dial { connection: None, time, failure_count, purpose });
    }

    /// Forgets the attempts to reach a member that has returned from the dead.
    ///
    /// Their failures would widen the search for neighbors, and after a heal every pending probe would become a link.
    pub(crate) fn reset_dial(&mut self, address: SocketAddr) {
        let Some(dial) = self.peering.dials.get_mut(&address) else { return };
        if dial.connection.is_some_and(|connection| self.links.contains_key(&connection)) {
            (dial.time, dial.failure_count) = (self.now, 0);
        } else {
            self.closing.extend(dial.connection);
            self.peering.dials.remove(&address);
        }
    }

    /// Ends the handshakes with candidates that the selection at `self.now` has not asked for.
    ///
    /// A node whose network fails dials ever more candidates. When it recovers, each would become a link.
    pub(super) fn cancel_unselected_dials(&mut self) {
        self.peering.dials.retain(|_, dial| {
            let is_unselected = matches!(dial.purpose, DialPurpose::Selection(selected_at) if selected_at < self.now);
            let canceled = dial.connection.filter(|connection| is_unselected && !self.links.contains_key(connection));
            self.closing.extend(canceled);
            canceled.is_none()
        });
    }

    pub(super) fn expire_dials(&mut self) {
        let now = self.now;
        self.peering.dials.retain(|_, dial| dial.connection.is_some() || now < dial.time + DIAL_TIMEOUT);
        let expired: Vec<ConnectionId> = (self.peering.dials.values().filter(|dial| now >= dial.time + DIAL_TIMEOUT))
            .filter_map(|dial| dial.connection.filter(|connection| !self.links.contains_key(connection)))
            .collect();
        expired.into_iter().for_each(|connection| self.close_link(connection));
    }

    /// Dials seeds and stored addresses: often while the node has no fleet, and rarely afterwards.
    pub(super) fn dial_contacts(&mut self, network: &mut dyn Network) {
        let is_first_search = self.peering.searched_at.is_none();
        let has_link = self.links.values().any(|link| link.is_working);
        self.peering.unlinked_since = (!has_link).then(|| self.peering.unlinked_since.unwrap_or(self.now));
        // A node that has lost all its links tries its previous neighbors first.
        let is_searching = self.lifecycle.phase == Phase::Joining
            || self.peering.unlinked_since.is_some_and(|since| self.now >= since + SEARCH_INTERVAL);
        // A new server that has found other members only waits for them. The hubs keep searching.
        let is_waiting = self.peering.contacts.neighbors.is_empty()
            && !self.config.bootstrap
            && self.monitor.uplinks.len() >= HUB_COUNT;
        let interval = if is_searching && !is_waiting { SEARCH_INTERVAL } else { FALLBACK_INTERVAL };
        if self.peering.searched_at.is_some_and(|searched_at| self.now < searched_at + interval) {
            return;
        }
        self.peering.searched_at = Some(self.now);
        let (contacts, rng) = (&self.peering.contacts, &mut self.rng);
        let fallbacks = self.config.seeds.iter().chain(&self.peering.purged_addresses).copied();
        // A member to which no chain leads counts as alive for seconds, and may have purged this node and never dial it.
        let is_reachable = |address| {
            self.members.iter().any(|member| member.record.address == address && self.graph.is_reachable(member.index))
        };
        let mut addresses = Vec::new();
        if is_first_search && !contacts.neighbors.is_empty() {
            addresses.clone_from(&contacts.neighbors);
        } else if is_searching {
            addresses.extend(fallbacks.filter(|address| *address != self.config.advertise_address).choose(rng));
            addresses.extend(contacts.neighbors.sample(rng, 3).chain(contacts.others.sample(rng, 2)));
            if !contacts.neighbors.is_empty() && has_link {
                // A restarted node keeps every link while it waits for the fleet, and needs no more to reachable members.
                addresses.retain(|address| !is_reachable(*address));
            }
        } else if self.peering.is_hub {
            addresses.extend(fallbacks.choose(rng).filter(|address| !is_reachable(*address)));
        }
        if !is_searching {
            // After a restart of the whole fleet with the seeds down, nothing else joins parts that formed apart.
            self.prune_unmet_addresses();
            let reachable_count = self.graph.count_reachable().max(1) as u32;
            let dialer_count = UNMET_DIALER_COUNT.min(reachable_count);
            if !self.peering.unmet_addresses.is_empty() && self.rng.random_ratio(dialer_count, reachable_count) {
                let dial_count = MAX_STORED_ADDRESSES / dialer_count as usize;
                addresses.extend(self.peering.unmet_addresses.sample(&mut self.rng, dial_count));
            }
        }
        for address in addresses {
            self.dial(network, address, DialPurpose::Discovery);
        }
    }

    /// Returns whether live members have at least half of the stored addresses and seeds.
    pub(crate) fn has_met_most_contacts(&self) -> bool {
        let contacts = &self.peering.contacts;
        let mut addresses: HashSet<_> =
            contacts.neighbors.iter().chain(&contacts.others).chain(&self.config.seeds).collect();
        addresses.remove(&self.config.advertise_address);
        let is_met = |member: &&Member| member.is_alive() && addresses.contains(&member.record.address);
        2 * self.members.iter().filter(is_met).count() >= addresses.len()
    }

    /// Forgets the stored addresses that members have, and all of them after the retention period.
    fn prune_unmet_addresses(&mut self) {
        let is_expired = self.now - self.lifecycle.started_at >= self.config.retention;
        let is_member = |address: &SocketAddr| self.members.iter().any(|member| member.record.address == *address);
        self.peering.unmet_addresses.retain(|address| !is_expired && !is_member(address));
    }

    /// Emits the addresses to store, if they have changed and the node has a fleet to describe.
    pub(crate) fn save_contacts(&mut self) {
        self.prune_unmet_addresses();
        let get_address = |id| self.members.get(id).map(|member| member.record.address);
        let neighbors: Vec<_> =
            self.adjacencies.keys().copied().filter_map(get_address).take(MAX_STORED_ADDRESSES).collect();
        let is_alone = self.members.iter().all(|member| member.id == self.id || member.is_purged);
        if self.lifecycle.phase == Phase::Joining || (neighbors.is_empty() && !(is_alone && self.lifecycle.is_fresh)) {
            return;
        }
        // The lowest ranks of all regions in turn: they change rarely, and every restarted node looks for them.
        let by_rank = (0..MAX_STORED_ADDRESSES)
            .flat_map(|rank| self.graph.ranked_members.iter().filter_map(move |ids| ids.get(rank).copied()));
        // Dead members fill the remainder. One that has lost its disk cannot find this node while the seeds are down.
        let known_ids = by_rank.chain(self.peering.dead_members.iter().map(|(_, id)| *id));
        let others = known_ids.filter(|id| *id != self.id).filter_map(get_address);
        let others = others.chain(self.peering.unmet_addresses.iter().copied()).take(MAX_STORED_ADDRESSES).collect();
        let contacts = Contacts { neighbors, others, alive_count: self.graph.count_reachable() };
        if contacts != self.peering.contacts {
            self.peering.contacts = contacts.clone();
            self.events.push_back(Event::SaveContacts(contacts));
        }
    }
}
