//! Random histories of publishers, kills, restarts and seals, compared with a plain reference.

use std::collections::BTreeMap;

use cep_messages::publication::PublicationState::{self, *};
use rand::Rng;

use super::*;

/// One run of `cep publish` for one of a few directories.
struct Run {
    id: PublicationId,
    directory_index: u64,
    file_names: Vec<&'static str>,
    /// Whether the log has recorded the adoption.
    is_recorded: bool,
    /// Set while the publisher is running.
    marker: Option<PublicationMarker>,
    expected_state: PublicationState,
}

impl Run {
    /// Publishes a random subset of a directory. The number of bytes identifies the directory.
    fn start(fixture: &mut Fixture, random: &mut StdRng) -> Self {
        let directory_index = random.random_range(1..4);
        let path = fixture.path.with_file_name(directory_index.to_string());
        fs::create_dir_all(&path).unwrap();
        let mut file_names = vec!["a", "b", "c"];
        for name in &file_names {
            if !path.join(name).exists() {
                fs::write(path.join(name), vec![0; directory_index as usize]).unwrap();
            }
        }
        let included_name = file_names[random.random_range(0..3)];
        file_names.retain(|&name| name == included_name || random.random());

        let (directory, id) = (&fixture.store.directory, PublicationId(random.random()));
        let marker = PublicationMarker::create(directory, id).unwrap();
        let source = PublicationSource {
            path,
            ..Default::default()
        };
        let mut scan = source.scan(directory).unwrap();
        scan.files.retain(|file| file_names.contains(&&*file.name));
        let _staged = StagedPublication::create(directory, id, scan).unwrap();
        // A new leader repeats the task.
        let adoption_count = random.random_range(0..6u32).div_ceil(4);
        for _ in 0..adoption_count {
            fixture.writer.adopt_publication(VERSION, id).unwrap();
        }
        Self {
            id,
            directory_index,
            file_names,
            is_recorded: adoption_count > 0 && random.random_ratio(4, 5),
            marker: Some(marker),
            expected_state: Running,
        }
    }

    /// Ends the publisher in a random way, which may include a restart of the node.
    fn finish(&mut self, fixture: Fixture, random: &mut StdRng) -> Fixture {
        let mut marker = self.marker.take().unwrap();
        let path = fixture.store.directory.get_incoming_path(self.id);
        let leave_marker = |marker, content| {
            drop(marker);
            fs::write(path.with_extension("marker"), content).unwrap();
        };
        match random.random_range(0..9) {
            0..4 if self.is_recorded => {
                marker.confirm().unwrap();
                self.expected_state = Confirmed;
            }
            // A power loss undoes the removal of a confirmed marker.
            4 if self.is_recorded => {
                leave_marker(marker, "c");
                self.expected_state = Confirmed;
                return fixture.restart();
            }
            // The publisher and the node are killed. A power loss also drops the unsynced content.
            5 => {
                leave_marker(marker, if random.random() { "s" } else { "" });
                self.expected_state = Undecided;
                return fixture.restart();
            }
            // Only the publisher is killed, before or during the sync of its confirmation.
            6 => {
                leave_marker(marker, if random.random() { "s" } else { "c" });
                fixture.store.markers.record_outcomes().unwrap();
                self.expected_state = Interrupted;
            }
            7 => self.expected_state = Interrupted,
            _ => {
                marker.withdraw();
                self.expected_state = Withdrawn;
            }
        }
        fixture
    }
}

/// Runs the node's part of a seal, and compares it with the confirmed `runs`.
fn check_seal(fixture: &mut Fixture, runs: &[Run], seed: u64) {
    let recorded = Vec::from_iter(runs.iter().filter(|run| run.is_recorded));
    let ids = Vec::from_iter(recorded.iter().map(|run| run.id));
    let states = fixture.writer.retain_publications(VERSION, &ids).unwrap();
    let expected_states = runs.iter().map(|run| (run.id, run.expected_state));
    assert_eq!(states, expected_states.collect(), "seed {seed}");
    if recorded.iter().any(|run| run.expected_state == Running) {
        return;
    }
    let mut expected_files = BTreeMap::new();
    for run in runs.iter().filter(|run| run.expected_state == Confirmed) {
        expected_files.retain(|_, index| *index != run.directory_index);
        for name in &run.file_names {
            expected_files.insert(name.to_string(), run.directory_index);
        }
    }
    let parts = fixture.list_parts().unwrap().into_iter();
    let files = Vec::from_iter(parts.map(|part| (part.name, part.file_length)));
    assert_eq!(files, Vec::from_iter(expected_files), "seed {seed}");
}

#[test]
fn seal_has_exactly_the_confirmed_publications_of_random_histories() {
    for seed in 0..8 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut fixture, mut runs) = (Fixture::new(), Vec::<Run>::new());
        for _ in 0..40 {
            match random.random_range(0..10) {
                0..3 => runs.push(Run::start(&mut fixture, &mut random)),
                3..6 => {
                    for run in runs.iter_mut().filter(|run| run.marker.is_some()) {
                        if random.random_ratio(2, 3) {
                            fixture = run.finish(fixture, &mut random);
                        }
                    }
                }
                6 => fixture = fixture.restart(),
                7 => {
                    fixture.store.markers.record_outcomes().unwrap();
                    fixture.store.directory.clean_incoming().unwrap();
                }
                _ => check_seal(&mut fixture, &runs, seed),
            }
        }
    }
}

#[test]
fn undecided_publication_outlasts_the_cleanup_until_it_is_bound() {
    let mut fixture = Fixture::new();
    let staged = fixture.stage(&fixture.describe_source(&[])).unwrap();
    fixture
        .writer
        .adopt_publication(VERSION, staged.id)
        .unwrap();
    let path = fixture.store.directory.get_incoming_path(staged.id);
    let marker_path = path.with_extension("marker");
    fs::write(&marker_path, "s").unwrap();
    let mut fixture = fixture.restart();
    let failed = fixture.writer.list_failed_publications().unwrap();
    let sealed = Sealed::new(&fixture.content, &[(0..FILE_BYTES).into()]);

    fixture.writer.forget_publications(&failed).unwrap();
    assert!(marker_path.exists());
    fixture.writer.bind_parts(&sealed.get_records()).unwrap();
    fixture.writer.forget_publications(&failed).unwrap();

    assert_eq!(fixture.find_missing_bytes(&sealed), []);
    assert!(!marker_path.exists());
}
