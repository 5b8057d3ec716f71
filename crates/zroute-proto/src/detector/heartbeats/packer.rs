//! The division of heartbeats into sections and datagrams.

use super::summaries::Selection;
use super::table::{HeartbeatTable, NO_AGE};
use crate::encoding::count_encoded_bytes;
use crate::network::MAX_DATAGRAM_BYTES;
use crate::wire::{Datagram, HeartbeatPacket, HeartbeatSection, NamedAge, Summary};

/// Heartbeats also cross a path that drops the largest datagrams, and so reveal the stops that it has dropped.
const MAX_PACKET_BYTES: usize = 1060;
/// Bounds on the bytes of a datagram outside its sections, and of a section outside its members.
const PACKET_OVERHEAD_BYTES: usize = 36;
const SECTION_OVERHEAD_BYTES: usize = 16;
/// Bound on the bytes of a section's members, with which two sections fit a datagram and an offset fits a byte.
const MAX_MEMBER_BYTES: usize = (MAX_PACKET_BYTES - PACKET_OVERHEAD_BYTES) / 2 - SECTION_OVERHEAD_BYTES;
/// Bytes of a member without its summary, by position and by id.
const AGE_BYTES: usize = 2;
const NAMED_AGE_BYTES: usize = 11;

const _: () = assert!(MAX_PACKET_BYTES < MAX_DATAGRAM_BYTES && MAX_MEMBER_BYTES / AGE_BYTES <= u8::MAX as usize);

/// Returns the bytes that `summary` adds to its member, with its offset.
fn count_summary_bytes(summary: Option<Summary>) -> usize {
    summary.map_or(0, |summary| 1 + count_encoded_bytes(&summary))
}

/// Fills datagrams with sections.
pub(super) struct Packer<'a, F> {
    packet: HeartbeatPacket<'a>,
    length: usize,
    total_length: usize,
    send: F,
}

impl<'a, F: FnMut(&[u8])> Packer<'a, F> {
    /// Each datagram gets the timestamps of `packet`.
    pub(super) fn new(packet: HeartbeatPacket<'a>, send: F) -> Self {
        Self { packet, length: 0, total_length: 0, send }
    }

    /// Returns a bound on the bytes of all sections so far.
    pub(super) fn get_total_length(&self) -> usize {
        self.total_length
    }

    pub(super) fn push_section(&mut self, section: HeartbeatSection<'a>, member_bytes: usize) {
        let length = SECTION_OVERHEAD_BYTES + member_bytes;
        if self.length > 0 && PACKET_OVERHEAD_BYTES + self.length + length > MAX_PACKET_BYTES {
            self.send_packet(true);
        }
        (self.length, self.total_length) = (self.length + length, self.total_length + length);
        self.packet.sections.push(section);
    }

    /// Adds the result of [`HeartbeatTable::encode_ages`], by position if that is possible and shorter, and the
    /// summaries in `selection`.
    pub(super) fn push_ages(
        &mut self,
        table: &HeartbeatTable,
        region: usize,
        ages: &'a [[u8; 2]],
        is_roster_shared: bool,
        selection: Selection,
    ) {
        let roster = &table.rosters[region];
        let get_summary = |position: usize| {
            let is_possible = roster.summary_revision > selection.get_revision() && ages[position][0] != NO_AGE;
            is_possible.then(|| table.summaries.select_summary(roster.get_index(position), selection))?
        };
        let positions = (0..ages.len()).filter(|position| ages[*position][0] != NO_AGE);
        if is_roster_shared && positions.clone().count() * NAMED_AGE_BYTES > ages.len() * AGE_BYTES {
            let mut position = 0;
            while position < ages.len() {
                let (first_position, mut summaries, mut length) = (position, Vec::new(), 0);
                while position < ages.len() {
                    let summary = get_summary(position);
                    let next_length = length + AGE_BYTES + count_summary_bytes(summary);
                    if next_length > MAX_MEMBER_BYTES {
                        break;
                    }
                    summaries.extend(summary.map(|summary| ((position - first_position) as u8, summary)));
                    (position, length) = (position + 1, next_length);
                }
                let (ages, first_position) = (ages[first_position..position].as_flattened(), first_position as u16);
                self.push_section(
                    HeartbeatSection::Ages { roster: roster.id, first_position, ages, summaries },
                    length,
                );
            }
        } else {
            let create_age = |position: usize| {
                let [age, tag] = ages[position];
                NamedAge { id: roster.get_id(position), age, tag, summary: get_summary(position) }
            };
            let (mut ages, mut length) = (Vec::new(), 0);
            for age in positions.map(create_age) {
                let age_bytes = NAMED_AGE_BYTES + count_summary_bytes(age.summary);
                if length + age_bytes > MAX_MEMBER_BYTES {
                    let section = HeartbeatSection::NamedAges { roster: roster.id, ages: std::mem::take(&mut ages) };
                    self.push_section(section, std::mem::take(&mut length));
                }
                ages.push(age);
                length += age_bytes;
            }
            if length > 0 {
                self.push_section(HeartbeatSection::NamedAges { roster: roster.id, ages }, length);
            }
        }
    }

    pub(super) fn send_packet(&mut self, is_continued: bool) {
        let packet =
            HeartbeatPacket { is_continued, sections: std::mem::take(&mut self.packet.sections), ..self.packet };
        (self.send)(&Datagram::Heartbeats(packet).encode());
        self.length = 0;
    }
}
