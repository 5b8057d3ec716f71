//! The part of systemd that keeps a service's sockets: the file descriptor store of sd_notify(3) and sd_listen_fds(3).

use std::fs::File;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;

use anyhow::Result;
use command_fds::{CommandFdExt, FdMapping};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

use crate::process::{Process, find_sibling_program};

const FIRST_DESCRIPTOR: i32 = 3;

/// The descriptors with their `FDNAME`.
type Store = Mutex<Vec<(String, OwnedFd)>>;

pub(crate) struct ServiceManager {
    socket_path: PathBuf,
    store: Arc<Store>,
}

impl ServiceManager {
    pub(crate) fn start(directory: &Path) -> Result<Self> {
        let (socket_path, store) = (directory.join("notify"), Arc::<Store>::default());
        let (socket, weak_store) = (UnixDatagram::bind(&socket_path)?, Arc::downgrade(&store));
        thread::spawn(move || {
            while let Ok((message, descriptors)) = receive_message(&socket)
                && let Some(store) = weak_store.upgrade()
            {
                let name = message.lines().find_map(|line| line.strip_prefix("FDNAME=")).unwrap_or_default();
                if message.lines().any(|line| line == "FDSTORE=1") {
                    lock_store(&store).extend(descriptors.into_iter().map(|descriptor| (name.to_owned(), descriptor)));
                } else if message.lines().any(|line| line == "FDSTOREREMOVE=1") {
                    lock_store(&store).retain(|(stored_name, _)| stored_name != name);
                }
            }
        });
        Ok(Self { socket_path, store })
    }

    pub(crate) fn count_descriptors(&self) -> usize {
        lock_store(&self.store).len()
    }

    /// Starts `zroute agent` with `arguments` and the stored descriptors.
    pub(crate) fn spawn_agent(&self, arguments: &[String]) -> Result<Process> {
        let mut mappings = Vec::new();
        for ((_, descriptor), child_fd) in lock_store(&self.store).iter().zip(FIRST_DESCRIPTOR..) {
            mappings.push(FdMapping { parent_fd: descriptor.try_clone()?, child_fd });
        }
        let mut command = Command::new("sh");
        command
            .args(["-c", r#"LISTEN_PID=$$ exec "$0" agent "$@""#])
            .arg(find_sibling_program("zroute")?)
            .args(arguments);
        command.env("LISTEN_FDS", mappings.len().to_string()).env("NOTIFY_SOCKET", &self.socket_path);
        command.stderr(File::options().create(true).append(true).open(self.socket_path.with_extension("log"))?);
        Process::spawn(command.fd_mappings(mappings)?)
    }
}

fn lock_store(store: &Store) -> MutexGuard<'_, Vec<(String, OwnedFd)>> {
    store.lock().unwrap_or_else(PoisonError::into_inner)
}

fn receive_message(socket: &UnixDatagram) -> Result<(String, Vec<OwnedFd>)> {
    let (mut bytes, mut space) = ([0; 1024], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = RecvAncillaryBuffer::new(&mut space);
    let length = recvmsg(socket, &mut [IoSliceMut::new(&mut bytes)], &mut control, RecvFlags::CMSG_CLOEXEC)?.bytes;
    let mut descriptors = Vec::new();
    for message in control.drain() {
        if let RecvAncillaryMessage::ScmRights(received) = message {
            descriptors.extend(received);
        }
    }
    Ok((String::from_utf8_lossy(&bytes[..length]).into_owned(), descriptors))
}
