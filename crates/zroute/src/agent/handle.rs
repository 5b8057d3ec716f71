//! How other threads reach the protocol thread.

use tokio::sync::{mpsc, oneshot};
use zroute_transport::Waker;

use super::driver::Driver;

/// Senders wait while a queue is full.
pub(super) const MAX_QUEUED_COMMANDS: usize = 1024;

pub(super) type Command = Box<dyn FnOnce(&mut Driver) + Send>;

/// The protocol thread has ended, so the agent is about to exit.
#[derive(Debug)]
pub(crate) struct ProtocolStopped;

pub(super) struct CommandQueues {
    /// Constant-time commands, such as writes and log results. All of them run in each iteration.
    pub(super) commands: mpsc::Receiver<Command>,
    /// Commands that copy members or rows. They get a bounded share of each iteration.
    pub(super) queries: mpsc::Receiver<Command>,
}

#[derive(Clone)]
pub(crate) struct ProtocolHandle {
    commands: mpsc::Sender<Command>,
    queries: mpsc::Sender<Command>,
    waker: Waker,
}

impl ProtocolHandle {
    pub(super) fn new(waker: Waker) -> (Self, CommandQueues) {
        let (command_sender, commands) = mpsc::channel(MAX_QUEUED_COMMANDS);
        let (query_sender, queries) = mpsc::channel(MAX_QUEUED_COMMANDS);
        (Self { commands: command_sender, queries: query_sender, waker }, CommandQueues { commands, queries })
    }

    /// Queues `command` ahead of all queries, and does not wait for it to run.
    pub(crate) async fn send_command(
        &self,
        command: impl FnOnce(&mut Driver) + Send + 'static,
    ) -> Result<(), ProtocolStopped> {
        self.queue_command(command).await.map(|()| self.wake_thread())
    }

    /// Like [`Self::send_command`], but `command` may wait until [`Self::wake_thread`] or the next timer.
    pub(crate) async fn queue_command(
        &self,
        command: impl FnOnce(&mut Driver) + Send + 'static,
    ) -> Result<(), ProtocolStopped> {
        if self.commands.capacity() == 0 {
            self.wake_thread();
        }
        self.commands.send(Box::new(command)).await.map_err(|_| ProtocolStopped)
    }

    pub(crate) fn wake_thread(&self) {
        self.waker.wake();
    }

    /// Like [`Self::send_command`], for a thread without a runtime.
    pub(super) fn send_command_blocking(
        &self,
        command: impl FnOnce(&mut Driver) + Send + 'static,
    ) -> Result<(), ProtocolStopped> {
        self.commands.blocking_send(Box::new(command)).map_err(|_| ProtocolStopped)?;
        self.waker.wake();
        Ok(())
    }

    pub(super) async fn wait_until_stopped(&self) {
        self.commands.closed().await;
    }

    /// Runs `query` on the protocol thread and returns its result.
    pub(crate) async fn run_query<T: Send + 'static>(
        &self,
        query: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, ProtocolStopped> {
        let (sender, receiver) = oneshot::channel();
        let command = Box::new(move |driver: &mut Driver| drop(sender.send(query(driver))));
        self.queries.send(command).await.map_err(|_| ProtocolStopped)?;
        self.waker.wake();
        receiver.await.map_err(|_| ProtocolStopped)
    }
}
