//! The runs of `cep publish` on one node, and which of them a seal includes.
//!
//! The log knows which runs have started, and which of them the node has adopted. Only the node knows
//! whether their publishers have succeeded.

use std::collections::BTreeMap;

use cep_messages::publication::{LayoutHash, PartNumber, PublicationId, PublicationState};
use serde::{Deserialize, Serialize};

/// One run of `cep publish`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PublicationRun {
    pub id: PublicationId,
    pub part: Option<PartNumber>,
    /// Whether the node has stored its hashes. Only then can the publisher have succeeded.
    pub is_adopted: bool,
    /// The log entry of its start or adoption, or 0 if it is from a snapshot before format 4.
    pub log_index: u64,
    /// Set at its adoption, since format 4.
    pub layout: Option<LayoutHash>,
}

impl PublicationRun {
    pub(super) fn new_adopted(id: PublicationId, part: Option<PartNumber>) -> Self {
        Self {
            id,
            part,
            is_adopted: true,
            log_index: 0,
            layout: None,
        }
    }
}

/// The runs for one version on one node, by the description of their source and then oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NodeRuns(pub(super) BTreeMap<String, Vec<PublicationRun>>);

/// What the runs of a node contribute to a seal.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct RunSummary<'a> {
    /// The last confirmed publication of each source.
    pub publications: Vec<(PublicationId, PublicationState)>,
    /// The numbers of the confirmed publications.
    pub parts: Vec<PartNumber>,
    /// The sources whose last successful publication the node may lack or cannot confirm, as with an
    /// old disk.
    pub lost_sources: Vec<&'a str>,
    /// The sources with a run that was interrupted, killed or is running, and after which none has
    /// succeeded. Numbered parts are left out, because a seal requires their indexes anyway.
    pub unfinished_sources: Vec<&'a str>,
}

impl NodeRuns {
    pub fn iter_runs(&self) -> impl Iterator<Item = &PublicationRun> {
        self.0.values().flatten()
    }

    pub fn iter_adopted(&self) -> impl Iterator<Item = &PublicationRun> {
        self.iter_runs().filter(|run| run.is_adopted)
    }

    /// Returns whether the node has adopted any publication.
    pub fn has_parts(&self) -> bool {
        self.iter_adopted().next().is_some()
    }

    /// Returns the sources with current parts that a publication which the node lacks may have replaced.
    pub fn list_possibly_replaced_sources(
        &self,
        states: &BTreeMap<PublicationId, PublicationState>,
    ) -> Vec<&str> {
        use PublicationState::{Confirmed, Replaced, Superseded};
        let is_stored = |run: &PublicationRun| {
            matches!(states.get(&run.id), Some(Confirmed | Replaced | Superseded))
        };
        // A later publication with the layout of a lost one replaces the same parts.
        let mut last_indexes = BTreeMap::new();
        for run in self.iter_adopted().filter(|run| is_stored(run)) {
            let last_index = last_indexes.entry(run.layout).or_insert(0);
            *last_index = run.log_index.max(*last_index);
        }
        let mut last_lost_index = None;
        for runs in self.0.values() {
            let last_stored = runs.iter().rposition(is_stored);
            for (position, run) in runs.iter().enumerate() {
                let is_repeated = match run.layout {
                    Some(_) => last_indexes.get(&run.layout) > Some(&run.log_index),
                    // Earlier releases deleted superseded publications.
                    None => {
                        last_stored > Some(position)
                            && runs[position + 1..]
                                .iter()
                                .any(|later| later.is_adopted && later.layout.is_none())
                    }
                };
                if run.is_adopted && !states.contains_key(&run.id) && !is_repeated {
                    last_lost_index = last_lost_index.max(Some(run.log_index));
                }
            }
        }
        let is_affected = |run: &PublicationRun| {
            states.get(&run.id) == Some(&Confirmed) && Some(run.log_index) <= last_lost_index
        };
        let sources = self
            .0
            .iter()
            .filter(|(_, runs)| runs.iter().any(is_affected));
        sources.map(|(source, _)| source.as_str()).collect()
    }

