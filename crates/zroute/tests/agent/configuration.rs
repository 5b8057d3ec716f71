//! Flags, variables and config files, and the one-line errors of an agent that cannot start.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::os::unix::fs::PermissionsExt;

use rustix::process::Signal;
use zroute_client::InstanceFilter;

use crate::harness::{KEY, TIMEOUT, TestAgent, create_command, create_row};

const CONFIG: &str =
    "# Tokyo\nnode = \"nrt-1\"\nregion = \"nrt\"\n\ndata-dir = \"data\"\nbootstrap = true\njoin = []\n";

fn create_configured_agent(config: impl AsRef<[u8]>) -> TestAgent {
    TestAgent::new("unused")
        .without_flag("node")
        .without_flag("region")
        .without_flag("data-dir")
        .with_file("config", config)
}

fn assert_contains(text: &str, parts: &[&str]) {
    assert!(parts.iter().all(|part| text.contains(part)), "expected {parts:?} in {text:?}");
}

#[tokio::test]
async fn config_files_as_people_save_them_give_the_same_agent() {
    let utf16: Vec<u8> = format!("\u{feff}{CONFIG}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let variants = [
        CONFIG.into(),
        format!("\u{feff}\r\n{}\r\n", CONFIG.replace('\n', "  \r\n")).into_bytes(),
        CONFIG.replace("node = \"nrt-1\"", "Node='NRT-1'").replace("data-dir", "DATA_DIR").into_bytes(),
        CONFIG.replace("true", "\"Yes\"").into_bytes(),
        utf16,
    ];
    for config in variants {
        let agent = create_configured_agent(config).start().await;
        assert_eq!((agent.status.node.as_str(), agent.status.region.as_str()), ("nrt-1", "nrt"));
    }
}

#[tokio::test]
async fn flags_override_variables_which_override_the_file() {
    let agent = create_configured_agent(CONFIG).with_variable("ZROUTE_NODE", "from-variable");
    let agent = agent.with_variable("ZROUTE_REGION", "ams").with_variable("ZROUTE_BOOTSTRAP", "");
    let agent = agent.with_flag("region", "syd").start().await;
    assert_eq!((agent.status.node.as_str(), agent.status.region.as_str()), ("from-variable", "syd"));
}

#[tokio::test]
async fn bad_config_gets_one_line_with_the_line_number_and_the_cause() {
    let cases: [(&str, &[&str]); 10] = [
        ("retention = \"1M\"", &["line 8", "retention", "M is ambiguous"]),
        ("retention = 72", &["line 8", "retention", "\"72\"", "unit"]),
        ("api-adr = \"x\"", &["line 8", "\"api-adr\"", "did you mean api-addr"]),
        ("dns-addr = \"localhost\"", &["line 8", "dns-addr", "IP:PORT"]),
        ("Region = \"syd\"", &["line 8", "region is set twice"]),
        ("[agent]", &["line 8", "top-level"]),
        ("log-format = \"xml\"", &["line 8", "\"xml\"", "json"]),
        ("log-level = debug", &["line 8"]),
        ("xds-addr = [\"a\"]", &["line 8", "array"]),
        ("tuning = \"flsh=fixed\"", &["line 8", "flsh"]),
    ];
    for (line, expected) in cases {
        assert_contains(&create_configured_agent(format!("{CONFIG}{line}\n")).get_startup_error().await, expected);
    }
}

#[tokio::test]
async fn bad_flag_or_variable_is_named() {
    let create_agent = || TestAgent::new("nrt-1");
    let cases: [(TestAgent, &[&str]); 9] = [
        (create_agent().without_flag("node"), &["--node", "ZROUTE_NODE"]),
        (create_agent().with_flag("node", "nrt_1\n"), &["--node", "\"nrt_1\\n\""]),
        (create_agent().with_flag("region", "ALL"), &["--region", "reserved"]),
        (create_agent().with_flag("join", "seed"), &["--join", "HOST:PORT"]),
        (create_agent().with_flag("gossip-addr", "0.0.0.0:0"), &["advertise-addr"]),
        (create_agent().with_variable("ZROUTE_BOOTSTRAP", "nope"), &["ZROUTE_BOOTSTRAP", "\"nope\""]),
        (create_agent().with_file("key-file", "\n\nabc\n"), &["key file", "line 3"]),
        (create_agent().with_file("api-token-file", "short"), &["token file", "line 1"]),
        (create_agent().with_file("table-path", "other data"), &["table-path", "not a route table"]),
    ];
    for (agent, expected) in cases {
        assert_contains(&agent.get_startup_error().await, expected);
    }
}

