use super::name_check::NAME_CONFLICT_TIMEOUT;
use super::{Context, FLEET_TIMEOUT, Lifecycle, LifecycleEvent, OwnRows};
use crate::config::Contacts;
use crate::fixture::{Fixture, create_address, create_entry};
use crate::network::ConnectionId;
use crate::state::{Death, LifecycleState};
use crate::timers::millis;

fn run_with_context(test: impl FnOnce(&mut Context<'_>)) {
    let mut fixture = Fixture::new();
    fixture.replicas.establish_own_rows(&mut fixture.env);
    fixture.publish_links();
    let Fixture { env, topology, detector, replicas, .. } = &mut fixture;
    test(&mut Context { env, topology, detector, replicas });
}

#[test]
fn founder_becomes_fresh_and_publishes_its_table_once() {
    run_with_context(|cx| {
        cx.env.config.bootstrap = true;
        let mut lifecycle = Lifecycle::new(&cx.env.config, false, None);
        assert_eq!(lifecycle.check_name(cx), Some(LifecycleEvent::Joined));
        assert_eq!(lifecycle.finish_recovery(cx), Some(LifecycleEvent::Established));
        assert_eq!(lifecycle.advance_catch_up(cx, OwnRows { is_unsaved: true, is_awaited: false }), []);
        assert_eq!(lifecycle.advance_catch_up(cx, OwnRows { is_unsaved: false, is_awaited: true }), []);
        assert_eq!(
            lifecycle.advance_catch_up(cx, OwnRows::default()),
            [LifecycleEvent::CaughtUp, LifecycleEvent::Published, LifecycleEvent::Ready]
        );
        lifecycle.handle_long_pause(cx);
        assert_eq!((lifecycle.get_state(), cx.replicas.is_frozen()), (LifecycleState::Stale, true));
        assert_eq!(lifecycle.advance_catch_up(cx, OwnRows::default()), [LifecycleEvent::CaughtUp]);
        assert_eq!((lifecycle.get_state(), cx.replicas.is_frozen()), (LifecycleState::Fresh, false));
    });
}

#[test]
fn restart_without_its_fleet_publishes_a_stale_table_after_the_timeout() {
    run_with_context(|cx| {
        let mut lifecycle = Lifecycle::new(&cx.env.config, true, None);
        lifecycle.resume_own_rows(false);
        assert_eq!(lifecycle.check_name(cx), None);
        cx.env.now += FLEET_TIMEOUT;
        assert!(lifecycle.check_name(cx).is_some() && lifecycle.finish_recovery(cx).is_some());
        assert_eq!(
            lifecycle.advance_catch_up(cx, OwnRows::default()),
            [LifecycleEvent::Published, LifecycleEvent::Ready]
        );
        assert_eq!(lifecycle.get_state(), LifecycleState::Stale);
    });
}

#[test]
fn restart_without_its_fleet_or_its_table_publishes_nothing_after_the_timeout() {
    run_with_context(|cx| {
        let mut lifecycle = Lifecycle::new(&cx.env.config, true, None);
        for _ in 0..100 {
            cx.env.now += FLEET_TIMEOUT;
            assert_eq!((lifecycle.check_name(cx), lifecycle.finish_recovery(cx)), (None, None));
            assert_eq!(lifecycle.get_state(), LifecycleState::CheckingName);
        }
    });
}

#[test]
fn name_that_stays_alive_at_another_address_fences_the_node() {
    // The age of the other process's last heartbeat when a peer answers.
    for (age_ms, is_fenced) in [(Some(0), true), (Some(1900), true), (Some(2100), false), (None, false)] {
        let (mut fixture, mut namesake) = (Fixture::new(), Fixture::new());
        let mut lifecycle = Lifecycle::new(&fixture.env.config, true, None);
        for expected in [false, is_fenced] {
            let Fixture { env, topology, detector, replicas, .. } = &mut fixture;
            let cx = &mut Context { env, topology, detector, replicas };
            lifecycle.observe_own_entry(cx, &create_entry("local", "home", 9));
            if age_ms.is_some() {
                namesake.detector.record_own_heartbeat(cx.env.now, Default::default());
            }
            let answered_at = cx.env.now + millis(age_ms.unwrap_or(0));
            if namesake.detector.has_current_heartbeat(answered_at, namesake.env.own_index, cx.env.now) {
                lifecycle.observe_running_namesake(cx);
            }
            assert_eq!(matches!(lifecycle.check_name(cx), Some(LifecycleEvent::Fenced(_))), expected);
            cx.env.now += NAME_CONFLICT_TIMEOUT;
        }
    }
}

#[test]
fn restart_waits_for_the_heartbeat_of_a_long_dead_member_that_has_a_working_path() {
    let mut fixture = Fixture::new();
    fixture.replicas.establish_own_rows(&mut fixture.env);
    let index = fixture.add_peer();
    fixture.detector.add_member(index, Death { as_of: fixture.env.now, dead_for: millis(60_000) }, false);
    fixture.connect_neighbor("peer", ConnectionId(1));
    fixture.publish_links();
    let Fixture { env, topology, detector, replicas, .. } = &mut fixture;
    let cx = &mut Context { env, topology, detector, replicas };
    let mut lifecycle = Lifecycle::new(&cx.env.config, true, None);
    assert!(lifecycle.extend_catch_up(cx, cx.get_run_time()));
}

#[test]
fn restart_waits_for_a_new_member_for_the_same_run_time_with_or_without_a_stall() {
    for (is_stalled, expected) in [(true, true), (false, false)] {
        let mut fixture = Fixture::new();
        fixture.add_peer();
        fixture.publish_links();
        fixture.env.now += millis(3500);
        if is_stalled {
            fixture.detector.observe_gap(fixture.env.now, millis(3500));
        }
        let Fixture { env, topology, detector, replicas, .. } = &mut fixture;
        let cx = &mut Context { env, topology, detector, replicas };
        let mut lifecycle = Lifecycle::new(&cx.env.config, true, None);
        assert_eq!(lifecycle.extend_catch_up(cx, cx.get_run_time()), expected);
    }
}

#[test]
fn restart_waits_for_a_stored_neighbor_that_is_missing_from_the_link_map() {
    for (port, expected) in [(2, false), (3, true)] {
        let mut fixture = Fixture::new();
        let index = fixture.add_peer();
        fixture.detector.add_member(index, Death { as_of: fixture.env.now, dead_for: millis(60_000) }, false);
        fixture.publish_links();
        let Fixture { env, topology, detector, replicas, .. } = &mut fixture;
        let cx = &mut Context { env, topology, detector, replicas };
        let contacts =
            Contacts { neighbors: vec![create_address(port)], alive_count: 2, member_count: 2, ..Contacts::default() };
        let mut lifecycle = Lifecycle::new(&cx.env.config, true, Some(&contacts));
        let started_at = cx.get_run_time();
        assert_eq!(lifecycle.extend_catch_up(cx, started_at), expected);
        cx.env.now += millis(3000);
        assert!(!lifecycle.extend_catch_up(cx, started_at));
    }
}
