//! Derives from the recorded faults which holders could not serve which bytes of a request.

use std::collections::BTreeMap;

use super::facts::{RECOVERY_LIMIT_S, REPORT_LIMIT_S, has_recent_blockage, is_blocked};
use super::faults::{Interval, merge_intervals};
use super::history::{History, RequestHistory};
use crate::blackbox::ranges::{Ranges, expand_selection, intersect_ranges, subtract_ranges};
use crate::blackbox::record::{Effect, Request};

/// What a loss allows. Each level allows what the lower ones do.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Severity {
    /// The request may stall.
    Slow,
    /// The bytes may be reported, although some may still arrive.
    Overload,
    /// The bytes may be reported, and none arrives.
    PartialOutage,
    /// The report is due.
    Outage,
}

/// A time in which one holder did not serve `ranges` to one worker as usual.
pub struct Loss {
    pub interval: Interval,
    pub ranges: Ranges,
    pub severity: Severity,
}

impl Loss {
    /// Returns whether the worker may still be affected at `time_s`.
    pub fn is_recent(&self, time_s: f64) -> bool {
        self.interval.start <= time_s && self.interval.end >= time_s - RECOVERY_LIMIT_S
    }
}

/// One holder of some of the requested bytes.
pub struct Source {
    pub stored: Ranges,
    pub losses: Vec<Loss>,
}

impl Source {
    /// Returns the bytes of the losses that satisfy `predicate`.
    pub fn list_lost(&self, predicate: impl Fn(&Loss) -> bool) -> Ranges {
        let losses = self.losses.iter().filter(|loss| predicate(loss));
        losses
            .flat_map(|loss| loss.ranges.iter().cloned())
            .collect()
    }
}

/// The holders of a request, as its worker finds them.
pub struct Sources<'a> {
    history: &'a History,
    request: &'a RequestHistory,
    pub by_holder: BTreeMap<&'a str, Source>,
}

impl<'a> Sources<'a> {
    pub fn new(history: &'a History, request: &'a RequestHistory) -> Self {
        let holders = history.versions[&request.request.version].holders.iter();
        let create_source = |(holder, extents): (&'a String, _)| {
            let stored = intersect_ranges(&expand_selection(extents), &request.requested);
            (!stored.is_empty()).then(|| {
                let losses = list_losses(history, &request.request, holder, &stored);
                (holder.as_str(), Source { stored, losses })
            })
        };
        Self {
            history,
            request,
            by_holder: holders.filter_map(create_source).collect(),
        }
    }

    /// Returns the part of `ranges` for which each holder has a loss that satisfies `predicate`.
    pub fn list_sourceless(&self, ranges: &Ranges, predicate: impl Fn(&Loss) -> bool) -> Ranges {
        let sources = self.by_holder.values();
        sources.fold(ranges.clone(), |remaining, source| {
            let served = subtract_ranges(&source.stored, &source.list_lost(&predicate));
            subtract_ranges(&remaining, &served)
        })
    }

    /// Returns the part of `ranges` for which each holder has an outage during all of `interval`.
    pub fn list_lost_throughout(&self, ranges: &Ranges, interval: &Interval) -> Ranges {
        self.list_sourceless(ranges, |loss| {
            loss.severity == Severity::Outage
                && loss.interval.start <= interval.start
                && loss.interval.end >= interval.end
        })
    }

    /// Returns whether a holder is slow or overloaded for this worker at some time in `interval`.
    pub fn has_slowness(&self, interval: &Interval) -> bool {
        let mut losses = self.by_holder.values().flat_map(|source| &source.losses);
        losses.any(|loss| {
            loss.severity <= Severity::Overload
                && loss.interval.start <= interval.end
                && loss.interval.end >= interval.start
        })
    }

    /// Returns whether some of `ranges` may be reported at `time_s`.
    pub fn may_report(&self, ranges: &Ranges, time_s: f64) -> bool {
        let is_relevant =
            |loss: &Loss| loss.severity >= Severity::Overload && loss.is_recent(time_s);
        !self.list_sourceless(ranges, is_relevant).is_empty()
    }

    /// Returns whether the worker must be able to tell a loss from slowness at `time_s`: for 30 s,
    /// its holders have not been slow or newly blocked, its paths have been intact, and it has had
    /// a quorum.
    pub fn can_confirm_reports(&self, time_s: f64) -> bool {
        let (faults, worker) = (&self.history.faults, &self.request.request.host);
        let window = time_s - REPORT_LIMIT_S..time_s;
        let mut quorum_losses = self.history.list_quorum_losses(worker).into_iter();
        let version = &self.request.request.version;
        let mut holders = self.by_holder.keys();
        !self.has_slowness(&window)
            && !holders.any(|holder| has_recent_blockage(self.history, version, holder, &window))
            && !faults.has_path_fault(worker, &window)
            && quorum_losses.all(|loss| loss.start > window.end || loss.end < window.start)
    }
}

fn list_losses(history: &History, request: &Request, holder: &str, stored: &Ranges) -> Vec<Loss> {
    let faults = &history.faults;
    let create_loss = |interval, severity| Loss {
        interval,
        ranges: stored.clone(),
        severity,
    };
    let mut outages = faults.list_outages(&request.host, holder);
    let mut losses = Vec::new();
    for (interval, fault) in faults.list_during(&(0.0..f64::INFINITY)) {
        let is_on_holder = fault.target == holder;
        let is_on_path = || is_on_holder || faults.covers(&fault.target, &request.host);
        let severity = match &fault.effect {
            Effect::Slow if is_on_holder => Severity::Slow,
            Effect::Overloaded if is_on_path() => Severity::Overload,
            Effect::LargePacketsLost if is_on_path() => Severity::PartialOutage,
            Effect::Removed if fault.target == request.version => Severity::Outage,
            _ if is_blocked(fault, &request.version, holder) => {
                outages.push(interval.clone());
                continue;
            }
            Effect::DataDamaged { version, selection }
                if is_on_holder && *version == request.version =>
            {
                losses.push(Loss {
                    interval: interval.clone(),
                    ranges: intersect_ranges(&expand_selection(selection), stored),
                    severity: Severity::Outage,
                });
                continue;
            }
            _ => continue,
        };
        losses.push(create_loss(interval.clone(), severity));
    }
    let outages = merge_intervals(outages).into_iter();
    losses.extend(outages.map(|outage| create_loss(outage, Severity::Outage)));
    losses
}
