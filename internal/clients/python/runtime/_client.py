"""Sends a call until it has an answer."""

import json
import math
import os
import time
from collections.abc import Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, Self

from ._cluster import Cluster
from ._codec import decode, encode
from ._feed import FeedPart, Follower, Position
from ._key import Key
from ._outcomes import Answer, Declined, Failed, Reply, Setback, Unknown
from ._tries import Request, send
from ._versions import Versions

_MOST_BYTES = 1 << 20
_to_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode


class BaseClient:
    """What every client can do, whatever its rules."""

    def __init__(
        self,
        folder: str | os.PathLike[str] | None = None,
        *,
        addresses: Sequence[str] = (),
        site: str | None = None,
        timeout: float = 60,
    ) -> None:
        """Prepares a client, which any number of threads may share. It connects at its first call.

        Args:
            folder: A caller's credentials, or the folder of `rulebook dev`.
            addresses: Replicas as HOST:PORT, in place of those that the folder lists.
            site: The site whose replicas to prefer.
            timeout: For how many seconds a call is tried, unless it has a timeout of its own.
        """
        self._cluster = Cluster(None if folder is None else Path(folder), _listed(addresses), site)
        self._versions = Versions(self._cluster)
        self._timeout = _checked(timeout)

    def feed(
        self,
        after: Position | None = None,
        *,
        until: int | None = None,
        methods: Sequence[str] = (),
        keys: Sequence[str] = (),
        events: Sequence[str] = (),
    ) -> Iterator[FeedPart]:
        """Yields every write after a position, or from now on, and a part at least once a second.

        It ends at the index until, or raises Refused. The other arguments choose which writes to read.
        """
        filters = {"method": _listed(methods), "key": _listed(keys), "event": _listed(events)}
        return Follower(after, until, filters, self._versions).follow(self._cluster, self._timeout)

    def close(self) -> None:
        """Closes the connections, and ends the feeds. A call that is under way makes no further try."""
        self._cluster.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self, method: str, args: object, reply: type[Reply], timeout: float | None) -> Answer[Reply]:
        body, give_up = _to_json(encode(args)).encode(), self._give_up(timeout)
        try:
            return self._call(method, body, reply, None, give_up)
        except Setback as setback:
            raise setback.refused() from None

    def _write(
        self, method: str, args: object, reply: type[Reply], key: Key | None, timeout: float | None
    ) -> Answer[Reply]:
        if key is None:
            key = Key.random()
        elif not isinstance(key, Key):
            raise TypeError("idempotency_key must be a Key, which also holds the time of first sending")
        body, give_up = _to_json(encode(args)).encode(), self._give_up(timeout)
        key._calls.append(None)  # Only a sure refusal takes this back, however else the call ends.
        try:
            return self._call(method, body, reply, key, give_up)
        except Setback as setback:
            if not setback.unknown:
                key._calls.pop()
                if not key._calls or setback.code == "id_reused":  # What ran then had other arguments.
                    raise setback.refused() from None
            raise Unknown(setback.code, setback.message, key) from None

    def _give_up(self, timeout: float | None) -> float:
        return time.monotonic() + (self._timeout if timeout is None else _checked(timeout))

    def _call(self, method: str, body: bytes, reply: type[Reply], key: Key | None, give_up: float) -> Answer[Reply]:
        if len(body) > _MOST_BYTES:
            raise Setback("too_large", f"the arguments take {len(body)} bytes as JSON", retryable=False)
        raw = send(self._cluster, Request(f"/v1/call/{method}", body, key), give_up)
        outcome, value = raw["outcome"], None
        ran = f"the call was {outcome} at index {raw['index']}, but"
        try:
            if outcome != "failed":
                shapes = self._versions.shapes(raw["history"], raw["version"], give_up)
                value = decode(reply, raw["reply"], shapes.get(("reply", method)))
        except Setback as setback:
            message = f"{ran} its reply's type is not known: {setback.message}"
            raise Setback(setback.code, message, setback.retryable, unknown=True) from None
        except ValueError as misfit:
            message = f"{ran} the reply's {misfit}: generate the client again"
            raise Setback("other_types", message, retryable=False, unknown=True) from None
        return _answer_of(raw, value)


def _answer_of(raw: dict[str, Any], value: Any) -> Answer[Any]:
    kept_until = datetime.fromisoformat(raw["kept_until"]) if "kept_until" in raw else None
    logged = datetime.fromisoformat(raw["time"])
    answer = Answer(value, raw["index"], raw["history"], raw["version"], logged, kept_until, raw)
    if raw["outcome"] == "declined":
        raise Declined(raw.get("reason", ""), answer)
    if raw["outcome"] == "failed":
        raise Failed(raw.get("reason", ""), answer)
    return answer


def _checked(timeout: float) -> float:
    if not 0 < timeout < math.inf:
        raise ValueError("a timeout is a number of seconds, above 0")
    return timeout


def _listed(names: Sequence[str]) -> list[str]:
    if isinstance(names, str):
        raise TypeError(f"give a list, such as [{names!r}], and not one string")
    return list(names)
