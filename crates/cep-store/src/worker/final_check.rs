//! Checks a future output before its rename, because another program may have written to it.
//!
//! Each block is checked by its [`Evidence`]. If that fails, its Merkle tree finds the damaged groups.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::atomic::Ordering;

use cep_layout::{RangeSet, SegmentRecord};
use rustix::fs::Stat;

use super::WorkerStore;
use super::block_index::Entry;
use super::error::StoreError;
use super::payload::Payload;
use super::reverify::EntryDamage;
use super::write_checksum::WriteChecksum;
use crate::holder::progress::{record_progress, run_steps_in_parallel};

/// The blocks of one parallel step. A small output has too few steps to start a thread.
const STEP_BLOCK_COUNT: usize = 16;
/// Timestamps that change during this many passes, which all find the right bytes, do not indicate
/// writes. A file server or a backup program may be setting them.
const MAX_PASS_COUNT: usize = 3;

/// The cheapest way to show that the payload still has a block.
#[derive(Clone, Copy, Debug)]
pub(super) enum Evidence {
    /// Its file has had a write monitor since before the block was written or read.
    Monitor,
    Checksum(WriteChecksum),
    MerkleTree,
}

/// Which kinds of [`Evidence`] a pass accepts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum AcceptedEvidence {
    MerkleTree,
    Checksum,
    Any,
}

/// Returns a hash of the attributes that change when a file is written or replaced.
pub(super) fn hash_attributes(status: &Stat) -> u64 {
    let mut hasher = DefaultHasher::new();
    status.st_ino.hash(&mut hasher);
    (status.st_mtime, status.st_mtime_nsec).hash(&mut hasher);
    (status.st_ctime, status.st_ctime_nsec).hash(&mut hasher);
    hasher.finish()
}

impl WorkerStore {
    /// Makes a running or later `finish` or `finish_partial` fail instead of hashing more blocks.
    /// Does no I/O.
    pub fn cancel_final_check(&self) {
        self.is_check_cancelled.store(true, Ordering::Relaxed);
    }

    /// Checks the complete payload and calls `check_output`. Repeats both if the payload has been
    /// written to meanwhile. Retires damaged groups, and then fails with [`StoreError::Incomplete`].
    pub(super) fn check_payload(
        &self,
        check_output: impl Fn() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let path = &self.get_output()?.paths.payload;
        let read_fingerprint = || {
            let fingerprint = self.payload.read_fingerprint()?;
            fingerprint.ok_or_else(|| StoreError::StateChanged { path: path.clone() })
        };
        let mut fingerprint = read_fingerprint()?;
        let mut accepted = match self.payload.has_only_own_writes() {
            true => AcceptedEvidence::Any,
            false => AcceptedEvidence::Checksum,
        };
        for _ in 0..MAX_PASS_COUNT {
            let segments = self.layout.segments().iter();
            self.find_damage(
                &self.payload,
                segments,
                accepted,
                |segment, entry, damage| {
                    self.retire_entry(segment, entry, damage);
                    Ok(())
                },
            )?;
            self.check_complete()?;
            check_output()?;
            if std::mem::replace(&mut fingerprint, read_fingerprint()?) == fingerprint
                && (accepted != AcceptedEvidence::Any || self.payload.has_only_own_writes())
            {
                break;
            }
            accepted = AcceptedEvidence::Checksum;
        }
        Ok(())
    }

    /// Calls `handle_damage` for each held block of `segments` that is not intact in `payload`.
    pub(super) fn find_damage<'a>(
        &self,
        payload: &Payload,
        segments: impl Iterator<Item = &'a SegmentRecord>,
        accepted: AcceptedEvidence,
        handle_damage: impl Fn(&SegmentRecord, &Entry, EntryDamage) -> Result<(), StoreError> + Sync,
    ) -> Result<(), StoreError> {
        let check_running = || match self.is_check_cancelled.load(Ordering::Relaxed) {
            true => Err(StoreError::Cancelled),
            false => self.check_active(),
        };
        check_running()?;
        let all_leaves = RangeSet::from(0..u64::MAX);
        let blocks = Vec::from_iter(segments.flat_map(|segment| {
            let mut entries = self.index.lock().find_entries(segment.id, &all_leaves);
            if accepted == AcceptedEvidence::Any {
                entries.retain(|entry| !matches!(entry.evidence, Evidence::Monitor));
            }
            entries.sort_by_key(|entry| entry.bounds.start);
            entries.into_iter().map(move |entry| (segment, entry))
        }));
        let steps = Vec::from_iter(blocks.chunks(STEP_BLOCK_COUNT));
        run_steps_in_parallel(&steps, |&blocks| {
            let mut buffer = Vec::new();
            for (segment, entry) in blocks {
                check_running()?;
                let has_checksum = accepted >= AcceptedEvidence::Checksum
                    && matches!(entry.evidence, Evidence::Checksum(checksum)
                        if checksum.matches(payload, segment.file, &mut buffer));
                if !has_checksum && let Some(mut damage) = self.hash_entry(payload, segment, entry)
                {
                    if let Some(error) = damage.read_error.take() {
                        self.check_read_error(error)?;
                    }
                    handle_damage(segment, entry, damage)?;
                }
                record_progress();
            }
            Ok(())
        })
    }
}
