//! Answers the kernel's requests.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use cep_vfs::{CHECK_INTERVAL, Error, FileId, Namespace, Version};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, ReplyDirectoryPlus,
};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::sleep;

use crate::MountOptions;
use crate::blocked_threads::BlockedThreads;
use crate::inodes::{Inode, InodeTable, build_attributes};
use crate::invalidator::Invalidator;
use crate::open_files::{OpenFiles, OpenHandle};
use crate::reader_thread::{is_refusing_links, is_thread_hidden};
use crate::substitutes::{Substitute, SubstituteKind, SubstituteTable};
use crate::unchecked_readers::UncheckedReaders;
use crate::waits::{Request, Subject, Waits, convert_error};
use crate::zarr_readers::{ZarrDirectories, ZarrLibrary, find_zarr_library};

/// How long the kernel keeps a name within a version. Names never change, and an invalid version
/// fails every `stat` and `open` below it.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// How long the lookup of a new name keeps other processes waiting uninterruptibly.
const EXCLUSIVE_LOOKUP_TIMEOUT: Duration = Duration::from_secs(2);
/// The entries that precede the children in a listing.
pub const DOT_ENTRIES: [&str; 2] = [".", ".."];

/// The call of a thread for which the kernel has sent a request.
#[derive(Clone, Copy)]
pub enum Call {
    /// `stat` or `access` by the thread with this ID.
    Stat(u32),
    /// `open` by the thread with this ID.
    Open(u32),
    /// A call that the kernel would not repeat, or that needs a directory.
    Other,
}

pub struct Filesystem {
    namespace: Arc<Namespace>,
    pub options: MountOptions,
    mounted_at: SystemTime,
    pub inodes: InodeTable,
    pub substitutes: SubstituteTable,
    pub files: OpenFiles,
    pub waits: Waits,
    pub invalidator: Invalidator,
    blocked_threads: BlockedThreads,
    unchecked_readers: UncheckedReaders,
    zarr_directories: ZarrDirectories,
    next_handle: AtomicU64,
    started_read_count: AtomicU64,
    finished_read_count: AtomicU64,
    /// The versions that each open handle of the root lists.
    root_listings: Mutex<FxHashMap<FileHandle, Arc<[Arc<Version>]>>>,
}

pub fn get_entry_timeout(parent: INodeNo) -> &'static Duration {
    match parent {
        INodeNo::ROOT => &CHECK_INTERVAL,
        _ => &ENTRY_TIMEOUT,
    }
}

impl Filesystem {
    pub fn new(namespace: Namespace, options: MountOptions) -> Self {
        let namespace = Arc::new(namespace);
        Self {
            waits: Waits::new(namespace.clone(), options.wait_for_holders),
            namespace,
            options,
            mounted_at: SystemTime::now(),
            inodes: InodeTable::default(),
            substitutes: SubstituteTable::default(),
            files: OpenFiles::default(),
            invalidator: Invalidator::default(),
            blocked_threads: BlockedThreads::default(),
            unchecked_readers: UncheckedReaders::default(),
            zarr_directories: ZarrDirectories::default(),
            next_handle: AtomicU64::default(),
            started_read_count: AtomicU64::default(),
            finished_read_count: AtomicU64::default(),
            root_listings: Mutex::default(),
        }
    }

