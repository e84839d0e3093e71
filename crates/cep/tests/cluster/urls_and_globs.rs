//! `cep://` URLs, globs and listings of one level.

use crate::harness::{Cluster, assert_content};

const NAMES: [&str; 10] = [
    ".hidden.nc",
    "a1.nc",
    "a2.nc",
    "a[1].nc",
    "d/.e/f.nc",
    "d/b.nc",
    "d/z.zarr/0",
    "d/z.zarr/1",
    "r1/x",
    "r[1]/x",
];

/// Each file of `ocean@v1` contains its name.
fn start_cluster() -> Cluster {
    let cluster = Cluster::start(1);
    for directory in ["d/z.zarr", "d/.e", "r1", "r[1]"] {
        std::fs::create_dir_all(cluster.get_path(format!("source/{directory}"))).unwrap();
    }
    for name in NAMES {
        cluster.write_file(&format!("source/{name}"), name);
    }
    cluster
        .cep("publish ocean@v1 source --node cluster/node-0")
        .expect_success();
    cluster.cep("seal ocean@v1").expect_success();
    cluster
}

#[test]
fn ls_takes_urls_and_globs_and_lists_one_level() {
    let cluster = start_cluster();
    for (arguments, expected) in [
        ("cep://ocean@v1/d/z.zarr/", "d/z.zarr/0 d/z.zarr/1"),
        (
            "-1 cep://ocean@v1",
            ".hidden.nc a1.nc a2.nc a[1].nc d/ r1/ r[1]/",
        ),
        ("-1 ocean@v1/d", "d/.e/ d/b.nc d/z.zarr/"),
        ("ocean@v1 **/*.nc", "a1.nc a2.nc a[1].nc d/b.nc"),
        ("ocean@v1 a[1].nc", "a[1].nc"),
        ("ocean@v1 a[!1].nc", "a2.nc"),
        ("ocean@v1 */*.zarr", "d/z.zarr/0 d/z.zarr/1"),
        ("-1 ocean@v1 */*.zarr", "d/z.zarr/"),
        ("ocean@v1 d/.*", "d/.e/f.nc"),
        ("ocean@v1 r[1]/*", "r[1]/x"),
        ("ocean@v1 r[12]/*", "r1/x"),
        ("-1 ocean@v1 */", "d/ r1/ r[1]/"),
        ("cep://ocean@v1/d/*/", "d/z.zarr/0 d/z.zarr/1"),
    ] {
        let listing = cluster
            .cep(&format!("ls --json {arguments}"))
            .expect_success()
            .parse_last_line();
        let names = listing
            .as_array()
            .unwrap()
            .iter()
            .map(|entry| entry["file"].as_str().unwrap());
        assert_eq!(Vec::from_iter(names).join(" "), expected, "{arguments}");
    }
}

#[test]
fn get_takes_urls_and_globs() {
    let cluster = start_cluster();
    for (arguments, path, expected) in [
        ("cep://ocean@v1/d/b.nc --output file", "file", "d/b.nc"),
        (
            "cep://ocean@v1/a1.nc cep://ocean@v1/d --output two",
            "two/d/b.nc",
            "d/b.nc",
        ),
        ("ocean@v1 d/*.nc --output one", "one/d/b.nc", "d/b.nc"),
        ("ocean@v1 d/*.nc --output one", "one/d/b.nc", "d/b.nc"),
        (
            "ocean@v1 /./d//b*.nc --output slashes",
            "slashes/d/b.nc",
            "d/b.nc",
        ),
        (
            "ocean@v1 a[^1].nc --range 0:2 --output negated",
            "negated",
            "a2",
        ),
        ("ocean@v1 d/*.nc --range 2:1 --output byte", "byte", "b"),
        (
            "cep://ocean@v1/a?.nc --range 0:2 --output packed",
            "packed",
            "a1a2",
        ),
        ("ocean@v1 a[1].nc --output literal", "literal", "a[1].nc"),
        ("ocean@v1 r[1]/* --output run", "run/r[1]/x", "r[1]/x"),
    ] {
        cluster.cep(&format!("get {arguments}")).expect_success();
        assert_content(&cluster.get_path(path), expected.as_bytes());
    }
    for (arguments, message) in [
        ("ocean@v1 *.txt", "none that matches"),
        ("ocean@v1 a1.nc/*", "none that matches"),
        ("ocean@v1 *.nc/", "none that matches"),
        ("ocean@v1 a[.nc", "no valid glob"),
        ("cep://ocean@v1/d b.nc", "unclear"),
        ("ocean@v1 cep://ocean@v2/d", "one version"),
    ] {
        cluster
            .cep(&format!("get {arguments} --output none"))
            .expect_failure(2, &[message]);
    }

    // A name with brackets is no glob, so its rerun needs no leader.
    cluster.kill(&cluster.find_leader());
    cluster
        .cep("get ocean@v1 a[1].nc --output literal --timeout 10s")
        .expect_success();
}
