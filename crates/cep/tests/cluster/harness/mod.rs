//! Starts clusters and commands, and generates data.

mod browser;
mod cluster;
mod command;
mod host;
mod worker;

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

pub use self::browser::{Browser, fetch_page};
pub use self::cluster::Cluster;
pub use self::command::{Invocation, Outcome, build_invocation};
pub use self::host::Host;
pub use self::worker::Worker;

/// The longest wait for any condition. It only turns a hang into a failure.
pub const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns `length` pseudorandom bytes.
pub fn generate_bytes(seed: u64, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// Polls `probe` until it returns a value.
#[track_caller]
pub fn wait_for<T>(description: &str, mut probe: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = probe() {
            return value;
        }
        assert!(
            Instant::now() < deadline,
            "timed out waiting for: {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Polls `condition` until it holds.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    wait_for(description, || condition().then_some(()));
}

/// Asserts that the file at `path` contains `expected`, and names the first difference otherwise.
#[track_caller]
pub fn assert_content(path: &Path, expected: &[u8]) {
    let actual = std::fs::read(path).unwrap_or_else(|error| panic!("{path:?}: {error}"));
    assert_eq!(actual.len(), expected.len(), "length of {path:?}");
    let difference = actual
        .iter()
        .zip(expected)
        .position(|(left, right)| left != right);
    assert_eq!(
        difference, None,
        "offset of the first wrong byte of {path:?}"
    );
}

/// Inverts the byte at `offset` and restores the modification time, as a failing disk would.
pub fn flip_byte(path: &Path, offset: u64) {
    use std::os::unix::fs::FileExt;
    let file = std::fs::File::options()
        .read(true)
        .write(true)
        .open(path)
        .unwrap();
    let modified = file.metadata().unwrap().modified().unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[!byte[0]], offset).unwrap();
    file.set_modified(modified).unwrap();
}

/// Returns the byte ranges in the `unavailable` list of a `cep get --json` line.
pub fn get_unavailable_ranges(line: &serde_json::Value) -> Vec<Range<u64>> {
    let convert = |entry: &serde_json::Value| {
        let offset = entry["offset"].as_u64().unwrap();
        offset..offset + entry["length"].as_u64().unwrap()
    };
    line["unavailable"]
        .as_array()
        .unwrap()
        .iter()
        .map(convert)
        .collect()
}
