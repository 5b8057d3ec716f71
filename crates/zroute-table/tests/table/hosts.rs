//! The host index.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicBool, Ordering},
    thread,
};

use proptest::prelude::*;
use zroute_table::{
    HostMatch, LookupError, MetadataParts, OwnerIndex, OwnerVisibility, Reader, Row, Standing, State, Writer,
};

use crate::{
    fixture::{add_owners, create_anonymous_table, create_row, run_on_tmpfs},
    full::fill_table,
};

fn encode_hosts<'a>(hosts: impl IntoIterator<Item = &'a str>) -> Vec<u8> {
    let mut metadata = Vec::new();
    MetadataParts::append_trailer(&mut metadata, hosts, []);
    metadata
}

fn write_hosts(writer: &mut Writer, owner: OwnerIndex, id: &str, app: &str, hosts: &[&str]) {
    let metadata = &encode_hosts(hosts.iter().copied());
    writer.upsert_row(owner, &Row { metadata, state: State::Stopped, ..create_row(id, app) });
}

fn describe_match(found: HostMatch) -> String {
    match found {
        HostMatch::App(app) => app.to_string(),
        HostMatch::Unknown => "(unknown)".into(),
        HostMatch::Conflict => "(conflict)".into(),
    }
}

fn resolve_host(reader: &Reader, host: &str) -> String {
    describe_match(reader.resolve_host(host).unwrap())
}

#[test]
fn exact_name_precedes_the_longest_wildcard() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    write_hosts(&mut writer, owners[0], "a", "outer", &["*.example.org"]);
    write_hosts(&mut writer, owners[0], "b", "inner", &["*.eu.example.org"]);
    write_hosts(&mut writer, owners[0], "c", "shop", &["shop.eu.example.org", "10.0.0.1"]);
    writer.commit();
    writer.set_owner_visibility(owners[0], OwnerVisibility::Hidden);
    let too_long = format!("{}.example.org", "a".repeat(250));
    let cases = [
        ("shop.eu.example.org", "shop"),
        ("Shop.EU.example.org.:8443", "shop"),
        ("10.0.0.1:80", "shop"),
        ("www.shop.eu.example.org", "inner"),
        ("eu.example.org", "outer"),
        ("a.b.c.example.org", "outer"),
    ];
    let unknown = ["example.org", ".example.org", "myexample.org", "", ".", ":80", "[::1]:80", "é", &too_long];
    for (host, expected) in cases.into_iter().chain(unknown.map(|host| (host, "(unknown)"))) {
        assert_eq!(resolve_host(&reader, host), expected, "{host}");
    }
    let allocations = allocation_counter::measure(|| assert!(reader.resolve_host("WWW.eu.example.org").is_ok()));
    assert_eq!(allocations.count_total, 0);
}

#[test]
fn answer_that_depends_on_an_unconfirmed_row_is_stale() {
    let (mut writer, reader, owners) = create_anonymous_table(2, 1);
    write_hosts(&mut writer, owners[0], "a", "web", &["shared.test", "disputed.test"]);
    write_hosts(&mut writer, owners[1], "b", "web", &["shared.test", "sole.test", "*.sole.test"]);
    write_hosts(&mut writer, owners[1], "c", "shop", &["disputed.test"]);
    write_hosts(&mut writer, owners[1], "d", "shop", &["deleted.test"]);
    writer.commit();
    let list_answers = || {
        ["shared.test", "sole.test", "a.sole.test", "disputed.test", "deleted.test", "added.test"]
            .map(|host| describe_answer(&reader, host))
    };
    writer.delete_row(owners[1], "d");
    write_hosts(&mut writer, owners[1], "e", "shop", &["added.test"]);
    writer.set_owner_confirmed(owners[1], false);
    assert_eq!(list_answers(), ["web", "stale web", "stale web", "stale (conflict)", "stale shop", "(unknown)"]);
    writer.commit();
    let expected = ["web", "stale web", "stale web", "stale (conflict)", "(unknown)", "stale shop"];
    assert_eq!(list_answers(), expected);
    let mut writer = Writer::reopen_anonymous(writer).unwrap();
    assert_eq!(list_answers(), expected);
    writer.set_owner_confirmed(owners[1], true);
    assert_eq!(list_answers(), ["web", "web", "web", "(conflict)", "(unknown)", "shop"]);
    writer.set_owner_confirmed(owners[1], false);
    writer.delete_row(owners[0], "a");
    writer.commit();
    assert_eq!(list_answers(), ["stale web", "stale web", "stale web", "stale shop", "(unknown)", "stale shop"]);
    writer.remove_owner(owners[1]);
    assert_eq!(list_answers(), ["(unknown)"; 6]);
}

