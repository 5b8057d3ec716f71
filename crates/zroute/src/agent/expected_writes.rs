//! Keeps leases from ending while a write that renews them, or may do so, waits in the agent.

use std::sync::{Arc, Weak};

use zroute_proto::{ChangeSet, PassedChecks};

use super::{Agent, ProtocolStopped};

/// While it exists, no lease ends that was running at its creation.
pub(crate) struct ExpectedWrite {
    _token: Arc<()>,
}

impl Agent {
    pub(crate) async fn expect_write(&self) -> Result<ExpectedWrite, ProtocolStopped> {
        let token = Arc::new(());
        let weak_token = Arc::downgrade(&token);
        self.protocol.send_command(|driver| driver.node.expect_write(driver.get_time(), weak_token)).await?;
        Ok(ExpectedWrite { _token: token })
    }

    /// Renews the leases in `changes` until the returned token is dropped. That replaces `expected_write`.
    ///
    /// No lease ends before the protocol thread has read this. The caller wakes it, so that a write costs one wake-up.
    pub(crate) async fn renew_leases(
        &self,
        changes: ChangeSet,
        expected_write: Option<ExpectedWrite>,
    ) -> Result<Arc<()>, ProtocolStopped> {
        let token = Arc::new(());
        let weak_token = Arc::downgrade(&token);
        let command = self.protocol.queue_command(|driver| {
            driver.node.renew_leases(driver.get_time(), changes, weak_token);
            drop(expected_write);
        });
        command.await.map(|()| token)
    }

    /// See [`zroute_proto::Node::add_passed_checks`].
    pub(crate) async fn add_passed_checks(&self, checks: Weak<PassedChecks>) -> Result<(), ProtocolStopped> {
        self.protocol.queue_command(|driver| driver.node.add_passed_checks(checks)).await
    }
}
