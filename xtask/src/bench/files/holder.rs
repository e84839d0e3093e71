//! A holder that speaks the protocol and has no files. File `i` is on holder `i % holder_count`.

use std::net::Ipv4Addr;

use anyhow::{Result, bail, ensure};
use cep_layout::{NodeId, RangeSet, VersionId};
use cep_messages::catalog::{CatalogCall, CatalogReply};
use cep_messages::dispatch::Holdings;
use cep_messages::publication::{
    LayoutHash, PartPage, PartSummary, PublicationState, Task, TaskOutput,
};
use cep_messages::replication::FileIdentity;
use cep_messages::session::{HolderRegistration, HolderReport, Registration, Report};
use cep_peer::{SchedulerClient, SessionEvent};
use parking_lot::Mutex;
use tokio::sync::{mpsc, watch};

/// 30 million such files are a petabyte.
const FILE_BYTES: u64 = 33_000_000;
/// About the size of a real node's page.
const PAGE_PART_COUNT: usize = 25_000;

pub struct SyntheticHolder {
    pub client: SchedulerClient,
    pub index: u32,
    pub holder_count: u32,
    pub file_count: u32,
    pub report: watch::Sender<Option<Report>>,
}

pub fn get_file_name(file: u32) -> String {
    format!(
        "ocean/thetao/{:05}/chunk-{:03}.bin",
        file / 1000,
        file % 1000
    )
}

impl SyntheticHolder {
    /// Returns only an error.
    pub async fn run(self) -> Result<()> {
        let (sender, mut tasks) = mpsc::unbounded_channel();
        let (node, running) = (NodeId(self.index.into()), Mutex::new(Vec::new()));
        let poll = async {
            let mut cursor = None;
            loop {
                let call = CatalogCall::PollTasks {
                    policy: Default::default(),
                    node,
                    running: running.lock().clone(),
                    cursor,
                    processed_bytes: 0,
                };
                if let Ok(CatalogReply::Tasks { tasks, changes, .. }) =
                    self.client.call_catalog(call).await
                {
                    cursor = Some(changes.cursor);
                    running.lock().extend(tasks.iter().map(|task| task.0));
                    for task in tasks {
                        sender.send(task)?;
                    }
                }
            }
        };
        let work = async {
            while let Some((task, work)) = tasks.recv().await {
                let result = Ok(self.run_task(work).await?);
                (self
                    .client
                    .call_catalog(CatalogCall::CompleteTask { node, task, result }))
                .await?;
            }
            Ok(())
        };
        tokio::select! {
            result = poll => result,
            result = work => result,
            result = self.run_session() => result,
        }
    }

    async fn run_session(&self) -> Result<()> {
        let mut session = self
            .client
            .open_session(Registration::Holder(HolderRegistration {
                node: NodeId(self.index.into()),
                name: format!("holder-{}", self.index),
                address: (Ipv4Addr::from_bits(0x7f10_0000 + self.index), 9).into(),
            }));
        let mut report = self.report.subscribe();
        loop {
            tokio::select! {
                event = session.next_event() => match event {
                    SessionEvent::Attached { .. } => {}
                    SessionEvent::Ended(end) => bail!("a holder's session has ended: {end:?}"),
                    _ => continue,
                },
                _ = report.changed() => {}
            }
            if let Some(report) = report.borrow().clone() {
                session.send(report);
            }
        }
    }

    async fn run_task(&self, task: Task) -> Result<TaskOutput> {
        Ok(match task {
            Task::Adopt { .. } => TaskOutput::Adopted(LayoutHash(0)),
            Task::RetainPublications { recorded, .. } => {
                let confirm = |id| (id, PublicationState::Confirmed);
                TaskOutput::Publications(recorded.into_iter().map(confirm).collect())
            }
            Task::ListParts { start, .. } => {
                let files = self.iter_files().skip(start as usize);
                let is_last = files.len() <= PAGE_PART_COUNT;
                let create_part = |file| PartSummary {
                    name: get_file_name(file),
                    file_length: FILE_BYTES,
                    extent: (0..FILE_BYTES).into(),
                    root: rand::random(),
                };
                let list = move || files.take(PAGE_PART_COUNT).map(create_part).collect();
                let parts = tokio::task::spawn_blocking(list).await?;
                TaskOutput::Parts(PartPage {
                    preserved_parts: Default::default(),
                    parts,
                    is_last,
                })
            }
            Task::Bind { version } => {
                self.check_records(version.id).await?;
                let table = self.create_holdings(version.id).into();
                (self.report).send_replace(Some(Report::Holder(HolderReport::Holdings(table))));
                TaskOutput::Done
            }
            other => bail!("unexpected task {other:?}"),
        })
    }

    fn iter_files(&self) -> impl ExactSizeIterator<Item = u32> + use<> {
        (self.index..self.file_count).step_by(self.holder_count as usize)
    }

    /// Fetches the holder's records, as a node does to bind its parts.
    async fn check_records(&self, version: VersionId) -> Result<()> {
        let (node, mut files, mut next) = (NodeId(self.index.into()), self.iter_files(), Some(0));
        while let Some(start) = next {
            let call = CatalogCall::GetNodeRecords {
                node,
                version,
                start,
            };
            let CatalogReply::Records(page) = self.client.call_catalog(call).await? else {
                bail!("the records of {node} have a reply of another type");
            };
            for file in page.files {
                let expected = files.next().map(get_file_name);
                ensure!(
                    expected.as_ref() == Some(&file.name),
                    "{node} has {file:?}, not {expected:?}"
                );
            }
            next = page.next.map(|cursor| cursor.segment);
        }
        ensure!(files.len() == 0, "{node} lacks {} records", files.len());
        Ok(())
    }

    fn create_holdings(&self, version: VersionId) -> Holdings {
        let identify = |file: u32| {
            let identity = FileIdentity {
                inode: (file / self.holder_count).into(),
                birth_time: Some(1_800_000_000_000 + u64::from(file)),
                filesystem_uuid: Some(u128::MAX - u128::from(self.index)),
            };
            (file, identity)
        };
        let runs = self
            .iter_files()
            .map(|file| file.into()..u64::from(file) + 1);
        Holdings {
            published_files: self.iter_files().map(identify).collect(),
            ..Holdings::new(version, RangeSet::from_iter(runs))
        }
    }
}
