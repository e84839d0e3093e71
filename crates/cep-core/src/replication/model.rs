//! Runs drains and deletions by the product's decisions in a model that knows the truth about each file.
//!
//! Between them, machines stop, are forgotten and lose their IDs, files are damaged and shared, and the
//! schedulers are restored with and without a new epoch.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use cep_messages::catalog::CatalogCommand;
use cep_messages::copy_policy::NodePolicy;
use cep_messages::log::{Author, Change, Command};
use cep_messages::repair::SettingsChange;
use cep_messages::session::{HolderRegistration, InstanceId};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;
use crate::state::ClusterState;

const DATASET: &str = "ocean";
/// The host and the location of each machine.
const TOPOLOGY: [(u8, &str); 7] = [
    (1, "a/1"),
    (1, "a/1"),
    (2, "a/1"),
    (3, "a/2"),
    (3, "a/2"),
    (4, "b/1"),
    (4, "b/1"),
];
/// Files are damaged only in these keys.
const DAMAGED_KEY_COUNT: u64 = 3;

#[derive(Clone, Copy, PartialEq)]
enum View {
    Pinned,
    /// A published path on the file's host.
    Local,
    /// A published path in a network or FUSE mount, which shows this inode number.
    Mount(u64),
    /// A published path in a `cep mount`.
    Served,
}

#[derive(Default)]
struct Machine {
    node: u64,
    is_running: bool,
    /// The index of a file, and how the node sees it.
    copy: Option<(usize, View)>,
    policy: NodePolicy,
    /// Whether a drain has succeeded, and no later command has cancelled it.
    is_drained: bool,
    /// The time of the last target that the node has been told of.
    known_target_time: u64,
}

struct File {
    host: u8,
    missing_keys: RangeSet,
}

struct Model {
    rng: StdRng,
    time: u64,
    state: ClusterState,
    /// The time of the command that has set the target in `state`.
    target_time: u64,
    backup: (ClusterState, u64),
    epoch_number: u64,
    machines: Vec<Machine>,
    files: Vec<File>,
    /// The successful drains and deletions.
    counts: [u32; 2],
}

impl Model {
    fn new(seed: u64) -> Self {
        let machines = (0..TOPOLOGY.len() as u64).map(|node| Machine {
            node,
            ..Machine::default()
        });
        Self {
            rng: StdRng::seed_from_u64(seed),
            time: 100,
            state: ClusterState::default(),
            target_time: 0,
            backup: Default::default(),
            epoch_number: 0,
            machines: machines.collect(),
            files: Vec::new(),
            counts: [0; 2],
        }
    }

    fn run_step(&mut self) {
        self.time += 1;
        let index = self.rng.random_range(0..TOPOLOGY.len());
        let node = NodeId(self.machines[index].node);
        match self.rng.random_range(0..40) {
            0..8 => self.machines[index].is_running = true,
            8 => self.machines[index].is_running = false,
            9 => {
                self.machines[index].is_running = false;
                self.apply_change(Change::ForgetNode(node));
            }
            10 => self.machines[index].node = self.time,
            11..15 => {
                self.apply_change(Change::Catalog(CatalogCommand::CancelDrain(node)));
                self.machines[index].is_drained = false;
            }
            15 => self.backup = (self.state.clone(), self.target_time),
            16 => {
                (self.state, self.target_time) = self.backup.clone();
                self.epoch_number = [self.epoch_number, self.time][self.rng.random_range(0..2)];
            }
            17..20 => self.set_target(),
            20..25 => self.machines[index].copy = Some((self.create_file(index), View::Pinned)),
            25..29 => self.publish_file(index),
            29 if !self.files.is_empty() => {
                let key = self.rng.random_range(0..DAMAGED_KEY_COUNT);
                let file = self.rng.random_range(0..self.files.len());
                self.files[file].missing_keys.insert(key..key + 1);
            }
            30..32 => self.drain_machine(index),
            _ => self.delete_copy(index),
        }
    }

    fn apply_change(&mut self, change: Change) -> bool {
        self.time += 1;
        let command = Command::Authored {
            author: Author {
                name: "operator".to_owned(),
                is_scheduler: true,
            },
            time: self.time,
            epoch_number: self.epoch_number,
            change,
        };
        self.state.apply(self.time, command).is_ok()
    }

    fn set_target(&mut self) {
        let change = Change::Dataset {
            dataset: DATASET.to_owned(),
            settings: SettingsChange {
                copy_count: Some(Some(self.rng.random_range(1..=3))),
                repair_delay: None,
            },
            access: Default::default(),
        };
        assert!(self.apply_change(change));
        self.target_time = self.time;
    }

