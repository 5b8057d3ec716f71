//! Idle links to nodes of nearby regions, which carry live items while a node's own region cannot.
//!
//! Replacing a failed uplink or hub takes seconds of silence, handshakes and link records. A node that has no supply
//! meanwhile subscribes over a standby link. It then receives all items there, and sends those of its own region, which
//! the other region adopts. It is also offered the bulk class.
//!
//! Standby links are in no link record, so they affect neither roles nor routes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;

use super::datagrams::REGION_TAIL_DELAY;
use super::fragments::Reassembly;
use super::lateness::{NeighborLateness, OwnLateness};
use super::messages::LinkBudgets;
use super::padding::PaddingState;
use super::parents::{REPLAY_MARGIN, SupplyGap};
use super::repair::LiveReceiver;
use super::sender::LiveSender;
use super::{LinkEvent, LinkSet};
use crate::data::label::NodeId;
use crate::environment::Environment;
use crate::limits::VERSION_LIMIT;
use crate::network::{ConnectionId, Network};
use crate::state::Priority;
use crate::timers::{NEVER, Time, Timer, millis};
use crate::wire::{Datagram, Padding, StandbyHello};

/// Links that a node dials. The second is used only if the first is late too.
const STANDBY_LINK_COUNT: usize = 2;
/// Links that a node holds while it replaces failed ones.
const MAX_DIALED_LINKS: usize = 2 * STANDBY_LINK_COUNT;
/// Links that a node accepts, and how many of them it supplies at once.
const MAX_INBOUND_LINKS: usize = 64;
const MAX_SUBSCRIBERS: usize = 8;
/// The dialer sends a hello at this interval while the link is idle, and the other end replies.
const IDLE_HELLO_INTERVAL: Duration = millis(2000);
/// A link closes after this much silence. It outlasts a pause of 4 s.
const SILENCE_TIMEOUT: Duration = millis(7000);
/// Interval of the hellos that renew a subscription, and the time after which one ends without them.
const RENEWAL_INTERVAL: Duration = millis(100);
const SUBSCRIPTION_TIMEOUT: Duration = millis(600);
/// A subscription outlasts its cause by this long, for the items that were in flight when the new supply began.
const SUBSCRIPTION_OVERLAP: Duration = millis(500);
/// A reply is late this long after the round-trip time.
const REPLY_MARGIN: Duration = millis(70);
/// A dial without a reply holds back the next one for this long.
const DIAL_WAIT: Duration = millis(300);
const FLUSH_INTERVAL: Duration = millis(5);
/// After a link has closed without a reply, the next dial waits. The delay doubles between these bounds.
const MIN_DIAL_BACKOFF: Duration = millis(100);
const MAX_DIAL_BACKOFF: Duration = millis(10_000);
/// After this many dials that replace failed providers, a node makes one per interval, since an overload fails them all.
const REPLACEMENT_BURST: u32 = 4;
const REPLACEMENT_INTERVAL: Duration = millis(10_000);

/// The dialer's state of a link.
#[derive(Debug)]
struct Provider {
    id: NodeId,
    hello_due_at: Time,
    /// When the oldest unanswered hello was sent.
    asked_at: Option<Time>,
    /// `None` until the first reply.
    rtt: Option<Duration>,
    /// Items from this time on are needed.
    replay_from: Option<Time>,
}

impl Provider {
    fn get_silence_time(&self, slack: Duration) -> Time {
        self.asked_at.map_or(NEVER, |asked_at| asked_at + self.rtt.unwrap_or_default() + REPLY_MARGIN + slack)
    }
}

#[derive(Debug)]
pub(super) struct StandbyLink {
    pub sender: LiveSender,
    pub receiver: LiveReceiver,
    pub reassembly: Reassembly,
    pub budgets: LinkBudgets,
    /// `None` if the other end has dialed.
    provider: Option<Provider>,
    /// Until when the other end has subscribed.
    subscribed_until: Time,
    needs_reply: bool,
    /// Only the hellos of a subscription and their replies take part, since an idle link carries nothing.
    padding: PaddingState,
    /// The other end's last hello has asked for a subscription.
    is_subscription_requested: bool,
    last_heard_at: Time,
    pub lateness: NeighborLateness,
}

