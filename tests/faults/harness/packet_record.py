"""Records when the packets of a holder reach each worker, to decide whether a report was inevitable.

A worker that gets no packet for 20 s cannot tell congestion from a failed path, and must report within 30 s.
"""

import socket
import struct
import threading
import time
from itertools import pairwise
from typing import NamedTuple

from harness.recorder import Run

SILENCE_S = 20.0
# The time between a worker's decision and the arrival of its line at the recorder.
LINE_DELAY_S = 2.0
WITHDRAWAL_LIMIT_S = 10.0
ETH_P_ALL, ETH_P_IP, SOL_PACKET, PACKET_STATISTICS, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 3, 0x800, 263, 6, 33, 35


class Packet(NamedTuple):
    time: float
    device: str
    address: str
    port: int
    payload_bytes: int


class PacketRecord:
    """The TCP packets from `source_address` on all devices of this namespace, with monotonic times."""

    def __init__(self, source_address: str) -> None:
        self._packets: list[Packet] = []
        self._socket = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
        self._socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 28)
        self._socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        threading.Thread(target=self._record_packets, args=[socket.inet_aton(source_address)], daemon=True).start()

    def _record_packets(self, source: bytes) -> None:
        clock_offset = time.time() - time.monotonic()
        while True:
            header, [(_, _, timestamp)], _, (device, protocol, *_) = self._socket.recvmsg(64, 64)
            if protocol == ETH_P_IP and header[9] == socket.IPPROTO_TCP and header[12:16] == source:
                seconds, nanoseconds = struct.unpack("qq", timestamp)
                tcp_offset = (header[0] & 15) * 4
                payload_bytes = int.from_bytes(header[2:4]) - tcp_offset - (header[tcp_offset + 12] >> 4) * 4
                address, port = socket.inet_ntoa(header[16:20]), int.from_bytes(header[tcp_offset + 2 : tcp_offset + 4])
                self._packets.append(Packet(seconds + nanoseconds / 1e9 - clock_offset, device, address, port, payload_bytes))

    def list_packets(self) -> list[Packet]:
        """Return the packets so far. Raise if the record lacks any, since that would look like silence."""
        time.sleep(1)
        _, drop_count = struct.unpack("II", self._socket.getsockopt(SOL_PACKET, PACKET_STATISTICS, 8))
        assert drop_count == 0, f"the record lacks {drop_count} packets"
        return list(self._packets)


def find_report_violation(run: Run, packet_times: list[float]) -> str | None:
    """Describe a report of `run` that is confirmed, follows no silence of its holder, or is not withdrawn in time."""
    assert packet_times or not run.get_maximum("received_bytes"), "the record has no packet of a worker that has got bytes"
    gaps = list(pairwise(sorted([run.started_at, *packet_times, time.monotonic()])))
    report = received_at = None
    received_bytes = 0
    for event in run.events:
        seen_at = event["seen_at"]
        if event.get("confirmed"):
            return f"confirmed at {seen_at - run.started_at:.1f} s"
        if received_at and seen_at > received_at + WITHDRAWAL_LIMIT_S:
            return f"still reported at {seen_at - run.started_at:.1f} s, after bytes at {received_at - run.started_at:.1f} s"
        if event.get("received_bytes", 0) > received_bytes:
            received_bytes, received_at = event["received_bytes"], received_at or (seen_at if report else None)
        if event.get("event") != "unavailable":
            continue
        if event["unavailable"] and not report:
            silence_s = max(min(end, seen_at) - start for start, end in gaps if end >= seen_at - LINE_DELAY_S)
            if silence_s < SILENCE_S:
                return f"reported at {seen_at - run.started_at:.1f} s, after a silence of {silence_s:.1f} s"
        report, received_at = (event, received_at) if event["unavailable"] else (None, None)
    return None


def count_report_violations(runs: list[Run], packet_times: list[list[float]]) -> int:
    """Print and count the `runs` with a violation, given the times of the holder's packets for each."""
    violations = list(filter(None, map(find_report_violation, runs, packet_times)))
    print(f"{sum(bool(run.list_reports()) for run in runs)} runs have reports, and {len(violations)} a violation: {violations[:8]}")
    return len(violations)