#[test]
fn app_with_only_unconfirmed_rows_is_not_listed() {
    // The root of the app's trie is a record, a list and a branch.
    for (owner_count, row_count) in [(1, 1), (3, 1), (40, 1), (3, 100)] {
        let (mut writer, reader, owners) = create_anonymous_table(owner_count, owner_count.min(2));
        for &owner in &owners {
            (0..row_count).for_each(|index| writer.upsert_row(owner, &create_row(&format!("i{index}"), "web")));
            writer.set_owner_confirmed(owner, false);
        }
        writer.commit();
        for &owner in &owners {
            let stamp = reader.get_table_stamp();
            assert_eq!(reader.list_apps(), Ok(Vec::new()));
            writer.set_owner_confirmed(owner, true);
            assert_eq!(reader.list_apps(), Ok(vec!["web".to_owned()]));
            assert_ne!(reader.get_table_stamp(), stamp);
            writer.set_owner_confirmed(owner, false);
        }
    }
}

#[test]
fn only_an_exact_match_is_fresh_while_rows_are_missing() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    write_hosts(&mut writer, owners[0], "a", "web", &["*.example.org", "www.example.org"]);
    writer.commit();
    writer.set_rows_missing(true);
    assert_eq!(resolve_host(&reader, "www.example.org"), "web");
    assert!(matches!(reader.resolve_host("a.example.org"), Err(LookupError::Stale(HostMatch::App(_)))));
    assert_eq!(reader.resolve_host("example.com"), Err(LookupError::Stale(HostMatch::Unknown)));
}

#[test]
fn host_that_moves_in_one_commit_always_has_one_app() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = Writer::create(directory.path().join("table")).unwrap();
    let (owner, reader) = (add_owners(&mut writer, 1, 1)[0], writer.create_reader().unwrap());
    let (apps, is_done) = (["blue", "a-green-app-with-a-long-name"], AtomicBool::new(false));
    write_hosts(&mut writer, owner, "0", apps[0], &["www.example.org"]);
    writer.commit();
    thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Ordering::Relaxed) {
                let found = reader.resolve_host("www.example.org").or_else(LookupError::into_last_known).unwrap();
                assert!(apps.contains(&&*describe_match(found)), "{found:?}");
            }
        });
        for index in 1..100_000 {
            writer.delete_row(owner, &(index - 1).to_string());
            write_hosts(&mut writer, owner, &index.to_string(), apps[index % 2], &["www.example.org"]);
            writer.commit();
        }
        is_done.store(true, Ordering::Relaxed);
    });
}

#[test]
fn hosts_without_space_are_stale_until_maintenance_adds_them() {
    run_on_tmpfs("2m", |directory| {
        let mut writer = Writer::create(directory.join("table")).unwrap();
        let (owners, reader) = (add_owners(&mut writer, 2, 1), writer.create_reader().unwrap());
        write_hosts(&mut writer, owners[0], "a", "first", &["shared.test"]);
        write_hosts(&mut writer, owners[0], "b", "a-second-app-with-a-long-name", &["shared.test"]);
        writer.commit();
        for id in (0..250).map(|index| format!("{index:04000}")) {
            writer.upsert_row(owners[1], &Row { metadata: id.as_bytes(), ..create_row(&id[3990..], "large") });
        }
        let mut hosts = Vec::<String>::new();
        while hosts.iter().rev().take(32).all(|host| reader.resolve_host(host).is_ok()) {
            writer.reserve(1, 1000).unwrap();
            let added = Vec::from_iter((hosts.len()..hosts.len() + 32).map(|index| format!("{index}.test")));
            write_hosts(&mut writer, owners[0], &added[0], "web", &Vec::from_iter(added.iter().map(String::as_str)));
            writer.commit();
            writer.renew_freshness();
            hosts.extend(added);
        }
        fill_table(&mut writer, &owners[1..]);
        writer.delete_row(owners[0], "a");
        writer.commit();
        writer.renew_freshness();
        assert_eq!(resolve_host(&reader, "shared.test"), "a-second-app-with-a-long-name");
        let missing = Vec::from_iter(hosts.iter().filter(|host| reader.resolve_host(host).is_err()));
        assert_eq!(reader.resolve_host(missing[0]), Err(LookupError::Stale(HostMatch::Unknown)));
        writer.remove_owner(owners[1]);
        // The first pass fails a reservation, and the second compacts the table.
        (0..2).for_each(|_| while writer.run_maintenance() {});
        writer.renew_freshness();
        assert!(missing.iter().all(|host| resolve_host(&reader, host) == "web"));
        assert_eq!(resolve_host(&reader, "other.test"), "(unknown)");
    });
}

