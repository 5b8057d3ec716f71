//! Which records each name has.

use std::collections::BTreeSet;

use hickory_proto::op::ResponseCode::{NXDomain, NoError, ServFail};
use hickory_proto::rr::RData;
use hickory_proto::rr::RecordType::{A, AAAA, ANY, MX, NS, SOA, SRV};
use hickory_proto::rr::rdata::opt::{EdnsCode, EdnsOption};
use zroute_table::{LastKnownReader, State, Writer};

use crate::client::*;
use crate::table::{TestTable, polling::wait_until};

fn start_with_three_regions() -> Fixture {
    let fixture = Fixture::start();
    fixture.table.start_instance("ams-1", "d", "shop", "10.0.3.1:83");
    fixture.table.start_instance("syd-1", "c", "shop", "10.0.1.1:82");
    fixture.table.write_row("nrt-1", "a", "shop", "10.0.0.1:80", State::Running, 300);
    fixture.table.start_instance("nrt-2", "b", "shop", "[fdaa::2]:81");
    fixture
}

#[test]
fn the_app_name_has_the_nearest_region_with_ttl_zero() {
    let fixture = start_with_three_regions();
    let response = fixture.query("shop", A);
    assert_eq!(list_answers(&response), ["10.0.0.1"]);
    assert!(response.metadata.authoritative && !response.metadata.truncation && response.answers[0].ttl == 0);
    assert_eq!(list_answers(&fixture.query("shop", AAAA)), ["fdaa::2"]);
    assert_eq!(list_sorted_answers(&fixture.query("shop", ANY)), ["10.0.0.1", "fdaa::2"]);
    for name in ["_http._tcp.shop", "shop"] {
        let services = list_services(&fixture.query(name, SRV));
        let fields: BTreeSet<_> = services.iter().map(|srv| (srv.priority, srv.weight, srv.port)).collect();
        assert_eq!(fields, [(0, 300 * 218, 80), (0, 100 * 218, 81)].into());
    }
}

#[test]
fn a_region_name_has_that_region_and_all_has_priorities_without_gaps() {
    let fixture = start_with_three_regions();
    assert_eq!(list_answers(&fixture.query("ams.shop", A)), ["10.0.3.1"]);
    assert_eq!(list_services(&fixture.query("_http._tcp.syd.shop", SRV))[0].port, 82);
    assert_eq!(list_answers(&fixture.query("all.shop", A)), ["10.0.0.1", "10.0.1.1", "10.0.3.1"]);
    for name in ["all.shop", "_http._tcp.all.shop"] {
        let priorities: BTreeSet<_> =
            list_services(&fixture.query(name, SRV)).iter().map(|srv| (srv.port, srv.priority)).collect();
        assert_eq!(priorities, [(80, 0), (81, 0), (82, 1), (83, 2)].into());
    }
}

#[test]
fn answers_move_outward_on_a_stop_and_a_death_and_end_in_nxdomain() {
    let fixture = start_with_three_regions();
    fixture.table.stop_instance("nrt-1", "a", "shop");
    // The nearest region still has an instance, though not of this address family.
    assert_negative(&fixture.query("shop", A), NoError);
    fixture.table.write_row("nrt-2", "b", "shop", "[fdaa::2]:81", State::Draining, 100);
    assert_eq!(list_answers(&fixture.query("shop", A)), ["10.0.1.1"]);
    fixture.table.set_node_alive("syd-1", false);
    assert_eq!(list_answers(&fixture.query("shop", A)), ["10.0.3.1"]);
    fixture.table.stop_instance("ams-1", "d", "shop");
    assert_negative(&fixture.query("shop", A), NXDomain);
    assert_negative(&fixture.query("_http._tcp.shop", SRV), NXDomain);
}

