//! Faults of the caches on idle nodes. A cache is no copy, so they excuse no report and delay none.

use std::collections::HashSet;
use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::cluster::{Cluster, Disruption};
use super::damage::{Damage, list_files};
use super::holder_faults::DISRUPTIONS;
use super::jobs::{Job, run_jobs, run_with_version};
use super::scheduler_faults::run_exclusively;
use super::steps::choose_weighted;
use super::version_faults::run_removal;
use crate::blackbox::dataset::{Version, generate_content};
use crate::blackbox::record::Effect;
use crate::blackbox::service::{Service, wait_until};

const VERSION_BYTES: u64 = 6_000_000;
/// A file is recognized by a word of the version's content within this many bytes of its start.
const PREFIX_BYTES: u64 = 512;
/// A node that has been unreachable must have attached and deleted a removed version by then.
const DELETION_TIMEOUT: Duration = Duration::from_secs(30);

type CacheFault<'a> = fn(&CachedVersion<'a>, &mut StdRng) -> anyhow::Result<()>;

/// Reads a version until it is cached, injects several faults under readers, and removes it.
pub fn run_episode(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    run_with_version(cluster, VERSION_BYTES, rng, |version, rng| {
        let content = generate_content(version.seed, &(0..VERSION_BYTES));
        let words = content.as_chunks().0.iter().copied().collect();
        let cached = CachedVersion {
            cluster,
            version,
            words,
        };
        let faults: [(u32, CacheFault); 4] = [
            (5, CachedVersion::damage_caches),
            (3, CachedVersion::disrupt_cache),
            (2, CachedVersion::fill_disk),
            (1, CachedVersion::evict_without_holder),
        ];
        cached.create_job().run(cluster, rng)?;
        for _ in (0..4).take_while(|_| !cluster.has_ended()) {
            // A line becomes active when no request has needed it for 0.5 s.
            cluster.sleep(Duration::from_secs(1));
            cached.create_job().run(cluster, rng)?;
            let _lock = cluster.holder_lock.lock();
            choose_weighted(rng, &faults)(&cached, rng)?;
        }
        let _lock = cluster.holder_lock.lock();
        run_exclusively(cluster, || cached.remove_version(rng))
    })
}

struct CachedVersion<'a> {
    cluster: &'a Cluster<'a>,
    version: &'a Arc<Version>,
    words: HashSet<[u8; 8]>,
}

