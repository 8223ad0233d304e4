"""Sends a call until it has an answer."""

import json
import math
import os
import time
from collections.abc import Iterator, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, Self

from ._cluster import MOST_PATIENCE, Cluster, backoff
from ._codec import decode, encode
from ._feed import FeedPart, Follower, Position
from ._key import Key
from ._outcomes import Answer, Declined, Failed, Reply, Setback, Unknown

# These refusals ask for a pause. Any other that is retryable asks for another replica.
_BUSY = {"overloaded", "receipts_full", "catching_up", "not_ready", "record_stuck", "state_full"}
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
        return Follower(after, until, filters).follow(self._cluster, self._timeout)

    def close(self) -> None:
        """Closes the connections, and ends the feeds. A call that is under way makes no further try."""
        self._cluster.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _read(self, method: str, args: object, reply: type[Reply], timeout: float | None) -> Answer[Reply]:
        try:
            return _answer_of(self._send(method, args, None, timeout), reply)
        except Setback as setback:
            raise setback.refused() from None

    def _write(
        self, method: str, args: object, reply: type[Reply], key: Key | None, timeout: float | None
    ) -> Answer[Reply]:
        if key is None:
            key = Key.random()
        elif not isinstance(key, Key):
            raise TypeError("idempotency_key must be a Key, which also holds the time of first sending")
        try:
            answer = self._send(method, args, key, timeout)
            key._in_doubt = False
            return _answer_of(answer, reply)
        except Setback as setback:
            if not (setback.unknown or key._in_doubt):
                raise setback.refused() from None
            key._in_doubt = True
            raise Unknown(setback.code, setback.message, key) from None
        except KeyboardInterrupt:
            key._in_doubt = True
            raise

    def _send(self, method: str, args: object, key: Key | None, timeout: float | None) -> dict[str, Any]:
        """Returns the first answer, or raises a setback that is unknown if that of any try was."""
        body = _to_json(encode(args)).encode()
        if len(body) > _MOST_BYTES:
            raise Setback("too_large", f"the arguments take {len(body)} bytes as JSON", retryable=False)
        cluster = self._cluster
        timeout = self._timeout if timeout is None else _checked(timeout)
        give_up = time.monotonic() + timeout
        patience, failures, unknown, untrusted = cluster.patience(), 0, False, set()
        verdict = Setback("silent", "the time ran out before the first try")
        while not cluster.closed and (began := time.monotonic()) < give_up:
            replica = cluster.choose()
            headers = key._headers() if key else ""
            try:
                answer = replica.post(f"/v1/call/{method}", headers, body, min(began + patience, give_up))
            except Setback as error:
                setback = error
            else:
                cluster.served(replica, time.monotonic() - began)
                return answer
            unknown = unknown or setback.unknown
            if not failures or setback.code not in ("silent", "unreachable"):  # Those say least about the cause.
                verdict = setback
            if setback.code == "untrusted":
                untrusted.add(replica)
                setback.retryable = len(untrusted) < len(cluster.replicas)
            if not setback.retryable:
                break
            if setback.code not in _BUSY:
                replica.shunned_at = time.monotonic()
            failures += 1
            if setback.code == "silent":
                patience = min(2 * patience, MOST_PATIENCE)
                continue
            # A last try with no time for its answer would turn a sure refusal into an unknown.
            pause, reserve = backoff(failures), 0 if unknown else min(patience, timeout / 2)
            if time.monotonic() + pause + reserve > give_up:
                break
            time.sleep(pause)
        if cluster.closed:
            verdict = Setback("closed", "the client was closed", retryable=False)
        verdict.unknown = unknown
        raise verdict


def _answer_of(raw: dict[str, Any], reply: type[Reply]) -> Answer[Reply]:
    outcome = raw["outcome"]
    try:
        value: Any = None if outcome == "failed" else decode(reply, raw["reply"])
    except ValueError as misfit:
        message = f"the call was {outcome} at index {raw['index']}, but the reply's {misfit}: generate the client again"
        raise Setback("other_types", message, retryable=False, unknown=True) from None
    kept_until = datetime.fromisoformat(raw["kept_until"]) if "kept_until" in raw else None
    logged = datetime.fromisoformat(raw["time"])
    answer = Answer(value, raw["index"], raw["history"], raw["version"], logged, kept_until, raw)
    if outcome == "declined":
        raise Declined(raw.get("reason", ""), answer)
    if outcome == "failed":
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