/// Like [`resolve_host`], with a prefix for a stale answer.
fn describe_answer(reader: &Reader, host: &str) -> String {
    match reader.resolve_host(host) {
        Err(LookupError::Stale(found)) => format!("stale {}", describe_match(found)),
        result => describe_match(result.unwrap()),
    }
}

/// Writes rows with 32 hosts each, which are `hHOST.cROW.test`. Their apps are `APP_PREFIX-ROW`.
fn write_domain_rows(writer: &mut Writer, owner: OwnerIndex, app_prefix: &str, row_count: usize) {
    for row in 0..row_count {
        let hosts = Vec::from_iter((0..32).map(|host| format!("h{host}.c{row}.test")));
        let hosts = Vec::from_iter(hosts.iter().map(String::as_str));
        write_hosts(writer, owner, &row.to_string(), &format!("{app_prefix}-{row}"), &hosts);
    }
}

fn finish_maintenance(writer: &mut Writer) {
    while writer.run_maintenance() {}
    writer.renew_freshness();
}

/// K1010.
#[test]
fn pass_over_many_hosts_is_applied_in_batches_that_delay_no_other_host() {
    const ROW_COUNT: usize = 2500;
    let (mut writer, reader, owners) = create_anonymous_table(2, 1);
    let list_answers =
        || Vec::from_iter((0..ROW_COUNT).map(|row| describe_answer(&reader, &format!("h0.c{row}.test"))));
    let count_answers = |prefix| list_answers().iter().filter(|answer| answer.starts_with(prefix)).count();
    write_domain_rows(&mut writer, owners[0], "old", ROW_COUNT);
    writer.commit();
    writer.renew_freshness();
    assert_eq!(count_answers("stale (unknown)"), ROW_COUNT);
    finish_maintenance(&mut writer);
    assert_eq!(count_answers("old-"), ROW_COUNT);

    write_domain_rows(&mut writer, owners[0], "new", ROW_COUNT);
    writer.commit();
    while writer.run_maintenance() {
        writer.renew_freshness();
        let answers = list_answers();
        assert!(answers.iter().all(|answer| answer.contains('-') || answer == "stale (conflict)"), "{answers:?}");
    }
    assert_eq!(count_answers("new-"), ROW_COUNT);

    writer.set_owner_confirmed(owners[0], false);
    writer.remove_owner(owners[0]);
    write_hosts(&mut writer, owners[1], "a", "web", &["*.example.org"]);
    writer.commit();
    let mut previous_count = ROW_COUNT;
    while writer.has_pending_host_removals() {
        writer.run_maintenance();
        writer.renew_freshness();
        assert_eq!(resolve_host(&reader, "www.example.org"), "web");
        let count = count_answers("new-");
        assert!(previous_count - count <= 200, "one step has removed {} rows", previous_count - count);
        previous_count = count;
    }
    assert_eq!(count_answers("(unknown)"), ROW_COUNT);
}

/// K1012.
#[test]
fn conflicts_take_no_more_private_memory_than_their_hosts_are_charged() {
    let (mut writer, reader, owners) = create_anonymous_table(2, 1);
    write_domain_rows(&mut writer, owners[0], "old", 1000);
    writer.commit();
    write_domain_rows(&mut writer, owners[1], "new", 1000);
    let table_bytes = writer.get_used_bytes();
    let allocations = allocation_counter::measure(|| writer.commit());
    writer.renew_freshness();
    assert_eq!(resolve_host(&reader, "h7.c7.test"), "(conflict)");
    // The table is in private memory too, and grows by the reservation for the new entries.
    let max_bytes = writer.get_used_bytes() - table_bytes + 2 * writer.get_owner_host_bytes(owners[1]) + (2 << 20);
    assert!(allocations.bytes_current < max_bytes as i64, "{} bytes, expected {max_bytes}", allocations.bytes_current);
}

