//! `cep requests`.

use anyhow::Result;
use cep_messages::admin::RequestStatus;
use serde_json::{Value, json};

use crate::arguments::ConfigArguments;
use crate::terminal::{format_bytes, format_table, print_json, print_line};

/// List active and recently ended requests
#[derive(clap::Args)]
pub struct Arguments {
    /// Print a JSON array
    #[arg(long)]
    json: bool,
}

pub async fn run(arguments: Arguments, config: &ConfigArguments) -> Result<()> {
    let requests = config.create_client()?.list_requests().await?;
    if arguments.json {
        print_json(&requests.iter().map(convert_to_json).collect::<Vec<_>>());
    } else {
        print_line(format_requests(&requests));
    }
    Ok(())
}

/// Returns the JSON form of a request, whose ID is spelled as in `cep get --json`.
pub fn convert_to_json(request: &RequestStatus) -> Value {
    json!({
        "request_id": request.id.to_string(),
        "owner": request.owner,
        "version": request.version,
        "state": request.state,
        "requested_bytes": request.requested_bytes,
        "registered_at": request.registered_at,
        "ended_at": request.ended_at,
        "location": request.location,
        "host": request.origin.as_ref().map(|origin| &origin.host),
        "job_id": request.origin.as_ref().map(|origin| &origin.job_id),
        "job": request.origin.as_ref().map(|origin| &origin.job),
        "error": request.error,
        "held_bytes": request.progress.as_ref().map(|progress| progress.held_bytes),
        "bytes_per_second": request.progress.as_ref().map(|progress| progress.download_bytes_per_s),
        "bottleneck": request.progress.as_ref().map(|progress| progress.bottleneck.to_string()),
    })
}

/// Returns a table of `requests` that says what each active one waits for, and why each failed one has failed.
pub fn format_requests(requests: &[RequestStatus]) -> String {
    let convert_to_row = |request: &RequestStatus| {
        let progress = request
            .progress
            .as_ref()
            .map(|progress| match request.get_done_percent() {
                Some(percent) => {
                    let rate = format_bytes(progress.download_bytes_per_s);
                    format!("{percent}% at {rate}/s; {}", progress.bottleneck)
                }
                None => progress.bottleneck.to_string(),
            });
        let (host, job_id) = request.get_host_and_job();
        [
            request.id.to_string(),
            request.owner.clone(),
            host.to_owned(),
            job_id.to_owned(),
            request.version.clone(),
            format_bytes(request.requested_bytes),
            request.state.to_string(),
            progress
                .or_else(|| request.error.clone())
                .unwrap_or_default(),
        ]
    };
    let header = [
        "REQUEST", "OWNER", "HOST", "JOB", "VERSION", "SIZE", "STATE", "PROGRESS",
    ];
    format_table(header, requests.iter().map(convert_to_row))
}
