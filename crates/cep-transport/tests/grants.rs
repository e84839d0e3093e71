//! Which tables of grants a process accepts from other peers.

use cep_layout::VersionId;
use cep_messages::access::{Grant, GrantRevision, GrantTable, SignedGrants};
use cep_messages::revocation::Revocations;
use cep_transport::credentials::{Authority, DEFAULT_VALIDITY};
use cep_transport::{Endpoint, Role};

const VERSION: VersionId = VersionId(7);

fn create_authority() -> Authority {
    Authority::generate(&["a=localhost:1".parse().unwrap()]).unwrap()
}

fn create_endpoint(authority: &Authority, role: Role, name: &str) -> Endpoint {
    Endpoint::new(&authority.issue(role, name, DEFAULT_VALIDITY).unwrap()).unwrap()
}

/// Returns a table that grants [`VERSION`] to `reader`.
fn sign_table(signer: &Endpoint, revision: GrantRevision, reader: &str) -> SignedGrants {
    signer.grants().add_own(revision, || GrantTable {
        revision,
        grants: vec![Grant {
            dataset: "ocean".to_owned(),
            names: [reader.to_owned()].into(),
            revision,
        }],
        versions: [(VERSION, 0)].into(),
        public_datasets: Default::default(),
    });
    signer.grants().get_known().signed.clone()
}

#[test]
fn only_a_later_table_of_a_valid_scheduler_replaces_the_known_one() {
    let authority = create_authority();
    let create = |role, name| create_endpoint(&authority, role, name);
    let (server, eve) = (create(Role::Node, "node"), create(Role::Reader, "eve"));
    let sign = |revision, reader| sign_table(&create(Role::Scheduler, "a"), revision, reader);
    let mut revocations = Revocations::default();
    revocations.insert("retired", u64::MAX);
    server.add_revocations(&revocations);
    server.grants().add_trusted(sign(2, "ann"), true);
    let foreign_scheduler = create_endpoint(&create_authority(), Role::Scheduler, "a");
    let may_read = || (server.grants().get_known()).permits_read(eve.identity(), VERSION);

    for (case, grants) in [
        ("earlier", sign(1, "eve")),
        (
            "relabeled",
            SignedGrants {
                revision: 3,
                ..sign(1, "eve")
            },
        ),
        (
            "changed",
            SignedGrants {
                table: sign(3, "eve").table,
                ..sign(3, "ann")
            },
        ),
        (
            "publisher",
            sign_table(&create(Role::Publisher, "eve"), 3, "eve"),
        ),
        (
            "revoked",
            sign_table(&create(Role::Scheduler, "retired"), 3, "eve"),
        ),
        ("other cluster", sign_table(&foreign_scheduler, 3, "eve")),
    ] {
        server.add_relayed_grants(grants);
        assert!(!may_read(), "{case}");
    }
    server.add_relayed_grants(sign(3, "eve"));
    assert!(may_read());
}

#[test]
fn process_serves_only_nodes_until_a_leader_has_sent_its_table() {
    let authority = create_authority();
    let create = |role| create_endpoint(&authority, role, "ann");
    let (relay, signed) = (
        create(Role::Reader),
        sign_table(&create(Role::Scheduler), 1, "ann"),
    );
    let may_read =
        |role| (relay.grants().get_known()).permits_read(create(role).identity(), VERSION);

    relay.add_relayed_grants(signed.clone());
    relay.grants().add_trusted(signed.clone(), false);
    assert_eq!([Role::Reader, Role::Node].map(may_read), [false, true]);
    relay.grants().add_trusted(signed, true);
    assert!(may_read(Role::Reader));
}
