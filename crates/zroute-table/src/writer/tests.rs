//! Reads the table after every single store of the writer, as if the writer had been paused or killed there.
//!
//! The stress test stops a real process at random points, and misses a window of a few instructions.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    sync::mpsc,
    thread,
    time::Duration,
};

use xxhash_rust::xxh3::xxh3_64;

use super::Writer;
use crate::{LookupError, OwnerIndex, OwnerVisibility, Reader, Row, Selection, State};

const OWNER_COUNT: u64 = 20;
/// The most instances of each app. The sizes cover a lone record, lists and branches.
const APP_SIZES: [u64; 12] = [1, 1, 1, 1, 1, 1, 2, 2, 3, 8, 40, 120];

/// The version of each routed ID, for each app.
type Routes = [BTreeMap<String, u64>; APP_SIZES.len()];

struct Observer {
    reader: Reader,
    /// An app's entry becomes that of `pending` once a read has seen the commit.
    visible: Routes,
    pending: Routes,
    store_count: usize,
}

thread_local!(pub(super) static STORE_HOOK: RefCell<Option<Box<dyn FnMut()>>> = const { RefCell::new(None) });
thread_local!(static OBSERVER: RefCell<Option<Observer>> = const { RefCell::new(None) });

/// Checks that each app has either its previous or its next routes, and never returns to the previous ones.
pub(crate) fn observe_store() {
    // The hook is removed while it runs, since it may store to another table.
    if let Some(mut hook) = STORE_HOOK.take() {
        hook();
        STORE_HOOK.set(Some(hook));
    }
    OBSERVER.with_borrow_mut(|observer| {
        let Some(Observer { reader, visible, pending, store_count }) = observer else { return };
        *store_count += 1;
        for (app, (visible, pending)) in visible.iter_mut().zip(pending).enumerate() {
            let instances = reader.lookup(&app.to_string(), usize::MAX).or_else(LookupError::into_last_known).unwrap();
            let actual = instances.iter().map(|instance| (instance.id().to_owned(), instance.version)).collect();
            assert!(actual == *visible || actual == *pending, "app {app} has {actual:?} after store {store_count}");
            *visible = actual;
        }
    });
}

fn access_observer<T>(access: impl FnOnce(&mut Observer) -> T) -> T {
    OBSERVER.with_borrow_mut(|observer| access(observer.as_mut().unwrap()))
}

#[test]
fn table_is_valid_after_every_store() {
    // An anonymous table reuses blocks after 2 KiB, and moves when it grows.
    let mut writer = Writer::create_anonymous().unwrap();
    let (visible, pending) = Default::default();
    OBSERVER.set(Some(Observer { reader: writer.create_reader().unwrap(), visible, pending, store_count: 0 }));
    let (mut routes, mut owners) = (Routes::default(), BTreeSet::new());
    for version in 1..=1500_u64 {
        let random = xxh3_64(&version.to_le_bytes());
        let app = (random as usize % (APP_SIZES.len() + 6)).min(APP_SIZES.len() - 1);
        let index = (random >> 16) % APP_SIZES[app];
        let owner = OwnerIndex((index % OWNER_COUNT) as u16);
        while !owners.contains(&owner) {
            let region = writer.add_region(&format!("region-{}", owners.len() % 3)).unwrap();
            let added = writer.add_owner(&format!("node-{}", owners.len()), region).unwrap();
            writer.set_owner_visibility(added, OwnerVisibility::Routable);
            owners.insert(added);
        }
        let id = format!("{app}-{index}");
        // The apps grow in the first two thirds and shrink in the last.
        if (random >> 32) % 8 < if version < 1000 { 2 } else { 7 } {
            writer.delete_row(owner, &id);
            routes[app].remove(&id);
        } else {
            let (address, state, metadata) = (([127, 0, 0, 1], 80).into(), State::Running, &[][..]);
            let row = Row {
                id: &id,
                app: &app.to_string(),
                address,
                state,
                weight: 1,
                metadata,
                version,
                writer_id: 0,
                standing: crate::Standing::Current,
                checksum: 0,
                health: &[],
            };
            writer.upsert_row(owner, &row);
            routes[app].insert(id, version);
        }
        if random >> 61 == 0 {
            access_observer(|observer| observer.pending = routes.clone());
            writer.commit();
            access_observer(|observer| assert_eq!(observer.visible, routes));
        }
    }
    assert!(access_observer(|observer| observer.store_count) > 10_000);
}

#[test]
fn commit_of_many_new_apps_takes_a_linear_number_of_stores() {
    const APP_COUNT: usize = 4000;
    let mut writer = Writer::create_anonymous().unwrap();
    let region = writer.add_region("iad").unwrap();
    let owner = writer.add_owner("iad-1", region).unwrap();
    for index in 0..APP_COUNT {
        let (address, state, app) = (([127, 0, 0, 1], 80).into(), State::Running, &format!("app-{index}"));
        writer.upsert_row(
            owner,
            &Row {
                id: app,
                app,
                address,
                state,
                weight: 1,
                metadata: &[],
                version: 1,
                writer_id: 0,
                standing: crate::Standing::Current,
                checksum: 0,
                health: &[],
            },
        );
    }
    let (visible, pending) = Default::default();
    OBSERVER.set(Some(Observer { reader: writer.create_reader().unwrap(), visible, pending, store_count: 0 }));
    writer.commit();
    let store_count = access_observer(|observer| observer.store_count);
    assert!(store_count < 20 * APP_COUNT, "{store_count} stores for {APP_COUNT} apps");
}

