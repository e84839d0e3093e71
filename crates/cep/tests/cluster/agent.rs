//! `cep agent`. The scripts in `tests/faults/reports` cover the faults that take a detector's time.

use std::time::Duration;

use cep_agent::AgentAddress;
use cep_peer::{Client, Config, Pattern, Read};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{Cluster, Host, Worker, assert_content, generate_bytes, wait_for, wait_until};
use crate::revocation::{REVOKED_MESSAGE, issue_reader, revoke_name};

fn load_config(cluster: &Cluster) -> Config {
    Config::load(cluster.get_path("cluster/cluster.toml")).unwrap()
}

fn is_agent_listening(cluster: &Cluster) -> bool {
    let address = AgentAddress::new(&load_config(cluster));
    (std::fs::read_to_string("/proc/net/unix").unwrap()).contains(address.name())
}

pub fn start_agent(cluster: &Cluster, options: &str) -> Worker {
    let agent = cluster.cep(&format!("agent {options}")).spawn();
    wait_until("the agent's socket", || is_agent_listening(cluster));
    agent
}

/// Returns the agents that the clients of `cluster` have started.
fn list_started_agents(cluster: &Cluster) -> Vec<Pid> {
    let variable = format!(
        "CEP_CONFIG={}",
        cluster.get_path("cluster/cluster.toml").display()
    );
    let entries = std::fs::read_dir("/proc").unwrap().flatten();
    let agents = entries.filter(|entry| {
        let read = |name| std::fs::read_to_string(entry.path().join(name)).unwrap_or_default();
        read("cmdline").contains("agent\0--detached") && read("environ").contains(&variable)
    });
    (agents.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?))).collect()
}

fn get_count(summary: &Value, field: &str) -> usize {
    summary[field].as_u64().unwrap() as usize
}

/// Returns the bytes of `--range OFFSET:LENGTH:STRIDE:COUNT`.
fn select_runs(content: &[u8], [offset, length, stride, count]: [usize; 4]) -> Vec<u8> {
    Vec::from_iter(
        (0..count)
            .flat_map(|index| &content[offset + index * stride..][..length])
            .copied(),
    )
}

#[test]
fn tasks_share_a_cache_that_outlasts_them_and_is_relayed() {
    let content = generate_bytes(1, 6_000_000);
    let cluster = Cluster::start_with_parts(&content, &[0..2_500_001, 2_500_001..content.len()]);
    let _agent = start_agent(&cluster, "");
    let selections = [
        [0, 3_000_000, 3_000_000, 2],
        [77, 640, 2880, 2000],
        [300, 5800, 14_400, 400],
        [2_400_000, 1, 100_003, 3],
        [1_000_000, 2_000_001, 2_000_001, 1],
    ];
    let download_all = |prefix: &str| {
        let start = |(index, [offset, length, stride, count]): (usize, [usize; 4])| {
            let range = format!("--range {offset}:{length}:{stride}:{count}");
            cluster
                .cep(&format!(
                    "get ocean@v1 --json {range} --output {prefix}{index}"
                ))
                .spawn()
        };
        let workers = Vec::from_iter(selections.into_iter().enumerate().map(start));
        for (index, worker) in workers.into_iter().enumerate() {
            let summary = worker.wait().expect_status(0).parse_last_line();
            let expected = select_runs(&content, selections[index]);
            assert_content(&cluster.get_path(format!("{prefix}{index}")), &expected);
            let counts = ["received_bytes", "agent_bytes"].map(|field| get_count(&summary, field));
            assert_eq!(counts, [expected.len(); 2], "{summary}");
            // The journal has the proofs, although the task has hashed nothing.
            cluster
                .cep(&format!("verify {prefix}{index}"))
                .expect_success();
        }
    };
    download_all("first");
    assert_eq!(
        cluster
            .cep("requests")
            .expect_success()
            .stdout
            .matches("complete")
            .count(),
        selections.len()
    );

    cluster.kill("node-0");
    cluster.kill("node-1");
    download_all("second");

    let command = cluster.cep("get ocean@v1 --json --output standalone");
    let summary = command
        .with_variable("CEP_AGENT", "off")
        .expect_success()
        .parse_last_line();
    let counts = ["relayed_bytes", "agent_bytes"].map(|field| get_count(&summary, field));
    assert_eq!(counts, [content.len(), 0]);
    assert_content(&cluster.get_path("standalone"), &content);
}

