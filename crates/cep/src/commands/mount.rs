//! `cep mount`.

use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use anyhow::{Context, Result};
use cep_mount::{Mount, MountOptions, Mountpoint};
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};

use super::file_tree::FileTreeArguments;
use crate::arguments::{ConfigArguments, parse_duration};
use crate::exit::build_input_error;
use crate::terminal::print_json;

/// Show the sealed versions as read-only files, MOUNTPOINT/NAME@VERSION/path
///
/// It runs in the foreground, and prints one JSON line when the files are readable. `fusermount3 -u
/// MOUNTPOINT` unmounts and ends it. A signal ends it without unmounting, so that readers get an error
/// and no empty directory. A read of lost bytes waits for them, and is reported on stderr. CEP_LISTEN
/// and the other variables of `cep get` set its peer options.
#[derive(clap::Args)]
pub struct Arguments {
    /// An empty directory
    #[arg(value_hint = clap::ValueHint::DirPath)]
    mountpoint: PathBuf,
    /// Let all users of this host read every version that this credential can read. A user other
    /// than root needs user_allow_other in /etc/fuse.conf
    #[arg(long)]
    allow_other: bool,
    /// Read through the kernel's page cache. Repeated and very small reads are faster
    #[arg(long)]
    page_cache: bool,
    /// Fail a read with EIO this long after its bytes or the leader were reported as unavailable. Use it
    /// only for programs that check every read: gfortran, CDO, GDAL and globs do not [default: wait]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration, conflicts_with = "page_cache")]
    wait_for_holders: Option<Duration>,
    #[command(flatten)]
    file_tree: FileTreeArguments,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let mut termination = pin!(listen_for_termination()?);
    let path = &arguments.mountpoint;
    drop(acquire_mountpoint(path)?);
    let options = MountOptions {
        allows_other_users: arguments.allow_other,
        uses_page_cache: arguments.page_cache,
        wait_for_holders: arguments.wait_for_holders,
    };
    let namespace = tokio::select! {
        namespace = arguments.file_tree.connect(config) => namespace?,
        () = &mut termination => return Ok(()),
    };
    let name = path.display();
    let mount = Mount::start(namespace, acquire_mountpoint(path)?, options).with_context(|| {
        format!("cannot mount {name} (on a host without FUSE, use `cep gateway`)")
    })?;
    print_json(&json!({"mountpoint": path.to_string_lossy()}));
    let termination = async {
        termination.await;
        tracing::info!("exiting on a signal; {name} stays mounted until `fusermount3 -u {name}`");
    };
    (mount.serve(termination).await).context("the FUSE session has failed")
}

fn acquire_mountpoint(path: &Path) -> Result<Mountpoint> {
    Mountpoint::acquire(path).map_err(|error| {
        let name = path.display();
        build_input_error(
            &error,
            format_args!("cannot use the mountpoint {name}: {error}"),
        )
    })
}

/// Returns a future for the first SIGTERM, SIGINT or SIGHUP. An inherited `SIG_IGN` stays: a shell sets
/// it for `cep mount &`, so that Ctrl-C reaches only the reader.
fn listen_for_termination() -> Result<impl Future<Output = ()>> {
    let kinds = [
        SignalKind::terminate(),
        SignalKind::interrupt(),
        SignalKind::hangup(),
    ];
    let listeners = kinds
        .into_iter()
        .filter(|kind| !is_ignored(*kind))
        .map(signal);
    let mut listeners =
        (listeners.collect::<Result<Vec<_>, _>>()).context("cannot install a signal handler")?;
    Ok(poll_fn(move |context| {
        match (listeners.iter_mut()).any(|listener| listener.poll_recv(context).is_ready()) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    }))
}

#[expect(unsafe_code, reason = "no safe binding reads a signal's action")]
fn is_ignored(kind: SignalKind) -> bool {
    // SAFETY: zeros are a valid `sigaction`, and without a new action the call only writes to it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw_value(), std::ptr::null(), &mut action) == 0
            && action.sa_sigaction == libc::SIG_IGN
    }
}
