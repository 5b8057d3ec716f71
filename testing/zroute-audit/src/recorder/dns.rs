//! DNS queries to one agent, and the comparison of each answer's staleness with that of shared memory.

use std::net::IpAddr;
use std::time::Duration;

use anyhow::{Result, ensure};
use hickory_proto::op::{Edns, Message, Query, ResponseCode};
use hickory_proto::rr::rdata::opt::{EdnsCode, EdnsOption};
use hickory_proto::rr::{Name, RData, RecordType};
use tokio::net::UdpSocket;
use zroute_table::LookupError;

use super::lookups;
use super::node::Node;
use crate::history::{Event, Source};
use crate::plan::{MILLISECOND, Time};

const DNS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PAYLOAD_BYTES: u16 = 1_232;
/// The EDNS option and the two INFO-CODEs of RFC 8914.
const EXTENDED_ERROR_OPTION: u16 = 15;
const STALE_ANSWER: u16 = 3;
const NOT_READY: u16 = 14;
/// The serial number in the SOA record of a stale negative answer.
const STALE_SERIAL: u32 = 0;
/// The table can change twice between the lookups around one query, so only this many consecutive mismatches are reported.
const MISMATCH_QUERY_COUNT: usize = 3;
const MISMATCH_RETRY_INTERVAL: Time = 100 * MILLISECOND;

#[derive(Debug)]
struct DnsAnswer {
    response_code: ResponseCode,
    addresses: Vec<IpAddr>,
    /// The response has every mark of staleness that is documented for its code and its query.
    is_stale: bool,
    /// There is such a mark.
    can_be_marked: bool,
    /// The data of all other extended errors.
    unexpected_errors: Vec<Vec<u8>>,
}

/// Whether shared memory was stale for the app directly before and after a query. `None` if no table is published.
type TableStaleness = [Option<bool>; 2];

impl DnsAnswer {
    fn decode(response: &Message, has_edns: bool) -> Self {
        let expected_info_code = match response.response_code {
            ResponseCode::NoError => Some(STALE_ANSWER),
            ResponseCode::NXDomain => Some(NOT_READY),
            _ => None,
        };
        // Optional text follows the INFO-CODE.
        let is_expected = |data: &Vec<u8>| expected_info_code.is_some_and(|code| data.starts_with(&code.to_be_bytes()));
        let options =
            response.edns.iter().flat_map(|edns| edns.options().get_all(EdnsCode::from(EXTENDED_ERROR_OPTION)));
        let get_data = |option: &EdnsOption| match option {
            EdnsOption::Unknown(_, data) => data.clone(),
            _ => Vec::new(),
        };
        let (expected_errors, unexpected_errors): (Vec<_>, Vec<_>) = options.map(get_data).partition(is_expected);
        let is_nxdomain = response.response_code == ResponseCode::NXDomain;
        let has_stale_serial = response
            .authorities
            .iter()
            .any(|record| matches!(&record.data, RData::SOA(soa) if soa.serial == STALE_SERIAL));
        let marks = [has_edns.then_some(!expected_errors.is_empty()), is_nxdomain.then_some(has_stale_serial)];
        Self {
            response_code: response.response_code,
            addresses: response.answers.iter().filter_map(|record| record.data.ip_addr()).collect(),
            is_stale: marks.contains(&Some(true)) && !marks.contains(&Some(false)),
            can_be_marked: expected_info_code.is_some() && (has_edns || is_nxdomain),
            unexpected_errors,
        }
    }

    /// Returns the events to record besides the addresses. `probe_owner` is given if `app` is its plain probe.
    fn list_events(&self, app: &str, probe_owner: Option<u16>, table_staleness: TableStaleness) -> Vec<Event> {
        let response_code = self.response_code;
        let report_error = |data| {
            Event::WrongAnswer(format!("DNS answered {response_code:?} for {app} with the extended error {data:?}"))
        };
        // An extended error exempts NXDOMAIN only if shared memory, whose staleness other checks bound, confirms it.
        let is_confirmed_stale = self.is_stale && table_staleness.contains(&Some(true));
        let empty_answer = probe_owner.filter(|_| response_code == ResponseCode::NXDomain).map(|owner| {
            if is_confirmed_stale {
                Event::StaleNxdomain { owner }
            } else {
                Event::EmptyAnswer { owner, source: Source::Dns }
            }
        });
        self.unexpected_errors.iter().map(report_error).chain(empty_answer).collect()
    }

    /// Returns whether this answer denies an app for which both lookups had a route, fresh or last known.
    fn denies_route(&self, table_routes: [bool; 2]) -> bool {
        self.response_code == ResponseCode::NXDomain && table_routes == [true; 2]
    }

    /// Returns whether this answer is stale and both lookups were fresh, or the reverse.
    fn contradicts_table(&self, table_staleness: TableStaleness) -> bool {
        self.can_be_marked && table_staleness == [Some(!self.is_stale); 2]
    }
}

