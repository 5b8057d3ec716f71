//! The endpoints with which an operator inspects and changes the fleet.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::{Value, json};
use zroute_client::{InstanceFilter, MemberStatus, Row, Verdict};

use crate::harness::{
    TestAgent, create_command, create_row, create_stopped_row, create_upserts, get_refusal, wait_for, wait_until,
};

async fn wait_for_verdict(agent: &TestAgent, id: &str, expected: Verdict) {
    wait_until(&format!("the verdict on {id} is {expected:?}"), async || {
        let instances = agent.client.explain_instance(id).await.unwrap().instances;
        instances.first().is_some_and(|instance| instance.verdict == expected)
    })
    .await;
    let is_routed = agent.get_route_ids("web").await.contains(&id.to_owned());
    assert_eq!(is_routed, expected == Verdict::Routable);
}

#[tokio::test]
async fn explanation_follows_state_drain_death_and_removal() {
    let agent = TestAgent::start_single().await;
    // A node that hears no peer does not conclude that the owner is dead.
    let _witness = agent.start_peer("syd-3").await;
    let mut owner = agent.start_peer("syd-1").await;
    owner.client.replace_instances(&[create_row("a", "web"), create_stopped_row("b", "web")]).await.unwrap();
    wait_for_verdict(&agent, "a", Verdict::Routable).await;
    wait_for_verdict(&agent, "b", Verdict::NotRunning).await;
    let explanation = agent.client.explain_app("web", 1).await.unwrap();
    assert_eq!((explanation.instance_count, explanation.routable_count, explanation.instances.len()), (2, 1, 1));
    assert!(explanation.instances[0].reason.contains("stopped"));

    let digest = agent.client.get_status().await.unwrap().digest;
    owner.client.set_drained(true).await.unwrap();
    wait_for_verdict(&agent, "a", Verdict::Drained).await;
    assert_eq!(agent.client.get_status().await.unwrap().digest, digest);
    owner.client.set_drained(false).await.unwrap();
    wait_for_verdict(&agent, "a", Verdict::Routable).await;

    assert_eq!(get_refusal(agent.client.remove_member("syd-1").await).0, 409);
    assert_eq!(get_refusal(agent.client.remove_member("syd-2").await).0, 404);
    owner.stop(Signal::KILL).await;
    wait_for_verdict(&agent, "a", Verdict::Dead).await;
    let member = &agent.client.get_members().await.unwrap()[1];
    assert_eq!((&*member.node, member.status, member.row_count), ("syd-1", MemberStatus::Dead, 2));
    agent.client.remove_member("syd-1").await.unwrap();
    wait_until("the member is purged", async || agent.client.get_members().await.unwrap().len() == 2).await;
    assert!(agent.list_ids(InstanceFilter::default()).await.is_empty());
}

#[tokio::test]
async fn explanation_lists_the_quarantined_updates_of_an_instance() {
    let agent = TestAgent::start_single().await;
    agent.client.put_instance(&Row { weight: 0, ..create_row("web-1", "web") }).await.unwrap_err();
    assert_eq!(agent.client.explain_instance("web-1").await.unwrap().quarantine.len(), 1);
    assert_eq!(agent.client.explain_instance("web-2").await.unwrap().quarantine.len(), 0);
}

#[tokio::test]
async fn muted_owner_stays_unroutable_across_a_restart() {
    let owner = TestAgent::start_single().await;
    let agent = owner.start_peer("syd-1").await;
    owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.wait_for_routes("web", &["a"]).await;
    assert_eq!(get_refusal(agent.client.set_muted("nrt-9", true).await).0, 404);
    assert_eq!(get_refusal(agent.client.set_muted("syd-1", true).await).0, 400);
    agent.client.set_muted("nrt-1", true).await.unwrap();
    wait_for_verdict(&agent, "a", Verdict::Muted).await;

    let agent = agent.restart(Signal::KILL).await;
    owner.client.put_instance(&create_row("b", "web")).await.unwrap();
    assert_eq!(agent.client.get_members().await.unwrap()[0].verdict, Verdict::Muted);
    assert!(agent.get_route_ids("web").await.is_empty());
    let warnings = agent.client.get_status().await.unwrap().warnings;
    assert!(warnings.iter().any(|warning| warning.contains("muted") && warning.contains("nrt-1")), "{warnings:?}");
    agent.client.set_muted("nrt-1", false).await.unwrap();
    agent.wait_for_routes("web", &["a", "b"]).await;
}

