//! Announces writes that have reached the agent but not yet the protocol, since they may renew leases.

use std::sync::Arc;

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
}
