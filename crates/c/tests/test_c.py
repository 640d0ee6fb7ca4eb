"""The library that is installed in $PREFIX, on real clusters."""

import json
import os
import subprocess
import time
from pathlib import Path

from pages import OnClusters, splitsum

TASK = """[[task]]
name = "app"
dap = 18
time_precision = "2s"
max_report_age = "1h"
min_batch_size = 2
public_by = { channel = ["beta"] }
metric = [
  { name = "count", mean = { max = 1000 } },
  { name = "errors", labels = ["dns", "tls"], mean = { max = 9 } },
  { name = "load", buckets = [100] },
  { name = "tabs", mean = { max = 9 }, optional = true },
  { name = "theme", labels = ["light", "dark"] },
  { name = "flag", rate = true },
]"""


def compile_strictly(*command):
    prefix = os.environ["PREFIX"]
    paths = f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib"
    subprocess.run([*command, "-Wall", "-Wextra", "-Wpedantic", "-Werror", *paths, "-lsplitsum"], check=True)


class Readme(OnClusters):
    def test_the_example_prints_what_it_says(self):
        self.follow("crates/c/README.md")
        compile_strictly("c++", "-std=c++11", "example.cpp")


class Api(OnClusters):
    def test_each_sound_value_counts_once(self):
        Path("tasks.toml").write_text(TASK)
        splitsum("local up --dir D --tasks tasks.toml --shards 1")
        compile_strictly("cc", "-std=c11", "-pthread", Path(__file__).with_name("api.c"), "-lm")
        files = "leader/tasks/app.task.json", "leader/ca.pem", "helper/ca.pem"
        subprocess.run(["./a.out", *(Path("D", file).read_text() for file in files)], check=True, timeout=600)
        time.sleep(2)
        batch = json.loads(splitsum("collect app::channel=beta --dir D --last 20m --json"))
        self.assertEqual((batch["count"], batch["totals"]), (2, [150, 0, 9, 0, 1, 1, 7, 1, 0, 1, 1, 0, 1, 1]))
