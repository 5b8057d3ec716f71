//! Watch streams, read by a client that derives the routes from them.

use std::collections::BTreeMap;

use rustix::process::Signal;
use zroute_client::{Change, Instance, JsonLines, Row, WatchEvent};

use crate::harness::{TIMEOUT, TestAgent, create_row, create_stopped_row, create_upserts, wait_until};

/// Follows a stream, and fails if a row's version goes backward.
struct Mirror {
    stream: JsonLines<WatchEvent>,
    rows: BTreeMap<(String, String), Instance>,
    highest_versions: BTreeMap<(String, String), u64>,
    regions: Vec<String>,
    is_synced: bool,
    is_incomplete: bool,
    reset_count: usize,
}

impl Mirror {
    async fn open(agent: &TestAgent, app: Option<&str>, snapshot: bool) -> Self {
        let stream = agent.client.watch_changes(app, snapshot).await.unwrap();
        let (rows, highest_versions, regions) = Default::default();
        Self { stream, rows, highest_versions, regions, is_synced: false, is_incomplete: false, reset_count: 0 }
    }

    async fn read_event(&mut self) -> WatchEvent {
        let skip_heartbeats = async {
            loop {
                match self.stream.next().await.unwrap().unwrap() {
                    WatchEvent::Heartbeat | WatchEvent::Commit { .. } => {}
                    event => break event,
                }
            }
        };
        let event = tokio::time::timeout(TIMEOUT, skip_heartbeats).await.expect("no event");
        match event.clone() {
            WatchEvent::Upsert(instance) => {
                let key = (instance.node.clone(), instance.id.clone());
                let previous = self.highest_versions.insert(key.clone(), instance.version);
                assert!(previous <= Some(instance.version), "{key:?} went from {previous:?} to {}", instance.version);
                self.rows.insert(key, instance);
            }
            WatchEvent::Delete { node, id } => drop(self.rows.remove(&(node, id))),
            WatchEvent::Member { node, routable: false, .. } => {
                self.rows.values_mut().filter(|row| row.node == node).for_each(|row| row.routable = false);
            }
            WatchEvent::Regions { order } => self.regions = order,
            WatchEvent::Synced { regions, incomplete, .. } => {
                (self.regions, self.is_synced, self.is_incomplete) = (regions, true, incomplete);
            }
            WatchEvent::Freshness { incomplete, .. } => self.is_incomplete = incomplete,
            WatchEvent::Reset => {
                self.rows.clear();
                (self.is_synced, self.reset_count) = (false, self.reset_count + 1);
            }
            WatchEvent::Member { .. } | WatchEvent::Heartbeat | WatchEvent::Commit { .. } => {}
            WatchEvent::Unknown => panic!("the client does not know a line"),
        }
        event
    }

    async fn read_until(&mut self, condition: impl Fn(&Self) -> bool) {
        while !(self.is_synced && condition(self)) {
            self.read_event().await;
        }
    }

    async fn read_until_routes(&mut self, expected: &[&str]) {
        self.read_until(|mirror| mirror.rows.values().filter(|row| row.routable).map(|row| &row.id).eq(expected)).await;
    }

    fn has_row(&self, id: &str) -> bool {
        self.rows.contains_key(&("nrt-1".into(), id.into()))
    }
}

#[tokio::test]
async fn filtered_watch_sees_exactly_its_apps_changes() {
    let agent = TestAgent::start_single().await;
    agent.client.replace_instances(&[create_row("a", "web"), create_row("x", "db")]).await.unwrap();
    let mut mirror = Mirror::open(&agent, Some("WEB"), true).await;
    let mut live_mirror = Mirror::open(&agent, None, false).await;
    assert!(matches!(mirror.read_event().await, WatchEvent::Upsert(row) if row.id == "a" && row.routable));
    for mirror in [&mut mirror, &mut live_mirror] {
        let event = mirror.read_event().await;
        assert!(
            matches!(event, WatchEvent::Synced { regions, stale: false, incomplete: false, .. } if regions == ["nrt"])
        );
    }

    agent.client.delete_instance("x").await.unwrap();
    agent.client.put_instance(&create_stopped_row("a", "web")).await.unwrap();
    agent.client.put_instance(&create_row("a", "db")).await.unwrap();
    let create_delete = |id: &str| WatchEvent::Delete { node: "nrt-1".into(), id: id.into() };
    assert!(matches!(mirror.read_event().await, WatchEvent::Upsert(row) if row.id == "a" && !row.routable));
    assert_eq!(mirror.read_event().await, create_delete("a"));
    assert_eq!(live_mirror.read_event().await, create_delete("x"));
    for app in ["web", "db"] {
        assert!(matches!(live_mirror.read_event().await, WatchEvent::Upsert(row) if row.app == app));
    }
}

