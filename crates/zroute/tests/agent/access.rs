//! Who may use an agent: peers need the key, and clients the token. Web pages are refused, and no secret is logged.

use std::fs;

use rustix::process::Signal;
use zroute_client::Client;

use crate::harness::{KEY, OTHER_KEY, TOKEN, TestAgent, create_row, get_refusal, wait_until};

const READ_TOKEN: &str = "read-token-0a1b2c3d4e5f6071";
const ROW: &str = r#"{"app": "web", "address": "10.0.0.1:80", "state": "running"}"#;

#[tokio::test]
async fn peer_with_another_key_is_refused_and_told_why() {
    let founder = TestAgent::start_single().await;
    let foreign_agent = TestAgent::new("syd-1").with_file("key-file", OTHER_KEY);
    let foreign_agent = foreign_agent.with_flag("join", &founder.status.gossip_address).spawn().await;
    foreign_agent.wait_for_warning("different cluster key").await;
    wait_until("the cause is logged", async || foreign_agent.read_log().contains("different cluster key")).await;
    assert_eq!(
        get_refusal(foreign_agent.client.put_instance(&create_row("a", "web")).await),
        (503, "not_ready".into())
    );
    assert_eq!(founder.client.get_members().await.unwrap().len(), 1);

    fs::write(foreign_agent.get_path("key-file"), KEY).unwrap();
    foreign_agent.wait_until_ready().await;
}

#[tokio::test]
async fn keys_rotate_without_a_restart_or_a_route_change() {
    let first = TestAgent::start_single().await;
    let second = first.start_peer("syd-1").await;
    first.client.put_instance(&create_row("a", "web")).await.unwrap();
    second.wait_for_routes("web", &["a"]).await;
    for keys in [[KEY, OTHER_KEY].as_slice(), &[OTHER_KEY, KEY], &[OTHER_KEY]] {
        for agent in [&first, &second] {
            let previous = agent.client.get_status().await.unwrap().key_fingerprints;
            fs::write(agent.get_path("key"), keys.join("\r\n")).unwrap();
            agent.send_signal(Signal::HUP);
            wait_until("the keys are loaded", async || {
                agent.client.get_status().await.unwrap().key_fingerprints != previous
            })
            .await;
        }
    }
    first.client.put_instance(&create_row("b", "web")).await.unwrap();
    second.wait_for_routes_while_fresh("web", &["a", "b"]).await;
    assert_eq!(second.get_metric("zroute_member_deaths_total").await, 0.0);
    let joiner = TestAgent::new("ams-1").with_file("key-file", OTHER_KEY);
    joiner.with_flag("join", &first.status.gossip_address).start().await.wait_for_routes("web", &["a", "b"]).await;
}

#[tokio::test]
async fn invalid_key_file_leaves_the_loaded_key_in_use() {
    let first = TestAgent::start_single().await;
    fs::write(first.get_path("key"), &KEY[..40]).unwrap();
    first.wait_for_warning("line 1").await;
    assert_eq!(first.start_peer("syd-1").await.client.get_members().await.unwrap().len(), 2);
    assert!(!first.read_log().contains(&KEY[..40]));
}

#[tokio::test]
async fn non_loopback_address_without_a_token_does_not_start() {
    let error = TestAgent::new("nrt-1").with_flag("api-addr", "0.0.0.0:0").get_startup_error().await;
    assert!(error.contains("api-token-file"), "{error}");
}

/// K1017.
#[tokio::test]
async fn non_loopback_address_without_tls_does_not_start() {
    let agent = TestAgent::new("nrt-1").with_flag("api-addr", "0.0.0.0:0").with_file("api-token-file", TOKEN);
    let error = agent.get_startup_error().await;
    assert!(error.contains("api-tls-file") && error.contains("allow-plain-text"), "{error}");
}

#[tokio::test]
async fn non_loopback_address_serves_only_requests_with_the_token() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("api-addr", "0.0.0.0:0");
    let agent = agent.with_flag("allow-plain-text", true);
    let agent = agent.with_file("api-token-file", format!("{TOKEN}\r\n")).start().await;
    for token in [None, Some("another-token-0123456789"), Some(&TOKEN[..20])] {
        let client = Client::new(agent.client.get_address(), token).unwrap();
        assert_eq!(get_refusal(client.put_instance(&create_row("a", "web")).await).0, 401);
        assert_eq!(get_refusal(client.get_routes("web", 8, false).await).0, 401);
        assert_eq!(get_refusal(client.get_metrics().await).0, 401);
    }
    assert_eq!(agent.client.get_status().await.unwrap().row_count, 0);
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let by_name = agent.build_request("GET", "/v1/status").header("host", "nrt-1.example").bearer_auth(TOKEN);
    assert_eq!(by_name.send().await.unwrap().status(), 200);

    let new_token = "new-token-0123456789abcdef";
    fs::write(agent.get_path("api-token-file"), new_token).unwrap();
    let client = Client::new(agent.client.get_address(), Some(new_token)).unwrap();
    wait_until("the new token is accepted", async || client.get_status().await.is_ok()).await;
    assert_eq!(get_refusal(agent.client.get_status().await).0, 401);
}

