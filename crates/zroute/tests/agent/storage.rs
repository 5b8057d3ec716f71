//! The data directory through restarts, damage and a disk that is full or stalled.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use zroute_client::{Change, InstanceFilter, Row, Verdict};
use zroute_fleet::TableState;
use zroute_table::{LookupError, Reader};

use crate::harness::{TestAgent, create_row, create_stopped_row, get_refusal, wait_until};

const TABLE_STATES: [TableState; 2] = [TableState::Deleted, TableState::Kept];

#[tokio::test]
async fn acknowledged_writes_and_drain_survive_a_kill() {
    for table in TABLE_STATES {
        let agent = TestAgent::start_single().await;
        agent
            .client
            .replace_instances(&[create_row("a", "web"), create_row("b", "web"), create_row("c", "web")])
            .await
            .unwrap();
        agent.client.delete_instance("b").await.unwrap();
        let version = agent.client.put_instance(&create_stopped_row("c", "web")).await.unwrap();
        agent.client.set_drained(true).await.unwrap();

        let agent = agent.restart_with_table(Signal::KILL, table).await;
        assert_eq!(agent.list_ids(InstanceFilter::default()).await, ["a", "c"]);
        assert_eq!(agent.client.explain_instance("a").await.unwrap().instances[0].verdict, Verdict::Drained);
        agent.client.set_drained(false).await.unwrap();
        assert_eq!(agent.get_route_ids("web").await, ["a"]);
        assert!(agent.client.put_instance(&create_row("d", "web")).await.unwrap() > version);
    }
}

#[tokio::test]
async fn write_to_a_deleted_or_replaced_log_is_not_acknowledged() {
    for table in TABLE_STATES {
        let agent = TestAgent::start_single().await;
        let (log_path, copy_path) = (agent.get_path("data/rows.log"), agent.get_path("data/copy"));
        agent.client.put_instance(&create_row("a", "web")).await.unwrap();
        fs::copy(&log_path, &copy_path).unwrap();
        fs::remove_file(&log_path).unwrap();
        assert_eq!(get_refusal(agent.client.put_instance(&create_row("b", "web")).await), (507, "disk_error".into()));
        agent.client.put_instance(&create_row("b", "web")).await.unwrap();
        fs::rename(&copy_path, &log_path).unwrap();
        assert_eq!(get_refusal(agent.client.put_instance(&create_row("c", "web")).await), (507, "disk_error".into()));
        agent.client.put_instance(&create_row("c", "web")).await.unwrap();

        let agent = agent.restart_with_table(Signal::KILL, table).await;
        assert_eq!(agent.list_ids(InstanceFilter::default()).await, ["a", "b", "c"]);
    }
}

#[tokio::test]
async fn deleted_data_directory_is_created_again_with_its_lock_rows_and_mutes() {
    let agent = TestAgent::start_single().await;
    let _peer = agent.start_peer("syd-1").await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.client.set_muted("syd-1", true).await.unwrap();
    fs::rename(agent.get_path("data"), agent.get_path("removed")).unwrap();
    assert_eq!(get_refusal(agent.client.put_instance(&create_row("b", "web")).await), (507, "disk_error".into()));
    agent.client.put_instance(&create_row("b", "web")).await.unwrap();
    assert!(fs::File::open(agent.get_path("data/lock")).unwrap().try_lock().is_err());
    assert!(agent.get_path("data/identity.json").exists() && agent.get_path("data/rows.log").exists());

    let agent = agent.restart(Signal::KILL).await;
    agent.wait_for_routes("web", &["a", "b"]).await;
    agent.wait_for_warning("are muted here").await;
}

#[tokio::test]
async fn leftover_temporary_name_is_not_written_through() {
    let mut agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.stop(Signal::KILL).await;
    let log = fs::read(agent.get_path("data/rows.log")).unwrap();
    for name in ["data/rows.log.tmp", "previous.log"] {
        fs::hard_link(agent.get_path("data/rows.log"), agent.get_path(name)).unwrap();
    }

    let agent = agent.start().await;
    agent.client.put_instance(&create_row("b", "web")).await.unwrap();
    assert_eq!(fs::read(agent.get_path("previous.log")).unwrap(), log);
}

