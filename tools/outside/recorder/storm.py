#!/usr/bin/env python3
"""Runs two local clusters under the recorder and under faults, in namespaces of their own, and judges the record."""
import argparse, concurrent.futures, glob, json, os, pathlib, random, shutil, signal, subprocess, sys, threading, time

FAULTS = "kill,reboot,whole,wipe,restore,flip,replace,pause,isolate,link,lossy,apart,rolling,drain,starve,outage"
CHORES = "pause,suspend,rate,rotate,end,delete,apply,backup,move,split,cancel"
parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
for name in "splitsum", "chk", "dir":
    parser.add_argument(name, type=os.path.abspath)
for name, default, about in [
    ("seed", 1, "draws the tasks and the faults"), ("seconds", 120, "of load"), ("patience", 150, "seconds for the last results"),
    ("nodes", 3, "on each side"), ("copies", 3, "of each group"), ("shards", 4, "on each side"), ("quiet", 200, "tasks"),
    ("rate", 400, "of each of three busy tasks"), ("faults", FAULTS, "also: clock, clocks, full, tear, grow, retire, long, proxy, driver, narrow"), ("chores", CHORES, "operators' commands"),
    ("slices", 0, "of a ping of 50 metrics, uneven and with late reports"), ("pings", 60, "a second, in all slices"), ("long", 0, "histograms whose sums fill memory, so that all long sums cool"),
    ("fast", 0, "reports a second in each of three tasks with a small batch_size"), ("round", 0, "tasks that are all collected at the same moments"), ("installs", 0, "apps with a Recorder, which need the Python package on PYTHONPATH"),
    ("lose", "", "the side that is lost whole in mid-run, and restored from a backup"), ("first", "both", "the side that upgrades first, with --earlier"),
    ("own", 1, "tasks that begin without the agreement"), ("sized", 1, "of ten quiet tasks have a batch_size"), ("linger", 0, "idle seconds before the scan"),
    ("earlier", "", "a release to start on: each node is upgraded at one of its restarts"), ("sides", "leader,helper", "that get faults"), ("set", "cores=2,stop_notice_secs=4", "nodes' settings, with commas"),
]:
    parser.add_argument("--" + name, type=type(default), default=default, help=about)
A = parser.parse_args()
if "STORM_INSIDE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-n", "-m", "-p", "--kill-child", "--mount-proc", sys.executable, *sys.argv], {**os.environ, "STORM_INSIDE": "1"})
HERE = os.path.dirname(os.path.abspath(__file__))
subprocess.run("ip link set lo up && mount -t tmpfs none /dev/shm", shell=True, check=True)
os.makedirs(A.dir), os.chdir(A.dir)
os.environ["HOME"] = A.dir
events, lock, SIDES = open("events", "w", buffering=1), threading.Lock(), ("leader", "helper")


def note(kind, **more):
    with lock:
        print(json.dumps({"kind": kind, "at": time.time(), **more}), file=events)


def splitsum(*args, side=None, must=False, timeout=100, binary=None):
    command = [binary or A.splitsum, *map(str, args), *(["--profile", local[side]["profile"]] if side else [])]
    try:
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout, stdin=subprocess.DEVNULL)
    except subprocess.TimeoutExpired:
        done = subprocess.CompletedProcess(command, 124, "", "timed out")
    assert not (must and done.returncode), (command, done.stdout[-500:], done.stderr)
    return done


def order(side, *args, **options):
    sent, done = time.time(), splitsum(*args, side=side, **options)
    note("order", side=side, args=args, sent=sent, status=done.returncode, error=(done.stdout[-300:] + done.stderr[-300:]) * bool(done.returncode))
    return not done.returncode


def insist(side, *args):
    return any(order(side, *args) or time.sleep(2) for _ in range(20))


def look(side, *args, final=False):
    sent, done = time.time(), splitsum(*args, "--json", side=side)
    note("look", side=side, args=args, sent=sent, final=final, out=None if done.returncode else json.loads(done.stdout), error=done.stderr[-300:])


