//! Adapts the planner's effort to the CPU time that it has.
//!
//! The number of requests does not predict that time: one that unites the tasks of a host costs as
//! much as a hundred. A busy leader shrinks its searches once receivers wait for it, which costs
//! relayed bytes. It lengthens the rounds only for a standing queue. See `journal/planner-effort.md`.

/// The share of its time for which the leader's thread should be busy.
const TARGET_UTILIZATION: f64 = 0.5;
/// Searches run in batches once they have had to shrink, and until the utilization falls to this.
const MIN_BATCH_UTILIZATION: f64 = 0.1;
/// The mean wait of receivers for the dispatcher below which a busier thread keeps its searches.
const MIN_SHRINKING_DELAY_ROUNDS: f64 = 0.3;
const MAX_SEARCH_DIVISOR: f64 = 32.0;
/// The least time over which the utilization is measured.
const MIN_WINDOW_S: f64 = 0.1;
/// The time in which a thread with half of the target utilization doubles its searches.
const RECOVERY_S: f64 = 1.0;
/// The dispatcher's standing queue from which the leader is overloaded, the factor by which a tick
/// then lengthens the rounds, and the limit of the product.
const MAX_QUEUE_DELAY_ROUNDS: f64 = 0.2;
const OVERLOAD_GROWTH: f64 = 1.1;
const MAX_OVERLOAD_FACTOR: f64 = 6.0;
/// A receiver with more assignments has ones that end with their source's cells. A longer round would
/// only add to them, and bind cells to holders before any relay has them.
const MAX_ASSIGNMENT_COUNT: f64 = 8.0;

#[derive(Debug)]
pub struct LeaderLoad {
    /// The factor by which searches are smaller.
    pub search_divisor: f64,
    /// The factor by which rounds are longer.
    pub overload_factor: f64,
    /// Whether the thread is busy enough to search in batches, on several threads.
    pub needs_batches: bool,
    /// The start of the current measurement, and the busy time since.
    window_start: Option<f64>,
    busy_s: f64,
    /// The sum and the number of the receivers' waits for the dispatcher in that time.
    queue_delays: (f64, u32),
    /// The shortest time that a receiver has waited for the dispatcher since the last update.
    min_queue_delay_s: Option<f64>,
}

impl Default for LeaderLoad {
    fn default() -> Self {
        Self {
            search_divisor: 1.0,
            overload_factor: 1.0,
            needs_batches: false,
            window_start: None,
            busy_s: 0.0,
            queue_delays: (0.0, 0),
            min_queue_delay_s: None,
        }
    }
}

impl LeaderLoad {
    pub fn record_busy_time(&mut self, duration_s: f64) {
        self.busy_s += duration_s;
    }

    pub fn record_queue_delay(&mut self, delay_s: f64) {
        self.queue_delays = (self.queue_delays.0 + delay_s, self.queue_delays.1 + 1);
        self.min_queue_delay_s = Some(delay_s.min(self.min_queue_delay_s.unwrap_or(delay_s)));
    }

