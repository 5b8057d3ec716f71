//! The answers to followers' pings. A pong is dated back so that it does not outlast the deadline of a missing stop.

use std::collections::HashMap;
use std::time::Duration;

use tokio::sync::OwnedSemaphorePermit;
use zroute_proto::Time;
use zroute_table::STALE_TIMEOUT;

use super::FollowerId;

/// A pong that is valid for less than this could expire before the next one, so it is repeated when the deadline moves.
const MIN_VALIDITY: Duration = Duration::from_secs(2);

pub(super) struct Pong {
    pub(super) follower: FollowerId,
    /// On the follower's clock.
    pub(super) time: Duration,
    /// A repeated pong has none.
    pub(super) permit: Option<OwnedSemaphorePermit>,
}

#[derive(Default)]
pub(super) struct Pings {
    /// Those that wait for the next step of the state machine, at most one for each follower.
    unanswered: Vec<Pong>,
    /// The time of each follower's last ping and that of its first answer, if the pong may need a repetition.
    shortened: HashMap<FollowerId, (Duration, Time)>,
    /// The argument of the last [`Self::take_pongs`].
    table_expiry: Time,
}

impl Pings {
    pub(super) fn add_ping(&mut self, follower: FollowerId, time: Duration, permit: OwnedSemaphorePermit) {
        self.unanswered.push(Pong { follower, time, permit: Some(permit) });
    }

    /// Returns the pongs that are due after a step of the state machine at `now`.
    pub(super) fn take_pongs(&mut self, now: Time, table_expiry: Time) -> Vec<Pong> {
        let date_back = |time: Duration, answer_time: Time| {
            time.saturating_sub((answer_time + STALE_TIMEOUT).saturating_sub(table_expiry))
        };
        let mut pongs = Vec::new();
        if std::mem::replace(&mut self.table_expiry, table_expiry) < table_expiry {
            self.shortened.retain(|&follower, &mut (time, answer_time)| {
                pongs.push(Pong { follower, time: date_back(time, answer_time), permit: None });
                table_expiry < answer_time + MIN_VALIDITY
            });
        }
        for ping in self.unanswered.drain(..) {
            if table_expiry < now + MIN_VALIDITY {
                self.shortened.insert(ping.follower, (ping.time, now));
            } else {
                self.shortened.remove(&ping.follower);
            }
            pongs.push(Pong { time: date_back(ping.time, now), ..ping });
        }
        pongs
    }
}