#[test]
fn a_target_resolves_to_its_additional_record_until_its_instance_stops() {
    let fixture = start_with_three_regions();
    let response = fixture.query("_http._tcp.all.shop", SRV);
    assert_eq!(response.additionals.len(), 4);
    let services = list_services(&response);
    for (service, additional) in services.iter().zip(&response.additionals) {
        assert_eq!(service.target, additional.name);
        let target = service.target.to_ascii();
        assert_eq!(fixture.query(&target.to_uppercase(), additional.record_type()).answers[0].data, additional.data);
        assert_negative(&fixture.query(&target, if additional.record_type() == A { AAAA } else { A }), NoError);
    }
    let find_target = |port| services.iter().find(|service| service.port == port).unwrap().target.to_ascii();
    fixture.table.stop_instance("nrt-1", "a", "shop");
    fixture.table.set_node_alive("syd-1", false);
    assert_negative(&fixture.query(&find_target(80), A), NXDomain);
    assert_negative(&fixture.query(&find_target(82), A), NXDomain);
    assert_eq!(list_answers(&fixture.query(&find_target(83), A)), ["10.0.3.1"]);
}

#[test]
fn nxdomain_is_only_for_names_with_nothing_at_or_below_them() {
    let fixture = start_with_three_regions();
    for (name, record_type) in [
        ("shop", MX),
        ("shop", SOA),
        ("_tcp.shop", SRV),
        ("_tcp.all.shop", A),
        ("_http._tcp.shop", A),
        ("a.nrt.shop", A),
    ] {
        assert_negative(&fixture.query(name, record_type), NoError);
    }
    let long_name = ["a"; 100].join(".");
    for name in [
        "other",
        "lax.shop",
        "mars.shop",
        "_tcp.other",
        "_ftp._tcp.shop",
        "x.nrt.shop",
        "0000000000000000.nrt.shop",
        "0000000000000000.a.nrt.shop",
        "*",
        "nrt\\.shop",
        &long_name,
    ] {
        assert_negative(&fixture.query(name, A), NXDomain);
    }
}

#[test]
fn the_apex_has_soa_and_ns_records() {
    let fixture = Fixture::start();
    assert_eq!(fixture.query("zroute.internal.", SOA).answers[0].record_type(), SOA);
    assert_eq!(list_answers(&fixture.query("zroute.internal.", NS)), ["localhost."]);
    assert_negative(&fixture.query("zroute.internal.", A), NoError);
}

#[test]
fn names_match_in_any_case_and_are_repeated_in_the_case_of_the_query() {
    let name = "SyD.sHoP.ZrOuTe.InTeRnAl.";
    let response = start_with_three_regions().query(name, A);
    assert_eq!(list_answers(&response), ["10.0.1.1"]);
    assert_eq!([response.queries[0].name.to_ascii(), response.answers[0].name.to_ascii()], [name, name]);
}

#[test]
fn a_record_set_has_no_duplicates() {
    let fixture = Fixture::start();
    for port in 1..=100 {
        fixture.table.start_instance("nrt-1", &format!("i{port}"), "ports", &format!("10.0.0.1:{port}"));
        fixture.table.start_instance("nrt-1", &format!("j{port}"), "same", "10.0.0.1:80");
    }
    fixture.table.start_instance("nrt-1", "other", "ports", "10.0.0.2:1");
    let response = fixture.query("ports", A);
    assert_eq!(list_sorted_answers(&response), ["10.0.0.1", "10.0.0.2"]);
    assert!(!response.metadata.truncation);
    assert_eq!(fixture.query("same", SRV).answers.len(), 1);
}

#[test]
fn each_address_comes_first_for_some_query() {
    let fixture = Fixture::start();
    for host in 1..=3 {
        fixture.table.start_instance("nrt-1", &format!("i{host}"), "shop", &format!("10.0.0.{host}:80"));
    }
    let get_first_address = |id| {
        let mut request = build_query("shop", A);
        request.metadata.id = id;
        list_answers(&fixture.exchange_udp(&request)).remove(0)
    };
    assert_eq!((0..3).map(get_first_address).collect::<BTreeSet<_>>().len(), 3);
}

