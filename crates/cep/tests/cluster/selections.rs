//! The forms of a request and of its output.

use std::fmt::Write;

use crate::harness::{Cluster, assert_content, flip_byte, generate_bytes};

const FILE_BYTES: usize = 3_000_001;

/// Returns the concatenation of `length` bytes at each of `offsets`.
fn gather_runs(content: &[u8], offsets: impl Iterator<Item = usize>, length: usize) -> Vec<u8> {
    offsets
        .flat_map(|offset| &content[offset..offset + length])
        .copied()
        .collect()
}

#[test]
fn ranges_are_merged_and_packed_in_ascending_order() {
    let content = generate_bytes(1, FILE_BYTES);
    let cluster = Cluster::start_with_parts(&content, &[0..1_500_007, 1_400_001..FILE_BYTES]);

    let ranges = "--range 900:100 --range 0:500 --range 100:100 --range 900:100 --range 1MiB:1kB";
    cluster
        .cep(&format!("get ocean@v1 {ranges} --output merged"))
        .expect_success();
    cluster
        .cep("get ocean@v1 a --range 13:77:1001:9:100003:29 --output nested")
        .expect_success();

    let merged = [
        &content[..500],
        &content[900..1000],
        &content[1 << 20..][..1000],
    ]
    .concat();
    assert_content(&cluster.get_path("merged"), &merged);
    let offsets =
        (0..29).flat_map(|plane| (0..9).map(move |row| 13 + plane * 100_003 + row * 1001));
    assert_content(
        &cluster.get_path("nested"),
        &gather_runs(&content, offsets, 77),
    );
}

#[test]
fn selection_files_may_list_any_number_of_ranges() {
    let content = generate_bytes(2, FILE_BYTES);
    let cluster = Cluster::start_with_replicas(1, &content);
    for range_count in [1_024, 1_025, 70_000] {
        let offsets = (0..range_count).map(|index| index * 40);
        let rows: Vec<_> = offsets.clone().map(|offset| [offset, 7]).collect();
        cluster.write_file("selection.json", serde_json::to_vec(&rows).unwrap());

        let command = format!("get ocean@v1 --selection selection.json --output {range_count}");
        cluster.cep(&command).expect_success();

        assert_content(
            &cluster.get_path(range_count.to_string()),
            &gather_runs(&content, offsets, 7),
        );
    }
}

#[test]
fn csv_saved_by_a_spreadsheet_equals_clean_csv_on_stdin() {
    let content = generate_bytes(3, 10_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let mut spreadsheet = String::from("\u{feff}file,offset,length,stride,count\r\n");
    write!(spreadsheet, "\"a\",5,10,,\r\n\"a\",100,3,50,4\r\n,,,,\r\n").unwrap();
    cluster.write_file("selection.csv", spreadsheet);

    cluster
        .cep("get ocean@v1 --selection selection.csv --output spreadsheet")
        .expect_success();
    let from_stdin = cluster.cep("get ocean@v1 --selection - --output clean");
    from_stdin
        .run_with_input(b"5,10\n100,3,50,4\n")
        .expect_status(0);

    let strided = gather_runs(&content, (100..300).step_by(50), 3);
    let expected = [&content[5..15], &strided].concat();
    assert_content(&cluster.get_path("spreadsheet"), &expected);
    assert_content(&cluster.get_path("clean"), &expected);
}

#[test]
fn first_row_that_names_a_file_is_not_a_title() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    cluster.write_file("file.csv", "a\na,0,3\n");
    cluster.write_file("title.csv", "Basins\na,0,3\n");
    cluster.write_file("a", "content");

    for command in [
        "get ocean@v1 --output output",
        "get ocean@v1 --dry-run",
        "publish ocean@v2 a --node cluster/node-0",
    ] {
        cluster
            .cep(&format!("{command} --selection file.csv"))
            .expect_failure(2, &["cell \"a\"", "no offset and length"]);
        cluster
            .cep(&format!("{command} --selection title.csv"))
            .expect_success();
    }
    cluster.cep("cluster down cluster").expect_success();
    cluster
        .cep("get ocean@v1 --output output --selection title.csv")
        .expect_success();
}

