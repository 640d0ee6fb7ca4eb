#!/usr/bin/env python3
"""Measures what grows with the number of tasks and batches, on a new pair of local clusters. Every total is checked.

launch   the time to launch the tasks
report   a report's CPU under uneven load over all the tasks, against the same load on the first five alone
rounds   each node's memory after each round of uneven load and collection, and then `partner usage`
sized    how many reports a second one task with a batch_size counts, while a collector follows it

Run it under `taskset` to give both clusters and the load a fixed number of cores.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

SIZED_TASK = """[[task]]
name = "sized"
dap = 18
vdaf = {{ type = "histogram", length = 32, chunk_length = 6 }}
time_precision = "1h"
min_batch_size = {size}
batch_size = {size}
"""
# `local up --many-tasks` gives its tasks this many types in turn.
TYPES = 5


class Clusters:
    def __init__(self, binary: str, folder: Path) -> None:
        self.binary, self.folder = binary, folder

    def run(self, *words: object) -> Any:
        command = [self.binary, *map(str, words), "--json"]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
        # `fleet --collect` prints its round after its summary.
        return json.JSONDecoder().raw_decode(output)[0]

    def up(self, *options: object) -> None:
        self.local = self.run("local", "up", "--dir", self.folder, *options)
        self.nodes = [Path(f"/proc/{node['pid']}") for it in ("leader", "helper") for node in self.local[it]["nodes"]]

    def fleet(self, *options: object) -> Any:
        return self.run("fleet", "--dir", self.folder, "--mode", "http2", *options)

    def admin(self, operator: str, *words: object) -> Any:
        return self.run(*words, "--profile", self.local[operator]["profile"])

    def cpu_secs(self) -> float:
        stats = [(node / "stat").read_text().rsplit(")")[1].split() for node in self.nodes]
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def memory(self) -> str:
        mb = [int((node / "statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE") // 10**6 for node in self.nodes]
        leaders = len(self.local["leader"]["nodes"])
        return f"the Leader's nodes hold {sorted(mb[:leaders])} MB, and the Helper's {sorted(mb[leaders:])}"


@contextmanager
def clusters(binary: str) -> Iterator[Clusters]:
    with tempfile.TemporaryDirectory() as folder:
        try:
            yield Clusters(binary, Path(folder, "local"))
        finally:
            subprocess.run([binary, "local", "down", "--dir", Path(folder, "local")], check=False)


def many_tasks(pair: Clusters, options: argparse.Namespace) -> None:
    pair.up("--many-tasks", 1)
    began, cpu = time.monotonic(), pair.cpu_secs()
    pair.up("--many-tasks", options.tasks)
    print(
        f"launch: {options.tasks} tasks in {time.monotonic() - began:.1f} s, {pair.cpu_secs() - cpu:.0f} s of "
        f"the nodes' CPU; {pair.memory()}"
    )
    # The busiest of n tasks gets about this share of an uneven load.
    share = 1 / sum(1 / rank for rank in range(1, options.tasks + 1))
    reports, sent = options.rate * options.seconds, 0

    def load(minutes_ago: int, installs: float, *words: str) -> int:
        at = ("--at", f"{minutes_ago}m ago")
        return int(pair.fleet("--rate", options.rate, "--installs", int(installs), *at, *words)["accepted"])

    if "report" in options.what:
        costs = []
        # The first load also pays for each task's first use.
        for minutes_ago, is_spread in ((300, True), (290, False), (280, True)):
            cpu = pair.cpu_secs()
            few = [f"metric-{number + 1}" for number in range(TYPES)]
            count = (
                load(minutes_ago, reports * share, "--uneven")
                if is_spread
                else load(minutes_ago, reports / TYPES, *few)
            )
            # Quiet tasks' reports wait some seconds for company.
            time.sleep(10)
            costs.append((pair.cpu_secs() - cpu) / count * 1e6)
            sent += count
        first, few_us, all_us = costs
        print(f"report: {all_us:.0f} us against {few_us:.0f}, {all_us / few_us:.2f} times; {first:.0f} at first")
    if "rounds" in options.what:
        for number in range(options.rounds):
            # Every other bucket is left out, so each batch leaves a gap.
            sent += load(200 - 2 * number, reports * share, "--uneven", "--collect")
            print(f"round {number + 1}, at {time.monotonic() - began:.0f} s: {pair.memory()}", flush=True)
        for operator in ("leader", "helper"):
            began = time.monotonic()
            rows = pair.admin(operator, "partner", "usage", "--from", "1d ago")
            print(f"usage: {time.monotonic() - began:.2f} s at the {operator}")
            assert sum(row["reports"] for row in rows) == sent, (rows, sent)


def sized(pair: Clusters, options: argparse.Namespace) -> None:
    tasks, record = pair.folder.with_name("tasks.toml"), pair.folder.with_name("position.record.jsonl")
    tasks.write_text(SIZED_TASK.format(size=options.batch_size))
    pair.up("--tasks", tasks)
    load = ("--rate", options.rate, "--invalid", options.invalid)
    # A task's first reports go a few at a time.
    summaries = [pair.fleet(*load, "--installs", 2 * options.batch_size)]
    time.sleep(5)
    follow = [pair.binary, "collect", "--dir", str(pair.folder), "sized", "--follow", str(record.with_name("position"))]
    with subprocess.Popen(follow, stdout=subprocess.DEVNULL) as follower:
        try:
            began, cpu = time.monotonic(), pair.cpu_secs()
            summaries.append(pair.fleet(*load, "--seconds", options.seconds))
            buckets = [bucket for it in summaries for bucket in it["tasks"][0]["buckets"]]
            valid = sum(bucket["valid"] for bucket in buckets)
            while True:
                ledger = pair.admin("leader", "ledger", "sized")
                counted, secs = sum(row["aggregated"] for row in ledger), time.monotonic() - began
                if counted == valid or secs > options.seconds + options.patience:
                    break
                time.sleep(0.2)
            cpu = pair.cpu_secs() - cpu
        finally:
            follower.terminate()
    results = [json.loads(line) for line in record.read_text().splitlines()]
    assert results and all(it["count"] == options.batch_size for it in results), results
    print(
        f"sized: {counted} of {valid} counted in {secs:.1f} s, {counted / secs:.0f} a second, "
        f"{cpu / counted * 1e6:.0f} us each; {len(results)} batches collected meanwhile"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("splitsum")
    parser.add_argument("what", nargs="+", choices=["launch", "report", "rounds", "sized"])
    parser.add_argument("--tasks", type=int, default=100_000)
    parser.add_argument("--rate", type=int, default=10_000, help="reports a second")
    parser.add_argument("--seconds", type=int, default=45, help="the length of each load")
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--batch-size", type=int, default=100)
    parser.add_argument("--invalid", type=float, default=0, help="the share of the sized task's reports")
    parser.add_argument("--patience", type=int, default=60, help="the seconds that they have to count")
    options = parser.parse_args()
    for measure, is_wanted in ((many_tasks, set(options.what) - {"sized"}), (sized, "sized" in options.what)):
        if is_wanted:
            with clusters(options.splitsum) as pair:
                measure(pair, options)


if __name__ == "__main__":
    main()
