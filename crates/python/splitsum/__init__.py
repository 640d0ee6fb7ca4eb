"""Record private telemetry, and collect its totals, with any DAP server."""

import json
import logging
import weakref
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime
from os import PathLike
from pathlib import Path
from typing import Literal, TypeAlias, overload

from . import _core
from ._core import OutboxFullError, RefusedError
from ._values import labels, plain, seconds
from .analysis import Figure, analyze
from .results import Batch

__all__ = [
    "Batch",
    "Collector",
    "Figure",
    "Flush",
    "Outbox",
    "OutboxFullError",
    "Recorder",
    "RefusedError",
    "Tick",
    "analyze",
    "slices",
]

_Path: TypeAlias = str | PathLike[str]
_One: TypeAlias = float | str | bool | Sequence[int]
_Value: TypeAlias = _One | Mapping[str, _One | Mapping[str, int] | None]
_Labels: TypeAlias = Mapping[str, str]


@dataclass(frozen=True)
class Flush:
    """How a flush has ended."""

    state: Literal["done", "busy", "paused"]
    """Whether every value has its outcome, another flush is under way, or some are left for a later one."""
    until: datetime | None = None
    """The end of the pause. Any flush before then returns at once."""
    cause: str | None = None
    """What has failed, unless this flush came during an earlier one's pause."""


def _log_refusal(report: str, refusal: str | None) -> None:
    if refusal:
        logging.getLogger(__name__).warning("report %s: %s", report, refusal)


class Outbox:
    """One task's values, which wait on this device's disk, unencrypted, until the Leader has them.

    Each counts at most once, whenever the program is killed. Threads, processes and tasks may share a folder.
    """

    def __init__(
        self,
        task: _Path,
        folder: _Path,
        *,
        leader_ca: _Path | None = None,
        helper_ca: _Path | None = None,
        headers: _Labels | None = None,
        max_bytes: int = 1 << 20,
        timeout: float = 30,
    ) -> None:
        """Opens the outbox of the task whose public file is `task`. This needs no network.

        `leader_ca` and `helper_ca` are PEM files, each trusted for that operator in place of the system's authorities.
        `headers` are added to each upload, for a gateway of your own. A request that fails is tried again for `timeout`
        seconds.
        """
        if not 0 <= max_bytes < 1 << 64:
            raise ValueError("max_bytes is negative, or too large")
        authorities = _authority(leader_ca), _authority(helper_ca)
        self._core = _core.Outbox(_read(task), folder, authorities, labels(headers, "headers"), max_bytes, timeout)

    @overload
    def record(self, value: _Value, *, by: _Labels | None = None, time: datetime | None = None) -> str: ...

    @overload
    def record(
        self, value: _Value, *, by: _Labels | None = None, public_by: _Labels, time: datetime | None = None
    ) -> str | None: ...

    def record(
        self,
        value: _Value,
        *,
        by: _Labels | None = None,
        public_by: _Labels | None = None,
        time: datetime | None = None,
    ) -> str | None:
        """Stores a value, and returns its report's ID once it is on the disk. This needs no network.

        A ping takes a dict, with a value for the name of each metric that has one.

        The report is dated once the Leader can store it, so it counts however long that takes. With a `time`, it
        has that date, and is refused if its batch is collected first.

        `public_by` chooses the slice of a task that has slices. Both operators see these labels. One that the task does
        not list goes to `other`. If it lacks that too, nothing is stored, and this returns `None`.

        Raises `ValueError` if the value or its labels do not fit the task, and `OutboxFullError` at `max_bytes`.
        """
        date = None if time is None else seconds(time)
        return self._core.record(plain(value), labels(by), labels(public_by, "public_by"), date)

    def queued(self) -> list[str]:
        """The IDs of the values that have no outcome yet, oldest first."""
        return self._core.queued()

    def flush(self, settled: Callable[[str, str | None], object] = _log_refusal) -> Flush:
        """Sends what is queued. Call it as often as you like, since it keeps to its own pause after a failure.

        `settled` gets each report's ID, with `None` if it is accepted, or else why it is refused for good. By default,
        refusals are logged. After a kill or an exception, it may get an outcome again. Do not record a refused value
        anew: it may have counted at an earlier try.
        """
        state, until, cause = self._core.flush(settled)
        return Flush(state, _time(until), cause)


@dataclass(frozen=True)
class Tick:
    """How a tick has ended. In each case the values are saved."""

    state: Literal["waiting", "sent", "lost", "paused", "busy", "disabled"]
    """Whether no ping is due, one is accepted, values are dropped, one is left for a later tick, another tick or
    process is at work, or the recorder is off."""
    until: datetime | None = None
    """When the next ping is due, or the pause ends."""
    cause: str | None = None
    """Why values are lost, or what has just failed."""


# How many kinds of bad value a recorder logs, each once. An app may make up names without end.
_MAX_WARNINGS = 100


