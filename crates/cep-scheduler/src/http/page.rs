//! Renders the status page. `maud` escapes every interpolated value.

use cep_messages::admin::{Overview, ReplicaState, ReplicaStatus, SchedulerStatus};
use indicatif::DecimalBytes;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use super::page_bars::{get_percent, render_bar};
use super::page_copies::{render_alerts, render_copy_progress};
use super::page_requests::{render_requests, render_total_progress};
use super::page_versions::render_version;

const STYLE: &str = include_str!("style.css");

/// Returns the whole document. `refresh.js` replaces the content of its `data-refresh` elements.
pub fn render_page(status: &SchedulerStatus) -> Markup {
    let SchedulerStatus { replica, overview } = status;
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "cep: " (replica.name) }
                style { (PreEscaped(STYLE)) }
                script defer src="refresh.js" {}
            }
            body {
                header #header data-refresh {
                    h1 { "cep " span.note { (replica.name) ", " span #role { (replica.state.as_str()) " in term " (replica.term) } } }
                    (render_peers(replica))
                }
                p #updated {}
                section #cluster data-refresh {
                    (render_banner(status))
                    (render_alerts(overview))
                    @if let Some(total) = overview.total_progress { (render_total_progress(total)) }
                    (render_copy_progress(overview))
                    @if overview.is_known() {
                        h2 { "Versions" }
                        @for version in overview.iter_listed_versions() { (render_version(version)) }
                        @if overview.versions.is_empty() { p.note { "No version is sealed." } }
                        (render_nodes(overview))
                    } @else {
                        p.note { "Versions, nodes and requests are unknown until this replica has caught up with a leader." }
                    }
                }
                // The fragment keeps the results in view.
                form #request-search action="#request-search" {
                    h2 { "Requests" }
                    input type="search" name="search" aria-label="Search requests"
                        placeholder="ID, owner, host, job, version, state or error";
                }
                section #requests data-refresh { @if overview.is_known() { (render_requests(overview)) } }
            }
        }
    }
}

fn render_peers(replica: &ReplicaStatus) -> Markup {
    html! {
        @for peer in &replica.peers {
            span.peer {
                a href=[&peer.status_page] title=(peer.address) { (peer.name) } ": "
                @if !peer.is_reachable {
                    span.alert { "unreachable" }
                } @else if replica.leader.as_ref() == Some(&peer.name) {
                    "leader"
                } @else {
                    "reachable"
                }
            }
        }
    }
}

fn render_banner(SchedulerStatus { replica, overview }: &SchedulerStatus) -> Markup {
    let mut peers = replica.peers.iter();
    let leader = peers.find(|peer| replica.leader.as_ref() == Some(&peer.name));
    html! {
        @match (replica.state, leader) {
            (ReplicaState::Leader, _) => @if overview.total_progress.is_none() {
                p.banner { "The planner has not answered in time, so load, demand, progress and lost bytes are missing." }
            },
            (ReplicaState::Recovering, _) => p.banner {
                "This replica is recovering. It waits for " (replica.describe_wait()) "."
            },
            (_, Some(leader)) => p.banner {
                "Only the leader, " a href=[&leader.status_page] { (leader.name) } ", knows load, demand, progress, "
                "and whether bytes are lost or below their repair target."
            },
            (_, None) => p.banner {
                "This replica knows no leader, so its data may be old, and it cannot tell whether bytes are lost. "
                "Without a leader, transfers continue and new requests wait."
            },
        }
    }
}

fn render_nodes(overview: &Overview) -> Markup {
    let nodes = &overview.nodes;
    let rates = nodes
        .iter()
        .filter_map(|node| Some(node.load?.upload_bytes_per_s));
    let peak_rate = rates.max().unwrap_or(0);
    html! {
        h2 { "Nodes" }
        @if let Some(count @ 1..) = overview.checksum_failure_count {
            p.alert { "Receivers have discarded " (count) " blocks that failed their checksum." }
        }
        table {
            tr { th { "Node" } th { "Address" } th { "State" } th { "Damaged" } th { "Receivers" } th { "Sent" } th colspan="2" { "Upload rate" } }
            @for node in nodes {
                tr {
                    td { (node.name) }
                    td { (node.address) }
                    td.alert[node.is_alive == Some(false)] { (node.describe_state()) }
                    td.alert { @if node.damaged_bytes > 0 { (DecimalBytes(node.damaged_bytes)) } }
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
