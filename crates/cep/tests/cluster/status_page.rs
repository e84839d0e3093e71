//! The status page, in a browser.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use rustix::process::Signal;

use crate::harness::{Browser, Cluster, Worker, fetch_page, generate_bytes, wait_until};

const FILE_BYTES: usize = 20_000_000;
const SCHEDULER_NAMES: [&str; 3] = ["scheduler-0", "scheduler-1", "scheduler-2"];

/// Starts a download that outlasts the test, as a task of a Slurm array.
fn start_task(cluster: &Cluster, task_index: &str) -> (Worker, String) {
    let command = format!("get ocean@v1 --json --download-limit 100kB --output {task_index}");
    let mut worker = cluster
        .cep(&command)
        .with_variable("SLURM_ARRAY_JOB_ID", "job77")
        .with_variable("SLURM_ARRAY_TASK_ID", task_index)
        .spawn();
    let request_id = worker.wait_for_acknowledgement();
    (worker, request_id)
}

fn open_page(cluster: &Cluster, scheduler: &str) -> Option<Browser> {
    Browser::open(&format!("http://{}/", cluster.find_http_address(scheduler)))
}

#[test]
fn page_shows_progress_and_names_as_text_searches_and_keeps_a_selection() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start(2);
    for (node_index, part) in [0..FILE_BYTES, 0..FILE_BYTES / 2].into_iter().enumerate() {
        cluster.publish_part("ocean@v1", "\"><marquee>", node_index, &content, part);
    }
    cluster.cep("seal ocean@v1").expect_success();
    let Some(mut browser) = open_page(&cluster, &cluster.find_leader()) else {
        return;
    };
    let [(_first, first_id), (_second, second_id)] =
        ["1", "2"].map(|index| start_task(&cluster, index));

    for fragment in [
        &first_id,
        "job77_2",
        "node-1",
        "<marquee>",
        "of 40.00 MB",
        "they finish in",
        "; peak ",
    ] {
        browser.wait_for_text(fragment);
    }
    let mut count_elements = |selector| {
        browser
            .evaluate(&format!("document.querySelectorAll('{selector}').length"))
            .as_u64()
    };
    assert_eq!(count_elements("marquee"), Some(0));
    assert!(count_elements(".replicas.one") > Some(0) && count_elements(".replicas.two") > Some(0));
    assert!(
        cluster
            .cep("requests")
            .expect_success()
            .stdout
            .contains("job77_1")
    );

    browser.evaluate("document.forms[0].search.value = 'JOB77_2'; document.forms[0].submit()");
    let is_filtered =
        format!("['{first_id}', '{second_id}'].map(id => document.body.innerText.includes(id))");
    wait_until("the search result", || {
        browser.evaluate(&is_filtered) == serde_json::json!([false, true])
    });

    browser.evaluate("getSelection().selectAllChildren(document.querySelector('#requests code'))");
    browser.wait_for_text("Paused while text is selected");
    assert_eq!(browser.evaluate("getSelection().toString()"), second_id);
}

#[test]
fn page_lists_lost_ranges_and_requests_that_ended_without_their_bytes() {
    let content = generate_bytes(2, FILE_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..7_000_000, 7_000_000..FILE_BYTES]);
    let Some(mut browser) = open_page(&cluster, &cluster.find_leader()) else {
        return;
    };

    cluster.kill("node-1");
    let outcome = cluster.cep("get ocean@v1 --json --output output").run();

    browser.wait_for_text("No live copy: a bytes 7000000–20000000");
    browser.wait_for_text("20.00 MB\tunavailable");
    browser.wait_for_text(outcome.parse_last_line()["request_id"].as_str().unwrap());
}

#[test]
fn page_of_a_follower_shows_nodes_and_replicas_and_links_to_the_leader() {
    let cluster = Cluster::start(2);
    let leader = cluster.find_leader();
    let followers: Vec<_> = SCHEDULER_NAMES
        .into_iter()
        .filter(|name| *name != leader)
        .collect();
    let [leader_address, address] =
        [&leader, followers[0]].map(|name| cluster.find_http_address(name));
    let Some(mut browser) = open_page(&cluster, followers[0]) else {
        return;
    };
    wait_until("the link to the leader", || {
        browser.evaluate("document.querySelector('.banner a').host") == leader_address
    });

    cluster.kill("node-1");
    cluster.kill(followers[1]);

    for fragment in [
        "\talive",
        "\tdead",
        &format!("{}: unreachable", followers[1]),
    ] {
        browser.wait_for_text(fragment);
    }
    let metric = format!("cep_replica_reachable{{replica=\"{}\"}} 0", followers[1]);
    assert!(fetch_page(&address, "/metrics").contains(&metric));

    // A replica that reaches no other does not judge nodes.
    cluster.kill(&leader);
    browser.wait_for_text("knows no leader");
    browser.wait_for_text("\tunknown");
}

#[test]
fn page_of_a_hung_leader_stops_calling_it_the_leader() {
    let cluster = Cluster::start(0);
    let leader = cluster.find_leader();
    let Some(mut browser) = open_page(&cluster, &leader) else {
        return;
    };
    browser.wait_for_text("Updated at");

    cluster.send_signal(&leader, Signal::STOP);
    browser.wait_for_text("This scheduler does not answer. The page shows its state at");
    let title = browser.evaluate("document.querySelector('h1').innerText");
    cluster.send_signal(&leader, Signal::CONT);

    assert_eq!(title, format!("cep {leader}, not answering"));
    browser.wait_for_text("Updated at");
}

#[test]
fn error_page_of_a_proxy_does_not_count_as_an_update() {
    let cluster = Cluster::start(0);
    let leader = cluster.find_leader();
    let address = cluster.find_http_address(&leader);
    let Some(mut browser) = open_page(&cluster, &leader) else {
        return;
    };
    browser.wait_for_text("Updated at");
    cluster.kill(&leader);
    let proxy = TcpListener::bind(address).unwrap();

    // The page sends its second request after it has handled the first response.
    let mut requests = proxy.incoming().flatten().filter(|stream| {
        let lines = BufReader::new(stream).lines().map_while(Result::ok);
        let header = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        header
            .first()
            .is_some_and(|line| line.starts_with("GET / "))
    });
    let response = b"HTTP/1.0 502 Bad Gateway\r\n\r\n<h1>Bad Gateway</h1>";
    requests.next().unwrap().write_all(response).unwrap();
    let _second_request = requests.next();

    let title = browser.evaluate("document.querySelector('h1').innerText");
    assert_eq!(title, format!("cep {leader}, not answering"));
}

#[test]
fn finish_time_is_that_of_the_slowest_request() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(3, FILE_BYTES));
    let config = cep_transport::Config::load(cluster.get_path("cluster/cluster.toml")).unwrap();
    let _workers = ["20kB", "400kB"].map(|rate| {
        cluster
            .cep(&format!(
                "get ocean@v1 --download-limit {rate} --output {rate}"
            ))
            .spawn()
    });
    let runtime = tokio::runtime::Runtime::new().unwrap();

    wait_until("a finish time far beyond that of the summed rates", || {
        let status = runtime
            .block_on(cep_peer::get_cluster_status(&config))
            .unwrap();
        let total = status
            .overview
            .and_then(|overview| overview.total_progress)
            .unwrap_or_default();
        let remaining_s = total.remaining_s.unwrap_or_default();
        remaining_s * total.download_bytes_per_s > 2 * total.requested_bytes
    });
}
