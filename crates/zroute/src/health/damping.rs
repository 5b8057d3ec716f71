//! Decides which results of a check change the row's verdict.

use zroute_proto::CheckFailure;

/// Consecutive passes that end a failure. Each further failure of an unstable instance doubles them, up to the maximum.
const MIN_RECOVERY_PASSES: u32 = 2;
const MAX_RECOVERY_PASSES: u32 = 8;
/// Consecutive passes after which an instance is stable again.
const STABLE_PASSES: u32 = 4 * MAX_RECOVERY_PASSES;

pub(super) struct Damper {
    failure: Option<CheckFailure>,
    consecutive_passes: u32,
    /// The passes that end the current failure, or that ended the last one.
    recovery_passes: u32,
}

impl Damper {
    pub(super) fn new(failure: Option<CheckFailure>) -> Self {
        let has_failed = failure.is_some_and(|failure| failure != CheckFailure::Pending);
        Self { failure, consecutive_passes: 0, recovery_passes: if has_failed { MIN_RECOVERY_PASSES } else { 1 } }
    }

    pub(super) fn is_passing(&self) -> bool {
        self.failure.is_none()
    }

    /// Returns whether `result` becomes the verdict. A failing row keeps its first cause.
    pub(super) fn record_result(&mut self, result: Result<(), CheckFailure>) -> bool {
        let passes = self.consecutive_passes;
        self.consecutive_passes = if result.is_ok() { passes.saturating_add(1) } else { 0 };
        let is_change = match (self.failure, result) {
            (None, Err(_)) => {
                let doubled = (2 * self.recovery_passes).min(MAX_RECOVERY_PASSES);
                self.recovery_passes = if passes >= STABLE_PASSES { MIN_RECOVERY_PASSES } else { doubled };
                true
            }
            (Some(failure), Err(_)) => failure == CheckFailure::Pending,
            (Some(_), Ok(())) => self.consecutive_passes >= self.recovery_passes,
            (None, Ok(())) => false,
        };
        if is_change {
            self.failure = result.err();
        }
        is_change
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds `+` for a pass and `-` for a failure. Returns the same text with `.` where the verdict stays.
    fn list_changes(initial_failure: Option<CheckFailure>, results: &str) -> String {
        let mut damper = Damper::new(initial_failure);
        let to_result = |symbol| if symbol == '+' { Ok(()) } else { Err(CheckFailure::Refused) };
        results.chars().map(|symbol| if damper.record_result(to_result(symbol)) { symbol } else { '.' }).collect()
    }

    #[test]
    fn instance_that_has_never_passed_needs_one_pass() {
        assert_eq!(list_changes(Some(CheckFailure::Pending), "++"), "+.");
        assert_eq!(list_changes(Some(CheckFailure::Pending), "---++"), "-..+.");
    }

    #[test]
    fn alternating_results_change_the_verdict_once() {
        assert_eq!(list_changes(None, "+-+-+-+-++"), ".-.......+");
        assert_eq!(list_changes(Some(CheckFailure::TimedOut), "-+-++"), "....+");
    }

    #[test]
    fn each_failure_doubles_the_passes_until_the_instance_is_stable() {
        let results = format!("-++-++++-++++++++-{}-++", "+".repeat(32));
        let expected = format!("-.+-...+-.......+-.......+{}-.+", ".".repeat(24));
        assert_eq!(list_changes(None, &results), expected);
    }
}