fn build_query(app: &str, has_edns: bool) -> Result<Message> {
    let mut query = Message::query();
    query.add_query(Query::query(Name::from_ascii(format!("all.{app}.zroute.internal."))?, RecordType::AAAA));
    if has_edns {
        let mut edns = Edns::new();
        edns.set_max_payload(MAX_PAYLOAD_BYTES);
        query.set_edns(edns);
    }
    Ok(query)
}

/// Sends one query and records its answer. Returns the answer if it contradicts shared memory.
async fn query_once(node: &Node, server: &str, app: &str, probe_owner: Option<u16>) -> Result<Option<DnsAnswer>> {
    let look_up_app = || {
        let Some(result) = node.get_reader().map(|reader| reader.lookup(app, 1)) else { return (None, false) };
        (Some(result.is_err()), result.or_else(LookupError::into_last_known).is_ok_and(|routes| !routes.is_empty()))
    };
    let has_edns = rand::random();
    let query = build_query(app, has_edns)?;
    let socket = UdpSocket::bind("127.0.0.1:0").await?;
    socket.connect(server).await?;
    let start = node.get_time();
    let initial_lookup = look_up_app();
    socket.send(&query.to_vec()?).await?;
    let mut buffer = [0; 8192];
    let byte_count = tokio::time::timeout(DNS_TIMEOUT, socket.recv(&mut buffer)).await??;
    let lookups = [initial_lookup, look_up_app()];
    let (table_staleness, table_routes) = (lookups.map(|lookup| lookup.0), lookups.map(|lookup| lookup.1));
    let response = Message::from_vec(&buffer[..byte_count])?;
    // After a restart, another agent may have taken the port; the process check excludes its answers.
    ensure!(
        response.id == query.id
            && node.dns_address.lock().as_deref() == Some(server)
            && node.get_ready_process().is_some(),
        "the response from {server} is not the ready agent's answer to query {}",
        query.id
    );
    let answer = DnsAnswer::decode(&response, has_edns);
    for event in answer.list_events(app, probe_owner, table_staleness) {
        match event {
            Event::WrongAnswer(description) => node.record_wrong_answer(description),
            event => node.record(event),
        }
    }
    for &address in &answer.addresses {
        lookups::observe_address(node, app, (address, None), Source::Dns, start);
    }
    // Other apps than the probes can lose and regain their last route between the lookups.
    let denies_probe = probe_owner.is_some() && answer.denies_route(table_routes);
    Ok(Some(answer).filter(|answer| denies_probe || answer.contradicts_table(table_staleness)))
}

