//! The one declaration of every setting. The flag, the TOML key and the environment variable derive from a field's name.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::builder::BoolishValueParser;
use clap::{ArgAction, Args, ValueEnum};
use tracing::level_filters::LevelFilter;
use zroute_client::{ApiAddress, DEFAULT_API_ADDRESS};
use zroute_proto::{RouteRemovalLimit, Tuning, parse_label, parse_region};
use zroute_transport::{DEFAULT_CLUSTER, LiveTransport};

use super::TokenScope;
use super::sources::CommandSettings;

/// The format of the lines on standard error.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum LogFormat {
    Text,
    Json,
}

/// The validated settings of an agent.
#[derive(Args, Clone, Debug)]
pub struct Settings {
    /// This server's name, unique in the fleet: letters, digits and hyphens
    #[arg(long, value_name = "NAME", value_parser = parse_label)]
    pub(crate) node: String,

    /// This server's region: letters, digits and hyphens
    #[arg(long, value_name = "NAME", value_parser = parse_region)]
    pub(crate) region: String,

    /// The cluster's name, the same on all its servers; peers and data directories of another name are refused
    #[arg(long, value_name = "NAME", default_value = DEFAULT_CLUSTER, value_parser = parse_label)]
    pub(crate) cluster: String,

    /// Directory for this server's own rows and its member list; created if absent
    #[arg(long, value_name = "DIR")]
    pub(crate) data_dir: PathBuf,

    /// File with the cluster keys from `zroute keygen`, one per line; reloaded when it changes
    #[arg(long, value_name = "FILE")]
    pub(crate) key_file: PathBuf,

    /// UDP address on which to listen for peers
    #[arg(long, value_name = "IP:PORT", value_parser = parse_socket_address)]
    pub(crate) gossip_addr: SocketAddr,

    /// Address that peers dial, if it differs from --gossip-addr
    #[arg(long, value_name = "IP:PORT", value_parser = parse_advertised_address)]
    pub(crate) advertise_addr: Option<SocketAddr>,

    /// Found a new cluster; set it on the first server only
    #[arg(long, value_name = "BOOL", action = ArgAction::Set, num_args = 0..=1, require_equals = true)]
    #[arg(default_value = "false", default_missing_value = "true", value_parser = BoolishValueParser::new())]
    pub(crate) bootstrap: bool,

