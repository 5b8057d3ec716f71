//! The order in which a commit publishes its apps, if rows move between them.
//!
//! A reader that found a row in its new app, and then in the previous one, would see its version go backward. Each app is
//! published with one store, so no order prevents that for all rows of a cycle.

use std::collections::{HashMap, HashSet};

use super::{Writer, trie::Toggle};

/// Returns the same value for the hashes of both tries of an app.
fn get_app_key(hash: u32) -> u32 {
    hash | 1
}

/// Returns the keys of the apps that lose a row, each before the apps that its rows enter: a reversed postorder.
fn sort_source_apps(moves: &[(u32, u32)]) -> Vec<u32> {
    let mut destinations = HashMap::<u32, Vec<u32>>::new();
    for &(source, destination) in moves {
        destinations.entry(get_app_key(source)).or_default().push(get_app_key(destination));
    }
    let (mut postorder, mut path) = (Vec::new(), Vec::new());
    for &(source, _) in moves {
        path.extend(destinations.remove_entry(&get_app_key(source)));
        while let Some((app, unvisited)) = path.last_mut() {
            match unvisited.pop() {
                Some(next) => path.extend(destinations.remove_entry(&next)),
                None => {
                    postorder.push(*app);
                    path.pop();
                }
            }
        }
    }
    postorder.reverse();
    postorder
}

impl Writer {
    /// Like [`Self::apply_toggles`], starting with the previous apps of `moves`. It may remove some of `toggles`.
    pub(super) fn apply_toggles_in_move_order(&mut self, toggles: &mut Vec<Toggle>, moves: &[(u32, u32)]) {
        if !moves.is_empty() {
            let sources = sort_source_apps(moves);
            let find_range = |&app: &u32| {
                let start = toggles.partition_point(|toggle| get_app_key(toggle.app_hash) < app);
                start..toggles.partition_point(|toggle| get_app_key(toggle.app_hash) <= app)
            };
            for range in Vec::from_iter(sources.iter().map(find_range)) {
                self.apply_toggles(&mut toggles[range]);
            }
            let sources = HashSet::<u32>::from_iter(sources);
            toggles.retain(|toggle| !sources.contains(&get_app_key(toggle.app_hash)));
        }
        self.apply_toggles(toggles);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{LookupError, OwnerVisibility, Row, Standing, State, writer::tests::STORE_HOOK};

    /// Moves a row along each pair of apps in one commit, and fails if any store leaves a row in two apps.
    fn check_moves(moves: &[[u8; 2]]) {
        let mut writer = Writer::create_anonymous().unwrap();
        let region = writer.add_region("nrt").unwrap();
        let owner = writer.add_owner("nrt-1", region).unwrap();
        writer.set_owner_visibility(owner, OwnerVisibility::Routable);
        let reader = writer.create_reader().unwrap();
        let apps = HashSet::<String>::from_iter(moves.as_flattened().iter().map(u8::to_string));
        STORE_HOOK.set(Some(Box::new(move || {
            let look_up = |app: &String| reader.lookup(app, usize::MAX).or_else(LookupError::into_last_known).unwrap();
            let mut ids = HashSet::new();
            assert!(apps.iter().flat_map(look_up).all(|row| ids.insert(row.id().to_owned())), "a row has two versions");
        })));
        for side in 0..2 {
            for (index, apps) in moves.iter().enumerate() {
                let row = Row {
                    id: &index.to_string(),
                    app: &apps[side].to_string(),
                    address: ([10, 0, 0, 1], 80).into(),
                    state: State::Running,
                    weight: 1,
                    metadata: &[],
                    health: &[],
                    version: (side * moves.len() + index + 1) as u64,
                    writer_id: 1,
                    standing: Standing::Current,
                    checksum: 0,
                };
                writer.upsert_row(owner, &row);
            }
            writer.commit();
        }
        STORE_HOOK.take();
    }

    /// K1026.
    #[test]
    fn moved_row_is_never_in_two_apps() {
        check_moves(&Vec::from_iter((0..20).flat_map(|app| [[app, app + 1], [app, app + 2]])));
    }

    /// K1270: a known issue.
    #[test]
    #[should_panic(expected = "a row has two versions")]
    fn swapped_row_is_never_in_two_apps() {
        check_moves(&[[0, 1], [1, 0]]);
    }

    #[test]
    fn each_app_precedes_those_that_its_rows_enter_also_behind_a_cycle() {
        assert_eq!(sort_source_apps(&[(5, 7), (1, 3), (2, 4)]), [1, 3, 5]);
        assert_eq!(sort_source_apps(&[(5, 7), (1, 3), (3, 1), (3, 5)]), [1, 3, 5]);
    }
}
