"""The installed package, against real clusters."""

import multiprocessing
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from pathlib import Path

from pages import OnClusters, ask, splitsum

from splitsum import Collector, Outbox, OutboxFullError, Recorder, RefusedError, slices

HOUR = timedelta(hours=1)
NOW = datetime.now(UTC).replace(minute=0, second=0, microsecond=0)

# Each task's draft and keys, two values, and their totals.
TASKS = {
    "load": (18, "buckets = [0.5, 100]\nby = { arm = ['a'] }", [0.5, 850], [1, 0, 1]),
    "outcome": (9, "labels = ['ok', 'échec']", ["échec", "échec"], [0, 2]),
    "rate": (21, "rate = true", [True, False], [1]),
    "mean": (18, "mean = { max = 1000 }", [1000, 7], [1007]),
    "means": (9, "mean = { max = 9 }\nlabels = ['a', 'b']", [[1, 2], (3, 9)], [4, 11]),
    "count": (9, "vdaf = { type = 'count' }", [True, 1], [2]),
    "sum": (9, "vdaf = { type = 'sum', max = 1152921504606846975 }", [2**59 + 1, 2], [2**59 + 3]),
    "histogram": (18, "vdaf = { type = 'histogram', length = 3 }", [2, 0], [1, 0, 1]),
    "vector": (18, "vdaf = { type = 'sumvec', length = 2, max = 5 }", [[1, 5], [0, 5]], [1, 10]),
    "flags": (18, "vdaf = { type = 'multihot', length = 2, max_weight = 2 }", [[True, False], [1, 1]], [2, 1]),
    "ping": (
        18,
        "metric = [{ name = 'load', buckets = [100] }, { name = 'errors', labels = ['a', 'b'], mean = { max = 9 } }]",
        [{"load": 850.5, "errors": {"b": 2, "a": None}}, {"load": None, "errors": (1, 9)}],
        [0, 1, 1, 1, 11],
    ),
}


def collector(name, credential=None):
    return Collector(f"D/leader/tasks/{name}.task.json", f"D/collector/{credential or name}.json", ca="D/leader/ca.pem")


