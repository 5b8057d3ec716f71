//! Turns arbitrary bytes into wire values. The property tests, the golden files and the fuzz targets share it.
//!
//! Names and versions come from small sets, so that values often refer to each other and to a [`Fixture`]'s state.
//!
//! [`Fixture`]: crate::fixture::Fixture

use arbitrary::{Arbitrary, Unstructured};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;
use zroute_proto::limits::VERSION_LIMIT;
use zroute_proto::wire::*;
use zroute_proto::{
    Change, Content, Dot, DotSet, HistoryDelta, LegacyDrain, LegacyEpoch, LegacyState, NodeId, Page, PageRequest,
    RangeSet, SettingEntry, SettingKey, Snapshot, TransactionHeader, Usage, WriterId, WriterRecord,
};

use crate::fixture::{NAMES, get_address, get_region};
use crate::inputs::{FIRST_VERSION, WRITER, create_snapshot, create_upsert, encode_changes, replace_seen_dots};

pub(crate) const DATAGRAM_KINDS: u8 = 8;
pub(crate) const NOTICE_KINDS: u8 = 3;
pub(crate) const MESSAGE_KINDS: u8 = 16;
pub(crate) const PAYLOAD_KINDS: u8 = 16;
pub(crate) const REPLY_KINDS: u8 = 5;
const ROW_IDS: [&str; 6] = ["a", "b", "c", "d", "e", "f"];

pub(crate) struct Generator<'a> {
    input: Unstructured<'a>,
    /// Values may break the rules that decoders and validation enforce.
    allows_invalid: bool,
    /// The nonce of the node's last head query. A fuzzer could not guess it.
    pub last_nonce: u64,
}

impl<'a> Generator<'a> {
    pub(crate) fn new(input: &'a [u8], allows_invalid: bool) -> Self {
        Self { input: Unstructured::new(input), allows_invalid, last_nonce: 0 }
    }

    pub(crate) fn is_exhausted(&self) -> bool {
        self.input.is_empty()
    }

