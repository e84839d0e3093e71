//! `cep log`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use cep_messages::access::ChangeEntry;
use serde_json::{Value, json};

use crate::arguments::ConfigArguments;
use crate::terminal::{format_table, print_json, print_line};

/// The last second of the year 9999, which is the last that RFC 3339 can state.
const MAX_UNIX_SECONDS: u64 = 253_402_300_799;

/// List the changes of versions, settings, nodes and credentials, with their authors
///
/// The oldest comes first. The schedulers keep about the last 100,000.
#[derive(clap::Args)]
pub struct Arguments {
    /// List only the entries whose numbers are higher
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    after: u64,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let entries = config
        .create_client()?
        .list_changes(arguments.after)
        .await?;
    if arguments.json {
        print_json(&Value::from_iter(entries.iter().map(|entry| {
            json!({
                "number": entry.number,
                "time": format_time(entry),
                "author": entry.author,
                "action": entry.action,
                "count": entry.count,
            })
        })));
        return Ok(());
    }
    let rows = entries.into_iter().map(|entry| {
        let (number, time) = (entry.number.to_string(), format_time(&entry));
        let action = match entry.count {
            1 => entry.action,
            count => format!("{} ({count} times)", entry.action),
        };
        [number, time, entry.author, action]
    });
    print_line(format_table(["NUMBER", "TIME", "AUTHOR", "ACTION"], rows));
    Ok(())
}

fn format_time(entry: &ChangeEntry) -> String {
    let time =
        SystemTime::UNIX_EPOCH + Duration::from_secs(MAX_UNIX_SECONDS.min(entry.time / 1000));
    humantime::format_rfc3339_seconds(time).to_string()
}
