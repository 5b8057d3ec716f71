//! The names under `_proxy`.

use hickory_proto::op::ResponseCode::NoError;
use hickory_proto::rr::RecordType::{A, AAAA, SRV};
use zroute_table::State;

use crate::client::*;

const PLACEHOLDER_IP: &str = "255.255.255.255";

fn query_only_target(fixture: &Fixture, name: &str) -> String {
    let services = list_services(&fixture.query(name, SRV));
    assert_eq!(services.len(), 1, "{name}");
    services[0].target.to_ascii()
}

#[test]
fn instances_at_one_address_have_different_targets() {
    let fixture = Fixture::start();
    let mut previous_targets = Vec::new();
    for (node, id) in [("nrt-1", "a"), ("nrt-1", "b"), ("nrt-2", "a")] {
        fixture.table.start_instance(node, id, "shop", "10.0.0.1:80");
        let target = query_only_target(&fixture, "_http._tcp.shop._proxy");
        assert!(!previous_targets.contains(&target), "{target}");
        assert_eq!(list_answers(&fixture.query(&target, A)), ["10.0.0.1"]);
        fixture.table.stop_instance(node, id, "shop");
        assert_eq!(list_answers(&fixture.query(&target, A)), [PLACEHOLDER_IP]);
        previous_targets.push(target);
    }
}

#[test]
fn srv_weights_are_in_lowest_terms() {
    let fixture = Fixture::start();
    for (weights, expected_weights) in [([100, 100], [1, 1]), ([100, 250], [2, 5]), ([1, u16::MAX], [1, u16::MAX])] {
        fixture.table.write_row("nrt-1", "a", "shop", "10.0.0.1:80", State::Running, weights[0]);
        fixture.table.write_row("nrt-1", "b", "shop", "10.0.0.2:80", State::Running, weights[1]);
        let mut weights =
            Vec::from_iter(list_services(&fixture.query("shop._proxy", SRV)).iter().map(|srv| srv.weight));
        weights.sort_unstable();
        assert_eq!(weights, expected_weights);
    }
}

#[test]
fn a_name_without_a_route_has_a_placeholder_that_resolves() {
    let fixture = Fixture::start();
    for name in ["shop._proxy", "ams.shop._proxy", "_http._tcp.backup.all.shop._proxy"] {
        let target = query_only_target(&fixture, name);
        assert_eq!(list_answers(&fixture.query(&target, A)), [PLACEHOLDER_IP]);
        assert_negative(&fixture.query(&target, AAAA), NoError);
    }
    assert_negative(&fixture.query("_proxy", A), NoError);
}

#[test]
fn targets_of_a_large_ipv6_app_resolve_and_have_no_placeholder() {
    let fixture = Fixture::start();
    for index in 1..=300 {
        fixture.table.start_instance("nrt-1", &format!("i{index}"), "shop", &format!("[fd00::{index}]:80"));
    }
    let response = fixture.exchange_tcp(&build_query("shop._proxy", SRV));
    assert_eq!(response.additionals.len(), 256);
    for record in &response.additionals {
        let target = record.name.to_ascii();
        assert_eq!(list_answers(&fixture.query(&target, AAAA)), [record.data.to_string()]);
        assert_negative(&fixture.query(&target, A), NoError);
    }
}

#[test]
fn an_underscore_stands_for_a_hyphen_at_either_end_of_a_label() {
    let fixture = Fixture::start();
    for (app, label) in [("shop-", "shop_"), ("--a-b--", "_-a-b-_"), ("-", "_"), ("-tcp", "_tcp"), ("-proxy", "_proxy")]
    {
        fixture.table.start_instance("nrt-1", "a", app, "10.0.0.1:80");
        for name in [format!("_http._tcp.{label}._proxy"), format!("_http._tcp.backup.all.{label}._proxy")] {
            let target = query_only_target(&fixture, &name);
            assert!(target.ends_with(&format!(".nrt.{label}._proxy.zroute.internal.")), "{target}");
            assert_eq!(list_answers(&fixture.query(&target, A)), ["10.0.0.1"]);
        }
        fixture.table.stop_instance("nrt-1", "a", app);
    }
}

#[test]
fn targets_with_outer_hyphens_in_their_ids_are_escaped_and_resolve() {
    let fixture = Fixture::start();
    for index in 1..=256 {
        fixture.table.start_instance("nrt-1", &format!("-{index}-"), "shop", &format!("[fd00::{index}]:80"));
    }
    let response = fixture.exchange_tcp(&build_query("shop._proxy", SRV));
    assert_eq!(response.additionals.len(), 256);
    for record in &response.additionals {
        assert!(record.name.iter().all(|label| !label.starts_with(b"-") && !label.ends_with(b"-")), "{}", record.name);
        assert_eq!(list_answers(&fixture.query(&record.name.to_ascii(), AAAA)), [record.data.to_string()]);
    }
}
