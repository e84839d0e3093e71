use cep_layout::{NodeId, VersionId};
use cep_messages::access::{AccessChange, Grant, GrantTable, NameSet, SignedGrant};
use cep_messages::catalog::{CatalogCommand, CatalogReply, Parent};
use cep_messages::log::{Applied, Author, Change, Command, CommandResult};
use cep_messages::publication::PublicationId;
use cep_messages::repair::SettingsChange;
use cep_messages::session::CallError;

use super::change_log::Action;
use super::grants::MAX_UNRESTRICTED_GRANT_COUNT;
use super::{ChangeLog, DEFAULT_PUBLISHER_NAME};
use crate::state_fixture::StateFixture;

/// The only name with the scheduler role.
const OPERATOR: &str = "operator";

/// Its `ocean@v1` was stored by a release without owners.
impl StateFixture {
    fn apply_change(&mut self, name: &str, change: Change) -> CommandResult {
        self.apply_in_epoch(0, name, change)
    }

    fn apply_in_epoch(&mut self, epoch_number: u64, name: &str, change: Change) -> CommandResult {
        self.apply(Command::Authored {
            author: create_author(name),
            time: self.time,
            epoch_number,
            change,
        })
    }

    fn apply_format_5(&mut self, name: &str, change: Change) -> CommandResult {
        self.apply(Command::AuthoredV5 {
            author: create_author(name),
            time: self.time,
            epoch_number: 0,
            change,
        })
    }

    fn open_as(&mut self, author: &str, name: &str) -> Result<VersionId, CallError> {
        (self.apply_change(author, create_opening(name))).map(get_opened_id)
    }

    fn remove_as(&mut self, author: &str, name: &str) -> CommandResult {
        let (name, nonce) = (name.parse().unwrap(), self.log_index);
        self.apply_change(
            author,
            Change::Catalog(CatalogCommand::Remove { name, nonce }),
        )
    }

    fn set_as(&mut self, author: &str, dataset: &str, access: AccessChange) -> CommandResult {
        self.apply_change(author, create_dataset_change(dataset, access))
    }

    fn get_owner(&self, dataset: &str) -> Option<String> {
        self.state.access.get_rules(dataset).owner
    }

    /// Adds the announced grants to the `table` of a peer.
    fn announce_grants(&self, table: &mut GrantTable) {
        for grant in self.state.access.list_grants() {
            let (certificate, signature) = Default::default();
            table.insert_grant(SignedGrant {
                grant,
                certificate,
                signature,
            });
        }
    }
}

fn create_author(name: &str) -> Author {
    Author {
        name: name.to_owned(),
        is_scheduler: name == OPERATOR,
    }
}

fn create_opening(name: &str) -> Change {
    let (name, nonce) = (name.parse().unwrap(), [0; 3]);
    Change::Catalog(CatalogCommand::OpenWithNonce { name, nonce })
}

fn create_dataset_change(dataset: &str, access: AccessChange) -> Change {
    Change::Dataset {
        dataset: dataset.to_owned(),
        settings: SettingsChange::default(),
        access,
    }
}

/// Returns those of some names that read `ice` by `table`.
fn list_readers(table: &GrantTable) -> String {
    let Grant { rules, .. } = &table.get_grant("ice").unwrap().merged;
    let names = ["ann", "bob", "cat", "dan", "eve"].into_iter();
    Vec::from_iter(names.filter(|name| rules.check_reader(name, "ice").is_ok())).join(" ")
}

fn get_opened_id(applied: Applied) -> VersionId {
    match applied {
        Applied::Catalog(reply) => match *reply {
            CatalogReply::Opened(version) => version,
            other => panic!("expected an open version, got {other:?}"),
        },
        other => panic!("expected a catalog reply, got {other:?}"),
    }
}

fn parse_names(text: &str) -> Option<NameSet> {
    Some(text.split_whitespace().map(str::to_owned).collect())
}

fn create_reader_change(names: &str) -> AccessChange {
    AccessChange {
        readers: Some(parse_names(names)),
        ..AccessChange::default()
    }
}

fn create_publisher_change(names: &str) -> AccessChange {
    AccessChange {
        publishers: Some(parse_names(names)),
        ..AccessChange::default()
    }
}

fn create_owner_change(name: &str) -> AccessChange {
    AccessChange {
        owner: Some(name.to_owned()),
        ..AccessChange::default()
    }
}

#[track_caller]
fn assert_denied<T: std::fmt::Debug>(result: Result<T, CallError>) {
    assert!(matches!(result, Err(CallError::Denied(_))), "{result:?}");
}