/// K1011.
#[test]
fn index_leaves_space_for_rows_and_takes_no_more_than_its_charge() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    write_domain_rows(&mut writer, owners[0], "web", 1000);
    writer.set_capacity_limit(Some(2 << 20));
    writer.commit();
    finish_maintenance(&mut writer);
    assert_eq!(describe_answer(&reader, "other.test"), "stale (unknown)");
    writer.reserve(100, 100_000).unwrap();
    writer.set_capacity_limit(None);
    finish_maintenance(&mut writer);
    assert_eq!(describe_answer(&reader, "other.test"), "(unknown)");
    assert!((1..writer.get_owner_host_bytes(owners[0]) / 3).contains(&writer.get_unused_host_bytes()));
}

/// K1223.
#[test]
fn row_that_drops_a_host_keeps_its_other_hosts_without_space_for_the_index() {
    let (mut writer, reader, owners) = create_anonymous_table(1, 1);
    write_hosts(&mut writer, owners[0], "a", "shop", &["shop.test", "old.example"]);
    write_hosts(&mut writer, owners[0], "b", "landing", &["*.test"]);
    writer.commit();
    write_hosts(&mut writer, owners[0], "a", "shop", &["shop.test"]);
    write_domain_rows(&mut writer, owners[0], "web", 1000);
    writer.set_capacity_limit(Some(2 << 20));
    writer.commit();
    assert_eq!(["shop.test", "old.example"].map(|host| describe_answer(&reader, host)), ["shop", "stale (unknown)"]);
}

/// K1223.
#[test]
fn row_that_gains_a_host_keeps_its_other_hosts_without_space_for_the_index() {
    let cases =
        [(1000, &["a.test", "b.test", "c.test"][..]), (1000, &["b.test"]), (1000, &[]), (2100, &["a.test", "c.test"])];
    for (row_count, final_hosts) in cases {
        let (mut writer, reader, owners) = create_anonymous_table(1, 1);
        write_hosts(&mut writer, owners[0], "a", "shop", &["a.test"]);
        write_hosts(&mut writer, owners[0], "b", "landing", &["*.test"]);
        writer.commit();
        write_hosts(&mut writer, owners[0], "a", "shop", &["a.test", "b.test"]);
        write_domain_rows(&mut writer, owners[0], "web", row_count);
        writer.set_capacity_limit(Some(2 << 20));
        writer.commit();
        assert_eq!(describe_answer(&reader, "b.test"), "stale landing");
        while writer.run_maintenance() {}
        assert_eq!(describe_answer(&reader, "a.test"), "shop");
        write_hosts(&mut writer, owners[0], "a", "shop", final_hosts);
        writer.commit();
        writer.set_capacity_limit(None);
        while writer.run_maintenance() {}
        for host in ["a.test", "b.test", "c.test"] {
            let expected = if final_hosts.contains(&host) { "shop" } else { "landing" };
            assert_eq!(describe_answer(&reader, host), expected, "{host} after {final_hosts:?}");
        }
        writer.delete_row(owners[0], "a");
        writer.commit();
        assert_eq!(["a.test", "b.test", "c.test"].map(|host| describe_answer(&reader, host)), ["landing"; 3]);
    }
}

/// K1160.
#[test]
fn conflict_that_begins_in_a_gap_is_stale_until_the_gap_closes() {
    for is_moved in [true, false] {
        let (mut writer, reader, owners) = create_anonymous_table(1, 1);
        write_hosts(&mut writer, owners[0], "a", "shop", &["moved.test"]);
        writer.commit();
        writer.set_owner_gap(owners[0], true);
        write_hosts(&mut writer, owners[0], "b", "blog", &["moved.test"]);
        writer.commit();
        assert!(reader.resolve_host("moved.test").is_err());
        writer.set_owner_gap(owners[0], false);
        if is_moved {
            writer.delete_row(owners[0], "a");
        }
        writer.commit();
        writer.release_closed_gaps();
        assert_eq!(describe_answer(&reader, "moved.test"), if is_moved { "blog" } else { "(conflict)" });
    }
}

