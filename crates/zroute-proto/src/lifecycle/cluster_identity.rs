//! The identity of a cluster, which is the fingerprints of all keys that it has had.
//!
//! A data directory that has none of the loaded keys is of another cluster, or its server has missed a rotation. Only a
//! peer that knows one of the directory's keys tells which.

use crate::wire::KeyHistory;

const MAX_FINGERPRINT_COUNT: usize = 256;

#[derive(Debug, Default)]
pub(crate) struct ClusterIdentity {
    /// Latest first. While it is unconfirmed, it has only the fingerprints of the data directory.
    history: KeyHistory,
    loaded_fingerprints: Vec<u32>,
}

impl ClusterIdentity {
    pub(crate) fn new(mut stored_fingerprints: Vec<u32>) -> Self {
        stored_fingerprints.truncate(MAX_FINGERPRINT_COUNT);
        let history = KeyHistory { is_unconfirmed: !stored_fingerprints.is_empty(), fingerprints: stored_fingerprints };
        Self { history, loaded_fingerprints: Vec::new() }
    }

    pub(crate) fn get_history(&self) -> &KeyHistory {
        &self.history
    }

    /// Returns whether the data directory may be of another cluster.
    pub(crate) fn is_unconfirmed(&self) -> bool {
        self.history.is_unconfirmed
    }

    pub(crate) fn set_loaded_keys(&mut self, fingerprints: Vec<u32>) {
        self.loaded_fingerprints = fingerprints;
        if !self.is_unconfirmed() || self.has_any_key(&self.loaded_fingerprints) {
            self.confirm_directory();
        }
    }

    /// Records the `history` of a peer, which has proved a loaded key.
    pub(crate) fn observe_peer_history(&mut self, history: &KeyHistory) {
        let fingerprints = &history.fingerprints[..history.fingerprints.len().min(MAX_FINGERPRINT_COUNT)];
        // The peer may be unconfirmed too, as after a change of the key while all agents were stopped.
        if self.has_any_key(fingerprints) {
            self.confirm_directory();
        }
        if !self.is_unconfirmed() && !history.is_unconfirmed {
            self.append_fingerprints(fingerprints);
        }
    }

    /// Records that the data directory is of the cluster that has the loaded keys.
    pub(super) fn confirm_directory(&mut self) {
        let latest = KeyHistory { fingerprints: self.loaded_fingerprints.clone(), is_unconfirmed: false };
        let earlier = std::mem::replace(&mut self.history, latest);
        self.append_fingerprints(&earlier.fingerprints);
    }

    fn has_any_key(&self, fingerprints: &[u32]) -> bool {
        fingerprints.iter().any(|fingerprint| self.history.fingerprints.contains(fingerprint))
    }

    fn append_fingerprints(&mut self, fingerprints: &[u32]) {
        let known = &mut self.history.fingerprints;
        for fingerprint in fingerprints {
            if known.len() < MAX_FINGERPRINT_COUNT && !known.contains(fingerprint) {
                known.push(*fingerprint);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_identity(stored: &[u32], loaded: &[u32]) -> ClusterIdentity {
        let mut identity = ClusterIdentity::new(stored.to_vec());
        identity.set_loaded_keys(loaded.to_vec());
        identity
    }

    #[test]
    fn directory_with_a_loaded_key_or_without_a_history_needs_no_peer() {
        assert_eq!(
            create_identity(&[1], &[2, 1]).history,
            KeyHistory { fingerprints: vec![2, 1], is_unconfirmed: false }
        );
        assert_eq!(create_identity(&[], &[2]).history, KeyHistory { fingerprints: vec![2], is_unconfirmed: false });
    }

    #[test]
    fn server_that_joined_after_a_rotation_confirms_a_directory_that_missed_it() {
        let (mut rotated, mut added) = (create_identity(&[], &[1]), create_identity(&[], &[2]));
        rotated.set_loaded_keys(vec![2]);
        let mut returning = create_identity(&[1], &[2]);
        returning.observe_peer_history(added.get_history());
        assert!(returning.is_unconfirmed());
        added.observe_peer_history(rotated.get_history());
        returning.observe_peer_history(added.get_history());
        assert_eq!(returning.history, KeyHistory { fingerprints: vec![2, 1], is_unconfirmed: false });
    }

    #[test]
    fn directory_of_another_cluster_cannot_confirm_itself_through_a_peer() {
        let (mut member, mut foreign) = (create_identity(&[1], &[1]), create_identity(&[9], &[1]));
        for _ in 0..2 {
            member.observe_peer_history(foreign.get_history());
            foreign.observe_peer_history(member.get_history());
        }
        assert_eq!(foreign.history, KeyHistory { fingerprints: vec![9], is_unconfirmed: true });
    }

    #[test]
    fn directories_with_a_common_key_confirm_each_other() {
        let mut identity = create_identity(&[1], &[2]);
        identity.observe_peer_history(create_identity(&[1], &[2]).get_history());
        assert!(!identity.is_unconfirmed());
    }

    #[test]
    fn history_keeps_the_latest_keys() {
        let mut identity = ClusterIdentity::default();
        (0..1000).for_each(|fingerprint| identity.set_loaded_keys(vec![fingerprint]));
        assert!(identity.history.fingerprints.into_iter().eq((0..1000).rev().take(MAX_FINGERPRINT_COUNT)));
    }
}
