//! The node's secret. It has two files, since a node that has lost it also loses its ID.

use cep_messages::node_secret::NodeSecret;

use super::directory::{NodeDirectory, SECRET_DIRECTORY};
use super::error::HolderError;
use super::index_file::{read_optional_index, write_index};
use crate::files::{create_directories, restrict_to_owner};
use crate::io_error::IoContext;

impl NodeDirectory {
    /// Returns the stored secret or a new one, and writes the files that lack it. Returns `None` if no
    /// file has or accepts it, as on a full disk, which must still be served.
    pub fn establish_secret(&self) -> Result<Option<NodeSecret>, HolderError> {
        let directory = self.root().join(SECRET_DIRECTORY);
        let paths = ["value", "value.mirror"].map(|name| directory.join(name));
        let results = paths
            .each_ref()
            .map(|path| read_optional_index::<NodeSecret>(path));
        let values = results.each_ref().map(|result| *result.as_ref().ok()?);
        let stored = values[0].or(values[1]);
        if stored.is_none() {
            // An unreadable file may have the registered secret.
            results
                .into_iter()
                .try_for_each(|result| result.map(drop))?;
        }
        let (secret, mut is_stored) = (
            stored.unwrap_or(NodeSecret(rand::random())),
            stored.is_some(),
        );
        let creation = create_directories(&directory).context("create", &directory);
        restrict_to_owner(&directory);
        if let Err(error) = creation {
            tracing::warn!("cannot store the node's secret: {error}");
            return Ok(stored);
        }
        for (path, _) in paths.iter().zip(values).filter(|it| it.1 != Some(secret)) {
            match write_index(path, &secret) {
                Ok(()) => is_stored = true,
                Err(error) => tracing::warn!("cannot store the node's secret: {error}"),
            }
        }
        Ok(is_stored.then_some(secret))
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::MetadataExt;

    use super::*;

    #[test]
    fn secret_is_private_and_survives_the_loss_of_each_file_in_turn() {
        let root = tempfile::tempdir().unwrap();
        let (directory, path) = (
            NodeDirectory::new(root.path()),
            root.path().join(SECRET_DIRECTORY),
        );
        let expected = directory.establish_secret().unwrap().unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o077, 0);
        for name in ["value", "value.mirror", "value"] {
            std::fs::write(path.join(name), "damaged").unwrap();
            assert_eq!(directory.establish_secret().unwrap(), Some(expected));
        }
    }
}
