#!/usr/bin/env python3
"""Measures how a backlog drains, and what gets through in overload, on 3 + 3 unchanged nodes whose disks are in memory.

    backlog.py SPLITSUM [SCENARIO...]
    backlog.py SPLITSUM drain --pings 20000 --slices 200 --rate 4000      # a small one

Each scenario has new clusters and new pings, in uneven slices. It ends by collecting every slice, and fails unless each
total is exact. It needs root, and at full size 32 cores and 20 GB. The last lines have each scenario's figures.

drain      The Helper is down while the backlog is stored. Times count from the last moment at which nothing was summed.
partners   The same, under four agreements with one Helper.
slow-disk  A drain in which every sync of every node takes 50 ms more.
hung       As `partners`, but the fourth has a Helper of its own, which is stopped. The figures are the other three's.
killed     A drain in which one of the Leader's nodes is killed for good, once a third is summed.
plain      A drain of two tasks of plain reports, which were uploaded in bulk.
steady     Each side has only --narrow cores, and is offered --capacity pings a second. Use it to find that number.
overload   The same cores, and small disks that begin full. It is offered twice --capacity.
"""

import argparse
import concurrent.futures
import itertools
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from clusters import WORK, Clusters, Fleet, check_totals, ping_task, plain_tasks, run
from samples import Sample, Watch

SCENARIOS = ["drain", "partners", "slow-disk", "hung", "killed", "plain", "steady", "overload"]
PARTNERS = 4
# In a drain the Leader has the first six cores, and the Helper the next four. The fleets have the rest.
LEADER_CORES, HELPER_CORES = 6, 4
# A plain backlog has this many reports for each ping of the others.
PLAIN_FOR_A_PING = 25
SLOW_SYNC_MS = 50
# A drain is over if nothing has been pending for this long, although a killed node took some of the count with it.
SETTLED_SECS = 5
WINDOW_SECS = 10
LINES_OF_A_LOAD = 10
# A fleet that is to send this many is stopped by a signal.
ENDLESS = 10**9

Figures = dict[str, float]


def costs(first: Sample, last: Sample) -> Figures:
    """What each summed report took between two samples."""
    summed = last.summed - first.summed
    return {
        "read_kb": (last.read_bytes - first.read_bytes) / summed / 1e3,
        "leader_us": (last.leader_cpu_secs - first.leader_cpu_secs) / summed * 1e6,
        "helper_us": (last.helper_cpu_secs - first.helper_cpu_secs) / summed * 1e6,
        "job": summed / (last.jobs - first.jobs),
        "memory_mb": last.peak_memory_bytes / 1e6,
    }


