"""A connection's bytes, with or without TLS."""

import socket
import ssl
import time
from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from ._forks import between_forks

_T = TypeVar("_T")
_ANY_REPLICA = "replica.rulebook.invalid"  # a name in every replica's certificate, whatever its address
_MOST_AT_ONCE = 1 << 16


class Socket:
    """Raises TimeoutError once time.monotonic() has passed its deadline. Any other failure is an OSError too.

    OpenSSL works only on buffers here, so that a fork can wait for it.
    """

    def __init__(self, family: int, address: Any, tls: ssl.SSLContext | None, deadline: float) -> None:
        self.deadline = deadline
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls: ssl.SSLObject | None = None
        if tls:
            self._tls = between_forks(partial(tls.wrap_bio, self._incoming, self._outgoing, False, _ANY_REPLICA))
        self._tcp = socket.socket(family)
        try:
            self._tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            self._timed().connect(address)
        except BaseException:
            self.close()
            raise

    def shake_hands(self) -> None:
        if self._tls:
            self._secure(self._tls.do_handshake)

    def send(self, message: bytes) -> None:
        if not self._tls:
            return self._timed().sendall(message)
        rest = memoryview(message)
        while rest:
            rest = rest[self._secure(partial(self._tls.write, rest)):]

    def receive(self) -> bytes:
        if not self._tls:
            return _some(self._timed().recv(_MOST_AT_ONCE))
        if not self._incoming.pending:
            self._fill()
        return _some(self._secure(partial(self._tls.read, _MOST_AT_ONCE)))

    def close(self) -> None:
        self._tcp.close()

    def _secure(self, step: Callable[[], _T]) -> _T:
        while True:
            try:
                result = between_forks(step)
            except ssl.SSLWantReadError:
                self._flush()
                self._fill()
            else:
                self._flush()
                return result

    def _flush(self) -> None:
        if self._outgoing.pending:
            self._timed().sendall(self._outgoing.read())

    def _fill(self) -> None:
        self._incoming.write(_some(self._timed().recv(_MOST_AT_ONCE)))

    def _timed(self) -> socket.socket:
        left = self.deadline - time.monotonic()
        if left <= 0:
            raise TimeoutError("timed out")
        self._tcp.settimeout(left)
        return self._tcp


def _some(received: bytes) -> bytes:
    if not received:
        raise ConnectionError("the connection closed")
    return received
