//! One request in, at most one response out: header checks, EDNS and the size limit.

use std::sync::Arc;

use hickory_proto::op::{Edns, MessageType, Metadata, OpCode, ResponseCode};
use hickory_proto::rr::RecordType;
use hickory_proto::rr::rdata::opt::EdnsOption;

use crate::request::{Request, RequestEdns};
use crate::response::ResponseWriter;
use crate::statistics::Counters;
use crate::zone::Zone;

/// The UDP limit without EDNS, and the least that EDNS can advertise (RFC 6891, section 6.2.5).
const MIN_UDP_PAYLOAD: u16 = 512;

/// The UDP limit for loopback clients: HAProxy's largest `accepted_payload_size`.
const MAX_LOOPBACK_UDP_PAYLOAD: u16 = 8192;

/// The UDP limit for other clients: the largest payload that no IPv6 path fragments.
const MAX_REMOTE_UDP_PAYLOAD: u16 = 1232;

/// Largest UDP request that is read. A query with the longest name and the usual options has under 400 bytes.
pub(crate) const MAX_UDP_REQUEST_LENGTH: usize = MAX_REMOTE_UDP_PAYLOAD as usize;

/// The EDNS option for an extended error, and its codes for a last known answer and for a stale denial, which is no
/// cached one (RFC 8914, sections 2, 4.4 and 4.15).
const EXTENDED_ERROR_OPTION: u16 = 15;
const STALE_ANSWER: u16 = 3;
const NOT_READY: u16 = 14;

/// How a request arrived, which determines the size limit of the response.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Transport {
    LoopbackUdp,
    RemoteUdp,
    Tcp,
}

impl Transport {
    fn get_size_limit(self, edns: Option<RequestEdns>) -> u16 {
        let advertised_size = edns.map_or(MIN_UDP_PAYLOAD, |edns| edns.max_payload);
        match self {
            Self::LoopbackUdp => advertised_size.clamp(MIN_UDP_PAYLOAD, MAX_LOOPBACK_UDP_PAYLOAD),
            Self::RemoteUdp => advertised_size.clamp(MIN_UDP_PAYLOAD, MAX_REMOTE_UDP_PAYLOAD),
            Self::Tcp => u16::MAX,
        }
    }
}

/// The state of one serving thread.
pub(crate) struct Responder {
    zone: Zone,
    writer: ResponseWriter,
    counters: Arc<Counters>,
}

impl Responder {
    pub(crate) fn new(zone: Zone, counters: Arc<Counters>) -> Self {
        Self { zone, writer: ResponseWriter::default(), counters }
    }

    /// Returns the response to `request_bytes`, or `None` if they are not a request.
    pub(crate) fn handle_request(&mut self, request_bytes: &[u8], transport: Transport) -> Option<&[u8]> {
        // Answering a response could start a loop between two servers.
        let request = Request::decode(request_bytes);
        let Some(Request { header, question, edns, is_well_formed }) =
            request.filter(|request| request.header.metadata.message_type == MessageType::Query)
        else {
            self.counters.count_dropped_message();
            return None;
        };

        self.writer.start(question.as_ref(), transport.get_size_limit(edns), edns.is_some()).ok()?;
        let response_code = match &question {
            _ if edns.is_some_and(|edns| edns.version > 0) => ResponseCode::BADVERS,
            _ if header.metadata.op_code != OpCode::Query => ResponseCode::NotImp,
            Some(question) if is_well_formed => self.zone.write_records(question, header.metadata.id, &mut self.writer),
            _ => ResponseCode::FormErr,
        };
        // nginx, which sends no EDNS, would keep its instances and miss stops for 11 s. After a timeout it waits 1 s.
        // Every other name gets a response, as RFC 8906 requires.
        if response_code == ResponseCode::ServFail
            && edns.is_none()
            && transport != Transport::Tcp
            && question
                .is_some_and(|question| question.query_type == RecordType::SRV && self.zone.is_proxy_name(&question))
        {
            self.counters.count_dropped_message();
            return None;
        }

        let mut metadata = Metadata::response_from_request(&header.metadata);
        metadata.response_code = response_code;
        metadata.authoritative = matches!(response_code, ResponseCode::NoError | ResponseCode::NXDomain);
        // Over TCP the client has no larger transport to retry on, so the subset is the answer.
        metadata.truncation = self.writer.is_truncated() && transport != Transport::Tcp;
        self.counters.count_response(&metadata);

        let is_stale = self.zone.take_staleness() && metadata.authoritative;
        let edns = edns.map(|request_edns| {
            let mut edns = Edns::new();
            edns.set_max_payload(MAX_UDP_REQUEST_LENGTH as u16)
                .set_rcode_high(response_code.high())
                .set_dnssec_ok(request_edns.is_dnssec_ok);
            if is_stale {
                let code = if response_code == ResponseCode::NXDomain { NOT_READY } else { STALE_ANSWER };
                edns.options_mut().insert(EdnsOption::Unknown(EXTENDED_ERROR_OPTION, code.to_be_bytes().into()));
            }
            edns
        });
        self.writer.finish(metadata, edns.as_ref()).ok()
    }
}
