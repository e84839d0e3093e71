//! Promise 1: an output that exists is correct, and one reported as complete exists.

use super::Verdict;
use super::history::{History, RequestHistory};
use super::verdict::Promise;
use crate::blackbox::output::OutputStatus;
use crate::blackbox::record::Effect;

/// Checks every comparison of the output with the requested bytes.
pub fn check_outputs(history: &History, request: &RequestHistory, verdict: &mut Verdict) {
    if request.request.stream.is_some() {
        return;
    }
    let damage = history.faults.select_intervals(|fault| {
        fault.effect == Effect::OutputDamaged && fault.target == request.request.name
    });
    for (time_s, status) in &request.output_checks {
        // Damage by the checker is excused until an attempt that starts later claims completion.
        let damage_s = damage
            .iter()
            .map(|span| span.start)
            .rfind(|start_s| start_s <= time_s);
        let is_claimed = request.attempts.iter().any(|attempt| {
            attempt.get_state() == Some("complete")
                && attempt.get_answer_time() <= *time_s
                && damage_s.is_none_or(|damage_s| attempt.lifetime.start > damage_s)
        });
        match status {
            OutputStatus::Correct => verdict.add_count("correct_outputs", 1),
            _ if damage_s.is_some() && !is_claimed => {}
            OutputStatus::Absent if !is_claimed => {}
            OutputStatus::Absent => {
                let description = format!("the output is absent at {time_s:.1}, after completion");
                verdict.add_violation(Promise::Integrity, request, description);
            }
            OutputStatus::Partial(_) if request.request.allows_partial && !is_claimed => {
                verdict.add_count("partial_outputs", 1)
            }
            OutputStatus::Partial(missing) => {
                let description = format!("the output lacks {missing:?} at {time_s:.1}");
                verdict.add_violation(Promise::ExactCoverage, request, description);
            }
            OutputStatus::WrongShape(description) => {
                verdict.add_violation(
                    Promise::ExactCoverage,
                    request,
                    format!("the output has {description}"),
                );
            }
            OutputStatus::WrongByte(offset) => {
                let description =
                    format!("the byte of dataset offset {offset} is wrong at {time_s:.1}");
                verdict.add_violation(Promise::Integrity, request, description);
            }
        }
    }
    if let Some(completion_s) = request.get_completion_time()
        && request
            .output_checks
            .iter()
            .all(|(time_s, _)| *time_s < completion_s)
    {
        verdict.add_violation(
            Promise::Integrity,
            request,
            "the completed output was not checked",
        );
    }
}
