//! The parts that a node contributes to a seal.
//!
//! The leader holds those of all nodes at once, so they stay encoded. A part takes about 50 bytes,
//! where a [`PartSummary`] takes 170.

use bytes::Bytes;
use cep_layout::{Extent, Hash, count_common_bytes};
use serde::{Deserialize, Serialize};

use crate::encode_into;

/// Published bytes of one file, within one aligned window of the largest segment size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartSummary {
    /// The name of the file in the version.
    pub name: String,
    /// The length of the whole file.
    pub file_length: u64,
    pub extent: Extent,
    /// The root of a segment that equals `extent`; meaningless if the file is empty.
    pub root: Hash,
}

/// A sequence of parts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PartList {
    count: u32,
    entries: Bytes,
}

#[derive(Serialize, Deserialize)]
struct Entry<'a> {
    /// The length of the prefix that the name shares with the previous one.
    prefix_length: usize,
    suffix: &'a str,
    file_length: u64,
    extent: Extent,
    root: Hash,
}

/// A received [`PartList`] is malformed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("its list of parts is malformed")]
pub struct MalformedParts;

impl PartList {
    /// Returns the number of parts.
    pub fn count(&self) -> u32 {
        self.count
    }

    /// Decodes the parts one at a time.
    pub fn into_parts(self) -> impl Iterator<Item = Result<PartSummary, MalformedParts>> {
        let (mut name, mut position) = (String::new(), 0);
        (0..self.count).map(move |_| {
            let decoded = postcard::take_from_bytes::<Entry>(&self.entries[position..]).ok();
            let (entry, remaining) = decoded
                .filter(|(entry, _)| name.is_char_boundary(entry.prefix_length))
                .ok_or(MalformedParts)?;
            position = self.entries.len() - remaining.len();
            name.truncate(entry.prefix_length);
            name.push_str(entry.suffix);
            Ok(PartSummary {
                name: name.clone(),
                file_length: entry.file_length,
                extent: entry.extent,
                root: entry.root,
            })
        })
    }
}

impl FromIterator<PartSummary> for PartList {
    fn from_iter<T: IntoIterator<Item = PartSummary>>(parts: T) -> Self {
        let (mut count, mut entries, mut previous_name) = (0, Vec::new(), String::new());
        for part in parts {
            let common_length = count_common_bytes(&previous_name, &part.name);
            let prefix_length = part.name.floor_char_boundary(common_length);
            let entry = Entry {
                prefix_length,
                suffix: &part.name[prefix_length..],
                file_length: part.file_length,
                extent: part.extent,
                root: part.root,
            };
            encode_into(&entry, &mut entries);
            (count, previous_name) = (count + 1, part.name);
        }
        let entries = entries.into();
        Self { count, entries }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_are_restored_and_a_truncated_list_fails() {
        let names = [
            "ocean/thetao/é",
            "ocean/thetao/é",
            "ocean/thetao/ê",
            "ocean/u",
            "p",
        ];
        let parts = names.map(|name| PartSummary {
            name: name.into(),
            file_length: name.len() as u64,
            extent: (1..3).into(),
            root: [name.len() as u8; 32],
        });
        let mut list = PartList::from_iter(parts.clone());
        assert!(list.clone().into_parts().eq(parts.map(Ok)));
        list.entries.truncate(list.entries.len() - 1);
        assert_eq!(list.into_parts().last(), Some(Err(MalformedParts)));
    }
}
