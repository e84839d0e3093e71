//! Each call that changes state is repeated after an opposite command and an election, as after a lost reply.

use cep_layout::{NodeId, VersionName};
use cep_messages::access::AccessChange;
use cep_messages::admin::AdminCall;
use cep_messages::catalog::{CatalogCall, Parent, PublishRequest, SealId, SealOptions};
use cep_messages::operation::{Attempt, OperationId};
use cep_messages::publication::PublicationId;
use cep_messages::repair::SettingsChange;
use cep_messages::replication::ReplicationCall;
use cep_messages::session::{Call, CallError, FromScheduler, MAX_FRAME_BYTES, Reply, ToScheduler};
use cep_transport::credentials::get_config_path;
use cep_transport::{Config, Endpoint, Role, Service};

use crate::harness::{Cluster, wait_for, wait_until};

struct Fixture {
    cluster: Cluster,
    runtime: tokio::runtime::Runtime,
    /// The first attempts, with their senders and replies.
    calls: Vec<(Role, Call, String)>,
}

impl Fixture {
    /// Starts a cluster in which node-0 holds `ocean@v1`, with the files `a` and `b`.
    fn start() -> Self {
        let cluster = Cluster::start(2);
        cluster.write_file("data/a", "first");
        cluster.write_file("data/b", "second");
        let fixture = Self {
            cluster,
            runtime: tokio::runtime::Runtime::new().unwrap(),
            calls: Vec::new(),
        };
        fixture.run_commands(&[
            "publish ocean@v1 data --node cluster/node-0",
            "seal ocean@v1",
        ]);
        fixture
    }

    fn run_commands(&self, commands: &[&str]) {
        for command in commands {
            self.cluster.cep(command).expect_success();
        }
    }

    fn get_node_id(&self, name: &str) -> NodeId {
        let status = self.cluster.get_status();
        let mut nodes = status["nodes"].as_array().unwrap().iter();
        let node = nodes.find(|node| node["name"] == name).unwrap();
        NodeId(u64::from_str_radix(node["id"].as_str().unwrap(), 16).unwrap())
    }

    /// Sends `call` to the leader, and returns its successful reply as text.
    fn send_call(&self, role: Role, call: &Call) -> String {
        let config =
            Config::load(get_config_path(&self.cluster.get_path("cluster"), role)).unwrap();
        let exchange = async |leader: String| -> Option<Result<Reply, CallError>> {
            let replica = config.schedulers.iter().find(|it| it.name == leader)?;
            let endpoint = Endpoint::new(&config).unwrap();
            let connection = endpoint.connect(&replica.address, Service::Session, MAX_FRAME_BYTES);
            let mut connection = connection.await.ok()?;
            let message = ToScheduler::Call {
                id: 1,
                call: call.clone(),
            };
            connection.writer.send(&message).await.ok()?;
            loop {
                if let FromScheduler::Reply { result, .. } = connection.reader.read().await.ok()? {
                    return Some(result);
                }
            }
        };
        let result = wait_for("an answer of the leader", || {
            let result = self.runtime.block_on(exchange(self.cluster.find_leader()));
            result.filter(|result| !matches!(result, Err(CallError::Retry(_))))
        });
        format!(
            "{:?}",
            result.unwrap_or_else(|error| panic!("{call:?}: {error}"))
        )
    }

    fn send_first_attempt(&mut self, role: Role, call: impl Into<Call>) {
        let call = call.into().with_attempt(Attempt {
            operation: OperationId(rand::random()),
            repetition_delay_s: Some(1),
        });
        let reply = self.send_call(role, &call);
        self.calls.push((role, call, reply));
    }

    /// Returns everything that the calls can change.
    fn describe_state(&self) -> Vec<String> {
        let run = |command| self.cluster.cep(command).expect_success().stdout;
        let mut outputs = Vec::from(["log --json", "ls --json", "dataset ls --json"].map(run));
        let nodes = wait_for("the nodes", || {
            self.cluster.get_status()["nodes"].as_array().cloned()
        });
        outputs.extend(
            nodes
                .iter()
                .map(|node| format!("{} {}", node["id"], node["is_draining"])),
        );
        outputs
    }

