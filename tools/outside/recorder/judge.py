#!/usr/bin/env python3
"""judge.py RUN: checks a run's record against the promises, which it names by their IDs in PROMISES.md."""
import bisect, glob, json, math, os, re, sys
from collections import Counter, defaultdict

os.chdir(sys.argv[1])
tasks, events = json.load(open("conf.json"))["tasks"], [json.loads(line) for line in open("events")]
began = next(e["at"] for e in events if e["kind"] == "began")
broken, seen, deferrals, NEVER = defaultdict(list), Counter(), Counter(), math.inf
starts = defaultdict(list)
for e in events:
    if e["kind"] == "started":
        starts[e["node"]].append(e["at"])
lost, restored = (next((e["at"] for e in events if e["kind"] == kind), NEVER) for kind in ("lost", "restored"))
REASONS = {"code1": "batch_collected", "code3": "report_dropped", "reportTooEarly": "report_too_early", "invalidMessage": "invalid_message"}
BY_DRAFT = {9: {}, 18: {"code7": "task_expired", "code8": "invalid_message", "code9": "report_too_early"}, 21: {"code7": "invalid_message", "code8": "report_too_early"}}
REJECTED = {"p": "vdaf_verify_error", "c": "hpke_decrypt_error", "x": "invalid_message"}
EMPTY = {"stored": 0, "aggregated": 0, "rejected": {}, "duplicate": 0, "expired": 0, "pending": 0, "refused": {}}


def demand(holds, promise, *detail):
    if not holds:
        broken[promise].append(" ".join(map(str, detail)))


class Report:
    __slots__ = "bucket", "cell", "kind", "acks", "unknown", "acked", "last_ack_sent", "first_sent"

    def __init__(self, bucket, cell, kind):
        self.bucket, self.cell, self.kind, self.acks, self.unknown, self.acked, self.last_ack_sent = bucket, cell, kind, 0, 0, NEVER, 0


def read_record():
    for task in tasks:
        task.update(reports={}, refusals=[], replies=[], lost=Counter(), deferred=0)
    for line in open("record"):
        if line[0] == "U":
            _, task, node, sent, got, status, entries, detail = line.split(" ", 7)
            task, sent, got = tasks[int(task)], float(sent), float(got)
            seen["upload requests"] += 1
            demand(status in ("200", "201", "204", "400", "404", "503", "lost"), "UP2/UP9/CT1 odd reply", status, task["name"], detail)
            if status in ("503", "lost"):
                is_starting = any(0 < got - at < 3 for at in starts[f"leader-{int(node) + 1}"])
                deferrals["503 from a node that is starting" if is_starting and status == "503" else status] += 1
            for entry in entries.split(","):
                serial, bucket, cell, kind, verdict = entry.split(":")
                report = task["reports"].get(int(serial)) or task["reports"].setdefault(int(serial), Report(int(bucket), int(cell), kind))
                report.first_sent = min(getattr(report, "first_sent", NEVER), sent)
                if verdict == "ok":
                    report.acks, report.acked, report.last_ack_sent = report.acks + 1, min(report.acked, got), max(report.last_ack_sent, sent)
                elif verdict == "?":
                    report.unknown += 1
                    task["lost"][report.bucket] += status == "lost"
                    task["deferred"] += 1
                else:
                    task["refusals"].append((report, {**REASONS, **BY_DRAFT[task["dap"]]}.get(verdict, verdict), got))
        elif line[0] == "C":
            reply = json.loads(line[2:])
            tasks[reply["task"]]["replies"].append(reply)
            seen["collection requests"] += 1
        elif line[0] == "P":
            seen["faults of the proxy"] += 1
        elif line[0] == "T":
            demand(lost < NEVER and "size" in tasks[json.loads(line[2:])["task"]], "RP1/FM5 no answer for a batch", tasks[json.loads(line[2:])["task"]]["name"], line.strip())
        else:
            demand(line.split()[2] == "0", "RP1 uploads with no outcome", line)
            break


def orders(task, verb, side=None):
    return [e for e in events if e["kind"] == "order" and e["args"][:3] == ["task", verb, task["name"]] and side in (None, e["side"])]


