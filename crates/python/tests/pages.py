"""Follows a page of the manual as its reader would, on real clusters."""

import contextlib
import json
import re
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


def splitsum(line):
    return subprocess.run(["splitsum", *line.split()], check=True, stdout=subprocess.PIPE, text=True).stdout


def ask(operator, line):
    return json.loads(splitsum(f"{line} --profile D/{operator}/admin.toml --json"))


class OnClusters(unittest.TestCase):
    """Its tests run in an empty folder, and any clusters in `D` are stopped after them."""

    @classmethod
    def setUpClass(cls):
        cls.enterClassContext(contextlib.chdir(cls.enterClassContext(tempfile.TemporaryDirectory())))
        cls.addClassCleanup(splitsum, "local down --dir D")

    def follow(self, page, under=()):
        """Saves the page's files and runs its commands. Lines of their output must start as its `text` blocks say."""
        blocks = re.findall(r"^```(\w+)\n(.*?)^```$", (ROOT / page).read_text(), re.M | re.S)
        for language, text in blocks:
            if language in ("cpp", "python", "toml", "sql"):
                Path(text.splitlines()[0].lstrip("#/- ")).write_text(text)
        script = "".join(text for language, text in blocks if language == "sh")
        run = subprocess.run(
            [*under, "bash", "-euc", script], check=True, stdout=subprocess.PIPE, text=True, timeout=600
        )
        expected = "".join(text for language, text in blocks if language == "text").splitlines()
        self.assertTrue(expected)
        for line in expected:
            self.assertRegex(run.stdout, "(?m)^" + re.escape(line))
        return run.stdout

    def becomes(self, read, expected):
        deadline = time.monotonic() + 120
        while (found := read()) != expected and time.monotonic() < deadline:
            time.sleep(0.5)
        self.assertEqual(found, expected)
