"""3 + 3 nodes in memory, with their partners, fleets and collectors. Every step is one of the product's own commands.

Nothing here cleans up, so it is only for a process that is the first of its own PID, mount and network namespaces.
"""

import contextlib
import dataclasses
import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

# The benchmark mounts a new file system here, which also takes the nodes' marks.
WORK = Path("/dev/shm")
TIMEOUT_SECS = 300
EDGES = [50, 100, 150, 200, 250, 300, 400, 500, 600, 700, 800, 900, 1000, 1250, 1500, 1750, 2000, 2500, 3000]
EDGES += [3500, 4000, 5000, 6000, 7000, 8000, 10000, 12500, 15000, 20000, 30000, 60000]
LABELS = ["dns", "connect", "tls", "timeout", "http-4xx", "http-5xx", "script", "crash"]
PLAIN_TYPES = ['type = "histogram", length = 32, chunk_length = 6', 'type = "sumvec", length = 8, max = 255']


def task_table(name: str) -> str:
    return f'[[task]]\nname = "{name}"\ndap = 18\ntime_precision = "1d"\nmin_batch_size = 2\n'


def ping_task(name: str, slices: int) -> str:
    """The reference ping."""
    mean = "mean = { max = 255 }"
    kinds = [("timing", 20, f"buckets = {EDGES}"), ("counter", 15, mean), ("errors", 15, f"labels = {LABELS}\n{mean}")]
    metrics = (f'[[task.metric]]\nname = "{kind}-{n}"\n{keys}\n' for kind, count, keys in kinds for n in range(count))
    return task_table(name) + f"public_by = {{ country = {[str(n) for n in range(slices)]} }}\n" + "".join(metrics)


def plain_tasks() -> str:
    return "".join(task_table(f"plain-{n}") + f"vdaf = {{ {vdaf} }}\n" for n, vdaf in enumerate(PLAIN_TYPES))


def run(*words: object) -> str:
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=TIMEOUT_SECS)
    if done.returncode:
        raise RuntimeError(f"{words} failed: {done.stderr[-600:]}")
    return done.stdout


def listed(cores: Sequence[int]) -> str:
    return ",".join(map(str, cores))


@dataclasses.dataclass
class Node:
    pid: int
    metrics_url: str
    data_dir: Path

    def kill(self) -> None:
        os.kill(self.pid, signal.SIGKILL)
        # It was orphaned, and so became this process's child.
        os.waitpid(self.pid, 0)


