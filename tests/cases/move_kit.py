"""What the cases share in which a task moves between two Leaders that have one URL."""

import select
from restore_kit import *
from upgrade_kit import both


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


def before_a_move(options="", precision="10s"):
    """Returns two Leaders and the Helper. The first has counted a report of three hours ago, and the second has yet to import `import.toml`.
    Their clients' tasks are `old` and `new`."""
    url = f"https://{NETWORK}.250:8443/"
    leader = lambda role: lambda: Cluster(role, 3, shards=1, url=url)  # The role names the folder too.
    (old, new), helper = both(lambda: both(leader("leader"), leader("lEADER")), lambda: Cluster("helper", 3, shards=1))
    text, imported = task(dap=9, vdaf=CHUNKED, precision=precision) + options, Imported(old, helper)
    urls = {"leader_url": f"{url}v09/", "helper_url": imported.agreed["helper_url"].replace("v18", "v09")}
    imported.agreed.update(urls, verify_key=base64url(os.urandom(16)))
    for cluster in helper, old:
        imported.give(cluster, "import", text)
    for cluster, name in (old, "old"), (new, "new"):
        public = (WORK / "t.task.json").read_text()
        (WORK / f"{name}.task.json").write_text(public.replace(url, f"https://{cluster['l1'].host}:8443/"))
    send(old, helper, hour(3), [0], "old")
    need(60, lambda: aggregated(old) == 1, "aggregation")
    return old, new, helper


def hears(leader, helper):
    """The check that follows a link makes a status exchange, and records it."""
    done = leader.run("task", "link", "t", "--helper-ca", helper.ca, "--json", must=False)
    return any(it["subject"] == "parameters" and it["ok"] for it in json.loads(done.stdout or "[]"))
