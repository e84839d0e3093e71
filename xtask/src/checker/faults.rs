//! Derives from the recorded faults when each host was impaired.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::blackbox::record::{Effect, Fault};

/// An interval of time, in seconds since the Unix epoch.
pub type Interval = Range<f64>;

/// The faults of one cluster, in the order of their starts.
#[derive(Default)]
pub struct FaultLog {
    faults: Vec<(Interval, Fault)>,
    index_by_id: BTreeMap<String, usize>,
    machine_by_host: BTreeMap<String, String>,
}

impl FaultLog {
    /// Declares that `hosts` run on the machine `name`.
    pub fn add_machine(&mut self, name: &str, hosts: Vec<String>) {
        self.machine_by_host
            .extend(hosts.into_iter().map(|host| (host, name.to_owned())));
    }

    /// Adds a fault that lasts until `end_fault` is called for it.
    pub fn start_fault(&mut self, time_s: f64, fault: Fault) {
        self.index_by_id.insert(fault.id.clone(), self.faults.len());
        self.faults.push((time_s..f64::INFINITY, fault));
    }

    /// Ends the fault `id`.
    pub fn end_fault(&mut self, time_s: f64, id: &str) {
        if let Some(&index) = self.index_by_id.get(id) {
            self.faults[index].0.end = time_s;
        }
    }

    /// Iterates over all faults.
    pub fn iter(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().map(|(_, fault)| fault)
    }

    /// Iterates over the faults that overlap `interval`.
    pub fn list_during(&self, interval: &Interval) -> impl Iterator<Item = &(Interval, Fault)> {
        self.faults
            .iter()
            .filter(|(span, _)| span.start <= interval.end && span.end >= interval.start)
    }

    /// Returns whether a fault of `effect` on `target` overlaps `interval`.
    pub fn has_fault(&self, target: &str, effect: &Effect, interval: &Interval) -> bool {
        self.list_during(interval)
            .any(|(_, fault)| fault.effect == *effect && self.covers(&fault.target, target))
    }

    /// Returns when `worker` could not get an answer from `server`, by a fault of either.
    pub fn list_outages(&self, worker: &str, server: &str) -> Vec<Interval> {
        self.select_intervals(|fault| {
            let (is_on_worker, is_on_server) = (
                self.covers(&fault.target, worker),
                self.covers(&fault.target, server),
            );
            match &fault.effect {
                Effect::Down => is_on_worker || is_on_server,
                Effect::Paused => is_on_server,
                Effect::CutFrom(peer) => {
                    is_on_worker && self.covers(peer, server)
                        || is_on_server && self.covers(peer, worker)
                }
                _ => false,
            }
        })
    }

    /// Returns whether `worker` is cut off from a host or loses packets at some time in `interval`.
    pub fn has_path_fault(&self, worker: &str, interval: &Interval) -> bool {
        self.list_during(interval)
            .any(|(_, fault)| match &fault.effect {
                Effect::CutFrom(peer) => {
                    self.covers(&fault.target, worker) || self.covers(peer, worker)
                }
                Effect::Down | Effect::LargePacketsLost => self.covers(&fault.target, worker),
                _ => false,
            })
    }

    /// Returns when the process of `host` was stopped.
    pub fn list_pauses(&self, host: &str) -> Vec<Interval> {
        self.list_intervals(host, &Effect::Paused)
    }

    /// Returns the intervals of the faults of `effect` on `target`.
    pub fn list_intervals(&self, target: &str, effect: &Effect) -> Vec<Interval> {
        self.select_intervals(|fault| fault.effect == *effect && self.covers(&fault.target, target))
    }

    /// Returns the intervals of the faults that satisfy `predicate`.
    pub fn select_intervals(&self, predicate: impl Fn(&Fault) -> bool) -> Vec<Interval> {
        self.faults
            .iter()
            .filter(|(_, fault)| predicate(fault))
            .map(|(span, _)| span.clone())
            .collect()
    }

    /// Returns whether `target` is `host` or its machine.
    pub fn covers(&self, target: &str, host: &str) -> bool {
        target == host
            || self
                .machine_by_host
                .get(host)
                .is_some_and(|machine| machine == target)
    }
}

/// Returns the sorted union of `intervals`.
pub fn merge_intervals(mut intervals: Vec<Interval>) -> Vec<Interval> {
    intervals.sort_by(|left, right| left.start.total_cmp(&right.start));
    let mut merged: Vec<Interval> = Vec::new();
    for interval in intervals {
        match merged.last_mut() {
            Some(last) if interval.start <= last.end => last.end = last.end.max(interval.end),
            _ => merged.push(interval),
        }
    }
    merged
}

/// Returns the parts of `interval` that none of `excluded` overlaps.
pub fn list_gaps(interval: &Interval, excluded: Vec<Interval>) -> Vec<Interval> {
    let (mut gaps, mut start_s) = (Vec::new(), interval.start);
    for span in merge_intervals(excluded) {
        gaps.push(start_s..span.start.min(interval.end));
        start_s = start_s.max(span.end);
    }
    gaps.push(start_s..interval.end);
    gaps.retain(|gap| !gap.is_empty());
    gaps
}

/// Returns the length of the longest part of `interval` that none of `excluded` overlaps.
pub fn measure_longest_gap(interval: &Interval, excluded: Vec<Interval>) -> f64 {
    let gaps = list_gaps(interval, excluded).into_iter();
    gaps.map(|gap| gap.end - gap.start).fold(0.0, f64::max)
}