    /// Gossip address of a member of the cluster; repeat the flag or separate addresses with commas
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = parse_seed)]
    pub(crate) join: Vec<String>,

    /// Address of the HTTP API: IP:PORT or unix:PATH; repeat the flag for several; a non-loopback one needs a token file
    #[arg(long, value_name = "ADDRESS", default_value = DEFAULT_API_ADDRESS, value_parser = parse_api_address)]
    pub(crate) api_addr: Vec<ApiListenAddress>,

    /// File with the bearer token that API requests must carry; reloaded when it changes
    #[arg(long, value_name = "FILE")]
    pub(crate) api_token_file: Option<PathBuf>,

    /// File with a second bearer token, which permits only reads; reloaded when it changes
    #[arg(long, value_name = "FILE")]
    pub(crate) api_read_token_file: Option<PathBuf>,

    /// PEM file with a certificate chain and its key; each TCP api-addr then also accepts TLS; reloaded when it changes
    #[arg(long, value_name = "FILE")]
    pub(crate) api_tls_file: Option<PathBuf>,

    /// Serve API clients on other hosts without TLS; anyone on the path can then read their tokens
    #[arg(long, value_name = "BOOL", action = ArgAction::Set, num_args = 0..=1, require_equals = true)]
    #[arg(default_value = "false", default_missing_value = "true", value_parser = BoolishValueParser::new())]
    pub(crate) allow_plain_text: bool,

    /// Threads for HTTP lookups, and again for other requests; allow one per 30,000 lookups/s
    #[arg(long, value_name = "COUNT", default_value = "2", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub(crate) api_threads: u16,

    /// File that proxies map, on a memory file system [default: in /dev/shm, distinct for each --data-dir]
    #[arg(long, value_name = "FILE")]
    pub(crate) table_path: Option<PathBuf>,

    /// Serve DNS on this address, over UDP and TCP
    #[arg(long, value_name = "IP:PORT", value_parser = parse_socket_address)]
    pub(crate) dns_addr: Option<SocketAddr>,

    /// Serve xDS on this address
    #[arg(long, value_name = "IP:PORT", value_parser = parse_socket_address)]
    pub(crate) xds_addr: Option<SocketAddr>,

    /// How long to keep a dead server's rows; set it above the longest outage that a server should recover from
    #[arg(long, value_name = "DURATION", default_value = "72h", value_parser = parse_duration)]
    pub(crate) retention: Duration,

    /// Sustained rate of row changes that this server accepts; stops and deletes are exempt
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) max_changes_per_second: Option<u32>,

    /// Row changes that this server accepts at once above that rate
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) max_burst_changes: Option<u32>,

    /// Refuse writes that end more of this server's routes, such as 30%/60s; it also delays real stops [default: off]
    #[arg(long, value_name = "PERCENT%/DURATION", value_parser = parse_route_removal_limit)]
    pub(crate) max_route_removal: Option<RouteRemovalLimit>,

    /// Rows in the whole fleet above which this server refuses new rows
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(1..))]
    pub(crate) max_table_rows: Option<u32>,

    /// Memory for the latest changes of other servers; 1 MiB holds about 9,000, and 0 records none
    #[arg(long, value_name = "MIB", default_value = "2", value_parser = clap::value_parser!(u16).range(..=4096))]
    pub(crate) history_memory_mib: u16,

    /// Disk space for the history of this server's rows, which bounds a revert; at least half of it stays filled
    #[arg(long, value_name = "MIB", default_value = "32", value_parser = clap::value_parser!(u16).range(1..=1024))]
    pub(crate) history_disk_mib: u16,

    /// How long a loop may hang before the agent exits, so that its supervisor restarts it
    #[arg(long, value_name = "DURATION", default_value = "15s", value_parser = parse_duration)]
    pub(crate) watchdog_timeout: Duration,

    /// Format of the log on standard error: text or json
    #[arg(long, value_name = "FORMAT", default_value = "text", ignore_case = true)]
    pub(crate) log_format: LogFormat,

    /// Least severe level to log: error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    pub(crate) log_level: LevelFilter,

    /// Flooding parameters: topology, tree_flush_us, max_tree_flush_us, cross_flush_us
    #[arg(long, value_name = "KEY=VALUE,...")]
    pub(crate) tuning: Option<Tuning>,

    /// How small changes travel: noise or quic-datagram; servers may differ
    #[arg(long, value_name = "MODE", default_value = LiveTransport::default().as_str())]
    pub(crate) live_transport: LiveTransport,

    /// For tests: delay and drop packets as this control file says
    #[arg(long, value_name = "FILE", hide = true)]
    pub(crate) emulation_file: Option<PathBuf>,

    /// For tests: use this text in place of the kernel's boot ID
    #[arg(long, value_name = "TEXT", hide = true)]
    pub(crate) boot_id: Option<String>,

    /// For tests: append the time at which each transaction becomes visible to this file
    #[arg(long, value_name = "FILE", hide = true)]
    pub(crate) trace_file: Option<PathBuf>,

    /// For tests: delay every write to the log while this file exists
    #[arg(long, value_name = "FILE", hide = true)]
    pub(crate) disk_stall_file: Option<PathBuf>,
}

/// An [`ApiAddress`] that can be bound: its host is an IP address.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum ApiListenAddress {
    Tcp(SocketAddr),
    Unix(PathBuf),
}

/// Where an agent or a follower serves its clients.
#[derive(Clone, Copy)]
pub(crate) struct ListenAddresses<'a> {
    pub(crate) api_addr: &'a [ApiListenAddress],
    pub(crate) dns_addr: Option<SocketAddr>,
    pub(crate) xds_addr: Option<SocketAddr>,
}

impl ListenAddresses<'_> {
    pub(super) fn find_public_api_address(self) -> Option<SocketAddr> {
        self.api_addr.iter().find_map(|address| match address {
            ApiListenAddress::Tcp(address) if !address.ip().to_canonical().is_loopback() => Some(*address),
            _ => None,
        })
    }
}

