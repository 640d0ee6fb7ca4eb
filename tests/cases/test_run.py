"""Tests `run` and the rig's verdicts, on fake cases in a copy of this folder. Run it with `python3 -B`."""

import json, os, pathlib, shutil, subprocess, sys, tempfile, textwrap, unittest

FOLDER = pathlib.Path(__file__).resolve().parent
CASE = """
{lines}
from rig.base import *
HERE = pathlib.Path(os.environ["FAKES"])
def log(event):
    with open(HERE / "events", "a") as file:
        file.write(f"{{event}} {name}\\n")
def has_started(name):
    return (HERE / "events").read_text().count(f"start {{name}}\\n")
def check():
    log("start")
    undo.callback(log, "end")
    tries = has_started("{name}")
{body}
main(check)
"""
PASS, FAIL = "return True, 'right'", "return False, 'wrong'"
# Long enough that a run which is wrongly admitted starts meanwhile.
LINGER = f"time.sleep(1)\n{PASS}"


class Fakes(unittest.TestCase):
    def setUp(self):
        self.folder = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        shutil.copy(FOLDER / "run", self.folder)
        shutil.copytree(FOLDER / "rig", self.folder / "rig")
        (self.folder / "subject").mkdir()
        (self.folder / "subject/rig").symlink_to("../rig")

    def case(self, name, body, *lines):
        lines = "".join(f"# This case {line}.\n" for line in lines or ["passes"])
        (self.folder / "subject" / name).write_text(
            CASE.format(lines=lines, name=name, body=textwrap.indent(body, "    "))
        )

    def run_all(self, *words, first="/bin/false", **settings):
        """Whether `run` succeeds. The binary under test always fails."""
        (self.folder / "events").write_text("")
        usual = dict(FAKES=self.folder, CASE_LOGS=self.folder / "logs", CASE_CORES=8, CASE_GB=64, AT_ONCE=8)
        environment = os.environ | {name: str(value) for name, value in (usual | settings).items()}
        command = [sys.executable, "-B", self.folder / "run", first, *words]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)
        self.said = done.stdout + done.stderr
        self.events = [line.split() for line in (self.folder / "events").read_text().splitlines()]
        self.started = [name for event, name in self.events if event == "start"]
        return done.returncode == 0

    def outcome(self, body, expected="passes"):
        """Whether one case goes as expected, and how many tries it gets."""
        self.case("a-case", body, expected)
        return self.run_all(), len(self.started)

    def company(self):
        """Each set of cases that ran together."""
        running, seen = frozenset(), set()
        for _, name in self.events:
            running ^= {name}
            seen.add(running)
        return seen


