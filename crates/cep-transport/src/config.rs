//! The self-contained configuration file: scheduler addresses, the authority and one credential.

use std::{fmt, fs, io::Write, path::Path, str::FromStr, time::SystemTime};

use rustls::pki_types::{CertificateDer, pem::PemObject};
use serde::{Deserialize, Serialize};

use crate::config_error::{FORMAT_VERSION, MAX_SCHEDULERS};
use crate::identity::MAX_NAME_BYTES;
use crate::scheduler_address::SchedulerAddress;
use crate::{ConfigError, Identity, Role};

/// Everything that a process needs to join one cluster in one role.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub(crate) format_version: u32,
    /// The certificate of the cluster's authority, in PEM.
    pub(crate) authority: String,
    /// This process's certificate, in PEM.
    pub(crate) certificate: String,
    /// The key of `certificate`, in PEM.
    pub(crate) private_key: String,
    /// The name or number of the account whose agent this host's tasks use, before one of their own user.
    /// They give it their credential, and trust the bytes that it has verified.
    #[serde(default)]
    pub agent_user: Option<String>,
    /// Every scheduler replica.
    pub schedulers: Vec<SchedulerAddress>,
}

impl Config {
    /// Reads and validates the TOML file at `path`.
    pub fn load(path: impl AsRef<Path>) -> Result<Self, ConfigError> {
        let path = path.as_ref();
        let text = fs::read_to_string(path).map_err(ConfigError::from_io(path))?;
        let create_error = |reason: String| ConfigError::Parse {
            path: path.to_owned(),
            reason,
        };
        // `message` omits the excerpt of the file, which could contain the private key.
        let config: Self = toml::from_str(&text).map_err(|error| {
            let start = error.span().map_or(0, |span| span.start);
            let line = 1 + text
                .bytes()
                .take(start)
                .filter(|&byte| byte == b'\n')
                .count();
            create_error(format!("line {line}: {}", error.message()))
        })?;
        config
            .validate()
            .map_err(|error| create_error(error.to_string()))?;
        Ok(config)
    }

    /// Atomically writes the TOML file at `path`, with mode 0600.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<(), ConfigError> {
        write_private_file(path.as_ref(), &self.to_toml())
    }

    /// Returns the content of the configuration file, including the private key.
    pub fn to_toml(&self) -> String {
        toml::to_string_pretty(self).expect("every field has a TOML representation")
    }

    /// Returns the role and name in the credential.
    pub fn get_identity(&self) -> Result<Identity, ConfigError> {
        Identity::from_certificate(&self.parse_certificate()?)
            .ok_or("no role and name in the certificate")
            .map_err(ConfigError::from_field("certificate"))
    }

    /// Returns the first time at which the credential is no longer valid.
    pub fn get_expiry(&self) -> Result<SystemTime, ConfigError> {
        crate::validity::parse_expiry(&self.parse_certificate()?)
            .ok_or("no validity period in the certificate")
            .map_err(ConfigError::from_field("certificate"))
    }

    /// Fails unless the credential has role `expected`. `operation` appears in the error.
    pub fn require_role(&self, expected: Role, operation: &'static str) -> Result<(), ConfigError> {
        match self.get_identity()?.role {
            actual if actual == expected => Ok(()),
            actual => Err(ConfigError::WrongRole {
                operation,
                expected,
                actual,
            }),
        }
    }

    /// Returns the certificate of the cluster's authority.
    pub fn parse_authority(&self) -> Result<CertificateDer<'static>, ConfigError> {
        CertificateDer::from_pem_slice(self.authority.as_bytes())
            .map_err(ConfigError::from_field("authority"))
    }

    pub(crate) fn parse_certificate(&self) -> Result<CertificateDer<'static>, ConfigError> {
        CertificateDer::from_pem_slice(self.certificate.as_bytes())
            .map_err(ConfigError::from_field("certificate"))
    }

    /// Checks what decoding does not.
    pub fn validate(&self) -> Result<(), ConfigError> {
        if self.format_version != FORMAT_VERSION {
            return Err(ConfigError::UnsupportedVersion(self.format_version));
        }
        self.get_identity()?;
        validate_schedulers(&self.schedulers)
    }
}

impl fmt::Debug for Config {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Config")
            .field("identity", &self.get_identity().ok())
            .field("schedulers", &self.schedulers)
            .finish_non_exhaustive()
    }
}

pub(crate) fn validate_schedulers(schedulers: &[SchedulerAddress]) -> Result<(), ConfigError> {
    if !(1..=MAX_SCHEDULERS).contains(&schedulers.len()) {
        return Err(ConfigError::SchedulerCount(schedulers.len()));
    }
    for (index, scheduler) in schedulers.iter().enumerate() {
        scheduler.validate()?;
        let is_duplicate = |other: &SchedulerAddress| {
            other.name == scheduler.name || other.address == scheduler.address
        };
        if schedulers[..index].iter().any(is_duplicate) {
            return Err(ConfigError::DuplicateScheduler(scheduler.clone()));
        }
    }
    Ok(())
}

/// Atomically and durably replaces `path` with a file of mode 0600.
pub(crate) fn write_private_file(path: &Path, content: &str) -> Result<(), ConfigError> {
    let parent = path.parent().filter(|parent| *parent != Path::new(""));
    let directory = parent.unwrap_or(Path::new("."));
    let write_file = || {
        let mut file = tempfile::NamedTempFile::new_in(directory)?;
        file.write_all(content.as_bytes())?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        fs::File::open(directory)?.sync_all()
    };
    write_file().map_err(ConfigError::from_io(path))
}

impl FromStr for Role {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let role = Role::ALL.into_iter().find(|role| role.as_str() == text);
        role.ok_or_else(|| ConfigError::UnknownRole(text.to_owned()))
    }
}

/// Checks that `name` is safe in URIs, logs and shell commands without quoting.
pub fn validate_name(name: &str) -> Result<(), ConfigError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._@-".contains(&byte);
    let has_valid_start = name.starts_with(|first: char| first.is_ascii_alphanumeric());
    if has_valid_start && name.len() <= MAX_NAME_BYTES && name.bytes().all(is_allowed) {
        Ok(())
    } else {
        Err(ConfigError::InvalidName(name.to_owned()))
    }
}

impl SchedulerAddress {
    /// Checks the syntax of the name and the address.
    pub fn validate(&self) -> Result<(), ConfigError> {
        validate_name(&self.name)?;
        let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._-:[]%".contains(&byte);
        let is_valid = self.address.rsplit_once(':').is_some_and(|(host, port)| {
            (1..=255).contains(&host.len())
                && host.bytes().all(is_host_byte)
                && port.parse::<u16>().is_ok_and(|port| port != 0)
        });
        is_valid
            .then_some(())
            .ok_or_else(|| ConfigError::InvalidScheduler(self.to_string()))
    }
}

impl FromStr for SchedulerAddress {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let (name, address) = text
            .split_once('=')
            .ok_or_else(|| ConfigError::InvalidScheduler(text.to_owned()))?;
        let scheduler = Self {
            name: name.to_owned(),
            address: address.to_owned(),
        };
        scheduler.validate()?;
        Ok(scheduler)
    }
}
