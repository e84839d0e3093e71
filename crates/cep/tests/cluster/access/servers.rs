//! What holders, caches, relays, agents and the file tree give to a client that skips the schedulers.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use cep_layout::{PeerId, RequestLayout, VersionId};
use cep_messages::cache::CACHE_PEER;
use cep_messages::pull::{BlockRequest, FromSource, MAX_RESPONSE_FRAME_BYTES, Pull, ToSource};
use cep_peer::internal::agent_protocol::{ReadReply, ReadRequest, Status, Subscribe};
use cep_peer::internal::{Pool, create_direct_fetch};
use cep_peer::{Client, Holders, PeerOptions, SchedulerClient, catalog};
use cep_proof::Anchors;
use cep_session::agent::{Agent, AgentService};
use cep_transport::{Connection, Endpoint, Service};
use cep_vfs::{MIN_MEMORY_BYTES, Namespace};
use rustix::process::Pid;

use super::{
    DENIAL, FILE_NAME, load_config, resolve_version, select_first_file, set_readers,
    start_restricted,
};
use crate::agent::start_agent;
use crate::harness::{Cluster, TIMEOUT, generate_bytes, wait_for};
use crate::scheduler_recovery::{WITH_SCHEDULER_CONFIG, start_replica};

/// What a source has answered to a pull.
#[derive(Debug, PartialEq)]
enum Answer {
    Bytes,
    Denial,
    /// No bytes for another reason, or no connection.
    Other,
}

/// The first leaf of a version at one source.
#[derive(Clone, Copy, Debug)]
struct Target {
    address: SocketAddr,
    source: Option<PeerId>,
    version: VersionId,
}

fn create_block() -> BlockRequest {
    BlockRequest {
        segment: 0,
        leaves: (0..1).into(),
        anchors: Anchors::root(),
    }
}

pub(super) async fn wait_until_true(description: &str, condition: impl AsyncFn() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let result = tokio::time::timeout(TIMEOUT, poll).await;
    assert!(result.is_ok(), "timed out waiting for: {description}");
}

impl Target {
    fn new(address: SocketAddr, version: VersionId) -> Self {
        Self {
            address,
            source: None,
            version,
        }
    }

    async fn pull_as(self, cluster: &Cluster, name: &str) -> Answer {
        let exchange = async {
            let endpoint = Endpoint::new(&load_config(cluster, name))?;
            let connect = endpoint.connect(self.address, Service::Data, MAX_RESPONSE_FRAME_BYTES);
            let (mut connection, mut answer) = (connect.await?, Answer::Other);
            let pull = Pull {
                source: self.source,
                ..Pull::new(self.version, vec![create_block()])
            };
            connection.writer.send(&ToSource::Pull(pull)).await?;
            loop {
                match connection.reader.read_with_payload().await? {
                    (_, payload) if !payload.is_empty() => return Ok(Answer::Bytes),
                    (FromSource::Grants(_), _) => answer = Answer::Denial,
                    (FromSource::Blocks { .. }, _) => return Ok(answer),
                    _ => {}
                }
            }
        };
        let result: Result<_, cep_transport::Error> = exchange.await;
        result.unwrap_or(Answer::Other)
    }

    async fn wait_for_answer(self, cluster: &Cluster, name: &str, expected: Answer) {
        let description = format!("{expected:?} for {name} from {self:?}");
        wait_until_true(&description, async || {
            self.pull_as(cluster, name).await == expected
        })
        .await;
    }

    /// Checks that the source serves `reader`, and denies `other`.
    async fn assert_reader(self, cluster: &Cluster, reader: &str, other: &str) {
        self.wait_for_answer(cluster, reader, Answer::Bytes).await;
        assert_eq!(self.pull_as(cluster, other).await, Answer::Denial);
    }

    /// Checks that the source serves a node, and neither serves nor denies a reader.
    async fn assert_only_nodes(self, cluster: &Cluster) {
        (self.wait_for_answer(cluster, "cluster/node", Answer::Bytes)).await;
        for name in ["ann", "eve"] {
            assert_eq!(self.pull_as(cluster, name).await, Answer::Other);
        }
    }
}

