//! Answers that do not fit.

use std::collections::BTreeSet;

use hickory_proto::op::Message;
use hickory_proto::rr::RecordType::{A, AAAA, SRV};
use zroute_dns::MAX_ANSWER_INSTANCES;

use crate::client::*;

/// Instance `iN` has port N + 1.
fn start_instances(fixture: &Fixture, region: &str, app: &str, indexes: std::ops::Range<usize>) {
    for index in indexes {
        let address = format!("10.0.{}.{}:{}", index / 256, index % 256, index + 1);
        fixture.table.start_instance(&format!("{region}-{}", index % 7), &format!("i{index:06}"), app, &address);
    }
}

fn collect_ports(response: &Message) -> BTreeSet<u16> {
    list_services(response).iter().map(|service| service.port).collect()
}

#[test]
fn a_truncated_answer_is_a_repeatable_subset_of_the_nearest_and_tcp_has_all() {
    let fixture = Fixture::start();
    start_instances(&fixture, "nrt", "shop", 0..40);
    start_instances(&fixture, "syd", "shop", 40..80);
    let request = build_query("_http._tcp.all.shop", SRV);
    let response = fixture.exchange_udp(&request);
    assert!(response.metadata.truncation);
    assert_eq!((response.answers.len(), response.additionals.len()), (5, 5));
    assert!(collect_ports(&response).iter().all(|&port| port <= 40));
    assert_eq!(collect_ports(&fixture.exchange_udp(&request)), collect_ports(&response));

    for complete in [fixture.exchange_tcp(&request), fixture.exchange_udp(&add_edns(request, 8192))] {
        assert!(!complete.metadata.truncation);
        assert_eq!(collect_ports(&complete), (1..=80).collect());
    }
    let addresses = fixture.query("shop", A);
    assert!(addresses.metadata.truncation && addresses.answers.len() == 29);
}

#[test]
fn the_tc_flag_is_set_exactly_when_an_instance_is_left_out() {
    let fixture = Fixture::start();
    start_instances(&fixture, "nrt", "shop", 0..40);
    for (record_type, sizes) in [(A, 512..800), (SRV, 3000..3300)] {
        let responses: Vec<_> =
            sizes.map(|size| fixture.exchange_udp(&add_edns(build_query("shop", record_type), size))).collect();
        for response in &responses {
            assert_eq!(response.metadata.truncation, response.answers.len() < 40);
            assert!(response.edns.is_some());
        }
        assert!(responses[0].metadata.truncation && !responses.last().unwrap().metadata.truncation);
    }
}

#[test]
fn a_stop_replaces_few_members_of_the_subset() {
    let fixture = Fixture::start();
    start_instances(&fixture, "nrt", "shop", 0..2000);
    let request = add_edns(build_query("shop", SRV), 4096);
    let mut subset = collect_ports(&fixture.exchange_udp(&request));
    let mut replaced_count = 0;
    for _ in 0..50 {
        let index = usize::from(subset.pop_first().unwrap()) - 1;
        fixture.table.stop_instance(&format!("nrt-{}", index % 7), &format!("i{index:06}"), "shop");
        let next_subset = collect_ports(&fixture.exchange_udp(&request));
        assert!(!next_subset.contains(&(index as u16 + 1)));
        replaced_count += subset.difference(&next_subset).count();
        subset = next_subset;
    }
    assert!(replaced_count < 50, "50 stops displaced {replaced_count} running instances of {}", subset.len());
}

#[test]
fn every_target_of_a_large_app_resolves_also_on_another_server() {
    let (fixture, other_fixture) = (Fixture::start(), Fixture::start());
    for (count, label_count) in [(MAX_ANSWER_INSTANCES - 1, 5), (MAX_ANSWER_INSTANCES, 6), (5000, 6)] {
        start_instances(&fixture, "nrt", "shop", 0..count);
        start_instances(&other_fixture, "nrt", "shop", 0..2 * count);
        let response = fixture.exchange_tcp(&build_query("shop", SRV));
        assert_eq!(response.answers.len(), count.min(MAX_ANSWER_INSTANCES));
        for (service, additional) in list_services(&response).iter().zip(&response.additionals) {
            assert_eq!(service.target.num_labels(), label_count);
            for fixture in [&fixture, &other_fixture] {
                assert_eq!(fixture.query(&service.target.to_ascii(), A).answers, std::slice::from_ref(additional));
            }
        }
    }
}

#[test]
fn the_longest_names_fit_in_512_bytes_and_in_a_tcp_message() {
    let fixture = Fixture::start();
    let (region, app) = ("r".repeat(61), "a".repeat(63));
    for index in 0..300 {
        fixture.table.start_instance(
            &format!("{region}-1"),
            &format!("i{index:062}"),
            &app,
            &format!("[fdaa::{index}]:80"),
        );
    }
    let request = build_query(&format!("_http._tcp.{region}.{app}"), SRV);
    assert_eq!(fixture.exchange_udp(&request).answers.len(), 1);
    let response = fixture.exchange_tcp(&request);
    assert!(!response.metadata.truncation && response.answers.len() > 130);
    for (service, additional) in list_services(&response).iter().zip(&response.additionals) {
        assert_eq!((&service.target, AAAA), (&additional.name, additional.record_type()));
    }
}

#[test]
fn every_srv_answer_has_the_address_of_its_target_at_any_size() {
    let fixture = Fixture::start();
    for count in 1..=150 {
        start_instances(&fixture, "nrt", "shop", count - 1..count);
        for size in [512, 1232, 8192] {
            let response = fixture.exchange_udp(&add_edns(build_query("shop", SRV), size));
            let targets = list_services(&response).into_iter().map(|service| service.target.clone());
            assert!(
                targets.eq(response.additionals.iter().map(|record| record.name.clone())),
                "{count} in {size} bytes"
            );
            assert_eq!(response.metadata.truncation, response.answers.len() < count);
        }
    }
}
