//! The time at which an oversized table moves to a shorter file.

use std::ops::Range;
use std::time::Duration;

use zroute_proto::Time;
use zroute_table::Writer;

/// A table shrinks once it has been oversized for a random time in this range. New rows may soon need the space, and
/// agents that share a host should not all copy their tables at once.
const DELAY_RANGE: Range<Duration> = Duration::from_secs(5)..Duration::from_secs(20);
/// The time from the end of an attempt to the next one, if the table is still oversized.
const RETRY_INTERVAL: Duration = Duration::from_secs(300);
/// The pause after each step, in which the protocol has the thread.
const STEP_INTERVAL: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Default)]
pub(crate) enum TableShrinking {
    #[default]
    Idle,
    Waiting(Time),
    Running(Time),
}

impl TableShrinking {
    /// Runs a step if one is due, and returns the time of the next.
    pub(crate) fn advance(&mut self, now: Time, table: &mut Writer) -> Time {
        *self = match *self {
            Self::Idle | Self::Waiting(_) if !table.is_oversized() => Self::Idle,
            Self::Idle => Self::Waiting(now + rand::random_range(DELAY_RANGE)),
            Self::Waiting(time) | Self::Running(time) if now < time => *self,
            Self::Waiting(_) | Self::Running(_) => match table.shrink_file() {
                Ok(Some(delay)) => Self::Running(now + delay.max(STEP_INTERVAL)),
                Ok(None) => Self::Waiting(now + RETRY_INTERVAL),
                Err(error) => {
                    tracing::warn!(%error, "cannot move the route table to a shorter file");
                    Self::Waiting(now + RETRY_INTERVAL)
                }
            },
        };
        match *self {
            Self::Idle => Time::MAX,
            Self::Waiting(time) | Self::Running(time) => time,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oversized_table_shrinks_after_the_delay() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("table");
        let mut table = Writer::create_with_capacity(&path, 40 << 20).unwrap();
        let mut shrinking = TableShrinking::default();
        assert_eq!(shrinking.advance(Time::ZERO, &mut table), Time::MAX);
        table.publish().unwrap();
        let start_time = shrinking.advance(Time::ZERO, &mut table);
        assert!(DELAY_RANGE.contains(&start_time));
        assert_eq!(shrinking.advance(start_time / 2, &mut table), start_time);
        let mut time = start_time;
        while time < DELAY_RANGE.end + Duration::from_secs(1) {
            time = shrinking.advance(time, &mut table);
        }
        assert_eq!(path.metadata().unwrap().len(), 2 << 20);
        assert_eq!(shrinking.advance(time, &mut table), Time::MAX);
    }
}
