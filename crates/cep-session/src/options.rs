//! The network options that holders and workers share, and their environment variables.

use std::fmt::Display;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;
use std::time::Duration;

use cep_layout::{Location, parse_size};
use cep_messages::share::JobName;
use cep_transport::{AddressError, is_ip_text, resolve_server_address, resolves_to};

use crate::{Error, ErrorKind};

/// Whether a client uses an agent: the value of `CEP_AGENT`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AgentMode {
    /// If one is running.
    #[default]
    Use,
    /// It starts one if none is running.
    Start,
    Off,
}

impl FromStr for AgentMode {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "start" => Ok(Self::Start),
            "off" => Ok(Self::Off),
            _ => Err("expected start, off or nothing"),
        }
    }
}

/// Where a peer is and listens, and how fast it may transfer.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PeerOptions {
    /// The address of the range server. `[::]` is every interface, with IPv4 and IPv6. The default
    /// port is that of `advertise`, or a free one.
    pub listen: Option<SocketAddr>,
    /// The address that other peers connect to; port 0 stands for the listening port. The default
    /// is the local address of the connection to the scheduler, if other hosts can use that.
    pub advertise: Option<SocketAddr>,
    /// Whether a worker fails if its port is in use, as a node does. Otherwise it takes a free one.
    pub requires_port: bool,
    /// Whether a worker accepts no inbound connection, and relays nothing.
    pub no_relay: bool,
    /// The limit of the sent payload in bytes per second.
    pub upload_limit: Option<u64>,
    /// The limit of the received payload in bytes per second.
    pub download_limit: Option<u64>,
    /// The position of this host in the network, for the planner.
    pub location: Location,
    /// The job of a client's requests and reads. Saturated sources give each job an equal share.
    pub job: JobName,
    /// Whether a client uses the agent of its host.
    pub agent: AgentMode,
    /// Whether the durable bytes of a download leave the page cache. Later writes then reuse that memory,
    /// which saves its reclaim, or its first touch in a virtual machine. It is off by default, because
    /// relays and the program that reads the output would use the disk. See `journal/output-writes.md`.
    pub is_output_uncached: bool,
    /// How long a worker waits for its sources.
    pub wait_limits: WaitLimits,
}

/// The limits of a transfer's waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WaitLimits {
    /// The transfer fails with [`ErrorKind::Retry`] after this long
    /// without a byte.
    pub stall_timeout: Duration,
    /// How long the transfer goes on after it has reported a range as unavailable.
    pub wait_for_holders: Duration,
}

impl Default for WaitLimits {
    fn default() -> Self {
        Self {
            stall_timeout: Duration::from_secs(600),
            wait_for_holders: Duration::ZERO,
        }
    }
}

/// [`PeerOptions`] in the syntax of the command line. An absent field stands for the environment
/// variable with its name, such as `CEP_LISTEN`, and an empty text for the default.
#[derive(Clone, Debug, Default)]
pub struct PeerSettings {
    pub listen: Option<String>,
    pub advertise: Option<String>,
    pub no_relay: Option<bool>,
    pub upload_limit: Option<String>,
    pub download_limit: Option<String>,
    pub location: Option<String>,
    /// The default is the Slurm job array or job, if there is one.
    pub job: Option<String>,
}

impl PeerSettings {
    /// Reads the environment, and resolves interfaces, subnets and host names. Blocks.
    ///
    /// An address that does not exist, or not yet, is [`ErrorKind::NotFound`].
    pub fn resolve(&self) -> Result<PeerOptions, Error> {
        let setting = |name, argument: &Option<String>| Setting::read(name, argument.clone());
        let options = PeerOptions {
            listen: setting("listen", &self.listen).resolve_address()?,
            advertise: setting("advertise", &self.advertise).resolve_address()?,
            requires_port: false,
            no_relay: (self.no_relay).unwrap_or_else(|| setting("no_relay", &None).is_enabled()),
            upload_limit: setting("upload_limit", &self.upload_limit).parse(parse_rate)?,
            download_limit: setting("download_limit", &self.download_limit).parse(parse_rate)?,
            location: setting("location", &self.location)
                .parse(str::parse)?
                .unwrap_or_default(),
            job: setting("job", &self.job)
                .parse(str::parse)?
                .or_else(find_slurm_job)
                .unwrap_or_default(),
            agent: setting("agent", &None)
                .parse(str::parse)?
                .unwrap_or_default(),
            is_output_uncached: setting("uncached", &None).is_enabled(),
            wait_limits: WaitLimits::default(),
        };
        options.check_address_families()?;
        Ok(options)
    }

