//! The users whose last completed lookup has found them in the agent's group.
//!
//! They are saved, so that their renewals need no user database after a restart either.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::data_directory::{DataDirectory, USERS_FILE};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct KnownUsers {
    /// The ids have a meaning only on this host. After a reboot no lease is running, so none needs them.
    boot_id: u64,
    group_id: u32,
    pub(crate) user_ids: BTreeSet<u32>,
}

impl KnownUsers {
    /// Ignores a file of another boot or group.
    pub(super) fn load(directory: &DataDirectory, boot_id: u64) -> Self {
        let group_id = rustix::process::getegid().as_raw();
        (directory.load_replaceable_state::<Self>(USERS_FILE))
            .filter(|users| (users.boot_id, users.group_id) == (boot_id, group_id))
            .unwrap_or(Self { boot_id, group_id, user_ids: BTreeSet::new() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn saved_users_apply_only_to_their_boot_and_group() {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path(), "node", "cluster").unwrap();
        let users = KnownUsers { user_ids: [1000].into(), ..KnownUsers::load(&directory, 1) };
        directory.save_state(USERS_FILE, &users).unwrap();
        assert_eq!(KnownUsers::load(&directory, 1).user_ids, users.user_ids);
        assert!(KnownUsers::load(&directory, 2).user_ids.is_empty());
        directory.save_state(USERS_FILE, &KnownUsers { group_id: users.group_id + 1, ..users }).unwrap();
        assert!(KnownUsers::load(&directory, 1).user_ids.is_empty());
    }
}
