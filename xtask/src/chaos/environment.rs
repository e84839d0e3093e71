//! Faults that need support from the machine: clock jumps, full disks and blocked reads.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Context;
use nix::fcntl::AT_FDCWD;
use nix::mount::{MntFlags, MsFlags, mount, umount2};
use nix::sched::{CloneFlags, unshare};
use nix::sys::fanotify::{EventFFlags, Fanotify, InitFlags, MarkFlags, MaskFlags};
use nix::sys::statvfs::statvfs;
use rand::Rng;
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::blackbox::network::Network;

/// What all clusters of a run share.
pub struct Environment {
    pub binary: PathBuf,
    /// An interpreter that has the `cep` package, if its clients are checked.
    pub python_interpreter: Option<PathBuf>,
    /// Whether this process has its own mount namespace and can create network namespaces.
    pub has_namespaces: bool,
    pub can_shape_links: bool,
    pub can_block_reads: bool,
    /// Set by SIGINT and SIGTERM, which end the faults early.
    pub is_interrupted: Arc<AtomicBool>,
    faketime_library: Option<PathBuf>,
}

impl Environment {
    /// Detects which faults are possible and prints the others. Must precede any thread.
    pub fn prepare(binary: PathBuf, python_interpreter: Option<PathBuf>) -> anyhow::Result<Self> {
        let has_namespaces = isolate_mounts().is_ok()
            && Network::new()
                .and_then(|network| network.add_host("probe"))
                .is_ok();
        if !has_namespaces {
            eprintln!(
                "skipped without root and iproute2: partitions, full disks, stages, agents, byte counts of interfaces"
            );
        }
        let drop_packets = |network: Network| {
            network
                .drop_large_packets(&network.add_host("probe")?)
                .map(drop)
        };
        let can_shape_links = has_namespaces && Network::new().and_then(drop_packets).is_ok();
        if !can_shape_links {
            eprintln!(
                "skipped without root and tc-tbf: slow and congested links, loss of large packets"
            );
        }
        let can_block_reads = block_reads(&[]).is_ok();
        if !can_block_reads {
            eprintln!("skipped without root and fanotify: holders whose reads block or are slow");
        }
        let path = format!(
            "/usr/lib/{}-linux-gnu/faketime/libfaketimeMT.so.1",
            std::env::consts::ARCH
        );
        let faketime_library = Some(PathBuf::from(path)).filter(|path| path.exists());
        if faketime_library.is_none() {
            eprintln!("skipped without libfaketime: jumps of the wall clock");
        }
        let is_interrupted = Arc::<AtomicBool>::default();
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, is_interrupted.clone())?;
        }
        Ok(Self {
            binary,
            python_interpreter,
            has_namespaces,
            can_shape_links,
            can_block_reads,
            is_interrupted,
            faketime_library,
        })
    }

    /// Returns a wall clock whose offset is stored in `directory`, if libfaketime is installed.
    pub fn create_clock(&self, directory: &Path) -> anyhow::Result<Option<WallClock>> {
        let Some(library) = self.faketime_library.clone() else {
            return Ok(None);
        };
        let offset_path = directory.join("clock-offset");
        fs::write(&offset_path, "+0")?;
        Ok(Some(WallClock {
            library,
            offset_path,
        }))
    }
}

/// Makes later mounts private to this process, so that they disappear with it.
fn isolate_mounts() -> nix::Result<()> {
    unshare(CloneFlags::CLONE_NEWNS)?;
    mount(
        None::<&str>,
        "/",
        None::<&str>,
        MsFlags::MS_REC | MsFlags::MS_PRIVATE,
        None::<&str>,
    )
}

/// Blocks reads of `paths`, by processes that open them from now on, until the result is dropped.
pub fn block_reads(paths: &[PathBuf]) -> nix::Result<Fanotify> {
    let group = Fanotify::init(
        InitFlags::FAN_CLASS_CONTENT | InitFlags::FAN_CLOEXEC,
        EventFFlags::O_RDONLY,
    )?;
    for path in paths {
        group.mark(
            MarkFlags::FAN_MARK_ADD,
            MaskFlags::FAN_ACCESS_PERM,
            AT_FDCWD,
            Some(path),
        )?;
    }
    Ok(group)
}

/// The wall clock of one process. Its monotonic clock is not affected.
pub struct WallClock {
    library: PathBuf,
    offset_path: PathBuf,
}

impl WallClock {
    /// Makes `command` use this clock.
    pub fn apply_to_command(&self, command: &mut Command) {
        command
            .env("LD_PRELOAD", &self.library)
            .env("FAKETIME_TIMESTAMP_FILE", &self.offset_path);
        command
            .env("FAKETIME_CACHE_DURATION", "1")
            .env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
        command.env("NO_FAKE_STAT", "1");
    }

    /// Moves the clock by up to an hour in either direction.
    pub fn set_random_offset(&self, rng: &mut impl Rng) -> anyhow::Result<()> {
        let temporary_path = self.offset_path.with_extension("new");
        fs::write(
            &temporary_path,
            format!("{:+}", rng.random_range(-3600..3600)),
        )?;
        Ok(fs::rename(temporary_path, &self.offset_path)?)
    }
}

/// A file system of limited size, which is unmounted when dropped.
pub struct SmallDisk {
    directory: PathBuf,
}

impl SmallDisk {
    /// Mounts an empty file system of `size_bytes` on `directory`.
    pub fn mount(directory: &Path, size_bytes: u64) -> anyhow::Result<Self> {
        let disk = Self {
            directory: directory.to_owned(),
        };
        disk.mount_with_flags(MsFlags::empty(), size_bytes)?;
        Ok(disk)
    }

    /// Changes the size to `size_bytes` and keeps the content.
    pub fn resize(&self, size_bytes: u64) -> anyhow::Result<()> {
        self.mount_with_flags(MsFlags::MS_REMOUNT, size_bytes)
    }

    /// Shrinks the file system to its content and `free_bytes`.
    pub fn shrink(&self, free_bytes: u64) -> anyhow::Result<()> {
        let usage = statvfs(&self.directory)?;
        self.resize((usage.blocks() - usage.blocks_free()) * usage.block_size() + free_bytes)
    }

    fn mount_with_flags(&self, flags: MsFlags, size_bytes: u64) -> anyhow::Result<()> {
        let options = format!("size={size_bytes}");
        mount(
            Some("tmpfs"),
            &self.directory,
            Some("tmpfs"),
            flags,
            Some(options.as_str()),
        )
        .with_context(|| format!("mounting tmpfs on {}", self.directory.display()))
    }
}

impl Drop for SmallDisk {
    fn drop(&mut self) {
        let _ = umount2(&self.directory, MntFlags::MNT_DETACH);
    }
}
