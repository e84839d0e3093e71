//! The state and the parameters that the steps of the demo share.

use std::path::Path;

use super::snapshot::VARIABLES;
use crate::launcher::Launcher;
use crate::local::LocalCluster;

pub(super) const VERSION: &str = "ocean@demo";

pub(super) const WORKER_LINK_LIMIT: u64 = 1_000_000;

pub(super) struct Demo<'a> {
    pub(super) launcher: &'a Launcher,
    pub(super) directory: &'a Path,
    pub(super) cluster: LocalCluster,
    pub(super) variables: [Vec<u8>; VARIABLES.len()],
}
