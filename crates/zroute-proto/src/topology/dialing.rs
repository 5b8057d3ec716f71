//! Connection attempts, their backoff, and the addresses through which a node finds the fleet.

use std::net::SocketAddr;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use zroute_table::OwnerIndex;

use super::link_map::Member;
use super::{CONTACTS_INTERVAL_PER_MEMBER, Context, Topology};
use crate::config::{Config, Contacts, MAX_STORED_ADDRESSES};
use crate::durations::{SILENCE_TIMEOUT, WITHDRAWAL_TIMEOUT};
use crate::encoding::HashSet;
use crate::environment::Environment;
use crate::event::Event;
use crate::limits::HUB_COUNT;
use crate::link::{Link, SLOW_RTT};
use crate::network::{ConnectionId, Network};
use crate::rate_limiter::Rate;
use crate::stored_member::StoredMember;
use crate::timers::{Time, Timer, millis};
use crate::wire::Phase;

/// An attempt is abandoned after this long, so that a healed path is found without the transport's long backoff.
const DIAL_TIMEOUT: Duration = millis(2500);
const BACKOFF_STEP: Duration = millis(150);
const MAX_BACKOFF: Duration = millis(900);
const MAX_PENDING_DIALS: usize = 160;
/// Each attempt of a late node, except its first for a chosen neighbor, costs its tolerance in milliseconds.
const LATE_DIAL_RATE: Rate = Rate { per_second: 1000, burst: 1000 };
/// Interval at which a node without a fleet dials a seed and some stored addresses.
const SEARCH_INTERVAL: Duration = millis(300);
/// Most seeds that a node with neither a stored neighbor nor a link dials in each such interval.
const MAX_SEED_DIALS: usize = 8;
/// Of the restarted nodes that have found each other, about this many search in each such interval, since at a heal each
/// pending dial becomes a link.
const SEARCHER_COUNT: u32 = 4;
/// Interval at which a hub dials a seed or a purged member that is unreachable, so that even a long cut heals.
const FALLBACK_INTERVAL: Duration = millis(5000);
/// About this many nodes of the fleet dial unmet addresses in each such interval. Together they dial as many as one stores,
/// since at a heal each of those dials becomes a link.
const UNMET_DIALER_COUNT: u32 = 32;
/// Time in which a neighbor passes its name check, unless its name is alive elsewhere.
const NAME_CHECK_TIME: Duration = millis(3000);
/// Most owners that a node dials in each [`SLOW_RTT`] to bypass a slow link.
const MAX_BYPASS_DIALS: usize = 4;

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
    /// A seed, a previous neighbor, an unmet address or a dead member.
    Discovery,
    /// An address that a restarted node tries besides its previous neighbors. The attempt ends once any dial is answered.
    Contact,
    /// A candidate neighbor, as of this time. The attempt ends once the node no longer selects it.
    Selection(Time),
    /// A direct link to an owner, which is of use only if it is not slow.
    Bypass,
    /// A live member to which the link map has no working path.
    Search,
    /// This node's advertised address, at which a copy of a virtual machine's memory finds its original.
    OwnAddress,
}

impl DialPurpose {
    /// Returns whether the attempt is one of many, of which a node with a fresh table needs only one to succeed.
    pub(super) fn is_speculative(self) -> bool {
        matches!(self, Self::Discovery | Self::Contact | Self::Search)
    }

    fn get_timeout(self) -> Duration {
        if matches!(self, Self::Bypass | Self::Search) { SLOW_RTT } else { DIAL_TIMEOUT }
    }
}

impl Topology {
    pub(crate) fn get_dialed_address(&self, connection: ConnectionId) -> Option<SocketAddr> {
        self.peering.dials.iter().find(|(_, dial)| dial.connection == Some(connection)).map(|(address, _)| *address)
    }

    pub(crate) fn has_stored_neighbors(&self) -> bool {
        !self.peering.contacts.neighbors.is_empty()
    }

    /// Returns whether a seed may be a server that this node has not stored, as a member or as a removed one.
    pub(crate) fn has_unknown_seed(&self, config: &Config) -> bool {
        let is_stored = |seed| self.peering.contacts.members.iter().any(|member| member.record.address == seed);
        config.has_unresolved_seeds || !config.iter_other_seeds().all(is_stored)
    }

    /// Makes the node dial its stored neighbors, as at a start.
    pub(crate) fn restart_search(&mut self) {
        self.peering.searched_at = None;
    }

