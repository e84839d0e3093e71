//! `cep dataset`.

use std::time::Duration;

use anyhow::{Result, ensure};
use cep_layout::validate_dataset_name;
use cep_messages::access::{AccessChange, AccessRules, DatasetEntry, NameSet, format_name_list};
use cep_messages::repair::SettingsChange;
use cep_peer::replication::{change_dataset_settings, list_dataset_settings};
use cep_transport::validate_name;
use serde_json::{Value, json};

use crate::arguments::{ConfigArguments, parse_duration};
use crate::terminal::{format_table, print_json, print_line};

/// Change or list the settings that apply to all versions with one NAME
#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Set the number of copies and the access rules of every version, also of later ones
    ///
    /// It needs the owner, who is the first to publish or set NAME, or one of --publishers, or a
    /// scheduler credential.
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
    /// List the datasets that are restricted, or whose settings differ from the defaults
    Ls {
        /// Show this one, whatever its settings
        #[arg(value_name = "NAME", value_parser = parse_name)]
        dataset: Option<String>,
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
    /// Replace the list of the credentials that may read, besides the owner and --publishers: names
    /// with commas, `none`, or `all`. With a list, only the owner and --publishers may publish
    #[arg(long, value_name = "NAMES", value_parser = parse_credential_list)]
    readers: Option<CredentialList>,
    /// Replace the list of the credentials that may publish, remove and set, besides the owner: names
    /// with commas, `none`, or `all`, which lets every publisher publish
    #[arg(long, value_name = "NAMES", value_parser = parse_credential_list)]
    publishers: Option<CredentialList>,
    /// Give the dataset to this credential; needs the owner or a scheduler credential
    #[arg(long, value_name = "CREDENTIAL")]
    owner: Option<String>,
}

/// The alias keeps clap from taking the inner `Option` for an optional value.
type CopyCount = Option<u32>;
type CredentialList = Option<NameSet>;

fn parse_credential_list(text: &str) -> Result<CredentialList> {
    let parse_member = |name: &str| {
        validate_name(name)?;
        ensure!(
            !matches!(name, "all" | "none"),
            "{name:?} cannot be part of a list"
        );
        Ok(name.to_owned())
    };
    match text {
        "all" => Ok(None),
        "none" => Ok(Some(NameSet::new())),
        _ => text
            .split(',')
            .map(parse_member)
            .collect::<Result<_>>()
            .map(Some),
    }
}

/// Returns the publishers besides the owner, or `None` if every publisher may publish.
fn get_publishers(rules: &AccessRules) -> CredentialList {
    (rules.is_restricted()).then(|| rules.publishers.clone().unwrap_or_default())
}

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
            let access = AccessChange {
                owner: change.owner,
                readers: change.readers,
                publishers: change.publishers,
            };
            let settings = SettingsChange {
                copy_count: change.copies,
                repair_delay: change.repair_after,
            };
            (
                change_dataset_settings(&client, dataset, settings, access).await?,
                json,
            )
        }
        Arguments::Ls { dataset, json } => (list_dataset_settings(&client, dataset).await?, json),
    };
    if json {
        print_json(&Value::from_iter(datasets.iter().map(
            |(name, DatasetEntry { settings, rules })| {
                json!({
                    "name": name,
                    "copies": settings.copy_count,
                    "repair_after_s": settings.repair_delay.as_secs_f64(),
                    "owner": rules.owner,
                    "readers": rules.readers,
                    "publishers": get_publishers(rules),
                })
            },
        )));
    } else {
        let rows = datasets
            .into_iter()
            .map(|(name, DatasetEntry { settings, rules })| {
                let copies = settings.copy_count.map(|count| count.to_string());
                let delay = humantime::format_duration(settings.repair_delay).to_string();
                let publishers = format_name_list(&get_publishers(&rules));
                let [copies, owner] =
                    [copies, rules.owner].map(|it| it.unwrap_or_else(|| "none".to_owned()));
                [
                    name,
                    copies,
                    delay,
                    owner,
                    format_name_list(&rules.readers),
                    publishers,
                ]
            });
        let header = [
            "DATASET",
            "COPIES",
            "REPAIR AFTER",
            "OWNER",
            "READERS",
            "PUBLISHERS",
        ];
        print_line(format_table(header, rows));
    }
    Ok(())
}
