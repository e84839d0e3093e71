//! Times reads through [`Client`], and compares each result with a local copy of the file.
//!
//! Usage: `time_reads CONFIG NAME@VERSION FILE LOCAL_COPY`, for a file of at least 200 MB.

use std::error::Error;
use std::time::{Duration, Instant};

use cep_peer::{Client, Config, Pattern, Read, VersionName};

/// The size and the number of the reads in each test.
const READ_SIZES: [(u64, usize); 4] =
    [(4096, 2000), (1 << 20, 200), (16 << 20, 20), (128 << 20, 4)];
/// One ocean basin: 104 levels of 120 rows of 640 bytes.
const BASIN_DIMENSIONS: [(u64, u64); 2] = [(2880, 120), (1_036_800, 104)];
const BASIN_ROW_BYTES: u64 = 640;

struct Benchmark {
    client: Client,
    version: VersionName,
    file: String,
    content: Vec<u8>,
}

impl Benchmark {
    /// Prints a table row for `count` reads of the pattern at random offsets, after one warm-up.
    async fn time_pattern(
        &self,
        label: &str,
        length: u64,
        dimensions: &[(u64, u64)],
        count: usize,
    ) -> Result<(), Box<dyn Error>> {
        let span = Pattern::new(0, length, dimensions)?.end();
        let mut durations = Vec::new();
        for _ in 0..=count {
            let offset = rand::random_range(0..self.content.len() as u64 - span);
            let pattern = Pattern::new(offset, length, dimensions)?;
            let read = Read::patterns(&self.file, [pattern]);
            let start = Instant::now();
            let bytes = self.client.read(&self.version, read).await?;
            durations.push(start.elapsed());
            assert!(bytes == self.copy_runs(offset, length, dimensions));
        }
        let durations = &mut durations[1..];
        durations.sort();
        let [median, tail] = [count / 2, count * 99 / 100].map(|index| durations[index]);
        let to_ms = |duration: Duration| duration.as_secs_f64() * 1000.0;
        println!(
            "| {label} | Rust | {:.3} | {:.3} |",
            to_ms(median),
            to_ms(tail)
        );
        Ok(())
    }

    fn copy_runs(&self, offset: u64, length: u64, dimensions: &[(u64, u64)]) -> Vec<u8> {
        let Some((&(stride, count), inner)) = dimensions.split_last() else {
            return self.content[offset as usize..][..length as usize].to_vec();
        };
        let runs = (0..count).map(|index| self.copy_runs(offset + index * stride, length, inner));
        runs.collect::<Vec<_>>().concat()
    }
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [config, version, file, local_copy] = &arguments[..] else {
        return Err("usage: time_reads CONFIG NAME@VERSION FILE LOCAL_COPY".into());
    };
    let benchmark = Benchmark {
        client: Client::new(Config::load(config)?)?,
        version: version.parse()?,
        file: file.clone(),
        content: std::fs::read(local_copy)?,
    };
    for (size, count) in READ_SIZES {
        benchmark
            .time_pattern(&size.to_string(), size, &[], count)
            .await?;
    }
    benchmark
        .time_pattern("basin", BASIN_ROW_BYTES, &BASIN_DIMENSIONS, 20)
        .await
}
