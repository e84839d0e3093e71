//! A holder's check of its own copy. Only this check retires data, and only in whole groups.
//!
//! The sealed root is the one trusted value. If the stored hashes agree with it, they decide about
//! each group. Otherwise the tree is rebuilt from the root down, from the stored hashes and the
//! hashes of the bytes, whichever yield the trusted parent. Only such confirmed hashes are written,
//! because a hash that is unreadable now may be intact on the disk.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{Hash, RangeSet};
use cep_proof::{GROUP_LEVEL, Node, Row};

use super::bounded_sync::sync_file_within;
use super::file_cache::FileCache;
use super::file_names::BACKUP_EXTENSION;
use super::groups::{
    find_differences, format_groups, hash_opened_groups, hash_readable_groups, is_group_readable,
    list_groups,
};
use super::segment::{Health, HeldSegment, UnsavedHashes};
use super::source_file::{Fingerprint, SourceFile};
use super::stored_tree::StoredTree;
use crate::filesystem::DirectFile;
use crate::io_error::{is_transient_error, keep_transient_error};

/// The longest wait for the sync of repaired hashes, which then count as unsaved. A check that waited
/// for the disk of the tree file would make its intact published file count as blocked, and then as lost.
const SYNC_TIMEOUT: Duration = Duration::from_secs(2);

/// What a check reads.
pub(super) enum CheckScope {
    /// These groups. Any other damage stays on record.
    Groups(RangeSet),
    /// Every group, without the page cache.
    Direct,
    /// Every group, if this fingerprint differs from that of the last such check. The caller has
    /// waited for its timestamp interval. `None` stands for an inaccessible file.
    ChangedFile(Option<Fingerprint>),
}

impl HeldSegment {
    /// Verifies the groups in `scope` and repairs the stored hashes. Returns whether the health has
    /// changed. After a transient error, the check has no result and the health stays as it was.
    pub(super) fn check(&self, files: &FileCache, scope: CheckScope) -> io::Result<bool> {
        let guard = self.check_lock.lock();
        let previous = self.health.lock().clone();
        let source = &self.bound.source;
        let current_fingerprint = match scope {
            CheckScope::Groups(_) | CheckScope::Direct => source.try_read_fingerprint()?,
            CheckScope::ChangedFile(fingerprint) => fingerprint,
        };
        let mut health = Health {
            is_source_missing: current_fingerprint.is_none(),
            ..previous.clone()
        };
        // Cached pages cannot show that damage on the disk has ended.
        let is_direct = matches!(scope, CheckScope::Direct) || !previous.damaged_groups.is_empty();
        let checked = match scope {
            _ if health.is_source_missing => None,
            CheckScope::Direct => Some(self.bound.list_file_groups()),
            CheckScope::Groups(groups) => Some(groups.intersect(&self.bound.list_file_groups())),
            CheckScope::ChangedFile(fingerprint) if fingerprint == previous.fingerprint => None,
            CheckScope::ChangedFile(fingerprint) => {
                health.fingerprint = fingerprint;
                Some(self.bound.list_file_groups())
            }
        };
        if checked.is_none() && health == previous {
            return Ok(false);
        }
        // The check opens both files by path, so reads must stop using any that were replaced.
        files.close(&source.path);
        files.close(&self.trees_path);
        self.edge_source
            .iter()
            .for_each(|edges| files.close(&edges.path));
        if let Some(checked) = &checked {
            health.damaged_groups =
                self.find_damaged_groups(checked.clone(), &previous.damaged_groups, is_direct)?;
        }
        if guard.is_superseded() {
            return Ok(false);
        }
        self.log_change(&previous, &health);
        if health.is_source_missing && !previous.is_source_missing {
            self.missing_since.restart();
        }
        let mut current = self.health.lock();
        // Further reads may have failed meanwhile.
        health.untested_groups = current
            .untested_groups
            .subtract(&checked.unwrap_or_default());
        let is_changed = health != *current;
        *current = health;
        Ok(is_changed)
    }

    /// Reads each untested group alone, which makes it served or damaged, and then calls `record_change`.
    /// A read of a bad sector can take many seconds, so there is only one.
    pub(super) fn test_groups(&self, record_change: impl Fn()) {
        let _exclusive = self.check_lock.lock();
        let previous = self.health.lock().clone();
        let find_untested = || self.health.lock().untested_groups.find_next(0);
        while let Some(group) = find_untested() {
            let Ok(is_readable) = self.is_readable(group) else {
                break;
            };
            let groups = RangeSet::from(group..group + 1);
            let mut health = self.health.lock();
            health.untested_groups = health.untested_groups.subtract(&groups);
            if !is_readable {
                health.damaged_groups.insert(group..group + 1);
                self.failed_reads.lock().groups.insert(group..group + 1);
            }
            drop(health);
            record_change();
        }
        let health = self.health.lock().clone();
        self.log_change(&previous, &health);
    }

    fn is_readable(&self, group: u64) -> io::Result<bool> {
        let mut sources = self.split_by_source((group..group + 1).into());
        sources.try_fold(true, |is_readable, (source, _)| {
            Ok(is_readable && is_group_readable(source, &self.bound.extent, group)?)
        })
    }

