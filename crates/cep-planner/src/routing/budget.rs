//! A receiver takes a route whose cost is below its budget.
//!
//! The budget falls with the receiver's *lead*: the time for which its assigned work lasts at the
//! rate that it needs to finish with the job. At a saturated source all receivers therefore have the
//! same lead, and shares in proportion to their remaining bytes, whatever their links are.
//!
//! In a stretched round, a receiver usually has one large assignment, and waits in the queue of its
//! holder: to wait at the leader would cost further searches. Its first one is small, so that all fit.
//!
//! Requests that have slack and share no bytes gain nothing from finishing together, so the shortest
//! of them go first. See `journal/fairness.md`.

use crate::index::{Entry, Role};
use crate::peers::PeerKey;
use crate::state::State;

/// The lead up to which the budget falls.
const MAX_LEAD_ROUNDS: f64 = 4.4;
/// The budget of a receiver with that lead and much slack, and of one without either.
const MIN_BUDGET_ROUNDS: f64 = 1.0;
const MAX_BUDGET_ROUNDS: f64 = 4.5;
/// The work that any receiver may have at the rate of its link, so that idle sources are used.
const MIN_WINDOW_ROUNDS: f64 = 2.2;
/// The limit of an urgency, since a receiver cannot use much more work than its link carries.
const MAX_URGENCY: f64 = 1.2;
/// The budget for cells that a source has lacked or delays.
pub const REPLACEMENT_BUDGET_ROUNDS: f64 = 3.5;
/// The budget for cells that only relays have, or whose source has failed. Without a limit, the
/// only remaining source would get every receiver, and serve none.
pub const RECOVERY_BUDGET_ROUNDS: f64 = 8.0;
/// The further budget of an idle receiver for a first copy in a stretched round, and that of a new one.
/// The rates of the holders are not known when the first requests arrive.
const FIRST_COPY_ROUNDS: [f64; 2] = [4.0, 100.0];
/// The urgency from which a request keeps its share, whatever its length.
const MAX_DEFERRED_URGENCY: f64 = 0.5;
/// The share of its budget above the least that a request keeps while shorter ones go first.
const DEFERRED_BUDGET_SHARE: f64 = 0.1;
/// The longest time for which such a request is idle. It is well below that of a stall report.
const MAX_DEFERRAL_S: f64 = 10.0;
/// The number of a request's regions that show whether it shares bytes, and the cells of each that
/// it may have in common with the ends of others' ranges.
const SAMPLED_REGION_COUNT: usize = 4;
const MAX_COMMON_CELL_COUNT: u32 = 4;
/// The share of its size that a request may have relayed, and still count as sharing no bytes.
const MAX_RELAYED_SHARE: f64 = 0.05;
/// The size up to which a request is small.
const SMALL_REQUEST_BYTES: f64 = 131_072.0;
/// The limit of the assignments of one receiver.
pub const MAX_ASSIGNMENT_COUNT: usize = 96;

#[derive(Clone, Copy, Debug)]
pub struct Budget {
    /// The highest admitted cost.
    pub rounds: f64,
    /// Whether the receiver takes further work.
    pub has_window: bool,
    /// The time that its next assignment takes on the slowest link.
    pub assignment_s: f64,
    /// The further cost that it admits for a first copy.
    pub first_copy_rounds: f64,
    /// Whether the request passes every queue.
    pub is_small: bool,
}

