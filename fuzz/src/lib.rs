//! Properties of the decoders that hold for any input. `docs/simulation.md` says how to fuzz them.

#[allow(dead_code)]
#[path = "../../crates/cep-store/tests/worker/fixture.rs"]
mod fixture;
mod frame;
mod journal;
mod proof;
mod selection;

pub use frame::check_frame;
pub use journal::check_journal;
pub use proof::check_proof;
pub use selection::check_selection;

/// A change to valid bytes. Unlike arbitrary bytes, changed ones get past the first check.
#[derive(serde::Deserialize)]
struct Splice<'a> {
    offset: usize,
    removed_count: u8,
    inserted: &'a [u8],
}

impl Splice<'_> {
    fn apply_to(&self, bytes: &mut Vec<u8>) {
        let start = self.offset % (bytes.len() + 1);
        let end = bytes.len().min(start + usize::from(self.removed_count));
        bytes.splice(start..end, self.inserted.iter().copied());
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn properties_hold_for_random_inputs() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..50 {
            let input: Vec<u8> = (0..64).map(|_| random.random_range(0..4)).collect();
            for check_input in [check_frame, check_proof, check_selection, check_journal] {
                check_input(&input);
            }
        }
    }
}
