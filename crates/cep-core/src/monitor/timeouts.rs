//! Every duration of the failure detector.

use std::time::Duration;

/// A holder is suspect when an attempt has been unanswered, or it has shown no sign of life, for
/// this long. Evidence of a loss is also valid for this long.
pub const SUSPICION_TIMEOUT: Duration = Duration::from_secs(8);
/// A range is reported once it has been unsupported for this long.
pub(super) const REPORT_DELAY: Duration = Duration::from_secs(12);
/// The time from the failure of a range's last holder to its report, and the length of a lease.
pub const UNAVAILABLE_THRESHOLD: Duration = SUSPICION_TIMEOUT.saturating_add(REPORT_DELAY);
/// A task watches a range by itself once its agent has found that unsupported for this long.
pub(super) const HANDOVER_DELAY: Duration = Duration::from_secs(6);
/// The time from the earliest failure that an agent can have missed to its report by a task.
pub(super) const INHERITED_REPORT_DEADLINE: Duration = Duration::from_secs(27);
/// A holder that was already failing when a watch started is suspect within this time.
pub(super) const INHERITED_FAILURE_TIMEOUT: Duration =
    SUSPICION_TIMEOUT.saturating_add(PROMPT_REPLY_LIMIT);
/// The interval of liveness queries.
pub const QUERY_INTERVAL: Duration = Duration::from_secs(3);
/// The shortest interval of the requests for one list of absences.
pub(super) const LIST_INTERVAL: Duration = Duration::from_secs(2);
/// The interval of the pings and of the tests of one holder. A report is withdrawn within this time,
/// [`PROMPT_REPLY_LIMIT`] and a few checks after the holder's return.
pub(super) const TEST_INTERVAL: Duration = Duration::from_secs(5);
/// A holder without a queue answers a ping, or starts its response to a pull, within this time.
pub(super) const PROMPT_REPLY_LIMIT: Duration = Duration::from_secs(2);
/// A path that works has carried a request and its acknowledgement within this time.
pub const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval at which a reader updates its watch.
pub const CHECK_INTERVAL: Duration = Duration::from_millis(400);

/// Returns whether `event` has occurred less than `age` before `time`.
pub(super) fn is_recent(event: Option<Duration>, time: Duration, age: Duration) -> bool {
    event.is_some_and(|event| time < event + age)
}