#[tokio::test]
async fn torn_tail_is_dropped() {
    let mut agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.client.put_instance(&create_row("b", "web")).await.unwrap();
    agent.stop(Signal::KILL).await;
    let log = fs::read(agent.get_path("data/rows.log")).unwrap();
    fs::write(agent.get_path("data/rows.log"), &log[..log.len() - 3]).unwrap();

    // The power loss that tears a log also ends the table.
    let agent = agent.start_with_table(TableState::Deleted).await;
    agent.client.put_instance(&create_row("c", "web")).await.unwrap();
    let agent = agent.restart_with_table(Signal::KILL, TableState::Deleted).await;
    assert_eq!(agent.get_route_ids("web").await, ["a", "c"]);
    assert_eq!(agent.client.get_status().await.unwrap().warnings, [""; 0]);
}

#[tokio::test]
async fn corrupt_log_is_kept_and_reported_and_rows_come_from_the_saved_members() {
    for table in TABLE_STATES {
        let peer = TestAgent::start_single().await;
        let mut agent = peer.start_peer("syd-1").await.without_flag("join");
        for id in ["a", "b", "c"] {
            agent.client.put_instance(&create_row(id, "web")).await.unwrap();
        }
        peer.wait_for_routes("web", &["a", "b", "c"]).await;
        let has_contact = async || {
            fs::read_to_string(agent.get_path("data/members.json"))
                .is_ok_and(|text| text.contains(&peer.status.gossip_address))
        };
        wait_until("the member list is saved", has_contact).await;
        agent.stop(Signal::KILL).await;
        let mut log = fs::read(agent.get_path("data/rows.log")).unwrap();
        let index = log.len() / 2;
        log[index] ^= 1;
        fs::write(agent.get_path("data/rows.log"), &log).unwrap();

        // At a new address, the peer cannot dial the agent.
        let agent = agent.with_flag("gossip-addr", "127.64.0.1:0").start_with_table(table).await;
        agent.wait_for_routes("web", &["a", "b", "c"]).await;
        agent.wait_for_warning("rows.log.corrupt-").await;
        let mut paths = fs::read_dir(agent.get_path("data")).unwrap().map(|entry| entry.unwrap().path());
        let copy_path = paths.find(|path| path.to_string_lossy().contains("corrupt-")).unwrap();
        assert_eq!(fs::read(copy_path).unwrap(), log);
    }
}

#[tokio::test]
async fn unreadable_member_list_and_quarantine_do_not_prevent_a_start() {
    let mut agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.stop(Signal::TERM).await;
    for name in ["data/members.json", "data/quarantine.json", "data/identity.json", "data/muted.json"] {
        fs::write(agent.get_path(name), "{\"format\": 1, \"con").unwrap();
    }
    assert_eq!(agent.start_with_table(TableState::Deleted).await.get_route_ids("web").await, ["a"]);
}

#[tokio::test]
async fn read_error_in_mutes_or_members_fails_the_start() {
    for name in ["muted.json", "members.json"] {
        let mut agent = TestAgent::start_single().await;
        agent.stop(Signal::TERM).await;
        // Every read of a directory fails with EISDIR.
        let path = agent.get_path("data").join(name);
        let _ = fs::remove_file(&path);
        fs::create_dir(&path).unwrap();
        fs::remove_file(agent.get_path("stderr")).unwrap();
        let error = agent.get_startup_error().await;
        assert!(error.contains(name) && error.contains("may be intact"), "{error}");
    }
}

#[tokio::test]
async fn table_at_the_previous_path_is_stale_before_the_agent_serves_at_another() {
    let mut agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let reader = Reader::open(&agent.status.table_path).unwrap();
    agent.stop(Signal::KILL).await;
    agent.set_flag("table-path", agent.get_path("other-table").display());
    let _agent = agent.start().await;
    assert!(matches!(reader.lookup("web", 1), Err(LookupError::Stale(_))));
}

#[tokio::test]
async fn start_continues_in_a_group_writable_table_and_removes_that_permission() {
    let agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let table_path = agent.status.table_path.clone();
    fs::set_permissions(&table_path, fs::Permissions::from_mode(0o660)).unwrap();
    let inode = fs::metadata(&table_path).unwrap().ino();
    let agent = agent.restart(Signal::TERM).await;
    let metadata = fs::metadata(&table_path).unwrap();
    assert_eq!((metadata.ino(), metadata.mode() & 0o777), (inode, 0o640));
    assert_eq!(agent.get_route_ids("web").await, ["a"]);
}

