"""What the cases about stated limits share, beyond `machines`."""

import fcntl, re, struct
from rig import base
from rig.machines import *
from rig.disks import need, own_mounts, run

CHUNKED_HISTOGRAM = '{ type = "histogram", length = 4, chunk_length = 2 }'
RIG = pathlib.Path(base.__file__).parent


def joined_option(name, default):
    return next((type(default)(word.split("=", 1)[1]) for word in sys.argv if word.startswith(name + "=")), default)


def ledger_rows(cluster, name="t"):
    return json.loads(cluster.run("ledger", name, "--json", must=False).stdout or "[]")


def bucket_column(cluster, what, name="t", at=None):
    count = lambda cell: sum(cell.values()) if isinstance(cell, dict) else cell
    return sum(count(row.get(what, 0)) for row in ledger_rows(cluster, name) if at in (None, row["start"]))


def replicas(cluster, group):
    """Each answering node's replica of a group, by the node's name."""
    nodes = cluster.status()["nodes"]
    return {node["name"]: one for node in nodes for one in node.get("replicas") or [] if one["group"] == group}


def first_problems(cluster, most=3, width=330):
    return [one[:width] for one in cluster.status()["problems"][:most]]


def power_off(nodes):
    set_up_ends()
    for node in nodes:
        if node.is_up():
            node.child.kill()
    for node in nodes:
        node.power_off()


def replace_lost(cluster, survivor, lost):
    """The last resort of docs/guides/recovery.md, once the `lost` nodes have been destroyed."""
    survivor.kill(signal.SIGINT)
    done = survivor.recover(lost=[int(node.name[1:]) for node in lost], must=False)
    if done.returncode == 0:
        survivor.start()
        need(60, lambda: cluster.run("member", "list", must=False).returncode == 0, "control's return")
        for node in lost:
            cluster.join(node.name, host=node.host)
    return done


def compiled(name, source):
    if not (WORK / f"{name}.so").exists():
        (WORK / f"{name}.c").write_text(source)
        run("cc", "-O2", "-shared", "-fPIC", "-o", WORK / f"{name}.so", WORK / f"{name}.c", "-ldl")
    return str(WORK / f"{name}.so")


WALL = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long *ahead;
static int (*real)(clockid_t, struct timespec *);
__attribute__((constructor)) static void start(void) {
    if (ahead) return;
    real = dlsym(RTLD_NEXT, "clock_gettime");
    ahead = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("WALL_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec *at) {
    start();
    int outcome = real(clock, at);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) at->tv_sec += *ahead;
    return outcome;
}
"""


class WallClock:
    """A wall clock that these nodes share, and that can be set. They are restarted. It needs a C compiler."""

    def __init__(self, nodes):
        self.file = WORK / f"wall-{os.urandom(4).hex()}"
        self.file.write_bytes(bytes(8))
        for node in nodes:
            node.kill(signal.SIGINT)
            node.environment = {"LD_PRELOAD": compiled("wall", WALL), "WALL_FILE": str(self.file)}
            node.start()

    def set_ahead(self, seconds):
        set_up_ends()
        with open(self.file, "r+b") as file:
            file.write(struct.pack("q", seconds))


class Volume:
    """An ext4 file system of its own for a node's data. Call `own_mounts` first. It needs root."""

    @setting_up()
    def __init__(self, node, size="4G"):
        self.node, self.image = node, WORK / f"{node.name}.img"
        node.kill(signal.SIGINT)
        run("truncate", "-s", size, self.image)
        features = "-q", "-m0", "-N20000", "-Jsize=16", "-Elazy_itable_init,lazy_journal_init"
        run("mkfs.ext4", *features, "-d", node.data, self.image)
        self.mount()
        undo.callback(subprocess.run, ["umount", "-l", node.data], capture_output=True)

    def mount(self):
        run("mount", "-o", "loop,noinit_itable", self.image, self.node.data)

    def lose_power(self):
        """What has not been synced is dropped, as at a power cut."""
        set_up_ends()
        handle = os.open(self.node.data, os.O_RDONLY)
        fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 2))
        os.close(handle)

    def remount(self):
        run("umount", self.node.data)
        self.mount()

    def free(self):
        return shutil.disk_usage(self.node.data).free


def load(leader, helper, name, *args, doors=None):
    """Starts `splitsum fleet` for one task."""
    folder = fleet_folder(leader, helper, name, doors)
    return spawn("fleet", "--dir", folder, name, "--json", *args, stdout=subprocess.PIPE)


def summary(child):
    return json.loads(child.communicate()[0])


class ImportedAtDraft:
    """A task that each operator writes out by hand, as in docs/guides/importing.md."""

    def __init__(self, leader, helper, dap=18):
        made = json.loads(splitsum("key", "new-collector", "collector.json", "--json").stdout)
        self.agreed = {
            "id": base64url(os.urandom(32)),
            "leader_url": f"https://{leader['l1'].host}:8443/v{dap:02}/",
            "helper_url": f"https://{helper['h1'].host}:8443/v{dap:02}/",
            "verify_key": base64url(os.urandom(32 if dap == 18 else 16)),
            "collector_hpke_config": made["collector_hpke_config"],
            "aggregator_token": base64url(os.urandom(24)),
            "collector_token": json.loads((WORK / "collector.json").read_text())["token"],
            "helper_ca": helper.ca,
            "partner_software": "splitsum",
        }

    def give(self, cluster, verb, text):
        fields = "".join(f'{key} = "{value}"\n' for key, value in self.agreed.items())
        (WORK / "import.toml").write_text(f"{text}\n[task.agreed]\n{fields}")
        return cluster.run("task", verb, "import.toml", *["--never-ran-elsewhere"] * (verb == "import"))


def lose_at_once(cluster):
    """Destroys every node. Returns a true time for --lost-at."""
    power_off(cluster.nodes.values())
    for node in cluster.nodes.values():
        node.destroy()
    cluster.profile.unlink()
    time.sleep(1)
    return int(time.time())


def restore_on_right_clocks(cluster, lost_at):
    """Steps 2 and 3 of docs/guides/backups.md."""
    first, *others = cluster.nodes.values()
    access = f"{cluster.role}.backup", "--key", "key", "--old-cluster-is-gone", "--keep-tokens"
    splitsum("restore", *access, "--lost-at", lost_at, *first.options())
    first.environment = {}
    first.start()
    for old in others:
        cluster.join(old.name, host=old.host)
    need(90, lambda: is_whole(cluster), "the restored cluster")


def control_commits(cluster):
    return cluster.run("key", "rotate", must=False).returncode == 0
