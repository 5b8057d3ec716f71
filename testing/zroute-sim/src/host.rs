//! One server: its disk, clocks and agent process. This is the simulator's counterpart of the agent's protocol loop.

use std::collections::VecDeque;
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use zroute_proto::checkpoint::read_frames;
use zroute_proto::{Config, Event, Node, Startup, Write, WriteId, can_resume_table};
use zroute_table::{Reader, Writer, interrupt_after_stores};

use crate::disk::Disk;
use crate::faulty_owner::FaultyOwner;
use crate::network::{Endpoint, Input, Outbox, VirtualNetwork};
use crate::processor::Processor;
use crate::{HostIndex, Random, Time};

/// The wall clock at virtual time zero, in January 2027.
const UNIX_ORIGIN_US: i64 = 1_800_000_000_000_000;
/// Virtual time that one slice of work takes when the node has more to do at once.
const SLICE_DURATION: Duration = Duration::from_micros(200);
/// A node that asks to run at once this many times in a row, without input, is in a busy loop.
const MAX_BUSY_STEPS: u32 = 20_000;
const MAX_INPUTS_PER_STEP: usize = 256;
pub(crate) const MAX_STARVATION_DELAY: Duration = Duration::from_millis(500);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) struct Process {
    pub(crate) node: Node,
    pub(crate) reader: Reader,
    pub(crate) is_paused: bool,
    pub(crate) is_ready: bool,
    /// The process has continued from its predecessor's table, which proxies read from the start.
    pub(crate) has_resumed_table: bool,
    /// When the driver last renewed the table's freshness.
    pub(crate) renewal_time: Option<Time>,
    /// The node's limit on that renewal, in the simulation's time.
    pub(crate) table_expiry: Time,
    /// See [`crate::Action::KillAfterStores`].
    pub(crate) remaining_store_count: Option<u32>,
    /// That kill has happened, so only the table of `node` is valid.
    pub(crate) is_interrupted: bool,
    /// The indexes in its owner's history of the writes that the process has received.
    pub(crate) submitted_writes: Vec<usize>,
    /// Since when the host's monotonic clocks have been stopped.
    suspension_start: Option<Time>,
    /// The virtual time at which the process's monotonic clock reads zero.
    clock_origin: Time,
    inputs: VecDeque<Input>,
    writes: Vec<(WriteId, Write)>,
    deadline: Time,
    /// The process gets no CPU before this time.
    runnable_time: Time,
    busy_step_count: u32,
}

impl Process {
    pub(crate) fn read_clock(&self, now: Time) -> Time {
        now - self.clock_origin
    }

    /// Makes the protocol loop run at `now`, after a call into the node from outside it.
    pub(crate) fn wake_up(&mut self, now: Time) {
        self.deadline = self.deadline.min(now);
    }
}

pub(crate) struct Host {
    pub(crate) config: Config,
    pub(crate) disk: Disk,
    pub(crate) process: Option<Process>,
    /// The published table, while no process runs.
    pub(crate) table: Option<Writer>,
    pub(crate) keeps_table: bool,
    /// Measurements of thousands of hosts lack the memory for that.
    pub(crate) keeps_checkpoint: bool,
    /// See [`crate::Action::ForceNextStart`].
    pub(crate) forces_next_start: bool,
    /// See [`crate::Action::ChangeAddress`].
    pub(crate) changes_address: bool,
    /// Whether a start with the current disk also deletes the table.
    pub(crate) deletes_table: bool,
    /// Whether a start has resumed the table without [`crate::Action::KeepTable`].
    pub(crate) has_resumed_by_default: bool,
    pub(crate) is_table_full: bool,
    pub(crate) outbox: Outbox,
    /// The node's events that the driver does not handle itself.
    pub(crate) events: Vec<Event>,
    pub(crate) start_count: u32,
    pub(crate) boot_id: u64,
    /// The hypervisor's counter of restores, if the host has one.
    pub(crate) vm_generation: Option<u64>,
    pub(crate) clock_offset_us: i64,
    /// The total time for which the monotonic clocks have been stopped.
    suspended_duration: Duration,
    pub(crate) is_starved: bool,
    pub(crate) faulty_owner: Option<FaultyOwner>,
    /// The time of the earliest entry for this host in the fleet's timer queue.
    pub(crate) timer_time: Time,
    /// With `None`, work takes no CPU time and the socket buffer has no limit.
    pub(crate) processor: Option<Processor>,
    random: Random,
}

impl Host {
    pub(crate) fn new(index: HostIndex, config: Config, mut random: Random) -> Self {
        Self {
            config,
            disk: Disk::new(Random::from_rng(&mut random)),
            process: None,
            table: None,
            keeps_table: false,
            keeps_checkpoint: true,
            forces_next_start: false,
            changes_address: false,
            deletes_table: false,
            has_resumed_by_default: false,
            is_table_full: false,
            outbox: Outbox::new(index),
            events: Vec::new(),
            start_count: 0,
            boot_id: random.random(),
            vm_generation: None,
            clock_offset_us: random.random_range(-100_000..100_000),
            suspended_duration: Duration::ZERO,
            is_starved: false,
            faulty_owner: None,
            timer_time: Time::MAX,
            processor: None,
            random,
        }
    }