def draw_tasks(rng):
    tasks = [dict(name=f"busy{d}", dap=d, rate=A.rate, bulk=60, precision=5, min=100, collectors=1 + (d == 18), step=2) for d in (9, 18, 21)]
    tasks += [dict(name=f"sized{d}", dap=d, rate=25, bulk=10, precision=5, min=50, size=150, collectors=2) for d in (9, 18, 21)]
    for index in range(A.quiet):
        task = dict(name=f"q{index}", dap=rng.choice([9, 18, 21]), rate=25 if index < 4 else rng.choice([0.1, 0.3, 0.3, 1, 3]), bulk=rng.choice([1, 5]),
                    precision=rng.choice([2, 5, 15]), min=rng.choice([2, 5, 12]), collectors=rng.choice([0, 1, 1, 1, 2]), hasty=rng.random() < 0.3)
        task["step"] = 45 // task["precision"]
        task.update(rng.choice([{}] * 8 + [{"age": 20}, {"epsilon": 5}]), **({"size": task["min"] + int(10 * task["rate"])} if rng.randrange(10) < A.sized else {}))
        tasks.append(task)
    # 0.7.0 allows a task 32 MB of open sums.
    shape = dict(length=4000, age=600, rate=6) if A.earlier else dict(length=30000, age=1200, rate=2)
    tasks += [dict(name=f"long{i}", dap=(18, 21, 9)[i % 3], bulk=2, precision=2, min=2, collectors=1, step=25, late=0.4, **shape) for i in range(A.long)]
    tasks += [dict(name=f"long-sized", dap=18, bulk=2, precision=2, min=2, collectors=1, size=20, **shape)] * bool(A.long)
    tasks += [dict(name=f"r{i}", dap=(18, 21, 9)[i % 3], bulk=5, precision=5, min=2, collectors=1 + (i % 10 == 0), rate=1.5, age=3600, round=ROUND, length=(32, 128)[i % 2]) for i in range(A.round)]
    tasks += [dict(name=f"fast{d}", dap=d, rate=A.fast, bulk=200, precision=5, min=20, size=size, collectors=1, window=100, foreign=False, age=3600, length=length)
              for d, size, length in ((9, 50, 32), (18, 20, 32), (21, 40, 128)) if A.fast]
    share = [1 / (i + 1) for i in range(A.slices)]
    tasks += [dict(name=f"daily::c=s{i}", dap=18, rate=A.pings * share[i] / sum(share), bulk=1 + 3 * (i % 2), precision=5, min=2, age=1200, late=0.3, step=12, ping=True,
                   collectors=1 + (i % 7 == 1), **{"round": ROUND} if i % 3 == 2 else {}) for i in range(A.slices)]
    tasks += [dict(name="ping-sized", dap=21, rate=8, bulk=3, precision=5, min=2, age=1200, size=40, ping=True, collectors=2)] * bool(A.slices)
    tasks += [dict(name=f"piped::c=s{i}", dap=21, rate=6 / (1 + i * i), bulk=3, precision=5, min=4, age=1200, ping=True, collectors=0, piped=True) for i in range(6 * bool(A.slices))]
    tasks = [{"age": 86400, **task} for task in tasks]
    return [{**task, "bulk": 1} if task["dap"] == 9 else {"foreign": rng.random() < 0.3, **task} for task in tasks]


def task_file(path, tasks):
    options = {"size": "batch_size={}", "age": 'max_report_age="{}s"', "epsilon": "privacy={{epsilon={}}}"}
    labels = lambda n: json.dumps([f"l{i}" for i in range(n)])
    metrics = [f"labels={labels(32)}"] * 20 + [f"mean={{max=255}}\noptional={json.dumps(i < 4)}\n" + f"labels={labels(8)}" * (i % 2) for i in range(30)]
    text = ""
    for t in {t["name"].split("::")[0]: t for t in tasks}.values():
        name, length = t["name"].split("::")[0], t.get("length", 32)
        text += f'[[task]]\nname="{name}"\ndap={t["dap"]}\ntime_precision="{t["precision"]}s"\nmin_batch_size={t["min"]}\n'
        text += "".join(form.format(t[key]) + "\n" for key, form in options.items() if key in t)
        if name != t["name"]:
            text += f"public_by={{c={json.dumps([u['name'].split('=')[1] for u in tasks if u['name'].startswith(name + '::')])}}}\n"
        text += ("".join(f'[[task.metric]]\nname="m{i}"\n{metric}\n' for i, metric in enumerate(metrics)) if "ping" in t
                 else f'vdaf={{type="histogram",length={length},chunk_length={round(length ** 0.5)}}}\n')
    pathlib.Path(path).write_text(text)
    return path


