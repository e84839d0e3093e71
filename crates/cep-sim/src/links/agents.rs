//! Shared hosts. As an agent does, each has one receiver per job for the union of its tasks' selections.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_layout::Extent;

use super::{Node, Workload, WorkloadError};

/// The bounds of the time from the start of a receiver to its replacement, which doubles each time.
const MIN_REPLACEMENT_DELAY: Duration = Duration::from_millis(20);
const MAX_REPLACEMENT_DELAY: Duration = Duration::from_secs(1);

impl Workload {
    /// Replaces the workers of each shared host by one per job. The first has the ID of the host.
    pub fn merge_hosts(mut self) -> Result<Self, WorkloadError> {
        let mut groups = BTreeMap::<usize, Vec<Vec<Node>>>::new();
        for task in self.workers.extract_if(.., |worker| worker.host.is_some()) {
            let id = task.host.clone().unwrap_or_default();
            let index = self.hosts.iter().position(|host| host.id == id);
            let jobs = groups.entry(index.ok_or(WorkloadError::UnknownHost(id))?);
            let jobs = jobs.or_default();
            match jobs.iter_mut().find(|tasks| tasks[0].job == task.job) {
                Some(tasks) => tasks.push(task),
                None => jobs.push(vec![task]),
            }
        }
        for (index, jobs) in groups {
            let host = &self.hosts[index];
            for (job_index, tasks) in jobs.into_iter().enumerate() {
                self.workers.push(Node {
                    id: match job_index {
                        0 => host.id.clone(),
                        _ => format!("{}-{job_index}", host.id),
                    },
                    upload_bytes_per_s: host.upload_bytes_per_s,
                    download_bytes_per_s: host.download_bytes_per_s,
                    rack: host.rack.clone(),
                    ..merge_tasks(tasks)?
                });
            }
        }
        Ok(self)
    }
}

/// Returns the receiver of the nonempty `tasks`.
fn merge_tasks(mut tasks: Vec<Node>) -> Result<Node, WorkloadError> {
    tasks.sort_by_key(|task| task.start);
    let mut receiver = tasks[0].clone();
    receiver.tasks = Vec::from_iter(tasks.iter().map(|task| (task.start, task.extent.clone())));
    let (mut time, mut delay) = (receiver.start, MIN_REPLACEMENT_DELAY);
    let mut tasks = tasks.into_iter().peekable();
    while let Some(next) = tasks.peek() {
        time = time.max(next.start);
        let started = std::iter::from_fn(|| tasks.next_if(|task| task.start <= time));
        let extents = started.map(|task| task.extent);
        receiver.extent = Extent::from_extents(extents.chain([receiver.extent]).collect())?;
        let previous = receiver.unions.last();
        if previous.is_none_or(|(_, union)| union.byte_count() < receiver.extent.byte_count()) {
            receiver.unions.push((time, receiver.extent.clone()));
            (time, delay) = (time + delay, MAX_REPLACEMENT_DELAY.min(2 * delay));
        }
    }
    Ok(receiver)
}
