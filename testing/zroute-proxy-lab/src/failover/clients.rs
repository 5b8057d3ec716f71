//! The real programs under test, each started with its configuration from `examples/`.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use zroute_fleet::PortReservation;

use super::{GRPC_APP, HTTP_APP};
use crate::http::parse_response;
use crate::process::Process;
use crate::testbed::Testbed;

const HAPROXY_CONFIG: &str = include_str!("../../../../examples/haproxy/haproxy.cfg");
const NGINX_CONFIG: &str = include_str!("../../../../examples/nginx/nginx.conf");
const ENVOY_CONFIG: &str = include_str!("../../../../examples/envoy/envoy.yaml");
const GRPC_BOOTSTRAP: &str = include_str!("../../../../examples/grpc/bootstrap.json");
const GRPC_CLIENT: &str = include_str!("../../../../examples/grpc/client.py");
const GRPC_SERVER: &str = include_str!("../../../../examples/grpc/server.py");

/// Started as root, nginx runs its workers in the group `nobody` by default, which Debian lacks.
const NGINX_ARGUMENTS: &[&str] = &["-p", "./", "-e", "stderr", "-g", "user daemon;"];

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends one request and returns the names of the instances that it led to: none if the app has no route.
pub(super) type Probe = Box<dyn FnMut() -> Result<Vec<String>> + Send>;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub(super) enum Client {
    /// zroute-example-proxy, on shared memory
    Example,
    /// dig, on DNS over UDP and TCP
    Dig,
    /// haproxy, on DNS
    Haproxy,
    /// nginx 1.27.3 or later, on DNS
    Nginx,
    /// envoy, on xDS
    Envoy,
    /// python3 with grpcio, on xDS
    Grpc,
}

impl Client {
    /// Returns how long after the table shows a change the client may still route as before. The limits of the
    /// polling clients keep P7's 15 s with room for a busy host; `docs/proxies.md` has the usual delays.
    pub(super) fn get_delay_limit(self) -> Duration {
        match self {
            Self::Example | Self::Dig => Duration::ZERO,
            Self::Haproxy | Self::Nginx | Self::Envoy | Self::Grpc => Duration::from_secs(4),
        }
    }

    /// Starts the program, which runs until the probe is dropped. `names_by_port` identifies the HTTP backends.
    pub(super) fn start(self, testbed: &Testbed, names_by_port: &BTreeMap<u16, String>) -> Result<Probe> {
        let port = PortReservation::reserve()?;
        let write_config = |name, template| write_config(testbed, name, template, port.get_address());
        let (program, config_option, config_path, other_arguments): (_, _, _, &[&str]) = match self {
            Self::Example => {
                let (process, address) = testbed.start_example_proxy(1)?;
                return Ok(create_http_probe(address, process));
            }
            Self::Dig => return Ok(create_dig_probe(testbed.dns_address, names_by_port.clone())),
            Self::Grpc => return start_grpc_client(write_config("bootstrap.json", GRPC_BOOTSTRAP)?),
            Self::Haproxy => ("haproxy", "-f", write_config("haproxy.cfg", HAPROXY_CONFIG)?, &["-db"]),
            Self::Nginx => ("nginx", "-c", write_config("nginx.conf", NGINX_CONFIG)?, NGINX_ARGUMENTS),
            Self::Envoy => (
                "envoy",
                "-c",
                write_config("envoy.yaml", ENVOY_CONFIG)?,
                &["--disable-hot-restart", "--concurrency", "1"],
            ),
        };
        let mut command = Command::new(program);
        command.arg(config_option).arg(config_path).args(other_arguments).current_dir(testbed.fleet.get_directory());
        let process = Process::spawn(command.stderr(fs::File::create(self.get_log_path(testbed))?))?;
        Ok(create_http_probe(port.get_address(), (process, port)))
    }

    /// Returns the file with a proxy's standard error.
    pub(super) fn get_log_path(self, testbed: &Testbed) -> PathBuf {
        testbed.fleet.get_directory().join(format!("{self:?}.log"))
    }
}