def judge_replies(task, buckets):
    """Returns the first reply with each batch's result."""
    name, results = task["name"], {}
    for r in sorted(task["replies"], key=lambda r: r["got"]):
        key, problem = (r["b"], r["n"]), r["problem"] or {}
        where, obstacle = f"{name} {key} at +{r['got'] - began:.1f}", problem.get("splitsum_obstacle", {})
        had = key in results and results[key]["got"] < r["sent"]
        if any(e["sent"] < r["got"] for e in task["deletes"]) and "digest" not in r or r["status"] == 503:
            continue
        if "digest" in r:
            demand(r["result"], "B2 a result does not decrypt", where)
            seen["results again"] += key in results
            demand(not r["result"] or results.setdefault(key, r)["digest"] == r["digest"], "B3/CL3/NS4 a result changed", where)
        elif r["method"] == "DELETE":
            demand(r["status"] == 204, "CL9 DELETE", where, r["status"])
        else:
            if obstacle.get("kind") in ("lost", "expired", "lost_before") and r["got"] > lost:
                seen["lost in the restore"] += 1
                demand(r["b"] * task["precision"] < restored + task["precision"], "BK a later bucket is lost", where, problem)
                continue
            kind = problem.get("type", "").split(":")[-1]
            seen[f"{r['status']} {kind} {obstacle.get('kind', '')}"] += r["status"] >= 400
            demand(r["status"] < 400 or r["status"] == 404 or kind in ("batchOverlap", "invalidBatchSize"), "B5 a batch is refused", where, problem)
            demand(r["status"] != 404 or r["got"] > lost or task["collectors"] > 1 or orders(task, "cancel") or any(d["method"] == "DELETE" for d in task["replies"]), "LM3 a job vanished", where)
            demand(not had or r["got"] > lost or r["status"] in (201, 204, 404), "CL3 a result is not given again", where, r)
            demand(obstacle.get("kind") in (None, "collected", "short", "ended"), "CL10/CL13 lost or expired", where, problem)
            if r["stage"] == "closed" and r["status"] < 400 and "size" not in task:
                latest = max((x.last_ack_sent for b in range(r["b"], sum(key)) for _, x in buckets.get(b, [])), default=0)
                demand(latest <= r["got"], "CL11 a closed batch takes more", where, f"{latest - r['got']:.3f} s later")
            if r["stage"] == "short" or obstacle.get("kind") in ("short", "ended"):
                inside = task["reports"].items() if "size" in task else (one for b in range(r["b"], sum(key)) for one in buckets.get(b, []))
                # A report that is dated ahead is held until its time (UP5), so it cannot yet fill a batch.
                inside = ((serial, x) for serial, x in inside if obstacle or x.bucket * task["precision"] <= r["sent"])
                count = sum(x.kind == "v" and x.acked < (NEVER if obstacle else r["sent"]) and serial + 1 not in task["reports"] for serial, x in inside)
                seen["short"] += 1
                demand(r["got"] > lost and r["b"] * task["precision"] < restored or count < (task["size"] * r["b"] if "size" in task else task["min"]), "CL2/CL11 a full batch is called short", where, count, r)
    for r in task["replies"]:
        obstacle = (r["problem"] or {}).get("splitsum_obstacle", {})
        if obstacle.get("kind") == "collected":
            start, end = obstacle["start"] // task["precision"], obstacle["end"] // task["precision"]
            demand(start < r["b"] + r["n"] and r["b"] < end and (start, end) != (r["b"], r["b"] + r["n"]), "CL12 a false obstacle", name, r)
    return results