    /// Combines the runs with the `states` that their node reports.
    pub fn summarize_runs(
        &self,
        states: &BTreeMap<PublicationId, PublicationState>,
    ) -> RunSummary<'_> {
        let mut summary = RunSummary::default();
        for (source, runs) in &self.0 {
            for run in runs.iter().rev() {
                match states.get(&run.id) {
                    Some(
                        &state @ (PublicationState::Confirmed
                        | PublicationState::Replaced
                        | PublicationState::Superseded),
                    ) => {
                        summary.publications.push((run.id, state));
                        summary.parts.extend(run.part);
                        break;
                    }
                    None | Some(PublicationState::Undecided) if run.is_adopted => {
                        summary.lost_sources.push(source);
                        break;
                    }
                    Some(PublicationState::Withdrawn) => {}
                    _ if run.part.is_some() => {}
                    _ => summary.unfinished_sources.push(source),
                }
            }
        }
        summary.unfinished_sources.dedup();
        summary
    }
}

#[cfg(test)]
mod tests {
    use PublicationState::*;

    use super::*;

    #[test]
    fn lost_run_may_have_replaced_only_the_earlier_ones() {
        for (first_state, last_source, last_layout, expected) in [
            (Confirmed, "later", 3, vec!["earlier"]),
            (Confirmed, "lost", 3, vec!["earlier"]),
            (Confirmed, "lost", 2, vec![]),
            (Replaced, "later", 3, vec![]),
        ] {
            let mut runs = NodeRuns::default();
            for (log_index, (source, layout)) in
                (1..).zip([("earlier", 1), ("lost", 2), (last_source, last_layout)])
            {
                runs.0
                    .entry(source.into())
                    .or_default()
                    .push(PublicationRun {
                        log_index,
                        layout: Some(LayoutHash(layout)),
                        ..PublicationRun::new_adopted(PublicationId(log_index), None)
                    });
            }
            let states = [
                (PublicationId(1), first_state),
                (PublicationId(3), Confirmed),
            ]
            .into();
            assert_eq!(runs.list_possibly_replaced_sources(&states), expected);
        }
    }

    #[test]
    fn last_run_that_was_not_withdrawn_decides_about_its_source() {
        let [confirmed, withdrawn, interrupted] =
            [Confirmed, Withdrawn, Interrupted].map(|state| (true, Some(state)));
        let (lost, running, unknown) = ((true, None), (false, Some(Running)), (false, None));
        // The counts of parts, lost sources and unfinished sources.
        for (history, expected) in [
            (vec![confirmed, withdrawn], [1, 0, 0]),
            (vec![withdrawn], [0, 0, 0]),
            (vec![lost, withdrawn], [0, 1, 0]),
            (vec![confirmed, lost], [0, 1, 0]),
            (vec![confirmed, (true, Some(Undecided))], [0, 1, 0]),
            (vec![confirmed, (false, Some(Undecided))], [1, 0, 1]),
            (vec![lost, interrupted, confirmed], [1, 0, 0]),
            (vec![confirmed, interrupted, withdrawn], [1, 0, 1]),
            (vec![unknown, running], [0, 0, 1]),
        ] {
            let (mut runs, mut states) = (Vec::new(), BTreeMap::new());
            for (index, &(is_adopted, state)) in (0..).zip(&history) {
                let (id, part) = (
                    PublicationId(index),
                    "0/1".parse().ok().filter(|_| state == Some(Confirmed)),
                );
                runs.push(PublicationRun {
                    id,
                    part,
                    is_adopted,
                    log_index: index,
                    layout: None,
                });
                states.extend(state.map(|state| (id, state)));
            }
            let runs = NodeRuns([("a".to_owned(), runs)].into());
            let summary = runs.summarize_runs(&states);
            let actual = [
                summary.parts.len(),
                summary.lost_sources.len(),
                summary.unfinished_sources.len(),
            ];
            assert_eq!(actual, expected, "{history:?}");
        }
    }
}
