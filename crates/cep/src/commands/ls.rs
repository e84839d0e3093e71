//! `cep ls`.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use cep_layout::{NodeId, VersionName, trim_path};
use cep_messages::catalog::VersionSummary;
use cep_peer::{SchedulerClient, catalog, replication};
use serde_json::json;

use crate::arguments::ConfigArguments;
use crate::paths::{VersionUrl, match_glob};
use crate::terminal::{format_table, print_diagnostic, print_json, print_line};

/// List the versions, or the files of one version
#[derive(clap::Args)]
pub struct Arguments {
    /// The sealed version whose files to list, or a URL cep://NAME@VERSION/PATH
    #[arg(value_name = "NAME@VERSION")]
    url: Option<VersionUrl>,
    /// List only the files below this directory of the version, or those that match this glob
    path: Option<String>,
    /// List subdirectories, with a trailing slash, in place of their files
    #[arg(long, short = '1', requires = "url", conflicts_with = "node")]
    one_level: bool,
    /// List only what this node holds. NODE is the name or the ID from `cep status`
    #[arg(long)]
    node: Option<String>,
    /// Print only the name of the version, which tells what NAME@latest means now
    #[arg(long, requires = "url", conflicts_with_all = ["path", "one_level", "node", "json"])]
    resolve: bool,
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let client = config.create_client()?;
    let node = match &arguments.node {
        Some(node) => Some(replication::find_node(&client, node).await?),
        None => None,
    };
    let Some(url) = &arguments.url else {
        return match node {
            Some(node) => list_holdings(&client, node, arguments.json).await,
            None => list_versions(&client, arguments.json).await,
        };
    };
    let paths = url.list_paths(arguments.path.as_slice())?;
    let path = match &paths[..] {
        [] => "",
        [path] => path.as_str(),
        _ => return Err(crate::exit::build_invalid_error("ls takes one path")),
    };
    let name = catalog::resolve_latest(&client, &url.version).await?;
    if arguments.resolve {
        print_line(catalog::resolve(&client, &name, &[]).await?.version.name);
        return Ok(());
    }
    if name != url.version {
        print_diagnostic(format_args!("{} is {name}", url.version));
    }
    match node {
        Some(node) => list_held_files(&client, node, &name, trim_path(path), arguments.json).await,
        None => list_files(&client, &name, path, &arguments).await,
    }
}

async fn list_versions(client: &SchedulerClient, is_json: bool) -> Result<()> {
    let versions = catalog::list_versions(client).await?;
    if is_json {
        print_json(&versions.iter().map(convert_to_json).collect::<Vec<_>>());
    } else {
        let header = [
            "VERSION", "STATE", "FILES", "BYTES", "DIGEST", "SEALED", "PARENT",
        ];
        print_line(format_table(header, versions.iter().map(convert_to_row)));
    }
    Ok(())
}

fn convert_to_json(version: &VersionSummary) -> serde_json::Value {
    let sealed = version.sealed.as_ref();
    json!({
        "name": version.name.to_string(),
        "state": if sealed.is_some() { "sealed" } else { "open" },
        "file_count": sealed.map(|info| info.file_count),
        "byte_count": sealed.map(|info| info.byte_count),
        "digest": sealed.map(|info| info.format_digest()),
        "sealed_at": format_seal_time(version),
        "is_latest": version.is_latest,
        "parent": version.parent.as_ref().map(VersionName::as_str),
    })
}

fn format_seal_time(version: &VersionSummary) -> Option<String> {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(version.sealed_at?);
    Some(humantime::format_rfc3339_seconds(time).to_string())
}

fn convert_to_row(version: &VersionSummary) -> [String; 7] {
    let name = version.name.to_string();
    let parent = version.parent.as_ref().map_or("-", VersionName::as_str);
    match &version.sealed {
        Some(info) => [
            name,
            "sealed".to_owned(),
            info.file_count.to_string(),
            info.byte_count.to_string(),
            info.format_digest(),
            format_seal_time(version).unwrap_or_else(|| "-".to_owned()),
            parent.to_owned(),
        ],
        None => [&name, "open", "-", "-", "-", "-", parent].map(str::to_owned),
    }
}

