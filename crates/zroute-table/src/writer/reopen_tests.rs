//! Reopens a copy of the table after every single store of the writer, and copies with damaged words.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
};

use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{Writer, heap::Heap, tests::STORE_HOOK};
use crate::{
    HostMatch, LookupError, MetadataParts, OwnerIndex, OwnerVisibility, Row, Standing, State, Withdrawal,
    layout::{Span, header},
    shared_memory::MemoryWriter,
};

/// Every fact that must survive, by name.
type Facts = BTreeMap<String, String>;

const HOSTS: [&str; 7] =
    ["a.test", "b.test", "c.test", "d.test", "e.test", "f.test", "a-much-longer-name.example.test"];

fn create_heap(words: &[u64]) -> Heap {
    let mut memory = MemoryWriter::create_private();
    memory.grow(words.len()).unwrap();
    memory.store_all(0, words.iter().copied());
    Heap::new(memory)
}

fn reopen_words(words: &[u64]) -> std::io::Result<Writer> {
    Writer::adopt(create_heap(words))
}

fn list_facts(writer: &Writer) -> Facts {
    let mut facts = Facts::from([("state".to_owned(), format!("{:?}", writer.get_table_state()))]);
    facts.extend(writer.iter_regions().map(|(index, name)| (format!("region {name}"), format!("{index:?}"))));
    for owner in writer.iter_owners() {
        let (index, node) = (owner.index, owner.node);
        facts.insert(node.to_owned(), format!("{owner:?}"));
        facts.insert(format!("{node} state"), format!("{:?}", writer.get_owner_state(index)));
        facts.insert(format!("{node} words"), writer.get_owner_watermark(index).to_string());
        facts.insert(format!("{node} journal"), format!("{:?}", Vec::from_iter(writer.iter_owner_journal(index))));
        for Row { id, version, app, standing, .. } in writer.iter_rows(index) {
            facts.insert(format!("{node} row {id}"), format!("{version} {app}"));
            facts.insert(
                format!("{node} withdrawal {id}"),
                format!("{:?} {standing:?}", writer.get_withdrawal(index, id)),
            );
        }
    }
    facts
}

/// Checks that lookups return exactly the stored rows that should be routed. It makes all owners routable.
fn check_routes(writer: &mut Writer) {
    let (reader, mut expected) = (writer.create_reader().unwrap(), Vec::new());
    for owner in Vec::from_iter(writer.iter_owners().map(|owner| owner.index)) {
        writer.set_owner_visibility(owner, OwnerVisibility::Routable);
        let is_routed = |row: &Row<'_>| row.is_serving() && writer.get_withdrawal(owner, row.id).is_none();
        // A damaged name may have upper-case letters, which no lookup matches.
        let rows = writer.iter_rows(owner).filter(is_routed).filter(|row| row.app == row.app.to_ascii_lowercase());
        expected.extend(rows.map(|row| (row.app.to_owned(), row.id.to_owned(), row.version)));
    }
    let mut actual = Vec::new();
    for app in reader.list_apps().or_else(LookupError::into_last_known).unwrap() {
        let instances = reader.lookup(&app, usize::MAX).or_else(LookupError::into_last_known).unwrap();
        let instances = instances.iter().filter(|_| app == app.to_ascii_lowercase());
        actual.extend(instances.map(|instance| (app.clone(), instance.id().to_owned(), instance.version)));
    }
    expected.sort();
    actual.sort();
    assert_eq!(actual, expected);
    check_hosts(writer);
    let apps = Vec::from_iter(writer.iter_apps(None));
    assert!(apps.iter().all(|&(app, row_count)| writer.iter_app_rows(app, None).count() == row_count));
    assert_eq!(apps.iter().map(|app| app.1).sum::<usize>(), writer.get_total_row_count());
    let is_route = |owner, row: &Row<'_>| row.is_serving() && writer.get_withdrawal(owner, row.id).is_none();
    for owner in writer.iter_owners().map(|owner| owner.index) {
        assert_eq!(writer.get_route_count(owner), writer.iter_rows(owner).filter(|row| is_route(owner, row)).count());
    }
    let is_unserved = |app| !writer.iter_app_rows(app, None).any(|(_, owner, row)| is_route(owner, &row));
    assert_eq!(writer.count_unserved_apps(), apps.iter().filter(|app| is_unserved(app.0)).count());
}

