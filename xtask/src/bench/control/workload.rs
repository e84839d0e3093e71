//! The jobs of a site. Half of all tasks read one version with `mixed` selections.
//!
//! The other jobs have Zipf sizes and a version each, and are `disjoint`, `hotspot` or `basins`. Each
//! host also makes one small request.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cep_core::catalog::{Inventory, SealedVersion};
use cep_layout::{Extent, NodeId, Selection, SelectionItem};
use cep_messages::publication::PartSummary;
use cep_sim::links::{Log, Workload};
use rand::prelude::*;
use rayon::prelude::*;

use super::Arguments;
use crate::bench::metadata::run_generator;

const SMALL_REQUEST_BYTES: u64 = 64 << 10;
/// The time within which the small requests start, and the same with `--short`.
const SMALL_REQUEST_PERIODS: [Duration; 2] = [Duration::from_secs(60), Duration::from_secs(8)];

/// Prints one workload per job. A field has 2.1 GB, and the mean request about 8 GB.
const GENERATOR: &str = "
import dataclasses, json, sys, generate
task_count, holder_count, job_count, seed = map(int, sys.argv[1:])
def build(kind, tasks, holders, fields, seed):
    generate.SCALES['full'] = dataclasses.replace(
        generate.SCALES['full'], worker_count=tasks, holder_count=holders, field_count=fields,
        hot_bytes=8 * 10**9, request_bytes=12 * 10**9)
    workload = generate.build_workload(kind, 'full', seed)
    return vars(workload) | {'holders': [*map(vars, workload.holders)], 'workers': [*map(vars, workload.workers)]}
