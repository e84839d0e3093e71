//! Receives the kernel's requests on FUSE's threads, and sends the replies.

use std::ffi::OsStr;
use std::io::{self, IoSlice};
use std::sync::Arc;
use std::time::Duration;

use cep_vfs::CHECK_INTERVAL;
use fuser::{
    AccessFlags, Errno, FileHandle, FopenFlags, Generation, INodeNo, InitFlags, KernelConfig,
    LockOwner, OpenFlags, ReplyAttr, ReplyData, ReplyDirectoryPlus, ReplyEmpty, ReplyEntry,
    ReplyOpen, ReplyStatfs, Request, RequestId,
};
use futures_util::FutureExt;
use tokio::runtime::Handle;

use crate::filesystem::{Call, DOT_ENTRIES, Filesystem, get_entry_timeout};
use crate::inodes::BLOCK_BYTES;
use crate::substitutes::get_last_name;
use crate::waits;

/// The least size of an entry in the reply to `READDIRPLUS`.
const MIN_ENTRY_BYTES: usize = 160;
const MAX_NAME_BYTES: u32 = 255;

fn convert_request(request: &Request) -> waits::Request {
    waits::Request {
        id: request.request_id(),
        thread_id: request.pid(),
    }
}

/// Returns how long the kernel may keep attributes.
fn get_attribute_timeout(is_cacheable: bool) -> &'static Duration {
    match is_cacheable {
        true => &CHECK_INTERVAL,
        false => &Duration::ZERO,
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
        operation: impl FnOnce(Arc<Filesystem>) -> F,
        reply: impl FnOnce(&Filesystem, Result<T, Errno>) + Send + 'static,
    ) {
        let _context = self.runtime.enter();
        let mut result = Box::pin(operation(self.filesystem.clone()));
        if let Some(result) = (&mut result).now_or_never() {
            return reply(&self.filesystem, result);
        }
        let filesystem = self.filesystem.clone();
        (self.runtime).spawn(async move { reply(&filesystem, result.await) });
    }
}

impl fuser::Filesystem for Adapter {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        let required = InitFlags::FUSE_DO_READDIRPLUS;
        (config.add_capabilities(required))
            .map_err(|flags| io::Error::other(format!("the kernel lacks {flags:?}")))?;
        // With `FUSE_ASYNC_DIO`, the failure of any request fails all of an asynchronous call.
        // With `FUSE_AUTO_INVAL_DATA`, a call through the page cache first checks expired attributes,
        // so it fails whole after a removal or the exit.
        let optional = InitFlags::FUSE_ASYNC_DIO
            | InitFlags::FUSE_AUTO_INVAL_DATA
            | InitFlags::FUSE_PARALLEL_DIROPS
            | InitFlags::FUSE_DIRECT_IO_ALLOW_MMAP;
        let _ = config.add_capabilities(optional & config.capabilities());
        // Waiting reads in the background must leave room for those of healthy files.
        let _ = config.set_max_background(u16::MAX);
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

    fn interrupt(&self, _: &Request, id: RequestId) -> Result<(), Errno> {
        // After `EAGAIN`, fuser calls this again while the request has no reply.
        (self.filesystem.waits.record_signal(id).then_some(())).ok_or(Errno::EAGAIN)
    }

    fn lookup(&self, request: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        let (request, name) = (convert_request(request), name.to_str().map(str::to_owned));
        let find = |filesystem: Arc<Filesystem>| async move {
            let name = name.ok_or(Errno::ENOENT)?;
            filesystem.find_child(request, parent, name).await
        };
        self.run_operation(find, move |_, result| match result {
            Ok((attributes, is_cacheable)) => {
                let timeout = get_attribute_timeout(is_cacheable);
                let entry_timeout = if is_cacheable {
                    get_entry_timeout(parent)
                } else {
                    timeout
                };
                reply.entry_with_ttls(timeout, entry_timeout, &attributes, Generation(0));
            }
            Err(error) => reply.error(error),
        });
    }

    fn forget(&self, _: &Request, number: INodeNo, lookup_count: u64) {
        self.filesystem.inodes.forget_lookups(number, lookup_count);
        (self.filesystem.substitutes).forget_lookups(number, lookup_count);
    }

