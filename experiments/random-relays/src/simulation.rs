//! The protocol and its event loop.
//!
//! Time is divided into slots, and each region has other random relays in each slot. An owner sends one shard of a
//! change to each relay of the slot in which it will arrive. When the slot ends, each relay sends its batch down a new
//! random tree. Three kinds of pull repair the rest: for missed slots, periodic ones within a region, and one for each
//! region and slot, which finds the changes that never entered the region.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use crate::changes::{ALL_SHARDS, ChangeStore, Propagation};
use crate::network::{Network, SEND_TIME, Traffic};
use crate::options::{Options, Scenario};
use crate::repair::{PullScope, SlotTracker};
use crate::{END_TIME, Micros, Random};

/// Size of a one-row transaction, and of the owner and version in it, which every shard repeats.
const CHANGE_BYTES: usize = 90;
const CHANGE_ID_BYTES: usize = 10;
/// Size of a request. The model assumes that it identifies exactly the changes that the requester lacks.
const DIGEST_BYTES: usize = 100;
/// Time after the end of a slot at which the first relay sends the merged batch of `--single-tree`.
const MERGE_DELAY: Micros = 1000;
/// A slot is missed this long after its end. The agent has the same margin: 70 ms of silence, less 36 ms.
const SLOT_TIMEOUT: Micros = 34_000;
const PERIODIC_PULL_INTERVAL: Micros = 200_000;
const NEARBY_REGION_COUNT: usize = 3;

struct Relay {
    node: usize,
    changes: Vec<usize>,
}

struct Batch {
    slot: usize,
    shard: usize,
    changes: Vec<usize>,
    /// The region's nodes in the breadth-first order of this batch's tree.
    tree: Vec<usize>,
}

struct Pull {
    requester: usize,
    /// The requester's overdue changes, and in the reply those of them that the peer holds.
    changes: Vec<usize>,
    /// The request covers the slots below this one.
    end_slot: usize,
    /// Whether the requester passes the reply on to its region's relays.
    is_for_region: bool,
}

enum Event {
    Commit { owner: usize, change: usize },
    SlotEnd { slot: usize },
    Flush { region: usize, slot: usize, shard: usize },
    SlotTimeout { slot: usize },
    Shards { region: usize, slot: usize, shard: usize, changes: Vec<usize> },
    Batch { batch: Rc<Batch>, position: usize },
    Request { peer: usize, pull: Pull },
    Reply(Pull),
}

struct Simulation<'a> {
    options: &'a Options,
    slot_length: Micros,
    now: Micros,
    random: Random,
    events: BTreeMap<Micros, Vec<Event>>,
    network: Network,
    store: ChangeStore,
    trackers: Vec<SlotTracker>,
    /// The relays by region and slot.
    relays: HashMap<(usize, usize), Vec<Relay>>,
    /// The slot to which the owner addressed a change, by region and change.
    due_slots: Vec<Vec<usize>>,
    regions_by_delay: Vec<Vec<usize>>,
}

/// Simulates one scenario under Poisson load from all running nodes.
pub(crate) fn run_scenario(options: &Options, scenario: Scenario) -> anyhow::Result<(Propagation, Traffic)> {
    let (data_shards, relays) = (options.data_shards, options.relays);
    anyhow::ensure!(data_shards <= relays, "--data-shards {data_shards} exceeds --relays {relays}");
    let (mut random, node_count) = (Random::seed_from_u64(options.seed), usize::from(options.nodes));
    let network = Network::new(node_count, scenario, &mut random)?;
    let owners = network.list_running_nodes();
    let change_count = END_TIME * Micros::from(options.rate) / 1_000_000;
    let mut commit_times: Vec<_> = (0..change_count).map(|_| random.random_range(0..END_TIME)).collect();
    commit_times.sort_unstable();
    let mut simulation = Simulation {
        options,
        slot_length: options.slot_ms * 1000,
        now: 0,
        random,
        events: BTreeMap::new(),
        store: ChangeStore::new(&commit_times, node_count, owners.len(), data_shards.into()),
        trackers: vec![SlotTracker::default(); node_count],
        relays: HashMap::new(),
        due_slots: vec![Vec::new(); network.regions.len()],
        regions_by_delay: (0..network.regions.len()).map(|region| network.sort_regions_by_delay(region)).collect(),
        network,
    };
    for (change, &time) in commit_times.iter().enumerate() {
        let owner = *owners.choose(&mut simulation.random).expect("some nodes run in every scenario");
        simulation.schedule_event(time, Event::Commit { owner, change });
    }
    simulation.schedule_event(simulation.slot_length, Event::SlotEnd { slot: 0 });
    while let Some((time, events)) = simulation.events.pop_first() {
        simulation.now = time;
        events.into_iter().for_each(|event| simulation.handle_event(event));
    }
    Ok((simulation.store.summarize_propagation(), simulation.network.summarize_traffic()))
}

