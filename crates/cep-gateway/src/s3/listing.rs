//! `ListObjects` and `ListObjectsV2`.

use std::fmt::Write;
use std::sync::Arc;
use std::time::SystemTime;

use cep_vfs::{Error, Namespace, PathEntry, Version, VersionName, get_sort_key};
use time::OffsetDateTime;

use super::query::Query;
use crate::object::format_entity_tag;
use crate::response::{Rejection, decode_path};
use crate::text::{encode_path, escape_markup};

pub const BUCKET: &str = "cep";
pub const XML_NAMESPACE: &str = "http://s3.amazonaws.com/doc/2006-03-01/";
/// The limit of S3 for the keys and common prefixes of one response.
const MAX_KEY_COUNT: usize = 1000;
const PARAMETER_NAMES: [&str; 9] = [
    "continuation-token",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "list-type",
    "marker",
    "max-keys",
    "prefix",
    "start-after",
];

/// An object, or with a trailing slash a common prefix.
struct Item {
    key: String,
    version: Arc<Version>,
    entry: PathEntry,
}

/// Selects the first `count` keys that start with `prefix` and follow `after`.
struct Selection<'a> {
    prefix: &'a str,
    after: &'a str,
    is_recursive: bool,
    count: usize,
    /// Whether a prefix that names a file as a directory is an error, and not an empty listing.
    refuses_file_prefix: bool,
}

impl Selection<'_> {
    async fn list_items(&self, namespace: &Namespace) -> Result<Vec<Item>, Error> {
        let mut items = Vec::new();
        if let Some((name, _)) = self.prefix.split_once('/') {
            let version = namespace.find_version(name).await?;
            self.extend_items(namespace, &version, &mut items).await?;
            return Ok(items);
        }
        let versions = self.list_versions(namespace).await?;
        for version in versions {
            let (key, entry) = (format_root_key(&version), version.get_root());
            if items.len() == self.count {
                break;
            } else if self.is_recursive && (*key > *self.after || self.after.starts_with(&key)) {
                self.extend_items(namespace, &version, &mut items).await?;
            } else if *key > *self.after {
                items.push(Item {
                    key,
                    version,
                    entry,
                });
            }
        }
        Ok(items)
    }

    /// Returns the versions that start with the prefix, in key order. Fails if the prefix or the previous
    /// page names one that cannot be read, since a sync tool deletes the files that a listing lacks.
    async fn list_versions(&self, namespace: &Namespace) -> Result<Vec<Arc<Version>>, Error> {
        let mut versions = namespace.list_versions().await?;
        let continued = (self.after.split_once('/'))
            .filter(|(name, _)| self.is_recursive && name.starts_with(self.prefix));
        if let Some((name, _)) = continued {
            versions.extend(ignore_absence(namespace.find_version(name).await)?);
        }
        versions.retain(|version| version.name().as_str().starts_with(self.prefix));
        if self.prefix.parse::<VersionName>().is_ok() {
            match namespace.find_version(self.prefix).await {
                Err(Error::Absent(_) | Error::Alias(_)) if !versions.is_empty() => {}
                result => versions.push(result?),
            }
        }
        versions.sort_by_cached_key(|version| format_root_key(version));
        versions.dedup_by_key(|version| version.index());
        Ok(versions)
    }

    /// Appends the selected items within `version`.
    async fn extend_items(
        &self,
        namespace: &Namespace,
        version: &Arc<Version>,
        items: &mut Vec<Item>,
    ) -> Result<(), Error> {
        let root_key = format_root_key(version);
        let prefix = self.prefix.strip_prefix(&root_key).unwrap_or_default();
        let after = match self.after.strip_prefix(&root_key) {
            Some(after) => after,
            None if *self.after > *root_key => return Ok(()),
            None => "",
        };
        let directory_path = prefix.rsplit_once('/').map_or("", |(path, _)| path);
        let directory = ignore_absence(namespace.find_entry(version, directory_path).await)?;
        let directory = match directory {
            Some(entry) if entry.length.is_none() => entry,
            Some(_) if self.refuses_file_prefix => {
                return Err(Error::failed(format_args!(
                    "the prefix {:?} names the file {directory_path:?} as a directory, as rclone does after \
                     its HEAD request has failed or timed out",
                    self.prefix
                )));
            }
            _ => return Ok(()),
        };
        let first_key = prefix.max(after);
        let mut next_start = Some(
            namespace
                .find_page_start(version, &directory, self.is_recursive, first_key)
                .await?,
        );
        while let Some(start) = next_start {
            let page = namespace
                .list_page(version, &directory, self.is_recursive, start)
                .await?;
            for entry in page.iter() {
                let key = get_sort_key(entry);
                if *key < *prefix || *key <= *after {
                    continue;
                }
                if !key.starts_with(prefix) || items.len() == self.count {
                    return Ok(());
                }
                items.push(Item {
                    key: format!("{root_key}{key}"),
                    version: version.clone(),
                    entry: entry.clone(),
                });
            }
            next_start = page.get_next_start();
        }
        Ok(())
    }
}

