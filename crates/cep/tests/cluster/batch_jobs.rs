//! `cep get` in batch jobs, and the scripts in `examples/`.

use std::net::TcpListener;
use std::path::Path;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{
    Cluster, assert_content, generate_bytes, get_unavailable_ranges, wait_for, wait_until,
};

const FILE_BYTES: usize = 1_000_003;

#[test]
fn command_sees_the_output_and_sets_the_exit_status() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    let get = "get ocean@v1 --output output --";

    let outcome = cluster
        .cep(&format!("{get} sh -c"))
        .with_argument(r#"cat "$CEP_OUTPUT"; exit 9"#);
    assert_eq!(outcome.run().expect_status(9).stdout.trim(), "content");

    cluster
        .cep(&format!("{get} ./absent"))
        .expect_failure(127, &["absent"]);
    cluster
        .cep("get ocean@v9 --output other -- touch marker")
        .expect_failure(2, &["ocean@v9"]);
    assert!(!cluster.get_path("marker").exists());
}

#[test]
fn worker_relays_while_its_command_runs_and_forwards_sigterm() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    let analysis = cluster.cep("get ocean@v1 --output first -- sh -c");
    let mut analysis = analysis.with_argument("echo started; exec cat").spawn();
    analysis.wait_for_line(|line| line == "started");
    cluster.kill("node-0");

    let outcome = cluster
        .cep("get ocean@v1 --output second --json")
        .expect_success();

    assert_eq!(outcome.parse_last_line()["relayed_bytes"], FILE_BYTES);
    assert_content(&cluster.get_path("second"), &content);
    analysis.send_signal(Signal::TERM);
    analysis.wait().expect_status(128 + Signal::TERM.as_raw());
}

#[test]
fn sigterm_ends_lingering_with_status_0_and_no_further_line() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    let mut worker = cluster
        .cep("get ocean@v1 --output output --json --linger 1h")
        .spawn();
    let summary = worker.wait_for_summary();

    worker.send_signal(Signal::TERM);

    assert_eq!(worker.wait().expect_status(0).parse_last_line(), summary);
}

#[test]
fn progress_bar_is_drawn_only_on_a_terminal() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(10, FILE_BYTES));
    let get = "get ocean@v1 --download-limit 400kB --output";

    let script = cluster.build_script(&format!("script --quiet --return -c 'cep {get} first' log"));
    let on_terminal = script.with_variable("TERM", "xterm").spawn();
    let in_batch_job = cluster.cep(&format!("{get} second")).expect_success();

    assert!(!in_batch_job.stderr.contains("ETA"), "{in_batch_job}");
    let on_terminal = on_terminal.wait().expect_status(0);
    assert!(on_terminal.stdout.contains("/1.00 MB"), "{on_terminal}");
}

#[test]
fn wait_for_version_ends_at_the_seal_or_at_the_timeout() {
    let cluster = Cluster::start(1);
    let get = "get ocean@v1 --output output --json --wait-for-version";
    let mut worker = cluster.cep(get).spawn();
    worker.wait_for_json(|line| line["event"] == "progress");
    cluster.publish_part("ocean@v1", "a", 0, b"content", 0..7);

    let with_timeout =
        cluster.cep("get ocean@v1 --output other --json --wait-for-version --timeout 1s");
    assert_eq!(
        with_timeout
            .expect_failure(4, &["--timeout"])
            .parse_last_line()["state"],
        "retry"
    );

    cluster.cep("seal ocean@v1").expect_success();
    worker.wait().expect_status(0);
    assert_content(&cluster.get_path("output"), b"content");
    cluster
        .cep("get ocean@v1 absent --output other --wait-for-version")
        .expect_failure(2, &["absent"]);
}

