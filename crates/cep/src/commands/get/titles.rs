//! Refuses a selection file whose title is a path of the version, and so may be a row without range.

use std::time::Duration;

use cep_layout::{ParseError, trim_path, validate_file_name};
use cep_peer::{AliasKey, Config, Error, Query, SchedulerClient, catalog};

use super::Arguments;

/// How long a rerun, which needs no leader, waits for one to repeat the check of its first run.
const RERUN_TIMEOUT: Duration = Duration::from_secs(3);

/// Removes the titles that no version can have as a path.
pub fn retain_possible_paths(titles: &mut Vec<String>) {
    titles.retain(|title| validate_file_name(trim_path(title)).is_ok());
}

pub async fn check_titles(
    config: &Config,
    arguments: &Arguments,
    query: &Query,
    (titles, alias_key): (&mut Vec<String>, Option<AliasKey>),
) -> Result<(), Error> {
    if titles.is_empty() {
        return Ok(());
    }
    let client = SchedulerClient::new(config)?;
    let detect_rerun = async {
        tokio::time::sleep(RERUN_TIMEOUT).await;
        let (query, client, output) = (query.clone(), client.clone(), arguments.output.clone());
        let titles = titles.clone();
        // The output's disk may be blocked.
        let has_state = move || {
            output.is_some_and(|output| query.has_state(&client, (&titles, alias_key), &output))
        };
        cep_transport::run_on_thread("cep-state", has_state).await
    };
    let entries = tokio::select! {
        resolution = catalog::resolve(&client, &query.version, titles) => resolution?.entries,
        Ok(true) = detect_rerun => return Ok(()),
    };
    match entries.iter().position(Option::is_some) {
        Some(index) => Err(Error::invalid(ParseError::PathWithoutRange(
            titles.swap_remove(index),
        ))),
        None => Ok(()),
    }
}