#[test]
fn tasks_of_a_killed_or_paused_agent_go_on_and_get_no_byte_twice() {
    let content = generate_bytes(2, 6_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    for (signal, output) in [(Signal::KILL, "killed"), (Signal::STOP, "paused")] {
        let agent = start_agent(&cluster, "");
        let get = "get ocean@v1 --json --download-limit 2MB --output";
        let stream = cluster
            .build_script(&format!("cep {get} - > {output}.stream"))
            .spawn();
        let mut download = cluster.cep(&format!("{get} {output}")).spawn();
        let request_id = download.wait_for_acknowledgement();
        download.wait_for_received_bytes(1_000_000);

        agent.send_signal(signal);

        let summary = download.wait().expect_status(0).parse_last_line();
        assert_eq!(summary["request_id"], request_id);
        assert_eq!(get_count(&summary, "received_bytes"), content.len());
        assert!(
            (1..content.len()).contains(&get_count(&summary, "agent_bytes")),
            "{summary}"
        );
        stream.wait().expect_status(0);
        assert_content(&cluster.get_path(output), &content);
        assert_content(&cluster.get_path(format!("{output}.stream")), &content);
    }
}

#[test]
fn tasks_return_to_a_restarted_agent() {
    let content = generate_bytes(10, 30_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let agent = start_agent(&cluster, "");
    let get = "CEP_LOG=info cep get ocean@v1 --window 1MiB --output - 2> log";
    let consumer = "(head -c 1; touch started; read -r <&3; cat) > stream";
    let mut stream = (cluster.build_script(&format!("exec 3<&0; {get} | {consumer}"))).spawn();
    let mut download =
        (cluster.cep("get ocean@v1 --json --download-limit 100kB --output a")).spawn();
    download.wait_for_progress(1);
    wait_until("the first byte", || cluster.get_path("started").exists());

    drop(agent);
    let count_own_bytes =
        |line: &Value| get_count(line, "received_bytes") - get_count(line, "agent_bytes");
    let independent = download.wait_for_json(|line| count_own_bytes(line) > 100_000);
    let has_logged =
        |text| (std::fs::read_to_string(cluster.get_path("log")).unwrap()).contains(text);
    wait_until("the departure", || has_logged("without the agent"));
    let _agent = start_agent(&cluster, "");

    let agent_bytes = get_count(&independent, "agent_bytes");
    download.wait_for_json(|line| get_count(line, "agent_bytes") > agent_bytes);
    download.send_signal(Signal::TERM);
    let stopped = download.wait().expect_status(4).parse_last_line();
    assert_eq!(stopped["received_bytes"], stopped["durable_bytes"]);
    cluster.cep("get ocean@v1 --output a").expect_success();
    assert_content(&cluster.get_path("a"), &content);
    wait_until("the return", || has_logged("returns to the agent"));
    drop(stream.take_stdin());
    stream.wait().expect_status(0);
    assert_content(&cluster.get_path("stream"), &content);
}

#[test]
fn small_requests_do_not_wait_for_a_large_one_that_covers_them() {
    let content = generate_bytes(11, 40_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    // The large request would take 400 s.
    let _agent = start_agent(&cluster, "--download-limit 100kB");
    let mut large = cluster.cep("get ocean@v1 --json --output large").spawn();
    large.wait_for_progress(1);

    for selection in [[39_000_000, 3000, 3000, 1], [77, 100, 3_900_001, 10]] {
        let range = selection.map(|number| number.to_string()).join(":");
        let get = format!("get ocean@v1 --range {range} --timeout 60s --overwrite --output small");
        cluster.cep(&get).expect_success();
        assert_content(
            &cluster.get_path("small"),
            &select_runs(&content, selection),
        );
    }
}

#[tokio::test]
async fn download_limit_applies_to_direct_reads() {
    let content = generate_bytes(12, 1_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let _agent = start_agent(&cluster, "--download-limit 500kB");
    let client = Client::new(load_config(&cluster)).unwrap();
    let (version, started_at) = ("ocean@v1".parse().unwrap(), std::time::Instant::now());

    let bytes = client.read(&version, Read::range("a", 0..1_000_000)).await;

    assert!(bytes.unwrap() == content);
    assert!(started_at.elapsed() >= Duration::from_secs(1));
}

#[test]
fn killed_task_resumes_through_the_agent() {
    let content = generate_bytes(3, 4_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let _agent = start_agent(&cluster, "");
    let mut first = cluster
        .cep("get ocean@v1 --json --download-limit 250kB --output a")
        .spawn();
    first.wait_for_progress(500_000);
    drop(first);
    crate::harness::flip_byte(&cluster.get_path("a.cep/payload"), 100);

    let summary = cluster
        .cep("get ocean@v1 --json --output a")
        .expect_success()
        .parse_last_line();

    let [resumed, from_agent] =
        ["resumed_bytes", "agent_bytes"].map(|field| get_count(&summary, field));
    assert!(
        resumed >= 400_000 && resumed + from_agent == content.len(),
        "{summary}"
    );
    assert_content(&cluster.get_path("a"), &content);
}

#[test]
fn small_cache_and_tasks_that_do_not_read_delay_no_other_task() {
    let content = generate_bytes(4, 90_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let _agent = start_agent(&cluster, "--cache-memory 32MiB");
    let consumer = "(head -c 1; touch started; read -r <&3; cat) > stream";
    let mut stream = cluster
        .build_script(&format!(
            "exec 3<&0; cep get ocean@v1 --output - | {consumer}"
        ))
        .spawn();
    wait_until("the stream's first byte", || {
        cluster.get_path("started").exists()
    });
    let mut paused = cluster
        .cep("get ocean@v1 --json --download-limit 30MB --output paused")
        .spawn();
    paused.wait_for_acknowledgement();
    paused.send_signal(Signal::STOP);

    let summary = cluster
        .cep("get ocean@v1 --json --output a")
        .expect_success()
        .parse_last_line();
    assert_eq!(get_count(&summary, "agent_bytes"), content.len());

    paused.send_signal(Signal::CONT);
    drop(stream.take_stdin());
    let summary = paused.wait().expect_status(0).parse_last_line();
    assert_eq!(get_count(&summary, "agent_bytes"), content.len());
    stream.wait().expect_status(0);
    for output in ["a", "paused", "stream"] {
        assert_content(&cluster.get_path(output), &content);
    }
}

#[tokio::test]
async fn cache_on_disk_serves_what_memory_has_evicted_unless_it_is_damaged() {
    let content = generate_bytes(9, 50_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let agent = start_agent(
        &cluster,
        "--cache-memory 32MiB --cache-directory cache --cache-size 1GB",
    );
    let download = |output: &str| {
        let command = cluster.cep(&format!("get ocean@v1 --json --output {output}"));
        let summary = command.expect_success().parse_last_line();
        assert_eq!(get_count(&summary, "agent_bytes"), content.len());
        assert_content(&cluster.get_path(output), &content);
    };
    download("first");
    let descriptors =
        std::fs::read_dir(format!("/proc/{}/fd", agent.get_pid().as_raw_nonzero())).unwrap();
    let mut files = Vec::from_iter(descriptors.flatten().map(|entry| entry.path()));
    files.retain(|path| {
        path.read_link()
            .is_ok_and(|target| target.starts_with(cluster.get_path("cache")))
    });
    assert!(
        !files.is_empty()
            && cluster
                .get_path("cache")
                .read_dir()
                .unwrap()
                .next()
                .is_none()
    );
    crate::harness::flip_byte(&files[0], 100);
    download("second");
    // The damaged file may have had blocks that the task had already got.
    download("third");

    cluster.kill("node-0");

    download("fourth");
    cluster
        .build_script("cep get ocean@v1 --output - > stream")
        .expect_success();
    assert_content(&cluster.get_path("stream"), &content);
    let (client, version) = (
        Client::new(load_config(&cluster)).unwrap(),
        "ocean@v1".parse().unwrap(),
    );
    assert!(
        client
            .read(&version, Read::range("a", 5..9000))
            .await
            .unwrap()
            == content[5..9000]
    );
    let command = cluster.cep("get ocean@v1 --output relayed");
    command.with_variable("CEP_AGENT", "off").expect_success();
    assert_content(&cluster.get_path("relayed"), &content);
}

#[test]
fn clients_start_one_agent_replace_it_and_leave_none() {
    let content = generate_bytes(5, 5_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let start = |output| {
        let command = cluster.cep(&format!(
            "get ocean@v1 --json --download-limit 2MB --output {output}"
        ));
        (command
            .with_variable("CEP_AGENT", "start")
            .with_variable("CEP_AGENT_IDLE_TIMEOUT", "1s"))
        .spawn()
    };
    let mut workers = ["a", "b", "c"].map(start);
    workers
        .iter_mut()
        .for_each(|worker| worker.wait_for_received_bytes(1));
    let [agent]: [Pid; 1] = wait_for("exactly one agent", || {
        list_started_agents(&cluster).try_into().ok()
    });
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", agent.as_raw_nonzero())).unwrap();
    for worker in &workers {
        assert!(!status.contains(&format!("PPid:\t{}\n", worker.get_pid().as_raw_nonzero())));
    }

    kill_process(agent, Signal::KILL).unwrap();

    for (worker, output) in workers.into_iter().zip(["a", "b", "c"]) {
        let summary = worker.wait().expect_status(0).parse_last_line();
        assert_eq!(
            get_count(&summary, "agent_bytes"),
            content.len(),
            "{summary}"
        );
        assert_content(&cluster.get_path(output), &content);
    }
    wait_until("the exit of the agent", || {
        list_started_agents(&cluster).is_empty()
    });
    assert!(!is_agent_listening(&cluster));
}

#[tokio::test]
async fn direct_reads_are_fetched_once_and_end_with_their_credential() {
    let content = generate_bytes(6, 3_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    issue_reader(&cluster, "leaver", "leaver", "");
    let _agent = start_agent(&cluster, "");
    let version = "ocean@v1".parse().unwrap();
    let clients = [
        "cluster/cluster.toml",
        "cluster/cluster.toml",
        "leaver.toml",
    ]
    .map(|path| Client::new(Config::load(cluster.get_path(path)).unwrap()).unwrap());
    let rows = Pattern::new(1001, 640, [(2880, 500)]).unwrap();
    let reads = || {
        vec![
            Read::range("a", 7..2_000_000),
            Read::patterns("a", [rows.clone()]),
        ]
    };

    let results = clients
        .iter()
        .map(|client| client.read_all(&version, reads()));
    for result in futures_util::future::try_join_all(results).await.unwrap() {
        assert!(
            result[0] == content[7..2_000_000]
                && result[1] == select_runs(&content, [1001, 640, 2880, 500])
        );
    }

    let pulled_bytes: u64 = clients
        .iter()
        .map(|client| client.get_statistics().direct_wire_bytes)
        .sum();
    assert!(
        (2_000_000..2_050_000).contains(&pulled_bytes),
        "{pulled_bytes}"
    );
    revoke_name(&cluster, "leaver");
    let error = loop {
        match clients[2].read(&version, Read::range("a", 10..20)).await {
            Ok(_) => tokio::time::sleep(Duration::from_millis(100)).await,
            Err(error) => break error,
        }
    };
    assert!(error.to_string().contains(REVOKED_MESSAGE), "{error}");
    cluster.kill("node-0");
    assert_eq!(
        clients[0]
            .read(&version, Read::range("a", 10..20))
            .await
            .unwrap(),
        content[10..20]
    );
}

#[test]
fn revocation_and_cancellation_end_only_their_tasks() {
    let content = generate_bytes(7, 20_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    issue_reader(&cluster, "leaver", "leaver", "");
    let _agent = start_agent(&cluster, "");
    cluster.assert_download(&content);
    let get = "get ocean@v1 --json --download-limit 100kB --output";
    let mut revoked = cluster
        .cep(&format!("{get} a --config leaver.toml"))
        .spawn();
    let mut cancelled = cluster.cep(&format!("{get} b")).spawn();
    let request_id = cancelled.wait_for_acknowledgement();
    revoked.wait_for_json(|line| line["agent_bytes"].as_u64() > Some(0));

    revoke_name(&cluster, "leaver");
    let outcome = revoked.wait().expect_status(1);
    assert!(outcome.stderr.contains(REVOKED_MESSAGE), "{outcome}");
    cluster
        .cep(&format!("{get} a --config leaver.toml"))
        .expect_failure(1, &[REVOKED_MESSAGE]);

    cluster
        .cep(&format!("cancel {request_id}"))
        .expect_success();
    let outcome = cancelled.wait().expect_status(1);
    assert!(outcome.stderr.contains("cancelled"), "{outcome}");
}

#[test]
fn tasks_stay_with_their_agent_across_an_election() {
    let content = generate_bytes(8, 5_000_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let _agent = start_agent(&cluster, "");
    let mut worker = cluster
        .cep("get ocean@v1 --json --download-limit 1MB --output a")
        .spawn();
    let request_id = worker.wait_for_acknowledgement();

    cluster.kill(&cluster.find_leader());

    let summary = worker.wait().expect_status(0).parse_last_line();
    assert_eq!(get_count(&summary, "agent_bytes"), content.len());
    let line = wait_for("the outcome", || {
        let lines = cluster.cep("requests").run().stdout;
        lines
            .lines()
            .find(|line| line.contains(&request_id))
            .map(str::to_owned)
    });
    assert!(line.contains("complete"), "{line}");
}

#[test]
fn agent_of_another_network_namespace_is_not_found() {
    if !Host::is_supported() {
        return;
    }
    let cluster = Cluster::start_with_replicas(1, b"content");
    let _agent = start_agent(&cluster, "");
    let host = Host::create(&cluster.get_path(""), "other");
    // Only the agent could lead from there to the schedulers.
    let get = "--config cluster/cluster.toml get ocean@v1 --output a --timeout 1s";
    host.cep(get).expect_failure(4, &["--timeout"]);
}

#[test]
fn invalid_settings_and_a_second_agent_are_refused() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    let get = cluster
        .cep("get ocean@v1 --output a")
        .with_variable("CEP_AGENT", "yes");
    get.expect_failure(2, &["CEP_AGENT", "start, off"]);
    cluster
        .cep("agent --cache-memory 1MB")
        .expect_failure(2, &["--cache-memory", "minimum"]);
    cluster
        .cep("agent --cache-directory cluster/cluster.toml")
        .expect_failure(1, &["cache directory"]);
    let agent = start_agent(&cluster, "");
    cluster.cep("agent").expect_failure(4, &["already running"]);
    cluster.assert_download(b"content");
    agent.send_signal(Signal::TERM);
    agent.wait().expect_status(0);
}
