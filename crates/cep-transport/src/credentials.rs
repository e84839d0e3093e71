//! Creation of a cluster's certificate authority and of credentials signed by it.

use std::fs;
use std::path::Path;
use std::time::{Duration, SystemTime};

use cep_messages::revocation::UnixMilliseconds;
use cep_messages::share::{DEFAULT_WEIGHT, Weight};
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, IsCa, Issuer, KeyPair,
    PKCS_ED25519, SanType,
};

use crate::config::{validate_name, validate_schedulers, write_private_file};
use crate::config_error::FORMAT_VERSION;
pub use crate::credential_files::{AUTHORITY_KEY_FILE, get_config_path};
use crate::validity::{SharedRevocations, get_unix_milliseconds};
use crate::{Config, ConfigError, CredentialClock, Identity, Role, SchedulerAddress, tls};

/// How long a credential is valid unless the issuer chooses otherwise.
pub const DEFAULT_VALIDITY: Duration = Duration::from_secs(10 * SECONDS_PER_YEAR);

const SECONDS_PER_YEAR: u64 = 365 * 24 * 3600;
const MAX_VALIDITY: Duration = Duration::from_secs(100 * SECONDS_PER_YEAR);

/// Creates an authority and writes its key and one configuration per role into `directory`.
///
/// Fails without changing anything if one of those files exists.
pub fn init_cluster(directory: &Path, schedulers: &[SchedulerAddress]) -> Result<(), ConfigError> {
    let authority = Authority::generate(schedulers)?;
    let key_path = directory.join(AUTHORITY_KEY_FILE);
    let config_paths = Role::ALL.map(|role| get_config_path(directory, role));
    if let Some(path) = config_paths
        .iter()
        .chain([&key_path])
        .find(|path| path.symlink_metadata().is_ok())
    {
        return Err(ConfigError::AlreadyExists(path.clone()));
    }
    for role in Role::ALL {
        CredentialClock::check_not_foreign(directory, role.as_str())?;
    }
    fs::create_dir_all(directory).map_err(ConfigError::from_io(directory))?;
    write_private_file(&key_path, &authority.issuer.key().serialize_pem())?;
    for (role, path) in Role::ALL.into_iter().zip(config_paths) {
        CredentialClock::new(&path, role.as_str())?.record_time(0)?;
        let config = authority.issue(role, role.as_str(), DEFAULT_VALIDITY)?;
        config.save(path)?;
    }
    Ok(())
}

/// Issues a credential for the cluster named by the configuration at `config_path`.
///
/// That configuration must have the scheduler or publisher role, and [`AUTHORITY_KEY_FILE`] must
/// be in its directory. Its own certificate may have expired.
pub fn issue_credential(
    config_path: &Path,
    role: Role,
    name: &str,
    validity: Duration,
) -> Result<Config, ConfigError> {
    issue_credential_after(config_path, role, name, DEFAULT_WEIGHT, validity, 0)
}

/// Like [`issue_credential`], with a `weight`, for a `name` that has been revoked up to `revocation_time`.
pub fn issue_credential_after(
    config_path: &Path,
    role: Role,
    name: &str,
    weight: Weight,
    validity: Duration,
    revocation_time: UnixMilliseconds,
) -> Result<Config, ConfigError> {
    if revocation_time == CredentialClock::MAX_TIME {
        return Err(ConfigError::PermanentlyRevoked(name.to_owned()));
    }
    let config = Config::load(config_path)?;
    if config.get_identity()?.role != Role::Publisher {
        config.require_role(Role::Scheduler, "issuing a credential")?;
    }
    let key_path = config_path.with_file_name(AUTHORITY_KEY_FILE);
    let key_pem = fs::read_to_string(&key_path).map_err(ConfigError::from_io(&key_path))?;
    let key = KeyPair::from_pem(&key_pem).map_err(ConfigError::from_field(AUTHORITY_KEY_FILE))?;
    let authority = Authority {
        issuer: Issuer::new(create_authority_parameters(), key),
        certificate: config.authority,
        schedulers: config.schedulers,
    };
    let issued_at = get_unix_milliseconds().max(revocation_time + 1);
    let issued =
        authority.sign_credential(role, name, weight, issued_at, compute_expiry(validity)?)?;
    // Detects a key file that belongs to another cluster.
    tls::build_configs(&issued, &SharedRevocations::default())
        .map_err(ConfigError::from_field(AUTHORITY_KEY_FILE))?;
    Ok(issued)
}

/// A cluster's certificate authority, in memory.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    certificate: String,
    schedulers: Vec<SchedulerAddress>,
}

impl Authority {
    /// Generates the authority of a new cluster with the given replicas.
    pub fn generate(schedulers: &[SchedulerAddress]) -> Result<Self, ConfigError> {
        validate_schedulers(schedulers)?;
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        let parameters = create_authority_parameters();
        Ok(Self {
            certificate: parameters.self_signed(&key)?.pem(),
            issuer: Issuer::new(parameters, key),
            schedulers: schedulers.to_vec(),
        })
    }

    /// Issues a credential that expires after `validity`.
    ///
    /// It is valid from 1970 on, so a clock that is behind the issuer's does not reject it.
    pub fn issue(&self, role: Role, name: &str, validity: Duration) -> Result<Config, ConfigError> {
        self.issue_until(role, name, compute_expiry(validity)?)
    }

    /// Issues a credential that expires at `expiry`.
    pub fn issue_until(
        &self,
        role: Role,
        name: &str,
        expiry: SystemTime,
    ) -> Result<Config, ConfigError> {
        self.sign_credential(role, name, DEFAULT_WEIGHT, get_unix_milliseconds(), expiry)
    }

    fn sign_credential(
        &self,
        role: Role,
        name: &str,
        weight: Weight,
        issued_at: UnixMilliseconds,
        expiry: SystemTime,
    ) -> Result<Config, ConfigError> {
        validate_name(name)?;
        let identity = Identity {
            role,
            name: name.to_owned(),
            issued_at,
            weight,
        };
        let mut parameters = create_parameters(name);
        for uri in identity.to_uris() {
            parameters
                .subject_alt_names
                .push(SanType::URI(uri.try_into()?));
        }
        parameters.not_after = expiry.into();
        let key = KeyPair::generate_for(&PKCS_ED25519)?;
        Ok(Config {
            format_version: FORMAT_VERSION,
            authority: self.certificate.clone(),
            certificate: parameters.signed_by(&key, &self.issuer)?.pem(),
            private_key: key.serialize_pem(),
            agent_user: None,
            schedulers: self.schedulers.clone(),
        })
    }
}

fn compute_expiry(validity: Duration) -> Result<SystemTime, ConfigError> {
    if !(Duration::from_secs(1)..=MAX_VALIDITY).contains(&validity) {
        return Err(ConfigError::InvalidValidity(validity));
    }
    Ok(SystemTime::now() + validity)
}

fn create_authority_parameters() -> CertificateParams {
    let mut parameters = create_parameters("cep authority");
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters
}

fn create_parameters(common_name: &str) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    parameters.not_before = SystemTime::UNIX_EPOCH.into();
    parameters.distinguished_name = DistinguishedName::new();
    parameters
        .distinguished_name
        .push(DnType::CommonName, common_name);
    parameters
}
