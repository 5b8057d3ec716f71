//! Measures the CPU time of a receiver for each row, from the flooded bytes to the table's commit.
//!
//! Several receivers take turns on one thread, so each turn starts with cold caches, as on a host with many agents.
//! The first argument is their number, 8 by default. If the second is `compare-history`, only half of them keep a history,
//! and its cost is printed. `journal/measurements/roofline.md` has the results.
//!
//! With the arguments `checkpoint DIRECTORY OWNERS ROWS CHANGES_PER_SECOND`, it measures the checkpoint instead.

mod checkpoint;
mod workload;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use zroute_proto::wire::{Datagram, LinkRecord, MapEntry, Notice};
use zroute_proto::{
    ChangeRecorder, Channel, Config, ConnectionId, Event, Network, Node, NodeId, Startup, Time, WriterRecord,
};
use zroute_table::Writer;

use self::workload::{
    BULK_ROW_COUNT, OWNER_COUNT, ROW_COUNT, WRITER, Workload, format_node, format_region, hash_index,
};

const PARENT: ConnectionId = ConnectionId(0);
/// The clock stands still, so that the link to the silent parent stays open.
const NOW: Time = Duration::from_secs(1);
/// Transactions that arrive between two turns in a bulk change from all owners: about 64 kB.
const BULK_TURN_TRANSACTIONS: usize = 64;
/// The same under the steady load, where each has one change: 2,000 a second for 18 ms.
const STEADY_TURN_TRANSACTIONS: usize = 36;

/// The turns of the steady load in the second for which the history has its budget.
const STEADY_TURNS_PER_SECOND: usize = 55;

/// The agent's default.
const HISTORY_BYTES: usize = 2 << 20;

struct DiscardingNetwork;

impl Network for DiscardingNetwork {
    fn connect(&mut self, _: SocketAddr) -> ConnectionId {
        ConnectionId(1)
    }

    fn close(&mut self, _: ConnectionId) {}

    fn send_datagram(&mut self, _: ConnectionId, _: &[u8]) {}

    fn send_message(&mut self, _: ConnectionId, _: Channel, _: Bytes) {}

    fn get_queued_bytes(&self, _: ConnectionId, _: Channel) -> usize {
        0
    }

    fn flush(&mut self) {}
}

/// What a receiver gets in one turn.
enum Input {
    Messages(Vec<Bytes>),
    Datagrams(Vec<Vec<u8>>),
}

fn create_node(table: Writer) -> anyhow::Result<Node> {
    let mut config = Config::new("receiver", format_region(0), ([127, 0, 0, 1], 1).into());
    config.bootstrap = true;
    let startup = Startup {
        table,
        replay: None,
        contacts: None,
        unix_time_us: 1_800_000_000_000_000,
        host_time: Default::default(),
        boot_id: 0,
        seed: 1,
    };
    let mut node = Node::new(config, startup, NOW)?;
    node.handle_connected(NOW, PARENT);
    Ok(node)
}

/// Returns the notices that make `owner` a member with a writer.
fn announce_owner(owner: usize) -> [Bytes; 2] {
    let record = LinkRecord {
        node: format_node(owner),
        region: format_region(owner),
        unknown_fields: Default::default(),
        region_distance: Default::default(),
        address: ([127, 0, 0, 1], 2 + owner as u16).into(),
        incarnation: 1,
        sequence: 1,
        boot_id: 0,
        lock_id: None,
        uptime_s: 0,
        superseded_incarnations: Vec::new(),
        is_established: true,
        is_ready: true,
        is_provisional: false,
        last_writer: Some(workload::WRITER),
        links: Default::default(),
    };
    let (owner, entry) = (NodeId::from_name(&record.node), MapEntry { record, removal: None, death: None });
    let record = WriterRecord {
        id: WRITER,
        start: 1,
        boot_id: 0,
        table_id: 1,
        min_verified_version: 0,
        parent: None,
        added: Default::default(),
    };
    [Notice::Record { origin: owner, entry }.encode(), Notice::WriterCreated { owner, record }.encode()]
}

fn split_into_turns(transactions: &[Bytes]) -> Vec<Input> {
    transactions.chunks(BULK_TURN_TRANSACTIONS).map(|chunk| Input::Messages(chunk.to_vec())).collect()
}

/// Returns `turn_count` turns of single changes to random rows.
fn generate_steady_load(workload: &mut Workload, turn_count: usize, next_sequence: &mut u64) -> Vec<Input> {
    const DATAGRAM_TRANSACTIONS: usize = 12;
    let mut generate_datagram = || {
        let rows = (0..DATAGRAM_TRANSACTIONS).map(|index| hash_index(index, *next_sequence) as usize % ROW_COUNT);
        let transactions = rows.flat_map(|row| workload.change_rows([row].into_iter()));
        let items: Vec<u8> = transactions.flat_map(|item| postcard::to_stdvec(&item).expect("bytes encode")).collect();
        *next_sequence += 1;
        Datagram::Data { sequence: *next_sequence - 1, sent_at_ms: 0, is_urgent: false, items: &items }.encode()
    };
    let datagram_count = STEADY_TURN_TRANSACTIONS / DATAGRAM_TRANSACTIONS;
    (0..turn_count).map(|_| Input::Datagrams((0..datagram_count).map(|_| generate_datagram()).collect())).collect()
}

