//! The DNS and xDS servers, which read only the route table. One that is not configured has no thread and no state.

use std::io;
use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::time::Duration;

use anyhow::Context;
use zroute_dns::{DnsServer, DnsSockets, DnsStatistics};
use zroute_table::{LastKnownReader, Reader};
use zroute_xds::{XdsServer, XdsStatistics};

use super::Sample;
use crate::config::ListenAddresses;
use crate::socket_activation::{SocketName, SocketStore};

pub(crate) struct Frontends {
    dns: Option<DnsServer>,
    xds: Option<XdsServer>,
    table: LastKnownReader,
}

/// The sockets of the configured servers.
pub(crate) struct FrontendSockets {
    dns: Option<DnsSockets>,
    xds: Option<TcpListener>,
    startup_timeout: Duration,
}

impl FrontendSockets {
    pub(crate) fn acquire(settings: ListenAddresses<'_>, store: &mut SocketStore) -> anyhow::Result<Self> {
        let dns = bind_server("dns-addr", settings.dns_addr, |address| acquire_dns_sockets(address, store))?;
        let xds = bind_server("xds-addr", settings.xds_addr, |address| {
            store.acquire_socket(&SocketName::from_tcp(address), || TcpListener::bind(address))
        })?;
        Ok(Self { dns, xds, startup_timeout: store.get_startup_timeout() })
    }
}

impl Frontends {
    /// Starts the configured servers. They give no stale answer until [`Self::mark_published`].
    pub(crate) fn start(sockets: FrontendSockets, table: &Reader) -> anyhow::Result<Self> {
        let table = LastKnownReader::new_unpublished(table.clone());
        let dns = sockets.dns.map(|dns| DnsServer::start(dns, table.clone(), sockets.startup_timeout));
        let dns = dns.transpose().context("cannot start the DNS server")?;
        let xds = sockets.xds.map(|listener| XdsServer::start(listener, table.clone()));
        let xds = xds.transpose().context("cannot start the xDS server")?;
        Ok(Self { dns, xds, table })
    }

    /// Returns the reader of all interfaces that answer lookups.
    pub(crate) fn get_table(&self) -> &LastKnownReader {
        &self.table
    }

    /// Must precede the first stop that any other interface shows.
    pub(crate) fn mark_published(&self) {
        self.table.mark_published();
    }

    pub(crate) fn get_dns_address(&self) -> Option<SocketAddr> {
        self.dns.as_ref().map(DnsServer::get_address)
    }

    pub(crate) fn get_xds_address(&self) -> Option<SocketAddr> {
        self.xds.as_ref().map(XdsServer::get_address)
    }

    pub(crate) fn collect_samples(&self) -> Vec<Sample> {
        let dns_samples = self.dns.iter().flat_map(|server| create_dns_samples(&server.get_statistics()));
        dns_samples.chain(self.xds.iter().flat_map(|server| create_xds_samples(&server.get_statistics()))).collect()
    }
}

fn acquire_dns_sockets(address: SocketAddr, store: &mut SocketStore) -> io::Result<DnsSockets> {
    // A port that the kernel selects is not that of the next process.
    if address.port() == 0 {
        return DnsSockets::bind(address);
    }
    Ok(DnsSockets {
        tcp: store.acquire_socket(&SocketName::from_tcp(address), || TcpListener::bind(address))?,
        udp: store.acquire_socket(&SocketName::from_udp(address), || UdpSocket::bind(address))?,
    })
}

fn bind_server<T>(
    setting_name: &str,
    address: Option<SocketAddr>,
    bind: impl FnOnce(SocketAddr) -> io::Result<T>,
) -> anyhow::Result<Option<T>> {
    let Some(address) = address else { return Ok(None) };
    if !address.ip().to_canonical().is_loopback() {
        tracing::warn!("{setting_name} {address} has no authentication: whoever can reach it can read every route");
    }
    bind(address).map(Some).with_context(|| format!("cannot listen on {setting_name} {address}"))
}

fn create_dns_samples(statistics: &DnsStatistics) -> [Sample; 6] {
    let count_requests = |result, count| {
        Sample::new("dns_requests_total", "DNS requests by result.", count).with_label("result", result)
    };
    [
        count_requests("noerror", statistics.no_error_count),
        count_requests("nxdomain", statistics.name_error_count),
        count_requests("servfail", statistics.server_failure_count),
        count_requests("rejected", statistics.rejected_count),
        Sample::new("dns_truncated_total", "DNS responses with the TC flag.", statistics.truncated_count),
        Sample::new("dns_evictions_total", "DNS connections closed at the limit.", statistics.evicted_connection_count),
    ]
}

fn create_xds_samples(statistics: &XdsStatistics) -> [Sample; 4] {
    [
        Sample::new("xds_streams", "Open ADS streams.", statistics.stream_count as u64),
        Sample::new("xds_responses_total", "xDS responses sent.", statistics.response_count),
        Sample::new("xds_evictions_total", "ADS streams closed at the limit.", statistics.eviction_count),
        Sample::new("xds_nacks_total", "xDS responses that a client rejected.", statistics.nack_count),
    ]
}
