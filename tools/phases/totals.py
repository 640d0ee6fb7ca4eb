#!/usr/bin/env python3
"""Checks the lines of `collect --json` against what several fleets sent, from the summaries of `fleet --json`.

Usage: totals.py COLLECTED SUMMARY...

It fails unless every task with a valid report has one batch, and that is exact. The tasks must have no noise.
Uploads without an outcome may have been counted, so with those a failure proves nothing.
"""

import collections
import itertools
import json
import pathlib
import sys
from typing import Any


def name_of(batch: dict[str, Any]) -> str:
    """The name that a fleet has for a batch's task or slice."""
    labels = ",".join(f"{name}={label}" for name, label in (batch.get("public_by") or {}).items())
    return f"{batch['task']}::{labels}" if labels else str(batch["task"])


def main(collected: pathlib.Path, *summaries: pathlib.Path) -> None:
    # A count, and then the totals.
    truth: dict[str, list[int]] = collections.defaultdict(list)
    unknown = 0
    for task in (task for path in summaries for task in json.loads(path.read_text())["tasks"]):
        for bucket in task["buckets"]:
            pairs = itertools.zip_longest(truth[task["name"]], [bucket["valid"], *bucket["totals"]], fillvalue=0)
            truth[task["name"]] = [sum(pair) for pair in pairs]
            unknown += bucket["unknown"]
    batches = [json.loads(line) for line in collected.read_text().splitlines()]
    found = {name_of(batch): [batch["count"], *batch["totals"]] for batch in batches}
    sent = {name: figures for name, figures in truth.items() if figures[0]}
    wrong = [name for name in sent | found if found.get(name) != sent.get(name)]
    counted, valid = (sum(figures[0] for figures in side.values()) for side in [found, sent])
    print(f"{len(batches)} batches hold {counted} reports. {valid} were valid, and {unknown} had no outcome.")
    if wrong or len(batches) != len(found) or not found:
        sys.exit(f"Not exact: {len(wrong)} tasks differ, such as {wrong[:3]}")
    print("Every total is exact.")


if __name__ == "__main__":
    main(*map(pathlib.Path, sys.argv[1:]))