#[test]
fn change_of_visibility_shows_only_the_previous_or_the_next_answer() {
    let mut writer = Writer::create_anonymous().unwrap();
    let region = writer.add_region("iad").unwrap();
    let owner = writer.add_owner("iad-1", region).unwrap();
    // The root is a branch, so lookups also depend on the region's flags.
    for id in (0..100).map(|index| index.to_string()) {
        let (address, state) = (([127, 0, 0, 1], 80).into(), State::Running);
        let row = Row {
            id: &id,
            app: "web",
            address,
            state,
            weight: 1,
            metadata: &[],
            version: 1,
            writer_id: 0,
            standing: crate::Standing::Current,
            checksum: 0,
            health: &[],
        };
        writer.upsert_row(owner, &row);
    }
    writer.commit();
    let (hidden, last_known, routable) =
        (OwnerVisibility::Hidden, OwnerVisibility::LastKnown, OwnerVisibility::Routable);
    for pair in [hidden, last_known, routable, last_known, hidden, routable, hidden].windows(2) {
        let (reader, mut allowed) = (writer.create_reader().unwrap(), pair.to_vec());
        writer.renew_freshness();
        STORE_HOOK.set(Some(Box::new(move || {
            let actual = match reader.pick("web", 0) {
                Ok(None) => hidden,
                Ok(Some(_)) => routable,
                Err(LookupError::Stale(Some(_))) => last_known,
                Err(error) => panic!("{error:?} in the change {allowed:?}"),
            };
            allowed.drain(..allowed.iter().position(|&visibility| visibility == actual).unwrap());
        })));
        writer.set_owner_visibility(owner, pair[1]);
        STORE_HOOK.set(None);
    }
}

/// K1016.
#[test]
fn wait_for_a_route_times_out_and_sees_the_route_after_every_store_of_a_visibility_change() {
    let mut writer = Writer::create_anonymous().unwrap();
    let region = writer.add_region("nrt").unwrap();
    let owner = writer.add_owner("nrt-1", region).unwrap();
    let row = Row {
        id: "a",
        app: "web",
        address: ([127, 0, 0, 1], 80).into(),
        state: State::Running,
        weight: 1,
        metadata: &[],
        version: 1,
        writer_id: 0,
        standing: crate::Standing::Current,
        checksum: 0,
        health: &[],
    };
    writer.upsert_row(owner, &row);
    writer.commit();
    let (reader, (sender, receiver)) = (writer.create_reader().unwrap(), mpsc::channel());
    let start_wait = |reader: Reader, timeout, sender: mpsc::Sender<bool>| {
        thread::spawn(move || sender.send(reader.wait_for_route("web", &Selection::default(), timeout)))
    };
    let (failure_timeout, mut is_waiting) = (Duration::from_secs(60), true);
    start_wait(reader.clone(), 2 * failure_timeout, sender);
    STORE_HOOK.set(Some(Box::new(move || {
        let has_route = matches!(reader.pick("web", 0), Ok(Some(_)) | Err(LookupError::Stale(Some(_))));
        let (short_sender, short_receiver) = mpsc::channel();
        start_wait(reader.clone(), Duration::from_millis(20), short_sender);
        assert_eq!(short_receiver.recv_timeout(failure_timeout), Ok(has_route));
        if has_route && std::mem::take(&mut is_waiting) {
            assert_eq!(receiver.recv_timeout(failure_timeout), Ok(true));
        }
    })));
    writer.set_owner_visibility(owner, OwnerVisibility::Routable);
    STORE_HOOK.set(None);
}

#[test]
fn stamps_differ_after_every_store_that_changes_an_answer() {
    let mut writer = Writer::create_anonymous().unwrap();
    let (reader, mut previous) = (writer.create_reader().unwrap(), None);
    STORE_HOOK.set(Some(Box::new(move || {
        let stamps = [reader.get_table_stamp(), reader.get_app_stamp("web")];
        let answer = reader.pick("web", 0);
        if let Some(([table_stamp, app_stamp], previous_answer)) = previous.replace((stamps.clone(), answer.clone())) {
            assert!(answer == previous_answer || table_stamp != stamps[0] && app_stamp != stamps[1], "{answer:?}");
        }
    })));
    let regions = ["iad", "nrt"].map(|name| writer.add_region(name).unwrap());
    let owners = regions.map(|region| writer.add_owner(&format!("node-{}", region.0), region).unwrap());
    for owner in owners {
        writer.set_owner_visibility(owner, OwnerVisibility::Routable);
        let (address, state) = (([127, 0, 0, 1], 80).into(), State::Running);
        let row = Row {
            id: "a",
            app: "web",
            address,
            state,
            weight: 1,
            metadata: &[],
            version: 1,
            writer_id: 0,
            standing: crate::Standing::Current,
            checksum: 0,
            health: &[],
        };
        writer.upsert_row(owner, &row);
        writer.commit();
    }
    writer.set_region_order(&[regions[1], regions[0]]);
    writer.set_owner_visibility(owners[1], OwnerVisibility::Hidden);
    writer.delete_row(owners[0], "a");
    writer.commit();
    STORE_HOOK.set(None);
}
