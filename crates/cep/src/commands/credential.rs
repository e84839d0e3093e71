//! `cep credential`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use cep_messages::admin::{AdminCall, AdminReply};
use cep_peer::get_cluster_status;
use cep_transport::credentials::{DEFAULT_VALIDITY, issue_credential};
use cep_transport::{CredentialClock, Role, validate_name};

use crate::arguments::{ConfigArguments, parse_duration};
use crate::exit::build_invalid_error;
use crate::terminal::print_line;

/// Manage credentials
#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Write a configuration file with a new credential, and print its path
    ///
    /// The configuration given with --config must be a scheduler's or a publisher's, in the
    /// directory that contains authority.key.
    Issue(IssueArguments),
    /// Make the cluster refuse every existing credential of a name
    ///
    /// Needs a scheduler's configuration, in the directory that contains authority.key. Open
    /// connections end within 10 s. A credential that is issued afterwards is valid.
    Revoke {
        /// The name given to `cep credential issue`
        name: String,
        /// Also revoke all future credentials of the name; this needs no authority.key
        #[arg(long)]
        permanent: bool,
    },
}

#[derive(clap::Args)]
pub struct IssueArguments {
    /// scheduler, node, publisher or reader
    #[arg(long)]
    role: Role,
    /// The credential's owner; requests belong to this name
    #[arg(long)]
    name: String,
    /// Time until the credential expires [default: 10 years]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    valid_for: Option<Duration>,
    /// The new file [default: ROLE-NAME.toml beside the configuration]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Replace an existing file, to renew a credential
    #[arg(long)]
    overwrite: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    match arguments {
        Arguments::Issue(arguments) => write_credential(arguments, config).await,
        Arguments::Revoke { name, permanent } => revoke_credentials(name, permanent, config).await,
    }
}

async fn revoke_credentials(
    name: String,
    is_permanent: bool,
    config: &ConfigArguments,
) -> Result<()> {
    validate_name(&name)?;
    let client = config.create_client()?;
    let open_clock = || anyhow::Ok(CredentialClock::new(config.get_path()?, &name)?);
    let time = if is_permanent {
        CredentialClock::MAX_TIME
    } else {
        open_clock()?.allocate_time()?
    };
    let call = AdminCall::RevokeCredentials {
        name: name.clone(),
        time,
    };
    if let AdminReply::Revoked(time) = client.call_admin(call).await? {
        let result = open_clock().and_then(|clock| Ok(clock.record_time(time)?));
        // The record of a permanent revocation only lets `issue` refuse the name.
        if !is_permanent {
            result?;
        }
    }
    print_line(format_args!("Revoked the credentials of {name}"));
    Ok(())
}

async fn write_credential(arguments: IssueArguments, config: &ConfigArguments) -> Result<()> {
    let IssueArguments {
        role,
        name,
        valid_for,
        output,
        overwrite,
    } = arguments;
    let config_path = config.get_path()?;
    let issued = issue_credential(
        config_path,
        role,
        &name,
        valid_for.unwrap_or(DEFAULT_VALIDITY),
    )?;
    let path = output.unwrap_or_else(|| config_path.with_file_name(format!("{role}-{name}.toml")));
    if !overwrite && path.exists() {
        return Err(build_invalid_error(format_args!(
            "{} exists; pass --overwrite to replace it",
            path.display()
        )));
    }
    if !CredentialClock::new(config_path, &name)?.is_writable() {
        let message = "no scheduler has accepted the new credential; make the directory of \
                       authority.key writable, so that it can be dated after all revocations";
        let status = get_cluster_status(&issued).await.context(message)?;
        status.overview.context(message)?;
    }
    issued.save(&path)?;
    print_line(path.display());
    Ok(())
}