/// Checks that each host resolves to the apps of the stored rows.
fn check_hosts(writer: &Writer) {
    let reader = writer.create_reader().unwrap();
    let rows = Vec::from_iter(writer.iter_owners().flat_map(|owner| writer.iter_rows(owner.index)));
    for host in HOSTS {
        let lists_host = |row: &&Row<'_>| MetadataParts::split(row.metadata).iter_hosts().any(|listed| listed == host);
        let rows = rows.iter().filter(lists_host).filter(|row| row.standing != Standing::Removed);
        let apps = Vec::from_iter(BTreeSet::from_iter(rows.map(|row| row.app)));
        match reader.resolve_host(host).or_else(LookupError::into_last_known).unwrap() {
            HostMatch::App(app) => assert_eq!(apps, [&*app], "{host}"),
            HostMatch::Unknown => assert!(apps.is_empty(), "{host} is unknown, expected {apps:?}"),
            HostMatch::Conflict => assert!(apps.len() > 1, "{host} is a conflict, expected {apps:?}"),
        }
    }
}

/// Makes one call that is chosen by `step`, unless it needs space that the table lacks.
fn apply_step(writer: &mut Writer, step: u64) {
    let [kind, owner, id, value, ..] = xxh3_64(&step.to_le_bytes()).to_le_bytes().map(usize::from);
    let owners = Vec::from_iter(writer.iter_owners().map(|owner| (owner.index, owner.region)));
    if owners.len() < 3 || kind < 6 {
        if let Ok(region) = writer.add_region(&format!("region-{}", value % 4)) {
            _ = writer.add_owner(&format!("{step:n>length$}", length = id % 64), region);
        }
        return;
    }
    let ((owner, region), id) = (owners[(owner % owners.len()).min(id % owners.len())], (id % 64).to_string());
    match kind {
        6..8 => writer.remove_owner(owners[owners.len() - 1].0),
        8..10 => (0..4).for_each(|index| _ = writer.remove_region(crate::RegionIndex(index.min(region.0)))),
        10..13 => writer.set_region_order(&[region]),
        13..17 => _ = writer.set_owner_state(owner, &vec![step as u8; value % 40]),
        17..19 => _ = writer.set_table_state(&vec![step as u8; value % 40]),
        19..22 => writer.set_owner_watermark(owner, step),
        22..24 if writer.reserve(1, 0).is_ok() => writer.set_row_standing(owner, &id, Standing::ALL[value % 4]),
        24..32 => {
            let visibilities = [OwnerVisibility::Hidden, OwnerVisibility::LastKnown, OwnerVisibility::Routable];
            writer.set_owner_visibility(owner, visibilities[value % 3]);
        }
        32..44 => writer.withdraw_row(owner, &id, Withdrawal::Failure),
        44..56 => writer.withdraw_row(owner, &id, Withdrawal::Stop),
        56..80 => writer.delete_row(owner, &id),
        80..120 => writer.commit(),
        120..132 => _ = writer.append_owner_journal(owner, &vec![step as u8; value * (value % 5)]),
        132..140 => _ = writer.replace_owner_journal(owner, &vec![step as u8; value % 40]),
        140 => writer.clear_owner_journal(owner),
        _ if writer.reserve(1, 64).is_ok() => {
            let (address, app) = (([127, 0, 0, 1], 80).into(), &(value % 64).saturating_sub(40).to_string());
            let state =
                [State::Stopped, State::Starting, State::Suspended].get(value / 16).copied().unwrap_or(State::Running);
            let mut metadata = vec![7; value % 16];
            let hosts = [HOSTS[value % HOSTS.len()], HOSTS[kind % HOSTS.len()]];
            MetadataParts::append_trailer(&mut metadata, hosts.into_iter().take((kind % 8).saturating_sub(5)), []);
            let metadata = &metadata;
            let row = Row {
                id: &id,
                app,
                address,
                state,
                weight: 1,
                metadata,
                health: &[],
                version: step,
                writer_id: 0,
                standing: Standing::ALL[usize::from(step.is_multiple_of(7))],
                checksum: 0,
            };
            writer.upsert_row(owner, &row);
        }
        _ => {}
    }
}

fn create_table(step_count: u64) -> Writer {
    let mut writer = Writer::create_anonymous().unwrap();
    (0..step_count).for_each(|step| apply_step(&mut writer, step));
    writer
}