#[test]
fn an_unpublished_table_gives_servfail_and_a_published_stale_one_follows_stops() {
    let table = TestTable::wrap_writer(Writer::create_anonymous().unwrap());
    let reader = LastKnownReader::new_unpublished(table.reader.clone());
    let fixture = Fixture::serve_table(table, reader.clone());
    fixture.table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    for name in ["shop", "other", "0000000000000000.nrt.shop", "x.y.z", "zroute.internal."] {
        let response = fixture.query(name, A);
        assert_eq!((response.metadata.response_code, response.all_sections().count()), (ServFail, 0), "{name}");
        assert!(!response.metadata.authoritative);
    }
    assert_eq!(fixture.query("shop", SRV).metadata.response_code, ServFail);
    fixture.socket.send(&build_query("shop._proxy", SRV).to_vec().unwrap()).unwrap();
    wait_until("the SRV query is dropped", || fixture.server.get_statistics().rejected_count == 1);
    reader.mark_published();
    assert_eq!(list_answers(&fixture.query("shop", A)), ["10.0.0.1"]);
    fixture.table.stop_instance("nrt-1", "a", "shop");
    assert_negative(&fixture.query("shop", A), NXDomain);
    assert_eq!(fixture.server.get_statistics().server_failure_count, 6);
}

#[test]
fn srv_weights_keep_their_ratio_and_are_multiples_of_256_where_that_fits() {
    let fixture = Fixture::start();
    fixture.table.write_row("nrt-1", "light", "shop", "10.0.0.1:80", State::Running, 1);
    for (weight, expected_weights) in [(99, [256, 99 * 256]), (1000, [65, 65_000]), (u16::MAX, [1, u16::MAX])] {
        fixture.table.write_row("nrt-1", "heavy", "shop", "10.0.0.2:80", State::Running, weight);
        let weights: BTreeSet<_> = list_services(&fixture.query("shop", SRV)).iter().map(|srv| srv.weight).collect();
        assert_eq!(weights, expected_weights.into());
    }
}

#[test]
fn the_backup_name_has_the_second_nearest_region_or_else_the_only_one() {
    let fixture = start_with_three_regions();
    assert_eq!(list_services(&fixture.query("_http._tcp.backup.all.shop", SRV))[0].port, 82);
    fixture.table.set_node_alive("syd-1", false);
    assert_eq!(list_answers(&fixture.query("backup.all.shop", A)), ["10.0.3.1"]);
    fixture.table.stop_instance("ams-1", "d", "shop");
    assert_eq!(list_answers(&fixture.query("backup.all.shop", A)), ["10.0.0.1"]);
    assert_negative(&fixture.query("backup.all.other", A), NXDomain);
}

#[test]
fn an_incomplete_table_gives_last_known_routes_and_no_servfail_that_would_preserve_a_stopped_instance() {
    let fixture = Fixture::start();
    fixture.table.start_instance("syd-1", "unqueried", "blog", "10.0.1.9:80");
    fixture.table.start_instance("syd-1", "a", "shop", "10.0.1.1:80");
    fixture.table.start_instance("syd-1", "b", "shop", "10.0.1.2:80");
    fixture.table.set_node_unconfirmed("syd-1");
    fixture.table.set_rows_missing(true);
    assert_eq!(list_sorted_answers(&fixture.query("shop", A)), ["10.0.1.1", "10.0.1.2"]);
    for name in ["other", "ams.shop"] {
        assert_negative(&fixture.query(name, A), NXDomain);
    }

    fixture.table.stop_instance("syd-1", "a", "shop");
    assert_eq!(list_answers(&fixture.query("shop", A)), ["10.0.1.2"]);
    fixture.table.stop_instance("syd-1", "b", "shop");
    // A proxy may have this app's instance from the agent's previous process.
    fixture.table.stop_instance("syd-1", "unqueried", "blog");
    for name in ["shop", "backup.all.shop", "blog"] {
        assert_negative(&fixture.query(name, A), NXDomain);
    }
}

