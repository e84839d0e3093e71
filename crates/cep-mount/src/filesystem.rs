//! Answers the kernel's requests.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use cep_vfs::{CHECK_INTERVAL, Error, FileId, Namespace, Version};
use fuser::{
    Errno, FileAttr, FileHandle, FileType, FopenFlags, Generation, INodeNo, InitFlags,
    KernelConfig, LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectoryPlus, ReplyEmpty,
    ReplyEntry, ReplyOpen, ReplyStatfs, Request,
};
use futures_util::FutureExt;
use futures_util::future::join_all;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Handle;

use crate::MountOptions;
use crate::inodes::{BLOCK_BYTES, Inode, InodeTable, build_attributes};
use crate::signals::wait_for_termination;
use crate::split_reads::FileReader;

/// How long the kernel keeps a name within a version. Names never change, and an invalid version
/// fails the lookup of its own directory, and every `stat` and `open` below it.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// The entries that precede the children in a listing.
const DOT_ENTRIES: [&str; 2] = [".", ".."];
/// The least size of an entry in the reply to `READDIRPLUS`.
const MIN_ENTRY_BYTES: usize = 160;
const MAX_NAME_BYTES: u32 = 255;
/// The limit of the page cache's read-ahead in flight. Reads of lost bytes occupy it for 20 s.
const MAX_BACKGROUND_REQUEST_COUNT: u16 = 1024;

pub struct Filesystem {
    namespace: Arc<Namespace>,
    options: MountOptions,
    mounted_at: SystemTime,
    inodes: InodeTable,
    next_handle: AtomicU64,
    files: Mutex<FxHashMap<FileHandle, (INodeNo, Arc<FileReader>)>>,
    /// The versions that each open handle of the root lists.
    root_listings: Mutex<FxHashMap<FileHandle, Arc<[Arc<Version>]>>>,
}

fn convert_error(error: Error) -> Errno {
    match error {
        Error::Absent(_) => Errno::ENOENT,
        Error::Alias(_) => Errno::EINVAL,
        Error::Unavailable(_) | Error::Failed(_) => Errno::EIO,
    }
}

fn get_entry_timeout(parent: INodeNo) -> &'static Duration {
    match parent {
        INodeNo::ROOT => &CHECK_INTERVAL,
        _ => &ENTRY_TIMEOUT,
    }
}

impl Filesystem {
    pub fn new(namespace: Namespace, options: MountOptions) -> Self {
        Self {
            namespace: Arc::new(namespace),
            options,
            mounted_at: SystemTime::now(),
            inodes: InodeTable::default(),
            next_handle: AtomicU64::default(),
            files: Mutex::default(),
            root_listings: Mutex::default(),
        }
    }

    /// Returns the open files whose versions may no longer be read.
    pub async fn list_invalid_open_files(&self) -> Vec<INodeNo> {
        let versions = FxHashMap::from_iter(
            (self.files.lock().values())
                .map(|(number, reader)| (*number, reader.file.version().clone())),
        );
        let checks = (versions.into_iter()).map(|(number, version)| async move {
            version.check().await.is_err().then_some(number)
        });
        join_all(checks).await.into_iter().flatten().collect()
    }

    pub fn remove_abandoned_calls(&self) {
        let files = Vec::from_iter(self.files.lock().values().cloned());
        for (_, reader) in files {
            reader.remove_abandoned_calls();
        }
    }

    fn create_handle(&self) -> FileHandle {
        FileHandle(self.next_handle.fetch_add(1, Ordering::Relaxed))
    }

    /// Returns the inode `number` if its version may still be read.
    async fn get_valid_inode(&self, number: INodeNo) -> Result<Arc<Inode>, Errno> {
        let inode = self.inodes.get(number).ok_or(Errno::ESTALE)?;
        inode.version.check().await.map_err(convert_error)?;
        Ok(inode)
    }

    async fn find_child(&self, parent: INodeNo, name: Option<String>) -> Result<Inode, Errno> {
        let name = name.ok_or(Errno::ENOENT)?;
        if parent == INodeNo::ROOT {
            let version = self
                .namespace
                .find_version(&name)
                .await
                .map_err(convert_error)?;
            let entry = version.get_root();
            return Ok(Inode { version, entry });
        }
        let parent = self.inodes.get(parent).ok_or(Errno::ESTALE)?;
        let path = match parent.entry.path.as_str() {
            "" => name,
            directory => format!("{directory}/{name}"),
        };
        let version = parent.version.clone();
        let entry = self
            .namespace
            .find_entry(&version, &path)
            .await
            .map_err(convert_error)?;
        Ok(Inode { version, entry })
    }

