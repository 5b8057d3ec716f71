//! Hosts, named ports, sleeping apps and policies in HTTP lookups and on the command line.

use std::collections::BTreeSet;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use zroute_client::{RouteSelection, Row, State};

use crate::harness::{TestAgent, create_row, wait_until};

/// Returns the ID and the port of each route.
async fn list_routes(agent: &TestAgent, query: &str) -> Vec<String> {
    let (status, body) = agent.send_request("GET", &format!("/v1/routes/web?{query}"), "").await;
    assert_eq!(status, 200, "{query}: {body}");
    let answer: zroute_client::Routes = serde_json::from_value(body).unwrap();
    answer.routes.iter().map(|route| format!("{}:{}", route.id, route.address.port())).collect()
}

fn create_web_row(id: &str) -> Row {
    Row::new(id, "web", ([127, 0, 0, 1], 80).into())
}

#[tokio::test]
async fn host_belongs_to_the_app_of_any_stored_row() {
    let agent = TestAgent::start_single().await;
    let mut peer = agent.start_peer("syd-1").await;
    let create_host_row =
        |id, app, host: &str| Row { hosts: vec![host.into()], state: State::Stopped, ..create_row(id, app) };
    let rows = [create_host_row("a", "shop", "shop.example.org"), create_host_row("b", "blog", "*.example.org")];
    peer.client.replace_instances(&rows).await.unwrap();
    wait_until("the hosts have arrived", async || agent.client.resolve_host("a.example.org", false).await.is_ok())
        .await;
    peer.stop(Signal::TERM).await;
    for (host, app) in [("Shop.example.org:443", "shop"), ("sh%6Fp.example.org", "shop"), ("a.b.example.org", "blog")] {
        let (status, body) = agent.send_request("GET", &format!("/v1/hosts/{host}?stale=true"), "").await;
        assert_eq!((status, &body["app"]), (200, &json!(app)), "{host}");
    }
    assert!(agent.run_cli("host shop.example.org --stale").1.ends_with("shop\n"));
    agent.client.put_instance(&create_host_row("c", "other", "shop.example.org")).await.unwrap();
    let cases = [
        ("shop.example.org?stale=true", 409, "host_conflict"),
        ("example.org?stale=true", 404, "unknown_host"),
        ("a?b=c", 400, "invalid"),
    ];
    for (target, expected_status, code) in cases {
        let (status, body) = agent.send_request("GET", &format!("/v1/hosts/{target}"), "").await;
        assert_eq!((status, &body["error"]["code"]), (expected_status, &json!(code)), "{target}");
    }
    assert_eq!(
        agent.run_cli("host example.org --stale"),
        (false, "error: no row lists the host \"example.org\"\n".into())
    );
}

#[tokio::test]
async fn sleeping_app_differs_from_an_unknown_one_and_a_wait_ends_with_its_first_route() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("syd-1").await;
    let get_answer = async || agent.send_request("GET", "/v1/routes/web?wait_seconds=0.05", "").await;
    assert_eq!(get_answer().await, (200, json!({"app": "web", "routes": []})));
    let suspended = Row { state: State::Suspended, ..create_web_row("a") };
    peer.client.put_instance(&suspended).await.unwrap();
    assert_eq!(list_routes(&agent, "startable=true&wait_seconds=60").await, ["a:80"]);
    assert_eq!(get_answer().await, (200, json!({"app": "web", "routes": [], "sleeping": true})));
    assert!(agent.run_cli("routes web").1.contains("web is sleeping"));
    assert!(agent.run_cli("routes web --startable --json").1.contains(r#""state":"suspended""#));
    peer.client.set_drained(true).await.unwrap();
    wait_until("a drained server starts nothing", async || get_answer().await.1["sleeping"].is_null()).await;
    peer.client.set_drained(false).await.unwrap();

    let selection = RouteSelection { wait: Some(Duration::from_secs(60)), ..RouteSelection::default() };
    let start_instance = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        for state in [State::Starting, State::Running] {
            peer.client.put_instance(&Row { state, ..suspended.clone() }).await.unwrap();
        }
    };
    let wait = tokio::time::timeout(Duration::from_secs(50), agent.client.select_routes("web", &selection, 8, false));
    let (answer, ()) = tokio::join!(wait, start_instance);
    assert_eq!(answer.unwrap().unwrap().routes[0].state, State::Running);
}

