//! An owner's drain and mutes. A write of one supersedes those before it, and of concurrent ones, enabling wins.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::dots::Dot;
use super::lineage::Lineage;

/// A switch of one server.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SettingKey {
    /// No node routes to the server's instances.
    Drain,
    /// The server neither routes nor lists the rows of the owner with this name.
    Mute(Box<str>),
    /// A backup of an earlier release has that mute. It counts until that name or the server's own has a [`Self::Mute`].
    BackupMute(Box<str>),
}

impl SettingKey {
    /// Returns the muted name.
    pub(crate) fn get_node(&self) -> Option<&str> {
        match self {
            Self::Drain => None,
            Self::Mute(node) | Self::BackupMute(node) => Some(node),
        }
    }
}

/// One write of a setting.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingEntry {
    /// The setting.
    pub key: SettingKey,
    /// The write.
    pub dot: Dot,
    /// Its value.
    pub is_enabled: bool,
}

/// The concurrent writes of each setting, in ascending order.
#[derive(Clone, Debug, Default)]
pub(crate) struct Settings(BTreeMap<SettingKey, SmallVec<[(Dot, bool); 1]>>);

impl Settings {
    pub(crate) fn count_keys(&self) -> usize {
        self.0.len()
    }

    /// Returns the dot and the value of each write of `key` that no other has superseded.
    pub(crate) fn get_writes(&self, key: &SettingKey) -> &[(Dot, bool)] {
        self.0.get(key).map_or(&[], |writes| writes)
    }

    pub(crate) fn iter_entries(&self) -> impl Iterator<Item = SettingEntry> {
        self.0.iter().flat_map(|(key, writes)| {
            writes.iter().map(|&(dot, is_enabled)| SettingEntry { key: key.clone(), dot, is_enabled })
        })
    }

    /// Returns whether the entry was new, and no other is after it.
    pub(crate) fn insert(&mut self, lineage: &Lineage, SettingEntry { key, dot, is_enabled }: SettingEntry) -> bool {
        let writes = self.0.entry(key).or_default();
        if writes.contains(&(dot, is_enabled)) || writes.iter().any(|(other, _)| lineage.is_before(dot, *other)) {
            return false;
        }
        writes.retain(|(other, _)| !lineage.is_before(*other, dot));
        writes.push((dot, is_enabled));
        writes.sort_unstable();
        true
    }
}