#[tokio::test]
async fn read_token_reads_and_changes_nothing() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_file("api-token-file", TOKEN);
    let agent = agent.with_file("api-read-token-file", READ_TOKEN).start().await;
    let _peer = agent.start_peer("syd-1").await;
    agent
        .client
        .put_instance(&zroute_client::Row { hosts: vec!["web.test".into()], ..create_row("a", "web") })
        .await
        .unwrap();
    let send_request = async |method: &str, path: &str| {
        agent.build_request(method, path).bearer_auth(READ_TOKEN).send().await.unwrap().status()
    };
    let document = agent.build_request("GET", "/v1/openapi.json").bearer_auth(READ_TOKEN).send().await.unwrap();
    let document: serde_json::Value = document.json().await.unwrap();
    let mut refused_count = 0;
    for (path, operations) in document["paths"].as_object().unwrap() {
        let path =
            path.replace("{id}", "a").replace("{app}", "web").replace("{node}", "syd-1").replace("{host}", "web.test");
        for method in operations.as_object().unwrap().keys().map(|method| method.to_uppercase()) {
            refused_count += usize::from(method != "GET");
            assert_eq!(send_request(&method, &path).await, if method == "GET" { 200 } else { 403 }, "{method} {path}");
        }
    }
    assert!(refused_count >= 10);
    assert_eq!(agent.get_route_ids("web").await, ["a"]);

    fs::write(agent.get_path("api-read-token-file"), "new-token-0123456789abcdef").unwrap();
    wait_until("the previous read token is refused", async || send_request("GET", "/metrics").await == 401).await;
    agent.client.put_instance(&create_row("b", "web")).await.unwrap();
}

#[tokio::test]
async fn equal_read_and_write_tokens_do_not_start() {
    let agent = TestAgent::new("nrt-1").with_file("api-token-file", TOKEN).with_file("api-read-token-file", TOKEN);
    let error = agent.get_startup_error().await;
    assert!(error.contains("same token"), "{error}");
}

#[tokio::test]
async fn unix_socket_takes_writes_while_tcp_serves_only_the_read_token() {
    let mut agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_file("api-read-token-file", READ_TOKEN);
    let socket_path = agent.get_path("api.sock");
    let mut command = agent.create_command();
    command.arg(format!("--api-addr=unix:{}", socket_path.display()));
    agent.spawn_command(command).await;
    let create_client =
        |index: usize, token| Client::new(&agent.status.api_addresses[index].parse().unwrap(), token).unwrap();
    let (reader, writer) = (create_client(0, Some(READ_TOKEN)), create_client(1, None));
    wait_until("the agent is ready", async || writer.check_ready().await.is_ok()).await;
    writer.put_instance(&create_row("a", "web")).await.unwrap();
    assert_eq!(reader.get_routes("web", 8, false).await.unwrap().routes.len(), 1);
    assert_eq!(get_refusal(reader.delete_instance("a").await).0, 403);
    assert_eq!(get_refusal(create_client(1, Some(READ_TOKEN)).delete_instance("a").await).0, 403);
    assert_eq!(get_refusal(create_client(0, None).delete_instance("a").await).0, 401);
    assert_eq!(get_refusal(create_client(0, None).get_routes("web", 8, false).await).0, 401);
    agent.stop(Signal::TERM).await;
    assert!(!socket_path.exists());
}

