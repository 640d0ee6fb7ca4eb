#!/usr/bin/env python3
"""Prints what this machine and its node have done so far, as a line of JSON at each step, until it is ended.

Every figure only grows, but for the node's gauges and memory. `tabulate.py` takes their differences.
"""

import argparse
import collections
import json
import pathlib
import re
import time
import urllib.request
from collections.abc import Iterator

PROC = pathlib.Path("/proc")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
SECTOR_BYTES = 512

Figures = dict[str, float]


def read(path: pathlib.Path) -> str:
    """A file's text, or none if its process has ended or the kernel lacks it."""
    try:
        return path.read_text()
    except OSError:
        return ""


def machine(interface: str, disk: str) -> Iterator[tuple[str, float]]:
    for state, ticks in zip(CPU_STATES, read(PROC / "stat").split()[1:], strict=False):
        yield f"cpu.{state}", int(ticks)
    for way in ["rx", "tx"]:
        yield f"net.{way}", int(pathlib.Path(f"/sys/class/net/{interface}/statistics/{way}_bytes").read_text())
    stat = [int(word) for word in pathlib.Path(f"/sys/class/block/{disk}/stat").read_text().split()]
    yield "disk.read", stat[2] * SECTOR_BYTES
    yield "disk.written", stat[6] * SECTOR_BYTES
    yield "disk.writes", stat[4]
    yield "disk.busy_ms", stat[9]


def metrics(url: str, timeout: float) -> Iterator[tuple[str, float]]:
    """A node that is down, or too slow to answer, has none."""
    try:
        with urllib.request.urlopen(url, timeout=timeout) as reply:
            text = reply.read().decode()
    except OSError:
        return
    for name, value in re.findall(r"^splitsum_(.+) (\S+)$", text, re.MULTILINE):
        yield name, float(value)


class Threads:
    """The time that a process's threads have spent, by their name. It outlasts a thread's end and a restart."""

    def __init__(self) -> None:
        self.totals: Figures = collections.defaultdict(float)
        self.latest: dict[tuple[str, str], int] = {}

    def update(self, process: pathlib.Path, step: float) -> None:
        for thread in process.glob("task/*"):
            name = re.sub(r"[-\d]+$", "", read(thread / "comm").strip())
            for state, word in zip(["running", "runnable"], read(thread / "schedstat").split(), strict=False):
                key = (thread.name, state)
                self.totals[f"{state}.{name}"] += (int(word) - self.latest.get(key, 0)) / 1e9
                self.latest[key] = int(word)
            if ") D " in read(thread / "stat"):
                self.totals[f"blocked.{read(thread / 'wchan')}"] += step


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interface", required=True, help="such as eth0")
    parser.add_argument("--disk", required=True, help="such as nvme0n1")
    parser.add_argument("--pid-file", type=pathlib.Path, required=True, help="holds the ID of the node or fleet")
    parser.add_argument("--metrics", help="the URL of the node's /metrics")
    parser.add_argument("--step", type=float, default=0.5, help="in seconds")
    args = parser.parse_args()
    threads = Threads()
    while True:
        sample = {"time": time.time(), **dict(machine(args.interface, args.disk))}
        if pid := read(args.pid_file).strip():
            try:
                threads.update(PROC / pid, args.step)
            except OSError:
                pass  # It has just ended.
            for kilobytes in re.findall(r"VmRSS:\s+(\d+)", read(PROC / pid / "status")):
                sample["memory"] = int(kilobytes) * 1024
        sample.update(threads.totals)
        if args.metrics:
            sample.update(metrics(args.metrics, args.step))
        print(json.dumps({name: round(value, 3) for name, value in sample.items()}), flush=True)
        time.sleep(args.step - time.time() % args.step)


if __name__ == "__main__":
    main()
