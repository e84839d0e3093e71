//! What the status page, `cep status` and `cep requests` say. These tests need no browser.

use serde_json::{Value, json};

use crate::harness::{Cluster, fetch_page, generate_bytes, wait_for, wait_until};

/// Waits until the page at `address` and `path` contains `fragment`, and returns it.
#[track_caller]
fn wait_for_page(address: &str, path: &str, fragment: &str) -> String {
    wait_for(fragment, || {
        Some(fetch_page(address, path)).filter(|page| page.contains(fragment))
    })
}

fn find_leader_page(cluster: &Cluster) -> String {
    cluster.find_http_address(&cluster.find_leader())
}

#[test]
fn nodes_are_in_natural_order_and_names_cannot_change_the_text_direction() {
    let cluster = Cluster::start(11);
    cluster.publish_part("ocean@v1", "a\u{202e}b", 0, b"data", 0..4);
    cluster.cep("seal ocean@v1").expect_success();

    let page = wait_for_page(&find_leader_page(&cluster), "/", "live copies");
    let listing = cluster.cep("ls ocean@v1").expect_success().stdout;
    let status = cluster.get_status();

    for text in [page, listing] {
        assert!(!text.contains('\u{202e}'), "{text}");
        assert!(text.contains(r"a\u{202e}b"), "{text}");
    }
    let nodes = status["nodes"].as_array().unwrap().iter();
    let names = Vec::from_iter(nodes.map(|node| node["name"].as_str().unwrap()));
    let expected = Vec::from_iter((0..11).map(|index| format!("node-{index}")));
    assert_eq!(names, expected);
}

#[test]
fn search_matches_words_in_any_order_and_says_when_nothing_matches() {
    let cluster = Cluster::start_with_replicas(1, b"data");
    let outcome = (cluster.cep("get ocean@v1 --json --output output")).expect_success();
    let summary = outcome.parse_last_line();
    let (leader, request_id) = (cluster.find_leader(), summary["request_id"].as_str());

    let address = cluster.find_http_address(&leader);
    let matches = fetch_page(&address, "/?search=V1++ocean");
    let no_matches = fetch_page(&address, "/?search=ocean+glacier");

    assert!(matches.contains(request_id.unwrap()), "{matches}");
    assert!(matches.contains("Matches of the search: 1"), "{matches}");
    assert!(no_matches.contains("No request matches"), "{no_matches}");
}

#[test]
fn loss_is_summarized_before_the_versions_with_the_number_of_files() {
    let cluster = Cluster::start(1);
    for index in 0..40 {
        cluster.write_file(&format!("data/file-{index}"), [index; 10]);
    }
    (cluster.cep("publish ocean@v1 data --node cluster/node-0")).expect_success();
    cluster.cep("seal ocean@v1").expect_success();
    cluster.cep("dataset set ocean --copies 2").expect_success();
    let leader = cluster.find_leader();
    let follower = ["scheduler-0", "scheduler-1"][usize::from(leader == "scheduler-0")];
    let [leader, follower] = [&leader, follower].map(|name| cluster.find_http_address(name));

    cluster.kill("node-0");

    let page = wait_for_page(&leader, "/", "in 40 files");
    let (summary, versions) = page.split_once("<h2>Versions").unwrap();
    for fragment in [
        "400 B have no live copy",
        "in 40 files",
        "400 B are below their repair target",
    ] {
        assert!(summary.contains(fragment), "{summary}");
    }
    assert!(versions.contains("--dry-run --json"), "{versions}");
    let page = wait_for_page(&follower, "/", "Dead nodes: 1 of 1");
    assert!(page.contains("whether bytes are lost"), "{page}");
    assert_eq!(cluster.get_status()["versions"][0]["lost_file_count"], 40);
    let text = cluster.cep("status").expect_success().stdout;
    assert!(text.contains("in 40 files"), "{text}");
    let outcome = cluster.cep("get ocean@v1 --dry-run --json").run();
    let summary = outcome.expect_status(3).parse_last_line();
    assert_eq!(summary["unavailable"].as_array().unwrap().len(), 40);
}

