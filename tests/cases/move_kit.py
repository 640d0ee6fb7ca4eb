"""What the cases share in which a task moves between two Leaders that have one URL."""

import select
from restore_kit import *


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
