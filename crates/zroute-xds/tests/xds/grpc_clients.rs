//! What keeps a gRPC client off stopped instances.

use std::time::{Duration, Instant};

use envoy_types::pb::envoy::config::endpoint::v3::ClusterLoadAssignment;
use zroute_table::State;

use crate::client::*;
use crate::table::TestTable;

async fn accept_sub_zones(client: &mut AdsClient) -> Vec<String> {
    let localities = client.accept::<ClusterLoadAssignment>().await.remove(0).endpoints;
    localities.into_iter().map(|locality| locality.locality.unwrap().sub_zone).collect()
}

#[tokio::test]
async fn a_locality_name_returns_only_if_no_instance_has_stopped() {
    let table = TestTable::create();
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["shop"]);
    let main_name = accept_sub_zones(&mut client).await.pop();
    let mut write_canary = async |id, state, weight| {
        table.write_row("nrt-1", id, "shop", "10.0.0.2:80", state, weight);
        let mut names = accept_sub_zones(&mut client).await;
        assert_eq!(names.pop(), main_name);
        names
    };
    let canary_names = write_canary("b", State::Running, 50).await;
    write_canary("b", State::Running, 60).await;
    assert_eq!(write_canary("b", State::Running, 50).await, canary_names);
    assert!(write_canary("b", State::Stopped, 50).await.is_empty());
    assert_ne!(write_canary("c", State::Running, 50).await, canary_names);
}

#[tokio::test]
async fn a_grpc_client_gets_at_most_two_updates_in_a_second() {
    let table = TestTable::create();
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    let server = start_server(&table);
    let (mut client, start_time) = (AdsClient::connect(&server).await, Instant::now());
    client.send_request(ENDPOINTS, |request| request.node.get_or_insert_default().user_agent_name = "gRPC Go".into());
    client.subscribe(ENDPOINTS, &["shop"]);
    assert_eq!(client.accept_endpoints().await, ["shop; 0 nrt 10.0.0.1:80*100"]);
    table.start_instance("nrt-1", "b", "shop", "10.0.0.2:80");
    client.accept_endpoints().await;
    table.stop_instance("nrt-1", "a", "shop");
    assert_eq!(client.accept_endpoints().await, ["shop; 0 nrt 10.0.0.2:80*100"]);
    assert!(start_time.elapsed() >= Duration::from_secs(1));
}
