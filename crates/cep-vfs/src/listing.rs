//! Lists directories a page at a time, from any position.

use std::borrow::Cow;
use std::sync::Arc;

use cep_layout::FileId;
use cep_messages::catalog::{CatalogCall, CatalogReply, PathEntry};
use cep_session::{ErrorKind, call_catalog};

use crate::page_cache::Page;
use crate::{Error, Namespace, Version};

/// Returns the path of `entry`, with a trailing slash for a directory.
pub fn get_sort_key(entry: &PathEntry) -> Cow<'_, str> {
    match entry.length {
        Some(_) => Cow::Borrowed(&entry.path),
        None => Cow::Owned(format!("{}/", entry.path)),
    }
}

impl Namespace {
    /// Lists the children of `directory`, or with `is_recursive` all files below it, from the entry
    /// that has the file `start`. Only the last page can be empty.
    pub async fn list_page(
        &self,
        version: &Arc<Version>,
        directory: &PathEntry,
        is_recursive: bool,
        start: FileId,
    ) -> Result<Page, Error> {
        version.check().await?;
        let key = (version.index(), directory.path.clone(), is_recursive);
        if let Some(cached) = self.pages.0.lock().get(&key)
            && (cached.start..cached.page.next.unwrap_or(FileId::MAX)).contains(&start)
        {
            let page = cached.page.clone();
            return Ok(Page { page, start });
        }
        let fetch_page = async |id| {
            let call = CatalogCall::ListDirectory {
                version: id,
                path: directory.path.clone(),
                is_recursive,
                start,
            };
            Ok::<_, cep_session::Error>(
                call_catalog!(self.client.get_scheduler(), call => Directory),
            )
        };
        let page = match fetch_page(version.check().await?).await {
            // The version has another ID if it was removed and sealed again since the last check.
            Err(error) if error.kind() == ErrorKind::NotFound => {
                version.refresh().await;
                fetch_page(version.check().await?).await
            }
            result => result,
        };
        let page = match page {
            Ok(page) => Arc::new(page),
            Err(error) => {
                let (path, name) = (&directory.path, version.name());
                tracing::warn!("cannot list {path:?} in {name}: {error}");
                return Err(version.classify_error(error.into()).await);
            }
        };
        let page = Page { page, start };
        self.pages.0.lock().put(key, page.clone());
        Ok(page)
    }

    /// Returns a start for [`Self::list_page`] that skips only entries whose sort keys are below
    /// `key`, and all of those except for about one page.
    pub async fn find_page_start(
        &self,
        version: &Arc<Version>,
        directory: &PathEntry,
        is_recursive: bool,
        key: &str,
    ) -> Result<FileId, Error> {
        // Usually, `key` names the directory, or the last entry of the caller's previous page.
        match self.find_entry(version, key.trim_end_matches('/')).await {
            Ok(entry) if key.is_empty() || get_sort_key(&entry) == key => {
                return Ok(entry.files.start);
            }
            Ok(_) | Err(Error::Absent(_)) => {}
            Err(error) => return Err(error),
        }
        let (mut low, mut high) = (directory.files.start, directory.files.end);
        let mut start = low;
        while low < high {
            let page = self
                .list_page(version, directory, is_recursive, start)
                .await?;
            let lower_count = page.partition_point(|entry| *get_sort_key(entry) < *key);
            match page[..lower_count].last() {
                // A directory below `key` can still contain it.
                Some(last) if lower_count < page.len() || key.starts_with(&*get_sort_key(last)) => {
                    return Ok(last.files.start);
                }
                Some(last) => low = last.files.end,
                None => high = start,
            }
            start = low.midpoint(high);
        }
        Ok(low)
    }
}