#[test]
fn state_of_another_request_does_not_excuse_a_title_from_its_check() {
    let cluster = Cluster::start_with_replicas(1, b"content");
    cluster.assert_download(b"content");
    cluster.write_file("file.csv", "a\na,0,3\n");
    cluster.cep("cluster down cluster").expect_success();
    let worker = cluster
        .cep("get ocean@v1 --output output --overwrite --selection file.csv")
        .spawn();

    // A rerun skips the check after 3 s.
    std::thread::sleep(std::time::Duration::from_secs(4));
    cluster.restart_missing();

    assert!(!worker.wait().stderr.contains("verified"));
    assert_eq!(
        std::fs::read(cluster.get_path("output")).unwrap(),
        b"content"
    );
}

#[test]
fn directories_are_fetched_as_trees_and_ranges_apply_to_each_file() {
    let cluster = Cluster::start(1);
    let files = [
        ("empty", 0),
        ("grid/depth", 300),
        ("grid/mask", 70_001),
        ("thetao", 5_000),
    ]
    .map(|(name, length)| (name, generate_bytes(length as u64, length)));
    for (name, content) in &files {
        cluster.write_file(&format!("source/{name}"), content);
    }
    cluster
        .cep("publish ocean@v1 source --node cluster/node-0")
        .expect_success();
    cluster
        .cep("seal ocean@v1 --expect-files 4 --expect-bytes 75301")
        .expect_success();

    cluster.cep("get ocean@v1 --output tree").expect_success();
    cluster
        .cep("get ocean@v1 grid/mask --output single")
        .expect_success();
    cluster
        .cep("get ocean@v1 thetao grid/depth --range 7:9 --output packed")
        .expect_success();

    let listing = cluster.cep("ls ocean@v1").expect_success();
    for (name, content) in &files {
        assert_content(&cluster.get_path("tree").join(name), content);
        assert!(listing.stdout.contains(name), "{listing}");
    }
    assert_content(&cluster.get_path("single"), &files[2].1);
    assert_content(
        &cluster.get_path("packed"),
        &[&files[1].1[7..16], &files[3].1[7..16]].concat(),
    );
}

#[test]
fn two_versions_of_one_name_never_mix() {
    let versions = [("ocean@v1", 4), ("ocean@v2", 5)]
        .map(|(version, seed)| (version, generate_bytes(seed, FILE_BYTES)));
    let cluster = Cluster::start(1);
    for (version, content) in &versions {
        cluster.publish_part(version, "a", 0, content, 0..FILE_BYTES);
        cluster.cep(&format!("seal {version}")).expect_success();
    }

    let start_worker = |index: usize| {
        let version = versions[index % 2].0;
        cluster
            .cep(&format!(
                "get {version} --output {index} --json --linger 10m"
            ))
            .spawn()
    };
    let mut workers: Vec<_> = (0..6).map(start_worker).collect();

    for (index, worker) in workers.iter_mut().enumerate() {
        assert_eq!(worker.wait_for_summary()["state"], "complete");
        assert_content(&cluster.get_path(index.to_string()), &versions[index % 2].1);
    }
}

#[test]
fn rerun_and_verify_check_a_complete_output() {
    let content = generate_bytes(6, 100_000);
    let cluster = Cluster::start_with_replicas(1, &content);
    let command = "get ocean@v1 --range 5:1000:3000:30 --output output --json";
    cluster.cep(command).expect_success();

    let summary = cluster.cep(command).expect_success().parse_last_line();
    assert_eq!(summary["received_bytes"], 0);
    assert_eq!(summary["resumed_bytes"], 30_000);
    cluster.cep("cluster down cluster").expect_success();
    cluster.cep("verify output").expect_success();
    cluster.cep(&format!("{command} --index")).expect_success();
    assert!(cluster.get_path("output.index.json").is_file());

    flip_byte(&cluster.get_path("output"), 12_345);
    cluster.cep("verify output").expect_failure(1, &["output"]);
}
