//! A wide-area network for unmodified programs: one thread for each region delays the IP packets that leave it.
//!
//! `zroute-emulator` is part of the agent's own sockets, so it cannot carry another system's traffic.

mod namespace;

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use zroute_topology::Topology;

use self::namespace::Namespace;
pub(crate) use self::namespace::build_address;
use crate::sys;

const READ_BATCH_SIZE: usize = 64;
const LATE_THRESHOLD: Duration = Duration::from_millis(10);

/// The counters of the packets that leave one region. Each region's thread has its own cache line.
#[derive(Default)]
#[repr(align(64))]
struct EgressCounters {
    byte_count: AtomicU64,
    packet_count: AtomicU64,
    late_count: AtomicU64,
    write_error_count: AtomicU64,
}

/// The traffic between all regions since the start. It includes IP headers and lost packets.
pub(crate) struct Traffic {
    pub(crate) byte_count: u64,
    pub(crate) packet_count: u64,
    /// Packets that the emulator delivered more than [`LATE_THRESHOLD`] after their deadline.
    pub(crate) late_count: u64,
    /// Packets that the emulator dropped unintentionally.
    pub(crate) overrun_count: u64,
}

pub(crate) struct Network {
    pub(crate) topology: Topology,
    /// Indexed by region.
    pub(crate) namespaces: Vec<Namespace>,
    counters: Vec<EgressCounters>,
    /// The bits of an `f64` probability.
    loss: AtomicU64,
}

/// Returns the index of the region that `packet` is addressed to, or `None` unless it is IPv4 for a region.
fn find_destination(packet: &[u8], region_count: usize) -> Option<usize> {
    let &[10, second_octet, _, _] = packet.get(16..20).filter(|_| packet[0] >> 4 == 4)? else { return None };
    usize::from(second_octet).checked_sub(1).filter(|&index| index < region_count)
}

impl Network {
    /// Creates the namespaces, and forwards packets until the process exits.
    pub(crate) fn start(topology: Topology) -> Result<Arc<Self>> {
        let regions = 0..topology.get_regions().len();
        let namespaces = regions.clone().map(Namespace::create).collect::<Result<_>>()?;
        let counters = regions.clone().map(|_| EgressCounters::default()).collect();
        let network = Arc::new(Self { topology, namespaces, counters, loss: AtomicU64::new(0) });
        for source_index in regions {
            let network = network.clone();
            thread::spawn(move || network.forward_packets(source_index));
        }
        Ok(network)
    }

    /// Drops `percent` of the packets between regions, independently in each direction.
    pub(crate) fn set_loss(&self, percent: f64) {
        self.loss.store((percent / 100.0).to_bits(), Relaxed);
    }

    pub(crate) fn read_traffic(&self) -> Result<Traffic> {
        let sum_counters = |get_counter: fn(&EgressCounters) -> &AtomicU64| -> u64 {
            self.counters.iter().map(|counters| get_counter(counters).load(Relaxed)).sum()
        };
        Ok(Traffic {
            byte_count: sum_counters(|counters| &counters.byte_count),
            packet_count: sum_counters(|counters| &counters.packet_count),
            late_count: sum_counters(|counters| &counters.late_count),
            overrun_count: sum_counters(|counters| &counters.write_error_count)
                + self.namespaces.iter().map(Namespace::read_overrun_count).sum::<Result<u64>>()?,
        })
    }

    fn forward_packets(&self, source_index: usize) {
        if let (Err(error), 0) = (sys::set_realtime_priority(), source_index) {
            eprintln!("the emulator cannot use SCHED_FIFO ({error}), so check late_packet_count");
        }
        let (mut tun, counters) = (&self.namespaces[source_index].tun, &self.counters[source_index]);
        // The key is the deadline and a sequence number, so a link never reorders packets.
        let mut queue = BTreeMap::new();
        let mut random = fastrand::Rng::with_seed(source_index as u64);
        let mut buffer = [0; 2048];
        loop {
            for _ in 0..READ_BATCH_SIZE {
                let Ok(length) = tun.read(&mut buffer) else { break };
                let packet = &buffer[..length];
                let Some(destination_index) = find_destination(packet, self.namespaces.len()) else { continue };
                counters.byte_count.fetch_add(length as u64, Relaxed);
                let sequence_number = counters.packet_count.fetch_add(1, Relaxed);
                if random.f64() >= f64::from_bits(self.loss.load(Relaxed)) {
                    let deadline = Instant::now() + self.topology.get_one_way_delay(source_index, destination_index);
                    queue.insert((deadline, sequence_number), (destination_index, packet.to_vec()));
                }
            }
            let now = Instant::now();
            while let Some(entry) = queue.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((deadline, _), (destination_index, packet)) = entry.remove_entry();
                counters.late_count.fetch_add((deadline.elapsed() > LATE_THRESHOLD).into(), Relaxed);
                let result = (&self.namespaces[destination_index].tun).write(&packet);
                counters.write_error_count.fetch_add(result.is_err().into(), Relaxed);
            }
            let next_deadline = queue.first_key_value().map(|((deadline, _), _)| *deadline);
            let timeout = next_deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            let timeout = timeout.map(|timeout| Timespec::try_from(timeout).expect("a delay fits a timespec"));
            // After an interrupted wait, the loop computes the timeout again.
            _ = poll(&mut [PollFd::new(tun, PollFlags::IN)], timeout.as_ref());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_ipv4_packets_for_a_region_have_a_destination() {
        let build_packet = |first_byte, address: [u8; 4]| [&[first_byte; 16][..], &address].concat();
        assert_eq!(find_destination(&build_packet(0x45, build_address(2, 300).octets()), 3), Some(2));
        assert_eq!(find_destination(&build_packet(0x45, build_address(3, 300).octets()), 3), None);
        assert_eq!(find_destination(&build_packet(0x45, [10, 0, 0, 1]), 3), None);
        assert_eq!(find_destination(&build_packet(0x45, [192, 1, 0, 1]), 3), None);
        assert_eq!(find_destination(&build_packet(0x60, [10, 1, 0, 1]), 3), None);
        assert_eq!(find_destination(&[], 3), None);
    }
}
