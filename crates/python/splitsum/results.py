"""A collected batch. It has the fields that `splitsum collect --json` prints."""

from typing import NotRequired, TypedDict


class Quantile(TypedDict):
    """The range in which a quantile lies. An open end is `None`."""

    percent: float
    low: float | None
    high: float | None


class Cell(TypedDict):
    """One total of a group. `mean` is the total over the group's count: a mean, a rate or a bucket's share."""

    index: int
    label: str
    low: NotRequired[float | None]
    high: NotRequired[float | None]
    total: int
    mean: float | None


class Group(TypedDict):
    """The reports that have one label of each dimension, or in a ping those that have a value of one `metric`."""

    metric: NotRequired[str]
    unit: NotRequired[str]
    noise_stddev: NotRequired[float]
    count_noise_stddev: NotRequired[float]
    by: NotRequired[dict[str, str]]
    count: int
    cells: list[Cell]
    quantiles: NotRequired[list[Quantile]]


class Batch(TypedDict):
    """A result, with its times in Unix seconds. Only a task with a meaning has `groups`.

    `start` and `end` bound the collected buckets, and `reports_start` and `reports_end` those that had reports.
    `incomplete` says that reports may be missing, because an operator has recovered or restored its cluster.
    """

    task: str
    version: NotRequired[int]
    public_by: NotRequired[dict[str, str]]
    task_id: str
    batch: NotRequired[int]
    start: int
    end: int
    count: int
    totals: list[int]
    reports_start: int
    reports_end: int
    incomplete: bool
    noise_stddev: NotRequired[float]
    unit: NotRequired[str]
    groups: NotRequired[list[Group]]
