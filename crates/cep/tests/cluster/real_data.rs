//! Real ocean model output, checked against published checksums.
//!
//! `CEP_SAMPLE_DATA` names the directory with the files. Without it, these tests do nothing.

use std::path::PathBuf;

use sha2::{Digest, Sha256};

use crate::harness::Cluster;

/// Splits the sample file `name` at odd offsets over three nodes, with overlapping replicas, and
/// compares the SHA-256 of each request's output.
fn check_sample(name: &str, requests: &[(&str, &str)]) {
    let Some(directory) = std::env::var_os("CEP_SAMPLE_DATA").map(PathBuf::from) else {
        eprintln!("skipped: CEP_SAMPLE_DATA is not set");
        return;
    };
    let content = std::fs::read(directory.join(name)).unwrap();
    let cluster = Cluster::start_with_parts(
        &content,
        &[0..900_001, 873_333..1_300_007, 1_200_003..content.len()],
    );
    for (options, expected) in requests {
        cluster
            .cep(&format!(
                "get ocean@v1 {options} --output output --overwrite"
            ))
            .expect_success();
        let digest = Sha256::digest(std::fs::read(cluster.get_path("output")).unwrap());
        let actual: String = digest.iter().map(|byte| format!("{byte:02x}")).collect();
        assert_eq!(actual, *expected, "options {options:?}");
    }
}

/// From <https://github.com/MITgcm/MITgcm>, `verification/global_ocean.90x40x15/input/`.
#[test]
fn mitgcm_restart_file_has_the_published_checksums() {
    check_sample(
        "pickup.0000036000",
        &[
            (
                "",
                "5ac4f62d7d12d38a7cbcdf52ddc1288919c542ff7308aa3002bfc5501af8288f",
            ),
            (
                "--range 873200:160:720:16:28800:3",
                "9025a94ebf50a027c8eeabc83a68e96d575056d9de44eae4e412b741f2faebe2",
            ),
        ],
    );
}

/// From <https://github.com/SciTools/iris-sample-data>, `iris_sample_data/sample_data/NEMO/`.
#[test]
fn nemo_netcdf_file_has_the_published_checksums() {
    check_sample(
        "nemo_1m_20150101-20150201_grid-T.nc",
        &[
            (
                "",
                "2b324ae1c0725d265a8daeb9c7b55216a235a872c7e6b2438981d70da6ba5554",
            ),
            (
                "--range 1181228:228813",
                "f3ce40f0cfbbb0112e6101beaaece7aa4efa537d3427a8d7fef72c65e033c14e",
            ),
        ],
    );
}