async fn list_files(
    client: &SchedulerClient,
    name: &VersionName,
    path: &str,
    arguments: &Arguments,
) -> Result<()> {
    #[derive(serde::Serialize)]
    struct File {
        file: String,
        length: Option<u64>,
    }

    let version = catalog::resolve(client, name, &[]).await?.version;
    let mut entries = Vec::new();
    match match_glob(client, name, path).await? {
        None => {
            entries = catalog::list_directory(
                client,
                version.get_catalog_id(),
                trim_path(path),
                !arguments.one_level,
            )
            .await?
        }
        Some(matches) => {
            for entry in matches {
                if entry.length.is_some() || arguments.one_level {
                    entries.push(entry);
                } else {
                    entries.extend(
                        catalog::list_directory(
                            client,
                            version.get_catalog_id(),
                            &entry.path,
                            true,
                        )
                        .await?,
                    );
                }
            }
        }
    }
    let files = entries.iter().map(|entry| File {
        file: cep_vfs::get_sort_key(entry).into_owned(),
        length: entry.length,
    });
    if arguments.json {
        print_json(&files.collect::<Vec<_>>());
    } else {
        let rows = files.map(|file| {
            [
                file.length
                    .map_or("-".to_owned(), |length| length.to_string()),
                file.file,
            ]
        });
        print_line(format_table(["BYTES", "FILE"], rows));
    }
    Ok(())
}

async fn list_holdings(client: &SchedulerClient, node: NodeId, is_json: bool) -> Result<()> {
    let holdings = replication::list_holdings(client, node).await?;
    let rows = holdings.iter().map(|(version, holding)| {
        let is_sealed = version.sealed.is_some();
        let counts = [holding.file_count, holding.byte_count, holding.pinned_bytes];
        let state = if is_sealed { "sealed" } else { "open" };
        (
            version.name.to_string(),
            state,
            counts.map(|count| is_sealed.then_some(count)),
        )
    });
    if is_json {
        let objects = rows.map(|(name, state, [file_count, byte_count, pinned_bytes])| {
            json!({
                "name": name,
                "state": state,
                "file_count": file_count,
                "byte_count": byte_count,
                "pinned_bytes": pinned_bytes,
            })
        });
        print_json(&objects.collect::<Vec<_>>());
    } else {
        let rows = rows.map(|(name, state, counts)| {
            let [files, bytes, pinned] =
                counts.map(|count| count.map_or("-".to_owned(), |count| count.to_string()));
            [name, state.to_owned(), files, bytes, pinned]
        });
        print_line(format_table(
            ["VERSION", "STATE", "FILES", "BYTES", "PINNED"],
            rows,
        ));
    }
    Ok(())
}

async fn list_held_files(
    client: &SchedulerClient,
    node: NodeId,
    name: &VersionName,
    path: &str,
    is_json: bool,
) -> Result<()> {
    let resolution = catalog::resolve(client, name, &[path.to_owned()]).await?;
    if resolution.entries.contains(&None) {
        return Err(crate::exit::build_invalid_error(format_args!(
            "{path:?} does not exist in version {name}"
        )));
    }
    let mut files =
        replication::list_held_files(client, node, resolution.version.get_catalog_id()).await?;
    files.retain(|held| std::path::Path::new(&held.file).starts_with(path));
    if is_json {
        print_json(&files);
    } else {
        let rows = files.into_iter().map(|held| {
            [
                held.held_bytes.to_string(),
                held.length.to_string(),
                held.file,
            ]
        });
        print_line(format_table(["HELD", "BYTES", "FILE"], rows));
    }
    Ok(())
}
