//! Adds the owner's check results to a large write in its own buffer, so that the plan can share that buffer.

use super::change::{Change, ChangeIter, Content};
use super::change_set::ChangeSet;
use super::health::{CheckFailure, Health};
use super::order::locate_changes;

/// Replaces `output` with the first change of `encoded`, whose check has `failure`.
fn encode_with_failure(encoded: &[u8], failure: CheckFailure, output: &mut Vec<u8>) {
    output.clear();
    if let Some(Change { id, content: Some(content), .. }) = ChangeIter(encoded).next() {
        let health = &Health { failure: Some(failure), ..Health::decode(content.health) }.encode();
        Change::new(id, Some(Content { health, ..content })).encode(output);
    }
}

impl ChangeSet {
    /// Stores the result of `find_failure` in each upsert with health bytes and no failure. It is `None` without a check.
    pub(crate) fn insert_check_failures(&mut self, find_failure: impl Fn(&str, &Content<'_>) -> Option<CheckFailure>) {
        let (mut patches, mut patched, mut shift) = (Vec::new(), Vec::new(), 0);
        for (change, range) in locate_changes(&self.encoded) {
            if let Some(content) = change.content.filter(|content| !content.health.is_empty())
                && Health::decode(content.health).failure.is_none()
                && let Some(failure) = find_failure(change.id, &content)
            {
                encode_with_failure(&self.encoded[range.clone()], failure, &mut patched);
                shift += patched.len() - range.len();
                patches.push((range, failure));
            }
        }
        if patches.is_empty() {
            return;
        }
        // Each change grows, so moving the last one first overwrites none that has yet to move.
        let encoded = self.get_encoding_mut();
        let mut unmoved_end = encoded.len();
        encoded.resize(unmoved_end + shift, 0);
        for (range, failure) in patches.into_iter().rev() {
            encode_with_failure(&encoded[range.clone()], failure, &mut patched);
            encoded.copy_within(range.end..unmoved_end, range.end + shift);
            shift -= patched.len() - range.len();
            encoded[range.start + shift..][..patched.len()].copy_from_slice(&patched);
            unmoved_end = range.start;
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::data::health::Check;

    const FAILURES: [Option<CheckFailure>; 3] = [None, Some(CheckFailure::Pending), Some(CheckFailure::Status(503))];

    /// Each weight selects a failure, or a delete if there is none with that index.
    fn create_changes(weights: &[u16], has_failures: bool) -> ChangeSet {
        let (mut changes, address) = (ChangeSet::default(), ([127, 0, 0, 1], 80).into());
        for (index, &weight) in weights.iter().enumerate() {
            let failure = FAILURES.get(usize::from(weight)).copied();
            let check = Some(Check { http_path: Some("/"), interval_seconds: 1 });
            let health =
                &Health { check, failure: failure.flatten().filter(|_| has_failures), ..Health::default() }.encode();
            let content = failure.map(|_| Content { app: "web", address, state: 1, weight, metadata: &[], health });
            changes.push(&Change::new(&index.to_string(), content));
        }
        changes
    }

    proptest! {
        #[test]
        fn patched_changes_equal_those_encoded_with_their_failures(weights in prop::collection::vec(0..4u16, 0..200)) {
            let mut changes = create_changes(&weights, false);
            changes.insert_check_failures(|_, content| FAILURES[usize::from(content.weight)]);
            prop_assert_eq!(changes, create_changes(&weights, true));
        }
    }
}