#[tokio::test]
async fn parameters_select_regions_ports_pools_and_sides() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("syd-1").await;
    agent.client.put_instance(&create_web_row("near")).await.unwrap();
    let (metadata, ports) = ([("release".into(), "v2".into())].into(), [("grpc".into(), 9000)].into());
    peer.client.put_instance(&Row { metadata, ports, ..create_web_row("far") }).await.unwrap();
    agent.wait_for_routes("web", &["far", "near"]).await;
    let cases: [(&str, &[&str]); 7] = [
        ("regions=syd,NRT", &["near:80", "far:80"]),
        ("regions=ams,syd", &["far:80"]),
        ("regions=ams", &[]),
        ("port=grpc", &["far:9000"]),
        ("port=admin", &[]),
        ("split=release:v2:100", &["far:80"]),
        ("split=release:v3:100&limit=1", &["near:80"]),
    ];
    for (query, expected) in cases {
        assert_eq!(list_routes(&agent, query).await, expected, "{query}");
    }
    for (query, expected_count) in [("min_routes=1", 1), ("min_routes=2", 2), ("split=release:v2:50", 2)] {
        let mut first_routes = BTreeSet::new();
        for _ in 0..50 {
            first_routes.extend(list_routes(&agent, &format!("{query}&limit=1")).await);
        }
        assert_eq!(first_routes.len(), expected_count, "{query}");
    }
    let arguments =
        "--regions ams,syd --port grpc --min-routes 2 --split release:v2:5 --avoid-overdue --wait-seconds 1";
    assert!(agent.run_cli(&format!("routes web {arguments}")).1.contains("127.0.0.1:9000"));
    let invalid_queries = [
        "regions=",
        "regions=nrt,",
        "split=release:v2",
        "split=a:b:101",
        "min_routes=-1",
        "wait_seconds=61",
        "startable=1",
    ];
    for query in invalid_queries {
        let (status, body) = agent.send_request("GET", &format!("/v1/routes/web?{query}"), "").await;
        let name = query.split('=').next().unwrap();
        assert!(status == 400 && body["error"]["message"].as_str().unwrap().contains(name), "{query}: {body}");
    }
}

#[tokio::test]
async fn silent_server_comes_last_before_it_is_dead_and_until_it_resumes() {
    let agent = TestAgent::start_single().await;
    let (paused_peer, _other_peer) = (agent.start_peer("nrt-2").await, agent.start_peer("nrt-3").await);
    agent.client.put_instance(&Row { weight: 1, ..create_web_row("light") }).await.unwrap();
    paused_peer.client.put_instance(&Row { weight: u16::MAX, ..create_web_row("heavy") }).await.unwrap();
    let has_order =
        async |query, expected: [&str; 2]| list_routes(&agent, &format!("key=a&stale=true&{query}")).await == expected;
    wait_until("both are routed", async || has_order("avoid_overdue=true", ["heavy:80", "light:80"]).await).await;
    paused_peer.send_signal(Signal::STOP);
    wait_until("the server is avoided", async || has_order("avoid_overdue=true", ["light:80", "heavy:80"]).await).await;
    assert!(has_order("avoid_overdue=false", ["heavy:80", "light:80"]).await);
    paused_peer.send_signal(Signal::CONT);
    wait_until("it is first again", async || has_order("avoid_overdue=true", ["heavy:80", "light:80"]).await).await;
}
