#!/usr/bin/env python3
"""Tabulates one phase of a run, from the lines of `sample.py` in one file for each machine.

A machine has finished when its counter last grows. Shares of time are of the span until 90% of the machines had.
"""

import argparse
import collections
import itertools
import json
import math
import pathlib
import statistics

Figures = dict[str, float]
IDLE = ["cpu.idle", "cpu.iowait", "cpu.steal"]
ENTRY_WAITS = 'upload_entry_seconds_bucket{le="'


def steps(path: pathlib.Path, start: float, end: float) -> list[tuple[float, Figures]]:
    """Each sample's time, and what each figure has gained since it was last seen. A fall is a restart from zero."""
    latest: Figures = {}
    gains = []
    # The last line may be unfinished.
    for line in path.read_text().split("\n")[:-1]:
        sample: Figures = json.loads(line)
        if latest and start < sample["time"] <= end:
            before = {name: latest.get(name, 0) for name in sample}
            gain = {name: now - before[name] if now >= before[name] else now for name, now in sample.items()}
            gains.append((sample["time"] - start, gain))
        latest.update(sample)
    return gains


def total(gains: list[Figures]) -> Figures:
    sums: Figures = collections.defaultdict(float)
    for name, gain in itertools.chain.from_iterable(each.items() for each in gains):
        sums[name] += gain
    return sums


def below(figures: Figures, prefix: str) -> Figures:
    return {name.removeprefix(prefix): value for name, value in figures.items() if name.startswith(prefix)}


def describe(gains: Figures) -> str:
    """What a machine did, on average."""
    seconds, ticks = gains["time"], sum(below(gains, "cpu.").values())
    busy = 1 - sum(gains[state] for state in IDLE) / ticks
    rates = [f"{name} {gains[name] / seconds / 1e6:.0f}" for name in ["net.rx", "net.tx", "disk.written", "disk.read"]]
    return (
        f"cores {busy:.0%} busy, {gains['cpu.iowait'] / ticks:.0%} waiting for the disk, "
        f"{gains['cpu.steal'] / ticks:.0%} stolen; the process {sum(below(gains, 'running.').values()) / seconds:.2f} "
        f"cores; the disk {gains['disk.busy_ms'] / seconds / 1000:.0%} busy; MB/s: {', '.join(rates)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("samples", nargs="+", type=pathlib.Path)
    parser.add_argument("--counter", required=True, help="such as reports_stored_total")
    parser.add_argument("--start", type=float, required=True, help="in Unix seconds")
    parser.add_argument("--end", type=float, default=math.inf, help="a time before the next run began")
    args = parser.parse_args()
    machines = {path: steps(path, args.start, args.end) for path in args.samples}
    ends = {
        path: max((time for time, gain in gains if gain.get(args.counter)), default=0)
        for path, gains in machines.items()
    }
    order = sorted((path for path in ends if ends[path]), key=lambda path: ends[path])
    if not order:
        parser.error(f"{args.counter} grew on no machine")
    half, most, last = (ends[order[math.ceil(share * len(order)) - 1]] for share in [0.5, 0.9, 1])
    print(f"{len(order)} machines: half finished at {half:.1f} s, 90% at {most:.1f} s, the last at {last:.1f} s")

    early = total([gain for gains in machines.values() for time, gain in gains if time <= most])
    print(f"Until 90%: {describe(early)}")
    print(f"  The process took {sum(below(early, 'running.').values()) / early[args.counter] * 1e6:.1f} µs for each")
    for state in ["running", "runnable", "blocked"]:
        parts = collections.Counter(below(early, f"{state}.")).most_common(6)
        print(f"  Threads {state}: " + ", ".join(f"{name} {time / early['time']:.2f}" for name, time in parts))
    waits = sorted((float(edge[:-2]), count) for edge, count in below(early, ENTRY_WAITS).items())
    if waits and waits[-1][1]:
        p50, p99 = (next(edge for edge, count in waits if count >= share * waits[-1][1]) for share in [0.5, 0.99])
        mean = early["upload_entry_seconds_sum"] / waits[-1][1]
        print(f"  An entry of uploads: mean {mean * 1000:.1f} ms, p50 up to {p50} s, p99 up to {p99} s")

    whole = {path: total([gain for time, gain in machines[path] if time <= ends[path]]) for path in order}
    usual = statistics.median(gains[args.counter] for gains in whole.values())
    for path in order:
        print(f"{path}: {ends[path]:.1f} s, {whole[path][args.counter] / usual:.2f} of the median's work")
        print(f"  {describe(whole[path])}")


if __name__ == "__main__":
    main()
