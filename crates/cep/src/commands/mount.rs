//! `cep mount`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use cep_mount::{Mount, MountOptions};
use serde_json::json;

use super::file_tree::FileTreeArguments;
use crate::arguments::ConfigArguments;
use crate::exit::{build_input_error, build_invalid_error};
use crate::terminal::print_json;

/// Show the sealed versions as read-only files, MOUNTPOINT/NAME@VERSION/path
///
/// It runs in the foreground, and prints one JSON line when the files are readable. SIGTERM, SIGINT
/// and `fusermount3 -u MOUNTPOINT` end it. CEP_LISTEN and the other variables of `cep get` set its
/// peer options.
#[derive(clap::Args)]
pub struct Arguments {
    /// An empty directory
    #[arg(value_hint = clap::ValueHint::DirPath)]
    mountpoint: PathBuf,
    /// Let all users of this host read every version that this credential can read. A user other
    /// than root needs user_allow_other in /etc/fuse.conf
    #[arg(long)]
    allow_other: bool,
    /// Read through the kernel's page cache. A read that reaches lost bytes then returns short before
    /// the next one fails, and the NetCDF-3 library fills a short read with zeros
    #[arg(long)]
    page_cache: bool,
    #[command(flatten)]
    file_tree: FileTreeArguments,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let mountpoint = &arguments.mountpoint;
    check_mountpoint(mountpoint)?;
    let options = MountOptions {
        allows_other_users: arguments.allow_other,
        uses_page_cache: arguments.page_cache,
    };
    let namespace = arguments.file_tree.connect(config).await?;
    let mount = Mount::start(namespace, mountpoint, options).with_context(|| {
        format!(
            "cannot mount {} (on a host without FUSE, use `cep gateway`)",
            mountpoint.display()
        )
    })?;
    print_json(&json!({"mountpoint": mountpoint.to_string_lossy()}));
    mount.serve().await.context("the FUSE session has failed")
}

/// Refuses a directory whose files the mount would hide, or that a killed mount still occupies.
fn check_mountpoint(mountpoint: &Path) -> Result<()> {
    let name = mountpoint.display();
    match std::fs::read_dir(mountpoint).map(|mut entries| entries.next()) {
        Ok(None) => Ok(()),
        Ok(Some(_)) => Err(build_invalid_error(format_args!(
            "the mountpoint {name} is not empty"
        ))),
        Err(error) if error.kind() == std::io::ErrorKind::NotConnected => {
            Err(build_invalid_error(format_args!(
                "{name} is the mount of a process that has ended; stop its readers, and run `fusermount3 -u -z {name}`"
            )))
        }
        Err(error) => Err(build_input_error(
            &error,
            format_args!("cannot use the mountpoint {name}: {error}"),
        )),
    }
}
