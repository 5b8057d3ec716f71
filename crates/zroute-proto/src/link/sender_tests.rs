//! Tests of a sender's rate, priorities and repair.

use bytes::Bytes;

use super::sender::LiveSender;
use crate::data::label::NodeId;
use crate::state::Priority;
use crate::timers::{NEVER, millis};
use crate::wire::{Congestion, Datagram, split_items};

const RATE: usize = 100_000;
const ITEM_BYTES: usize = 100;

/// Offers `item_count` items of each priority every 10 ms for a second, under constant reports of [`RATE`].
///
/// Returns the bytes sent of each priority, retransmissions included.
fn run_congested_link(
    sender: &mut LiveSender,
    is_severe: bool,
    item_counts: [usize; 3],
    has_nacks: bool,
) -> [usize; 3] {
    let priorities = [Priority::Notice, Priority::Stop(NodeId(1)), Priority::Ordinary(NodeId(2))];
    let mut byte_counts = [0; 3];
    let mut send = |datagram: &[u8]| {
        if let Datagram::Data { items, .. } = Datagram::decode(datagram).unwrap() {
            split_items(items).flatten().for_each(|item| byte_counts[usize::from(item[1])] += item.len());
        }
    };
    for now in (0..100).map(|step| millis(10 * step)) {
        sender.handle_congestion(now, Congestion { bytes_per_second: RATE as u32, is_severe });
        for (index, priority) in priorities.into_iter().enumerate() {
            let item = Bytes::from(vec![index as u8; ITEM_BYTES]);
            (0..item_counts[index]).for_each(|_| sender.push_item(&item, priority));
        }
        if has_nacks {
            sender.handle_nack(&(0..u64::MAX).into());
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
fn retransmissions_stay_within_the_rate_and_leave_half_of_it_to_new_items() {
    let mut sender = LiveSender::new();
    assert_near(run_congested_link(&mut sender, false, [0, 0, 4], true)[2], RATE * 9 / 10);
    assert!(sender.take_shed_owners().is_empty());
}

#[test]
fn a_backlog_drains_by_timers_alone() {
    let (mut sender, mut item_count) = (LiveSender::new(), 0);
    let mut send = |datagram: &[u8]| {
        if let Datagram::Data { items, .. } = Datagram::decode(datagram).unwrap() {
            item_count += split_items(items).count();
        }
    };
    (0..4000).for_each(|_| sender.push_item(&vec![0; ITEM_BYTES].into(), Priority::Ordinary(NodeId(1))));
    sender.flush(millis(1000), millis(36), false, &mut send);
    while sender.get_deadline() != NEVER {
        assert!(sender.get_deadline() < millis(1250));
        sender.run_timers(sender.get_deadline(), millis(1), &mut send);
    }
    assert_eq!(item_count, 4000);
}
