//! A version that accepts publications, and the upload of its manifest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};

use cep_layout::{
    Hash, MAX_MANIFEST_PIECE_BYTES, Manifest, NodeId, Placement, RangeSet, VersionName,
};
use cep_messages::publication::{PartNumber, TaskId};
use cep_messages::session::CallError;
use serde::{Deserialize, Serialize};

use super::{NodeRuns, PublicationRun, SealError};

/// The limit of the distinct sources that one node publishes into one version.
const MAX_SOURCE_COUNT: usize = 100_000;
/// The limit of the publications of one source on one node.
const MAX_RUN_COUNT: usize = 100_000;
/// The limit of the description of a source.
const MAX_SOURCE_BYTES: usize = 16 << 10;
/// The longest encoding of a length.
const MAX_VARINT_BYTES: usize = 10;

/// The value that a seal uploads in chunks.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedContent {
    pub manifest: Arc<Manifest>,
    pub placement: Arc<Placement>,
}

/// A version before its seal.
#[derive(Clone, Serialize, Deserialize)]
pub struct OpenVersion {
    pub name: VersionName,
    /// The index of the last log entry that may have changed the parts.
    pub revision: u64,
    /// The publications that have started on each node. A seal looks for all of them, so neither a
    /// node with an old disk nor a killed publisher can silently drop files from the version.
    pub runs: BTreeMap<NodeId, Arc<NodeRuns>>,
    /// The count of all numbered parts, once one has been adopted.
    pub(super) part_count: Option<u32>,
    pub(super) attempt: TaskId,
    pub(super) chunks: BTreeMap<u32, Arc<[u8]>>,
    /// What `chunks` decode to, if this replica has that value anyway.
    #[serde(skip)]
    offered_content: OnceLock<Weak<SealedContent>>,
}

impl OpenVersion {
    pub(super) fn new(name: VersionName, revision: u64) -> Self {
        Self {
            name,
            revision,
            runs: BTreeMap::new(),
            part_count: None,
            attempt: TaskId::default(),
            chunks: BTreeMap::new(),
            offered_content: OnceLock::new(),
        }
    }

    /// Spares the commit of `attempt` the decoding of its chunks, which must all have been applied
    /// and must encode `content`. The leader would otherwise stall for as long as that takes.
    pub fn offer_content(&self, attempt: TaskId, content: &Arc<SealedContent>) {
        if attempt == self.attempt {
            self.offered_content.get_or_init(|| Arc::downgrade(content));
        }
    }

    /// Decodes the chunks of `attempt` and offers the result, unless content has been offered. The
    /// offer lasts as long as the result. A replica calls this before it locks its state to commit.
    pub fn prepare_content(&self, attempt: TaskId) -> Option<Arc<SealedContent>> {
        if attempt != self.attempt || self.offered_content.get().is_some() {
            return None;
        }
        let content = Arc::new(decode_chunks(&self.chunks)?);
        self.offer_content(attempt, &content);
        Some(content)
    }

    /// Returns the size of the chunks of the manifest.
    pub fn count_uploaded_bytes(&self) -> u64 {
        self.chunks.values().map(|chunk| chunk.len() as u64).sum()
    }

    /// Returns whether `node` has adopted any publication.
    pub fn has_parts(&self, node: NodeId) -> bool {
        self.runs.get(&node).is_some_and(|runs| runs.has_parts())
    }

    /// Fails unless every numbered part is among `parts`.
    pub fn check_numbered_parts(&self, parts: &[PartNumber]) -> Result<(), SealError> {
        let count = self.part_count.unwrap_or(0);
        let indexes = parts.iter().map(|part| u64::from(part.index()));
        let present: RangeSet = indexes.map(|index| index..index + 1).collect();
        let mut error = SealError::default();
        for missing in RangeSet::from(0..u64::from(count)).subtract(&present) {
            error.add_problem(match (missing.start, missing.end - 1) {
                (first, last) if first == last => format!("part {first}/{count} is missing"),
                (first, last) => format!("parts {first}/{count} to {last}/{count} are missing"),
            });
        }
        error.into_result()
    }

