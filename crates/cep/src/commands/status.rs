//! `cep status`.

use anyhow::Result;
use cep_messages::admin::{
    CopyRunStatus, JobStatus, NodeStatus, Overview, ReplicaState, VersionStatus,
};
use cep_peer::{ClusterStatus, ReplicaEntry};
use serde_json::{Value, json};

use super::requests;
use crate::arguments::ConfigArguments;
use crate::terminal::{format_bytes, format_count, format_table, print_json, print_line};

/// The number of active requests, and of jobs, in the text form.
const MAX_LISTED_REQUESTS: usize = 20;

/// Show the schedulers, the nodes, endangered bytes, and what slow requests wait for
///
/// Answers within 2 seconds, also when there is no leader.
#[derive(clap::Args)]
pub struct Arguments {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let status = cep_peer::get_cluster_status(&config.load()?).await?;
    if arguments.json {
        print_json(&convert_to_json(&status));
    } else {
        print_line(format_status(&status));
    }
    Ok(())
}

fn convert_to_json(status: &ClusterStatus) -> Value {
    let empty = Overview::default();
    let overview = status.overview.as_ref().unwrap_or(&empty);
    let schedulers = status.replicas.iter().map(|replica| {
        let status = replica.status.as_ref();
        json!({
            "name": replica.name,
            "address": replica.address,
            "state": get_replica_state(replica),
            "epoch": status.map(|status| status.epoch.to_string()),
            "epoch_refusal": status.and_then(|status| Some(status.epoch_refusal.as_ref()?.to_string())),
            "term": status.map(|status| status.term),
            "applied_index": status.map(|status| status.applied_index),
            "awaited_replicas": status.map(|status| &status.awaited_replicas),
            "error": replica.error,
        })
    });
    let nodes = overview.nodes.iter().map(|node| {
        json!({
            "id": node.id.to_string(),
            "name": node.name,
            "address": node.address,
            "location": node.location,
            "is_alive": node.is_alive,
            "is_draining": node.is_draining,
            "load": node.load,
            "cache": node.cache,
            "damaged_bytes": node.damaged_bytes,
        })
    });
    let versions = overview.versions.iter().map(|version| {
        json!({
            "name": version.name,
            "byte_count": version.byte_count,
            "inherited_bytes": version.inherited_bytes,
            "active_request_count": version.active_request_count,
            "single_copy_bytes": version.availability.map(|bytes| bytes.single_copy_bytes),
            "unavailable_bytes": version.availability.map(|bytes| bytes.unavailable_bytes),
            "volatile_bytes": version.availability.map(|bytes| bytes.volatile_bytes),
            "unknown_bytes": version.availability.map(|bytes| bytes.unknown_bytes),
            "target_copies": version.target_copy_count,
            "below_target_bytes": version.below_target_bytes,
            "lost_ranges": version.lost_ranges,
            "lost_file_count": version.own_deficit.map(|deficit| deficit.lost_file_count),
        })
    });
    let request_counts = overview
        .request_counts
        .iter()
        .map(|(state, count)| (state.to_string(), *count));
    let jobs = overview.jobs.iter().map(|job| {
        let counts = job.request_counts.iter();
        json!({
            "owner": job.owner,
            "job": job.job,
            "request_counts": Value::from_iter(counts.map(|(state, count)| (state.to_string(), *count))),
            "requested_bytes": job.requested_bytes,
            "held_bytes": job.progress.map(|progress| progress.held_bytes),
            "bytes_per_second": job.progress.map(|progress| progress.download_bytes_per_s),
        })
    });
    let is_known = status.overview.is_some();
    json!({
        "leader": status.leader,
        "schedulers": Value::from_iter(schedulers),
        "nodes": is_known.then(|| Value::from_iter(nodes)),
        "versions": is_known.then(|| Value::from_iter(versions)),
        "request_counts": is_known.then(|| Value::from_iter(request_counts)),
        "jobs": is_known.then(|| Value::from_iter(jobs)),
        "omitted_job_count": is_known.then_some(overview.omitted_job_count),
        "copy_runs": is_known.then_some(&overview.copy_runs),
        "repair": overview.repair,
        "total_progress": overview.total_progress,
        "ended_requests": is_known.then(|| Value::from_iter(overview.ended_requests.iter().map(requests::convert_to_json))),
        "oldest_requests": is_known.then(|| Value::from_iter(overview.oldest_requests.iter().map(requests::convert_to_json))),
    })
}

