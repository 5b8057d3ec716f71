//! The links that connect hosts to the network. Unlike a region's cap, they carry local traffic too, and drop packets.

use std::time::Duration;

use super::conditions::Shaper;
use super::get_transmission_time;
use crate::{HostIndex, Time};

/// A packet that would wait for datagrams longer than this in either direction's queue is dropped.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

pub(crate) struct AccessLinks {
    bits_per_second: u64,
    /// This many consecutive hosts share a link, as the agents of one test machine do. Traffic among them is free.
    hosts_per_link: usize,
    egress_shapers: Vec<Shaper>,
    ingress_shapers: Vec<Shaper>,
    pub(crate) dropped_packet_count: u64,
}

impl AccessLinks {
    pub(crate) fn new(host_count: usize, hosts_per_link: usize, bits_per_second: u64) -> Self {
        let shapers = vec![Shaper::default(); host_count.div_ceil(hosts_per_link)];
        let (egress_shapers, ingress_shapers) = (shapers.clone(), shapers);
        Self { bits_per_second, hosts_per_link, egress_shapers, ingress_shapers, dropped_packet_count: 0 }
    }

    fn find_shapers(&mut self, source: HostIndex, destination: HostIndex) -> Option<[&mut Shaper; 2]> {
        let (egress, ingress) = (source / self.hosts_per_link, destination / self.hosts_per_link);
        (egress != ingress).then(|| [&mut self.egress_shapers[egress], &mut self.ingress_shapers[ingress]])
    }

    /// Returns whether both queues accept a packet.
    pub(super) fn admit_packet(&mut self, now: Time, source: HostIndex, destination: HostIndex) -> bool {
        let Some(shapers) = self.find_shapers(source, destination) else { return true };
        let is_full = shapers.iter().any(|shaper| shaper.get_datagram_backlog(now) > MAX_QUEUE_DELAY);
        self.dropped_packet_count += u64::from(is_full);
        !is_full
    }

    /// Returns when `byte_count` bytes have passed both links, by the queueing rule `reserve`.
    pub(super) fn reserve_bandwidth(
        &mut self,
        now: Time,
        source: HostIndex,
        destination: HostIndex,
        byte_count: usize,
        reserve: fn(&mut Shaper, Time, Duration) -> Time,
    ) -> Time {
        let duration = get_transmission_time(byte_count, self.bits_per_second);
        let shapers = self.find_shapers(source, destination).into_iter().flatten();
        shapers.map(|shaper| reserve(shaper, now, duration)).fold(now, Time::max)
    }
}
