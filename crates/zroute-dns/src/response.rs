//! The record sections of a response, written under a size limit.
//!
//! hickory encodes the header, the question and the OPT record. The other records are written here
//! because every owner name is at a known offset, which avoids a search and an allocation per label
//! (see `journal/measurements/frontends.md`).

use std::net::{IpAddr, SocketAddr};

use hickory_proto::ProtoError;
use hickory_proto::op::{Edns, Header, HeaderCounts, Metadata, Query};
use hickory_proto::rr::{DNSClass, Record, RecordType};
use hickory_proto::serialize::binary::{BinEncodable, BinEncoder};

use crate::name::{TargetName, ZONE_WIRE_NAME, write_target_name};

const HEADER_LENGTH: usize = 12;

/// Length of an OPT record with an extended error, which is known only after the answers are written.
const OPT_RECORD_LENGTH: usize = 17;

/// Compression pointers have 14 bits (RFC 1035, section 4.1.4).
const MAX_POINTER_OFFSET: usize = 0x3fff;

/// A cached answer would route to stopped instances.
const TTL_SECONDS: u32 = 0;

/// The name server of a zone that every node serves to itself, as in RFC 6303.
const NAME_SERVER_WIRE_NAME: &[u8] = b"\x09localhost\x00";
const MAILBOX_WIRE_NAME: &[u8] = b"\x06nobody\x07invalid\x00";

/// The SOA serial numbers that mark a negative answer, also without EDNS and through a forwarder.
const FRESH_SERIAL: u32 = 1;
const STALE_SERIAL: u32 = 0;

/// Refresh, retry, expire and negative TTL. The zone has no secondaries, so only the last has an effect.
const SOA_TIMES: [u32; 4] = [3600, 1200, 604_800, TTL_SECONDS];

/// The section in which the SOA record is written.
#[derive(Clone, Copy)]
pub(crate) enum Section {
    Answer,
    Authority,
}

/// A reusable response buffer. Call `start`, add answers, then the authority record, then `finish`.
#[derive(Default)]
pub(crate) struct ResponseWriter {
    message: Vec<u8>,
    additional_section: Vec<u8>,
    /// The lengths of `message` and `additional_section` after the last answer with which both fit.
    committed_lengths: (usize, usize),
    counts: HeaderCounts,
    question_end: usize,
    size_limit: usize,
    is_truncated: bool,
}

impl ResponseWriter {
    /// Begins a response of at most `size_limit` bytes that repeats `question` in its original case.
    pub(crate) fn start(
        &mut self,
        question: Option<&Query>,
        size_limit: u16,
        has_edns: bool,
    ) -> Result<(), ProtoError> {
        self.message.clear();
        self.message.resize(HEADER_LENGTH, 0);
        self.counts.queries = question.is_some().into();
        self.size_limit = usize::from(size_limit) - if has_edns { OPT_RECORD_LENGTH } else { 0 };
        if let Some(question) = question {
            question.emit(&mut BinEncoder::with_offset(&mut self.message, HEADER_LENGTH as u32))?;
        }
        self.question_end = self.message.len();
        self.clear_records();
        Ok(())
    }

    /// Removes every record.
    pub(crate) fn clear_records(&mut self) {
        self.message.truncate(self.question_end);
        self.additional_section.clear();
        self.committed_lengths = (self.question_end, 0);
        self.counts = HeaderCounts { queries: self.counts.queries, ..HeaderCounts::default() };
        self.is_truncated = false;
    }

    /// Returns an upper bound on the number of address records of `record_type` that fit.
    pub(crate) fn estimate_address_capacity(&self, record_type: RecordType) -> usize {
        (self.size_limit - self.question_end) / if record_type == RecordType::AAAA { 28 } else { 16 }
    }

    pub(crate) fn has_answers(&self) -> bool {
        self.counts.answers > 0
    }

    /// Whether an answer was left out because of the size limit.
    pub(crate) fn is_truncated(&self) -> bool {
        self.is_truncated
    }

    /// Adds an A or AAAA answer if it fits. After one that does not, no answer may be added.
    pub(crate) fn add_address(&mut self, ip: IpAddr) {
        write_pointer(&mut self.message, HEADER_LENGTH);
        write_address(&mut self.message, ip);
        self.commit_answer();
    }

    /// Rotates the answers, which must all be addresses of one family, by `count` records.
    pub(crate) fn rotate_addresses(&mut self, count: u16) {
        let (answers, answer_count) = (&mut self.message[self.question_end..], self.counts.answers);
        if answer_count > 1 {
            answers.rotate_left(answers.len() / usize::from(answer_count) * usize::from(count % answer_count));
        }
    }