fn format_status(status: &ClusterStatus) -> String {
    let header = ["SCHEDULER", "ADDRESS", "STATE", "TERM", "NOTE"];
    let mut sections = vec![
        format!("Leader: {}", describe_leader(status)),
        format_table(header, status.replicas.iter().map(format_replica)),
    ];
    sections.extend(describe_epochs(status));
    sections.extend(describe_override(status));
    if let Some(overview) = &status.overview {
        let header = [
            "NODE",
            "ID",
            "ADDRESS",
            "STATE",
            "RECEIVERS",
            "RATE",
            "SENT",
            "CACHE",
        ];
        sections.push(format_table(header, overview.nodes.iter().map(format_node)));
        let header = ["VERSION", "SIZE", "ONE COPY", "NO COPY", "ACTIVE REQUESTS"];
        sections.push(format_table(
            header,
            overview.versions.iter().map(format_version),
        ));
        sections.extend(overview.versions.iter().flat_map(format_warnings));
        sections.extend(describe_loss(overview));
        sections.extend(describe_repair(overview));
        if !overview.copy_runs.is_empty() {
            let header = ["COMMAND", "SIZE", "VERIFIED", "COPIED", "STATE"];
            sections.push(format_table(
                header,
                overview.copy_runs.iter().map(format_copy_run),
            ));
        }
        sections.extend(format_job_section(overview));
        sections.push(format_request_section(overview));
    } else {
        sections.push("Nodes, versions and requests: unknown".to_owned());
    }
    sections.join("\n\n")
}

fn describe_loss(overview: &Overview) -> Option<String> {
    let versions = overview.versions.iter();
    let file_count: u64 = versions
        .filter_map(|version| Some(version.own_deficit?.lost_file_count))
        .sum();
    (file_count > 0).then(|| {
        format!(
            "Bytes in {} have no live copy. `cep get NAME@VERSION --dry-run --json` lists them",
            format_count(file_count, "file")
        )
    })
}

fn format_copy_run(run: &CopyRunStatus) -> [String; 5] {
    let [total, verified, copied] =
        [run.total_bytes, run.verified_bytes, run.copied_bytes].map(format_bytes);
    [
        run.command.clone(),
        total,
        verified,
        copied,
        run.state.as_str().to_owned(),
    ]
}

fn format_job_section(overview: &Overview) -> Option<String> {
    let jobs = overview.jobs.chunks(MAX_LISTED_REQUESTS).next()?;
    let header = ["OWNER", "JOB", "REQUESTS", "PROGRESS OF ACTIVE"];
    let mut section = format_table(header, jobs.iter().map(format_job));
    let omitted_count = overview.omitted_job_count + (overview.jobs.len() - jobs.len()) as u64;
    if omitted_count > 0 {
        section += &format!("\nand {}", format_count(omitted_count, "smaller job"));
    }
    Some(section)
}

fn format_job(job: &JobStatus) -> [String; 4] {
    let progress = job
        .progress
        .filter(|_| job.requested_bytes > 0)
        .map(|progress| {
            let [held, requested, rate] = [
                progress.held_bytes,
                job.requested_bytes,
                progress.download_bytes_per_s,
            ]
            .map(format_bytes);
            format!("{held} of {requested} at {rate}/s")
        });
    [
        job.owner.clone(),
        job.job.to_string(),
        job.describe_request_counts(),
        progress.unwrap_or_default(),
    ]
}

fn describe_repair(overview: &Overview) -> impl Iterator<Item = String> {
    let deficits = overview.versions.iter().filter_map(|version| {
        let byte_count = version.below_target_bytes.filter(|&count| count > 0)?;
        Some(format!(
            "{}: {} have fewer than {} copies",
            version.name,
            format_bytes(byte_count),
            version.target_copy_count?
        ))
    });
    let suspended_count = overview.repair.map(|repair| repair.suspended_node_count);
    deficits.chain(suspended_count.filter(|&count| count > 0).map(|count| {
        format!(
            "Repair is suspended for {count} nodes that have failed together. Start them, or run \
             `cep forget-node` for those that will not return"
        )
    }))
}

fn describe_leader(status: &ClusterStatus) -> String {
    let mut answers = status
        .replicas
        .iter()
        .filter_map(|replica| replica.status.as_ref());
    match (
        &status.leader,
        answers.find_map(|answer| answer.leader.as_ref()),
    ) {
        (Some(leader), _) => leader.clone(),
        (None, Some(leader)) => format!("none has answered; other replicas follow {leader}"),
        (None, None) => "none".to_owned(),
    }
}

