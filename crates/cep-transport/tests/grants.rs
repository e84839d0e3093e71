//! Which grants a process accepts from other peers, and which datasets it serves by them.

use cep_messages::access::{
    Grant, GrantList, GrantRevision, GrantTable, RuleRevisions, SignedGrant,
};
use cep_messages::revocation::Revocations;
use cep_transport::credentials::{Authority, DEFAULT_VALIDITY};
use cep_transport::{Endpoint, Role};

fn create_authority() -> Authority {
    Authority::generate(&["a=localhost:1".parse().unwrap()]).unwrap()
}

fn create_endpoint(authority: &Authority, role: Role, name: &str) -> Endpoint {
    Endpoint::new(&authority.issue(role, name, DEFAULT_VALIDITY).unwrap()).unwrap()
}

fn create_grant(dataset: &str, revision: GrantRevision, reader: &str) -> Grant {
    let mut grant = Grant {
        dataset: dataset.to_owned(),
        revisions: RuleRevisions::from_revision(revision),
        ..Grant::default()
    };
    grant.rules.readers = Some([reader.to_owned()].into());
    grant
}

/// Returns a grant of `ocean` to `reader`.
fn sign_grant(signer: &Endpoint, revision: GrantRevision, reader: &str) -> SignedGrant {
    (signer.grants()).sign_grant(create_grant("ocean", revision, reader))
}

#[test]
fn only_a_later_grant_of_a_valid_scheduler_replaces_the_known_one() {
    let authority = create_authority();
    let create = |role, name| create_endpoint(&authority, role, name);
    let (server, eve) = (create(Role::Node, "node"), create(Role::Reader, "eve"));
    let sign = |revision, reader| sign_grant(&create(Role::Scheduler, "a"), revision, reader);
    let mut revocations = Revocations::default();
    revocations.insert("retired", u64::MAX);
    server.add_revocations(&revocations);
    (server.grants()).add_confirmed([sign(2, "ann")].iter().collect());
    let foreign_scheduler = create_endpoint(&create_authority(), Role::Scheduler, "a");
    let may_read = || (server.grants().get_known()).permits_read(eve.identity(), "ocean");
    let grant = create_grant("ocean", 3, "eve");

    for (case, signed) in [
        ("earlier", sign(1, "eve")),
        ("equal", sign(2, "eve")),
        (
            "relabeled",
            SignedGrant {
                grant: grant.clone(),
                ..sign(1, "eve")
            },
        ),
        (
            "changed",
            SignedGrant {
                grant,
                ..sign(3, "ann")
            },
        ),
        (
            "publisher",
            sign_grant(&create(Role::Publisher, "eve"), 3, "eve"),
        ),
        (
            "revoked",
            sign_grant(&create(Role::Scheduler, "retired"), 3, "eve"),
        ),
        ("other cluster", sign_grant(&foreign_scheduler, 3, "eve")),
    ] {
        server.add_relayed_grants(&[signed]);
        assert!(!may_read(), "{case}");
    }
    server.add_relayed_grants(&[sign(3, "eve")]);
    assert!(may_read());
}

#[test]
fn process_serves_a_restricted_dataset_only_to_nodes_until_a_leader_has_sent_its_table() {
    let authority = create_authority();
    let create = |role| create_endpoint(&authority, role, "ann");
    let (server, signed) = (
        create(Role::Node),
        sign_grant(&create(Role::Scheduler), 1, "ann"),
    );
    let list_permissions = || {
        let known = server.grants().get_known();
        [
            (Role::Node, "ocean"),
            (Role::Reader, "ice"),
            (Role::Reader, "ocean"),
        ]
        .map(|(role, dataset)| known.permits_read(create(role).identity(), dataset))
    };

    server.grants().add_trusted([signed.clone()]);
    assert_eq!(list_permissions(), [true, false, false]);
    let table = server.grants().get_known().table.clone();
    server.grants().add_stored(table);
    server.add_relayed_grants(&[sign_grant(&create(Role::Scheduler), 2, "ann")]);
    assert_eq!(list_permissions(), [true, true, false]);
    let offered = server.grants().add_confirmed([signed].iter().collect());
    assert_eq!(list_permissions(), [true, true, true]);
    assert_eq!(
        Vec::from_iter(offered.iter().map(|it| it.grant.revisions.readers)),
        [2]
    );
}

#[test]
fn change_has_only_the_new_grants_and_revocations() {
    let scheduler = create_endpoint(&create_authority(), Role::Scheduler, "a");
    let mut grants =
        Vec::from_iter((0..100).map(|index| create_grant(&format!("d{index}"), 1, "ann")));
    let sign_table = |revision, grants: &Vec<Grant>| {
        scheduler.grants().sign_table(revision, || grants.clone());
        scheduler.grants().get_known().table.clone()
    };
    let previous = sign_table(1, &grants);
    grants[7] = create_grant("d7", 2, "bob");
    let table = sign_table(2, &grants);

    let changes = table.list_changes(&previous).into_grants();
    assert_eq!(
        Vec::from_iter(changes.into_iter().map(|it| it.grant)),
        grants[7..8]
    );
    let whole: GrantList = table.list_changes(&GrantTable::default());
    assert!(
        cep_messages::encode(&whole).len() < 100 * 100,
        "the certificate is repeated"
    );
    assert!(
        whole
            .into_grants()
            .iter()
            .all(|it| scheduler.verify_grant(it))
    );

    scheduler.grants().discard_later_table(1);
    assert_eq!(sign_table(1, &Vec::new()), GrantTable::default());

    let create_list = |entries: &[(&str, u64)]| {
        let mut list = Revocations::default();
        entries
            .iter()
            .for_each(|&(name, time)| _ = list.insert(name, time));
        list
    };
    let previous = create_list(&[("b", 1), ("d", 1), ("e", 1)]);
    let current = create_list(&[("a", 2), ("b", 1), ("c", 2), ("d", 2), ("e", 1)]);
    assert_eq!(
        current.list_changes(&previous),
        create_list(&[("a", 2), ("c", 2), ("d", 2)])
    );
}

#[test]
fn outdated_grant_replaces_no_field_with_an_equal_revision() {
    let scheduler = create_endpoint(&create_authority(), Role::Scheduler, "a");
    // Logs of format 5 have changed a list of publishers without a revision.
    let (mut outdated, mut current) = (
        create_grant("ocean", 0, "ann"),
        create_grant("ocean", 0, "ann"),
    );
    outdated.rules.publishers = Some(["bob".to_owned()].into());
    current.revisions.readers = 1;
    let mut table = GrantTable::default();

    for grant in [&outdated, &current, &outdated] {
        table.insert_grant(scheduler.grants().sign_grant(grant.clone()));
    }

    assert_eq!(table.get_grant("ocean").unwrap().merged, current);
}
