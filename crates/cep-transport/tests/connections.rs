//! Handshakes between credentials of every role, of other clusters, and past their expiry.

use std::{
    os::unix::fs::PermissionsExt,
    time::{Duration, SystemTime},
};

use cep_transport::credentials::{self, Authority, DEFAULT_VALIDITY};
use cep_transport::credentials::{AUTHORITY_KEY_FILE, get_config_path};
use cep_transport::{
    Config, ConfigError, Connection, Endpoint, Error, Role, SchedulerAddress, Service,
    bind_listener,
};
use rustix::net::sockopt::tcp_user_timeout;

const MAX_FRAME_BYTES: usize = 8 << 20;

type ConnectResult = Result<Connection, Error>;

fn create_schedulers() -> Vec<SchedulerAddress> {
    vec!["a=localhost:1".parse().unwrap()]
}

fn create_authority() -> Authority {
    Authority::generate(&create_schedulers()).unwrap()
}

fn create_endpoint(authority: &Authority, role: Role) -> Endpoint {
    Endpoint::new(&authority.issue(role, "alice", DEFAULT_VALIDITY).unwrap()).unwrap()
}

/// Returns the results at the client and at the server.
async fn connect_pair(
    client: &Endpoint,
    server: &Endpoint,
    service: Service,
) -> (ConnectResult, ConnectResult) {
    let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
    let address = listener.local_addr().unwrap();
    tokio::join!(client.connect(address, service, MAX_FRAME_BYTES), async {
        let (socket, _) = listener.accept().await.unwrap();
        server.accept(socket, MAX_FRAME_BYTES).await
    })
}

#[tokio::test]
async fn only_sessions_have_a_kernel_timeout() {
    let authority = create_authority();
    let client = create_endpoint(&authority, Role::Reader);
    for (role, service) in [
        (Role::Node, Service::Data),
        (Role::Scheduler, Service::Session),
    ] {
        let (outbound, inbound) =
            connect_pair(&client, &create_endpoint(&authority, role), service).await;
        for connection in [outbound.unwrap(), inbound.unwrap()] {
            let stream = connection.writer.get_ref();
            let timeout_ms = stream
                .with_socket(|socket| tcp_user_timeout(socket))
                .unwrap();
            assert_eq!(
                timeout_ms > 0,
                service == Service::Session,
                "service={service}"
            );
        }
    }
}

#[tokio::test]
async fn each_service_accepts_exactly_its_roles() {
    let authority = create_authority();
    for service in [
        Service::Raft,
        Service::Session,
        Service::PrioritySession,
        Service::Data,
    ] {
        for (client_role, server_role) in Role::ALL
            .into_iter()
            .flat_map(|client| Role::ALL.map(|server| (client, server)))
        {
            let client = create_endpoint(&authority, client_role);
            let server = create_endpoint(&authority, server_role);
            let (outbound, inbound) = connect_pair(&client, &server, service).await;
            let is_permitted = match service {
                Service::Raft => client_role == Role::Scheduler && server_role == Role::Scheduler,
                Service::Session | Service::PrioritySession => server_role == Role::Scheduler,
                Service::Data => true,
            };
            if is_permitted {
                let inbound = inbound.unwrap();
                assert_eq!(
                    (&inbound.identity, inbound.service),
                    (client.identity(), service)
                );
                assert_eq!(&outbound.unwrap().identity, server.identity());
            } else {
                assert!(matches!(outbound, Err(Error::WrongRole { .. })));
                assert!(inbound.is_err(), "{service} {client_role} {server_role}");
            }
        }
    }
}

#[tokio::test]
async fn the_offered_service_is_known_before_the_handshake() {
    let endpoint = create_endpoint(&create_authority(), Role::Scheduler);
    for service in [Service::Raft, Service::Session] {
        let listener = bind_listener("127.0.0.1:0".parse().unwrap()).unwrap();
        let address = listener.local_addr().unwrap();
        let accept = async {
            let (socket, _) = listener.accept().await.unwrap();
            let is_raft = Service::Raft.is_offered_on(&socket).await.unwrap();
            assert_eq!(is_raft, service == Service::Raft);
            endpoint.accept(socket, MAX_FRAME_BYTES).await
        };
        tokio::try_join!(endpoint.connect(address, service, MAX_FRAME_BYTES), accept).unwrap();
    }
}

#[tokio::test]
async fn a_large_payload_crosses_a_connection_after_queued_frames() {
    let endpoint = create_endpoint(&create_authority(), Role::Reader);
    let (outbound, inbound) = connect_pair(&endpoint, &endpoint, Service::Data).await;
    let (mut writer, mut reader) = (outbound.unwrap().writer, inbound.unwrap().reader);
    let payload: Vec<u8> = (0..5_000_000u32).map(|index| (index % 251) as u8).collect();
    let sending = async {
        writer.queue(&1u8).unwrap();
        writer
            .queue_with_payload(&2u8, payload.to_vec().into())
            .unwrap();
        writer.flush().await.unwrap();
        writer.shutdown().await.unwrap();
    };
    let receiving = async {
        assert_eq!(reader.read::<u8>().await.unwrap(), 1);
        let (message, received) = reader.read_with_payload::<u8>().await.unwrap();
        assert!(message == 2 && received == payload);
        assert!(matches!(reader.read::<u8>().await, Err(Error::Closed)));
    };
    tokio::join!(sending, receiving);
}

