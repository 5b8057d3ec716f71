//! Measures the checkpoint of one receiver on a virtual clock. `journal/design/checkpoint.md` has the results.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::ensure;
use bytes::Bytes;
use zroute_proto::checkpoint::read_frames_ahead;
use zroute_proto::{Channel, Event, Node, Time};
use zroute_table::Writer;

use super::workload::{Workload, hash_index};
use super::{DiscardingNetwork, NOW, PARENT, announce_owner, create_node};

const TURN_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Costs {
    node_time: Duration,
    longest_step: Duration,
    encoding_time: Duration,
    sync_time: Duration,
    byte_count: usize,
    write_count: usize,
    rewrite_count: usize,
}

struct Receiver<'a> {
    node: Node,
    now: Time,
    directory: &'a Path,
    files: Vec<File>,
    file_count: usize,
    costs: Costs,
}

impl Receiver<'_> {
    /// Delivers `items` over a new connection, since a silent parent's closes, and runs for one turn.
    fn run_turn(&mut self, items: &[Bytes]) -> anyhow::Result<()> {
        self.now += TURN_INTERVAL;
        let (mut start, mut is_busy) = (Instant::now(), true);
        self.node.handle_closed(self.now, PARENT);
        self.node.handle_connected(self.now, PARENT);
        items.iter().for_each(|item| self.node.handle_message(self.now, PARENT, Channel::Bulk, item.clone()));
        while is_busy {
            is_busy = self.node.advance(self.now, &mut DiscardingNetwork) <= self.now;
            self.costs.node_time += start.elapsed();
            self.costs.longest_step = self.costs.longest_step.max(start.elapsed());
            while let Some(event) = self.node.poll_event() {
                let Event::WriteCheckpoint(write) = event else { continue };
                if write.starts_file {
                    self.file_count += 1;
                    self.files.push(File::create(self.directory.join(self.file_count.to_string()))?);
                }
                let (start, bytes) = (Instant::now(), write.encode());
                let encoding_time = start.elapsed();
                let mut file = self.files.last().expect("the first write starts a file");
                file.write_all(&bytes).and_then(|()| file.sync_data())?;
                self.costs.sync_time += start.elapsed() - encoding_time;
                self.costs.encoding_time += encoding_time;
                self.costs.byte_count += bytes.len();
                self.costs.write_count += 1;
                if write.completes_file {
                    self.files.drain(..self.files.len() - 1);
                    self.costs.rewrite_count += 1;
                }
                self.node.handle_checkpoint_result(self.now, true);
            }
            start = Instant::now();
        }
        Ok(())
    }

    /// Restores the files on a new node as the agent does, and prints the time.
    fn measure_restore(&self, case: &str) -> anyhow::Result<()> {
        let numbers = self.file_count + 1 - self.files.len()..=self.file_count;
        let paths = Vec::from_iter(numbers.map(|number| self.directory.join(number.to_string())));
        let files = paths.iter().map(File::open).collect::<Result<Vec<_>, _>>()?;
        let byte_count: u64 = paths.iter().flat_map(fs::metadata).map(|metadata| metadata.len()).sum();
        let (mut node, start) = (create_node(Writer::create_anonymous()?)?, Instant::now());
        read_frames_ahead(files.into_iter(), |frames| node.start_checkpoint(frames, true)).unwrap();
        let (row_count, expected) = (node.table().get_total_row_count(), self.node.table().get_total_row_count());
        println!("restore {case}: {:.2?} for {row_count} of {expected} rows in {byte_count} bytes", start.elapsed());
        Ok(())
    }
}

/// Runs uniform changes for `turn_count` turns without a checkpoint, or else until its second rewrite has ended.
/// Returns the turns.
fn run_load(
    directory: &Path,
    (owner_count, row_count, rate): (usize, usize, usize),
    turn_count: Option<u32>,
) -> anyhow::Result<u32> {
    let (node, mut workload) = (create_node(Writer::create_anonymous()?)?, Workload::new(owner_count, row_count));
    let mut receiver =
        Receiver { node, now: NOW, directory, files: Vec::new(), file_count: 0, costs: Costs::default() };
    let notices = Vec::from_iter((0..owner_count).flat_map(announce_owner));
    let transactions = workload.change_rows(0..row_count);
    notices.chunks(64).chain(transactions.chunks(16)).try_for_each(|items| receiver.run_turn(items))?;
    if turn_count.is_none() {
        receiver.node.start_checkpoint(std::iter::empty(), true);
        while receiver.costs.rewrite_count == 0 {
            receiver.run_turn(&[])?;
        }
        receiver.measure_restore("after a rewrite")?;
    }
    receiver.costs = Costs::default();
    let (mut turn, mut has_two_files) = (0, false);
    while turn_count.map_or(receiver.costs.rewrite_count == 0, |count| turn < count) {
        turn += 1;
        let rows = (0..rate / 100).map(|index| hash_index(index, turn.into()) as usize % row_count);
        receiver.run_turn(&Vec::from_iter(rows.flat_map(|row| workload.change_rows([row].into_iter()))))?;
        if !std::mem::replace(&mut has_two_files, receiver.files.len() > 1) && has_two_files {
            receiver.measure_restore("before a rewrite")?;
        }
    }
    let (held_count, expected) = (receiver.node.table().get_total_row_count(), workload.expected_row_count);
    ensure!(held_count == expected, "the receiver has {held_count} rows; expected {expected}");
    let (costs, seconds) = (&receiver.costs, (TURN_INTERVAL * turn).as_secs_f64());
    let to_percent = |time: Duration| 100.0 * time.as_secs_f64() / seconds;
    println!(
        "{seconds:.0} s: node {:.3}%, longest step {:.1?}, encoding {:.3}%, disk wait {:.3}%, {:.0} bytes/s, {:.1} writes/s",
        to_percent(costs.node_time),
        costs.longest_step,
        to_percent(costs.encoding_time),
        to_percent(costs.sync_time),
        costs.byte_count as f64 / seconds,
        costs.write_count as f64 / seconds,
    );
    Ok(turn)
}

/// Prints the costs of one cycle of rewrites, and then those of the same load without a checkpoint.
pub(crate) fn measure_checkpoint(
    parent: &Path,
    owner_count: usize,
    row_count: usize,
    rate: usize,
) -> anyhow::Result<()> {
    let (directory, size) = (tempfile::tempdir_in(parent)?, (owner_count, row_count, rate));
    let turn_count = run_load(directory.path(), size, None)?;
    run_load(directory.path(), size, Some(turn_count)).map(drop)
}
