//! Consecutive changes to one app, whose name is then hashed once and not compared again by the commit.

use arrayvec::ArrayVec;

use crate::{
    label::{MAX_LABEL_BYTES, are_labels_equal},
    layout::hash_label,
};

/// Toggles of one commit with equal numbers have the same app. Zero says nothing about the app.
#[derive(Clone, Copy, Default)]
pub(in crate::writer) struct AppRun(u16);

impl AppRun {
    /// For all toggles with one hash, once their apps have been compared.
    pub(in crate::writer) const COMPARED: Self = Self(1);

    #[inline]
    pub(in crate::writer) fn proves_same_app(self, other: Self) -> bool {
        self.0 == other.0 && self.0 != 0
    }
}

/// The latest run since the last commit.
#[derive(Default)]
pub(in crate::writer) struct AppRuns {
    app: ArrayVec<u8, MAX_LABEL_BYTES>,
    app_hash: u32,
    run_count: usize,
}

impl AppRuns {
    /// Returns the hash and the run of a change to `app`.
    #[inline]
    pub(super) fn record_change(&mut self, app: &[u8], seed: u64) -> (u32, AppRun) {
        if self.run_count == 0 || !are_labels_equal(&self.app, app) {
            self.app.clear();
            self.app.try_extend_from_slice(app).expect("the app was validated");
            (self.app_hash, self.run_count) = (hash_label(app, seed), self.run_count + 1);
        }
        (self.app_hash, AppRun(self.run_count.try_into().unwrap_or(0)))
    }

    pub(in crate::writer) fn finish_commit(&mut self) {
        self.run_count = 0;
    }
}
