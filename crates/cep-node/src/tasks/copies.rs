//! The tasks that check a node's copies and add pinned ones, and their records in the catalog.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use cep_layout::{RangeSet, VersionId, VersionInfo};
use cep_messages::repair::PinnedBinding;
use cep_messages::replication::{
    CopyAction, CopyReport, CopyTask, PinRequester, ReplicationCall, get_group_keys,
};
use cep_messages::share::Owner;
use cep_session::{Error, ErrorKind, catalog};
use cep_store::holder::{HolderWriter, PinOptions, SkippedCopies, StagedCopies};
use tokio::time::sleep;

use super::{ProgressClock, RETRY_DELAY, TaskRunner, borrow_records};

impl TaskRunner {
    pub(super) async fn run_copy_task(
        &self,
        version: VersionInfo,
        CopyTask {
            run,
            segments,
            action,
        }: CopyTask,
        processed_bytes: Arc<AtomicU64>,
    ) -> Result<CopyReport, Error> {
        self.prepare_version(&version).await?;
        let id = version.id;
        match action {
            CopyAction::ListKnownDamage => {
                return Ok((self.store).report_copies(id, &segments, &SkippedCopies::default()));
            }
            CopyAction::ListKnownCopies { repair_delay } => {
                let report = self.report_copies(id, segments.clone(), SkippedCopies::default());
                let mut report = report.await?;
                let awaited = self.store.find_awaited_keys(id, &segments, repair_delay);
                report.awaited = awaited.map(Box::new);
                return Ok(report);
            }
            CopyAction::ListFiles { is_pinned_only } => {
                let store = self.store.clone();
                let list = move |()| {
                    Ok(CopyReport {
                        published_keys: store.list_files(id, &segments, is_pinned_only),
                        ..store.report_copies(id, &segments, &SkippedCopies::default())
                    })
                };
                return (self.run_disk_operation(async {}, &ProgressClock::start(), list)).await;
            }
            CopyAction::PrepareDeletion => {
                // The leader may remove the copies from the placement, and then fail.
                self.records.defer_record(id);
                let prepare = move |writer: &mut HolderWriter| {
                    writer.prepare_deletion(id, segments, run);
                    Ok(CopyReport::default())
                };
                return self.write(prepare).await;
            }
            CopyAction::Delete { number } => {
                let deletion = self.write(move |writer| writer.delete_binding(id, number, run));
                let deleted_bytes = deletion.await;
                self.records.request_record(id);
                return Ok(CopyReport {
                    deleted_bytes: deleted_bytes?,
                    ..CopyReport::default()
                });
            }
            CopyAction::Check | CopyAction::Recheck | CopyAction::Pin { .. } => {}
        }
        let selected = segments.clone();
        self.write(move |writer| writer.repair_indexes(id, &selected, run))
            .await?;
        let (mut copied_bytes, mut unreachable_sources, mut added_binding) = (0, Vec::new(), None);
        let is_recheck = matches!(action, CopyAction::Recheck);
        let skipped = if let CopyAction::Pin {
            sources,
            shared_segments,
            requester,
        } = action
        {
            self.check_not_draining()?;
            if requester == PinRequester::Drain {
                self.store.check_identified_directory()?;
            }
            let options = PinOptions {
                sources,
                shared_segments,
                is_repair: requester == PinRequester::Repair,
            };
            let staged = self
                .stage_copies(id, &segments, options, processed_bytes)
                .await?;
            (copied_bytes, unreachable_sources) =
                (staged.count_bytes(), staged.unreachable_sources.clone());
            let skipped = staged.skipped_copies.clone();
            added_binding = self.commit_copies(version, &segments, staged).await?;
            skipped
        } else {
            let (store, segments) = (self.store.clone(), segments.clone());
            self.run_disk_operation(async {}, &ProgressClock::start(), move |()| {
                if is_recheck && store.are_copies_unchanged(id, &segments) {
                    return Ok(SkippedCopies::default());
                }
                Ok(store.scrub_segments(id, &segments, &processed_bytes))
            })
            .await?
        };
        Ok(CopyReport {
            copied_bytes,
            unreachable_sources,
            added_binding,
            ..self.report_copies(id, segments, skipped).await?
        })
    }

    async fn report_copies(
        &self,
        id: VersionId,
        segments: RangeSet,
        skipped: SkippedCopies,
    ) -> Result<CopyReport, Error> {
        let (store, is_draining) = (self.store.clone(), self.is_draining());
        self.run_disk_operation(async {}, &ProgressClock::start(), move |()| {
            store.save_health();
            let mut report = CopyReport {
                published_keys: store.identify_published_files(id, &segments, &skipped)?,
                preserved_segments: Box::new(
                    store.list_preserved_segments(id).intersect(&segments),
                ),
                view_segments: Box::new(store.list_view_segments(id).intersect(&segments)),
                ..store.report_copies(id, &segments, &skipped)
            };
            if is_draining {
                report.uncounted_keys = get_group_keys(&segments);
            }
            Ok(report)
        })
        .await
    }

