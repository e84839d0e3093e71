//! Properties of the decoders that hold for any input. `docs/simulation.md` says how to fuzz them.

#[allow(dead_code)]
#[path = "../../crates/cep-store/tests/worker/fixture.rs"]
mod fixture;
mod frame;
mod gateway;
mod journal;
mod log;
mod manifest;
mod proof;
mod selection;
mod text;

pub use frame::check_frame;
pub use gateway::check_gateway;
pub use journal::check_journal;
pub use log::check_log;
pub use manifest::check_manifest;
pub use proof::check_proof;
pub use selection::check_selection;
pub use text::check_text;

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
            for check_input in [
                check_frame,
                check_gateway,
                check_journal,
                check_log,
                check_manifest,
                check_proof,
                check_selection,
                check_text,
            ] {
                check_input(&input);
            }
        }
    }
}
