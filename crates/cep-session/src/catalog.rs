//! Typed catalog calls that hide paging.

use std::sync::Arc;

use cep_layout::{Extent, RangeSet, RecordCursor, Selection, VersionId, VersionInfo, VersionName};
use cep_messages::catalog::{
    CatalogCall, CatalogReply, MAX_RESOLVED_PATH_COUNT, PathEntry, RecordPage, Resolution, SealId,
    SealOptions, VersionSummary,
};
use cep_messages::replication::{PinnedTotals, ReplicationCall};

use crate::{Error, SchedulerClient};

/// Makes a catalog call and returns the content of the reply variant that answers it.
#[macro_export]
macro_rules! call_catalog {
    ($client:expr, $call:expr => $variant:ident) => {
        match $client.call_catalog($call).await? {
            CatalogReply::$variant(content) => content,
            _ => return Err($crate::describe_wrong_reply("catalog")),
        }
    };
}
pub use crate::call_catalog;

/// Returns the name of the version that `name` means now. It makes a call only for `NAME@latest`.
///
/// Call it once for each operation, and pass the result on: the other functions take names literally.
pub async fn resolve_latest(
    client: &SchedulerClient,
    name: &VersionName,
) -> Result<VersionName, Error> {
    if !name.is_latest() {
        return Ok(name.clone());
    }
    Ok(call_catalog!(client, CatalogCall::ResolveLatest(name.clone()) => Sealed).name)
}

/// Looks up `paths` in the sealed version `name`. The empty path is the root directory.
pub async fn resolve(
    client: &SchedulerClient,
    name: &VersionName,
    paths: &[String],
) -> Result<Resolution, Error> {
    resolve_extent(client, name, paths, None).await
}

/// Like [`resolve`]. Any records in the result are those of `extent` in each file.
pub async fn resolve_extent(
    client: &SchedulerClient,
    name: &VersionName,
    paths: &[String],
    extent: Option<&Extent>,
) -> Result<Resolution, Error> {
    let extent = extent.filter(|_| paths.len() <= MAX_RESOLVED_PATH_COUNT);
    let create_call = |paths: &[String]| CatalogCall::Resolve {
        name: name.clone(),
        paths: paths.to_vec(),
        extent: extent.cloned(),
    };
    let mut batches = paths.chunks(MAX_RESOLVED_PATH_COUNT);
    let first_call = create_call(batches.next().unwrap_or_default());
    let mut resolution = call_catalog!(client, first_call => Resolved);
    client.check_digest(&resolution.version)?;
    for batch in batches {
        resolution
            .entries
            .extend(call_catalog!(client, create_call(batch) => Resolved).entries);
        resolution.records = None;
    }
    Ok(resolution)
}

/// Returns all records that `selection` touches.
pub async fn fetch_records(
    client: &SchedulerClient,
    version: VersionId,
    selection: &Arc<Selection>,
) -> Result<RecordPage, Error> {
    let create_call = |start| CatalogCall::GetRecords {
        version,
        selection: selection.clone(),
        start,
    };
    fetch_pages(client, create_call).await
}

/// Returns the records of `segments`. A file whose segments span two pages is listed twice.
pub async fn fetch_segment_records(
    client: &SchedulerClient,
    version: VersionId,
    segments: &RangeSet,
) -> Result<RecordPage, Error> {
    let create_call = |start: RecordCursor| {
        let segments = segments.clip(start.segment.into()..u64::MAX);
        ReplicationCall::GetRecords { version, segments }.into()
    };
    fetch_pages(client, create_call).await
}

/// Returns the concatenation of the pages that `create_call` requests.
pub async fn fetch_pages(
    client: &SchedulerClient,
    create_call: impl Fn(RecordCursor) -> CatalogCall,
) -> Result<RecordPage, Error> {
    let mut records = call_catalog!(client, create_call(RecordCursor::default()) => Records);
    while let Some(start) = records.next {
        let page = call_catalog!(client, create_call(start) => Records);
        records.files.extend(page.files);
        records.segments.extend(page.segments);
        records.holders.extend(page.holders);
        records.locations.extend(page.locations);
        records.next = page.next;
    }
    Ok(records)
}

/// Returns all open and sealed versions in the order of their names.
pub async fn list_versions(client: &SchedulerClient) -> Result<Vec<VersionSummary>, Error> {
    let mut versions: Vec<VersionSummary> = Vec::new();
    loop {
        let after = versions.last().map(|version| version.name.clone());
        let page = call_catalog!(client, CatalogCall::ListVersions { after } => Versions);
        if page.is_empty() {
            return Ok(versions);
        }
        versions.extend(page);
    }
}

/// Returns all layers, or only those with segments of the version `used_by`.
pub async fn list_layers(
    client: &SchedulerClient,
    used_by: Option<VersionId>,
) -> Result<Vec<VersionInfo>, Error> {
    let mut layers: Vec<VersionInfo> = Vec::new();
    loop {
        let after = layers.last().map(|layer| layer.id);
        let page =
            call_catalog!(client, ReplicationCall::ListLayers { used_by, after }.into() => Layers);
        if page.is_empty() {
            return Ok(layers);
        }
        layers.extend(page);
    }
}

/// Returns the children of the directory `path`, or with `is_recursive` all files below it. A file
/// lists itself.
pub async fn list_directory(
    client: &SchedulerClient,
    version: VersionId,
    path: &str,
    is_recursive: bool,
) -> Result<Vec<PathEntry>, Error> {
    let mut entries = Vec::new();
    let mut next = Some(0);
    while let Some(start) = next {
        let path = path.to_owned();
        let call = CatalogCall::ListDirectory {
            version,
            path,
            is_recursive,
            start,
        };
        let page = call_catalog!(client, call => Directory);
        entries.extend(page.entries);
        next = page.next;
    }
    Ok(entries)
}

/// Seals the version `name`. After an error it stays open. Sealing it again changes nothing.
pub async fn seal(
    client: &SchedulerClient,
    name: &VersionName,
    options: SealOptions,
) -> Result<VersionInfo, Error> {
    let call = CatalogCall::Seal {
        name: name.clone(),
        seal: SealId(rand::random()),
        options,
    };
    Ok(call_catalog!(client, call => Sealed))
}

/// Removes the open or sealed version `name`. The published files stay on their nodes. Returns
/// the pinned copies that it deletes, which requires `deletes_pinned_copies`.
pub async fn remove_version(
    client: &SchedulerClient,
    name: &VersionName,
    deletes_pinned_copies: bool,
) -> Result<PinnedTotals, Error> {
    let call = CatalogCall::Remove {
        name: name.clone(),
        deletes_pinned_copies,
    };
    Ok(call_catalog!(client, call => Removed))
}
