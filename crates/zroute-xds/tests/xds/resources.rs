//! The content of the resources.

use std::collections::BTreeMap;
use std::net::TcpListener;

use envoy_types::pb::envoy::config::cluster::v3::Cluster;
use envoy_types::pb::envoy::config::endpoint::v3::ClusterLoadAssignment;
use envoy_types::pb::envoy::config::endpoint::v3::lb_endpoint::HostIdentifier;
use envoy_types::pb::envoy::config::listener::v3::Listener;
use envoy_types::pb::envoy::config::route::v3::{RouteConfiguration, route, route_action};
use envoy_types::pb::envoy::extensions::filters::network::http_connection_manager::v3::{
    HttpConnectionManager, http_connection_manager::RouteSpecifier,
};
use envoy_types::pb::google::protobuf::{ListValue, Value, value::Kind};
use prost::Message;
use tonic::Code;
use zroute_table::{HealthVerdict, LastKnownReader, Row, State, Writer};
use zroute_xds::{MAX_ENDPOINTS_PER_APP, MAX_RESOURCE_NAMES, XdsServer};

use crate::client::*;
use crate::table::TestTable;

async fn accept_cluster_names(client: &mut AdsClient) -> Vec<String> {
    client.accept::<Cluster>().await.into_iter().map(|cluster| cluster.name).collect()
}

fn create_value(kind: Kind) -> Value {
    let mut value = Value::default();
    value.kind = Some(kind);
    value
}

fn subscribe_with_app_list(client: &AdsClient, apps: Kind) {
    client.send_request(CLUSTERS, |request| {
        let metadata = request.node.get_or_insert_default().metadata.get_or_insert_default();
        metadata.fields.insert("zroute.apps".to_owned(), create_value(apps));
    });
}

#[tokio::test]
async fn a_listener_leads_through_a_route_and_a_cluster_to_endpoints() {
    let table = TestTable::create();
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;

    client.subscribe(LISTENERS, &["Shop.zroute.internal:443", "not an app"]);
    let [listener] = &client.accept::<Listener>().await[..] else { panic!("expected one listener") };
    assert_eq!(listener.name, "Shop.zroute.internal:443");
    let manager = &listener.api_listener.as_ref().unwrap().api_listener.as_ref().unwrap().value;
    let Some(RouteSpecifier::Rds(rds)) = HttpConnectionManager::decode(&**manager).unwrap().route_specifier else {
        panic!("expected RDS")
    };

    client.subscribe(ROUTES, &[rds.route_config_name]);
    let configuration = client.accept::<RouteConfiguration>().await.remove(0);
    let Some(route::Action::Route(action)) = &configuration.virtual_hosts[0].routes[0].action else {
        panic!("expected a route")
    };
    assert_eq!(action.cluster_specifier, Some(route_action::ClusterSpecifier::Cluster("shop".to_owned())));

    client.subscribe(CLUSTERS, &["shop"]);
    let cluster = client.accept::<Cluster>().await.remove(0);
    assert_eq!(cluster.common_lb_config.unwrap().healthy_panic_threshold.unwrap().value, 0.0);

    client.subscribe(ENDPOINTS, &[cluster.name]);
    assert_eq!(client.accept_endpoints().await, ["shop"]);
    table.start_instance("syd-1", "a", "shop", "[fdaa::1]:80");
    assert_eq!(client.accept_endpoints().await, ["shop; 0 syd fdaa::1:80*100"]);
}