    async fn get_attributes(&self, number: INodeNo) -> Result<FileAttr, Errno> {
        match number {
            INodeNo::ROOT => Ok(build_attributes(number, None, self.mounted_at)),
            _ => Ok(self.get_valid_inode(number).await?.get_attributes()),
        }
    }

    async fn open_file(&self, number: INodeNo) -> Result<FileHandle, Errno> {
        let inode = self.get_valid_inode(number).await?;
        let file = self.namespace.open_file(&inode.version, &inode.entry);
        let (file, handle) = (file.map_err(|_| Errno::EISDIR)?, self.create_handle());
        let reader = Arc::new(FileReader::new(file, number.0));
        self.files.lock().insert(handle, (number, reader));
        Ok(handle)
    }

    /// Returns up to `max_count` children of the directory `number` from `position` on, each with the
    /// position that follows it. A position is the index of a version, or the ID of a file.
    async fn list_children(
        &self,
        number: INodeNo,
        handle: FileHandle,
        position: u64,
        max_count: usize,
    ) -> Result<Vec<(Inode, u64)>, Errno> {
        if number == INodeNo::ROOT {
            let listed = self.root_listings.lock().get(&handle).cloned();
            let versions = match listed.filter(|_| position > 0) {
                Some(versions) => versions,
                None => self
                    .namespace
                    .list_versions()
                    .await
                    .map_err(convert_error)?
                    .into(),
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
        let directory = self.inodes.get(number).ok_or(Errno::ESTALE)?;
        let start = FileId::try_from(position).map_err(|_| Errno::EINVAL)?;
        let page = self
            .namespace
            .list_page(&directory.version, &directory.entry, false, start)
            .await;
        let page = page.map_err(convert_error)?;
        let children = page.iter().take(max_count).map(|entry| {
            let (version, next) = (directory.version.clone(), entry.files.end.into());
            let entry = entry.clone();
            (Inode { version, entry }, next)
        });
        Ok(children.collect())
    }

    /// Adds the dot entries from `offset` on, and as many of `children` as fit.
    fn fill_listing(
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

/// Runs the requests of FUSE's threads as futures.
pub struct Adapter {
    filesystem: Arc<Filesystem>,
    runtime: Handle,
}

impl Adapter {
    pub fn new(filesystem: Arc<Filesystem>) -> Self {
        let runtime = Handle::current();
        Self {
            filesystem,
            runtime,
        }
    }

    /// Passes the result of `operation` to `reply`: on this thread if it is ready at once, as for
    /// cached bytes, and otherwise in a task.
    fn run_operation<T: Send + 'static, F: Future<Output = Result<T, Errno>> + Send + 'static>(
        &self,
        request: &Request,
        operation: impl FnOnce(Arc<Filesystem>) -> F,
        reply: impl FnOnce(&Filesystem, Result<T, Errno>) + Send + 'static,
    ) {
        let _context = self.runtime.enter();
        let mut result = Box::pin(operation(self.filesystem.clone()));
        if let Some(result) = (&mut result).now_or_never() {
            return reply(&self.filesystem, result);
        }
        let (filesystem, thread_id) = (self.filesystem.clone(), request.pid());
        self.runtime.spawn(async move {
            let result = tokio::select! {
                result = result => result,
                () = wait_for_termination(thread_id) => Err(Errno::EINTR),
            };
            reply(&filesystem, result);
        });
    }
}

impl fuser::Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let required = InitFlags::FUSE_DO_READDIRPLUS;
        (config.add_capabilities(required))
            .map_err(|flags| io::Error::other(format!("the kernel lacks {flags:?}")))?;
        // With `FUSE_ASYNC_DIO`, the failure of any request fails all of an asynchronous call.
        let optional = InitFlags::FUSE_ASYNC_DIO
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
        let _ = config.add_capabilities(optional & config.capabilities());
        let _ = config.set_max_background(MAX_BACKGROUND_REQUEST_COUNT);
        if !self.filesystem.options.uses_page_cache
            && !config
                .capabilities()
                .contains(InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP)
        {
            tracing::warn!(
                "before Linux 6.6, mmap with MAP_SHARED fails with ENODEV unless --page-cache is given"
            );
        }
        Ok(())
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let name = name.to_str().map(str::to_owned);
        let find =
            |filesystem: Arc<Filesystem>| async move { filesystem.find_child(parent, name).await };
        self.run_operation(request, find, move |filesystem, result| match result {
            Ok(inode) => {
                let attributes = inode.get_attributes();
                filesystem.inodes.record_lookup(inode);
                reply.entry_with_ttls(
                    &CHECK_INTERVAL,
                    get_entry_timeout(parent),
                    &attributes,
                    Generation(0),
                );
            }
            Err(error) => reply.error(error),
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, lookup_count: u64) {
        self.filesystem.inodes.forget_lookups(number, lookup_count);
    }

    fn getattr(&self, request: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let get =
            |filesystem: Arc<Filesystem>| async move { filesystem.get_attributes(number).await };
        self.run_operation(request, get, |_, result| match result {
            Ok(attributes) => reply.attr(&CHECK_INTERVAL, &attributes),
            Err(error) => reply.error(error),
        });
    }

    fn open(&self, request: &Request, number: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        let mut flags = FopenFlags::FOPEN_KEEP_CACHE | FopenFlags::FOPEN_NOFLUSH;
        flags.set(
            FopenFlags::FOPEN_DIRECT_IO,
            !self.filesystem.options.uses_page_cache,
        );
        let open = |filesystem: Arc<Filesystem>| async move { filesystem.open_file(number).await };
        self.run_operation(request, open, move |_, result| match result {
            Ok(handle) => reply.opened(handle, flags),
            Err(error) => reply.error(error),
        });
    }

    fn read(
        &self,
        request: &Request,
        _: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        lock_owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let thread_id = request.pid();
        let read = |filesystem: Arc<Filesystem>| async move {
            let (_, reader) = filesystem
                .files
                .lock()
                .get(&handle)
                .cloned()
                .ok_or(Errno::EBADF)?;
            let range = offset..offset.saturating_add(size.into());
            // The reads of the page cache have no lock owner. With `uses_page_cache`, the others are
            // those of `O_DIRECT`, whose requests the kernel sends concurrently and fails together.
            let result = match lock_owner.filter(|_| !filesystem.options.uses_page_cache) {
                Some(_) => reader.read_for_call(thread_id, range).await,
                None => reader.file.read(range).await,
            };
            result.map_err(|_| Errno::EIO)
        };
        self.run_operation(request, read, |_, result| match result {
            Ok(parts) => {
                reply.data_vectored(&Vec::from_iter(parts.iter().map(|part| IoSlice::new(part))))
            }
            Err(error) => reply.error(error),
        });
    }

    fn release(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        _: Option<LockOwner>,
        _: bool,
        reply: ReplyEmpty,
    ) {
        self.filesystem.files.lock().remove(&handle);
        reply.ok();
    }

    fn opendir(&self, _: &Request, _: INodeNo, _: OpenFlags, reply: ReplyOpen) {
        reply.opened(self.filesystem.create_handle(), FopenFlags::empty());
    }

    fn readdirplus(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        mut reply: ReplyDirectoryPlus,
    ) {
        let position = offset.saturating_sub(DOT_ENTRIES.len() as u64);
        let max_count = reply.remaining_capacity() / MIN_ENTRY_BYTES;
        let list = |filesystem: Arc<Filesystem>| async move {
            filesystem
                .list_children(number, handle, position, max_count)
                .await
        };
        self.run_operation(request, list, move |filesystem, result| match result {
            Ok(children) => {
                filesystem.fill_listing(number, offset, children, &mut reply);
                reply.ok();
            }
            Err(error) => reply.error(error),
        });
    }

    fn releasedir(
        &self,
        _: &Request,
        _: INodeNo,
        handle: FileHandle,
        _: OpenFlags,
        reply: ReplyEmpty,
    ) {
        self.filesystem.root_listings.lock().remove(&handle);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.statfs(0, 0, 0, 0, 0, BLOCK_BYTES, MAX_NAME_BYTES, BLOCK_BYTES);
    }
}
