//! Checks the record of a run against each promise of `docs/guarantees.md`.
//!
//! The checker is a pure function of the records, so it does not matter who injected the faults, or
//! on how many machines.

mod availability;
mod coverage;
mod durability;
mod facts;
mod faults;
mod file_reads;
pub mod history;
mod integrity;
mod interface;
mod losses;
mod resend;
mod revocation;
mod stalls;
mod streams;
#[cfg(test)]
mod tests;
mod verdict;

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;

use rayon::prelude::*;

use self::verdict::Promise;
pub use self::verdict::Verdict;
use crate::blackbox::record::{Record, read_records};
use history::{History, RequestHistory};

/// The name of the record file in the directory of a cluster or a machine.
pub const RECORD_FILE_NAME: &str = "records.jsonl";
const MAX_PRINTED_VIOLATIONS: usize = 50;

impl Verdict {
    fn add_violation(
        &mut self,
        promise: Promise,
        subject: impl fmt::Display,
        description: impl fmt::Display,
    ) {
        *self.violation_counts.entry(promise).or_default() += 1;
        self.violations
            .push((promise, format!("{subject}: {description}")));
    }

    fn add_count(&mut self, name: &'static str, count: u64) {
        *self.counts.entry(name).or_default() += count;
    }

    fn update_maximum(&mut self, name: &'static str, value: f64) {
        let maximum = self.maxima.entry(name).or_default();
        *maximum = maximum.max((value * 1000.0).round() / 1000.0);
    }

    /// Checks the history of one cluster, and adds the results.
    pub fn check_history(&mut self, history: &History) {
        for fault in history.faults.iter() {
            *self.fault_counts.entry(fault.kind.clone()).or_default() += 1;
            self.add_count("faults", 1);
        }
        self.add_count("requests", history.requests.len() as u64);
        if history.requests.is_empty() {
            self.add_violation(Promise::Interface, "the run", "no request was recorded");
        }
        interface::check_malfunctions(history, self);
        interface::check_status_durations(history, self);
        durability::check_audits(history, self);
        file_reads::check_reads(history, self);
        let verdicts: Vec<Self> = history
            .requests
            .par_iter()
            .map(|(_, request)| check_request(history, request))
            .collect();
        verdicts
            .into_iter()
            .for_each(|verdict| self.add_verdict(verdict));
    }

    /// Adds the results of `check_request`.
    fn add_verdict(&mut self, other: Self) {
        for (promise, count) in other.violation_counts {
            *self.violation_counts.entry(promise).or_default() += count;
        }
        self.violations.extend(other.violations);
        self.warnings.extend(other.warnings);
        for (name, count) in other.counts {
            self.add_count(name, count);
        }
        for (name, value) in other.maxima {
            self.update_maximum(name, value);
        }
    }

    /// Prints the violations and then one line of JSON. Returns whether there is no violation.
    pub fn print_report(&self) -> anyhow::Result<bool> {
        let mut printed_counts = BTreeMap::<Promise, usize>::new();
        for (promise, description) in &self.violations {
            let printed_count = printed_counts.entry(*promise).or_default();
            *printed_count += 1;
            if *printed_count <= MAX_PRINTED_VIOLATIONS {
                println!("VIOLATION {promise:?}: {description}");
            }
        }
        for warning in self.warnings.iter().take(MAX_PRINTED_VIOLATIONS) {
            println!("WARNING {warning}");
        }
        println!("{}", serde_json::to_string(self)?);
        Ok(self.violations.is_empty())
    }
}

fn check_request(history: &History, request: &RequestHistory) -> Verdict {
    let mut verdict = Verdict::default();
    verdict.add_count("attempts", request.attempts.len() as u64);
    for check in [
        integrity::check_outputs,
        coverage::check_partial_outputs,
        coverage::check_accounting,
        durability::check_answers,
        availability::check_reports,
        stalls::check_stalls,
        resend::check_resumption,
        streams::check_streams,
        revocation::check_refusal,
        interface::check_exits,
    ] {
        check(history, request, &mut verdict);
    }
    verdict
}

/// Reads the record files of one cluster, in `directories`.
pub fn read_cluster_records(directories: &[impl AsRef<Path>]) -> anyhow::Result<Vec<Record>> {
    let mut records = Vec::new();
    for directory in directories {
        records.extend(read_records(&directory.as_ref().join(RECORD_FILE_NAME))?);
    }
    Ok(records)
}
