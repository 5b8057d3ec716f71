//! Listening sockets that outlive the process, so that a client's request waits through a restart instead of failing.
//!
//! The agent gives each socket that it binds to systemd's file descriptor store, and its next process inherits them by
//! the protocol of sd_listen_fds(3). The settings remain the only source of addresses: a socket, also one from a socket
//! unit, is used if it is bound to one of them.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read};
use std::net::SocketAddr;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use anyhow::Context;
use libsystemd::daemon::{NotifyState, notify_with_fds};
use listenfd::ListenFd;
use socket2::{SockRef, Type};
use zroute_table::STALE_TIMEOUT;

use crate::config::{ApiListenAddress, ListenAddresses};

/// Longest wait for the service manager to close the sockets of earlier settings.
const BARRIER_TIMEOUT: Duration = Duration::from_secs(5);

/// The protocol and the address of a listening socket.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct SocketName(String);

impl SocketName {
    pub(crate) fn from_tcp(address: SocketAddr) -> Self {
        Self(format!("tcp {address}"))
    }

    pub(crate) fn from_udp(address: SocketAddr) -> Self {
        Self(format!("udp {address}"))
    }

    pub(crate) fn from_path(path: &Path) -> Self {
        Self(format!("unix {}", path.display()))
    }

    fn from_socket(socket: &impl AsFd) -> io::Result<Self> {
        let socket = SockRef::from(socket);
        let address = socket.local_addr()?;
        Ok(match address.as_socket() {
            Some(address) if socket.r#type()? == Type::DGRAM => Self::from_udp(address),
            Some(address) => Self::from_tcp(address),
            None => Self::from_path(address.as_pathname().unwrap_or(Path::new(""))),
        })
    }

    /// systemd allows no colon in `FDNAME`.
    fn to_store_name(&self) -> NotifyState {
        NotifyState::Fdname(format!("{:016x}", xxhash_rust::xxh3::xxh3_64(self.0.as_bytes())))
    }
}

/// The inherited sockets that the settings name.
pub(crate) struct SocketStore {
    sockets: HashMap<SocketName, OwnedFd>,
    has_inherited_sockets: bool,
    has_stored_sockets: bool,
}

impl SocketStore {
    /// Takes the inherited sockets. Those that `settings` do not name are closed, here and in the service manager.
    pub(crate) fn inherit_sockets(settings: ListenAddresses<'_>) -> anyhow::Result<Self> {
        let (mut descriptors, mut sockets) = (ListenFd::from_env(), HashMap::new());
        for index in 0..descriptors.len() {
            let socket = take_socket(&mut descriptors, index)
                .with_context(|| format!("descriptor {index} of LISTEN_FDS is not a TCP, UDP or Unix stream socket"))?;
            if let Some(socket) = socket {
                sockets.insert(SocketName::from_socket(&socket)?, socket);
            }
        }
        let configured_names = list_socket_names(settings);
        for (name, _) in sockets.extract_if(|name, _| !configured_names.contains(name)) {
            tracing::info!(socket = name.0, "closing an inherited socket that no setting names");
            remove_stored_socket(&name).with_context(|| format!("cannot remove the stored socket {:?}", name.0))?;
        }
        Ok(Self { has_inherited_sockets: !sockets.is_empty(), has_stored_sockets: false, sockets })
    }

    /// Returns the inherited socket `name`, or else stores and returns the one from `bind`.
    pub(crate) fn acquire_socket<T: From<OwnedFd> + AsFd>(
        &mut self,
        name: &SocketName,
        bind: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        if let Some(socket) = self.sockets.remove(name) {
            return Ok(socket.into());
        }
        let socket = bind()?;
        let states = [NotifyState::Fdstore, SocketName::from_socket(&socket)?.to_store_name()];
        self.has_stored_sockets |= notify_service_manager(&states, &[socket.as_fd().as_raw_fd()]);
        Ok(socket)
    }

    /// Whether the sockets may stay open after this process, so that a Unix socket's file must stay too.
    pub(crate) fn are_sockets_retained(&self) -> bool {
        self.has_inherited_sockets || self.has_stored_sockets
    }

    /// Returns how long requests stay queued while the agent is not ready. Those that waited through a restart would
    /// otherwise fail just before they could succeed.
    pub(crate) fn get_startup_timeout(&self) -> Duration {
        if self.has_inherited_sockets { STALE_TIMEOUT } else { Duration::ZERO }
    }
}

/// Sends `states` and `descriptors` as sd_notify(3) does, and returns whether a service manager got them.
pub(crate) fn notify_service_manager(states: &[NotifyState], descriptors: &[RawFd]) -> bool {
    let result = notify_with_fds(false, states, descriptors);
    result.inspect_err(|error| tracing::warn!(%error, "cannot notify the service manager")).unwrap_or(false)
}

fn take_socket(descriptors: &mut ListenFd, index: usize) -> io::Result<Option<OwnedFd>> {
    (descriptors.take_tcp_listener(index).map(|socket| socket.map(Into::into)))
        .or_else(|_| descriptors.take_udp_socket(index).map(|socket| socket.map(Into::into)))
        .or_else(|_| descriptors.take_unix_listener(index).map(|socket| socket.map(Into::into)))
}

fn list_socket_names(settings: ListenAddresses<'_>) -> HashSet<SocketName> {
    let api_names = settings.api_addr.iter().filter_map(|address| match address {
        ApiListenAddress::Tcp(address) => Some(SocketName::from_tcp(*address)),
        // No client can reach a socket whose file was removed.
        ApiListenAddress::Unix(path) => path.exists().then(|| SocketName::from_path(path)),
    });
    let tcp_names = [settings.dns_addr, settings.xds_addr].into_iter().flatten().map(SocketName::from_tcp);
    api_names.chain(tcp_names).chain(settings.dns_addr.map(SocketName::from_udp)).collect()
}

/// Returns after the service manager has closed the socket, whose port the new settings may use with another IP address.
fn remove_stored_socket(name: &SocketName) -> io::Result<()> {
    let (mut barrier, manager_end) = UnixStream::pair()?;
    notify_service_manager(&[NotifyState::FdstoreRemove, name.to_store_name()], &[]);
    notify_service_manager(&[NotifyState::Other("BARRIER=1".to_owned())], &[manager_end.as_raw_fd()]);
    drop(manager_end);
    barrier.set_read_timeout(Some(BARRIER_TIMEOUT))?;
    barrier.read_to_end(&mut Vec::new()).map(drop)
}