#[tokio::test]
async fn priorities_have_no_gap_and_addresses_no_duplicate_through_stops_and_deaths() {
    let table = TestTable::create();
    table.write_row("nrt-1", "a", "shop", "10.0.0.1:80", State::Running, 7);
    table.write_row("nrt-1", "draining", "shop", "10.0.0.9:80", State::Draining, 7);
    table.start_instance("syd-1", "duplicate", "shop", "[::ffff:10.0.0.1]:80");
    table.start_instance("ams-1", "c", "shop", "10.0.3.1:80");
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["shop"]);
    assert_eq!(client.accept_endpoints().await, ["shop; 0 nrt 10.0.0.1:80*7; 1 ams 10.0.3.1:80*100"]);
    table.stop_instance("nrt-1", "a", "shop");
    assert_eq!(client.accept_endpoints().await, ["shop; 0 syd 10.0.0.1:80*100; 1 ams 10.0.3.1:80*100"]);
    table.set_node_alive("syd-1", false);
    assert_eq!(client.accept_endpoints().await, ["shop; 0 ams 10.0.3.1:80*100"]);
    table.stop_instance("ams-1", "c", "shop");
    assert_eq!(client.accept_endpoints().await, ["shop"]);
}

#[tokio::test]
async fn endpoints_and_priorities_are_capped_at_the_nearest() {
    let table = TestTable::create();
    for index in 1..=MAX_ENDPOINTS_PER_APP + 1 {
        table.start_instance("nrt-1", &format!("i{index}"), "large", &format!("10.0.0.1:{index}"));
    }
    for index in 1..=200 {
        table.start_instance(&format!("r{index}-1"), "wide", "wide", &format!("10.0.0.1:{index}"));
    }
    table.start_instance("syd-1", "far", "large", "10.0.1.1:80");
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["large", "wide"]);
    let [large, wide] = &client.accept::<ClusterLoadAssignment>().await[..] else { panic!("expected two resources") };
    assert_eq!((large.endpoints.len(), large.endpoints[0].lb_endpoints.len()), (1, MAX_ENDPOINTS_PER_APP));
    assert!(wide.endpoints.iter().map(|locality| locality.priority).eq(0..128));
}

#[tokio::test]
async fn an_unpublished_table_sends_nothing_and_a_published_stale_one_its_last_known_endpoints() {
    let table = TestTable::wrap_writer(Writer::create_anonymous().unwrap());
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    table.start_instance("syd-1", "b", "shop", "10.0.1.1:80");
    let reader = LastKnownReader::new_unpublished(table.reader.clone());
    let server = XdsServer::start(TcpListener::bind("127.0.0.1:0").unwrap(), reader.clone()).unwrap();
    let (mut client, mut wildcard_client) = (AdsClient::connect(&server).await, AdsClient::connect(&server).await);
    client.subscribe(ENDPOINTS, &["shop"]);
    wildcard_client.send_request(CLUSTERS, |_| {});
    client.assert_no_response().await;
    wildcard_client.assert_no_response().await;

    reader.mark_published();
    assert_eq!(client.accept_endpoints().await, ["shop; 0 nrt 10.0.0.1:80*100; 1 syd 10.0.1.1:80*100"]);
    assert_eq!(accept_cluster_names(&mut wildcard_client).await, ["shop"]);

    table.stop_instance("nrt-1", "a", "shop");
    assert_eq!(client.accept_endpoints().await, ["shop; 0 syd 10.0.1.1:80*100"]);

    table.start_instance("nrt-1", "c", "shop", "10.0.0.2:80");
    assert_eq!(client.accept_endpoints().await, ["shop; 0 nrt 10.0.0.2:80*100; 1 syd 10.0.1.1:80*100"]);
}

#[tokio::test]
async fn a_wildcard_follows_the_apps_of_the_table_and_has_no_listener() {
    let table = TestTable::create();
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.send_request(LISTENERS, |_| {});
    assert!(client.accept::<Listener>().await.is_empty());
    client.send_request(CLUSTERS, |_| {});
    assert_eq!(accept_cluster_names(&mut client).await, ["shop"]);
    table.start_instance("nrt-1", "b", "blog", "10.0.0.2:80");
    assert_eq!(accept_cluster_names(&mut client).await, ["blog", "shop"]);
    table.stop_instance("nrt-1", "a", "shop");
    assert_eq!(accept_cluster_names(&mut client).await, ["blog"]);
}

