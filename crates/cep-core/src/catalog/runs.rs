//! The runs of `cep publish` on one node, and which of them a seal includes.
//!
//! The log knows which runs have started, and which of them the node has adopted. Only the node knows
//! whether their publishers have succeeded.

use std::collections::BTreeMap;

use cep_messages::publication::{PartNumber, PublicationId, PublicationState};
use serde::{Deserialize, Serialize};

/// One run of `cep publish`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PublicationRun {
    pub id: PublicationId,
    pub part: Option<PartNumber>,
    /// Whether the node has stored its hashes. Only then can the publisher have succeeded.
    pub is_adopted: bool,
}

impl PublicationRun {
    pub(super) fn new_adopted(id: PublicationId, part: Option<PartNumber>) -> Self {
        Self {
            id,
            part,
            is_adopted: true,
        }
    }
}

/// The runs for one version on one node, by the description of their source and then oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct NodeRuns(pub(super) BTreeMap<String, Vec<PublicationRun>>);

/// What the runs of a node contribute to a seal.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct RunSummary<'a> {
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

    /// Combines the runs with the `states` that their node reports.
    pub fn summarize_runs(
        &self,
        states: &BTreeMap<PublicationId, PublicationState>,
    ) -> RunSummary<'_> {
        let mut summary = RunSummary::default();
        for (source, runs) in &self.0 {
            for run in runs.iter().rev() {
                match states.get(&run.id) {
                    Some(PublicationState::Confirmed) => {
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