    /// Like [`Self::restart_search`], with `address` among the neighbors.
    pub(crate) fn restart_search_at(&mut self, address: SocketAddr) {
        self.peering.contacts.neighbors.push(address);
        self.restart_search();
    }

    /// Keeps the address of a purged member, which a hub dials now and then.
    pub(crate) fn remember_address(&mut self, address: SocketAddr) {
        if !self.peering.purged_addresses.contains(&address) {
            self.peering.purged_addresses.insert(0, address);
            self.peering.purged_addresses.truncate(MAX_STORED_ADDRESSES);
        }
    }

    /// Returns whether the member at `address` has recently sent a hello, also on a link that does not work yet.
    fn hears_address(&self, cx: &Context<'_>, address: SocketAddr) -> bool {
        let is_heard = |link: &&Link| link.last_hello.is_some_and(|(_, at)| cx.env.now < at + SILENCE_TIMEOUT);
        // A process that does not pass its name check may be a copy of that member, on another host.
        // The hellos and the link map for that check take three round trips.
        let may_be_member = |link: &&Link| {
            link.peer.is_some_and(|peer| peer.is_joined)
                || cx.env.now < link.opened_at + NAME_CHECK_TIME + 3 * link.rtt.get()
        };
        let links = cx.links.iter_links().filter(is_heard).filter(may_be_member);
        let mut peers = links.filter_map(|link| self.members.get(link.peer?.id));
        peers.any(|member| member.record.address == address)
    }

    /// Dials `address` unless an attempt is in progress or backing off.
    ///
    /// Returns the age of the attempt if it is the first since the address last worked.
    pub(super) fn dial(
        &mut self,
        cx: &mut Context<'_>,
        network: &mut dyn Network,
        address: SocketAddr,
        purpose: DialPurpose,
    ) -> Option<Duration> {
        // A second connection would replace the first, and lose the replies in flight on it.
        if (address == cx.env.config.advertise_address && purpose != DialPurpose::OwnAddress)
            || (purpose.is_speculative() && self.hears_address(cx, address))
        {
            return None;
        }
        let pending_count = self.peering.dials.values().filter(|dial| dial.connection.is_some()).count();
        let time = self.peering.redial_times.get(&address).map_or(cx.env.now, |time| cx.env.now.max(*time));
        let new_dial = Dial { connection: None, time, failure_count: 0, purpose };
        let dial = self.peering.dials.entry(address).or_insert(new_dial);
        if dial.connection.is_none() || dial.purpose != DialPurpose::Discovery {
            dial.purpose = purpose;
        }
        let is_connected = || cx.links.iter_links().any(|link| link.dialed_address == Some(address) && link.is_working);
        let is_first_choice = matches!(purpose, DialPurpose::Selection(_)) && dial.failure_count == 0;
        let cost_ms = if is_first_choice { 0 } else { cx.links.get_own_tolerance().as_millis() as usize };
        if dial.connection.is_none()
            && dial.time <= cx.env.now
            && pending_count < MAX_PENDING_DIALS
            && !is_connected()
            && (cost_ms == 0 || self.peering.dial_limiter.admit(cx.env.now, LATE_DIAL_RATE, cost_ms).is_ok())
        {
            (dial.connection, dial.time) = (Some(network.connect(address)), cx.env.now);
        }
        (dial.connection.is_some() && dial.failure_count == 0).then(|| cx.env.now - dial.time)
    }

    /// Dials `address` unless it has a current or recent attempt, whose purpose and timeout would change.
    pub(super) fn dial_once(
        &mut self,
        cx: &mut Context<'_>,
        network: &mut dyn Network,
        address: SocketAddr,
        purpose: DialPurpose,
    ) {
        if !self.peering.dials.contains_key(&address) {
            self.dial(cx, network, address, purpose);
        }
    }

    pub(super) fn is_speculative_dial(&self, connection: ConnectionId) -> bool {
        self.peering.dials.values().any(|dial| dial.connection == Some(connection) && dial.purpose.is_speculative())
    }

    pub(super) fn complete_dial(&mut self, connection: ConnectionId) {
        let completed = self.peering.dials.extract_if(.., |_, dial| dial.connection == Some(connection));
        self.peering.redial_times.extend(completed.map(|(address, dial)| (address, dial.time + BACKOFF_STEP)));
    }

