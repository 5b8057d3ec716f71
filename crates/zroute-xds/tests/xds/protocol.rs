//! Subscriptions, acknowledgements, coalescing and limits.

use std::collections::BTreeSet;

use envoy_types::pb::envoy::config::cluster::v3::Cluster;
use envoy_types::pb::envoy::config::endpoint::v3::ClusterLoadAssignment;
use tonic::Code;
use zroute_xds::{MAX_RESOURCE_NAMES, MAX_STREAMS, XdsServer};

use crate::client::*;
use crate::table::TestTable;

async fn start_with_subscription(apps: &[&str]) -> (TestTable, XdsServer, AdsClient) {
    let table = TestTable::create();
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, apps);
    (table, server, client)
}

#[tokio::test]
async fn only_changed_and_newly_requested_resources_are_sent() {
    let (table, _server, mut client) = start_with_subscription(&["blog", "shop"]).await;
    assert_eq!(client.accept_endpoints().await, ["blog", "shop"]);
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    assert_eq!(client.accept_endpoints().await, ["shop; 0 nrt 10.0.0.1:80*100"]);

    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    table.start_instance("nrt-1", "b", "wiki", "10.0.0.2:80");
    table.set_node_alive("ams-1", false);
    client.send_request("type.googleapis.com/envoy.service.runtime.v3.Runtime", |_| {});
    client.assert_no_response().await;

    client.subscribe(ENDPOINTS, &["blog", "wiki"]);
    assert_eq!(client.accept_endpoints().await, ["wiki; 0 nrt 10.0.0.2:80*100"]);
    table.stop_instance("nrt-1", "a", "shop");
    client.assert_no_response().await;
}

#[tokio::test]
async fn a_slow_client_holds_up_nobody_and_then_gets_only_the_latest_state() {
    let (table, server, mut slow_client) = start_with_subscription(&["shop"]).await;
    let first_response = slow_client.receive(ENDPOINTS).await;
    let mut fast_client = AdsClient::connect(&server).await;
    fast_client.subscribe(ENDPOINTS, &["shop"]);
    fast_client.accept_endpoints().await;
    for port in 1..=20 {
        table.start_instance("nrt-1", "a", "shop", &format!("10.0.0.1:{port}"));
        assert_eq!(fast_client.accept_endpoints().await, [format!("shop; 0 nrt 10.0.0.1:{port}*100")]);
    }
    slow_client.acknowledge(&first_response);
    assert_eq!(slow_client.accept_endpoints().await, ["shop; 0 nrt 10.0.0.1:20*100"]);
    slow_client.assert_no_response().await;
}

#[tokio::test]
async fn a_stale_nonce_acknowledges_nothing_but_its_names_count() {
    let (table, server, mut client) = start_with_subscription(&["blog", "shop"]).await;
    let first_response = client.receive(ENDPOINTS).await;
    client.acknowledge(&first_response);
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    let second_response = client.receive(ENDPOINTS).await;
    assert_ne!(first_response.version_info, second_response.version_info);

    client.subscribe(ENDPOINTS, &["shop"]);
    client.subscribe(ENDPOINTS, &["blog", "shop"]);
    client.reject(&first_response, "late");
    client.assert_no_response().await;
    assert_eq!(server.get_statistics().nack_count, 0);
    client.acknowledge(&second_response);
    assert_eq!(client.accept_endpoints().await, ["blog"]);
}

#[tokio::test]
async fn a_rejected_resource_is_reported_and_neither_repeats_nor_blocks_others() {
    let (table, server, mut client) = start_with_subscription(&["blog", "shop"]).await;
    let response = client.receive(ENDPOINTS).await;
    client.reject(&response, "bad blog");
    let response = client.receive(ENDPOINTS).await;
    assert_eq!(decode_resources(&response).iter().map(describe_assignment).collect::<Vec<_>>(), ["blog"]);
    client.reject(&response, "bad\nblog\x1b[2J");
    assert_eq!(client.accept_endpoints().await, ["shop"]);
    client.assert_no_response().await;

    let statistics = server.get_statistics();
    assert_eq!(statistics.nack_count, 2);
    assert!(statistics.last_nack.unwrap().ends_with(r#"ClusterLoadAssignment: "bad\nblog\u{1b}[2J""#));
    table.start_instance("nrt-1", "a", "blog", "10.0.0.1:80");
    assert_eq!(client.accept_endpoints().await, ["blog; 0 nrt 10.0.0.1:80*100"]);
}

#[tokio::test]
async fn endpoints_follow_their_cluster_and_an_empty_list_after_names_is_no_wildcard() {
    let (table, _server, mut client) = start_with_subscription(&["shop"]).await;
    table.start_instance("nrt-1", "a", "blog", "10.0.0.1:80");
    client.accept_endpoints().await;
    client.subscribe(CLUSTERS, &["shop"]);
    // Envoy acknowledges a cluster only after it has the endpoints.
    let clusters = client.receive(CLUSTERS).await;
    assert_eq!(decode_resources::<Cluster>(&clusters).len(), 1);
    assert_eq!(client.accept_endpoints().await, ["shop"]);
    client.acknowledge(&clusters);
    client.subscribe(CLUSTERS, &[""; 0]);
    client.assert_no_response().await;

    client.subscribe(CLUSTERS, &["shop"]);
    assert_eq!(client.accept::<Cluster>().await.len(), 1);
    assert_eq!(client.accept_endpoints().await, ["shop"]);
}

#[tokio::test]
async fn a_large_update_is_split_below_the_default_message_limit() {
    let table = TestTable::create();
    let apps: Vec<_> = (0..150).map(|index| format!("app{index}")).collect();
    for (app, port) in apps.iter().flat_map(|app| (1..=1000).map(move |port| (app, port))) {
        table.start_instance("nrt-1", &format!("{app}-{port}"), app, &format!("[fdaa:1:2:3:4:5:6:7]:{port}"));
    }
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &apps);
    let mut missing_apps: BTreeSet<_> = apps.into_iter().collect();
    while !missing_apps.is_empty() {
        for assignment in client.accept::<ClusterLoadAssignment>().await {
            assert!(missing_apps.remove(&assignment.cluster_name));
        }
    }
    assert!(server.get_statistics().response_count > 4);
}

#[tokio::test]
async fn names_and_streams_are_bounded_and_one_client_cannot_exclude_another() {
    let table = TestTable::create();
    let server = start_server(&table);
    let (connection, mut clients) = (open_connection(&server).await, Vec::new());
    let open_stream = async |node_id: &str| {
        let mut client = AdsClient::open_stream(connection.clone()).await;
        client.send_request(LISTENERS, |request| request.node.get_or_insert_default().id = node_id.to_owned());
        client.try_receive().await.map(|_| client)
    };
    for _ in 0..MAX_STREAMS {
        clients.push(open_stream("large").await.unwrap());
    }
    let status = open_stream("large").await.err().unwrap();
    assert!(status.code() == Code::ResourceExhausted && status.message().contains("\"large\""), "{status}");
    clients.push(open_stream("small").await.unwrap());
    assert_eq!(clients[MAX_STREAMS - 1].try_receive().await.unwrap_err().code(), Code::ResourceExhausted);
    assert_eq!(server.get_statistics().eviction_count, 2);

    clients[0].subscribe(ENDPOINTS, &Vec::from_iter(0..=MAX_RESOURCE_NAMES));
    assert_eq!(clients[0].try_receive().await.unwrap_err().code(), Code::ResourceExhausted);

    drop(clients);
    wait_until_no_stream(&server).await;
}
