//! Counts closed connections, and reports those that indicate a misconfigured peer.

use std::net::SocketAddr;
use std::time::Duration;

use zroute_proto::Time;
use zroute_transport::CloseReason;

use super::Sample;

/// Anyone who can reach the gossip port can cause an error, so each reason is logged at most this often.
const LOG_INTERVAL: Duration = Duration::from_secs(60);
/// How long after the last error the status shows a warning.
pub(super) const WARNING_DURATION: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Default)]
struct ReasonHistory {
    count: u64,
    latest: Option<(Time, SocketAddr)>,
    next_log_time: Time,
}

#[derive(Default)]
pub(super) struct PeerErrors([ReasonHistory; CloseReason::ALL.len()]);

impl PeerErrors {
    pub(super) fn record_close(&mut self, now: Time, address: SocketAddr, reason: CloseReason) {
        let history = &mut self.0[reason as usize];
        history.count += 1;
        history.latest = Some((now, address));
        if !matches!(reason, CloseReason::PeerClosed | CloseReason::SelfConnection) && now >= history.next_log_time {
            history.next_log_time = now + LOG_INTERVAL;
            tracing::warn!(total_count = history.count, "{}", describe_error(address, reason));
        }
    }

    /// Before the agent is ready, an unreachable peer may be the cause, so timeouts are included.
    pub(super) fn list_warnings(&self, now: Time, is_ready: bool) -> impl Iterator<Item = String> {
        let reasons = [
            CloseReason::WrongKey,
            CloseReason::WrongCluster,
            CloseReason::VersionMismatch,
            CloseReason::InvalidAddress,
        ];
        reasons.into_iter().chain((!is_ready).then_some(CloseReason::Timeout)).filter_map(move |reason| {
            let (time, address) = self.0[reason as usize].latest?;
            (now < time + WARNING_DURATION).then(|| describe_error(address, reason))
        })
    }

    pub(super) fn collect_samples(&self) -> [Sample; CloseReason::ALL.len()] {
        CloseReason::ALL.map(|reason| {
            let help = "Connections and attempts that a peer or an error ended.";
            Sample::new("connections_closed_total", help, self.0[reason as usize].count)
                .with_label("reason", reason.as_str())
        })
    }
}

fn describe_error(address: SocketAddr, reason: CloseReason) -> String {
    format!("the connection with {address} failed: {reason}")
}