#[test]
fn unrestricted_name_accepts_every_publisher_and_protects_versions_and_settings() {
    let mut fixture = StateFixture::new();
    for (author, name) in [
        ("ann", "ice@a"),
        ("bob", "ice@b"),
        ("bob", "ice@c"),
        ("bob", "ice@d"),
    ] {
        fixture.open_as(author, name).unwrap();
    }

    assert_eq!(fixture.get_owner("ice").unwrap(), "ann");
    assert_denied(fixture.remove_as("bob", "ice@a"));
    assert_denied(fixture.set_as("bob", "ice", create_reader_change("bob")));
    for (author, name) in [
        ("bob", "ice@b"),
        ("ann", "ice@c"),
        (OPERATOR, "ice@d"),
        ("ann", "ice@a"),
    ] {
        fixture.remove_as(author, name).unwrap();
    }
    fixture.open_as("bob", "ice@a").unwrap();
    assert_eq!(fixture.get_owner("ice").unwrap(), "ann");
    assert_eq!(fixture.state.access.get_grant_revision(), 0);
}

#[test]
fn stored_name_has_no_owner_until_a_scheduler_credential_sets_one() {
    let mut fixture = StateFixture::new();
    fixture.seal_version("ocean@v2".parse().unwrap());
    fixture.open_as("ann", "ocean@v3").unwrap();

    assert_eq!(fixture.get_owner("ocean"), None);
    assert_denied(fixture.set_as("ann", "ocean", create_owner_change("ann")));
    assert_denied(fixture.remove_as("bob", "ocean@v3"));
    assert_denied(fixture.remove_as("bob", "ocean@v2"));
    fixture
        .remove_as(DEFAULT_PUBLISHER_NAME, "ocean@v2")
        .unwrap();
    (fixture.set_as(OPERATOR, "ocean", create_owner_change("ann"))).unwrap();
    assert_denied(fixture.remove_as(DEFAULT_PUBLISHER_NAME, "ocean@v1"));
    fixture.remove_as("ann", "ocean@v1").unwrap();
    // A name that only starts like a stored one is new.
    fixture.open_as("bob", "oce@v1").unwrap();
    assert_eq!(fixture.get_owner("oce").unwrap(), "bob");
}

#[test]
fn restriction_ends_the_publications_that_others_have_started() {
    let mut fixture = StateFixture::new();
    (fixture.set_as("ann", "ice", create_publisher_change("bob"))).unwrap();
    assert_denied(fixture.open_as("eve", "ice@v1"));
    let version = fixture.open_as("bob", "ice@v1").unwrap();
    assert_denied(fixture.set_as("bob", "ice", create_owner_change("bob")));

    (fixture.set_as("bob", "ice", create_publisher_change(""))).unwrap();

    let command = CatalogCommand::StartPublication {
        version,
        node: NodeId(1),
        source: String::new(),
        publication: PublicationId(1),
        part: None,
    };
    assert_denied(fixture.apply_change("bob", Change::Catalog(command.clone())));
    assert_denied(fixture.remove_as("bob", "ice@v1"));
    fixture
        .apply_change("ann", Change::Catalog(command))
        .unwrap();
    fixture.state.access.check_reader("eve", "ice").unwrap();
}

#[test]
fn name_that_a_scheduler_credential_has_set_is_not_claimed() {
    let mut fixture = StateFixture::new();
    (fixture.set_as(OPERATOR, "ice", create_publisher_change("bob"))).unwrap();
    (fixture.set_as(OPERATOR, "air", AccessChange::default())).unwrap();
    let stored = create_dataset_change("soil", create_publisher_change("bob"));
    fixture.apply_format_5(OPERATOR, stored).unwrap();

    for dataset in ["ice", "air", "soil"] {
        fixture.open_as("bob", &format!("{dataset}@v1")).unwrap();
        (fixture.set_as(OPERATOR, dataset, create_publisher_change(""))).unwrap();
        assert_denied(fixture.set_as("bob", dataset, create_reader_change("bob")));
    }
}