#[test]
fn interrupted_request_resumes_on_another_host() {
    let content = generate_bytes(2, 3 * FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    std::fs::create_dir(cluster.get_path("first-mount")).unwrap();
    let get = "get ocean@v1 --json --output";
    let options = "--download-limit 300kB --listen 127.0.0.2";
    let mut worker = cluster
        .cep(&format!("{get} first-mount/output {options}"))
        .spawn();
    let durable_bytes = worker.wait_for_progress(1);
    worker.send_signal(Signal::TERM);
    worker.wait().expect_status(4);
    // The other host has another address, and mounts the shared storage at another path.
    std::fs::rename(
        cluster.get_path("first-mount"),
        cluster.get_path("second-mount"),
    )
    .unwrap();

    let rerun = cluster.cep(&format!("{get} second-mount/output --listen 127.0.0.3"));

    let summary = rerun.expect_success().parse_last_line();
    assert!(
        summary["resumed_bytes"].as_u64() >= Some(durable_bytes),
        "{summary}"
    );
    assert_content(&cluster.get_path("second-mount/output"), &content);
}

#[test]
fn dry_run_and_allow_partial_report_the_ranges_of_a_dead_holder() {
    let content = generate_bytes(3, FILE_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..400_001, 400_001..FILE_BYTES]);
    let get = "get ocean@v1 --range 400000:10:1000:3 --range 5:7 --output output --json";
    let summary = cluster
        .cep(&format!("{get} --dry-run"))
        .expect_success()
        .parse_last_line();
    assert_eq!(summary["requested_bytes"], 37);
    assert!(!cluster.get_path("output").exists() && !cluster.get_path("output.cep").exists());
    cluster.kill("node-1");

    let outcome = cluster
        .cep(&format!("{get} --allow-partial"))
        .run()
        .expect_status(3);

    let missing = [400_001..400_010, 401_000..401_010, 402_000..402_010];
    assert_eq!(get_unavailable_ranges(&outcome.parse_last_line()), missing);
    let available = [&content[5..12], &content[400_000..400_001]].concat();
    assert_content(&cluster.get_path("output"), &available);
    assert_eq!(read_index(&cluster)["complete"], false);
    let outcome = cluster
        .cep(&format!("{get} --dry-run"))
        .run()
        .expect_status(3);
    assert_eq!(get_unavailable_ranges(&outcome.parse_last_line()), missing);
}

#[test]
fn dry_run_reports_the_cells_that_a_partial_replica_lacks() {
    let content = generate_bytes(3, FILE_BYTES);
    let cluster = Cluster::start(2);
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..FILE_BYTES);
    cluster.cep("seal ocean@v1").expect_success();
    cluster.publish_part("ocean@v1", "a", 1, &content, 0..100_000);

    cluster.kill("node-0");

    wait_until("loss of the lease", || {
        count_unavailable_bytes(&cluster) > Some(0)
    });
    let outcome = cluster
        .cep("get ocean@v1 --dry-run --json")
        .run()
        .expect_status(3);
    // The replica has copied the rest of its last group of 16 KiB.
    let expected = json!([
        {"file": "a", "offset": 114_688, "length": FILE_BYTES - 114_688, "reason": "unreachable"}
    ]);
    assert_eq!(outcome.parse_last_line()["unavailable"], expected);
    cluster
        .cep("get ocean@v1 --dry-run --range 0:114688")
        .expect_success();
}

fn count_unavailable_bytes(cluster: &Cluster) -> Option<u64> {
    cluster.get_status()["versions"][0]["unavailable_bytes"].as_u64()
}

#[test]
fn dry_run_reports_a_deleted_file_of_a_live_node() {
    let content = generate_bytes(3, 40_000);
    let cluster = Cluster::start(1);
    for name in ["a", "b", "c"] {
        cluster.publish_part("ocean@v1", name, 0, &content, 0..content.len());
    }
    cluster.cep("seal ocean@v1").expect_success();
    std::fs::remove_file(cluster.get_path("parts/0/ocean@v1/b.0")).unwrap();
    wait_until("the loss", || {
        count_unavailable_bytes(&cluster) == Some(40_000)
    });

    let outcome = cluster
        .cep("get ocean@v1 --dry-run --json")
        .run()
        .expect_status(3);

    let summary = outcome.parse_last_line();
    let expected = json!([{"file": "b", "offset": 0, "length": 40_000, "reason": "missing"}]);
    assert_eq!(
        (&summary["state"], &summary["unavailable"]),
        (&json!("unavailable"), &expected)
    );
    cluster.cep("get ocean@v1 a c --dry-run").expect_success();
}

#[test]
fn new_leader_does_not_report_a_late_node_as_dead() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    cluster.send_signal("node-0", Signal::STOP);
    let old_leader = cluster.find_leader();
    cluster.kill(&old_leader);

    let status = wait_for("a new leader", || {
        Some(cluster.get_status()).filter(|status| status["leader"].is_string())
    });
    let dry_run = cluster.cep("get ocean@v1 --dry-run").spawn();
    cluster.send_signal("node-0", Signal::CONT);

    assert_eq!(status["nodes"][0]["is_alive"], Value::Null, "{status}");
    assert_eq!(status["versions"][0]["unavailable_bytes"], Value::Null);
    dry_run.wait().expect_status(0);
}