    /// Records the start or the adoption of `publication`. A repetition changes nothing.
    pub(super) fn add_publication(
        &mut self,
        log_index: u64,
        node: NodeId,
        source: String,
        publication: PublicationRun,
    ) -> Result<(), CallError> {
        if let (Some(part), Some(count)) = (publication.part, self.part_count)
            && part.count() != count
        {
            return Err(CallError::Invalid(format!(
                "cannot publish part {part}: the earlier parts of {0} have the count {count}; to \
                 start over, run `cep rm {0}`",
                self.name
            )));
        }
        if source.len() > MAX_SOURCE_BYTES {
            return Err(CallError::Invalid(format!(
                "source description of {} bytes exceeds the limit of {MAX_SOURCE_BYTES}",
                source.len()
            )));
        }
        let sources = &mut Arc::make_mut(self.runs.entry(node).or_default()).0;
        if sources.len() >= MAX_SOURCE_COUNT && !sources.contains_key(&source) {
            return Err(CallError::Invalid(format!(
                "node {node} has the maximum of {MAX_SOURCE_COUNT} publications in version {}; \
                 publish directories instead of single files",
                self.name
            )));
        }
        let runs = sources.entry(source).or_default();
        match runs.iter().rposition(|run| run.id == publication.id) {
            Some(_) if !publication.is_adopted => return Ok(()),
            // The node orders publications by their adoption.
            Some(index) => _ = runs.remove(index),
            None if runs.len() >= MAX_RUN_COUNT => {
                return Err(CallError::Invalid(format!(
                    "node {node} has the maximum of {MAX_RUN_COUNT} publications of this path in \
                     version {0}; to start over, run `cep rm {0}`",
                    self.name
                )));
            }
            None => {}
        }
        runs.push(PublicationRun {
            log_index,
            ..publication
        });
        if publication.is_adopted {
            self.part_count = self.part_count.or(publication.part.map(PartNumber::count));
        }
        self.revision = log_index;
        Ok(())
    }

    pub(super) fn remove_runs(
        &mut self,
        node: NodeId,
        source: &str,
        is_removed: impl Fn(&PublicationRun) -> bool,
    ) {
        if let Some(NodeRuns(sources)) = self.runs.get_mut(&node).map(Arc::make_mut)
            && let Some(runs) = sources.get_mut(source)
        {
            runs.retain(|run| !is_removed(run));
            if runs.is_empty() {
                sources.remove(source);
            }
        }
    }

    /// Stores a chunk. Chunks may arrive in any order, and a later attempt displaces an earlier one.
    pub(super) fn add_chunk(
        &mut self,
        attempt: TaskId,
        index: u32,
        bytes: Vec<u8>,
    ) -> Result<(), CallError> {
        if bytes.len() > MAX_MANIFEST_PIECE_BYTES {
            return Err(CallError::Invalid(format!(
                "manifest chunk of {} bytes exceeds the limit of {MAX_MANIFEST_PIECE_BYTES}",
                bytes.len()
            )));
        }
        if attempt > self.attempt {
            self.attempt = attempt;
            self.chunks.clear();
            self.offered_content.take();
        }
        self.check_attempt(attempt)?;
        self.chunks.insert(index, bytes.into());
        Ok(())
    }

    /// Removes the chunks of `attempt` and decodes them, if the parts are still at `revision`.
    pub(super) fn take_content(
        &mut self,
        attempt: TaskId,
        revision: u64,
        digest: Hash,
    ) -> Result<SealedContent, CallError> {
        self.check_attempt(attempt)?;
        let chunks = std::mem::take(&mut self.chunks);
        let offered = self
            .offered_content
            .take()
            .and_then(|content| content.upgrade());
        let name = &self.name;
        if revision != self.revision {
            return Err(CallError::Retry(format!(
                "the parts of {name} changed during the seal"
            )));
        }
        let decode = || decode_chunks(&chunks);
        match offered.map(Arc::unwrap_or_clone).or_else(decode) {
            Some(content) if content.manifest.digest() == digest => Ok(content),
            _ => Err(CallError::Retry(format!(
                "the manifest of {name} is incomplete"
            ))),
        }
    }

    fn check_attempt(&self, attempt: TaskId) -> Result<(), CallError> {
        if attempt == self.attempt {
            return Ok(());
        }
        Err(CallError::Retry(format!(
            "another seal of {} has started",
            self.name
        )))
    }
}

/// Decodes the concatenation of `chunks` without building it, since it may have gigabytes.
fn decode_chunks(chunks: &BTreeMap<u32, Arc<[u8]>>) -> Option<SealedContent> {
    let slice = |range: Range<usize>| {
        chunks.values().scan(0, move |offset, chunk| {
            let start = std::mem::replace(offset, *offset + chunk.len());
            let clip = |position: usize| position.saturating_sub(start).min(chunk.len());
            Some(&chunk[clip(range.start)..clip(range.end)])
        })
    };
    // The manifest is a byte string, which begins with its length.
    let head = Vec::from_iter(slice(0..MAX_VARINT_BYTES).flatten().copied());
    let start = head.iter().position(|&byte| byte < 0x80)? + 1;
    let end = start.checked_add(cep_messages::decode(&head[..start]).ok()?)?;
    let placement = Vec::from_iter(slice(end..usize::MAX)).concat();
    Some(SealedContent {
        placement: cep_messages::decode(&placement).ok()?,
        manifest: Arc::new(Manifest::decode_pieces(slice(start..end)).ok()?),
    })
}
