//! The offsets of the header's words.

use rustix::time::{ClockId, clock_gettime};

pub(crate) const MAGIC_BYTES: [u8; 8] = *b"zroutetb";
/// The version of what readers read.
pub(crate) const FORMAT_VERSION: u64 = 2;
/// The version of what only a writer that reopens the table reads.
pub(crate) const WRITER_FORMAT_VERSION: u64 = 4;

// The first three words keep their meaning in every format version.
pub(crate) const MAGIC: usize = 0;
pub(crate) const VERSION: usize = 1;
/// Nonzero once another table is about to replace this one.
pub(crate) const SUPERSEDED: usize = 2;
/// The seed of [`hash_label`](super::hash_label).
pub(crate) const SEED: usize = 3;
/// [`read_clock_ms`] at the last renewal, or zero before the first and after an expiry.
pub(crate) const RENEWAL_TIME: usize = 4;
/// The [`GapList`](super::gaps::GapList), or [`NO_GAP_LIST`]. Format 1 had its directory here, and its readers get an
/// error from any of these values.
pub(crate) const GAP_LIST: usize = 5;
/// The value of a new table, which earlier writers of this format never change.
pub(crate) const NO_GAP_LIST: u64 = u64::MAX;
/// The [`Span`](super::Span) of the owner table.
pub(crate) const OWNERS: usize = 6;
/// The [`Span`](super::Span) of the region table.
pub(crate) const REGIONS: usize = 7;
/// Rises with each change to an owner's visibility or to the region order. It is odd while rows are missing, or
/// [`GAP_LIST`] has an app.
pub(crate) const TOPOLOGY_SEQUENCE: usize = 8;
/// Blocks are numbered in the order of their retirement. Those below this number are unreachable from the header.
pub(crate) const UNLINKED_COUNT: usize = 9;
/// Blocks below this number may be overwritten. A read is valid if this does not pass its initial [`UNLINKED_COUNT`].
pub(crate) const RECLAIMED_COUNT: usize = 10;
/// The file has at least this many words.
pub(crate) const FILE_WORD_COUNT: usize = 11;
/// The [`Span`](super::Span) of the directory's buckets.
pub(crate) const DIRECTORY: usize = 12;
/// The [`Span`](super::Span) of the template table.
pub(crate) const TEMPLATES: usize = 13;
/// Nonzero from before a change of the topology until [`TOPOLOGY_SEQUENCE`] has risen.
pub(crate) const IS_CHANGING_TOPOLOGY: usize = 14;
/// The [`RenewalClock`](super::boot_clock::RenewalClock) of [`RENEWAL_TIME`]. It is stored after that, and loaded before it.
pub(crate) const RENEWAL_CLOCK: usize = 15;
/// Counts the commits that changed routes. It has its own cache line, which picks do not read. It is also the futex
/// of the readers that wait for a route.
pub(crate) const COMMIT_SEQUENCE: usize = 16;
/// [`WRITER_FORMAT_VERSION`], with the [`HostIndex`](super::hosts::HostIndex) if there is one. Format 2 has its record map here, so its writers refuse any later table.
pub(crate) const WRITER_VERSION: usize = 17;
/// The [`Span`](super::Span) of the bytes of [`Writer::set_table_state`](crate::Writer::set_table_state).
pub(crate) const TABLE_STATE: usize = 18;
/// Nonzero once a staged table has been renamed to its path.
pub(crate) const RENAMED: usize = 19;
/// Nonzero from a commit point until the record map and the owners' fields have only the new values.
/// While it equals [`OWNERS`], the owner table still has the fields of writer format 2.
pub(crate) const IS_COMMITTING: usize = 20;
/// The [`Span`](super::Span) of the record map, which follows the last block. Its bit `i` is set if a row's current
/// record starts at word `i`. Only a writer that reopens the table reads it.
pub(crate) const RECORD_MAP: usize = 21;
/// The [`Span`](super::Span) of [`Writer::iter_pending_writes`](crate::Writer::iter_pending_writes).
pub(crate) const PENDING_WRITES: usize = 22;
/// Nonzero from before a commit's first change of an answer until [`COMMIT_SEQUENCE`] has risen.
pub(crate) const IS_CHANGING_ROUTES: usize = 23;
pub(crate) const WORD_COUNT: usize = 24;

/// A writer cannot mark a deleted table as superseded. So a reader relies on a check of the path for only this long, and
/// a writer that finds no table at the path waits longer before it publishes one.
pub(crate) const PATH_LEASE_MS: u64 = 50;
/// The longest interval between two updates of [`read_clock_ms`].
pub(crate) const CLOCK_RESOLUTION_MS: u64 = 10;

/// Reads the clock that all processes of a host share. The coarse clock costs a fifth of the precise one.
#[inline]
pub(crate) fn read_clock_ms() -> u64 {
    let time = clock_gettime(ClockId::MonotonicCoarse);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}