impl Simulation<'_> {
    fn schedule_event(&mut self, time: Micros, event: Event) {
        if time < END_TIME {
            self.events.entry(time).or_default().push(event);
        }
    }

    fn send_message(&mut self, source: usize, destination: usize, byte_count: usize, event: Event) {
        if let Some(time) = self.network.transmit_message(self.now, [source, destination], byte_count, &mut self.random)
        {
            self.schedule_event(time, event);
        }
    }

    fn get_shard_bytes(&self) -> usize {
        CHANGE_ID_BYTES + (CHANGE_BYTES - CHANGE_ID_BYTES).div_ceil(self.options.data_shards.into())
    }

    /// Returns the relays of `region` in `slot`. All nodes would derive them from a hash of the two.
    fn get_relays(&mut self, region: usize, slot: usize) -> &mut Vec<Relay> {
        self.relays.entry((region, slot)).or_insert_with(|| {
            let mut nodes: Vec<_> = self.network.regions[region].clone().collect();
            nodes.shuffle(&mut self.random);
            // A node of a small region relays several coded shards, but only one plain copy.
            let limit = if self.options.data_shards == 1 { nodes.len() } else { usize::MAX };
            let nodes = nodes.into_iter().cycle().take(limit.min(self.options.relays.into()));
            nodes.map(|node| Relay { node, changes: Vec::new() }).collect()
        })
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Commit { owner, change } => {
                self.network.record_wake_up(self.now, owner);
                self.store.insert_shards(self.now, owner, &[change], ALL_SHARDS);
                for region in self.regions_by_delay[self.network.node_regions[owner]].clone().into_iter().rev() {
                    let slot = self.send_to_relays(owner, region, &[change]);
                    self.due_slots[region].push(slot);
                }
            }
            Event::SlotEnd { slot } => self.end_slot(slot),
            Event::Flush { region, slot, shard } => self.flush_batch(region, slot, shard),
            Event::SlotTimeout { slot } => self.start_pulls(slot),
            Event::Shards { region, slot, shard, changes } => {
                let relay = &mut self.get_relays(region, slot)[shard];
                relay.changes.extend(changes);
                let node = relay.node;
                self.network.record_wake_up(self.now, node);
            }
            Event::Batch { batch, position } => self.forward_batch(&batch, position),
            Event::Request { peer, mut pull } => {
                self.network.record_wake_up(self.now, peer);
                pull.changes.retain(|&change| self.store.is_decoded(peer, change));
                pull.end_slot = pull.end_slot.min(self.trackers[peer].get_first_incomplete_slot());
                self.send_message(peer, pull.requester, pull.changes.len() * CHANGE_BYTES, Event::Reply(pull));
            }
            Event::Reply(Pull { requester, mut changes, end_slot, is_for_region }) => {
                self.network.record_wake_up(self.now, requester);
                changes.retain(|&change| !self.store.is_decoded(requester, change));
                self.store.insert_shards(self.now, requester, &changes, ALL_SHARDS);
                self.trackers[requester].record_reply(end_slot);
                if is_for_region && !changes.is_empty() {
                    self.send_to_relays(requester, self.network.node_regions[requester], &changes);
                }
            }
        }
    }

    /// Sends a shard of `changes` to each relay of the slot in which the last shard will arrive. Returns that slot.
    fn send_to_relays(&mut self, source: usize, region: usize, changes: &[usize]) -> usize {
        let byte_count = changes.len() * self.get_shard_bytes();
        let packet_count = usize::from(self.options.relays) * byte_count.div_ceil(zroute_network::MAX_DATAGRAM_BYTES);
        let arrival_time = self.network.get_departure_time(self.now, source)
            + packet_count as Micros * SEND_TIME
            + self.network.get_delay(self.network.node_regions[source], region);
        let slot = (arrival_time / self.slot_length) as usize;
        for shard in 0..self.get_relays(region, slot).len() {
            let relay = self.get_relays(region, slot)[shard].node;
            self.send_message(
                source,
                relay,
                byte_count,
                Event::Shards { region, slot, shard, changes: changes.into() },
            );
        }
        slot
    }

    fn end_slot(&mut self, slot: usize) {
        for region in 0..self.network.regions.len() {
            for shard in 0..self.get_relays(region, slot).len() {
                let delay = if self.options.single_tree && shard == 0 { MERGE_DELAY } else { 0 };
                self.schedule_event(self.now + delay, Event::Flush { region, slot, shard });
            }
        }
        self.schedule_event(self.now + self.slot_length, Event::SlotEnd { slot: slot + 1 });
        if !self.options.no_repair {
            self.schedule_event(self.now + SLOT_TIMEOUT, Event::SlotTimeout { slot });
        }
    }

    fn flush_batch(&mut self, region: usize, slot: usize, shard: usize) {
        let relays = self.get_relays(region, slot);
        let (first_relay, relay) = (relays[0].node, relays[shard].node);
        let mut changes = std::mem::take(&mut relays[shard].changes);
        if !self.network.is_running[relay] {
            return;
        }
        changes.sort_unstable();
        changes.dedup();
        if self.options.single_tree && shard > 0 {
            self.network.record_wake_up(self.now, relay);
            let byte_count = changes.len() * CHANGE_BYTES;
            return self.send_message(
                relay,
                first_relay,
                byte_count,
                Event::Shards { region, slot, shard: 0, changes },
            );
        }
        let mut tree: Vec<_> = self.network.regions[region].clone().collect();
        tree.swap(0, relay - self.network.regions[region].start);
        tree[1..].shuffle(&mut self.random);
        self.forward_batch(&Rc::new(Batch { slot, shard, changes, tree }), 0);
    }

    /// Delivers `batch` to the node at `position` of its tree, which sends it to its children.
    fn forward_batch(&mut self, batch: &Rc<Batch>, position: usize) {
        let (node, fanout) = (batch.tree[position], usize::from(self.options.fanout));
        self.network.record_wake_up(self.now, node);
        self.store.insert_shards(self.now, node, &batch.changes, 1 << batch.shard);
        self.trackers[node].record_batch(batch.slot);
        let byte_count = batch.changes.len() * self.get_shard_bytes();
        for position in (position * fanout + 1..batch.tree.len()).take(fanout) {
            self.send_message(node, batch.tree[position], byte_count, Event::Batch { batch: batch.clone(), position });
        }
    }

    fn start_pulls(&mut self, slot: usize) {
        let period = (PERIODIC_PULL_INTERVAL / self.slot_length) as usize;
        for node in self.network.list_running_nodes() {
            let region = self.network.node_regions[node];
            let scope = self.trackers[node].poll_pull(self.now, slot, self.options.data_shards);
            if scope.is_some() || (node + slot).is_multiple_of(period) {
                self.send_request(node, region, slot, false);
            }
            let is_for_region = self.get_relays(region, slot)[0].node == node;
            if is_for_region || scope == Some(PullScope::OwnAndNearbyRegion) {
                let nearby_region = self.regions_by_delay[region][self.random.random_range(1..=NEARBY_REGION_COUNT)];
                self.send_request(node, nearby_region, slot, is_for_region);
            }
        }
    }

    /// Requests the changes that are overdue at the end of `slot` from a random node of `peer_region`.
    fn send_request(&mut self, requester: usize, peer_region: usize, slot: usize, is_for_region: bool) {
        let due_slots = &self.due_slots[self.network.node_regions[requester]];
        let changes = self.store.list_overdue_changes(requester, due_slots, slot);
        let peer = self.random.random_range(self.network.regions[peer_region].clone());
        let pull = Pull { requester, changes, end_slot: slot + 1, is_for_region };
        self.network.record_wake_up(self.now, requester);
        self.send_message(requester, peer, DIGEST_BYTES, Event::Request { peer, pull });
    }
}
