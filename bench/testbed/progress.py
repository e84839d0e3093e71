"""Record when each worker receives payload, from the progress lines in its log."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable

from interface import Adapter
from processes import Supervisor

SAMPLE_INTERVAL_S = 0.5


class ProgressMonitor:
    def __init__(self, adapter: Adapter, supervisor: Supervisor) -> None:
        self._adapter = adapter
        self._supervisor = supervisor
        self._next_sample_s = 0.0
        self._reported_bytes: dict[str, int] = defaultdict(int)
        self.progress_s: dict[str, list[float]] = defaultdict(list)
        """The sample times at which each worker had received more than at the previous sample."""
        self.payload_bytes = 0
        """The payload that all workers have received, including duplicates."""

    def update(self, hosts: Iterable[str], now_s: float) -> None:
        if now_s >= self._next_sample_s:
            self._next_sample_s = now_s + SAMPLE_INTERVAL_S
            self.sample(hosts, now_s)

    def sample(self, hosts: Iterable[str], now_s: float) -> None:
        for host in hosts:
            log_tail = self._supervisor.read_log_tail(host)
            received_bytes = self._adapter.parse_received_bytes(log_tail)
            if received_bytes is None:
                continue
            # The count decreases when a restarted process begins at 0.
            if received_bytes > self._reported_bytes[host]:
                self.payload_bytes += received_bytes - self._reported_bytes[host]
                self.progress_s[host].append(round(now_s, 2))
            self._reported_bytes[host] = received_bytes
