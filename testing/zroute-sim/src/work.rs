//! The kinds of work that a protocol thread does, and the CPU time of each.
//!
//! `journal/design/overload.md` and `journal/design/simulated-cpu-time.md` have the calibrations.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use strum::{EnumCount, EnumIter, IntoEnumIterator, IntoStaticStr};
use zroute_proto::Node;
use zroute_proto::wire::{Datagram, Message, NOTICE_KIND, split_items};

use crate::network::Input;

/// A digest has one bucket for about this many members.
const MEMBERS_PER_BUCKET: usize = 8;
/// The clocks, the summary of the sender and the checksum in a heartbeat packet.
const FIXED_HEARTBEAT_BYTES: usize = 60;
const SECTION_HEADER_BYTES: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumCount, EnumIter, IntoStaticStr)]
pub(crate) enum Work {
    /// A wake-up and one iteration of the protocol loop.
    Step,
    ReceivedPacket,
    SentPacket,
    /// Validating, forwarding and applying one change, or merging one entry of a snapshot.
    Change,
    /// Restoring and recognizing a flooded item that the node has already.
    Duplicate,
    /// A flooded link record. Their rate is bounded in a fleet of any size.
    Notice,
    /// The members of one region in a heartbeat packet.
    HeartbeatSection,
    /// The amount of this and of each later kind grows with the number of members.
    HeartbeatByte,
    /// An entry of the link map in anti-entropy.
    LinkRecord,
    /// A member that a digest covers, or that its reply lists.
    ComparedMember,
    /// A destination of a routed message, or an owner in a head request or its reply.
    RoutedItem,
    /// An owner in a report of merges.
    ReportedOwner,
    /// An owner in a fetch request, or a reply to one without entries.
    RequestedOwner,
    ServedSnapshot,
    MergedSnapshot,
    /// A range in the versions of the rows that a snapshot's sender holds. The receiver is charged the work of both ends.
    HeldRange,
}

impl Work {
    pub(crate) fn get_cost(self) -> Duration {
        Duration::from_nanos(match self {
            Self::Step => 30_000,
            Self::ReceivedPacket => 3000,
            Self::SentPacket => 5000,
            Self::Change => 2200,
            Self::Duplicate => 700,
            Self::HeartbeatSection => 1700,
            Self::HeartbeatByte => 45,
            Self::Notice | Self::LinkRecord => 5000,
            Self::ComparedMember => 40,
            Self::RoutedItem => 700,
            Self::ReportedOwner => 6000,
            Self::RequestedOwner => 1500,
            Self::ServedSnapshot => 4000,
            Self::MergedSnapshot => 10_000,
            Self::HeldRange => 450,
        })
    }

    pub(crate) fn grows_with_members(self) -> bool {
        self >= Self::HeartbeatByte
    }
}

/// The amount of each kind of work.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WorkCounts([usize; Work::COUNT]);

impl Index<Work> for WorkCounts {
    type Output = usize;

    fn index(&self, work: Work) -> &usize {
        &self.0[work as usize]
    }
}

impl IndexMut<Work> for WorkCounts {
    fn index_mut(&mut self, work: Work) -> &mut usize {
        &mut self.0[work as usize]
    }
}

impl WorkCounts {
    /// Returns the work that the counters of `node` show since its start.
    pub(crate) fn read_counters(node: &Node) -> Self {
        let mut counts = Self::default();
        for counter in node.get_counters() {
            let work = match counter.name {
                "applied_changes" | "merged_entries" => Work::Change,
                "duplicate_items" => Work::Duplicate,
                "served_snapshots" => Work::ServedSnapshot,
                "merged_snapshots" => Work::MergedSnapshot,
                _ => continue,
            };
            counts[work] += counter.value as usize;
        }
        counts
    }

    /// Adds what `current` has beyond `previous`. A restart resets the counters.
    pub(crate) fn add_increase(&mut self, previous: &Self, current: &Self) {
        Work::iter().for_each(|work| self[work] += current[work].saturating_sub(previous[work]));
    }

    /// Adds the work that the content of `input` causes for each member that it names.
    pub(crate) fn add_member_work(&mut self, input: &Input) {
        match input {
            Input::Datagram(_, bytes) => match Datagram::decode(bytes) {
                Ok(Datagram::Heartbeats(packet)) => {
                    let header_bytes = FIXED_HEARTBEAT_BYTES + SECTION_HEADER_BYTES * packet.sections.len();
                    self[Work::HeartbeatSection] += packet.sections.len();
                    self[Work::HeartbeatByte] += bytes.len().saturating_sub(header_bytes);
                }
                Ok(Datagram::Data { items, .. }) => {
                    let notices = split_items(items).flatten().filter(|item| item.first() == Some(&NOTICE_KIND));
                    self[Work::Notice] += notices.count();
                }
                _ => {}
            },
            Input::Message(_, channel, bytes) => {
                Message::decode(bytes, *channel).into_iter().for_each(|message| self.add_message(message))
            }
            _ => {}
        }
    }

    fn add_message(&mut self, message: Message) {
        let (work, count) = match message {
            Message::Digest { map_buckets, head_buckets } => {
                (Work::ComparedMember, (map_buckets.len() + head_buckets.len()) * MEMBERS_PER_BUCKET)
            }
            Message::Differences(differences) => {
                self[Work::LinkRecord] += differences.entries.len();
                (
                    Work::ComparedMember,
                    differences.entry_stamps.len() + differences.heads.map_or(0, |heads| heads.len()),
                )
            }
            Message::EntryRequest(ids) => (Work::ComparedMember, ids.len()),
            Message::Entries(entries) => (Work::LinkRecord, entries.len()),
            Message::Notice(_) => (Work::Notice, 1),
            Message::HeadRequest { owners, .. } => (Work::RoutedItem, owners.len()),
            Message::HeadReplies(replies) => (Work::RoutedItem, replies.len()),
            Message::Routed(messages) => {
                (Work::RoutedItem, messages.iter().map(|routed| routed.destinations.len()).sum())
            }
            Message::Merged(owners) => (Work::ReportedOwner, owners.len()),
            Message::FetchRequests(requests) => (Work::RequestedOwner, requests.len()),
            Message::FetchReplies(replies) => {
                let snapshots = replies.iter().filter_map(|(_, reply)| reply.get_snapshot());
                self[Work::HeldRange] += snapshots.map(|snapshot| snapshot.held.count_ranges()).sum::<usize>();
                (Work::RequestedOwner, replies.iter().filter(|(_, reply)| reply.get_snapshot().is_none()).count())
            }
            _ => return,
        };
        self[work] += count;
    }
}