#[tokio::test]
async fn lag_of_an_owner_is_explained_and_has_its_own_series_only_while_it_is_overdue() {
    let owner = TestAgent::start_single().await;
    let agent = owner.start_peer("syd-1").await;
    owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.wait_for_routes("web", &["a"]).await;
    assert_eq!(owner.client.explain_instance("a").await.unwrap().instances[0].lag_ms, None);

    drop(owner);
    let series = "zroute_member_lag_seconds{member=\"nrt-1\"}";
    let has_series = async || agent.client.get_metrics().await.unwrap().contains(series);
    wait_until("the heartbeat is overdue", has_series).await;
    assert!(agent.get_metric("zroute_region_lag_seconds{region=\"nrt\"}").await >= 2.0);
    assert!(agent.client.explain_instance("a").await.unwrap().instances[0].lag_ms >= Some(2000));
    wait_until("the dead owner has no series", async || !has_series().await).await;
}

#[tokio::test]
async fn muted_owner_is_named_where_its_rows_are_missing() {
    let owner = TestAgent::start_single().await;
    let mut agent = owner.start_peer("syd-1").await;
    owner.client.put_instance(&create_row("early", "web")).await.unwrap();
    agent.wait_for_routes("web", &["early"]).await;
    assert!(agent.client.explain_instance("late").await.unwrap().missing_owners.is_empty());
    agent.client.set_muted("nrt-1", true).await.unwrap();
    owner.client.put_instance(&create_row("late", "db")).await.unwrap();
    wait_for_verdict(&agent, "late", Verdict::Muted).await;
    let (_, apps) = agent.send_request("GET", "/v1/apps", "").await;
    let expected = ["db", "web"].map(|app| json!({"app": app, "instance_count": 1, "routable_count": 0}));
    assert_eq!(apps["apps"], json!(expected));

    for _ in 0..2 {
        for path in ["/v1/explain/late", "/v1/apps/db/explain", "/v1/apps"] {
            assert_eq!(agent.send_request("GET", path, "").await.1["missing_owners"], json!({"nrt-1": "muted"}));
        }
        let output = create_command().args(["explain", "late", "--api-addr", &agent.status.api_address]).output();
        let text = String::from_utf8(output.unwrap().stdout).unwrap();
        assert!(text.contains("nrt-1") && text.contains("muted") && !text.contains("never written"), "{text}");
        agent = agent.restart(Signal::KILL).await;
    }
}

/// Waits until the log lines with `message` have counted `member_count` members, and returns those lines' fields.
async fn wait_for_member_lines(agent: &TestAgent, message: &str, member_count: u64) -> Vec<Value> {
    wait_for(&format!("the log has {message:?} for {member_count} members"), async || {
        let log = agent.read_log();
        let lines = log.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        let lines: Vec<_> = lines.filter(|line| line["message"] == message).collect();
        (lines.iter().filter_map(|line| line["count"].as_u64()).sum::<u64>() >= member_count).then_some(lines)
    })
    .await
}

#[tokio::test]
async fn log_names_members_that_die_and_return_and_summarizes_many() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("log-format", "json").start().await;
    let mut peers = Vec::new();
    for index in 10..22 {
        peers.push(agent.start_peer(&format!("syd-{index}")).await);
    }
    wait_for_member_lines(&agent, "members are alive", 12).await;
    peers.iter().for_each(|peer| peer.send_signal(Signal::KILL));
    let lines = wait_for_member_lines(&agent, "members are dead", 12).await;
    assert!(lines.len() < 12 && lines.iter().all(|line| line["regions"] == "syd"), "{lines:?}");
    assert!(lines.iter().any(|line| line["nodes"].as_str().unwrap().contains("syd-10")), "{lines:?}");

    agent.client.remove_member("syd-10").await.unwrap();
    assert_eq!(wait_for_member_lines(&agent, "members are purged", 1).await[0]["nodes"], "syd-10");
    let _peer = peers.pop().unwrap().restart(Signal::KILL).await;
    assert_eq!(wait_for_member_lines(&agent, "members have returned", 1).await[0]["nodes"], "syd-21");
}

