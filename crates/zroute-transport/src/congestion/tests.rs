//! The controller in virtual time, against a model of one node's uplink with a 100 ms tail-drop queue.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::SenderCounts;
use super::{Class, CongestionController, Feedback, PACKET_PAYLOAD_BYTES};

const STEP: Duration = Duration::from_micros(500);
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);
const RUN_TIME: Duration = Duration::from_millis(4);
const POLICER_BURST_PACKETS: f64 = 50.0;
const TIMEOUT: Duration = Duration::from_secs(60);

struct Scenario {
    class: Class,
    rtts: Vec<Duration>,
    bytes_per_flow: usize,
    bytes_per_second: f64,
    loss: f64,
    /// Delay that is not a queue of the uplink, as on a busy host.
    foreign_delay: Duration,
    /// What the protocol reports as the lateness of both ends.
    scheduling_delay: Duration,
    /// The sender is descheduled for this long after each [`RUN_TIME`].
    stall_time: Duration,
    /// Packets per second that a policer before the uplink admits, after a burst of [`POLICER_BURST_PACKETS`].
    policer_rate: f64,
}

#[derive(Debug, Default)]
struct Outcome {
    /// The time until the last acknowledgement.
    seconds: f64,
    max_queue_delay: Duration,
    dropped_bytes: usize,
    /// The total time for which the policer would have dropped a hello.
    policed_time: Duration,
}

struct Packet {
    sent_at: Instant,
    reported_at: Instant,
    is_delivered: bool,
}

struct Flow {
    controller: CongestionController,
    unsent_packets: usize,
    in_flight: VecDeque<Packet>,
}

impl Flow {
    fn receive_feedback(&mut self, now: Instant) {
        let mut feedback = Feedback::default();
        while let Some(packet) = self.in_flight.pop_front_if(|packet| packet.reported_at <= now) {
            if packet.is_delivered {
                feedback.acknowledged_bytes += PACKET_PAYLOAD_BYTES as u64;
                feedback.best_sample = Some((now - packet.sent_at, packet.sent_at));
            } else {
                feedback.lost_bytes += PACKET_PAYLOAD_BYTES as u64;
                self.unsent_packets += 1;
            }
        }
        feedback.in_flight_bytes = Some((self.in_flight.len() * PACKET_PAYLOAD_BYTES) as u64);
        self.controller.handle_feedback(now, &feedback);
    }
}

impl Scenario {
    /// Flows with the given RTTs on an uncapped path without loss.
    fn new(class: Class, rtt_millis: impl IntoIterator<Item = u64>, bytes_per_flow: usize) -> Self {
        let rtts = rtt_millis.into_iter().map(Duration::from_millis).collect();
        Self {
            class,
            rtts,
            bytes_per_flow,
            bytes_per_second: 1e12,
            loss: 0.0,
            foreign_delay: Duration::ZERO,
            scheduling_delay: Duration::ZERO,
            stall_time: Duration::ZERO,
            policer_rate: f64::INFINITY,
        }
    }

