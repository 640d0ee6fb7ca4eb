#!/usr/bin/env python3
"""plant.py RUN: plants one fault at a time in a copy of a passing run's record. The judge must fail on each."""
import json, os, re, shutil, subprocess, sys

run, copy = sys.argv[1], sys.argv[1] + ".planted"
names = [task["name"] for task in json.load(open(f"{run}/conf.json"))["tasks"]]


def result(prefix, change):
    def plant(text):
        lines = text.splitlines()
        replies = {i: r for i, line in enumerate(lines) if line[0] == "C" and "digest" in (r := json.loads(line[2:])) and names[r["task"]].startswith(prefix)}
        digest = next(iter(replies.values()))["digest"]
        for i, r in replies.items():
            if r["digest"] == digest:
                change(r)
                lines[i] = "C " + json.dumps(r)
        return "\n".join(lines) + "\n"
    return plant


def shift(by):
    def change(r):
        totals = r["result"][2]
        cell = next(i for i in range(30) if totals[i] != "0")
        totals[cell], r["result"][0] = str(int(totals[cell]) + by), r["result"][0] + by
    return change


def move(r):
    shift(-1)(r)
    r["result"][2][29], r["result"][0] = str(int(r["result"][2][29]) + 1), r["result"][0] + 1


def phantom(text):
    line = next(line for line in text.splitlines() if line[0] == "U" and names[int(line.split()[1])].startswith("daily") and re.search(r" 200 \d+:\d+:\d+:v:ok $", line))
    return re.sub(r" 200 \d+:", " 200 99999999990:", line) + "\n" + text


PLANTS = {
    "a slice's total lacks a ping": ("record", result("daily", shift(-1))),
    "a round's total has a report twice": ("record", result("r", shift(1))),
    "a long total has a report in the wrong place": ("record", result("long0", move)),
    "a ping's later metric is wrong": ("record", result("daily", lambda r: r["result"][2].__setitem__(32, "1"))),
    "a batch has the wrong size": ("record", result("ping-sized", shift(1))),
    "an acknowledged ping was never stored": ("record", phantom),
    "a follower gives a batch twice": ("piped.record.jsonl", lambda text: text + text.splitlines(True)[0]),
    "an app's pings count twice": ("apps/results", lambda text: text * 2),
    "an app's pings are missing": ("apps/results", lambda text: "".join(text.splitlines(True)[3:])),
}
for what, (name, plant) in PLANTS.items():
    shutil.copytree(run, copy, ignore=shutil.ignore_patterns("dap", "public", "old-*"))
    open(f"{copy}/{name}", "w").write(plant(open(f"{run}/{name}").read()))
    out = subprocess.run([sys.executable, f"{os.path.dirname(__file__)}/judge.py", copy], capture_output=True, text=True).stdout
    print(f"{what}: {re.findall('BROKEN.    (.*)', out.replace('BROKEN' + chr(10), 'BROKEN ')) or 'NOT CAUGHT'}")
    shutil.rmtree(copy)
