#!/usr/bin/env python3
"""Plays years of random faults against one group, and prints its minutes of outage a year for each `excuse_after_secs`.

It models who waits for whom, and not the code. Every setting meets the same faults. There is no spare and no operator, and
elections and catching up take no time. The rates are guesses. See journal/decisions/excusing-a-silent-voter.md.

Usage: years-of-faults.py [YEARS] [SEED]
"""

import math, random, sys

YEAR, HOUR = 365 * 86400, 3600
YEARS, SEED = (int(word) for word in (sys.argv[1:] + ["1000", "1"][len(sys.argv) - 1 :]))
CUT, REBOOT, WIPE = "cut", "reboot", "wipe"
# How it comes back, times a year, median seconds, and whether a whole zone has it.
RARE = [(REBOOT, 1, HOUR, False), (WIPE, 0.02, 4 * HOUR, False), (REBOOT, 0.5, 2 * HOUR, True), (CUT, 0.5, HOUR, True)]
WORLDS = {
    "pods": [*RARE, (REBOOT, 50, 40, False), (CUT, 20, 10, False)],
    "machines": [*RARE, (REBOOT, 12, 90, False), (CUT, 30, 10, False)],
    "bad links": [*RARE, (REBOOT, 2, 90, False), (CUT, 100, 300, False)],
}
# Trouble comes in bunches: each fault brings on another with this chance, about ten minutes later.
KNOCK_ON = 0.1


def draw(kinds, copies):
    rng, events, now = random.Random(SEED), [], 0
    weights = [rate * (3 if is_zone else copies) for _, rate, _, is_zone in kinds]
    while now < YEARS * YEAR:
        now += rng.expovariate(1 / 600 if rng.random() < KNOCK_ON else sum(weights) / YEAR)
        kind, _, median, is_zone = rng.choices(kinds, weights)[0]
        end = now + rng.lognormvariate(math.log(median), 1)
        nodes = range(rng.randrange(3), copies, 3) if is_zone else [rng.randrange(copies)]
        events += [(at, step, kind, node) for node in nodes for at, step in ((now, 1), (end, -1))]
    return sorted(events)


def outage(events, copies, patience):
    everyone, quorum = set(range(copies)), copies // 2 + 1
    faults, silent_since = [0] * copies, {}
    rebooted, empty, excused = set(), set(), set()
    before, up_since, total = 0, 0, 0
    for now, step, kind, node in events:
        if up_since is None:
            total += now - before
        else:
            excused |= {one for one, since in silent_since.items() if now - max(since, up_since) >= patience}
        before = now
        faults[node] += step
        if kind != CUT:
            (rebooted if kind == REBOOT else empty).add(node)
        running = {one for one in everyone if not faults[one]}
        sound = running - rebooted - empty - excused
        if running == everyone or running | excused == everyone and len(sound) >= quorum:
            rebooted -= running
        elif running | excused == everyone and len(sound) + 1 >= quorum:
            rebooted -= running - excused
        serving = running - rebooted - empty
        is_recalled = len(everyone - excused - empty) < quorum
        if running == everyone or len(serving if is_recalled else serving - excused) >= quorum:
            up_since = now if up_since is None else up_since
            empty -= running
            excused -= running - rebooted
        else:
            up_since = None
        silent_since = {one: silent_since.get(one, now) for one in everyone - (running - rebooted)}
    return total / 60 / YEARS


print("| Faults | Copies | Never | 300 s | 30 s | 3 s |\n|---|--:|--:|--:|--:|--:|")
for name, kinds in WORLDS.items():
    for copies in 3, 5:
        events = draw(kinds, copies)
        minutes = [f"{outage(events, copies, patience):.1f}" for patience in (math.inf, 300, 30, 3)]
        print("|", " | ".join([name, str(copies), *minutes]), "|", flush=True)
