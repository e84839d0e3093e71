//! Replaces the globs among a query's paths by their matches.

use std::path::PathBuf;

use anyhow::Result;
use cep_peer::{AliasKey, Config, Query, SchedulerClient};

use crate::paths::{has_wildcard, match_glob};

/// Needs a leader, unless no path has a wildcard, or an earlier run has found all of them to be names.
pub async fn expand_globs(
    config: &Config,
    query: &mut Query,
    (titles, alias_key): (&[String], Option<AliasKey>),
    output: Option<PathBuf>,
) -> Result<()> {
    if !query.paths.iter().any(|path| has_wildcard(path)) {
        return Ok(());
    }
    let client = SchedulerClient::new(config)?;
    let has_state = {
        let (query, client, titles) = (query.clone(), client.clone(), titles.to_vec());
        move || output.is_some_and(|output| query.has_state(&client, (&titles, alias_key), &output))
    };
    // The output's disk may be blocked.
    if cep_transport::run_on_thread("cep-state", has_state).await? {
        return Ok(());
    }
    for path in std::mem::take(&mut query.paths) {
        match match_glob(&client, &query.version, &path).await? {
            // The output of several paths is a tree, which must not depend on the number of matches.
            Some(matches) if matches.len() == 1 => {
                query.paths.extend(vec![matches[0].path.clone(); 2])
            }
            Some(matches) => query
                .paths
                .extend(matches.into_iter().map(|entry| entry.path)),
            None => query.paths.push(path),
        }
    }
    Ok(())
}