class Verdicts(Fakes):
    def test_a_case_that_must_pass_has_one_try(self):
        self.assertEqual(self.outcome(PASS), (True, 1))
        self.assertEqual(self.outcome("return tries > 1, 'a race'"), (False, 1))

    def test_a_known_issue_must_show_in_one_of_three_tries(self):
        self.assertEqual(self.outcome("return tries < 3, 'a race'", "fails"), (True, 3))
        self.assertEqual(self.outcome(PASS, "fails"), (False, 3))

    def test_what_a_case_saw_may_have_several_lines(self):
        self.assertEqual(self.outcome(r"return False, 'one\ntwo\n'", "fails"), (True, 1))

    def test_a_failed_set_up_is_tried_once_more_and_reported(self):
        self.assertEqual(self.outcome(f"with setting_up():\n    assert tries > 1\n{PASS}"), (True, 2))
        self.assertRegex(self.said, r"1 of 1 runs went as expected\ntried again: a-case .* NOT SET UP: ")
        self.assertEqual(self.outcome("local_up()"), (False, 2))
        self.assertEqual(self.outcome("local_up()", "fails"), (False, 2))

    def test_an_exception_after_the_fault_is_an_error_whatever_was_expected(self):
        for expected in "passes", "fails":
            self.assertEqual(self.outcome("set_up_ends()\nlocal_up()", expected), (False, 1))
            self.assertIn("ERROR: RuntimeError", self.said)

    def test_an_exception_in_a_case_that_marks_nothing_is_an_error(self):
        self.assertEqual(self.outcome("splitsum('status')"), (False, 1))

    def test_stopping_a_node_ends_set_up_unless_it_is_a_part_of_it(self):
        stop = "stop({'name': 'n', 'pid': spawn(60, binary='sleep').pid})"
        self.assertEqual(self.outcome(f"{stop}\nlocal_up()"), (False, 1))
        self.assertEqual(self.outcome(f"with setting_up():\n    {stop}\nlocal_up()"), (False, 2))

    def test_a_crash_or_a_time_limit_shows_no_known_issue(self):
        for body in "os._exit(1)", "(", "with setting_up():\n    signal.raise_signal(signal.SIGTERM)":
            self.assertFalse(self.outcome(body, "fails")[0])
            self.assertNotIn("tried again", self.said)

    def test_a_run_that_the_case_does_not_list_can_be_demanded_to_pass(self):
        self.case("a-case", "return sys.argv[2:] == ['released'], ''", "needs the last release")
        self.assertTrue(self.run_all("--passing", "a-case", "released"))
        self.assertFalse(self.run_all("--passing", "a-case", "other"))

    def test_a_fault_that_always_misses_fails_the_run(self):
        self.assertEqual(self.outcome("raise Missed('too late')"), (False, 5))

    def test_only_an_unexpected_run_leaves_logs_and_none_leaves_data(self):
        body = """
            (WORK / "n/data").mkdir(parents=True)
            (WORK / "n/data/raft.log").write_text("data")
            (WORK / "n/node.log").write_text("x\\n" * KEPT_BYTES + "WARN the last word\\n")
            splitsum("status", must=False)
            return False, WORK
        """
        self.assertTrue(self.outcome(textwrap.dedent(body), "fails")[0])
        self.assertEqual(list((self.folder / "logs").iterdir()), [])
        self.assertFalse(self.outcome(textwrap.dedent(body))[0])
        work, logs = map(pathlib.Path, self.said.splitlines()[-1].split("FAIL: ")[1].split(" Logs: "))
        kept = {file.name: file.read_text() for file in logs.rglob("*.*") if file.is_file()}
        self.assertEqual(set(kept), {"output.txt", "commands.txt", "background.log", "n_node.log"})
        self.assertEqual(len(kept["n_node.log"]), 1 << 20)
        self.assertIn("false status", kept["commands.txt"])
        self.assertIn("n_node.log: WARN the last word", self.said)
        self.assertFalse(work.exists())


class Scheduling(Fakes):
    def test_cases_that_fit_run_together(self):
        for name, other in ("a-1", "b-1"), ("b-1", "a-1"):
            self.case(name, f"return within(60, lambda: has_started('{other}'), 0.01), ''", "passes", "takes 4 cores")
        self.assertTrue(self.run_all())

    def test_cores_memory_and_the_cap_each_keep_cases_apart(self):
        for name in "a-1", "b-1":
            self.case(name, LINGER, "passes", "takes 4 cores and 10 GB")
        for setting in {"CASE_CORES": 7}, {"CASE_GB": 19}, {"AT_ONCE": 1}, {"CASE_CORES": 1}:
            self.assertTrue(self.run_all(**setting))
            self.assertEqual(max(map(len, self.company())), 1, setting)

    def test_a_case_that_needs_the_machine_has_it_and_is_not_overtaken(self):
        self.case("a-1", LINGER), self.case("c-1", PASS)
        self.case("b-1", LINGER, "passes", "needs the machine to itself")
        self.assertTrue(self.run_all("a-1", "b-1", "c-1"))
        self.assertEqual((self.started, max(map(len, self.company()))), (["a-1", "b-1", "c-1"], 1))
        self.assertTrue(self.run_all())
        self.assertNotIn("b-1", self.started)
        self.assertTrue(self.run_all("--needing", "the machine to itself"))
        self.assertEqual(self.started, ["b-1"])

    def test_the_longest_start_first_as_learnt_from_earlier_output(self):
        for name in "a-1", "b-1", "c-1":
            self.case(name, PASS)
        self.assertTrue(self.run_all("a-1"))
        log = self.folder / "earlier.log"
        log.write_text(f"{self.said}ok: c-1 passes (500 s). PASS: \nok: since-deleted passes (9 s). PASS: \n")
        self.assertTrue(self.run_all(log, first="--learn"))
        self.assertEqual(set(json.loads((self.folder / "seconds.json").read_text())), {"a-1", "c-1"})
        self.assertTrue(self.run_all(AT_ONCE=1))
        self.assertEqual(self.started, ["c-1", "b-1", "a-1"])

    def test_nothing_runs_after_an_unknown_name_or_an_unreadable_line(self):
        self.case("a-1", PASS)
        self.assertEqual((self.run_all("a-1", "no-such"), self.started), (False, []))
        for lines in ["passes", "takes 4 CPUs"], ["takes 4 cores"]:
            self.case("b-1", PASS, *lines)
            self.assertEqual((self.run_all(), self.started), (False, []))


if __name__ == "__main__":
    unittest.main()
