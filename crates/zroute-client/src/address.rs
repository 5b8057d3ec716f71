//! The address of an agent's API.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;

/// The address on which an agent serves its API unless configured otherwise.
pub const DEFAULT_API_ADDRESS: &str = "127.0.0.1:7400";

/// A TCP address (`127.0.0.1:7400`, `agent.example:7400`, `http://[::1]:7400`), one with TLS (`https://agent.example:7400`)
/// or a Unix socket (`unix:/run/zroute/api.sock`).
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ApiAddress {
    /// `HOST:PORT`.
    Tcp(String),
    /// `HOST:PORT`, with TLS.
    Tls(String),
    /// The path of a Unix socket.
    Unix(PathBuf),
}

impl ApiAddress {
    /// Returns whether requests may cross a network unencrypted: over TCP to any host but `localhost` or a loopback address.
    pub fn is_remote_plain_text(&self) -> bool {
        let Self::Tcp(authority) = self else { return false };
        let host = authority.rsplit_once(':').map_or(&**authority, |(host, _)| host).trim_matches(['[', ']']);
        let is_local = |ip: IpAddr| ip.to_canonical().is_loopback() || ip.is_unspecified();
        !host.eq_ignore_ascii_case("localhost") && !host.parse().is_ok_and(is_local)
    }
}

impl FromStr for ApiAddress {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let text = text.trim();
        if let Some(path) = text.strip_prefix("unix:").or(text.starts_with('/').then_some(text))
            && !path.is_empty()
        {
            return Ok(Self::Unix(path.into()));
        }
        let tls_authority = text.strip_prefix("https://");
        let authority = tls_authority.or(text.strip_prefix("http://")).unwrap_or(text).trim_end_matches('/');
        match authority.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
                Ok(if tls_authority.is_some() { Self::Tls(authority.into()) } else { Self::Tcp(authority.into()) })
            }
            _ => Err(format!("expected HOST:PORT or unix:PATH, such as {DEFAULT_API_ADDRESS}")),
        }
    }
}

impl From<SocketAddr> for ApiAddress {
    fn from(address: SocketAddr) -> Self {
        Self::Tcp(address.to_string())
    }
}

impl fmt::Display for ApiAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(authority) => formatter.write_str(authority),
            Self::Tls(authority) => write!(formatter, "https://{authority}"),
            Self::Unix(path) => write!(formatter, "unix:{}", path.display()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_tcp_and_unix_addresses() {
        assert_eq!("http://[::1]:7400/".parse(), Ok(ApiAddress::Tcp("[::1]:7400".into())));
        assert_eq!("localhost:80".parse(), Ok(ApiAddress::Tcp("localhost:80".into())));
        assert_eq!("unix:api.sock".parse(), Ok(ApiAddress::Unix("api.sock".into())));
        assert_eq!("/run/api.sock".parse(), Ok(ApiAddress::Unix("/run/api.sock".into())));
    }

    /// K1017.
    #[test]
    fn only_tcp_to_another_host_is_remote_plain_text() {
        let is_remote = |text: &str| text.parse::<ApiAddress>().unwrap().is_remote_plain_text();
        for text in ["127.0.0.9:1", "[::1]:1", "[::ffff:127.0.0.1]:1", "LOCALHOST:1", "https://10.0.0.1:1", "unix:a"] {
            assert!(!is_remote(text), "{text}");
        }
        for text in ["10.0.0.1:1", "http://[fd00::1]:1", "localhost.example:1", "localhost:1@10.0.0.1:1"] {
            assert!(is_remote(text), "{text}");
        }
    }

    #[test]
    fn rejects_an_address_without_a_valid_port() {
        for text in ["", "unix:", "localhost", ":7400", "localhost:70000", "https://localhost", "ftp://localhost:7400"]
        {
            assert!(text.parse::<ApiAddress>().is_err(), "{text:?} was accepted");
        }
    }
}
