//! `cep dataset`.

use std::time::Duration;

use anyhow::Result;
use cep_layout::validate_dataset_name;
use cep_messages::repair::SettingsChange;
use cep_peer::replication::{change_dataset_settings, list_dataset_settings};
use serde_json::{Value, json};

use crate::arguments::{ConfigArguments, parse_duration};
use crate::terminal::{format_table, print_json, print_line};

/// Change or list the settings that apply to all versions with one NAME
#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Have the leader maintain a number of copies of every version, also of later ones
    Set {
        /// The NAME of NAME@VERSION. It needs no version yet
        #[arg(value_name = "NAME", value_parser = parse_name)]
        dataset: String,
        #[command(flatten)]
        change: ChangeArguments,
        /// Print the resulting settings as JSON
        #[arg(long)]
        json: bool,
    },
    /// List the datasets whose settings differ from the defaults
    Ls {
        /// Print one JSON array
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct ChangeArguments {
    /// The number of copies on different nodes, published files included; `none` ends the repair,
    /// and keeps all copies
    #[arg(long, value_name = "N", value_parser = parse_copy_count)]
    copies: Option<CopyCount>,
    /// Replace the copies of a node that has been dead for this long [default: 10min]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    repair_after: Option<Duration>,
}

/// The alias keeps clap from taking the inner `Option` for an optional value.
type CopyCount = Option<u32>;

fn parse_name(text: &str) -> Result<String, cep_layout::LayoutError> {
    validate_dataset_name(text).map(|()| text.to_owned())
}

fn parse_copy_count(text: &str) -> Result<CopyCount, std::num::ParseIntError> {
    (text != "none").then(|| text.parse()).transpose()
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let client = config.create_client()?;
    let (datasets, json) = match arguments {
        Arguments::Set {
            dataset,
            change,
            json,
        } => {
            let change = SettingsChange {
                copy_count: change.copies,
                repair_delay: change.repair_after,
            };
            (
                change_dataset_settings(&client, dataset, change).await?,
                json,
            )
        }
        Arguments::Ls { json } => (list_dataset_settings(&client).await?, json),
    };
    if json {
        print_json(&Value::from_iter(datasets.iter().map(
            |(name, settings)| {
                json!({
                    "name": name,
                    "copies": settings.copy_count,
                    "repair_after_s": settings.repair_delay.as_secs_f64(),
                })
            },
        )));
    } else {
        let rows = datasets.into_iter().map(|(name, settings)| {
            let copies = settings.copy_count.map(|count| count.to_string());
            let delay = humantime::format_duration(settings.repair_delay).to_string();
            [name, copies.unwrap_or_else(|| "none".to_owned()), delay]
        });
        print_line(format_table(["DATASET", "COPIES", "REPAIR AFTER"], rows));
    }
    Ok(())
}
