"""Short tasks that keep arriving at an agent suppress the report of a task with a slow consumer.

Trigger: a host has an agent. A stream of the files `a` and `z` has a slow consumer, and the only holder of `z` is
killed. Meanwhile the host runs TASK_RATE short downloads per second of small ranges of `a` and of the file `m`,
whose holder is healthy.
Expected: the stream reports `z` within 30 s of the loss. CONTROL=1 runs no short task.
"""

import random
import threading
import time
from pathlib import Path

from harness import downloads, recorder, reports, script
from harness.recorder import MIB

TASK_RATE = script.get_parameter("TASK_RATE", 12.0)
TASK_BYTES = script.get_parameter("TASK_BYTES", 1_500_000)
CONSUMER_RATE = script.get_parameter("CONSUMER_RATE", 0)
OBSERVATION_S = script.get_parameter("OBSERVATION_S", 60)


def find_violations():
    recorder.enter_namespaces()
    recorder.use_memory_filesystem("2g")
    cluster = recorder.Cluster(1)
    cluster.add_holder("holder-0")
    cluster.add_holder("holder-1")
    data = recorder.generate_bytes(200 * MIB)
    downloads.publish_files(cluster, "ocean@v1", {"a": data, "m": data[: 64 * MIB]}, is_sealed=False)
    downloads.publish_files(cluster, "ocean@v1", {"z": data[:MIB]}, holder="holder-1")
    cluster.commands["agent"] = [recorder.BINARY, "agent", "--config", cluster.config]
    cluster.start_server("agent")
    recorder.wait_until(lambda: "cep-agent/" in Path("/proc/net/unix").read_text(), "agent")
    stream = reports.start_stream(cluster, "ocean@v1", b"", "a", "z")

    def consume_stream():
        while CONSUMER_RATE and stream.process.stdout.read(CONSUMER_RATE // 10):
            time.sleep(0.1)

    threading.Thread(target=consume_stream, daemon=True).start()
    recorder.wait_until(lambda: stream.get_maximum("agent_bytes"), "bytes from the agent")
    generator, short_runs = random.Random(1), []
    lost_at, started_at = None, time.monotonic()
    while not stream.list_reports() and time.monotonic() < started_at + 5 + OBSERVATION_S:
        if not lost_at and time.monotonic() > started_at + 5:
            cluster.kill_server("holder-1")
            lost_at = time.monotonic()
        if not script.IS_CONTROL:
            offset = generator.randrange(60 * MIB)
            options = ["a", "m", f"--range={offset}:{TASK_BYTES // 2}"]
            short_runs.append(cluster.start_get("ocean@v1", f"output-{len(short_runs)}", b"", *options))
        time.sleep(1 / TASK_RATE)
    completed_count = sum(run.get_summary().get("state") == "complete" for run in short_runs)
    print(f"{completed_count} of {len(short_runs)} short tasks are complete; stream: {reports.describe_run(stream, lost_at)}")
    delay_s = min((event["seen_at"] for event in stream.list_reports()), default=time.monotonic()) - lost_at
    if delay_s > 30:
        yield f"the stream has not reported the file z within {delay_s:.0f} s of its loss"


script.run_reproduction(find_violations)
