//! A value that searches on several threads may update through a shared reference.

use std::sync::atomic::{AtomicU64, Ordering};

/// It only caches what a search has found, so an update that another thread overwrites costs only time.
#[derive(Debug, Default)]
pub struct SharedValue(AtomicU64);

impl SharedValue {
    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    pub fn set(&self, value: u64) {
        self.0.store(value, Ordering::Relaxed);
    }

    pub fn update(&self, update: impl FnOnce(u64) -> u64) {
        self.set(update(self.get()));
    }
}
