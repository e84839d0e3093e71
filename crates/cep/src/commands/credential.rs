//! `cep credential`.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cep_messages::admin::{AdminCall, AdminReply};
use cep_messages::revocation::{REVOCATION_TIME_OFFSET, Revocations, UnixMilliseconds};
use cep_messages::share::Weight;
use cep_peer::SchedulerClient;
use cep_scheduler::raft::query_revocations;
use cep_transport::credentials::{DEFAULT_VALIDITY, issue_credential, issue_credential_after};
use cep_transport::{Config, CredentialClock, Role, validate_name};

use crate::arguments::{ConfigArguments, parse_duration};
use crate::exit::build_invalid_error;
use crate::terminal::print_line;

/// How long an issue waits for a leader to log it.
const LOGGING_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// Its share of a saturated source in relation to those of other names, from 1 to 65535
    #[arg(long, default_value = "1")]
    weight: Weight,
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
        open_clock()?.prepare_revocation()?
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
        weight,
        valid_for,
        output,
        overwrite,
    } = arguments;
    let config_path = config.get_path()?;
    validate_name(&name)?;
    let path = output.unwrap_or_else(|| config_path.with_file_name(format!("{role}-{name}.toml")));
    // The content identifies the key under any name or link. A configuration starts with TOML.
    if path.is_file()
        && std::fs::read(&path)
            .is_ok_and(|content| content.trim_ascii_start().starts_with(b"-----BEGIN "))
    {
        return Err(build_invalid_error(format_args!(
            "{} is a PEM file such as authority.key, not a configuration; choose another --output",
            path.display()
        )));
    }
    if !overwrite && path.symlink_metadata().is_ok() {
        return Err(build_invalid_error(format_args!(
            "{} exists; pass --overwrite to replace it",
            path.display()
        )));
    }
    // The configuration's own credential may be expired or revoked. This one stays in memory.
    let issuer_name = format!("issuer-{:016x}", rand::random::<u64>());
    let issuer = issue_credential(config_path, Role::Scheduler, &issuer_name, DEFAULT_VALIDITY)?;
    let lists = query_revocations(&issuer).await?;
    let revocation_time = find_revocation_time(config_path, &issuer, &lists, &name, &path)?;
    // First, so that an interruption leaves no credential without an entry.
    let call = AdminCall::RecordCredential {
        issuer: Config::load(config_path)?.get_identity()?.name,
        name: name.clone(),
        role: role.to_string(),
    };
    if !(has_majority(&issuer, &lists) && record_credential(&issuer, call).await) {
        tracing::warn!("no leader has answered, so `cep log` may lack this credential");
    }
    let validity = valid_for.unwrap_or(DEFAULT_VALIDITY);
    issue_credential_after(config_path, role, &name, weight, validity, revocation_time)?
        .save(&path)?;
    print_line(path.display());
    Ok(())
}

fn has_majority(issuer: &Config, lists: &[Revocations]) -> bool {
    lists.len() > issuer.schedulers.len() / 2
}

/// Returns whether a leader has executed `call` within [`LOGGING_TIMEOUT`].
async fn record_credential(issuer: &Config, call: AdminCall) -> bool {
    let record = async { SchedulerClient::new(issuer)?.call_admin(call).await };
    matches!(
        tokio::time::timeout(LOGGING_TIMEOUT, record).await,
        Ok(Ok(_))
    )
}

/// Returns the time of the last revocation of `name`, by the schedulers' `lists` and by the record beside the key.
///
/// Without a majority of the schedulers, it fails if that record shows a sign of being incomplete.
fn find_revocation_time(
    config_path: &Path,
    issuer: &Config,
    lists: &[Revocations],
    name: &str,
    output_path: &Path,
) -> Result<UnixMilliseconds> {
    let reported_times = lists.iter().filter_map(|list| list.get_time(name));
    let reported_time = reported_times.max().unwrap_or(0);
    let clock = CredentialClock::new(config_path, name)?;
    if has_majority(issuer, lists) {
        let recorded_time = clock
            .record_time(reported_time)
            .or_else(|_| clock.read_time());
        return Ok(reported_time.max(recorded_time.unwrap_or(0)));
    }
    let message = format!(
        "no majority of the schedulers has answered, and the directory of authority.key may lack \
         a revocation of {name:?}"
    );
    clock.read_time()?;
    let time = clock.record_time(reported_time).context(message.clone())?;
    // The file is not verified, so its time must not date the new credential.
    let replaced = Config::load(output_path).ok();
    let replaced = replaced
        .filter(|replaced| replaced.parse_authority().ok() == issuer.parse_authority().ok());
    if let Some(Ok(identity)) = replaced.map(|replaced| replaced.get_identity()) {
        let latest_time = REVOCATION_TIME_OFFSET.max(time.saturating_add(1));
        ensure!(
            identity.name != name || identity.issued_at <= latest_time,
            "{message}: {output_path:?} was issued after one that it does not record"
        );
    }
    Ok(time)
}