fn get_node_address(cluster: &Cluster, index: usize) -> SocketAddr {
    wait_for("the address of a node", || {
        cluster.get_status()["nodes"][index]["address"]
            .as_str()?
            .parse()
            .ok()
    })
}

/// Returns the address at which the worker or agent `pid` relays.
fn find_listener(pid: Pid) -> SocketAddr {
    wait_for("a listener", || {
        let descriptors = std::fs::read_dir(format!("/proc/{}/fd", pid.as_raw_pid())).unwrap();
        let links = Vec::from_iter(descriptors.flatten().flat_map(|it| it.path().read_link()));
        let table = std::fs::read_to_string("/proc/net/tcp").unwrap();
        table.lines().find_map(|line| {
            let fields = Vec::from_iter(line.split_whitespace());
            let link = format!("socket:[{}]", fields.get(9)?);
            (fields[3] == "0A" && links.contains(&link.into())).then_some(())?;
            let (ip, port) = fields[1].split_once(':')?;
            let ip = u32::from_str_radix(ip, 16).ok()?.to_ne_bytes();
            Some((ip, u16::from_str_radix(port, 16).ok()?).into())
        })
    })
}

#[tokio::test(flavor = "multi_thread")]
async fn holder_cache_and_relay_serve_only_the_current_readers() {
    let cluster = start_restricted(2, &generate_bytes(1, 100_000));
    let version = resolve_version(&cluster, "ocean@v1").await.id;
    let mut worker = cluster
        .cep("get ocean@v1 --json --linger 1h --output a")
        .spawn();
    worker.wait_for_summary();
    let create_target = |address| Target::new(address, version);
    let cache = Target {
        source: Some(CACHE_PEER),
        ..create_target(get_node_address(&cluster, 1))
    };
    let targets = [
        create_target(get_node_address(&cluster, 0)),
        cache,
        create_target(find_listener(worker.get_pid())),
    ];

    for target in targets {
        target.assert_reader(&cluster, "ann", "eve").await;
    }
    set_readers(&cluster, "eve");
    for target in targets {
        target.assert_reader(&cluster, "eve", "ann").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn holder_denies_the_queued_pulls_of_a_removed_reader() {
    // The pulls take over 10 minutes.
    let cluster = Cluster::start_with("--nodes 1 --upload-limit 20kB");
    let content = generate_bytes(1, 64 << 10);
    cluster.publish_part("ocean@v1", FILE_NAME, 0, &content, 0..content.len());
    cluster.cep("seal ocean@v1").expect_success();
    let version = resolve_version(&cluster, "ocean@v1").await.id;
    let endpoint = Endpoint::new(&load_config(&cluster, "cluster/reader")).unwrap();
    let address = get_node_address(&cluster, 0);
    let connect = endpoint.connect(address, Service::Data, MAX_RESPONSE_FRAME_BYTES);
    let Connection {
        mut reader,
        mut writer,
        ..
    } = connect.await.unwrap();
    let block = BlockRequest {
        leaves: (0..256).into(),
        ..create_block()
    };
    for id in 0..200 {
        let pull = Pull {
            id,
            ..Pull::new(version, vec![block.clone()])
        };
        writer.queue(&ToSource::Pull(pull)).unwrap();
    }
    writer.send(&ToSource::Probe).await.unwrap();
    let mut read_until = async |is_expected: fn(FromSource) -> bool| {
        let read = async { while !is_expected(reader.read_with_payload().await.unwrap().0) {} };
        tokio::time::timeout(TIMEOUT, read).await.unwrap();
    };
    read_until(|message| matches!(message, FromSource::ProbeReply(_))).await;

    set_readers(&cluster, "none");

    read_until(|message| matches!(message, FromSource::Grants(_))).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn holder_protects_shared_bytes_also_after_a_restart_without_schedulers() {
    let cluster = start_restricted(1, b"content");
    cluster.write_file("b", b"more");
    for command in [
        "publish ocean@v2 b --parent ocean@v1 --node cluster/node-0",
        "seal ocean@v2",
        "rm ocean@v1",
    ] {
        cluster.cep(command).expect_success();
    }
    let child = resolve_version(&cluster, "ocean@v2").await;
    let address = get_node_address(&cluster, 0);
    let [chain, layer] = [child.id, child.get_catalog_id()].map(|id| Target::new(address, id));
    for target in [chain, layer] {
        target.assert_reader(&cluster, "ann", "eve").await;
    }
    cluster.publish_part("ice@v1", "a", 0, b"content", 0..7);
    cluster.cep("seal ice@v1").expect_success();
    let public = Target::new(address, resolve_version(&cluster, "ice@v1").await.id);
    cluster.cep("cluster down cluster").expect_success();

    let node = start_node(&cluster, address);
    public.wait_for_answer(&cluster, "eve", Answer::Bytes).await;
    for target in [chain, layer] {
        target.assert_only_nodes(&cluster).await;
    }

    drop(node);
    std::fs::remove_file(cluster.get_path("cluster/node-0/grants")).unwrap();
    let node = start_node(&cluster, address);
    public.wait_for_answer(&cluster, "eve", Answer::Bytes).await;
    chain.assert_only_nodes(&cluster).await;

    drop(node);
    for name in ["grants", "grants.mirror"] {
        cluster.write_file(&format!("cluster/node-0/{name}"), b"");
    }
    let _node = start_node(&cluster, address);
    for target in [chain, public] {
        target.assert_only_nodes(&cluster).await;
    }
    let _replica = start_replica(&cluster, "scheduler-0", "");
    let _others = ["scheduler-1", "scheduler-2"].map(|name| start_replica(&cluster, name, ""));
    for target in [chain, layer] {
        target.assert_reader(&cluster, "ann", "eve").await;
    }
}

/// Starts a cluster with the unrestricted `ocean@v1` on its only node.
async fn start_unrestricted(scheduler_count: usize) -> (Cluster, Target) {
    let cluster = Cluster::start_with(&format!("--nodes 1 --schedulers {scheduler_count}"));
    for name in ["ann", "eve"] {
        crate::revocation::issue_reader(&cluster, name, name, "");
    }
    cluster.publish_part("ocean@v1", FILE_NAME, 0, b"content", 0..7);
    cluster.cep("seal ocean@v1").expect_success();
    let version = resolve_version(&cluster, "ocean@v1").await.id;
    let holder = Target::new(get_node_address(&cluster, 0), version);
    (cluster, holder)
}

fn start_node(cluster: &Cluster, address: SocketAddr) -> crate::harness::Worker {
    let command = "node --data cluster/node-0 --config cluster/node.toml --listen";
    cluster.cep(&format!("{command} {address}")).spawn()
}

#[tokio::test(flavor = "multi_thread")]
async fn holder_learns_a_missed_restriction_from_a_restarted_replica_without_a_leader() {
    // Both replicas have each committed entry, and neither can lead alone.
    let (cluster, holder) = start_unrestricted(2).await;
    cluster.kill("node-0");
    set_readers(&cluster, "ann");
    cluster.cep("cluster down cluster").expect_success();

    let _node = start_node(&cluster, holder.address);
    let _replica = start_replica(&cluster, "scheduler-0", "");

    (holder.wait_for_answer(&cluster, "cluster/node", Answer::Bytes)).await;
    holder.wait_for_answer(&cluster, "eve", Answer::Other).await;
    holder.assert_only_nodes(&cluster).await;
    let _other = start_replica(&cluster, "scheduler-1", "");
    holder.assert_reader(&cluster, "ann", "eve").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn holder_keeps_the_restrictions_that_a_restore_has_lost() {
    let (cluster, kept) = start_unrestricted(1).await;
    let run_script = |script: &str| cluster.build_script(script).expect_success();
    cluster.kill("scheduler-0");
    run_script("cp -r cluster/scheduler-0 backup");
    cluster.restart_missing();
    set_readers(&cluster, "ann");
    cluster.publish_part("ocean@v2", FILE_NAME, 0, b"content", 0..7);
    cluster.cep("seal ocean@v2").expect_success();
    let lost = Target::new(kept.address, resolve_version(&cluster, "ocean@v2").await.id);
    cluster.kill("scheduler-0");
    run_script("rm -r cluster/scheduler-0 && mv backup cluster/scheduler-0");
    cluster.restart_missing();
    let command = format!("recover --accept-data-loss {WITH_SCHEDULER_CONFIG}");
    cluster.cep(&command).expect_success();

    // The node stores the new table before it takes this publication.
    (cluster.cep("dataset set ice --readers eve")).expect_success();
    cluster.publish_part("ice@v1", "a", 0, b"content", 0..7);
    cluster.kill("node-0");
    let _node = start_node(&cluster, kept.address);

    for target in [kept, lost] {
        target.assert_reader(&cluster, "ann", "eve").await;
    }
    wait_for("the adoption of the lost list", || {
        let log = cluster.cep("log").expect_success().stdout;
        log.contains("adopt ocean --owner publisher --readers ann")
            .then_some(())
    });
    (cluster.cep("ls ocean@v1 --config eve.toml")).expect_failure(1, &[DENIAL]);
    set_readers(&cluster, "all");
    for target in [kept, lost] {
        target.wait_for_answer(&cluster, "eve", Answer::Bytes).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn new_reader_brings_its_grant_to_a_holder_that_reaches_no_scheduler() {
    let cluster = start_restricted(1, b"content");
    let version = resolve_version(&cluster, "ocean@v1").await.id;
    let holder = Target::new(get_node_address(&cluster, 0), version);
    let client = SchedulerClient::new(&load_config(&cluster, "ann")).unwrap();
    let records = catalog::fetch_records(&client, version, &select_first_file()).await;
    let node = records.unwrap().segments[0].holders[0];
    holder.assert_reader(&cluster, "ann", "eve").await;
    let known = client.endpoint().grants().get_known().table.clone();
    let peer = Endpoint::new(&load_config(&cluster, "cluster/node")).unwrap();
    peer.add_relayed_grants(&known.get_grant("ocean").unwrap().sources);
    let relayed = peer.grants().get_known().table.clone();
    assert_eq!(relayed, known, "the leader's own grant cannot be passed on");
    // It stands for a change that the holder has missed.
    let mut grant = known.get_grant("ocean").unwrap().merged.clone();
    grant.rules.readers = Some(["eve".to_owned()].into());
    grant.revisions.readers += 1;
    for index in 0..3 {
        cluster.kill(&format!("scheduler-{index}"));
    }
    let signer = Endpoint::new(&load_config(&cluster, "cluster/scheduler")).unwrap();
    let client = SchedulerClient::new(&load_config(&cluster, "eve")).unwrap();
    (client.endpoint().grants()).add_trusted([signer.grants().sign_grant(grant)]);

    let pool = Pool::new(&client);
    wait_until_true("a response with bytes", async || {
        let source = cep_core::source_choice::Source {
            address: holder.address,
            holder: Some(node),
        };
        let sources = std::iter::once(source);
        let mut fetch =
            create_direct_fetch(&pool, Default::default(), version, sources, create_block());
        (fetch.next_response().await).is_ok_and(|(_, response)| response.is_complete())
    })
    .await;

    assert_eq!(holder.pull_as(&cluster, "ann").await, Answer::Denial);
}

#[tokio::test(flavor = "multi_thread")]
async fn agent_gives_its_cache_only_to_readers_whatever_its_own_credential() {
    let cluster = start_restricted(1, &generate_bytes(1, 100_000));
    let agent = start_agent(&cluster, "--config eve.toml");
    // A task that its agent has not accepted within 2 s goes on by itself.
    let mut attempts = 0..;
    wait_for("a download through the agent", || {
        let command = format!(
            "get ocean@v1 --json --config ann.toml --output {}",
            attempts.next()?
        );
        let summary = cluster.cep(&command).expect_success().parse_last_line();
        (summary["agent_bytes"] == 100_000).then_some(())
    });
    let version = resolve_version(&cluster, "ocean@v1").await;
    let client = SchedulerClient::new(&load_config(&cluster, "ann")).unwrap();
    let records = catalog::fetch_records(&client, version.id, &select_first_file())
        .await
        .unwrap();
    let segment = records.segments[0].clone();
    let layout = RequestLayout::new(
        version.clone(),
        select_first_file(),
        records.files,
        records.segments,
    );
    let layout = Arc::new(layout.unwrap());
    cluster.kill("node-0");
    let connect = async |name, service| {
        let agent = Agent::new(&load_config(&cluster, name), &PeerOptions::default());
        agent.unwrap().connect(service).await.unwrap()
    };
    let can_read_as = async |name, stated_version: &str| {
        let (mut reader, mut writer) = connect(name, AgentService::Reads).await;
        let request = ReadRequest {
            id: 0,
            version: version.id,
            name: stated_version.parse().unwrap(),
            catalog_id: version.id,
            segment: segment.clone(),
            holders: Vec::new(),
            leaves: (0..1).into(),
            job: Default::default(),
        };
        writer.send(&request).await.ok()?;
        loop {
            let (reply, payload) = reader.read_with_payload::<Option<ReadReply>>().await.ok()?;
            if reply.is_some() {
                return Some(!payload.is_empty());
            }
        }
    };
    let can_read = async |name| can_read_as(name, "ocean@v1").await;
    let subscribe = async |name| {
        let (mut reader, mut writer) = connect(name, AgentService::Subscription).await;
        let request = Subscribe {
            layout: layout.clone(),
            holders: Holders::default(),
            needed: Default::default(),
            stream: None,
            job: Default::default(),
            download_limit: None,
            waited: Duration::ZERO,
        };
        writer.send(&request).await.ok()?;
        reader.read::<Status>().await.ok().map(|_| (reader, writer))
    };

    assert_eq!(can_read("ann").await, Some(true));
    wait_until_true("a denied read", async || {
        can_read("eve").await == Some(false)
    })
    .await;
    assert_eq!(can_read_as("eve", "public@v1").await, Some(false));
    assert!(subscribe("eve").await.is_none());
    let relay = Target::new(find_listener(agent.get_pid()), version.id);
    // The pull names none of its receivers, so the agent has no dataset to deny.
    assert_eq!(relay.pull_as(&cluster, "eve").await, Answer::Other);
    let (mut statuses, _writer) = subscribe("ann").await.unwrap();

    set_readers(&cluster, "none");

    let end = async { while statuses.read::<Status>().await.is_ok() {} };
    tokio::time::timeout(TIMEOUT, end).await.unwrap();
    wait_until_true("a denied read", async || {
        can_read("ann").await == Some(false)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn file_tree_omits_a_denied_version_and_fails_its_cached_files() {
    let cluster = start_restricted(1, b"content");
    let client = Client::new(load_config(&cluster, "ann")).unwrap();
    let namespace = Arc::new(Namespace::connect(client, MIN_MEMORY_BYTES).await.unwrap());
    let version = namespace.list_versions().await.unwrap().remove(0);
    let entry = namespace.find_entry(&version, FILE_NAME).await.unwrap();
    let file = namespace.open_file(&version, &entry).unwrap();
    assert_eq!(file.read(0..7).await.unwrap().concat(), b"content");

    set_readers(&cluster, "eve");

    // The grants precede this reply.
    assert!(namespace.list_versions().await.unwrap().is_empty());
    let errors = [
        file.read(0..7).await.err(),
        namespace.find_version("ocean@v1").await.err(),
    ];
    for error in errors {
        // A reader such as Zarr would replace an absent file with fill values.
        let is_failure =
            matches!(&error, Some(cep_vfs::Error::Failed(text)) if text.contains(DENIAL));
        assert!(is_failure, "{error:?}");
    }
}