#[test]
fn rules_survive_a_snapshot_and_keep_a_reader_from_opening_a_child() {
    let mut fixture = StateFixture::new();
    (fixture.set_as(OPERATOR, "ocean", create_reader_change("cat"))).unwrap();
    (fixture.set_as(OPERATOR, "ocean", create_owner_change("ann"))).unwrap();
    let grants = fixture.state.access.list_grants();

    fixture.state = cep_messages::decode(&cep_messages::encode(&fixture.state)).unwrap();

    assert_eq!(fixture.state.access.list_grants(), grants);
    assert_denied(fixture.state.access.check_reader("eve", "ocean"));
    let open_child = Change::Catalog(CatalogCommand::OpenChild {
        name: "ocean@v2".parse().unwrap(),
        nonce: [0; 3],
        parent: Parent {
            name: "ocean@v1".parse().unwrap(),
            removed_paths: Vec::new(),
        },
        publication: None,
    });
    assert_denied(fixture.apply_change("cat", open_child.clone()));
    fixture.apply_change("ann", open_child).unwrap();
}

#[test]
fn entries_of_format_5_keep_their_results() {
    let mut fixture = StateFixture::new();
    let access = AccessChange {
        readers: Some(parse_names("cat")),
        ..create_publisher_change("bob")
    };
    (fixture.apply_format_5(OPERATOR, create_dataset_change("ice", access))).unwrap();
    let revision = fixture.state.access.get_grant_revision();
    let (name, nonce) = ("ocean@v1".parse().unwrap(), 1);

    (fixture.apply_format_5("bob", create_opening("ice@v1"))).unwrap();
    (fixture.apply_format_5(
        "bob",
        Change::Catalog(CatalogCommand::Remove { name, nonce }),
    ))
    .unwrap();

    assert_eq!(fixture.get_owner("ice").unwrap(), "bob");
    assert_eq!(fixture.state.access.get_grant_revision(), revision + 1);
}

#[test]
fn versions_do_not_change_the_grants_or_the_size_of_the_state() {
    let mut fixture = StateFixture::new();
    (fixture.set_as("ann", "ice", create_reader_change("cat"))).unwrap();
    let before = cep_messages::encode(&fixture.state.access.grants);

    for index in 0..100 {
        fixture.open_as("ann", &format!("ice@v{index}")).unwrap();
    }
    fixture.remove_as("ann", "ice@v0").unwrap();

    assert_eq!(cep_messages::encode(&fixture.state.access.grants), before);
}

#[test]
fn each_rule_that_a_restore_has_lost_stays_until_it_is_set() {
    let all = AccessChange {
        readers: Some(None),
        ..AccessChange::default()
    };
    for (access, expected) in [
        (AccessChange::default(), "ann cat"),
        (create_publisher_change("dan"), "ann cat dan"),
        (create_owner_change("dan"), "cat dan"),
        (create_reader_change("dan"), "ann dan"),
        (all, "ann bob cat dan eve"),
    ] {
        for is_adopted_first in [false, true] {
            let (mut fixture, mut known) = (StateFixture::new(), GrantTable::default());
            let set_lists = |fixture: &mut StateFixture, readers, publishers| {
                (fixture.set_as("ann", "ice", create_reader_change(readers))).unwrap();
                (fixture.set_as("ann", "ice", create_publisher_change(publishers))).unwrap();
            };
            set_lists(&mut fixture, "cat eve", "bob");
            let backup = fixture.state.clone();
            // The leader's clock is far ahead.
            fixture.time += 1_000_000;
            set_lists(&mut fixture, "cat", "");
            fixture.announce_grants(&mut known);
            let lost = Change::AdoptGrant(fixture.state.access.get_grant("ice"));
            (fixture.state, fixture.time) = (backup, 0);
            let mut changes = [create_dataset_change("ice", access.clone()), lost];
            changes.rotate_left(usize::from(is_adopted_first));

            for change in changes {
                fixture.apply_in_epoch(1, OPERATOR, change).unwrap();
                fixture.announce_grants(&mut known);
                assert!(!list_readers(&known).contains("eve") || expected.contains("eve"));
            }

            let mut new_peer = GrantTable::default();
            fixture.announce_grants(&mut new_peer);
            assert_eq!(list_readers(&known), expected);
            assert_eq!(known, new_peer);
        }
    }
}

