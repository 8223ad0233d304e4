"""Reads the feed from one replica after another, with no gap or repeat."""

import contextlib
import time
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any, TypeVar
from urllib.parse import urlencode

from ._cluster import Cluster, backoff
from ._codec import Shape, decode, parse_json
from ._outcomes import Refused, Setback
from ._replica import Replica
from ._versions import Shapes, Versions

_T = TypeVar("_T")
_SILENCE = 1.0  # seconds, in which a replica sends five progress marks
_MOST_FILTER_BYTES = (16 << 10) - 512  # what the rest of a request leaves of the limit on its headers


@dataclass(frozen=True)
class Position:
    """A place in the feed. Position(0) is its start. Save both fields, so as to learn of an override or a restore."""

    index: int
    history: str = ""


@dataclass(frozen=True)
class Event:
    """A notice that the rules emitted about a key."""

    key: str
    name: str
    raw: dict[str, Any] = field(repr=False)
    _shape: Shape | None = field(default=None, repr=False, compare=False)

    def value(self, kind: type[_T]) -> _T:
        """Reads the value as the class that goes with the event's name."""
        return decode(kind, self.raw["value"], self._shape)


@dataclass(frozen=True)
class Step:
    """One run of a timer, a job or a conversion, on one key."""

    key: str
    name: str
    version: int
    time: datetime
    outcome: str
    reason: str
    events: list[Event]


@dataclass(frozen=True)
class Write:
    """One line of the feed. One that only ran steps has an empty method."""

    index: int
    version: int
    time: datetime
    caller: str
    method: str
    keys: list[str]
    outcome: str
    reason: str
    events: list[Event]
    steps: list[Step]
    raw: dict[str, Any] = field(repr=False)
    _args_shape: Shape | None = field(default=None, repr=False, compare=False)
    _reply_shape: Shape | None = field(default=None, repr=False, compare=False)

    def args(self, kind: type[_T]) -> _T:
        """Reads the arguments as the class that goes with the method."""
        return decode(kind, self.raw.get("args"), self._args_shape)

    def reply(self, kind: type[_T]) -> _T:
        """Reads the reply as the class that goes with the method."""
        return decode(kind, self.raw.get("reply"), self._reply_shape)


@dataclass(frozen=True)
class FeedPart:
    """The next writes, which may be none, and the position that follows them."""

    writes: list[Write]
    position: Position


class Follower:
    """Reads the feed for one caller."""

    def __init__(
        self, after: Position | None, until: int | None, filters: dict[str, list[str]], versions: Versions
    ) -> None:
        if until is not None and until < 1:
            raise ValueError("until is an index, from 1")
        self._position = after
        self._until = until
        self._filters = filters
        self._versions = versions

    def follow(self, cluster: Cluster, timeout: float) -> Iterator[FeedPart]:
        """Tries the replicas in rounds. Each may hold another stretch, so one refusal is not the last word."""
        if (size := len(urlencode(self._filters, doseq=True))) > _MOST_FILTER_BYTES:
            raise Refused("too_large", f"the filters take {size} bytes, and the limit is {_MOST_FILTER_BYTES}", False)
        heard_at, idle_rounds = time.monotonic(), 0
        while True:
            final: Setback | None = None
            passing: Setback | None = None
            idle_rounds += 1
            for replica in sorted(cluster.replicas, key=lambda replica: replica.shunned_at):
                try:
                    # Patience grows, since a slow link takes long over a large part.
                    with contextlib.closing(self._read(replica, _SILENCE * max(idle_rounds, 1), timeout)) as parts:
                        for part in parts:
                            yield part
                            heard_at, idle_rounds = time.monotonic(), 0
                            if cluster.closed:
                                return
                    return
                except Setback as setback:
                    if setback.retryable and setback.code != "untrusted":
                        passing = setback
                    elif setback.code not in ("gone", "other_history", "untrusted"):
                        raise setback.refused() from None
                    elif not final or setback.code == "other_history":
                        final = setback
            if cluster.closed:
                return
            verdict = final or passing
            if verdict and idle_rounds and (not passing or time.monotonic() - heard_at > timeout):
                raise Refused(verdict.code, verdict.message, passing is not None and verdict.code != "other_history")
            time.sleep(backoff(idle_rounds + 2))

    def _read(self, replica: Replica, patience: float, timeout: float) -> Generator[FeedPart, None, None]:
        """Yields what one replica has, and returns only once the feed has reached its end."""
        history = self._position.history if self._position else ""

        def shapes(version: int) -> Shapes:
            try:
                return self._versions.shapes(history, version, time.monotonic() + timeout) if version else {}
            except Setback as setback:  # The request has had the whole timeout, at every replica.
                raise setback.refused() from None

        writes: list[dict[str, Any]] = []  # They wait here until a mark has named their history.
        unfinished = bytearray()
        with contextlib.closing(replica.stream(self._path(), patience)) as chunks:
            for chunk in chunks:
                unfinished += chunk
                if b"\n" not in chunk:
                    continue
                *lines, unfinished = unfinished.split(b"\n")
                through, refusal = None, None
                for line in map(parse_json, lines):
                    if "code" in line:
                        refusal = Setback.from_refusal(line)
                    elif "through" in line:
                        through, history = line["through"], line["history"]
                    else:
                        writes.append(line)
                        through = line["index"]
                if history and through is not None:
                    self._position = Position(through, history)
                    yield FeedPart([_write_of(line, shapes) for line in writes], self._position)
                    writes = []
                    if self._until and through >= self._until:
                        return
                if refusal:
                    raise refusal
        raise Setback("unreachable", f"{replica.address} ended the feed early")

    def _path(self) -> str:
        query: dict[str, object] = {**self._filters, "until": self._until or 0}
        if self._position:
            query.update(after=self._position.index, history=self._position.history)
        return f"/v1/feed?{urlencode(query, doseq=True)}"


def _write_of(line: dict[str, Any], shapes: Callable[[int], Shapes]) -> Write:
    own, method = shapes(line.get("version", 0)), line.get("method", "")
    return Write(
        index=line["index"],
        version=line.get("version", 0),
        time=datetime.fromisoformat(line["time"]),
        caller=line.get("caller", ""),
        method=method,
        keys=line.get("keys", []),
        outcome=line.get("outcome", ""),
        reason=line.get("reason", ""),
        events=[_event_of(event["key"], event, own) for event in line.get("events", ())],
        steps=[_step_of(step, shapes(step["version"])) for step in line.get("steps", ())],
        raw=line,
        _args_shape=own.get(("arguments", method)),
        _reply_shape=own.get(("reply", method)),
    )


def _step_of(step: dict[str, Any], shapes: Shapes) -> Step:
    return Step(
        key=step["key"],
        name=step["step"],
        version=step["version"],
        time=datetime.fromisoformat(step["time"]),
        outcome=step["outcome"],
        reason=step.get("reason", ""),
        events=[_event_of(step["key"], event, shapes) for event in step.get("events", ())],
    )


def _event_of(key: str, event: dict[str, Any], shapes: Shapes) -> Event:
    return Event(key, event["name"], event, shapes.get(("event", event["name"])))