    fn assert_repetitions_change_nothing(&self) {
        let expected_state = self.describe_state();
        self.cluster.kill(&self.cluster.find_leader());

        for (role, call, expected_reply) in &self.calls {
            assert_eq!(self.send_call(*role, call), *expected_reply, "{call:?}");
        }

        assert_eq!(self.describe_state(), expected_state);
    }
}

fn parse_name(name: &str) -> VersionName {
    name.parse().unwrap()
}

fn create_settings_call(copy_count: Option<u32>, owner: Option<&str>) -> CatalogCall {
    CatalogCall::from(ReplicationCall::ChangeSettings {
        dataset: "ice".to_owned(),
        settings: SettingsChange {
            copy_count: Some(copy_count),
            ..SettingsChange::default()
        },
        access: AccessChange {
            owner: owner.map(str::to_owned),
            ..AccessChange::default()
        },
    })
}

#[test]
fn changes_of_settings_and_credentials_take_effect_once() {
    let mut fixture = Fixture::start();
    fixture.send_first_attempt(Role::Publisher, create_settings_call(Some(1), None));
    fixture.send_first_attempt(
        Role::Publisher,
        create_settings_call(None, Some("successor")),
    );
    let name = || "alice".to_owned();
    fixture.send_first_attempt(
        Role::Scheduler,
        AdminCall::RevokeCredentials {
            name: name(),
            time: 0,
        },
    );
    let (issuer, role) = ("scheduler".to_owned(), "reader".to_owned());
    fixture.send_first_attempt(
        Role::Scheduler,
        AdminCall::RecordCredential {
            issuer,
            name: name(),
            role,
        },
    );
    fixture.run_commands(&[
        "dataset set ice --copies 2 --config cluster/scheduler.toml",
        "credential issue --role reader --name alice --output alice.toml --config cluster/scheduler.toml",
    ]);

    fixture.assert_repetitions_change_nothing();

    fixture.run_commands(&["ls --config alice.toml"]);
}

#[test]
fn changes_of_versions_take_effect_once() {
    let mut fixture = Fixture::start();
    let parent = Parent {
        name: parse_name("ocean@v1"),
        removed_paths: vec!["a".to_owned()],
    };
    let name = parse_name("ocean@v2");
    fixture.send_first_attempt(
        Role::Publisher,
        CatalogCall::RemovePaths {
            name: name.clone(),
            parent,
        },
    );
    let (seal, options) = (SealId(1), SealOptions::default());
    fixture.send_first_attempt(
        Role::Publisher,
        CatalogCall::Seal {
            name: name.clone(),
            seal,
            options,
        },
    );
    fixture.send_first_attempt(
        Role::Publisher,
        CatalogCall::Remove {
            name,
            deletes_pinned_copies: false,
        },
    );
    let request = PublishRequest {
        is_confirmed: false,
        name: parse_name("ocean@v3"),
        node: fixture.get_node_id("node-0"),
        publication: PublicationId(1),
        source: "data".to_owned(),
        part: None,
        parent: None,
    };
    for create_call in [
        CatalogCall::StartPublication,
        CatalogCall::WithdrawPublication,
        CatalogCall::DiscardPublication,
    ] {
        fixture.send_first_attempt(Role::Publisher, create_call(request.clone()));
    }
    fixture.run_commands(&[
        "rm ocean@v3",
        "publish ocean@v2 data/b --parent ocean@v1 --node cluster/node-0",
    ]);

    fixture.assert_repetitions_change_nothing();
}

#[test]
fn changes_of_nodes_take_effect_once() {
    let mut fixture = Fixture::start();
    let node = fixture.get_node_id("node-1");
    fixture.send_first_attempt(
        Role::Publisher,
        CatalogCall::from(ReplicationCall::StartDrain(node)),
    );
    fixture.run_commands(&["drain node-1 --cancel"]);
    fixture.cluster.kill("node-1");
    wait_until("the end of the node's session", || {
        let status = fixture.cluster.get_status();
        (status["nodes"].as_array().into_iter().flatten()).any(|node| node["is_alive"] == false)
    });
    fixture.send_first_attempt(Role::Publisher, AdminCall::ForgetNode(node));
    fixture.cluster.restart_missing();

    fixture.assert_repetitions_change_nothing();
}