    pub(super) fn fail_dial(&mut self, env: &mut Environment, connection: ConnectionId) {
        let Some(address) = self.get_dialed_address(connection) else { return };
        let Dial { failure_count, purpose, .. } = self.peering.dials[&address];
        let failure_count = failure_count.saturating_add(1);
        let time = env.now + env.add_jitter(BACKOFF_STEP.saturating_mul(failure_count).min(MAX_BACKOFF));
        self.peering.dials.insert(address, Dial { connection: None, time, failure_count, purpose });
    }

    /// Forgets the attempts to reach a member that has returned from the dead.
    ///
    /// Their failures would widen the search for neighbors, and after a heal every pending probe would become a link.
    pub(crate) fn reset_dial(&mut self, cx: &mut Context<'_>, address: SocketAddr) {
        let Some(dial) = self.peering.dials.get_mut(&address) else { return };
        if dial.connection.is_some_and(|connection| cx.links.contains(connection)) {
            (dial.time, dial.failure_count) = (cx.env.now, 0);
        } else {
            dial.connection.inspect(|connection| cx.links.cancel_connection(*connection));
            self.peering.dials.remove(&address);
        }
    }

    /// Ends the handshakes with candidates that the selection at the current time has not asked for.
    ///
    /// A node whose network fails dials ever more candidates. When it recovers, each would become a link.
    pub(super) fn cancel_unselected_dials(&mut self, cx: &mut Context<'_>) {
        let now = cx.env.now;
        self.cancel_dials(cx, |purpose| matches!(purpose, DialPurpose::Selection(selected_at) if selected_at < now));
    }

    pub(super) fn cancel_dials(&mut self, cx: &mut Context<'_>, is_canceled: impl Fn(DialPurpose) -> bool) {
        self.peering.dials.retain(|_, dial| {
            let canceled =
                dial.connection.filter(|connection| is_canceled(dial.purpose) && !cx.links.contains(*connection));
            canceled.inspect(|connection| cx.links.cancel_connection(*connection));
            canceled.is_none()
        });
    }

    /// Returns whether a recent dial has been answered by a node to which the link map has no path yet.
    ///
    /// That takes several round trips, and then shows what a search still has to find.
    fn is_awaiting_link_map(&self, cx: &Context<'_>) -> bool {
        let is_reachable = |id| self.members.get_index(id).is_some_and(|index| self.graph.is_reachable(index));
        cx.links.iter_links().any(|link| {
            link.dialed_address.is_some()
                && cx.env.now < link.opened_at + WITHDRAWAL_TIMEOUT
                && !link.peer.is_some_and(|peer| is_reachable(peer.id))
        })
    }

    pub(super) fn expire_dials(&mut self, cx: &mut Context<'_>) {
        let now = cx.env.now;
        self.peering.dials.retain(|_, dial| dial.connection.is_some() || now < dial.time + DIAL_TIMEOUT);
        self.peering.redial_times.retain(|_, time| now < *time);
        let is_expired =
            |dial: &&Dial| now >= dial.time + dial.purpose.get_timeout() + 2 * cx.links.get_own_tolerance();
        let expired: Vec<ConnectionId> = (self.peering.dials.values().filter(is_expired))
            .filter_map(|dial| dial.connection.filter(|connection| !cx.links.contains(*connection)))
            .collect();
        for connection in expired {
            cx.links.cancel_connection(connection);
            self.fail_dial(cx.env, connection);
        }
    }

    /// Dials some of `owners`, whose rows this node needs for routing and has requested over a slow link.
    ///
    /// A handshake over a slow path times out, so a delay of all paths adds no link.
    pub(crate) fn dial_bypasses(&mut self, cx: &mut Context<'_>, network: &mut dyn Network, owners: &[OwnerIndex]) {
        if cx.env.now < self.next_bypass_at {
            return;
        }
        let members = owners.iter().map(|index| &self.members[*index]);
        let unlinked = members.filter(|member| cx.links.find_working_link(member.id).is_none());
        let addresses = unlinked.map(|member| member.record.address);
        let undialed: Vec<_> = addresses.filter(|address| !self.peering.dials.contains_key(address)).collect();
        for &address in undialed.sample(&mut cx.env.rng, MAX_BYPASS_DIALS) {
            self.next_bypass_at = cx.env.now + SLOW_RTT;
            self.dial(cx, network, address, DialPurpose::Bypass);
        }
    }

