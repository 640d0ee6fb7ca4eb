#!/usr/bin/env python3
"""Runs the loads of docs/reference/performance.md, and prints a row of figures for each. It needs 24 cores."""

import argparse
import json
import shlex
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

UNEVEN = "--task page-load --task errors --uneven --late 0.1 --invalid 0.02 --repeated 0.01"
BROWSERS = "--mode browser --dap 9"
# The options of `splitsum bench`, and then those of the nodes' `local up`.
LOADS = {
    "bulk": ("--mode bulk --rate 60000", ""),
    "http2": ("--mode http2 --rate 60000", ""),
    "relay": ("--mode ohttp --rate 60000", ""),
    "uneven": (f"--rate 60000 {UNEVEN}", ""),
    "light": ("--rate 3000", ""),
    "browsers": (f"{BROWSERS} --rate 25000", ""),
    "narrow": (f"{BROWSERS} --rate 25000", "--set narrow_handshake=true"),
    "small-pool": ("--rate 2550 --connections 96 --round-trip 1ms..51ms", ""),
    "highest": ("--mode bulk", ""),
    "five-copies": ("--mode bulk --rate 60000 --copies 5 --nodes 10", ""),
}
HEADING = "load|CPU us|Leader|accepted/s|summed/s|p50 ms|p99 ms|MB|network B|operators B|disk B|yardstick us|remarks"


def row(figures: dict[str, Any]) -> str:
    latency = figures["upload_latency_above_network"]
    rounded = [
        figures["uploads_per_sec"],
        figures["reports_per_sec"],
        latency["p50_ms"],
        latency["p99_ms"],
        figures["peak_memory_bytes"] / 1e6,
        figures["network_bytes_per_report"],
        figures.get("operators_bytes_per_report"),
        figures["disk_bytes_per_report"],
        figures["yardstick_us"],
    ]
    remarks = {
        "not sustained": not figures["sustained"],
        "the fleet was the limit": figures["fleet_was_the_limit"],
        f"{figures['first_try_acceptance']:.4f} at the first try": figures["first_try_acceptance"] < 1,
    }
    cpu = [f"{figures[name]:.1f}" for name in ("cpu_us_per_report", "leader_cpu_us_per_report")]
    cells = ["" if value is None else f"{value:.0f}" for value in rounded]
    return "|".join([*cpu, *cells, ", ".join(text for text, holds in remarks.items() if holds)])


def measure(args: argparse.Namespace, load: str) -> str:
    options, settings = LOADS.get(load, (load, ""))
    with tempfile.TemporaryDirectory() as folder:
        # The bench calls this once, for `local up`.
        binary = Path(folder, "splitsum")
        binary.write_text(f'#!/bin/sh\nexec {shlex.quote(str(args.binary.resolve()))} "$@" {settings}\n')
        binary.chmod(0o700)
        command = [args.fleet or args.binary.resolve(), "bench", "--json", "--binary", binary, *shlex.split(options)]
        if "--seconds" not in options:
            command += ["--seconds", str(args.seconds)]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
    return row(json.loads(run.stdout)) if run.returncode == 0 else f"FAILED {run.stderr.strip()[-200:]!r}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the splitsum whose nodes are measured")
    parser.add_argument("loads", nargs="*", default=LOADS, help=f"{', '.join(LOADS)}, or options for `splitsum bench`")
    parser.add_argument("--fleet", help="the splitsum that sends; use the newer one for both sides of a comparison")
    parser.add_argument("--seconds", type=int, default=10)
    args = parser.parse_args()
    print(HEADING)
    failed = False
    for load in args.loads:
        figures = measure(args, load)
        failed |= figures.startswith("FAILED")
        print(f"{load}|{figures}", flush=True)
    sys.exit(failed)


if __name__ == "__main__":
    main()