    /// Repeats one or two of the failed reads, which `attempt` selects. Returns whether one succeeds.
    pub(super) fn repeat_failed_read(&self, attempt: u64) -> bool {
        let (bound, failed) = (&self.bound, self.failed_reads.lock());
        let position = attempt % failed.groups.count().max(1);
        let (group, includes_tree) = (
            failed.groups.iter().flatten().nth(position as usize),
            failed.includes_tree,
        );
        drop(failed);
        group.is_some_and(|group| self.is_readable(group).unwrap_or(false))
            || includes_tree
                && self
                    .get_tree()
                    .read_rows(&self.trees_path, &bound.extent)
                    .1
                    .is_ok()
    }

    /// Iterates over the files that have any of `groups`, each with those groups.
    fn split_by_source(&self, groups: RangeSet) -> impl Iterator<Item = (&SourceFile, RangeSet)> {
        let edges = self
            .edge_source
            .as_deref()
            .zip(self.bound.fragment.as_deref());
        let edges =
            edges.map(|(source, fragment)| (source, groups.intersect(&fragment.copied_groups)));
        let published = match &edges {
            Some((_, edge_groups)) => groups.subtract(edge_groups),
            None => groups,
        };
        let sources = [(&self.bound.source, published)].into_iter().chain(edges);
        sources.filter(|(_, groups)| !groups.is_empty())
    }

    /// Hashes `groups` in their files, and records which of them are unreadable.
    fn hash_groups(&self, groups: RangeSet, is_direct: bool) -> io::Result<Row> {
        let (extent, mut hashes) = (&self.bound.extent, Vec::new());
        for (source, groups) in self.split_by_source(groups.clone()) {
            let row = if is_direct {
                let file =
                    DirectFile::open(&source.path, source.get_positions(extent.bounds()).end);
                hash_opened_groups(file, source, extent, groups)
            } else {
                hash_readable_groups(source, extent, groups)
            };
            hashes.extend(row?.iter());
        }
        hashes.sort_by_key(|&(node, _)| node);
        let row = Row::new(
            GROUP_LEVEL,
            groups,
            hashes.into_iter().map(|(_, hash)| hash).collect(),
        );
        let unreadable = row.iter().filter(|(_, hash)| *hash == Hash::default());
        let unreadable = unreadable
            .map(|(node, _)| node.index..node.index + 1)
            .collect();
        let mut failed = self.failed_reads.lock();
        failed.groups = failed.groups.subtract(row.indexes()).union(&unreadable);
        Ok(row)
    }

    fn find_damaged_groups(
        &self,
        checked: RangeSet,
        known_damage: &RangeSet,
        is_direct: bool,
    ) -> io::Result<RangeSet> {
        let bound = &self.bound;
        let tree = self.get_tree();
        let (stored, result) = tree.read_rows(&self.trees_path, &bound.extent);
        self.failed_reads.lock().includes_tree = keep_transient_error(result)?.is_none();
        let expected = match stored.first() {
            Some(groups) => groups.clone(),
            None => Row::new(GROUP_LEVEL, list_groups(&bound.extent), vec![bound.root]),
        };
        let (rows, root) = tree.fold_rows(expected.clone());
        // After a failed sync, the page cache may have hashes that the disk lacks.
        if root != bound.root || rows != stored || self.unsaved_hashes.lock().is_some() {
            return self.rebuild_tree(tree, &stored, is_direct);
        }
        let expected = expected
            .iter()
            .filter(|(node, _)| checked.contains(node.index));
        let expected = expected.map(|(_, hash)| hash).collect();
        let expected = Row::new(GROUP_LEVEL, checked.clone(), expected);
        let unchecked_damage = known_damage.subtract(&checked);
        let actual = self.hash_groups(checked, is_direct)?;
        Ok(find_differences(&expected, &actual).union(&unchecked_damage))
    }

