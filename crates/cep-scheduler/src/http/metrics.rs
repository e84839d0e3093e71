//! Converts a replica's status to the OpenMetrics text format. `docs/deployment.md` lists the names.
//!
//! A value that only the leader knows is absent on other replicas, never zero.

use std::fmt::Debug;

use cep_messages::admin::{
    NodeStatus, Overview, ReplicaState, ReplicaStatus, SchedulerStatus, VersionStatus,
};
use cep_messages::repair::RepairStatus;
use prometheus_client::encoding::EncodeMetric;
use prometheus_client::metrics::TypedMetric;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;

type Labels = Vec<(&'static str, String)>;

/// A metric type that can be created with a value.
trait Sample: EncodeMetric + TypedMetric + Default + Debug + Send + Sync + 'static {
    fn add(&self, value: u64);
}

impl Sample for Gauge {
    fn add(&self, value: u64) {
        self.inc_by(value.try_into().unwrap_or(i64::MAX));
    }
}

impl Sample for Counter {
    fn add(&self, value: u64) {
        self.inc_by(value);
    }
}

struct Metrics(Registry);

impl Metrics {
    /// Registers a metric without labels, unless `value` is unknown.
    fn add_scalar<M: Sample>(&mut self, name: &str, help: &str, value: impl Into<Option<u64>>) {
        if let Some(value) = value.into() {
            let metric = M::default();
            metric.add(value);
            self.0.register(name, help, metric);
        }
    }

    /// Registers one series for each known value of `samples`.
    fn add_family<M: Sample>(
        &mut self,
        name: &str,
        help: &str,
        samples: impl Iterator<Item = (Labels, Option<u64>)>,
    ) {
        let family = Family::<Labels, M>::default();
        for (labels, value) in samples {
            if let Some(value) = value {
                family.get_or_create(&labels).add(value);
            }
        }
        self.0.register(name, help, family);
    }
}

/// Returns the body of `/metrics`.
pub fn encode_metrics(status: &SchedulerStatus) -> String {
    let mut metrics = Metrics(Registry::with_prefix("cep"));
    add_replica_metrics(&mut metrics, &status.replica);
    add_node_metrics(&mut metrics, &status.overview.nodes);
    add_version_metrics(&mut metrics, &status.overview);
    add_repair_metrics(&mut metrics, status.overview.repair);
    add_request_metrics(&mut metrics, &status.overview);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &metrics.0)
        .expect("writing to a string cannot fail");
    text
}

fn add_replica_metrics(metrics: &mut Metrics, replica: &ReplicaStatus) {
    let is_in_state = |state| u64::from(replica.state == state);
    for (name, help, value) in [
        (
            "is_leader",
            "Whether this replica leads",
            is_in_state(ReplicaState::Leader),
        ),
        (
            "is_recovering",
            "Whether this replica may not vote yet",
            is_in_state(ReplicaState::Recovering),
        ),
        (
            "has_leader",
            "Whether this replica knows a leader",
            replica.leader.is_some().into(),
        ),
        ("raft_term", "The current term", replica.term),
        (
            "raft_applied_index",
            "The last applied log entry",
            replica.applied_index,
        ),
    ] {
        metrics.add_scalar::<Gauge>(name, help, value);
    }
    metrics.add_family::<Gauge>(
        "replica_reachable",
        "Whether another replica has answered this one's latest ping",
        replica.peers.iter().map(|peer| {
            (
                vec![("replica", peer.name.clone())],
                Some(peer.is_reachable.into()),
            )
        }),
    );
}

fn add_node_metrics(metrics: &mut Metrics, nodes: &[NodeStatus]) {
    let sample = |get_value: fn(&NodeStatus) -> Option<u64>| {
        nodes.iter().map(move |node| {
            let labels = [("node", node.name.clone()), ("id", node.id.to_string())];
            (labels.into(), get_value(node))
        })
    };
    metrics.add_family::<Gauge>(
        "node_alive",
        "Whether the node is alive, as this replica sees it",
        sample(|node| node.is_alive.map(u64::from)),
    );
    metrics.add_family::<Gauge>(
        "node_receivers",
        "Workers that are pulling from the node",
        sample(|node| Some(node.load?.receiver_count.into())),
    );
    metrics.add_family::<Counter>(
        "node_sent_bytes",
        "Bytes that the node has sent",
        sample(|node| Some(node.load?.sent_bytes)),
    );
}

fn add_version_metrics(metrics: &mut Metrics, overview: &Overview) {
    let sample = |get_value: fn(&VersionStatus) -> Option<u64>| {
        overview
            .versions
            .iter()
            .map(move |version| (vec![("version", version.name.clone())], get_value(version)))
    };
    metrics.add_family::<Gauge>(
        "version_bytes",
        "The size of the sealed version",
        sample(|version| Some(version.byte_count + version.inherited_bytes)),
    );
    metrics.add_family::<Gauge>(
        "single_copy_bytes",
        "Bytes with exactly one durable copy on a live holder",
        sample(|version| Some(version.availability?.single_copy_bytes)),
    );
    metrics.add_family::<Gauge>(
        "unavailable_bytes",
        "Bytes without a live holder",
        sample(|version| Some(version.availability?.unavailable_bytes)),
    );
    metrics.add_family::<Gauge>(
        "below_target_bytes",
        "Bytes with fewer copies on live holders than their dataset's target",
        sample(|version| version.below_target_bytes),
    );
    metrics.add_family::<Gauge>(
        "volatile_bytes",
        "Bytes that live holders have only in memory",
        sample(|version| Some(version.availability?.volatile_bytes)),
    );
    metrics.add_family::<Gauge>(
        "unknown_bytes",
        "Bytes with at most one known copy, whose holders' announcements are incomplete",
        sample(|version| Some(version.availability?.unknown_bytes)),
    );
}

fn add_repair_metrics(metrics: &mut Metrics, repair: Option<RepairStatus>) {
    metrics.add_scalar::<Counter>(
        "repair_copied_bytes",
        "Bytes that automatic repair has copied",
        repair.map(|repair| repair.copied_bytes),
    );
    metrics.add_scalar::<Counter>(
        "repair_deleted_bytes",
        "Bytes of surplus copies that automatic repair has deleted",
        repair.map(|repair| repair.deleted_bytes),
    );
    metrics.add_scalar::<Gauge>(
        "repair_suspended_nodes",
        "Dead nodes that are not repaired, because so many have failed together",
        repair.map(|repair| repair.suspended_node_count),
    );
}

fn add_request_metrics(metrics: &mut Metrics, overview: &Overview) {
    let counts = overview
        .request_counts
        .iter()
        .map(|(state, count)| (vec![("state", state.to_string())], Some(*count)));
    metrics.add_family::<Gauge>("requests", "Requests in the request table", counts);
    let total = overview.total_progress;
    metrics.add_scalar::<Gauge>(
        "download_bytes_per_second",
        "The selected bytes that all requests have received per second, over the last 5 s",
        total.map(|total| total.download_bytes_per_s),
    );
    metrics.add_scalar::<Gauge>(
        "remaining_seconds",
        "The time until the last active request ends at the current rates",
        total.and_then(|total| total.remaining_s),
    );
    metrics.add_scalar::<Gauge>(
        "worker_sessions",
        "Connected workers, including those that only relay",
        overview.worker_session_count,
    );
    metrics.add_scalar::<Counter>(
        "checksum_failures",
        "Failed proofs that receivers have reported to this leader",
        overview.checksum_failure_count,
    );
}
