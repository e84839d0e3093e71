//! Further attempts to read the indexes that were unreadable at the node's start.

use std::io::ErrorKind;

use cep_layout::VersionId;

use super::HolderWriter;
use crate::holder::binding::Binding;
use crate::holder::error::HolderError;
use crate::holder::file_names::{MIRROR_EXTENSION, SEGMENTS_EXTENSION};
use crate::holder::index_file::read_index;
use crate::holder::progress::record_progress;
use crate::holder::version::{HeldVersion, list_bindings};

impl HolderWriter {
    /// Returns the version and the number of each binding that is stored but not served.
    pub fn list_unread_bindings(&self) -> Result<Vec<(VersionId, u64)>, HolderError> {
        let mut unread = Vec::new();
        for id in self.store.directory.list_versions()? {
            record_progress();
            let mut numbers = list_bindings(&self.store.directory.get_version_directory(id))?;
            if let Some(version) = self.store.get_version(id) {
                numbers.retain(|number| !version.binding_numbers.contains(number));
            }
            unread.extend(numbers.into_iter().map(|number| (id, number)));
        }
        Ok(unread)
    }

    /// Serves the binding `number` of version `id` if its index is readable. Returns whether another
    /// attempt is needed, which it is not for a damaged or removed index.
    pub fn reload_binding(&mut self, id: VersionId, number: u64) -> bool {
        let directory = self.store.directory.get_version_directory(id);
        let results = [SEGMENTS_EXTENSION, MIRROR_EXTENSION].map(|extension| {
            read_index::<Binding>(&directory.join(format!("{number}.{extension}"))).map(drop)
        });
        if results.iter().all(Result::is_err) {
            return results.iter().any(|result| {
                matches!(result, Err(HolderError::Io(error)) if error.cause.kind() != ErrorKind::NotFound)
            });
        }
        let Ok(Some(mut version)) = HeldVersion::load(&directory) else {
            return true;
        };
        if let Some(previous) = self.store.get_version(id) {
            if !version
                .binding_numbers
                .is_superset(&previous.binding_numbers)
            {
                return true;
            }
            for (key, segment) in &mut version.segments {
                match previous.segments.get(key) {
                    Some(served) => *segment = served.clone(),
                    // The record of the health may have been written without this segment.
                    None => segment.health.lock().fingerprint = None,
                }
            }
        }
        let is_loaded = version.binding_numbers.contains(&number);
        self.store.set_version(id, Some(version));
        !is_loaded
    }
}
