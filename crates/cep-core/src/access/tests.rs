use cep_layout::{NodeId, VersionId};
use cep_messages::access::{AccessChange, NameSet};
use cep_messages::catalog::{CatalogCommand, CatalogReply, Parent};
use cep_messages::log::{Applied, Author, Change, Command, CommandResult};
use cep_messages::publication::PublicationId;
use cep_messages::repair::SettingsChange;
use cep_messages::session::CallError;

use super::change_log::Action;
use super::{ChangeLog, MAX_REMOVED_VERSION_COUNT};
use crate::state_fixture::{StateFixture, VERSION};

/// The only name with the scheduler role.
const OPERATOR: &str = "operator";

/// Its `ocean@v1` was stored by a release without owners.
impl StateFixture {
    fn apply_change(&mut self, name: &str, change: Change) -> CommandResult {
        let author = Author {
            name: name.to_owned(),
            is_scheduler: name == OPERATOR,
        };
        self.apply(Command::Authored {
            author,
            time: self.time,
            epoch_number: 0,
            change,
        })
    }

    fn open_as(&mut self, author: &str, name: &str) -> Result<VersionId, CallError> {
        let (name, nonce) = (name.parse().unwrap(), [0; 3]);
        let command = CatalogCommand::OpenWithNonce { name, nonce };
        self.apply_change(author, Change::Catalog(command))
            .map(get_opened_id)
    }

    fn remove_as(&mut self, author: &str, name: &str) -> CommandResult {
        let (name, nonce) = (name.parse().unwrap(), self.log_index);
        self.apply_change(
            author,
            Change::Catalog(CatalogCommand::Remove { name, nonce }),
        )
    }

    fn set_as(&mut self, author: &str, dataset: &str, access: AccessChange) -> CommandResult {
        let change = Change::Dataset {
            dataset: dataset.to_owned(),
            settings: SettingsChange::default(),
            access,
        };
        self.apply_change(author, change)
    }

    fn get_owner(&self, dataset: &str) -> Option<String> {
        self.state.access.get_rules(dataset).owner
    }

    fn list_granted_names(&self, version: VersionId) -> Option<NameSet> {
        let table = self.state.access.build_grants();
        Some(table.find_grant(version)?.names.clone())
    }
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
    fixture.remove_as("bob", "ocean@v2").unwrap();
    (fixture.set_as(OPERATOR, "ocean", create_owner_change("ann"))).unwrap();
    assert_denied(fixture.remove_as("bob", "ocean@v1"));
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
fn grants_cover_stored_new_and_removed_versions_under_every_id() {
    let mut fixture = StateFixture::new();
    (fixture.set_as(OPERATOR, "ocean", create_reader_change("cat"))).unwrap();
    (fixture.set_as(OPERATOR, "ocean", create_owner_change("ann"))).unwrap();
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
    let child = get_opened_id(fixture.apply_change("ann", open_child).unwrap());
    let other = fixture.open_as("ann", "ocean-2@v1").unwrap();

    for name in ["ocean@v1", "ocean@v2"] {
        let revision = fixture.state.access.get_grant_revision();
        fixture.remove_as("ann", name).unwrap();
        fixture.state = cep_messages::decode(&cep_messages::encode(&fixture.state)).unwrap();

        assert!(fixture.state.access.get_grant_revision() > revision);
        for id in [
            VERSION,
            VERSION.with_cell_shift(20).select_all_files(),
            child,
        ] {
            assert_eq!(fixture.list_granted_names(id), parse_names("ann cat"));
        }
        assert_eq!(fixture.list_granted_names(other), None);
    }
    let change = AccessChange {
        readers: Some(None),
        ..AccessChange::default()
    };
    fixture.set_as("ann", "ocean", change).unwrap();
    assert!(fixture.state.access.build_grants().versions.is_empty());
}

#[test]
fn peer_keeps_the_grants_that_a_restore_has_lost_until_the_readers_are_set() {
    let mut fixture = StateFixture::new();
    (fixture.set_as("ann", "ice", create_reader_change("cat eve"))).unwrap();
    let backup = fixture.state.clone();
    let lost = fixture.open_as("ann", "ice@v1").unwrap();
    // The leader's clock is far ahead.
    fixture.time += 1_000_000;
    (fixture.set_as("ann", "ice", create_reader_change("cat"))).unwrap();
    let mut known = fixture.state.access.build_grants();
    (fixture.state, fixture.time) = (backup, 0);
    let new = fixture.open_as("ann", "ice@v2").unwrap();

    let all = AccessChange {
        readers: Some(None),
        ..AccessChange::default()
    };
    for (access, expected) in [
        (AccessChange::default(), parse_names("ann cat")),
        (create_reader_change("dan"), parse_names("ann dan")),
        (all, None),
    ] {
        let command = Command::Authored {
            author: Author {
                name: "ann".to_owned(),
                is_scheduler: false,
            },
            time: 0,
            epoch_number: 1,
            change: Change::Dataset {
                dataset: "ice".to_owned(),
                settings: SettingsChange::default(),
                access,
            },
        };
        fixture.apply(command).unwrap();
        let previous = known.clone();
        known = known.merge_table(&fixture.state.access.build_grants());

        assert_eq!(known.merge_table(&previous), known);
        for version in [lost, new] {
            let names = known.find_grant(version).map(|grant| grant.names.clone());
            assert_eq!(names, expected);
        }
    }
}

#[test]
fn grants_of_removed_versions_are_bounded() {
    let mut fixture = StateFixture::new();
    (fixture.set_as("ann", "ice", create_reader_change(""))).unwrap();
    let versions = Vec::from_iter((0..=MAX_REMOVED_VERSION_COUNT).map(|_| {
        let version = fixture.open_as("ann", "ice@v1").unwrap();
        fixture.remove_as("ann", "ice@v1").unwrap();
        version
    }));

    let table = fixture.state.access.build_grants();
    assert!(table.versions.keys().eq(&versions[1..]));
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
        log.append_entry(0, author, Action::Repeated("publish".into()));
    }
    log.append_entry(0, "ann", Action::Single("seal".into()));
    log.append_entry(0, "ann", Action::Repeated("publish".into()));
    assert_eq!(
        Vec::from_iter(log.list_entries(0).iter().map(|it| it.count)),
        [2, 1, 1, 1]
    );

    for _ in 0..100 {
        log.append_entry(0, "ann", Action::Single("x".repeat(100_000)));
    }
    let list_numbers = |after| Vec::from_iter(log.list_entries(after).iter().map(|it| it.number));
    assert_eq!(list_numbers(0), Vec::from_iter(22..28));
    assert_eq!(list_numbers(102), [103, 104]);
    assert!(list_numbers(104).is_empty());
}
