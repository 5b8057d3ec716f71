//! A watcher can tell where a transaction ends, and that its rows are outdated.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use zroute_client::{Change, JsonLines, WatchEvent};
use zroute_table::STALE_TIMEOUT;

use crate::harness::{TIMEOUT, TestAgent, create_row, create_stopped_row, create_upserts};

async fn read_event(stream: &mut JsonLines<WatchEvent>, start_time: Instant) -> WatchEvent {
    let event = tokio::time::timeout_at((start_time + 3 * TIMEOUT).into(), stream.next()).await;
    event.expect("the expected line has not arrived").unwrap().unwrap()
}

#[tokio::test]
async fn every_commit_has_whole_transactions() {
    const INSTANCE_COUNT: usize = 500;
    let owner = TestAgent::start_single().await;
    let peer = owner.start_peer("syd-1").await;
    let (mut streams, start_time) = (Vec::new(), Instant::now());
    for (agent, app) in [(&owner, None), (&peer, None), (&peer, Some("web"))] {
        let stream = streams.push_mut(agent.client.watch_changes(app, true).await.unwrap());
        while !matches!(read_event(stream, start_time).await, WatchEvent::Synced { .. }) {}
    }
    let mut last_version = 0;
    for generation in 0..5 {
        let create_change = |index| {
            let create = if index / INSTANCE_COUNT == generation % 2 { create_row } else { create_stopped_row };
            Change::Upsert(create(&format!("i{index}"), "web"))
        };
        let changes = Vec::from_iter((0..2 * INSTANCE_COUNT).map(create_change));
        last_version = owner.client.commit_transaction(&changes).await.unwrap();
    }
    for mut stream in streams {
        let (mut routable_by_id, mut highest_version) = (BTreeMap::new(), 0);
        loop {
            match read_event(&mut stream, start_time).await {
                WatchEvent::Upsert(row) => {
                    highest_version = row.version.max(highest_version);
                    routable_by_id.insert(row.id.clone(), row.routable);
                }
                WatchEvent::Commit { .. } if !routable_by_id.is_empty() => {
                    assert_eq!(routable_by_id.values().filter(|is_routable| **is_routable).count(), INSTANCE_COUNT);
                    if highest_version == last_version {
                        break;
                    }
                }
                _ => {}
            }
        }
    }
}

#[tokio::test]
async fn watcher_is_stale_while_it_is_behind_and_fresh_once_it_has_caught_up() {
    const ROW_COUNT: usize = 80_000;
    let agent = TestAgent::start_single().await;
    let start_time = Instant::now();
    let mut stream = agent.client.watch_changes(None, true).await.unwrap();
    assert!(matches!(read_event(&mut stream, start_time).await, WatchEvent::Synced { stale: false, .. }));
    agent.client.commit_transaction(&create_upserts(ROW_COUNT, "job", 1)).await.unwrap();
    // This one falls behind in its snapshot.
    let snapshot_stream = agent.client.watch_changes(None, true).await.unwrap();
    tokio::time::sleep(STALE_TIMEOUT + Duration::from_secs(2)).await;
    for mut stream in [stream, snapshot_stream] {
        let (mut row_count, mut was_warned) = (0, false);
        loop {
            match read_event(&mut stream, start_time).await {
                WatchEvent::Upsert(_) => row_count += 1,
                WatchEvent::Reset => (row_count, was_warned) = (0, true),
                WatchEvent::Freshness { stale: true, .. } | WatchEvent::Synced { stale: true, .. } => was_warned = true,
                WatchEvent::Freshness { .. } | WatchEvent::Synced { .. } if was_warned => break,
                WatchEvent::Heartbeat => assert!(row_count < ROW_COUNT, "the outdated rows count as fresh"),
                _ => {}
            }
        }
        assert_eq!(row_count, ROW_COUNT);
        loop {
            if let WatchEvent::Commit { elapsed_ms, .. } = read_event(&mut stream, start_time).await {
                assert!(Duration::from_millis(elapsed_ms) <= start_time.elapsed());
                if Duration::from_millis(elapsed_ms) > STALE_TIMEOUT {
                    break;
                }
            }
        }
    }
}
