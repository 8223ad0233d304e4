"""The connections to one replica."""

import collections
import contextlib
import os
import re
import socket
import ssl
import time
from collections.abc import Generator
from typing import Any

from ._codec import parse_json
from ._http import Connection
from ._outcomes import Setback
from ._socket import Socket

_ADDRESS = re.compile(r"(?:\[([\d:.a-f]+)\]|([\w.-]+)):(\d{1,5})", re.ASCII | re.IGNORECASE)
_IDLE_SECONDS = 60  # A replica closes a connection that has been idle for twice as long.
# An address with no site may be a balancer's. If it gives these refusals for so long, a new connection may fare better.
_OUT_OF_SERVICE, _RECONNECT_SECONDS = ("no_majority", "joining", "halted", "relay_revoked"), 2
_BROKEN = (OSError, ValueError, KeyError, TypeError)  # the connection, or a response that is not a replica's


class Replica:
    """Keeps connections alive, and lends each to one request at a time. Every failure is a Setback."""

    def __init__(self, address: str, site: str, tls: ssl.SSLContext | None, observer: bool = False) -> None:
        parts = _ADDRESS.fullmatch(address)
        if not parts or int(parts[3]) > 0xFFFF:
            raise ValueError(f"a replica's address is HOST:PORT, not {address!r}")
        self.address, self.host, self.port, self.site = address, parts[1] or parts[2], int(parts[3]), site
        self.shunned_at = 0.0  # when it last failed, or 0 if it has served since
        self.silent_since = 0.0  # when a try began that was cut short, or 0 if it has served since
        self.probed_at = 0.0
        self.observer = observer
        self._refusing_since = 0.0
        self._failed_at: dict[str, float] = {}  # by the IP addresses that its name has
        self._tls = tls
        self._idle: collections.deque[tuple[Connection, float, int]] = collections.deque()

    def ask(self, path: str, headers: str, body: bytes, deadline: float, fair: bool) -> dict[str, Any]:
        """Returns the answer to a call, or to a GET if there is no body. Silence counts only if the try is fair."""
        head = f"{'POST' if body else 'GET'} {path} HTTP/1.1\r\nHost: {self.address}\r\n{headers}"
        connection = self._reuse() or self._connect(deadline)
        connection.socket.deadline = deadline
        in_time = time.monotonic() < deadline  # Otherwise nothing leaves.
        try:
            status, pieces = connection.request(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
            answer: dict[str, Any] = parse_json(b"".join(pieces))
            refusal = None if status == 200 else Setback.from_refusal(answer)
            if not refusal and body and answer["outcome"] not in ("ok", "declined", "failed"):
                raise ValueError("the outcome is none that this client knows")
        except _BROKEN as error:
            connection.close()
            if fair or not isinstance(error, TimeoutError):
                self._failed_at[connection.peer] = time.monotonic()
                self.disconnect()  # The others are likely to be broken too.
            raise self._setback(error, sent=in_time) from error
        if refusal and refusal.code in _OUT_OF_SERVICE and not self.site:
            self._note_outage(connection)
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
                    raise Setback.from_refusal(parse_json(b"".join(pieces)))
                for piece in pieces:
                    yield piece
                    connection.socket.deadline = time.monotonic() + patience  # The reader may take its time.
            except _BROKEN as error:
                self._failed_at[connection.peer] = time.monotonic()
                raise self._setback(error, sent=False) from error

    def disconnect(self) -> None:
        """Closes the idle connections."""
        while connection := self._reuse():
            connection.close()

    def _note_outage(self, connection: Connection) -> None:
        now = time.monotonic()
        since = self._refusing_since = self._refusing_since or now
        if now - since >= _RECONNECT_SECONDS:
            self._refusing_since, self._failed_at[connection.peer], connection.reusable = 0, now, False
            self.disconnect()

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
        """Shares the time between the name's addresses, and begins with those that have not failed lately."""
        try:
            found = socket.getaddrinfo(self.host.encode(), self.port, type=socket.SOCK_STREAM)
        except OSError as error:
            raise self._setback(error, sent=False) from error
        failed_at = self._failed_at = {str(at[0]): self._failed_at.get(str(at[0]), 0) for *_, at in found}
        found.sort(key=lambda entry: failed_at[str(entry[4][0])])
        failure = OSError("the name has no address")
        for tried, (family, *_, at) in enumerate(found):
            now, peer = time.monotonic(), str(at[0])
            if tried and now >= deadline:
                break
            try:
                with contextlib.ExitStack() as undo:
                    opened = Socket(family, at, self._tls, now + (deadline - now) / (len(found) - tried))
                    undo.callback(opened.close)
                    opened.deadline = deadline
                    opened.shake_hands()
                    undo.pop_all()
                    return Connection(opened, peer)
            except OSError as error:
                failed_at[peer], failure = time.monotonic(), error
        raise self._setback(failure, sent=False) from failure

    def _setback(self, error: Exception, sent: bool) -> Setback:
        code = "silent" if isinstance(error, TimeoutError) else "unreachable"
        if isinstance(error, ssl.SSLCertVerificationError):
            code = "untrusted"
        return Setback(code, f"{self.address}: {error!r}", unknown=sent)
