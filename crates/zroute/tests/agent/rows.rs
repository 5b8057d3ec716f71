//! Valid writes, and the endpoints that read rows.

use serde_json::json;
use zroute_client::{Change, InstanceFilter, Row, State};

use crate::harness::{TestAgent, create_row, create_stopped_row, create_upserts, get_refusal, wait_until};

#[tokio::test]
async fn written_row_is_read_back_with_its_owner_and_version() {
    let agent = TestAgent::start_single().await;
    let metadata = json!({"release": "v42", "quote\"": "line\n\u{1b}<é>", "": ""});
    let body = json!({"app": "CheckOut", "address": "[fdaa:0:1::3]:8080", "state": "running", "metadata": metadata});
    let (status, result) = agent.send_request("PUT", "/v1/instances/Web-1", format!("\u{feff}{body}\r\n")).await;
    assert_eq!(status, 200);
    let mut row = json!({"id": "web-1", "app": "checkout", "address": "[fdaa:0:1::3]:8080", "state": "running",
        "weight": 100, "metadata": metadata, "node": "nrt-1", "region": "nrt", "version": result["version"]});
    for path in ["/v1/routes/CHECKOUT", "/v1/routes/check%6Fut?limit=1000"] {
        assert_eq!(agent.send_request("GET", path, "").await, (200, json!({"app": "checkout", "routes": [row]})));
    }
    row["routable"] = true.into();
    assert_eq!(agent.send_request("GET", "/v1/instances", "").await, (200, row));
    assert_eq!(agent.send_request("GET", "/v1/routes/other", "").await, (200, json!({"app": "other", "routes": []})));
}

#[tokio::test]
async fn addresses_are_printed_in_their_canonical_form() {
    let agent = TestAgent::start_single().await;
    let addresses = [
        "0.0.0.1:1",
        "255.10.9.100:65535",
        "[::2]:1",
        "[::1]:80",
        "[1::]:80",
        "[::ffff:10.0.0.1]:80",
        "[1:0:2:3:4:5:6:7]:80",
        "[1:0:0:2::3]:80",
        "[1::2:3:0:0:4]:80",
        "[fdaa:bcd:ef:1:0:ffff:10:100]:8080",
    ];
    for address in addresses {
        agent.client.put_instance(&Row::new("a", "web", address.parse().unwrap())).await.unwrap();
        assert_eq!(agent.send_request("GET", "/v1/routes/web", "").await.1["routes"][0]["address"], address);
    }
}

#[tokio::test]
async fn repeated_write_takes_no_version_and_absent_row_can_be_deleted() {
    let agent = TestAgent::start_single().await;
    let version = agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    assert_eq!(agent.client.put_instance(&create_row("a", "web")).await.unwrap(), version);
    assert_eq!(agent.send_request("DELETE", "/v1/instances/absent", "").await.0, 200);
    let (_, result) = agent.send_request("DELETE", "/v1/instances/a", "").await;
    assert!(result["version"].as_u64().unwrap() > version);
    assert!(agent.get_route_ids("web").await.is_empty());
}

#[tokio::test]
async fn replacement_deletes_the_other_rows() {
    let agent = TestAgent::start_single().await;
    agent.client.replace_instances(&[create_row("a", "web"), create_row("b", "web")]).await.unwrap();
    agent.client.replace_instances(&[create_row("b", "web"), create_row("c", "web")]).await.unwrap();
    assert_eq!(agent.get_route_ids("web").await, ["b", "c"]);
    agent.client.replace_instances(&[]).await.unwrap();
    assert_eq!(agent.client.get_status().await.unwrap().row_count, 0);
}

#[tokio::test]
async fn instances_are_filtered_and_routes_are_nearest_first() {
    let tokyo = TestAgent::start_single().await;
    let sydney = tokyo.start_peer("syd-1").await;
    tokyo.client.replace_instances(&[create_row("a", "web"), create_stopped_row("b", "web")]).await.unwrap();
    sydney.client.replace_instances(&[create_row("c", "web"), create_row("d", "db")]).await.unwrap();
    for (agent, nearest) in [(&tokyo, "a"), (&sydney, "c")] {
        agent.wait_for_routes("web", &["a", "c"]).await;
        assert_eq!(agent.client.get_routes("web", 1, false).await.unwrap().routes[0].id, nearest);
    }
    let cases = [
        (json!({}), "abcd"),
        (json!({"app": "WEB", "node": ""}), "abc"),
        (json!({"node": "syd-1"}), "cd"),
        (json!({"region": "nrt", "state": "stopped"}), "b"),
        (json!({"id": "d"}), "d"),
        (json!({"node": "syd-1", "region": "nrt"}), ""),
    ];
    for (filter, expected) in cases {
        assert_eq!(
            tokyo.list_ids(serde_json::from_value(filter.clone()).unwrap()).await.concat(),
            expected,
            "{filter}"
        );
    }
    assert_eq!(tokyo.client.get_status().await.unwrap().digest, sydney.client.get_status().await.unwrap().digest);
}

#[tokio::test]
async fn concurrent_bulk_writes_and_a_stop_all_take_effect() {
    let agent = TestAgent::start_single().await;
    let bulk = create_upserts(100_000, "big", 7);
    let other_bulk: Vec<_> =
        (0..20_000).map(|index| Change::Upsert(create_row(&format!("o{index}"), "other"))).collect();
    let stopped = create_stopped_row("a", "big");
    let client = &agent.client;
    tokio::try_join!(
        client.commit_transaction(&bulk),
        client.commit_transaction(&other_bulk),
        client.put_instance(&stopped)
    )
    .unwrap();
    assert_eq!(agent.get_route_ids("big").await.len(), 100_000);
    assert_eq!(agent.send_request("GET", "/v1/routes/big", "").await.1["routes"].as_array().unwrap().len(), 8);
    let mut ids = agent.list_ids(InstanceFilter::default()).await;
    ids.dedup();
    assert_eq!(ids.len(), 120_001);
}

