//! The lines of `cep get --json`.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use cep_peer::{Stall, Summary, UnavailableRange, UnavailableRanges};
use cep_store::files::replace_file;
use cep_store::worker::get_state_directory;
use serde::Serialize;
use serde_json::value::RawValue;

use crate::standard_streams::StandardStream;
use crate::terminal::{self, print_diagnostic};

/// The most entries of `unavailable` in one line.
const MAX_UNAVAILABLE_ENTRIES: usize = 100_000;

/// Whether stdout carries a stream. It is global because a panic and a usage error print a line too.
static USES_STDERR: AtomicBool = AtomicBool::new(false);

pub fn redirect_to_stderr() {
    USES_STDERR.store(true, Ordering::Relaxed);
}

/// Returns whether a line can be printed without blocking.
pub fn is_writable() -> bool {
    if USES_STDERR.load(Ordering::Relaxed) {
        StandardStream::Stderr.is_idle()
    } else {
        StandardStream::Stdout.is_idle()
    }
}

fn print_json(line: &Line<'_>) {
    if USES_STDERR.load(Ordering::Relaxed) {
        print_diagnostic(serde_json::to_string(line).expect("a line has string keys"));
    } else {
        terminal::print_json(line);
    }
}

/// An event if it has `event`, and the summary if it has `state`.
#[derive(Serialize)]
struct Line<'a> {
    #[serde(skip_serializing_if = "Option::is_none")]
    event: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    state: Option<&'a str>,
    request_id: Option<String>,
    version: Option<String>,
    requested_bytes: u64,
    received_bytes: u64,
    resumed_bytes: u64,
    relayed_bytes: u64,
    agent_bytes: u64,
    durable_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    unavailable: Option<Vec<UnavailableRange>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    confirmed: Option<bool>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unavailable_path: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    unavailable_patterns: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reason: Option<&'a str>,
    /// The holders of `unavailable`, or those that a stall concerns.
    #[serde(skip_serializing_if = "Option::is_none")]
    nodes: Option<Vec<String>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
}

impl Line<'_> {
    fn new(summary: &Summary, has_unavailable: bool) -> Self {
        let listed = summary.unavailable.iter().take(MAX_UNAVAILABLE_ENTRIES);
        Self {
            event: None,
            state: None,
            request_id: summary.request_id.map(|id| id.to_string()),
            version: summary.version.as_ref().map(ToString::to_string),
            requested_bytes: summary.requested_bytes,
            received_bytes: summary.received_bytes,
            resumed_bytes: summary.resumed_bytes,
            relayed_bytes: summary.relayed_bytes,
            agent_bytes: summary.agent_bytes,
            durable_bytes: summary.durable_bytes,
            unavailable: has_unavailable.then(|| listed.collect()),
            confirmed: has_unavailable
                .then(|| summary.is_report_confirmed && !summary.unavailable.is_empty()),
            unavailable_path: None,
            unavailable_patterns: None,
            reason: None,
            nodes: (has_unavailable && !summary.unavailable.is_empty())
                .then(|| summary.unavailable.list_nodes()),
            error: summary.error.as_ref().map(ToString::to_string),
        }
    }
}

/// Prints the line of `event`.
pub fn print_event(event: &str, summary: &Summary) {
    print_json(&Line {
        event: Some(event),
        ..Line::new(summary, event == "unavailable")
    });
}

pub fn print_stall(summary: &Summary, stall: &Stall) {
    print_json(&Line {
        event: Some("stalled"),
        reason: Some(stall.get_reason_name()),
        nodes: Some(stall.nodes.clone()),
        ..Line::new(summary, false)
    });
}

/// Returns whether `summary` has more unavailable ranges than a line lists.
pub fn is_cut(summary: &Summary) -> bool {
    summary
        .unavailable
        .iter()
        .nth(MAX_UNAVAILABLE_ENTRIES)
        .is_some()
}

/// Prints the last line. Without `unavailable_path`, a list that is too long goes into it as patterns.
pub fn print_summary(summary: &Summary, unavailable_path: Option<String>) {
    let state = crate::exit::get_state_name(summary.error.as_ref());
    let encode_patterns = || RawValue::from_string(summary.unavailable.encode_patterns()).ok();
    print_json(&Line {
        state: Some(state),
        unavailable_patterns: (unavailable_path.is_none() && is_cut(summary))
            .then(encode_patterns)
            .flatten(),
        unavailable_path,
        ..Line::new(summary, true)
    });
}

/// Writes all of `ranges` to a file, and returns the absolute path of that file.
pub fn save_unavailable(ranges: &UnavailableRanges, output: &Path) -> Option<String> {
    let path = get_state_directory(output).ok()?.join("unavailable.json");
    let write_ranges = |file: &mut File| {
        let mut writer = BufWriter::new(file);
        ranges.write_json(&mut writer)?;
        writer.flush()
    };
    if let Err(error) = replace_file(&path, write_ranges) {
        print_diagnostic(format_args!(
            "warning: cannot write {}: {error}",
            path.display()
        ));
        return None;
    }
    Some(path.to_string_lossy().into_owned())
}
