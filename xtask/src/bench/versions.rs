//! What a catalog of many versions costs a new leader. It runs the leader's state machine without I/O.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cep_core::catalog::SealedContent;
use cep_core::leader::{Leader, RequestedSession, SessionId};
use cep_core::state::ClusterState;
use cep_core::status::{CopyCache, OriginTable, OverviewDraft};
use cep_layout::{
    MAX_MANIFEST_PIECE_BYTES, ManifestBuilder, NodeId, PeerId, RequestId, Selection, SelectionItem,
    VersionId,
};
use cep_messages::catalog::{CatalogCommand, CatalogReply};
use cep_messages::dispatch::Holdings;
use cep_messages::holdings_table::HoldingsTable;
use cep_messages::log::{Applied, Command, RequestCommand};
use cep_messages::publication::TaskId;
use cep_messages::replication::FileIdentity;
use cep_messages::session::{
    HolderRegistration, HolderReport, InstanceId, Registration, Report, WorkerRegistration,
};
use cep_messages::{decode, encode};
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::usage::{read_rss_bytes, read_thread_cpu_time};

const OWNER: &str = "benchmark";
const NOW: Duration = Duration::ZERO;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 5000)]
    versions: u64,
    /// The files of each version. Consecutive ones are on different holders.
    #[arg(long, default_value_t = 1000)]
    files: u32,
    #[arg(long, default_value_t = 400)]
    holders: u32,
    #[arg(long, default_value_t = 100_000_000)]
    file_bytes: u64,
}

/// The replicated state, and the index of its last entry.
#[derive(Default)]
struct Log(ClusterState, u64);

impl Log {
    fn apply(&mut self, command: Command) -> Result<Applied> {
        self.1 += 1;
        Ok(self.0.apply(self.1, command)?)
    }

    fn register(&mut self, command: Command) -> Result<PeerId> {
        match self.apply(command)? {
            Applied::Registered(peer) => Ok(peer),
            other => bail!("a registration returned {other:?}"),
        }
    }

    fn seal_version(&mut self, number: u64, content: &SealedContent) -> Result<VersionId> {
        // The publications of a version take some entries for each holder.
        self.1 += 4 * content.placement.classes().len() as u64;
        let (name, nonce) = (format!("ocean@v{number}").parse()?, rand::random());
        let open = CatalogCommand::OpenWithNonce { name, nonce };
        let Applied::Catalog(reply) = self.apply(Command::Catalog(open))? else {
            bail!("opening a version returned no reply of the catalog");
        };
        let CatalogReply::Opened(version) = *reply else {
            bail!("opening a version returned {reply:?}");
        };
        let (attempt, revision) = (TaskId::default(), self.1);
        for (index, bytes) in (0..).zip(encode(content).chunks(MAX_MANIFEST_PIECE_BYTES)) {
            self.apply(Command::Catalog(CatalogCommand::AddManifestChunk {
                version,
                attempt,
                index,
                bytes: bytes.to_vec(),
            }))?;
        }
        self.apply(Command::Catalog(CatalogCommand::CommitSeal {
            version,
            attempt,
            revision,
            digest: content.manifest.digest(),
        }))?;
        Ok(version)
    }

    fn register_holder(&mut self, holder: u32) -> Result<RequestedSession> {
        let registration = HolderRegistration {
            node: NodeId(holder.into()),
            name: format!("holder-{holder}"),
            address: (Ipv4Addr::from_bits(0x7f10_0000 + holder), 9).into(),
        };
        let peer = self.register(Command::RegisterNode {
            owner: OWNER.into(),
            instance: InstanceId(0),
            registration: registration.clone(),
        })?;
        let registration = Registration::Holder(registration);
        Ok(RequestedSession::from_incarnation(
            peer,
            registration,
            Default::default(),
        )?)
    }

    fn register_worker(&mut self, version: VersionId) -> Result<RequestedSession> {
        let registration = WorkerRegistration {
            request: RequestId(1),
            version,
            selection: Arc::new(Selection::new([SelectionItem::new(0, None)])?),
            address: None,
            is_delegated: false,
            job: Default::default(),
        };
        let command = RequestCommand::Register {
            owner: OWNER.into(),
            instance: InstanceId(0),
            registration: (&registration).into(),
            requested_bytes: 1,
        };
        let peer = self.register(Command::Request { time: 0, command })?;
        let registration = Registration::Worker(registration);
        Ok(RequestedSession::from_incarnation(
            peer,
            registration,
            Default::default(),
        )?)
    }
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let (mut log, content) = (Log::default(), create_content(arguments)?);
    let versions = measure_step("apply all seals", || {
        let numbers = 0..arguments.versions;
        (numbers.map(|number| log.seal_version(number, &content))).collect::<Result<Vec<_>>>()
    })?;
    let mut holders = Vec::new();
    for holder in 0..arguments.holders {
        let table = create_table(arguments, holder, &versions);
        let report = encode(&Report::Holder(HolderReport::Holdings(table)));
        holders.push((log.register_holder(holder)?, report));
    }
    let report_bytes: usize = holders.iter().map(|(_, report)| report.len()).sum();
    println!("announcements: {:.1} MB", report_bytes as f64 / 1e6);

