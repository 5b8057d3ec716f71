//! TCP and HTTP checks, and their races with a client's writes.

use serde_json::json;
use zroute_client::{Change, InstanceFilter, Row, State, Verdict, WatchEvent};

use super::backend::{Backend, NO_RESPONSE, OK, UNAVAILABLE};
use super::{count_verdicts, get_verdict, get_write_marks, wait_for_verdict};
use crate::harness::{TIMEOUT, TestAgent, create_row, wait_until};

async fn wait_for_reason(agent: &TestAgent, id: &str, expected: &str) {
    wait_until(&format!("the reason of {id} contains {expected:?}"), async || {
        wait_for_verdict(agent, id, Verdict::Unhealthy).await.reason.contains(expected)
    })
    .await;
}

#[tokio::test]
async fn killed_instance_leaves_every_interface_of_a_peer_until_it_listens_again() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    let peer = agent.start_peer("syd-1").await;
    let row = backend.create_tcp_row("a");
    agent.client.put_instance(&row).await.unwrap();
    peer.wait_for_routes("web", &["a"]).await;
    let table = zroute_table::Reader::open(&peer.status.table_path).unwrap();
    let mut watch = peer.client.watch_changes(Some("web"), false).await.unwrap();

    let address = backend.kill().await;
    let read_upsert = async {
        loop {
            if let WatchEvent::Upsert(instance) = watch.next().await.unwrap().unwrap() {
                break instance;
            }
        }
    };
    let instance = tokio::time::timeout(TIMEOUT, read_upsert).await.unwrap();
    assert_eq!((instance.routable, Row::from(instance.row.clone())), (false, row));
    assert!(table.pick("web", 0).unwrap().is_none());
    assert_eq!(peer.get_route_ids("web").await, [""; 0]);
    let listed = peer.client.list_instances(&InstanceFilter::default()).await.unwrap().collect().await.unwrap();
    assert_eq!(listed, [instance]);
    assert_eq!(peer.send_request("GET", "/v1/apps", "").await.1["apps"][0]["routable_count"], json!(0));
    wait_for_reason(&peer, "a", &format!("tcp://{address} on nrt-1 does not pass: the connection was refused")).await;

    let _backend = Backend::start_at(address, OK).await;
    peer.wait_for_routes("web", &["a"]).await;
}

#[tokio::test]
async fn http_check_passes_only_on_2xx_and_follows_no_redirect() {
    let (agent, target) = (TestAgent::start_single().await, Backend::start(OK).await);
    let redirect = format!("HTTP/1.1 302 Found\r\nlocation: http://{}/\r\n\r\n", target.address);
    let long_head = format!("HTTP/1.1 200 OK\r\nx: {}\r\n\r\n", "x".repeat(1 << 20));
    let cases = [
        (UNAVAILABLE, "status 503"),
        (&redirect, "status 302"),
        ("SSH-2.0\r\n", "no valid HTTP response"),
        (&long_head, "no valid HTTP response"),
        (NO_RESPONSE, "timed out"),
    ];
    for (response, cause) in cases {
        let backend = Backend::start(response).await;
        agent.client.put_instance(&backend.create_http_row("a")).await.unwrap();
        wait_for_reason(&agent, "a", cause).await;
    }
    assert_eq!(target.list_requests(), [""; 0]);
    for response in ["HTTP/1.0 204 No Content\r\n\r\n", "HTTP/1.1 200 OK\r\ncontent-length: 999\r\n\r\nunfinished"] {
        let backend = Backend::start(response).await;
        agent.client.put_instance(&backend.create_http_row("a")).await.unwrap();
        wait_for_verdict(&agent, "a", Verdict::Routable).await;
        let expected = format!("GET /health?full=1 HTTP/1.1\r\nhost: {}\r\n", backend.address);
        assert!(backend.list_requests()[0].starts_with(&expected), "{:?}", backend.list_requests());
    }
}