class Api(OnClusters):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        task = "[[task]]\nname = '{}'\ndap = {}\n{}\ntime_precision = '1h'\nmin_batch_size = 2\n"
        sized = task.format("sized", 21, "rate = true\nbatch_size = 2")
        sliced = task.format("sliced", 18, "rate = true\npublic_by = { os = ['mac'], country = ['DE', 'other'] }")
        plain = "".join(task.format(name, *rest) for name, rest in TASKS.items())
        Path("tasks.toml").write_text(sized + sliced + plain + task.format("small", 18, "rate = true"))
        splitsum("local up --dir D --tasks tasks.toml --shards 2")

    def outbox(self, name, **options):
        trust = {"leader_ca": "D/leader/ca.pem", "helper_ca": "D/helper/ca.pem"}
        return Outbox(f"D/leader/tasks/{name}.task.json", self.id(), **trust | options)

    def test_calls_work_on_a_stack_of_32_kb(self):
        def work():
            outbox, recorder = self.outbox("small"), Recorder("D/leader/tasks/ping.task.json", self.id())
            outbox.record(True)
            return outbox.flush().state, recorder.tick().state

        self.addCleanup(threading.stack_size, threading.stack_size(32 << 10))
        with ThreadPoolExecutor() as pool:
            self.assertEqual(pool.submit(work).result(), ("done", "waiting"))

    def test_a_recorder_ignores_bad_values_and_logs_each_cause_once_without_them(self):
        class Hostile(dict):
            def __iter__(self):
                raise KeyError("secret")

        recorder = Recorder("D/leader/tasks/ping.task.json", self.id())
        values = [float("nan"), -1, 10**400, "secret", "\ud800", b"secret", [[]], {1: 2}, Hostile(), HOUR, object()]
        with self.assertLogs("splitsum") as logs:
            for call in recorder.add, recorder.sample, recorder.set:
                for name in "load", "errors", "other", None:
                    self.assertEqual({call(name, value) for value in values}, {None})
            recorder.add("errors", label=[])
        self.assertEqual(len(logs.output), len(set(logs.output)))
        self.assertNotIn("secret", "".join(logs.output))
        self.assertIn('unknown metric "other"', recorder.tick().cause)
        self.assertEqual(recorder.tick().state, "waiting")
        self.assertNotIn("reading", next(Path(self.id()).glob("*/queue")).read_text())

    def test_a_recorder_saves_as_it_ends_and_erases_that_when_it_is_turned_off(self):
        def opened(name="ping", **options):
            return Recorder(f"D/leader/tasks/{name}.task.json", self.id(), **options)

        opened().add("errors", label="a")
        queue = next(Path(self.id()).glob("*/queue"))
        self.assertIn("reading", queue.read_text())
        opened().set_enabled(False)
        self.assertEqual((opened().is_enabled(), opened().tick().state), (False, "disabled"))
        self.assertNotIn("reading", queue.read_text())
        self.assertRaisesRegex(ValueError, "no ping", opened, "rate")
        for open_one in opened, self.outbox:
            self.assertRaisesRegex(ValueError, "own", open_one, "ping", headers={"Host": "a"})

    def test_every_kind_of_value_gives_its_totals(self):
        for name, (_, _, values, _) in TASKS.items():
            outbox, outcomes = self.outbox(name), {}
            by = {"arm": "a"} if name == "load" else None
            ids = [outbox.record(value, by=by, time=NOW - 2 * HOUR) for value in values]
            self.assertEqual(outbox.queued(), ids)
            self.assertEqual(outbox.flush(outcomes.__setitem__).state, "done")
            self.assertEqual((outcomes, outbox.queued()), (dict.fromkeys(ids), []))
        with ThreadPoolExecutor(len(TASKS)) as pool:
            found = list(pool.map(lambda name: collector(name).collect(NOW - 2 * HOUR)["totals"], TASKS))
        self.assertEqual(found, [totals for *_, totals in TASKS.values()])
        groups = collector("ping").collect(NOW - 2 * HOUR, quantiles=[50])["groups"]
        found = [(group["metric"], group["count"], "quantiles" in group) for group in groups]
        self.assertEqual(found, [("load", 1, True), ("errors", 2, False)])
        self.assertRaisesRegex(RefusedError, "overlap", collector("mean").collect, NOW - 3 * HOUR, NOW - HOUR)
        outbox = self.outbox("mean")
        outbox.record(1, time=NOW - 2 * HOUR)
        with self.assertLogs("splitsum") as logs:
            outbox.flush()
        self.assertIn("batch is closed", logs.output[0])

    def test_values_go_to_their_slices_and_a_later_outbox_sends_them_all(self):
        outbox, file = self.outbox("sliced"), "D/leader/tasks/sliced.task.json"
        for value, country in (True, "DE"), (True, "de"), (False, "FR"), (True, "US"):
            outbox.record(value, public_by={"os": "mac", "country": country}, time=NOW - 2 * HOUR)
        self.assertIsNone(outbox.record(True, public_by={"os": "linux", "country": "DE"}))
        self.assertRaisesRegex(ValueError, "one label for each of country, os", outbox.record, True)
        later = self.outbox("sliced")
        self.assertEqual((len(later.queued()), later.flush().state, later.queued()), (4, "done", []))
        each = [Collector(file, "D/collector/sliced.json", ca="D/leader/ca.pem", public_by=it) for it in slices(file)]
        batches = [one.collect(NOW - 2 * HOUR) for one in each]
        found = [(batch["task"], batch["public_by"]["country"], batch["totals"]) for batch in batches]
        self.assertEqual(found, [("sliced", "DE", [2]), ("sliced", "other", [1])])
        self.assertRaisesRegex(ValueError, "splitsum.slices", collector, "sliced")

    def test_a_batch_of_a_fixed_size_comes_by_its_number(self):
        outbox = self.outbox("sized")
        for _ in range(3):
            outbox.record(True)
        outbox.flush()
        batch = collector("sized").batch(1)
        self.assertEqual((batch["batch"], batch["count"], batch["totals"]), (1, 2, [2]))
        self.assertIs(batch["incomplete"], False)
        self.assertEqual(collector("sized").batch(1), batch)
        self.assertRaises(TimeoutError, collector("sized").batch, 2, timeout=0.3)
        self.assertRaisesRegex(ValueError, "by its number", collector("sized").collect, NOW)
        self.assertRaisesRegex(ValueError, "no batch_size", collector("mean").batch, 1)

    def test_what_does_not_fit_is_refused_with_its_cause(self):
        for name, value, options, cause in [
            ("load", -1, {"by": {"arm": "a"}}, "below 0"),
            ("load", float("nan"), {"by": {"arm": "a"}}, "not a finite number"),
            ("load", 1, {"by": {"arm": "z"}}, "unknown arm"),
            ("load", 1, {}, "no arm is given"),
            ("mean", 1001, {}, "max, 1000"),
            ("mean", 2**70, {}, "max, 1000"),
            ("mean", None, {}, "a value is a number"),
            ("mean", 1, {"time": datetime(2027, 1, 1)}, "no time zone"),
            ("mean", 1, {"time": datetime(1969, 1, 1, tzinfo=UTC)}, "before 1970"),
            ("mean", 1, {"time": 1_800_000_000}, "a time is a datetime"),
            ("mean", 10**400, {}, "a value is a number"),
            ("means", b"\x01\x02", {}, "not bytes"),
            ("means", {0: 5, 1: 6}, {}, "not dict"),
            ("means", {"a": 5, "b": 6}, {}, "has no metrics"),
            ("histogram", {"a": 5}, {}, "has no metrics"),
            ("ping", 850, {}, "by the names of its metrics"),
            ("ping", {"lode": 850}, {}, 'unknown metric "lode"'),
            ("ping", {"errors": {"a": 10}}, {}, '"errors": .* max, 9'),
            ("ping", {"errors": {"a": {"b": 1}}}, {}, "not dict"),
            ("load", 1, {"by": {"arm": 1}}, "a string for each dimension"),
            ("histogram", 3, {}, "bucket"),
            ("histogram", 1.5, {}, "whole numbers"),
            ("histogram", 1, {"by": {"arm": "a"}}, "no dimensions"),
        ]:
            self.assertRaisesRegex(ValueError, cause, self.outbox(name).record, value, **options)
            self.assertEqual(self.outbox(name).queued(), [])
        self.assertRaises(OutboxFullError, self.outbox("mean", max_bytes=10).record, 1)
        self.assertRaisesRegex(ValueError, "names the collector's key", collector, "mean", "load")
        self.assertRaisesRegex(ValueError, "edges", collector("mean").collect, NOW - HOUR / 2, NOW)
        self.assertRaisesRegex(ValueError, "with buckets", collector("mean").collect, NOW, quantiles=[50])
        self.assertRaisesRegex(ValueError, "percentage", collector("load").collect, NOW, quantiles=[0.95])

    def test_a_wait_ends_at_its_timeout_or_at_a_signal(self):
        self.assertRaises(TimeoutError, collector("mean").collect, NOW - 5 * HOUR, timeout=0.3)
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        began = datetime.now(UTC)
        with self.assertRaises(KeyboardInterrupt):
            signal.alarm(1)
            collector("mean").collect(NOW - 5 * HOUR, timeout=60)
        self.assertLess(datetime.now(UTC) - began, timedelta(seconds=30))

    def test_an_outcome_that_raises_is_given_again_and_counts_once_also_after_a_fork(self):
        outbox = self.outbox("mean")
        ids = [outbox.record(value, time=NOW - 7 * HOUR) for value in (1, 2)]
        self.assertRaises(ZeroDivisionError, outbox.flush, lambda *_: 1 / 0)
        self.assertEqual(outbox.queued(), ids)
        child = multiprocessing.get_context("fork").Process(target=outbox.flush, daemon=True)
        child.start()
        child.join(60)
        self.assertEqual(outbox.queued(), [])
        self.assertEqual(collector("mean").collect(NOW - 7 * HOUR)["totals"], [3])

    def test_the_function_for_outcomes_may_flush(self):
        outbox, states = self.outbox("mean"), []
        outbox.record(1)
        outbox.flush(lambda *_: states.append(outbox.flush().state))
        self.assertEqual(states, ["busy"])

    def test_values_wait_while_an_operator_is_not_trusted(self):
        outbox = self.outbox("mean", helper_ca="D/leader/ca.pem", timeout=5)
        ids = [outbox.record(1)]
        flush = outbox.flush()
        self.assertEqual((flush.state, outbox.queued()), ("paused", ids))
        self.assertIn("Helper's key", flush.cause)

    def test_values_count_although_the_leader_has_closed_the_key_that_the_outbox_knows(self):
        outboxes = {name: self.outbox(name) for name in ("mean", "sum")}

        def send(value):
            for outbox in outboxes.values():
                outbox.record(value, time=NOW - 9 * HOUR)
                self.assertEqual(outbox.flush(lambda _, refusal: self.assertIsNone(refusal)).state, "done")

        def states():
            return {key["id"]: key["state"] for key in ask("leader", "key list")["keys"]}

        send(1)
        (old,) = states()
        ask("leader", "key rotate")
        self.becomes(lambda: states()[old], "retired")
        ask("leader", f"key close {old} --force")
        send(2)
        self.assertEqual([collector(name).collect(NOW - 9 * HOUR)["totals"] for name in outboxes], [[3], [3]])
