//! Applies the permissions of the Unix API socket to the user at the other end of a loopback TCP connection.

use std::cell::Cell;
use std::ffi::CString;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, ensure};
use netlink_packet_core::{NLM_F_REQUEST, NetlinkMessage, NetlinkPayload};
use netlink_packet_sock_diag::SockDiagMessage;
use netlink_packet_sock_diag::constants::{AF_INET, AF_INET6, IPPROTO_TCP};
use netlink_packet_sock_diag::inet::{ExtensionFlags, InetRequest, SocketId, StateFlags};
use nix::libc::NETLINK_SOCK_DIAG;
use nix::unistd::{Gid, Uid, User, getgrouplist};
use tokio::sync::{Semaphore, watch};
use tokio::time::timeout;

use crate::agent::KnownUsers;

/// The same in every network namespace.
const LOOPBACK_INTERFACE_INDEX: u32 = 1;
/// `INET_DIAG_NOCOOKIE`, which matches any socket.
const ANY_COOKIE: [u8; 8] = [0xff; 8];

/// A user database that hangs must not occupy the blocking pool, which also parses writes.
static USER_DATABASE_PERMIT: Semaphore = Semaphore::const_new(1);
/// How long a request of one of the [`KnownUsers`] waits for another lookup. It may be a renewal or a stop.
const KNOWN_MEMBER_TIMEOUT: Duration = Duration::from_millis(200);

/// The other end of a TCP connection.
pub(super) struct TcpClient {
    client_address: SocketAddr,
    server_address: SocketAddr,
    user_id: OnceLock<Uid>,
}

impl TcpClient {
    pub(super) fn new(client_address: SocketAddr, server_address: SocketAddr) -> Self {
        Self { client_address, server_address, user_id: OnceLock::new() }
    }

    pub(super) fn is_on_this_host(&self) -> bool {
        self.client_address.ip().to_canonical().is_loopback() || self.client_address.ip() == self.server_address.ip()
    }

    /// Returns false also if the socket is in another network namespace, or the kernel cannot tell.
    pub(super) fn has_open_local_socket(&self) -> bool {
        matches!(find_socket_owner(self.client_address, self.server_address), Ok(Some(_)))
    }

    /// Returns the user who has created the socket, or `None` if that was closed before the first call.
    pub(super) fn find_user(&self) -> anyhow::Result<Option<Uid>> {
        if let Some(&user_id) = self.user_id.get() {
            return Ok(Some(user_id));
        }
        let user_id = find_socket_owner(self.client_address, self.server_address)?;
        Ok(user_id.map(|user_id| *self.user_id.get_or_init(|| user_id)))
    }
}

/// Fails unless `user_id` is root, the agent's user or a member of the agent's primary group.
pub(super) async fn authorize_user(user_id: Uid, known_users: &watch::Sender<KnownUsers>) -> anyhow::Result<()> {
    if user_id.is_root() || user_id == Uid::effective() {
        return Ok(());
    }
    let group_id = Gid::effective();
    let mut lookup = pin!(look_up_membership(user_id, group_id, known_users.clone()));
    let is_member = match timeout(KNOWN_MEMBER_TIMEOUT, &mut lookup).await {
        Ok(result) => result?,
        Err(_) if known_users.borrow().user_ids.contains(&user_id.as_raw()) => true,
        Err(_) => lookup.await?,
    };
    ensure!(is_member, "user {user_id} is not in the agent's primary group {group_id}");
    Ok(())
}

/// A lookup that has begun updates `known_users` even if the call is cancelled.
async fn look_up_membership(
    user_id: Uid,
    group_id: Gid,
    known_users: watch::Sender<KnownUsers>,
) -> anyhow::Result<bool> {
    let permit = USER_DATABASE_PERMIT.acquire().await?;
    let lookup = tokio::task::spawn_blocking(move || {
        let (_permit, is_member) = (permit, is_group_member(user_id, group_id)?);
        known_users.send_if_modified(|KnownUsers { user_ids, .. }| {
            if is_member { user_ids.insert(user_id.as_raw()) } else { user_ids.remove(&user_id.as_raw()) }
        });
        Ok(is_member)
    });
    lookup.await?
}

fn is_group_member(user_id: Uid, group_id: Gid) -> anyhow::Result<bool> {
    let Some(user) = User::from_uid(user_id)? else { return Ok(false) };
    Ok(getgrouplist(&CString::new(user.name)?, user.gid)?.contains(&group_id))
}

/// Returns the user of the socket at `client` that is connected to `server`, or `None` if it is closed.
fn find_socket_owner(client: SocketAddr, server: SocketAddr) -> anyhow::Result<Option<Uid>> {
    let socket_id = SocketId {
        source_address: client.ip().to_canonical(),
        source_port: client.port(),
        destination_address: server.ip().to_canonical(),
        destination_port: server.port(),
        interface_id: LOOPBACK_INTERFACE_INDEX,
        cookie: ANY_COOKIE,
    };
    let mut request = NetlinkMessage::from(SockDiagMessage::InetRequest(InetRequest {
        family: if socket_id.source_address.is_ipv4() { AF_INET } else { AF_INET6 },
        protocol: IPPROTO_TCP,
        extensions: ExtensionFlags::empty(),
        states: StateFlags::all(),
        socket_id,
    }));
    request.header.flags = NLM_F_REQUEST;
    request.finalize();
    let mut request_bytes = vec![0; request.buffer_len()];
    request.serialize(&mut request_bytes);

    // After an error the socket may still hold a response, so it is not reused.
    thread_local!(static SOCKET: Cell<Option<netlink_sys::Socket>> = const { Cell::new(None) });
    let socket = SOCKET.take().map_or_else(|| netlink_sys::Socket::new(NETLINK_SOCK_DIAG), Ok)?;
    socket.send(&request_bytes, 0)?;
    let (response_bytes, _) = socket.recv_from_full()?;
    SOCKET.set(Some(socket));
    match NetlinkMessage::deserialize(&response_bytes)?.payload {
        // The kernel reports a closed socket as root's with inode 0, and a listener on the port if the socket is gone.
        NetlinkPayload::InnerMessage(SockDiagMessage::InetResponse(response))
            if response.header.inode != 0 && response.header.socket_id.destination_port == server.port() =>
        {
            Ok(Some(Uid::from_raw(response.header.uid)))
        }
        NetlinkPayload::Error(error) if error.to_io().kind() != ErrorKind::NotFound => {
            Err(error.to_io()).context("sock_diag failed")
        }
        _ => Ok(None),
    }
}

#[cfg(test)]
mod tests {
    use std::net::{Shutdown, TcpListener, TcpStream};

    use super::*;

    #[test]
    fn open_or_half_closed_socket_has_an_owner_and_a_closed_one_has_none() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let server = listener.local_addr().unwrap();
        let stream = TcpStream::connect(server).unwrap();
        let (_accepted_stream, client) = listener.accept().unwrap();
        assert_eq!(find_socket_owner(client, server).unwrap(), Some(Uid::effective()));
        stream.shutdown(Shutdown::Write).unwrap();
        assert_eq!(find_socket_owner(client, server).unwrap(), Some(Uid::effective()));
        drop(stream);
        assert!(find_socket_owner(client, server).unwrap().is_none());
    }

    #[test]
    fn listener_on_the_client_port_is_not_the_client() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        assert!(find_socket_owner(listener.local_addr().unwrap(), ([127, 0, 0, 1], 1).into()).unwrap().is_none());
    }
}
