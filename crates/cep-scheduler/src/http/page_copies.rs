//! The status page's summary of lost and endangered bytes, and the progress of new copies.

use std::cmp::Reverse;

use cep_messages::admin::{CopyRunState, Deficit, Overview, VersionStatus};
use indicatif::DecimalBytes;
use maud::{Markup, html};

use super::page_bars::{get_percent, render_bar};

/// The most versions that one line of the summary names.
const MAX_NAMED_VERSIONS: usize = 5;

/// Returns what needs an operator's attention, summed over all versions.
pub(super) fn render_alerts(overview: &Overview) -> Markup {
    let (versions, nodes) = (&overview.versions, &overview.nodes);
    let lost_file_count = sum_deficits(versions, |deficit| deficit.lost_file_count);
    let lost_bytes = sum_deficits(versions, |deficit| deficit.unavailable_bytes);
    let below_target_bytes = sum_deficits(versions, |deficit| deficit.below_target_bytes);
    let loss = format!(
        "have no live copy, in {}",
        format_file_count(lost_file_count)
    );
    let unknown_count = versions
        .iter()
        .filter(|it| it.availability.is_none())
        .count();
    let dead_count = nodes.iter().filter(|it| it.is_alive == Some(false)).count();
    let usable_nodes = nodes
        .iter()
        .filter(|it| it.is_alive != Some(false) && !it.is_draining);
    let usable_count = usable_nodes.count();
    let deficient = versions.iter().filter(|it| it.below_target_bytes > Some(0));
    let highest_target = deficient.filter_map(|it| it.target_copy_count).max();
    html! {
        (render_deficit(versions, lost_bytes, &loss, |version| Some(version.availability?.unavailable_bytes)))
        (render_deficit(versions, below_target_bytes, "are below their repair target", |version| version.below_target_bytes))
        @if let Some(target) = highest_target.filter(|&target| target as usize > usable_count) {
            p.banner {
                "A target of " (target) " copies cannot be reached. Nodes that are alive and not draining: " (usable_count) "."
            }
        }
        @if let Some(count @ 1..) = overview.repair.map(|repair| repair.suspended_node_count) {
            p.banner {
                "Repair is suspended for " (count) " nodes that have failed together. Start them, or run "
                code { "cep forget-node" } " for those that will not return."
            }
        }
        @if dead_count > 0 { p.banner { "Dead nodes: " (dead_count) " of " (nodes.len()) "." } }
        @if unknown_count > 0 && overview.total_progress.is_some() {
            p.banner { "Versions whose copies this leader does not know yet: " (unknown_count) "." }
        }
    }
}

fn sum_deficits(versions: &[VersionStatus], get_count: fn(Deficit) -> u64) -> u64 {
    let deficits = versions.iter().filter_map(|version| version.own_deficit);
    deficits.map(get_count).fold(0, u64::saturating_add)
}

/// Returns `byte_count` with `predicate`, and links to the versions with the largest `get_bytes`.
fn render_deficit(
    versions: &[VersionStatus],
    byte_count: u64,
    predicate: &str,
    get_bytes: fn(&VersionStatus) -> Option<u64>,
) -> Markup {
    let get_bytes = |version: &&VersionStatus| get_bytes(version).unwrap_or(0);
    let mut affected = Vec::from_iter(versions.iter().filter(|version| get_bytes(version) > 0));
    affected.sort_by_key(|version| Reverse(get_bytes(version)));
    let largest = affected.iter().take(MAX_NAMED_VERSIONS);
    html! {
        @if byte_count > 0 {
            p.banner {
                span.alert { (DecimalBytes(byte_count)) " " (predicate) ":" }
                @for (index, version) in largest.enumerate() {
                    @if index > 0 { "," }
                    " " a href={ "#version-" (version.id) } { bdi { (version.name) } }
                }
                @if affected.len() > MAX_NAMED_VERSIONS { " and " (affected.len() - MAX_NAMED_VERSIONS) " more" }
            }
        }
    }
}

/// Returns the progress of running commands and of automatic repair.
pub(super) fn render_copy_progress(overview: &Overview) -> Markup {
    let versions = overview.versions.iter();
    let targets = Vec::from_iter(versions.filter(|it| it.below_target_bytes.is_some()));
    let sizes = targets.iter().map(|version| version.byte_count);
    let total_bytes = sizes.fold(0, u64::saturating_add);
    let below_target_bytes = sum_deficits(&overview.versions, |deficit| deficit.below_target_bytes);
    let at_target_bytes = total_bytes.saturating_sub(below_target_bytes);
    // A node does not say whose tasks it is running.
    let has_command = (overview.copy_runs.iter()).any(|run| run.state == CopyRunState::Running);
    let in_flight_bytes = if has_command {
        0
    } else {
        overview.processed_bytes.min(below_target_bytes)
    };
    let repair = overview.repair.filter(|_| !targets.is_empty());
    html! {
        @if !overview.copy_runs.is_empty() || repair.is_some() {
            h2 { "Copies" }
            table {
                @for run in &overview.copy_runs {
                    tr {
                        td { code { "cep " (run.command) } }
                        td { (render_bar(get_percent(run.verified_bytes, run.total_bytes))) }
                        td {
                            (DecimalBytes(run.verified_bytes)) " of " (DecimalBytes(run.total_bytes))
                            " verified, " (DecimalBytes(run.copied_bytes)) " copied; " (run.state.as_str())
                        }
                    }
                }
                @if let Some(repair) = repair {
                    tr {
                        td { "Automatic repair" }
                        td { (render_bar(get_percent(at_target_bytes.saturating_add(in_flight_bytes).min(total_bytes), total_bytes))) }
                        td {
                            (DecimalBytes(at_target_bytes)) " of " (DecimalBytes(total_bytes)) " at their target; "
                            @if in_flight_bytes > 0 { (DecimalBytes(in_flight_bytes)) " checked or copied by running tasks; " }
                            (DecimalBytes(repair.copied_bytes)) " copied and " (DecimalBytes(repair.deleted_bytes))
                            " deleted since this scheduler started"
                        }
                    }
                }
            }
        }
    }
}

pub(super) fn format_file_count(file_count: u64) -> String {
    format!(
        "{file_count} file{}",
        if file_count == 1 { "" } else { "s" }
    )
}