impl StandbyLink {
    fn new(now: Time, provider: Option<Provider>) -> Self {
        Self {
            sender: LiveSender::new(),
            receiver: LiveReceiver::default(),
            reassembly: Reassembly::default(),
            budgets: LinkBudgets::default(),
            provider,
            subscribed_until: Time::ZERO,
            needs_reply: false,
            padding: PaddingState::default(),
            is_subscription_requested: false,
            last_heard_at: now,
            lateness: NeighborLateness::default(),
        }
    }

    /// Returns from when a provider is of no use to a subscriber.
    fn get_failure_time(&self, slack: Duration) -> Time {
        match &self.provider {
            _ if self.lateness.is_reported_late(slack) => Time::ZERO,
            Some(Provider { rtt: None, .. }) => self.last_heard_at + DIAL_WAIT + slack,
            Some(provider) if provider.replay_from.is_some() => provider.get_silence_time(slack),
            _ => NEVER,
        }
    }

    fn is_in_use(&self) -> bool {
        self.is_subscription_requested || self.is_subscribed_here()
    }

    fn is_subscribed_here(&self) -> bool {
        self.provider.as_ref().is_some_and(|provider| provider.replay_from.is_some())
    }
}

/// Items that must be sent again on a link whose subscription has just begun.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Replay {
    connection: ConnectionId,
    from: Time,
}

#[derive(Debug, Default)]
pub(crate) struct StandbyLinks {
    links: BTreeMap<ConnectionId, StandbyLink>,
    /// The node subscribes until this time.
    needed_until: Time,
    /// Some link carries items, in either direction.
    is_active: bool,
    /// The last delay of a dial. A provider's first reply resets it.
    dial_backoff: Duration,
    next_dial_at: Time,
    /// When the whole [`REPLACEMENT_BURST`] is available again.
    replacements_restored_at: Time,
}

impl StandbyLinks {
    pub(crate) fn count_links(&self) -> usize {
        self.links.len()
    }

    pub(super) fn get_link_mut(&mut self, connection: ConnectionId) -> Option<&mut StandbyLink> {
        self.links.get_mut(&connection)
    }

    /// Returns whether the node should dial another link: it has too few, or all have failed it while it needs one.
    fn needs_link(&self, now: Time, slack: Duration) -> bool {
        let providers = || self.links.values().filter(|link| link.provider.is_some());
        let has_failed = |link: &StandbyLink| now < self.needed_until && now >= link.get_failure_time(slack);
        let provider_count = providers().count();
        let may_replace = self.replacements_restored_at < now + REPLACEMENT_BURST * REPLACEMENT_INTERVAL;
        let max_count = if may_replace && providers().all(has_failed) { MAX_DIALED_LINKS } else { STANDBY_LINK_COUNT };
        provider_count < max_count && now >= self.next_dial_at
    }

    /// Returns whether this node has subscribed to a provider that is on time.
    pub(super) fn is_supplying(&self, now: Time, slack: Duration) -> bool {
        self.links.values().any(|link| link.is_subscribed_here() && now < link.get_failure_time(slack))
    }

    /// Returns when the next provider falls silent during a gap, so that the node turns to another.
    pub(super) fn get_next_failure_time(&self, now: Time, slack: Duration) -> Time {
        let failure_times =
            self.links.values().filter(|_| now < self.needed_until).map(|link| link.get_failure_time(slack));
        failure_times.filter(|time| *time > now).min().unwrap_or(NEVER)
    }

    pub(crate) fn contains(&self, connection: ConnectionId) -> bool {
        self.links.contains_key(&connection)
    }

    /// Returns whether `connection` is a link that this node has dialed, so that its items come from above.
    pub(crate) fn is_provider(&self, connection: ConnectionId) -> bool {
        self.links.get(&connection).is_some_and(|link| link.provider.is_some())
    }

    /// Returns the id of the provider on `connection` and its round-trip time, once it has replied.
    pub(crate) fn get_provider(&self, connection: ConnectionId) -> Option<(NodeId, Duration)> {
        let provider = self.links.get(&connection)?.provider.as_ref()?;
        Some((provider.id, provider.rtt?))
    }

    /// Returns whether the other end of `connection` has a subscription.
    pub(crate) fn is_subscriber(&self, now: Time, connection: ConnectionId) -> bool {
        self.links.get(&connection).is_some_and(|link| link.subscribed_until > now)
    }

    /// Returns whether any node can subscribe here.
    pub(crate) fn has_inbound_link(&self) -> bool {
        self.links.values().any(|link| link.provider.is_none())
    }