    fn simulate(&self) -> Outcome {
        let start = Instant::now();
        let mut random = fastrand::Rng::with_seed(1);
        let create_flow = |&rtt| Flow {
            controller: CongestionController {
                random: random.fork(),
                scheduling_delay: self.scheduling_delay,
                ..CongestionController::new(start, rtt)
            },
            unsent_packets: self.bytes_per_flow.div_ceil(PACKET_PAYLOAD_BYTES),
            in_flight: VecDeque::new(),
        };
        let mut flows: Vec<_> = self.rtts.iter().map(create_flow).collect();
        let (mut now, mut queue_end, mut outcome) = (start, start, Outcome::default());
        let mut policer_tokens = POLICER_BURST_PACKETS;
        while flows.iter().any(|flow| flow.unsent_packets + flow.in_flight.len() > 0) && now < start + TIMEOUT {
            let sender_count = flows.iter().filter(|flow| flow.unsent_packets > 0).count();
            for (flow, &rtt) in flows.iter_mut().zip(&self.rtts) {
                flow.controller.set_sender_counts(SenderCounts {
                    bulk: sender_count,
                    sync: sender_count,
                    local_bulk: sender_count,
                });
                flow.receive_feedback(now);
                while flow.unsent_packets > 0
                    && flow.controller.has_window(now, self.class, 1)
                    && let Ok(burst_packets) = flow.controller.request_burst(now, self.class)
                {
                    let packet_count = burst_packets.min(flow.unsent_packets);
                    flow.controller.record_send(now, self.class, packet_count * PACKET_PAYLOAD_BYTES);
                    flow.unsent_packets -= packet_count;
                    for _ in 0..packet_count {
                        let has_token = policer_tokens >= 1.0 || self.policer_rate.is_infinite();
                        policer_tokens -= f64::from(has_token);
                        let is_admitted = has_token && self.enqueue_packet(now, &mut queue_end, &mut outcome);
                        let reported_at = queue_end.max(now) + rtt + self.foreign_delay;
                        let is_delivered = is_admitted && random.f64() >= self.loss;
                        flow.in_flight.push_back(Packet { sent_at: now, reported_at, is_delivered });
                    }
                }
            }
            now += STEP;
            policer_tokens = POLICER_BURST_PACKETS.min(policer_tokens + self.policer_rate * STEP.as_secs_f64());
            outcome.policed_time += STEP * u32::from(policer_tokens < 1.0);
            if (now - start).as_micros() % (RUN_TIME + self.stall_time).as_micros() == RUN_TIME.as_micros() {
                now += self.stall_time;
            }
        }
        Outcome { seconds: (now - start).as_secs_f64(), ..outcome }
    }

    fn enqueue_packet(&self, now: Instant, queue_end: &mut Instant, outcome: &mut Outcome) -> bool {
        let queue_delay = queue_end.saturating_duration_since(now);
        outcome.max_queue_delay = outcome.max_queue_delay.max(queue_delay);
        if queue_delay > MAX_QUEUE_DELAY {
            outcome.dropped_bytes += PACKET_PAYLOAD_BYTES;
            return false;
        }
        *queue_end = now + queue_delay + Duration::from_secs_f64(PACKET_PAYLOAD_BYTES as f64 / self.bytes_per_second);
        true
    }
}

#[test]
fn bulk_message_leaves_before_the_first_acknowledgement() {
    let outcome = Scenario::new(Class::Bulk, [280], 2_500_000).simulate();
    assert!(outcome.seconds < 0.4, "{outcome:?}");
}

/// It needs 85 MB in flight before any feedback, which would overflow the uplink of the next test.
#[test]
#[should_panic(expected = "the transfer is late")]
fn bulk_messages_to_all_regions_leave_before_the_first_acknowledgement() {
    let outcome = Scenario::new(Class::Bulk, [280; 34], 2_500_000).simulate();
    assert!(outcome.seconds < 2.0, "{outcome:?}");
    assert!(outcome.seconds < 0.4, "the transfer is late: {outcome:?}");
}

/// One hub's half of the regions, through an uplink of 500 Mbit/s.
#[test]
fn bulk_to_many_regions_does_not_overflow_the_uplink() {
    let scenario = Scenario::new(Class::Bulk, (1..=17).map(|index| 16 * index), 2_000_000);
    let outcome = Scenario { bytes_per_second: 62.5e6, ..scenario }.simulate();
    assert!(outcome.dropped_bytes == 0 && outcome.seconds < 1.2, "{outcome:?}");
}

/// A region's 38 receivers behind one link of 400 Mbit/s, which needs 1.9 s for the transfer. Their initial windows
/// alone are a queue of 29 ms, and the live class takes 50 ms for a standing queue.
#[test]
fn local_transfers_that_share_a_bottleneck_keep_its_queue_short() {
    for class in [Class::Bulk, Class::Sync] {
        let outcome = Scenario { bytes_per_second: 50e6, ..Scenario::new(class, [2; 38], 2_500_000) }.simulate();
        assert!(outcome.seconds < 2.1 && outcome.max_queue_delay < Duration::from_millis(50), "{outcome:?}");
    }
}

/// K1071.
#[test]
fn local_transfer_between_late_nodes_keeps_its_window() {
    let delay = Duration::from_millis(60);
    for class in [Class::Bulk, Class::Sync] {
        let scenario = Scenario { foreign_delay: delay, ..Scenario::new(class, [1], 2_500_000) };
        let unreported = scenario.simulate();
        let reported = Scenario { scheduling_delay: delay, ..scenario }.simulate();
        assert!(reported.seconds < 1.3 && unreported.seconds > 5.0, "{reported:?} against {unreported:?}");
    }
}

