//! The parameters of the dispatch policy. Durations are in *rounds*; see [`crate::pace`].

use std::str::FromStr;

/// A setting that does not exist or has an invalid value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SettingsError {
    #[error("unknown planner setting {0:?}")]
    UnknownName(String),
    #[error("planner setting {name} has the invalid value {value:?}")]
    InvalidValue { name: String, value: String },
}

/// The type of a setting.
trait SettingValue: FromStr {
    fn is_valid(&self) -> bool {
        true
    }
}

impl SettingValue for bool {}

impl SettingValue for f64 {
    fn is_valid(&self) -> bool {
        self.is_finite() && *self >= 0.0
    }
}

fn parse_value<T: SettingValue>(name: &str, value: &str) -> Result<T, SettingsError> {
    let parsed = value.parse().ok().filter(T::is_valid);
    parsed.ok_or_else(|| SettingsError::InvalidValue {
        name: name.into(),
        value: value.into(),
    })
}

macro_rules! define_settings {
    ($($(#[$attribute:meta])* $name:ident: $type:ty = $default:expr,)*) => {
        /// The parameters of the dispatch policy. `journal/cost-model.md` has the effect of each.
        #[derive(Clone, Debug, PartialEq)]
        pub struct Settings {
            $($(#[$attribute])* pub $name: $type,)*
        }

        impl Default for Settings {
            fn default() -> Self {
                Self { $($name: $default,)* }
            }
        }

        impl Settings {
            /// Sets the field `name` to the parsed `value`.
            pub fn set(&mut self, name: &str, value: &str) -> Result<(), SettingsError> {
                match name {
                    $(stringify!($name) => self.$name = parse_value(name, value)?,)*
                    _ => return Err(SettingsError::UnknownName(name.into())),
                }
                Ok(())
            }
        }
    };
}

define_settings! {
    /// The number of rounds in the download time of a request of mean size.
    round_count: f64 = 45.0,
    /// The shortest round, in seconds.
    min_round_s: f64 = 0.04,
    /// The number of blocks per assignment from which relays forward cells that they are still
    /// receiving.
    cut_through_blocks: f64 = 6.0,
    /// Whether idle holders stage hot cells.
    staging: bool = true,
    /// Whether a max-flow chooses the holder of each first copy.
    first_copy_flow: bool = true,
    /// Whether a second source shares a late assignment.
    sharing: bool = true,
    /// Whether requests with slack are served shortest first. It lowers the mean wait by a tenth. Off
    /// because it lengthens the makespan by 3%; turn it on if the requests belong to independent
    /// jobs. `journal/cost-model.md` has the figures.
    minimize_mean_wait: bool = false,
    /// Whether peers with the same IP address are in one location.
    host_affinity: bool = true,
}

/// Parses `NAME=VALUE` pairs that are separated by commas, and keeps the other defaults.
impl FromStr for Settings {
    type Err = SettingsError;

    fn from_str(text: &str) -> Result<Self, SettingsError> {
        let mut settings = Self::default();
        for pair in text.split(',').filter(|pair| !pair.is_empty()) {
            let (name, value) = pair.split_once('=').unwrap_or((pair, ""));
            settings.set(name, value)?;
        }
        Ok(settings)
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
