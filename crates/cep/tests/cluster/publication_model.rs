//! Random histories of publishers, seals, removals, node restarts and elections on a real cluster.
//!
//! A sealed version must have exactly the files of the publications that were confirmed and not replaced.
//! The test runs the steps of each publisher itself, so a seed determines how they interleave.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::symlink;

use cep_messages::catalog::{CatalogCall, PublishRequest};
use cep_messages::publication::PublicationId;
use cep_peer::{ErrorKind, SchedulerClient};
use cep_store::holder::{NodeDirectory, PublicationMarker, PublicationSource, StagedPublication};
use cep_transport::Config;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Runtime;

use crate::harness::{Cluster, wait_until};

const NODE_COUNT: usize = 2;
const SOURCE_COUNT: usize = 3;
const STEP_COUNT: usize = 200;

/// A node and one of its published paths.
type Source = (usize, usize);

#[derive(Clone)]
struct Publication {
    /// Also the content of each of its files.
    number: u64,
    source: Source,
    file_names: Vec<String>,
    is_confirmed: bool,
}

struct Publisher {
    publication: Publication,
    version_index: usize,
    request: PublishRequest,
    marker: PublicationMarker,
    is_acknowledged: bool,
    _staged: StagedPublication,
}

struct Model {
    random: StdRng,
    publication_count: u64,
    publishers: Vec<Publisher>,
    /// The publications of each version, in the order of their adoption. All but the last are sealed.
    versions: Vec<Vec<Publication>>,
    client: SchedulerClient,
    runtime: Runtime,
    cluster: Cluster,
}

/// Returns the publication that provides each file of a version.
fn select_current_files(publications: &[Publication]) -> BTreeMap<&str, &Publication> {
    let mut files = BTreeMap::<_, &Publication>::new();
    for publication in publications.iter().filter(|other| other.is_confirmed) {
        files.retain(|_, other| other.source != publication.source);
        files.extend((publication.file_names.iter()).map(|name| (name.as_str(), publication)));
    }
    files
}

impl Model {
    fn start(seed: u64) -> Self {
        let cluster = Cluster::start(NODE_COUNT);
        let config = Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().unwrap();
        Self {
            random: StdRng::seed_from_u64(seed),
            publication_count: 0,
            publishers: Vec::new(),
            versions: vec![Vec::new()],
            client: runtime.block_on(async { SchedulerClient::new(&config).unwrap() }),
            runtime,
            cluster,
        }
    }

    fn get_open_index(&self) -> usize {
        self.versions.len() - 1
    }

    fn get_node_directory(&self, node_index: usize) -> NodeDirectory {
        NodeDirectory::new(self.cluster.get_path(format!("cluster/node-{node_index}")))
    }

    fn call_catalog(&self, call: CatalogCall) -> Result<(), cep_peer::Error> {
        self.runtime
            .block_on(self.client.call_catalog(call))
            .map(drop)
    }

    /// Writes a new directory, and points the link of `source` to it. Also returns that link's path.
    fn write_files(&mut self, source: Source, file_names: Vec<String>) -> (Publication, String) {
        self.publication_count += 1;
        let (number, link) = (
            self.publication_count,
            format!("link-{}-{}", source.0, source.1),
        );
        for name in &file_names {
            self.cluster
                .write_file(&format!("run-{number}/{name}"), number.to_string());
        }
        let _ = fs::remove_file(self.cluster.get_path(&link));
        symlink(format!("run-{number}"), self.cluster.get_path(&link)).unwrap();
        println!("start {number}: {link} {file_names:?}");
        (
            Publication {
                number,
                source,
                file_names,
                is_confirmed: false,
            },
            link,
        )
    }

