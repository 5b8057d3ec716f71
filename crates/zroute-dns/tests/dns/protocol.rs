//! Headers, EDNS, malformed requests and TCP connections.

use std::io::{Read, Write};

use hickory_proto::op::{Message, MessageType, OpCode, ResponseCode};
use hickory_proto::rr::DNSClass;
use hickory_proto::rr::RecordType::{A, AXFR, SRV};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use proptest::prelude::*;
use zroute_dns::{DnsSockets, get_tcp_connection_limit};

use crate::client::*;

#[test]
fn unsupported_requests_get_their_response_codes() {
    let fixture = Fixture::start();
    let assert_code = |modify: fn(&mut Message), expected_code| {
        let mut request = build_query("shop", A);
        modify(&mut request);
        let response = fixture.exchange_udp(&request);
        assert_eq!((response.metadata.response_code, response.metadata.authoritative), (expected_code, false));
        assert_eq!(response.metadata.op_code, request.metadata.op_code);
    };
    assert_code(|request| *request = build_query("example.com.", A), ResponseCode::Refused);
    assert_code(|request| *request = build_query("internal.", A), ResponseCode::Refused);
    assert_code(|request| *request = build_query("zroute.internal.", AXFR), ResponseCode::Refused);
    assert_code(|request| request.queries[0].query_class = DNSClass::CH, ResponseCode::Refused);
    assert_code(|request| request.metadata.op_code = OpCode::Update, ResponseCode::NotImp);
    assert_code(|request| request.queries.clear(), ResponseCode::FormErr);
    assert_code(|request| request.queries.push(request.queries[0].clone()), ResponseCode::FormErr);
}

#[test]
fn edns_is_answered_only_with_edns_and_only_in_version_zero() {
    let fixture = Fixture::start();
    assert!(fixture.query("shop", A).edns.is_none());

    let mut request = add_edns(build_query("shop", A), 1232);
    request.metadata.recursion_desired = true;
    request.edns.as_mut().unwrap().set_dnssec_ok(true);
    let response = fixture.exchange_udp(&request);
    assert!(response.metadata.recursion_desired && !response.metadata.recursion_available);
    assert!(response.edns.unwrap().flags().dnssec_ok);

    request.edns.as_mut().unwrap().set_version(1);
    let response = fixture.exchange_udp(&request);
    assert_eq!(u16::from(response.metadata.response_code), u16::from(ResponseCode::BADVERS));
    assert_eq!(response.edns.unwrap().version(), 0);
}

#[test]
fn a_response_or_a_partial_header_gets_no_response() {
    let fixture = Fixture::start();
    let mut response = build_query("shop", A);
    (response.metadata.id, response.metadata.message_type) = (7, MessageType::Response);
    for datagram in [&response.to_vec().unwrap()[..], &[0, 7, 0], &[]] {
        fixture.socket.send(datagram).unwrap();
    }
    assert_negative(&fixture.query("shop", A), ResponseCode::NXDomain);
    assert_eq!(fixture.server.get_statistics().rejected_count, 3);
}

#[test]
fn every_mutated_query_gets_a_well_formed_response() {
    let fixture = Fixture::start();
    fixture.table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    let valid_request = add_edns(build_query("_http._tcp.all.shop", SRV), 1232).to_vec().unwrap();
    let mutations = prop::collection::vec((0..valid_request.len(), any::<u8>()), 0..6);
    proptest!(ProptestConfig::with_cases(5000), |(mutations in mutations, length in 12..2 * valid_request.len())| {
        let mut request = valid_request.clone();
        mutations.into_iter().for_each(|(index, byte)| request[index] = byte);
        request.truncate(length);
        // Clears QR: responses are dropped.
        request[2] &= 0x7f;
        fixture.socket.send(&request).unwrap();
        let metadata = fixture.receive_udp().0.metadata;
        prop_assert_eq!((&metadata.id.to_be_bytes()[..], metadata.message_type), (&request[..2], MessageType::Response));
    });
}

#[test]
fn pipelined_and_fragmented_tcp_requests_are_answered_in_order() {
    let fixture = Fixture::start();
    fixture.table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    let mut stream = fixture.connect_tcp();
    stream.set_nodelay(true).unwrap();
    let frames = [encode_frame(&build_query("shop", A)), encode_frame(&build_query("other", A))].concat();
    stream.write_all(&frames).unwrap();
    frames.iter().for_each(|byte| stream.write_all(&[*byte]).unwrap());
    for _ in 0..2 {
        assert_eq!(list_answers(&read_frame(&mut stream)), ["10.0.0.1"]);
        assert_negative(&read_frame(&mut stream), ResponseCode::NXDomain);
    }
}