    /// Updates both factors, once per tick. The receivers have a mean of `assignment_count`. A leader
    /// that `needs_headroom` for failures shrinks its searches before anyone waits.
    pub fn update_factors(
        &mut self,
        now: f64,
        round_s: f64,
        assignment_count: f64,
        needs_headroom: bool,
    ) {
        let elapsed_s = now - *self.window_start.get_or_insert(now);
        if elapsed_s >= MIN_WINDOW_S {
            self.window_start = Some(now);
            let utilization = (std::mem::take(&mut self.busy_s) / elapsed_s).min(1.0);
            let (total_delay_s, delay_count) = std::mem::take(&mut self.queue_delays);
            let max_delay_s = MIN_SHRINKING_DELAY_ROUNDS * round_s * f64::from(delay_count);
            let factor = match utilization / TARGET_UTILIZATION {
                _ if !needs_headroom && total_delay_s < max_delay_s => {
                    0.5_f64.powf(elapsed_s / RECOVERY_S)
                }
                ratio @ 1.0.. => ratio.powf((elapsed_s / MIN_WINDOW_S).min(2.0)),
                ratio => ratio.max(0.5).powf(elapsed_s / RECOVERY_S),
            };
            self.search_divisor = (self.search_divisor * factor).clamp(1.0, MAX_SEARCH_DIVISOR);
            self.needs_batches = self.search_divisor > 1.0
                || self.needs_batches && utilization > MIN_BATCH_UTILIZATION;
        }
        // Longer rounds have fewer assignments, so an overloaded leader loses precision and not
        // throughput.
        let delay_rounds = self.min_queue_delay_s.take().unwrap_or(0.0) / round_s;
        let is_overloaded = delay_rounds > MAX_QUEUE_DELAY_ROUNDS;
        let is_useful = assignment_count < MAX_ASSIGNMENT_COUNT;
        let growth = OVERLOAD_GROWTH.powf(if is_overloaded && is_useful {
            1.0
        } else {
            -0.75
        });
        self.overload_factor = (self.overload_factor * growth).clamp(1.0, MAX_OVERLOAD_FACTOR);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn searches_shrink_while_the_thread_is_busy() {
        let (mut load, mut now) = (LeaderLoad::default(), 0.0);
        load.update_factors(now, 1.0, 0.0, true);
        let mut run_ticks = |tick_count, utilization: f64| {
            for _ in 0..tick_count {
                now += 0.125;
                load.record_busy_time(0.125 * utilization);
                load.update_factors(now, 1.0, 0.0, true);
            }
            load.search_divisor.round()
        };
        assert_eq!(run_ticks(100, 0.45), 1.0);
        assert_eq!(run_ticks(3, 1.0), 13.0);
        assert_eq!(run_ticks(100, 0.7), MAX_SEARCH_DIVISOR);
        assert_eq!(run_ticks(40, 0.1), 1.0);
    }

    #[test]
    fn a_busy_thread_keeps_its_searches_until_receivers_wait() {
        let (mut load, mut now) = (LeaderLoad::default(), 0.0);
        let mut run_ticks = |delay_s| {
            for _ in 0..50 {
                now += 0.125;
                load.record_busy_time(0.1);
                load.record_queue_delay(delay_s);
                load.update_factors(now, 1.0, 0.0, false);
            }
            load.search_divisor
        };
        assert_eq!(
            [0.01, 0.5, 0.01].map(&mut run_ticks),
            [1.0, MAX_SEARCH_DIVISOR, 1.0]
        );
    }

    #[test]
    fn batches_start_when_searches_shrink_and_end_when_the_thread_is_idle() {
        let (mut load, mut now) = (LeaderLoad::default(), 0.0);
        let mut run_ticks = |(utilization, delay_s): (f64, f64)| {
            for _ in 0..50 {
                now += 0.125;
                load.record_busy_time(0.125 * utilization);
                load.record_queue_delay(delay_s);
                load.update_factors(now, 1.0, 0.0, false);
            }
            load.needs_batches
        };
        assert_eq!(
            [(0.8, 0.01), (0.8, 0.5), (0.3, 0.01), (0.05, 0.01)].map(&mut run_ticks),
            [false, true, true, false]
        );
    }

    #[test]
    fn a_standing_queue_lengthens_the_rounds_unless_assignments_are_fragments() {
        let mut load = LeaderLoad::default();
        let mut run_ticks = |delay_s, assignment_count| {
            for _ in 0..30 {
                load.record_queue_delay(delay_s);
                load.update_factors(0.0, 1.0, assignment_count, false);
            }
            load.overload_factor
        };
        assert_eq!(run_ticks(0.1, 4.0), 1.0);
        assert_eq!(run_ticks(0.5, 4.0), MAX_OVERLOAD_FACTOR);
        assert_eq!(run_ticks(0.5, 40.0), 1.0);
    }
}
