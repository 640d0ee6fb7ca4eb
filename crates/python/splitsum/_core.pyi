from collections.abc import Callable
from os import PathLike
from typing import Literal, Self, final

__all__ = ["Collector", "Outbox", "OutboxFullError", "RefusedError"]

class RefusedError(Exception): ...
class OutboxFullError(OSError): ...

@final
class Outbox:
    def __new__(
        cls,
        task: str,
        folder: str | PathLike[str],
        leader_ca: str | None,
        helper_ca: str | None,
        max_bytes: int,
        timeout: float,
    ) -> Self: ...
    def record(self, value: object, by: dict[str, str], time: int | None) -> str: ...
    def queued(self) -> list[str]: ...
    def flush(
        self, settled: Callable[[str, str | None], object]
    ) -> tuple[Literal["done", "busy", "paused"], int | None, str | None]: ...

@final
class Collector:
    def __new__(cls, task: str, credential: str, ca: str | None) -> Self: ...
    def collect(self, start: int, end: int | None, quantiles: list[float], timeout: float) -> str: ...
    def batch(self, number: int, last_had: int | None, quantiles: list[float], timeout: float) -> str: ...
