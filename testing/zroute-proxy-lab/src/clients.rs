//! The real programs under test, each started with its configuration from `examples/`.

use std::collections::BTreeMap;
use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::ValueEnum;
use zroute_fleet::PortReservation;

use crate::http::parse_response;
use crate::process::Process;
use crate::testbed::Testbed;

pub(crate) const HTTP_APP: &str = "checkout";
pub(crate) const GRPC_APP: &str = "checkout-grpc";

const CADDY_CONFIG: &str = include_str!("../../../examples/caddy/Caddyfile");
const HAPROXY_CONFIG: &str = include_str!("../../../examples/haproxy/haproxy.cfg");
const NGINX_CONFIG: &str = include_str!("../../../examples/nginx/nginx.conf");
const ENVOY_CONFIG: &str = include_str!("../../../examples/envoy/envoy.yaml");
const GRPC_BOOTSTRAP: &str = include_str!("../../../examples/grpc/bootstrap.json");
const GRPC_CLIENT: &str = include_str!("../../../examples/grpc/client.py");
const GRPC_SERVER: &str = include_str!("../../../examples/grpc/server.py");

/// Started as root, nginx runs its workers in the group `nobody` by default, which Debian lacks.
const NGINX_ARGUMENTS: &[&str] = &["-p", "./", "-e", "stderr", "-g", "user daemon;", "-c"];

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Sends one request and returns the names of the instances that it led to: none if the app has no route.
pub(crate) type Probe = Box<dyn FnMut() -> Result<Vec<String>> + Send>;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub(crate) enum Client {
    /// zroute-example-proxy, on shared memory
    Example,
    /// dig, on DNS over UDP and TCP
    Dig,
    /// haproxy, on DNS
    Haproxy,
    /// nginx 1.27.3 or later, on DNS
    Nginx,
    /// caddy, on DNS
    Caddy,
    /// envoy, on xDS
    Envoy,
    /// python3 with grpcio, on xDS
    Grpc,
}

impl Client {
    /// Returns how long after the table shows a change the client may still route as before. The limits of the
    /// polling clients keep P7's 15 s with room for a busy host; `docs/performance.md` has the usual delays.
    pub(crate) fn get_delay_limit(self) -> Duration {
        match self {
            Self::Example | Self::Dig => Duration::ZERO,
            Self::Haproxy | Self::Nginx | Self::Caddy | Self::Envoy | Self::Grpc => Duration::from_secs(4),
        }
    }

    /// Starts the program, which runs until the probe is dropped. `names_by_port` identifies the HTTP backends.
    pub(crate) fn start(self, testbed: &Testbed, names_by_port: &BTreeMap<u16, String>) -> Result<Probe> {
        match self {
            Self::Dig => Ok(create_dig_probe(testbed.dns_address, names_by_port.clone())),
            Self::Grpc => Ok(create_grpc_probe(spawn_grpc_program(testbed, GRPC_CLIENT, &[GRPC_APP])?)),
            _ => {
                let proxy = self.start_proxy(testbed)?;
                Ok(Box::new(move || Ok(proxy.send_request(REQUEST_TIMEOUT)?.into_iter().collect())))
            }
        }
    }

    /// Starts a client that is an HTTP proxy, without waiting for it to listen.
    pub(crate) fn start_proxy(self, testbed: &Testbed) -> Result<Proxy> {
        let port = PortReservation::reserve()?;
        let (program, config_name, template, arguments): (_, _, _, &[&str]) = match self {
            Self::Example => {
                let (process, address) = testbed.start_example_proxy(1)?;
                return Ok(Proxy { address, _process: process, _port: port });
            }
            Self::Dig | Self::Grpc => bail!("{self:?} is not an HTTP proxy"),
            Self::Haproxy => ("haproxy", "haproxy.cfg", HAPROXY_CONFIG, &["-db", "-f"]),
            Self::Nginx => ("nginx", "nginx.conf", NGINX_CONFIG, NGINX_ARGUMENTS),
            Self::Caddy => ("caddy", "Caddyfile", CADDY_CONFIG, &["run", "--config"]),
            Self::Envoy => {
                ("envoy", "envoy.yaml", ENVOY_CONFIG, &["--disable-hot-restart", "--concurrency", "1", "-c"])
            }
        };
        let directory = testbed.fleet.get_directory();
        let mut command = Command::new(program);
        command.args(arguments).arg(write_config(testbed, config_name, template, port.get_address())?);
        // Caddy saves its state in these directories.
        command.current_dir(directory).env("XDG_CONFIG_HOME", directory).env("XDG_DATA_HOME", directory);
        let process = Process::spawn(command.stderr(fs::File::create(self.get_log_path(testbed))?))?;
        Ok(Proxy { address: port.get_address(), _process: process, _port: port })
    }

