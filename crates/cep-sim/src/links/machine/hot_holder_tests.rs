//! A deterministic run in which every host reads one hot range, and the cores limit every machine.

use serde_json::json;

use super::tests::{MB, build_node, simulate_machines};

const HOLDER_COUNT: u64 = 12;
const HOST_COUNT: u64 = 24;
const HOT_BYTES: u64 = 8 * MB;
/// What each holder stores for one host alone.
const COLD_BYTES: u64 = MB / 4;

#[test]
fn the_holder_of_a_hot_range_leaves_its_duplicates_to_the_hosts() {
    let holder_bytes = HOST_COUNT * COLD_BYTES;
    let build_holder = |index| {
        let mut extents = vec![[HOT_BYTES + index * holder_bytes, holder_bytes]];
        extents.extend((index == 0).then_some([0, HOT_BYTES]));
        build_node(format!("h{index}"), json!({"extents": extents}))
    };
    let build_task = |host| {
        let offset = HOT_BYTES + host * COLD_BYTES;
        let cold = [offset, COLD_BYTES, holder_bytes, HOLDER_COUNT];
        let task =
            json!({"host": format!("c{host}"), "selection": [[0, HOT_BYTES], cold], "start_s": 0});
        build_node(format!("w{host}"), task)
    };
    let hosts = (0..HOST_COUNT).map(|index| build_node(format!("c{index}"), json!({})));
    let document = json!({
        "name": "test",
        "dataset_bytes": HOT_BYTES + HOLDER_COUNT * holder_bytes,
        "holders": Vec::from_iter((0..HOLDER_COUNT).map(build_holder)),
        "workers": Vec::from_iter((0..HOST_COUNT).map(build_task)),
        "hosts": Vec::from_iter(hosts),
        "faults": [],
    });
    let summary = simulate_machines(document, 20 * MB, 1000 * MB);
    let sample = summary.machines.as_ref().unwrap().samples.last().unwrap();
    let copy_count = (sample.holder_sent_bytes[0] - holder_bytes) as f64 / HOT_BYTES as f64;
    assert!(copy_count < 1.5, "{copy_count}");
}