/// Queries `app`, which is the plain probe of `probe_owner` if that is given.
///
/// A mismatch with shared memory is reported only if `is_table_current`: the reader maps this process's table.
pub(super) async fn query_dns(
    node: &Node,
    server: &str,
    app: &str,
    probe_owner: Option<u16>,
    is_table_current: bool,
) -> Result<()> {
    let process_id = node.get_ready_process();
    for query_count in 1..=MISMATCH_QUERY_COUNT {
        let mismatch = query_once(node, server, app, probe_owner).await?;
        let Some(answer) = mismatch.filter(|_| is_table_current && node.get_ready_process() == process_id) else {
            break;
        };
        if query_count < MISMATCH_QUERY_COUNT {
            node.host.clock.sleep_for(MISMATCH_RETRY_INTERVAL).await;
        } else {
            let DnsAnswer { response_code, is_stale, .. } = answer;
            node.record_wrong_answer(format!(
                "DNS answered {response_code:?} for {app} with is_stale = {is_stale}, and contradicted shared memory \
                 in {query_count} consecutive queries"
            ));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use hickory_proto::op::OpCode;
    use hickory_proto::op::ResponseCode::{NXDomain, NoError, ServFail};
    use hickory_proto::rr::Record;
    use hickory_proto::rr::rdata::SOA;

    use super::*;

    const FRESH_TABLE: TableStaleness = [Some(false); 2];
    const STALE_TABLE: TableStaleness = [Some(true); 2];
    const FRESH_EMPTY_ANSWER: Event = Event::EmptyAnswer { owner: 7, source: Source::Dns };

    /// Encodes and decodes a response with the given extended errors, and with one address if it is NOERROR.
    fn create_answer(response_code: ResponseCode, extended_errors: &[&[u8]]) -> DnsAnswer {
        let mut response = Message::error_msg(1, OpCode::Query, response_code);
        if response_code == NoError {
            response.add_answer(Record::from_rdata(Name::root(), 0, RData::AAAA(Ipv6Addr::LOCALHOST.into())));
        }
        let mut edns = Edns::new();
        for data in extended_errors {
            edns.options_mut().insert(EdnsOption::Unknown(15, data.to_vec()));
        }
        response.set_edns(edns);
        response.add_authority(create_soa_record(extended_errors.is_empty().into()));
        DnsAnswer::decode(&Message::from_vec(&response.to_vec().unwrap()).unwrap(), true)
    }

    fn create_soa_record(serial: u32) -> Record {
        Record::from_rdata(Name::root(), 0, RData::SOA(SOA::new(Name::root(), Name::root(), serial, 0, 0, 0, 0)))
    }

    #[test]
    fn nxdomain_without_edns_is_stale_only_with_the_stale_serial() {
        for (serial, expected) in [(0, Event::StaleNxdomain { owner: 7 }), (1, FRESH_EMPTY_ANSWER)] {
            let mut response = Message::error_msg(1, OpCode::Query, NXDomain);
            response.add_authority(create_soa_record(serial));
            let answer = DnsAnswer::decode(&response, false);
            assert_eq!(answer.list_events("app", Some(7), STALE_TABLE), [expected]);
            assert_eq!(answer.contradicts_table(STALE_TABLE), serial == 1);
        }
    }

    #[test]
    fn stale_nxdomain_must_not_deny_a_last_known_route() {
        let answer = create_answer(NXDomain, &[&[0, 14]]);
        assert_eq!([[true; 2], [true, false]].map(|table_routes| answer.denies_route(table_routes)), [true, false]);
        assert!(!create_answer(NoError, &[]).denies_route([true; 2]));
    }

    #[test]
    fn query_has_edns_on_request() {
        assert!(build_query("app", false).unwrap().edns.is_none());
        let query = Message::from_vec(&build_query("app", true).unwrap().to_vec().unwrap()).unwrap();
        assert_eq!(query.edns.map(|edns| (edns.version(), edns.max_payload())), Some((0, 1_232)));
    }

    #[test]
    fn stale_answer_keeps_its_addresses() {
        let answer = create_answer(NoError, &[b"\x00\x03optional text"]);
        assert!(answer.is_stale);
        assert_eq!(answer.addresses, [Ipv6Addr::LOCALHOST]);
        assert_eq!(answer.list_events("app", Some(7), STALE_TABLE), []);
    }

    #[test]
    fn nxdomain_without_extended_error_is_a_fresh_empty_answer() {
        for table_staleness in [FRESH_TABLE, STALE_TABLE] {
            assert_eq!(create_answer(NXDomain, &[]).list_events("app", Some(7), table_staleness), [FRESH_EMPTY_ANSWER]);
        }
    }

    #[test]
    fn nxdomain_with_extended_error_is_stale_only_if_shared_memory_confirms_it() {
        for (table_staleness, expected) in [
            (STALE_TABLE, Event::StaleNxdomain { owner: 7 }),
            ([Some(false), Some(true)], Event::StaleNxdomain { owner: 7 }),
            (FRESH_TABLE, FRESH_EMPTY_ANSWER),
            ([None; 2], FRESH_EMPTY_ANSWER),
        ] {
            assert_eq!(create_answer(NXDomain, &[&[0, 14]]).list_events("app", Some(7), table_staleness), [expected]);
        }
    }

    #[test]
    fn contradictory_unknown_or_truncated_extended_error_is_a_wrong_answer_and_exempts_nothing() {
        let cases: [(_, &[u8]); 6] = [
            (NoError, &[0, 14]),
            (NXDomain, &[0, 3]),
            (ServFail, &[0, 3]),
            (NXDomain, &[0, 19]),
            (NXDomain, &[14, 0]),
            (NXDomain, &[14]),
        ];
        for (response_code, data) in cases {
            let events = create_answer(response_code, &[data]).list_events("app", Some(7), STALE_TABLE);
            assert!(matches!(events.first(), Some(Event::WrongAnswer(_))), "{response_code:?}, {data:?}: {events:?}");
            assert_eq!(events.contains(&FRESH_EMPTY_ANSWER), response_code == NXDomain);
        }
        let events = create_answer(NoError, &[&[0, 3], &[0, 14]]).list_events("app", None, STALE_TABLE);
        assert!(matches!(events[..], [Event::WrongAnswer(_)]), "{events:?}");
    }

    #[test]
    fn missing_or_superfluous_extended_error_contradicts_shared_memory() {
        for (response_code, data) in [(NoError, [0, 3]), (NXDomain, [0, 14])] {
            let list_mismatches = |answer: DnsAnswer| {
                [FRESH_TABLE, STALE_TABLE, [Some(true), Some(false)], [None; 2]]
                    .map(|table_staleness| answer.contradicts_table(table_staleness))
            };
            assert_eq!(list_mismatches(create_answer(response_code, &[&data])), [true, false, false, false]);
            assert_eq!(list_mismatches(create_answer(response_code, &[])), [false, true, false, false]);
        }
        assert!(!create_answer(ServFail, &[]).contradicts_table(STALE_TABLE));
    }
}
