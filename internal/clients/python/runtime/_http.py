"""As much of HTTP/1.1 as a caller needs. With http.client, a small call takes 60% more processor time."""

import re
import socket
import ssl
import time
from collections.abc import Iterator

_ANY_REPLICA = "replica.rulebook.invalid"  # a name in every replica's certificate, whatever its address
_MOST_HEAD_BYTES = 1 << 16
_STATUS = re.compile(rb"http/1\.[01] (\d{3})")
_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)")
_CHUNKED = re.compile(rb"\r\ntransfer-encoding: *chunked")
_CLOSE = re.compile(rb"\r\nconnection: *close")


class Connection:
    """Carries one request at a time. It raises TimeoutError once time.monotonic() has passed its deadline.

    Any other failure is an OSError, or a ValueError for a response that is malformed.
    """

    def __init__(self, host: str, port: int, tls: ssl.SSLContext | None, deadline: float) -> None:
        self.deadline = deadline
        self.reusable = True
        self._unread = bytearray()
        self._socket = socket.create_connection((host, port), self._time_left())
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if tls:
            self._socket = tls.wrap_socket(self._socket, server_hostname=_ANY_REPLICA)

    def request(self, message: bytes) -> tuple[int, Iterator[bytes]]:
        """Returns the response's status, and its body as that arrives."""
        self._socket.settimeout(self._time_left())
        self._socket.sendall(message)
        head = self._until(b"\r\n\r\n").lower()
        status, length = _STATUS.match(head), _LENGTH.search(head)
        self.reusable = not _CLOSE.search(head)
        if status and _CHUNKED.search(head):
            return int(status[1]), self._chunks()
        if status and length:
            return int(status[1]), self._exactly(int(length[1]))
        raise ValueError("the response is not HTTP/1.1, or does not say where it ends")

    def close(self) -> None:
        self._socket.close()

    def _chunks(self) -> Iterator[bytes]:
        while length := int(self._until(b"\r\n").partition(b";")[0], 16):
            yield from self._exactly(length)
            self._until(b"\r\n")
        while self._until(b"\r\n"):  # trailers
            pass

    def _exactly(self, length: int) -> Iterator[bytes]:
        while length > 0:
            if not self._unread:
                self._receive()
            piece = bytes(self._unread[:length])
            del self._unread[:length]
            length -= len(piece)
            yield piece

    def _until(self, end: bytes) -> bytes:
        while (at := self._unread.find(end)) < 0:
            if len(self._unread) > _MOST_HEAD_BYTES:
                raise ValueError("the response is not HTTP/1.1")
            self._receive()
        text = bytes(self._unread[:at])
        del self._unread[:at + len(end)]
        return text

    def _receive(self) -> None:
        self._socket.settimeout(self._time_left())
        received = self._socket.recv(1 << 16)
        if not received:
            raise ConnectionError("the connection closed")
        self._unread += received

    def _time_left(self) -> float:
        left = self.deadline - time.monotonic()
        if left <= 0:
            raise TimeoutError("timed out")
        return left