#[tokio::test]
async fn a_wildcard_over_too_many_apps_needs_the_list_in_the_node_metadata() {
    let table = TestTable::create();
    for index in 0..=MAX_RESOURCE_NAMES {
        table.start_instance("nrt-1", &format!("i{index}"), &format!("app{index}"), "10.0.0.1:80");
    }
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(CLUSTERS, &["*"]);
    client.subscribe(ENDPOINTS, &["app1"]);
    assert_eq!(client.accept_endpoints().await, ["app1; 0 nrt 10.0.0.1:80*100"]);
    client.assert_no_response().await;

    let mut client = AdsClient::connect(&server).await;
    subscribe_with_app_list(&client, Kind::StringValue("app1".to_owned()));
    assert_eq!(client.try_receive().await.unwrap_err().code(), Code::InvalidArgument);

    let mut client = AdsClient::connect(&server).await;
    let mut list = ListValue::default();
    list.values = ["App1", "future"].map(|app| create_value(Kind::StringValue(app.to_owned()))).into();
    subscribe_with_app_list(&client, Kind::ListValue(list));
    assert_eq!(accept_cluster_names(&mut client).await, ["app1", "future"]);
}

#[tokio::test]
async fn a_locality_has_the_endpoints_of_one_weight_and_the_sum_of_their_weights() {
    let table = TestTable::create();
    for (port, weight) in [(1, 99), (2, 1), (3, 99)] {
        table.write_row("nrt-1", &format!("i{port}"), "shop", &format!("10.0.0.1:{port}"), State::Running, weight);
    }
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["shop"]);
    let assignment = client.accept::<ClusterLoadAssignment>().await.remove(0);
    assert_eq!(describe_assignment(&assignment), "shop; 0 nrt 10.0.0.1:2*1; 0 nrt 10.0.0.1:1*99 10.0.0.1:3*99");
    let [light, heavy] = &assignment.endpoints[..] else { panic!("expected two localities") };
    assert_eq!([light, heavy].map(|locality| locality.load_balancing_weight.unwrap().value), [1, 198]);
    assert_ne!(light.locality, heavy.locality);
}

#[tokio::test]
async fn the_instances_of_one_server_are_not_consecutive() {
    let table = TestTable::create();
    for index in 0..200 {
        let (node, address) = (format!("nrt-{}", index / 100), format!("10.0.{}.1:{}", index / 100, 8000 + index));
        table.start_instance(&node, &format!("i{index}"), "shop", &address);
    }
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["shop"]);
    let locality = client.accept::<ClusterLoadAssignment>().await.remove(0).endpoints.remove(0);
    let is_on_first_server = Vec::from_iter(locality.lb_endpoints.iter().map(|endpoint| {
        matches!(&endpoint.host_identifier, Some(HostIdentifier::Endpoint(host)) if host.hostname.ends_with("nrt-0"))
    }));
    // Envoy's route timeout allows 15 connection timeouts.
    let max_run_length = is_on_first_server.chunk_by(|left, right| left == right).map(<[_]>::len).max().unwrap();
    assert!(max_run_length < 15, "{max_run_length}");
}

#[tokio::test]
async fn an_instance_keeps_its_hostname_until_it_stops() {
    let table = TestTable::create();
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    table.start_instance("nrt-1", "b", "shop", "10.0.0.2:80");
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["shop"]);
    let mut accept_hostnames = async || {
        let localities = client.accept::<ClusterLoadAssignment>().await.remove(0).endpoints;
        let endpoints = localities.into_iter().flat_map(|locality| locality.lb_endpoints);
        sort_strings(endpoints.map(|endpoint| match endpoint.host_identifier {
            Some(HostIdentifier::Endpoint(endpoint)) => endpoint.hostname,
            other => panic!("expected an endpoint, got {other:?}"),
        }))
    };
    assert_eq!(accept_hostnames().await, ["1.a.nrt-1", "2.b.nrt-1"]);
    table.write_row("nrt-1", "b", "shop", "10.0.0.2:80", State::Running, 200);
    assert_eq!(accept_hostnames().await, ["1.a.nrt-1", "2.b.nrt-1"]);
    table.stop_instance("nrt-1", "b", "shop");
    assert_eq!(accept_hostnames().await, ["1.a.nrt-1"]);
    table.start_instance("nrt-1", "b", "shop", "10.0.0.2:80");
    assert_eq!(accept_hostnames().await, ["1.a.nrt-1", "5.b.nrt-1"]);
}