    /// Dials the advertised address once in each [`FALLBACK_INTERVAL`] for which a member of a fleet has had no link.
    ///
    /// No node has the address of a copy of a memory, and the copy's own stored addresses may all be outdated.
    fn dial_own_address(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) {
        let Some(unlinked_since) = self.peering.unlinked_since else { return };
        if cx.state.get_phase() != Phase::Joining
            && self.has_stored_neighbors()
            && cx.env.now >= unlinked_since.max(self.peering.own_address_dialed_at) + FALLBACK_INTERVAL
        {
            self.peering.own_address_dialed_at = cx.env.now;
            self.dial(cx, network, cx.env.config.advertise_address, DialPurpose::OwnAddress);
        }
    }

    /// Dials seeds and stored addresses: often while the node has no fleet, and rarely afterwards.
    pub(super) fn dial_contacts(&mut self, cx: &mut Context<'_>, network: &mut dyn Network) {
        let is_first_search = self.peering.searched_at.is_none();
        let is_awaiting_map = self.is_awaiting_link_map(cx);
        if is_awaiting_map {
            self.cancel_dials(cx, |purpose| purpose == DialPurpose::Contact);
        }
        let has_link = cx.links.has_working_link();
        self.peering.unlinked_since = (!has_link).then(|| self.peering.unlinked_since.unwrap_or(cx.env.now));
        self.dial_own_address(cx, network);
        // A node that has lost all its links tries its previous neighbors first.
        let is_searching = cx.state.get_map_phase() == Phase::Joining
            || self.peering.unlinked_since.is_some_and(|since| cx.env.now >= since + SEARCH_INTERVAL);
        // A new server that has found other members only waits for them. The hubs keep searching.
        let is_waiting = self.peering.contacts.neighbors.is_empty()
            && !cx.env.config.bootstrap
            && cx.links.get_uplinks().len() >= HUB_COUNT;
        let interval = if is_searching && !is_waiting { SEARCH_INTERVAL } else { FALLBACK_INTERVAL };
        if self.peering.searched_at.is_some_and(|searched_at| cx.env.now < searched_at + interval) {
            return;
        }
        self.peering.searched_at = Some(cx.env.now);
        let (contacts, rng) = (&self.peering.contacts, &mut cx.env.rng);
        let fallbacks = cx.env.config.seeds.iter().chain(&self.peering.purged_addresses).copied();
        // A member to which no path leads counts as alive for seconds, and may have purged this node and never dial it.
        let is_reachable = |address| {
            self.members.iter().any(|member| member.record.address == address && self.graph.is_reachable(member.index))
        };
        let mut addresses = Vec::new();
        if is_first_search && !contacts.neighbors.is_empty() {
            addresses.clone_from(&contacts.neighbors);
        } else if is_searching {
            // Any one seed may have founded another fleet, and no stored neighbor shows which fleet is this node's.
            let seed_count = if contacts.neighbors.is_empty() && !has_link { MAX_SEED_DIALS } else { 1 };
            let seeds = fallbacks.filter(|address| *address != cx.env.config.advertise_address);
            addresses.extend(seeds.sample(rng, seed_count));
            addresses.extend(contacts.neighbors.sample(rng, 3).chain(contacts.others.sample(rng, 2)));
            if !contacts.neighbors.is_empty() && has_link {
                // A restarted node keeps every link while it waits for the fleet, and needs no more to reachable members.
                let reachable_count = self.graph.count_reachable().max(1) as u32;
                let is_searcher = rng.random_ratio(SEARCHER_COUNT.min(reachable_count), reachable_count);
                addresses.retain(|address| is_searcher && !is_reachable(*address));
            }
        } else if self.peering.is_hub {
            addresses.extend(fallbacks.choose(rng).filter(|address| !is_reachable(*address)));
        }
        if !is_searching {
            // After a restart of the whole fleet with the seeds down, nothing else joins parts that formed apart.
            self.prune_unmet_addresses(cx);
            let reachable_count = self.graph.count_reachable().max(1) as u32;
            let dialer_count = UNMET_DIALER_COUNT.min(reachable_count);
            if !self.peering.unmet_addresses.is_empty() && cx.env.rng.random_ratio(dialer_count, reachable_count) {
                let dial_count = MAX_STORED_ADDRESSES / dialer_count as usize;
                addresses.extend(self.peering.unmet_addresses.sample(&mut cx.env.rng, dial_count));
            }
        }
        if !cx.links.get_own_tolerance().is_zero() {
            // The limit of a late node admits only the first few.
            addresses.shuffle(&mut cx.env.rng);
        }
        for address in addresses {
            let neighbors = &self.peering.contacts.neighbors;
            if !is_searching || neighbors.is_empty() || neighbors.contains(&address) {
                self.dial(cx, network, address, DialPurpose::Discovery);
            } else if !is_awaiting_map {
                self.dial(cx, network, address, DialPurpose::Contact);
            }
        }
    }