/// Lists the replicas' epochs and the peers that refuse them, if there has been a `cep recover`.
fn describe_epochs(status: &ClusterStatus) -> Option<String> {
    let answers = || (status.replicas.iter()).filter_map(|replica| replica.status.as_ref());
    answers().find(|answer| answer.epoch.number > 0 || answer.epoch_refusal.is_some())?;
    let lines = answers().map(|answer| {
        let refusal = (answer.epoch_refusal.as_ref()).map(|refusal| format!(", but {refusal}"));
        format!(
            "{} is in epoch {}{}",
            answer.name,
            answer.epoch,
            refusal.unwrap_or_default()
        )
    });
    Some(Vec::from_iter(lines).join("\n"))
}

/// Names the command that ends a recovery which waits for unreachable replicas.
fn describe_override(status: &ClusterStatus) -> Option<String> {
    let is_awaited = |name: &String| {
        let mut answers = status
            .replicas
            .iter()
            .filter_map(|replica| replica.status.as_ref());
        answers.any(|answer| answer.awaited_replicas.contains(name))
    };
    let options: String = status
        .replicas
        .iter()
        .filter(|replica| replica.status.is_none() && is_awaited(&replica.name))
        .map(|replica| format!(" --without {}", replica.name))
        .collect();
    (!options.is_empty()).then(|| {
        format!(
            "Start the awaited replicas. If they are lost for good, this command overrides the \
             wait. It can lose\nacknowledged requests and publications that only they hold:\n  \
             cep recover{options} --config scheduler.toml"
        )
    })
}

fn get_replica_state(replica: &ReplicaEntry) -> &'static str {
    replica
        .status
        .as_ref()
        .map_or("unreachable", |status| status.state.as_str())
}

fn format_replica(replica: &ReplicaEntry) -> [String; 5] {
    let note = match &replica.status {
        Some(status) if status.state == ReplicaState::Recovering => {
            format!("waits for {}", status.describe_wait())
        }
        _ => replica.error.clone().unwrap_or_default(),
    };
    [
        replica.name.clone(),
        replica.address.clone(),
        get_replica_state(replica).to_owned(),
        replica
            .status
            .as_ref()
            .map(|status| status.term.to_string())
            .unwrap_or_default(),
        note,
    ]
}

fn format_node(node: &NodeStatus) -> [String; 8] {
    let [receiver_count, rate, sent] = node.load.map_or_else(Default::default, |load| {
        [
            load.receiver_count.to_string(),
            format!("{}/s", format_bytes(load.upload_bytes_per_s)),
            format_bytes(load.sent_bytes),
        ]
    });
    let cache = node.cache.map(|size| {
        let [used, limit] = [size.used_bytes, size.limit_bytes].map(format_bytes);
        format!("{used} of {limit}")
    });
    [
        node.name.clone(),
        node.id.to_string(),
        node.address.to_string(),
        node.describe_state(),
        receiver_count,
        rate,
        sent,
        cache.unwrap_or_default(),
    ]
}

fn format_version(version: &VersionStatus) -> [String; 5] {
    let [single_copy, unavailable] = match version.availability {
        Some(bytes) => [bytes.single_copy_bytes, bytes.unavailable_bytes].map(format_bytes),
        None => ["unknown"; 2].map(str::to_owned),
    };
    let mut size = format_bytes(version.byte_count);
    if version.inherited_bytes > 0 {
        size += &format!(" (+ {} inherited)", format_bytes(version.inherited_bytes));
    }
    [
        version.name.clone(),
        size,
        single_copy,
        unavailable,
        version.active_request_count.to_string(),
    ]
}

fn format_warnings(version: &VersionStatus) -> impl Iterator<Item = String> {
    let warnings = version.availability.unwrap_or_default().iter_warnings();
    warnings.map(|(byte_count, text)| {
        format!("{} has {} {text}.", version.name, format_bytes(byte_count))
    })
}

fn format_request_section(overview: &Overview) -> String {
    let mut section = format!("Requests: {}", overview.describe_request_counts());
    if let Some(total) = overview
        .total_progress
        .filter(|total| total.requested_bytes > 0)
    {
        section += &format!(", at {}/s in all", format_bytes(total.download_bytes_per_s));
        section.extend(
            total
                .remaining_s
                .map(|seconds| format!(" for another {seconds} s")),
        );
    }
    if let Some(oldest) = overview.oldest_requests.chunks(MAX_LISTED_REQUESTS).next() {
        section += ". The oldest active ones:\n";
        section += &requests::format_requests(oldest);
    }
    section
}
