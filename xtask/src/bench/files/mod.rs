//! One version of millions of files on three scheduler processes: its seal, the snapshots, a failover, a
//! replica with an empty disk, and a restart. The holders and their records are synthetic.

mod holder;

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cep_layout::{NodeId, RequestId, Selection, SelectionItem, VersionName};
use cep_messages::catalog::{CatalogCall, PublishRequest, SealOptions};
use cep_messages::dispatch::{Snapshot, WorkerCommand, WorkerReport};
use cep_messages::publication::PublicationId;
use cep_messages::session::{Registration, Report, WorkerRegistration};
use cep_peer::{SchedulerClient, SessionEvent, catalog, get_cluster_status};
use cep_transport::{Config, Endpoint};
use futures_util::future::try_join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::task::block_in_place;
use tokio::time::sleep;

use self::holder::{SyntheticHolder, get_file_name};
use super::cluster::Cluster;
use super::sessions::find_leader;
use crate::usage::{read_peak_rss_bytes, read_rss_bytes};

const SCHEDULERS: [&str; 3] = ["scheduler-0", "scheduler-1", "scheduler-2"];
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A lower bound of the size of a file in a snapshot.
const MIN_ENCODED_FILE_BYTES: u64 = 40;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "target/release/cep")]
    binary: PathBuf,
    /// The parent of the cluster's temporary directory, which needs 500 bytes for each file.
    #[arg(long, default_value = "target")]
    directory: PathBuf,
    #[arg(long, default_value_t = 30_000_000)]
    files: u32,
    #[arg(long, default_value_t = 400)]
    holders: u32,
}

struct Site {
    cluster: Cluster,
    config: Config,
    client: SchedulerClient,
    name: VersionName,
    file_count: u32,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.binary, &arguments.directory, SCHEDULERS.len(), 1)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let node_config = Config::load(cluster.get_path("cluster/node.toml"))?;
        let endpoint = Endpoint::new(&node_config)?;
        let holders = (0..arguments.holders).map(|index| {
            let holder = SyntheticHolder {
                client: SchedulerClient::with_endpoint(&node_config, endpoint.clone()),
                index,
                holder_count: arguments.holders,
                file_count: arguments.files,
                report: Default::default(),
            };
            async { tokio::spawn(holder.run()).await? }
        });
        let config = Config::load(cluster.get_path("cluster/cluster.toml"))?;
        let site = Site {
            client: SchedulerClient::new(&config)?,
            cluster,
            config,
            name: "ocean@v1".parse()?,
            file_count: arguments.files,
        };
        tokio::select! {
            result = try_join_all(holders) => result.map(drop),
            result = site.run_steps(arguments.holders) => result,
        }
    });
    runtime.shutdown_background();
    result
}

impl Site {
    async fn run_steps(&self, holder_count: u32) -> Result<()> {
        let publications = (0..holder_count).map(|holder| self.publish(holder));
        self.measure_step("publish", try_join_all(publications))
            .await?;
        let seal =
            async { Ok(catalog::seal(&self.client, &self.name, SealOptions::default()).await?) };
        self.measure_step("seal", seal).await?;
        self.measure_step("snapshots", self.wait_for_snapshots())
            .await?;
        self.measure_step("first assignment", self.request_last_file())
            .await?;
        self.measure_step("first status", self.wait_for_copy_counts())
            .await?;
        self.measure_step("second status", self.wait_for_copy_counts())
            .await?;

        let leader = find_leader(&self.config).await?;
        kill(
            Pid::from_raw(self.cluster.read_pid(&leader)? as i32),
            Signal::SIGKILL,
        )?;
        self.measure_step("failover until an assignment", self.request_last_file())
            .await?;
        for file in ["log", "snapshot"] {
            fs::remove_file(self.cluster.get_path(&format!("cluster/{leader}/{file}")))?;
        }
        let catch_up = async {
            block_in_place(|| self.cluster.run("cluster up cluster"))?;
            self.wait_for_snapshots().await
        };
        self.measure_step("replica without log and snapshot", catch_up)
            .await?;
        self.cluster.run("cluster down cluster")?;
        let restart = async {
            block_in_place(|| self.cluster.run("cluster up cluster"))?;
            self.request_last_file().await
        };
        self.measure_step("restart until an assignment", restart)
            .await
    }

