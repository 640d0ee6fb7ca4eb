"""What the cases share in which a task moves between two Leaders that have one URL."""

import select
from rig.restore_kit import *
from rig.upgrade_kit import both
from rig.years import Clock
from rig import restore_kit

URL = f"https://{NETWORK}.250:8443/"
# A hand-over is at least six minutes ahead, so these cases skip time.
clock = Clock()
now = clock.now


def pass_until(edge):
    while now() + 61 < edge:
        clock.skip(60), time.sleep(0.5)
    clock.shared[0] += max(0, edge - now())


def await_time():
    """Lets the ten minutes pass for which a restored Helper may doubt its clocks, and so hands nothing over and releases no new batch."""
    pass_until(now() + 660)


def lose_now(cluster):
    restore_kit.lose(cluster)
    return now()


def info(cluster, name="t"):
    tasks = json.loads(cluster.run("task", "list", "--json", must=False).stdout or "[]")
    return next((it for it in tasks if it["name"] == name), {})


def start_of(cluster):
    return info(cluster).get("starts_at") or 0


def hand_over(helper, *options, file="token", name="t"):
    """Returns the edge. It makes a backup if the command asks for one."""
    done = json.loads(helper.run("task", "hand-over", name, "--out", file, "--json", *options).stdout)
    if done["awaits"]:
        back_up(helper)
    return done["at"]


def link_with_token(cluster, file="token"):
    """The link is set even if the check after it fails."""
    return cluster.run("task", "link", "t", "--token-file", file, must=False).returncode == 0


def with_token(text, file="token"):
    """A task file, with the token in `file` for its own."""
    token = tomllib.loads(text)["task"][0]["agreed"]["aggregator_token"]
    return text.replace(token, (WORK / file).read_text().strip())


def give_token(leader, file="token"):
    """Links the token, or imports `import.toml` with it. Returns once the Helper has confirmed the task."""
    if info(leader):
        link_with_token(leader, file)
    else:
        (WORK / "move.toml").write_text(with_token((WORK / "import.toml").read_text(), file))
        leader.run("task", "import", "move.toml")
    need(60, lambda: info(leader).get("unconfirmed") is False, "the confirmation")


def move(helper, to, *options, file="token"):
    """Moves the task as docs/guides/importing.md says. Returns the edge, once that has come."""
    edge = hand_over(helper, *options, file=file)
    give_token(to, file)
    pass_until(edge)
    need(60, lambda: info(to).get("ends_at", 0) is None, "the Leader to hear that the task is its own")
    return edge


def hand_over_again(helper, to, *options):
    """What docs/guides/importing.md asks for once a restored Helper has forgotten a hand-over."""
    await_time()
    return move(helper, to, *options, file="token-again")


def cut_off(leader):
    """Gives a Leader a wrong token, so that it hears nothing from its Helper. The one that it had is put in `first-token`."""
    agreed = tomllib.loads((WORK / "import.toml").read_text())["task"][0]["agreed"]
    (WORK / "first-token").write_text(agreed["aggregator_token"])
    (WORK / "wrong").write_text(base64url(os.urandom(24)))
    link_with_token(leader, "wrong")


def second_leader(url):
    cluster = Cluster.__new__(Cluster)
    cluster.role, cluster.binary, cluster.settings, cluster.folder = "leader", BINARY, (), WORK / "new"
    cluster.profile, cluster.ca = cluster.folder / "admin.toml", cluster.folder / "ca.pem"
    cluster.folder.mkdir()
    cluster.nodes = {"n1": Node(cluster, "n1")}
    splitsum("init", "--role", "leader", "--shards", 1, "--url", url, *cluster["n1"].options())
    cluster["n1"].start()
    cluster.join("n2"), cluster.join("n3")
    cluster.settle()
    return cluster


def switch():
    """A TCP proxy at the Leader's public URL. Returns that, and a function that points it at a node."""
    listener, target = undo.enter_context(socket.create_server((f"{NETWORK}.250", 8443))), []

    def relay(client):
        with contextlib.suppress(OSError), client, socket.create_connection((target[-1].host, 8443)) as server:
            while data := (side := select.select([client, server], [], [])[0][0]).recv(1 << 16):
                (server if side is client else client).sendall(data)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=relay, args=[listener.accept()[0]], daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"https://{NETWORK}.250:8443/", target.append


def before_a_move(options="", precision="10s", shards=1, binaries=(BINARY, BINARY)):
    """Returns two Leaders and the Helper. The first has counted a report of three hours ago, and the second has yet to get the task of `import.toml`.
    Their clients' tasks are `old` and `new`. `binaries` are the Leaders' and the Helper's."""
    leader = lambda role: (
        lambda: Cluster(role, 3, binaries[0], shards=shards, url=URL)
    )  # The role names the folder too.
    (old, new), helper = both(
        lambda: both(leader("leader"), leader("lEADER")), lambda: Cluster("helper", 3, binaries[1], shards=shards)
    )
    text, imported = task(dap=9, vdaf=CHUNKED, precision=precision) + options, Imported(old, helper)
    urls = {"leader_url": f"{URL}v09/", "helper_url": imported.agreed["helper_url"].replace("v18", "v09")}
    imported.agreed.update(urls, verify_key=base64url(os.urandom(16)))
    for cluster in helper, old:
        imported.give(cluster, "import", text)
    for cluster, name in (old, "old"), (new, "new"):
        public = (WORK / "t.task.json").read_text()
        (WORK / f"{name}.task.json").write_text(public.replace(URL, f"https://{cluster['l1'].host}:8443/"))
    send(old, helper, hour(3), [0], "old")
    need(60, lambda: aggregated(old) == 1, "aggregation")
    return old, new, helper


def offer(leader, helper, at, values, name):
    """Uploads to a Leader that may answer 503 for ever."""
    access = f"{name}.task.json", "--ca", leader.ca, "--helper-ca", helper.ca
    lines = "".join(f"{value}\n" for value in values)
    splitsum("upload", *access, "--input", "-", "--at", at, "--timeout", "3s", input=lines, must=False)


def despite_straggler(leader, other, helper, names, before_collecting=lambda: None):
    """Sends 200 reports to the Leader that has the task, and one of the same bucket to another. `names` are their clients' tasks.
    Returns the verdict: the one must be refused, and the 200 released."""
    send(leader, helper, at := now(), [2] * 200, names[0])
    is_taken = send(other, helper, at, [3], names[1], must=False).returncode == 0
    within(10, lambda: column(other, "pending") == 0)
    before_collecting()
    result = total(leader, at, names[0])
    return result.get("count") == 200 and not is_taken, f"the straggler {is_taken=}, and the batch of 200 gave {result}"


def hears(leader, helper):
    """The check that follows a link makes a status exchange, and records it."""
    done = leader.run("task", "link", "t", "--helper-ca", helper.ca, "--json", must=False)
    return any(it["subject"] == "parameters" and it["ok"] for it in json.loads(done.stdout or "[]"))