jobs = [build('mixed', task_count // 2, holder_count, 140 * holder_count, seed)]
total = sum(1 / rank for rank in range(1, job_count))
for rank in range(1, job_count):
    share = lambda end: round((task_count - task_count // 2) * sum(1 / r for r in range(1, end)) / total)
    tasks = share(rank + 1) - share(rank)
    kind = ('basins', 'disjoint', 'hotspot')[rank % 3]
    fields = 4 * tasks + 8 if kind == 'disjoint' else max(2100, tasks)
    if tasks:
        jobs.append(build(kind, tasks, max(3, min(fields // (16 if kind == 'disjoint' else 64), holder_count)), fields, 1000 * seed + rank))
json.dump(jobs, sys.stdout)
";

/// Prints the one job of `--short`. A host has about 2 GB.
const SHORT_GENERATOR: &str = "
import dataclasses, json, sys, generate
task_count, holder_count, _, seed = map(int, sys.argv[1:])
generate.SCALES['short'] = dataclasses.replace(
    generate.SCALES['site-100'], worker_count=task_count, holder_count=holder_count, field_count=25 * holder_count)
workload = generate.build_workload('mixed', 'short', seed)
json.dump([vars(workload) | {'holders': [*map(vars, workload.holders)], 'workers': [*map(vars, workload.workers)], 'hosts': []}], sys.stdout)
";

pub struct Job {
    pub version: SealedVersion,
    /// The part of each holder of the version.
    pub parts: Vec<(NodeId, PartSummary)>,
}

#[derive(Clone)]
pub struct Request {
    pub job: usize,
    pub host: usize,
    pub selection: Arc<Selection>,
    /// Set for a small request, which starts later than the jobs and is a receiver of its own.
    pub start: Option<Duration>,
}

impl Request {
    pub fn get_extent(&self) -> &Extent {
        self.selection.items()[0].get_extent()
    }
}

pub struct Site {
    /// The replicated state that has the versions of `jobs`. Holder `i` has `NodeId(i)`.
    pub log: Log,
    pub jobs: Vec<Job>,
    /// The tasks without agents, or else the agents' receivers, in the order of their hosts.
    pub receivers: Vec<Request>,
    /// The tasks with agents, each with the index of its receiver, in the order of those.
    pub delegated: Vec<(usize, Request)>,
}

pub fn generate_site(arguments: &Arguments) -> Result<Site> {
    let task_count = arguments.hosts * arguments.tasks_per_host;
    let counts = [
        task_count,
        arguments.holders,
        arguments.jobs,
        arguments.seed,
    ];
    let generator = [GENERATOR, SHORT_GENERATOR][usize::from(arguments.short)];
    let workloads: Vec<Workload> = run_generator(generator, &counts.map(|it| it.to_string()))?;
    let mut rng = StdRng::seed_from_u64(arguments.seed as u64);
    let mut site = Site {
        log: Log::default(),
        jobs: Vec::new(),
        receivers: Vec::new(),
        delegated: Vec::new(),
    };
    let mut nodes = Vec::from_iter((0..arguments.holders as u64).map(NodeId));
    for (job, workload) in workloads.iter().enumerate() {
        nodes.shuffle(&mut rng);
        let holders = nodes.iter().zip(&workload.holders);
        let holders = holders.filter(|(_, holder)| !holder.extent.is_empty());
        let parts = Vec::from_iter(holders.map(|(&node, holder)| {
            let part = PartSummary {
                name: "data".into(),
                file_length: workload.dataset_bytes,
                extent: holder.extent.clone(),
                root: Default::default(),
            };
            (node, part)
        }));
        let inventories = parts
            .iter()
            .map(|(node, part)| Inventory::new(*node, node.to_string(), vec![part.clone()]));
        let name = format!("job{job}@v1").parse()?;
        let version = site.log.seal_version(name, inventories.collect())?;
        site.jobs.push(Job { version, parts });
        let create_request = |worker: &cep_sim::links::Node| {
            Ok(Request {
                job,
                host: 0,
                start: None,
                selection: create_selection(worker.extent.clone())?,
            })
        };
        let requests: Result<Vec<_>> = workload.workers.par_iter().map(create_request).collect();
        let mut requests = requests?;
        requests.shuffle(&mut rng);
        site.receivers.append(&mut requests);
    }
    // A batch system packs the tasks of a job onto hosts.
    for (index, request) in site.receivers.iter_mut().enumerate() {
        request.host = index / arguments.tasks_per_host;
    }
    for tasks in std::mem::take(&mut site.receivers).chunks(arguments.tasks_per_host) {
        match arguments.agents {
            true => delegate_tasks(&mut site, tasks)?,
            false => site.receivers.extend_from_slice(tasks),
        }
        let offset = rng.random_range(0..workloads[0].dataset_bytes - SMALL_REQUEST_BYTES);
        let period = SMALL_REQUEST_PERIODS[usize::from(arguments.short)];
        site.receivers.push(Request {
            job: 0,
            host: tasks[0].host,
            selection: create_selection((offset..offset + SMALL_REQUEST_BYTES).into())?,
            start: Some(period.mul_f64(rng.random())),
        });
    }
    Ok(site)
}

fn create_selection(extent: Extent) -> Result<Arc<Selection>> {
    Ok(Arc::new(Selection::new([SelectionItem::new(
        0,
        Some(extent),
    )])?))
}

/// Adds the `tasks` of one host to `site`. Those of one job share a receiver, as in `cep agent`.
fn delegate_tasks(site: &mut Site, tasks: &[Request]) -> Result<()> {
    for tasks in tasks.chunk_by(|left, right| left.job == right.job) {
        add_receiver(site, tasks)?;
    }
    Ok(())
}

/// Adds a receiver for `tasks`. If their union is too irregular, it adds one for each half of them.
fn add_receiver(site: &mut Site, tasks: &[Request]) -> Result<()> {
    let extents = tasks.iter().map(|task| task.get_extent().clone());
    let Ok(union) = Extent::from_extents(extents.collect()) else {
        let (first, second) = tasks.split_at(tasks.len() / 2);
        return add_receiver(site, first).and_then(|()| add_receiver(site, second));
    };
    let index = site.receivers.len();
    site.receivers.push(Request {
        selection: create_selection(union)?,
        ..tasks[0].clone()
    });
    (site.delegated).extend(tasks.iter().map(|task| (index, task.clone())));
    Ok(())
}

impl Site {
    /// Iterates over the receivers, and then the delegated tasks.
    pub fn iter_requests(&self) -> impl Iterator<Item = &Request> {
        (self.receivers.iter()).chain(self.delegated.iter().map(|(_, task)| task))
    }

    /// Returns the item `index` of [`Self::iter_requests`].
    pub fn get_request(&self, index: usize) -> &Request {
        let get_task = || &self.delegated[index - self.receivers.len()].1;
        self.receivers.get(index).unwrap_or_else(get_task)
    }

    /// Returns the indexes in [`Self::iter_requests`] of the tasks that are delegated to `receiver`.
    pub fn find_delegated(&self, receiver: usize) -> Range<usize> {
        let find = |receiver| self.delegated.partition_point(|task| task.0 < receiver);
        self.receivers.len() + find(receiver)..self.receivers.len() + find(receiver + 1)
    }
}
