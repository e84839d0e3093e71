//! An uncached output leaves the page cache.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::Path;

use cep_store::worker::{OutputForm, OutputLock};

use crate::fixture::*;

const FILE_BYTES: usize = 4 << 20;

/// Returns the bytes of the file at `path` that are in the page cache.
#[expect(unsafe_code, reason = "no safe binding has mincore")]
fn count_cached_bytes(path: &Path) -> usize {
    let (file, page_bytes) = (File::open(path).unwrap(), rustix::param::page_size());
    let mut states = vec![0; FILE_BYTES / page_bytes];
    let (null, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
    // SAFETY: the mapping is new and never dereferenced, and `states` has a byte for each of its pages.
    unsafe {
        let start = libc::mmap(null, FILE_BYTES, 0, libc::MAP_SHARED, descriptor, 0);
        assert_eq!(libc::mincore(start, FILE_BYTES, states.as_mut_ptr()), 0);
        libc::munmap(start, FILE_BYTES);
    }
    states.iter().filter(|&state| state & 1 == 1).count() * page_bytes
}

#[test]
fn uncached_payload_leaves_the_page_cache_after_a_sync_and_after_the_final_check() {
    let version = Version::generate(1, &[("a", vec![(0..FILE_BYTES as u64).into()])]);
    let strip_prefix = String::new();
    for (form, name) in [
        (OutputForm::Packed, None),
        (OutputForm::Tree { strip_prefix }, Some("a")),
    ] {
        let output = Output::new(form);
        let locate_file = |root: &Path| name.map_or(root.to_owned(), |name| root.join(name));
        let lock = OutputLock::acquire(&output.path, false).unwrap();
        let store = output.open_locked(&version.select(None), lock.with_uncached_payload(true));
        let (store, payload) = (
            store.unwrap(),
            locate_file(&output.get_state_path("payload")),
        );
        pull_missing(&store, &version);
        // tmpfs has no other copy. Elsewhere, the kernel may keep a page that it is examining.
        let limit_bytes = match rustix::fs::statfs(&payload).unwrap().f_type {
            libc::TMPFS_MAGIC => FILE_BYTES,
            _ => FILE_BYTES / 2,
        };

        store.sync().unwrap();
        assert!(count_cached_bytes(&payload) <= limit_bytes);

        store.finish().unwrap();
        let path = locate_file(&output.path);
        assert!(count_cached_bytes(&path) <= limit_bytes);
        assert!(std::fs::read(path).unwrap() == version.get_content(0));
    }
}
