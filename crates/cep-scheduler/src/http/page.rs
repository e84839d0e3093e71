//! Renders the status page. `maud` escapes every interpolated value.

use cep_messages::admin::{
    MapSlice, NodeStatus, Overview, ReplicaState, ReplicaStatus, RequestStatus, SchedulerStatus,
    VersionStatus,
};
use indicatif::DecimalBytes;
use maud::{DOCTYPE, Markup, PreEscaped, html};

const STYLE: &str = include_str!("style.css");
const REFRESH_SECONDS: u32 = 2;
const MAX_FILE_LABELS: usize = 16;
/// The CSS class and the legend of a slice, indexed by its number of live replicas.
const REPLICA_LEVELS: [(&str, &str); 4] = [
    ("none", "no copy"),
    ("one", "1 copy"),
    ("two", "2 copies"),
    ("many", "3 or more"),
];

/// Returns the whole document.
pub fn render_page(SchedulerStatus { replica, overview }: &SchedulerStatus) -> Markup {
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="refresh" content=(REFRESH_SECONDS);
                title { "cep: " (replica.name) }
                style { (PreEscaped(STYLE)) }
            }
            body {
                (render_header(replica))
                h2 { "Versions" }
                @for version in &overview.versions { (render_version(version)) }
                @if overview.versions.is_empty() { p.note { "No version is sealed." } }
                (render_nodes(&overview.nodes))
                (render_requests(overview))
            }
        }
    }
}

fn render_header(replica: &ReplicaStatus) -> Markup {
    html! {
        h1 { "cep " span.note { (replica.name) ", " (replica.state.as_str()) " in term " (replica.term) } }
        @match (replica.state, &replica.leader) {
            (ReplicaState::Leader, _) => {}
            (ReplicaState::Recovering, _) => p.banner {
                "This replica is recovering. It waits for " (replica.awaited_replicas.join(", ")) "."
            },
            (_, Some(leader)) => p.banner {
                "Only the leader, " (leader) ", knows liveness, load and demand. Open its status page."
            },
            (_, None) => p.banner { "There is no leader. Transfers continue, but new requests wait." },
        }
    }
}

fn render_version(version: &VersionStatus) -> Markup {
    html! {
        h3 {
            (version.name) " "
            span.note {
                (DecimalBytes(version.byte_count)) ", " (version.active_request_count) " active requests"
                @if let Some(bytes) = version.availability {
                    ", " (DecimalBytes(bytes.single_copy_bytes)) " with one copy, "
                    span.alert[bytes.unavailable_bytes > 0] {
                        (DecimalBytes(bytes.unavailable_bytes)) " with none"
                    }
                }
            }
        }
        @if !version.map.is_empty() { (render_map(&version.map)) }
    }
}

/// Draws one column per slice: its demand as a bar, above its replica count as a color.
fn render_map(slices: &[MapSlice]) -> Markup {
    let peak_demand = slices
        .iter()
        .map(|slice| slice.waiting_request_count)
        .max()
        .unwrap_or(0);
    let get_class = |slice: &MapSlice| {
        REPLICA_LEVELS[(slice.live_replica_count as usize).min(REPLICA_LEVELS.len() - 1)].0
    };
    html! {
        div.map role="img" aria-label="Demand and replicas in file order" {
            @for slice in slices {
                div.slice style={ "flex-grow:" (slice.byte_count) } title={
                    (slice.file) ": " (slice.live_replica_count) " live copies, "
                    (slice.waiting_request_count) " waiting requests"
                } {
                    div.demand style={
                        "height:" (get_percent(slice.waiting_request_count.into(), peak_demand.into()) * 0.7) "%"
                    } {}
                    div class={ "replicas " (get_class(slice)) } {}
                }
            }
        }
        (render_file_labels(slices))
        (render_lost_files(slices))
        p.legend {
            span.swatch.demand {} "waiting requests (peak " (peak_demand) ")"
            @for (class, text) in REPLICA_LEVELS { span class={ "swatch " (class) } {} (text) }
        }
    }
}

/// Names the files below their columns, if there are few enough to be readable.
fn render_file_labels(slices: &[MapSlice]) -> Markup {
    let files: Vec<_> = slices
        .chunk_by(|left, right| left.file == right.file)
        .collect();
    html! {
        @if files.len() <= MAX_FILE_LABELS {
            div.files {
                @for file in files {
                    span style={ "flex-grow:" (file.iter().map(|slice| slice.byte_count).sum::<u64>()) } {
                        (file[0].file)
                    }
                }
            }
        }
    }
}

/// Names some files without a copy. The column of a small file is too narrow for its label.
fn render_lost_files(slices: &[MapSlice]) -> Markup {
    let lost_slices = slices.iter().filter(|slice| slice.live_replica_count == 0);
    let mut files: Vec<_> = lost_slices.map(|slice| &slice.file).collect();
    files.dedup();
    html! {
        @if !files.is_empty() {
            p.lost {
                span.alert { "Files that have bytes without a copy include:" }
                @for file in files.iter().take(MAX_FILE_LABELS) { " " code { (file) } }
            }
        }
    }
}

fn render_nodes(nodes: &[NodeStatus]) -> Markup {
    let rates = nodes
        .iter()
        .filter_map(|node| Some(node.load?.upload_bytes_per_s));
    let peak_rate = rates.max().unwrap_or(0);
    html! {
        h2 { "Nodes" }
        table {
            tr { th { "Node" } th { "Address" } th { "State" } th { "Receivers" } th { "Sent" } th colspan="2" { "Upload rate" } }
            @for node in nodes {
                tr {
                    td { (node.name) }
                    td { (node.address) }
                    td.alert[node.is_alive == Some(false)] { (node.describe_liveness()) }
                    @if let Some(load) = node.load {
                        td { (load.receiver_count) }
                        td { (DecimalBytes(load.sent_bytes)) }
                        td { (render_bar(get_percent(load.upload_bytes_per_s, peak_rate))) }
                        td { (DecimalBytes(load.upload_bytes_per_s)) "/s" }
                    } @else {
                        td colspan="4" {}
                    }
                }
            }
        }
    }
}

fn render_requests(overview: &Overview) -> Markup {
    html! {
        h2 { "Requests " span.note { (overview.describe_request_counts()) } }
        @if !overview.oldest_requests.is_empty() {
            table {
                tr { th { "Oldest active" } th { "Owner" } th { "Version" } th { "Size" } th colspan="2" { "Progress" } th { "Status" } }
                @for request in &overview.oldest_requests { (render_request(request)) }
            }
        }
    }
}

fn render_request(request: &RequestStatus) -> Markup {
    html! {
        tr {
            td { code { (request.id) } }
            td { (request.owner) }
            td { (request.version) }
            td { (DecimalBytes(request.requested_bytes)) }
            @if let Some(percent) = request.get_done_percent() {
                td { (render_bar(percent as f64)) }
                td { (percent) "%" }
            } @else {
                td colspan="2" {}
            }
            td { @if let Some(progress) = request.progress { (progress.bottleneck) } }
        }
    }
}

fn render_bar(percent: f64) -> Markup {
    html! { div.bar { div style={ "width:" (percent) "%" } {} } }
}

fn get_percent(value: u64, maximum: u64) -> f64 {
    (100.0 * value as f64 / maximum.max(1) as f64).round()
}
