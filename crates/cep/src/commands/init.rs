//! `cep init`.

use std::path::PathBuf;

use anyhow::Result;
use cep_transport::credentials::init_cluster;
use cep_transport::credentials::{AUTHORITY_KEY_FILE, get_config_path};
use cep_transport::{Role, SchedulerAddress};

use crate::terminal::print_line;

/// Create a cluster's certificate authority and one configuration file per role
///
/// Writes scheduler.toml, node.toml, publisher.toml and reader.toml. Each is self-contained: copy
/// it to the hosts or users that have its role. Existing files are never replaced.
#[derive(clap::Args)]
pub struct Arguments {
    /// Directory for the files
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    /// A scheduler replica; name 3 or 5 of them
    #[arg(long = "scheduler", value_name = "NAME=HOST:PORT", required = true, num_args = 1..)]
    schedulers: Vec<SchedulerAddress>,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    let directory = &arguments.directory;
    init_cluster(directory, &arguments.schedulers)?;
    for role in Role::ALL {
        print_line(format_args!(
            "Wrote {}",
            get_config_path(directory, role).display()
        ));
    }
    let key_path = directory.join(AUTHORITY_KEY_FILE);
    print_line(format_args!(
        "Wrote {}, which signs new credentials",
        key_path.display()
    ));
    Ok(())
}