#[tokio::test]
async fn unchanged_results_and_single_failures_take_no_version_and_write_nothing() {
    let agent = TestAgent::start_single().await;
    let (passing, failing) = (Backend::start(OK).await, Backend::start(UNAVAILABLE).await);
    agent.client.replace_instances(&[passing.create_http_row("a"), failing.create_http_row("b")]).await.unwrap();
    agent.wait_for_routes_while_fresh("web", &["a"]).await;
    wait_for_reason(&agent, "b", "503").await;
    let marks = get_write_marks(&agent).await;
    passing.set_responses(&[OK, OK, UNAVAILABLE]);
    failing.set_responses(&[UNAVAILABLE, "SSH-2.0\r\n"]);
    passing.wait_for_more_requests(6).await;
    assert_eq!(get_write_marks(&agent).await, marks);
}

#[tokio::test]
async fn flapping_instance_takes_one_version() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    agent.client.put_instance(&backend.create_http_row("a")).await.unwrap();
    agent.wait_for_routes_while_fresh("web", &["a"]).await;
    let verdict_count = count_verdicts(&agent).await;
    backend.set_responses(&[OK, UNAVAILABLE, UNAVAILABLE]);
    backend.wait_for_more_requests(10).await;
    assert_eq!((get_verdict(&agent, "a").await, count_verdicts(&agent).await), (Verdict::Unhealthy, verdict_count + 1));
}

#[tokio::test]
async fn writes_of_an_unhealthy_row_do_not_route_it_and_a_repeated_one_takes_no_version() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(UNAVAILABLE).await);
    let row = backend.create_http_row("a");
    agent.client.put_instance(&row).await.unwrap();
    assert_eq!(agent.get_route_ids("web").await, [""; 0]);
    wait_for_reason(&agent, "a", "503").await;
    agent.client.replace_instances(std::slice::from_ref(&row)).await.unwrap();
    let marks = get_write_marks(&agent).await;
    assert_eq!(agent.client.put_instance(&row).await.unwrap(), marks.0);
    assert_eq!(agent.client.replace_instances(std::slice::from_ref(&row)).await.unwrap(), marks.0);
    assert_eq!(get_write_marks(&agent).await, marks);
    for state in [State::Running, State::Stopped, State::Running] {
        agent.client.put_instance(&Row { weight: 7, state, ..row.clone() }).await.unwrap();
        assert_eq!(agent.get_route_ids("web").await, [""; 0]);
    }
    agent.client.put_instance(&Row { check: None, ..row }).await.unwrap();
    assert_eq!(agent.get_route_ids("web").await, ["a"]);
}

#[tokio::test]
async fn running_instance_keeps_its_route_through_edits_but_not_at_a_new_address() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    let row = backend.create_http_row("a");
    for row in [Row { check: None, ..row.clone() }, backend.create_tcp_row("a"), Row { weight: 7, ..row }] {
        agent.client.put_instance(&row).await.unwrap();
        assert_eq!(agent.get_route_ids("web").await, ["a"]);
    }
    let other = Backend::start(UNAVAILABLE).await;
    agent.client.put_instance(&other.create_http_row("a")).await.unwrap();
    assert_eq!(agent.get_route_ids("web").await, [""; 0]);
    other.wait_for_more_requests(2).await;
    let request_count = backend.list_requests().len();
    other.wait_for_more_requests(2).await;
    assert_eq!((backend.list_requests().len(), get_verdict(&agent, "a").await), (request_count, Verdict::Unhealthy));
}

#[tokio::test]
async fn transaction_that_promotes_a_checked_row_and_drains_another_leaves_a_route() {
    let agent = TestAgent::start_single().await;
    let (old_backend, new_backend) = (Backend::start(OK).await, Backend::start(UNAVAILABLE).await);
    let (old_row, new_row) = (old_backend.create_http_row("old"), new_backend.create_http_row("new"));
    agent
        .client
        .replace_instances(&[old_row.clone(), Row { state: State::Starting, ..new_row.clone() }])
        .await
        .unwrap();
    let explain_new_row = async || wait_for_verdict(&agent, "new", Verdict::NotRunning).await;
    wait_until("the check fails", async || explain_new_row().await.reason.ends_with("status 503")).await;
    assert_eq!(explain_new_row().await.check_passes, Some(false));
    new_backend.set_responses(&[OK]);
    wait_until("the check passes", async || explain_new_row().await.check_passes == Some(true)).await;
    agent.wait_for_routes_while_fresh("web", &["old"]).await;

    let mut watch = agent.client.watch_changes(Some("web"), false).await.unwrap();
    agent.client.replace_instances(&[Row { state: State::Draining, ..old_row }, new_row]).await.unwrap();
    let promoted = loop {
        match watch.next().await.unwrap().unwrap() {
            WatchEvent::Upsert(instance) if instance.row.id == "new" => break instance,
            _ => {}
        }
    };
    assert!(promoted.routable);
}