#[tokio::test]
async fn agent_that_has_not_joined_reports_its_status_and_serves_no_rows() {
    let agent = TestAgent::new("nrt-1").spawn().await;
    assert!(!agent.client.get_status().await.unwrap().ready);
    assert_eq!(agent.get_metric("zroute_ready").await, 0.0);
    assert_eq!(get_refusal(agent.client.put_instance(&create_row("a", "web")).await), (503, "not_ready".into()));
    for path in ["/v1/ready", "/v1/routes/web?stale=true", "/v1/instances", "/v1/watch", "/v1/prometheus/targets"] {
        let (status, body) = agent.send_request("GET", path, "").await;
        assert_eq!((status, &body["error"]["code"]), (503, &json!("not_ready")), "{path}");
    }
}

#[tokio::test]
async fn prometheus_targets_are_the_routable_instances() {
    let agent = TestAgent::start_single().await;
    let get_targets = async |query| agent.send_request("GET", &format!("/v1/prometheus/targets?{query}"), "").await.1;
    assert_eq!(get_targets("").await, json!([]));
    let row = Row { metadata: [("scrape.path".into(), "/m".into())].into(), ..create_row("a", "web") };
    agent.client.replace_instances(&[row, create_stopped_row("b", "web"), create_row("c", "db")]).await.unwrap();
    let labels = json!({"__meta_zroute_id": "a", "__meta_zroute_app": "web", "__meta_zroute_node": "nrt-1",
        "__meta_zroute_region": "nrt", "__meta_zroute_state": "running", "__meta_zroute_routable": "true",
        "__meta_zroute_metadata_scrape_path": "/m"});
    assert_eq!(get_targets("app=web").await, json!([{"targets": ["10.0.0.1:8080"], "labels": labels}]));
    assert_eq!(get_targets("").await.as_array().unwrap().len(), 2);
    assert_eq!(get_targets("state=stopped").await[0]["labels"]["__meta_zroute_id"], "b");
}

#[tokio::test]
async fn a_bulk_write_counts_once_toward_the_quota_while_it_is_applied() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("max-table-rows", 110_000);
    let agent = agent.with_flag("max-burst-changes", 1_000_000).start().await;
    let (changes, is_done) = (create_upserts(100_000, "bulk", 1), std::cell::Cell::new(false));
    let write_bulk = async {
        agent.client.commit_transaction(&changes).await.unwrap();
        is_done.set(true);
    };
    let write_rows = async {
        for index in (0..10_000).take_while(|_| !is_done.get()) {
            agent.client.put_instance(&create_row(&format!("small-{index}"), "web")).await.unwrap();
        }
    };
    tokio::join!(write_bulk, write_rows);
    assert!(agent.client.get_status().await.unwrap().row_count > 100_000);
}

#[tokio::test]
async fn rows_of_one_app_equal_those_in_the_whole_table() {
    let mut agents = vec![TestAgent::start_single().await];
    for node in ["nrt-2", "syd-1", "syd-2", "ams-1"] {
        agents.push(agents[0].start_peer(node).await);
    }
    for (agent, row_count) in agents.iter().zip([2000, 1, 0, 7, 900]) {
        let create_mixed_row = |index: usize| Row {
            state: State::ALL[(index + 1) % 4],
            ..create_row(&format!("{}-{index}", agent.status.node), ["web", "db", "web"][index % 3])
        };
        agent.client.replace_instances(&(0..row_count).map(create_mixed_row).collect::<Vec<_>>()).await.unwrap();
    }
    let client = &agents[2].client;
    wait_until("the rows arrive", async || client.get_status().await.unwrap().row_count == 2908).await;
    client.set_muted("syd-2", true).await.unwrap();
    let all_rows = client.list_instances(&InstanceFilter::default()).await.unwrap().collect().await.unwrap();
    assert_eq!(all_rows.len(), 2901);
    for (app, region) in [("web", None), ("db", None), ("web", Some("ams")), ("absent", None)] {
        let rows = all_rows.iter().filter(|row| row.app == app && region.is_none_or(|region| row.region == region));
        let mut expected: Vec<_> = rows.map(|row| row.id.clone()).collect();
        expected.sort();
        let filter = InstanceFilter { app: Some(app.into()), region: region.map(Into::into), ..Default::default() };
        assert_eq!(agents[2].list_ids(filter).await, expected, "{app} in {region:?}");
    }
    // The explanation also counts the muted owner's two rows.
    assert_eq!(client.explain_app("db", 1).await.unwrap().instance_count, 667 + 300 + 2);
}

#[tokio::test]
async fn metadata_keys_with_one_prometheus_name_keep_all_values() {
    let agent = TestAgent::start_single().await;
    let metadata = ["a-b", "a.b", "a_b", "a_b."].map(|key| (key.into(), key.into())).into();
    agent.client.replace_instances(&[Row { metadata, ..create_row("a", "web") }]).await.unwrap();
    let targets = agent.send_request("GET", "/v1/prometheus/targets", "").await.1;
    let get_label = |name| targets[0]["labels"][format!("__meta_zroute_metadata_{name}")].as_str();
    assert_eq!(["a_b", "a_b_", "a_b__", "a_b___"].map(get_label), ["a_b", "a_b.", "a-b", "a.b"].map(Some));
}
