//! One test for each rule, with scripted events. The worker's scenarios combine them.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use cep_layout::{NodeId, RangeSet, SegmentRecord, VersionId};
use cep_messages::dispatch::ThrottledSource;
use cep_messages::liveness::{LivenessQuery, NodeHeartbeat};
use cep_messages::pull::{Absence, Absences, MAX_TEST_LEAF_COUNT, ProbeReply};

use super::*;

mod handover;

use crate::heartbeats::HeartbeatTable;

const NODE: NodeId = NodeId(7);
const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 1);
const VERSION: VersionId = VersionId(1);
/// The needed leaves, which lie beyond the first GiB of their file.
const LEAVES: std::ops::Range<u64> = (1 << 22) + 10..(1 << 22) + 500;

/// A reader of one segment with one holder, and the replicas that answer it.
struct Reader {
    now: Duration,
    monitor: HolderMonitor,
    watch: AvailabilityWatch,
    blocks: BlockList,
    /// Each replica, and whether it gets the holder's heartbeats.
    replicas: Vec<(HeartbeatTable, bool)>,
    /// Whether another process renews its lease.
    has_other_receiver: bool,
    answers_pings: bool,
    /// The list with which the holder answers, if it does.
    absences: Option<Absences>,
    queued_nodes: BTreeMap<NodeId, ThrottledSource>,
    /// The actions for the holder.
    requests: Vec<MonitorAction>,
}

impl Reader {
    fn new(has_heartbeats: &[bool]) -> Self {
        let record = SegmentRecord {
            id: 3,
            file: 0,
            extent: (1 << 30..2 << 30).into(),
            root: [0; 32],
            first_cell: 0,
            holders: vec![NODE],
        };
        let blocks = BlockList::new([(record, LEAVES.into())]);
        let mut watch = blocks.create_watch(VERSION, Duration::ZERO);
        watch.set_address(NODE, ADDRESS);
        let create_replica = |&flag| (HeartbeatTable::new(Duration::ZERO), flag);
        Self {
            now: Duration::ZERO,
            monitor: HolderMonitor::default(),
            watch,
            blocks,
            replicas: has_heartbeats.iter().map(create_replica).collect(),
            has_other_receiver: false,
            answers_pings: false,
            absences: None,
            queued_nodes: BTreeMap::new(),
            requests: Vec::new(),
        }
    }

    /// Runs for `duration_s`, and returns the verdict.
    fn run(&mut self, duration_s: u64) -> &Verdict {
        self.run_for(Duration::from_secs(duration_s))
    }

    fn run_for(&mut self, duration: Duration) -> &Verdict {
        let end = self.now + duration;
        while self.now < end {
            self.now += Duration::from_millis(250);
            for (table, has_heartbeats) in &mut self.replicas {
                table.handle_tick(self.now);
                let heartbeat = NodeHeartbeat {
                    node: NODE,
                    sent_at: Some(self.now),
                    needs_clock: false,
                    absence_revision: None,
                };
                if *has_heartbeats {
                    table.handle_heartbeat(self.now, heartbeat);
                }
                if self.has_other_receiver {
                    table.handle_heard_nodes(self.now, &[NODE]);
                }
            }
            let (blocks, missing) = (&self.blocks, self.blocks.get_positions());
            let scope = Scope {
                queued_nodes: Some(&self.queued_nodes),
                ..Scope::default()
            };
            (self.watch).update(self.now, &mut self.monitor, blocks, &missing, scope);
            while let Some(action) = self.monitor.poll_action() {
                self.execute_action(action);
            }
        }
        self.watch.get_verdict()
    }

    fn execute_action(&mut self, action: MonitorAction) {
        let now = self.now;
        match &action {
            MonitorAction::QueryLiveness(query) => {
                for (table, _) in &mut self.replicas {
                    table.handle_heard_nodes(now, &query.heard_nodes);
                    let reply = table.answer_query(now, query);
                    self.monitor.handle_liveness(now, &reply);
                }
                return;
            }
            MonitorAction::Ping { .. } if self.answers_pings => {
                self.answer_ping(now);
            }
            MonitorAction::ListAbsences { .. } => {
                if let Some(absences) = self.absences.clone() {
                    self.send_reply(None, false);
                    (self.monitor).handle_absences(now, NODE, VERSION, now, absences);
                }
            }
            _ => {}
        }
        self.requests.push(action);
    }

