//! Chooses and repeats the steps of a run.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::cluster::Cluster;
use crate::blackbox::record::Event;

/// A sequence of faults that ends with all of them undone.
pub(super) type Episode = fn(&Cluster, &mut StdRng) -> anyhow::Result<()>;

/// The body of one of the concurrent loops of a cluster.
pub(super) type Step<'a> = dyn Fn(&mut StdRng) -> anyhow::Result<()> + Send + 'a;

/// Calls `step` until the run ends, and records its errors.
pub(super) fn repeat_step(cluster: &Cluster, mut step: impl FnMut() -> anyhow::Result<()>) {
    while !cluster.has_ended() {
        if let Err(error) = step() {
            cluster
                .recorder
                .record(Event::Malfunction(format!("{error:#}")));
            cluster.sleep(Duration::from_secs(5));
        }
    }
}

/// Returns one of `choices`, with a probability that is proportional to its weight.
pub(super) fn choose_weighted<T: Copy>(rng: &mut StdRng, choices: &[(u32, T)]) -> T {
    choices
        .choose_weighted(rng, |(weight, _)| *weight)
        .expect("weights are positive")
        .1
}
