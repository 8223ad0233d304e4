"""As much of HTTP/1.1 as a caller needs. With http.client, a small call takes 60% more processor time."""

import re
from collections.abc import Iterator

from ._socket import Socket

_MOST_HEAD_BYTES = 1 << 16
_STATUS = re.compile(rb"http/1\.[01] (\d{3})")
_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)")
_CHUNKED = re.compile(rb"\r\ntransfer-encoding: *chunked")
_CLOSE = re.compile(rb"\r\nconnection: *close")


class Connection:
    """Carries one request at a time. It raises its socket's errors, or ValueError for a response that is malformed."""

    def __init__(self, socket: Socket, peer: str) -> None:
        self.socket = socket
        self.peer = peer  # its IP address
        self.reusable = True
        self._unread = bytearray()

    def request(self, message: bytes) -> tuple[int, Iterator[bytes]]:
        """Returns the response's status, and its body as that arrives."""
        self.socket.send(message)
        head = self._until(b"\r\n\r\n").lower()
        status, length = _STATUS.match(head), _LENGTH.search(head)
        self.reusable = not _CLOSE.search(head)
        if status and _CHUNKED.search(head):
            return int(status[1]), self._chunks()
        if status and length:
            return int(status[1]), self._exactly(int(length[1]))
        raise ValueError("the response is not HTTP/1.1, or does not say where it ends")

    def close(self) -> None:
        self.socket.close()

    def _chunks(self) -> Iterator[bytes]:
        while length := int(self._until(b"\r\n").partition(b";")[0], 16):
            yield from self._exactly(length)
            self._until(b"\r\n")
        while self._until(b"\r\n"):  # trailers
            pass

    def _exactly(self, length: int) -> Iterator[bytes]:
        while length > 0:
            if not self._unread:
                self._unread += self.socket.receive()
            piece = bytes(self._unread[:length])
            del self._unread[:length]
            length -= len(piece)
            yield piece

    def _until(self, end: bytes) -> bytes:
        while (at := self._unread.find(end)) < 0:
            if len(self._unread) > _MOST_HEAD_BYTES:
                raise ValueError("the response is not HTTP/1.1")
            self._unread += self.socket.receive()
        text = bytes(self._unread[:at])
        del self._unread[:at + len(end)]
        return text