def judge_results(task, buckets, results):
    name, precision, reports = task["name"], task["precision"], task["reports"]
    batch_of = {} if "size" in task else {b: r for (start, n), r in results.items() for b in range(start, start + n)}
    demand("size" in task or len(batch_of) == sum(n for _, n in results), "CL3 results overlap", name, sorted(results))
    slack = 12 * ("epsilon" in task)

    def bounds(some):
        least, most = [0] * 32, [0] * 32
        for serial, x in some:
            if x.kind in "vtr" and (x.acks or x.unknown):
                rival = reports.get(serial ^ 1)
                is_beaten = rival and (rival.acks or rival.unknown) and (slack or rival.bucket not in batch_of or batch_of[rival.bucket]["totals"][rival.cell])
                least[x.cell] += bool(x.acks and not is_beaten)
                most[x.cell] += 1
        return least, most

    for r in results.values():
        r["totals"] = [int(n) - 340282366920938462946865773367900766209 * (int(n) > 1 << 127) for n in r["result"][2][:32]]
        demand(r["result"][2][32] == "0", "B2/PG2 other totals do not fit the first 32", name, r["b"], r["result"][2][32])
        demand(not r["incomplete"] or r["got"] > lost, "IN1 marked with no loss", name, r["b"])
        seen["marked"] += r["incomplete"]
        seen["results of " + re.sub(r"\d+$|::.*", "", name)] += 1
    for (start, n), r in results.items():
        (count, span, _), where = r["result"], f"{name} {start * precision}+{n}"
        seen.update({"results": 1, "reports in results": count})
        demand(slack or sum(r["totals"]) == count and min(r["totals"]) >= 0, "B2 the count is not the sum", where)
        demand(count == task["size"] if "size" in task else count >= task["min"], "B3/BS1 a batch's size", where, count)
        if "size" not in task:
            inside = [one for b in range(start, start + n) for one in buckets.get(b, [])]
            least, most = bounds(inside)
            if r["incomplete"]:
                # Only what was sent after the restore, under an ID of its own, must be there.
                least = bounds([(serial, x) for serial, x in inside if x.first_sent > restored and x.kind == "v"])[0]
            seen["results with no doubt"] += least[:30] == most[:30]
            fits = all(a - slack <= got <= b + slack for a, got, b in zip(least, r["totals"], most)) and sum(least) <= count <= sum(most)
            demand(fits, "B1/B2 a wrong total", where, count, "not", sum(least), "to", sum(most))
            demand(start <= span[0] and sum(span) <= start + n, "B2 a result's span", where, span)
            demand(r["got"] >= (start + n) * precision, "CL1 released early", where)
            demand(all(x.last_ack_sent < r["got"] for _, x in inside), "B3 accepted after its result", where)
    if "size" in task:
        least, most = bounds(reports.items())
        totals = [sum(r["totals"][cell] for r in results.values()) for cell in range(32)]
        demand(slack or all(got <= b for got, b in zip(totals, most)), "BS1 a report counts twice", name, totals, most)
        missing = sum(least) - len(results) * task["size"] if slack else sum(max(0, a - got) for a, got in zip(least, totals))
        last = [r for r in task["replies"] if r["why"] == "first"][-1:]
        seen["sized tasks not collected to their end"] += missing >= task["size"]
        demand(missing < task["size"] or lost < NEVER or not last or "digest" in last[0] or task["deletes"], "B1/BS1 reports in no batch", name, missing)
    return batch_of


def judge_refusals(task):
    asked = defaultdict(lambda: NEVER)
    for b, n, at in {(r["b"], r["n"], r["asked"]) for r in task["replies"]}:
        for bucket in range(b, b + n):
            asked[bucket] = min(asked[bucket], at)
    may_end = min([e["sent"] for e in orders(task, "end")], default=NEVER)
    ended = min([e["at"] for e in orders(task, "end", "leader") if not e["status"]], default=NEVER)
    too_old_at = lambda x: (x.bucket + 1) * task["precision"] + task.get("age", 7 * 86400)
    for x, why, got in task["refusals"]:
        causes = {"batch_collected": asked[x.bucket] < got, "report_dropped": too_old_at(x) <= got + 1 or may_end < got, "task_expired": may_end < got}
        if got > lost and ("size" in task or x.bucket * task["precision"] < restored + task["precision"]):
            causes.update(batch_collected=True, report_dropped=True)
        if "piped" in task:
            causes.update(batch_collected=(x.bucket + 1) * task["precision"] < got)
        causes.update(reportRejected=any(causes.values()), report_too_early=x.kind == "u", invalid_message=x.kind == "l")
        seen["refused"] += not task["deletes"]
        demand(causes.get(why) or any(e["sent"] < got for e in task["deletes"]), "UP3 a sound upload is refused", task["name"], x.bucket * task["precision"], x.kind, why, f"+{got - began:.1f}")
    for x in task["reports"].values():
        if x.acks:
            seen["acknowledged"] += 1
            if x.kind in "ul" or x.last_ack_sent > too_old_at(x) + 3:
                demand(False, "UP5/UP6/UP8 accepted", task["name"], x.kind, f"{x.last_ack_sent - too_old_at(x):.0f} s late at +{x.last_ack_sent - began:.1f}")
            demand(x.last_ack_sent < ended, "TK9 accepted after the end", task["name"], x.last_ack_sent - ended)


