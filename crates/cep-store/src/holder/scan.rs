//! Turns the arguments of a publication into a list of files and their published bytes.

mod inheritance;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::Metadata;
use std::path::{Component, Path, PathBuf};

use cep_layout::{
    Extent, LayoutError, MAX_FILE_BYTES, MAX_FILE_COUNT, NamedPattern, Pattern, trim_path,
    validate_file_name,
};
use cep_messages::publication::PartNumber;
use walkdir::{DirEntry, WalkDir};

use super::appends::Appends;
use super::directory::NodeDirectory;
use super::error::HolderError;
use super::file_names::PART_SEPARATOR;
use super::progress::{check_not_cancelled, record_progress};
use super::scanned_file::ScannedFile;
use super::source_file::{Fingerprint, SourceFile};
use crate::io_error::{IoContext, IoError};

/// A smaller directory is listed completely before its version is created.
const LARGE_DIRECTORY_FILE_COUNT: usize = 32;

/// What to publish.
#[derive(Clone, Debug, Default)]
pub struct PublicationSource {
    /// A file, or a directory whose content is published.
    pub path: PathBuf,
    /// The name of the file or directory in the version. The default is the file's own name, or
    /// the version's root for a directory.
    pub file_name: Option<String>,
    /// The offset in the version's file of the first byte of `path`. It requires `file_size`.
    pub offset: Option<u64>,
    /// The length of the version's file. The default is the length of `path`.
    pub file_size: Option<u64>,
    /// The valid ranges, by their offsets in `path`. For a directory, each names its file.
    pub selection: Option<Vec<NamedPattern>>,
    /// The number of this publication among those of several publishers.
    pub part: Option<PartNumber>,
    /// Whether a directory's symbolic links may lead to files outside it.
    pub follow_external_links: bool,
    /// Set if the files will be appended to after the seal. The node then copies what that rewrites.
    pub appends: Option<Appends>,
    /// Whether the files that the node serves unchanged for the parent are inherited, not published.
    pub skip_unchanged: bool,
    /// Whether the parent's files below the name of the directory `path` are removed if it lacks them.
    pub remove_missing: bool,
}

/// The files of a publication, in the order of their names.
pub struct Scan {
    /// Equal for two publications of the same canonical path with the same options.
    pub description: String,
    /// The same for the given path, and for the trimmed name of a directory, where these differ.
    pub(super) other_descriptions: BTreeSet<String>,
    pub(super) files: Vec<ScannedFile>,
    pub(super) is_appendable: bool,
}

impl PublicationSource {
    /// Lists the files. Those in the node's data `directory` are never published.
    pub fn scan(&self, directory: &NodeDirectory) -> Result<Scan, HolderError> {
        self.scan_and_report(directory, |_| {})
    }

    /// Like [`Self::scan`]. Listing a large directory can take minutes, so its description is passed
    /// to `report_description` early.
    pub fn scan_and_report(
        &self,
        directory: &NodeDirectory,
        report_description: impl FnOnce(String),
    ) -> Result<Scan, HolderError> {
        let path = std::path::absolute(&self.path).context("resolve", &self.path)?;
        let describe_failure =
            |cause| HolderError::Invalid(format!("cannot publish {:?}: {cause}", self.path));
        let metadata = path.metadata().map_err(describe_failure)?;
        let canonical_path = path.canonicalize().map_err(describe_failure)?;
        let excluded = directory
            .root()
            .canonicalize()
            .context("resolve", directory.root())?;
        let is_partial = self.selection.is_some() || self.part.is_some_and(|it| it.count() > 1);
        if self.remove_missing && (is_partial || !metadata.is_dir()) {
            return Err(create_input_error(
                "--remove-missing requires a whole directory: it would remove the files outside a \
                 --selection, and those of every other --part",
            ));
        }
        let mut files = if metadata.is_dir() {
            self.scan_directory(&canonical_path, &excluded, report_description)?
        } else {
            vec![self.scan_file(&path, canonical_path.clone(), &metadata)?]
        };
        files.sort_unstable_by(|left, right| left.name.cmp(&right.name));
        if let Some(appends) = &self.appends {
            appends.mark_rewritten_bytes(&mut files)?;
        }
        let extents = Vec::from_iter(files.iter().map(|file| (&file.name, &file.extent)));
        let description = self.describe(&canonical_path, metadata.is_dir(), &extents);
        let given_path = resolve_parent_components(&path).map_err(describe_failure)?;
        let trimmed_name = self.file_name.as_deref().map(trim_path);
        let trimmed = Self {
            file_name: trimmed_name
                .filter(|name| !name.is_empty())
                .map(str::to_owned),
            ..self.clone()
        };
        let mut other_descriptions = BTreeSet::from([
            self.describe(&given_path, metadata.is_dir(), &extents),
            trimmed.describe(&given_path, metadata.is_dir(), &extents),
            trimmed.describe(&canonical_path, metadata.is_dir(), &extents),
        ]);
        other_descriptions.remove(&description);
        Ok(Scan {
            description,
            other_descriptions,
            files,
            is_appendable: self.appends.is_some(),
        })
    }