#[tokio::test]
async fn port_in_use_gets_one_line() {
    let (tcp, udp) = (TcpListener::bind("127.0.0.1:0").unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    for (flag, address) in [("api-addr", tcp.local_addr().unwrap()), ("gossip-addr", udp.local_addr().unwrap())] {
        let error = TestAgent::new("nrt-1").with_flag(flag, address).get_startup_error().await;
        assert_contains(&error, &[&address.to_string(), "in use"]);
    }
}

#[tokio::test]
async fn locked_or_foreign_data_directory_is_refused_and_unchanged() {
    let mut owner = TestAgent::start_single().await;
    owner.client.put_instance(&create_row("a", "web")).await.unwrap();
    let data_path = owner.get_path("data");
    let get_error = |node| TestAgent::new(node).with_flag("data-dir", data_path.display()).get_startup_error();
    assert_contains(&get_error("nrt-1").await, &["locked", &owner.status.process_id.to_string()]);
    let same_table = TestAgent::new("nrt-2").with_flag("table-path", &owner.status.table_path);
    assert_contains(&same_table.get_startup_error().await, &["table-path", "locked"]);
    owner.stop(Signal::TERM).await;
    assert_contains(&get_error("nrt-2").await, &["belongs to node \"nrt-1\"", "\"nrt-2\""]);
    assert_eq!(owner.start().await.get_route_ids("web").await, ["a"]);
}

#[tokio::test]
async fn directory_of_an_earlier_release_takes_the_configured_cluster_and_refuses_another() {
    let mut agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    agent.stop(Signal::TERM).await;
    fs::write(agent.get_path("data/identity.json"), r#"{"format": 1, "content": {"node": "nrt-1"}}"#).unwrap();
    let mut agent = agent.with_flag("cluster", "Staging").start().await;
    assert_eq!(agent.get_route_ids("web").await, ["a"]);
    agent.stop(Signal::TERM).await;

    let moved_agent = TestAgent::new("nrt-1").with_flag("data-dir", agent.get_path("data").display());
    assert_contains(&moved_agent.get_startup_error().await, &["belongs to cluster \"staging\"", "\"default\""]);
    assert_eq!(agent.start().await.get_route_ids("web").await, ["a"]);
}

#[tokio::test]
async fn deleting_the_identity_claims_the_directory_and_keeps_the_previous_log() {
    let mut agent = TestAgent::start_single().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    fs::remove_file(agent.get_path("data/identity.json")).unwrap();
    agent = agent.restart(Signal::TERM).await;
    assert_eq!(agent.get_route_ids("web").await, ["a"]);

    agent.stop(Signal::TERM).await;
    let previous_log = fs::read(agent.get_path("data/rows.log")).unwrap();
    fs::remove_file(agent.get_path("data/identity.json")).unwrap();
    let agent = agent.with_flag("node", "nrt-2").start().await;
    agent.client.put_instance(&create_row("b", "web")).await.unwrap();
    let own_rows = InstanceFilter { node: Some("nrt-2".into()), ..Default::default() };
    assert_eq!(agent.list_ids(own_rows).await, ["b"]);
    let mut files = fs::read_dir(agent.get_path("data")).unwrap();
    assert!(files.any(|entry| fs::read(entry.unwrap().path()).is_ok_and(|bytes| bytes == previous_log)));
}

#[tokio::test]
async fn readers_of_the_table_cannot_open_a_lock_file() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true);
    fs::write(agent.get_path("table.lock"), "").unwrap();
    fs::set_permissions(agent.get_path("table.lock"), fs::Permissions::from_mode(0o640)).unwrap();
    let agent = agent.start().await;
    for name in ["table.lock", "data/lock"] {
        assert_eq!(fs::metadata(agent.get_path(name)).unwrap().permissions().mode() & 0o777, 0o600, "{name}");
    }
    let readable_files = ["table", "."].map(|name| fs::File::open(agent.get_path(name)).unwrap());
    readable_files.iter().for_each(|file| file.try_lock_shared().unwrap());
    agent.restart(Signal::KILL).await;
}

#[tokio::test]
async fn wildcard_bind_dials_from_the_advertised_address_unless_it_is_translated() {
    // The last address is of TEST-NET-1, which no host has. Nothing is sent to it.
    for (advertised_ip, expected_source) in [("127.0.9.9", "127.0.9.9"), ("192.0.2.1", "127.0.0.1")] {
        let seed = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let agent = TestAgent::new("nrt-1").with_flag("gossip-addr", "0.0.0.0:0");
        let agent = agent.with_flag("advertise-addr", format!("{advertised_ip}:7401"));
        let _agent = agent.with_flag("join", seed.local_addr().unwrap()).spawn().await;
        let (_, source) = tokio::time::timeout(TIMEOUT, seed.recv_from(&mut [0; 2048])).await.unwrap().unwrap();
        assert_eq!(source.ip().to_string(), expected_source);
    }
}

#[tokio::test]
async fn default_table_path_is_distinct_stable_and_readable() {
    let start_agent = || TestAgent::new("nrt-1").with_flag("bootstrap", true).without_flag("table-path").start();
    let (first, second) = (start_agent().await, start_agent().await);
    let path = first.client.get_status().await.unwrap().table_path;
    assert!(path.starts_with("/dev/shm/"));
    assert_ne!(path, second.status.table_path);

    let reader = zroute_table::Reader::open(&path).unwrap();
    let first = first.restart(Signal::KILL).await;
    first.client.put_instance(&create_row("a", "web")).await.unwrap();
    assert_eq!(reader.pick("web", 0).unwrap().unwrap().id(), "a");
}

#[tokio::test]
async fn generated_keys_differ_and_start_an_agent() {
    let generate_key = || create_command().arg("keygen").output().unwrap().stdout;
    assert_ne!(generate_key(), generate_key());
    let agent =
        TestAgent::new("nrt-1").with_flag("bootstrap", true).with_file("key-file", generate_key()).start().await;
    assert_eq!(agent.client.get_status().await.unwrap().key_fingerprints.len(), 1);
}

#[tokio::test]
async fn seed_is_resolved_by_host_name() {
    let founder =
        TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("gossip-addr", "127.0.0.1:0").start().await;
    let joiner =
        TestAgent::new("syd-1").with_flag("join", founder.status.gossip_address.replace("127.0.0.1", "localhost"));
    fs::write(joiner.get_path("key"), format!("\u{feff}# cluster\r\n\r\n{}\r\n", KEY.to_uppercase())).unwrap();
    assert_eq!(joiner.start().await.client.get_members().await.unwrap().len(), 2);
}