#[tokio::test]
async fn config_file_takes_one_api_address_or_a_list_and_checks_each() {
    for (value, address_count) in [(r#""127.0.0.1:0""#, 1), (r#"["127.0.0.1:0", "127.0.0.2:0"]"#, 2)] {
        let agent = TestAgent::new("nrt-1").without_flag("api-addr").with_file("config", format!("api-addr = {value}"));
        assert_eq!(agent.spawn().await.status.api_addresses.len(), address_count);
    }
    for (value, expected) in [(r#"["127.0.0.1:0", "0.0.0.0:0"]"#, "api-token-file"), ("[]", "at least one")] {
        let agent = TestAgent::new("nrt-1").without_flag("api-addr").with_file("config", format!("api-addr = {value}"));
        let error = agent.get_startup_error().await;
        assert!(error.contains(expected), "{error}");
    }
}

#[tokio::test]
async fn foreign_web_page_can_neither_write_nor_read() {
    let agent = TestAgent::start_single().await;
    let foreign_headers: [&[(&str, &str)]; 6] = [
        &[("origin", "https://page.example")],
        &[("origin", "null")],
        &[("origin", "http://127.0.0.1:1")],
        &[("sec-fetch-site", "cross-site")],
        // After DNS rebinding the page's origin equals the host.
        &[("host", "page.example:7400"), ("origin", "http://page.example:7400"), ("sec-fetch-site", "same-origin")],
        &[("host", "127.0.0.1.page.example")],
    ];
    let requests =
        [("PUT", "/v1/instances/a"), ("OPTIONS", "/v1/drain"), ("GET", "/v1/routes/web"), ("GET", "/v1/status")];
    for (headers, (method, path)) in
        foreign_headers.iter().flat_map(|headers| requests.map(|request| (headers, request)))
    {
        let request = headers
            .iter()
            .fold(agent.build_request(method, path), |request, &(name, value)| request.header(name, value));
        let response = request.body(ROW).send().await.unwrap();
        assert_eq!(response.status(), 403, "{method} {path} with {headers:?}");
        assert!(!response.headers().contains_key("access-control-allow-origin"));
    }
    assert_eq!(agent.client.get_status().await.unwrap().row_count, 0);

    let own_page =
        agent.build_request("PUT", "/v1/instances/a").header("origin", format!("http://{}", agent.status.api_address));
    assert_eq!(own_page.header("sec-fetch-site", "same-origin").body(ROW).send().await.unwrap().status(), 200);
}

#[tokio::test]
async fn unix_socket_serves_the_api_also_after_a_kill() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true);
    let socket_path = agent.get_path("api.sock");
    let address = format!("unix:{}", socket_path.display());
    let agent = agent.with_flag("api-addr", &address).start().await;
    agent.client.put_instance(&create_row("a", "web")).await.unwrap();
    let error = TestAgent::new("nrt-2").with_flag("api-addr", &address).get_startup_error().await;
    assert!(error.contains("api.sock") && error.contains("in use"), "{error}");

    let mut agent = agent.restart(Signal::KILL).await;
    assert_eq!(agent.get_route_ids("web").await, ["a"]);
    agent.stop(Signal::TERM).await;
    assert!(!socket_path.exists());
}

#[tokio::test]
async fn secrets_appear_in_no_log_response_or_state_file() {
    let agent = TestAgent::new("nrt-1").with_flag("bootstrap", true).with_flag("log-level", "trace");
    let mut agent = agent.with_file("api-token-file", TOKEN).start().await;
    let foreign_agent = TestAgent::new("syd-1").with_file("key-file", OTHER_KEY).with_flag("log-level", "trace");
    let foreign_agent = foreign_agent.with_flag("join", &agent.status.gossip_address).spawn().await;
    foreign_agent.wait_for_warning("different cluster key").await;
    agent.client.commit_json("{").await.unwrap_err();
    let refusal = agent.build_request("GET", "/v1/status").bearer_auth(format!("{TOKEN}x")).send().await.unwrap();
    fs::write(agent.get_path("api-token-file"), format!("{TOKEN} {TOKEN}")).unwrap();
    agent.wait_for_warning("token file").await;

    let mut outputs = vec![
        refusal.text().await.unwrap(),
        format!("{:?}", agent.client.get_status().await.unwrap()),
        agent.client.get_metrics().await.unwrap(),
        TestAgent::new("ams-1").with_file("config", KEY).get_startup_error().await,
        TestAgent::new("ams-1").with_file("key-file", format!("{KEY}x")).get_startup_error().await,
    ];
    agent.stop(Signal::TERM).await;
    outputs.extend([agent.read_log(), foreign_agent.read_log()]);
    for entry in fs::read_dir(agent.get_path("data")).unwrap() {
        outputs.push(String::from_utf8_lossy(&fs::read(entry.unwrap().path()).unwrap()).into_owned());
    }
    for (output, secret) in outputs.iter().flat_map(|output| [KEY, OTHER_KEY, TOKEN].map(|secret| (output, secret))) {
        assert!(!output.contains(&secret[..16]), "a secret is in {output}");
    }
}