#[tokio::test]
async fn derived_routes_follow_join_drain_mute_reboot_death_and_removal() {
    let agent = TestAgent::start_single().await;
    let mut mirror = Mirror::open(&agent, Some("web"), true).await;
    mirror.read_until_routes(&[]).await;
    let owner = agent.start_peer("syd-1").await;
    owner.client.replace_instances(&[create_row("a", "web"), create_row("b", "web")]).await.unwrap();
    mirror.read_until_routes(&["a", "b"]).await;
    mirror.read_until(|mirror| mirror.regions == ["nrt", "syd"]).await;

    owner.client.set_drained(true).await.unwrap();
    mirror.read_until_routes(&[]).await;
    owner.client.set_drained(false).await.unwrap();
    mirror.read_until_routes(&["a", "b"]).await;

    agent.client.set_muted("syd-1", true).await.unwrap();
    mirror.read_until_routes(&[]).await;
    owner.client.replace_instances(&[create_row("b", "web"), create_row("c", "web")]).await.unwrap();
    agent.client.set_muted("syd-1", false).await.unwrap();
    mirror.read_until_routes(&["b", "c"]).await;

    let mut owner = owner.with_flag("boot-id", "rebooted").restart(Signal::KILL).await;
    let version = owner.client.put_instance(&create_row("c", "web")).await.unwrap();
    // The reboot unroutes one row per line, so the previous version of "c" is also the only route for one line.
    mirror.read_until(|mirror| mirror.rows.values().any(|row| row.id == "c" && row.version == version)).await;
    mirror.read_until_routes(&["c"]).await;

    owner.stop(Signal::KILL).await;
    mirror.read_until_routes(&[]).await;
    assert_eq!(mirror.rows.len(), 2);
    agent.client.remove_member("syd-1").await.unwrap();
    mirror.read_until(|mirror| mirror.rows.is_empty()).await;
    assert_eq!(mirror.reset_count, 0);
}

#[tokio::test]
async fn snapshots_taken_during_writes_converge_and_never_go_backward() {
    let owner = TestAgent::start_single().await;
    let agent = owner.start_peer("syd-1").await;
    // An owner that sorts first, so that the other owner's page is read well after the subscription.
    let filler = owner.start_peer("ams-1").await;
    filler.client.commit_transaction(&create_upserts(5000, "web", 1)).await.unwrap();
    wait_until("the rows arrive", async || agent.client.get_status().await.unwrap().row_count == 5000).await;
    let write = async {
        for weight in 1..=300 {
            let mut changes = create_upserts(20, "web", weight);
            changes[usize::from(weight) % 20] = Change::Delete { id: format!("i{}", weight % 20) };
            owner.client.commit_transaction(&changes).await.unwrap();
        }
    };
    let open_mirrors = async {
        let mut mirrors = Vec::new();
        for index in 0..12 {
            mirrors.push(Mirror::open(&agent, (index % 2 == 0).then_some("web"), true).await);
            mirrors[index].read_until(|_| true).await;
        }
        mirrors
    };
    let ((), mirrors) = tokio::join!(write, open_mirrors);
    let is_final = |mirror: &Mirror| {
        let rows = mirror.rows.range(("nrt-1".to_owned(), String::new())..);
        rows.map(|(_, row)| row.weight).eq([300; 19])
    };
    for mut mirror in mirrors {
        mirror.read_until(is_final).await;
        assert_eq!((mirror.rows.len(), mirror.has_row("i0")), (5019, false));
    }
}

