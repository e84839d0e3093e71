//! What the tasks observe.

use std::collections::HashMap;
use std::time::Duration;

/// The interval of the timeline.
pub const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);

/// Times count from the start of the tasks.
#[derive(Default)]
pub struct Measurements {
    /// The first acknowledgement of each task, and the time from then until its first assignment.
    pub(super) acknowledged_at: Vec<Option<Duration>>,
    pub(super) first_assignment_delays: Vec<Option<Duration>>,
    /// The time from the start of each small request until its first assignment.
    pub small_request_delays: HashMap<usize, Duration>,
    pub reassignment_delays: Vec<Duration>,
    pub completion_times: Vec<Duration>,
    pub(super) leader_killed_at: Option<Duration>,
    /// The times of the attachments since the leader was killed.
    pub(super) reattachment_times: Vec<Duration>,
    /// The time of each receiver's first assignment after its attachment to the new leader.
    pub(super) replanned_at: HashMap<usize, Option<Duration>>,
    /// The attachments that no fault explains.
    pub(super) repeated_attachment_count: u64,
    pub report_count: u64,
    pub(super) assignment_count: u64,
    /// The last one of the first job.
    pub report_interval: Duration,
    /// The counts of reports and of assignments at the last line of the timeline.
    pub(super) sampled_counts: [u64; 2],
}

impl Measurements {
    pub fn new(task_count: usize) -> Self {
        Self {
            acknowledged_at: vec![None; task_count],
            first_assignment_delays: vec![None; task_count],
            ..Self::default()
        }
    }

    pub fn record_attachment(&mut self, now: Duration, task: usize) {
        if self.acknowledged_at[task].is_none() {
            self.acknowledged_at[task] = Some(now);
        } else if self.leader_killed_at.is_some() {
            self.reattachment_times.push(now);
            self.replanned_at.insert(task, None);
        } else {
            self.repeated_attachment_count += 1;
        }
    }

    pub fn record_assignments(&mut self, now: Duration, task: usize, count: usize) {
        self.assignment_count += count as u64;
        if let Some(start) = self.acknowledged_at[task].filter(|_| count > 0) {
            self.first_assignment_delays[task].get_or_insert(now - start);
            if let Some(time) = self.replanned_at.get_mut(&task) {
                time.get_or_insert(now);
            }
        }
    }

    pub fn record_leader_kill(&mut self, now: Duration) {
        self.leader_killed_at = Some(now);
    }
}
