//! The live class on each link: queued items, their batches, and the detection of loss.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::LinkSet;
use super::batches::{BatchIndexes, BatchedTransaction, OpenBatch, SealedBatch};
use super::connection::{Direction, Link};
use super::fragments::{FRAGMENT_KIND, Reassembly};
use super::repair::LiveReceiver;
use super::sender::LiveSender;
use super::standby::StandbyLink;
use crate::config::Tuning;
use crate::data::label::NodeId;
use crate::environment::Environment;
use crate::limits::VERSION_LIMIT;
use crate::network::{ConnectionId, Network};
use crate::range_set::RangeSet;
use crate::state::Priority;
use crate::timers::{Time, Timer, millis};
use crate::wire::Congestion;

/// Silence after which a tail follows data within a region.
pub(super) const REGION_TAIL_DELAY: Duration = millis(36);
/// The same across regions, where the pair's second link covers most loss.
const CROSS_TAIL_DELAY: Duration = millis(100);
/// Weight of one datagram in the average of cross-region loss.
const LOSS_SAMPLE_WEIGHT: f32 = 1.0 / 512.0;
/// Redundancy starts above the first share of lost datagrams and ends below the second. With two copies, a datagram
/// counts as lost only if both are, so the second is about the square of a loss rate.
const LOSSY_THRESHOLDS: (f32, f32) = (0.025, 0.000_05);

pub(crate) fn get_flush_timer(direction: Direction) -> Timer {
    match direction {
        Direction::Up => Timer::FlushUp,
        Direction::Down => Timer::FlushDown,
        Direction::Across => Timer::FlushAcross,
    }
}

/// Returns `links` in the order in which they send at `now`, from a pseudorandom offset.
///
/// A full queue drops the end of each burst. In a fixed order only the last links would see loss, and they would slow
/// even their stops while the others kept sending ordinary transactions at the full rate.
pub(super) fn rotate_links<T>(now: Time, links: impl Iterator<Item = T>) -> SmallVec<[T; 16]> {
    let mut links = SmallVec::from_iter(links);
    let offset = xxh3_64(&now.as_nanos().to_le_bytes()) % links.len().max(1) as u64;
    links.rotate_left(offset as usize);
    links
}

/// The result of [`LinkSet::select_targets`]. It is valid until the next flush.
#[derive(Debug)]
pub(crate) struct Targets {
    batches: BatchIndexes,
    /// These get larger batches than the others.
    late_links: SmallVec<[(ConnectionId, Direction); 2]>,
}

/// The numbered datagrams of an ordinary or a standby link, and the timer that repairs them.
struct Stream<'a> {
    sender: &'a mut LiveSender,
    receiver: &'a mut LiveReceiver,
    reassembly: &'a mut Reassembly,
    timer: Timer,
}

impl Link {
    /// Sets the delay of this link to another region.
    ///
    /// A packet's headers are larger than a change. So the batches toward a near region wait for the time by which they
    /// would precede those on the longest link, whose RTT is `max_rtt`, less what the receiving hub uses of that.
    fn update_flush_delay(&mut self, tuning: &Tuning, max_rtt: Duration) {
        let lead_time = max_rtt.saturating_sub(self.rtt.get()) / 2;
        let receiver_time = tuning.get_max_tree_interval() - tuning.get_min_tree_interval(0.0);
        self.flush_delay = lead_time.saturating_sub(receiver_time).min(tuning.get_max_tree_interval());
    }

    /// Datagrams that were sent after `batch` was opened, such as notices, do not postpone it.
    fn get_flush_time(&self, batch: &OpenBatch) -> Time {
        let sent_at = self.sender.get_last_send_time();
        sent_at.map_or(Time::ZERO, |sent_at| sent_at.min(batch.get_open_time()) + self.flush_delay)
    }
}

