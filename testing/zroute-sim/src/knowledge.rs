//! Bounds on the writes that each host knows, derived from the true faults and from what its table shows.
//!
//! They give the causal order of the clients' writes without reading the protocol's state. The upper bound assumes that
//! a write spreads at once over every uncut path. The lower bound follows a name's own table and disk.

use fixedbitset::FixedBitSet;

use crate::{DiskState, HostIndex, Time};

/// A set of indexes into the writes of one name.
pub(crate) type WriteSet = FixedBitSet;

/// What a data directory holds.
#[derive(Clone, Debug, Default)]
pub(crate) struct DiskKnowledge {
    /// The acknowledged writes.
    pub(crate) saved_writes: WriteSet,
    /// The highest version of an acknowledgment of `saved_writes`.
    pub(crate) highest_version: u64,
    /// The writes that precede any further write of a process that starts from this disk.
    certain_writes: WriteSet,
    /// By name, the writes that the log or the checkpoint may hold. It is empty for an empty disk.
    possible_writes: Vec<WriteSet>,
}

/// Adds the writes of each name in `source` to those in `destination`.
fn unite_writes(destination: &mut Vec<WriteSet>, source: &[WriteSet]) {
    destination.resize(destination.len().max(source.len()), WriteSet::new());
    destination.iter_mut().zip(source).for_each(|(destination, source)| destination.union_with(source));
}

#[derive(Clone, Debug)]
pub(crate) struct HostKnowledge {
    /// The host whose name this one uses. It is the host itself unless the host is a clone.
    pub(crate) owner: HostIndex,
    pub(crate) disk: DiskKnowledge,
    /// When the host's current history began: at its last disk loss, cloning or revert.
    pub(crate) history_start: Time,
    /// The writes of the own name that precede the host's next write.
    pub(crate) certain_writes: WriteSet,
    /// By name, the writes that the table may hold or have superseded.
    pub(crate) possible_writes: Vec<WriteSet>,
    backup: DiskKnowledge,
}

impl HostKnowledge {
    /// Returns the disk's state, which may include anything that the table has.
    fn copy_disk(&self) -> DiskKnowledge {
        let mut disk = self.disk.clone();
        unite_writes(&mut disk.possible_writes, &self.possible_writes);
        disk
    }

    pub(crate) fn record_backup(&mut self) {
        self.backup = self.copy_disk();
    }

    /// Records that this host has taken the name of `original` and a copy of its disk.
    pub(crate) fn record_cloning(&mut self, now: Time, original: &Self) {
        (self.owner, self.disk, self.history_start) = (original.owner, original.copy_disk(), now);
        self.certain_writes.clear();
    }

    /// Records that the memory and the disk of this host are those of `snapshot`.
    pub(crate) fn record_restore(&mut self, now: Time, snapshot: &Self) {
        *self = Self { history_start: now, backup: std::mem::take(&mut self.backup), ..snapshot.clone() };
    }

    pub(crate) fn record_start(&mut self, now: Time, disk_state: DiskState, has_resumed_table: bool) {
        let disk = self.copy_disk();
        self.disk = match disk_state {
            DiskState::Current | DiskState::Torn => disk,
            DiskState::Corrupt => DiskKnowledge { possible_writes: disk.possible_writes, ..DiskKnowledge::default() },
            DiskState::Old => self.backup.clone(),
            DiskState::Empty => DiskKnowledge::default(),
        };
        if !matches!(disk_state, DiskState::Current | DiskState::Torn) {
            self.history_start = now;
        }
        if !has_resumed_table {
            self.certain_writes.clear();
            self.possible_writes.iter_mut().for_each(WriteSet::clear);
        }
        self.certain_writes.union_with(&self.disk.certain_writes);
        unite_writes(&mut self.possible_writes, &self.disk.possible_writes);
    }

    /// Records that the host knows `write`, and therefore follows its `predecessors` too.
    pub(crate) fn record_known_write(&mut self, write: usize, predecessors: &WriteSet) {
        self.certain_writes.union_with(predecessors);
        self.certain_writes.grow_and_insert(write);
    }

    pub(crate) fn record_acknowledgment(&mut self, write: usize, predecessors: &WriteSet, version: u64) {
        self.disk.saved_writes.grow_and_insert(write);
        self.disk.highest_version = self.disk.highest_version.max(version);
        self.disk.certain_writes.union_with(predecessors);
        self.disk.certain_writes.grow_and_insert(write);
    }
}

pub(crate) struct Knowledge {
    pub(crate) hosts: Vec<HostKnowledge>,
    /// For each host with a process, a number that it shares with all hosts that can exchange packets with it.
    components: Vec<Option<usize>>,
}

impl Knowledge {
    pub(crate) fn new(host_count: usize) -> Self {
        let create_host = |owner| HostKnowledge {
            owner,
            disk: DiskKnowledge::default(),
            history_start: Time::ZERO,
            certain_writes: WriteSet::new(),
            possible_writes: vec![WriteSet::new(); host_count],
            backup: DiskKnowledge::default(),
        };
        Self { hosts: (0..host_count).map(create_host).collect(), components: vec![None; host_count] }
    }

    /// Unites the possible writes within each of `components`, whose numbers are indexes of their hosts.
    pub(crate) fn spread_writes(&mut self, components: Vec<Option<usize>>) {
        let pairs = || {
            components.iter().enumerate().filter_map(|(host, root)| Some((root.filter(|&root| root != host)?, host)))
        };
        for (destination, source) in pairs().chain(pairs().map(|(root, host)| (host, root))) {
            let [destination, source] = self.hosts.get_disjoint_mut([destination, source]).expect("the hosts differ");
            unite_writes(&mut destination.possible_writes, &source.possible_writes);
        }
        self.components = components;
    }

    /// Records that the agent of `host` has received `write`.
    pub(crate) fn record_submission(&mut self, host: HostIndex, write: usize) {
        let owner = self.hosts[host].owner;
        self.hosts[host].certain_writes.grow_and_insert(write);
        for (knowledge, component) in self.hosts.iter_mut().zip(&self.components) {
            if *component == self.components[host] {
                knowledge.possible_writes[owner].grow_and_insert(write);
            }
        }
    }

    /// Records that `host` has converged with the hosts that satisfy `has_converged`. A write of its name that no other
    /// host and no backup may hold is then either known to it or lost for good, so no later write conflicts with it.
    pub(crate) fn record_convergence(&mut self, host: HostIndex, has_converged: impl Fn(HostIndex) -> bool) {
        let owner = self.hosts[host].owner;
        let mut writes = self.hosts[host].possible_writes[owner].clone();
        for (other, knowledge) in self.hosts.iter().enumerate() {
            if !has_converged(other) {
                writes.difference_with(&knowledge.possible_writes[owner]);
            }
            let is_disk_unmerged = other != host && (knowledge.owner == owner || !has_converged(other));
            let disks = [&knowledge.backup].into_iter().chain(is_disk_unmerged.then_some(&knowledge.disk));
            disks.filter_map(|disk| disk.possible_writes.get(owner)).for_each(|held| writes.difference_with(held));
        }
        self.hosts[host].certain_writes.union_with(&writes);
    }
}