    fn create_handle(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    /// Ends a reader that would ignore `error`. With a timeout, the user has ruled out such readers.
    pub async fn handle_read_error(&self, thread_id: u32, error: Errno) {
        if !self.waits.has_timeout() {
            Box::pin(self.unchecked_readers.handle_read_error(thread_id, error)).await;
        }
    }

    /// Answers the request for `range` of `handle`. It `is_direct` unless the page cache has sent it.
    pub async fn read_file(
        &self,
        request: Request,
        handle: FileHandle,
        range: Range<u64>,
        is_direct: bool,
    ) -> Result<Vec<Bytes>, Errno> {
        let Some(file) = self.files.get(handle) else {
            // A substitute has no open file.
            self.handle_read_error(request.thread_id, Errno::EIO).await;
            return Err(Errno::EIO);
        };
        self.started_read_count.fetch_add(1, Ordering::SeqCst);
        let result = file
            .read(&self.waits, request, range.clone(), is_direct)
            .await;
        // The failure of a read-ahead of several pages reaches no reader.
        if let Err(error) = result
            && (is_direct || range.end - range.start <= rustix::param::page_size() as u64)
        {
            self.handle_read_error(request.thread_id, error).await;
        }
        self.finished_read_count.fetch_add(1, Ordering::SeqCst);
        result
    }

    /// Returns the number of reads so far, or `None` while one is in progress.
    pub fn count_reads(&self) -> Option<u64> {
        let count = self.finished_read_count.load(Ordering::SeqCst);
        (count == self.started_read_count.load(Ordering::SeqCst)).then_some(count)
    }

    /// Waits for `attempt`, which needs a leader to look up or list `path`.
    async fn wait_for_leader<T, A: Future<Output = Result<T, Error>>>(
        &self,
        request: Request,
        path: &str,
        attempt: impl Fn() -> A,
    ) -> Result<T, Errno> {
        (self.waits)
            .complete_request(
                request,
                Subject::Path(path),
                |_| attempt(),
                || async { false },
            )
            .await
    }

    /// Counts a lookup of `name` in the directory `parent`. Returns the attributes of the child, and
    /// whether the kernel may cache it.
    pub async fn find_child(
        &self,
        request: Request,
        parent: INodeNo,
        name: String,
    ) -> Result<(FileAttr, bool), Errno> {
        let (version, path) = match (self.inodes.get(parent), self.substitutes.get(parent)) {
            _ if parent == INodeNo::ROOT => (self.namespace.get_known_version(&name), name),
            (Some(inode), _) => (
                Some(inode.version.clone()),
                format!("{}/{name}", inode.get_path()),
            ),
            (
                _,
                Some(Substitute {
                    kind: SubstituteKind::Directory(version),
                    path,
                }),
            ) => (Some(version), format!("{path}/{name}")),
            _ => return Err(Errno::ESTALE),
        };
        let record_inode = |inode: Inode, is_cacheable| {
            let attributes = inode.get_attributes();
            self.inodes.record_lookup(inode);
            Ok((attributes, is_cacheable))
        };
        let record_substitute = |substitute: Substitute| {
            let number = self.substitutes.record_lookup(substitute.clone());
            Ok((substitute.get_attributes(number), false))
        };
        let refuse_lookup = async |version: Arc<Version>| {
            let thread_id = request.thread_id;
            find_zarr_library(thread_id).await.ok_or(Errno::EIO)?;
            record_substitute(self.substitutes.create_refused(thread_id, version, &path))
        };
        if let Some(version) = version.clone() {
            let is_valid = version.check().await.is_ok();
            if parent == INodeNo::ROOT {
                let entry = version.get_root();
                return record_inode(Inode { version, entry }, is_valid);
            }
            if !is_valid {
                return refuse_lookup(version).await;
            }
            if let Some(directory) = self.inodes.find_directory(&path) {
                return record_inode(Inode::clone(&directory), true);
            }
        }
        let attempt = || async {
            let version = match &version {
                Some(version) => version.clone(),
                None => self.namespace.find_version(&path).await?,
            };
            let entry = match path.split_once('/') {
                Some((_, path)) => self.namespace.find_entry(&version, path).await?,
                None => version.get_root(),
            };
            Ok(Inode { version, entry })
        };
        tokio::select! {
            biased;
            result = self.wait_for_leader(request, &path, attempt) => match (result, &version) {
                (Err(Errno::EIO), Some(version)) if version.check().await.is_err() => {
                    refuse_lookup(version.clone()).await
                }
                (result, _) => record_inode(result?, true),
            },
            true = self.wait_for_link(request.thread_id, &path) => {
                let (kind, path) = (SubstituteKind::Link, path.as_str().into());
                record_substitute(Substitute { kind, path })
            }
        }
    }

    /// Returns `true` once the lookup of `path` by `thread_id` should get a link, or `false` if it never should.
    async fn wait_for_link(&self, thread_id: u32, path: &str) -> bool {
        sleep(EXCLUSIVE_LOOKUP_TIMEOUT).await;
        if self.substitutes.has_link(path) {
            return false;
        }
        match is_refusing_links(thread_id) {
            Some(is_refusing) => !is_refusing,
            // The threads behind a hidden one are probably hidden too.
            None if is_thread_hidden(thread_id) => true,
            // An unknown call may show the link, so it gets one only if another thread cannot end.
            None => {
                Box::pin(self.blocked_threads.wait_for_thread()).await;
                true
            }
        }
    }

    /// Returns the error of `call` for `path` of a version that may not be read.
    async fn refuse_path(&self, call: Call, path: &str) -> Errno {
        let (Call::Stat(thread_id) | Call::Open(thread_id)) = call else {
            return Errno::EIO;
        };
        if !self.zarr_directories.contains_chunk(path) {
            return Errno::EIO;
        }
        match (find_zarr_library(thread_id).await, call) {
            (Some(ZarrLibrary::Gdal), _) | (Some(ZarrLibrary::ZarrPython), Call::Stat(_)) => {
                self.substitutes.start_chunk_retry(thread_id, path);
                Errno::ESTALE
            }
            _ => Errno::EIO,
        }
    }

    /// Succeeds for a file, except for `fstat`. For a link, the repeated lookup waits.
    async fn check_substitute(&self, call: Call, substitute: &Substitute) -> Result<(), Errno> {
        match substitute.kind {
            SubstituteKind::Link => Err(Errno::ESTALE),
            SubstituteKind::Directory(_) => Err(self.refuse_path(call, &substitute.path).await),
            SubstituteKind::File => {
                let (Call::Stat(thread_id) | Call::Open(thread_id)) = call else {
                    return Ok(());
                };
                let has_path =
                    (self.substitutes).end_chunk_retry(thread_id, substitute.path.clone());
                match call {
                    // Python's `open` calls `fstat`, and reports only this error of it. GDAL ignores it.
                    Call::Stat(_) if !has_path => Err(Errno::EBADF),
                    _ => Ok(()),
                }
            }
        }
    }

    /// Returns the inode `number` if its version may still be read.
    async fn get_valid_inode(&self, call: Call, number: INodeNo) -> Result<Arc<Inode>, Errno> {
        let inode = self.inodes.get(number).ok_or(Errno::ESTALE)?;
        match inode.version.check().await {
            _ if self.waits.is_exiting() => Err(Errno::ENOTCONN),
            Ok(_) => Ok(inode),
            Err(_) if inode.entry.length.is_some() => {
                Err(self.refuse_path(call, &inode.get_path()).await)
            }
            Err(error) => Err(convert_error(error)),
        }
    }

    /// Also returns whether the kernel may cache them.
    pub async fn get_attributes(
        &self,
        call: Call,
        number: INodeNo,
    ) -> Result<(FileAttr, bool), Errno> {
        if number == INodeNo::ROOT {
            return Ok((build_attributes(number, None, self.mounted_at), true));
        }
        if let Some(substitute) = self.substitutes.get(number) {
            self.check_substitute(call, &substitute).await?;
            return Ok((substitute.get_attributes(number), false));
        }
        Ok((
            self.get_valid_inode(call, number).await?.get_attributes(),
            true,
        ))
    }

    /// Opens the file `number`, with `O_DIRECT` if `is_direct`.
    pub async fn open_file(
        &self,
        thread_id: u32,
        number: INodeNo,
        is_direct: bool,
    ) -> Result<(FileHandle, FopenFlags), Errno> {
        let (handle, mut flags) = (self.create_handle(), FopenFlags::FOPEN_KEEP_CACHE);
        if let Some(substitute) = self.substitutes.get(number) {
            self.check_substitute(Call::Open(thread_id), &substitute)
                .await?;
            return Ok((handle, FopenFlags::FOPEN_DIRECT_IO));
        }
        let inode = self.get_valid_inode(Call::Open(thread_id), number).await?;
        let file = self.namespace.open_file(&inode.version, &inode.entry);
        let file = file.map_err(|_| Errno::EISDIR)?;
        self.zarr_directories.record_open(&inode.get_path());
        // While a reader waits for a page, the kernel itself tells a fatal signal from a handled one.
        // The mount can do that only for a thread that it sees.
        let is_hidden = is_thread_hidden(thread_id);
        let uses_page_cache = match is_hidden {
            true => !is_direct && !self.waits.has_timeout(),
            false => self.options.uses_page_cache,
        };
        flags.set(FopenFlags::FOPEN_DIRECT_IO, !uses_page_cache);
        flags.set(FopenFlags::FOPEN_NOFLUSH, !is_hidden);
        (self.files).insert(handle, OpenHandle::new(number, file, uses_page_cache));
        Ok((handle, flags))
    }

    pub async fn open_directory(&self, call: Call, number: INodeNo) -> Result<FileHandle, Errno> {
        if let Some(substitute) = self.substitutes.get(number) {
            self.check_substitute(call, &substitute).await?;
        }
        Ok(self.create_handle())
    }

    pub fn close_directory(&self, handle: FileHandle) {
        self.root_listings.lock().remove(&handle);
    }

    /// Returns up to `max_count` children of the directory `number` from `position` on, each with the
    /// position that follows it. A position is the index of a version, or the ID of a file.
    pub async fn list_children(
        &self,
        request: Request,
        number: INodeNo,
        handle: FileHandle,
        position: u64,
        max_count: usize,
    ) -> Result<Vec<(Inode, u64)>, Errno> {
        if number == INodeNo::ROOT {
            let listed = self.root_listings.lock().get(&handle).cloned();
            let list = || self.namespace.list_versions();
            let versions = match listed.filter(|_| position > 0) {
                Some(versions) => versions,
                None => self.wait_for_leader(request, ".", list).await?.into(),
            };
            self.root_listings.lock().insert(handle, versions.clone());
            let children = versions
                .iter()
                .zip(1..)
                .skip(position as usize)
                .take(max_count);
            let build_child = |(version, next): (&Arc<Version>, u64)| {
                let (version, entry) = (version.clone(), version.get_root());
                (Inode { version, entry }, next)
            };
            return Ok(children.map(build_child).collect());
        }
        let directory = self.get_valid_inode(Call::Other, number).await?;
        let start = FileId::try_from(position).map_err(|_| Errno::EINVAL)?;
        let list =
            || (self.namespace).list_page(&directory.version, &directory.entry, false, start);
        let page = (self.wait_for_leader(request, &directory.get_path(), list)).await?;
        let children = page.iter().take(max_count).map(|entry| {
            let (version, next) = (directory.version.clone(), entry.files.end.into());
            let entry = entry.clone();
            (Inode { version, entry }, next)
        });
        Ok(children.collect())
    }

    /// Adds the dot entries from `offset` on, and as many of `children` as fit.
    pub fn fill_listing(
        &self,
        number: INodeNo,
        offset: u64,
        children: Vec<(Inode, u64)>,
        reply: &mut ReplyDirectoryPlus,
    ) {
        for (name, next) in DOT_ENTRIES.into_iter().zip(1..).skip(offset as usize) {
            // The kernel's smallest buffer has room for both.
            let _ = reply.add_without_attr(number, next, FileType::Directory, name);
        }
        for (child, next) in children {
            let (next, attributes) = (next + DOT_ENTRIES.len() as u64, child.get_attributes());
            let (name, timeout) = (child.get_name(), get_entry_timeout(number));
            if reply.add_with_ttls(
                next,
                name,
                &CHECK_INTERVAL,
                timeout,
                &attributes,
                Generation(0),
            ) {
                return;
            }
            self.inodes.record_lookup(child);
        }
    }
}
