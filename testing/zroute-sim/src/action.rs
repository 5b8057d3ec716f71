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
    /// Ends the agent and closes its connections.
    Stop(HostIndex),
    /// Kills the agent and changes the kernel's boot ID.
    Reboot(HostIndex),
    /// Deletes the table of a stopped agent. A reboot does so too, and a start with a disk that has lost writes.
    DeleteTable(HostIndex),
    /// Makes the table survive the next start that would delete it.
    KeepTable(HostIndex),
    /// Makes the next start that of a last survivor: without the stored members, and with `bootstrap`.
    ForceNextStart(HostIndex),
    /// Begins or ends a lack of space on the table's file system.
    SetTableFull(HostIndex, bool),
    /// Freezes the agent. Its packets wait in the socket buffer.
    Pause(HostIndex),
    /// Ends a pause.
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
    /// Submits a write to the agent.
    Write(HostIndex, ClientWrite),
}