impl Budget {
    pub fn compute(state: &State, key: PeerKey) -> Self {
        let (request, account, time_scale) = (
            &state.index[key],
            &state.assignments[key],
            state.get_time_scale(key),
        );
        let rate = state.network.get_download_rate(key);
        let is_stage = request.role == Role::Stage;
        let is_small = !is_stage && request.shape.total_bytes <= SMALL_REQUEST_BYTES;
        // The needed share of its link. At 1 the receiver has no slack.
        let urgency = match is_stage {
            true => MAX_URGENCY,
            false => (request.get_missing_bytes() / rate / time_scale.time_left_s)
                .clamp(f64::MIN_POSITIVE, MAX_URGENCY),
        };
        let is_ordered = state.settings.order_unshared
            && urgency < MAX_DEFERRED_URGENCY
            && !time_scale.is_stretched()
            && is_unshared(state, key);
        let is_preferred = request.get_missing_bytes() / rate <= time_scale.preferred_remaining_s;
        let share = match state.settings.minimize_mean_wait && urgency < MAX_URGENCY / 2.0 {
            _ if is_ordered && is_preferred => 1.0,
            true => (urgency
                * (time_scale.mean_remaining_s / (urgency * time_scale.time_left_s)).powi(6))
            .clamp(f64::MIN_POSITIVE, MAX_URGENCY / 2.0),
            false => urgency,
        };
        let assigned_rounds = account.assigned_bytes as f64 / rate / time_scale.round_s;
        let free_share = (1.0 - assigned_rounds / share / MAX_LEAD_ROUNDS).max(0.0);
        // A budget that grows without a bound serves every receiver eventually.
        let idle_rounds = if account.assignments.is_empty() {
            (state.now - account.active_at) / time_scale.round_s
        } else {
            0.0
        };
        let extra_rounds =
            (MAX_BUDGET_ROUNDS - MIN_BUDGET_ROUNDS) * (4.0 * free_share + urgency) / 5.0;
        let is_deferred = is_ordered
            && !is_preferred
            && !is_small
            && idle_rounds * time_scale.round_s < MAX_DEFERRAL_S;
        let rounds = match is_deferred {
            true => MIN_BUDGET_ROUNDS + DEFERRED_BUDGET_SHARE * extra_rounds,
            false => {
                MIN_BUDGET_ROUNDS + extra_rounds + (idle_rounds / MAX_LEAD_ROUNDS - 1.0).max(0.0)
            }
        };
        // The end of the window admits few routes, so a loaded leader does not search there.
        let min_free_share = (time_scale.get_load_factor() - 1.0) / 8.0;
        let mut budget = Self {
            rounds: if is_small {
                RECOVERY_BUDGET_ROUNDS * rounds
            } else {
                rounds
            },
            has_window: account.assignments.len() < MAX_ASSIGNMENT_COUNT
                && (is_small || free_share > min_free_share || assigned_rounds < MIN_WINDOW_ROUNDS),
            assignment_s: time_scale.get_assignment_s(),
            first_copy_rounds: 0.0,
            is_small,
        };
        if time_scale.is_stretched() && !is_small && !is_stage {
            let (stretch_factor, is_idle) =
                (time_scale.stretch_factor, account.assignments.is_empty());
            let missing_rounds = request.get_missing_bytes() / rate / time_scale.round_s;
            budget.has_window &= free_share > 1.0 - 1.0 / stretch_factor
                || missing_rounds < MIN_WINDOW_ROUNDS / stretch_factor;
            let is_new = state.network.get_download_meter(key).peak_bytes_per_s == 0.0;
            if is_new {
                budget.assignment_s /= stretch_factor;
            }
            if is_idle {
                budget.first_copy_rounds = FIRST_COPY_ROUNDS[usize::from(is_new)];
            }
        }
        budget
    }
}

/// Returns whether the download `key` has hardly relayed, and no other request needs or offers the
/// needed cells of a few of its regions.
fn is_unshared(state: &State, key: PeerKey) -> bool {
    let request = &state.index[key];
    let meter = state.network.find_upload_meter(key);
    let sent_bytes = meter.map_or(0, |meter| meter.load.sent_bytes) as f64;
    let is_exclusive = |entry: &Entry| {
        let region = state.index.find_region(request.version, entry.region);
        let common = region.map_or(0, |region| {
            region.waiters.counts.select_above(1) | region.relays.counts.select_positive()
        });
        (entry.get_needed() & common).count_ones() <= MAX_COMMON_CELL_COUNT
    };
    let mut indexes = request.open_entries.iter().take(SAMPLED_REGION_COUNT);
    request.window.is_none()
        && sent_bytes <= MAX_RELAYED_SHARE * request.shape.total_bytes
        && indexes.all(|&index| is_exclusive(request.get_entry(index)))
}
