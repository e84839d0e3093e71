//! Recognizes the chunks of a Zarr store, whose readers turn an absent file into fill values.

/// Returns whether `path` ends like the key of a Zarr chunk: `0`, `0.1` or `c.0.1`.
pub fn is_chunk_key(path: &str) -> bool {
    let name = path.rsplit('/').next().unwrap_or(path);
    let mut indexes = name.strip_prefix("c.").unwrap_or(name).split('.');
    indexes.all(|index| !index.is_empty() && index.bytes().all(|byte| byte.is_ascii_digit()))
}
