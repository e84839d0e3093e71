//! The bounds that a restarted replica obtains from its probes.

use super::*;

const INCARNATION: Incarnation = 77;

fn create_position(term: u64, log_term: u64, index: u64) -> ReplicaPosition {
    let last_log = LogPosition {
        term: log_term,
        index,
    };
    ReplicaPosition { term, last_log }
}

fn create_recovery() -> Recovery {
    Recovery::new(INCARNATION, BTreeSet::from([1, 2]))
}

fn create_reply(recovery: &Recovery, position: ReplicaPosition) -> ProbeReply {
    ProbeReply {
        probe: recovery.get_probe().unwrap(),
        incarnation: 0,
        position,
        committed: None,
    }
}

fn run_round(recovery: &mut Recovery, positions: &[ReplicaPosition]) {
    for (peer, &position) in (1..).zip(positions) {
        recovery.handle_reply(peer, create_reply(recovery, position));
    }
}

#[test]
fn two_complete_rounds_yield_the_highest_term_and_log() {
    let mut recovery = create_recovery();
    let positions = [create_position(9, 4, 30), create_position(5, 5, 20)];
    run_round(&mut recovery, &positions);
    assert!(!recovery.allows_vote(create_position(99, 99, 99)));
    run_round(&mut recovery, &positions);
    assert_eq!(recovery.get_bound(), Some(create_position(9, 5, 20)));
    assert!(recovery.allows_vote(create_position(10, 5, 20)));
    assert!(!recovery.allows_vote(create_position(9, 5, 20)));
    assert!(!recovery.allows_vote(create_position(10, 4, 30)));
}

#[test]
fn a_peer_restart_between_rounds_requires_another_round() {
    let mut recovery = create_recovery();
    let position = create_position(1, 1, 1);
    let mut reply = create_reply(&recovery, position);
    reply.incarnation = 5;
    recovery.handle_reply(2, reply);
    run_round(&mut recovery, &[position]);
    run_round(&mut recovery, &[position; 2]);
    assert_eq!(recovery.get_bound(), None);
    run_round(&mut recovery, &[position; 2]);
    assert_eq!(recovery.get_bound(), Some(position));
}

#[test]
fn replies_to_an_earlier_round_or_incarnation_are_ignored() {
    let mut recovery = create_recovery();
    let position = create_position(1, 1, 1);
    let mut stale_reply = create_reply(&recovery, position);
    run_round(&mut recovery, &[position; 2]);
    recovery.handle_reply(1, stale_reply);
    stale_reply.probe.incarnation += 1;
    stale_reply.committed = Some(position.last_log);
    recovery.handle_reply(2, stale_reply);
    assert_eq!(recovery.get_bound(), None);
    assert_eq!(Vec::from_iter(recovery.get_awaited_peers()), [1, 2]);
}

#[test]
fn a_committed_entry_yields_a_bound_without_the_other_peers() {
    let mut recovery = create_recovery();
    let mut reply = create_reply(&recovery, create_position(3, 3, 12));
    reply.committed = Some(LogPosition { term: 3, index: 10 });
    recovery.handle_reply(1, reply);
    assert_eq!(recovery.get_bound(), Some(create_position(3, 3, 10)));
    recovery.handle_local_log(LogPosition { term: 3, index: 9 });
    assert!(!recovery.get_probe().unwrap().requests_commit);
    recovery.handle_local_log(LogPosition { term: 3, index: 10 });
    assert_eq!(recovery.get_probe(), None);
}

#[test]
fn a_later_round_lowers_a_bound_whose_entry_has_disappeared() {
    let mut recovery = create_recovery();
    for index in [8, 8, 7, 9] {
        run_round(&mut recovery, &[create_position(2, 2, index); 2]);
    }
    assert_eq!(recovery.get_bound(), Some(create_position(2, 2, 7)));
}

#[test]
fn the_override_needs_a_majority_and_still_uses_the_remaining_peers() {
    let mut recovery = create_recovery();
    assert!(recovery.exclude_peers(&BTreeSet::from([1, 2])).is_err());
    recovery.exclude_peers(&BTreeSet::from([2])).unwrap();
    let position = create_position(4, 4, 4);
    run_round(&mut recovery, &[position]);
    run_round(&mut recovery, &[position]);
    assert_eq!(recovery.get_bound(), Some(position));
}

#[test]
fn a_later_override_can_wait_for_a_peer_that_an_earlier_one_excluded() {
    let mut recovery = create_recovery();
    recovery.exclude_peers(&BTreeSet::from([2])).unwrap();
    recovery.exclude_peers(&BTreeSet::from([1])).unwrap();
    assert_eq!(Vec::from_iter(recovery.get_awaited_peers()), [2]);
}

#[test]
fn an_excluded_peer_cannot_lead_before_the_log_has_caught_up() {
    let mut recovery = create_recovery();
    recovery.exclude_peers(&BTreeSet::from([2])).unwrap();
    let position = create_position(4, 4, 4);
    run_round(&mut recovery, &[position]);
    run_round(&mut recovery, &[position]);
    assert!(recovery.allows_leader(1) && !recovery.allows_leader(2));
    recovery.handle_local_log(position.last_log);
    assert!(recovery.allows_leader(2));
}

#[test]
fn an_excluded_peer_can_lead_once_it_agrees_with_the_peers_of_the_bound() {
    let mut recovery = create_recovery();
    recovery.exclude_peers(&BTreeSet::from([2])).unwrap();
    let position = create_position(4, 4, 4);
    run_round(&mut recovery, &[position; 2]);
    run_round(&mut recovery, &[position]);
    assert!(!recovery.allows_leader(2));
    run_round(&mut recovery, &[position; 2]);
    assert!(recovery.allows_leader(2));
    recovery.exclude_peers(&BTreeSet::from([2])).unwrap();
    assert!(!recovery.allows_leader(2));
}
