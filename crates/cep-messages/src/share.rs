//! Names the shares into which a saturated resource is divided: by owner, then by job, and then
//! between the short requests of a job and its others.

use std::fmt;
use std::num::NonZeroU16;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The limit of a [`JobName`] in UTF-8.
pub const MAX_JOB_NAME_BYTES: usize = 128;

/// The name of a set of requests that finish together. The default is empty, and is the job of all
/// requests of a credential that name none.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct JobName(String);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a job name has at most {MAX_JOB_NAME_BYTES} bytes, and no control character")]
pub struct InvalidJobName;

impl JobName {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for JobName {
    type Error = InvalidJobName;

    fn try_from(text: String) -> Result<Self, InvalidJobName> {
        let is_valid = text.len() <= MAX_JOB_NAME_BYTES && !text.contains(char::is_control);
        is_valid.then_some(Self(text)).ok_or(InvalidJobName)
    }
}

impl FromStr for JobName {
    type Err = InvalidJobName;

    fn from_str(text: &str) -> Result<Self, InvalidJobName> {
        text.to_owned().try_into()
    }
}

impl fmt::Display for JobName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// The size of an owner's share in relation to those of other owners.
pub type Weight = NonZeroU16;
pub const DEFAULT_WEIGHT: Weight = Weight::MIN;

/// The credentials with one name and one weight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Owner {
    name_hash: u32,
    pub weight: Weight,
}

impl Owner {
    /// The cluster's automatic repair.
    pub const REPAIR: Self = Self {
        name_hash: 1,
        weight: DEFAULT_WEIGHT,
    };

    /// Returns how many times each use of a resource counts. Repair thus takes 6% of a resource that
    /// a reader saturates, and never starves.
    pub fn get_cost_factor(self) -> u64 {
        if self == Self::REPAIR { 16 } else { 1 }
    }

    pub fn new(name: &str, weight: Weight) -> Self {
        let name_hash = hash_name(name);
        Self { name_hash, weight }
    }
}

/// The cluster itself, which owns the copies that all of its nodes make.
impl Default for Owner {
    fn default() -> Self {
        Self {
            name_hash: 0,
            weight: DEFAULT_WEIGHT,
        }
    }
}

/// One job of one owner. The default is that of the cluster's own copies.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Share {
    pub owner: Owner,
    pub job: JobId,
    /// Whether it is the part of the job for direct reads and for requests that are far below the
    /// job's mean size. Those would otherwise wait for all that the job has queued.
    pub is_short: bool,
}

/// The hash of a [`JobName`]. Two jobs of one owner with equal hashes have one share.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct JobId(u32);

impl Share {
    pub fn new(owner: Owner, job: &JobName) -> Self {
        let job = JobId(hash_name(job.as_str()));
        Self {
            owner,
            job,
            is_short: false,
        }
    }

    /// Returns the share of the short requests of this job, or that of its others.
    pub fn select_part(self, is_short: bool) -> Self {
        Self { is_short, ..self }
    }
}

pub(crate) fn hash_name(name: &str) -> u32 {
    let [a, b, c, d, ..] = *blake3::hash(name.as_bytes()).as_bytes();
    u32::from_le_bytes([a, b, c, d])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parser_and_decoder_refuse_long_names_and_control_characters() {
        let longest = "é".repeat(MAX_JOB_NAME_BYTES / 2);
        for text in ["", "slurm-17", "ensemble member 3", &longest] {
            assert_eq!(text.parse::<JobName>().unwrap().as_str(), text);
        }
        for text in ["a\nb", "\u{1b}[2J", &format!("{longest}x")] {
            assert_eq!(text.parse::<JobName>(), Err(InvalidJobName));
            assert!(crate::decode::<JobName>(&crate::encode(&text)).is_err());
        }
    }
}