    fn start_publisher(&mut self) {
        let random = &mut self.random;
        let source = (
            random.random_range(0..NODE_COUNT),
            random.random_range(0..SOURCE_COUNT),
        );
        let file_mask = random.random_range(1..16);
        let file_indexes = (0..4).filter(|index| file_mask >> index & 1 == 1);
        let file_names = file_indexes.map(|index| format!("{}-{index}", source.0));
        let (publication, link) = self.write_files(source, file_names.collect());
        let (directory, id) = (
            self.get_node_directory(source.0),
            PublicationId(publication.number),
        );
        let marker = PublicationMarker::create(&directory, id).unwrap();
        let path = self.cluster.get_path(link);
        let scan = PublicationSource {
            path,
            ..Default::default()
        }
        .scan(&directory)
        .unwrap();
        let version_index = self.get_open_index();
        let request = PublishRequest {
            parent: None,
            is_confirmed: false,
            name: format!("ocean@v{version_index}").parse().unwrap(),
            node: directory.read_identity().unwrap().unwrap().node,
            publication: id,
            source: scan.description.clone(),
            part: None,
        };
        self.call_catalog(CatalogCall::StartPublication(request.clone()))
            .unwrap();
        self.publishers.push(Publisher {
            publication,
            version_index,
            request,
            marker,
            is_acknowledged: false,
            _staged: StagedPublication::create(&directory, id, scan).unwrap(),
        });
    }

    /// Runs the next step of a random publisher, or ends it.
    fn advance_publisher(&mut self) {
        let index = self.random.random_range(0..self.publishers.len());
        let mut publisher = self.publishers.swap_remove(index);
        let (number, action) = (
            publisher.publication.number,
            self.random.random_range(0..20),
        );
        println!(
            "advance {number}: action {action}, acknowledged: {}",
            publisher.is_acknowledged
        );
        let request = publisher.request.clone();
        match action {
            // SIGTERM.
            0 => drop(publisher),
            1 => self.kill_publisher(publisher),
            // A timeout.
            2 => publisher.marker.withdraw(),
            3 => {
                self.call_catalog(CatalogCall::WithdrawPublication(request))
                    .unwrap();
                publisher.marker.withdraw();
            }
            // The disk reports an error, and keeps the confirmation.
            4 if publisher.is_acknowledged => {
                self.call_catalog(CatalogCall::DiscardPublication(request))
                    .unwrap();
                publisher.marker.confirm().unwrap();
            }
            // A SIGKILL after this commit leaves the same state as an exit.
            8.. if publisher.is_acknowledged => {
                publisher.marker.confirm().unwrap();
                for publication in &mut self.versions[publisher.version_index] {
                    publication.is_confirmed |= publication.number == number;
                }
            }
            _ => self.submit_publication(publisher),
        }
    }

    /// Makes the call for the adoption, or repeats it as after a lost reply.
    fn submit_publication(&mut self, mut publisher: Publisher) {
        let result = self.call_catalog(CatalogCall::Publish(publisher.request.clone()));
        if publisher.version_index != self.get_open_index() {
            let error = result.expect_err("its bytes differ from the sealed ones");
            assert_eq!(error.kind(), ErrorKind::Invalid, "{error}");
            return publisher.marker.withdraw();
        }
        result.unwrap();
        let adopted = &mut self.versions[publisher.version_index];
        if adopted
            .iter()
            .all(|other| other.number != publisher.publication.number)
        {
            adopted.push(publisher.publication.clone());
        }
        publisher.is_acknowledged = true;
        self.publishers.push(publisher);
    }

    /// Leaves the unlocked marker of a SIGKILL, and waits until the node has noticed it.
    fn kill_publisher(&self, publisher: Publisher) {
        let (node_index, id) = (
            publisher.publication.source.0,
            publisher.request.publication,
        );
        let path = self
            .cluster
            .get_path(format!("cluster/node-{node_index}/incoming/{id}.marker"));
        let content = if publisher.is_acknowledged { "c" } else { "s" };
        fs::rename(self.cluster.write_file("marker", content), &path).unwrap();
        wait_until("the node's record of the interruption", || {
            !fs::read_to_string(&path).is_ok_and(|actual| actual == content)
        });
    }

    /// Ends the publishers for which a seal would wait, and returns the arguments of that seal.
    fn prepare_seal(&mut self) -> Option<String> {
        while self
            .publishers
            .iter()
            .any(|publisher| publisher.is_acknowledged)
        {
            self.advance_publisher();
        }
        let index = self.get_open_index();
        let file_count = select_current_files(&self.versions[index]).len();
        println!("seal {index}: {file_count} files");
        if file_count == 0 {
            self.cluster
                .cep(&format!("seal ocean@v{index}"))
                .expect_failure(2, &[]);
            return None;
        }
        Some(format!("seal ocean@v{index} --expect-files {file_count}"))
    }

