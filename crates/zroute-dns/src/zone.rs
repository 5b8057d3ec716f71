//! The content of the zone: which records a question gets from the route table.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use foldhash::HashSet;
use hickory_proto::op::{Query as Question, ResponseCode};
use hickory_proto::rr::{DNSClass, RecordType};
use zroute_table::{Freshness, InstanceBuffer, LastKnownReader, LookupError, Order, Query, Scope};

use crate::name::{DEFAULT_PORT_NAME, ParsedName, Prefix, TargetName, View, parse_hash, parse_name};
use crate::response::{ResponseWriter, Section};

/// Most instances that an answer is drawn from, also over TCP. It bounds the work per query.
pub const MAX_ANSWER_INSTANCES: usize = 256;

/// HAProxy divides an SRV weight by this, rounding up.
const WEIGHT_SCALE: u16 = 256;

/// The address of a placeholder. The kernel refuses a TCP connection to it without sending a packet.
const PLACEHOLDER_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::BROADCAST), 1);

/// Whether the queried name exists, or an error if the table cannot tell.
type NameResult = Result<bool, LookupError<()>>;

pub(crate) struct Zone {
    name_buffer: String,
    apps: AppRecords,
}

impl Zone {
    pub(crate) fn new(table: LastKnownReader) -> Self {
        let apps =
            AppRecords { table, instances: InstanceBuffer::default(), written: HashSet::default(), is_stale: false };
        Self { name_buffer: String::new(), apps }
    }

    /// Adds the records for `question` to `writer`. `rotation` selects the first of several addresses.
    pub(crate) fn write_records(
        &mut self,
        question: &Question,
        rotation: u16,
        writer: &mut ResponseWriter,
    ) -> ResponseCode {
        let record_type = question.query_type;
        if !matches!(question.query_class, DNSClass::IN | DNSClass::ANY)
            || matches!(record_type, RecordType::AXFR | RecordType::IXFR)
        {
            return ResponseCode::Refused;
        }
        let exists = match parse_name(&question.name, &mut self.name_buffer) {
            ParsedName::OutsideZone => return ResponseCode::Refused,
            ParsedName::App { app, scope, prefix, view } => {
                let question = AppQuestion { app, scope, prefix, view, record_type, rotation };
                match self.apps.write_answers(&question, writer) {
                    Ok(false) if view == View::Proxy => {
                        write_placeholder(&question, writer);
                        Ok(true)
                    }
                    result => result,
                }
            }
            _ if !self.apps.table.is_published() => return ResponseCode::ServFail,
            ParsedName::Nonexistent => Ok(false),
            ParsedName::ProxyRoot => Ok(true),
            ParsedName::Apex => {
                match record_type {
                    RecordType::SOA | RecordType::ANY => writer.add_start_of_authority(Section::Answer, false),
                    RecordType::NS => writer.add_name_server(),
                    _ => {}
                }
                Ok(true)
            }
        };
        let Ok(exists) = exists else {
            writer.clear_records();
            return ResponseCode::ServFail;
        };
        // RFC 2308, section 3: both kinds of negative answer carry the SOA record.
        if !writer.has_answers() && !writer.is_truncated() {
            writer.add_start_of_authority(Section::Authority, self.apps.is_stale);
        }
        if exists { ResponseCode::NoError } else { ResponseCode::NXDomain }
    }

    /// Returns whether `question` is about an app's name under `_proxy`.
    pub(crate) fn is_proxy_name(&mut self, question: &Question) -> bool {
        matches!(parse_name(&question.name, &mut self.name_buffer), ParsedName::App { view: View::Proxy, .. })
    }

    /// Returns whether the last call of [`Self::write_records`] has read last known routes, and clears that state.
    pub(crate) fn take_staleness(&mut self) -> bool {
        std::mem::take(&mut self.apps.is_stale)
    }
}

struct AppQuestion<'a> {
    app: &'a str,
    scope: Scope<'a>,
    prefix: Prefix<'a>,
    view: View,
    record_type: RecordType,
    rotation: u16,
}

impl AppQuestion<'_> {
    /// Returns the named port that the instances must have.
    fn get_required_port(&self) -> Option<&str> {
        if let Prefix::Service { port } = self.prefix { port } else { None }
    }

    fn accepts_address(&self, address: SocketAddr) -> bool {
        self.record_type == RecordType::ANY
            || self.record_type == if address.is_ipv4() { RecordType::A } else { RecordType::AAAA }
    }
}

/// Answers for a name without a route. After an answer without any address, nginx would not ask again for 11 s.
fn write_placeholder(question: &AppQuestion<'_>, writer: &mut ResponseWriter) {
    match question.record_type {
        RecordType::A | RecordType::ANY => writer.add_address(PLACEHOLDER_ADDRESS.ip()),
        RecordType::SRV => {
            let target = TargetName { hash: 0, id: None, region: "none", app: question.app, view: question.view };
            writer.add_service(0, 1, &target, PLACEHOLDER_ADDRESS);
        }
        _ => {}
    }
}

/// Returns the greatest common divisor.
fn compute_gcd(left: u16, right: u16) -> u16 {
    if right == 0 { left } else { compute_gcd(right, left % right) }
}

struct AppRecords {
    table: LastKnownReader,
    instances: InstanceBuffer,
    /// The addresses in the answer so far. A record set has no duplicates (RFC 2181, section 5).
    written: HashSet<SocketAddr>,
    /// A lookup for the current question was stale.
    is_stale: bool,
}