/// K1313.
#[test]
fn open_gap_makes_no_answer_stale_for_a_conflict_of_other_owners_or_one_that_has_ended() {
    let (mut writer, reader, owners) = create_anonymous_table(3, 1);
    write_hosts(&mut writer, owners[1], "a", "shop", &["*.test", "first.test", "second.test"]);
    writer.set_owner_gap(owners[0], true);
    write_hosts(&mut writer, owners[0], "b", "blog", &["blog.test"]);
    writer.commit();
    write_hosts(&mut writer, owners[2], "c", "store", &["first.test"]);
    writer.commit();
    assert_eq!(describe_answer(&reader, "other.test"), "shop");
    write_hosts(&mut writer, owners[0], "d", "blog", &["second.test"]);
    writer.commit();
    assert_eq!(describe_answer(&reader, "other.test"), "stale shop");
    write_hosts(&mut writer, owners[1], "a", "shop", &["*.test", "first.test"]);
    writer.commit();
    assert_eq!(describe_answer(&reader, "other.test"), "shop");
}

/// K1021.
#[test]
fn host_that_loses_its_row_in_a_gap_keeps_its_app_as_a_stale_answer() {
    let (mut writer, reader, owners) = create_anonymous_table(2, 1);
    write_hosts(&mut writer, owners[1], "a", "landing", &["*.test", "disputed.test"]);
    write_hosts(&mut writer, owners[0], "b", "shop", &["shop.test", "disputed.test", "moved.test", "shared.test"]);
    write_hosts(&mut writer, owners[0], "c", "shop", &["shared.test"]);
    writer.commit();
    let list_answers = || {
        ["shop", "disputed", "moved", "shared", "other"].map(|name| describe_answer(&reader, &format!("{name}.test")))
    };
    writer.set_owner_gap(owners[0], true);
    writer.delete_row(owners[0], "b");
    write_hosts(&mut writer, owners[0], "d", "blog", &["moved.test"]);
    writer.commit();
    assert_eq!(list_answers(), ["stale shop", "stale landing", "stale blog", "shop", "landing"]);
    writer.set_owner_gap(owners[0], false);
    writer.release_closed_gaps();
    assert_eq!(list_answers(), ["landing", "landing", "blog", "shop", "landing"]);

    writer.set_owner_gap(owners[0], true);
    writer.delete_row(owners[0], "d");
    writer.commit();
    let mut writer = Writer::reopen_anonymous(writer).unwrap();
    assert!(reader.resolve_host("moved.test").is_err());
    writer.set_owner_gap(owners[0], false);
    writer.release_closed_gaps();
    assert_eq!(list_answers(), ["landing", "landing", "landing", "shop", "landing"]);
}

/// K1060.
#[test]
fn muted_owner_claims_no_host_also_across_a_restart() {
    let (mut writer, reader, owners) = create_anonymous_table(2, 1);
    write_hosts(&mut writer, owners[0], "a", "shop", &["shop.test", "*.example.org"]);
    write_hosts(&mut writer, owners[1], "b", "blog", &["shop.test", "pay.example.org"]);
    writer.commit();
    let list_answers = || ["shop.test", "pay.example.org", "later.test"].map(|host| describe_answer(&reader, host));
    writer.mute_owner_hosts(owners[1]);
    write_hosts(&mut writer, owners[1], "c", "blog", &["later.test"]);
    writer.commit();
    assert_eq!(list_answers(), ["shop", "shop", "(unknown)"]);
    let mut writer = Writer::reopen_anonymous(writer).unwrap();
    assert_eq!(list_answers(), ["shop", "shop", "(unknown)"]);
    writer.set_owner_confirmed(owners[1], true);
    assert_eq!(list_answers(), ["(conflict)", "blog", "blog"]);
}