    fn create_file(&mut self, index: usize) -> usize {
        self.files.push(File {
            host: TOPOLOGY[index].0,
            missing_keys: RangeSet::new(),
        });
        self.files.len() - 1
    }

    /// Publishes a new file, or the one of another machine.
    fn publish_file(&mut self, index: usize) {
        let is_local = self.rng.random_bool(0.6);
        let others = (0..TOPOLOGY.len())
            .filter(|&other| !is_local || TOPOLOGY[other].0 == TOPOLOGY[index].0);
        let other = others.filter(|&other| other != index).choose(&mut self.rng);
        let other = other.and_then(|other| self.machines[other].copy);
        let file = match other {
            Some((file, _)) if self.rng.random_bool(0.7) => file,
            _ => self.create_file(index),
        };
        let view = match self.rng.random_range(0..4) {
            1.. if self.files[file].host == TOPOLOGY[index].0 => View::Local,
            0 => View::Served,
            1 => View::Mount(self.time),
            _ => View::Mount(file as u64),
        };
        // A node does not report the identity of its pinned copies, unless it is leaving.
        let is_pinned = |machine: &Machine| machine.copy == Some((file, View::Pinned));
        if view != View::Local || !self.machines.iter().any(is_pinned) {
            self.machines[index].copy = Some((file, view));
        }
    }

    /// Lets the running machines register and poll, and returns the list of the nodes.
    fn poll_nodes(&mut self) -> NodeEntries {
        let mut locations = BTreeMap::new();
        for (index, &(host, location)) in TOPOLOGY.iter().enumerate() {
            let (node, stored) = (
                NodeId(self.machines[index].node),
                self.machines[index].policy,
            );
            if !self.machines[index].is_running {
                continue;
            }
            let registration = Command::RegisterNode {
                owner: String::new(),
                instance: InstanceId(0),
                registration: HolderRegistration {
                    node,
                    name: String::new(),
                    address: SocketAddr::from(([10, 0, 0, host], 1)),
                },
            };
            self.state.apply(1, registration).unwrap();
            if (self.state.copy_policy).needs_merge(&self.state.catalog, node, &stored) {
                assert!(self.apply_change(Change::MergeNodePolicy(node, stored)));
            }
            let machine = &mut self.machines[index];
            machine.policy = (self.state.copy_policy).get_node_policy(&self.state.catalog, node);
            machine.known_target_time = machine.known_target_time.max(self.target_time);
            assert!(machine.policy.drain.is_some() || !machine.is_drained);
            locations.insert(node, location.parse().unwrap());
        }
        let entries = self.state.nodes.iter().map(|(node, record)| {
            let entry = NodeEntry {
                name: String::new(),
                address: record.address,
                incarnation: record.peer,
                drain: self.state.catalog.get_drain(node),
                location: locations.remove(&node),
                is_lease_expired: false,
                processed_bytes: 0,
            };
            (node, entry)
        });
        entries.collect()
    }

    /// Returns the report of a machine with `copy`. A listing also identifies a pinned file.
    fn create_report(&self, (file, view): (usize, View), is_listing: bool) -> CopyReport {
        let keys = get_group_keys(&(0..1).into());
        let identity = match view {
            View::Mount(inode) => FileIdentity::from_inode(inode),
            _ => FileIdentity {
                filesystem_uuid: Some(self.files[file].host.into()),
                ..FileIdentity::from_inode(file as u64)
            },
        };
        let select_keys = |is_selected: bool| {
            if is_selected {
                keys.clone()
            } else {
                RangeSet::new()
            }
        };
        let is_identified = is_listing || view != View::Pinned;
        CopyReport {
            missing_keys: self.files[file].missing_keys.clone(),
            uncounted_keys: select_keys(view == View::Served),
            unidentified_keys: select_keys(matches!(view, View::Mount(_))),
            published_keys: FileKeys::from_iter(is_identified.then(|| (identity, keys.clone()))),
            ..CopyReport::default()
        }
    }