fn read_index(cluster: &Cluster) -> Value {
    serde_json::from_slice(&std::fs::read(cluster.get_path("output.index.json")).unwrap()).unwrap()
}

#[test]
fn index_maps_a_packed_output_back_to_file_offsets() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(7, FILE_BYTES));

    cluster
        .cep("get ocean@v1 --range 900:10:100:3 --range 5:7 --output output --index")
        .expect_success();

    let expected = json!([
        {"file": "a", "offset": 5, "length": 7, "stride": 7, "count": 1, "output_offset": 0},
        {"file": "a", "offset": 900, "length": 10, "stride": 100, "count": 3, "output_offset": 7},
    ]);
    assert_eq!(read_index(&cluster)["ranges"], expected);
}

#[test]
fn long_list_of_unavailable_ranges_is_cut_and_saved_in_full() {
    let cluster = Cluster::start_with_replicas(1, &generate_bytes(8, FILE_BYTES));
    cluster.kill("node-0");

    let outcome = cluster
        .cep("get ocean@v1 --range 0:1:2:100001 --output output --json")
        .run();

    assert_eq!(outcome.status, Some(3), "{}", outcome.stderr);
    let summary = outcome.parse_last_line();
    assert_eq!(get_unavailable_ranges(&summary).len(), 100_000);
    let saved = std::fs::read(summary["unavailable_path"].as_str().unwrap()).unwrap();
    let saved: Vec<Value> = serde_json::from_slice(&saved).unwrap();
    assert_eq!(
        (saved.len(), &saved[100_000]["offset"]),
        (100_001, &json!(200_000))
    );
}

