//! Sequential, strided and scattered reads through `cep mount` and `cep gateway`.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Duration;

use anyhow::{Context, ensure};
use nix::errno::Errno;
use nix::mount::{MntFlags, umount2};
use nix::sys::signal::Signal;
use rand::Rng;
use rand::rngs::StdRng;

use super::cluster::{ANSWER_TIMEOUT, Cluster};
use super::placement::DATASET_BYTES;
use crate::blackbox::dataset::{SINGLE_FILE_NAME, generate_content};
use crate::blackbox::network::Host;
use crate::blackbox::record::{Event, FileRead, FileReadOutcome, get_time};
use crate::blackbox::service::{Process, open_log, wait_until};

/// A process is replaced after this many bytes, since its cache would come to hold everything.
const BYTES_PER_PROCESS: u64 = DATASET_BYTES / 2;
const EXIT_TIMEOUT: Duration = Duration::from_secs(10);
/// A mount without `--wait-for-holders` is terminated after this long, since a loss may be permanent.
const WAITING_MOUNT_TIMEOUT: Duration = Duration::from_secs(90);

/// Reads a range of a file. `None` is the documented error for a loss.
type Reader<'a> = Box<dyn FnMut(&Range<u64>) -> io::Result<Option<Vec<u8>>> + 'a>;

/// How the files are served.
enum Interface {
    /// Without `--wait-for-holders`, it has the times of the mount's reports.
    Mount(PathBuf, Option<Receiver<f64>>),
    Gateway {
        address: String,
        secret: String,
    },
}

/// Runs one mount or gateway after another until the run ends.
pub fn run_reads(cluster: &Cluster, rng: &mut StdRng) -> anyhow::Result<()> {
    let name = cluster.recorder.create_id("file-reader");
    let host = match &cluster.network {
        Some(network) => network.add_host(&name)?,
        None => Host::without_namespace(&name),
    };
    let can_mount = cluster.environment.has_namespaces && Path::new("/dev/fuse").exists();
    let mountpoint = cluster.directory.join(&name);
    fs::create_dir(&mountpoint)?;
    let mut uses_mount = rng.random_bool(0.5);
    let mut is_waiting = false;
    while !cluster.has_ended() {
        uses_mount = can_mount && !uses_mount;
        run_server(
            cluster,
            &host,
            uses_mount.then_some(&mountpoint),
            uses_mount && is_waiting,
            rng,
        )?;
        is_waiting ^= uses_mount;
    }
    Ok(())
}

fn run_server(
    cluster: &Cluster,
    host: &Host,
    mountpoint: Option<&Path>,
    is_waiting: bool,
    rng: &mut StdRng,
) -> anyhow::Result<()> {
    let subcommand = if mountpoint.is_some() {
        "mount"
    } else {
        "gateway"
    };
    let mut command = cluster.cli.build_command("reader", &[subcommand]);
    let mut log = open_log(&cluster.log_directory.join("file-reader.log"))?;
    command
        .args(mountpoint)
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    command.args((mountpoint.is_some() && !is_waiting).then_some("--wait-for-holders=0"));
    let mut process = Process::spawn(host, &mut command)?;
    let (stderr, (sender, report_times)) =
        (process.0.stderr.take().context("no pipe")?, mpsc::channel());
    thread::spawn(move || {
        for line in BufReader::new(stderr).lines().map_while(Result::ok) {
            if line.contains(" has waited ") {
                let _ = sender.send(get_time());
            }
            let _ = writeln!(log, "{line}");
        }
    });
    let mut line = String::new();
    BufReader::new(process.0.stdout.take().context("no pipe")?).read_line(&mut line)?;
    let mut expected_status = 4;
    if !line.is_empty() {
        let info: serde_json::Value = serde_json::from_str(&line)?;
        let get_field = |name: &str| {
            info[name]
                .as_str()
                .unwrap_or_default()
                .replace("http://", "")
        };
        let interface = match mountpoint {
            Some(mountpoint) => {
                Interface::Mount(mountpoint.to_owned(), is_waiting.then_some(report_times))
            }
            None => Interface::Gateway {
                address: get_field("s3_endpoint"),
                secret: get_field("secret_access_key"),
            },
        };
        let is_terminated = &AtomicBool::new(false);
        thread::scope(|scope| {
            let reads = scope.spawn(move || {
                let mut byte_count = 0;
                while byte_count < BYTES_PER_PROCESS
                    && !cluster.has_ended()
                    && !is_terminated.load(Ordering::SeqCst)
                {
                    byte_count += read_pattern(cluster, host, &interface, is_terminated, rng);
                    cluster.sleep_randomly(rng, 0.0..0.5);
                }
            });
            if is_waiting {
                wait_until(WAITING_MOUNT_TIMEOUT, || {
                    reads.is_finished() || cluster.has_ended()
                });
                is_terminated.store(true, Ordering::SeqCst);
                process.send_signal(Signal::SIGTERM);
            }
        });
        process.send_signal(Signal::SIGTERM);
        if let Some(mountpoint) = mountpoint {
            umount2(mountpoint, MntFlags::MNT_DETACH)?;
        }
        expected_status = 0;
    }
    wait_until(EXIT_TIMEOUT, || process.get_exit_status().is_some());
    let status = process.get_exit_status();
    ensure!(
        status.and_then(|status| status.code()) == Some(expected_status),
        "cep {subcommand} has ended with {status:?}; expected status {expected_status}"
    );
    Ok(())
}

