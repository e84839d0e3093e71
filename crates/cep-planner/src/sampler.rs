//! Seeded pseudo-random choices, which bound the work of every search.

use std::cell::Cell;

#[derive(Debug)]
pub struct Sampler(Cell<u64>);

impl Sampler {
    pub fn new(seed: u64) -> Self {
        Self(Cell::new(seed))
    }

    /// Returns a value in `0.0..1.0`.
    pub fn draw_fraction(&self) -> f64 {
        // Knuth's MMIX linear congruential generator. Only its high bits are used.
        let product = self.0.get().wrapping_mul(6_364_136_223_846_793_005);
        self.0.set(product.wrapping_add(1_442_695_040_888_963_407));
        (self.0.get() >> u32::BITS) as f64 / (1u64 << u32::BITS) as f64
    }

    /// Returns an index below `length`, or 0 if `length` is 0.
    pub fn draw_index(&self, length: usize) -> usize {
        (self.draw_fraction() * length as f64) as usize
    }

    /// Iterates over up to `limit` distinct items, evenly spaced from a random start.
    pub fn sample<'a, T>(
        &self,
        items: &'a [T],
        limit: usize,
    ) -> impl Iterator<Item = &'a T> + use<'a, T> {
        let start = self.draw_index(items.len());
        let spacing = (items.len() / limit.max(1)).max(1);
        (0..limit.min(items.len()))
            .map(move |index| &items[(start + index * spacing) % items.len()])
    }

    /// Iterates over all items from a random start, wrapping around. It reads fewer cache lines per
    /// item than a sample.
    pub fn scan<'a, T>(&self, items: &'a [T]) -> impl Iterator<Item = &'a T> + use<'a, T> {
        let (head, tail) = items.split_at(self.draw_index(items.len()));
        tail.iter().chain(head)
    }
}