#[test]
fn requests_are_summed_by_credential_and_job() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(1, 20_000_000));
    cluster
        .cep("get ocean@v1 --job small --output complete")
        .expect_success();
    let _workers = ["first", "second"].map(|output| {
        let command =
            format!("get ocean@v1 --json --job large --download-limit 100kB --output {output}");
        let mut worker = cluster.cep(&command).spawn();
        worker.wait_for_acknowledgement();
        worker
    });
    let expected = json!([
        ["large", {"active": 2}, 40_000_000],
        ["small", {"complete": 1}, 0],
    ]);

    wait_until("the totals of both jobs", || {
        let status = cluster.get_status();
        let jobs = status["jobs"].as_array().into_iter().flatten();
        let rows =
            jobs.map(|job| json!([job["job"], job["request_counts"], job["requested_bytes"]]));
        Value::from_iter(rows) == expected && status["jobs"][0]["held_bytes"].as_u64() > Some(0)
    });

    let leader = find_leader_page(&cluster);
    wait_for_page(&leader, "/", "<td>large</td><td>2 active</td>");
    let page = wait_for_page(&leader, "/?search=small", "<td>small</td>");
    assert!(!page.contains("<td>large</td>"), "{page}");
    let text = cluster.cep("status").expect_success().stdout;
    assert!(text.contains("large  2 active"), "{text}");
    assert!(text.contains("large  ocean@v1"), "{text}");
}

#[test]
fn page_and_status_show_a_running_replication() {
    let cluster = Cluster::start_with("--nodes 2 --upload-limit 200kB");
    let content = generate_bytes(2, 20_000_000);
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..content.len());
    cluster.cep("seal ocean@v1").expect_success();
    let leader = find_leader_page(&cluster);

    let command = cluster.cep("replicate ocean@v1 --copies 2").spawn();

    let title = "replicate ocean@v1 --copies 2";
    let page = wait_for_page(&leader, "/", "of 20.00 MB verified");
    assert!(page.contains(title), "{page}");
    wait_until("the replication in `cep status`", || {
        let text = cluster.cep("status").expect_success().stdout;
        text.contains(title)
    });
    drop(command);
    wait_until("the expiry of the killed command", || {
        cluster.get_status()["copy_runs"] == json!([])
    });
}

#[test]
fn failed_request_has_the_error_of_its_worker() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(3, 20_000_000));
    let command = "get ocean@v1 --json --download-limit 1MB --output directory/output";
    std::fs::create_dir(cluster.get_path("directory")).unwrap();
    let list_errors = || {
        let requests = cluster.cep("requests --json").expect_success();
        let requests = requests.parse_last_line();
        let errors = requests.as_array().unwrap().iter();
        Vec::from_iter(errors.filter_map(|request| Some(request["error"].as_str()?.to_owned())))
    };

    let script = "cep get ocean@v1 --output - | head -c 1 >/dev/null";
    cluster.build_script(script).expect_success();

    let error = wait_for("the error of the stream", || list_errors().pop());
    assert!(error.contains("Broken pipe"), "{error}");
    wait_for_page(&find_leader_page(&cluster), "/", "Broken pipe");
    let text = cluster.cep("requests").expect_success().stdout;
    assert!(text.contains(&error), "{text}");

    let mut worker = cluster.cep(command).spawn();
    worker.wait_for_progress(1);
    // The worker may add a file during the removal.
    wait_until("the removal", || {
        std::fs::remove_dir_all(cluster.get_path("directory")).is_ok()
    });

    wait_until("the error of the download", || {
        list_errors()
            .iter()
            .any(|error| error.contains("directory"))
    });
}

