//! Tests of a sender's rate, priorities and repair.

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use super::fragments::{FRAGMENT_KIND, Reassembly};
use super::sender::LiveSender;
use crate::data::compact::tests::restore_items;
use crate::data::label::NodeId;
use crate::state::Priority;
use crate::timers::{NEVER, millis};
use crate::wire::{COMPACT_KIND, Congestion, Datagram, PACK_KIND, split_items, unpack_items};

const RATE: usize = 100_000;
const ITEM_BYTES: usize = 100;

/// Returns the items that `datagram` completes, except deltas.
pub(super) fn decode_items(reassembly: &mut Reassembly, datagram: &[u8]) -> Vec<Bytes> {
    let Datagram::Data { items, .. } = Datagram::decode(datagram).unwrap() else { return Vec::new() };
    let split = |items: &[u8]| split_items(items).map(|item| Bytes::copy_from_slice(item.unwrap())).collect::<Vec<_>>();
    let reassemble =
        |item: Bytes| if item[0] == FRAGMENT_KIND { reassembly.add_fragment(&item).unwrap() } else { Some(item) };
    let unpack = |item: Bytes| match item[0] {
        PACK_KIND => split(&unpack_items(&item).unwrap()),
        COMPACT_KIND => restore_items(&item, None).into_iter().flatten().collect(),
        _ => vec![item],
    };
    split(items).into_iter().filter_map(reassemble).flat_map(unpack).collect()
}

/// Offers `item_count` incompressible items of each priority every 10 ms for a second, under constant reports of [`RATE`].
///
/// Returns the bytes sent of each priority, retransmissions included.
fn run_congested_link(
    sender: &mut LiveSender,
    is_severe: bool,
    item_counts: [usize; 3],
    has_nacks: bool,
) -> [usize; 3] {
    let priorities = [Priority::Notice, Priority::Stop(NodeId(1)), Priority::Ordinary(NodeId(2))];
    let (mut byte_counts, mut reassembly) = ([0; 3], Reassembly::default());
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut send = |datagram: &[u8]| {
        for item in decode_items(&mut reassembly, datagram) {
            byte_counts[usize::from(item[1])] += item.len();
        }
    };
    for now in (0..100).map(|step| millis(10 * step)) {
        sender.handle_congestion(now, Congestion { bytes_per_second: RATE as u32, is_severe });
        for (index, priority) in priorities.into_iter().enumerate() {
            for _ in 0..item_counts[index] {
                let item = [0, index as u8].into_iter().chain((2..ITEM_BYTES).map(|_| rng.random())).collect();
                sender.push_item(&item, priority);
            }
        }
        if has_nacks {
            sender.handle_nack(&std::iter::once(0..u64::MAX).collect());
        }
        sender.run_timers(now, millis(1), &mut send);
        sender.flush(now, millis(36), false, &mut send);
    }
    byte_counts
}

fn assert_near(actual_bytes: usize, expected_bytes: usize) {
    assert!(actual_bytes.abs_diff(expected_bytes) <= RATE / 10, "sent {actual_bytes} bytes; expected {expected_bytes}");
}

#[test]
fn ordinary_items_get_what_stops_leave_and_the_excess_is_announced() {
    let mut sender = LiveSender::new();
    let [_, stop_bytes, ordinary_bytes] = run_congested_link(&mut sender, false, [0, 4, 20], false);
    assert_eq!(stop_bytes, 40_000);
    assert_near(ordinary_bytes, RATE - stop_bytes);
    assert!(sender.poll_shed_announcement(millis(1000)) && !sender.poll_shed_announcement(millis(1000)));
    assert_eq!(Vec::from_iter(sender.take_shed_owners()), [NodeId(2)]);
}

#[test]
fn only_severe_congestion_slows_stops_and_none_slows_notices() {
    assert_eq!(run_congested_link(&mut LiveSender::new(), false, [0, 20, 0], false), [0, 2 * RATE, 0]);
    assert_near(run_congested_link(&mut LiveSender::new(), true, [0, 20, 0], false)[1], RATE);
    assert_eq!(run_congested_link(&mut LiveSender::new(), true, [20, 0, 0], false), [2 * RATE, 0, 0]);
}

