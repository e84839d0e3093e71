"""A read into memory fails at an unconfirmed report, although its other bytes are still arriving.

Trigger: two nodes hold the halves of a file. The client cannot reach one of them, whose
link to the scheduler works, for the first 32 s. The other half takes 40 s. CONTROL=1 causes no partition.
Expected: the read returns the file, while a concurrent read of only the unreachable half raises RetryError.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

import cep
from harness.recorder import MIB, Host, generate_bytes, run_shell
from harness.script import IS_CONTROL, exit_with_verdict
from harness.storage import start_cluster

PORT, HALF_BYTES = 7501, 20 * MIB
cluster, hosts, data = start_cluster(scheduler_count=1), [Host(), Host()], generate_bytes(2 * HALF_BYTES)
for name, host in zip(("cut-off", "slow"), hosts, strict=True):
    cluster.add_holder(name, f"--listen={host.address}:{PORT}", prefix=host.prefix)
cluster.publish_parts("ocean@v1", data, [("cut-off", 0, HALF_BYTES), ("slow", HALF_BYTES, len(data))])
hosts[1].limit_upload("4mbit")
if not IS_CONTROL:
    script = f"""
        tc qdisc add dev eth0 root handle 1: htb
        tc class add dev eth0 parent 1: classid 1:1 htb rate 1gbit quantum 1500
        tc qdisc add dev eth0 parent 1:1 pfifo limit 0
        tc filter add dev eth0 parent 1: protocol ip u32 match ip sport {PORT} 0xffff flowid 1:1
    """
    run_shell(script, hosts[0].prefix)
    threading.Timer(32, run_shell, ["tc qdisc del dev eth0 root", hosts[0].prefix]).start()
client = cep.Client(cluster.config)
with ThreadPoolExecutor() as pool:
    whole, small = pool.submit(client.read, "ocean@v1/a"), pool.submit(client.read, "ocean@v1/a", 0, 1000)
print(f"whole file: {whole.exception()!r}; unreachable half: {small.exception()!r}")
is_correct = whole.exception() is None and whole.result() == data
is_correct &= IS_CONTROL or isinstance(small.exception(), cep.RetryError)
exit_with_verdict(not is_correct, "a read has failed while its bytes arrived, or has waited although none did")