/// Each new row gets its first verdict about when its next write is planned.
#[tokio::test]
async fn verdict_never_undoes_a_concurrent_write_or_delete() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    let write_rows = async |writer: u16| {
        let mut expected_rows = Vec::new();
        for index in 0..30 {
            let row = backend.create_tcp_row(&format!("i{writer}-{index}"));
            let last = match index % 3 {
                0 => Change::Delete { id: row.id.clone() },
                1 => Change::Upsert(Row { state: State::Stopped, ..row.clone() }),
                _ => Change::Upsert(Row { weight: 7, ..row.clone() }),
            };
            agent.client.put_instance(&row).await.unwrap();
            agent.client.commit_transaction(std::slice::from_ref(&last)).await.unwrap();
            expected_rows.extend(if let Change::Upsert(row) = last { Some(row) } else { None });
        }
        expected_rows
    };
    let mut expected = futures_util::future::join_all((0..8).map(write_rows)).await.concat();
    wait_until("the running rows are routed", async || agent.get_route_ids("web").await.len() == 80).await;
    let listed = agent.client.list_instances(&InstanceFilter::default()).await.unwrap().collect().await.unwrap();
    let mut rows: Vec<Row> = listed.into_iter().map(|instance| instance.row.into()).collect();
    rows.sort_by_key(|row| row.id.clone());
    expected.sort_by_key(|row| row.id.clone());
    assert_eq!(rows, expected);
}

#[tokio::test]
async fn row_that_clients_write_without_a_break_gets_its_verdicts() {
    let (agent, backend) = (TestAgent::start_single().await, Backend::start(OK).await);
    let write_forever = async |_| loop {
        let weight = rand::random_range(1..u16::MAX);
        agent.client.put_instance(&Row { weight, ..backend.create_http_row("a") }).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    };
    let observe_verdicts = async {
        agent.wait_for_routes_while_fresh("web", &["a"]).await;
        backend.set_responses(&[UNAVAILABLE]);
        agent.wait_for_routes_while_fresh("web", &[]).await;
    };
    tokio::select! {
        _ = futures_util::future::join_all((0..4).map(write_forever)) => {}
        () = observe_verdicts => {}
    }
}

#[tokio::test]
async fn verdict_passes_an_exhausted_write_rate() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("max-changes-per-second", 1);
    let (agent, backend) = (agent.with_flag("max-burst-changes", 200).start().await, Backend::start(OK).await);
    let rows: Vec<Row> = (0..200).map(|index| backend.create_tcp_row(&format!("i{index}"))).collect();
    agent.client.commit_transaction(&Vec::from_iter(rows.into_iter().map(Change::Upsert))).await.unwrap();
    wait_until("all rows are routed", async || agent.get_route_ids("web").await.len() == 200).await;
    backend.kill().await;
    agent.wait_for_routes_while_fresh("web", &[]).await;
}

#[tokio::test]
async fn explain_warns_of_running_rows_of_one_server_with_one_address() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("syd-1").await;
    peer.client.put_instance(&create_row("remote", "web")).await.unwrap();
    agent.client.replace_instances(&[create_row("a", "web"), create_row("b", "mail")]).await.unwrap();
    peer.wait_for_routes_while_fresh("web", &["a", "remote"]).await;
    let warning = "a shares the address 10.0.0.1:8080 with the running instance b of app mail on nrt-1";
    assert_eq!(wait_for_verdict(&peer, "a", Verdict::Routable).await.warning.as_deref(), Some(warning));
    assert_eq!(wait_for_verdict(&peer, "remote", Verdict::Routable).await.warning, None);
    agent.client.put_instance(&Row { state: State::Stopped, ..create_row("b", "mail") }).await.unwrap();
    assert_eq!(wait_for_verdict(&agent, "a", Verdict::Routable).await.warning, None);
}