    pub(crate) fn draw<T: Arbitrary<'a> + Default>(&mut self) -> T {
        self.input.arbitrary().unwrap_or_default()
    }

    pub(crate) fn draw_below(&mut self, end: u8) -> u8 {
        self.draw::<u8>() % end
    }

    pub(crate) fn choose<T: Copy>(&mut self, options: &[T]) -> T {
        options[usize::from(self.draw::<u8>()) % options.len()]
    }

    fn draw_is_invalid(&mut self) -> bool {
        self.allows_invalid && self.draw_below(16) == 15
    }

    fn draw_list<T>(&mut self, mut draw_item: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.draw_below(4)).map(|_| draw_item(self)).collect()
    }

    /// Returns a small number, a number near [`FIRST_VERSION`], or one at a boundary.
    pub(crate) fn draw_number(&mut self) -> u64 {
        let offset = u64::from(self.draw_below(8));
        match self.draw_below(16) {
            _ if self.draw_is_invalid() => self.choose(&[VERSION_LIMIT + 4, 1 << 62, u64::MAX]) - offset,
            0..4 => offset,
            4..10 => FIRST_VERSION,
            10..13 => FIRST_VERSION + offset,
            13 => FIRST_VERSION + 16 * offset,
            14 => FIRST_VERSION - offset,
            _ => VERSION_LIMIT - 100 - offset,
        }
    }

    fn draw_nonce(&mut self) -> u64 {
        if self.draw() { self.draw_number() } else { self.last_nonce }
    }

    fn draw_id(&mut self) -> NodeId {
        NodeId::from_name(self.choose(&NAMES))
    }

    fn draw_writer(&mut self) -> WriterId {
        self.choose(&[WRITER, WRITER, WRITER, WriterId(8), WriterId(1 << 40), WriterId::LEGACY])
    }

    fn draw_coverage(&mut self) -> DotSet {
        let mut dots = DotSet::default();
        for _ in 0..self.draw_below(4) {
            let start = self.draw_number();
            dots.insert(self.draw_writer().get_dots(start..start.saturating_add(self.draw_below(8).into())));
        }
        dots
    }

    fn draw_ranges(&mut self) -> RangeSet<u64> {
        self.draw_coverage().iter_ranges().map(|range| range.get_versions()).collect()
    }

    fn draw_head(&mut self) -> Head {
        let (digest, register_hash) = (self.draw_below(2).into(), self.draw_below(2).into());
        Head { owner: self.draw_id(), coverage: self.draw_coverage(), digest, register_hash }
    }

    fn draw_owner_head(&mut self) -> OwnerHead {
        OwnerHead { coverage: self.draw_coverage(), writer: self.draw_writer(), boot_id: self.draw_below(2).into() }
    }

    fn draw_record(&mut self) -> WriterRecord {
        let (id, added) = (self.draw_writer(), self.draw_coverage());
        let min_start = if self.draw_is_invalid() { 0 } else { added.get_version_end().min(VERSION_LIMIT - 50) };
        let (start, parent) = (self.draw_number().max(min_start), self.draw::<bool>().then(|| self.draw_writer()));
        WriterRecord {
            id,
            start,
            boot_id: self.draw_below(2).into(),
            table_id: self.draw_below(2).into(),
            min_verified_version: self.draw_number(),
            parent,
            added,
        }
    }

    fn draw_setting(&mut self, dot: Dot) -> SettingEntry {
        let key = if self.draw() { SettingKey::Mute(self.choose(&NAMES).into()) } else { SettingKey::Drain };
        SettingEntry { key, dot, is_enabled: self.draw() }
    }

    fn draw_legacy_state(&mut self) -> LegacyState {
        let (start, min_routable_version) = (self.draw_number(), self.draw_number());
        let epoch = LegacyEpoch { start, min_routable_version, boot_id: self.draw_below(2).into() };
        LegacyState { epoch, drain: LegacyDrain { sequence: self.draw_number(), is_drained: self.draw() } }
    }

    /// Returns at least one change, each with a different id.
    pub(crate) fn draw_changes(&mut self) -> Vec<Change<'static>> {
        let first = usize::from(self.draw_below(3));
        let ids = &ROW_IDS[first..=first + usize::from(self.draw_below(4))];
        let draw_change = |id: &&'static str| {
            let mut content = Content {
                app: self.choose(&["web", "api"]),
                address: self.choose(&["10.0.0.1:80", "[fdaa::3]:8080"]).parse().unwrap(),
                state: self.draw_below(4),
                weight: self.choose(&[1, 100, u16::MAX]),
                metadata: self.choose(&[&b""[..], b"\x01\x07release\x03v42"]),
                // None, a current lease, and a verdict on version 7 of writer 8: an expired lease and an HTTP status of 503.
                health: self.choose(&[
                    &b""[..],
                    b"\0\x01\x0a\0\0\0\0",
                    b"\x01\x01\x0a\x01\x01\x02/h\x01\x01\x01\x05\xf7\x03\x01\x07\x08",
                ]),
            };
            if self.draw_is_invalid() {
                (content.state, content.weight, content.metadata) = (self.draw(), self.draw(), &content.metadata[..0]);
            }
            let id = if self.draw_is_invalid() { "a" } else { id };
            Change::new(id, (self.draw_below(4) != 3).then_some(content))
        };
        ids.iter().map(draw_change).collect()
    }

    pub(crate) fn draw_transaction(&mut self) -> (TransactionHeader, Vec<u8>) {
        let mut changes = self.draw_changes();
        let control_id = self.choose(&["", "", "", "*", "+/drain", "-/drain", "+/mute/nrt-3"]);
        changes.extend((!control_id.is_empty()).then(|| Change::new(control_id, None)));
        let header = TransactionHeader {
            owner: self.draw_id(),
            writer: self.draw_writer().max(WriterId(1)),
            first_version: if self.draw_is_invalid() {
                self.draw_number()
            } else {
                FIRST_VERSION + u64::from(self.draw_below(16))
            },
            change_count: if self.draw_is_invalid() { self.draw() } else { changes.len() as u32 },
            commit_time_ms: if self.draw_is_invalid() { self.draw_number() } else { self.draw::<u32>().into() },
            replaces_route: self.draw(),
            actor: None,
        };
        (header, encode_changes(&changes))
    }

    fn draw_snapshot(&mut self, owner: NodeId) -> Box<Snapshot> {
        let mut snapshot = create_snapshot(owner, self.draw_below(24).into(), &self.draw_changes());
        snapshot.held.insert_all(&self.draw_coverage());
        let (records, mut seen) = (self.draw_list(Self::draw_record), self.draw_coverage());
        if !self.draw_is_invalid() {
            seen = seen
                .union(&snapshot.seen)
                .union(&snapshot.held)
                .union(&records.iter().map(WriterRecord::get_dot).collect());
        }
        let mut snapshot = replace_seen_dots(snapshot, seen);
        let HistoryDelta { records: all_records, deletes, settings, legacy, .. } = &mut snapshot.history;
        all_records.extend(records);
        let [forgotten, replacement] =
            [(); 2].map(|()| self.draw::<bool>().then(|| snapshot.seen.get_writer_end(WRITER).max(1) - 1));
        (deletes[0].forgotten, deletes[0].replacement) = (forgotten.unwrap_or(0), replacement.unwrap_or(0));
        settings.extend(snapshot.seen.iter().take(self.draw_below(3).into()).map(|dot| self.draw_setting(dot)));
        *legacy = self.draw::<bool>().then(|| self.draw_legacy_state());
        Box::new(snapshot)
    }

    fn draw_entry(&mut self) -> MapEntry {
        let node = self.choose(&NAMES);
        let mut links = self.draw_list(|generator| RecordLink {
            id: generator.draw_id(),
            rtt_ms: generator.choose(&[0, 1, 80, u16::MAX]),
            is_working: generator.draw(),
            is_selected: generator.draw(),
        });
        links.sort_by_key(|link| link.id);
        links.dedup_by_key(|link| link.id);
        let record = LinkRecord {
            node: node.into(),
            region: if self.draw_is_invalid() { self.choose(&["nrt", "ams", "all"]) } else { get_region(node) }.into(),
            unknown_fields: UnknownFields(self.draw_list(Self::draw).into()),
            region_distance: self.choose(&[
                RegionDistance::Unmeasured,
                RegionDistance::Near,
                RegionDistance::Far { rtt_ms: 220 },
            ]),
            address: get_address(node),
            incarnation: self.draw_number(),
            sequence: self.draw_number(),
            boot_id: self.draw_below(2).into(),
            lock_id: self.draw(),
            uptime_s: self.draw(),
            superseded_incarnations: self.draw_list(Self::draw_number),
            is_established: self.draw(),
            is_ready: self.draw(),
            is_provisional: self.draw(),
            last_writer: self.draw::<bool>().then(|| self.draw_writer()),
            links,
        };
        let removal = self.draw_removal();
        let death =
            self.draw::<bool>().then(|| ReportedDeath { dead_for_ms: self.draw_number(), is_unverified: self.draw() });
        MapEntry { record, removal, death }
    }

    fn draw_removal(&mut self) -> Option<Removal> {
        let draw_counter = |generator: &mut Self| generator.choose(&[0, 1, 2, u32::MAX]);
        self.draw::<bool>().then(|| Removal {
            sequence: draw_counter(self),
            writers: self
                .draw_list(|generator| {
                    (
                        generator.draw_writer(),
                        WriterRemoval { counter: draw_counter(generator), version_end: generator.draw_number() },
                    )
                })
                .into_iter()
                .collect(),
        })
    }

    pub(crate) fn draw_datagram<'b>(&mut self, kind: u8, items: &'b [u8]) -> Datagram<'b> {
        match kind {
            0 => Datagram::Hello(Hello {
                id: self.draw_id(),
                region: self.choose(&["nrt", "syd"]),
                incarnation: self.draw_number(),
                nonce: self.draw_below(4).into(),
                sent_at_us: self.draw_number(),
                echo_us: self.draw::<bool>().then(|| self.draw_number()),
                root: (self.draw_id(), self.draw_number()),
                next_sequence: self.draw_number(),
                subscription_ms: self.draw(),
                needs_bulk: self.draw(),
                is_forwarding: self.draw(),
                is_joined: self.draw(),
                needs_link: self.draw(),
                needs_reply: self.draw(),
                needs_redundancy: self.draw(),
                lacks_members: self.draw(),
                needs_whole_rows: self.draw(),
                baseline: Lateness(self.draw_below(200).into()),
                lateness: Lateness([0, 400, u16::MAX][usize::from(self.draw_below(3))]),
                padding: Padding { is_requested: self.draw(), is_present: self.draw() },
            }),
            1 => Datagram::Data {
                sequence: self.draw_number(),
                sent_at_ms: self.draw_number() as u32,
                is_urgent: self.draw(),
                items,
            },
            2 => Datagram::Tail { next_sequence: self.draw_number() },
            3 => Datagram::Nack(self.draw_ranges()),
            4 => Datagram::StandbyHello(StandbyHello {
                lateness: Lateness([0, 400, u16::MAX][usize::from(self.draw_below(3))]),
                next_sequence: self.draw_number(),
                subscription_ms: self.draw(),
                padding: Padding { is_requested: self.draw(), is_present: self.draw() },
            }),
            5 => Datagram::Heartbeats(self.draw_heartbeats(items)),
            6 => Datagram::Congestion(Congestion {
                bytes_per_second: self.draw_number() as u32,
                is_severe: self.draw_number().is_multiple_of(2),
            }),
            _ => Datagram::VerbatimNack(self.draw_ranges()),
        }
    }

    fn draw_heartbeats<'b>(&mut self, bytes: &'b [u8]) -> HeartbeatPacket<'b> {
        let region = xxh3_64(self.choose(&["nrt", "syd"]).as_bytes()) as u32;
        let roster = RosterId { region, digest: self.draw_id().0 as u32 };
        let origin =
            StopOrigin { inherited_end: self.draw_number(), first_end: self.draw_number(), live_count: self.draw() };
        let origin = self.draw::<bool>().then_some(origin);
        let process = ProcessId { boot: self.draw_below(3).into(), incarnation: self.draw_below(3).into() };
        let history = HistoryId { writer: self.draw_record().id, dot_hash: self.draw::<bool>().then(|| self.draw()) };
        let summary =
            Summary { process, history, stop_end: self.draw_number(), stop_count: self.draw_number(), origin };
        let (first_position, summaries) = (self.draw_number() as u16, vec![(self.draw_below(4), summary)]);
        let (id, summary) = (self.draw_id(), self.draw::<bool>().then_some(summary));
        let sections = vec![
            HeartbeatSection::Ages { roster, first_position, ages: bytes, summaries },
            HeartbeatSection::NamedAges {
                roster,
                ages: vec![NamedAge { id, age: self.draw(), tag: self.draw(), summary }],
            },
            HeartbeatSection::Request { roster, positions: bytes },
            HeartbeatSection::SummaryRequest { roster, positions: bytes },
        ];
        let (sent_at_ms, echo_ms) = (self.draw_number(), self.draw::<bool>().then(|| self.draw_number()));
        let delay = DelayReport { excess_ms: self.draw_number() as u16, hop_count: self.draw() };
        HeartbeatPacket { sent_at_ms, echo_ms, needs_echo: self.draw(), is_continued: self.draw(), delay, sections }
    }

    pub(crate) fn draw_notice(&mut self, kind: u8) -> Notice {
        match kind {
            0 => Notice::Record { origin: self.draw_id(), entry: self.draw_entry() },
            1 => Notice::WriterCreated { owner: self.draw_id(), record: self.draw_record() },
            _ => Notice::BulkSent { owner: self.draw_id(), coverage: self.draw_coverage(), delay_ms: self.draw() },
        }
    }

    /// Returns an encoded transaction or notice.
    pub(crate) fn draw_item(&mut self) -> Bytes {
        match self.draw_below(2 * NOTICE_KINDS) {
            kind @ ..NOTICE_KINDS => self.draw_notice(kind).encode(),
            _ => {
                let (header, changes) = self.draw_transaction();
                header.encode(&changes)
            }
        }
    }

    /// Returns one of the two halves of a transaction, or a part with arbitrary positions.
    pub(crate) fn draw_part(&mut self) -> Part {
        let (header, changes) = self.draw_transaction();
        let transaction = header.encode(&changes);
        let part = Part::split(&header, &transaction).next().unwrap();
        let (position, middle) = (self.draw_below(2).into(), transaction.len() / 2);
        let content = if position == 0 { transaction.slice(..middle) } else { transaction.slice(middle..) };
        let part_count = if self.draw_is_invalid() { self.choose(&[0, 1, 3, u32::MAX]) } else { 2 };
        Part { position, part_count, content, ..part }
    }

    fn draw_page(&mut self, owner: NodeId) -> Box<Page> {
        let mut snapshot = *self.draw_snapshot(owner);
        if !self.draw_is_invalid() {
            let offset = self.draw_coverage().get_version_end().saturating_sub(FIRST_VERSION).min(1 << 40);
            let entry = create_snapshot(owner, offset, &[create_upsert("a", zroute_table::State::Running, 1)]);
            snapshot = Snapshot { seen: snapshot.seen.union(&entry.seen), history: snapshot.history, ..entry };
        }
        let owner_usage = Usage { row_count: self.draw_number() as usize, byte_count: self.draw_number() as usize };
        Box::new(Page {
            covered: snapshot.sent.clone(),
            snapshot,
            owner_usage,
            retry_offset_ms: self.draw_number() as u32,
        })
    }

    fn draw_page_request(&mut self) -> PageRequest {
        PageRequest {
            skipped: self.draw_coverage(),
            max_bytes: self.draw_number() as u32,
            retry_offset_ms: self.draw_number() as u32,
        }
    }

    fn draw_reply(&mut self, kind: u8) -> (NodeId, FetchReply) {
        let owner = self.draw_id();
        let reply = match kind {
            0 => FetchReply::Snapshot(self.draw_snapshot(owner)),
            1 => FetchReply::Unavailable,
            2 => FetchReply::InProgress,
            3 => FetchReply::Incoming,
            _ => FetchReply::Page(self.draw_page(owner)),
        };
        (owner, reply)
    }

    fn draw_routed(&mut self, kind: u8) -> Routed {
        let source = self.draw_id();
        let payload = match kind {
            0 => Payload::HeadQuery(self.draw_number()),
            15 => Payload::Extension(self.draw(), self.draw_list(Self::draw).into()),
            1 => Payload::HeadAnswer(self.draw_nonce(), self.draw_owner_head()),
            2 => Payload::Ahead(self.draw_coverage()),
            3 => Payload::Quarantined(self.draw_coverage()),
            4 => Payload::SnapshotQuery(self.draw_id(), self.draw_coverage(), self.draw_page_request()),
            5 => {
                let owner = self.draw_id();
                Payload::SnapshotAnswer(self.draw_snapshot(owner))
            }
            6 => Payload::SurveyQuery(self.draw_number(), self.draw_list(Self::draw_head)),
            11 => {
                let owner = self.draw_id();
                Payload::SnapshotPage(self.draw_page(owner))
            }
            12 => {
                let [stopped, failed] = [(); 2].map(|()| self.draw_coverage());
                Payload::Withdrawn(Box::new(WithdrawnRows { stopped, failed }))
            }
            13 => Payload::WriterQuery(self.draw_id(), self.draw_writer()),
            14 => Payload::WriterAnswer(self.draw_id(), self.draw_list(Self::draw_record)),
            8 => Payload::Diverged,
            9 => Payload::HolderQuery(self.draw_number()),
            10 => Payload::HolderAnswer {
                incarnation: self.draw_number(),
                held: self.draw_coverage(),
                missing: Box::new(self.draw_coverage()),
                is_provisional: self.draw_number().is_multiple_of(2),
                stored_fleet: Some(self.draw_number()).map(|number| zroute_proto::wire::StoredFleet {
                    member_count: number as usize,
                    own_sequence: number ^ 1,
                    peer_sequence: number ^ 2,
                }),
                removal: self.draw_removal().map(Box::new),
            },
            _ => {
                let report = SurveyReport {
                    description: "0.1.0".into(),
                    is_ready: self.draw(),
                    row_count: self.draw_number(),
                    digest: self.draw_number(),
                    lagging_owners: self.draw_list(Self::draw_id),
                    differing_owners: self.draw_list(Self::draw_id),
                    incompatible_peer: self.draw::<bool>().then(|| get_address(NAMES[0])),
                };
                Payload::SurveyAnswer(self.draw_number(), Box::new(report))
            }
        };
        let destinations = if kind == 0 { self.draw_list(Self::draw_id) } else { vec![self.draw_id()] };
        Routed { source, destinations: destinations.into(), hop_count: self.choose(&[0, 23, u8::MAX]), payload }
    }

    /// Returns a non-empty subset of the kinds below `kind_count`, which is all of them for half of the inputs.
    fn draw_kinds(&mut self, kind_count: u8) -> std::ops::Range<u8> {
        let kind = self.draw_below(2 * kind_count);
        if kind < kind_count { kind..kind + 1 } else { 0..kind_count }
    }

    pub(crate) fn draw_message(&mut self, kind: u8) -> Message {
        match kind {
            0 => Message::Digest { map_buckets: self.draw_list(Self::draw), head_buckets: self.draw_list(Self::draw) },
            1 => Message::Differences(Differences {
                phase: self.choose(&[Phase::Joining, Phase::CatchingUp, Phase::Ready]),
                entries: self.draw_list(Self::draw_entry),
                entry_stamps: self
                    .draw_list(|generator| (generator.draw_id(), generator.draw_number(), generator.draw_removal())),
                heads: self.draw::<bool>().then(|| self.draw_list(Self::draw_head)),
                is_name_running: self.draw(),
            }),
            2 => Message::EntryRequest(self.draw_list(Self::draw_id)),
            3 => Message::Entries(self.draw_list(Self::draw_entry)),
            4 => Message::Notice(self.draw_item()),
            5 => Message::FetchRequests(self.draw_list(|generator| FetchRequest {
                page: generator.draw_page_request(),
                owner: generator.draw_id(),
                seen: generator.draw_coverage(),
                missing: generator.draw_coverage(),
            })),
            6 => Message::FetchReplies(self.draw_kinds(REPLY_KINDS).map(|kind| self.draw_reply(kind)).collect()),
            7 => Message::Merged(self.draw_list(|generator| (generator.draw_id(), generator.draw_coverage()))),
            8 => Message::HeadRequest {
                nonce: self.draw_nonce(),
                max_age_ms: self.draw_nonce(),
                owners: self.draw_list(Self::draw_id),
            },
            9 => Message::HeadReplies(
                self.draw_list(|generator| (generator.draw_id(), generator.draw_nonce(), generator.draw_owner_head())),
            ),
            10 => Message::Routed(self.draw_kinds(PAYLOAD_KINDS).map(|kind| self.draw_routed(kind)).collect()),
            11 => Message::MessageRejected,
            12 => Message::BulkOffer(self.draw_list(|generator| ItemId(generator.draw_number()))),
            13 => Message::BulkRequest(self.draw_list(|generator| ItemId(generator.draw_number()))),
            14 => Message::RepliesConsumed(self.draw_number()),
            _ => Message::Propagation(
                self.draw_list(|generator| PropagationQuery {
                    id: generator.draw_nonce(),
                    owner: generator.draw_id(),
                    mark: postcard::from_bytes(&postcard::to_stdvec(&generator.draw_coverage()).unwrap())
                        .unwrap_or_default(),
                    hop_count: generator.draw(),
                    destinations: generator.draw_list(Self::draw_id),
                }),
                self.draw_list(|generator| PropagationAnswer {
                    id: generator.draw_nonce(),
                    shown: generator.draw_ranges(),
                    muted: generator.draw_ranges(),
                }),
            ),
        }
    }
}
