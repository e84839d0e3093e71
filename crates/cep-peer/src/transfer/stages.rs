//! Stages: receivers in the memory of a node or a worker, which relay bytes that only others need.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{PeerId, Selection, VersionId};
use cep_messages::dispatch::{MAX_STAGED_BYTES, MAX_WORKER_STAGED_BYTES, StageCommand};
use cep_messages::session::{Registration, StageRegistration};
use cep_messages::share::Share;
use cep_server::RangeServer;
use cep_session::{Error, SchedulerClient, catalog};
use cep_store::worker::{OutputForm, WorkerStore};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::task::AbortOnDropHandle;

use super::attachment::{Attachment, AttachmentEvent, StageCommands};
use super::query::ResolvedQuery;
use crate::pool::Pool;
use crate::pull::Receiver;

/// A stage ends when it has answered no pull for this long.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// The limit of the stages of one holder.
const MAX_STAGE_COUNT: usize = 256;

/// The stages of one node or worker. Dropping it ends them.
pub struct Stages {
    context: Arc<StageContext>,
    tasks: BTreeMap<u64, AbortOnDropHandle<()>>,
}

struct StageContext {
    /// The holder's client, whose connections the stages share.
    client: SchedulerClient,
    pool: Pool,
    server: RangeServer,
    download_limit: Option<u64>,
    /// One permit per byte of memory.
    memory: Semaphore,
    is_on_worker: bool,
}

impl Stages {
    pub fn for_node(
        client: SchedulerClient,
        pool: Pool,
        server: RangeServer,
        download_limit: Option<u64>,
    ) -> Self {
        Self::new(StageContext {
            client,
            pool,
            server,
            download_limit,
            memory: Semaphore::new(MAX_STAGED_BYTES as usize),
            is_on_worker: false,
        })
    }

    /// Runs the stages of the worker at `address` on `runtime`, until the result is dropped.
    pub(super) fn spawn_for_worker(
        runtime: &Handle,
        client: SchedulerClient,
        pool: Pool,
        (server, address): (RangeServer, SocketAddr),
    ) -> StageCommands {
        let mut stages = Self::new(StageContext {
            client,
            pool,
            server,
            download_limit: None,
            memory: Semaphore::new(MAX_WORKER_STAGED_BYTES as usize),
            is_on_worker: true,
        });
        let (sender, mut commands) = mpsc::unbounded_channel();
        runtime.spawn(async move {
            while let Some((worker, command)) = commands.recv().await {
                stages.handle_command(worker, address, command);
            }
        });
        sender
    }

    fn new(context: StageContext) -> Self {
        Self {
            context: Arc::new(context),
            tasks: BTreeMap::new(),
        }
    }

    /// Executes a command for the holder incarnation `holder`, which is reachable at `address`.
    pub fn handle_command(&mut self, holder: PeerId, address: SocketAddr, command: StageCommand) {
        self.tasks.retain(|_, task| !task.is_finished());
        match command {
            StageCommand::Stop { stage_id } => drop(self.tasks.remove(&stage_id)),
            StageCommand::Start { .. } if self.tasks.len() >= MAX_STAGE_COUNT => {
                tracing::warn!(
                    "cannot start a stage: the limit of {MAX_STAGE_COUNT} stages is reached"
                );
            }
            StageCommand::Start {
                stage_id,
                version,
                selection,
                share,
            } => {
                let context = self.context.clone();
                let task = tokio::spawn(async move {
                    if let Err(error) = context
                        .run_stage(holder, address, stage_id, version, selection, share)
                        .await
                    {
                        tracing::info!("stage {stage_id} has ended: {error}");
                    }
                });
                self.tasks.insert(stage_id, AbortOnDropHandle::new(task));
            }
        }
    }
}

impl StageContext {
    async fn run_stage(
        &self,
        holder: PeerId,
        address: SocketAddr,
        stage_id: u64,
        version: VersionId,
        selection: Selection,
        share: Share,
    ) -> Result<(), Error> {
        let client = self.client.clone();
        let (version, selection) = (version.select_all_files(), Arc::new(selection));
        let records = catalog::fetch_records(&client, version, &selection).await?;
        let query = ResolvedQuery::new(selection.clone(), records, OutputForm::Packed)?;
        let byte_count = query.layout.requested_bytes();
        let permit = u32::try_from(byte_count)
            .ok()
            .and_then(|count| self.memory.try_acquire_many(count).ok());
        let _permit = permit.ok_or_else(|| {
            Error::other(format_args!(
                "{byte_count} more bytes exceed the {} bytes that are free for stages",
                self.memory.available_permits()
            ))
        })?;
        let store = Arc::new(WorkerStore::in_memory(query.layout.clone())?);
        let receiver = Receiver::new(
            query.layout.clone(),
            store,
            self.pool.clone(),
            Handle::current(),
            self.download_limit,
            share,
            Duration::ZERO,
        );
        let registration = Registration::Stage(StageRegistration {
            holder,
            stage_id,
            version,
            selection,
            address,
            share,
            is_on_worker: self.is_on_worker,
        });
        let mut attachment = Attachment::new(
            client,
            registration,
            &query,
            receiver,
            Some(self.server.clone()),
        );
        while attachment.receiver.get_idle_duration() < IDLE_TIMEOUT {
            match attachment.next_event().await {
                AttachmentEvent::Attached(peer) => self
                    .server
                    .add_relay(Some(peer), attachment.receiver.clone()),
                AttachmentEvent::Failed(error) => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }
}
