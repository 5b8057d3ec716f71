//! A fleet that has seen more region names than a table holds at once.

use zroute_table::MAX_REGIONS;

use crate::harness::{TestAgent, create_row, wait_until};

#[tokio::test]
async fn node_in_a_new_region_is_routed_after_every_other_region_was_purged() {
    let agent = TestAgent::start_single().await;
    let nodes = Vec::from_iter((1..MAX_REGIONS).map(|index| format!("r{index}-1")));
    for node in &nodes {
        let _peer = TestAgent::new(node).with_flag("join", &agent.status.gossip_address).spawn().await;
        let is_member = async || agent.client.get_members().await.unwrap().iter().any(|member| member.node == *node);
        wait_until("the peer is a member", is_member).await;
    }
    for node in &nodes {
        wait_until("the dead peer is purged", async || agent.client.remove_member(node).await.is_ok()).await;
    }
    let owner = agent.start_peer("new-1").await;
    owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.wait_for_routes("web", &["a"]).await;
}