impl Settings {
    pub(crate) fn get_listen_addresses(&self) -> ListenAddresses<'_> {
        ListenAddresses { api_addr: &self.api_addr, dns_addr: self.dns_addr, xds_addr: self.xds_addr }
    }

    /// Returns the token files that are set.
    pub(crate) fn list_token_files(&self) -> Vec<(TokenScope, PathBuf)> {
        let files = [(TokenScope::Read, &self.api_read_token_file), (TokenScope::Write, &self.api_token_file)];
        files.into_iter().filter_map(|(scope, path)| Some((scope, path.clone()?))).collect()
    }
}

impl CommandSettings for Settings {
    const COMMAND_NAME: &str = "agent";

    fn validate(&self) -> anyhow::Result<()> {
        ensure!(
            self.advertise_addr.is_some() || !self.gossip_addr.ip().is_unspecified(),
            "peers cannot dial gossip-addr {}: set advertise-addr to this server's IP address and port",
            self.gossip_addr
        );
        if let Some(address) = self.get_listen_addresses().find_public_api_address() {
            ensure!(
                !self.list_token_files().is_empty(),
                "api-addr {address} is not a loopback address, so it needs a bearer token: set api-token-file, or \
                 api-read-token-file for reads only"
            );
            ensure!(
                self.api_tls_file.is_some() || self.allow_plain_text,
                "api-addr {address} is not a loopback address, so its tokens need TLS: set api-tls-file, or \
                 allow-plain-text on a trusted network"
            );
        }
        Ok(())
    }
}

pub(super) fn parse_socket_address(text: &str) -> Result<SocketAddr, &'static str> {
    text.parse().map_err(|_| "expected IP:PORT, such as 10.0.0.1:7401 or [fdaa::1]:7401")
}

fn parse_advertised_address(text: &str) -> Result<SocketAddr, &'static str> {
    let address = parse_socket_address(text)?;
    if address.ip().is_unspecified() || address.port() == 0 {
        return Err("expected an IP address and a port that peers can dial");
    }
    Ok(address)
}

pub(super) fn parse_seed(text: &str) -> Result<String, &'static str> {
    let text = text.trim();
    let is_host_name = |host: &str| {
        !host.is_empty() && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
    };
    match text.rsplit_once(':') {
        Some((host, port)) if is_host_name(host) && port.parse::<u16>().is_ok_and(|port| port > 0) => Ok(text.into()),
        _ if parse_advertised_address(text).is_ok() => Ok(text.into()),
        _ => Err("expected HOST:PORT, such as seed.example:7401 or [fdaa::1]:7401"),
    }
}

pub(super) fn parse_api_address(text: &str) -> Result<ApiListenAddress, String> {
    match text.parse()? {
        ApiAddress::Unix(path) => Ok(ApiListenAddress::Unix(path)),
        ApiAddress::Tls(_) => Err("expected IP:PORT or unix:PATH; api-tls-file enables TLS".to_owned()),
        ApiAddress::Tcp(authority) => {
            let authority = authority.to_ascii_lowercase().replace("localhost:", "127.0.0.1:");
            Ok(ApiListenAddress::Tcp(parse_socket_address(&authority)?))
        }
    }
}

fn parse_route_removal_limit(text: &str) -> Result<RouteRemovalLimit, &'static str> {
    let limit = text.split_once("%/").and_then(|(percent, window)| {
        let percent = percent.parse().ok().filter(|percent| (1..=100).contains(percent))?;
        Some(RouteRemovalLimit { percent, window: parse_duration(window).ok()? })
    });
    limit.ok_or("expected 1% to 100% and a duration of at least 1s, such as 30%/60s")
}

fn parse_duration(text: &str) -> Result<Duration, &'static str> {
    let range = Duration::from_secs(1)..=Duration::from_hours(10 * 365 * 24);
    // `M` is a month to the parser, and a minute in lowercase.
    if text.split(|character: char| !character.is_ascii_alphabetic()).any(|unit| unit == "M") {
        return Err("the unit M is ambiguous: use m for minutes, or d for days");
    }
    let duration = humantime::parse_duration(&text.to_ascii_lowercase()).ok();
    duration
        .filter(|duration| range.contains(duration))
        .ok_or("expected 1s to 10y with a unit, such as 30s, 15m or 72h")
}