#[tokio::test]
async fn log_names_a_member_that_is_masked() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("log-format", "json");
    let agent = agent.with_flag("max-table-rows", 1000).start().await;
    let owner = agent.start_peer("syd-1").await;
    owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.wait_for_routes("web", &["a"]).await;
    // The owner is masked while its rows exceed the agent's budget.
    owner.client.commit_transaction(&create_upserts(20_000, "web", 1)).await.unwrap();
    assert_eq!(wait_for_member_lines(&agent, "members are masked", 1).await[0]["nodes"], "syd-1");
    owner.client.replace_instances(&[create_row("a", "web")]).await.unwrap();
    assert_eq!(wait_for_member_lines(&agent, "members are no longer masked", 1).await[0]["nodes"], "syd-1");
}

#[tokio::test]
async fn survey_names_the_node_that_does_not_answer() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("syd-1").await;
    wait_until("the peer is alive", async || agent.client.get_status().await.unwrap().alive_count == 2).await;
    agent.client.commit_transaction(&create_upserts(10, "web", 1)).await.unwrap();
    let survey = agent.client.run_survey(Duration::from_secs(50)).await.unwrap();
    assert!(survey.consistent, "{survey:?}");
    assert_eq!(survey.nodes.iter().map(|node| node.row_count).collect::<Vec<_>>(), [10, 10]);

    peer.send_signal(Signal::STOP);
    let survey = agent.client.run_survey(Duration::from_secs(1)).await.unwrap();
    assert!(!survey.consistent && !survey.nodes[1].answered, "{survey:?}");
}

#[tokio::test]
async fn survey_repeats_a_query_that_a_restart_has_lost() {
    let agent = TestAgent::start_single().await;
    let mut peer = agent.start_peer("syd-1").await;
    wait_until("the peer is alive", async || agent.client.get_status().await.unwrap().alive_count == 2).await;
    peer.stop(Signal::KILL).await;
    let restart = async {
        tokio::time::sleep(Duration::from_millis(300)).await;
        peer.start().await
    };
    let (survey, _peer) = tokio::join!(agent.client.run_survey(Duration::from_secs(50)), restart);
    assert_eq!(survey.unwrap().nodes.iter().map(|node| node.answered).collect::<Vec<_>>(), [true, true]);
}

#[tokio::test]
async fn regions_are_listed_nearest_first_with_their_links() {
    let tokyo = TestAgent::start_single().await;
    let sydney = tokyo.start_peer("syd-1").await;
    let regions = wait_for("the link has a round-trip time", async || {
        let regions = sydney.client.get_regions().await.unwrap();
        regions[0].links.first()?.rtt_ms.map(|_| regions)
    })
    .await;
    let summary: Vec<_> = regions.iter().map(|region| (&*region.region, region.alive_count)).collect();
    assert_eq!(summary, [("syd", 1), ("nrt", 1)]);
    assert_eq!((&*regions[0].links[0].region, regions[0].links[0].link_count), ("nrt", 1));
}

#[tokio::test]
async fn top_names_the_busiest_owner_and_app() {
    let agent = TestAgent::start_single().await;
    let write_continuously = async {
        for weight in 1..u16::MAX {
            let mut changes = create_upserts(9, "busy", weight);
            changes.push(zroute_client::Change::Upsert(Row { weight, ..create_row("a", "quiet") }));
            agent.client.commit_transaction(&changes).await.unwrap();
        }
    };
    let sample =
        async || agent.client.get_top(Duration::from_millis(300), 1).await.ok().filter(|top| top.change_count > 0);
    let top = tokio::select! {
        top = wait_for("a sample has changes", sample) => top,
        () = write_continuously => panic!("no sample saw a change"),
    };
    assert_eq!((&*top.owners[0].name, top.owners[0].change_count), ("nrt-1", top.change_count));
    assert_eq!((top.apps.len(), &*top.apps[0].name, top.apps[0].change_count), (1, "busy", top.change_count / 10 * 9));
}