    pub(crate) fn iter_providers(&self) -> impl Iterator<Item = NodeId> {
        self.links.values().filter_map(|link| Some(link.provider.as_ref()?.id))
    }

    /// Iterates over the links on which this node has subscribed.
    pub(crate) fn iter_subscriptions(&self) -> impl Iterator<Item = ConnectionId> {
        self.links.iter().filter(|(_, link)| link.is_subscribed_here()).map(|(connection, _)| *connection)
    }

    /// Iterates over the links with a subscription whose other end is heard, and tells whether that end is the provider.
    pub(crate) fn iter_active(&self, now: Time) -> impl Iterator<Item = (ConnectionId, bool)> {
        let is_active = move |link: &StandbyLink| {
            link.subscribed_until > now
                || (link.is_subscribed_here() && now < link.last_heard_at + SUBSCRIPTION_TIMEOUT)
        };
        let links = self.links.iter().filter(move |(_, link)| is_active(link));
        links.map(|(connection, link)| (*connection, link.provider.is_some()))
    }

    fn dial(&mut self, now: Time, network: &mut dyn Network, id: NodeId, address: SocketAddr) {
        if self.iter_providers().count() >= STANDBY_LINK_COUNT {
            self.replacements_restored_at = self.replacements_restored_at.max(now) + REPLACEMENT_INTERVAL;
        }
        let provider = Provider { id, hello_due_at: NEVER, asked_at: Some(now), rtt: None, replay_from: None };
        self.links.insert(network.connect(address), StandbyLink::new(now, Some(provider)));
    }

    /// Returns whether `connection` is a standby link.
    pub(super) fn handle_connected(&mut self, now: Time, connection: ConnectionId) -> bool {
        let Some(provider) = self.links.get_mut(&connection).and_then(|link| link.provider.as_mut()) else {
            return false;
        };
        (provider.hello_due_at, provider.asked_at) = (now, None);
        true
    }

    pub(super) fn handle_closed(&mut self, now: Time, connection: ConnectionId) {
        if self.links.remove(&connection).and_then(|link| link.provider).is_some_and(|provider| provider.rtt.is_none())
        {
            self.dial_backoff = (2 * self.dial_backoff).clamp(MIN_DIAL_BACKOFF, MAX_DIAL_BACKOFF);
            self.next_dial_at = now + self.dial_backoff;
        }
    }

    /// Takes over an inbound connection whose peer has sent a standby hello. Returns false if there are too many.
    fn accept(&mut self, now: Time, connection: ConnectionId) -> bool {
        let has_capacity = self.links.len() < MAX_INBOUND_LINKS;
        if has_capacity {
            self.links.insert(connection, StandbyLink::new(now, None));
        }
        has_capacity
    }

    /// Returns the replay that a new subscriber needs.
    fn handle_hello(&mut self, now: Time, connection: ConnectionId, hello: &StandbyHello) -> Option<Replay> {
        let subscriber_count = self.links.values().filter(|link| link.subscribed_until > now).count();
        let link = self.links.get_mut(&connection)?;
        link.is_subscription_requested = hello.subscription_ms.is_some();
        if link.is_in_use() && !link.padding.admit_hello(now, hello.padding) {
            link.needs_reply |= link.provider.is_none();
            return None;
        }
        link.last_heard_at = now;
        link.lateness.observe_hello(now, hello.lateness);
        link.receiver.observe_end(now, hello.next_sequence.min(VERSION_LIMIT - 1));
        if let Some(provider) = &mut link.provider {
            let elapsed = now - provider.asked_at.take()?;
            if provider.rtt.is_none() {
                self.dial_backoff = Duration::ZERO;
            }
            // The hellos of a subscription overlap, so a reply may be to an earlier one.
            if provider.replay_from.is_none() {
                provider.rtt = Some(provider.rtt.map_or(elapsed, |rtt| rtt.min(elapsed)));
            }
            return None;
        }
        let is_new = link.subscribed_until <= now;
        let window = hello.subscription_ms.map(|window_ms| millis(window_ms.into()));
        // Without a reply, the subscriber turns to its other link.
        link.needs_reply = window.is_none() || !is_new || subscriber_count < MAX_SUBSCRIBERS;
        let window = window.filter(|_| link.needs_reply);
        link.subscribed_until = window.map_or(Time::ZERO, |_| now + SUBSCRIPTION_TIMEOUT);
        self.is_active |= window.is_some();
        window.filter(|_| is_new).map(|window| Replay { connection, from: now.saturating_sub(window) })
    }