fn is_transactional(name: &str) -> bool {
    [" row ", " words", " journal"].iter().any(|kind| name.contains(kind))
}

/// Returns what a kill must leave of `writer`: the rows, words and journals of its last commit, with the withdrawals of
/// those rows since then, and its other current facts. `previous` is the result before the last change.
fn predict_persisted_facts(writer: &Writer, previous: &Facts) -> Facts {
    let current = list_facts(writer);
    if !writer.has_uncommitted_changes() {
        return current;
    }
    let mut expected = current.clone();
    expected.retain(|name, _| !is_transactional(name) && !name.contains(" withdrawal "));
    for node in writer.iter_owners().map(|owner| owner.node) {
        expected.extend([(format!("{node} words"), "0".into()), (format!("{node} journal"), "[]".into())]);
    }
    for (name, value) in previous.iter().filter(|(name, _)| current.contains_key(name.split(' ').next().unwrap())) {
        let row_name = name.replace(" withdrawal ", " row ");
        if is_transactional(&row_name) {
            let is_unchanged = current.get(&row_name) == previous.get(&row_name);
            expected.insert(name.clone(), if is_unchanged { &current[name] } else { value }.clone());
        }
    }
    expected
}

/// Applies `step_count` steps to an empty table, and returns what a kill must leave of it.
fn apply_steps(writer: &mut Writer, step_count: u64) -> Facts {
    (0..step_count).fold(list_facts(writer), |persisted, step| {
        apply_step(writer, step);
        predict_persisted_facts(writer, &persisted)
    })
}

/// Like [`check_kills_from`], for a `writer` without uncommitted changes.
fn check_kills(writer: &mut Writer, change: impl FnOnce(&mut Writer)) -> usize {
    assert!(!writer.has_uncommitted_changes());
    check_kills_from(&mut list_facts(writer), writer, change)
}

/// Runs `change`, and checks that a kill after any of its stores leaves each fact at its previous or its next value,
/// and that rows, words and journals all have the same one of the two. It updates the `persisted` facts.
fn check_kills_from(persisted: &mut Facts, writer: &mut Writer, change: impl FnOnce(&mut Writer)) -> usize {
    let (memory, outcomes) = (writer.heap.current_memory.clone(), Rc::new(RefCell::new(Vec::new())));
    let (before, hook_outcomes) = (persisted.clone(), outcomes.clone());
    STORE_HOOK.set(Some(Box::new(move || {
        let mut reopened = reopen_words(&Vec::from_iter(memory.load().get_words().iter())).unwrap();
        hook_outcomes.borrow_mut().push(list_facts(&reopened));
        check_routes(&mut reopened);
    })));
    change(writer);
    STORE_HOOK.set(None);
    let (after, outcomes) = (predict_persisted_facts(writer, &before), outcomes.take());
    assert_eq!(list_facts(&reopen_words(&Vec::from_iter(writer.heap.memory.get_words().iter())).unwrap()), after);
    let select_transactional = |facts: &Facts| {
        // The removal of an owner has its own commit point.
        let is_kept =
            |name: &str| [&before, &after].iter().all(|facts| facts.contains_key(name.split(' ').next().unwrap()));
        Facts::from_iter(facts.clone().into_iter().filter(|(name, _)| is_transactional(name) && is_kept(name)))
    };
    let expected = [&before, &after].map(select_transactional);
    for outcome in &outcomes {
        assert!(expected.contains(&select_transactional(outcome)), "a commit has survived in part");
        for name in before.keys().chain(after.keys()).chain(outcome.keys()) {
            let value = outcome.get(name);
            // A removal begins by hiding the owner.
            let is_intermediate = value.is_some_and(|value| value.contains("Hidden") && !after.contains_key(name));
            assert!(value == before.get(name) || value == after.get(name) || is_intermediate, "{name} is {value:?}");
        }
    }
    assert!(outcomes.last().is_none_or(|last| *last == after));
    *persisted = after;
    outcomes.len()
}

#[test]
fn kill_after_any_store_loses_nothing() {
    let mut writer = Writer::create_anonymous().unwrap();
    let persisted = &mut list_facts(&writer);
    let store_count: usize =
        (0..700).map(|step| check_kills_from(persisted, &mut writer, |writer| apply_step(writer, step))).sum();
    assert!(store_count > 5000, "{store_count} stores");
}

