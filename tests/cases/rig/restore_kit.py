"""What the cases about backups, restores and `task recover` share."""

import glob
from rig.machines import *

HISTOGRAM = '{ type = "histogram", length = 4 }'
# An import must give every parameter.
CHUNKED = '{ type = "histogram", length = 4, chunk_length = 2 }'


def make_agreement(leader, helper):
    splitsum("key", "new-collector", "collector.json")
    link = ["--helper-url", f"https://{helper['h1'].host}:8443/", "--helper-ca", helper.ca]
    link += [word for node in helper.nodes.values() for word in ("--helper-address", f"https://{node.host}:8443/")]
    leader.run("partner", "propose", "q", *link, "--collector-key", "collector.pub.json")
    helper.run("partner", "accept", "q.agreement.json", "--name", "l")


def apply_file(leader, tasks, **options):
    (WORK / "tasks.toml").write_text(tasks)
    return leader.run("task", "apply", "tasks.toml", **options)


def restore(cluster, lost_at=None, name=None, environment={}, keeps_tokens=True):
    """Steps 2 and 3 of docs/guides/backups.md. Returns what `restore` printed."""
    first, *others = cluster.nodes.values()
    when = ("--lost-at", lost_at) if lost_at else ()
    backup = name or f"{cluster.role}.backup"
    words = "--old-cluster-is-gone", *when, *["--keep-tokens"] * keeps_tokens
    done = splitsum("restore", backup, "--key", "key", *words, *first.options())
    first.environment = environment
    first.start()
    for old in others:
        node = cluster.join(old.name, host=old.host, start=False)
        node.environment = environment
        node.start()
    need(90, lambda: is_whole(cluster), "the restored cluster")
    return done.stdout


def ledger(cluster, name="t"):
    return json.loads(cluster.run("ledger", name, "--json", must=False).stdout or "[]")


def column(cluster, what, name="t"):
    count = lambda cell: sum(cell.values()) if isinstance(cell, dict) else cell
    return sum(count(row[what]) for row in ledger(cluster, name))


def has_alarm(cluster, kind):
    return kind in str(cluster.status()["problems"])


def power_cut(cluster, meanwhile):
    for step in Node.power_off, meanwhile, Node.start:
        for node in cluster.nodes.values():
            step(node)
    need(60, lambda: is_whole(cluster), "the restart")


def copy_disks(cluster):
    power_cut(cluster, lambda node: shutil.copytree(node.folder, WORK / "old" / node.name))
    cluster.settle()


def put_copies_back(cluster):
    power_cut(
        cluster, lambda node: (shutil.rmtree(node.folder), shutil.copytree(WORK / "old" / node.name, node.folder))
    )


def clocks_ahead(seconds):
    """An environment in which a process's wall clock is so far ahead. It needs a C compiler."""
    (WORK / "ahead.c").write_text(
        """#define _GNU_SOURCE
        #include <dlfcn.h>
        #include <stdlib.h>
        #include <time.h>
        int clock_gettime(clockid_t clock, struct timespec *at) {
            static int (*real)(clockid_t, struct timespec *);
            static long ahead;
            if (!real) ahead = atol(getenv("AHEAD")), real = dlsym(RTLD_NEXT, "clock_gettime");
            int outcome = real(clock, at);
            if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) at->tv_sec += ahead;
            return outcome;
        }"""
    )
    if not (WORK / "ahead.so").exists():
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", WORK / "ahead.so", WORK / "ahead.c", "-ldl"], check=True)
    return {"LD_PRELOAD": str(WORK / "ahead.so"), "AHEAD": str(seconds)}


class Imported:
    """A task that each operator writes out by hand, as in docs/guides/importing.md."""

    def __init__(self, leader, helper):
        made = json.loads(splitsum("key", "new-collector", "collector.json", "--json").stdout)
        self.agreed = {
            "id": base64url(os.urandom(32)),
            "leader_url": f"https://{leader['l1'].host}:8443/v18/",
            "helper_url": f"https://{helper['h1'].host}:8443/v18/",
            "verify_key": base64url(os.urandom(32)),
            "collector_hpke_config": made["collector_hpke_config"],
            "aggregator_token": base64url(os.urandom(24)),
            "collector_token": json.loads((WORK / "collector.json").read_text())["token"],
            "helper_ca": helper.ca,
            "partner_software": "splitsum",
        }

    def give(self, cluster, verb, text, must=True, **changes):
        fields = "".join(f'{key} = "{value}"\n' for key, value in {**self.agreed, **changes}.items())
        (WORK / "import.toml").write_text(f"{text}\n[task.agreed]\n{fields}")
        is_new = ["--never-ran-elsewhere"] * (verb == "import")
        return cluster.run("task", verb, "import.toml", *is_new, must=must)

    def share_through(self, front, leader, helper, text):
        """Each imports the task as if the other ran other software. The Leader reaches only the front."""
        self.give(leader, "import", text, partner_software="other")
        # The link is set even though the check after it fails.
        leader.run("task", "link", "t", "--helper-address", front, "--helper-software", "other", must=False)
        self.give(helper, "import", text, partner_software="other")


def back_up_if_asked(cluster):
    """Does what docs/guides/backups.md says: it makes a backup whenever `backup_outdated` is raised."""
    is_asked = within(8, lambda: has_alarm(cluster, "backup_outdated"))
    if is_asked:
        back_up(cluster)
        need(20, lambda: not has_alarm(cluster, "backup_outdated"), "the alarm's end")
    return is_asked


def pass_days(clock, days, *clusters):
    """Lets time pass on a `years.Clock` while the clusters are stopped, and then waits until they believe it."""
    nodes = [node for cluster in clusters for node in cluster.nodes.values()]
    for node in nodes:
        node.kill()
    clock.pass_stopped(int(days * 86400))
    for node in nodes:
        node.start()
    need(60, lambda: all(map(is_whole, clusters)), "the restart")
    for _ in range(13):
        clock.skip(60)
        time.sleep(1)