#[tokio::test]
async fn full_disk_fails_writes_with_the_cause_until_there_is_space() {
    for table in TABLE_STATES {
        let mut agent = TestAgent::new("nrt-1").with_flag("bootstrap", true);
        // A file size limit stands in for a full disk. With SIGXFSZ ignored, a write beyond it fails with EFBIG.
        let command = agent.create_command();
        let mut shell = Command::new("/bin/sh");
        shell
            .args(["-c", "trap '' XFSZ; exec \"$@\" 2>/dev/null", "sh"])
            .arg(command.get_program())
            .args(command.get_args());
        agent.spawn_command(shell).await;
        agent.wait_until_ready().await;
        let changes = [Change::Upsert(create_row("a", "web")), Change::Upsert(create_row("b", "web"))];
        agent.client.commit_transaction(&changes).await.unwrap();
        // The limit would also fail the start's save of this file, whose warning ends only with the next attempt.
        wait_until("members.json is saved", async || agent.get_path("data/members.json").exists()).await;
        let process_id = Pid::from_raw(agent.status.process_id as i32);
        let set_limit = |current| prlimit(process_id, Resource::Fsize, Rlimit { current, maximum: None }).unwrap();

        set_limit(Some(fs::metadata(agent.get_path("data/rows.log")).unwrap().len() + 10));
        let metadata = [("random".into(), (0..50).map(|_| format!("{:x}", rand::random::<u64>())).collect())].into();
        let large_row = Row { metadata, ..create_row("refused", "web") };
        for _ in 0..2 {
            assert_eq!(get_refusal(agent.client.put_instance(&large_row).await), (507, "disk_full".into()));
        }
        assert_eq!(agent.get_route_ids("web").await, ["a", "b"]);
        agent.wait_for_warning("cannot write the log").await;

        set_limit(None);
        agent.client.put_instance(&create_row("c", "web")).await.unwrap();
        assert_eq!(agent.client.get_status().await.unwrap().warnings, [""; 0]);
        assert_eq!(agent.restart_with_table(Signal::KILL, table).await.get_route_ids("web").await, ["a", "b", "c"]);
    }
}

#[tokio::test]
async fn stalled_disk_delays_only_this_nodes_writes() {
    let peer = TestAgent::start_single().await;
    let agent =
        TestAgent::new("syd-1").with_flag("join", &peer.status.gossip_address).with_flag("watchdog-timeout", "2s");
    let stall_path = agent.get_path("stall");
    let agent = agent.with_flag("disk-stall-file", stall_path.display()).start().await;
    fs::write(&stall_path, "").unwrap();
    let client = agent.client.clone();
    let write = tokio::spawn(async move { client.put_instance(&create_row("stalled", "web")).await });

    peer.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.wait_for_routes("web", &["a"]).await;
    agent.wait_for_warning("disk has not completed").await;
    assert!(!write.is_finished());
    fs::remove_file(&stall_path).unwrap();
    write.await.unwrap().unwrap();
    peer.wait_for_routes_while_fresh("web", &["a", "stalled"]).await;
}

#[tokio::test]
async fn rows_are_unroutable_after_a_host_reboot_until_written_again() {
    let agent = TestAgent::start_single().await;
    agent.client.replace_instances(&[create_row("a", "web"), create_row("b", "web")]).await.unwrap();
    let agent = agent.with_flag("boot-id", "rebooted").restart(Signal::KILL).await;
    agent.client.put_instance(&create_row("b", "web")).await.unwrap();
    assert_eq!(agent.get_route_ids("web").await, ["b"]);
    assert_eq!(agent.client.explain_instance("a").await.unwrap().instances[0].verdict, Verdict::HostRebooted);
}

#[tokio::test]
async fn deleted_table_file_is_recreated_for_old_and_new_readers() {
    let agent = TestAgent::start_single().await;
    let path = agent.get_path("table");
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let old_reader = Reader::open(&path).unwrap();
    fs::remove_file(&path).unwrap();
    wait_until("the table file exists", async || path.exists()).await;

    agent.client.put_instance(&create_row("b", "web")).await.unwrap();
    agent.client.delete_instance("a").await.unwrap();
    for reader in [old_reader, Reader::open(&path).unwrap()] {
        wait_until("the table is fresh", async || reader.is_fresh()).await;
        let instances = reader.lookup("web", 8).or_else(LookupError::into_last_known).unwrap();
        assert_eq!(Vec::from_iter(instances.iter().map(|instance| instance.id())), ["b"]);
    }
    assert_eq!(agent.get_route_ids("web").await, ["b"]);
}