    pub(crate) fn start_process(&mut self, now: Time) -> anyhow::Result<()> {
        let previous_table = self.table.take().map(Writer::reopen_anonymous).transpose()?;
        let previous_table = previous_table.filter(|table| can_resume_table(table, &self.config, self.boot_id));
        let has_resumed_table = previous_table.is_some();
        let table = previous_table.map_or_else(Writer::create_anonymous, Ok)?;
        let reader = table.create_reader()?;
        let mut config = self.config.clone();
        if std::mem::take(&mut self.forces_next_start) {
            (self.disk.files.contacts, config.bootstrap) = (None, true);
        }
        let startup = Startup {
            table,
            replay: self.disk.files.log.as_deref().map(zroute_proto::log::replay).transpose()?,
            contacts: self.disk.files.contacts.clone(),
            unix_time_us: (UNIX_ORIGIN_US + now.as_micros() as i64 + self.clock_offset_us) as u64,
            host_time: now - self.suspended_duration,
            boot_id: self.boot_id,
            seed: self.random.random(),
        };
        let clock_origin = if self.random.random() { now } else { Time::ZERO };
        self.start_count += 1;
        let (mut node, files) = (Node::new(config, startup, now - clock_origin)?, &self.disk.files);
        let checkpoint = if node.needs_checkpoint() { files.checkpoint.as_slice() } else { &[] };
        let is_original_disk = files.contacts.as_ref().is_some_and(|contacts| !contacts.is_copy);
        if self.keeps_checkpoint {
            node.start_checkpoint(read_frames(checkpoint.iter().map(Vec::as_slice)), is_original_disk);
        }
        self.process = Some(Process {
            node,
            reader,
            is_paused: false,
            is_ready: false,
            has_resumed_table,
            renewal_time: None,
            table_expiry: Time::MAX,
            remaining_store_count: None,
            is_interrupted: false,
            submitted_writes: Vec::new(),
            suspension_start: None,
            clock_origin,
            inputs: VecDeque::new(),
            writes: Vec::new(),
            deadline: now,
            runnable_time: now,
            busy_step_count: 0,
        });
        self.set_table_full(self.is_table_full);
        Ok(())
    }

    /// Stops the monotonic clocks of a host with a process, until [`Self::resume_clocks`].
    pub(crate) fn stop_clocks(&mut self, now: Time) {
        self.process.iter_mut().for_each(|process| process.suspension_start = Some(now));
    }

    pub(crate) fn resume_clocks(&mut self, now: Time) {
        let Some(process) = &mut self.process else { return };
        let duration = process.suspension_start.take().map_or(Duration::ZERO, |start| now - start);
        self.suspended_duration += duration;
        process.clock_origin += duration;
        process.deadline += duration;
    }

    /// Takes over the memory and the disk that `snapshot` had at `snapshot_time`.
    pub(crate) fn restore_snapshot(&mut self, now: Time, snapshot: &mut Self, snapshot_time: Time) {
        (self.process, self.table) = (snapshot.process.take(), None);
        (self.boot_id, self.suspended_duration) = (snapshot.boot_id, snapshot.suspended_duration);
        self.vm_generation = snapshot.vm_generation.map(|generation| generation + 1);
        self.config = Config { advertise_address: self.config.advertise_address, ..snapshot.config.clone() };
        self.disk.restore_snapshot(&mut snapshot.disk);
        self.start_count += 1;
        self.stop_clocks(snapshot_time);
        self.resume_clocks(now);
        self.set_table_full(self.is_table_full);
    }

    pub(crate) fn end_process(&mut self, is_graceful: bool) {
        let process = self.process.as_mut().filter(|process| is_graceful && !process.is_interrupted);
        if let Some(write) = process.and_then(|process| process.node.finish_checkpoint()) {
            self.disk.finish_checkpoint(write);
        }
        if let Some(process) = self.process.take().filter(|process| process.is_ready || process.has_resumed_table) {
            let mut table = process.node.into_table();
            table.set_capacity_limit(None);
            self.table = Some(table);
        }
    }

    /// Deletes the table and the checkpoint, unless a process has them.
    pub(crate) fn delete_replicas(&mut self) {
        if self.process.is_none() {
            self.table = None;
            self.disk.delete_checkpoint();
        }
    }

    pub(crate) fn set_table_full(&mut self, is_full: bool) {
        self.is_table_full = is_full;
        if let Some(process) = &mut self.process {
            process.node.table_mut().set_capacity_limit(is_full.then_some(0));
        }
    }

    pub(crate) fn push_input(&mut self, input: Input) {
        if let Some(process) = &mut self.process
            && self.processor.as_mut().is_none_or(|processor| processor.admit_input(&input))
        {
            process.inputs.push_back(input);
        }
    }