    /// Collects the reports for the removal of `node`. Some tasks fail.
    fn collect_reports(&mut self, node: NodeId, nodes: &NodeEntries) -> BatchCopies {
        let holders = self.machines.iter().filter(|machine| machine.is_running);
        let holders =
            BTreeMap::from_iter(holders.filter_map(|it| Some((NodeId(it.node), it.copy?))));
        let batch = SegmentBatch {
            segments: (0..1).into(),
            byte_count: 1,
            holders: holders.keys().copied().collect(),
        };
        let mut copies = BatchCopies::new(batch, Purpose::Removal(node));
        for (&holder, &copy) in &holders {
            if self.rng.random_bool(0.95) {
                let report = self.create_report(copy, false);
                copies.add_report(holder, PeerId(1), &(0..1).into(), &report);
            }
        }
        for (holder, _) in Vec::from_iter(copies.iter_unlisted(nodes)) {
            if self.rng.random_bool(0.7) {
                copies.add_files(holder, &self.create_report(holders[&holder], true));
            }
        }
        copies
    }

    /// Returns the files with `key` that remain without the machine `removed` and the drained ones, each
    /// with the index of a machine that has it on its own disk.
    fn list_remaining_files(&self, removed: usize, key: u64) -> BTreeMap<usize, usize> {
        let machines = self.machines.iter().enumerate();
        let local = machines.filter_map(|(index, machine)| match machine.copy? {
            (file, View::Pinned | View::Local) if machine.is_running => Some((file, index)),
            _ => None,
        });
        let (leaving, remaining): (BTreeMap<_, _>, BTreeMap<_, _>) =
            local.partition(|&(_, index)| index == removed || self.machines[index].is_drained);
        let is_intact = |file: &usize| !self.files[*file].missing_keys.contains(key);
        let files = remaining.into_iter();
        files
            .filter(|(file, _)| is_intact(file) && !leaving.contains_key(file))
            .collect()
    }

    fn drain_machine(&mut self, index: usize) {
        let node = NodeId(self.machines[index].node);
        if !self.apply_change(Change::Catalog(CatalogCommand::StartDrain(node))) {
            return;
        }
        let nodes = self.poll_nodes();
        let copies = self.collect_reports(node, &nodes);
        let machine = &self.machines[index];
        if machine.is_running
            && machine.copy.is_some()
            && copies.find_underreplicated(&nodes, 1).is_empty()
        {
            for key in 0..DAMAGED_KEY_COUNT {
                assert!(!self.list_remaining_files(index, key).is_empty());
            }
            self.machines[index].is_drained = true;
            self.counts[0] += 1;
        }
    }

    fn delete_copy(&mut self, index: usize) {
        let (nodes, node) = (self.poll_nodes(), NodeId(self.machines[index].node));
        let settings = self.state.catalog.get_repair_state().get_settings(DATASET);
        let machine = &self.machines[index];
        let (true, Some((file, View::Pinned)), Some(target)) =
            (machine.is_running, machine.copy, settings.copy_count)
        else {
            return;
        };
        let (copies, target) = (self.collect_reports(node, &nodes), target as usize);
        let missing_keys = &self.files[file].missing_keys;
        if !((self.state.copy_policy).is_target_current(DATASET, self.epoch_number)
            && (copies.count_copies(&nodes)).permits_deletion(node, missing_keys, target))
        {
            return;
        }
        assert!(self.target_time > self.epoch_number);
        for machine in self.machines.iter().filter(|machine| machine.is_running) {
            assert!(self.target_time >= machine.known_target_time);
        }
        let domain_functions: [fn(usize) -> String; 3] = [
            |index| TOPOLOGY[index].0.to_string(),
            |index| TOPOLOGY[index].1[..1].to_owned(),
            |index| TOPOLOGY[index].1.to_owned(),
        ];
        for key in 0..DAMAGED_KEY_COUNT {
            let remaining = self.list_remaining_files(index, key);
            assert!(remaining.len() >= target);
            for get_domain in domain_functions {
                let after = BTreeSet::from_iter(remaining.values().map(|&index| get_domain(index)));
                let loses_domain =
                    !missing_keys.contains(key) && !after.contains(&get_domain(index));
                assert!(!loses_domain || after.len() >= target);
            }
        }
        self.machines[index].copy = None;
        self.counts[1] += 1;
    }
}

#[test]
fn no_drain_or_deletion_relies_on_a_copy_that_may_vanish() {
    let mut totals = [0; 2];
    for seed in 0..500 {
        let mut model = Model::new(seed);
        let run = std::panic::AssertUnwindSafe(|| (0..300).for_each(|_| model.run_step()));
        assert!(std::panic::catch_unwind(run).is_ok(), "seed {seed}");
        totals = [0, 1].map(|index| totals[index] + model.counts[index]);
    }
    // Rules that refuse everything would pass the other assertions.
    assert!(totals.iter().all(|&count| count > 1000), "{totals:?}");
}
