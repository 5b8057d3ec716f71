//! Measures clock offsets and real delays between hosts with a UDP timestamp echo. It carries no commands.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use zroute_fleet::get_bind_address;

use super::{Share, join_thread, spawn_thread};
use crate::history::ClockSample;
use crate::time::{Clock, MILLISECOND, Micros, SECOND};

/// Host 0 has the reference clock, so it gets one request for this many to the other hosts.
const REFERENCE_PERIOD: usize = 8;
const REQUEST_INTERVAL: Micros = 5 * MILLISECOND;
/// The fastest echo of each interval gives its offset, since it had the least queueing.
const SAMPLE_INTERVAL: Micros = 5 * SECOND;
const RECEIVE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Packet {
    /// Identifies the run, and so the format too.
    run_id: i64,
    sender: usize,
    sent: Micros,
    /// Set in a reply.
    echoed: Option<Micros>,
}

/// The echoes of one peer in one interval.
struct Interval {
    fastest: ClockSample,
    total_round_trip: Micros,
    count: Micros,
}

struct Endpoint {
    socket: UdpSocket,
    addresses: Vec<SocketAddr>,
    host: usize,
    run_id: i64,
    clock: Clock,
    is_finished: AtomicBool,
}

pub(super) struct Echo {
    endpoint: Arc<Endpoint>,
    receiver: JoinHandle<Vec<ClockSample>>,
}

impl Echo {
    /// Starts measuring. Until the phases begin, the emulator's delay to each host is reduced by half the fastest echo.
    pub(super) fn start(share: &Arc<Share>, clock: Clock) -> Result<Self> {
        let experiment = &share.experiment;
        let first_port =
            experiment.plan.base_port.context("the plan has no base_port")? + experiment.placements.len() as u16;
        let addresses: Vec<_> =
            experiment.resolve_hosts()?.into_iter().zip(first_port..).map(SocketAddr::from).collect();
        let address = get_bind_address(addresses[share.host]);
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address}"))?;
        socket.set_read_timeout(Some(RECEIVE_TIMEOUT))?;
        let endpoint = Arc::new(Endpoint {
            socket,
            addresses,
            host: share.host,
            run_id: clock.origin_unix_micros,
            clock,
            is_finished: AtomicBool::new(false),
        });
        let (sender, receiver) = (endpoint.clone(), endpoint.clone());
        std::thread::spawn(move || sender.send_requests());
        let receiver = spawn_thread("echo", share, move |share| {
            receiver.receive_packets(|peer, delay| {
                for node in share.experiment.list_host_nodes(peer) {
                    share.fleet.get_network().set_delay_reduction(node, delay);
                }
            })
        })?;
        Ok(Self { endpoint, receiver })
    }

    pub(super) fn finish(self) -> Vec<ClockSample> {
        self.endpoint.is_finished.store(true, Ordering::Relaxed);
        join_thread(self.receiver)
    }
}

impl Endpoint {
    fn send_requests(&self) {
        let others = (1..self.addresses.len()).cycle().skip(self.host);
        let peers = others
            .enumerate()
            .flat_map(|(number, peer)| (number % REFERENCE_PERIOD == 0).then_some(0).into_iter().chain([peer]));
        for peer in peers.take_while(|_| !self.is_finished.load(Ordering::Relaxed)) {
            let sent = self.clock.get_time();
            if peer != self.host {
                self.send_packet(peer, sent, None);
            }
            self.clock.block_until(sent + REQUEST_INTERVAL);
        }
    }

    fn send_packet(&self, peer: usize, sent: Micros, echoed: Option<Micros>) {
        let packet = Packet { run_id: self.run_id, sender: self.host, sent, echoed };
        // A failed send is a lost echo.
        let _ =
            self.socket.send_to(&postcard::to_stdvec(&packet).expect("packets are serializable"), self.addresses[peer]);
    }

    /// Answers requests and collects replies. `set_delay` gets each new minimum of a peer's one-way delay during setup.
    fn receive_packets(&self, set_delay: impl Fn(usize, Duration)) -> Vec<ClockSample> {
        let mut intervals = BTreeMap::<_, Interval>::new();
        let mut min_round_trips = vec![Micros::MAX; self.addresses.len()];
        let mut buffer = [0; 64];
        while !self.is_finished.load(Ordering::Relaxed) {
            let Ok(length) = self.socket.recv(&mut buffer) else { continue };
            let time = self.clock.get_time();
            let is_valid = |packet: &Packet| packet.run_id == self.run_id && packet.sender < self.addresses.len();
            let Some(Packet { sender: peer, sent, echoed, .. }) =
                postcard::from_bytes(&buffer[..length]).ok().filter(is_valid)
            else {
                continue;
            };
            let Some(echoed) = echoed else {
                self.send_packet(peer, sent, Some(time));
                continue;
            };
            let round_trip = time.saturating_sub(sent).max(0);
            let sample = ClockSample {
                peer,
                time,
                offset: echoed.saturating_sub(sent.midpoint(time)),
                round_trip,
                mean_round_trip: 0,
            };
            let key = (time.div_euclid(SAMPLE_INTERVAL), peer);
            let interval = intervals.entry(key).or_insert(Interval { fastest: sample, total_round_trip: 0, count: 0 });
            (interval.total_round_trip, interval.count) =
                (interval.total_round_trip.saturating_add(round_trip), interval.count + 1);
            if round_trip < interval.fastest.round_trip {
                interval.fastest = sample;
            }
            if time < 0 && round_trip < min_round_trips[peer] {
                min_round_trips[peer] = round_trip;
                set_delay(peer, Duration::from_micros(round_trip as u64 / 2));
            }
        }
        let finish_interval = |interval: Interval| ClockSample {
            mean_round_trip: interval.total_round_trip / interval.count,
            ..interval.fastest
        };
        intervals.into_values().map(finish_interval).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::read_unix_micros;

    #[test]
    fn an_echo_measures_the_offset_to_within_half_its_round_trip() {
        let sockets = [0, 1].map(|_| UdpSocket::bind("127.0.0.1:0").unwrap());
        let addresses: Vec<_> = sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
        let origin = read_unix_micros() + 1000 * SECOND;
        let create_endpoint = |(host, socket): (usize, UdpSocket)| {
            socket.set_read_timeout(Some(RECEIVE_TIMEOUT)).unwrap();
            let clock = Clock { origin_unix_micros: origin + 40 * MILLISECOND * host as Micros };
            Endpoint {
                socket,
                addresses: addresses.clone(),
                host,
                run_id: 1,
                clock,
                is_finished: AtomicBool::new(false),
            }
        };
        let endpoints: Vec<_> = sockets.into_iter().enumerate().map(create_endpoint).collect();
        endpoints[0].socket.send_to(b"not a packet", addresses[1]).unwrap();
        let samples = std::thread::scope(|scope| {
            scope.spawn(|| endpoints[0].receive_packets(|_, _| {}));
            scope.spawn(|| endpoints[1].send_requests());
            endpoints[1].receive_packets(|_, _| {
                endpoints.iter().for_each(|endpoint| endpoint.is_finished.store(true, Ordering::Relaxed))
            })
        });
        let [sample] = samples[..] else { panic!("expected one sample: {samples:?}") };
        assert!((sample.offset - 40 * MILLISECOND).abs() <= sample.round_trip / 2 + 2, "{sample:?}");
    }
}