fn format_root_key(version: &Version) -> String {
    format!("{}/", version.name())
}

fn ignore_absence<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::Absent(_)) => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the element `ListBucketResult` for `query`. A continuation token is the last key, encoded.
///
/// rclone takes a file whose `HEAD` has failed for a directory, and an empty listing of that for success. So it
/// needs `refuses_file_prefix`. Other clients list a file in that way to test its type.
pub async fn list_objects(
    namespace: &Namespace,
    query: &Query,
    refuses_file_prefix: bool,
) -> Result<String, Rejection> {
    query.check_names(&PARAMETER_NAMES)?;
    let get_text = |name| query.get(name).unwrap_or_default();
    let is_version_2 = get_text("list-type") == "2";
    let max_count = match query.get("max-keys").map(str::parse::<usize>) {
        Some(Ok(count)) => count.min(MAX_KEY_COUNT),
        Some(Err(error)) => {
            return Err(Rejection::invalid(format_args!(
                "invalid max-keys: {error}"
            )));
        }
        None => MAX_KEY_COUNT,
    };
    let delimiter = get_text("delimiter");
    if !["", "/"].contains(&delimiter) {
        return Err(Rejection::invalid(format_args!(
            "the delimiter is {delimiter:?}; only \"/\" is supported"
        )));
    }
    let token = decode_path(get_text("continuation-token"))?;
    let selection = Selection {
        prefix: get_text("prefix"),
        after: match is_version_2 {
            true if !token.is_empty() => &token,
            true => get_text("start-after"),
            false => get_text("marker"),
        },
        is_recursive: delimiter.is_empty(),
        count: max_count + 1,
        refuses_file_prefix,
    };
    let mut items = selection.list_items(namespace).await?;
    let has_more = items.len() > max_count;
    items.truncate(max_count);
    let last_key = items
        .last()
        .filter(|_| has_more)
        .map(|item| item.key.as_str());

    let mut result = ResultWriter {
        text: format!("<ListBucketResult xmlns=\"{XML_NAMESPACE}\">"),
        encodes_keys: get_text("encoding-type") == "url",
    };
    result.write_text("Name", Some(BUCKET));
    result.write_key("Prefix", Some(selection.prefix));
    result.write_text("Delimiter", Some(delimiter).filter(|text| !text.is_empty()));
    result.write_text("MaxKeys", Some(max_count));
    result.write_text("EncodingType", result.encodes_keys.then_some("url"));
    result.write_text("IsTruncated", Some(last_key.is_some()));
    if is_version_2 {
        result.write_text("KeyCount", Some(items.len()));
        result.write_key("StartAfter", query.get("start-after"));
        result.write_text("ContinuationToken", query.get("continuation-token"));
        result.write_text("NextContinuationToken", last_key.map(encode_path));
    } else {
        result.write_key("Marker", Some(selection.after));
        result.write_key("NextMarker", last_key);
    }
    // Some parsers need the elements of one name to be adjacent.
    items.sort_by_key(|item| item.entry.length.is_none());
    items.iter().for_each(|item| result.write_item(item));
    Ok(result.text + "</ListBucketResult>")
}

struct ResultWriter {
    text: String,
    encodes_keys: bool,
}

impl ResultWriter {
    fn write_text(&mut self, name: &str, value: Option<impl ToString>) {
        if let Some(value) = value {
            let _ = write!(
                self.text,
                "<{name}>{}</{name}>",
                escape_markup(&value.to_string())
            );
        }
    }

    fn write_key(&mut self, name: &str, key: Option<&str>) {
        match self.encodes_keys {
            true => self.write_text(name, key.map(encode_path)),
            false => self.write_text(name, key),
        }
    }

    fn write_item(
        &mut self,
        Item {
            key,
            version,
            entry,
        }: &Item,
    ) {
        if entry.length.is_none() {
            self.text += "<CommonPrefixes>";
            self.write_key("Prefix", Some(key));
            self.text += "</CommonPrefixes>";
            return;
        }
        self.text += "<Contents>";
        self.write_key("Key", Some(key));
        self.write_text(
            "LastModified",
            Some(format_time(version.get_modification_time())),
        );
        self.write_text("ETag", Some(format_entity_tag(version, entry)));
        self.write_text("Size", entry.length);
        self.text += "<StorageClass>STANDARD</StorageClass></Contents>";
    }
}

fn format_time(time: SystemTime) -> String {
    let time = OffsetDateTime::from(time);
    let (hour, minute, second) = time.to_hms();
    format!("{}T{hour:02}:{minute:02}:{second:02}.000Z", time.date())
}