/// Reads one file in a random pattern until a read fails. Returns the requested bytes.
fn read_pattern(
    cluster: &Cluster,
    host: &Host,
    interface: &Interface,
    is_terminated: &AtomicBool,
    rng: &mut StdRng,
) -> u64 {
    let version = &cluster.versions[rng.random_range(0..2)];
    let path = format!("{}/{SINGLE_FILE_NAME}", version.name);
    let mut read = match interface {
        Interface::Mount(mountpoint, _) => open_in_mount(mountpoint.join(path)),
        Interface::Gateway { address, secret } => {
            open_in_gateway(host, address, format!("/{secret}/{path}"))
        }
    };
    let length = (1 << rng.random_range(8..19)) + rng.random_range(0..100);
    let stride = length + rng.random_range(0..2) * rng.random_range(20_000..2_000_000);
    let offsets =
        (rng.random_range(0..DATASET_BYTES / 2)..DATASET_BYTES - length).step_by(stride as usize);
    let mut byte_count = 0;
    for offset in offsets
        .take(rng.random_range(1..40))
        .take_while(|_| !cluster.has_ended())
    {
        let (range, start_s) = (offset..offset + length, get_time());
        let outcome = match read(&range) {
            Ok(Some(bytes)) if bytes == generate_content(version.seed, &range) => {
                FileReadOutcome::Correct
            }
            Ok(Some(bytes)) => FileReadOutcome::Wrong(format!("{} other bytes", bytes.len())),
            Ok(None) => FileReadOutcome::Failed,
            Err(_) if is_terminated.load(Ordering::SeqCst) => FileReadOutcome::Abandoned,
            Err(error) => FileReadOutcome::Wrong(error.to_string()),
        };
        let is_correct = outcome == FileReadOutcome::Correct;
        cluster.recorder.record(Event::FileRead(FileRead {
            host: host.name.clone(),
            version: version.name.clone(),
            range,
            start_s,
            outcome,
            report_times_s: match interface {
                Interface::Mount(_, Some(times)) => Some(
                    times
                        .try_iter()
                        .filter(|time_s| *time_s >= start_s)
                        .collect(),
                ),
                _ => None,
            },
        }));
        byte_count += length;
        if !is_correct {
            break;
        }
    }
    byte_count
}

fn open_in_mount(path: PathBuf) -> Reader<'static> {
    let mut file = None;
    let mut read = move |range: &Range<u64>| -> io::Result<_> {
        let file = match &mut file {
            Some(file) => file,
            none => none.insert(File::open(&path)?),
        };
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let byte_count = file.read_at(&mut bytes, range.start)?;
        bytes.truncate(byte_count);
        Ok(bytes)
    };
    Box::new(move |range| match read(range) {
        Err(error) if error.raw_os_error() == Some(Errno::EIO as i32) => Ok(None),
        result => result.map(Some),
    })
}

/// All requests share one connection, so that the gateway reads ahead.
fn open_in_gateway<'a>(host: &'a Host, address: &'a str, path: String) -> Reader<'a> {
    let mut connection = None;
    Box::new(move |range| {
        let connection = match &mut connection {
            Some(connection) => connection,
            none => {
                let socket = host.enter(|| Ok(TcpStream::connect(address)?));
                none.insert(BufReader::new(socket.map_err(io::Error::other)?))
            }
        };
        let (first, last) = (range.start, range.end - 1);
        let request = format!(
            "GET {path} HTTP/1.1\r\nHost: {address}\r\nRange: bytes={first}-{last}\r\n\r\n"
        );
        connection
            .get_ref()
            .set_read_timeout(Some(ANSWER_TIMEOUT))?;
        connection.get_mut().write_all(request.as_bytes())?;
        let lines = connection.by_ref().lines();
        let lines = lines.take_while(|line| !line.as_ref().is_ok_and(String::is_empty));
        let header = lines.collect::<io::Result<Vec<_>>>()?;
        let length =
            (header.iter()).find_map(|line| line.strip_prefix("Content-Length: ")?.parse().ok());
        match (
            header.first().and_then(|line| line.split(' ').nth(1)),
            length,
        ) {
            (Some("206"), Some(length)) => {
                let mut bytes = vec![0; length];
                connection.read_exact(&mut bytes).map(|()| Some(bytes))
            }
            (Some("503"), _) => Ok(None),
            _ => Err(io::Error::other(format!("the response {header:?}"))),
        }
    })
}
