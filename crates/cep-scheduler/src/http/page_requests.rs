//! The status page's total progress and its tables of requests.

use std::time::{Duration, SystemTime};

use cep_messages::admin::{
    JobStatus, MAX_OVERVIEW_REQUESTS, Overview, RequestState, RequestStatus, TotalProgress,
};
use indicatif::{DecimalBytes, HumanDuration};
use maud::{Markup, html};

use super::page_bars::{get_percent, render_bar};

/// The script draws the plot, from the rates that it has fetched.
pub(super) fn render_total_progress(total: TotalProgress) -> Markup {
    html! {
        h2 { "Progress" }
        @if total.requested_bytes > 0 {
            (render_bar(get_percent(total.held_bytes, total.requested_bytes)))
            p {
                "Active requests hold " (DecimalBytes(total.held_bytes)) " of " (DecimalBytes(total.requested_bytes))
                ", at " (DecimalBytes(total.download_bytes_per_s)) "/s."
                @if let Some(time) = total.remaining_s.map(Duration::from_secs) {
                    " At their current rates they finish in " (HumanDuration(time)) "."
                }
            }
        } @else {
            p.note { "No worker is downloading." }
        }
        figure #plot data-bytes-per-s=(total.download_bytes_per_s) {
            svg viewBox="0 -0.03 1 1.06" preserveAspectRatio="none" { polyline {} }
            figcaption.note { "Throughput" }
        }
    }
}

pub(super) fn render_requests(overview: &Overview) -> Markup {
    let is_at_limit = |state| {
        let rows = overview
            .oldest_requests
            .iter()
            .chain(&overview.ended_requests);
        rows.filter(|row| row.state == state).count() >= MAX_OVERVIEW_REQUESTS
    };
    html! {
        p.note { (overview.describe_request_counts()) }
        @match overview.match_count {
            Some(count) if overview.unsearched_count > 0 => p.banner {
                "Matches of the search: " (count) ". More may match, because this replica lacks the host, job or error of "
                (overview.unsearched_count) " others. Only the leader that has served a request knows those."
            },
            Some(0) => p.banner { "No request matches all words of the search." },
            Some(count) => p { "Matches of the search: " (count) },
            None => {},
        }
        @if !overview.jobs.is_empty() {
            table {
                tr { th { "Owner" } th { "Job" } th { "Requests" } th { "Size of active" } th colspan="3" { "Progress" } }
                @for job in &overview.jobs { (render_job(job)) }
            }
        }
        @if overview.omitted_job_count > 0 {
            p.note { "Smaller jobs that only a search shows: " (overview.omitted_job_count) }
        }
        @if RequestState::ALL.into_iter().any(is_at_limit) {
            p.banner {
                "At most " (MAX_OVERVIEW_REQUESTS) " requests of each state are shown. "
                "Search for others, or list all with " code { "cep requests" } "."
            }
        }
        @if !overview.oldest_requests.is_empty() {
            table {
                tr { (render_column_names("Oldest active")) th colspan="3" { "Progress" } th { "Status" } }
                @for request in &overview.oldest_requests { (render_active_request(request)) }
            }
        }
        @if !overview.ended_requests.is_empty() {
            table {
                tr { (render_column_names("Ended last")) th { "State" } th { "Ended" } th { "Error" } }
                @for request in &overview.ended_requests { (render_ended_request(request)) }
            }
        }
    }
}

fn render_job(job: &JobStatus) -> Markup {
    html! {
        tr {
            td { (job.owner) }
            td { (job.job) }
            td { (job.describe_request_counts()) }
            td { @if job.requested_bytes > 0 { (DecimalBytes(job.requested_bytes)) } }
            @if let Some(progress) = job.progress.filter(|_| job.requested_bytes > 0) {
                td { (render_bar(get_percent(progress.held_bytes, job.requested_bytes))) }
                td { (DecimalBytes(progress.held_bytes)) }
                td { (DecimalBytes(progress.download_bytes_per_s)) "/s" }
            } @else {
                td colspan="3" {}
            }
        }
    }
}

fn render_column_names(title: &str) -> Markup {
    html! { th { (title) } th { "Owner" } th { "Host" } th { "Job" } th { "Version" } th { "Size" } }
}

fn render_columns(request: &RequestStatus) -> Markup {
    let (host, job_id) = request.get_host_and_job();
    html! {
        td { code { (request.id) } }
        td { (request.owner) }
        td { (host) }
        td { (job_id) }
        td { (request.version) }
        td { (DecimalBytes(request.requested_bytes)) }
    }
}

fn render_active_request(request: &RequestStatus) -> Markup {
    html! {
        tr {
            (render_columns(request))
            @if let Some((percent, progress)) = request.get_done_percent().zip(request.progress.as_ref()) {
                td { (render_bar(percent as f64)) }
                td { (percent) "%" }
                td { (DecimalBytes(progress.download_bytes_per_s)) "/s" }
            } @else {
                td colspan="3" {}
            }
            td.text { @if let Some(progress) = &request.progress { (progress.bottleneck) } }
        }
    }
}

fn render_ended_request(request: &RequestStatus) -> Markup {
    let ended_at = SystemTime::UNIX_EPOCH + Duration::from_secs(request.ended_at.unwrap_or(0));
    html! {
        tr {
            (render_columns(request))
            td { (request.state) }
            td { (HumanDuration(ended_at.elapsed().unwrap_or_default())) " ago" }
            td.text { @if let Some(error) = &request.error { (error) } }
        }
    }
}
