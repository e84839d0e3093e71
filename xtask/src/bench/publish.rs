//! Times `cep publish` and `cep seal` on a local cluster of real processes.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use rayon::prelude::*;

use super::cluster::{BLOCK_BYTES, Cluster, run_command};

const SMALL_FILE_BYTES: usize = 1000;
const FILES_PER_DIRECTORY: usize = 1000;
/// A float32 variable at 1/12 degree: depth, latitude and longitude.
const VARIABLE_SHAPE: [usize; 3] = [50, 2040, 4320];
const TILES_PER_AXIS: usize = 20;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    layout: Layout,
    /// The `cep` executable.
    #[arg(long, default_value = "target/release/cep")]
    binary: PathBuf,
    /// The directory under which the data and the cluster are created.
    #[arg(long, default_value = "/tmp")]
    directory: PathBuf,
    /// The number of nodes, which publish equal shares.
    #[arg(long, default_value_t = 1)]
    nodes: usize,
}

#[derive(clap::Subcommand)]
enum Layout {
    /// One file, hashed by 1, 4, 16 and all threads.
    Large {
        #[arg(long, default_value_t = 4096)]
        mebibytes: usize,
    },
    /// Files of 1 kB.
    Files {
        #[arg(long, default_value_t = 100_000)]
        count: usize,
    },
    /// A variable of 1.8 GB as 400 interleaved tiles with 2 million runs in all.
    Tiles {
        /// Also publish the whole file, so that the seal has to cut it into the tiles.
        #[arg(long)]
        with_replica: bool,
    },
}

/// Prints the time of each step, and what the seal costs the schedulers.
pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.binary, &arguments.directory, 3, arguments.nodes)?;
    match arguments.layout {
        Layout::Large { mebibytes } => publish_large_file(&cluster, mebibytes * BLOCK_BYTES)?,
        Layout::Files { count } => publish_small_files(&cluster, count)?,
        Layout::Tiles { with_replica } => publish_tiles(&cluster, with_replica)?,
    }
    let log_bytes = cluster.measure_log_bytes()?;
    measure_seal(&cluster)?;
    println!(
        "log growth: {} bytes",
        cluster.measure_log_bytes()?.saturating_sub(log_bytes)
    );
    for name in ["scheduler-0", "scheduler-1", "scheduler-2", "node-0"] {
        println!("peak memory of {name}: {}", cluster.read_peak_memory(name)?);
    }
    Ok(())
}

/// Times the seal, and the slowest other call that the leader answers meanwhile.
fn measure_seal(cluster: &Cluster) -> Result<()> {
    std::thread::scope(|scope| {
        let start = Instant::now();
        let seal = scope.spawn(move || cluster.run("seal ocean@v1").map(|()| start.elapsed()));
        let mut longest_call = Duration::ZERO;
        while !seal.is_finished() {
            let call_start = Instant::now();
            cluster.run("ls")?;
            longest_call = longest_call.max(call_start.elapsed());
        }
        let elapsed = seal.join().expect("running a command does not panic")?;
        println!("seal: {elapsed:.2?}; slowest concurrent `cep ls`: {longest_call:.2?}");
        Ok(())
    })
}

fn publish_large_file(cluster: &Cluster, byte_count: usize) -> Result<()> {
    cluster.write_file("data", byte_count)?;
    for thread_count in [1, 4, 16, std::thread::available_parallelism()?.get()] {
        let mut command = cluster.build_command("publish ocean@v1 data --node cluster/node-0");
        command.env("RAYON_NUM_THREADS", thread_count.to_string());
        let name = format!("publish with {thread_count} threads");
        let (wall_s, cpu_s) = measure_step(&name, || run_command(command))?;
        let gigabytes = byte_count as f64 / 1e9;
        println!(
            "  {:.2} GB/s, {:.2} GB per CPU second",
            gigabytes / wall_s,
            gigabytes / cpu_s
        );
    }
    Ok(())
}

fn publish_small_files(cluster: &Cluster, file_count: usize) -> Result<()> {
    (0..file_count).into_par_iter().try_for_each(|index| {
        let node = index * cluster.node_count / file_count;
        let directory = cluster.get_path(&format!(
            "data/{node}/thetao/c/{}",
            index / FILES_PER_DIRECTORY
        ));
        fs::create_dir_all(&directory)?;
        let content = index
            .to_le_bytes()
            .repeat(SMALL_FILE_BYTES / size_of::<usize>());
        fs::write(
            directory.join((index % FILES_PER_DIRECTORY).to_string()),
            content,
        )
    })?;
    let publish = |node| {
        cluster.run(&format!(
            "publish ocean@v1 data/{node} --node cluster/node-{node}"
        ))
    };
    measure_step("publish", || {
        (0..cluster.node_count)
            .into_par_iter()
            .try_for_each(publish)
    })
    .map(drop)
}

fn publish_tiles(cluster: &Cluster, with_replica: bool) -> Result<()> {
    let [depth_count, row_count, column_count] = VARIABLE_SHAPE;
    let row_bytes = column_count * size_of::<f32>();
    let level_bytes = row_count * row_bytes;
    cluster.write_file("data", depth_count * level_bytes)?;
    let (run_bytes, run_count) = (row_bytes / TILES_PER_AXIS, row_count / TILES_PER_AXIS);
    let publish_tile = |tile: usize| {
        let offset =
            tile / TILES_PER_AXIS * run_count * row_bytes + tile % TILES_PER_AXIS * run_bytes;
        let pattern =
            format!("{offset},{run_bytes},{row_bytes},{run_count},{level_bytes},{depth_count}");
        fs::write(cluster.get_path(&format!("{tile}.csv")), pattern)?;
        let node = tile % cluster.node_count;
        cluster.run(&format!(
            "publish ocean@v1 data --node cluster/node-{node} --selection {tile}.csv"
        ))
    };
    if with_replica {
        cluster.run("publish ocean@v1 data --node cluster/node-0")?;
    }
    measure_step("publish", || {
        (0..TILES_PER_AXIS.pow(2))
            .into_par_iter()
            .try_for_each(publish_tile)
    })
    .map(drop)
}

/// Prints and returns the wall time of `step` and the CPU time of its commands, in seconds.
fn measure_step(name: &str, step: impl FnOnce() -> Result<()>) -> Result<(f64, f64)> {
    let get_cpu_s = || -> Result<f64> {
        let usage = getrusage(UsageWho::RUSAGE_CHILDREN)?;
        Ok((usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6)
    };
    let (start, start_cpu_s) = (Instant::now(), get_cpu_s()?);
    step()?;
    let (wall_s, cpu_s) = (start.elapsed().as_secs_f64(), get_cpu_s()? - start_cpu_s);
    println!("{name}: {wall_s:.2} s, {cpu_s:.2} CPU s in the command");
    Ok((wall_s, cpu_s))
}
