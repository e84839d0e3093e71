//! Histories of one run of Raft, and of runs that continue from one backup.

use super::*;

/// Returns `history` with `entry_count` more entries of `term`. With a `time`, the second is a marker.
fn extend_history(
    history: &LogHistory,
    term: u64,
    entry_count: u64,
    time: Option<u64>,
) -> LogHistory {
    let mut history = history.clone();
    for offset in 0..entry_count {
        let index = history.last.index + 1;
        let marker = time.filter(|_| offset == 1).map(|time| TermMarker {
            term,
            nonce: time,
            time,
        });
        history.append_entry(LogPosition { term, index }, marker);
    }
    history
}

fn commit_history(mut history: LogHistory) -> LogHistory {
    history.mark_committed();
    history
}

fn create_backup() -> LogHistory {
    extend_history(&LogHistory::default(), 1, 5, Some(10))
}

/// Returns the history of a snapshot of a format without markers.
fn create_converted_history(term: u64, index: u64) -> LogHistory {
    let mut history = LogHistory::default();
    history.append_entry(LogPosition { term, index }, None);
    commit_history(history)
}

#[test]
fn cursor_is_contained_only_in_the_logs_that_continue_it() {
    let backup = create_backup();
    let lost = extend_history(&backup, 1, 2, None);
    let elected = extend_history(&lost, 2, 9, Some(20));
    let restored = extend_history(&backup, 2, 20, Some(30));
    let unmarked = create_converted_history(1, 5);
    let histories = [&backup, &lost, &elected, &restored, &unmarked];
    for (history, expected) in histories.into_iter().zip([
        [true, false, false, false, false],
        [true, true, false, false, false],
        [true, true, true, false, false],
        [true, false, false, true, false],
        [false; 5],
    ]) {
        let actual = histories.map(|other| history.contains(other.get_cursor()));
        assert_eq!(actual, expected, "{history:?}");
    }
}

#[test]
fn old_logs_and_uncommitted_entries_of_one_run_do_not_diverge() {
    let backup = create_backup();
    let second = extend_history(&backup, 2, 1, None);
    let fourth = extend_history(&second, 4, 1, None);
    let mut histories = vec![
        LogHistory::default(),
        extend_history(&backup, 1, 9, None),
        extend_history(&backup, 3, 1, None),
        // Term 4 commits the entry of term 2, and then loses its marker.
        commit_history(second.clone()),
        extend_history(&second, 4, 2, Some(40)),
        commit_history(backup),
    ];
    let mut latest = fourth;
    for term in 5..3 * MAX_TERM_COUNT as u64 {
        latest = commit_history(extend_history(&latest, term, 3, Some(term * 10)));
        if term % 500 == 5 {
            histories.push(latest.clone());
        }
    }
    for (left_index, left) in histories.iter().enumerate() {
        for (right_index, right) in histories.iter().enumerate() {
            assert!(!left.diverges_from(right), "{left_index}, {right_index}");
        }
    }
}

#[test]
fn a_log_from_before_a_restore_diverges_whatever_its_term_and_length() {
    let backup = create_backup();
    let current = extend_history(&backup, 3, 4, Some(50));
    for old_entry_count in 0..8 {
        let old = extend_history(&backup, 1, old_entry_count, None);
        // Raft truncates these entries, unless they are in a snapshot.
        assert!(!old.diverges_from(&current));
        let compacted = commit_history(old.clone());
        assert_eq!(compacted.diverges_from(&current), old_entry_count > 0);
        for (term, entry_count) in (2..5).flat_map(|term| [(term, 2), (term, 4), (term, 9)]) {
            assert!(extend_history(&old, term, entry_count, Some(20)).diverges_from(&current));
            let unmarked = extend_history(&old, term, entry_count, None);
            assert_eq!(unmarked.diverges_from(&current), term >= 3);
        }
    }
}

#[test]
fn a_converted_snapshot_diverges_only_if_it_extends_into_a_marked_term() {
    let upgraded = extend_history(&create_converted_history(2, 10), 2, 5, None);
    let current = extend_history(&upgraded, 3, 20, Some(50));
    for (term, index, expected) in [(1, 4, false), (2, 15, false), (2, 16, true), (7, 90, true)] {
        let converted = create_converted_history(term, index);
        assert_eq!(converted.diverges_from(&current), expected, "index {index}");
    }
}

#[test]
fn only_a_more_recent_history_of_a_majority_supersedes_another() {
    let [old, current, other] =
        [20, 30, 40].map(|time| extend_history(&create_backup(), 2, 3, Some(time)));
    assert!(old.is_superseded(&[&current, &current], 3));
    assert!(!old.is_superseded(&[&current, &current], 4));
    assert!(!old.is_superseded(&[&current, &other], 3));
    assert!(!current.is_superseded(&[&old, &old], 3));
}

#[test]
fn a_log_that_has_lost_the_marker_of_a_reused_term_diverges_once_that_term_has_served() {
    let deposed = extend_history(&create_backup(), 2, 1, None);
    let abandoned = extend_history(&deposed, 3, 9, Some(20));
    for (entry_count, expected) in [(2, false), (3, true)] {
        let current = extend_history(&create_backup(), 2, entry_count, Some(30));
        assert_eq!(abandoned.diverges_from(&current), expected);
    }
}
