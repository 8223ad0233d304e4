"""The connections to one replica."""

import collections
import contextlib
import json
import os
import re
import ssl
import time
from collections.abc import Generator
from typing import Any

from ._http import Connection
from ._outcomes import Setback

_ADDRESS = re.compile(r"(?:\[([\d:.a-f]+)\]|([\w.-]+)):(\d{1,5})", re.ASCII | re.IGNORECASE)
_IDLE_SECONDS = 60  # A replica closes a connection that has been idle for twice as long.
_BROKEN = (OSError, ValueError, KeyError, TypeError)  # the connection, or a response that is not a replica's


class Replica:
    """Keeps connections alive, and lends each to one request at a time. Every failure is a Setback."""

    def __init__(self, address: str, site: str, tls: ssl.SSLContext | None) -> None:
        parts = _ADDRESS.fullmatch(address)
        if not parts or int(parts[3]) > 0xFFFF:
            raise ValueError(f"a replica's address is HOST:PORT, not {address!r}")
        self.address, self.host, self.port, self.site = address, parts[1] or parts[2], int(parts[3]), site
        self.shunned_at = 0.0  # when it last failed, or 0 if it has served since
        self.probed_at = 0.0
        self._tls = tls
        self._idle: collections.deque[tuple[Connection, float, int]] = collections.deque()

    def post(self, path: str, headers: str, body: bytes, deadline: float) -> dict[str, Any]:
        """Returns the answer to a call."""
        head = f"POST {path} HTTP/1.1\r\nHost: {self.address}\r\nContent-Length: {len(body)}\r\n{headers}\r\n"
        connection = self._reuse() or self._connect(deadline)
        connection.deadline = deadline
        try:
            status, pieces = connection.request(head.encode() + body)
            answer: dict[str, Any] = json.loads(b"".join(pieces))
            refusal = None if status == 200 else Setback.from_refusal(answer)
            if not refusal and answer["outcome"] not in ("ok", "declined", "failed"):
                raise ValueError("the outcome is none that this client knows")
        except _BROKEN as error:
            connection.close()
            self.disconnect()  # The others are likely to be broken too.
            raise self._setback(error, sent=True) from error
        if connection.reusable:
            self._idle.append((connection, time.monotonic(), os.getpid()))
        else:
            connection.close()
        if refusal:
            raise refusal
        return answer

    def stream(self, path: str, patience: float) -> Generator[bytes, None, None]:
        """Yields the body of a GET as it arrives, over a connection of its own."""
        with contextlib.closing(self._connect(time.monotonic() + patience)) as connection:
            try:
                status, pieces = connection.request(f"GET {path} HTTP/1.1\r\nHost: {self.address}\r\n\r\n".encode())
                if status != 200:
                    raise Setback.from_refusal(json.loads(b"".join(pieces)))
                for piece in pieces:
                    yield piece
                    connection.deadline = time.monotonic() + patience  # The reader may take as long as it likes.
            except _BROKEN as error:
                raise self._setback(error, sent=False) from error

    def disconnect(self) -> None:
        """Closes the idle connections."""
        while connection := self._reuse():
            connection.close()

    def _reuse(self) -> Connection | None:
        while True:
            try:
                connection, idle_since, process = self._idle.pop()
            except IndexError:
                return None
            # After a fork, two processes would read each other's answers.
            if process == os.getpid() and time.monotonic() - idle_since < _IDLE_SECONDS:
                return connection
            connection.close()

    def _connect(self, deadline: float) -> Connection:
        try:
            return Connection(self.host, self.port, self._tls, deadline)
        except OSError as error:
            raise self._setback(error, sent=False) from error

    def _setback(self, error: Exception, sent: bool) -> Setback:
        code = "silent" if isinstance(error, TimeoutError) else "unreachable"
        if isinstance(error, ssl.SSLCertVerificationError):
            code = "untrusted"
        return Setback(code, f"{self.address}: {error!r}", unknown=sent)