    /// Returns the file with a proxy's standard error.
    pub(crate) fn get_log_path(self, testbed: &Testbed) -> PathBuf {
        testbed.fleet.get_directory().join(format!("{self:?}.log"))
    }
}

/// Starts a gRPC server that answers with `name`.
pub(crate) fn start_grpc_backend(name: &str) -> Result<(Process, SocketAddr)> {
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

/// A running HTTP proxy.
pub(crate) struct Proxy {
    address: SocketAddr,
    _process: Process,
    _port: PortReservation,
}

impl Proxy {
    /// Sends a request on a new connection, from which [`read_instance_name`] reads the response.
    pub(crate) fn start_request(&self) -> Result<TcpStream> {
        let mut stream = TcpStream::connect(self.address)?;
        stream.write_all(format!("GET / HTTP/1.1\r\nhost: {HTTP_APP}\r\nconnection: close\r\n\r\n").as_bytes())?;
        Ok(stream)
    }

    pub(crate) fn send_request(&self, timeout: Duration) -> Result<Option<String>> {
        read_instance_name(self.start_request()?, timeout)
    }
}

/// Returns the name of the instance that answered, or `None` if the proxy reached no instance.
pub(crate) fn read_instance_name(mut stream: TcpStream, timeout: Duration) -> Result<Option<String>> {
    let mut response = Vec::new();
    stream.set_read_timeout(Some(timeout))?;
    stream.read_to_end(&mut response)?;
    match parse_response(&response)? {
        Some((200, body)) => Ok(Some(String::from_utf8_lossy(body).into_owned())),
        Some((502 | 503, _)) => Ok(None),
        _ => bail!("unexpected response {}", response.escape_ascii()),
    }
}

/// Runs dig against `dns_address` and returns its output.
pub(crate) fn run_dig(dns_address: SocketAddr, arguments: &[&str]) -> Result<String> {
    let mut command = Command::new("dig");
    command.args(["-r", &format!("@{}", dns_address.ip()), "-p", &dns_address.port().to_string()]);
    Ok(String::from_utf8(command.args(arguments).output().context("cannot run dig")?.stdout)?)
}

/// Queries SRV records, alternately over UDP and TCP.
fn create_dig_probe(dns_address: SocketAddr, names_by_port: BTreeMap<u16, String>) -> Probe {
    let mut transports = ["+notcp", "+tcp"].into_iter().cycle();
    Box::new(move || {
        let (name, transport) =
            (format!("_http._tcp.{HTTP_APP}.zroute.internal"), transports.next().unwrap_or_default());
        let arguments = ["+noall", "+comments", "+answer", "+tries=1", "+timeout=1", transport, &name, "SRV"];
        let text = run_dig(dns_address, &arguments)?;
        ensure!(text.contains("status: NOERROR") || text.contains("status: NXDOMAIN"), "{text}");
        let parse_record = |line: &str| {
            const PORT_FIELD_INDEX: usize = 6;
            names_by_port.get(&line.split_whitespace().nth(PORT_FIELD_INDEX)?.parse().ok()?).cloned()
        };
        let records = text.lines().filter(|line| line.starts_with("_http"));
        records.map(|line| parse_record(line).with_context(|| format!("unexpected record {line:?}"))).collect()
    })
}

/// Runs the Python `source` with the example's xDS bootstrap file.
pub(crate) fn spawn_grpc_program(testbed: &Testbed, source: &str, arguments: &[&str]) -> Result<Process> {
    let bootstrap_path = write_config(testbed, "bootstrap.json", GRPC_BOOTSTRAP, testbed.xds_address)?;
    let mut command = Command::new("python3");
    command.args(["-c", source]).args(arguments);
    Process::spawn(command.env("GRPC_XDS_BOOTSTRAP", bootstrap_path).env("GRPC_VERBOSITY", "ERROR"))
}

fn create_grpc_probe(mut process: Process) -> Probe {
    Box::new(move || {
        process.write_empty_line()?;
        let line = process.read_line()?;
        if line.starts_with("error: UNAVAILABLE") {
            return Ok(Vec::new());
        }
        ensure!(!line.starts_with("error:"), "{line}");
        Ok(vec![line])
    })
}
