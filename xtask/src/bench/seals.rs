//! The CPU time and the memory of real processes while versions accumulate, and while they are replaced.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::cluster::Cluster;
use crate::usage::{read_cpu_seconds, read_rss_bytes};

const PROCESSES: [&str; 3] = ["scheduler-0", "node-0", "node-1"];
/// The longest delay with which a node follows the catalog.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value = "target/release/cep")]
    binary: PathBuf,
    /// The parent of the cluster's temporary directory.
    #[arg(long, default_value = "target")]
    directory: PathBuf,
    /// The versions that are sealed in each round. Each has its own directory on each of two nodes.
    #[arg(long, default_value_t = 500)]
    versions: usize,
    /// The rounds that add versions.
    #[arg(long, default_value_t = 4)]
    growing_rounds: usize,
    /// The later rounds, in which each new version is also read, and the oldest is removed.
    #[arg(long, default_value_t = 4)]
    replacing_rounds: usize,
    /// The files of a version on each node.
    #[arg(long, default_value_t = 10)]
    files: usize,
}

pub fn run_benchmark(arguments: &Arguments) -> Result<()> {
    let cluster = Cluster::start(&arguments.binary, &arguments.directory, 1, 2)?;
    let kept_count = arguments.growing_rounds * arguments.versions;
    for round in 0..arguments.growing_rounds + arguments.replacing_rounds {
        let (start, start_cpu_s) = (Instant::now(), read_cpu_times(&cluster)?);
        let numbers = round * arguments.versions..(round + 1) * arguments.versions;
        for number in numbers.clone() {
            seal_version(&cluster, number, arguments.files)?;
            if let Some(oldest) = number.checked_sub(kept_count) {
                cluster.run(&format!("get d@v{number} --output data/{number}/output"))?;
                cluster.run(&format!("rm d@v{oldest}"))?;
                fs::remove_dir_all(cluster.get_path(&format!("data/{oldest}")))?;
            }
        }
        let convert_to_ms = |seconds: f64| 1e3 * seconds / arguments.versions as f64;
        let elapsed_ms = convert_to_ms(start.elapsed().as_secs_f64());
        std::thread::sleep(POLL_INTERVAL);
        print!("versions {numbers:?}, for each: {elapsed_ms:.0} ms");
        let cpu_times = read_cpu_times(&cluster)?.into_iter().zip(start_cpu_s);
        for (name, (end_s, start_s)) in PROCESSES.into_iter().zip(cpu_times) {
            let rss_mb = read_rss_bytes(cluster.read_pid(name)?)? as f64 / 1e6;
            let cpu_ms = convert_to_ms(end_s - start_s);
            print!("; {name} {cpu_ms:.1} CPU ms ({rss_mb:.1} MB)");
        }
        println!();
    }
    Ok(())
}

fn seal_version(cluster: &Cluster, number: usize, file_count: usize) -> Result<()> {
    for node in 0..cluster.node_count {
        let directory = format!("data/{number}/{node}");
        fs::create_dir_all(cluster.get_path(&directory))?;
        for file in 0..file_count {
            let path = cluster.get_path(&format!("{directory}/{file}-{node}"));
            fs::write(path, number.to_le_bytes())?;
        }
        cluster.run(&format!(
            "publish d@v{number} {directory} --node cluster/node-{node}"
        ))?;
    }
    cluster.run(&format!("seal d@v{number}"))
}

fn read_cpu_times(cluster: &Cluster) -> Result<Vec<f64>> {
    let read_cpu_time = |name| read_cpu_seconds(cluster.read_pid(name)?);
    PROCESSES.into_iter().map(read_cpu_time).collect()
}