def port(node):
    return int(node["url"].split(":")[2].strip("/"))


def stop(node, how=signal.SIGKILL):
    if child := node.pop("child", None):
        began = time.time()
        if child.poll() not in (None, -signal.SIGKILL) and not node.get("removed"):
            note("broken", what="FM5 a node exited by itself", detail=f"{node['name']} {child.returncode}")
        child.send_signal(how)
        try:
            child.wait(70)
        except subprocess.TimeoutExpired:
            note("broken", what="KS5 a node did not stop in 70 s", detail=node["name"])
            child.kill(), child.wait()
        note("stopped", node=node["name"], how=how, sent=began, status=child.returncode)


def may_upgrade(node):
    return A.first == "both" or node["name"].startswith(A.first) or all(n.get("is_new") for n in local[A.first]["nodes"]) and time.time() > end - A.seconds * 0.6


def start(node):
    """Each node has a group ID of its own, by which the firewall knows its connections."""
    clock = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_TIMESTAMP_FILE": f"{A.dir}/{node['name']}.clock",
             "FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0"} if "clock" in A.faults else {}
    clock = {"LD_PRELOAD": f"{A.dir}/tear.so"} if "tear" in A.faults else clock
    if "child" not in node:
        node["is_new"] = node.get("is_new") or not A.earlier or "is_new" in node and may_upgrade(node) and random.random() < 0.4
        node["child"] = subprocess.Popen([A.splitsum if node["is_new"] else A.earlier, "node", "--config", node["config"]], stderr=open(node["log"], "a"), group=port(node), env={**os.environ, **clock})
        note("started", node=node["name"], is_new=node["is_new"])


def adopt(node):
    if "full" in A.faults:
        data = node["data_dir"]
        subprocess.run(f"mkdir -p {data} && mv {data} {data}.first && mkdir {data} && mount -t tmpfs -o size={DISK} none {data} && "
                       f"cp -aT {data}.first {data} && rm -r {data}.first && touch {data}/../disposable", shell=True, check=True)
    iptables("-A", f"--syn -m owner --gid-owner {port(node)} -j CONNMARK --set-mark {port(node)}")
    set_clock(node, 0), start(node)


def newcomer(side, index):
    """Nodes that join later have addresses that the recorder knows beforehand."""
    name = f"{side}-{index + 1}"
    folder = f"{A.dir}/dap/{side}/{name}"
    return dict(name=name, url=f"https://127.0.0.1:{5000 + 1000 * SIDES.index(side) + 10 * index}/", config=f"{folder}/node.toml",
                data_dir=f"{folder}/data", mark_dir=f"/dev/shm/{name}", log=f"{folder}/node.log")


def join(side, node):
    zone = f"zone-{(int(node['name'].split('-')[1]) - 1) % 3 + 1}"
    return insist(None, "join", f"{side}.invitation", "--dir", f"dap/{side}", "--name", node["name"], "--host", "127.0.0.1", "--port", port(node),
                  "--zone", zone, "--mark-dir", node["mark_dir"], *settings, *["--disposable"] * ("full" in A.faults))


def iptables(action, rule):
    subprocess.run(f"iptables -w {action} OUTPUT -p tcp {rule}", shell=True, check=True)


def cut(pairs, seconds, how="-j DROP"):
    """Drops the packets of the connections that the first of each pair makes to the second."""
    rules = [f"-m connmark --mark {port(a)} --{way} {port(b)}:{port(b) + 3} {how}" for a, b in pairs for way in ("dport", "sport")]
    [iptables("-A", rule) for rule in rules], time.sleep(seconds), [iptables("-D", rule) for rule in rules]


def problems(side):
    status = json.loads(splitsum("status", "--json", side=side).stdout or '{"problems": ["no status"], "groups": []}')
    return [p for p in status["problems"] if "alarm" not in p] + [f"{g['stage']}" for g in status["groups"] if g["stage"] != "settled"]


def heal(side):
    began, calm = time.time(), 0
    while calm < 3 and time.time() < began + 120:
        seen = problems(side)
        calm = 0 if seen else calm + 1
        time.sleep(0.4)
    note("healed", side=side, sent=began) if calm else note("broken", what="RP1 not healed in 120 s", detail=f"{side} {seen}")
    if not calm:
        pathlib.Path(f"{side}.stuck").write_text(splitsum("status", "--json", side=side).stdout)