    /// Seals the version while `cep publish` replaces one of its files, and possibly during an
    /// election. Only the publisher's status may decide which content is sealed.
    fn seal_during_publication(&mut self, arguments: &str) {
        let index = self.get_open_index();
        let (name, replaced) = select_current_files(&self.versions[index])
            .pop_first()
            .unwrap();
        let (file_names, node_index) = (vec![name.to_owned()], replaced.source.0);
        let (mut publication, link) = self.write_files((node_index, SOURCE_COUNT), file_names);
        let leader = self
            .random
            .random_ratio(1, 3)
            .then(|| self.cluster.find_leader());
        let command = format!("publish ocean@v{index} {link} --node cluster/node-{node_index}");
        let [publisher, seal] = [&command, arguments].map(|line| self.cluster.cep(line).spawn());
        if let Some(leader) = leader {
            self.restart_process(&leader);
        }
        seal.wait().expect_status(0);
        let outcome = publisher.wait();
        publication.is_confirmed = !outcome.stderr.contains("accepts only replicas");
        outcome.expect_status(if publication.is_confirmed { 0 } else { 2 });
        println!(
            "concurrent publication confirmed: {}",
            publication.is_confirmed
        );
        self.versions[index].push(publication);
    }

    fn restart_process(&self, name: &str) {
        println!("restart {name}");
        self.cluster.kill(name);
        self.cluster.restart_missing();
    }

    fn remove_open_version(&mut self) {
        let index = self.get_open_index();
        if !self.versions[index].is_empty() {
            println!("remove {index}");
            self.cluster
                .cep(&format!("rm ocean@v{index}"))
                .expect_success();
            self.versions[index].clear();
        }
    }

    fn assert_sealed_files(&self, index: usize) {
        let command = format!("get ocean@v{index} --output output-{index}");
        self.cluster.cep(&command).expect_success();
        let expected = select_current_files(&self.versions[index]);
        let output_path = self.cluster.get_path(format!("output-{index}"));
        for (name, publication) in &expected {
            let path = if output_path.is_dir() {
                output_path.join(name)
            } else {
                output_path.clone()
            };
            let actual = fs::read_to_string(path).ok();
            assert_eq!(
                actual,
                Some(publication.number.to_string()),
                "{name} of version {index}"
            );
        }
    }

    fn run_step(&mut self) {
        match self.random.random_range(0..100) {
            0..60 if !self.publishers.is_empty() => self.advance_publisher(),
            0..85 => self.start_publisher(),
            85..90 => {
                let node_index = self.random.random_range(0..NODE_COUNT);
                self.restart_process(&format!("node-{node_index}"));
            }
            90 => self.restart_process(&self.cluster.find_leader()),
            91..93 => self.remove_open_version(),
            action => {
                let Some(arguments) = self.prepare_seal() else {
                    return;
                };
                if action < 96 {
                    self.cluster
                        .cep(&format!("{arguments} --dry-run"))
                        .expect_success();
                } else {
                    self.seal_during_publication(&arguments);
                    self.versions.push(Vec::new());
                }
            }
        }
    }
}

/// `CEP_TEST_SEED` selects other histories.
fn check_history(seed: u64) {
    let offset = std::env::var("CEP_TEST_SEED").map_or(0, |text| text.parse::<u64>().unwrap());
    let mut model = Model::start(2 * offset + seed);
    (0..STEP_COUNT).for_each(|_| model.run_step());
    while model.get_open_index() == 0 {
        model.run_step();
    }
    (0..model.get_open_index()).for_each(|index| model.assert_sealed_files(index));
}

#[test]
fn sealed_versions_have_exactly_the_current_publications_with_seed_0() {
    check_history(0);
}

#[test]
fn sealed_versions_have_exactly_the_current_publications_with_seed_1() {
    check_history(1);
}