#[test]
fn list_that_is_set_between_a_restore_and_its_new_epoch_beats_the_lost_one() {
    // The clock of the backup's leader may have been ahead.
    for (backup_time, is_set_again, expected) in [
        (10, true, "ann dan"),
        (10, false, "ann cat"),
        (1000, false, "ann cat"),
    ] {
        let (mut fixture, mut known) = (StateFixture::new(), GrantTable::default());
        let set_readers = |fixture: &mut StateFixture, epoch_number, time, names| {
            fixture.time = time;
            let change = create_dataset_change("ice", create_reader_change(names));
            fixture.apply_in_epoch(epoch_number, "ann", change).unwrap();
            fixture.state.access.get_grant("ice")
        };
        set_readers(&mut fixture, 0, backup_time, "eve");
        let backup = fixture.state.clone();
        let lost = [(1, 20, "bob"), (2, 30, "cat")]
            .map(|(epoch, time, names)| set_readers(&mut fixture, epoch, time, names));
        fixture.announce_grants(&mut known);
        fixture.state = backup;
        if is_set_again {
            set_readers(&mut fixture, 0, 40, "dan");
        }

        for offer in &lost {
            let mut grant = fixture.state.access.get_grant("ice");
            grant.adopt_lost_fields(offer);
            (fixture.apply_in_epoch(3, OPERATOR, Change::AdoptGrant(grant))).unwrap();
        }

        fixture.announce_grants(&mut known);
        assert_eq!(list_readers(&known), expected);
        let merged = &known.get_grant("ice").unwrap().merged;
        assert_eq!(*merged, fixture.state.access.get_grant("ice"));
    }
}

#[test]
fn earlier_list_is_not_adopted_when_its_end_is_no_longer_announced() {
    let mut fixture = StateFixture::new();
    (fixture.set_as("ann", "ice", create_reader_change("cat"))).unwrap();
    let earlier = fixture.state.access.get_grant("ice");
    let all = AccessChange {
        readers: Some(None),
        ..AccessChange::default()
    };
    let others = (0..MAX_UNRESTRICTED_GRANT_COUNT).map(|index| format!("other-{index}"));
    for dataset in std::iter::once("ice".to_owned()).chain(others) {
        fixture.set_as("ann", &dataset, all.clone()).unwrap();
    }

    (fixture.apply_change(OPERATOR, Change::AdoptGrant(earlier))).unwrap();

    let access = &fixture.state.access;
    assert_eq!(access.list_grants().len(), MAX_UNRESTRICTED_GRANT_COUNT);
    access.check_reader("eve", "ice").unwrap();
}

#[test]
fn invalid_change_applies_no_part_and_is_not_logged() {
    let mut fixture = StateFixture::new();
    let before = cep_messages::encode(&fixture.state);
    let many_names = Vec::from_iter((0..5000).map(|index| format!("{index:064}")));
    let contradiction = AccessChange {
        publishers: Some(None),
        ..create_reader_change("cat")
    };

    for (copy_count, access) in [
        (0, create_reader_change("cat")),
        (2, create_reader_change(&many_names.join(" "))),
        (2, contradiction),
    ] {
        let change = Change::Dataset {
            dataset: "ice".to_owned(),
            settings: SettingsChange {
                copy_count: Some(Some(copy_count)),
                repair_delay: None,
            },
            access,
        };
        let result = fixture.apply_change("ann", change);
        assert!(matches!(result, Err(CallError::Invalid(_))), "{result:?}");
        assert_eq!(cep_messages::encode(&fixture.state), before);
    }
}

#[test]
fn log_counts_repeated_actions_and_keeps_the_latest_entries_in_pages() {
    let mut log = ChangeLog::default();
    for author in ["ann", "bob", "ann"] {
        log.append_entry(0, 0, author, Action::Repeated("publish".into()));
    }
    log.append_entry(0, 0, "ann", Action::Single("seal".into()));
    log.append_entry(0, 0, "ann", Action::Repeated("publish".into()));
    assert_eq!(
        Vec::from_iter(log.list_entries(0).iter().map(|it| it.count)),
        [2, 1, 1, 1]
    );

    for _ in 0..100 {
        log.append_entry(0, 0, "ann", Action::Single("x".repeat(100_000)));
    }
    let list_numbers = |after| Vec::from_iter(log.list_entries(after).iter().map(|it| it.number));
    assert_eq!(list_numbers(0), Vec::from_iter(22..28));
    assert_eq!(list_numbers(102), [103, 104]);
    assert!(list_numbers(104).is_empty());
}

#[test]
fn log_numbers_follow_the_time_and_a_later_cursor_is_refused() {
    let mut log = ChangeLog::default();
    for time in [500, 500, 400, 900] {
        log.append_entry(time, time, "ann", Action::Single("seal".into()));
    }
    let numbers = Vec::from_iter(log.list_entries(0).iter().map(|it| it.number));
    assert_eq!(numbers, [500, 501, 502, 900]);
    let results =
        [(900, 0), (950, 950), (951, 950)].map(|(after, time)| log.check_cursor(after, time));
    assert_eq!(results.map(|result| result.is_ok()), [true, true, false]);
}