#[test]
fn kill_after_any_store_of_a_removal_in_place_loses_nothing() {
    let mut writer = create_table(700);
    writer.commit();
    writer.set_capacity_limit(Some(0));
    writer.set_table_state(&[]).unwrap();
    for size in [4096, 512, 64, 8] {
        while writer.heap.try_allocate(size).is_ok() {}
    }
    let ids = Vec::from_iter(writer.iter_rows(OwnerIndex(0)).map(|row| row.id.to_owned()));
    ids.iter().for_each(|id| writer.withdraw_row(OwnerIndex(0), id, Withdrawal::Stop));
    let sequence = writer.tries.commit_sequence;
    check_kills(&mut writer, Writer::commit);
    assert!(writer.tries.commit_sequence > sequence + 10, "the rows were not removed one by one");
}

#[test]
fn kill_after_any_store_of_a_region_change_loses_no_row() {
    let mut writer = create_table(700);
    writer.set_owner_visibility(OwnerIndex(0), OwnerVisibility::Hidden);
    writer.commit();
    let (region, row_count) = (writer.add_region("new").unwrap(), writer.get_row_count(OwnerIndex(0)));
    let store_count = check_kills(&mut writer, |writer| writer.set_owner_region(OwnerIndex(0), region).unwrap());
    assert!(store_count > 20, "{store_count} stores");
    assert_eq!((writer.iter_owners().next().unwrap().region, writer.get_row_count(OwnerIndex(0))), (region, row_count));
    (700..1500).for_each(|step| apply_step(&mut writer, step));
    writer.commit();
    check_routes(&mut writer);
}

#[test]
fn kill_after_any_store_of_a_compaction_loses_nothing() {
    let mut writer = create_table(700);
    writer.commit();
    let facts = list_facts(&writer);
    writer.sweep_cursor = Some(header::WORD_COUNT);
    let store_count = check_kills(&mut writer, |writer| while writer.run_maintenance() {});
    assert!(store_count > 1000 && list_facts(&writer) == facts, "{store_count} stores");
}

#[test]
fn compaction_between_other_calls_changes_no_row() {
    let [mut writer, mut control] = [0, 0].map(create_table);
    for step in 0..6000 {
        [&mut writer, &mut control].into_iter().for_each(|writer| apply_step(writer, step));
        writer.sweep_cursor.get_or_insert(header::WORD_COUNT);
        writer.run_maintenance();
    }
    assert_eq!(list_facts(&writer), list_facts(&control));
    check_routes(&mut Writer::reopen_anonymous(writer).unwrap());
}

#[test]
fn kill_during_a_reopen_loses_nothing() {
    let mut writer = create_table(0);
    let persisted = &mut apply_steps(&mut writer, 700);
    (0..64).for_each(|id| writer.delete_row(OwnerIndex(0), &id.to_string()));
    check_kills_from(persisted, &mut writer, |writer| {
        let hook = STORE_HOOK.take();
        let previous = std::mem::replace(writer, Writer::create_anonymous().unwrap());
        STORE_HOOK.set(hook);
        *writer = Writer::reopen_anonymous(previous).unwrap();
    });
}

/// Tables of releases 0.2.0 and 0.3.0, in which the row `rebooted-1` is of an earlier boot.
const RELEASED_TABLES: [&[u8]; 2] =
    [include_bytes!("../../../../tests/support/table-0.2.0"), include_bytes!("../../../../tests/support/table-0.3.0")];

fn decode_words(bytes: &[u8]) -> Vec<u64> {
    bytes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect()
}

#[test]
fn kill_after_any_store_of_a_migration_loses_nothing() {
    check_migration_kills(&decode_words(RELEASED_TABLES[0]), (3, 5), 100);
    check_migration_kills(&decode_words(RELEASED_TABLES[1]), (4, 6), 20);
}