    /// Adds an SRV answer, and its target's address to the additional section, if both fit. HAProxy disables a server
    /// whose address is missing.
    pub(crate) fn add_service(&mut self, priority: u16, weight: u16, target: &TargetName<'_>, address: SocketAddr) {
        let mut target_offset = 0;
        write_pointer(&mut self.message, HEADER_LENGTH);
        write_record(&mut self.message, RecordType::SRV, |output| {
            for field in [priority, weight, address.port()] {
                output.extend_from_slice(&field.to_be_bytes());
            }
            target_offset = output.len();
            // RFC 2782 forbids compression of the target.
            write_target_name(output, target);
        });

        if target_offset <= MAX_POINTER_OFFSET {
            write_pointer(&mut self.additional_section, target_offset);
        } else {
            self.additional_section.extend_from_slice(&self.message[target_offset..]);
        }
        write_address(&mut self.additional_section, address.ip());
        self.commit_answer();
        self.counts.additionals = self.counts.answers;
    }

    /// Adds the NS answer of the apex.
    pub(crate) fn add_name_server(&mut self) {
        write_pointer(&mut self.message, HEADER_LENGTH);
        write_record(&mut self.message, RecordType::NS, |output| output.extend_from_slice(NAME_SERVER_WIRE_NAME));
        self.counts.answers += 1;
    }

    /// Adds the zone's SOA record. The question must be inside the zone. The record always fits in 512 bytes.
    pub(crate) fn add_start_of_authority(&mut self, section: Section, is_stale: bool) {
        const TYPE_AND_CLASS_LENGTH: usize = 4;
        write_pointer(&mut self.message, self.question_end - TYPE_AND_CLASS_LENGTH - ZONE_WIRE_NAME.len());
        write_record(&mut self.message, RecordType::SOA, |output| {
            output.extend_from_slice(NAME_SERVER_WIRE_NAME);
            output.extend_from_slice(MAILBOX_WIRE_NAME);
            output.extend(if is_stale { STALE_SERIAL } else { FRESH_SERIAL }.to_be_bytes());
            output.extend(SOA_TIMES.iter().flat_map(|number| number.to_be_bytes()));
        });
        match section {
            Section::Answer => self.counts.answers += 1,
            Section::Authority => self.counts.authorities += 1,
        }
    }

    /// Writes the header and the OPT record, and returns the message.
    pub(crate) fn finish(&mut self, metadata: Metadata, edns: Option<&Edns>) -> Result<&[u8], ProtoError> {
        self.message.extend_from_slice(&self.additional_section);
        if let Some(edns) = edns {
            let offset = self.message.len() as u32;
            Record::from(edns).emit(&mut BinEncoder::with_offset(&mut self.message, offset))?;
            self.counts.additionals += 1;
        }
        Header { metadata, counts: self.counts }.emit(&mut BinEncoder::new(&mut self.message))?;
        Ok(&self.message)
    }

    /// Counts the last answer, or removes it if it exceeds the size limit.
    fn commit_answer(&mut self) {
        if self.message.len() + self.additional_section.len() <= self.size_limit {
            self.counts.answers += 1;
            self.committed_lengths = (self.message.len(), self.additional_section.len());
        } else {
            let (message_length, additional_length) = self.committed_lengths;
            self.message.truncate(message_length);
            self.additional_section.truncate(additional_length);
            self.is_truncated = true;
        }
    }
}

fn write_pointer(output: &mut Vec<u8>, offset: usize) {
    output.extend_from_slice(&(0xc000 | offset as u16).to_be_bytes());
}

fn write_address(output: &mut Vec<u8>, ip: IpAddr) {
    match ip {
        IpAddr::V4(ip) => write_record(output, RecordType::A, |output| output.extend_from_slice(&ip.octets())),
        IpAddr::V6(ip) => write_record(output, RecordType::AAAA, |output| output.extend_from_slice(&ip.octets())),
    }
}

/// Writes the fields that follow a record's owner name.
fn write_record(output: &mut Vec<u8>, record_type: RecordType, write_data: impl FnOnce(&mut Vec<u8>)) {
    output.extend_from_slice(&u16::from(record_type).to_be_bytes());
    output.extend_from_slice(&u16::from(DNSClass::IN).to_be_bytes());
    output.extend_from_slice(&TTL_SECONDS.to_be_bytes());
    output.extend_from_slice(&[0; 2]);
    let data_start = output.len();
    write_data(output);
    let data_length = (output.len() - data_start) as u16;
    output[data_start - 2..data_start].copy_from_slice(&data_length.to_be_bytes());
}
