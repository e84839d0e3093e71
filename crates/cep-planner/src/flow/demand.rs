//! Estimates the requested bytes of a region that no relay offers.

use crate::cells::{CellMask, RegionId};
use crate::index::{DemandIndex, Member, Region};
use crate::layout::Layout;
use crate::sample::{self, Points, Sample};
use crate::sampler::Sampler;

/// The number of a region's waiters, and of its relays, that one estimate compares.
const COMPARED_COUNT: usize = 16;

/// Returns the distinct bytes that sparse waiters need in `cells` and no relay offers, and the
/// number of compared requests.
///
/// It samples the bytes of one waiter, and divides each among the waiters that need it (the
/// Karp-Luby estimator). The error averages out over the regions of a holder.
pub fn estimate_sparse_bytes(
    index: &DemandIndex,
    layout: &Layout,
    sampler: &Sampler,
    (id, region): (RegionId, &Region),
    cells: CellMask,
) -> (f64, usize) {
    let waiters = &region.waiters.workers;
    let sampled: Vec<_> = sampler
        .sample(waiters, COMPARED_COUNT)
        .filter(|waiter| waiter.cells & cells != 0)
        .collect();
    let Some((first, others)) = sampled.split_first() else {
        return (0.0, 1);
    };
    let scale = (waiters.len() as f64 / COMPARED_COUNT as f64).max(1.0);
    let count_bytes = |waiter: &&Member| {
        index[waiter.key].shape.cell_bytes * f64::from((waiter.cells & cells).count_ones())
    };
    let total_bytes = scale * sampled.iter().map(count_bytes).sum::<f64>();
    let sample = Sample::draw(
        layout,
        sampler,
        &index[first.key].selection,
        &[],
        (id, first.cells & cells),
    );
    let select_covered = |member: &Member, points| {
        sample.select_covered(
            &index[member.key].selection,
            points & sample.select_within(member.cells),
        )
    };
    let probes = Sample::select_probes(Points::MAX, 8);
    let relays = sampler.sample(&region.relays.workers, COMPARED_COUNT);
    let uncopied = relays.fold(probes, |points, relay| {
        points & !select_covered(relay, points)
    });
    let covered: Vec<_> = others
        .iter()
        .map(|waiter| select_covered(waiter, uncopied))
        .collect();
    let points = (0..Points::BITS)
        .map(|bit| 1 << bit)
        .filter(|point| point & uncopied != 0);
    let shares = points.map(|point| {
        let other_count = covered.iter().filter(|&points| points & point != 0).count();
        sample::get_share(point) / (1.0 + scale * other_count as f64)
    });
    (
        total_bytes * shares.sum::<f64>() / sample::get_share(probes),
        sampled.len() + COMPARED_COUNT,
    )
}