@dataclasses.dataclass
class Clusters:
    """A folder of `local up`. The Leader's nodes have `cores[0]`, and the Helper's `cores[1]`."""

    binary: Path
    folder: Path
    cores: tuple[Sequence[int], Sequence[int]]
    leaders: list[Node] = dataclasses.field(default_factory=list)
    helpers: list[Node] = dataclasses.field(default_factory=list)

    @property
    def described(self) -> Any:
        return json.loads((self.folder / "local.json").read_text())

    def create(self, tasks: str, settings: Sequence[str]) -> None:
        (WORK / "tasks.toml").write_text(tasks)
        self.up("--tasks", WORK / "tasks.toml", *(word for setting in settings for word in ["--set", setting]))

    def up(self, *options: object) -> None:
        """Starts the nodes that do not run. It returns when all are ready."""
        both = listed([*self.cores[0], *self.cores[1]])
        run("taskset", "-c", both, self.binary, "local", "up", "--dir", self.folder, *options)
        described = self.described
        self.leaders, self.helpers = (
            [Node(it["pid"], it["metrics_url"], Path(it["data_dir"])) for it in described[role]["nodes"]]
            for role in ["leader", "helper"]
        )
        self.pin()

    def pin(self) -> None:
        for nodes, cores in zip([self.leaders, self.helpers], self.cores, strict=True):
            for thread in (thread for node in nodes for thread in os.listdir(f"/proc/{node.pid}/task")):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores)

    def shrink_disks(self, megabytes: int) -> None:
        """Gives each of the Leader's nodes a file system of its own."""
        run(self.binary, "local", "down", "--dir", self.folder)
        for node in self.leaders:
            shutil.move(node.data_dir, WORK / "moved")
            node.data_dir.mkdir()
            run("mount", "-t", "tmpfs", "-o", f"size={megabytes}m,huge=within_size", "disk", node.data_dir)
            run("cp", "-aT", WORK / "moved", node.data_dir)
            shutil.rmtree(WORK / "moved")
        self.up()

    def add_partner(self, name: str, slices: int, other: "Clusters") -> Path:
        """Launches pings under a new agreement with `other`'s Helper. Returns a folder that describes only those."""
        folder, ours, helper = WORK / name, self.described, other.described["helper"]
        folder.mkdir()
        (folder / "tasks.toml").write_text(ping_task(name, slices))

        def command(operator: Any, *words: object) -> str:
            return run("env", "-C", folder, f"SPLITSUM_PROFILE={operator['profile']}", self.binary, *words)

        link = ["--helper-url", helper["url"], "--helper-ca", helper["ca"]]
        link += [word for node in helper["nodes"] for word in ["--helper-address", node["url"]]]
        command(ours["leader"], "key", "new-collector", "key.json")
        command(ours["leader"], "partner", "propose", name, *link, "--collector-key", "key.pub.json")
        command(helper, "partner", "accept", f"{name}.agreement.json", "--name", name, "--min-batch-size", 2)
        command(ours["leader"], "task", "apply", "tasks.toml", "--partner", name, "--out", ".")
        files = {"task_file": str(folder / f"{name}.task.json"), "collector_credential": str(folder / "key.json")}
        tasks = [
            ours["tasks"][0] | files | {key: task[key] for key in ["name", "id", "task_info"] if key in task}
            for task in json.loads(command(ours["leader"], "task", "list", "--json"))
            if task["partner"] == name
        ]
        (folder / "local.json").write_text(json.dumps(ours | {"helper": helper, "tasks": tasks}))
        return folder


class Fleet:
    """A running `splitsum fleet`, for all tasks that a folder describes. It has the operators' keys already."""

    def __init__(self, binary: Path, cores: Sequence[int], folder: Path, *options: object) -> None:
        self.output = folder / f"{time.monotonic_ns()}.fleet"
        words = ["taskset", "-c", listed(cores), binary, "fleet", "--dir", folder, "--json", *options]
        with self.output.open("w") as output:
            self.process = subprocess.Popen([str(word) for word in words], stdout=output)
        while self.is_running() and "fleet-make" not in run("ps", "-L", "-o", "comm=", "-p", self.process.pid):
            time.sleep(0.01)

    def is_running(self) -> bool:
        return self.process.poll() is None

    def summary(self) -> Any:
        self.process.wait(TIMEOUT_SECS)
        return json.loads(self.output.read_text())


def check_totals(binary: Path, folder: Path, at: int) -> int:
    """Collects all that the folder's fleets have sent, and fails unless each total is exact. Returns the batches."""
    truth: dict[str, list[int]] = {}
    for task in (task for path in folder.glob("*.fleet") for task in json.loads(path.read_text())["tasks"]):
        for bucket in task["buckets"]:
            if bucket["unknown"]:
                raise RuntimeError(f"{bucket['unknown']} uploads to {task['name']} have no known outcome")
            more = [bucket["valid"], *bucket["totals"]]
            truth[task["name"]] = [a + b for a, b in zip(truth.get(task["name"], [0] * len(more)), more, strict=True)]
    described, found = json.loads((folder / "local.json").read_text()), {}
    for file, credential in {(task["task_file"], task["collector_credential"]) for task in described["tasks"]}:
        options = ["--ca", described["leader"]["ca"], "--credential", credential, "--state", folder / "state"]
        for batch in map(json.loads, run(binary, "collect", file, "--at", at, "--json", *options).splitlines()):
            name = batch["task"] + "".join(f"::{key}={value}" for key, value in batch.get("public_by", {}).items())
            found[name] = [batch["count"], *batch["totals"]]
    if wrong := [task["name"] for task in described["tasks"] if found[task["name"]] != truth[task["name"]]]:
        raise RuntimeError(f"{len(wrong)} totals are wrong, such as that of {wrong[0]}")
    return len(found)