    fn answer_ping(&mut self, sent_at: Duration) {
        let reply = ProbeReply {
            node: Some(NODE),
            absence_revision: None,
        };
        self.monitor
            .handle_ping_result(self.now, NODE, sent_at, Some(reply));
    }

    fn send_reply(&mut self, pull_age_s: Option<u64>, has_pending_pulls: bool) {
        let reply = Reply {
            oldest_pull_at: pull_age_s.map(|age_s| self.now - Duration::from_secs(age_s)),
            has_pending_pulls,
        };
        self.monitor.handle_reply(self.now, NODE, reply);
    }

    /// Takes over from an agent for which the holder has been suspect for `duration`.
    fn inherit_failure(&mut self, duration: Duration) {
        let mut handover = Handover::new(Duration::ZERO, Duration::ZERO);
        let evidence = HolderEvidence {
            silence: SUSPICION_TIMEOUT,
            unsupported: self.blocks.get_positions(),
            overdue_nodes: vec![NODE],
            ..HolderEvidence::default()
        };
        for time in [Duration::ZERO, duration] {
            handover.add_evidence(time, evidence.clone(), true);
        }
        (self.watch).inherit_evidence(self.now, handover.get_evidence(duration));
    }

    /// Takes over from an agent that has had no evidence of any holder for `silence_s`.
    fn inherit_silence(&mut self, silence_s: u64) {
        let handover = Handover::new(Duration::ZERO, Duration::ZERO);
        let evidence = handover.get_evidence(Duration::from_secs(silence_s));
        self.watch.inherit_evidence(self.now, evidence);
    }

    fn refuse_segment(&mut self, reason: Absence) {
        self.absences = Some(Absences {
            segments: [(reason, (3..4).into())].into(),
            ..Absences::default()
        });
        self.answers_pings = true;
        self.monitor.handle_negative_reply(self.now, NODE, VERSION);
    }
}

#[test]
fn holder_with_heartbeats_gets_no_request() {
    let mut reader = Reader::new(&[true]);
    assert_eq!(reader.run(100), &Verdict::default());
    assert_eq!(reader.requests, []);
}

#[test]
fn pings_replace_the_heartbeats_without_a_handshake() {
    let mut reader = Reader::new(&[]);
    reader.answers_pings = true;
    assert!(reader.run(100).reported.is_empty());
    let is_ping = |action: &MonitorAction| matches!(action, MonitorAction::Ping { .. });
    assert!(reader.requests.len() == 12 && reader.requests.iter().all(is_ping));
}

#[test]
fn silent_holder_is_lost_only_if_its_lease_has_expired_at_every_replica() {
    for (replicas, expected) in [
        (&[false; 2][..], true),
        (&[false, true], false),
        (&[], false),
    ] {
        let mut reader = Reader::new(replicas);
        reader.monitor.handle_attempt(Duration::ZERO, NODE);
        assert!(reader.run(19).reported.is_empty());
        assert!(!reader.run(2).reported.is_empty());
        reader.run(3);
        for _ in 0..60 {
            assert_eq!(reader.run(1).is_lost, expected, "{replicas:?}");
        }
    }
}

#[test]
fn restarted_replica_neither_confirms_nor_prevents_a_loss() {
    let mut reader = Reader::new(&[false; 2]);
    reader.run(15);
    reader.replicas[0].0 = HeartbeatTable::new(reader.now);
    assert!(reader.run(9).is_lost);
    reader.replicas.pop();
    assert!(!reader.run(9).is_lost);
    assert!(reader.run(6).is_lost);
}

#[test]
fn one_reply_in_each_20_s_keeps_the_lease_at_the_replicas() {
    let (mut reader, mut query) = (Reader::new(&[false]), LivenessQuery::default());
    query.watched_nodes.push(NODE);
    for time_s in 1..400 {
        reader.run(1);
        if time_s % 19 == 0 {
            reader.send_reply(None, false);
        }
        let reply = reader.replicas[0].0.answer_query(reader.now, &query);
        assert!(!reply.late_nodes[0].1.is_expired, "at {time_s} s");
    }
}