    fn scan_file(
        &self,
        given_path: &Path,
        path: PathBuf,
        metadata: &Metadata,
    ) -> Result<ScannedFile, HolderError> {
        let own_name = convert_to_text(Path::new(given_path.file_name().unwrap_or_default()))?;
        let name = self.file_name.as_deref().unwrap_or(own_name);
        let mut file = describe_whole_file(name.to_owned(), path, metadata)?;
        let (offset, length) = (self.offset.unwrap_or(0), metadata.len());
        if self.offset.is_some() && self.file_size.is_none() {
            return Err(create_input_error(
                "--offset requires --file-size, the size of the whole file",
            ));
        }
        file.file_length = self.file_size.unwrap_or(length);
        if file.file_length > MAX_FILE_BYTES {
            let (quantity, limit) = ("file size", MAX_FILE_BYTES);
            return Err(LayoutError::LimitExceeded { quantity, limit }.into());
        }
        if offset.saturating_add(length) > file.file_length {
            return Err(create_input_error(format!(
                "offset {offset} plus length {length} of {:?} exceeds file size {}",
                self.path, file.file_length
            )));
        }
        file.source.offset = offset;
        file.extent = (offset..offset + length).into();
        if let Some(selection) = &self.selection {
            let mut named_files = selection.iter().filter_map(|item| item.file.as_deref());
            if let Some(other) = named_files.find(|other| ![name, own_name].contains(other)) {
                return Err(create_input_error(format!(
                    "the selection names {other:?}, not {name:?}"
                )));
            }
            file.select(selection.iter().map(|item| &item.pattern))?;
        }
        Ok(file)
    }

    fn scan_directory(
        &self,
        root: &Path,
        excluded: &Path,
        report_description: impl FnOnce(String),
    ) -> Result<Vec<ScannedFile>, HolderError> {
        if self.offset.is_some() || self.file_size.is_some() {
            return Err(create_input_error(format!(
                "--offset and --file-size apply to a file, but {root:?} is a directory"
            )));
        }
        let mut selected = self.selection.as_deref().map(group_by_file).transpose()?;
        let prefix = trim_path(self.file_name.as_deref().unwrap_or_default());
        let get_name = |relative: &str| {
            format!("{prefix}/{relative}")
                .trim_start_matches('/')
                .to_owned()
        };
        let mut entries = WalkDir::new(root).follow_links(true).into_iter();
        let mut files = Vec::new();
        let mut report_description = Some(report_description);
        let mut listed_count = 0;
        // The canonical path of each ancestor of the current entry, by depth.
        let mut ancestors = Vec::new();
        while let Some(entry) = entries.next() {
            let entry = entry.map_err(describe_walk_error)?;
            ancestors.truncate(entry.depth());
            let path = resolve_links(&entry, ancestors.last())?;
            if entry.file_type().is_dir() {
                if NodeDirectory::new(excluded).is_own_directory(&path) {
                    entries.skip_current_dir();
                }
                ancestors.push(path);
                continue;
            }
            let relative = convert_to_text(
                entry
                    .path()
                    .strip_prefix(root)
                    .map_err(create_input_error)?,
            )?;
            listed_count += 1;
            if let Some(report) =
                report_description.take_if(|_| listed_count == LARGE_DIRECTORY_FILE_COUNT)
            {
                report(self.describe_directory(root, get_name)?);
            }
            let patterns = match selected.as_mut().map(|selected| selected.remove(relative)) {
                Some(None) => continue,
                patterns => patterns.flatten(),
            };
            if !path.starts_with(root) && !self.follow_external_links {
                return Err(create_input_error(format!(
                    "{:?} leads through a symbolic link to {path:?}, outside {root:?}; remove the \
                     link, or pass --follow-external-links to let every reader read such files",
                    entry.path()
                )));
            }
            let name = get_name(relative);
            let metadata = entry.metadata().map_err(create_input_error)?;
            let mut file = describe_whole_file(name, path, &metadata)?;
            if let Some(patterns) = patterns {
                file.select(patterns)?;
            }
            files.push(file);
            if files.len() > MAX_FILE_COUNT {
                let (quantity, limit) = ("file count", MAX_FILE_COUNT as u64);
                return Err(LayoutError::LimitExceeded { quantity, limit }.into());
            }
        }
        if let Some(name) = selected.iter().flat_map(BTreeMap::keys).next() {
            return Err(create_input_error(format!(
                "the selection names {name:?}, which is not in {root:?}"
            )));
        }
        if files.is_empty() {
            return Err(create_input_error(format!(
                "directory {root:?} contains no file to publish"
            )));
        }
        Ok(files)
    }

