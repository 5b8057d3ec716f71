//! The settings of `zroute follow`.

use std::net::SocketAddr;
use std::path::PathBuf;

use clap::builder::BoolishValueParser;
use clap::{ArgAction, Args};
use tracing::level_filters::LevelFilter;
use zroute_client::{ApiAddress, DEFAULT_API_ADDRESS};
use zroute_proto::parse_label;
use zroute_transport::DEFAULT_CLUSTER;

use super::settings::{parse_api_address, parse_seed, parse_socket_address};
use super::sources::CommandSettings;
use super::{ApiListenAddress, ListenAddresses, LogFormat, TokenScope};

/// The validated settings of a follower.
#[derive(Args, Clone, Debug)]
pub struct FollowerSettings {
    /// API address of an agent in this region; repeat the flag or separate addresses with commas
    #[arg(long, value_name = "HOST:PORT", required = true, value_delimiter = ',', value_parser = parse_seed)]
    pub(crate) upstream: Vec<String>,

    /// File with the upstreams' read-only token; read for each connection
    #[arg(long, value_name = "FILE")]
    pub(crate) upstream_token_file: Option<PathBuf>,

    /// Use TLS, and trust the PEM certificates in this file; read for each connection
    #[arg(long, value_name = "FILE")]
    pub(crate) upstream_ca_file: Option<PathBuf>,

    /// Use upstreams, and serve lookups, on other hosts without TLS; anyone on the path can then read the tokens
    #[arg(long, value_name = "BOOL", action = ArgAction::Set, num_args = 0..=1, require_equals = true)]
    #[arg(default_value = "false", default_missing_value = "true", value_parser = BoolishValueParser::new())]
    pub(crate) allow_plain_text: bool,

    /// The cluster's name; upstreams of another name are refused
    #[arg(long, value_name = "NAME", default_value = DEFAULT_CLUSTER, value_parser = parse_label)]
    pub(crate) cluster: String,

    /// File that proxies map, on a memory file system
    #[arg(long, value_name = "FILE")]
    pub(crate) table_path: PathBuf,

    /// Address for HTTP lookups: IP:PORT or unix:PATH; repeat the flag for several; a non-loopback one needs a token file
    #[arg(long, value_name = "ADDRESS", default_value = DEFAULT_API_ADDRESS, value_parser = parse_api_address)]
    pub(crate) api_addr: Vec<ApiListenAddress>,

    /// File with the bearer token that HTTP lookups must carry; reloaded when it changes
    #[arg(long, value_name = "FILE")]
    pub(crate) api_read_token_file: Option<PathBuf>,

    /// Threads for HTTP lookups; allow one per 30,000 lookups/s
    #[arg(long, value_name = "COUNT", default_value = "2", value_parser = clap::value_parser!(u16).range(1..=256))]
    pub(crate) api_threads: u16,

    /// Serve DNS on this address, over UDP and TCP
    #[arg(long, value_name = "IP:PORT", value_parser = parse_socket_address)]
    pub(crate) dns_addr: Option<SocketAddr>,

    /// Serve xDS on this address
    #[arg(long, value_name = "IP:PORT", value_parser = parse_socket_address)]
    pub(crate) xds_addr: Option<SocketAddr>,

    /// Format of the log on standard error: text or json
    #[arg(long, value_name = "FORMAT", default_value = "text", ignore_case = true)]
    pub(crate) log_format: LogFormat,

    /// Least severe level to log: error, warn, info or debug
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    pub(crate) log_level: LevelFilter,
}

impl FollowerSettings {
    pub(crate) fn list_token_files(&self) -> Vec<(TokenScope, PathBuf)> {
        Vec::from_iter(self.api_read_token_file.clone().map(|path| (TokenScope::Read, path)))
    }

    /// Returns an upstream on another host, if there is no TLS.
    pub(crate) fn find_plain_text_upstream(&self) -> Option<&String> {
        let is_remote = |address: &&String| ApiAddress::Tcp((*address).clone()).is_remote_plain_text();
        self.upstream.iter().find(is_remote).filter(|_| self.upstream_ca_file.is_none())
    }

    pub(crate) fn get_listen_addresses(&self) -> ListenAddresses<'_> {
        ListenAddresses { api_addr: &self.api_addr, dns_addr: self.dns_addr, xds_addr: self.xds_addr }
    }
}

impl CommandSettings for FollowerSettings {
    const COMMAND_NAME: &str = "follow";

    fn validate(&self) -> anyhow::Result<()> {
        if let Some(address) = self.find_plain_text_upstream() {
            anyhow::ensure!(
                self.allow_plain_text,
                "upstream {address} is not a loopback address, so its token needs TLS: set upstream-ca-file, or \
                 allow-plain-text on a trusted network"
            );
        }
        let Some(address) = self.get_listen_addresses().find_public_api_address() else { return Ok(()) };
        anyhow::ensure!(
            self.api_read_token_file.is_some(),
            "api-addr {address} is not a loopback address, so it needs a bearer token: set api-read-token-file"
        );
        anyhow::ensure!(
            self.allow_plain_text,
            "api-addr {address} is not a loopback address, and a follower serves no TLS: set allow-plain-text on a trusted network"
        );
        Ok(())
    }
}
