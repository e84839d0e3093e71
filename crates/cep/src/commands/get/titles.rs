//! Refuses a selection file whose title is a path of the version, and so may be a row without range.

use std::time::Duration;

use cep_layout::{ParseError, trim_path, validate_file_name};
use cep_peer::{Config, Error, SchedulerClient, catalog};
use cep_store::worker::get_state_directory;

use super::Arguments;

/// How long a rerun, which needs no leader, waits for one to repeat the check of its first run.
const RERUN_TIMEOUT: Duration = Duration::from_secs(3);

pub async fn check_titles(
    config: &Config,
    arguments: &Arguments,
    mut titles: Vec<String>,
) -> Result<(), Error> {
    titles.retain(|title| validate_file_name(trim_path(title)).is_ok());
    if titles.is_empty() {
        return Ok(());
    }
    let state_directory = arguments.output.as_deref().map(get_state_directory);
    let detect_rerun = async {
        tokio::time::sleep(RERUN_TIMEOUT).await;
        // The output's disk may be blocked.
        let has_state = move || matches!(state_directory, Some(Ok(path)) if path.exists());
        cep_transport::run_on_thread("cep-state", has_state).await
    };
    let client = SchedulerClient::new(config)?;
    let entries = tokio::select! {
        resolution = catalog::resolve(&client, &arguments.version, &titles) => resolution?.entries,
        Ok(true) = detect_rerun => return Ok(()),
    };
    match entries.iter().position(Option::is_some) {
        Some(index) => Err(Error::invalid(ParseError::PathWithoutRange(
            titles.swap_remove(index),
        ))),
        None => Ok(()),
    }
}
