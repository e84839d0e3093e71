//! Merges the cache reports of one node that wait in the leader's inbox.

use std::collections::BTreeMap;
use std::time::Duration;

use cep_messages::cache::{CacheReport, CacheSize, Line, MAX_LISTED_LINE_COUNT, Site};

/// The reports of one node that the leader has yet to apply.
#[derive(Default)]
pub(super) struct MergedCacheReports {
    /// Whether each changed line is now cached, and the latest idle time of the victim and size.
    contents: Option<(BTreeMap<Line, bool>, Duration, CacheSize)>,
    /// The sent and the repeated lines of local readers, and of each remote site. Those beyond the
    /// limit of one report are dropped.
    demand: BTreeMap<Option<Site>, [Vec<Line>; 2]>,
}

impl MergedCacheReports {
    pub fn add_report(&mut self, report: CacheReport) {
        match report {
            CacheReport::Demand { sent, repeated } => self.add_demand(None, [sent, repeated]),
            CacheReport::RemoteDemand {
                site,
                sent,
                repeated,
            } => self.add_demand(Some(site), [sent, repeated]),
            CacheReport::Contents {
                added,
                removed,
                victim_idle_time,
                size,
            } => {
                let (changes, idle_time, latest_size) = self.contents.get_or_insert_default();
                changes.extend(added.into_iter().map(|line| (line, true)));
                changes.extend(removed.into_iter().map(|line| (line, false)));
                (*idle_time, *latest_size) = (victim_idle_time, size);
            }
        }
    }

    fn add_demand(&mut self, site: Option<Site>, lines: [Vec<Line>; 2]) {
        for (list, lines) in self.demand.entry(site).or_default().iter_mut().zip(lines) {
            list.extend(lines);
            list.truncate(MAX_LISTED_LINE_COUNT);
        }
    }

    pub fn into_reports(self) -> impl Iterator<Item = CacheReport> {
        let contents = self.contents.map(|(changes, victim_idle_time, size)| {
            let (added, removed) = changes.keys().partition(|line| changes[line]);
            CacheReport::Contents {
                added,
                removed,
                victim_idle_time,
                size,
            }
        });
        let demand = self
            .demand
            .into_iter()
            .map(|(site, [sent, repeated])| match site {
                Some(site) => CacheReport::RemoteDemand {
                    site,
                    sent,
                    repeated,
                },
                None => CacheReport::Demand { sent, repeated },
            });
        contents.into_iter().chain(demand)
    }
}