#[test]
fn reply_from_before_an_idle_time_renews_no_lease() {
    let mut reader = Reader::new(&[false]);
    assert!(reader.run(25).is_lost);
    // The holder returns for one read, and fails again before the next.
    reader.now += Duration::from_secs(5);
    reader.send_reply(None, false);
    reader.now += Duration::from_secs(1);
    reader.watch = reader.blocks.create_watch(VERSION, reader.now);
    reader.watch.set_address(NODE, ADDRESS);
    assert!(reader.run(22).is_lost);
}

#[test]
fn lease_from_before_an_idle_time_delays_no_confirmation() {
    for has_earlier_reply in [false, true] {
        let mut reader = Reader::new(&[false]);
        if has_earlier_reply {
            reader.send_reply(None, false);
        }
        // An agent serves the reads of these 100 s, and has waited for the holder during the last 8.
        for _ in 0..100 {
            reader.now += Duration::from_secs(1);
            reader.replicas[0].0.handle_tick(reader.now);
        }
        reader.inherit_failure(Duration::from_secs(2));
        assert!(!reader.run(13).reported.is_empty());
        assert!(reader.run(4).is_lost, "{has_earlier_reply}");
    }
}

#[test]
fn evidence_from_before_a_pause_shows_no_loss() {
    let mut reader = Reader::new(&[false]);
    assert!(reader.run(30).is_lost);
    reader.now += Duration::from_secs(10);
    reader.replicas.clear();
    let verdict = reader.run(1);
    assert!(!verdict.is_lost && !verdict.reported.is_empty());
}

#[test]
fn pause_postpones_a_report_by_its_duration() {
    let mut reader = Reader::new(&[]);
    reader.run(15);
    reader.now += Duration::from_secs(100);
    assert!(reader.run(4).reported.is_empty());
    assert!(!reader.run(1).reported.is_empty());
}

#[test]
fn pause_during_a_ping_does_not_slow_the_later_ones() {
    let mut reader = Reader::new(&[]);
    reader.run(9);
    let sent_at = reader.now;
    reader.now += Duration::from_secs(100);
    reader.answer_ping(sent_at);
    reader.run(20);
    assert_eq!(reader.requests.len(), 4);
}

#[test]
fn failure_ends_only_with_strong_evidence() {
    for has_error in [false, true] {
        let mut reader = Reader::new(&[true]);
        reader.monitor.handle_attempt(Duration::ZERO, NODE);
        reader.run(9);
        if has_error {
            reader.monitor.handle_error(reader.now, NODE);
        }
        reader.send_reply(Some(1), true);
        assert!(reader.monitor.is_failing(NODE));
        reader.send_reply(Some(2), true);
        assert!(!reader.monitor.is_failing(NODE));
        reader.monitor.handle_error(reader.now, NODE);
        reader.monitor.handle_complete_response(reader.now, NODE);
        assert!(!reader.monitor.is_failing(NODE));
    }
}

#[test]
fn idle_connection_answers_no_pull_of_another() {
    let mut reader = Reader::new(&[true]);
    reader.monitor.handle_attempt(Duration::ZERO, NODE);
    for _ in 0..21 {
        reader.run(1);
        reader.send_reply(None, true);
    }
    assert!(!reader.run(0).reported.is_empty());
    assert_eq!(reader.run(0).cut_off_nodes, [NODE]);
}

#[test]
fn test_follows_a_ping_reply_and_withdraws_the_report() {
    let mut reader = Reader::new(&[false]);
    reader.run(60);
    let find_test = |reader: &Reader| {
        reader.requests.iter().find_map(|action| match action {
            MonitorAction::Test(test) => Some(test.blocks[0].1.clone()),
            _ => None,
        })
    };
    assert_eq!(find_test(&reader), None);
    reader.answers_pings = true;
    assert!(!reader.run(7).is_lost);
    let expected = RangeSet::from(LEAVES.start..LEAVES.start + MAX_TEST_LEAF_COUNT);
    assert_eq!(find_test(&reader), Some(expected));

    reader.send_reply(Some(0), false);
    reader.monitor.handle_complete_response(reader.now, NODE);
    assert!(reader.run(1).reported.is_empty());
}