def strike(side, fault, rng, bad):
    """One fault. Only the node `bad` ever has a wrong disk or clock, until the cluster has healed."""
    nodes = [node for node in local[side]["nodes"] if not node.get("removed")]
    some = nodes if fault in ("whole", "outage", "rolling") else rng.sample(nodes, rng.choice([1, 1, 2, len(nodes)]))
    span = rng.choice([0.3, 1, 2, 4, 8, 13])
    if fault == "driver":
        leads = [r["leader"] for n in json.loads(splitsum("status", "--json", side=side).stdout or "{}").get("nodes", []) for r in n.get("replicas") or [] if r["group"] == 0]
        time.sleep(ROUND - time.time() % ROUND + rng.random() * 4)
        some, fault = [nodes[(max(leads, key=leads.count, default=1) or 1) % len(nodes) - 1]], "kill"
        note("driver", side=side, node=some[0]["name"])
    note("fault", side=side, fault=fault, nodes=[node["name"] for node in some], bad=bad["name"], span=span)
    both_ways = lambda pairs: [pair for a, b in pairs if a is not b for pair in ((a, b), (b, a))]
    if fault in ("kill", "reboot", "whole", "outage", "wipe", "restore", "flip", "long", "tear"):
        some = some[:1] if fault == "long" else some + [bad] * (fault in ("wipe", "restore", "flip") and bad not in some)
        if fault == "tear":
            [node["child"].send_signal(40) for node in some], time.sleep(1)
        [node["child"].send_signal(signal.SIGSTOP) for node in some]
        for node in some:
            stop(node)
            if fault in ("reboot", "tear") or fault != "kill" and rng.random() < 0.5:
                shutil.rmtree(node["mark_dir"], ignore_errors=True)
        old = f"old-{bad['name']}"
        if fault == "wipe" or fault == "restore" and os.path.exists(old):
            shutil.rmtree(bad["data_dir"], ignore_errors=True)
        if fault == "restore":
            subprocess.run(["cp", "-aT", "--sparse=always", *[old, bad["data_dir"]][:: 1 if os.path.exists(old) else -1]])
        if fault == "flip":
            files = [path for path in pathlib.Path(bad["data_dir"]).glob("*/**/*") if path.is_file() and path.stat().st_size]
            for path in rng.sample(files, min(3, len(files))):
                with open(path, "r+b") as file:
                    at = rng.randrange(len(file.read().rstrip(b"\0")) or 1)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 4]), at)
        time.sleep(40 if fault in ("outage", "long") else span / 3)
        for node in rng.sample(some, len(some)):
            start(node), time.sleep(rng.random() * 0.5)
    elif fault == "replace":
        heal(side), stop(bad), os.remove(bad["config"])
        for folder in bad["data_dir"], bad["mark_dir"], os.path.dirname(bad["config"]) + "/keys", f"old-{bad['name']}":
            shutil.rmtree(folder, ignore_errors=True)
        join(side, bad), start(bad)
    elif fault == "grow":
        for index in range(len(local[side]["nodes"]), A.nodes + NEWCOMERS)[: rng.choice([1, 3, 3])]:
            if join(side, node := newcomer(side, index)):
                adopt(node), local[side]["nodes"].append(node)
    elif fault == "full":
        resize = lambda node, size: subprocess.run(["mount", "-o", f"remount,size={size}", node["data_dir"]], capture_output=True)
        [resize(node, shutil.disk_usage(node["data_dir"]).used + (rng.choice([1, 8, 100]) << 20)) for node in some], time.sleep(span)
        [resize(node, DISK) for node in some]
    elif fault == "pause":
        [node["child"].send_signal(signal.SIGSTOP) for node in some], time.sleep(span)
        [(node["child"].send_signal(signal.SIGCONT), time.sleep(rng.random())) for node in some]
    elif fault in ("isolate", "link"):
        cut(both_ways((some[0], b) for b in nodes)[: rng.choice([1, 2]) if fault == "link" else None], span)
    elif fault == "lossy":
        everyone = local["leader"]["nodes"] + local["helper"]["nodes"]
        cut(both_ways((some[0], b) for b in everyone), span, "-m statistic --mode random --probability 0.05 -j REJECT --reject-with tcp-reset")
    elif fault == "apart":
        cut([(a, b) for a in local["leader"]["nodes"] for b in local["helper"]["nodes"] if a in some or b in some], span)
    elif fault == "narrow" and side == "helper":
        tc = lambda words: subprocess.run(f"tc {words}", shell=True, check=True)
        tc("qdisc add dev lo root handle 1: htb"), tc(f"class add dev lo parent 1: classid 1:1 htb rate {rng.choice([256, 1000, 4000])}kbit quantum 70000")
        [tc(f"filter add dev lo parent 1: protocol ip u32 match ip dport {port(node)} 0xffff flowid 1:1") for node in nodes]
        time.sleep(10), strike(side, "kill", rng, bad), time.sleep(10 + span), tc("qdisc del dev lo root")
    elif fault == "rolling":
        for node in some:
            stop(node, signal.SIGTERM), start(node), heal(side)
    elif fault == "drain" and len(nodes) > A.copies:
        order(side, "member", "drain", some[0]["name"], *rng.choice([[], ["--no-wait"]])), time.sleep(span)
        insist(side, "member", "drain", "--undo", some[0]["name"])
    elif fault == "retire" and len(nodes) > A.copies and some[0] is not bad and some[0] is not nodes[0]:
        if order(side, "member", "drain", some[0]["name"]) and insist(side, "member", "remove", some[0]["name"]):
            some[0]["removed"] = True
            stop(some[0]), shutil.rmtree(some[0]["data_dir"])
    elif fault == "starve":
        cores = sorted(os.sched_getaffinity(0))
        pin = lambda allowed: [subprocess.run(["taskset", "-apc", allowed, str(node["child"].pid)], capture_output=True) for node in some]
        core = str(cores[SIDES.index(side)])
        hogs = [subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"]) for _ in range(rng.choice([2, 8, 24]))]
        pin(core), time.sleep(2 * span), [(hog.kill(), hog.wait()) for hog in hogs], pin(",".join(map(str, cores)))
    elif fault == "proxy":
        pathlib.Path("proxy").write_text(json.dumps([rng.choice([0.1, 0.3, 0.7]), rng.choice([8000, 100_000, 1 << 30, 1 << 30])]))
        time.sleep(2 * span), pathlib.Path("proxy").write_text("")
    elif fault == "clocks":
        ahead = rng.choice([-1, 1]) * rng.choice([100, 400, 4000, 9 * 86400, 200 * 86400])
        note("stepped", side=side, ahead=ahead), [set_clock(node, ahead) for node in nodes], time.sleep(span)
    elif fault == "clock":
        set_clock(bad, rng.choice([-1, 1]) * rng.choice([20, 400, 4000, 9 * 86400, 200 * 86400])), time.sleep(span)


def set_clock(node, ahead):
    pathlib.Path(f"{node['name']}.new").write_text(f"{ahead:+}\n")
    os.rename(f"{node['name']}.new", f"{node['name']}.clock")


def lose(side):
    """docs/guides/backups.md. The backup is from some seconds before the loss, so it lacks the newest results."""
    insist(side, "backup", "lost.backup", "--to", "backup.key.pub"), time.sleep(15)
    nodes = local[side]["nodes"]
    [stop(node) for node in nodes], note("lost", side=side), time.sleep(2)
    for node in nodes:
        os.rename(node["log"], f"{node['name']}.lost.log"), shutil.rmtree(os.path.dirname(node["config"])), shutil.rmtree(node["mark_dir"], ignore_errors=True)
        shutil.rmtree(f"old-{node['name']}", ignore_errors=True)
    os.remove(local[side]["profile"])
    order(None, "restore", "lost.backup", "--key", "backup.key", "--old-cluster-is-gone", "--keep-tokens", "--lost-at", "now", "--dir", f"dap/{side}", "--name", nodes[0]["name"],
          "--host", "127.0.0.1", "--port", port(nodes[0]), "--zone", "zone-1", "--mark-dir", nodes[0]["mark_dir"], *settings, must=True)
    start(nodes[0])
    while not (invitation := splitsum("member", "invite", side=side).stdout):
        time.sleep(1)
    pathlib.Path(f"{side}.invitation").write_text(invitation)
    [(join(side, node), start(node)) for node in nodes[1:]], note("restored", side=side)
    insist(side, "backup", "lost.backup", "--to", "backup.key.pub"), heal(side)


def storm(side):
    rng, is_lost = random.Random(f"{A.seed}{side}"), False
    while time.time() < end and A.faults:
        if side == A.lose and not is_lost and time.time() > end - A.seconds * 0.75 and (not A.earlier or "after" in recorders):
            is_lost = not lose(side)
        # The upgrade goes on node by node between the other faults, and is complete well before the end.
        for node in local[side]["nodes"]:
            if not node["is_new"] and may_upgrade(node) and time.time() > end - A.seconds * 0.9:
                stop(node, signal.SIGTERM), node.update(is_new=True), start(node), heal(side)
                if time.time() < end - A.seconds * 0.55:
                    break
        # A flipped bit can lie unnoticed, so with that fault the same node is always the bad one.
        nodes = [node for node in local[side]["nodes"] if not node.get("removed")]
        bad = nodes[A.seed % 3] if "flip" in A.faults else rng.choice(nodes)
        for _ in range(rng.randint(1, 4)):
            fault = rng.choice(A.faults.split(","))
            if time.time() < end and (fault != "outage" or side == "helper"):
                strike(side, fault, rng, bad), time.sleep(rng.choice([0.3, 2, 5]) * rng.random())
        [set_clock(node, 0) for node in nodes], heal(side), time.sleep(rng.random() * 4)


def agree():
    addresses = [word for node in local["helper"]["nodes"] for word in ("--helper-address", node["url"])]
    helper = "--helper-url", local["helper"]["url"], "--helper-ca", local["helper"]["ca"], *addresses
    local["agreed"] = local.get("agreed") or (
        order("leader", "partner", "propose", "p", *helper, "--collector-key", "c.pub.json")
        and order("helper", "partner", "accept", "p.agreement.json", "--name", "p", "--min-batch-size", 1, "--max-tasks", 100000)
        and order("helper", "partner", "policy", "p", "--max-report-bytes", 4000000))
    return local["agreed"]


def chores():
    rng = random.Random(A.seed)
    while time.time() < end and A.chores:
        chore, name, span = rng.choice(A.chores.split(",")), rng.choice(tasks[6:] or tasks)["name"], rng.random() * rng.choice([8, 8, 40])
        if chore == "pause":
            name = rng.choice([name, rng.choice(tasks[:6])["name"]])
            order("leader", "task", "pause", name), time.sleep(span), insist("leader", "task", "resume", name)
        elif chore == "suspend":
            order("helper", "partner", "suspend", "p"), time.sleep(span), insist("helper", "partner", "resume", "p")
        elif chore == "rate":
            order("helper", "partner", "policy", "p", "--max-rate", 20), time.sleep(span), insist("helper", "partner", "policy", "p", "--max-rate", "none")
        elif chore == "rotate":
            order(rng.choice(SIDES), "key", "rotate")
        elif chore == "end":
            order(rng.choice(SIDES), "task", "end", rng.choice([name, f"q{rng.randrange(4)}"]))
        elif chore == "delete":
            order("leader", "task", "delete", name, "--drop-reports")
        elif chore == "apply":
            order("leader", "task", "apply", task_file("more.toml", [{**tasks[-1], "name": f"more{rng.random():.6f}"}]), "--out", "more")
        elif chore == "move" and agree():
            name = rng.choice(tasks[: min(own, 12)])["name"]
            [(insist(side, "task", "move", name, "--to", "p"), time.sleep(span / 2)) for side in rng.sample(SIDES, 2)]
        elif chore == "cancel":
            order("leader", "task", "cancel", rng.choice(tasks[:10])["name"], "--all")
        elif chore == "split":
            for name in (task["name"] for task in rng.sample(tasks[:10], 4)):
                for job in json.loads(splitsum("task", "jobs", name, "--json", side="leader").stdout or "[]")[:3]:
                    order("leader", "task", "split", name, f"--job={job['id']}")
        elif chore == "backup":
            order(rng.choice(SIDES), "backup", "a.backup", "--to", "backup.key.pub")
        time.sleep(rng.random() * 3)


def observe():
    while not all(os.path.exists(f"{folder}/done") for folder in list(recorders)):
        side, name = random.choice(SIDES), random.choice(random.choice([tasks, tasks[:6]]))["name"]
        sizes = subprocess.run(f"find dap/{side}/*/data/groups/[1-9]*/work -name '*.history' -printf '%s\\n'", shell=True, capture_output=True).stdout
        note("volumes", side=side, largest=max(map(int, sizes.split()), default=0))
        look(side, *random.choice([("ledger", name)] * 6 + [("releases", name), USAGE])), time.sleep(0.3)


def launch(some):
    """Applies these tasks, and gives each slice a file of its own for the recorder."""
    if not any(order("leader", "task", "apply", task_file("agreed.toml", some), "--out", "public") or time.sleep(3) for _ in range(40)):
        sys.exit("task apply failed")
    while not (listed := splitsum("task", "list", "--json", "--slices", side="leader").stdout):
        time.sleep(1)
    for task in json.loads(listed):
        if "::" in task["name"]:
            json.dump(task, open(f"public/{task['name']}.task.json", "w"))


def record(folder, some, seconds):
    os.makedirs(folder, exist_ok=True)
    json.dump({**{side + "s": [f"127.0.0.1:{port(node)}" for node in everyone(side)] for side in SIDES}, "lca": local["leader"]["ca"], "hca": local["helper"]["ca"],
               "seconds": seconds, "patience": A.patience, "conns": 32, "proxy": PROXY if folder == "." else None, "tasks": some}, open(f"{folder}/conf.json", "w"))
    recorders[folder] = subprocess.Popen([A.chk, "conf.json"], stdin=subprocess.PIPE, cwd=folder)


def after_upgrade():
    """Pings are launched as soon as both sides are new. They have a recorder of their own, in the folder `after`."""
    while time.time() < end and not all(node["is_new"] for side in SIDES for node in local[side]["nodes"]):
        time.sleep(1)
    if time.time() < end:
        launch(later), note("launched"), record("after", later, max(20, end - time.time())), tasks.extend(later)
        [os.symlink(f"../{name}", f"after/{name}") for name in ("events", "leader.status", "helper.status")]


def collect(*args):
    return [A.splitsum, "collect", *map(str, args), "--credential", "c.json", "--ca", local["leader"]["ca"], "--json"]


def piped():
    """The product's own follower of a sliced ping, which is killed now and then."""
    since = int(time.time()) // 5 * 5 - 10
    while time.time() < end + 25:
        child = subprocess.Popen(collect("public/piped.task.json", "--follow", "piped", "--from", since), stdout=subprocess.DEVNULL, stderr=open("piped.log", "a"))
        time.sleep(random.uniform(2, 25)), child.kill(), child.wait()


def apps():
    """Installs with a Recorder, which are killed and change their slice. Then `collect --each` takes every bucket."""
    os.mkdir("apps")
    names, since = [f"i{i}" for i in range(A.installs)], int(time.time()) // 2 * 2 - 4
    run = lambda name: subprocess.Popen([sys.executable, "-B", f"{HERE}/install.py", "public/app.task.json", local["leader"]["ca"], local["helper"]["ca"], name,
                                         random.choice("aaab")], stderr=open("apps/errors", "a"))
    children = {name: run(name) for name in names}
    while time.time() < end:
        time.sleep(random.random() * 2), children[name := random.choice(names)].kill(), children[name].wait()
        children[name] = run(name)
    pathlib.Path("apps/over").touch()
    while time.time() < end + A.patience and any(child.poll() is None for child in children.values()):
        time.sleep(1)
    [child.kill() for child in children.values()], time.sleep(10)
    done = subprocess.run(["timeout", "200", *collect("public/app.task.json", "--from", since, "--to", int(time.time()) // 2 * 2 - 4, "--each")],
                          stdout=open("apps/results", "a"), stderr=open("apps/collect.log", "a"))
    if done.returncode == 124:
        note("broken", what="SL2 `collect --each` of the apps' buckets took over 200 s, so ignore RC2", detail="")


ROUND, recorders = 20, {}
DISK, PROXY, NEWCOMERS = "2g", "127.0.0.1:4000", 6 * ("grow" in A.faults)
if "tear" in A.faults:
    subprocess.run(["cc", "-w", "-O2", "-shared", "-fPIC", "-o", "tear.so", f"{HERE}/tear.c"], check=True)
USAGE = ("partner", "usage", "--from", "30d ago", "--to", str(int(time.time()) + 86400), "--by-task")
tasks = draw_tasks(random.Random(A.seed))
own, later, end = A.own, [task for task in tasks if A.earlier and "ping" in task and "piped" not in task], time.time() + 9999
everything, tasks = tasks, [task for task in tasks if not A.earlier or "ping" not in task]
settings = [word for setting in A.set.split(",") for word in ("--set", setting)]
splitsum("local", "up", "--dir", "dap", "--tasks", task_file("own.toml", tasks[:own]), "--leaders", A.nodes, "--helpers", A.nodes,
         *["--copies", A.copies] * (A.copies > 3), "--shards", A.shards, *settings, must=True, binary=A.earlier)
local = json.load(open("dap/local.json"))
for node in local["leader"]["nodes"] + local["helper"]["nodes"]:
    os.kill(node["pid"], signal.SIGKILL), os.waitpid(node["pid"], 0), adopt(node)
for side in SIDES:
    heal(side), pathlib.Path(f"{side}.invitation").write_text(splitsum("member", "invite", side=side, must=True).stdout)
splitsum("key", "new-collector", "c.json", must=True), splitsum("backup", "keygen", "backup.key", must=True)
if tasks[own:]:
    agree(), launch(tasks[own:])
if A.installs:
    names = json.dumps([f"i{i}" for i in range(A.installs)])
    pathlib.Path("app.toml").write_text('[[task]]\nname="app"\ndap=18\ntime_precision="2s"\nmax_report_age="1h"\nmin_batch_size=1\npublic_by={c=["a","b"]}\n'
                                        f'[[task.metric]]\nname="who"\nlabels={names}\n[[task.metric]]\nname="events"\nlabels={names}\nmean={{max=4095}}\n')
    order("leader", "task", "apply", "app.toml", "--out", "public", must=True)
files = {task["name"]: dict(file=task["task_file"], cred=task["collector_credential"]) for task in local["tasks"]}
for task in everything:
    task.update(files.get(task["name"], dict(file=f"{A.dir}/public/{task['name']}.task.json", cred=f"{A.dir}/c.json")))
everyone = lambda side: local[side]["nodes"] + [newcomer(side, A.nodes + index) for index in range(NEWCOMERS)]
record(".", tasks, A.seconds)
end = time.time() + A.seconds - 5
note("began"), time.sleep(3)
if "proxy" in A.faults:
    for args in [("task", "link", task["name"]) for task in tasks[:own]] + [("partner", "link", "p")] * bool(tasks[own:]):
        order("leader", *args, "--helper-address", f"http://{PROXY}/", must=True)
threads = [threading.Thread(target=storm, args=(side,)) for side in A.sides.split(",")] + [threading.Thread(target=f) for f in (chores, observe, observe)]
threads += [threading.Thread(target=f) for f, wanted in ((after_upgrade, later), (piped, A.slices and not A.earlier), (apps, A.installs)) if wanted]
[thread.start() for thread in threads], [thread.join() for thread in threads]
time.sleep(max(5, end + 30 + A.quiet / 200 - time.time()))
with concurrent.futures.ThreadPoolExecutor(4) as pool:
    for side in SIDES:
        for args in [("releases",), USAGE] + [("ledger", task["name"]) for task in tasks]:
            pool.submit(look, side, *args, final=True)
time.sleep(A.linger)
for side in SIDES:
    pathlib.Path(f"{side}.status").write_text(splitsum("status", "--json", side=side).stdout)
    look(side, "audit", final=True)
    [stop(node) for node in local[side]["nodes"]]
[recorder.communicate() for recorder in recorders.values()]
subprocess.run("find dap/*/*/data/groups -type f -size +0 -printf '%p %s\\n' > files", shell=True)
files = [str(path) for path in pathlib.Path().glob("*/**/*") if path.is_file()]
note("scan", lingered=A.linger, out=subprocess.run([A.chk, "scan", "needles", "record", "events", *files], capture_output=True, text=True).stdout)
for folder in glob.glob("dap/*/*/data") + glob.glob("old-*"):
    shutil.rmtree(folder, ignore_errors=True)
sys.exit(max(subprocess.run([sys.executable, f"{HERE}/judge.py", folder]).returncode for folder in recorders))