#[test]
fn a_stale_answer_has_an_extended_error_and_a_fresh_one_has_none() {
    let fixture = Fixture::start();
    let query_codes = |name: &str| {
        let response = fixture.exchange_udp(&add_edns(build_query(name, A), 512));
        let option = response.edns.as_ref().unwrap().option(EdnsCode::Unknown(15));
        let error_code = option.map(|option| match option {
            EdnsOption::Unknown(_, data) => u16::from_be_bytes(data[..].try_into().unwrap()),
            other => panic!("expected an extended error, found {other:?}"),
        });
        (response.metadata.response_code, error_code)
    };
    fixture.table.start_instance("syd-1", "a", "blog", "10.0.1.1:80");
    // These fill a response, which must still have space for the extended error.
    for index in 0..100 {
        fixture.table.start_instance("syd-1", &format!("i{index}"), "checkout-europe", &format!("10.0.2.{index}:80"));
    }
    assert_eq!(
        ["blog", "checkout-europe", "other"].map(query_codes),
        [(NoError, None), (NoError, None), (NXDomain, None)]
    );

    fixture.table.set_node_unconfirmed("syd-1");
    fixture.table.set_rows_missing(true);
    fixture.table.stop_instance("syd-1", "a", "blog");
    fixture.table.start_instance("nrt-1", "b", "live", "10.0.0.1:80");
    assert_eq!(
        ["blog", "checkout-europe", "live", "other"].map(query_codes),
        [(NXDomain, Some(14)), (NoError, Some(3)), (NoError, None), (NXDomain, Some(14))]
    );
    fixture.table.set_fresh(false);
    assert_eq!(["live", "other"].map(query_codes), [(NoError, Some(3)), (NXDomain, Some(14))]);
}

#[test]
fn a_stale_negative_answer_differs_from_a_fresh_one_without_edns() {
    let fixture = Fixture::start();
    let query_serial = |name: &str| match &fixture.query(name, AAAA).authorities[0].data {
        RData::SOA(record) => record.serial,
        other => panic!("expected SOA, found {other:?}"),
    };
    fixture.table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    let names = ["other", "ams.shop", "shop"];
    assert_eq!(names.map(query_serial), [1, 1, 1]);
    fixture.table.set_rows_missing(true);
    assert_eq!(names.map(query_serial), [0, 0, 1]);
    fixture.table.set_rows_missing(false);
    fixture.table.set_fresh(false);
    assert_eq!(names.map(query_serial), [0, 0, 0]);
}

#[test]
fn a_named_port_has_the_srv_records_of_the_rows_that_name_it() {
    let fixture = start_with_three_regions();
    fixture.table.start_instance_with_ports("syd-1", "e", "shop", "10.0.1.2:80", &[("grpc", 9001), ("http", 8001)]);
    fixture.table.start_instance_with_ports("ams-1", "f", "shop", "10.0.3.2:80", &[("grpc", 9002)]);
    let list_ports = |name| {
        let services = list_services(&fixture.query(name, SRV));
        Vec::from_iter(BTreeSet::from_iter(services.iter().map(|srv| (srv.priority, srv.port))))
    };
    assert_eq!(list_ports("_gRPC._tcp.shop"), [(0, 9001)]);
    assert_eq!(list_ports("_grpc._tcp.all.shop"), [(0, 9001), (1, 9002)]);
    assert_eq!(list_ports("_grpc._tcp.backup.all.shop"), [(0, 9002)]);
    assert_eq!(list_ports("_grpc._tcp.ams.shop._proxy"), [(0, 9002)]);
    assert_eq!(list_ports("_http._tcp.syd.shop"), [(0, 82), (0, 8001)]);
    for name in ["_grpc._tcp.shop", "_grpc._tcp.shop._proxy"] {
        let target = list_services(&fixture.query(name, SRV))[0].target.to_ascii();
        assert_eq!(list_answers(&fixture.query(target.strip_suffix(".zroute.internal.").unwrap(), A)), ["10.0.1.2"]);
    }
    assert_negative(&fixture.query("_grpc._tcp.shop", A), NoError);
    for name in ["_grpc._tcp.nrt.shop", "_admin._tcp.shop", "grpc._tcp.shop", "_._tcp.shop"] {
        assert_negative(&fixture.query(name, SRV), NXDomain);
    }
    fixture.table.start_instance("ams-1", "f", "shop", "10.0.3.2:80");
    assert_eq!(list_ports("_grpc._tcp.backup.all.shop"), [(0, 9001)]);
}
