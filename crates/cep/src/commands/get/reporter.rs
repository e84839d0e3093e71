//! Shows the events of a transfer as JSON lines, or as a progress bar and text on stderr.

use std::convert::Infallible;
use std::fmt::Display;
use std::path::PathBuf;
use std::time::Duration;

use cep_peer::{Error, Stall, Summary, TransferEvent, UnavailableRange, UnavailableRanges};
use indicatif::ProgressBar;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

use super::{Arguments, json};
use crate::standard_streams::StandardStream::Stderr;
use crate::terminal::{create_progress_bar, format_bytes, print_diagnostic, print_line};

/// The longest time between two progress lines.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_millis(800);
/// The most unavailable ranges in the text form.
const MAX_LISTED_RANGES: usize = 20;

pub struct Reporter {
    /// `None` with `--json`. It draws only if stderr is a terminal.
    bar: Option<ProgressBar>,
    /// `None` in a dry run.
    output: Option<PathBuf>,
    is_stream: bool,
    started_at: Instant,
    /// The last reported progress.
    latest: watch::Sender<Summary>,
}

impl Reporter {
    pub fn new(arguments: &Arguments) -> Self {
        Self {
            bar: (!arguments.json).then(create_progress_bar),
            output: arguments
                .output
                .clone()
                .filter(|_| !arguments.batch.dry_run),
            is_stream: arguments.is_stream(),
            started_at: Instant::now(),
            latest: watch::Sender::default(),
        }
    }

    /// Repeats the last progress whenever the transfer is silent, as it is before the
    /// acknowledgement, during the final fsync, and while its disk blocks.
    pub async fn repeat_progress(&self) -> Infallible {
        let mut latest = self.latest.subscribe();
        loop {
            if timeout(MAX_PROGRESS_INTERVAL, latest.changed())
                .await
                .is_err()
            {
                let summary = latest.borrow().clone();
                self.print_progress(summary);
            }
        }
    }

    /// Returns the last progress as the summary of a transfer that cannot give its own.
    pub fn summarize_latest(&self, error: Error) -> Summary {
        Summary {
            error: Some(error),
            unavailable: UnavailableRanges::default(),
            ..self.latest.borrow().clone()
        }
    }

    pub fn print_acknowledgement(&self, summary: Summary) {
        if self.bar.is_none() {
            json::print_event("acknowledged", &summary);
        }
        self.set_latest(summary);
    }

    /// Stores the `summary` of a line that is no progress line, and so does not postpone the next one.
    pub fn set_latest(&self, summary: Summary) {
        self.latest.send_if_modified(|latest| {
            *latest = summary;
            false
        });
    }

    pub fn print_progress(&self, summary: Summary) {
        match &self.bar {
            Some(bar) if summary.request_id.is_some() && Stderr.is_idle() => bar.update(|state| {
                state.set_len(summary.requested_bytes);
                state.set_pos(summary.resumed_bytes + summary.received_bytes);
            }),
            // The lines for a pipe that nobody reads would accumulate.
            None if json::is_writable() => json::print_event("progress", &summary),
            _ => {}
        }
        self.latest.send_replace(summary);
    }

    /// Prints the text form of a stall or a report.
    pub fn print_warning(&self, event: &TransferEvent) {
        let warning = event.describe_warning(&self.latest.borrow());
        if let Some(warning) = warning.filter(|_| self.bar.is_some()) {
            self.print_notice(format_args!("warning: {warning}"));
        }
    }

    pub fn print_unavailable(&self, summary: Summary) {
        if self.bar.is_none() {
            json::print_event("unavailable", &summary);
        } else if summary.unavailable.is_empty() {
            self.print_notice("all ranges are available again");
        }
        self.set_latest(summary);
    }

    pub fn print_stall(&self, summary: &Summary, stall: &Stall) {
        if self.bar.is_none() {
            json::print_stall(summary, stall);
        }
    }

    /// Prints a line on stderr, above the progress bar.
    pub fn print_notice(&self, notice: impl Display) {
        match &self.bar {
            Some(bar) if Stderr.is_idle() => bar.suspend(|| print_diagnostic(notice)),
            _ => print_diagnostic(notice),
        }
    }

    /// Stores unavailable ranges that are too many for the last JSON line, and returns their path.
    pub async fn save_unavailable(&self, summary: &Summary) -> Option<String> {
        let output = self
            .output
            .clone()
            .filter(|_| !self.is_stream && self.bar.is_none())?;
        let ranges = json::is_cut(summary).then(|| summary.unavailable.clone())?;
        let save = move || json::save_unavailable(&ranges, &output);
        cep_transport::run_on_thread("cep-state", save).await.ok()?
    }

    /// Prints the last line. The caller reports `summary.error` on stderr.
    pub fn print_summary(&self, summary: &Summary, unavailable_path: Option<String>) {
        let Some(bar) = &self.bar else {
            return json::print_summary(summary, unavailable_path);
        };
        if !Stderr.is_idle() {
            bar.set_draw_target(indicatif::ProgressDrawTarget::hidden());
        }
        bar.finish_and_clear();
        print_ranges(&summary.unavailable);
        match (&summary.error, &self.output) {
            (Some(_), _) => {}
            (None, None) => print_line(format_args!(
                "The request has {} bytes ({}), all with an intact copy on a live node.",
                summary.requested_bytes,
                format_bytes(summary.requested_bytes)
            )),
            (None, Some(output)) => print_diagnostic(format_args!(
                "{}: {} verified in {:.2} s ({} received, {} resumed)",
                if self.is_stream {
                    "stdout".into()
                } else {
                    output.to_string_lossy()
                },
                format_bytes(summary.requested_bytes),
                self.started_at.elapsed().as_secs_f64(),
                format_bytes(summary.received_bytes),
                format_bytes(summary.resumed_bytes)
            )),
        }
    }
}

fn print_ranges(ranges: &UnavailableRanges) {
    let mut ranges = ranges.iter();
    for UnavailableRange {
        file,
        offset,
        length,
        reason,
    } in ranges.by_ref().take(MAX_LISTED_RANGES)
    {
        print_diagnostic(format_args!(
            "unavailable: {file:?} {offset}:{length} ({reason})"
        ));
    }
    if ranges.next().is_some() {
        print_diagnostic("unavailable: further ranges, which --json lists");
    }
}
