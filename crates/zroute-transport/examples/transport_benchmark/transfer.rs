use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use zroute_network::{Channel, Network};
use zroute_transport::TransportEvent;

use crate::network::{Node, Prober, Topology, format_percentiles, measure_extra_delay};

/// Peers keep receiving for this long after the transfer, so that no probe is in flight at the end.
const DRAIN_TIME: Duration = Duration::from_millis(400);

#[derive(Clone, Copy, clap::ValueEnum)]
enum ChannelName {
    Bulk,
    Sync,
}

#[derive(clap::Args)]
pub(crate) struct Options {
    channel: ChannelName,
    /// Size of the message on each connection.
    #[arg(long, default_value_t = 2_500_000)]
    bytes: usize,
    #[arg(long, default_value_t = 1)]
    senders: usize,
    #[arg(long, default_value_t = 1)]
    peers: usize,
    #[arg(long, default_value_t = 280.0)]
    rtt_ms: f64,
    /// Replaces --peers and --rtt-ms with the 34 RTTs from this region of data/rtt_ms.csv.
    #[arg(long)]
    region: Option<String>,
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Egress cap of the senders' region, in Mbit/s.
    #[arg(long)]
    cap_mbit: Option<u64>,
}

pub(crate) fn run_benchmark(options: &Options) {
    let rtts = match &options.region {
        Some(region) => read_rtts(region),
        None => vec![Duration::from_secs_f64(options.rtt_ms / 1e3); options.peers],
    };
    let mut topology = Topology::connect(options.senders, &rtts, |_| {});
    topology.controller.set_cross_region_loss(options.loss);
    topology.controller.set_egress_cap(0, options.cap_mbit.map(|mbit| mbit * 1_000_000));
    let channel = if matches!(options.channel, ChannelName::Bulk) { Channel::Bulk } else { Channel::Sync };
    let message: Bytes = (0..options.bytes).map(|_| fastrand::u8(..)).collect();
    let message_count = options.senders * rtts.len();
    let run = &Run { origin: Instant::now(), message, remaining_count: AtomicUsize::new(message_count) };

    let (probe_count, peer_reports) = thread::scope(|scope| {
        let senders: Vec<_> =
            topology.senders.iter_mut().map(|node| scope.spawn(move || run.send(node, channel))).collect();
        let peers = topology.peers.iter_mut().zip(&rtts);
        let peers: Vec<_> = peers.map(|(node, &rtt)| scope.spawn(move || run.receive(node, rtt))).collect();
        let probe_count: usize = senders.into_iter().map(|thread| thread.join().unwrap()).sum();
        (probe_count, peers.into_iter().map(|thread| thread.join().unwrap()).unzip::<_, _, Vec<_>, Vec<_>>())
    });
    let (arrival_times, extra_delays) = (peer_reports.0.concat(), peer_reports.1.concat());
    let sent_bytes: u64 = topology.senders.iter().map(|node| node.transport.get_statistics().sent_bytes).sum();
    let counters = topology.controller.get_counters();
    println!(
        "arrival {}; sent {:.2}x; probes lost {:.1}%, extra delay {}; queue drops {}, late {:.1}%",
        format_percentiles(arrival_times),
        sent_bytes as f64 / (message_count * options.bytes) as f64,
        100.0 - 100.0 * extra_delays.len() as f64 / probe_count as f64,
        format_percentiles(extra_delays),
        counters.queue_drops,
        100.0 * counters.late_packets as f64 / counters.delayed_packets.max(1) as f64,
    );
}

struct Run {
    origin: Instant,
    message: Bytes,
    remaining_count: AtomicUsize,
}

impl Run {
    /// Returns the number of probes sent.
    fn send(&self, node: &mut Node, channel: Channel) -> usize {
        let mut prober = Prober::new(self.origin, 16);
        for &connection in &node.connections {
            node.transport.send_message(connection, channel, self.message.clone());
        }
        while self.remaining_count.load(Relaxed) > 0 {
            let timeout = prober.send_due(node, 1);
            node.transport.poll(timeout, &mut |event| panic!("unexpected event {event:?}")).unwrap();
        }
        prober.sent_count
    }

    /// Returns the arrival times of the messages and the extra delays of the probes.
    fn receive(&self, node: &mut Node, rtt: Duration) -> (Vec<Duration>, Vec<Duration>) {
        let (mut arrival_times, mut extra_delays, mut messages) = (Vec::new(), Vec::new(), Vec::new());
        let mut last_activity = Instant::now();
        while last_activity.elapsed() < DRAIN_TIME {
            let mut handle_event = |event: TransportEvent<'_>| match event {
                TransportEvent::Datagram(_, probe) => extra_delays.push(measure_extra_delay(self.origin, probe, rtt)),
                TransportEvent::Message(_, _, message) => {
                    arrival_times.push(self.origin.elapsed());
                    messages.push(message);
                    self.remaining_count.fetch_sub(1, Relaxed);
                }
                event => panic!("unexpected event {event:?}"),
            };
            node.transport.poll(DRAIN_TIME / 4, &mut handle_event).unwrap();
            if self.remaining_count.load(Relaxed) > 0 {
                last_activity = Instant::now();
            }
        }
        assert!(messages.iter().all(|message| *message == self.message), "a message was corrupted");
        (arrival_times, extra_delays)
    }
}

fn read_rtts(region: &str) -> Vec<Duration> {
    let reference = zroute_topology::Topology::load_reference();
    let index = reference.find_region(region).unwrap();
    let mut rtts = reference.get_round_trip_times()[index].clone();
    rtts.remove(index);
    rtts
}
