//! Checks a future output before its rename, because another program may have written to it.
//!
//! Each block is checked by its [`Evidence`]. If that fails, its Merkle tree finds the damaged groups.

use std::sync::atomic::Ordering;

use cep_layout::SegmentRecord;

use super::WorkerStore;
use super::block_index::{Entry, Evidence};
use super::error::StoreError;
use super::fingerprint::Baseline;
use super::payload::Payload;
use super::reverify::EntryDamage;
use crate::holder::progress::{record_progress, run_steps_in_parallel};

/// The blocks of one parallel step. A small output has too few steps to start a thread.
const STEP_BLOCK_COUNT: usize = 16;
/// Timestamps that change during this many passes, which all find the right bytes, do not indicate
/// writes. A file server or a backup program may be setting them.
pub(super) const MAX_PASS_COUNT: usize = 3;

/// Which kinds of [`Evidence`] a pass accepts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum AcceptedEvidence {
    MerkleTree,
    Checksum,
    Any,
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
        let mut baseline = match self.payload.start_timestamp_interval() {
            Some(time) => Baseline::Time(time),
            None => Baseline::Fingerprint(read_fingerprint()?),
        };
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
            let fingerprint = read_fingerprint()?;
            if baseline.matches(fingerprint)
                && (accepted != AcceptedEvidence::Any || self.payload.has_only_own_writes())
            {
                break;
            }
            (baseline, accepted) = (
                Baseline::Fingerprint(fingerprint),
                AcceptedEvidence::Checksum,
            );
        }
        Ok(())
    }

    /// Calls `handle_damage` for each held block of the ascending `segments` that is not intact in `payload`.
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
        let is_unproven = |entry: &Entry| {
            accepted != AcceptedEvidence::Any || !matches!(entry.evidence, Evidence::Monitor)
        };
        let mut entries = self.index.lock().list_entries(is_unproven);
        entries.sort_by_key(|(segment, entry)| (*segment, entry.bounds.start));
        let mut entries = entries.into_iter().peekable();
        let mut blocks = Vec::with_capacity(entries.len());
        for segment in segments {
            while let Some((id, entry)) = entries.next_if(|(id, _)| *id <= segment.id) {
                blocks.extend((id == segment.id).then_some((segment, entry)));
            }
        }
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
                    self.check_damage(segment, &mut damage)?;
                    handle_damage(segment, entry, damage)?;
                }
                record_progress();
            }
            Ok(())
        })
    }
}
