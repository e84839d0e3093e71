//! Reads ahead across small files that are opened in the order of their names, as by `tar` and `cp`.
//!
//! Each of them otherwise costs a call of the leader and a round trip to its holder. No read waits
//! for this read-ahead, so it cannot affect a result.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::FileId;
use cep_messages::catalog::PathEntry;
use cep_peer::Read;

use crate::{Error, Namespace, Version};

/// A larger file takes longer to transfer than to look up, and its reader may need only a part.
const MAX_FILE_BYTES: u64 = 256 << 10;
const MAX_BATCH_BYTES: u64 = 16 << 20;
const BATCH_TIMEOUT: Duration = Duration::from_secs(10);

impl Namespace {
    /// Starts to read the files that follow `file`, if it continues a sequence.
    pub(crate) fn read_following_files(self: &Arc<Self>, version: &Arc<Version>, file: &PathEntry) {
        if is_small(file)
            && let Some(files) = version.file_sequence.lock().record_open(file.files.start)
        {
            let (namespace, version) = (self.clone(), version.clone());
            tokio::spawn(async move {
                let end =
                    tokio::time::timeout(BATCH_TIMEOUT, namespace.fetch_files(&version, &files))
                        .await;
                let end = end.ok().and_then(Result::ok).unwrap_or(files.end);
                version.file_sequence.lock().end_batch(end);
            });
        }
    }

    /// Caches the small ones among the first of `files`, and returns the end of those that it has considered.
    async fn fetch_files(
        &self,
        version: &Arc<Version>,
        files: &Range<FileId>,
    ) -> Result<FileId, Error> {
        let page = self
            .list_page(version, &version.get_root(), true, files.start)
            .await?;
        let (mut batch, mut byte_count, mut end) = (Vec::new(), 0, files.end);
        for entry in page.iter().take(files.len()) {
            let (key, length) = (
                (version.index(), entry.files.start),
                entry.length.unwrap_or(0),
            );
            if is_small(entry)
                && !self
                    .fetcher
                    .cache
                    .lock()
                    .find_missing(key, &(0..length).into())
                    .is_empty()
            {
                batch.push((key, Read::whole_file(&entry.path)));
                byte_count += length;
            }
            end = entry.files.end;
            if byte_count >= MAX_BATCH_BYTES {
                break;
            }
        }
        let (keys, reads): (Vec<_>, _) = batch.into_iter().unzip();
        for (key, result) in keys
            .into_iter()
            .zip(self.client.read_many(version.name(), reads).await?)
        {
            if let Ok(bytes) = result {
                // The results may share one allocation.
                let bytes = bytes::Bytes::copy_from_slice(&bytes);
                self.fetcher.cache.lock().insert(key, 0, &bytes);
            }
        }
        Ok(end)
    }
}

fn is_small(entry: &PathEntry) -> bool {
    entry.length.is_some_and(|length| length <= MAX_FILE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::file_sequence::FileSequence;

    /// Returns how many of `files` were predicted, and how many files in all.
    fn count_predictions(files: impl Iterator<Item = FileId>) -> (usize, usize) {
        let (mut sequence, mut predicted) = (FileSequence::default(), Vec::new());
        let hits = files.filter(|file| {
            let is_hit = predicted.contains(file);
            if let Some(batch) = sequence.record_open(*file) {
                sequence.end_batch(batch.end);
                predicted.extend(batch);
            }
            is_hit
        });
        (hits.count(), predicted.len())
    }

    #[test]
    fn only_dense_sequences_are_predicted() {
        // In order, and with each group of four reversed.
        for mask in [0, 3] {
            let (hit_count, predicted_count) =
                count_predictions((1000..2000).map(|file| file ^ mask));
            assert!(
                hit_count > 950 && predicted_count < 2000,
                "{hit_count} {predicted_count}"
            );
        }
        for stride in [0, 2, 10, 100] {
            assert_eq!(
                count_predictions((0..1000).map(|index| index * stride)),
                (0, 0)
            );
        }
    }
}
