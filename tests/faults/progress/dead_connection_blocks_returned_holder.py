"""A pooled connection whose retransmissions have backed off must not keep readers from a holder that has returned.

Trigger: the only holder's responses are dropped for 30 s, during which the client keeps reading. The next retransmission
on its connections is then over 20 s away. This happens once with a leader and once without. CONTROL=1 drops nothing.
Expected: no UnavailableError, since the holder runs. A read succeeds within 10 s of the return, and the client has no
more than a few sockets to that holder at any time.
"""

import threading
import time

import cep
from harness.recorder import Host, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

PORT, OUTAGE_S, MAX_SOCKET_COUNT = 7501, 30, 8
cluster, host, data = start_cluster(scheduler_count=1), Host(), generate_bytes(100_000)
cluster.add_holder("holder", f"--listen={host.address}:{PORT}", prefix=host.prefix)
cluster.publish_file("ocean@v1", data, "holder")
client, violations = cep.Client(cluster.config), []


def drop_responses():
    script = f"""
        tc qdisc add dev eth0 root handle 1: htb
        tc class add dev eth0 parent 1: classid 1:1 htb rate 1gbit quantum 1500
        tc qdisc add dev eth0 parent 1:1 pfifo limit 0
        tc filter add dev eth0 parent 1: protocol ip u32 match ip sport {PORT} 0xffff flowid 1:1
    """
    run_shell("tc qdisc add dev eth0 root pfifo" if IS_CONTROL else script, host.prefix)


def read_until_success(returns_at):
    while True:
        try:
            assert client.read("ocean@v1/a") == data
            if time.monotonic() >= returns_at:
                return
        except cep.RetryError:
            pass
        except cep.UnavailableError as error:
            violations.append(repr(error))
        time.sleep(0.1)


for label in ("with a leader", "without a leader"):
    assert client.read("ocean@v1/a") == data
    if label == "without a leader":
        cluster.stop_schedulers()
    drop_responses()
    returns_at, socket_count = time.monotonic() + OUTAGE_S, 0
    reader = threading.Thread(target=read_until_success, args=[returns_at], daemon=True)
    reader.start()
    while time.monotonic() < returns_at:
        sockets = run_shell(f"ss -Htn state established state syn-sent dport = :{PORT}")
        socket_count = max(socket_count, len(sockets.splitlines()))
        time.sleep(0.5)
    run_shell("tc qdisc del dev eth0 root", host.prefix)
    returned_at = time.monotonic()
    reader.join(10)
    print(f"{label}: {time.monotonic() - returned_at:.1f} s until a read, at most {socket_count} sockets")
    if reader.is_alive() or socket_count > MAX_SOCKET_COUNT:
        violations.append(f"{label}, the holder stays blocked or sockets accumulate")
        break
exit_with_verdict(bool(violations), "; ".join(violations))