def judge_ledgers(task, buckets, results, batch_of):
    name, precision, final, earlier = task["name"], task["precision"], {}, defaultdict(list)
    # After a restore, only the buckets that had no report before it have whole ledgers.
    is_whole = lambda b: lost == NEVER or b * precision > restored + precision and all(x.first_sent > restored and x.kind != "r" for _, x in buckets.get(b, []))
    acked = {b: sorted(x.acked for _, x in some) for b, some in buckets.items()}
    for e in looks["ledger", name]:
        rows, where = {row["start"] // precision: row for row in e["out"]}, f"{name} {e['side']} +{e['sent'] - began:.1f}..{e['at'] - began:.1f}"
        seen["ledgers"] += 1
        for b in (b for b in {*rows, *buckets} if e["at"] < lost or is_whole(b)):
            row = rows.get(b, EMPTY)
            demand(row["stored"] == sum(row[k] for k in ("aggregated", "duplicate", "expired", "pending")) + sum(row["rejected"].values()), "FM3 unbalanced", where, row)
            least = bisect.bisect(acked.get(b, []), e["sent"])
            demand(e["side"] == "helper" or row["stored"] >= least, "FM3 a ledger lacks acknowledged reports", where, b * precision, least, row, e["error"])
            for at, before in earlier[e["side"]][-3:]:
                old = before.get(b, EMPTY)
                demand(at > e["sent"] or all(old[k] <= row[k] for k in ("stored", "aggregated")), "FM3 a ledger went back", where, old, row)
        earlier[e["side"]].append((e["at"], rows))
        if e["final"]:
            final[e["side"]] = rows
    if len(final) < 2:
        return demand(False, "FM3 no ledger", name)
    refused = Counter(x.bucket for x, _, _ in task["refusals"])
    for b in {*buckets, *final["leader"], *final["helper"]}:
        if not is_whole(b):
            demand(not final["leader"].get(b, EMPTY)["pending"], "BK pending after a restore", name, final["leader"].get(b))
            continue
        row, other, some = final["leader"].get(b, EMPTY), final["helper"].get(b, EMPTY), buckets.get(b, [])
        sure = Counter(x.kind for serial, x in some if x.acks and serial ^ 1 not in task["reports"])
        maybe, where = Counter(x.kind for _, x in some if x.acks or x.unknown), f"{name} {row}"
        demand(not row["pending"] and not row["expired"], "B1/RP1 pending or expired at the end", where)
        demand(sure["v"] - row["pending"] <= row["aggregated"] <= maybe["v"] + maybe["t"] + maybe["r"], "B1 aggregated", where, sure, maybe)
        demand(row["aggregated"] == other["aggregated"] or row["pending"], "B6 the ledgers differ", where, other)
        for kind, why in REJECTED.items():
            demand(sure[kind] - row["pending"] <= row["rejected"].get(why, 0) <= maybe[kind], "FM3/UP4/UP8 rejected", where, sure, maybe)
            demand(other["rejected"].get(why, 0) <= maybe[kind] or seen["faults of the proxy"], "FM3 the Helper rejects too many", where, other, maybe)
        # A test job whose header the proxy has dropped is a rejected report in the Helper's ledger.
        demand({*row["rejected"], *([] if seen["faults of the proxy"] else other["rejected"])} <= {*REJECTED.values()}, "B1 a sound report is rejected", where, other)
        demand(row["stored"] >= sum(x.acks for _, x in some), "FM3 an acknowledged copy is not stored", where)
        demand(row["refused"].get("batch_collected", 0) <= refused[b] + task["lost"][b], "UP7 too many refusals", where, refused[b])
        seen["refused by the ledger"] += sum(n for why, n in row["refused"].items() if why != "unavailable")
    if lost < NEVER:
        return None
    ids = [{serial // 2 for serial, x in task["reports"].items() if x.kind in "vtr" and (x.acks or doubt and x.unknown)} for doubt in (0, 1)]
    total = lambda key: sum(row[key] for row in final["leader"].values())
    demand(len(ids[0]) - total("pending") <= total("aggregated") <= len(ids[1]), "B1/JB1 IDs", name, total("aggregated"), *map(len, ids))
    for (start, n), r in results.items():
        counted = sum(final["leader"].get(b, EMPTY)["aggregated"] for b in range(start, start + n))
        demand("size" in task or counted == r["result"][0], "FM3 the ledger differs from a result", name, start, n, counted, r["result"][0])
    for side, rows in final.items():
        demand(all(rows[b]["state"] == "collected" for b in batch_of if b in rows), "FM3 a collected bucket's state", name, side)
    return final


def judge_accounts(task, results, final):
    name, precision, listed = task["name"], task["precision"], {}
    for e in looks["releases", name] + looks["releases",]:
        rows = [row for row in e["out"] if row["task"] == name]
        have = Counter((row["start"], row["end"], row["count"]) for row in rows)
        edges = lambda b, n: (None, None) if "size" in task else (b * precision, (b + n) * precision)
        want = Counter((*edges(*key), r["result"][0]) for key, r in results.items() if r["got"] < e["sent"])
        demand(not want - have, "PT19 a release is not listed", name, e["side"], f"+{e['sent'] - began:.1f}", want - have)
        asked = {edges(r["b"], r["n"]) for r in task["replies"]} | {(a, b) for a, b, _ in have if "piped" in task}
        demand(all((a, b) in asked and count >= task["min"] for a, b, count in have), "PT19/B3 a release that nobody asked for", name, e["side"], have - want)
        if e["final"]:
            listed[e["side"]] = have
            demand(not have - want or "size" in task or "piped" in task, "CL6 a batch closed after its collector had gone", name, have - want)
    demand(len(listed) < 2 or listed["leader"] == listed["helper"], "PT19 the operators' releases differ", name, listed)
    for side in final:
        last = None
        for e in (e for e in looks["partner", "usage"] if e["side"] == side):
            row = next((row for row in e["out"] if row["task"] == name), {"reports": 0, "rejected": 0, "batches": 0})
            demand(not last or last[0] > e["sent"] or all(last[1][k] <= row[k] for k in ("rejected", "batches")), "PT9 usage went back", side, f"+{e['sent'] - began:.1f}", last, row)
            last = e["at"], row
            if e["final"]:
                rows = final[side].values()
                spoilt = sum(sum(r["rejected"].values()) + r["duplicate"] * (side == "helper") for r in rows)
                want = sum(r["aggregated"] + r["pending"] for r in rows) + spoilt, spoilt, sum(listed.get(side, {}).values())
                demand((row["reports"], row["rejected"], row["batches"]) == want, "PT9 usage", side, row, want)


def judge_follower(task, buckets):
    """The record of `collect --follow`: each line starts where the last ended, and has its buckets' valid reports."""
    lines = [json.loads(line) for line in open("piped.record.jsonl")] if os.path.exists("piped.record.jsonl") else []
    lines = [line for line in lines if line["public_by"]["c"] == task["name"].split("=")[1]]
    demand(lines or task["rate"] < 1, "SL the follower got nothing", task["name"])
    demand(all(a["end"] == b["start"] for a, b in zip(lines, lines[1:])), "SL a gap or a repeat in a follower's record", task["name"], [(a["start"], a["end"]) for a in lines])
    for line in lines:
        if "skipped" in line:
            demand(line["start"] < restored < NEVER, "SL a follower skipped", line)
            continue
        inside = [one for b in range(line["start"] // 5, line["end"] // 5) for one in buckets.get(b, [])]
        least = Counter(x.cell for serial, x in inside if x.kind == "v" and x.acks and serial ^ 1 not in task["reports"] and (not line["incomplete"] or x.first_sent > restored))
        most = Counter(x.cell for _, x in inside if x.kind in "vtr" and (x.acks or x.unknown))
        totals = line["totals"][:32]
        seen["lines of the follower"] += 1
        demand(all(least[c] <= totals[c] <= most[c] for c in range(32)) and task["min"] <= line["count"] == sum(totals), "B1/B2 a follower's total", task["name"], line["start"], totals, least)


def judge_apps():
    """Each install's events: no more than it added, and no fewer than it saved."""
    lines = [json.loads(line) for line in open("apps/results")]
    logs = {os.path.basename(path)[:-4]: [line.split()[0] for line in open(path)] for path in glob.glob("apps/i*.log")}
    n, held = len(logs), open("apps/collect.log").read()
    pings = [sum(line["totals"][i] for line in lines) for i in range(n)]
    for i in range(n):
        log, got = logs[f"i{i}"], sum(line["totals"][n + 1 + i] for line in lines)
        saved = sum(a == "add" and b != "start" for a, b in zip(log, log[1:]))
        seen.update({"events of apps": got, "events saved": saved, "starts of apps": log.count("start"), "pings of apps": pings[i], "pings lost": log.count("lost")})
        demand(log[-1] == "end", "RC an app never got its pings out", i, log[-3:])
        demand(got <= log.count("add"), "RC1 a period counts twice", i, got, log.count("add"))
        demand(got >= saved or lost < NEVER, "RC2 saved events are missing", i, got, saved, held[-200:])
        per_bucket = Counter(line["start"] for line in lines if line["end"] - line["start"] == 2 for _ in range(line["totals"][i]))
        demand(max(per_bucket.values(), default=0) <= 1, "RC3 two pings in a bucket", i)


read_record()
if os.path.exists("apps"):
    judge_apps()
looks = defaultdict(list)
for e in events:
    if e["kind"] == "look" and e["out"] is not None:
        looks[tuple(e["args"][:2])].append(e)
    elif e["kind"] == "broken":
        demand(False, e["what"], e["detail"], f"+{e['at'] - began:.1f}")
    elif e["kind"] == "scan":
        print("scan:", e["out"].strip()[:200])
        demand("secrets" in e["out"] and not re.search('"(leader|helper)-[a-z]+":', e["out"]), "B4/FM4 a share is stored", e["out"])
        demand(e.get("lingered", 0) < 180 or "control" not in e["out"], "UP12 finished reports stay on disk", e["out"])
for side in "leader", "helper":
    for problem in json.load(open(f"{side}.status"))["problems"]:
        demand("backup" in problem or "uploads_refused" in problem, "MN2/RP1 a problem outlasts its cause", side, problem)
for log in glob.glob("dap/*/*/node.log"):
    for line in open(log):
        demand("panicked" not in line, "FM5 a panic", log, line)
for task in tasks:
    buckets, task["deletes"] = defaultdict(list), orders(task, "delete")
    for serial, report in task["reports"].items():
        buckets[report.bucket].append((serial, report))
    seen["reports"] += len(task["reports"])
    results = judge_replies(task, buckets)
    batch_of = judge_results(task, buckets, results)
    judge_refusals(task)
    if "piped" in task:
        judge_follower(task, buckets)
    if not task["deletes"] and not (lost < NEVER and "size" in task) and (final := judge_ledgers(task, buckets, results, batch_of)):
        judge_accounts(task, results, final)
faults = Counter(e["fault"] for e in events if e["kind"] == "fault")
demand(set(faults) - {"rolling", "drain"} or not deferrals["503"] + deferrals["lost"], "KS5 an orderly stop or drain failed uploads", dict(deferrals))
demand(seen["acknowledged"] and seen["results"], "the run has no uploads or no results")
print("largest volume of a lane or shard, MB:", {side: max([e["largest"] for e in events if e["kind"] == "volumes" and e["side"] == side], default=0) >> 20 for side in ("leader", "helper")})
print("seen:", json.dumps({k: n for k, n in seen.items() if n}))
print("restored:" * (lost < NEVER), "faults:", sum(faults.values()), json.dumps(faults), "orders:", sum(e["kind"] == "order" for e in events))
print("uploads without an outcome:", dict(deferrals.most_common(12)))
for promise, cases in broken.items():
    print("BROKEN", promise, len(cases), *[case[:420] for case in cases[:3]], sep="\n    ")
print("FAIL" if broken else "PASS")
sys.exit(bool(broken))
