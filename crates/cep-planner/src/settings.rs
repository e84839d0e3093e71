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
        /// The parameters of the dispatch policy. `journal/dispatch-policy.md` has the effect of each.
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
    /// The work that a receiver has assigned at most.
    receiver_rounds: f64 = 2.5,
    /// The work that a relay has assigned at most.
    relay_rounds: f64 = 2.5,
    /// The work that a holder has assigned at most.
    holder_rounds: f64 = 2.5,
    /// The size of an assignment.
    assignment_rounds: f64 = 0.6,
    /// The factor by which a receiver without slack may exceed a source's limit.
    overbooking: f64 = 1.3,
    /// The share of the job's remaining time from which a receiver has no slack.
    critical_urgency: f64 = 0.8,
    /// The extra weight of a receiver without slack in the order of first copies.
    critical_weight: f64 = 4.0,
    /// The extra weight of the shortest request in the order of first copies.
    shortest_weight: f64 = 1.0,
    /// The factor on the value of a first copy that the flow gives to another holder.
    unplanned_factor: f64 = 0.1,
    /// The cost of opening a connection.
    connection_cost: f64 = 0.7,
    /// The number of connections to relays of a region from which a receiver pauses between further
    /// ones.
    free_connections: f64 = 4.0,
    /// The cost of each assignment that the receiver already has from the same source.
    parallel_cost: f64 = 0.3,
    /// The cost of a source that is still receiving the cells.
    cut_through_cost: f64 = 0.7,
    /// The urgency from which a receiver takes cells that a relay is still receiving.
    cut_through_urgency: f64 = 0.55,
    /// The number of blocks per assignment from which cut-through is used.
    cut_through_blocks: f64 = 6.0,
    /// The length of a chain of relays that are all still receiving the same cells.
    cut_through_depth: f64 = 16.0,
    /// The delay that each relay adds to a cut-through chain, beyond the time of one block.
    hop_rounds: f64 = 0.03,
    /// The cost of each doubling of the copies of a cell.
    rarity_cost: f64 = 0.3,
    /// The cost of a relay that has none of the receiver's bytes in a cell.
    coverage_cost: f64 = 8.0,
    /// The delay after which a second source shares an assignment.
    overdue_rounds: f64 = 1.0,
    /// The number of receivers that each staged copy serves.
    stage_fan_out: f64 = 128.0,
    /// Whether relays forward cells that they are still receiving.
    cut_through: bool = true,
    /// Whether idle holders stage hot cells.
    staging: bool = true,
    /// Whether a max-flow chooses the holder of each first copy.
    first_copy_flow: bool = true,
    /// Whether a second source shares a late assignment.
    sharing: bool = true,
    /// Whether receivers with the same IP address fetch common cells from each other.
    host_affinity: bool = true,
    /// Serves the shortest requests first, also at the expense of those without slack. Off because
    /// it lengthens the makespan; turn it on if requests belong to independent jobs and only their
    /// mean wait matters. `journal/dispatch-policy.md` has the figures.
    minimize_mean_wait: bool = false,
    /// Assigns the cells of every relay assignment from a second relay too, so that the receiver
    /// takes each block from whichever is free. Off because it opens more connections and doubles
    /// the assignments for no shorter makespan; try it if link rates change within a round.
    /// `journal/dispatch-policy.md` has the figures.
    peer_local_choice: bool = false,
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
