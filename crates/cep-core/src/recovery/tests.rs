//! The bounds that a restarted replica obtains from its probes.

use cep_messages::epoch::{MAX_EPOCH_NUMBER, TERMS_PER_EPOCH};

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
    Recovery::new(INCARNATION, Epoch::default(), BTreeSet::from([1, 2]))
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

/// Returns an epoch whose members are replica 0 with `incarnation`, and `peer`.
fn create_record(number: u64, incarnation: Incarnation, peer: ReplicaId) -> EpochRecord {
    EpochRecord {
        epoch: Epoch { number, nonce: 5 },
        members: BTreeMap::from([(0, incarnation), (peer, 0)]),
        ..EpochRecord::default()
    }
}

#[test]
fn a_member_waits_only_for_members_and_votes_only_in_the_terms_of_its_epoch() {
    let mut recovery = create_recovery();
    let position = create_position(4, 4, 4);
    run_round(&mut recovery, &[position; 2]);
    let action = recovery.handle_epoch(0, &create_record(1, INCARNATION, 1), true);
    assert_eq!(action, EpochAction::Adopt);
    run_round(&mut recovery, &[position]);
    assert_eq!(recovery.get_bound(), None);
    run_round(&mut recovery, &[position]);
    let expected = create_position(TERMS_PER_EPOCH, 4, 4);
    assert_eq!(recovery.get_bound(), Some(expected));
    assert!(!recovery.allows_vote(create_position(99, 99, 99)));
    assert!(recovery.allows_vote(create_position(TERMS_PER_EPOCH + 1, 4, 4)));
}

#[test]
fn each_later_epoch_replaces_the_awaited_peers() {
    let mut recovery = create_recovery();
    for (record, expected) in [
        (create_record(1, INCARNATION, 1), &[1][..]),
        (create_record(3, INCARNATION, 2), &[2]),
        (create_record(3, INCARNATION, 1), &[2]),
        (create_record(2, INCARNATION, 1), &[2]),
        (create_record(4, INCARNATION + 1, 1), &[1, 2]),
    ] {
        recovery.handle_epoch(0, &record, true);
        assert_eq!(Vec::from_iter(recovery.get_awaited_peers()), expected);
    }
}

#[test]
fn a_process_with_a_bound_continues_only_as_a_member() {
    let mut recovery = create_recovery();
    for _ in 0..2 {
        run_round(&mut recovery, &[create_position(4, 4, 4); 2]);
    }
    let action = recovery.handle_epoch(0, &create_record(1, INCARNATION + 1, 1), true);
    assert_eq!((action, recovery.epoch().number), (EpochAction::Stop, 0));
    let action = recovery.handle_epoch(0, &create_record(1, INCARNATION, 1), true);
    assert_eq!((action, recovery.epoch().number), (EpochAction::Adopt, 1));
}

#[test]
fn another_process_than_a_member_joins_only_if_the_epoch_connects_to_it() {
    let (mut recovery, record) = (create_recovery(), create_record(1, INCARNATION + 1, 1));
    let action = recovery.handle_epoch(0, &record, false);
    assert_eq!((action, recovery.epoch().number), (EpochAction::Ignore, 0));
    assert_eq!(recovery.handle_epoch(0, &record, true), EpochAction::Adopt);
}

#[test]
fn a_commit_of_an_earlier_epoch_yields_no_bound() {
    let mut recovery = create_recovery();
    let mut reply = create_reply(&recovery, create_position(3, 3, 12));
    reply.committed = Some(reply.position.last_log);
    recovery.handle_epoch(0, &create_record(1, INCARNATION, 1), true);
    recovery.handle_reply(2, reply);
    assert_eq!(recovery.get_bound(), None);
}

#[test]
fn an_epoch_number_exceeds_the_known_terms_whatever_the_clock() {
    let term = 50 * TERMS_PER_EPOCH + 7;
    assert_eq!(choose_epoch_number(term, 0), Some(51));
    assert_eq!(choose_epoch_number(term, 60), Some(60));
    let number = choose_epoch_number(term, u64::MAX).unwrap();
    let next_number = choose_epoch_number(number * TERMS_PER_EPOCH, u64::MAX);
    assert_eq!(next_number, Some(number + 1));
    assert_eq!(
        choose_epoch_number(MAX_EPOCH_NUMBER * TERMS_PER_EPOCH, 0),
        None
    );
}