proptest! {
    /// K1010 and K1021: neither the backlog nor the retained claims leave anything behind.
    #[test]
    fn index_reaches_the_stored_rows_after_gaps_and_pauses(steps in prop::collection::vec((0..14_u8, 0..2_usize, 0..4_usize, 0..4_usize, 0..8_u8), 1..200)) {
        const HOSTS: [&str; 3] = ["a.test", "b.test", "c.test"];
        let (mut writer, reader, owners) = create_anonymous_table(2, 1);
        let mut rows = BTreeMap::new();
        for (kind, owner, id, app, mask) in steps {
            let (owner, id, app) = (owners[owner], id.to_string(), ["web", "api", "db", "an-app-with-a-long-name"][app]);
            let hosts = Vec::from_iter((0..3).filter(|index| mask >> index & 1 != 0).map(|index| HOSTS[index]));
            match kind {
                0..3 => {
                    write_hosts(&mut writer, owner, &id, app, &hosts);
                    rows.insert((owner.0, id), (app, hosts));
                }
                3..6 => {
                    writer.delete_row(owner, &id);
                    rows.remove(&(owner.0, id));
                }
                6 => writer.set_owner_gap(owner, mask > 1),
                7 if mask < 2 => writer.mute_owner_hosts(owner),
                7 => writer.set_owner_confirmed(owner, mask > 4),
                8 => writer.set_host_index_paused(mask > 3),
                9..13 => {
                    writer.commit();
                    match kind {
                        9 => writer.release_closed_gaps(),
                        10 if mask < 2 => writer = Writer::reopen_anonymous(writer).unwrap(),
                        11 => _ = writer.run_maintenance(),
                        _ => {}
                    }
                }
                _ => {
                    writer.commit();
                    writer.set_host_index_paused(false);
                    for &owner in &owners {
                        writer.set_owner_gap(owner, false);
                        writer.set_owner_confirmed(owner, true);
                    }
                    writer.release_closed_gaps();
                    finish_maintenance(&mut writer);
                    for host in HOSTS {
                        let apps = BTreeSet::from_iter(rows.values().filter(|row| row.1.contains(&host)).map(|row| row.0));
                        let expected = if apps.len() > 1 { "(conflict)" } else { apps.first().unwrap_or(&"(unknown)") };
                        prop_assert_eq!(describe_answer(&reader, host), expected);
                    }
                }
            }
        }
    }

    #[test]
    fn index_matches_the_stored_rows(steps in prop::collection::vec((0..10_u8, 0..12_usize, 0..3_usize, 0..16_u8), 1..200)) {
        const HOSTS: [&str; 4] = ["a.test", "b.test", "c.test", "d.test"];
        let (mut writer, reader, owners) = create_anonymous_table(1, 1);
        let (mut rows, empty_bytes) = (BTreeMap::new(), writer.get_live_bytes());
        for (kind, id, app, mask) in steps {
            let (id, app) = (id.to_string(), ["web", "api", "an-app-with-a-long-name"][app]);
            let hosts = Vec::from_iter((0..4).filter(|index| mask >> index & 1 != 0).map(|index| HOSTS[index]));
            match kind {
                0..3 => {
                    write_hosts(&mut writer, owners[0], &id, app, &hosts);
                    rows.insert(id, (app, hosts, true));
                }
                3..6 => {
                    writer.delete_row(owners[0], &id);
                    rows.remove(&id);
                }
                6 => {
                    let is_listed = mask % 2 == 0;
                    writer.set_row_standing(owners[0], &id, if is_listed { Standing::Conflict } else { Standing::Removed });
                    rows.entry(id).and_modify(|row| row.2 = is_listed);
                }
                _ => {
                    writer.commit();
                    if kind == 7 {
                        writer = Writer::reopen_anonymous(writer).unwrap();
                    }
                    for host in HOSTS {
                        let rows = rows.values().filter(|row| row.2 && row.1.contains(&host));
                        let expected = match Vec::from_iter(BTreeSet::from_iter(rows.map(|row| row.0)))[..] {
                            [] => "(unknown)",
                            [app] => app,
                            _ => "(conflict)",
                        };
                        prop_assert_eq!(resolve_host(&reader, host), expected);
                    }
                }
            }
        }
        writer.remove_owner(owners[0]);
        prop_assert!(HOSTS.iter().all(|host| resolve_host(&reader, host) == "(unknown)"));
        prop_assert!(writer.get_live_bytes() < empty_bytes + 1024);
    }
}
