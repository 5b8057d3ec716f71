//! Limits that every node of a protocol version applies identically.

use crate::encoding::MAX_STRUCTURE_BYTES;
use crate::network::{Channel, MAX_DATAGRAM_BYTES};
use crate::rate_limiter::Rate;

/// Longest instance id, app, node or region name.
pub const MAX_LABEL_BYTES: usize = 63;
/// Largest sum of a row's metadata key and value lengths.
pub const MAX_METADATA_BYTES: usize = 1024;
/// Longest host name.
pub const MAX_HOST_BYTES: usize = 253;
/// Largest number of a row's hosts.
pub const MAX_ROW_HOSTS: usize = 32;
/// Largest sum of the lengths of a row's hosts.
pub const MAX_ROW_HOST_BYTES: usize = 1024;
/// Largest number of a row's named ports.
pub const MAX_ROW_PORTS: usize = 16;
/// Longest name of a port, as in RFC 6335.
pub const MAX_PORT_NAME_BYTES: usize = 15;
/// Largest number of changes in a transaction.
pub const MAX_TRANSACTION_CHANGES: usize = 250_000;
/// Largest encoded size of a transaction's changes, before compression.
pub const MAX_TRANSACTION_BYTES: usize = 64 << 20;
/// Largest number of rows of one owner.
pub const MAX_OWNER_ROWS: usize = 250_000;
/// Largest sum of the id, app and metadata lengths of one owner's rows.
pub const MAX_OWNER_BYTES: usize = 300 << 20;
/// Changes of a transaction up to this size are applied in one commit. Larger ones are applied in slices of this size.
pub const MAX_ATOMIC_CHANGES: usize = 1000;
/// A transaction whose encoding is longer than this travels in parts of this size.
pub const PART_BYTES: usize = 32 << 10;
/// Largest size of the entries in one reply to a fetch or a snapshot query.
pub const MAX_PAGE_BYTES: usize = 2 << 20;
/// Versions stay below this value, so that they are exact as JSON numbers.
pub const VERSION_LIMIT: u64 = 1 << 53;

/// Largest number of ranges in an owner's version set, on a replica or in a message.
pub(crate) const MAX_VERSION_RANGES: usize = 16_384;
/// Largest number of writers of one name. Each has at least one range in the name's version set.
pub const MAX_WRITERS: usize = MAX_VERSION_RANGES / 2;
/// Largest number of tombstones, settings and siblings that a replica keeps for one owner.
pub(crate) const MAX_REPLICA_TOMBSTONES: usize = 300_000;
/// Largest number of entries in a snapshot. A replica can exceed the row limit while it lacks earlier deletes.
pub(crate) const MAX_SNAPSHOT_ENTRIES: usize = 2 * MAX_OWNER_ROWS + MAX_REPLICA_TOMBSTONES;
/// Largest number of connections. A node closes further inbound ones, and the dialer tries another address.
pub(crate) const MAX_LINKS: usize = 512;
/// Largest flooded item that fits in one datagram. The remainder holds the header, length prefix and checksum.
pub(crate) const MAX_WHOLE_ITEM_BYTES: usize = MAX_DATAGRAM_BYTES - 28;
/// Largest flooded item that travels in datagrams, as fragments.
pub(crate) const MAX_LIVE_ITEM_BYTES: usize = 8 << 10;
/// A transaction with fewer bytes of changes is compressed only in packs, where it shares dictionaries with others.
pub(crate) const MIN_COMPRESSED_CHANGE_BYTES: usize = 4 << 10;

/// Sequences of link records stay below this value, so that no record can prevent a later one.
pub(crate) const SEQUENCE_LIMIT: u64 = 1 << 62;
/// How far a node jumps above another process's record under its name. No late record of a process
/// that has ended reaches that far, so a record above the jump proves that the other process is alive.
pub(crate) const SEQUENCE_JUMP: u64 = 1 << 20;
/// Number of hubs, which form the first level of a region's tree.
pub(crate) const HUB_COUNT: usize = 2;
/// Bytes that may wait in one stage, for one owner and in total. Incomplete transactions have the first budget too.
pub(crate) const MAX_OWNER_PENDING_BYTES: usize = MAX_TRANSACTION_BYTES + (8 << 20);
pub(crate) const MAX_PENDING_BYTES: usize = 2 * MAX_OWNER_PENDING_BYTES;
/// Compressed bytes of all transactions that arrive in parts, from the first part until they are applied.
pub(crate) const MAX_COMPRESSED_PENDING_BYTES: usize = 96 << 20;
/// An owner's transactions beyond this many bytes go in the bulk class, where queues are fair between owners.
pub(crate) const OWNER_LIVE_RATE: Rate = Rate { per_second: 512 << 10, burst: 256 << 10 };

const _: () = assert!(MAX_TRANSACTION_BYTES + 1024 < Channel::Bulk.get_max_message_bytes());
const _: () = assert!(MAX_PAGE_BYTES + MAX_STRUCTURE_BYTES < Channel::Sync.get_max_message_bytes());

/// Hops after which a message that follows the link map is dropped. It ends loops between nodes whose link maps differ.
pub(crate) const MAX_HOP_COUNT: u8 = 24;
