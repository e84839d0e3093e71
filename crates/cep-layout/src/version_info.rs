//! The identity of a sealed version, or of a layer.

use std::fmt;
use std::ops::Range;

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Hash, SegmentId, VersionId, VersionName};

/// Set in the encoded cell shift if a lineage follows the totals. Without one, the encoding is that of
/// the releases without chains.
const LINEAGE_FLAG: u32 = 1 << 7;

/// The identity and totals of a sealed version, or of a layer of a [`Chain`](crate::Chain).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VersionInfo {
    /// With a segment ID, it names bytes in pulls and caches. Versions that share segments have the same.
    pub id: VersionId,
    pub name: VersionName,
    pub digest: Hash,
    /// Cells are cut at the multiples of `1 << cell_shift`.
    pub cell_shift: u32,
    pub file_count: u32,
    pub byte_count: u64,
    pub lineage: Lineage,
}

/// What a [`VersionInfo`] describes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lineage {
    /// A version without a parent, which is also its own layer.
    #[default]
    Root,
    /// A version with a parent, as readers see it.
    Child { catalog_id: VersionId },
    /// The files that such a version has published, as nodes store them.
    Layer {
        /// The ID and the cell shift of the root.
        chain: VersionId,
        root_cell_shift: u32,
        /// The chain's IDs of the layer's segments, whose own IDs start at 0.
        segments: Range<SegmentId>,
    },
}

impl VersionInfo {
    /// Returns the ID that no other version has. Calls and requests that have file IDs need this one.
    pub fn get_catalog_id(&self) -> VersionId {
        match self.lineage {
            Lineage::Child { catalog_id } => catalog_id,
            _ => self.id,
        }
    }

    /// Returns the digest in hexadecimal.
    pub fn format_digest(&self) -> String {
        blake3::Hash::from(self.digest).to_string()
    }
}

impl Serialize for VersionInfo {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let has_lineage = self.lineage != Lineage::Root;
        let fields = (
            self.id,
            &self.name,
            self.digest,
            self.cell_shift | if has_lineage { LINEAGE_FLAG } else { 0 },
            self.file_count,
            self.byte_count,
        );
        match has_lineage {
            true => (fields, &self.lineage).serialize(serializer),
            false => (fields,).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for VersionInfo {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(2, InfoVisitor)
    }
}

struct InfoVisitor;

impl<'de> Visitor<'de> for InfoVisitor {
    type Value = VersionInfo;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("the fields of a version")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<VersionInfo, A::Error> {
        let describe_end = |length| A::Error::invalid_length(length, &self);
        let (id, name, digest, flagged_shift, file_count, byte_count): (_, _, _, u32, _, _) =
            input.next_element()?.ok_or_else(|| describe_end(0))?;
        let lineage = match flagged_shift & LINEAGE_FLAG {
            0 => Lineage::Root,
            _ => input.next_element()?.ok_or_else(|| describe_end(1))?,
        };
        Ok(VersionInfo {
            id,
            name,
            digest,
            cell_shift: flagged_shift & !LINEAGE_FLAG,
            file_count,
            byte_count,
            lineage,
        })
    }
}