    /// Hashes the whole segment, stores every hash that the root confirms, and returns the groups
    /// that it does not confirm.
    pub(super) fn rebuild_tree(
        &self,
        tree: &StoredTree,
        stored: &[Row],
        is_direct: bool,
    ) -> io::Result<RangeSet> {
        let bound = &self.bound;
        let groups = list_groups(&bound.extent);
        let (actual, _) = tree.fold_rows(self.hash_published_groups(&stored[0], is_direct)?);
        let (refolded, _) = tree.fold_rows(stored[0].clone());
        // Only a fragment has a backup.
        let (backup, result) = tree.read_rows(
            &self.trees_path.with_extension(BACKUP_EXTENSION),
            &bound.extent,
        );
        keep_transient_error(result)?;
        let top_index = groups.bounds().unwrap_or_default().start >> stored.len();
        let mut trusted = HashMap::from([(top_index, bound.root)]);
        let mut confirmed = BTreeMap::new();
        for level in (0..stored.len()).rev() {
            let candidates = [
                &actual[level],
                &stored[level],
                &refolded[level],
                &backup[level],
            ];
            trusted = select_trusted_hashes(&candidates, &trusted);
            let level = stored[level].level();
            confirmed.extend(
                trusted
                    .iter()
                    .map(|(&index, &hash)| (Node { level, index }, hash)),
            );
        }
        let result = self.write_hashes(tree, &confirmed);
        let unsaved = result
            .is_err()
            .then(|| UnsavedHashes::new(confirmed))
            .flatten();
        let write_error = (result.as_ref().err()).filter(|it| it.kind() != io::ErrorKind::TimedOut);
        let has_hashes = write_error.is_none() || unsaved.is_some();
        *self.unsaved_hashes.lock() = unsaved.map(Arc::new);
        if let Err(error) = result {
            tracing::warn!(path = ?self.trees_path, "cannot repair hashes: {error}");
            if !has_hashes && is_transient_error(&error) {
                return Err(error);
            }
        }
        if !has_hashes {
            return Ok(groups.subtract(bound.get_absent_groups()));
        }
        tracing::info!(path = ?bound.source.path, "rebuilt the hashes of {}", bound.extent.format_runs());
        let damaged = actual[0]
            .iter()
            .filter(|(node, hash)| trusted.get(&node.index) != Some(hash));
        let damaged: RangeSet = damaged
            .map(|(node, _)| node.index..node.index + 1)
            .collect();
        // The bytes of edges are in the index, so they need only their hashes.
        let edges = bound
            .fragment
            .iter()
            .filter(|_| self.edge_source.is_none())
            .flat_map(|fragment| fragment.copied_groups.iter().flatten());
        let edges = edges
            .filter(|group| trusted.contains_key(group))
            .map(|group| group..group + 1);
        Ok(damaged.subtract(&bound.get_absent_groups().union(&edges.collect())))
    }

    /// Returns the `stored` group hashes, in which those of the groups in files are computed anew.
    fn hash_published_groups(&self, stored: &Row, is_direct: bool) -> io::Result<Row> {
        let actual = self.hash_groups(self.bound.list_file_groups(), is_direct)?;
        let mut actual = actual.iter().peekable();
        let hashes = stored.iter().map(|(node, stored_hash)| {
            let computed = actual.next_if(|(actual_node, _)| *actual_node == node);
            computed.map_or(stored_hash, |(_, hash)| hash)
        });
        Ok(Row::new(
            GROUP_LEVEL,
            stored.indexes().clone(),
            hashes.collect(),
        ))
    }

    fn write_hashes(&self, tree: &StoredTree, hashes: &BTreeMap<Node, Hash>) -> io::Result<()> {
        let mut options = File::options();
        let file = options
            .write(true)
            .create(true)
            .truncate(false)
            .open(&self.trees_path)?;
        tree.extend_file(&file)?;
        tree.write_hashes(&file, hashes.iter().map(|(&node, &hash)| (node, hash)))?;
        sync_file_within(file, SYNC_TIMEOUT)
    }

    fn log_change(&self, previous: &Health, health: &Health) {
        if health.is_source_missing == previous.is_source_missing
            && health.damaged_groups == previous.damaged_groups
        {
            return;
        }
        let (path, extent) = (&self.bound.source.path, &self.bound.extent);
        if health.is_source_missing {
            let ranges = extent.format_runs();
            tracing::warn!(
                ?path,
                "the file is inaccessible, so {ranges} are not served"
            );
        } else if health.damaged_groups.is_empty() {
            tracing::info!(?path, "{} are intact again", extent.format_runs());
        } else {
            let ranges = format_groups(extent, &health.damaged_groups);
            tracing::warn!(
                ?path,
                "{ranges} are changed or unreadable, and are not served"
            );
        }
    }
}

/// Chooses, for the children of each trusted parent, the candidates that yield its hash.
///
/// The candidates are rows of the same nodes. Returns the confirmed hashes by index.
fn select_trusted_hashes(
    candidates: &[&Row],
    trusted_parents: &HashMap<u64, Hash>,
) -> HashMap<u64, Hash> {
    let level = candidates[0].level();
    let nodes: Vec<Node> = candidates[0].iter().map(|(node, _)| node).collect();
    let mut positions = 0..0;
    let mut trusted = HashMap::new();
    for children in nodes.chunk_by(|left, right| left.get_parent() == right.get_parent()) {
        positions = positions.end..positions.end + children.len();
        let indexes = children[0].index..children[0].index + children.len() as u64;
        let mut choices = (0..candidates.len().pow(children.len() as u32)).map(|choice| {
            let rows = [
                candidates[choice % candidates.len()],
                candidates[choice / candidates.len()],
            ];
            let pairs = rows.into_iter().zip(positions.clone());
            pairs
                .map(|(row, position)| row.hashes()[position])
                .collect::<Vec<_>>()
        });
        let confirmed = trusted_parents
            .get(&children[0].get_parent().index)
            .and_then(|parent| {
                choices.find(|choice| {
                    let row = Row::new(level, indexes.clone().into(), choice.clone());
                    row.fold_to(level + 1).hashes() == [*parent]
                })
            });
        trusted.extend(indexes.zip(confirmed.iter().flatten().copied()));
    }
    trusted
}
