"""Watches running nodes from outside, through their metrics and /proc."""

import contextlib
import dataclasses
import os
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from clusters import TIMEOUT_SECS, Clusters, Node

PERIOD_SECS = 0.1


@dataclasses.dataclass
class Sample:
    """Counters are summed over every process that was seen, so they go on across restarts."""

    at: float
    stored: float
    deferred: float
    jobs: float
    read_bytes: float
    leader_cpu_secs: float
    helper_cpu_secs: float
    # For each of the Leader's nodes.
    summed_by_node: list[float]
    pending_bytes: float
    # These are the largest of any one node.
    log_bytes: float
    peak_memory_bytes: float

    @property
    def summed(self) -> float:
        return sum(self.summed_by_node)


def usage(node: Node) -> dict[str, float]:
    process = Path(f"/proc/{node.pid}")
    user, system = (process / "stat").read_text().rsplit(")", 1)[1].split()[11:13]
    return {
        "cpu": (int(user) + int(system)) / os.sysconf("SC_CLK_TCK"),
        "read": int((process / "io").read_text().split()[1]),
        "memory": int((process / "status").read_text().split("VmHWM:")[1].split()[0]) * 1024,
    }


def metrics(node: Node) -> dict[str, float]:
    with urllib.request.urlopen(node.metrics_url, timeout=30) as reply:
        lines = [line.split() for line in reply.read().decode().splitlines() if line.startswith("splitsum_")]
    return {words[0].removeprefix("splitsum_"): float(words[-1]) for words in lines}


class Watch:
    def __init__(self, clusters: Clusters) -> None:
        self.clusters = clusters
        # The last reading of each process, by its node's URL and its ID.
        self.leaders: dict[tuple[str, int], dict[str, float]] = {}
        self.helpers: dict[int, float] = {}

    def sample(self) -> Sample:
        running = []
        for node in self.clusters.leaders:
            with contextlib.suppress(OSError):
                self.leaders[node.metrics_url, node.pid] = reading = metrics(node) | usage(node)
                running.append(reading)
        for node in self.clusters.helpers:
            with contextlib.suppress(OSError):
                self.helpers[node.pid] = usage(node)["cpu"]

        def total(name: str, url: str = "") -> float:
            return sum(reading[name] for (own, _), reading in self.leaders.items() if url in ["", own])

        return Sample(
            at=time.monotonic(),
            stored=total("reports_stored_total"),
            deferred=total("requests_deferred_total"),
            jobs=total("jobs_finished_total"),
            read_bytes=total("read"),
            leader_cpu_secs=total("cpu"),
            helper_cpu_secs=sum(self.helpers.values()),
            summed_by_node=[total("reports_aggregated_total", node.metrics_url) for node in self.clusters.leaders],
            pending_bytes=sum(reading["pending_bytes"] for reading in running),
            log_bytes=max(reading["log_bytes"] for reading in running),
            peak_memory_bytes=max(reading["memory"] for reading in running),
        )

    def until(self, is_over: Callable[[list[Sample]], bool]) -> list[Sample]:
        samples = [self.sample()]
        while not is_over(samples):
            if samples[-1].at - samples[0].at > TIMEOUT_SECS:
                raise TimeoutError(f"it got no further than {samples[-1]}")
            time.sleep(PERIOD_SECS)
            samples.append(self.sample())
        return samples