/// Returns a server that admits 1,024 connections, whatever the descriptor limit of the environment.
fn start_with_descriptor_limit() -> Fixture {
    setrlimit(Resource::RLIMIT_NOFILE, 4096, getrlimit(Resource::RLIMIT_NOFILE).unwrap().1).unwrap();
    Fixture::start()
}

#[test]
fn connections_that_open_together_before_their_queries_are_all_served() {
    let fixture = start_with_descriptor_limit();
    for mut stream in Vec::from_iter((0..500).map(|_| fixture.connect_tcp())) {
        stream.write_all(&encode_frame(&build_query("shop", A))).unwrap();
        assert_negative(&read_frame(&mut stream), ResponseCode::NXDomain);
    }
    assert_eq!(fixture.server.get_statistics().evicted_connection_count, 0);
}

#[test]
fn idle_tcp_connections_are_evicted_and_lock_nobody_out() {
    let fixture = start_with_descriptor_limit();
    let mut idle_streams: Vec<_> = (0..get_tcp_connection_limit() + 10).map(|_| fixture.connect_tcp()).collect();
    assert_negative(&fixture.exchange_tcp(&build_query("shop", A)), ResponseCode::NXDomain);
    assert_eq!(idle_streams[0].read(&mut [0]).unwrap(), 0);
    assert!(fixture.server.get_statistics().evicted_connection_count > 0);
}

#[test]
fn an_address_in_use_is_an_error() {
    let fixture = Fixture::start();
    let error = DnsSockets::bind(fixture.server.get_address()).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::AddrInUse);
}

/// Returns a query for `shop` whose additional section has one OPT record with each of `option_lists`.
fn encode_query_with_options(option_lists: &[&[u8]]) -> Vec<u8> {
    let mut bytes = build_query("shop", A).to_vec().unwrap();
    bytes[11] = option_lists.len() as u8;
    for options in option_lists {
        bytes.extend([0, 0, 41, 4, 0, 0, 0, 0, 0]);
        bytes.extend((options.len() as u16).to_be_bytes());
        bytes.extend(*options);
    }
    bytes
}

#[test]
fn a_malformed_opt_record_gets_formerr_with_edns_and_the_content_of_options_is_ignored() {
    let fixture = Fixture::start();
    let invalid_client_subnet = [0, 8, 0, 1, 0xff];
    for (option_lists, expected_code) in [
        (&[&[][..], &[]][..], ResponseCode::FormErr),
        (&[&[0, 100, 0, 9, 1]], ResponseCode::FormErr),
        (&[&[0, 100, 0, 1, 1]], ResponseCode::NXDomain),
        (&[&invalid_client_subnet], ResponseCode::NXDomain),
    ] {
        fixture.socket.send(&encode_query_with_options(option_lists)).unwrap();
        let response = fixture.receive_udp().0;
        assert_eq!(response.metadata.response_code, expected_code, "{option_lists:?}");
        assert!(response.edns.is_some() && response.queries.len() == 1, "{response}");
    }
}

#[test]
fn a_padded_tcp_request_of_any_length_is_answered() {
    let fixture = Fixture::start();
    let padding = [&[0, 12], &60_000_u16.to_be_bytes(), &[0; 60_000][..]].concat();
    let (request, mut stream) = (encode_query_with_options(&[&padding]), fixture.connect_tcp());
    stream.write_all(&[&(request.len() as u16).to_be_bytes(), &request[..]].concat()).unwrap();
    assert_negative(&read_frame(&mut stream), ResponseCode::NXDomain);
}

#[test]
fn a_server_on_every_address_answers_from_the_queried_one() {
    let fixture = Fixture::start();
    let server = start_server("0.0.0.0:0", zroute_table::LastKnownReader::new(fixture.table.reader.clone()));
    // A connected socket drops a response from another address.
    fixture.socket.connect(("127.0.0.2", server.get_address().port())).unwrap();
    assert_negative(&fixture.query("shop", A), ResponseCode::NXDomain);
}
