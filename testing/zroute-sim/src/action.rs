//! The faults and writes of which a scenario consists.

use crate::{ClientWrite, DiskMode, DiskState, HostIndex, LinkFault};

/// One step of a scenario. An action that does not apply to the host's state, such as pausing a stopped process, has
/// no effect.
#[derive(Clone, Debug)]
pub enum Action {
    /// Starts the agent with its disk in this state.
    Start(HostIndex, DiskState),
    /// Ends the agent without a word to its peers.
    Kill(HostIndex),
    /// Kills the agent inside a step, once it has made this many more release stores to its table.
    KillAfterStores(HostIndex, u32),
    /// Ends the agent and closes its connections.
    Stop(HostIndex),
    /// Kills the agent and changes the kernel's boot ID.
    Reboot(HostIndex),
    /// Deletes the table of a stopped agent, and the checkpoint from which it would restore the other owners.
    DeleteTable(HostIndex),
    /// Like `DeleteTable`, but keeps the checkpoint.
    DeleteOnlyTable(HostIndex),
    /// Makes the table survive the next start that would delete it.
    KeepTable(HostIndex),
    /// Makes the next start that of a last survivor: without the stored members, and with `bootstrap`.
    ForceNextStart(HostIndex),
    /// Begins or ends a lack of space on the table's file system.
    SetTableFull(HostIndex, bool),
    /// Freezes the agent. Its packets wait in the socket buffer.
    Pause(HostIndex),
    /// Like [`Self::Pause`], of the whole virtual machine: its monotonic clocks stop too.
    Suspend(HostIndex),
    /// Ends a pause or a suspension.
    Resume(HostIndex),
    /// Begins or ends CPU starvation, which delays each wake-up of the agent by up to 500 ms.
    SetStarved(HostIndex, bool),
    /// Changes how the disk treats writes.
    SetDiskMode(HostIndex, DiskMode),
    /// Takes the backup that [`DiskState::Old`] restores.
    BackUpDisk(HostIndex),
    /// Like [`Self::BackUpDisk`], of the whole device, so that the agent cannot recognize the files as copies.
    SnapshotDisk(HostIndex),
    /// Adds this number of seconds to the wall clock.
    StepClock(HostIndex, i64),
    /// Begins a link fault under an identifier.
    AddLinkFault(u32, LinkFault),
    /// Ends the link fault with this identifier.
    RemoveLinkFault(u32),
    /// Fails all connections of the agent.
    ResetConnections(HostIndex),
    /// Makes the agent a faulty owner: its next small transaction leaves with invalid content under a good checksum.
    InvalidateNextTransaction(HostIndex),
    /// Asks the first host's agent to remove the second host, which it does only if it considers that host dead.
    RemoveMember(HostIndex, HostIndex),
    /// Submits [`ClientWrite::Mute`] of the second host to the first, unless they have one name.
    SetMuted(HostIndex, HostIndex, bool),
    /// Sets the region with which the agent next starts. The host's delays stay the same.
    SetRegion(HostIndex, &'static str),
    /// Gives the host a new IP address at its next start. Agents that start later have it among their seeds in place of
    /// the previous one.
    ChangeAddress(HostIndex),
    /// Gives the second host, which has never run, the name of the first and a copy of its disk. All promises about the
    /// original hold until the clone has passed its name check.
    CloneHost(HostIndex, HostIndex),
    /// Takes a snapshot of the memory and the disk of a host whose agent is ready and has no pending write. Only actions
    /// may have changed the fleet so far.
    SnapshotHost(HostIndex),
    /// Lets the second host continue from the last snapshot of the first, without notice and without its connections. It
    /// is the same host, which is reverted, or one that has never run, which then runs beside the original.
    RestoreSnapshot(HostIndex, HostIndex),
    /// Submits a write to the agent.
    Write(HostIndex, ClientWrite),
}