#[tokio::test]
async fn slow_reader_is_reset_and_delays_neither_writes_nor_other_watchers() {
    let agent = TestAgent::start_single().await;
    let (mut slow_mirror, mut other_mirror) =
        (Mirror::open(&agent, None, true).await, Mirror::open(&agent, Some("db"), true).await);
    slow_mirror.read_until(|_| true).await;
    other_mirror.read_until(|_| true).await;
    let metadata = BTreeMap::from([("padding".to_owned(), "x".repeat(1000))]);
    for weight in 1..=12 {
        let create_large_row =
            |index| Row { weight, metadata: metadata.clone(), ..create_row(&format!("i{index}"), "web") };
        agent.client.replace_instances(&(0..5000).map(create_large_row).collect::<Vec<_>>()).await.unwrap();
    }
    agent.client.put_instance(&create_row("last", "db")).await.unwrap();
    other_mirror.read_until_routes(&["last"]).await;

    slow_mirror.read_until(|mirror| mirror.has_row("last")).await;
    assert_eq!((slow_mirror.reset_count, other_mirror.reset_count), (1, 0));
    assert_eq!(slow_mirror.rows.values().filter(|row| row.weight == 12).count(), 5000);
}

#[tokio::test]
async fn idle_watch_has_heartbeats_only_while_the_table_is_fresh() {
    let founder = TestAgent::start_single().await;
    let agent = founder.start_peer("syd-1").await;
    let mut stream = agent.client.watch_changes(Some("web"), true).await.unwrap();
    let mut read_until = async |is_expected: fn(&WatchEvent) -> bool| {
        let (mut skipped_events, deadline) = (Vec::new(), tokio::time::Instant::now() + TIMEOUT);
        loop {
            let event = tokio::time::timeout_at(deadline, stream.next()).await.expect("no event").unwrap().unwrap();
            if is_expected(&event) {
                return skipped_events;
            }
            skipped_events.push(event);
        }
    };
    assert_eq!(read_until(|event| matches!(event, WatchEvent::Synced { stale: false, .. })).await, []);
    for _ in 0..3 {
        read_until(|event| *event == WatchEvent::Heartbeat).await;
    }

    // After a long pause the agent is stale until it has caught up, which its paused peer delays.
    for paused_agent in [&agent, &founder] {
        paused_agent.send_signal(Signal::STOP);
    }
    tokio::time::sleep(2 * zroute_table::STALE_TIMEOUT).await;
    agent.send_signal(Signal::CONT);
    read_until(|event| matches!(event, WatchEvent::Freshness { stale: true, .. })).await;
    let mut stale_events = read_until(|event| matches!(event, WatchEvent::Freshness { stale: true, .. })).await;
    founder.send_signal(Signal::CONT);
    stale_events.extend(read_until(|event| matches!(event, WatchEvent::Freshness { stale: false, .. })).await);
    assert!(!stale_events.contains(&WatchEvent::Heartbeat), "{stale_events:?}");
    read_until(|event| *event == WatchEvent::Heartbeat).await;
}

#[tokio::test]
async fn watch_of_a_node_that_hears_no_peer_is_incomplete_before_it_loses_a_route() {
    let owner = TestAgent::start_single().await;
    let agent = owner.start_peer("syd-1").await;
    owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    let mut mirror = Mirror::open(&agent, Some("web"), true).await;
    mirror.read_until_routes(&["a"]).await;
    assert!(!mirror.is_incomplete);

    owner.send_signal(Signal::STOP);
    mirror.read_until_routes(&[]).await;
    assert!(mirror.is_incomplete);
    assert!(agent.client.get_routes("web", 8, true).await.unwrap().stale);
    let mut late_mirror = Mirror::open(&agent, Some("web"), true).await;
    late_mirror.read_until(|_| true).await;
    assert!(late_mirror.is_incomplete);

    owner.send_signal(Signal::CONT);
    mirror.read_until(|mirror| !mirror.is_incomplete).await;
    assert!(mirror.rows.values().all(|row| row.routable));
}
