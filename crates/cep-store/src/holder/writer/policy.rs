//! The node's [`NodePolicy`], as the name of an empty file in its data directory.
//!
//! A name needs no free block, so a node with a full disk can store its drain. Nor can damage to the
//! content of files lose it together with `identity`.

use std::fs::{self, File};
use std::path::PathBuf;

use cep_layout::NodeId;
use cep_messages::copy_policy::{NodePolicy, StoredDrain};

use super::HolderWriter;
use crate::files::{sync_directory, sync_file};
use crate::holder::error::HolderError;
use crate::io_error::IoContext;

impl HolderWriter {
    /// Returns the stored policy. Of several, as after a copy into the directory, one with a drain wins.
    pub fn read_policy(&self) -> Result<NodePolicy, HolderError> {
        let policies = self.list_policy_files()?.into_iter().map(|file| file.0);
        Ok(policies.max().unwrap_or_default())
    }

    /// Durably replaces the stored policy.
    pub fn write_policy(&self, policy: NodePolicy) -> Result<(), HolderError> {
        let root = self.store.directory.root();
        let (path, mut earlier) = (root.join(format_name(policy)), self.list_policy_files()?);
        let is_stored = earlier.extract_if(.., |file| file.0 == policy).count() > 0;
        if !is_stored {
            let result = match earlier.pop() {
                Some((_, earlier)) => fs::rename(earlier, &path),
                None => File::create(&path).and_then(|file| sync_file(&file)),
            };
            result.context("create", &path)?;
        }
        for (_, path) in earlier {
            fs::remove_file(&path).context("remove", &path)?;
        }
        Ok(sync_directory(root).context("sync", root)?)
    }

    fn list_policy_files(&self) -> Result<Vec<(NodePolicy, PathBuf)>, HolderError> {
        let (root, mut files) = (self.store.directory.root(), Vec::new());
        for entry in fs::read_dir(root).context("list", root)? {
            let entry = entry.context("list", root)?;
            let policy = entry.file_name().to_str().and_then(parse_name);
            files.extend(policy.map(|policy| (policy, entry.path())));
        }
        Ok(files)
    }
}

fn format_name(policy: NodePolicy) -> String {
    let drain =
        (policy.drain).map(|drain| format!(".drain-{:016x}-{:032x}", drain.node.0, drain.revision));
    format!(
        "policy-{:032x}{}",
        policy.target_revision,
        drain.unwrap_or_default()
    )
}

/// Accepts only the results of [`format_name`], so that no other file of the directory is changed.
fn parse_name(name: &str) -> Option<NodePolicy> {
    let parse_number = |text| u128::from_str_radix(text, 16).ok();
    let mut fields = name.strip_prefix("policy-")?.split(".drain-");
    let target_revision = parse_number(fields.next()?)?;
    let drain = fields.next().and_then(|text| {
        let (node, revision) = text.split_once('-')?;
        Some(StoredDrain {
            node: NodeId(parse_number(node)?.try_into().ok()?),
            revision: parse_number(revision)?,
        })
    });
    let policy = NodePolicy {
        drain,
        target_revision,
    };
    (format_name(policy) == name).then_some(policy)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_formatted_names_are_parsed() {
        let (node, revision) = (NodeId(7), u128::MAX);
        for drain in [None, Some(StoredDrain { node, revision })] {
            let policy = NodePolicy {
                drain,
                target_revision: 5,
            };
            assert_eq!(parse_name(&format_name(policy)), Some(policy));
            assert_eq!(parse_name(&format!("{}.txt", format_name(policy))), None);
        }
        assert_eq!(parse_name("policy-2024"), None);
    }
}