    /// Subscribes during a `gap`: to one provider that is on time, and to the next if that falls silent. One that reports
    /// lateness is the last choice, and only for a total gap.
    ///
    /// Returns the links on which this region's recent items must be sent.
    fn update_subscriptions(&mut self, now: Time, slack: Duration, gap: Option<SupplyGap>) -> SmallVec<[Replay; 2]> {
        if gap.is_some() {
            self.needed_until = now + SUBSCRIPTION_OVERLAP;
        }
        let mut replays = SmallVec::new();
        let mut providers: SmallVec<[_; STANDBY_LINK_COUNT]> = (self.links.iter_mut())
            .filter_map(|(connection, link)| {
                Some((*connection, link.lateness.is_reported_late(slack), link.provider.as_mut()?))
            })
            .collect();
        providers.sort_by_key(|(_, is_late, provider)| (*is_late, provider.replay_from.is_none(), provider.rtt));
        let mut open_gap = gap;
        for (connection, is_late, provider) in providers.into_iter().filter(|(.., provider)| provider.rtt.is_some()) {
            if now >= self.needed_until || (is_late && !open_gap.is_some_and(|gap| gap.is_total)) {
                provider.hello_due_at = provider.replay_from.take().map_or(provider.hello_due_at, |_| now);
                continue;
            }
            if let Some(gap) = open_gap.filter(|_| provider.replay_from.is_none()) {
                // An item can reach the provider a one-way delay and a batch before this region, and the request takes as long.
                let from = gap.start.saturating_sub(2 * REPLAY_MARGIN + provider.rtt.unwrap_or_default());
                (provider.replay_from, provider.hello_due_at, self.is_active) = (Some(from), now, true);
                replays.push(Replay { connection, from });
            }
            open_gap = open_gap.filter(|_| now >= provider.get_silence_time(slack));
        }
        replays
    }

    /// Queues an item on the links that `is_target` selects.
    fn queue_item(
        &mut self,
        env: &mut Environment,
        is_target: impl Fn(ConnectionId, &StandbyLink) -> bool,
        priority: Priority,
        create_item: impl Fn() -> Bytes,
    ) {
        if !self.is_active {
            return;
        }
        let is_accepted = |link: &StandbyLink| link.lateness.accepts_item(priority);
        for (_, link) in self.links.iter_mut().filter(|(id, link)| is_target(**id, link) && is_accepted(link)) {
            link.sender.push_item(&create_item(), priority);
            env.timers.schedule_throttled(Timer::Standby, FLUSH_INTERVAL);
        }
    }

    /// Sends what is due, and closes silent links. Returns the time of the next call.
    ///
    /// Idle links need no timer of their own, since the node calls this with its other hellos.
    pub(super) fn advance(&mut self, now: Time, own_lateness: &OwnLateness, network: &mut dyn Network) -> Time {
        let (mut deadline, mut is_active, slack) = (NEVER, false, own_lateness.get_slack());
        let providers =
            self.links.iter().filter_map(|(connection, link)| Some((link.provider.as_ref()?, link, *connection)));
        let has_surplus = now >= self.needed_until && providers.clone().count() > STANDBY_LINK_COUNT;
        let surplus = providers
            .filter(|_| has_surplus)
            .min_by_key(|(provider, link, _)| provider.get_silence_time(slack).min(link.get_failure_time(slack)));
        let surplus = surplus.map(|(.., connection)| connection);
        self.links.retain(|&connection, link| {
            if now >= link.last_heard_at + SILENCE_TIMEOUT || surplus == Some(connection) {
                network.close(connection);
                return false;
            }
            let mut send = |datagram: &[u8]| network.send_datagram(connection, datagram);
            let rtt = link.provider.as_ref().and_then(|provider| provider.rtt).unwrap_or(REPLY_MARGIN);
            match link.lateness.defer_flush(now, slack, &link.sender) {
                Some(due_at) => deadline = deadline.min(due_at),
                None => link.sender.flush(now, REGION_TAIL_DELAY, false, &mut send),
            }
            link.sender.run_timers(now, rtt, &mut send);
            link.receiver.run_timers(now, rtt, &mut send);
            // A standby link carries no fetches, so what it sheds is left to anti-entropy.
            if link.sender.poll_shed_announcement(now) {
                link.sender.take_shed_owners();
            }
            let mut hello = StandbyHello {
                next_sequence: link.sender.get_transmitted_end(),
                subscription_ms: None,
                lateness: own_lateness.create_report(),
                padding: Padding::default(),
            };
            if let Some(provider) = link.provider.as_mut().filter(|provider| provider.hello_due_at <= now) {
                hello.subscription_ms = provider.replay_from.map(|from| (now - from).as_millis().min(10_000) as u32);
                let is_urgent = provider.replay_from.is_some() || provider.asked_at.is_some();
                provider.hello_due_at = now + if is_urgent { RENEWAL_INTERVAL } else { IDLE_HELLO_INTERVAL };
                provider.asked_at.get_or_insert(now);
                link.needs_reply = true;
            }
            if std::mem::take(&mut link.needs_reply) {
                if link.is_in_use() {
                    hello.padding = link.padding.create_flags(now);
                }
                send(&Datagram::StandbyHello(hello).encode());
            }
            if let Some(provider) = link.provider.as_ref().filter(|provider| provider.replay_from.is_some()) {
                deadline = deadline.min(provider.hello_due_at);
            }
            is_active |= link.is_subscribed_here() || link.subscribed_until > now;
            deadline = deadline.min(link.sender.get_deadline()).min(link.receiver.get_deadline());
            true
        });
        self.is_active = is_active;
        deadline
    }
}

