//! The names of the files in a directory of credentials.

use std::path::{Path, PathBuf};

use crate::Role;

/// The name of the file that holds the authority's private key.
pub const AUTHORITY_KEY_FILE: &str = "authority.key";

/// Returns the path at which [`init_cluster`](crate::credentials::init_cluster) writes the configuration of `role`.
pub fn get_config_path(directory: &Path, role: Role) -> PathBuf {
    directory.join(format!("{role}.toml"))
}