#[test]
fn stops_are_shed_only_if_their_backlog_outlasts_the_recovery_of_the_rate() {
    // The backlogs after one second take 1.5, 3 and 14 s at the reported rate.
    for (item_count, expected_owners) in [(25, vec![]), (40, vec![]), (150, vec![NodeId(1)])] {
        let mut sender = LiveSender::new();
        run_congested_link(&mut sender, true, [0, item_count, 0], false);
        assert_eq!(Vec::from_iter(sender.take_shed_owners()), expected_owners);
    }
}

#[test]
fn retransmissions_stay_within_the_rate_and_leave_half_of_it_to_new_items() {
    let mut sender = LiveSender::new();
    assert_near(run_congested_link(&mut sender, false, [0, 0, 4], true)[2], RATE * 9 / 10);
    assert!(sender.take_shed_owners().is_empty());
}

/// Queues `items` at once and runs the timers until none remains. Returns the items and the bytes that were sent.
fn drain_backlog(items: &[Bytes]) -> (Vec<Bytes>, usize) {
    let (mut sender, mut reassembly) = (LiveSender::new(), Reassembly::default());
    let (mut sent_items, mut byte_count) = (Vec::new(), 0);
    let mut send = |datagram: &[u8]| {
        sent_items.extend(decode_items(&mut reassembly, datagram));
        byte_count += datagram.len();
    };
    items.iter().for_each(|item| sender.push_item(item, Priority::Ordinary(NodeId(1))));
    sender.flush(millis(1000), millis(36), false, &mut send);
    while sender.get_deadline() != NEVER {
        assert!(sender.get_deadline() < millis(1250));
        sender.run_timers(sender.get_deadline(), millis(1), &mut send);
    }
    (sent_items, byte_count)
}

#[test]
fn a_backlog_drains_by_timers_alone_in_order_and_compressed() {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut create_item = |_| (0..ITEM_BYTES).map(|index| if index < 60 { 0 } else { rng.random() }).collect();
    let items: Vec<Bytes> = (0..8000).map(&mut create_item).collect();
    let (sent_items, byte_count) = drain_backlog(&items);
    assert!(sent_items == items);
    assert!(byte_count < items.len() * ITEM_BYTES / 2, "{byte_count} bytes");
}

#[test]
fn loss_of_ordinary_items_delays_no_stop_of_the_same_flush() {
    let (mut sender, mut rng) = (LiveSender::new(), Xoshiro256PlusPlus::seed_from_u64(1));
    let mut create_item = || Bytes::from_iter([0].into_iter().chain((1..ITEM_BYTES).map(|_| rng.random())));
    (0..100).for_each(|_| sender.push_item(&create_item(), Priority::Ordinary(NodeId(1))));
    let stop = create_item();
    sender.push_item(&stop, Priority::Stop(NodeId(1)));
    let mut datagrams = Vec::new();
    sender.flush(millis(1000), millis(36), false, |datagram| datagrams.push(datagram.to_vec()));
    assert!(datagrams.len() > 5);
    assert_eq!(decode_items(&mut Reassembly::default(), &datagrams[0]), [stop]);
}

#[test]
fn no_ordinary_item_is_retransmitted_while_stops_wait_for_the_rate() {
    let (mut sender, mut rng) = (LiveSender::new(), Xoshiro256PlusPlus::seed_from_u64(1));
    sender.push_item(&Bytes::from_static(b"start"), Priority::Ordinary(NodeId(1)));
    sender.flush(millis(1000), millis(36), false, |_| {});
    sender.handle_congestion(millis(1000), Congestion { bytes_per_second: RATE as u32, is_severe: true });
    for _ in 0..500 {
        sender.push_item(&(0..ITEM_BYTES).map(|_| rng.random()).collect(), Priority::Stop(NodeId(1)));
    }
    sender.flush(millis(1000), millis(36), false, |_| {});
    let first_retransmission_ms = (1000..2000).step_by(10).find(|time_ms| {
        sender.handle_nack(&std::iter::once(0..1).collect());
        sender.run_timers(millis(*time_ms), millis(1), |_| {}) > 0
    });
    // The stops take about 450 ms.
    assert!(first_retransmission_ms.is_some_and(|time_ms| time_ms > 1400), "{first_retransmission_ms:?}");
}