    let mut leader = Leader::new(NOW, 1);
    measure_step(
        "election: attach all holders and read their reports",
        || {
            for (session, (attachment, report)) in (0..).map(SessionId).zip(&holders) {
                leader.handle_attach(NOW, &log.0, session, OWNER, attachment.clone())?;
                leader.handle_report(NOW, session, decode(report)?);
            }
            while leader.run_step(NOW) {}
            Ok(())
        },
    )?;
    let worker = log.register_worker(versions[versions.len() / 2])?;
    measure_step("first request for a version", || {
        Ok(leader.handle_attach(NOW, &log.0, SessionId(u64::MAX), OWNER, worker)?)
    })?;
    let mut cache = CopyCache::default();
    let mut get_status = || {
        let mut draft = OverviewDraft::new(&log.0, &OriginTable::default(), "");
        let observation = draft.prepare_observation()(&leader, NOW);
        draft.add_observation(observation, &mut cache).run();
        Ok(draft.complete(Duration::MAX, 0))
    };
    measure_step("first status", &mut get_status)?;
    let overview = measure_step("second status", get_status)?;
    for version in &overview.versions {
        let single_copy_bytes = version.availability.map(|counts| counts.single_copy_bytes);
        ensure!(
            single_copy_bytes == Some(version.byte_count),
            "{} has the availability {:?}",
            version.name,
            version.availability
        );
    }
    log.seal_version(arguments.versions, &content)?;
    measure_step("follow one seal", || {
        leader.synchronize(NOW, &log.0);
        Ok(())
    })?;
    let (name, nonce) = ("ocean@v0".parse()?, 0);
    log.apply(Command::Catalog(CatalogCommand::Remove { name, nonce }))?;
    measure_step("follow one removal", || {
        leader.synchronize(NOW, &log.0);
        Ok(())
    })
}

fn create_content(arguments: &Arguments) -> Result<SealedContent> {
    let (mut builder, length) = (ManifestBuilder::new(), arguments.file_bytes);
    for file in 0..arguments.files {
        let name = format!(
            "ocean/thetao/{:05}/chunk-{:03}.bin",
            file / 1000,
            file % 1000
        );
        builder.add_file(&name, length, [((0..length).into(), [1; 32])])?;
    }
    let holders = (0..arguments.files).map(|file| [NodeId((file % arguments.holders).into())]);
    Ok(SealedContent {
        manifest: Arc::new(builder.finish()),
        placement: Arc::new(holders.collect()),
    })
}

/// Returns the announcements of a holder that wrote a version every ten minutes to a local disk.
fn create_table(arguments: &Arguments, holder: u32, versions: &[VersionId]) -> HoldingsTable {
    let mut rng = StdRng::seed_from_u64(holder.into());
    let (filesystem_uuid, mut birth_time) = (Some(rng.random()), 1_800_000_000_000);
    let segments = (holder..arguments.files).step_by(arguments.holders as usize);
    let create_holdings = |&version| {
        let runs = segments.clone().map(|id| id.into()..u64::from(id) + 1);
        let mut inode = rng.random_range(0..1 << 27);
        birth_time += 600_000;
        let create_file = |segment| {
            inode += rng.random_range(1..1000);
            birth_time += rng.random_range(0..2000);
            let file = FileIdentity {
                inode,
                birth_time: Some(birth_time),
                filesystem_uuid,
            };
            (segment, file)
        };
        Holdings {
            published_files: segments.clone().map(create_file).collect(),
            ..Holdings::new(version, runs.collect())
        }
    };
    let held = versions.iter().filter(|_| holder < arguments.files);
    held.map(create_holdings).collect()
}

fn measure_step<T>(name: &str, step: impl FnOnce() -> Result<T>) -> Result<T> {
    let read_rss_mb = || read_rss_bytes(std::process::id()).map(|bytes| bytes as f64 / 1e6);
    let (start_mb, start) = (read_rss_mb()?, read_thread_cpu_time());
    let result = step()?;
    let cpu_s = (read_thread_cpu_time() - start).as_secs_f64();
    let growth_mb = read_rss_mb()? - start_mb;
    println!("{name}: {cpu_s:.4} CPU s, {growth_mb:+.0} MB");
    Ok(result)
}