fn check_migration_kills(words: &[u64], expected_owner_and_row_counts: (usize, usize), min_store_count: usize) {
    let migrated = reopen_words(words).unwrap();
    assert_eq!((migrated.iter_owners().count(), migrated.get_total_row_count()), expected_owner_and_row_counts);
    for owner in migrated.iter_owners() {
        for row in migrated.iter_rows(owner.index) {
            assert_eq!(row.standing, if row.id == "rebooted-1" { Standing::OtherBoot } else { Standing::Current });
            assert!(row.version < migrated.get_owner_watermark(owner.index));
        }
    }

    let (heap, outcomes) = (create_heap(words), Rc::new(RefCell::new(Vec::new())));
    let (memory, hook_outcomes) = (heap.current_memory.clone(), outcomes.clone());
    STORE_HOOK.set(Some(Box::new(move || {
        let mut reopened = reopen_words(&Vec::from_iter(memory.load().get_words().iter())).unwrap();
        hook_outcomes.borrow_mut().push(list_facts(&reopened));
        check_routes(&mut reopened);
    })));
    Writer::adopt(heap).unwrap();
    STORE_HOOK.set(None);
    assert!(outcomes.borrow().len() > min_store_count);
    outcomes.take().into_iter().for_each(|outcome| assert_eq!(outcome, list_facts(&migrated)));
}

#[test]
fn failed_migration_keeps_the_header_of_the_release() {
    let mut words = decode_words(RELEASED_TABLES[0]);
    let record_map = Span::decode(words[header::WRITER_VERSION]);
    // The table's state fills all words after this offset, which leaves fewer than a reservation keeps free.
    let first_offset = 4096;
    words[header::TABLE_STATE] = Span { offset: first_offset, count: 8 * (record_map.offset - first_offset) }.encode();

    let mut heap = create_table(0).heap;
    heap.set_capacity_limit(Some(0));
    heap.memory = create_heap(&words).memory;
    let memory = heap.memory.get_memory().clone();
    let error = Writer::adopt(heap.restart()).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    let words_after_failure = Vec::from_iter(memory.get_words().iter());
    assert_eq!(words_after_failure[header::WRITER_VERSION], record_map.encode(), "release 0.2.0 refuses the header");
    assert_eq!(list_facts(&reopen_words(&words_after_failure).unwrap()), list_facts(&reopen_words(&words).unwrap()));
}

#[test]
fn journal_matches_a_list_that_a_reopen_rolls_back() {
    let (mut writer, owner) = (create_table(1), OwnerIndex(0));
    let (mut expected, mut committed) = (Vec::new(), Vec::new());
    for step in 0..5000_u64 {
        let [kind, length, scale, ..] = xxh3_64(&step.to_le_bytes()).to_le_bytes().map(usize::from);
        let entry = vec![step as u8; length << (scale % 6) >> 3];
        match kind % 10 {
            0..4 => writer.append_owner_journal(owner, expected.push_mut(entry)).unwrap(),
            4..6 => {
                writer.replace_owner_journal(owner, &entry).unwrap();
                expected = vec![entry];
            }
            6..9 => {
                writer.commit();
                committed.clone_from(&expected);
            }
            _ => (writer, expected) = (Writer::reopen_anonymous(writer).unwrap(), committed.clone()),
        }
        assert_eq!(Vec::from_iter(writer.iter_owner_journal(owner)), expected);
    }
}

#[test]
fn reopen_is_deterministic_and_leaks_no_space() {
    let run_history = || {
        let mut writer = create_table(0);
        for step in 0..6000 {
            apply_step(&mut writer, step);
            if step % 20 == 0 {
                writer = Writer::reopen_anonymous(writer).unwrap();
            }
        }
        Vec::from_iter(writer.heap.memory.get_words().iter())
    };
    let words = run_history();
    assert!(words == run_history());
    assert!(words.len() <= create_table(6000).heap.memory.get_words().len() * 5 / 4);
}

/// A damaged table is either refused, or works like any other from then on.
fn check_damaged_table(words: &[u64]) {
    let Ok(mut writer) = reopen_words(words) else { return };
    check_routes(&mut writer);
    (1000..1100).for_each(|step| apply_step(&mut writer, step));
    writer.commit();
    writer.sweep_cursor = Some(header::WORD_COUNT);
    while writer.run_maintenance() {}
    check_routes(&mut writer);
    check_routes(&mut Writer::reopen_anonymous(writer).unwrap());
}