#[test]
fn exceeded_file_size_limit_is_reported_and_a_rerun_completes() {
    let content = generate_bytes(9, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    let get = "get ocean@v1 --output output --json";

    let limited = cluster.build_script(&format!("ulimit -f 100; exec cep {get}"));

    assert_eq!(
        limited.expect_failure(1, &["output.cep"]).parse_last_line()["state"],
        "error"
    );
    cluster.cep(get).expect_success();
    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn worker_whose_disk_blocks_prints_progress_and_ends_on_sigterm() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    // Before the first write there is nothing to save, so the worker does not wait for the disk.
    for (name, durable_bytes, expected) in [
        ("request", 0..=0, "interrupted by SIGTERM"),
        ("index", 0..=7, "the disk has not completed"),
    ] {
        // Opening one end of a FIFO blocks, like any call on a file system that hangs.
        let script =
            format!("mkdir {name}.cep && touch {name}.cep/cep-state && mkfifo {name}.cep/{name}");
        cluster.build_script(&script).expect_success();
        let get = format!("get ocean@v1 --output {name} --index --json");
        let mut worker = cluster.cep(&get).spawn();

        wait_until("the blocked call", || {
            name == "request" || cluster.get_path(name).exists()
        });
        for _ in 0..3 {
            assert!(durable_bytes.contains(&worker.wait_for_progress(0)));
        }
        worker.send_signal(Signal::TERM);

        let outcome = worker.wait();
        assert_eq!(outcome.status, Some(4), "{outcome}");
        assert!(outcome.stderr.contains(expected), "{outcome}");
    }
}

#[test]
fn closed_stdout_does_not_stop_a_transfer() {
    let content = generate_bytes(4, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    let script = "set -o pipefail
        cep get ocean@v1 --output output --json --download-limit 500kB 2>&1 | head -c 1";

    cluster.build_script(script).expect_success();

    assert_content(&cluster.get_path("output"), &content);
}

#[test]
fn workers_that_accept_no_connection_complete() {
    let content = generate_bytes(5, FILE_BYTES);
    let cluster = Cluster::start_with("--nodes 1 --upload-limit 2MB");
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..FILE_BYTES);
    cluster.cep("seal ocean@v1").expect_success();
    // It never accepts, so other workers get no answer, as through a firewall that drops packets.
    let silent_listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_listener.local_addr().unwrap();

    let start_worker = |index: usize| {
        let option = if index == 0 {
            "--no-relay".to_owned()
        } else {
            format!("--listen 127.0.0.1 --advertise {address}")
        };
        cluster
            .cep(&format!("get ocean@v1 --output {index} {option}"))
            .spawn()
    };
    let workers: Vec<_> = (0..4).map(start_worker).collect();

    for (index, worker) in workers.into_iter().enumerate() {
        worker.wait().expect_status(0);
        assert_content(&cluster.get_path(index.to_string()), &content);
    }
}

#[test]
fn many_workers_on_one_host_share_their_downloads_within_1024_descriptors() {
    const WORKER_COUNT: usize = 128;
    let content = generate_bytes(6, FILE_BYTES);
    let cluster = Cluster::start_with("--nodes 1 --upload-limit 500kB");
    cluster.publish_part("ocean@v1", "a", 0, &content, 0..FILE_BYTES);
    cluster.cep("seal ocean@v1").expect_success();

    let start_worker = |index| {
        let get = format!("cep get ocean@v1 --output {index} --json --linger 10m");
        cluster
            .build_script(&format!("ulimit -n 1024; exec {get}"))
            .spawn()
    };
    let mut workers: Vec<_> = (0..WORKER_COUNT).map(start_worker).collect();

    let mut holder_bytes = 0;
    for (index, worker) in workers.iter_mut().enumerate() {
        let summary = worker.wait_for_summary();
        assert_content(&cluster.get_path(index.to_string()), &content);
        holder_bytes += FILE_BYTES as u64 - summary["relayed_bytes"].as_u64().unwrap();
    }
    assert!(holder_bytes < 8 * FILE_BYTES as u64, "{holder_bytes}");
}

#[test]
fn mpi_ranks_publish_tiles_that_waiting_slurm_tasks_analyze() {
    const SHAPE: [usize; 3] = [3, 8, 50];
    let examples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples");
    let shape = SHAPE.map(|count| count.to_string()).join(" ");
    let [depth_count, latitude_count, longitude_count] = SHAPE;
    let cluster = Cluster::start(3);
    let start_task = |task: usize, task_count: usize, last_task: usize| {
        let script = cluster.build_script(&format!(r#""$0" ocean@v1 thetao.bin {shape}"#));
        script
            .with_argument(examples.join("slurm_array.sh"))
            .with_variable("SLURM_ARRAY_TASK_ID", task.to_string())
            .with_variable("SLURM_ARRAY_TASK_COUNT", task_count.to_string())
            .with_variable("SLURM_ARRAY_TASK_MAX", last_task.to_string())
            .spawn()
    };
    let tasks: Vec<_> = (0..4).map(|task| start_task(task, 4, 3)).collect();

    let start_rank = |rank: usize| {
        // A value is its latitude index. Outside its tile, a rank's file has garbage.
        let tile = longitude_count * rank / 3..longitude_count * (rank + 1) / 3;
        let values = (0..depth_count * latitude_count * longitude_count).map(|index| {
            let latitude = index / longitude_count % latitude_count;
            if tile.contains(&(index % longitude_count)) {
                latitude as f32
            } else {
                f32::NAN
            }
        });
        let path = format!("rank-{rank}/thetao.bin");
        cluster.write_file(&path, values.flat_map(f32::to_ne_bytes).collect::<Vec<_>>());
        let script = cluster.build_script(&format!(
            r#""$0" ocean@v1 {path} cluster/node-{rank} {shape}"#
        ));
        script
            .with_argument(examples.join("mpi_publish.sh"))
            .with_variable("OMPI_COMM_WORLD_RANK", rank.to_string())
            .with_variable("OMPI_COMM_WORLD_SIZE", "3")
            .spawn()
    };
    for rank in [0, 2].map(start_rank) {
        rank.wait().expect_status(0);
    }
    cluster
        .cep("seal ocean@v1")
        .expect_failure(2, &["part 1/3 is missing"]);
    start_rank(1).wait().expect_status(0);
    cluster
        .cep("seal ocean@v1 --expect-files 1")
        .expect_success();

    for (task, expected) in tasks
        .into_iter()
        .zip(["mean 0.5", "mean 2.5", "mean 4.5", "mean 6.5"])
    {
        assert_eq!(task.wait().expect_status(0).stdout.trim(), expected);
    }

    // `sbatch --array=1,3` repeats two of the four bands.
    cluster.build_script("rm -r band-*").expect_success();
    for (task, expected) in [(1, "mean 2.5"), (3, "mean 6.5")] {
        let outcome = start_task(task, 2, 3).wait().expect_status(0);
        assert_eq!(outcome.stdout.trim(), expected);
    }
    let outcome = start_task(0, 8, 7).wait().expect_status(2);
    assert!(outcome.stderr.contains("band count 4"), "{outcome}");
}