    fn readlink(&self, _: &Request, number: INodeNo, reply: ReplyData) {
        match self.filesystem.substitutes.get(number) {
            Some(link) => reply.data(get_last_name(&link.path).as_bytes()),
            None => reply.error(Errno::EINVAL),
        }
    }

    fn getattr(
        &self,
        request: &Request,
        number: INodeNo,
        handle: Option<FileHandle>,
        reply: ReplyAttr,
    ) {
        // The kernel repeats only a call with a path.
        let (thread_id, has_path) = (request.pid(), handle.is_none());
        let get = |filesystem: Arc<Filesystem>| async move {
            let call = match has_path {
                true => Call::Stat(thread_id),
                false => Call::Other,
            };
            let result = filesystem.get_attributes(call, number).await;
            // The other calls are seeks, and reads through the page cache.
            if let (Err(error), false) = (&result, has_path) {
                filesystem.handle_read_error(thread_id, *error).await;
            }
            result
        };
        self.run_operation(get, |_, result| match result {
            Ok((attributes, is_cacheable)) => {
                reply.attr(get_attribute_timeout(is_cacheable), &attributes)
            }
            Err(error) => reply.error(error),
        });
    }

    fn access(&self, request: &Request, number: INodeNo, flags: AccessFlags, reply: ReplyEmpty) {
        // `chdir` asks for `X_OK`.
        let call = match flags.contains(AccessFlags::X_OK) {
            true => Call::Other,
            false => Call::Stat(request.pid()),
        };
        let get = |filesystem: Arc<Filesystem>| async move {
            filesystem.get_attributes(call, number).await
        };
        self.run_operation(get, |_, result| match result {
            Ok(_) => reply.ok(),
            Err(error) => reply.error(error),
        });
    }

    fn open(
        &self,
        request: &Request,
        number: INodeNo,
        flags: OpenFlags,
        _: bool,
        reply: ReplyOpen,
    ) {
        let (thread_id, is_direct) = (request.pid(), flags.0 & libc::O_DIRECT != 0);
        let open = |filesystem: Arc<Filesystem>| async move {
            filesystem.open_file(thread_id, number, is_direct).await
        };
        self.run_operation(open, move |_, result| match result {
            Ok((handle, flags)) => reply.opened(handle, flags),
            Err(error) => reply.error(error),
        });
    }

    fn read(
        &self,
        request: &Request,
        number: INodeNo,
        handle: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        lock_owner: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let request = convert_request(request);
        let read = |filesystem: Arc<Filesystem>| async move {
            let range = offset..offset.saturating_add(size.into());
            // The reads of the page cache have no lock owner.
            filesystem
                .read_file(request, handle, range, lock_owner.is_some())
                .await
        };
        self.run_operation(read, move |filesystem, result| match result {
            Ok(parts) => {
                reply.data_vectored(&Vec::from_iter(parts.iter().map(|part| IoSlice::new(part))))
            }
            Err(error) => {
                reply.error(error);
                // The kernel keeps a failed page, and would request it in the foreground next time.
                if error == Errno::ECANCELED {
                    filesystem
                        .invalidator
                        .drop_pages(number, offset as i64, size.into());
                }
            }
        });
    }

    fn flush(&self, _: &Request, _: INodeNo, handle: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        self.filesystem.files.record_flush(handle);
        reply.ok();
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
        self.filesystem.files.remove(handle);
        reply.ok();
    }

    fn opendir(&self, request: &Request, number: INodeNo, flags: OpenFlags, reply: ReplyOpen) {
        let call = match flags.0 & libc::O_DIRECTORY {
            0 => Call::Open(request.pid()),
            _ => Call::Other,
        };
        let open = |filesystem: Arc<Filesystem>| async move {
            filesystem.open_directory(call, number).await
        };
        self.run_operation(open, |_, result| match result {
            Ok(handle) => reply.opened(handle, FopenFlags::empty()),
            Err(error) => reply.error(error),
        });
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
        let request = convert_request(request);
        let list = |filesystem: Arc<Filesystem>| async move {
            filesystem
                .list_children(request, number, handle, position, max_count)
                .await
        };
        self.run_operation(list, move |filesystem, result| match result {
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
        self.filesystem.close_directory(handle);
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        reply.statfs(0, 0, 0, 0, 0, BLOCK_BYTES, MAX_NAME_BYTES, BLOCK_BYTES);
    }
}
