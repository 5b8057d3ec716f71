//! A small owner beside twelve that fill every table, and a file system that another program fills.

use std::fs;
use std::process::Command;

use serde_json::json;
use zroute_client::{Change, Error, Row, State};

use crate::harness::{TestAgent, create_row, create_upserts, get_refusal, wait_until};

const LARGE_OWNER_COUNT: usize = 12;
const SMALL_OWNER_ROWS: usize = 500;

/// Starts an agent whose table is alone on a tmpfs of 16 MiB, in a mount namespace of its own.
async fn start_on_small_tmpfs(agent: TestAgent) -> TestAgent {
    let directory = agent.get_path("tmpfs");
    fs::create_dir(&directory).unwrap();
    let mut agent = agent.with_flag("table-path", directory.join("table").display());
    let (agent_command, mut command) = (agent.create_command(), Command::new("unshare"));
    command.args(["-rm", "sh", "-c", r#"mount -t tmpfs -o size=16m tmpfs "$0" && exec "$@""#]).arg(directory);
    command.arg(agent_command.get_program()).args(agent_command.get_args());
    command.stderr(fs::File::create(agent.get_path("stderr")).unwrap());
    agent.spawn_command(command).await;
    agent.wait_until_ready().await;
    agent
}

/// Lets all agents but the first write until even one more row is refused. The first must then still be served.
async fn assert_small_owner_is_admitted(start_agent: impl AsyncFn(TestAgent) -> TestAgent) {
    let mut agents = vec![start_agent(TestAgent::new("nrt-0").with_flag("bootstrap", true)).await];
    for index in 1..=LARGE_OWNER_COUNT {
        let agent = TestAgent::new(&format!("nrt-{index}")).with_flag("join", &agents[0].status.gossip_address);
        agents.push(start_agent(agent).await);
    }
    let create_change = |index: usize| {
        let metadata = [("k".into(), "x".repeat(1000))].into();
        Change::Upsert(Row { metadata, ..create_row(&format!("i{index}"), "large") })
    };
    for agent in &agents[1..] {
        let mut row_count = 0;
        for batch_rows in [1000, 100, 10, 1] {
            let create_batch = |first: usize| Vec::from_iter((first..first + batch_rows).map(create_change));
            let refusal = loop {
                match agent.client.commit_transaction(&create_batch(row_count)).await {
                    Ok(_) => row_count += batch_rows,
                    result => break get_refusal(result),
                }
            };
            assert_eq!(refusal.0, 507);
        }
    }
    agents[0].client.commit_transaction(&create_upserts(SMALL_OWNER_ROWS, "small", 1)).await.unwrap();
    for agent in &agents {
        wait_until("the small owner's rows are routed", async || {
            let answer = agent.client.get_routes("small", 1000, false).await;
            answer.is_ok_and(|answer| answer.routes.len() == SMALL_OWNER_ROWS)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_within_its_share_is_admitted_at_the_row_limit() {
    assert_small_owner_is_admitted(async |agent| agent.with_flag("max-table-rows", 10_000).start().await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn owner_within_its_share_is_admitted_on_a_full_tmpfs() {
    assert_small_owner_is_admitted(start_on_small_tmpfs).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn write_is_admitted_as_soon_as_the_tmpfs_has_space_again() {
    let agent = start_on_small_tmpfs(TestAgent::new("nrt-0").with_flag("bootstrap", true)).await;
    let filler_path = format!("/proc/{}/root{}", agent.get_process_id(), agent.get_path("tmpfs/filler").display());
    fs::write(&filler_path, vec![1; 16 << 20]).expect_err("the tmpfs is smaller than the filler");
    let changes = create_upserts(10_000, "app", 1);
    wait_until("the agent has measured the full tmpfs", async || {
        let error = agent.client.commit_transaction(&changes).await.unwrap_err();
        error.get_status() == Some(507) && error.to_string().contains("bytes in the route table's file system")
    })
    .await;
    fs::remove_file(&filler_path).unwrap();
    agent.client.commit_transaction(&changes).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn stops_whose_metadata_exceeds_the_quota_keep_the_stored_metadata_and_say_so() {
    let agent = start_on_small_tmpfs(TestAgent::new("nrt-0").with_flag("bootstrap", true)).await;
    let create_rows = |state, reason_length| {
        let create = |index| {
            let metadata = [("reason".into(), format!("{index:0reason_length$}"))].into();
            Row { state, metadata, ..create_row(&format!("i{index:05}"), "web") }
        };
        Vec::from_iter((0..20_000).map(create))
    };
    let list_rows = async || {
        let listing = agent.client.list_instances(&Default::default()).await.unwrap().collect().await.unwrap();
        let mut rows = Vec::from_iter(listing.into_iter().map(|instance| Row::from(instance.row)));
        rows.sort_by(|left, right| left.id.cmp(&right.id));
        rows
    };
    agent.client.replace_instances(&create_rows(State::Running, 5)).await.unwrap();
    assert_eq!(get_refusal(agent.client.replace_instances(&create_rows(State::Running, 1000)).await).0, 507);

    let drains = Vec::from_iter(create_rows(State::Draining, 1000).into_iter().map(Change::Upsert));
    let (status, body) = agent.send_request("POST", "/v1/transactions", json!({"changes": drains}).to_string()).await;
    assert_eq!((status, &body["dropped_metadata_count"]), (200, &json!(20_000)));
    assert!(list_rows().await == create_rows(State::Draining, 5) && agent.get_route_ids("web").await.is_empty());

    let result = agent.client.replace_instances(&create_rows(State::Stopped, 1000)).await;
    assert!(matches!(result, Err(Error::MetadataDropped { row_count: 20_000, .. })), "{result:?}");
    assert!(list_rows().await == create_rows(State::Stopped, 5));
}