class Recorder:
    """Gathers an app's values, and sends at most one ping in each of the task's buckets.

    No period counts twice, whenever the program is killed. Threads and processes may share a folder. Recording only
    touches memory, and never raises: a value that does not fit is ignored, and its cause is logged once.
    """

    def __init__(
        self,
        task: _Path,
        folder: _Path,
        *,
        public_by: _Labels | None = None,
        leader_ca: _Path | None = None,
        helper_ca: _Path | None = None,
        headers: _Labels | None = None,
        timeout: float = 30,
    ) -> None:
        """Opens the recorder of the ping whose public file is `task`. This needs no network.

        `public_by` has this install's labels, if the task has slices. The other arguments are as for `Outbox`.
        """
        by, authorities = labels(public_by, "public_by"), (_authority(leader_ca), _authority(helper_ca))
        self._core = _core.Recorder(_read(task), folder, by, authorities, labels(headers, "headers"), timeout)
        self._warned: dict[str, None] = {}
        weakref.finalize(self, _save_at_end, self._core)

    def add(self, metric: str, amount: int = 1, *, label: str | None = None) -> None:
        """Adds to a counter, or to one of its labels, up to its `max`."""
        self._record("add", metric, lambda: amount if label is None else {label: amount})

    def sample(self, metric: str, value: _One | Mapping[str, int] | None) -> None:
        """Offers a value. The ping has one of the period's, each with the same chance, so results are by install."""
        self._record("sample", metric, lambda: value)

    def set(self, metric: str, value: _One | Mapping[str, int] | None) -> None:
        """Replaces a metric's value for this period."""
        self._record("set", metric, lambda: value)

    def _record(self, verb: Literal["add", "sample", "set"], metric: str, value: Callable[[], object]) -> None:
        try:
            if (given := value()) is not None:
                self._core.record(verb, metric, plain(given))
        except Exception as error:
            # Another exception's message may show the value, which is private.
            cause = str(error) if type(error) is ValueError else f"it raises {type(error).__name__}"
            if cause not in self._warned and len(self._warned) < _MAX_WARNINGS:
                self._warned[cause] = None
                logging.getLogger(__name__).warning("a value is ignored: %s", cause)

    def tick(self) -> Tick:
        """Saves the values, and sends a ping if one is due. Call it at start, and about once a minute.

        A lost ping is logged too. An `OSError` is the disk's, and the values then stay in memory for the next call.
        """
        state, until, cause = self._core.tick()
        if state == "lost":
            logging.getLogger(__name__).warning("values are lost: %s", cause)
        return Tick(state, _time(until), cause)

    def save(self) -> None:
        """Saves the values, with no network. So does a normal exit, but not that of a worker of `multiprocessing`."""
        self._core.save()

    def set_enabled(self, enabled: bool) -> None:
        """Turns the ping on or off for every process, version and slice, also after a restart.

        Turning it off erases all that has not been sent. After an `OSError` it holds in this process, and the next
        tick stores it.
        """
        self._core.set_enabled(enabled)

    def is_enabled(self) -> bool:
        """Whether it is on. Another process's change shows after the next tick."""
        return self._core.is_enabled()


def _save_at_end(core: _core.Recorder) -> None:
    try:
        core.save()
    except OSError as error:
        logging.getLogger(__name__).warning("the last values are not saved: %s", error)


class Collector:
    """Collects one task's batches."""

    def __init__(
        self, task: _Path, credential: _Path, *, ca: _Path | None = None, public_by: _Labels | None = None
    ) -> None:
        """Reads the task's public file and the collector's credential. `ca` is the Leader's authority, in PEM.

        For a task with slices, `public_by` is one of those that `slices` gives.
        """
        self._core = _core.Collector(_read(task), _read(credential), _authority(ca), labels(public_by, "public_by"))

    def collect(
        self, start: datetime, end: datetime | None = None, *, quantiles: Iterable[float] = (), timeout: float = 600
    ) -> Batch:
        """The batch from `start` to `end`, or else of the one bucket that holds `start`. `quantiles` are percentages.

        This closes the interval for good. Asking for it again gives the same result, and asking for one that overlaps
        it raises `RefusedError`. It waits through outages, and until the interval has ended and has enough reports.
        After `timeout` seconds, `TimeoutError` says what it was waiting for.
        """
        last = None if end is None else seconds(end)
        batch: Batch = json.loads(self._core.collect(seconds(start), last, list(quantiles), timeout))
        return batch

    def batch(
        self, number: int, *, last_had: int | None = None, quantiles: Iterable[float] = (), timeout: float = 600
    ) -> Batch:
        """A batch of a task that has a `batch_size`. Ask for them in order, from 1 on.

        It waits until the batch is full, as `collect` does. Asking for it again gives the same result.

        A Leader that is not splitsum forgets batches in time, and would give a new one to an old number. There
        `last_had` is needed: the highest number that you have had, or 0, which you must store across restarts. A batch
        up to that number that the Leader has forgotten raises `ValueError`.
        """
        if not 1 <= number < 1 << 64:
            raise ValueError("batches are numbered from 1")
        if last_had is not None and not 0 <= last_had < 1 << 64:
            raise ValueError("last_had is a batch's number, or 0")
        batch: Batch = json.loads(self._core.batch(number, last_had, list(quantiles), timeout))
        return batch


def slices(task: _Path) -> list[dict[str, str]]:
    """The labels of each slice in a task's public file. A task without slices has one, with no labels."""
    return _core.slices(_read(task))


def _time(seconds: int | None) -> datetime | None:
    return None if seconds is None else datetime.fromtimestamp(seconds, UTC)


def _read(path: _Path) -> str:
    return Path(path).read_text(encoding="utf-8-sig")


def _authority(path: _Path | None) -> str | None:
    return None if path is None else _read(path)