/// Delivers `input` and does one slice of work. Returns whether more work is due.
fn run_turn(node: &mut Node, input: Option<&Input>) -> anyhow::Result<bool> {
    match input {
        Some(Input::Messages(items)) => {
            items.iter().for_each(|item| node.handle_message(NOW, PARENT, Channel::Bulk, item.clone()))
        }
        Some(Input::Datagrams(datagrams)) => {
            datagrams.iter().for_each(|datagram| node.handle_datagram(NOW, PARENT, datagram))
        }
        None => {}
    }
    let deadline = node.advance(NOW, &mut DiscardingNetwork);
    while let Some(event) = node.poll_event() {
        ensure!(!matches!(event, Event::Rejected(_)), "a receiver rejected valid input: {event:?}");
    }
    Ok(deadline <= NOW)
}

/// Runs all receivers in turns until they are idle, and returns the time for each.
///
/// Also returns the sums of each turn's shortest time without and with a history, which exclude most preemptions.
fn run_turns(nodes: &mut [Node], inputs: &[Input]) -> anyhow::Result<(Duration, [Duration; 2])> {
    let (start, mut sums) = (Instant::now(), [Duration::ZERO; 2]);
    for turn in 0.. {
        let mut shortest_times = [None::<Duration>; 2];
        let mut is_busy = turn < inputs.len();
        for node in nodes.iter_mut() {
            let is_steady = matches!(inputs.get(turn), Some(Input::Datagrams(_)));
            if turn == 0 || (is_steady && turn % STEADY_TURNS_PER_SECOND == 0) {
                node.get_recorder_mut().into_iter().for_each(ChangeRecorder::renew_budget);
            }
            let turn_start = Instant::now();
            is_busy |= run_turn(node, inputs.get(turn))?;
            let (time, shortest) =
                (turn_start.elapsed(), &mut shortest_times[usize::from(node.get_recorder_mut().is_some())]);
            *shortest = Some(shortest.map_or(time, |shortest| shortest.min(time)));
        }
        sums.iter_mut().zip(shortest_times).for_each(|(sum, time)| *sum += time.unwrap_or_default());
        if !is_busy {
            break;
        }
    }
    Ok((start.elapsed() / nodes.len() as u32, sums))
}

fn main() -> anyhow::Result<()> {
    if let [command, directory, owners, rows, rate] = &Vec::from_iter(std::env::args().skip(1))[..] {
        ensure!(command == "checkpoint", "unknown command {command:?}");
        return checkpoint::measure_checkpoint(directory.as_ref(), owners.parse()?, rows.parse()?, rate.parse()?);
    }
    let receiver_count =
        std::env::args().nth(1).map_or(Ok(8), |text| text.parse::<std::num::NonZero<usize>>().map(usize::from))?;
    let directory = tempfile::tempdir_in("/dev/shm")?;
    let tables = (0..receiver_count).map(|index| Writer::create(directory.path().join(index.to_string())));
    let mut nodes = tables.map(|table| create_node(table?)).collect::<anyhow::Result<Vec<_>>>()?;
    run_turns(&mut nodes, &split_into_turns(&(0..OWNER_COUNT).flat_map(announce_owner).collect::<Vec<_>>()))?;

    let mode = std::env::args().nth(2);
    ensure!(matches!(mode.as_deref(), None | Some("compare-history")), "the second argument {mode:?} is unknown");
    // Both halves have the same mean position in a turn.
    let with_history = nodes.iter_mut().enumerate().filter(|(index, _)| mode.is_none() || matches!(index % 4, 1 | 2));
    with_history.for_each(|(_, node)| node.enable_history(0, HISTORY_BYTES));

    let (mut workload, mut next_sequence) = (Workload::new(OWNER_COUNT, ROW_COUNT), 0);
    for case in ["load", "warm-up", "steady", "bulk-owner", "bulk-spread", "bulk-spread-again"] {
        let (inputs, change_count) = match case {
            "load" => (split_into_turns(&workload.change_rows(0..ROW_COUNT)), ROW_COUNT),
            "warm-up" | "steady" => {
                (generate_steady_load(&mut workload, 1000, &mut next_sequence), 1000 * STEADY_TURN_TRANSACTIONS)
            }
            "bulk-owner" => {
                (split_into_turns(&workload.change_rows(ROW_COUNT..ROW_COUNT + BULK_ROW_COUNT)), BULK_ROW_COUNT)
            }
            _ => (split_into_turns(&workload.change_rows(0..BULK_ROW_COUNT)), BULK_ROW_COUNT),
        };
        let (time, [time_without, time_with]) = run_turns(&mut nodes, &inputs)?;
        let row_time = time / change_count as u32;
        for node in &nodes {
            let (row_count, expected) = (node.table().get_total_row_count(), workload.expected_row_count);
            ensure!(row_count == expected, "after {case}, a receiver has {row_count} rows; expected {expected}");
        }
        let (digest, used_mib) = (nodes[0].get_status().digest, nodes[0].table().get_used_bytes() as f64 / 1048576.0);
        println!("{case:17} {:5} ns per row; table {used_mib:.1} MiB, digest {digest:016x}", row_time.as_nanos());
        if mode.is_some() {
            println!("{case:17} {:+.1}% for the history", 100.0 * (time_with.div_duration_f64(time_without) - 1.0));
        }
    }
    Ok(())
}