#[tokio::test]
async fn app_search_returns_the_first_names_with_their_counts() {
    let agent = TestAgent::start_single().await;
    let mut rows: Vec<_> =
        (0..100).map(|index| create_row(&format!("i{index}"), &format!("shop-{}", index % 10))).collect();
    rows.extend([create_stopped_row("a", "shop-0"), create_row("b", "blog")]);
    agent.client.replace_instances(&rows).await.unwrap();
    let result = agent.client.search_apps("HOP", 2).await.unwrap();
    let summary: Vec<_> = result.apps.iter().map(|app| (&*app.app, app.instance_count, app.routable_count)).collect();
    assert_eq!((summary, result.truncated), (vec![("shop-0", 11, 10), ("shop-1", 10, 10)], true));
    assert!(!agent.client.search_apps("", 11).await.unwrap().truncated);
}

#[tokio::test]
async fn metrics_follow_the_rows_and_hold_no_client_names() {
    let agent = TestAgent::start_single().await;
    agent.client.commit_transaction(&create_upserts(3, "chosen-name", 1)).await.unwrap();
    agent.send_request("GET", "/chosen-name", "").await;
    assert_eq!(agent.get_metric("zroute_rows").await, 3.0);
    assert_eq!(agent.get_metric("zroute_members{status=\"alive\"}").await, 1.0);
    assert_eq!(agent.get_metric("zroute_http_responses_total{status=\"404\"}").await, 1.0);
    assert_eq!(agent.get_metric("zroute_write_seconds_count").await, 1.0);
    assert!(!agent.client.get_metrics().await.unwrap().contains("chosen-name"));
}

#[tokio::test]
async fn openapi_document_resolves_its_references_and_the_manual_lists_its_paths() {
    let (_, document) = TestAgent::start_single().await.send_request("GET", "/v1/openapi.json", "").await;
    let text = document.to_string();
    for reference in text.split("\"$ref\":\"#").skip(1).map(|rest| rest.split('"').next().unwrap()) {
        assert!(document.pointer(reference).is_some_and(Value::is_object), "{reference} is not defined");
    }
    let (manual, paths) = (include_str!("../../../../docs/api.md"), document["paths"].as_object().unwrap());
    assert!(paths.contains_key("/v1/transactions"));
    for (path, operations) in paths {
        for method in operations.as_object().unwrap().keys() {
            assert!(
                manual.contains(&format!("`{} {path}", method.to_uppercase())),
                "docs/api.md lacks {method} {path}"
            );
        }
    }
}

#[tokio::test]
async fn counters_of_responses_and_rejections_start_at_zero() {
    let agent = TestAgent::start_single().await;
    let statuses = [400, 429, 507].map(|status| format!("zroute_http_responses_total{{status=\"{status}\"}}"));
    let reasons =
        ["invalid", "over_quota", "malformed"].map(|reason| format!("zroute_rejections_total{{reason=\"{reason}\"}}"));
    for series in statuses.iter().chain(&reasons) {
        assert_eq!(agent.get_metric(series).await, 0.0);
    }
}

#[tokio::test]
async fn status_warns_while_most_servers_are_dead() {
    let agent = TestAgent::start_single().await;
    let mut peers = Vec::new();
    for node in ["nrt-2", "syd-1", "syd-2", "syd-3"] {
        peers.push(agent.start_peer(node).await);
    }
    wait_until("all servers are alive", async || agent.client.get_status().await.unwrap().alive_count == 5).await;
    peers.truncate(1);
    agent.wait_for_warning("3 of 5 servers are dead or cut off").await;
    agent.client.remove_member("syd-1").await.unwrap();
    let warnings = agent.client.get_status().await.unwrap().warnings;
    assert!(!warnings.iter().any(|warning| warning.contains("dead or cut off")), "{warnings:?}");
}
