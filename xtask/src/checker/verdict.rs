//! The promises, and the violations that the checks have found.

use std::collections::BTreeMap;

use serde::Serialize;

/// A promise of the product.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Promise {
    Integrity,
    DurableRequests,
    ExactCoverage,
    BoundedSilence,
    /// The converse of `BoundedSilence`: a range with a reachable holder is not reported.
    NoFalseReport,
    NoResend,
    /// A revoked credential or a removed reader is refused within 10 s.
    Revocation,
    /// The documented lines and exit statuses, and the absence of crashes.
    Interface,
}

/// The violations of a run, and how much was checked.
#[derive(Default, Serialize)]
pub struct Verdict {
    #[serde(skip)]
    pub violations: Vec<(Promise, String)>,
    /// The reports that were in time, but with little slack.
    #[serde(skip)]
    pub warnings: Vec<String>,
    pub violation_counts: BTreeMap<Promise, usize>,
    pub fault_counts: BTreeMap<String, u64>,
    /// Sums over the run.
    pub counts: BTreeMap<&'static str, u64>,
    /// Maxima over the run.
    pub maxima: BTreeMap<&'static str, f64>,
}