    /// Runs `step`, beside calls that need a quorum and the leader's state.
    async fn measure_step<T>(
        &self,
        name: &str,
        step: impl Future<Output = Result<T>>,
    ) -> Result<()> {
        let (start, client) = (Instant::now(), self.client.clone());
        let (sender, longest_call) = tokio::sync::watch::channel(Duration::ZERO);
        let probe = tokio::spawn(async move {
            loop {
                let start = Instant::now();
                let _ = client
                    .call_catalog(CatalogCall::ListVersions { after: None })
                    .await;
                sender.send_modify(|longest| *longest = start.elapsed().max(*longest));
                sleep(POLL_INTERVAL).await;
            }
        });
        step.await.with_context(|| name.to_owned())?;
        probe.abort();
        let (elapsed, longest_call) = (start.elapsed(), *longest_call.borrow());
        let replicas = get_cluster_status(&self.config).await?.replicas;
        let term = replicas
            .iter()
            .filter_map(|replica| Some(replica.status.as_ref()?.term))
            .max();
        let describe_memory = |name| -> Result<String> {
            let process_id = self.cluster.read_pid(name)?;
            let [current, peak] = [
                read_rss_bytes(process_id)?,
                read_peak_rss_bytes(process_id)?,
            ];
            Ok(format!(
                "{:.2}/{:.2}",
                current as f64 / 1e9,
                peak as f64 / 1e9
            ))
        };
        let memory = SCHEDULERS.map(|name| describe_memory(name).unwrap_or("-".into()));
        println!(
            "{name}: {elapsed:.2?}; longest call {longest_call:.2?}; term {}; GB now/peak {}",
            term.unwrap_or(0),
            memory.join(" ")
        );
        Ok(())
    }

    async fn publish(&self, holder: u32) -> Result<()> {
        let request = PublishRequest {
            parent: None,
            is_confirmed: false,
            name: self.name.clone(),
            node: NodeId(holder.into()),
            publication: PublicationId(holder.into()),
            source: "data".into(),
            part: None,
        };
        (self
            .client
            .call_catalog(CatalogCall::StartPublication(request.clone())))
        .await?;
        self.client
            .call_catalog(CatalogCall::Publish(request))
            .await?;
        Ok(())
    }

    async fn wait_for_snapshots(&self) -> Result<()> {
        let has_snapshot = |name: &&str| {
            let metadata = fs::metadata(self.cluster.get_path(&format!("cluster/{name}/snapshot")));
            metadata.is_ok_and(|it| it.len() > MIN_ENCODED_FILE_BYTES * u64::from(self.file_count))
        };
        while !SCHEDULERS.iter().all(has_snapshot) {
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn wait_for_copy_counts(&self) -> Result<()> {
        loop {
            let overview = get_cluster_status(&self.config).await?.overview;
            if let Some(version) = overview.as_ref().and_then(|it| it.versions.first())
                && let Some(availability) = version.availability
            {
                let is_expected = availability.single_copy_bytes == version.byte_count;
                ensure!(
                    is_expected,
                    "the version has the availability {availability:?}"
                );
                return Ok(());
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns once a new request has an assignment.
    async fn request_last_file(&self) -> Result<()> {
        let file = self.file_count - 1;
        let resolution = catalog::resolve(&self.client, &self.name, &[get_file_name(file)]).await?;
        let records = resolution
            .records
            .context("the resolution has no records")?;
        let first_cell = u64::from(records.segments[0].first_cell);
        let mut session = self
            .client
            .open_session(Registration::Worker(WorkerRegistration {
                request: RequestId(rand::random()),
                version: resolution.version.id,
                selection: Arc::new(Selection::new([SelectionItem::new(file, None)])?),
                address: None,
                is_delegated: false,
                job: Default::default(),
            }));
        loop {
            match session.next_event().await {
                SessionEvent::Attached { .. } => {
                    session.send(Report::Worker(WorkerReport::Snapshot(Snapshot {
                        missing_cells: (first_cell..first_cell + 1).into(),
                        ..Snapshot::default()
                    })));
                }
                SessionEvent::Worker(WorkerCommand::Assign { assignments, .. })
                    if !assignments.is_empty() =>
                {
                    return Ok(());
                }
                SessionEvent::Ended(end) => bail!("the request has ended: {end:?}"),
                _ => {}
            }
        }
    }
}
