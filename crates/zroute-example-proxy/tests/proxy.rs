//! The proxy as a process, with a table that the test writes and backends that it serves.

#[path = "../../../tests/support/table.rs"]
mod table;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::thread;

use table::{TEST_TIMEOUT, TestTable};
use tempfile::TempDir;
use zroute_table::Writer;

/// Nothing listens on port 1, and the kernel never assigns it.
const CLOSED_ADDRESS: &str = "127.0.0.1:1";

struct ProxyProcess {
    child: Child,
    address: String,
}

impl ProxyProcess {
    fn start(directory: &TempDir, arguments: &[&str]) -> Self {
        let mut child = create_command(directory).args(arguments).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(child.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        Self { child, address: line.strip_prefix("listening on ").unwrap().to_owned() }
    }

    fn send_request(&self, head: &str, body: &str) -> String {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        stream.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
        write!(stream, "{head}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        response
    }

    fn get_shop(&self) -> String {
        self.send_request("GET / HTTP/1.1\r\nhost: Shop.example.com:8080", "")
    }

    fn post_shop(&self) -> String {
        self.send_request(
            "POST /cart?id=1 HTTP/1.1\r\nhost: shop\r\nconnection: x-hop\r\nx-hop: 1\r\nx-end: 2",
            "order",
        )
    }
}

impl Drop for ProxyProcess {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

fn create_command(directory: &TempDir) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_zroute-example-proxy"));
    command
        .args(["--listen-addr", "127.0.0.1:0", "--threads", "1", "--domain", "example.com", "--table-path"])
        .arg(directory.path().join("table"));
    command
}

fn publish_table(directory: &TempDir) -> TestTable {
    let mut writer = Writer::create(directory.path().join("table")).unwrap();
    writer.publish().unwrap();
    let table = TestTable::wrap_writer(writer);
    table.set_fresh(true);
    table
}

/// Starts a backend that answers with `name` and the request, or closes after reading it if `name` is `None`.
fn start_backend(name: Option<&'static str>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for stream in listener.incoming() {
            let (mut stream, mut request) = (BufReader::new(stream.unwrap()), String::new());
            while stream.read_line(&mut request).unwrap() > "\r\n".len() {}
            let body_length = request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            stream.by_ref().take(body_length.unwrap_or(0)).read_to_string(&mut request).unwrap();
            if let Some(name) = name {
                let head = format!("HTTP/1.1 200 OK\r\nx-instance: {name}\r\ncontent-length: {}", request.len());
                write!(stream.get_mut(), "{head}\r\nconnection: close\r\n\r\n{request}").unwrap();
            }
        }
    });
    address
}

#[track_caller]
fn assert_contains(response: &str, expected: &str) {
    assert!(response.contains(expected), "expected {expected:?} in {response:?}");
}

#[test]
fn requests_reach_the_nearest_instance_until_the_last_one_stops() {
    let directory = TempDir::new().unwrap();
    let table = publish_table(&directory);
    table.start_instance("nrt-1", "a", "shop", &start_backend(Some("tokyo")));
    table.start_instance("syd-1", "b", "shop", &start_backend(Some("sydney")));
    let proxy = ProxyProcess::start(&directory, &[]);

    let response = proxy.post_shop();
    for expected in ["x-instance: tokyo", "POST /cart?id=1 HTTP/1.1", "host: shop", "x-end: 2", "\r\n\r\norder"] {
        assert_contains(&response, expected);
    }
    assert!(!response.contains("x-hop") && !response.contains("x-zroute-stale"), "{response}");
    table.stop_instance("nrt-1", "a", "shop");
    assert_contains(&proxy.get_shop(), "x-instance: sydney");
    table.set_node_alive("syd-1", false);
    assert_contains(&proxy.get_shop(), "503 Service Unavailable");
}

#[test]
fn a_request_goes_to_the_next_candidate_only_if_repeating_it_is_safe() {
    let directory = TempDir::new().unwrap();
    let table = publish_table(&directory);
    table.start_instance("nrt-1", "refusing", "shop", CLOSED_ADDRESS);
    let proxy = ProxyProcess::start(&directory, &[]);
    assert_contains(&proxy.get_shop(), "502 Bad Gateway");

    table.start_instance("ams-1", "healthy", "shop", &start_backend(Some("amsterdam")));
    assert_contains(&proxy.post_shop(), "\r\n\r\norder");
    table.start_instance("syd-1", "crashing", "shop", &start_backend(None));
    assert_contains(&proxy.get_shop(), "x-instance: amsterdam");
    assert_contains(&proxy.post_shop(), "instance crashing failed");
}

#[test]
fn the_proxy_serves_a_stale_table_and_follows_its_successor() {
    let directory = TempDir::new().unwrap();
    let table = publish_table(&directory);
    table.start_instance("nrt-1", "a", "shop", &start_backend(Some("old")));
    let (proxy, strict_proxy) =
        (ProxyProcess::start(&directory, &[]), ProxyProcess::start(&directory, &["--refuse-stale"]));
    table.set_fresh(false);
    drop(table);
    let response = proxy.get_shop();
    assert_contains(&response, "x-instance: old");
    assert_contains(&response, "x-zroute-stale: true");
    assert_contains(&strict_proxy.get_shop(), "the route table is stale");

    let table = publish_table(&directory);
    table.start_instance("nrt-1", "a", "shop", &start_backend(Some("new")));
    assert_contains(&proxy.get_shop(), "x-instance: new");
    assert_contains(&strict_proxy.get_shop(), "x-instance: new");
}

#[test]
fn a_missing_table_a_missing_host_and_a_large_body_get_clear_errors() {
    let directory = TempDir::new().unwrap();
    let output = create_command(&directory).output().unwrap();
    assert!(!output.status.success());
    assert_contains(&String::from_utf8_lossy(&output.stderr), "cannot open route table");

    let _table = publish_table(&directory);
    let proxy = ProxyProcess::start(&directory, &[]);
    assert_contains(&proxy.send_request("GET / HTTP/1.0", ""), "the Host header must be APP");
    let large_body = "x".repeat((1 << 20) + 1);
    assert_contains(&proxy.send_request("POST / HTTP/1.1\r\nhost: shop", &large_body), "413 Payload Too Large");
}

#[test]
fn host_under_another_domain_reaches_no_app() {
    let directory = TempDir::new().unwrap();
    let table = publish_table(&directory);
    table.start_instance("nrt-1", "a", "www", &start_backend(Some("tokyo")));
    let proxy = ProxyProcess::start(&directory, &[]);
    let get_response = |host| proxy.send_request(&format!("GET / HTTP/1.1\r\nhost: {host}"), "");
    for host in ["www", "www:8080", "www.example.com", "WWW.Example.com.:8080"] {
        assert_contains(&get_response(host), "x-instance: tokyo");
    }
    for host in ["www.acme.com", "www.shop.example.com", "www.example.com.acme.com", ".example.com"] {
        assert_contains(&get_response(host), "400 Bad Request");
    }
}