    pub(crate) fn push_write(&mut self, id: WriteId, write: Write) {
        if let Some(process) = &mut self.process {
            process.submitted_writes.push(id.0 as usize);
            process.writes.push((id, write));
        }
    }

    /// Returns when the process next has to run, or `Time::MAX` if it is stopped or paused.
    pub(crate) fn get_wake_time(&self) -> Time {
        let Some(process) = self.process.as_ref().filter(|process| !process.is_paused) else { return Time::MAX };
        if process.inputs.is_empty() && process.writes.is_empty() {
            process.deadline.min(self.disk.get_completion_time()).max(process.runnable_time)
        } else {
            process.runnable_time
        }
    }

    /// Runs one iteration of the protocol loop, or its part before a kill.
    pub(crate) fn run_step(&mut self, now: Time, network: &VirtualNetwork) {
        let Some(mut store_count) = self.process.as_ref().and_then(|process| process.remaining_store_count) else {
            return self.advance_process(now, network);
        };
        let is_interrupted = interrupt_after_stores(&mut store_count, || self.advance_process(now, network));
        let process = self.process.as_mut().expect("a step does not end the process");
        (process.remaining_store_count, process.is_interrupted) = (Some(store_count), is_interrupted);
    }

    fn advance_process(&mut self, now: Time, network: &VirtualNetwork) {
        let Some(process) = &mut self.process else { return };
        let clock = process.read_clock(now);
        let node = &mut process.node;
        let input_count = process.inputs.len().min(MAX_INPUTS_PER_STEP);
        if let Some(processor) = &mut self.processor {
            processor.begin_step(process.inputs.range(..input_count));
        }
        for input in process.inputs.drain(..input_count) {
            match input {
                Input::Connected(connection) => node.handle_connected(clock, connection),
                Input::Closed(connection) => node.handle_closed(clock, connection),
                Input::Datagram(connection, datagram) => node.handle_datagram(clock, connection, &datagram),
                Input::Message(connection, channel, message) => {
                    node.handle_message(clock, connection, channel, message)
                }
                Input::ChannelDrained => {}
            }
        }
        if !process.inputs.is_empty() {
            node.record_unread_input();
        }
        if let Some(result) = self.disk.poll_result(now) {
            node.handle_log_result(clock, result);
        }
        if let Some(is_written) = self.disk.poll_checkpoint_result(now) {
            node.handle_checkpoint_result(clock, is_written);
        }
        for (id, write) in process.writes.drain(..) {
            if let Write::Changes(changes) | Write::Replace(changes) = &write {
                node.renew_leases(clock, changes.clone(), std::sync::Weak::new());
            }
            node.submit_write(clock, id, write);
        }
        if let Some(generation) = self.vm_generation {
            node.observe_vm_generation(clock, generation, || self.random.random());
        }
        let deadline = node.advance(clock, &mut Endpoint { network, outbox: &mut self.outbox });
        process
            .inputs
            .retain(|input| !input.get_connection().is_some_and(|connection| self.outbox.has_closed(connection)));
        if let Some(faulty_owner) = &mut self.faulty_owner {
            self.outbox.iter_datagrams_mut().for_each(|datagram| faulty_owner.rewrite_datagram(datagram));
        }
        while let Some(event) = node.poll_event() {
            match event {
                Event::WriteLog { replace, content } => self.disk.start_write(now, replace, content),
                Event::WriteCheckpoint(write) => self.disk.start_checkpoint_write(now, write),
                Event::SaveContacts(contacts) => self.disk.save_contacts(contacts),
                event => {
                    process.is_ready |= matches!(event, Event::Published);
                    self.events.push(event);
                }
            }
        }
        if process.renewal_time.is_none_or(|time| time + RENEWAL_INTERVAL <= now) && node.is_fresh() {
            process.renewal_time = Some(now);
        }
        if node.is_fresh() {
            process.table_expiry = node.get_table_expiry().saturating_add(process.clock_origin);
        }

        let is_busy = deadline <= clock;
        process.busy_step_count = if is_busy { process.busy_step_count + 1 } else { 0 };
        assert!(process.busy_step_count < MAX_BUSY_STEPS, "{} is in a busy loop", self.config.node);
        process.deadline = deadline.saturating_add(process.clock_origin).min(now + RENEWAL_INTERVAL);
        process.runnable_time = if self.is_starved && self.random.random_bool(0.3) {
            now + self.random.random_range(SLICE_DURATION..MAX_STARVATION_DELAY)
        } else if is_busy || !process.inputs.is_empty() {
            now + SLICE_DURATION
        } else {
            now
        };
        if let Some(processor) = &mut self.processor {
            let duration = processor.finish_step(&process.node, self.outbox.count_packets(), process.inputs.iter());
            let has_stalls = !processor.max_stall.is_zero();
            let stall = if has_stalls { processor.max_stall.mul_f64(self.random.random()) } else { Duration::ZERO };
            process.runnable_time = process.runnable_time.max(now + duration + processor.min_stall + stall);
        }
    }
}
