//! Rows, and the indexes of owners and regions.

use std::net::SocketAddr;

/// The most owners in a table.
pub const MAX_OWNERS: usize = 65_535;
/// The most regions in a table.
pub const MAX_REGIONS: usize = 255;
/// The most rows in a table.
pub const MAX_ROWS: usize = (1 << 24) - 1;
/// The longest [`Row::metadata`].
pub const MAX_METADATA_BYTES: usize = 4096;
/// The longest [`Row::health`].
pub const MAX_HEALTH_BYTES: usize = 240;
/// [`Row::writer_id`] stays below this value.
pub const WRITER_ID_LIMIT: u64 = 1 << 48;

/// The life cycle state of an instance. Only [`State::Running`] is routable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[repr(u8)]
pub enum State {
    /// Not yet accepting requests.
    Starting = 0,
    /// Accepting requests.
    Running = 1,
    /// Finishing its open requests.
    Draining = 2,
    /// Not running.
    Stopped = 3,
    /// Not running, and ready to be started by a request.
    Suspended = 4,
}

impl State {
    /// Every state, indexed by its discriminant.
    pub const ALL: [Self; 5] = [Self::Starting, Self::Running, Self::Draining, Self::Stopped, Self::Suspended];

    /// Returns the name that the API uses.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Starting => "starting",
            Self::Running => "running",
            Self::Draining => "draining",
            Self::Stopped => "stopped",
            Self::Suspended => "suspended",
        }
    }

    /// Returns whether an instance in this state is about to run, or can be started.
    #[inline]
    pub fn is_startable(self) -> bool {
        matches!(self, Self::Starting | Self::Suspended)
    }

    /// Returns whether a change from `previous` to this state is a step of a stop: draining, suspended, stopped.
    pub fn continues_stop(self, previous: Self) -> bool {
        let get_step = |state| match state {
            Self::Starting | Self::Running => 0,
            Self::Draining => 1,
            Self::Suspended => 2,
            Self::Stopped => 3,
        };
        get_step(self) > get_step(previous)
    }
}

/// What an owner concludes from a row's lease and check. Only [`HealthVerdict::Healthy`] is routable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum HealthVerdict {
    /// The lease is current and the check passes, or the row has neither.
    Healthy = 0,
    /// The lease was not renewed.
    Expired = 1,
    /// The check does not pass.
    Unhealthy = 2,
}

impl HealthVerdict {
    /// Reads the verdict from the bytes of [`Row::health`].
    #[inline]
    pub fn decode(health: &[u8]) -> Self {
        match health.first() {
            None | Some(0) => Self::Healthy,
            Some(1) => Self::Expired,
            Some(_) => Self::Unhealthy,
        }
    }

    #[inline]
    pub(crate) fn is_serving_in(self, state: State) -> bool {
        state == State::Running && self == Self::Healthy
    }

    #[inline]
    pub(crate) fn is_indexed_in(self, state: State) -> bool {
        self.is_serving_in(state) || state.is_startable()
    }
}

/// Whether the history of a row's owner allows routing to it. Only [`Standing::Current`] is routable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
#[repr(u8)]
pub enum Standing {
    /// Only the row's state and health decide.
    #[default]
    Current = 0,
    /// The row was written in another boot than that of the owner's running host.
    OtherBoot = 1,
    /// Two histories of the owner disagree on the row.
    Conflict = 2,
    /// An operator has removed the server that wrote the row, so it is not listed either.
    Removed = 3,
}

impl Standing {
    /// Every standing, indexed by its discriminant.
    pub(crate) const ALL: [Self; 4] = [Self::Current, Self::OtherBoot, Self::Conflict, Self::Removed];
}

/// One instance, as its owner wrote it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Row<'a> {
    /// Unique within the owner; at most 63 bytes.
    pub id: &'a str,
    /// In lower case; at most 63 bytes.
    pub app: &'a str,
    /// The IP address and port. An IPv6 scope ID and flow label are not stored.
    pub address: SocketAddr,
    /// The life cycle state.
    pub state: State,
    /// The share of picks, relative to the app's other instances in the region; at least 1.
    pub weight: u16,
    /// The metadata, hosts and ports, as [`MetadataParts`](crate::MetadataParts) encodes them. Without any it has no bytes.
    pub metadata: &'a [u8],
    /// No bytes for a row with neither a lease nor a check. Otherwise a [`HealthVerdict`], and then opaque bytes.
    pub health: &'a [u8],
    /// The value of the owner's counter for this write.
    pub version: u64,
    /// The writer that has assigned `version`. Rows of releases before 0.4.0 have 0.
    pub writer_id: u64,
    /// What the node concludes from the history of the row's owner.
    pub standing: Standing,
    /// Opaque to the table.
    pub checksum: u32,
}

impl Row<'_> {
    /// Returns whether the row is running, healthy and current. Lookups return it if its owner is routable too.
    #[inline]
    pub fn is_serving(&self) -> bool {
        HealthVerdict::decode(self.health).is_serving_in(self.state) && self.standing == Standing::Current
    }

    /// Returns whether the row is serving, or startable and current. Either needs space in a trie.
    #[inline]
    pub fn is_indexed(&self) -> bool {
        HealthVerdict::decode(self.health).is_indexed_in(self.state) && self.standing == Standing::Current
    }
}

/// Identifies an owner within one [`Writer`](crate::Writer).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OwnerIndex(pub u16);

/// Identifies a region within one [`Writer`](crate::Writer).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RegionIndex(pub u8);

/// What a replica's accounting needs of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowSummary {
    /// See [`Row::writer_id`].
    pub writer_id: u64,
    /// See [`Row::version`].
    pub version: u64,
    /// See [`Row::checksum`].
    pub checksum: u32,
    /// The sum of the lengths of the ID, the app, the metadata and the health bytes.
    pub byte_count: usize,
}

impl Row<'_> {
    /// Returns the row's version, checksum and size.
    #[inline]
    pub fn summarize(&self) -> RowSummary {
        let byte_count = self.id.len() + self.app.len() + self.metadata.len() + self.health.len();
        RowSummary { writer_id: self.writer_id, version: self.version, checksum: self.checksum, byte_count }
    }
}

/// Why a stored row is out of every lookup, although the change that replaces it is not stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Withdrawal {
    /// The instance is running, and its lease has ended or its check does not pass.
    Failure,
    /// The instance is deleted or not running.
    Stop,
}
