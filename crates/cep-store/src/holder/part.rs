//! The stored record of a published part.

use cep_messages::publication::PartSummary;
use serde::{Deserialize, Serialize};

use super::source_file::SourceFile;

/// Published bytes of one file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Part {
    pub summary: PartSummary,
    pub source: SourceFile,
    /// The position of its group hashes in the publication's hash file.
    pub hashes_offset: u64,
}
