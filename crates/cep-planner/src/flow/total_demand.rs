//! Sums the bytes that each holder would send if nobody relayed.

use cep_layout::ClassId;
use rustc_hash::FxHashMap;

use crate::cells::RegionId;
use crate::index::{DemandIndex, Region};
use crate::layout::Layout;
use crate::peers::PeerKey;
use crate::storage::Storage;

/// The bytes of each placement class that all waiters need together.
#[derive(Debug)]
pub struct TotalDemand {
    class_bytes: Vec<f64>,
}

impl TotalDemand {
    pub fn new(class_count: usize) -> Self {
        Self {
            class_bytes: vec![0.0; class_count],
        }
    }

    /// Adds the needed bytes of the region `id`. The sparse cells get the density of its first waiter.
    pub fn add_region(
        &mut self,
        index: &DemandIndex,
        (layout, storage): (&Layout, &Storage),
        (id, region): (RegionId, &Region),
    ) {
        let waiters = &region.waiters;
        let Some(first) = waiters.workers.first() else {
            return;
        };
        let density = f64::from(index[first.key].shape.density);
        let cells = waiters.counts.select_positive();
        for part in storage.iter_classes(layout, id, cells) {
            let [count, dense_count] =
                [&waiters.counts, &waiters.dense_counts].map(|it| it.sum_counts(part.cells) as f64);
            self.class_bytes[part.class as usize] +=
                f64::from(part.cell_bytes) * (dense_count + density * (count - dense_count));
        }
    }

    /// Adds the bytes of `class` to `holder_bytes`, in equal parts for its holders.
    pub fn distribute_class(
        &self,
        storage: &Storage,
        class: ClassId,
        holder_bytes: &mut FxHashMap<PeerKey, f64>,
    ) {
        let byte_count = self.class_bytes[class as usize];
        if byte_count > 0.0 {
            let holder_count = storage.iter_class_holders(class).count() as f64;
            for holder in storage.iter_class_holders(class) {
                *holder_bytes.entry(holder).or_default() += byte_count / holder_count;
            }
        }
    }
}
