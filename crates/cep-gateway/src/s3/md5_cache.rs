//! The MD5 hashes of files, which the gateway computes by reading them.

use std::num::NonZeroUsize;
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use cep_vfs::{Error, FileId, OpenFile};
use lru::LruCache;
use md5::{Digest, Md5};
use parking_lot::Mutex;

use crate::object::READ_BYTES;

/// An entry takes about 250 bytes.
const MAX_ENTRY_COUNT: NonZeroUsize = NonZeroUsize::new(100_000).unwrap();

/// The hash of the first `length` bytes. A client that times out and asks again continues it.
#[derive(Default)]
struct PartialHash {
    hasher: Md5,
    length: u64,
}

type SharedHash = Arc<tokio::sync::Mutex<PartialHash>>;

/// Its keys are the index of a version and the ID of a file.
pub struct Md5Cache(Mutex<LruCache<(u32, FileId), SharedHash>>);

impl Default for Md5Cache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(MAX_ENTRY_COUNT)))
    }
}

impl Md5Cache {
    /// Returns the hash of `file`, whose ID is `id`, in Base64. Cancel-safe.
    pub async fn compute_hash(&self, id: FileId, file: &OpenFile) -> Result<String, Error> {
        let key = (file.version().index(), id);
        let entry = (self.0.lock().get_or_insert(key, Arc::default)).clone();
        let (mut hash, end) = (entry.lock().await, file.length());
        while hash.length < end {
            let range = hash.length..end.min(hash.length + READ_BYTES);
            for block in file.read_toward(range.clone(), end).await? {
                hash.hasher.update(block);
            }
            hash.length = range.end;
            // A cached read never yields, and a MiB takes 2 ms to hash.
            tokio::task::yield_now().await;
        }
        Ok(BASE64_STANDARD.encode(hash.hasher.clone().finalize()))
    }
}
