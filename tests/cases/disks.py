"""What the cases about damaged disks share, beyond `rig`."""

from rig import *

CONTROL_GROUP = 0


def status(operator):
    return json.loads(splitsum("status", "--profile", operator["profile"], "--json", must=False).stdout or "{}")


def replicas(operator, group):
    """Each answering node's replica of the group, by the node's name."""
    nodes = status(operator).get("nodes", [])
    return {node["name"]: one for node in nodes for one in node.get("replicas") or [] if one["group"] == group}


def leader_of(operator, group):
    """The node of local.json that leads the group, or None."""
    seen = status(operator).get("nodes", [])
    names = [
        node["name"]
        for node in seen
        for one in node.get("replicas") or []
        if one["group"] == group and one["leader"] == node["id"]
    ]
    return next((node for node in operator["nodes"] if node["name"] in names), None)


def folder(node, group):
    return pathlib.Path(node["data_dir"], "groups", str(group))


def checkpoints(node, group):
    with contextlib.suppress(FileNotFoundError):
        return sorted(int(one.name) for one in (folder(node, group) / "checkpoints").iterdir())
    return []


def index_files(node, group):
    """The replay index's files in the newest checkpoint."""
    newest = checkpoints(node, group)[-1:]
    return [
        file for index in newest for file in (folder(node, group) / "checkpoints" / str(index) / "files").glob("*.ids")
    ]


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset, os.SEEK_SET if offset >= 0 else os.SEEK_END)
        byte = file.read(1)[0]
        file.seek(-1, os.SEEK_CUR)
        file.write(bytes([byte ^ 1]))


def start(node, **environment):
    with open(node["log"], "a") as log:
        child = subprocess.Popen(
            [BINARY, "node", "--config", node["config"]], cwd=WORK, env={**ENVIRONMENT, **environment}, stderr=log
        )
    undo.callback(child.wait)
    undo.callback(child.kill)
    node["pid"] = child.pid


def need(seconds, holds, what, gap=0.5):
    if not within(seconds, holds, gap):
        raise RuntimeError(f"{what} did not happen within {seconds} s")


def is_whole(operator):
    return status(operator).get("healthy", False)


def log_lines(node, text):
    return [line for line in pathlib.Path(node["log"]).read_text().splitlines() if text in line]


def note(*words):
    print(f"[{time.strftime('%T')}]", *words, flush=True)


def groups(node):
    return sorted(int(one.name) for one in pathlib.Path(node["data_dir"], "groups").iterdir())


def run(*command):
    subprocess.run(list(map(str, command)), check=True, capture_output=True)


def own_mounts():
    """Moves this process into a mount namespace of its own. It takes root."""
    import ctypes

    if ctypes.CDLL(None, use_errno=True).unshare(0x20000):
        raise OSError(ctypes.get_errno(), "cannot make a mount namespace")
    run("mount", "--make-rprivate", "/")


def give_own_disk(node, size="2G"):
    """Restarts the node with its data directory on an ext4 file system of its own, on a loop device."""
    image, data = WORK / f"{node['name']}.img", node["data_dir"]
    stop(node, signal.SIGINT)
    run("truncate", "-s", size, image)
    run("mkfs.ext4", "-q", "-m0", "-d", data, image)
    run("mount", "-o", "loop", image, data)
    undo.callback(subprocess.run, ["umount", "-l", data], capture_output=True)
    start(node)
    undo.callback(subprocess.run, ["fsfreeze", "-u", data], capture_output=True)


def hang_disk(node):
    run("fsfreeze", "-f", node["data_dir"])


def fail_disk(node):
    """Shuts the file system down, as after a lost device: every operation on it gives EIO."""
    import fcntl, struct

    handle = os.open(node["data_dir"], os.O_RDONLY)
    fcntl.ioctl(handle, 0x8004587D, struct.pack("I", 1))
    os.close(handle)


def probe(node, path):
    try:
        return urllib.request.urlopen(node["metrics_url"].replace("/metrics", path), timeout=3).status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return None


def with_bad_reads(node):
    """Restarts the node under bad_reads.c. Returns the file that switches the fault on."""
    shim, switch = WORK / "bad_reads.so", WORK / f"{node['name']}.bad-reads"
    if not shim.exists():
        run("cc", "-O2", "-shared", "-fPIC", "-o", shim, pathlib.Path(__file__).with_name("bad_reads.c"))
    if is_running(node["pid"]):
        stop(node, signal.SIGINT)
    start(node, LD_PRELOAD=str(shim), BAD_READS=str(switch))
    undo.callback(switch.unlink, missing_ok=True)
    return switch


def ledger_sum(operator, column):
    rows = json.loads(splitsum("ledger", "t", "--profile", operator["profile"], "--json", must=False).stdout or "[]")
    return sum(row[column] for row in rows)