#[test]
fn test_that_fails_its_proof_is_followed_by_one_of_unlisted_leaves() {
    let mut reader = Reader::new(&[true]);
    reader.monitor.handle_error(Duration::ZERO, NODE);
    (reader.answers_pings, reader.absences) = (true, Some(Absences::default()));
    reader.run(9);
    reader.monitor.handle_error(reader.now, NODE);
    let damaged = LEAVES.start..LEAVES.start + 64;
    reader.absences.as_mut().unwrap().leaves = vec![(3, Absence::Damaged, damaged.clone().into())];
    reader.run(3);
    assert!(matches!(reader.requests.last(),
        Some(MonitorAction::Test(test)) if test.blocks[0].1.find_next(0) == Some(damaged.end)));
}

#[test]
fn listed_range_is_lost_only_for_a_final_reason() {
    for (absence, reason, is_lost) in [
        (Absence::NotHeld, UnavailableReason::Missing, true),
        (Absence::Damaged, UnavailableReason::Corrupt, true),
        (Absence::TimedOut, UnavailableReason::Unreachable, true),
        (Absence::Blocked, UnavailableReason::Unreachable, false),
        (Absence::Untested, UnavailableReason::Unreachable, false),
        (Absence::Unready, UnavailableReason::Unreachable, false),
    ] {
        let mut reader = Reader::new(&[true]);
        reader.refuse_segment(absence);
        assert!(reader.run(12).reported.is_empty());
        let expected = vec![(reason, reader.blocks.get_positions())];
        let verdict = reader.run(1);
        assert_eq!((&verdict.reported, verdict.is_lost), (&expected, is_lost));

        reader.absences = Some(Absences::default());
        assert!(reader.run(3).reported.is_empty());
    }
}

#[test]
fn change_of_the_fault_does_not_restart_the_clock() {
    let mut reader = Reader::new(&[false]);
    reader.run(19);
    reader.monitor.handle_complete_response(reader.now, NODE);
    reader.absences = Some(Absences::default());
    assert!(reader.run(5).unsupported.is_empty());
    reader.refuse_segment(Absence::Blocked);
    assert!(!reader.run(1).reported.is_empty());
}

#[test]
fn list_of_another_holder_does_not_continue_the_clock() {
    // Without a replica, `NODE` is suspect for one check before each ping.
    let (mut reader, erased_node) = (Reader::new(&[]), NodeId(8));
    reader.answers_pings = true;
    (reader.watch).add_holdings(erased_node, &reader.blocks.get_positions());
    let absences = Absences {
        segments: [(Absence::NotHeld, (3..4).into())].into(),
        ..Absences::default()
    };
    (reader.monitor).handle_absences(reader.now, erased_node, VERSION, reader.now, absences);
    while reader.now < Duration::from_secs(60) {
        let verdict = reader.run_for(Duration::from_millis(250));
        assert_eq!(verdict.reported, []);
    }
}

#[test]
fn holder_that_has_stopped_listing_a_range_is_pinged_before_it_is_suspect() {
    let mut reader = Reader::new(&[]);
    reader.refuse_segment(Absence::Blocked);
    assert!(!reader.run(20).reported.is_empty());
    reader.absences = Some(Absences::default());
    reader.run(3);
    while reader.now < Duration::from_secs(60) {
        let verdict = reader.run_for(Duration::from_millis(250));
        assert_eq!(verdict.reported, []);
    }
}

#[test]
fn refusal_of_a_test_withdraws_the_report_of_the_unlisted_leaves() {
    let mut reader = Reader::new(&[true]);
    reader.monitor.handle_error(Duration::ZERO, NODE);
    assert!(!reader.run(21).reported.is_empty());
    let damaged = RangeSet::from(LEAVES.start..LEAVES.start + 64);
    let positions = reader.blocks.locate_leaves(3, &damaged);
    reader.absences = Some(Absences {
        leaves: vec![(3, Absence::Damaged, damaged)],
        ..Absences::default()
    });
    reader.answers_pings = true;
    reader.send_reply(Some(0), false);
    (reader.monitor).handle_negative_reply(reader.now, NODE, VERSION);
    let expected = [(UnavailableReason::Corrupt, positions)];
    assert_eq!(reader.run(1).reported, expected);
}