impl LinkSet {
    pub(crate) fn get_standby(&self) -> &StandbyLinks {
        &self.standby
    }

    /// Returns whether a full-size datagram has arrived on an ordinary or a standby link.
    pub(crate) fn has_received_padding(&self, connection: ConnectionId) -> bool {
        let padding = self.links.get(&connection).map(|link| &link.padding);
        padding
            .or_else(|| Some(&self.standby.links.get(&connection)?.padding))
            .is_some_and(PaddingState::has_received_padding)
    }

    pub(crate) fn dial_standby(&mut self, now: Time, network: &mut dyn Network, id: NodeId, address: SocketAddr) {
        self.standby.dial(now, network, id, address);
    }

    pub(crate) fn needs_standby_link(&self, now: Time) -> bool {
        self.standby.needs_link(now, self.lateness.get_slack())
    }

    /// Subscribes during a `gap`, and otherwise lets subscriptions end.
    pub(crate) fn update_standby_subscriptions(&mut self, env: &mut Environment, gap: Option<SupplyGap>) {
        for Replay { connection, from } in self.standby.update_subscriptions(env.now, self.lateness.get_slack(), gap) {
            env.counters.standby_subscriptions += 1;
            self.link_events.push_back(LinkEvent::SubscriptionSent { connection, replay_window: env.now - from });
        }
        env.timers.schedule(Timer::Standby, env.now);
    }

    pub(crate) fn handle_standby_hello(
        &mut self,
        env: &mut Environment,
        connection: ConnectionId,
        hello: &StandbyHello,
    ) {
        if self.links.get(&connection).is_some_and(|link| link.peer.is_none()) {
            self.links.remove(&connection);
            self.link_events.push_back(LinkEvent::Closed(connection));
            if !self.standby.accept(env.now, connection) {
                return self.closing.push(connection);
            }
        }
        if env.now < self.standby.needed_until && self.standby.get_provider(connection).is_none() {
            // A replacement takes the subscription with its first reply.
            env.timers.schedule(Timer::Links, env.now);
        }
        if let Some(Replay { connection, from }) = self.standby.handle_hello(env.now, connection, hello) {
            self.link_events.push_back(LinkEvent::Subscribed { connection, replay_window: env.now - from });
        }
        env.timers.schedule(Timer::Standby, env.now);
    }

    /// Queues a live item for the nodes that have subscribed over a standby link.
    pub(crate) fn queue_for_subscribers(
        &mut self,
        env: &mut Environment,
        source: Option<ConnectionId>,
        item: &Bytes,
        priority: Priority,
    ) {
        let now = env.now;
        let is_subscriber = |connection, link: &StandbyLink| link.subscribed_until > now && Some(connection) != source;
        self.standby.queue_item(env, is_subscriber, priority, || item.clone());
    }

    /// Queues an item on the standby links on which this node has subscribed.
    pub(crate) fn queue_for_providers(
        &mut self,
        env: &mut Environment,
        priority: Priority,
        create_item: impl Fn() -> Bytes,
    ) {
        self.standby.queue_item(env, |_, link| link.is_subscribed_here(), priority, create_item);
    }
}

#[cfg(test)]
#[path = "standby_tests.rs"]
mod tests;
