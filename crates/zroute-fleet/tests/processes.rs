//! Process control, with a shell script instead of the agent.

use std::fs;
use std::path::Path;
use std::time::Duration;

use zroute_fleet::{Disk, Fleet, FleetOptions, TableState};

const TIMEOUT: Duration = Duration::from_secs(60);

fn create_fleet() -> Fleet {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fake-agent.sh");
    Fleet::create_on_loopback(&FleetOptions::new(script), &[("nrt", 2), ("syd", 1)]).unwrap()
}

#[tokio::test]
async fn an_agent_that_exits_is_reported_with_its_log_and_founds_only_once() {
    let fleet = create_fleet();
    let founder = fleet.find_agent("nrt-1").unwrap();
    founder.set_extra_arguments(["--fail"]);
    founder.start().unwrap();
    let message = founder.wait_until_ready(TIMEOUT).await.unwrap_err().to_string();
    assert!(message.contains("exit status: 3") && message.contains("--node nrt-1"), "{message}");
    founder.restart(Disk::Empty).unwrap();
    founder.wait_for_exit(TIMEOUT).await.unwrap();
    let log = founder.read_log_tail();
    assert_eq!(log.lines().map(|line| line.contains("--bootstrap")).collect::<Vec<_>>(), [true, false]);
}

#[test]
fn a_restart_uses_the_current_the_saved_or_no_directory() {
    let fleet = create_fleet();
    let agent = fleet.find_agent("syd-1").unwrap();
    let file = agent.data_directory.join("log");
    fs::create_dir(&agent.data_directory).unwrap();
    fs::write(&file, "old").unwrap();
    agent.start().unwrap();
    agent.save_disk().unwrap();
    fs::write(&file, "current").unwrap();
    for (disk, expected) in [(Disk::Current, Some("current")), (Disk::Old, Some("old")), (Disk::Empty, None)] {
        let previous_id = agent.get_process_id().unwrap();
        agent.restart(disk).unwrap();
        assert_ne!(agent.get_process_id().unwrap(), previous_id);
        assert_eq!(fs::read_to_string(&file).ok().as_deref(), expected);
    }
}

#[test]
fn a_restart_keeps_the_table_by_default_only_with_the_current_disk() {
    let fleet = create_fleet();
    let agent = fleet.find_agent("syd-1").unwrap();
    fs::create_dir(&agent.data_directory).unwrap();
    agent.save_disk().unwrap();
    for disk in [Disk::Current, Disk::Old, Disk::Empty] {
        fs::write(&agent.table_path, "").unwrap();
        agent.restart(disk).unwrap();
        assert_eq!(agent.table_path.exists(), disk == Disk::Current);
        for table in [TableState::Kept, TableState::Deleted] {
            fs::write(&agent.table_path, "").unwrap();
            agent.restart_with_table(disk, table).unwrap();
            assert_eq!(agent.table_path.exists(), table == TableState::Kept);
        }
    }
}

#[test]
fn dropping_the_fleet_ends_paused_agents_and_removes_all_files() {
    let fleet = create_fleet();
    fleet.start_all().unwrap();
    let agent = &fleet.get_agents()[1];
    agent.pause().unwrap();
    let process = Path::new("/proc").join(agent.get_process_id().unwrap().to_string());
    let paths = [process, fleet.get_directory().to_owned(), agent.table_path.parent().unwrap().to_owned()];
    assert!(paths.iter().all(|path| path.exists()));
    drop(fleet);
    assert!(!paths.iter().any(|path| path.exists()));
}