    /// Returns whether the interface, subnet or host name to advertise has the address `ip`. Blocks.
    pub fn advertises_ip(&self, ip: IpAddr) -> bool {
        resolves_to(&Setting::read("advertise", self.advertise.clone()).text, ip)
    }

    /// Returns whether the address to advertise is looked up, and not given as an IP address.
    pub fn advertises_name(&self) -> bool {
        let text = Setting::read("advertise", self.advertise.clone()).text;
        !text.is_empty() && !is_ip_text(&text)
    }
}

impl PeerOptions {
    /// Returns the options that the environment variables set; see [`PeerSettings::resolve`].
    pub fn from_environment() -> Result<Self, Error> {
        PeerSettings::default().resolve()
    }

    fn check_address_families(&self) -> Result<(), Error> {
        match (self.listen, self.advertise) {
            (Some(listen @ SocketAddr::V4(_)), Some(advertise @ SocketAddr::V6(_)))
                if !advertise.ip().is_unspecified() =>
            {
                Err(Error::invalid(format_args!(
                    "the advertised address {} is IPv6, but {listen} accepts only IPv4; \
                     listen on [::]:{}",
                    advertise.ip(),
                    listen.port()
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Returns the name of the Slurm job array or job of this process.
fn find_slurm_job() -> Option<JobName> {
    let read_id = |variable| std::env::var(variable).ok()?.parse::<u64>().ok();
    let id = read_id("SLURM_ARRAY_JOB_ID").or_else(|| read_id("SLURM_JOB_ID"))?;
    format!("slurm-{id}").parse().ok()
}

/// The text of one option, and the argument or variable that it came from.
struct Setting {
    source: String,
    text: String,
}

impl Setting {
    fn read(name: &str, argument: Option<String>) -> Self {
        if let Some(text) = argument {
            let source = format!("the option {}", name.replace('_', "-"));
            return Self { source, text };
        }
        let source = format!("CEP_{}", name.to_ascii_uppercase());
        let text = std::env::var_os(&source).unwrap_or_default();
        let text = text.to_string_lossy().into_owned();
        Self { source, text }
    }

    fn is_enabled(&self) -> bool {
        let text = self.text.to_ascii_lowercase();
        !["", "0", "f", "false", "n", "no", "off"].contains(&text.as_str())
    }

    fn parse<T, E: Display>(&self, parse: fn(&str) -> Result<T, E>) -> Result<Option<T>, Error> {
        let result = (!self.text.is_empty()).then(|| parse(&self.text));
        result
            .transpose()
            .map_err(|error| self.describe(ErrorKind::Invalid, error))
    }

    fn resolve_address(&self) -> Result<Option<SocketAddr>, Error> {
        let result = (!self.text.is_empty()).then(|| resolve_server_address(&self.text));
        result.transpose().map_err(|error| match error {
            AddressError::Syntax => self.describe(ErrorKind::Invalid, error),
            AddressError::Unresolved(_) => self.describe(ErrorKind::NotFound, error),
        })
    }

    fn describe(&self, kind: ErrorKind, cause: impl Display) -> Error {
        let excerpt: String = self.text.chars().take(80).collect();
        Error::new(
            kind,
            format_args!("cannot use {excerpt:?} as {}: {cause}", self.source),
        )
    }
}

/// Parses a positive size per second, such as `50MB` or `50MB/s`.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    match parse_size(text.strip_suffix("/s").unwrap_or(text)) {
        Ok(0) => Err("a rate must be at least 1 byte per second".to_owned()),
        result => result.map_err(|error| error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rates_are_positive_sizes() {
        assert_eq!(parse_rate("2MB"), Ok(2_000_000));
        assert_eq!(parse_rate("2MiB/s"), Ok(2 << 20));
        assert!(parse_rate("0").is_err());
    }
}
