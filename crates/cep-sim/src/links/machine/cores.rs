//! The cores of a machine, as one server that sending, receiving and writing share.

use std::collections::VecDeque;
use std::time::Duration;

use crate::links::messages::Job;

/// The inverse of the share of each kind of job. Each task is a process, and the agent has few threads.
const COST_FACTORS: [u32; 3] = [2, 2, 1];

impl Job {
    fn get_kind(&self) -> usize {
        match self {
            Self::Send(_) => 0,
            Self::Receive(..) => 1,
            Self::Write(_) => 2,
        }
    }
}

#[derive(Default)]
pub(super) struct Cores {
    queues: [VecDeque<Job>; 3],
    /// The weighted time that each kind of job has had, and its value for the last job that has started.
    virtual_times: [Duration; 3],
    virtual_now: Duration,
    pub is_running: bool,
    pub busy_time: Duration,
}

impl Cores {
    pub fn push_job(&mut self, job: Job) {
        let kind = job.get_kind();
        self.virtual_times[kind] = self.virtual_times[kind].max(self.virtual_now);
        self.queues[kind].push_back(job);
    }

    pub fn pop_job(&mut self) -> Option<Job> {
        let kinds = (0..self.queues.len()).filter(|&kind| !self.queues[kind].is_empty());
        let kind = kinds.min_by_key(|&kind| self.virtual_times[kind])?;
        self.virtual_now = self.virtual_times[kind];
        self.queues[kind].pop_front()
    }

    pub fn record_cost(&mut self, job: &Job, duration: Duration) {
        self.virtual_times[job.get_kind()] += duration * COST_FACTORS[job.get_kind()];
        self.busy_time += duration;
    }
}
