//! Setup and probes that the benchmarks share.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tempfile::TempDir;
use zroute_emulator::Controller;
use zroute_network::{ConnectionId, Network};
use zroute_statistics::select_quantile;
use zroute_transport::{ClusterKey, Transport, TransportConfig, TransportEvent};

pub(crate) struct Node {
    pub(crate) transport: Transport,
    pub(crate) connections: Vec<ConnectionId>,
}

/// Senders in region 0, each connected to every peer. Each peer has a region of its own.
pub(crate) struct Topology {
    pub(crate) controller: Controller,
    pub(crate) senders: Vec<Node>,
    pub(crate) peers: Vec<Node>,
    _directory: TempDir,
}

impl Topology {
    /// Returns when all connections are idle.
    pub(crate) fn connect(
        sender_count: usize,
        peer_rtts: &[Duration],
        configure: impl FnOnce(&mut TransportConfig),
    ) -> Self {
        let directory = TempDir::new().unwrap();
        let path = directory.path().join("emulation");
        let controller = Controller::create(&path, 1 + peer_rtts.len()).unwrap();
        let mut config = TransportConfig::new(([127, 0, 0, 1], 0).into(), ClusterKey::generate().into(), 1);
        config.emulation_path = Some(path);
        configure(&mut config);
        let bind_node = |region| {
            let transport = Transport::bind(config.clone()).unwrap();
            controller.add_node(transport.get_local_address(), region).unwrap();
            Node { transport, connections: Vec::new() }
        };
        let mut senders: Vec<_> = (0..sender_count).map(|_| bind_node(0)).collect();
        let mut peers: Vec<_> = (1..=peer_rtts.len()).map(bind_node).collect();
        for (index, &rtt) in peer_rtts.iter().enumerate() {
            controller.set_delay(0, 1 + index, rtt / 2);
            controller.set_delay(1 + index, 0, rtt / 2);
            for sender in &mut senders {
                sender.transport.connect(peers[index].transport.get_local_address());
            }
        }
        let mut last_activity = Instant::now();
        while last_activity.elapsed() < Duration::from_millis(50)
            || peers.iter().any(|peer| peer.connections.len() < sender_count)
        {
            for Node { transport, connections } in senders.iter_mut().chain(&mut peers) {
                let mut handle_event = |event: TransportEvent<'_>| match event {
                    TransportEvent::Connected(connection) => connections.push(connection),
                    event => panic!("unexpected event {event:?}"),
                };
                transport.poll(Duration::ZERO, &mut handle_event).unwrap();
                if transport.get_statistics().timer_count > 0 {
                    last_activity = Instant::now();
                }
            }
        }
        Self { controller, senders, peers, _directory: directory }
    }
}

/// Sends timestamped datagrams on a fixed schedule.
pub(crate) struct Prober {
    origin: Instant,
    next_tick: Duration,
    datagram: Vec<u8>,
    pub(crate) sent_count: usize,
}

impl Prober {
    const INTERVAL: Duration = Duration::from_millis(10);

    pub(crate) fn new(origin: Instant, datagram_bytes: usize) -> Self {
        let next_tick = origin.elapsed() + Self::INTERVAL.mul_f64(fastrand::f64());
        Self { origin, next_tick, datagram: vec![0; datagram_bytes], sent_count: 0 }
    }

    /// Sends `burst_count` datagrams on each connection if a tick is due. Returns the time until the next tick.
    pub(crate) fn send_due(&mut self, node: &mut Node, burst_count: usize) -> Duration {
        if self.origin.elapsed() >= self.next_tick {
            self.datagram[..8].copy_from_slice(&(self.next_tick.as_nanos() as u64).to_le_bytes());
            for &connection in &node.connections {
                (0..burst_count).for_each(|_| node.transport.send_datagram(connection, &self.datagram));
            }
            node.transport.flush();
            self.sent_count += node.connections.len() * burst_count;
            self.next_tick += Self::INTERVAL;
        }
        self.next_tick.saturating_sub(self.origin.elapsed())
    }
}

/// Returns the time since a probe was scheduled, less the emulated one-way delay.
pub(crate) fn measure_extra_delay(origin: Instant, probe: &[u8], rtt: Duration) -> Duration {
    let scheduled_time = Duration::from_nanos(u64::from_le_bytes(probe[..8].try_into().unwrap()));
    origin.elapsed().saturating_sub(scheduled_time + rtt / 2)
}

pub(crate) fn format_percentiles(mut samples: Vec<Duration>) -> String {
    let [p50, p99, maximum] = [0.5, 0.99, 1.0]
        .map(|quantile| select_quantile(&mut samples, quantile).unwrap_or_default().as_secs_f64() * 1e3);
    format!("p50 {p50:.2} p99 {p99:.2} max {maximum:.2} ms")
}

pub(crate) fn read_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}
