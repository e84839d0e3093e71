//! The receivers of each job, and its own time scale.
//!
//! A job is planned as if it had its share of each link to itself: its remaining time, its rounds
//! and the backlogs that its searches see do not depend on the lengths of other jobs.

use cep_messages::share::Share;
use rustc_hash::FxHashMap;
use slotmap::SecondaryMap;

use crate::peers::PeerKey;
use crate::time_scale::TimeScale;

#[derive(Debug, Default)]
pub struct Job {
    pub receivers: Vec<PeerKey>,
    pub time_scale: TimeScale,
    /// The time that its sources need at least, as of the last tick.
    pub source_s: f64,
    /// The time of the last update of `time_scale`, and the number of its workers that were
    /// downloading then.
    pub updated_at: f64,
    pub active_count: usize,
    /// The mean size of their requests.
    pub mean_bytes: f64,
    /// The requests that have started since.
    pub joined_count: usize,
}

impl Job {
    /// Returns whether `time_scale` is a round old, or the requests have doubled since its update.
    pub fn is_outdated(&self, now: f64) -> bool {
        self.joined_count > self.active_count || now > self.updated_at + self.time_scale.round_s
    }
}

#[derive(Debug, Default)]
pub struct Jobs {
    jobs: FxHashMap<Share, Job>,
    /// The index of each receiver in [`Job::receivers`].
    indexes: SecondaryMap<PeerKey, usize>,
}

impl std::ops::Index<Share> for Jobs {
    type Output = Job;

    fn index(&self, share: Share) -> &Job {
        &self.jobs[&share]
    }
}

impl std::ops::IndexMut<Share> for Jobs {
    fn index_mut(&mut self, share: Share) -> &mut Job {
        let job = self.jobs.get_mut(&share);
        job.expect("a job exists while it has a receiver")
    }
}

impl Jobs {
    pub fn add_receiver(&mut self, key: PeerKey, share: Share) {
        let receivers = &mut self.jobs.entry(share).or_default().receivers;
        self.indexes.insert(key, receivers.len());
        receivers.push(key);
    }

    pub fn remove_receiver(&mut self, key: PeerKey, share: Share) {
        let Some(index) = self.indexes.remove(key) else {
            return;
        };
        let receivers = &mut self[share].receivers;
        receivers.swap_remove(index);
        match receivers.get(index) {
            Some(&moved) => self.indexes[moved] = index,
            None if index == 0 => drop(self.jobs.remove(&share)),
            None => {}
        }
    }

    pub fn list_shares(&self) -> Vec<Share> {
        self.jobs.keys().copied().collect()
    }

    /// Iterates over the jobs that were downloading at their last update.
    pub fn iter_active(&self) -> impl Iterator<Item = (Share, &Job)> {
        let jobs = self.jobs.iter().map(|(&share, job)| (share, job));
        jobs.filter(|(_, job)| job.active_count > 0)
    }
}