#[tokio::test]
async fn an_endpoint_has_its_id_and_metadata_and_large_metadata_fits_in_a_response() {
    let table = TestTable::create();
    let commit_row = |port: u16, app, metadata: &BTreeMap<String, &str>| {
        let (id, address, metadata) =
            (&format!("i{port}"), ([10, 0, 0, 1], port).into(), &postcard::to_stdvec(metadata).unwrap());
        table.commit_row(
            "nrt-1",
            Row {
                id,
                app,
                address,
                state: State::Running,
                weight: 1,
                metadata,
                version: 0,
                writer_id: 0,
                standing: zroute_table::Standing::Current,
                checksum: 0,
                health: &[],
            },
        );
    };
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["shop"]);
    client.accept_endpoints().await;
    for release in ["v1", "v2"] {
        commit_row(1, "shop", &[("release".to_owned(), release), ("zroute.id".to_owned(), "other")].into());
        let endpoint =
            client.accept::<ClusterLoadAssignment>().await.remove(0).endpoints.remove(0).lb_endpoints.remove(0);
        let expected_fields = [("release", release), ("zroute.id", "i1")]
            .map(|(key, value)| (key.to_owned(), create_value(Kind::StringValue(value.to_owned()))));
        assert_eq!(endpoint.metadata.unwrap().filter_metadata["envoy.lb"].fields, expected_fields.into());
    }

    let metadata = (0..500).map(|key| (format!("{key:x}"), "")).collect();
    (2..=1001).for_each(|port| commit_row(port, "large", &metadata));
    client.subscribe(ENDPOINTS, &["large"]);
    assert!(client.accept::<ClusterLoadAssignment>().await[0].endpoints[0].lb_endpoints.len() > 200);
}

#[tokio::test]
async fn an_incomplete_table_sends_last_known_endpoints_and_an_empty_assignment_for_an_app_without_any() {
    let table = TestTable::create();
    table.start_instance("syd-1", "a", "shop", "10.0.1.1:80");
    table.start_instance("syd-1", "b", "shop", "10.0.1.2:80");
    table.set_node_unconfirmed("syd-1");
    table.set_rows_missing(true);
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["other", "shop"]);
    assert_eq!(client.accept_endpoints().await, ["other", "shop; 0 syd 10.0.1.1:80*100 10.0.1.2:80*100"]);
    table.stop_instance("syd-1", "a", "shop");
    assert_eq!(client.accept_endpoints().await, ["shop; 0 syd 10.0.1.2:80*100"]);

    // The last instance stops while the client is disconnected.
    drop(client);
    wait_until_no_stream(&server).await;
    table.stop_instance("syd-1", "b", "shop");
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["other", "shop"]);
    assert_eq!(client.accept_endpoints().await, ["other", "shop"]);
    table.set_rows_missing(false);
    client.assert_no_response().await;
}

#[tokio::test]
async fn a_wildcard_on_an_incomplete_table_gives_a_reconnecting_client_the_apps_with_last_known_routes() {
    let table = TestTable::create();
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    table.start_instance("syd-1", "b", "blog", "10.0.1.1:80");
    table.set_node_unconfirmed("syd-1");
    table.set_rows_missing(true);
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.send_request(CLUSTERS, |request| request.version_info = "7".to_owned());
    assert_eq!(accept_cluster_names(&mut client).await, ["blog", "shop"]);
    table.stop_instance("nrt-1", "a", "shop");
    assert_eq!(accept_cluster_names(&mut client).await, ["blog"]);
}

