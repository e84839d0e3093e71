//! Seeded pseudo-random choices, which bound the work of every search.

use std::cell::RefCell;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

thread_local! {
    /// Replaces the generator of every sampler during [`with_private_generator`].
    static PRIVATE_GENERATOR: RefCell<Option<SmallRng>> = const { RefCell::new(None) };
}

/// Calls `search`, whose draws depend only on `seed` and wait for no other thread.
pub fn with_private_generator<T>(seed: u64, search: impl FnOnce() -> T) -> T {
    PRIVATE_GENERATOR.set(Some(SmallRng::seed_from_u64(seed)));
    let result = search();
    PRIVATE_GENERATOR.set(None);
    result
}

#[derive(Debug)]
pub struct Sampler(Mutex<SmallRng>);

impl Sampler {
    pub fn new(seed: u64) -> Self {
        Self(Mutex::new(SmallRng::seed_from_u64(seed)))
    }

    fn draw<T>(&self, draw: impl FnOnce(&mut SmallRng) -> T) -> T {
        PRIVATE_GENERATOR.with_borrow_mut(|private| match private {
            Some(generator) => draw(generator),
            None => draw(&mut self.0.lock()),
        })
    }

    /// Returns a seed for [`with_private_generator`].
    pub fn draw_seed(&self) -> u64 {
        self.draw(Rng::random)
    }

    /// Returns a value in `0.0..1.0`.
    pub fn draw_fraction(&self) -> f64 {
        self.draw(Rng::random)
    }

    /// Returns an index below `length`, or 0 if `length` is 0.
    pub fn draw_index(&self, length: usize) -> usize {
        self.draw(|generator| generator.random_range(0..length.max(1)))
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
