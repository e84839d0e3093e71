//! The parameters of the dispatch policy. Durations are in *rounds*; see [`crate::time_scale`].

use std::collections::BTreeMap;
use std::num::{NonZeroU8, NonZeroU16};
use std::str::FromStr;

use cep_layout::{Location, parse_size};
use serde::{Deserialize, Deserializer, de};

/// A setting that does not exist or has an invalid value.
#[derive(Clone, Debug, thiserror::Error)]
#[error("invalid planner settings: {0}")]
pub struct SettingsError(toml::de::Error);

/// The rates out of and into each location that has stated ones, by its labels.
pub type LinkRates = BTreeMap<String, [f64; 2]>;

/// The parameters of the dispatch policy. `journal/cost-model.md` has the effect of each.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// The number of rounds in the download time of a request of mean size.
    #[serde(deserialize_with = "deserialize_non_negative")]
    pub round_count: f64,
    /// The shortest round, in seconds.
    #[serde(deserialize_with = "deserialize_non_negative")]
    pub min_round_s: f64,
    /// The number of blocks per assignment from which relays forward cells that they are still
    /// receiving.
    #[serde(deserialize_with = "deserialize_non_negative")]
    pub cut_through_blocks: f64,
    /// The size of an assignment above which the cost of a new connection to a worker falls.
    #[serde(deserialize_with = "deserialize_non_negative")]
    pub connection_bytes: f64,
    /// Whether idle holders stage hot cells.
    pub staging: bool,
    /// Whether workers stage the union of selections that overlap in part. It needs `staging`.
    pub union_stages: bool,
    /// Whether a max-flow chooses the holder of each first copy.
    pub first_copy_flow: bool,
    /// Whether a second source shares a late assignment.
    pub sharing: bool,
    /// Whether requests with slack are served shortest first. It lowers the mean wait by 15%. Off
    /// because the p90 makespan grows by 12%; turn it on if the requests belong to independent
    /// jobs. `journal/cost-model.md` has the figures.
    pub minimize_mean_wait: bool,
    /// Whether requests that share no bytes are served shortest first. It lowers the mean wait of
    /// `disjoint` from 12.7 to 9.8 s. Off because their bursts delay a request on a slow link, which
    /// decides the makespan; turn it on if all links are alike. `journal/fairness.md` has the figures.
    pub order_unshared: bool,
    /// Whether peers with the same IP address are in one location.
    pub host_affinity: bool,
    /// The number of receivers that an idle node gets before any of them has completed a cell.
    pub initial_slot_count: NonZeroU16,
    /// The number of threads on which a busy leader searches, including its own. With 6, a saturated
    /// leader finds more relays, and a job in the model mostly ends 5 to 14% sooner. It is 1 because
    /// relays cost the hosts CPU time, which limited them on real machines; raise it if the holders
    /// and the leader's thread are saturated. `journal/parallel-searches.md` has the figures.
    pub search_threads: NonZeroU8,
    /// Set by `rate:LOCATION=RATE` or `rate:LOCATION=OUT:IN`. Other rates are estimated.
    #[serde(skip)]
    pub link_rates: LinkRates,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            round_count: 45.0,
            min_round_s: 0.04,
            cut_through_blocks: 6.0,
            connection_bytes: 1e6,
            staging: true,
            union_stages: true,
            first_copy_flow: true,
            sharing: true,
            minimize_mean_wait: false,
            order_unshared: false,
            host_affinity: true,
            initial_slot_count: const { NonZeroU16::new(4).unwrap() },
            search_threads: NonZeroU8::MIN,
            link_rates: LinkRates::new(),
        }
    }
}

fn deserialize_non_negative<'de, D: Deserializer<'de>>(deserializer: D) -> Result<f64, D::Error> {
    let value = f64::deserialize(deserializer)?;
    if value.is_finite() && value >= 0.0 {
        return Ok(value);
    }
    let expected = "a finite number that is not negative";
    Err(de::Error::invalid_value(
        de::Unexpected::Float(value),
        &expected,
    ))
}

/// Parses `NAME=VALUE` pairs that are separated by commas, and keeps the other defaults.
impl FromStr for Settings {
    type Err = SettingsError;

    fn from_str(text: &str) -> Result<Self, SettingsError> {
        let (mut link_rates, mut lines) = (LinkRates::new(), Vec::new());
        for entry in text.split(',') {
            let Some(pair) = entry.trim().strip_prefix("rate:") else {
                lines.push(entry);
                continue;
            };
            let describe = |cause| SettingsError(de::Error::custom(format!("{entry:?}: {cause}")));
            let (location, rates) = parse_link_rates(pair).map_err(describe)?;
            if link_rates.insert(location.to_string(), rates).is_some() {
                return Err(describe("the location has two rates".to_owned()));
            }
        }
        let settings = toml::from_str(&lines.join("\n")).map_err(SettingsError)?;
        Ok(Self {
            link_rates,
            ..settings
        })
    }
}

/// Parses `LOCATION=RATE` or `LOCATION=OUT:IN`.
fn parse_link_rates(text: &str) -> Result<(Location, [f64; 2]), String> {
    let pair = text
        .split_once('=')
        .filter(|(location, _)| !location.is_empty());
    let (location, rates) = pair.ok_or("expected rate:LOCATION=RATE or rate:LOCATION=OUT:IN")?;
    let parse_rate = |text: &str| match parse_size(text.strip_suffix("/s").unwrap_or(text)) {
        Ok(0) => Err("a rate must be at least 1 byte per second".to_owned()),
        result => result
            .map(|rate| rate as f64)
            .map_err(|error| error.to_string()),
    };
    let (outbound, inbound) = rates.split_once(':').unwrap_or((rates, rates));
    let location = location
        .parse::<Location>()
        .map_err(|error| error.to_string())?;
    Ok((location, [parse_rate(outbound)?, parse_rate(inbound)?]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_overrides_and_rejects_invalid_ones() {
        let settings: Settings = "staging=false,round_count=9".parse().unwrap();
        assert_eq!((settings.staging, settings.round_count), (false, 9.0));
        let settings: Settings = "rate:a/1=2MB,staging=false,rate:b=1kB:3kB/s"
            .parse()
            .unwrap();
        let expected = [("a/1".to_owned(), [2e6, 2e6]), ("b".to_owned(), [1e3, 3e3])];
        assert_eq!(
            (settings.staging, settings.link_rates),
            (false, expected.into())
        );
        for text in [
            "rate:a",
            "rate:=1MB",
            "rate:a//b=1MB",
            "rate:a=0",
            "rate:a=1:2:3",
            "rate:a=1,rate:a=2",
            "stagin=false",
            "staging",
            "round_count=-1",
            "round_count=nan",
            "search_threads=0",
        ] {
            assert!(text.parse::<Settings>().is_err(), "{text}");
        }
    }
}
