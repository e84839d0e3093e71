//! The status page's maps of replicas and demand.

use cep_messages::admin::{MAX_OVERVIEW_LOST_RANGES, MapSlice, VersionStatus};
use cep_messages::replication::FileRange;
use indicatif::DecimalBytes;
use maud::{Markup, html};

use super::page_bars::get_percent;
use super::page_copies::format_file_count;

const MAX_FILE_LABELS: usize = 16;
/// The CSS class and the legend of a slice, indexed by its number of live replicas.
const REPLICA_LEVELS: [(&str, &str); 4] = [
    ("none", "no copy"),
    ("one", "1 copy"),
    ("two", "2 copies"),
    ("many", "3 or more"),
];

pub(super) fn render_version(version: &VersionStatus) -> Markup {
    html! {
        h3 id={ "version-" (version.id) } {
            bdi { (version.name) } " "
            span.note {
                (DecimalBytes(version.byte_count))
                @if version.inherited_bytes > 0 {
                    " (+ " (DecimalBytes(version.inherited_bytes)) " inherited)"
                }
                ", " (version.active_request_count) " active requests"
                @if let Some(bytes) = version.availability {
                    ", " (DecimalBytes(bytes.single_copy_bytes)) " with one copy, "
                    span.alert[bytes.unavailable_bytes > 0] {
                        (DecimalBytes(bytes.unavailable_bytes)) " with none"
                        @if let Some(count @ 1..) = version.own_deficit.map(|it| it.lost_file_count) {
                            " (" (format_file_count(count)) " of its own)"
                        }
                    }
                    @if let (Some(count @ 1..), Some(target)) = (version.below_target_bytes, version.target_copy_count) {
                        ", " span.alert { (DecimalBytes(count)) " below the target of " (target) }
                    }
                    @for (byte_count, text) in bytes.iter_warnings() {
                        ", " span.alert { (DecimalBytes(byte_count)) " " (text) }
                    }
                } @else {
                    ", " span.alert { "this replica cannot tell whether bytes are lost" }
                }
            }
        }
        @if !version.map.is_empty() { (render_map(&version.map)) }
        (render_lost_ranges(version))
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

fn render_lost_ranges(version: &VersionStatus) -> Markup {
    let ranges = &version.lost_ranges;
    let lost_bytes = version.availability.map_or(0, |it| it.unavailable_bytes);
    let listed_bytes: u64 = ranges
        .iter()
        .map(|it| it.offsets.end - it.offsets.start)
        .sum();
    html! {
        @if lost_bytes > 0 || !ranges.is_empty() {
            p.lost {
                span.alert { "No live copy:" }
                @for FileRange { file, offsets } in ranges {
                    " " code { (file) } " bytes " (offsets.start) "–" (offsets.end) ";"
                }
                @if ranges.len() == MAX_OVERVIEW_LOST_RANGES || listed_bytes < lost_bytes {
                    " " code { "cep get NAME@VERSION --dry-run --json" } " lists all."
                }
            }
        }
    }
}