/// Starts a gRPC server that answers with `name`.
pub(super) fn start_grpc_backend(name: &str) -> Result<(Process, SocketAddr)> {
    let mut process = Process::spawn(Command::new("python3").args(["-c", GRPC_SERVER, name]))?;
    let address = process.read_line().context("the gRPC server did not start; is grpcio installed?")?.parse()?;
    Ok((process, address))
}

/// Writes an example configuration in which only the addresses are changed.
fn write_config(testbed: &Testbed, name: &str, template: &str, listen_address: SocketAddr) -> Result<PathBuf> {
    let ports = [("18000", testbed.xds_address), ("8600", testbed.dns_address), ("8080", listen_address)];
    let text = ports.iter().fold(template.to_owned(), |text, (example_port, address)| {
        [":", "port_value: "].iter().fold(text, |text, prefix| {
            text.replace(&format!("{prefix}{example_port}"), &format!("{prefix}{}", address.port()))
        })
    });
    let path = testbed.fleet.get_directory().join(name);
    fs::write(&path, text)?;
    Ok(path)
}

/// `resources` are dropped with the probe.
fn create_http_probe(address: SocketAddr, resources: impl Send + 'static) -> Probe {
    Box::new(move || {
        let _resources = &resources;
        let (mut stream, mut response) = (TcpStream::connect(address)?, Vec::new());
        stream.set_read_timeout(Some(REQUEST_TIMEOUT))?;
        stream.write_all(format!("GET / HTTP/1.1\r\nhost: {HTTP_APP}\r\nconnection: close\r\n\r\n").as_bytes())?;
        stream.read_to_end(&mut response)?;
        match parse_response(&response)? {
            Some((200, body)) => Ok(vec![String::from_utf8_lossy(body).into_owned()]),
            Some((502 | 503, _)) => Ok(Vec::new()),
            _ => anyhow::bail!("unexpected response {}", response.escape_ascii()),
        }
    })
}

/// Queries SRV records, alternately over UDP and TCP.
fn create_dig_probe(dns_address: SocketAddr, names_by_port: BTreeMap<u16, String>) -> Probe {
    let mut transports = ["+notcp", "+tcp"].into_iter().cycle();
    Box::new(move || {
        let mut command = Command::new("dig");
        command.args(["-r", &format!("@{}", dns_address.ip()), "-p", &dns_address.port().to_string()]);
        command.args(["+noall", "+comments", "+answer", "+tries=1", "+timeout=1"]).args(transports.next());
        let output = command
            .args([&format!("_http._tcp.{HTTP_APP}.zroute.internal"), "SRV"])
            .output()
            .context("cannot run dig")?;
        let text = String::from_utf8_lossy(&output.stdout);
        ensure!(text.contains("status: NOERROR") || text.contains("status: NXDOMAIN"), "{text}");
        let parse_record = |line: &str| {
            const PORT_FIELD_INDEX: usize = 6;
            names_by_port.get(&line.split_whitespace().nth(PORT_FIELD_INDEX)?.parse().ok()?).cloned()
        };
        let records = text.lines().filter(|line| line.starts_with("_http"));
        records.map(|line| parse_record(line).with_context(|| format!("unexpected record {line:?}"))).collect()
    })
}

fn start_grpc_client(bootstrap_path: PathBuf) -> Result<Probe> {
    let mut command = Command::new("python3");
    command
        .args(["-c", GRPC_CLIENT, GRPC_APP])
        .env("GRPC_XDS_BOOTSTRAP", bootstrap_path)
        .env("GRPC_VERBOSITY", "ERROR");
    let mut process = Process::spawn(&mut command)?;
    Ok(Box::new(move || {
        process.write_empty_line()?;
        let line = process.read_line()?;
        if line.starts_with("error: UNAVAILABLE") {
            return Ok(Vec::new());
        }
        ensure!(!line.starts_with("error:"), "{line}");
        Ok(vec![line])
    }))
}