impl LinkSet {
    fn get_stream(&mut self, connection: ConnectionId) -> Option<Stream<'_>> {
        if let Some(Link { sender, receiver, reassembly, .. }) = self.links.get_mut(&connection) {
            return Some(Stream { sender, receiver, reassembly, timer: Timer::Links });
        }
        let StandbyLink { sender, receiver, reassembly, .. } = self.standby.get_link_mut(connection)?;
        Some(Stream { sender, receiver, reassembly, timer: Timer::Standby })
    }

    /// Records the arrival of a `Data` datagram. Returns whether it is new.
    pub(crate) fn accept_data(
        &mut self,
        env: &mut Environment,
        connection: ConnectionId,
        sequence: u64,
        sent_at_ms: u32,
        byte_count: usize,
    ) -> bool {
        self.observe_data_end(env, connection, sequence);
        let input_rate = self.input_rate.observe_datagram(env.now, byte_count);
        if let Some(stream) = self.get_stream(connection)
            && stream.receiver.measure_datagram(env.now, sent_at_ms, byte_count, input_rate)
        {
            env.timers.schedule(stream.timer, env.now);
        }
        let Some(link) = self.links.get_mut(&connection) else {
            return self.standby.get_link_mut(connection).is_some_and(|link| link.receiver.accept(sequence));
        };
        link.last_heard_at = env.now;
        link.lateness.observe_data(env.now);
        env.timers.schedule(Timer::Links, link.get_probe_time(self.lateness.get_slack()));
        let is_new = link.receiver.accept(sequence);
        if is_new && link.get_direction() == Some(Direction::Across) {
            self.record_loss_sample(0.0);
        }
        is_new
    }

    /// Returns whether to process a new `Data` datagram. If this node is overloaded, an old one is left to sync.
    pub(crate) fn admit_data(
        &mut self,
        env: &Environment,
        connection: ConnectionId,
        sent_at_ms: u32,
        is_urgent: bool,
    ) -> bool {
        let queue_delay =
            self.get_stream(connection).map(|stream| stream.receiver.get_queue_delay(env.now, sent_at_ms));
        let is_admitted = self.backlog.admit_data(env.now, queue_delay.unwrap_or_default(), is_urgent);
        if !is_admitted && let Some(stream) = self.get_stream(connection) {
            stream.receiver.has_lost_data = true;
        }
        is_admitted
    }

    /// Returns `item` if it is whole, and if it is a fragment, the item that it completes.
    pub(crate) fn reassemble_item(
        &mut self,
        env: &mut Environment,
        connection: ConnectionId,
        item: Bytes,
    ) -> Option<Bytes> {
        if item.first() != Some(&FRAGMENT_KIND) {
            return Some(item);
        }
        let result = self.get_stream(connection)?.reassembly.add_fragment(&item);
        result.map_err(|error| self.reject_from_link(env, connection, error, &item)).ok()?
    }

    pub(crate) fn handle_tail(&mut self, env: &mut Environment, connection: ConnectionId, next_sequence: u64) {
        self.observe_data_end(env, connection, next_sequence);
        if let Some(link) = self.links.get_mut(&connection) {
            link.last_heard_at = env.now;
            link.lateness.observe_tail(env.now);
        }
    }

    pub(crate) fn handle_nack(&mut self, env: &mut Environment, connection: ConnectionId, sequences: &RangeSet<u64>) {
        if let Some(stream) = self.get_stream(connection) {
            stream.sender.handle_nack(sequences);
            env.timers.schedule(stream.timer, env.now);
        }
    }

    pub(crate) fn handle_verbatim_nack(
        &mut self,
        env: &mut Environment,
        connection: ConnectionId,
        sequences: &RangeSet<u64>,
    ) {
        let direction = self.links.get(&connection).and_then(Link::get_direction);
        if let Some(stream) = self.get_stream(connection) {
            stream.sender.queue_verbatim_transactions(sequences);
            env.timers.schedule(direction.map_or(stream.timer, get_flush_timer), env.now);
        }
        self.handle_nack(env, connection, sequences);
    }

    /// Treats an accepted `Data` datagram as lost, and asks for its transactions as their owners have encoded them.
    pub(crate) fn request_verbatim_data(&mut self, env: &mut Environment, connection: ConnectionId, sequence: u64) {
        if let Some(stream) = self.get_stream(connection) {
            stream.receiver.request_verbatim(env.now, sequence);
            env.timers.schedule(stream.timer, env.now);
            env.counters.verbatim_requests += 1;
        }
    }

    /// Tells the neighbors whether their compact items must have whole rows.
    pub(crate) fn set_whole_rows(&mut self, env: &mut Environment, needs_whole_rows: bool) {
        if !std::mem::replace(&mut self.needs_whole_rows, needs_whole_rows) && needs_whole_rows {
            self.links.values_mut().for_each(|link| _ = link.request_hello(Duration::ZERO));
            env.timers.schedule(Timer::Links, env.now);
        }
    }

    pub(crate) fn handle_congestion(&mut self, env: &mut Environment, connection: ConnectionId, report: Congestion) {
        if let Some(stream) = self.get_stream(connection) {
            stream.sender.handle_congestion(env.now, report);
            env.counters.congestion_reports += 1;
        }
    }

    /// Starts a stream at the median rate of the severely congested links, if there are several.
    ///
    /// Their bottleneck is then probably this node's own. Congestion causes failovers, and a new stream at the full rate
    /// would cause the next one before its own reports became severe.
    pub(super) fn inherit_rate_limit(&mut self, now: Time, connection: ConnectionId) {
        let links = self.links.values().filter(|link| link.is_working);
        let mut limits = Vec::from_iter(links.filter_map(|link| link.sender.get_stop_rate_limit(now)));
        limits.sort_unstable();
        if limits.len() > 1
            && let Some(stream) = self.get_stream(connection)
        {
            stream.sender.limit_rate(now, limits[limits.len() / 2]);
        }
    }

    pub(crate) fn take_shed_owners(&mut self, connection: ConnectionId) -> BTreeSet<NodeId> {
        self.links.get_mut(&connection).map(|link| link.sender.take_shed_owners()).unwrap_or_default()
    }

    /// Records that the neighbor has sent every datagram below `end`.
    pub(super) fn observe_data_end(&mut self, env: &mut Environment, connection: ConnectionId, end: u64) {
        let Some(stream) = self.get_stream(connection) else { return };
        let missing_count = stream.receiver.observe_end(env.now, end.min(VERSION_LIMIT - 1));
        if missing_count > 0 {
            env.timers.schedule(stream.timer, env.now);
            // A long gap is an outage, which a second copy would not have survived, so a gap is one sample. A copy
            // would add to the loss of a full queue.
            let is_sample =
                |link: &Link| link.get_direction() == Some(Direction::Across) && !link.receiver.is_congested();
            if self.links.get(&connection).is_some_and(is_sample) {
                self.record_loss_sample(1.0);
            }
        }
    }

    fn record_loss_sample(&mut self, sample: f32) {
        self.cross_region_loss += (sample - self.cross_region_loss) * LOSS_SAMPLE_WEIGHT;
        let threshold = if self.is_lossy { LOSSY_THRESHOLDS.1 } else { LOSSY_THRESHOLDS.0 };
        self.is_lossy = self.cross_region_loss > threshold;
    }

    /// A sole link has no second link to hide its losses, so it carries the second copy itself.
    pub(super) fn needs_redundancy(&self, is_sole_link: bool) -> bool {
        is_sole_link || self.is_lossy
    }

    /// Adds `item` to the queue of each link that `is_target` selects.
    ///
    /// `on_queued` gets the direction of each, and whether it must be flushed at once.
    pub(crate) fn queue_item(
        &mut self,
        item: &Bytes,
        priority: Priority,
        mut is_target: impl FnMut(ConnectionId, &Link) -> bool,
        mut on_queued: impl FnMut(Direction, bool),
    ) {
        for (&connection, link) in &mut self.links {
            if let Some(direction) = link.get_direction()
                && is_target(connection, link)
                && link.lateness.accepts_item(priority)
            {
                link.sender.push_item(item, priority);
                on_queued(direction, link.sender.is_queue_full());
            }
        }
    }

    /// Returns where the transactions from `source` wait for the links that `is_target` selects.
    ///
    /// If it selects `source`, that link gets them back in a batch with those of other sources.
    pub(crate) fn select_targets(
        &mut self,
        now: Time,
        source: Option<ConnectionId>,
        mut is_target: impl FnMut(ConnectionId, &Link) -> bool,
    ) -> Targets {
        let (slack, mut late_links) = (self.lateness.get_peak(), SmallVec::new());
        for (&connection, link) in &self.links {
            let Some(direction) = link.get_direction().filter(|_| is_target(connection, link)) else { continue };
            if !link.lateness.is_reported_late(slack) {
                self.batches.add_target(connection, direction, link.flush_delay);
            } else if source != Some(connection) && !link.lateness.is_overrun() {
                late_links.push((connection, direction));
            }
        }
        Targets { batches: self.batches.select_batches(now, source), late_links }
    }

    /// Like [`Self::queue_item`] for a valid transaction, which joins the batches that its targets share.
    pub(crate) fn batch_transaction(
        &mut self,
        transaction: BatchedTransaction<'_>,
        targets: &Targets,
        mut on_queued: impl FnMut(Direction, bool),
    ) {
        for &(connection, direction) in &targets.late_links {
            self.links.entry(connection).and_modify(|link| link.sender.push_transaction(transaction));
            on_queued(direction, false);
        }
        for &index in &targets.batches {
            let (direction, is_full) = self.batches.push_transaction(index, transaction);
            on_queued(direction, is_full);
        }
    }

    /// Sends `items` on one link with the next flush.
    pub(crate) fn replay_items(
        &mut self,
        env: &mut Environment,
        connection: ConnectionId,
        items: impl Iterator<Item = (Bytes, Priority)>,
    ) {
        // A replay is much work in one step, and this node's recent items are incomplete.
        if self.is_overrun() {
            return;
        }
        self.inherit_rate_limit(env.now, connection);
        if let Some(link) = self.standby.get_link_mut(connection) {
            let items = items.filter(|(_, priority)| link.lateness.accepts_item(*priority));
            items.for_each(|(item, priority)| link.sender.push_item(&item, priority));
            return env.timers.schedule(Timer::Standby, env.now);
        }
        let Some(link) = self.links.get_mut(&connection) else { return };
        let Some(direction) = link.get_direction() else { return };
        for (item, priority) in items.filter(|(_, priority)| link.lateness.accepts_item(*priority)) {
            link.sender.push_item(&item, priority);
            env.timers.schedule(get_flush_timer(direction), env.now);
        }
    }

    /// Removes the batches in `direction`, except the small ones that wait for their links' delay.
    fn seal_due_batches(&mut self, env: &mut Environment, direction: Direction) -> Vec<SealedBatch> {
        if direction != Direction::Across {
            return self.batches.seal_batches(env.now, direction, |_| true);
        }
        let is_across = |link: &Link| link.get_direction() == Some(Direction::Across);
        let rtts = self.links.values().filter(|link| link.is_working && is_across(link)).map(|link| link.rtt.get());
        let (max_rtt, tuning) = (rtts.max().unwrap_or_default(), &env.config.tuning);
        self.links
            .values_mut()
            .filter(|link| is_across(link))
            .for_each(|link| link.update_flush_delay(tuning, max_rtt));
        self.batches.seal_batches(env.now, direction, |batch| {
            let links = batch.get_targets().iter().map(|connection| self.links.get(connection));
            let due_at = links.map(|link| link.map_or(env.now, |link| link.get_flush_time(batch))).min();
            // The links share one timer, so a batch leaves up to half of its interval early.
            let interval = Duration::from_micros(tuning.cross_flush_us.into());
            let is_due = !batch.is_small() || due_at.is_none_or(|due_at| due_at <= env.now + interval / 2);
            if let Some(due_at) = due_at.filter(|_| !is_due) {
                env.timers.schedule(Timer::FlushAcross, due_at);
            }
            is_due
        })
    }

    /// Sends the batches that are due, and any other queued datagrams.
    pub(crate) fn flush_live_items(&mut self, env: &mut Environment, network: &mut dyn Network) {
        for direction in [Direction::Across, Direction::Up, Direction::Down] {
            if !env.timers.take_due(get_flush_timer(direction), env.now) {
                continue;
            }
            let tail_delay = if direction == Direction::Across { CROSS_TAIL_DELAY } else { REGION_TAIL_DELAY };
            let batches = self.seal_due_batches(env, direction);
            let links = self.links.iter_mut().filter(|(_, link)| link.get_direction() == Some(direction));
            for (&connection, link) in rotate_links(env.now, links) {
                if !batches.iter().any(|batch| batch.has_target(connection))
                    && let Some(due_at) = link.lateness.defer_flush(env.now, self.lateness.get_peak(), &link.sender)
                {
                    env.timers.schedule(get_flush_timer(direction), due_at);
                    continue;
                }
                let mut send = |datagram: &[u8]| network.send_datagram(connection, datagram);
                // Repair goes first, since the burst that follows may fill the neighbor's socket buffer again.
                link.receiver.run_timers(env.now, link.rtt.get(), &mut send);
                env.counters.retransmitted_datagrams += link.sender.send_retransmissions(env.now, &mut send) as u64;
                for batch in batches.iter().filter(|batch| batch.has_target(connection)) {
                    link.sender.push_batch(env.now, batch);
                }
                if direction == Direction::Up {
                    link.lateness.observe_output(env.now);
                    env.timers.schedule(Timer::Links, link.get_probe_time(self.lateness.get_slack()));
                }
                link.sender.flush(env.now, tail_delay, link.peer.is_some_and(|peer| peer.needs_redundancy), send);
                env.timers.schedule(Timer::Links, link.sender.get_deadline());
            }
        }
        if env.timers.take_due(Timer::Standby, env.now) {
            env.timers.schedule(Timer::Standby, self.standby.advance(env.now, &self.lateness, network));
            env.timers.schedule(Timer::Links, self.standby.get_next_failure_time(env.now, self.lateness.get_slack()));
        }
        network.flush();
    }
}
