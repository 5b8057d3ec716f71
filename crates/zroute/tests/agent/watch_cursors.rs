//! Watches that resume from a cursor.

use std::cell::Cell;
use std::collections::BTreeMap;

use rustix::process::Signal;
use zroute_client::{Change, Instance, InstanceFilter, JsonLines, Row, WatchEvent};

use crate::harness::{TIMEOUT, TestAgent, create_row, create_stopped_row, create_upserts, get_refusal};

/// Applies lines only together with their cursor, and fails if a version goes backward.
#[derive(Default)]
struct Mirror {
    rows: BTreeMap<(String, String), Instance>,
    highest_versions: BTreeMap<(String, String), u64>,
    cursor: String,
}

impl Mirror {
    /// Reads up to the next cursor, and returns the lines before it.
    async fn read_batch(&mut self, stream: &mut JsonLines<WatchEvent>) -> Vec<WatchEvent> {
        let mut events = Vec::new();
        self.cursor = loop {
            match tokio::time::timeout(TIMEOUT, stream.next()).await.unwrap().unwrap().unwrap() {
                WatchEvent::Synced { cursor, .. } | WatchEvent::Commit { cursor, .. } => break cursor,
                event => events.push(event),
            }
        };
        for event in events.iter().cloned() {
            match event {
                WatchEvent::Upsert(instance) => {
                    let key = (instance.node.clone(), instance.id.clone());
                    let previous = self.highest_versions.insert(key.clone(), instance.version);
                    assert!(
                        previous <= Some(instance.version),
                        "{key:?} went from {previous:?} to {}",
                        instance.version
                    );
                    self.rows.insert(key, instance);
                }
                WatchEvent::Delete { node, id } => drop(self.rows.remove(&(node, id))),
                WatchEvent::Member { node, routable: false, .. } => {
                    self.rows.values_mut().filter(|row| row.node == node).for_each(|row| row.routable = false);
                }
                WatchEvent::Reset => self.rows.clear(),
                _ => {}
            }
        }
        events
    }

    async fn start(agent: &TestAgent, app: Option<&str>) -> Self {
        let mut mirror = Self::default();
        mirror.read_batch(&mut agent.client.watch_changes(app, true).await.unwrap()).await;
        mirror
    }

    /// Returns the lines before `synced`.
    async fn resume(&mut self, agent: &TestAgent, app: Option<&str>) -> Vec<WatchEvent> {
        self.read_batch(&mut agent.client.resume_watch(app, &self.cursor).await.unwrap()).await
    }

    async fn assert_equals_listing(&self, agent: &TestAgent, app: Option<&str>) {
        let filter = InstanceFilter { app: app.map(str::to_owned), ..InstanceFilter::default() };
        let instances = agent.client.list_instances(&filter).await.unwrap().collect().await.unwrap();
        let rows = BTreeMap::from_iter(instances.into_iter().map(|row| ((row.node.clone(), row.id.clone()), row)));
        assert!(self.rows == rows, "the mirror has {} rows and the listing {}", self.rows.len(), rows.len());
    }
}

#[tokio::test]
async fn resumed_watch_gets_only_the_missed_changes_and_a_foreign_cursor_gets_a_reset() {
    let agent = TestAgent::start_single().await;
    agent.client.commit_transaction(&create_upserts(100, "web", 1)).await.unwrap();
    let mut mirror = Mirror::start(&agent, Some("web")).await;
    let first_cursor = mirror.cursor.clone();
    // Longer than the interval at which the agent notices that it has no watcher.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    for row in [create_stopped_row("i0", "web"), create_row("i1", "db"), create_row("other", "db")] {
        agent.client.put_instance(&row).await.unwrap();
    }
    let events = mirror.resume(&agent, Some("web")).await;
    assert!(matches!(events[..], [WatchEvent::Upsert(_), WatchEvent::Delete { .. }]), "{events:?}");
    assert_eq!(mirror.resume(&agent, Some("web")).await, []);
    assert_eq!(Mirror { cursor: first_cursor, ..Mirror::default() }.resume(&agent, Some("web")).await, events);
    agent.client.set_drained(true).await.unwrap();
    assert!(matches!(mirror.resume(&agent, Some("web")).await[..], [WatchEvent::Member { routable: false, .. }]));
    mirror.assert_equals_listing(&agent, Some("web")).await;

    assert_eq!(mirror.resume(&agent, None).await[0], WatchEvent::Reset);
    let agent = agent.restart(Signal::KILL).await;
    assert_eq!(mirror.resume(&agent, None).await[0], WatchEvent::Reset);
    mirror.assert_equals_listing(&agent, None).await;
    for cursor in ["5", "x-y-z", "1-2-3-4"] {
        assert_eq!(get_refusal(agent.client.resume_watch(None, cursor).await), (400, "invalid".to_owned()));
    }
}

#[tokio::test]
async fn cursor_whose_lines_exceed_the_buffer_gets_a_reset() {
    let agent = TestAgent::start_single().await;
    let mut mirror = Mirror::start(&agent, None).await;
    let metadata = BTreeMap::from([("key".to_owned(), "x".repeat(1000))]);
    for weight in 1..=20 {
        let create = |index| Row { weight, metadata: metadata.clone(), ..create_row(&format!("i{index}"), "web") };
        agent.client.commit_transaction(&Vec::from_iter((0..1000).map(create).map(Change::Upsert))).await.unwrap();
    }
    assert_eq!(mirror.resume(&agent, None).await[0], WatchEvent::Reset);
    mirror.assert_equals_listing(&agent, None).await;
}

#[tokio::test]
async fn watch_that_reconnects_constantly_during_writes_misses_nothing() {
    let agent = TestAgent::start_single().await;
    let peer = agent.start_peer("nrt-2").await;
    for owner in [&agent, &peer] {
        owner.client.commit_transaction(&create_upserts(10_000, "web", 1)).await.unwrap();
    }
    let wait_for_peer =
        async || peer.client.wait_for_propagation(None, zroute_client::MAX_WAIT_TIMEOUT, 0).await.unwrap();
    wait_for_peer().await;
    let is_done = Cell::new(false);
    let write_rows = async |owner: &TestAgent| {
        for step in (1..=u16::MAX).take_while(|_| !is_done.get()) {
            let changes = [
                Change::Upsert(Row { weight: step, ..create_row("busy", "web") }),
                Change::Upsert(create_row(&format!("new{step}"), "web")),
                Change::Delete { id: format!("i{step}") },
            ];
            owner.client.commit_transaction(&changes).await.unwrap();
        }
    };
    let follow_changes = async {
        let mut mirror = Mirror::start(&agent, None).await;
        for index in 0..100 {
            let mut stream = agent.client.resume_watch(None, &mirror.cursor).await.unwrap();
            for _ in 0..=index % 3 {
                assert!(!mirror.read_batch(&mut stream).await.contains(&WatchEvent::Reset));
            }
        }
        is_done.set(true);
        mirror
    };
    let ((), (), mut mirror) = tokio::join!(write_rows(&agent), write_rows(&peer), follow_changes);
    wait_for_peer().await;
    assert!(!mirror.resume(&agent, None).await.contains(&WatchEvent::Reset));
    mirror.assert_equals_listing(&agent, None).await;
}