impl CachedVersion<'_> {
    fn create_job(&self) -> Job {
        Job::new(self.cluster, self.version, &[0, VERSION_BYTES])
    }

    /// Returns a download and a stream of 3 s each, and a direct read.
    fn create_readers(&self, rng: &mut StdRng) -> [Job; 3] {
        let create_job = || self.create_job().with_options(&["--download-limit", "2MB"]);
        [
            create_job(),
            create_job().with_stream(rng),
            create_job().with_python(),
        ]
    }

    /// Returns the files in the cache of `node` that have bytes of the version.
    fn list_cached_files(&self, node: &Service) -> Vec<PathBuf> {
        // The node may delete files and directories meanwhile.
        let mut paths = list_files(&node.get_data_directory().join("cache")).unwrap_or_default();
        paths.retain(|path| {
            let mut prefix = Vec::new();
            let _ =
                File::open(path).and_then(|file| file.take(PREFIX_BYTES).read_to_end(&mut prefix));
            prefix.windows(8).any(|word| self.words.contains(word))
        });
        paths
    }

    fn list_caching_nodes(&self) -> Vec<&Service> {
        let nodes = self.cluster.holders.iter();
        nodes
            .filter(|node| !self.list_cached_files(node).is_empty())
            .collect()
    }

    /// Applies `damage` to every cached file. A restart also empties the memory in front of them.
    fn damage_files(
        &self,
        damage: Damage,
        should_restart: bool,
        rng: &mut StdRng,
    ) -> anyhow::Result<()> {
        let cluster = self.cluster;
        for node in self.list_caching_nodes() {
            let _fault =
                cluster.begin_fault(&format!("cache_{damage}"), &node.host, Effect::Harmless);
            for path in self.list_cached_files(node) {
                match damage.apply_to_file(&path, rng) {
                    Err(error) if error.kind() == ErrorKind::NotFound => {}
                    result => result?,
                }
            }
            if should_restart {
                cluster.disrupt_service(node, "cache", Disruption::Kill, || Ok(()))?;
            }
        }
        Ok(())
    }

    fn damage_caches(&self, rng: &mut StdRng) -> anyhow::Result<()> {
        run_jobs(self.cluster, rng, |jobs| {
            let readers = self.create_readers(&mut jobs.rng);
            jobs.start(readers);
            jobs.wait(0.0..2.0);
            let rng = &mut jobs.rng;
            self.damage_files(Damage::choose(rng), rng.random_bool(0.6), rng)
        })?;
        let readers = self.create_readers(rng);
        run_jobs(self.cluster, rng, |jobs| jobs.run_during_fault(readers))
    }

    /// The fault lasts until the readers have completed without that cache.
    fn disrupt_cache(&self, rng: &mut StdRng) -> anyhow::Result<()> {
        let Some(&node) = self.list_caching_nodes().choose(rng) else {
            return Ok(());
        };
        let (disruption, [download, stream, read]) =
            (choose_weighted(rng, &DISRUPTIONS), self.create_readers(rng));
        run_jobs(self.cluster, rng, |jobs| {
            jobs.start([download, stream]);
            jobs.wait(0.0..1.0);
            self.cluster
                .disrupt_service(node, "cache", disruption, || jobs.run_during_fault([read]))
        })
    }

    /// The caches are emptied, and one of them has no space to fetch its lines again.
    fn fill_disk(&self, rng: &mut StdRng) -> anyhow::Result<()> {
        let cluster = self.cluster;
        let Some(node) = cluster.choose_fillable(&cluster.holders, rng) else {
            return Ok(());
        };
        self.damage_files(Damage::Deleted, true, rng)?;
        let _fault = cluster.begin_fault("cache_disk_full", &node.host, Effect::Harmless);
        cluster.fill_disk(node, rng, |rng| {
            (0..3).try_for_each(|_| {
                cluster.sleep(Duration::from_secs(1));
                let readers = self.create_readers(rng);
                run_jobs(cluster, rng, |jobs| jobs.run_during_fault(readers))
            })
        })
    }

    /// The report is due 30 s after the loss of the holder, although caches serve at first.
    fn evict_without_holder(&self, rng: &mut StdRng) -> anyhow::Result<()> {
        let cluster = self.cluster;
        let create_job = || {
            self.create_job()
                .with_options(&["--download-limit", "200kB"])
        };
        let readers = [create_job(), create_job().with_stream(rng)];
        run_jobs(cluster, rng, |jobs| {
            jobs.start(readers);
            jobs.wait(0.0..2.0);
            cluster.disrupt_service(
                &cluster.lone_holder,
                "cached_holder",
                Disruption::Kill,
                || {
                    jobs.wait(10.0..25.0);
                    self.damage_files(Damage::Deleted, true, &mut jobs.rng)?;
                    jobs.wait(25.0..30.0);
                    Ok(())
                },
            )
        })
    }

    /// Every cache must delete the version, also one that is unreachable during the removal.
    fn remove_version(&self, rng: &mut StdRng) -> anyhow::Result<()> {
        let (cluster, name) = (self.cluster, &self.version.name);
        let Some(&node) = self.list_caching_nodes().choose(rng) else {
            return Ok(());
        };
        let _fault = cluster
            .recorder
            .begin_fault("cached_version_removed", name, Effect::Removed);
        cluster.disrupt_service(node, "cache", choose_weighted(rng, &DISRUPTIONS), || {
            run_removal(cluster, self.version)?;
            cluster.wait_during_fault(rng, 0.0)
        })?;
        for node in &cluster.holders {
            ensure!(
                wait_until(DELETION_TIMEOUT, || self.list_cached_files(node).is_empty()),
                "{:?} remain {DELETION_TIMEOUT:?} after the removal of {name}",
                self.list_cached_files(node)
            );
        }
        Ok(())
    }
}
