//! The cost of a version that adds one file to a large parent, and of reading a long chain of those.

use std::fs;
use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;

use super::cluster::Cluster;
use crate::usage::read_rss_bytes;

const DIRECTORY_FILE_COUNT: usize = 1000;
const READ_REPETITION_COUNT: usize = 9;

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "target/release/cep")]
    binary: PathBuf,
    /// The parent of the cluster's temporary directory.
    #[arg(long, default_value = "target")]
    directory: PathBuf,
    /// The files of the first version, in directories of 1,000.
    #[arg(long, default_value_t = 1_000_000)]
    files: usize,
    /// The later versions. Each adds one file to the next of those directories.
    #[arg(long, default_value_t = 1000)]
    versions: usize,
    /// The size of that file.
    #[arg(long, default_value_t = 100_000)]
    step_bytes: usize,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.binary, &arguments.directory, 3, 2)?;
    let directory_count = arguments.files.div_ceil(DIRECTORY_FILE_COUNT);
    for file in 0..arguments.files {
        let (directory, index) = (file / DIRECTORY_FILE_COUNT, file % DIRECTORY_FILE_COUNT);
        let directory = cluster.get_path(&format!("root/{directory}"));
        if index == 0 {
            fs::create_dir_all(&directory)?;
        }
        fs::write(directory.join(index.to_string()), file.to_le_bytes())?;
    }
    let root_s = time_commands(
        &cluster,
        &["publish d@v0 root --node cluster/node-0", "seal d@v0"],
    )?;
    println!(
        "first version: {root_s:.2} s; {}",
        describe_scheduler(&cluster)?
    );
    print_read_times(&cluster, 0)?;

    let mut durations = Vec::new();
    for number in 1..=arguments.versions {
        let path = format!("step-{number}");
        fs::write(
            cluster.get_path(&path),
            vec![number as u8; arguments.step_bytes],
        )?;
        let (directory, parent, node) = (number % directory_count, number - 1, number % 2);
        let publish = format!(
            "publish d@v{number} {path} --as {directory}/5-{path} --parent d@v{parent} --node cluster/node-{node}"
        );
        durations.push(time_commands(
            &cluster,
            &[&publish, &format!("seal d@v{number}")],
        )?);
        if number == 1 || number == arguments.versions {
            let duration_s = durations[number - 1];
            println!(
                "version {number}: {duration_s:.3} s; {}",
                describe_scheduler(&cluster)?
            );
        }
    }
    durations.sort_by(f64::total_cmp);
    let get_quantile = |percent: usize| durations[(durations.len() - 1) * percent / 100];
    println!(
        "publish and seal, at 50, 99 and 100%: {:.3?} s",
        [50, 99, 100].map(get_quantile)
    );
    for number in [0, arguments.versions, 0, arguments.versions] {
        print_read_times(&cluster, number)?;
    }
    let removal_s = time_commands(&cluster, &["rm d@v0"])?;
    println!("removal of the first version: {removal_s:.3} s");
    Ok(())
}

fn time_commands(cluster: &Cluster, commands: &[&str]) -> Result<f64> {
    let start = Instant::now();
    commands
        .iter()
        .try_for_each(|command| cluster.run(command))?;
    Ok(start.elapsed().as_secs_f64())
}

/// Prints the median times of some downloads from the version `number`.
fn print_read_times(cluster: &Cluster, number: usize) -> Result<()> {
    print!("reads of version {number}");
    for (label, paths) in [
        ("one file", "0/1"),
        ("one directory", "0"),
        ("four directories", "0 1 2 3"),
    ] {
        let command = format!("get d@v{number} {paths} --output outputs/output");
        let mut durations = Vec::new();
        for _ in 0..READ_REPETITION_COUNT {
            fs::create_dir(cluster.get_path("outputs"))?;
            durations.push(time_commands(cluster, &[&command])?);
            fs::remove_dir_all(cluster.get_path("outputs"))?;
        }
        durations.sort_by(f64::total_cmp);
        print!(
            "; {label} {:.1} ms",
            1e3 * durations[READ_REPETITION_COUNT / 2]
        );
    }
    println!();
    Ok(())
}

/// Describes the size of the files of one scheduler, and the memory of all.
fn describe_scheduler(cluster: &Cluster) -> Result<String> {
    let stored_bytes = cluster.measure_log_bytes()?;
    let read_rss_mb =
        |index| Ok(read_rss_bytes(cluster.read_pid(&format!("scheduler-{index}"))?)? / 1_000_000);
    let rss_mb: Vec<_> = (0..3).map(read_rss_mb).collect::<Result<_>>()?;
    Ok(format!(
        "log and snapshot {stored_bytes} bytes; schedulers {rss_mb:?} MB"
    ))
}
