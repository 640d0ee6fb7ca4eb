"""Checks of what a program passes. Much converts to a number, or iterates, without meaning that."""

from collections.abc import Callable, Mapping, Sequence
from datetime import datetime
from decimal import Decimal
from fractions import Fraction
from typing import Any


def plain(value: Any) -> object:
    """The same value in built-in types. No message shows it, since it is private."""
    return _named(value, _of_metric) if isinstance(value, Mapping) else _unnamed(value)


def _of_metric(value: Any) -> object:
    return _named(value, _scalar) if isinstance(value, Mapping) else _unnamed(value)


def _named(values: Mapping[Any, Any], convert: Callable[[Any], object]) -> dict[str, object]:
    for name in values:
        if not isinstance(name, str):
            raise ValueError(f"a ping is a dict[str, ...] of names and values, not dict[{type(name).__name__}, ...]")
    return {name: convert(value) for name, value in values.items() if value is not None}


def _unnamed(value: Any) -> object:
    is_sequence = isinstance(value, Sequence) and not isinstance(value, str | bytes | bytearray)
    if not is_sequence and getattr(value, "ndim", None) != 1:
        return _scalar(value)
    if hasattr(value, "keys") and list(value.keys()) != list(range(len(value))):
        raise ValueError("a series has an index of its own: give a list, in the order of the task's labels")
    return [_scalar(entry) for entry in value]


def _scalar(value: Any) -> object:
    if isinstance(value, int | float | str | Decimal | Fraction):
        return value
    # NumPy's durations and dates convert to counts of their own unit, and other libraries' quantities drop theirs.
    if type(value).__module__ == "numpy" and getattr(value, "ndim", None) == 0 and value.dtype.kind in "biuf":
        return value.item()
    raise ValueError(
        f"a value is a number, a label, a bool, or a list of whole numbers from 0 up, not {type(value).__name__}"
    )


def labels(by: Mapping[str, str] | None, name: str = "by") -> dict[str, str]:
    given = {} if by is None else dict(by)
    if not all(isinstance(text, str) for pair in given.items() for text in pair):
        raise ValueError(f"{name} takes a string for each {'name' if name == 'headers' else 'dimension'}")
    return given


def seconds(time: datetime) -> int:
    if not isinstance(time, datetime):
        raise ValueError(f"a time is a datetime, not {type(time).__name__}")
    if time.utcoffset() is None:
        raise ValueError("the time has no time zone: use one such as datetime.now(UTC)")
    if time.timestamp() < 0:
        raise ValueError("the time is before 1970")
    return int(time.timestamp())