    /// Returns the description that a successful scan of the directory `root` will have.
    fn describe_directory(
        &self,
        root: &Path,
        get_name: impl Fn(&str) -> String,
    ) -> Result<String, HolderError> {
        let mut files = Vec::new();
        for (relative, patterns) in group_by_file(self.selection.as_deref().unwrap_or_default())? {
            files.push((
                get_name(relative),
                Extent::from_patterns(patterns.into_iter().cloned())?,
            ));
        }
        let files = Vec::from_iter(files.iter().map(|(name, extent)| (name, extent)));
        Ok(self.describe(root, true, &files))
    }

    fn describe(&self, path: &Path, is_directory: bool, files: &[(&String, &Extent)]) -> String {
        let mut description = format!("{path:?}");
        let name = if is_directory {
            self.file_name.as_ref()
        } else {
            Some(files[0].0)
        };
        if let Some(name) = name {
            description += &format!(" as {name:?}");
        }
        if let Some(offset) = self.offset.filter(|&offset| offset > 0) {
            description += &format!(" at offset {offset}");
        }
        if self.selection.is_some() {
            let digest = blake3::hash(&cep_messages::encode(&files)).to_hex();
            description += &format!(" with selection {}", &digest[..16]);
        }
        if let Some(part) = self.part {
            description += &format!("{PART_SEPARATOR}{part}");
        }
        description
    }
}

/// Returns the canonical path of `entry`, given that of its `parent`. The target of a link may be
/// on another file system, which then has to be synced, and the link may be redirected later.
fn resolve_links(entry: &DirEntry, parent: Option<&PathBuf>) -> Result<PathBuf, IoError> {
    match parent {
        Some(parent) if !entry.path_is_symlink() => Ok(parent.join(entry.file_name())),
        _ => entry.path().canonicalize().context("resolve", entry.path()),
    }
}

/// Removes `.` and `..` from the absolute `path`, and keeps the symbolic links after the last `..`.
fn resolve_parent_components(path: &Path) -> std::io::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in path.components() {
        resolved.push(component);
        if component == Component::ParentDir {
            resolved = resolved.canonicalize()?;
        }
    }
    Ok(resolved)
}

fn describe_walk_error(error: walkdir::Error) -> HolderError {
    match error.path() {
        Some(path) if path.is_symlink() && !path.exists() => {
            create_input_error(format!("symbolic link {path:?} has no accessible target"))
        }
        _ => create_input_error(error),
    }
}

fn describe_whole_file(
    name: String,
    path: PathBuf,
    metadata: &Metadata,
) -> Result<ScannedFile, HolderError> {
    record_progress();
    check_not_cancelled().context("access", &path)?;
    validate_file_name(&name)?;
    convert_to_text(&path)?;
    if !metadata.is_file() {
        return Err(create_input_error(format!(
            "{path:?} is neither a regular file nor a directory"
        )));
    }
    let source = SourceFile {
        packed_extent: None,
        path,
        offset: 0,
        fingerprint: Fingerprint::from(metadata),
    };
    let file_length = metadata.len();
    Ok(ScannedFile {
        name,
        file_length,
        extent: (0..file_length).into(),
        source,
        preserved_end: 0,
    })
}

fn group_by_file(selection: &[NamedPattern]) -> Result<BTreeMap<&str, Vec<&Pattern>>, HolderError> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for NamedPattern { file, pattern } in selection {
        let file = file.as_deref().ok_or_else(|| {
            create_input_error(format!(
                "range {pattern} must name its file when a directory is published"
            ))
        })?;
        groups.entry(trim_path(file)).or_default().push(pattern);
    }
    Ok(groups)
}

fn convert_to_text(path: &Path) -> Result<&str, HolderError> {
    path.to_str()
        .ok_or_else(|| create_input_error(format!("path {path:?} is not valid UTF-8")))
}

fn create_input_error(message: impl ToString) -> HolderError {
    HolderError::Invalid(message.to_string())
}
