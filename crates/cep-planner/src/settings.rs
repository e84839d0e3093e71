//! The parameters of the dispatch policy. Durations are in *rounds*; see [`crate::time_scale`].

use std::num::NonZeroU16;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, de};

/// A setting that does not exist or has an invalid value.
#[derive(Clone, Debug, thiserror::Error)]
#[error("invalid planner settings: {0}")]
pub struct SettingsError(toml::de::Error);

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
    /// Whether idle holders stage hot cells.
    pub staging: bool,
    /// Whether a max-flow chooses the holder of each first copy.
    pub first_copy_flow: bool,
    /// Whether a second source shares a late assignment.
    pub sharing: bool,
    /// Whether requests with slack are served shortest first. It lowers the mean wait by 15%. Off
    /// because the p90 makespan grows by 12%; turn it on if the requests belong to independent
    /// jobs. `journal/cost-model.md` has the figures.
    pub minimize_mean_wait: bool,
    /// Whether peers with the same IP address are in one location.
    pub host_affinity: bool,
    /// The number of receivers that an idle node gets before any of them has completed a cell.
    pub initial_slot_count: NonZeroU16,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            round_count: 45.0,
            min_round_s: 0.04,
            cut_through_blocks: 6.0,
            staging: true,
            first_copy_flow: true,
            sharing: true,
            minimize_mean_wait: false,
            host_affinity: true,
            initial_slot_count: const { NonZeroU16::new(4).unwrap() },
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
        toml::from_str(&text.replace(',', "\n")).map_err(SettingsError)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_overrides_and_rejects_invalid_ones() {
        let settings: Settings = "staging=false,round_count=9".parse().unwrap();
        assert_eq!((settings.staging, settings.round_count), (false, 9.0));
        for text in [
            "stagin=false",
            "staging",
            "round_count=-1",
            "round_count=nan",
        ] {
            assert!(text.parse::<Settings>().is_err(), "{text}");
        }
    }
}
