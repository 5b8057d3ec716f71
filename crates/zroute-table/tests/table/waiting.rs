//! Waiting for a route.

use std::{
    future::Future,
    path::Path,
    pin::pin,
    sync::{Arc, mpsc},
    task::{Context, Wake, Waker},
    time::Duration,
};

use zroute_table::{OwnerIndex, OwnerVisibility, Reader, Row, Selection, State, Writer};

use crate::fixture::{add_owners, create_row};

/// Only a failing test waits this long.
const TEST_TIMEOUT: Duration = Duration::from_secs(60);

struct ChannelWaker(mpsc::Sender<()>);

impl Wake for ChannelWaker {
    fn wake(self: Arc<Self>) {
        let _ = self.0.send(());
    }
}

fn publish_table(path: &Path) -> (Writer, OwnerIndex) {
    let mut writer = Writer::create(path).unwrap();
    let owner = add_owners(&mut writer, 1, 1)[0];
    writer.publish().unwrap();
    (writer, owner)
}

fn commit_row(writer: &mut Writer, owner: OwnerIndex, id: &str, app: &str, state: State) {
    writer.upsert_row(owner, &Row { state, ..create_row(id, app) });
    writer.commit();
}

/// Checks that a wait for the app `web` is pending before `change`, and is woken and complete after it.
fn check_wait(reader: &Reader, selection: Selection<'_>, change: impl FnOnce()) {
    let (sender, wakes) = mpsc::channel();
    let (waker, mut route) =
        (Waker::from(Arc::new(ChannelWaker(sender))), pin!(reader.wait_for_route_async("Web", &selection)));
    let mut is_pending = || route.as_mut().poll(&mut Context::from_waker(&waker)).is_pending();
    assert!(is_pending());
    change();
    loop {
        wakes.recv_timeout(TEST_TIMEOUT).unwrap();
        if !is_pending() {
            return;
        }
    }
}

#[test]
fn wait_ends_with_a_start_the_return_of_an_owner_and_a_new_table() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("table");
    let (mut writer, owner) = publish_table(&path);
    let (reader, routes) = (Reader::open(&path).unwrap(), Selection::default());
    check_wait(&reader, routes.with_startable(), || commit_row(&mut writer, owner, "a", "web", State::Suspended));
    commit_row(&mut writer, owner, "b", "other", State::Running);
    assert!(!reader.wait_for_route("web", &routes, Duration::from_millis(20)));
    check_wait(&reader, routes, || commit_row(&mut writer, owner, "a", "web", State::Running));
    assert!(reader.wait_for_route("web", &routes, Duration::ZERO));
    check_wait(&reader, routes.with_id("c"), || commit_row(&mut writer, owner, "c", "web", State::Running));

    writer.set_owner_visibility(owner, OwnerVisibility::Hidden);
    check_wait(&reader, routes, || writer.set_owner_visibility(owner, OwnerVisibility::Routable));
    drop(writer);
    check_wait(&reader, routes.with_id("d"), || {
        let (mut writer, owner) = publish_table(&path);
        commit_row(&mut writer, owner, "d", "web", State::Running);
    });
}
