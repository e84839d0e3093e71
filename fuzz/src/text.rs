//! The values of options and environment variables.

use std::fmt::{Debug, Display};
use std::str::FromStr;

use cep_layout::{Location, Pattern, VersionName, parse_duration, parse_size, trim_path};
use cep_messages::publication::PartNumber;
use cep_messages::share::JobName;
use cep_transport::SchedulerAddress;

/// Reads `input` as each kind of value.
pub fn check_text(input: &[u8]) {
    let text = &*String::from_utf8_lossy(input);
    check_round_trip::<VersionName>(text);
    check_round_trip::<Location>(text);
    check_round_trip::<PartNumber>(text);
    check_round_trip::<JobName>(text);
    check_round_trip::<SchedulerAddress>(text);
    if let Ok(size) = parse_size(text) {
        assert_eq!(parse_size(&size.to_string()).ok(), Some(size));
    }
    assert!(text.contains(trim_path(text)));
    let _ = (parse_duration(text), cep_session::parse_rate(text));
    let _ = (
        text.parse::<Pattern>(),
        text.parse::<cep_planner::Settings>(),
    );
}

/// A parsed value is displayed as a text that parses to the same value.
fn check_round_trip<T: FromStr + Display + Debug + PartialEq>(text: &str) {
    if let Ok(value) = text.parse::<T>() {
        assert_eq!(value.to_string().parse().ok(), Some(value));
    }
}