#[test]
fn overestimated_scheduling_delay_adds_no_more_than_itself_to_a_shared_queue() {
    let scheduling_delay = Duration::from_millis(40);
    let scenario =
        Scenario { bytes_per_second: 50e6, scheduling_delay, ..Scenario::new(Class::Bulk, [2; 38], 2_500_000) };
    let outcome = scenario.simulate();
    assert!(
        outcome.seconds < 2.1 && outcome.max_queue_delay < Duration::from_millis(50) + scheduling_delay,
        "{outcome:?}"
    );
}

#[test]
fn local_transfer_grows_its_window_on_an_idle_path() {
    let outcome = Scenario::new(Class::Sync, [2], 30_000_000).simulate();
    assert!(outcome.seconds < 0.2, "{outcome:?}");
}

#[test]
fn bulk_keeps_its_rate_when_the_sender_is_scheduled_late() {
    for (stall_millis, max_seconds) in [(30, 1.3), (100, 2.6)] {
        let scenario = Scenario::new(Class::Bulk, (1..=17).map(|index| 16 * index), 2_000_000);
        let outcome = Scenario { stall_time: Duration::from_millis(stall_millis), ..scenario }.simulate();
        assert!(outcome.seconds < max_seconds, "stalls of {stall_millis} ms: {outcome:?}");
    }
}

#[test]
fn bulk_loses_only_its_first_window_under_a_cap() {
    let outcome = Scenario { bytes_per_second: 12.5e6, ..Scenario::new(Class::Bulk, [280], 80_000_000) }.simulate();
    assert!(outcome.dropped_bytes < 6_000_000 && outcome.seconds < 10.0, "{outcome:?}");
}

#[test]
fn single_sync_transfer_ramps_up_at_any_random_loss() {
    for (loss, max_seconds) in [(0.0, 2.1), (0.01, 2.5), (0.2, 3.5)] {
        let outcome = Scenario { loss, ..Scenario::new(Class::Sync, [200], 10_000_000) }.simulate();
        assert!(outcome.seconds < max_seconds, "loss {loss}: {outcome:?}");
    }
}

/// One hub's half of the transfer and of a 100 Mbit/s cap.
#[test]
fn simultaneous_sync_transfers_keep_the_queue_short() {
    for rtt_millis in [vec![280; 34], vec![20; 34], (1..=34).map(|index| 8 * index).collect()] {
        let outcome =
            Scenario { bytes_per_second: 6.25e6, ..Scenario::new(Class::Sync, rtt_millis, 600_000) }.simulate();
        assert!(outcome.seconds < 7.0 && outcome.max_queue_delay < Duration::from_millis(30), "{outcome:?}");
    }
}

#[test]
fn foreign_delay_does_not_starve_sync() {
    let foreign_delay = Duration::from_millis(20);
    let outcome = Scenario { foreign_delay, ..Scenario::new(Class::Sync, [100], 10_000_000) }.simulate();
    assert!(outcome.seconds < 5.0, "{outcome:?}");
}

/// The policer needs 10 s for the 3,000 packets.
#[test]
fn transfers_through_a_policer_leave_it_open_for_other_packets() {
    for rtt_millis in [vec![1], vec![1; 3], vec![100; 3]] {
        let bytes_per_flow = 3000 * PACKET_PAYLOAD_BYTES / rtt_millis.len();
        let outcome =
            Scenario { policer_rate: 300.0, ..Scenario::new(Class::Bulk, rtt_millis, bytes_per_flow) }.simulate();
        println!("{outcome:?}");
        assert!(outcome.seconds < 14.0 && outcome.policed_time < Duration::from_secs(3), "{outcome:?}");
    }
}

#[test]
fn random_loss_is_not_taken_for_a_policer() {
    let outcome = Scenario { loss: 0.3, ..Scenario::new(Class::Bulk, [1], 10_000_000) }.simulate();
    assert!(outcome.seconds < 16.0, "{outcome:?}");
}