class Scenario:
    def __init__(self, args: argparse.Namespace, name: str) -> None:
        self.args, self.name, self.at = args, name, int(time.time()) - 2 * 86400
        cores = sorted(os.sched_getaffinity(0))
        wide = LEADER_CORES + HELPER_CORES
        self.fleet_cores = cores[wide:] or cores
        self.clusters = Clusters(args.binary, WORK / "first", (cores[:LEADER_CORES], cores[LEADER_CORES:wide]))
        self.other = Clusters(args.binary, WORK / "other", (self.fleet_cores, self.fleet_cores))
        self.watch = Watch(self.clusters)
        # Each partner's tasks are described in a folder of its own.
        self.folders = [self.clusters.folder]

    def set_up(self) -> None:
        partners = PARTNERS if self.name in ["partners", "hung"] else 1
        slices = self.args.slices // partners
        if self.name == "slow-disk":
            source = Path(__file__).parents[2] / "tests/cases/rig/slow_syncs.c"
            run("cc", "-shared", "-fPIC", "-o", WORK / "slow.so", source)
            os.environ.update(LD_PRELOAD=f"{WORK}/slow.so", SLOW_DIR=f"{WORK}/first", SLOW_SYNCS=f"{WORK}/sync-ms")
        settings = [f"cores={1 if self.name in ['steady', 'overload'] else 2}", "disk_reserve_mb=200", *self.args.set]
        self.clusters.create(plain_tasks() if self.name == "plain" else ping_task("ping", slices), settings)
        if self.name == "overload":
            self.clusters.shrink_disks(self.args.disk_mb)
        if self.name == "hung":
            self.other.create(plain_tasks(), settings)
            for node in self.other.leaders:
                node.kill()
        for number in range(2, partners + 1):
            helper = self.other if self.name == "hung" and number == partners else self.clusters
            self.folders.append(self.clusters.add_partner(f"partner-{number}", slices, helper))
        # A slice's first use changes its record, which is no part of the cost. This also gives each a batch to collect.
        first = [self.fleet(folder, "--mode", "bulk", "--installs", 2, "--workers", 1) for folder in self.folders]
        self.until_summed(sum(fleet.summary()["accepted"] for fleet in first))

    def fleet(self, folder: Path, *options: object) -> Fleet:
        return Fleet(self.args.fleet or self.args.binary, self.fleet_cores, folder, "--at", self.at, *options)

    def send(self, rate: float, reports: float) -> list[Fleet]:
        tasks = len(self.clusters.described["tasks"])
        installs = reports / len(self.folders) / sum(1 / (rank + 1) for rank in range(tasks))
        mode = ["--mode", "bulk"] if self.name == "plain" else ["--mode", "http2", "--workers", 8 // len(self.folders)]
        options = ["--uneven", "--rate", rate / len(self.folders), "--installs", round(installs), *mode]
        return [self.fleet(folder, *options) for folder in self.folders]

    def until_summed(self, goal: float, meanwhile: Callable[[Sample], None] = lambda _: None) -> list[Sample]:
        def is_over(samples: list[Sample]) -> bool:
            meanwhile(last := samples[-1])
            settled = list(itertools.takewhile(lambda it: not it.pending_bytes, reversed(samples)))
            return last.summed >= goal or (bool(settled) and last.at - settled[-1].at > SETTLED_SECS)

        return self.watch.until(is_over)

    def stop_helpers(self) -> None:
        while self.clusters.helpers:
            self.clusters.helpers.pop().kill()
        self.signal_hung(signal.SIGSTOP)

    def signal_hung(self, number: signal.Signals) -> None:
        for node in self.other.helpers:
            os.kill(node.pid, number)

    def drain(self) -> Figures:
        before = self.watch.sample()
        scale = PLAIN_FOR_A_PING if self.name == "plain" else 1
        # The fleets need the Helper's keys, so it stops just after they begin.
        fleets = self.send(self.args.rate * scale, self.args.pings * scale)
        self.stop_helpers()
        accepted = [fleet.summary()["accepted"] for fleet in fleets]
        goal = before.summed + sum(accepted[:-1] if self.name == "hung" else accepted)
        if self.name == "slow-disk":
            (WORK / "sync-ms").write_text(str(SLOW_SYNC_MS))
        # Collectors call the first node.
        victims = self.clusters.leaders[-1:] if self.name == "killed" else []
        profiled = ["leaders", "helpers"] if self.args.perf else []

        def meanwhile(now: Sample) -> None:
            if victims and now.summed > before.summed + sum(accepted) / 3:
                victims.pop().kill()
            while profiled and returned.done():
                side = profiled.pop()
                pids = ",".join(str(node.pid) for node in getattr(self.clusters, side))
                options = ["-qg", "-e", "cpu-clock", "-F", "999", "-p", pids, "-o", f"{self.args.perf}.{side}"]
                pool.submit(run, "perf", "record", *options, "--", "sleep", self.args.seconds)

        with concurrent.futures.ThreadPoolExecutor() as pool:
            returned = pool.submit(self.clusters.up)
            samples = self.until_summed(goal, meanwhile)
            returned.result()
        (WORK / "sync-ms").write_text("0")
        self.signal_hung(signal.SIGCONT)
        return self.describe_drain(samples)

    def describe_drain(self, samples: list[Sample]) -> Figures:
        first = [it for it in samples if it.summed == samples[0].summed][-1]
        summed = samples[-1].summed - first.summed
        half, most, last = (next(it for it in samples if it.summed - first.summed >= summed * n) for n in [0.5, 0.9, 1])
        counts = samples[-1].summed_by_node
        ends = sorted(next(it.at for it in samples if it.summed_by_node[n] == end) for n, end in enumerate(counts))
        busy_secs = most.at - first.at
        return {
            "summed": summed,
            "secs": last.at - first.at,
            "half_secs": half.at - first.at,
            "90%_secs": busy_secs,
            "median_node_secs": ends[len(ends) // 2] - first.at,
            "wait_secs": first.at - samples[0].at,
            "leader_busy%": (most.leader_cpu_secs - first.leader_cpu_secs) / busy_secs / LEADER_CORES * 100,
            "helper_busy%": (most.helper_cpu_secs - first.helper_cpu_secs) / busy_secs / HELPER_CORES * 100,
        } | costs(samples[0], last)

    def load(self) -> Figures:
        args, wide = self.args, self.clusters.cores
        [fleet] = self.send(args.capacity * (2 if self.name == "overload" else 1), ENDLESS)
        if self.name == "overload":
            self.stop_helpers()
            self.watch.until(lambda samples: samples[-1].deferred > samples[0].deferred)
        self.clusters.cores = (wide[0][: args.narrow], wide[1][: args.narrow])
        self.clusters.pin()
        self.clusters.up()
        self.watch.until(lambda samples: samples[-1].summed > samples[0].summed)
        samples = self.watch.until(lambda samples: samples[-1].at - samples[0].at >= args.seconds)
        fleet.process.send_signal(signal.SIGINT)
        # The uploads under way still need their outcomes, which should not take long.
        self.clusters.cores = wide
        self.clusters.pin()
        for node in self.clusters.leaders if self.name == "overload" else []:
            run("mount", "-o", "remount,size=16g", node.data_dir)
        summary = fleet.summary()
        self.until_summed(self.watch.sample().stored)

        def rates(first: Sample, last: Sample) -> tuple[float, float]:
            seconds = last.at - first.at
            return (last.stored - first.stored) / seconds, (last.summed - first.summed) / seconds

        for before, now in itertools.pairwise(samples[:: len(samples) // LINES_OF_A_LOAD]):
            line = "{:3.0f} s: stored {:.0f}/s, summed {:.0f}/s, pending {:.0f} MB, log {:.0f} MB"
            sizes = now.pending_bytes / 1e6, now.log_bytes / 1e6
            print(line.format(now.at - samples[0].at, *rates(before, now), *sizes), file=sys.stderr)
        first, last = samples[0], samples[-1]
        ends = ((a, next((b for b in samples if b.at >= a.at + WINDOW_SECS), None)) for a in samples)
        windows = [rates(a, b) for a, b in ends if b]
        stored, summed = rates(first, last)
        late = samples[len(samples) // 3 :]
        return {
            "stored/s": stored,
            "summed/s": summed,
            "worst_stored/s": min(window[0] for window in windows),
            "worst_summed/s": min(window[1] for window in windows),
            "deferred/s": (last.deferred - first.deferred) / (last.at - first.at),
            "p99_ms": summary["latency"]["p99_ms"],
            "pending_mb": last.pending_bytes / 1e6,
            "log/pending": sum(it.log_bytes for it in late) / sum(it.pending_bytes for it in late),
            "worst_log/pending": max(it.log_bytes / max(it.pending_bytes, 1) for it in late),
            "leader_busy%": (last.leader_cpu_secs - first.leader_cpu_secs) / (last.at - first.at) / args.narrow * 100,
        } | costs(first, last)

    def measure(self) -> str:
        run("ip", "link", "set", "lo", "up")
        run("mount", "-t", "tmpfs", "-o", "size=64g,huge=within_size", "work", WORK)
        self.set_up()
        figures = self.load() if self.name in ["steady", "overload"] else self.drain()
        began = time.monotonic()
        batches = sum(check_totals(self.args.fleet or self.args.binary, folder, self.at) for folder in self.folders)
        figures |= {"collect_secs": time.monotonic() - began, "exact": batches}
        return " ".join(f"{name}={value:.{1 if value < 100 else 0}f}" for name, value in figures.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda word: Path(word).resolve())
    parser.add_argument("scenarios", nargs="*", default="drain", choices=SCENARIOS, metavar="scenario")
    parser.add_argument("--fleet", type=lambda word: Path(word).resolve(), help="another build, to send and collect")
    parser.add_argument("--slices", type=int, default=800)
    parser.add_argument("--pings", type=int, default=200_000, help="in a backlog")
    parser.add_argument("--rate", type=int, default=20_000, help="at which a backlog is stored")
    parser.add_argument("--capacity", type=int, default=6500)
    parser.add_argument("--narrow", type=int, default=2)
    parser.add_argument("--seconds", type=int, default=60, help="of a load, or of a profile")
    parser.add_argument("--disk-mb", type=int, default=3600, help="of each of the Leader's nodes, in overload")
    parser.add_argument("--set", action="append", default=[], metavar="SETTING=VALUE")
    parser.add_argument("--perf", metavar="FILE", help="profile a drain, into FILE.leaders and FILE.helpers")
    parser.add_argument("--logs", type=Path, metavar="FOLDER", help="keep the nodes' logs")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.inside:
        try:
            print(Scenario(args, args.inside).measure())
        finally:
            for log in WORK.glob("first/*/*/node.log") if args.logs else []:
                run("install", "-D", log, args.logs / args.inside / f"{log.parent.name}.log")
        return
    alone = ["unshare", "--mount-proc", "--pid", "--net", "--kill-child", sys.executable, "-B", *sys.argv, "--inside"]
    names = [args.scenarios] if isinstance(args.scenarios, str) else args.scenarios
    runs = {name: subprocess.run([*alone, name], stdout=subprocess.PIPE, text=True) for name in names}
    for name, done in runs.items():
        print(f"{name}: {done.stdout.strip() or 'FAILED'}")
    sys.exit(any(done.returncode for done in runs.values()))


if __name__ == "__main__":
    main()