    /// Returns whether live members with a working path have at least half of the stored addresses and seeds.
    pub(crate) fn has_met_most_contacts(&self, config: &Config, is_alive: impl Fn(OwnerIndex) -> bool) -> bool {
        let contacts = &self.peering.contacts;
        let mut addresses: HashSet<_> =
            contacts.neighbors.iter().chain(&contacts.others).chain(&config.seeds).collect();
        addresses.remove(&config.advertise_address);
        let is_met = |member: &&Member| {
            is_alive(member.index)
                && self.graph.has_working_path(member.index)
                && addresses.contains(&member.record.address)
        };
        2 * self.members.iter().filter(is_met).count() >= addresses.len()
    }

    /// Forgets the stored addresses that members have. After the retention period the others count as purged members'.
    fn prune_unmet_addresses(&mut self, cx: &mut Context<'_>) {
        let is_expired = cx.env.now - cx.env.started_at >= cx.env.config.retention;
        let is_member = |address: &SocketAddr| self.members.iter().any(|member| member.record.address == *address);
        self.peering.unmet_addresses.retain(|address| !is_member(address));
        if is_expired {
            std::mem::take(&mut self.peering.unmet_addresses)
                .into_iter()
                .for_each(|address| self.remember_address(address));
        }
    }

    /// Emits the addresses to store, if they have changed and the node has a fleet to describe.
    pub(crate) fn save_contacts(&mut self, cx: &mut Context<'_>, is_purged: impl Fn(OwnerIndex) -> bool) {
        self.prune_unmet_addresses(cx);
        for member in self.members.iter().filter(|member| member.is_removed() || !is_purged(member.index)) {
            self.peering.purged_addresses.retain(|address| *address != member.record.address);
        }
        let get_address = |id| self.members.get(id).map(|member| member.record.address);
        // A removal is stored at once, but its member can stay adjacent, reachable and listed for seconds.
        let is_removed = |id| self.members.get(id).is_some_and(Member::is_removed);
        let neighbor_ids = cx.links.get_adjacencies().keys().copied().filter(|id| !is_removed(*id));
        let neighbors: Vec<_> = neighbor_ids.filter_map(get_address).take(MAX_STORED_ADDRESSES).collect();
        let member_count =
            self.members.iter().filter(|member| !member.is_removed() && !is_purged(member.index)).count();
        let is_alone = member_count == 1;
        if cx.state.get_phase() == Phase::Joining {
            return;
        }
        if self.peering.has_pending_members || (neighbors.is_empty() && !(is_alone && cx.state.is_fresh())) {
            return self.save_removals(cx.env);
        }
        // The lowest ranks of all regions in turn: they change rarely, and every restarted node looks for them.
        let by_rank = (0..MAX_STORED_ADDRESSES)
            .flat_map(|rank| self.graph.ranked_members.iter().filter_map(move |ids| ids.get(rank).copied()));
        // Dead members fill the remainder. One that has lost its disk cannot find this node while the seeds are down.
        let known_ids = by_rank.chain(self.peering.dead_members.iter().map(|(_, id)| *id));
        let others = known_ids.filter(|id| *id != cx.env.id).filter_map(get_address);
        let others = others.chain(self.peering.unmet_addresses.iter().copied()).take(MAX_STORED_ADDRESSES).collect();
        let purged = self.peering.purged_addresses.clone();
        let alive_count = self.graph.count_reachable().min(member_count);
        let to_stored =
            |member: &Member| StoredMember { record: member.record.clone(), removal: member.removal.clone() };
        let listed = self.members.iter().filter(|member| member.is_removed() || !is_purged(member.index));
        let unlisted = self.peering.unlisted_members.values().filter(|stored| stored.is_removed());
        let members = listed.map(to_stored).chain(unlisted.cloned()).collect();
        let purged_names = self.peering.purged_names.clone();
        let contacts =
            Contacts { neighbors, others, purged, alive_count, member_count, members, purged_names, is_copy: false };
        if contacts != self.peering.contacts {
            cx.env.timers.charge_run(Timer::Contacts, cx.env.now, CONTACTS_INTERVAL_PER_MEMBER * member_count as u32);
            self.peering.contacts = contacts.clone();
            cx.env.events.push_back(Event::SaveContacts(contacts));
        }
    }
}
