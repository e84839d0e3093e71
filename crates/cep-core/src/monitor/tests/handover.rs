//! A watch that continues that of an agent.

use super::*;

#[test]
fn holder_that_has_served_since_the_handover_has_the_whole_timeout() {
    for silence_s in [1, 8, 19] {
        let mut reader = Reader::new(&[]);
        reader.inherit_silence(silence_s);
        reader.run(1);
        reader.monitor.handle_complete_response(reader.now, NODE);
        assert_eq!(reader.run(19).reported, [], "{silence_s}");
        assert_ne!(reader.run(2).reported, []);
    }
}

#[test]
fn absence_that_is_listed_after_the_handover_has_the_whole_delay() {
    for (silence_s, listed_at_s) in [(1, 10), (19, 1), (19, 6)] {
        let mut reader = Reader::new(&[true]);
        reader.inherit_silence(silence_s);
        reader.run(listed_at_s);
        reader.refuse_segment(Absence::NotHeld);
        assert_eq!(reader.run(12).reported, []);
        assert_ne!(reader.run(1).reported, []);
    }
}

#[test]
fn holder_that_never_answers_is_reported_early_only_to_meet_the_deadline() {
    for (silence_s, expected_s) in [(1, 20), (7, 20), (12, 15), (17, 10)] {
        let mut reader = Reader::new(&[]);
        reader.inherit_silence(silence_s);
        assert_eq!(reader.run(expected_s - 1).reported, [], "{silence_s}");
        assert_ne!(reader.run(2).reported, [], "{silence_s}");
    }
}

#[test]
fn inherited_failure_continues_its_clock_until_strong_evidence() {
    let mut reader = Reader::new(&[true]);
    reader.answers_pings = true;
    reader.inherit_failure(Duration::from_secs(7));
    assert_eq!(reader.run(5).reported, []);
    assert_ne!(reader.run(1).reported, []);
    reader.monitor.handle_complete_response(reader.now, NODE);
    assert_eq!(reader.run(1).reported, []);
}

#[test]
fn momentary_suspicions_of_an_agent_are_neither_due_nor_inherited() {
    let mut handover = Handover::new(Duration::ZERO, Duration::ZERO);
    for time_s in 0..60 {
        // Another holder is suspect at each status.
        let position = time_s % 8;
        let evidence = HolderEvidence {
            silence: SUSPICION_TIMEOUT,
            unsupported: (position..position + 1).into(),
            ..HolderEvidence::default()
        };
        let time = Duration::from_secs(time_s);
        handover.add_evidence(time, evidence, true);
        assert!(handover.collect_due_positions(time).is_empty() && !handover.is_expired(time));
        let inherited = handover.get_evidence(time + Duration::from_secs(4));
        assert_eq!(inherited.unsupported, []);
    }
}

#[test]
fn new_agent_withdraws_no_evidence_before_it_could_suspect_the_holders() {
    let (mut handover, positions) = (Handover::new(Duration::ZERO, Duration::ZERO), 0..9);
    let evidence = HolderEvidence {
        unsupported: positions.clone().into(),
        ..HolderEvidence::default()
    };
    handover.add_evidence(Duration::ZERO, evidence, true);
    let time = Duration::from_secs(19);
    handover.add_evidence(time, HolderEvidence::default(), false);
    assert_eq!(handover.collect_due_positions(time), positions.into());
    assert!(handover.is_expired(time));
}
