//! Small instances of the model, with the real rule and the weakened ones.

use super::{
    state::{Disk, FIRST_EPOCH_TERM},
    *,
};

const THREAD_COUNT: usize = 2;

fn create_limits(replica_count: u8, entry_count: u8, restart_count: u8) -> Limits {
    Limits {
        replica_count,
        campaign_count: 1,
        entry_count,
        restart_count,
        round_count: 2,
        has_full_probing: false,
        has_new_epoch: false,
    }
}

/// Returns the state after `actions`, or `None` if one of them is not enabled.
fn replay_actions(model: RecoveryModel, actions: &[Action]) -> Option<State> {
    let initial_state = State::new(model.limits.replica_count, model.rule);
    actions.iter().try_fold(initial_state, |state, action| {
        let mut enabled_actions = Vec::new();
        model.actions(&state, &mut enabled_actions);
        model.next_state(
            &state,
            *enabled_actions.iter().find(|&enabled| enabled == action)?,
        )
    })
}

#[test]
fn real_rule_is_safe_with_three_and_five_replicas() {
    let full_probing = Limits {
        has_full_probing: true,
        round_count: 3,
        ..create_limits(3, 1, 1)
    };
    for limits in [create_limits(3, 2, 2), full_probing, create_limits(5, 1, 1)] {
        let report = RecoveryModel {
            rule: Rule::Real,
            limits,
        }
        .check(THREAD_COUNT);
        assert!(
            report.counterexample.is_none() && report.has_progress,
            "{limits:?}: {report:?}"
        );
    }
}

#[test]
fn new_epoch_is_safe_while_the_excluded_replicas_run() {
    let limits = Limits {
        has_new_epoch: true,
        ..create_limits(3, 2, 0)
    };
    let report = RecoveryModel {
        rule: Rule::Real,
        limits,
    }
    .check(THREAD_COUNT);
    assert!(
        report.counterexample.is_none() && report.has_progress,
        "{report:?}"
    );
}

/// Replica 0 has an entry of term 3, which the restored members lack. It joins the epoch before their
/// first commit, and campaigns after it.
#[test]
fn abandoned_log_wins_an_election_only_if_the_epoch_keeps_its_terms() {
    let replay = |rule, first_term: u8| {
        let mut actions = vec![
            Action::Campaign {
                replica: 0,
                term: 3,
            },
            Action::GrantVote {
                replica: 1,
                campaign: 1,
            },
            Action::Append { campaign: 1 },
            Action::StartEpoch {
                members: 0b110,
                backup: Some(Disk { term: 1, log: 0 }),
            },
        ];
        actions.extend((0..3).map(|replica| Action::LearnEpoch { replica }));
        for (replica, peers) in [(1, &[2][..]), (2, &[1]), (0, &[1, 2])] {
            actions.push(Action::ProbeAll { replica });
            actions.extend(peers.iter().map(|&peer| Action::Probe { replica, peer }));
            actions.push(Action::Join { replica });
        }
        actions.extend([
            Action::Campaign {
                replica: 1,
                term: first_term + 2,
            },
            Action::GrantVote {
                replica: 2,
                campaign: 2,
            },
            Action::Append { campaign: 2 },
            Action::Replicate {
                replica: 2,
                campaign: 2,
                prefix: 0b10,
            },
            Action::Campaign {
                replica: 0,
                term: first_term + 4,
            },
            Action::GrantVote {
                replica: 2,
                campaign: 3,
            },
        ]);
        let limits = Limits {
            has_new_epoch: true,
            campaign_count: 4,
            ..create_limits(3, 2, 0)
        };
        [actions.len() - 1, actions.len()].map(|count| {
            replay_actions(RecoveryModel { rule, limits }, &actions[..count])
                .map(|state| state.is_safe())
        })
    };
    assert_eq!(replay(Rule::KeepTerms, 0), [Some(true), Some(false)]);
    assert_eq!(replay(Rule::Real, FIRST_EPOCH_TERM), [Some(true), None]);
}

#[test]
fn weakened_rules_lose_a_committed_entry() {
    let full_probing = Limits {
        has_full_probing: true,
        ..create_limits(3, 1, 2)
    };
    let instances = [
        (Rule::NoRecovery, create_limits(3, 1, 1)),
        (Rule::IgnoreTerm, create_limits(3, 1, 1)),
        (Rule::IgnoreLog, create_limits(3, 1, 1)),
        (Rule::IgnoreEcho, full_probing),
        (Rule::MajorityOfReplies, create_limits(5, 1, 1)),
        (Rule::ReadIndex, create_limits(5, 2, 1)),
    ];
    for (rule, limits) in instances {
        let report = RecoveryModel { rule, limits }.check(THREAD_COUNT);
        assert!(report.counterexample.is_some(), "{rule:?}: {report:?}");
    }
}

/// The search for this trace visits millions of states, so the test replays it.
#[test]
fn leader_that_loses_its_disk_during_a_round_defeats_only_the_weakened_rules() {
    let empty = Disk { term: 1, log: 0 };
    let actions = [
        Action::Append { campaign: 0 },
        Action::Replicate {
            replica: 1,
            campaign: 0,
            prefix: 1,
        },
        Action::Restart {
            replica: 1,
            disk: empty,
        },
        Action::ProbeAll { replica: 1 },
        Action::Probe {
            replica: 1,
            peer: 2,
        },
        // The leader commits with the acknowledgement that replica 1 has forgotten.
        Action::Replicate {
            replica: 2,
            campaign: 0,
            prefix: 1,
        },
        Action::Restart {
            replica: 0,
            disk: empty,
        },
        Action::Probe {
            replica: 1,
            peer: 0,
        },
        Action::Probe {
            replica: 1,
            peer: 3,
        },
        Action::Probe {
            replica: 1,
            peer: 4,
        },
        Action::Join { replica: 1 },
        Action::Campaign {
            replica: 1,
            term: 2,
        },
        Action::GrantVote {
            replica: 3,
            campaign: 1,
        },
        Action::GrantVote {
            replica: 4,
            campaign: 1,
        },
    ];
    let replay = |rule, actions: &[Action]| {
        let limits = create_limits(5, 1, 2);
        replay_actions(RecoveryModel { rule, limits }, actions).map(|state| state.is_safe())
    };
    let one_round: Vec<_> = actions
        .into_iter()
        .filter(|action| !matches!(action, Action::ProbeAll { .. }))
        .collect();
    assert_eq!(replay(Rule::OneRound, &one_round), Some(false));
    assert_eq!(replay(Rule::IgnoreIncarnations, &actions), Some(false));
    assert_eq!(replay(Rule::Real, &actions[..10]), Some(true));
    assert_eq!(
        replay(Rule::Real, &actions[..11]),
        None,
        "replica 1 must not have a bound"
    );
}
