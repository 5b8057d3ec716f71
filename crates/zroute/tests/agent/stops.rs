//! `POST /v1/stop` and `zroute stop`, which change nothing but the state of rows.

use std::fs;

use zroute_client::{Change, Row, State};

use crate::harness::{TestAgent, create_command, create_row, create_upserts};

#[tokio::test]
async fn stop_command_keeps_a_write_that_no_listing_shows_yet() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true);
    let stall_path = agent.get_path("stall");
    let agent = agent.with_flag("disk-stall-file", stall_path.display()).start().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    fs::write(&stall_path, "").unwrap();
    let (client, row) = (agent.client.clone(), Row { weight: 7, ttl_seconds: Some(60), ..create_row("a", "shop") });
    let expected = Row { state: State::Stopped, ..row.clone() };
    let write = tokio::spawn(async move { client.put_instance(&row).await });
    agent.wait_for_warning("disk has not completed").await;
    let mut command = create_command().args(["stop", "a", "--api-addr", &agent.status.api_address]).spawn().unwrap();
    // The result is the same if the command takes longer to start.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;

    fs::remove_file(&stall_path).unwrap();
    write.await.unwrap().unwrap();
    assert!(command.wait().unwrap().success());
    let mut explanation = agent.client.explain_instance("a").await.unwrap();
    assert_eq!(Row::from(explanation.instances.remove(0).row.unwrap()), expected);
}

#[tokio::test]
async fn stop_command_with_an_empty_id_stops_nothing() {
    let agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let status = create_command().args(["stop", "", "--api-addr", &agent.status.api_address]).status().unwrap();
    assert_eq!((status.code(), agent.get_route_ids("web").await), (Some(2), vec!["a".into()]));
}

#[tokio::test]
async fn stop_of_many_rows_is_whole_or_nothing_and_can_be_repeated() {
    let (agent, changes) = (TestAgent::start_single().await, create_upserts(2500, "web", 1));
    let version = agent.client.commit_transaction(&changes).await.unwrap();
    let get_id = |change| match change {
        Change::Upsert(Row { id, .. }) | Change::Delete { id } => id,
    };
    let ids = Vec::from_iter(changes.into_iter().map(get_id));
    for last_id in [r#""absent""#, r#""not a label""#, "7", &format!("{:?}", ids[0])] {
        let body = format!(r#"{{"ids": {ids:?}}}"#).replace(']', &format!(", {last_id}]"));
        let (status, body) = agent.send_request("POST", "/v1/stop", body).await;
        assert!(status == 400 && body.to_string().contains("change 2500"), "{status} {body}");
    }
    for _ in 0..2 {
        assert_eq!(agent.client.stop_instances(&ids).await.unwrap(), version + 2500);
    }
    assert_eq!(agent.get_route_ids("web").await, [""; 0]);
}