#[tokio::test]
async fn a_credential_of_another_cluster_is_rejected_by_both_ends() {
    let client = create_endpoint(&create_authority(), Role::Scheduler);
    let server = create_endpoint(&create_authority(), Role::Scheduler);
    let (outbound, inbound) = connect_pair(&client, &server, Service::Session).await;
    assert!(matches!(outbound, Err(Error::WrongCluster)));
    assert!(inbound.is_err());
}

#[tokio::test]
async fn a_credential_that_expires_while_in_use_is_rejected() {
    let authority = create_authority();
    let expiry = SystemTime::now() + Duration::from_secs(3);
    let config = authority
        .issue_until(Role::Reader, "alice", expiry)
        .unwrap();
    let expiring = Endpoint::new(&config).unwrap();
    let valid = create_endpoint(&authority, Role::Reader);
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert!(matches!(
        Endpoint::new(&config),
        Err(Error::CredentialExpired)
    ));

    let (outbound, inbound) = connect_pair(&expiring, &valid, Service::Data).await;
    assert!(matches!(inbound, Err(Error::PeerCredentialExpired)));
    let first_read = outbound.unwrap().reader.read::<u8>().await;
    assert!(matches!(first_read, Err(Error::CredentialExpired)));
    let (outbound, _) = connect_pair(&valid, &expiring, Service::Data).await;
    assert!(matches!(outbound, Err(Error::PeerCredentialExpired)));
}

#[test]
fn init_writes_private_files_and_never_overwrites_them() {
    let directory = tempfile::tempdir().unwrap();
    credentials::init_cluster(directory.path(), &create_schedulers()).unwrap();
    for role in Role::ALL {
        let path = get_config_path(directory.path(), role);
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        let config = Config::load(path).unwrap();
        assert_eq!(Endpoint::new(&config).unwrap().identity().role, role);
        assert!(!format!("{config:?}").contains("PRIVATE KEY"));
    }
    let repeated = credentials::init_cluster(directory.path(), &create_schedulers());
    assert!(matches!(repeated, Err(ConfigError::AlreadyExists(_))));
}

#[test]
fn syntax_error_names_its_line_and_omits_its_content() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "format_version = 1\n\nprivate_key = secret\n").unwrap();
    let message = Config::load(&file).unwrap_err().to_string();
    assert!(message.contains("line 3: "), "{message}");
    assert!(!message.contains("secret"), "{message}");
}

#[test]
fn issuing_needs_a_privileged_configuration_a_valid_name_and_the_matching_key() {
    let [cluster, other_cluster] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    for directory in [&cluster, &other_cluster] {
        credentials::init_cluster(directory.path(), &create_schedulers()).unwrap();
    }
    let issue_reader = |issuer, name| {
        let path = get_config_path(cluster.path(), issuer);
        credentials::issue_credential(&path, Role::Reader, name, DEFAULT_VALIDITY)
    };
    let issued = issue_reader(Role::Scheduler, "bob@lab").unwrap();
    assert_eq!(issued.get_identity().unwrap().name, "bob@lab");
    assert!(matches!(
        issue_reader(Role::Reader, "bob"),
        Err(ConfigError::WrongRole { .. })
    ));
    for name in ["", "a:b", "-a", "a b", "../a"] {
        assert!(matches!(
            issue_reader(Role::Scheduler, name),
            Err(ConfigError::InvalidName(_))
        ));
    }
    let [key_path, other_key_path] =
        [&cluster, &other_cluster].map(|directory| directory.path().join(AUTHORITY_KEY_FILE));
    std::fs::copy(other_key_path, key_path).unwrap();
    assert!(matches!(
        issue_reader(Role::Scheduler, "bob"),
        Err(ConfigError::InvalidCredential { .. })
    ));
}

#[test]
fn malformed_or_repeated_scheduler_addresses_are_rejected() {
    for text in [
        "a",
        "a=host",
        "a=:1",
        "a=host:0",
        "a=host:65536",
        "=host:1",
        "a=ho st:1",
    ] {
        assert!(text.parse::<SchedulerAddress>().is_err(), "{text}");
    }
    let repeated = ["a=[::1]:7", "b=[::1]:7"].map(|text| text.parse().unwrap());
    assert!(matches!(
        Authority::generate(&repeated),
        Err(ConfigError::DuplicateScheduler(_))
    ));
}