#[test]
fn damage_to_any_word_is_refused_or_harmless() {
    let mut words = Vec::from_iter(create_table(500).heap.memory.get_words().iter());
    for index in 0..words.len() {
        let (original, random) = (words[index], xxh3_64(&index.to_le_bytes()));
        let bits = if index < header::WORD_COUNT { 0..64 } else { random % 64..random % 64 + 1 };
        for damaged in bits.map(|bit| original ^ 1 << bit).chain([original.wrapping_add(1), random]) {
            words[index] = damaged;
            check_damaged_table(&words);
        }
        words[index] = original;
    }
}

proptest! {
    #[test]
    fn mix_of_two_versions_of_a_table_is_refused_or_harmless(
        step_counts in [0..600_u64, 0..600_u64],
        ranges in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let [mut words, other] = step_counts.map(|count| Vec::from_iter(create_table(count).heap.memory.get_words().iter()));
        for (start, length) in ranges {
            let pairs = words.iter_mut().zip(&other);
            let start = start.index(pairs.len());
            pairs.skip(start).take(length.into()).for_each(|(word, other)| *word = *other);
        }
        check_damaged_table(&words);
    }
}

#[test]
fn kill_after_any_store_of_a_removal_in_a_gap_leaves_no_fresh_empty_answer() {
    for is_withdrawal in [false, true] {
        let mut writer = Writer::create_anonymous().unwrap();
        let region = writer.add_region("region").unwrap();
        let owner = writer.add_owner("node", region).unwrap();
        writer.set_owner_visibility(owner, OwnerVisibility::Routable);
        let (address, state) = (([127, 0, 0, 1], 80).into(), State::Running);
        let row = Row {
            id: "a",
            app: "web",
            address,
            state,
            weight: 1,
            metadata: &[],
            health: &[],
            version: 1,
            writer_id: 0,
            standing: Standing::Current,
            checksum: 0,
        };
        writer.upsert_row(owner, &row);
        writer.commit();
        let memory = writer.heap.current_memory.clone();
        STORE_HOOK.set(Some(Box::new(move || {
            let mut reopened = reopen_words(&Vec::from_iter(memory.load().get_words().iter())).unwrap();
            reopened.release_closed_gaps();
            reopened.renew_freshness();
            let answer = reopened.create_reader().unwrap().pick("web", 0);
            assert_ne!(answer, Ok(None));
            // Readers that do not know the gap list rely on this bit.
            assert!(answer.is_ok() || reopened.heap.memory.load(header::TOPOLOGY_SEQUENCE) % 2 == 1);
        })));
        if is_withdrawal {
            writer.open_gap_for_rows(owner, ["a"]);
            writer.withdraw_row(owner, "a", Withdrawal::Stop);
        } else {
            writer.delete_row(owner, "a");
            writer.set_owner_gap(owner, true);
        }
        writer.commit();
        STORE_HOOK.set(None);
    }
}

#[test]
fn kill_after_any_store_loses_nothing_while_gaps_open_and_close() {
    let mut writer = create_table(0);
    let persisted = &mut apply_steps(&mut writer, 300);
    for step in 300..600 {
        check_kills_from(persisted, &mut writer, |writer| {
            writer.set_owner_gap(OwnerIndex(0), step % 50 < 40);
            apply_step(writer, step);
            writer.release_closed_gaps();
        });
    }
}

#[test]
fn app_that_wakes_or_is_suspended_is_never_unknown() {
    let mut writer = Writer::create_anonymous().unwrap();
    let region = writer.add_region("region").unwrap();
    let owner = writer.add_owner("node", region).unwrap();
    writer.set_owner_visibility(owner, OwnerVisibility::Routable);
    let apps = ["a", "b", "c", "d", "e", "f"];
    for state in [State::Suspended, State::Running, State::Suspended] {
        for app in apps {
            let (address, standing) = (([127, 0, 0, 1], 80).into(), Standing::Current);
            let row = Row {
                id: app,
                app,
                address,
                state,
                weight: 1,
                metadata: &[],
                health: &[],
                version: 1,
                writer_id: 0,
                standing,
                checksum: 0,
            };
            writer.upsert_row(owner, &row);
        }
        writer.commit();
        let reader = writer.create_reader().unwrap();
        STORE_HOOK.set(Some(Box::new(move || {
            for app in apps {
                let answers = [reader.pick(app, 0), reader.pick_startable(app, "", &[])];
                assert!(
                    answers.into_iter().any(|answer| answer.or_else(LookupError::into_last_known).unwrap().is_some())
                );
            }
        })));
    }
    STORE_HOOK.set(None);
}
