//! Measures the CPU time of a receiver for each row, from the flooded bytes to the table's commit.
//!
//! Several receivers take turns on one thread, so each turn starts with cold caches, as on a host with many agents.
//! The first argument is their number, 8 by default. If the second is `compare-history`, only half of them keep a history,
//! and its cost is printed. Further arguments select cases: `rewrites:N`, `states:N` and `new-ids:N` have N single changes
//! in a turn, and the others are `bulk-owner` and `bulk-spread`. `journal/design/apply.md` has the results.
//!
//! With the arguments `checkpoint DIRECTORY OWNERS ROWS CHANGES_PER_SECOND`, it measures the checkpoint instead.

mod checkpoint;
mod workload;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use bytes::Bytes;
use nix::time::{ClockId, clock_gettime};
use zroute_proto::wire::{Datagram, LinkRecord, MapEntry, Notice};
use zroute_proto::{
    ChangeRecorder, Channel, Config, ConnectionId, Event, KEPT_TOMBSTONE_COUNT, Network, Node, NodeId, Startup, Time,
    WriterRecord,
};
use zroute_table::Writer;

use self::workload::{
    BULK_ROW_COUNT, OWNER_COUNT, ROW_COUNT, SingleChange, WRITER, Workload, format_node, format_region,
};

const PARENT: ConnectionId = ConnectionId(0);
/// The clock stands still, so that the link to the silent parent stays open.
const NOW: Time = Duration::from_secs(1);
/// Transactions that arrive between two turns in a bulk change from all owners: about 64 kB.
const BULK_TURN_TRANSACTIONS: usize = 64;
/// The transactions of a case of single changes.
const SINGLE_CHANGE_COUNT: usize = 36_000;
const DATAGRAM_TRANSACTIONS: usize = 12;
/// A turn of 36 single changes is 18 ms at 2,000 a second, and one of 360 at 20,000.
const DEFAULT_CASES: &str =
    "rewrites:36 states:36 new-ids:36 rewrites:360 states:360 new-ids:360 bulk-owner bulk-spread";

/// The turns of single changes in the second for which the history has its budget.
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

/// Returns [`SINGLE_CHANGE_COUNT`] transactions of `kind`, in turns of about `turn_size`.
fn generate_single_changes(
    workload: &mut Workload,
    kind: SingleChange,
    turn_size: usize,
    next_sequence: &mut u64,
) -> Vec<Input> {
    let generate_datagram = |_| {
        let transactions = (0..DATAGRAM_TRANSACTIONS).map(|_| workload.change_single_row(kind));
        let items: Vec<u8> = transactions.flat_map(|item| postcard::to_stdvec(&item).expect("bytes encode")).collect();
        *next_sequence += 1;
        Datagram::Data { sequence: *next_sequence - 1, sent_at_ms: 0, is_urgent: false, items: &items }.encode()
    };
    let datagrams = Vec::from_iter((0..SINGLE_CHANGE_COUNT / DATAGRAM_TRANSACTIONS).map(generate_datagram));
    let turns = datagrams.chunks(turn_size.div_ceil(DATAGRAM_TRANSACTIONS).max(1));
    turns.map(|datagrams| Input::Datagrams(datagrams.to_vec())).collect()
}

fn read_thread_time() -> Duration {
    clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID).map_or(Duration::ZERO, Duration::from)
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
        if matches!(event, Event::WriteCheckpoint(_)) {
            node.handle_checkpoint_result(NOW, true);
        }
    }
    Ok(deadline <= NOW)
}

/// Runs all receivers in turns until they are idle, and returns the time for each.
///
/// Also returns the sums of each turn's shortest time without and with a history, which exclude most preemptions.
#[inline(never)]
fn run_turns(nodes: &mut [Node], inputs: &[Input]) -> anyhow::Result<(Duration, [Duration; 2])> {
    let (start, mut sums) = (read_thread_time(), [Duration::ZERO; 2]);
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
    Ok(((read_thread_time() - start) / nodes.len() as u32, sums))
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    if let [command, directory, owners, rows, rate] = &arguments[..]
        && command == "checkpoint"
    {
        return checkpoint::measure_checkpoint(directory.as_ref(), owners.parse()?, rows.parse()?, rate.parse()?);
    }
    let mut arguments = arguments.iter().map(String::as_str).peekable();
    let receiver_count = arguments.next().unwrap_or("8").parse::<std::num::NonZero<usize>>()?.get();
    let compares_history = arguments.next_if_eq(&"compare-history").is_some();
    let cases = if arguments.peek().is_some() { arguments.collect() } else { Vec::from_iter(DEFAULT_CASES.split(' ')) };

    let directory = tempfile::tempdir_in("/dev/shm")?;
    let tables = (0..receiver_count).map(|index| Writer::create(directory.path().join(index.to_string())));
    let mut nodes = tables.map(|table| create_node(table?)).collect::<anyhow::Result<Vec<_>>>()?;
    run_turns(&mut nodes, &split_into_turns(&(0..OWNER_COUNT).flat_map(announce_owner).collect::<Vec<_>>()))?;
    for (index, node) in nodes.iter_mut().enumerate() {
        node.start_checkpoint(std::iter::empty(), true);
        // Both halves have the same mean position in a turn.
        if !compares_history || matches!(index % 4, 1 | 2) {
            node.enable_history(0, HISTORY_BYTES);
        }
    }

    let (mut workload, mut next_sequence) = (Workload::new(OWNER_COUNT, ROW_COUNT), 0);
    for case in ["load", "tombstones", "warm-up"].into_iter().chain(cases) {
        let (name, turn_size) = case.split_once(':').unwrap_or((case, "360"));
        let (turn_size, workload) = (turn_size.parse()?, &mut workload);
        let mut generate =
            |kind| (generate_single_changes(workload, kind, turn_size, &mut next_sequence), SINGLE_CHANGE_COUNT);
        let (inputs, change_count) = match name {
            "warm-up" | "rewrites" => generate(SingleChange::Rewrite),
            "states" => generate(SingleChange::State),
            "new-ids" => generate(SingleChange::NewId),
            "load" => (split_into_turns(&workload.change_rows(0..ROW_COUNT)), ROW_COUNT),
            "tombstones" => (split_into_turns(&workload.fill_tombstones()), OWNER_COUNT * KEPT_TOMBSTONE_COUNT),
            "bulk-owner" => {
                (split_into_turns(&workload.change_rows(ROW_COUNT..ROW_COUNT + BULK_ROW_COUNT)), BULK_ROW_COUNT)
            }
            "bulk-spread" => (split_into_turns(&workload.change_rows(0..BULK_ROW_COUNT)), BULK_ROW_COUNT),
            _ => bail!("the case {case:?} is unknown"),
        };
        let (time, [time_without, time_with]) = run_turns(&mut nodes, &inputs)?;
        let row_time = time / change_count as u32;
        for node in &nodes {
            let (row_count, expected) = (node.table().get_total_row_count(), workload.expected_row_count);
            ensure!(row_count == expected, "after {case}, a receiver has {row_count} rows; expected {expected}");
        }
        let (digest, used_mib) = (nodes[0].get_status().digest, nodes[0].table().get_used_bytes() as f64 / 1048576.0);
        println!("{case:17} {:5} ns per row; table {used_mib:.1} MiB, digest {digest:016x}", row_time.as_nanos());
        if compares_history {
            println!("{case:17} {:+.1}% for the history", 100.0 * (time_with.div_duration_f64(time_without) - 1.0));
        }
    }
    Ok(())
}
