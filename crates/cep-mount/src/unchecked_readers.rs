//! Ends the programs that are known to take a failed read for data.
//!
//! A removal, a denial and the mount's exit cannot wait, and no error code reaches these programs.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::MetadataExt;

use fuser::Errno;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::reader_thread::build_path;
use crate::signals::end_reader;

/// The functions of gfortran's input, of GDAL and of CDO's input. An executable that names one calls it.
/// An interpreter names none, even if it has loaded such a library, so it gets the error.
const UNCHECKED_SYMBOLS: [&str; 3] = ["_gfortran_st_read", "GDALOpen", "streamOpenRead"];
/// A linker puts the names of the imported functions before the code.
const MAX_SEARCHED_BYTES: u64 = 16 << 20;

/// The result for each executable, by its device, inode and time of change.
#[derive(Default)]
pub struct UncheckedReaders(Mutex<FxHashMap<(u64, u64, i64), bool>>);

impl UncheckedReaders {
    /// Ends the process of `thread_id` if it would ignore the `error` of its read.
    pub async fn handle_read_error(&self, thread_id: u32, error: Errno) {
        if (error == Errno::EIO || error == Errno::ENOTCONN)
            && let Some(path) = build_path(thread_id, "exe")
            && self.is_unchecked(path).await.unwrap_or(false)
        {
            end_reader(thread_id, "which would take a failed read for data");
        }
    }

    async fn is_unchecked(&self, path: String) -> io::Result<bool> {
        let open = move || File::open(path).and_then(|file| Ok((file.metadata()?, file)));
        let (metadata, file) = tokio::task::spawn_blocking(open).await??;
        let key = (metadata.dev(), metadata.ino(), metadata.ctime());
        if let Some(is_unchecked) = self.0.lock().get(&key) {
            return Ok(*is_unchecked);
        }
        let is_unchecked = tokio::task::spawn_blocking(|| has_unchecked_symbol(file)).await??;
        self.0.lock().insert(key, is_unchecked);
        Ok(is_unchecked)
    }
}

fn has_unchecked_symbol(executable: File) -> io::Result<bool> {
    let mut content = Vec::new();
    (executable.take(MAX_SEARCHED_BYTES)).read_to_end(&mut content)?;
    let is_unchecked =
        |name: &[u8]| (UNCHECKED_SYMBOLS.iter()).any(|it| name.starts_with(it.as_bytes()));
    Ok(content.split(|byte| *byte == 0).any(is_unchecked))
}