    /// Records the node's copies whenever the catalog may lack some: after a crash, a restored
    /// backup of the schedulers, or the loss of the node's identity.
    pub(super) async fn record_copies_forever(&self) -> Infallible {
        loop {
            self.records.wait_for_request().await;
            let mut versions = self.records.take_requested();
            while let Some(&id) = versions.first() {
                // A deleted file of an interrupted publication would otherwise become damage.
                if let Err(error) = self.record_version(id, false).await {
                    tracing::warn!("cannot record the node's copies: {error}");
                    sleep(RETRY_DELAY).await;
                } else {
                    versions.remove(&id);
                }
            }
        }
    }

    /// Completes the record of `version`, which may have been sealed or have regained files.
    pub(crate) fn retry_incomplete_record(&self, version: VersionId) {
        self.records.request_if_incomplete(version);
    }

    /// Has the catalog place on this node all that it stores of the sealed versions.
    pub(super) async fn record_stored_copies(&self) -> Result<(), Error> {
        for id in self.store.list_held_versions() {
            self.record_version(id, true).await?;
        }
        Ok(())
    }

    /// Has the catalog place on this node all that it stores of the version `id`. That excludes
    /// the published segments of which it serves nothing, unless `includes_unserved` is set.
    pub(super) async fn record_version(
        &self,
        id: VersionId,
        includes_unserved: bool,
    ) -> Result<(), Error> {
        let recorded = self.records.start_record(id);
        let Some(version) = self.store.get_version_info(id) else {
            self.records.finish_record(id, None);
            return Ok(());
        };
        let pinned = self.store.list_pinned_segments(id);
        let published = self.store.list_published_segments(id, includes_unserved);
        let is_complete = published == self.store.list_published_segments(id, true);
        if includes_unserved || recorded.as_ref() != Some(&published) {
            let record = async {
                self.record_copies(version, pinned, published.clone())
                    .await?;
                self.record_drained_files(id).await
            };
            match record.await {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
                result => result?,
            }
        }
        self.records
            .finish_record(id, (!is_complete).then_some(published));
        Ok(())
    }

    /// Keeps the published files of a draining node from counting on other nodes, also once it is down.
    async fn record_drained_files(&self, version: VersionId) -> Result<(), Error> {
        if !self.is_draining() {
            return Ok(());
        }
        for (page_index, files) in (0..).zip(self.store.list_published_pages(version)) {
            let call = ReplicationCall::RecordDrainedFiles {
                version,
                node: self.node,
                page_index,
                files,
            };
            let reply = self.client.call_catalog(call.into());
            self.changes.track_call(&[version], reply).await?;
        }
        Ok(())
    }

    /// Downloads what the node needs of `segments`. No other download starts until the result is
    /// dropped.
    async fn stage_copies(
        &self,
        version: VersionId,
        segments: &RangeSet,
        options: PinOptions,
        processed_bytes: Arc<AtomicU64>,
    ) -> Result<StagedCopies, Error> {
        let page = catalog::fetch_segment_records(&self.client, version, segments).await?;
        let (store, page) = (self.store.clone(), Arc::new(page));
        let mut fetcher = self.create_fetcher(page.clone());
        if options.is_repair {
            fetcher.share.owner = Owner::REPAIR;
        }
        self.run_disk_operation(
            self.staging_lock.clone().lock_owned(),
            &self.staging_clock,
            move |exclusive| {
                store.stage_copies(
                    exclusive,
                    &borrow_records(&page),
                    &options,
                    || fetcher.clone(),
                    &processed_bytes,
                )
            },
        )
        .await
    }

    /// Binds `staged`, and returns once the catalog places on this node all that it serves of
    /// `segments`.
    async fn commit_copies(
        &self,
        version: VersionInfo,
        segments: &RangeSet,
        staged: StagedCopies,
    ) -> Result<Option<PinnedBinding>, Error> {
        // Once bound, copies outlast a removal that has not confirmed their deletion.
        let probe = self.record_copies(version.clone(), RangeSet::new(), RangeSet::new());
        if let Err(error) = probe.await
            && error.kind() == ErrorKind::NotFound
        {
            return Err(error);
        }
        let info = version.clone();
        let id = version.id;
        let commit = async {
            let binding = self.write(move |writer| writer.add_pinned_copies(&info, staged));
            let result = binding.await;
            // The version may have been removed meanwhile.
            self.changes.request_comparison(id.into());
            let added_binding = result?;
            let pinned = self.store.list_pinned_segments(id).intersect(segments);
            let published = self.store.list_published_segments(id, false);
            self.record_copies(version, pinned, published.intersect(segments))
                .await
                .map(|()| added_binding)
        };
        commit.await.inspect_err(|_| self.records.defer_record(id))
    }

    async fn record_copies(
        &self,
        version: VersionInfo,
        pinned: RangeSet,
        published: RangeSet,
    ) -> Result<(), Error> {
        let versions = [version.id];
        let call = ReplicationCall::RecordCopies {
            preserved: self.store.list_preserved_segments(version.id),
            version,
            node: self.node,
            pinned,
            published,
        };
        let reply = self.client.call_catalog(call.into());
        self.changes.track_call(&versions, reply).await.map(drop)
    }
}
