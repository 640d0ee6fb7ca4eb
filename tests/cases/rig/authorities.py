"""Public certificates that a case issues itself, and a store of the system's authorities that it controls."""

import socket
from rig.certificates import Certificate
from rig.machines import *

(WORK / "no-authorities").mkdir()
ENVIRONMENT.update(SSL_CERT_FILE=str(STORE), SSL_CERT_DIR=str(WORK / "no-authorities"))
HOURS = [hour(ago) for ago in range(4)]


def serve(certificate):
    """Every node that is made from now on gets the options that `certificate` returns for it."""
    options = Node.options
    Node.options = lambda node: [*options(node), *certificate(node)]


@setting_up()
def working_pair(issuer, *chain):
    """Two clusters that have counted an hour. The Leader trusts the system's authorities, and knows the Helper's first node."""
    leader = Cluster("leader", 3, shards=1)
    serve(lambda node: Certificate("helper", issuer, [node.host]).install(f"tls-{node.name}", *chain))
    helper = Cluster("helper", 3, shards=1)
    (WORK / "tasks.toml").write_text(task(vdaf='{ type = "histogram", length = 4 }'))
    splitsum("key", "new-collector", "collector.json")
    url = f"https://{helper['h1'].host}:8443/"
    leader.run("task", "propose", "tasks.toml", "--helper-url", url, "--collector-key", "collector.pub.json")
    helper.run("task", "accept", "t.offer.json")
    submit_to(leader, HOURS[2], "30s").check_returncode()
    if total(leader, HOURS[2]).get("count") != 100:
        raise RuntimeError("nothing was counted before the fault")
    return leader, helper


def submit_to(leader, at, timeout="4s"):
    """Uploads 100 reports, and returns the finished command."""
    options = "--ca", leader.ca, "--input", "-", "--at", at, "--timeout", timeout
    return splitsum("upload", "t.task.json", *options, input="1\n" * 100, must=False)