#[test]
fn queued_holder_gets_no_request_and_is_judged_by_the_leader() {
    // Another worker keeps the lease, and no heartbeat arrives.
    let mut reader = Reader::new(&[false]);
    reader.has_other_receiver = true;
    reader.monitor.handle_attempt(Duration::ZERO, NODE);
    for is_suspect in [false, true, false] {
        let source = ThrottledSource {
            node: NODE,
            address: ADDRESS,
            is_admitted: false,
            is_unresponsive: is_suspect,
            waiter_count: 1,
            receiver_count: 1,
            has_announced: true,
        };
        reader.queued_nodes.insert(NODE, source);
        assert_eq!(reader.run(30).reported.is_empty(), !is_suspect);
    }
    assert_eq!(reader.requests, []);
}

#[test]
fn lists_that_no_watch_reads_are_discarded() {
    let mut reader = Reader::new(&[true]);
    reader.refuse_segment(Absence::NotHeld);
    for version in (2..100).map(VersionId) {
        (reader.monitor).handle_negative_reply(reader.now, NODE, version);
        reader.run(10);
    }
    let versions = Vec::from_iter(reader.monitor.holders[&NODE].lists.keys().map(|it| it.0));
    assert_eq!(versions, [VERSION.0, 98, 99]);
}

#[test]
fn path_timeout_causes_one_ping_of_each_needed_holder() {
    let mut reader = Reader::new(&[true]);
    reader.answers_pings = true;
    reader.run(6);
    reader.monitor.handle_path_timeout(reader.now, None);
    reader.run(60);
    assert!(matches!(reader.requests[..], [MonitorAction::Ping { .. }]));
}

#[test]
fn unidentified_replies_renew_no_lease() {
    let mut reader = Reader::new(&[false]);
    reader.monitor.handle_error(Duration::ZERO, NODE);
    for _ in 0..5 {
        reader.run(5);
        let reply = Reply {
            oldest_pull_at: Some(reader.now),
            has_pending_pulls: true,
        };
        (reader.monitor).handle_unidentified_reply(reader.now, NODE, reply);
    }
    assert!(reader.run(1).is_lost);
}

#[test]
fn first_replica_to_answer_after_a_pause_confirms_no_loss() {
    let mut reader = Reader::new(&[false, true]);
    reader.monitor.handle_error(Duration::ZERO, NODE);
    assert!(!reader.run(30).reported.is_empty());
    reader.now += Duration::from_secs(60);
    let mut renewing_replica = reader.replicas.pop().unwrap();
    assert!(!reader.run_for(QUERY_INTERVAL - CHECK_INTERVAL).is_lost);
    renewing_replica.0.handle_tick(reader.now);
    reader.replicas.push(renewing_replica);
    assert!(!reader.run(10).is_lost);
}

#[test]
fn list_from_before_a_request_says_nothing_about_its_segments() {
    let mut reader = Reader::new(&[false]);
    reader.refuse_segment(Absence::NotHeld);
    reader.run(1);
    // The holder publishes the segment, and fails.
    (reader.answers_pings, reader.absences) = (false, None);
    reader.watch = reader.blocks.create_watch(VERSION, reader.now);
    reader.watch.set_address(NODE, ADDRESS);
    assert_eq!(reader.run(18).reported, []);
    let expected = [(
        UnavailableReason::Unreachable,
        reader.blocks.get_positions(),
    )];
    assert_eq!(reader.run(3).reported, expected);
}

#[test]
fn refusal_of_a_test_withdraws_no_report_while_another_pull_is_overdue() {
    let mut reader = Reader::new(&[true]);
    reader.monitor.handle_attempt(Duration::ZERO, NODE);
    assert_ne!(reader.run(21).reported, []);
    reader.send_reply(Some(0), true);
    (reader.monitor).handle_negative_reply(reader.now, NODE, VERSION);
    assert_ne!(reader.run(1).reported, []);
}
