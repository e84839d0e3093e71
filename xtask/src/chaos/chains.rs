//! Versions with a parent, which are published, replicated and removed in random order under faults.
//!
//! The published files that no remaining version uses are deleted. At the end the publishers are lost, so
//! each remaining version needs the pinned copies that its removed ancestors have left.

use std::collections::BTreeMap;
use std::fs;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;

use super::cluster::{Cluster, OPERATION_TIMEOUT};
use super::holder_faults::DISRUPTIONS;
use super::load::request_whole_version;
use super::pinned_copies::{list_publishers, read_without_nodes, run_under_faults};
use super::steps::choose_weighted;
use super::version_faults::run_removal;
use crate::blackbox::cli::{retry_operation, run_with_statuses};
use crate::blackbox::dataset::Version;
use crate::blackbox::record::{Effect, Event};
use crate::blackbox::service::Service;

const FILE_BYTES: u64 = 300_007;
const VERSION_COUNT: usize = 5;

/// A version that is not removed.
struct Member {
    version: Arc<Version>,
    /// For each file, the index of its publication.
    publications: Vec<usize>,
}

struct Chain<'a> {
    cluster: &'a Cluster<'a>,
    seed: u64,
    members: Vec<Member>,
    /// The files that each version has published, and their holder.
    publications: Vec<(Version, &'a Service)>,
}

/// Builds and shortens a chain, and reads its versions with and without their publishers.
pub fn run_episode<'a>(cluster: &'a Cluster<'a>, rng: &mut StdRng) -> anyhow::Result<()> {
    let _lock = cluster.holder_lock.lock();
    cluster.spare_holder.start()?;
    let mut chain = Chain {
        cluster,
        seed: rng.random(),
        members: Vec::new(),
        publications: Vec::new(),
    };
    let result = chain.run_steps(rng);
    let _lock = cluster.scheduler_lock.lock();
    for member in &chain.members {
        run_removal(cluster, &member.version)?;
    }
    let _fault = cluster.begin_fault("holder_kill", &cluster.spare_holder.host, Effect::Down);
    cluster.spare_holder.kill();
    for (version, holder) in &chain.publications {
        fs::remove_dir_all(version.get_holder_directory(&holder.directory))?;
    }
    result
}

impl Chain<'_> {
    fn run_steps(&mut self, rng: &mut StdRng) -> anyhow::Result<()> {
        let cluster = self.cluster;
        for _ in 0..VERSION_COUNT {
            let version = self.add_version(rng)?;
            let command = vec!["replicate", &version.name, "--copies=3"];
            run_under_faults(cluster, "node_during_chain", &[command], rng)?;
            if self.members.len() > 1 && rng.random_bool(0.5) {
                self.remove_member(rng.random_range(0..self.members.len()), rng)?;
            }
            self.delete_unused_files()?;
            let member = &self.members[rng.random_range(0..self.members.len())];
            request_whole_version(cluster, member.version.clone())?;
            if cluster.has_ended() {
                break;
            }
        }
        let member = &self.members[rng.random_range(0..self.members.len())];
        read_without_nodes(
            cluster,
            &member.version,
            "chain_publisher_lost",
            &list_publishers(cluster),
        )
    }

    /// Seals a version that adds, replaces and removes files. Its parent may be removed while it is open.
    fn add_version(&mut self, rng: &mut StdRng) -> anyhow::Result<Arc<Version>> {
        let (cluster, index) = (self.cluster, self.publications.len());
        let parent = (0..self.members.len()).choose(rng);
        let mut publications =
            parent.map_or(vec![index; 3], |it| self.members[it].publications.clone());
        let name = format!("chain@{}", cluster.recorder.create_id("v"));
        let holder = list_publishers(cluster)[rng.random_range(0..2)];
        let mut command = vec!["publish".to_owned(), name.clone()];
        if let Some(parent) = parent {
            command.push(format!("--parent={}", self.members[parent].version.name));
            let file_count = (publications.len() + rng.random_range(0..4)).max(3) - 1;
            command.extend(
                (file_count..publications.len())
                    .map(|file| format!("--remove={}", format_name(file))),
            );
            publications.resize(file_count, index);
            publications[rng.random_range(0..file_count)] = index;
        }

        let get_slice = |file: usize| file as u64 * FILE_BYTES..(file as u64 + 1) * FILE_BYTES;
        let mut version = Version {
            name,
            seed: self.seed,
            files: (0..publications.len())
                .map(|file| (format_name(file), get_slice(file)))
                .collect(),
            holders: BTreeMap::new(),
        };
        let mut own_extents = Vec::new();
        for (file, &publication) in publications.iter().enumerate() {
            let (extent, publisher) = (
                vec![get_slice(file).start, FILE_BYTES],
                self.publications.get(publication),
            );
            own_extents.extend(publisher.is_none().then(|| extent.clone()));
            let host = &publisher.map_or(holder, |it| it.1).host;
            version
                .holders
                .entry(host.name.clone())
                .or_default()
                .push(extent);
        }
        cluster.recorder.record(Event::Version(version.clone()));
        let layer = Version {
            holders: [(holder.host.name.clone(), own_extents)].into(),
            ..version.clone()
        };
        layer.write_holder_files(&holder.host.name, &holder.directory)?;
        let directory = layer.get_holder_directory(&holder.directory);
        self.publications.push((layer, holder));

        let lock = cluster.scheduler_lock.lock();
        retry_operation(OPERATION_TIMEOUT, || {
            let arguments = Vec::from_iter(command.iter().map(String::as_str));
            let mut command = cluster.cli.build_command("publisher", &arguments);
            command
                .arg(&directory)
                .arg("--node")
                .arg(holder.get_data_directory());
            run_with_statuses(&holder.host, &mut command, &[0])
        })?;
        drop(lock);
        if let Some(parent) = parent.filter(|_| rng.random_bool(0.3)) {
            self.remove_member(parent, rng)?;
        }
        let version = Arc::new(version);
        self.members.push(Member {
            version: version.clone(),
            publications,
        });
        let _lock = cluster.scheduler_lock.lock();
        retry_operation(OPERATION_TIMEOUT, || {
            cluster.cli.seal_version(&version, &cluster.operator)
        })?;
        Ok(version)
    }

    /// Removes a version while one node cannot learn of it.
    fn remove_member(&mut self, index: usize, rng: &mut StdRng) -> anyhow::Result<()> {
        let (cluster, member) = (self.cluster, self.members.swap_remove(index));
        let nodes = cluster.holders.iter().chain(list_publishers(cluster));
        let node = nodes.choose(rng).expect("the cluster has holders");
        let _lock = cluster.scheduler_lock.lock();
        cluster.disrupt_service(
            node,
            "node_during_chain",
            choose_weighted(rng, &DISRUPTIONS),
            || run_removal(cluster, &member.version),
        )
    }

    fn delete_unused_files(&self) -> anyhow::Result<()> {
        for (index, (layer, holder)) in self.publications.iter().enumerate() {
            for (file, name) in layer.files.keys().enumerate() {
                let path = layer.get_holder_directory(&holder.directory).join(name);
                let is_used = |member: &Member| member.publications.get(file) == Some(&index);
                if path.exists() && !self.members.iter().any(is_used) {
                    fs::remove_file(path)?;
                }
            }
        }
        Ok(())
    }
}

fn format_name(file: usize) -> String {
    format!("step-{file:02}")
}
