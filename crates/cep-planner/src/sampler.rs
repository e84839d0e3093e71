//! Seeded pseudo-random choices, which bound the work of every search.

use std::cell::RefCell;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[derive(Debug)]
pub struct Sampler(RefCell<SmallRng>);

impl Sampler {
    pub fn new(seed: u64) -> Self {
        Self(RefCell::new(SmallRng::seed_from_u64(seed)))
    }

    /// Returns a value in `0.0..1.0`.
    pub fn draw_fraction(&self) -> f64 {
        self.0.borrow_mut().random()
    }

    /// Returns an index below `length`, or 0 if `length` is 0.
    pub fn draw_index(&self, length: usize) -> usize {
        self.0.borrow_mut().random_range(0..length.max(1))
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
