"""Two clusters that are set up as docs/guides/deployment.md says, with `init` and `join`. Each node has a loopback address."""

import random, tomllib
from rig import *

IS_CONTROL = "--control" in sys.argv
NETWORK = f"127.{random.randint(16, 250)}.{random.randint(1, 250)}"
_hosts = iter(range(1, 250))


class Node:
    def __init__(self, cluster, name, zone=None, host=None):
        self.cluster, self.name, self.host = cluster, name, host or f"{NETWORK}.{next(_hosts)}"
        self.zone, self.child, self.binary, self.environment = zone or self.host, None, cluster.binary, {}
        self.folder = cluster.folder / name
        self.config, self.data, self.log = (
            self.folder / "node.toml",
            self.folder / "data",
            cluster.folder / f"{name}.log",
        )
        self.marks = cluster.folder / f"{name}.marks"
        undo.callback(self.kill)

    def options(self):
        settings = [word for setting in ("cores=1", *self.cluster.settings) for word in ("--set", setting)]
        return [
            "--dir",
            self.cluster.folder,
            "--name",
            self.name,
            "--host",
            self.host,
            "--zone",
            self.zone,
            "--mark-dir",
            self.marks,
            *settings,
        ]

    def start(self):
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(
                [self.binary, "node", "--config", self.config],
                env={**ENVIRONMENT, **self.environment},
                stdout=log,
                stderr=log,
            )
        return self

    def is_up(self):
        return self.child is not None and self.child.poll() is None

    def kill(self, how=signal.SIGKILL):
        if self.is_up():
            self.child.send_signal(how)
            self.child.wait()

    def power_off(self):
        """A reboot clears the marks."""
        self.kill()
        shutil.rmtree(self.marks, ignore_errors=True)

    def recover(self, *groups, lost=(), **options):
        """Runs `recover` here. A node's ID is the number in its name, and all survive that are not `lost`."""
        survivors = [name[1:] for name in self.cluster.nodes if int(name[1:]) not in lost]
        ids = [*(f"--lost={one}" for one in lost), "--survivors", ",".join(survivors)]
        return splitsum("recover", "--config", self.config, *(groups or ["--all"]), *ids, "--accept-risk", **options)

    def destroy(self):
        self.power_off()
        shutil.rmtree(self.folder)


class Cluster:
    def __init__(self, role, count, binary=BINARY, shards=4, settings=(), zones=None, url=None, is_whole=True):
        self.role, self.binary, self.settings, self.folder = role, binary, settings, WORK / role
        self.profile, self.ca, self.nodes = self.folder / "admin.toml", self.folder / "ca.pem", {}
        self.folder.mkdir()
        zone = lambda at: zones and zones[at % len(zones)]
        first = self.nodes[f"{role[0]}1"] = Node(self, f"{role[0]}1", zone(0))
        splitsum(
            "init",
            "--role",
            role,
            "--shards",
            shards,
            *(("--url", url) if url else ()),
            *first.options(),
            binary=binary,
        )
        first.start()
        for at in range(1, count):
            self.join(f"{role[0]}{at + 1}", zone(at))
            if at % 3 == 2:
                self.settle()
        if is_whole:
            self.settle()

    def __getitem__(self, name):
        return self.nodes[name]

    def run(self, *args, **options):
        return splitsum(*args, "--profile", self.profile, **{"binary": self.binary, **options})

    def join(self, name, zone=None, host=None, start=True):
        node = Node(self, name, zone, host)
        splitsum("join", "-", *node.options(), input=self.run("member", "invite").stdout, binary=self.binary)
        self.nodes[name] = node
        return node.start() if start else node

    def status(self):
        done = self.run("status", "--json", must=False)
        return (
            json.loads(done.stdout)
            if done.returncode == 0
            else {"healthy": False, "problems": [last_line(done.stderr)], "groups": [], "nodes": []}
        )

    def moving(self):
        return [group["name"] for group in self.status()["groups"] if group["stage"] != "settled"]

    def is_settled(self):
        status = self.status()
        return status["healthy"] and all(group["stage"] == "settled" for group in status["groups"])

    def settle(self, seconds=90, must=True):
        calm = 0

        def stays_settled():
            nonlocal calm
            calm = calm + 1 if self.is_settled() else 0
            return calm >= 7

        is_settled = within(seconds, stays_settled)
        if must and not is_settled:
            raise RuntimeError(f"the {self.role} did not settle: {self.status()['problems']}")
        return is_settled


def agree(leader, helper, tasks=None):
    """Steps 2 to 4 of docs/guides/deployment.md."""
    (WORK / "tasks.toml").write_text(tasks or task(vdaf='{ type = "histogram", length = 4 }'))
    addresses = [word for node in helper.nodes.values() for word in ("--helper-address", f"https://{node.host}:8443/")]
    splitsum("key", "new-collector", "collector.json")
    leader.run(
        "task",
        "propose",
        "tasks.toml",
        "--helper-url",
        f"https://{helper['h1'].host}:8443/",
        "--helper-ca",
        helper.ca,
        "--collector-key",
        "collector.pub.json",
        *addresses,
    )
    for offer in WORK.glob("*.offer.json"):
        helper.run("task", "accept", offer)


def key_file(cluster):
    """An HPKE key for `key import`. The first call makes it, under the ID of that cluster's first key."""
    path = WORK / "key.json"
    if not path.exists():
        splitsum("key", "new-collector", "pair.json")
        pair = json.loads((WORK / "pair.json").read_text())
        config = {"kem_id": "X25519HkdfSha256", "kdf_id": "HkdfSha256", "aead_id": "Aes128Gcm"}
        config["id"] = json.loads(cluster.run("key", "list", "--json").stdout)["keys"][0]["id"]
        config["public_key"] = pair["public_key"]
        path.write_text(json.dumps({"config": config, "private_key": pair["private_key"]}))
    return path


def send(leader, helper, at, values, name="t", **options):
    lines = "".join(f"{value}\n" for value in values)
    return splitsum(
        "upload",
        f"{name}.task.json",
        "--ca",
        leader.ca,
        "--helper-ca",
        helper.ca,
        "--input",
        "-",
        "--at",
        at,
        input=lines,
        **options,
    )


def total(leader, at, name="t", timeout="60s"):
    done = splitsum(
        "collect",
        f"{name}.task.json",
        "--ca",
        leader.ca,
        "--credential",
        "collector.json",
        "--at",
        at,
        "--timeout",
        timeout,
        "--json",
        must=False,
    )
    return json.loads(done.stdout) if done.returncode == 0 else {"error": last_line(done.stderr)}


def aggregated(cluster, name="t"):
    return sum(row["aggregated"] for row in json.loads(cluster.run("ledger", name, "--json").stdout))


def say(*words):
    print(time.strftime("%H:%M:%S"), *words, file=sys.stderr, flush=True)