impl AppRecords {
    fn write_answers(&mut self, question: &AppQuestion<'_>, writer: &mut ResponseWriter) -> NameResult {
        use RecordType::{A, AAAA, ANY, SRV};
        match (question.prefix, question.record_type) {
            (Prefix::None, A | AAAA | ANY) => self.answer_addresses(question, writer),
            (Prefix::None, SRV) | (Prefix::Service { .. }, SRV | ANY) => self.answer_services(question, writer),
            (Prefix::Label { label, region }, _) => {
                if let Some(hash) = parse_hash(label) {
                    // Only a small app has such targets, but it may have grown to any size since the SRV answer.
                    self.load_instances(question, usize::MAX)?;
                    if self.write_target(question, hash, writer) {
                        return Ok(true);
                    }
                }
                self.load_instances_by_id(question.app, region, label)
            }
            (Prefix::TargetWithId { id, region, hash }, _) => {
                self.load_instances_by_id(question.app, region, id)?;
                Ok(self.write_target(question, hash, writer))
            }
            _ => self.load_instances(question, 1),
        }
    }

    fn load_instances(&mut self, question: &AppQuestion<'_>, limit: usize) -> NameResult {
        let query = Query { limit, scope: question.scope, order: Order::Stable };
        let freshness = match question.get_required_port() {
            Some(port) => self.table.lookup_port_into(question.app, port, query, &mut self.instances)?,
            None => self.table.lookup_into(question.app, query, &mut self.instances)?,
        };
        self.is_stale |= freshness == Freshness::Stale;
        Ok(!self.instances.is_empty())
    }

    fn load_instances_by_id(&mut self, app: &str, region: &str, id: &str) -> NameResult {
        self.is_stale |= self.table.lookup_id_into(app, region, id, &mut self.instances)? == Freshness::Stale;
        Ok(!self.instances.is_empty())
    }

    /// Reads one instance more than can fit, and reads further only if duplicates or the other address
    /// family left the response with room.
    fn answer_addresses(&mut self, question: &AppQuestion<'_>, writer: &mut ResponseWriter) -> NameResult {
        let mut limit = (writer.estimate_address_capacity(question.record_type) + 1).min(MAX_ANSWER_INSTANCES);
        loop {
            let exists = self.load_instances(question, limit)?;
            self.written.clear();
            self.write_addresses(question, writer);
            if writer.is_truncated() || self.instances.len() < limit || limit == MAX_ANSWER_INSTANCES {
                return Ok(exists);
            }
            writer.clear_records();
            limit = MAX_ANSWER_INSTANCES;
        }
    }

    fn write_addresses(&mut self, question: &AppQuestion<'_>, writer: &mut ResponseWriter) {
        for instance in self.instances.iter().filter(|instance| question.accepts_address(instance.address)) {
            if self.written.insert(SocketAddr::new(instance.address.ip(), 0)) {
                writer.add_address(instance.address.ip());
            }
            if writer.is_truncated() {
                break;
            }
        }
        // Most clients connect to the first address. Across regions the order is by distance instead.
        if question.scope != Scope::All && question.record_type != RecordType::ANY {
            writer.rotate_addresses(question.rotation);
        }
    }

    fn answer_services(&mut self, question: &AppQuestion<'_>, writer: &mut ResponseWriter) -> NameResult {
        let exists = self.load_instances(question, MAX_ANSWER_INSTANCES)?;
        // Another agent orders the instances differently, and finds one of a large app only by its ID.
        // An app with few instances of a port may be large too.
        let has_ids = self.instances.len() == MAX_ANSWER_INSTANCES || question.get_required_port().is_some();
        self.written.clear();
        let (mut priority, mut previous_rank) = (0, None);
        let weights = self.instances.iter().map(|instance| instance.weight);
        let (multiplier, divisor) = match question.view {
            View::Standard => (WEIGHT_SCALE.min(u16::MAX / weights.fold(1, u16::max)), 1),
            // A failure sets a server's weight in nginx to 0, and each request restores 1.
            View::Proxy => (1, weights.fold(0, compute_gcd).max(1)),
        };
        let port = question.get_required_port().unwrap_or(DEFAULT_PORT_NAME);
        for instance in self.instances.iter() {
            let address = instance.find_port_address(port).unwrap_or(instance.address);
            if !self.written.insert(address) {
                continue;
            }
            if previous_rank.replace(instance.region_rank).is_some_and(|rank| rank != instance.region_rank) {
                priority += 1;
            }
            let (hash, id) = (question.view.hash_target(&instance), has_ids.then_some(instance.id));
            let target = TargetName { hash, id, region: instance.region, app: question.app, view: question.view };
            writer.add_service(priority, instance.weight * multiplier / divisor, &target, address);
            if writer.is_truncated() {
                break;
            }
        }
        Ok(exists)
    }

    /// Returns whether one of the loaded instances has the target with this `hash`.
    fn write_target(&self, question: &AppQuestion<'_>, hash: u64, writer: &mut ResponseWriter) -> bool {
        let instance = self.instances.iter().find(|instance| question.view.hash_target(instance) == hash);
        let address = instance.map(|instance| instance.address);
        if let Some(address) = address.filter(|&address| question.accepts_address(address)) {
            writer.add_address(address.ip());
        }
        address.is_some()
    }
}