#[tokio::test]
async fn an_app_that_turns_stale_keeps_its_endpoints_until_they_stop() {
    let table = TestTable::create();
    table.start_instance("syd-1", "a", "shop", "10.0.1.1:80");
    table.start_instance("syd-1", "b", "shop", "10.0.1.2:80");
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["shop"]);
    assert_eq!(client.accept_endpoints().await, ["shop; 0 syd 10.0.1.1:80*100 10.0.1.2:80*100"]);
    table.set_node_unconfirmed("syd-1");
    table.set_rows_missing(true);
    client.assert_no_response().await;
    table.stop_instance("syd-1", "a", "shop");
    assert_eq!(client.accept_endpoints().await, ["shop; 0 syd 10.0.1.2:80*100"]);
}

#[tokio::test]
async fn unhealthy_or_expired_row_leaves_the_endpoints_until_it_is_healthy() {
    let table = TestTable::create();
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    table.start_instance("syd-1", "b", "shop", "10.0.1.1:80");
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ENDPOINTS, &["shop"]);
    let all_endpoints = ["shop; 0 nrt 10.0.0.1:80*100; 1 syd 10.0.1.1:80*100"];
    assert_eq!(client.accept_endpoints().await, all_endpoints);
    let commit_verdict = |verdict: HealthVerdict| {
        let (address, state, health) = ("10.0.0.1:80".parse().unwrap(), State::Running, &[verdict as u8]);
        let row = Row {
            id: "a",
            app: "shop",
            address,
            state,
            weight: 100,
            metadata: &[],
            version: 0,
            writer_id: 0,
            standing: zroute_table::Standing::Current,
            checksum: 0,
            health,
        };
        table.commit_row("nrt-1", row);
    };
    for verdict in [HealthVerdict::Unhealthy, HealthVerdict::Expired] {
        commit_verdict(verdict);
        assert_eq!(client.accept_endpoints().await, ["shop; 0 syd 10.0.1.1:80*100"]);
        commit_verdict(HealthVerdict::Healthy);
        assert_eq!(client.accept_endpoints().await, all_endpoints);
    }
}

#[tokio::test]
async fn a_named_port_has_a_cluster_of_the_rows_that_name_it() {
    let table = TestTable::create();
    table.start_instance("nrt-1", "a", "shop", "10.0.0.1:80");
    table.start_instance_with_ports("syd-1", "b", "shop", "10.0.1.1:80", &[("grpc", 9000)]);
    let server = start_server(&table);
    let mut client = AdsClient::connect(&server).await;
    client.subscribe(ROUTES, &["_gRPC._tcp.shop.zroute.internal:443", "_._tcp.shop"]);
    let [configuration] = &client.accept::<RouteConfiguration>().await[..] else { panic!("expected one resource") };
    let Some(route::Action::Route(action)) = &configuration.virtual_hosts[0].routes[0].action else {
        panic!("expected a route")
    };
    assert_eq!(action.cluster_specifier, Some(route_action::ClusterSpecifier::Cluster("_grpc._tcp.shop".to_owned())));
    client.subscribe(CLUSTERS, &["_grpc._tcp.shop"]);
    assert_eq!(accept_cluster_names(&mut client).await, ["_grpc._tcp.shop"]);
    client.subscribe(ENDPOINTS, &["_grpc._tcp.shop"]);
    assert_eq!(client.accept_endpoints().await, ["_grpc._tcp.shop; 0 syd 10.0.1.1:9000*100"]);
    table.start_instance_with_ports("syd-1", "b", "shop", "10.0.1.1:80", &[("grpc", 9001)]);
    assert_eq!(client.accept_endpoints().await, ["_grpc._tcp.shop; 0 syd 10.0.1.1:9001*100"]);
    table.start_instance("syd-1", "b", "shop", "10.0.1.1:80");
    assert_eq!(client.accept_endpoints().await, ["_grpc._tcp.shop"]);
}