#[test]
fn child_has_the_demand_size_and_losses_of_all_its_bytes() {
    let cluster = Cluster::start(2);
    cluster.write_file("first/inherited", generate_bytes(4, 3_000_000));
    cluster.write_file("first/dropped", "dropped");
    cluster.write_file("second/own", generate_bytes(5, 20_000_000));
    for command in [
        "publish ocean@v1 first --node cluster/node-0",
        "seal ocean@v1",
        "publish ocean@v2 second --node cluster/node-1 --parent ocean@v1 --remove dropped",
        "seal ocean@v2",
    ] {
        cluster.cep(command).expect_success();
    }
    let leader = find_leader_page(&cluster);
    let wait_for_child = |fragment: &str| {
        wait_for(fragment, || {
            let page = fetch_page(&leader, "/");
            let mut sections = page.split("<h3").skip(1);
            let child = sections.find(|section| section.contains("<bdi>ocean@v2</bdi>"))?;
            child.contains(fragment).then(|| child.to_owned())
        })
    };
    wait_for_page(
        &leader,
        "/metrics",
        "cep_version_bytes{version=\"ocean@v2\"} 23000000\n",
    );

    let download = (cluster.cep("get ocean@v2 own --download-limit 100kB --output output")).spawn();
    wait_for_child("own: 1 live copies, 1 waiting requests");
    drop(download);
    cluster.kill("node-0");

    let child = wait_for_child("<code>inherited</code> bytes 0–3000000");
    assert!(
        child.contains("flex-grow:3000000\" title=\"(inherited): 0 live copies"),
        "{child}"
    );
    assert!(!child.contains("dropped"), "{child}");
}

#[test]
fn follower_says_what_it_does_not_know() {
    let cluster = Cluster::start_with_replicas(1, b"data");
    (cluster.cep("get ocean@v1 --job basin-study --output output")).expect_success();
    let follower =
        ["scheduler-0", "scheduler-1"][usize::from(cluster.find_leader() == "scheduler-0")];
    let follower = cluster.find_http_address(follower);

    let page = wait_for_page(
        &follower,
        "/?search=no-such-job",
        "lacks the host, job or error of 1 others",
    );

    assert!(!page.contains("No request matches"), "{page}");
    assert!(
        page.contains("active requests, <span class=\"alert\">this replica cannot tell"),
        "{page}"
    );
}

#[test]
fn ended_drain_has_its_name_and_result_and_an_impossible_target_its_reason() {
    let cluster = Cluster::start(2);
    cluster.publish_part("ocean@v1", "a", 0, b"data", 0..4);
    cluster.cep("seal ocean@v1").expect_success();
    cluster.cep("dataset set ocean --copies 2").expect_success();

    // The status has a run for only 5 s after its end.
    wait_until("the ended drain in the status", || {
        cluster.cep("drain node-0").expect_success();
        let status = cluster.get_status();
        status["copy_runs"]
            .as_array()
            .into_iter()
            .flatten()
            .any(|run| {
                run["command"] == "drain node-0"
                    && run["state"] == "complete"
                    && run["verified_bytes"] == 4
            })
    });
    cluster.cep("dataset set ocean --copies 3").expect_success();

    let reason =
        "A target of 3 copies cannot be reached. Nodes that are alive and not draining: 1.";
    wait_for_page(&find_leader_page(&cluster), "/", reason);
}

#[test]
fn unavailable_request_has_the_error_of_its_worker() {
    let cluster = Cluster::start(1);
    let path = cluster.write_file("data/a", "data");
    (cluster.cep("publish ocean@v1 data --node cluster/node-0")).expect_success();
    cluster.cep("seal ocean@v1").expect_success();
    std::fs::remove_file(path).unwrap();

    (cluster.cep("get ocean@v1 --output output")).expect_failure(3, &[]);

    wait_for_page(
        &find_leader_page(&cluster),
        "/",
        "4 bytes of ocean@v1 are unavailable",
    );
}

#[test]
fn page_shows_the_progress_of_repair_within_one_file() {
    let cluster = Cluster::start_with("--nodes 2 --upload-limit 200kB");
    let content = generate_bytes(2, 20_000_000);
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..content.len());
    cluster.cep("seal ocean@v1").expect_success();

    cluster.cep("dataset set ocean --copies 2").expect_success();

    let page = wait_for_page(
        &find_leader_page(&cluster),
        "/",
        "B checked or copied by running tasks",
    );
    assert!(page.contains("0 B of 20.00 MB at their target"), "{page}");
}
