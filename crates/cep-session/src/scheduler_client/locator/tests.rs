//! Which replicas a client connects to, and when.

use super::*;

fn to_duration(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn create_announcement(term: u64, leader: usize, is_serving: bool) -> Announcement {
    Announcement {
        term,
        is_serving,
        leader: Some(leader),
    }
}

/// Returns a locator of five replicas at 500 ms, with leader 0 in term 1 and standby 1.
fn create_settled_locator() -> Locator {
    let mut locator = Locator::new(5, 0.0);
    assert_eq!(locator.poll_connect(Duration::ZERO), Some(0));
    locator.handle_announcement(Duration::ZERO, 0, create_announcement(1, 0, true));
    assert_eq!(locator.poll_timeout(), Some(MIN_STANDBY_DELAY));
    assert_eq!(locator.poll_connect(MIN_STANDBY_DELAY), Some(1));
    locator.handle_announcement(MIN_STANDBY_DELAY, 1, create_announcement(1, 0, false));
    locator
}

#[test]
fn live_leader_and_standby_need_no_third_connection() {
    let mut locator = create_settled_locator();
    for second in 1..100 {
        locator.handle_leader_activity(Duration::from_secs(second));
        assert_eq!(locator.poll_connect(Duration::from_secs(second + 3)), None);
    }
}

#[test]
fn standby_hint_replaces_a_paused_leader_without_a_timeout() {
    let mut locator = create_settled_locator();
    let now = to_duration(1500);
    locator.handle_announcement(now, 1, create_announcement(2, 3, false));
    assert_eq!(locator.poll_connect(now), Some(3));
    assert_eq!(locator.poll_connect(now), None);
    assert_eq!(locator.get_leader(), Some((0, 1)));
    locator.handle_announcement(now, 3, create_announcement(2, 3, true));
    assert_eq!(locator.get_leader(), Some((3, 2)));
}

#[test]
fn election_after_a_crash_opens_no_connection_to_other_followers() {
    let mut locator = create_settled_locator();
    locator.handle_closed(to_duration(1000), 0);
    for milliseconds in 1000..2500 {
        if let Some(index) = locator.poll_connect(to_duration(milliseconds)) {
            assert_eq!(index, 0);
            locator.handle_closed(to_duration(milliseconds), 0);
        }
    }
    assert_eq!(locator.get_leader(), None);
}

#[test]
fn silent_leader_and_standby_are_bypassed() {
    let mut locator = create_settled_locator();
    assert_eq!(locator.poll_timeout(), Some(SUSPICION_TIMEOUT));
    assert_eq!(locator.poll_connect(SUSPICION_TIMEOUT), Some(2));
}

#[test]
fn refused_connection_is_followed_at_once_and_a_silent_one_after_the_hedge_delay() {
    let mut locator = Locator::new(3, 0.0);
    assert_eq!(locator.poll_connect(Duration::ZERO), Some(0));
    locator.handle_closed(Duration::ZERO, 0);
    assert_eq!(locator.poll_connect(Duration::ZERO), Some(1));
    assert_eq!(locator.poll_timeout(), Some(HEDGE_DELAY));
    assert_eq!(locator.poll_connect(HEDGE_DELAY), Some(2));
}

#[test]
fn attempts_on_a_stopped_cluster_back_off() {
    let mut locator = Locator::new(3, 0.0);
    let mut attempt_count = 0;
    for milliseconds in 0..10_000 {
        while let Some(index) = locator.poll_connect(to_duration(milliseconds)) {
            locator.handle_closed(to_duration(milliseconds), index);
            attempt_count += 1;
        }
    }
    assert!(
        (30..=48).contains(&attempt_count),
        "{attempt_count} attempts"
    );
}
