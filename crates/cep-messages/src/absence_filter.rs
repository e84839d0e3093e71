//! Keeps a long list of absences off slow links: its recipient gets only the segments that it needs, and only after a change.

use std::hash::{DefaultHasher, Hasher};

use cep_layout::RangeSet;

pub use crate::pull::AbsenceFilter;
use crate::pull::Absences;

/// The limit of the runs of segment IDs in a filter. Beyond it, the filter selects their bounds.
const MAX_FILTER_RUN_COUNT: usize = 64;

/// Returns a superset of `left` and `right` that has few runs.
pub fn unite_segment_ids(left: &RangeSet, right: &RangeSet) -> RangeSet {
    let ids = left.union(right);
    match ids.ranges().len() > MAX_FILTER_RUN_COUNT {
        true => ids.bounds().unwrap_or_default().into(),
        false => ids,
    }
}

impl AbsenceFilter {
    /// Returns the answer from `list`, which must [describe](Absences::describes) the filter's segments.
    pub fn select_entries(&self, list: &Absences) -> Absences {
        let is_needed = |id: u64| (self.segment_ids.as_ref()).is_none_or(|ids| ids.contains(id));
        let mut selected = Absences {
            segment_ids: self.segment_ids.clone(),
            ..Absences::default()
        };
        for (&reason, ids) in &list.segments {
            let ids =
                (self.segment_ids.as_ref()).map_or_else(|| ids.clone(), |it| ids.intersect(it));
            selected
                .segments
                .extend((!ids.is_empty()).then_some((reason, ids)));
        }
        // Only its length shows that a list is truncated.
        let is_truncated = list.is_truncated();
        let leaves =
            (list.leaves.iter()).filter(|(id, ..)| is_truncated || is_needed((*id).into()));
        selected.leaves = leaves.cloned().collect();
        let mut hasher = DefaultHasher::new();
        hasher.write(&crate::encode(&selected));
        (selected.revision, selected.digest) = (list.revision, Some(hasher.finish()));
        if selected.digest == self.known_digest {
            selected.is_unchanged = true;
            selected.segments.clear();
            selected.leaves.clear();
        }
        selected
    }
}

impl Absences {
    /// Returns whether it was made for all segments of `ids`, where `None` stands for every segment.
    pub fn describes(&self, ids: Option<&RangeSet>) -> bool {
        (self.segment_ids.as_ref())
            .is_none_or(|own| ids.is_some_and(|ids| ids.subtract(own).is_empty()))
    }

    /// Returns whether `answer` to a filter can follow this list. One without entries refers to the same digest.
    pub fn accepts_answer(&self, answer: &Self) -> bool {
        !answer.is_unchanged || answer.digest == self.digest
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::pull::Absence;

    fn create_long_list() -> Absences {
        let ids = (0..12_000).map(|index| 2 * index..2 * index + 1);
        Absences {
            segments: [(Absence::NotHeld, ids.collect())].into(),
            leaves: vec![
                (1, Absence::Damaged, (0..64).into()),
                (9, Absence::Damaged, (0..64).into()),
            ],
            ..Absences::default()
        }
    }

    #[test]
    fn answer_has_only_the_needed_segments() {
        let filter = AbsenceFilter {
            segment_ids: Some((1..4).into()),
            known_digest: None,
        };
        let answer = filter.select_entries(&create_long_list());
        assert_eq!(answer.segments, [(Absence::NotHeld, (2..3).into())].into());
        assert_eq!(answer.leaves, [(1, Absence::Damaged, (0..64).into())]);
        assert!(answer.describes(Some(&(2..4).into())));
        assert!(!answer.describes(Some(&(2..5).into())) && !answer.describes(None));
    }

    #[test]
    fn entries_are_sent_again_only_after_a_change() {
        let mut list = create_long_list();
        let first = AbsenceFilter::default().select_entries(&list);
        let filter = AbsenceFilter {
            segment_ids: None,
            known_digest: first.digest,
        };
        list.revision = Some(7);
        let second = filter.select_entries(&list);
        assert_eq!((second.count_runs(), second.revision), (0, Some(7)));
        assert!(first.accepts_answer(&second) && !list.accepts_answer(&second));
        list.leaves.pop();
        assert_eq!(filter.select_entries(&list).count_runs(), 12_001);
    }
}
