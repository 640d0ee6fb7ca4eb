"""Questions about saved batches, as `splitsum results` answers them."""

import json
import logging
from collections.abc import Iterable, Mapping
from datetime import datetime, timedelta
from os import PathLike
from pathlib import Path
from typing import Literal, TypeAlias, TypedDict

from . import _core
from ._values import labels, seconds

_Path: TypeAlias = str | PathLike[str]


class Figure(TypedDict):
    """One statistic of one metric, for some labels and a period. It has the fields of `splitsum results --json`."""

    task: str
    metric: str
    labels: dict[str, str]
    period: int | None
    reports_start: int
    reports_end: int
    batches: int
    reports: int
    incomplete: bool
    missing_slices: int
    statistic: str
    label: str | None
    total: int | None
    unit: str | None
    estimate: float | None
    low: float | None
    high: float | None
    bucket_low: float | None
    bucket_high: float | None
    difference: float | None
    difference_low: float | None
    difference_high: float | None
    change: float | None
    change_low: float | None
    change_high: float | None
    installs: Literal["same", "different"]


def analyze(
    tasks: _Path | Iterable[_Path],
    saved: _Path | Iterable[_Path],
    *,
    start: datetime | None = None,
    end: datetime | None = None,
    every: timedelta | None = None,
    metrics: str | Iterable[str] = (),
    quantiles: float | Iterable[float] = (50, 95),
    by: str | Iterable[str] = (),
    only: Mapping[str, str] | None = None,
    compare: Mapping[str, str] | None = None,
    installs: Literal["same", "different"] | None = None,
    chart: _Path | None = None,
) -> list[Figure]:
    """Adds up the batches of the public files `tasks` that are in `saved`: files of JSON lines, or folders of them.

    `compare` is one dimension with its baseline, such as `{"branch": "control"}`. `chart` is an SVG file to draw.
    `installs` says whether the same ones report in every bucket, which is the default for a ping.
    A question that cannot be answered raises `ValueError`. What the figures lack is logged as a warning.
    """
    baselines = list(labels(compare, "compare").items())
    if len(baselines) > 1:
        raise ValueError("compare takes one dimension")
    question = {
        "start": None if start is None else seconds(start),
        "end": None if end is None else seconds(end),
        "every": None if every is None else max(0, int(every.total_seconds())),
        "metrics": [metrics] if isinstance(metrics, str) else list(metrics),
        "quantiles": [
            float(percent) for percent in ([quantiles] if isinstance(quantiles, str | int | float) else quantiles)
        ],
        "by": [by] if isinstance(by, str) else list(by),
        "only": labels(only, "only"),
        "compare": baselines[0] if baselines else None,
        "installs": installs,
    }
    files = [path.read_text(encoding="utf-8-sig") for path in _paths(tasks)]
    text, notes, svg = _core.analyze(files, _paths(saved), json.dumps(question), chart is not None)
    for note in notes:
        logging.getLogger("splitsum").warning("%s", note)
    if chart is not None and svg is not None:
        Path(chart).write_text(svg, encoding="utf-8")
    figures: list[Figure] = json.loads(text)
    return figures


def _paths(paths: _Path | Iterable[_Path]) -> list[Path]:
    return [Path(paths)] if isinstance(paths, str | PathLike) else [Path(path) for path in paths]
